// Package suite runs Prometheus's own PromQL tests, unedited, against anything
// that stores samples and answers queries.
//
// Upstream runs them with two features that its server has off by default, so
// the server itself fails some: excluded.txt lists those. A target must fail just
// the same ones. A failed subtest cannot be taken back, so the suite runs in a
// child process, and its verdicts are read from that process's output.
package suite

import (
	"context"
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"
)

// A Query is an instant query at Start if its Step is 0. Times are Unix milliseconds.
type Query struct {
	Text             string
	Start, End, Step int64
}

// An Answer has its annotations as Prometheus's API gives them.
type Answer struct {
	Value           parser.Value
	Warnings, Infos []string
}

// A Target is one database, empty at first.
type Target interface {
	// Load stores samples. Each series' are in order of time.
	Load([]promql.Sample)
	Query(Query) (Answer, error)
	Close()
}

//go:embed excluded.txt
var excluded string

const childVariable = "FANOUT_SUITE_CHILD"

var verdict = regexp.MustCompile(`(?m)^\s*--- (PASS|FAIL): \S+?/testdata/([\w-]+\.test)/line_(\d+)/`)

// Run runs the suite on targets from open. It must be all that its test does.
func Run(t *testing.T, open func(testing.TB) Target) {
	check(t, func() { promqltest.RunBuiltinTestsWithStorage(t, engine{}, storageOf(open)) })
}

func check(t *testing.T, suite func()) {
	if os.Getenv(childVariable) != "" {
		suite()
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], append(os.Args[1:], "-test.v=true", "-test.run=^"+t.Name()+"$")...)
	child.Env = append(os.Environ(), childVariable+"=1")
	output, _ := child.CombinedOutput() // it fails the excluded cases

	var failed, want []string
	verdicts := verdict.FindAllStringSubmatch(string(output), -1)
	for _, v := range verdicts {
		if v[1] == "FAIL" {
			failed = append(failed, v[2]+":"+v[3])
		}
	}
	for line := range strings.Lines(excluded) {
		if !strings.HasPrefix(line, "#") {
			want = append(want, strings.TrimSpace(line))
		}
	}
	const evaluations = 2434
	require.Equal(t, evaluations, len(verdicts), "evaluations that ran; the output ended:\n%s", output[max(len(output)-4000, 0):])
	require.ElementsMatch(t, want, failed, "list A is excluded.txt; to see why list B failed, run this test with %s=1", childVariable)
	t.Logf("%d evaluations passed, and the %d excluded ones failed", len(verdicts)-len(failed), len(failed))
}

// loader is as much of a storage as the suite uses.
type loader struct {
	storage.Storage
	target  Target
	pending []promql.Sample
}

func storageOf(open func(testing.TB) Target) func(testing.TB) storage.Storage {
	return func(t testing.TB) storage.Storage { return &loader{target: open(t)} }
}

func (l *loader) AppenderV2(context.Context) storage.AppenderV2 { return l }

func (l *loader) Append(_ storage.SeriesRef, series labels.Labels, _, t int64, v float64, _ *histogram.Histogram, h *histogram.FloatHistogram, _ storage.AppendV2Options) (storage.SeriesRef, error) {
	l.pending = append(l.pending, promql.Sample{Metric: series.WithoutEmpty(), T: t, F: v, H: h})
	return 0, nil
}

func (l *loader) Commit() error {
	l.target.Load(l.pending)
	return l.Rollback()
}

func (l *loader) Rollback() error {
	l.pending = nil
	return nil
}

func (l *loader) Close() error {
	l.target.Close()
	return nil
}

// engine passes the suite's queries to its storage's target.
type engine struct{}

func (engine) NewInstantQuery(_ context.Context, q storage.Queryable, _ promql.QueryOpts, text string, at time.Time) (promql.Query, error) {
	return query{target: q.(*loader).target, asked: Query{text, at.UnixMilli(), at.UnixMilli(), 0}}, nil
}

func (engine) NewRangeQuery(_ context.Context, q storage.Queryable, _ promql.QueryOpts, text string, start, end time.Time, step time.Duration) (promql.Query, error) {
	return query{target: q.(*loader).target, asked: Query{text, start.UnixMilli(), end.UnixMilli(), step.Milliseconds()}}, nil
}

type query struct {
	promql.Query
	target Target
	asked  Query
}

func (query) Close() {}

func (q query) Exec(context.Context) *promql.Result {
	answer, err := q.target.Query(q.asked)
	result := &promql.Result{Value: answer.Value, Err: err}
	for _, text := range slices.Concat(answer.Warnings, answer.Infos) {
		kind := annotations.PromQLWarning
		if slices.Contains(answer.Infos, text) {
			kind = annotations.PromQLInfo
		}
		result.Warnings.Add(fmt.Errorf("%w%s", kind, strings.TrimPrefix(text, kind.Error())))
	}
	return result
}
