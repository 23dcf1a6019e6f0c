package root_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/test/suite"
)

// everyUseOf returns a query for each function and aggregator, and for some operators, over one metric.
func everyUseOf(metric string) (queries []string) {
	for name, f := range parser.Functions {
		var args []string
		for _, arg := range f.ArgTypes {
			args = append(args, map[parser.ValueType]string{
				parser.ValueTypeVector: "@", parser.ValueTypeMatrix: "@[5m]", parser.ValueTypeScalar: "0.5", parser.ValueTypeString: `"a"`,
			}[arg])
		}
		if name != "nudge" && name != "info" {
			queries = append(queries, fmt.Sprintf("%s(%s)", name, strings.Join(args, ", ")))
		}
	}
	queries = append(queries, "-@", "-(-@)", "-scalar(@)", "-histogram_sum(@)", "@ ^ 1", "@ % 2", "@ - @ offset 1m", "@ + on () @ offset 1m",
		"sum(@)", "avg(@)", "min(@)", "max(@)", "stddev(@)", "topk(1, @)", "bottomk(1, @)", "quantile(0.5, @)", `count_values("a", @)`,
		"@ smoothed offset 10s", "rate(@[5m:30s])", "-@ offset 0.0005", "-scalar(@ offset 0.0005)", "rate(@[5m] offset 0.0005)")
	for i := range queries {
		queries[i] = strings.ReplaceAll(queries[i], "@", metric)
	}
	return queries
}

// A row marks a step without a sample with the bits of a stale marker, which a sign or a count can make of another NaN.
func TestNoOperatorLosesANaN(t *testing.T) {
	marker := math.Float64frombits(value.StaleNaN)
	var samples []promql.Sample
	for at := range int64(3) {
		samples = append(samples,
			promql.Sample{Metric: labels.FromStrings("__name__", "x"), T: at * minute, F: -marker},
			promql.Sample{Metric: labels.FromStrings("__name__", "h"), T: at * minute, H: &histogram.FloatHistogram{Count: marker, Sum: -marker}})
	}
	c, j := loaded(t, 2, samples), newJudge(t, samples)
	for _, text := range append(everyUseOf("x"), "histogram_count(h)", "abs(histogram_sum(h))", "-scalar(histogram_sum(h))") {
		q := suite.Query{Text: text, Start: 2 * minute, End: 2 * minute}
		answer, err := c.Query(q)
		_, err = j.check(q, answer, err)
		require.NoError(t, err, text)
	}
}

// Writes refuse these histograms, but earlier releases stored them.
func TestStoredHistogramsThatCannotBeEvaluatedAreHarmless(t *testing.T) {
	var samples []promql.Sample
	for at := range int64(3) {
		for name, spoil := range map[string]func(*histogram.FloatHistogram){
			"undefined": func(h *histogram.FloatHistogram) { h.ZeroThreshold = math.NaN() },
			"negative":  func(h *histogram.FloatHistogram) { h.ZeroThreshold = -1 },
			"far": func(h *histogram.FloatHistogram) {
				h.PositiveSpans[0].Offset = []int32{math.MinInt32, -2, math.MaxInt32}[at]
			},
		} {
			s := observed(name, at*minute, float64(1+at), 1)
			spoil(s.H)
			samples = append(samples, s)
		}
	}
	c := loaded(t, 2, samples)
	for _, metric := range []string{"undefined", "negative", "far"} {
		for _, text := range append(everyUseOf(metric), fmt.Sprintf(`sum(%s or label_replace(%[1]s offset 1m, "a", "b", "", ""))`, metric)) {
			_, err := c.Query(suite.Query{Text: text, Start: minute, End: 2 * minute, Step: minute})
			require.True(t, err == nil || failure.KindOf(err) == failure.Execution || failure.KindOf(err) == failure.Panicked, "%s: %v", text, err)
		}
	}
	answer, err := c.Query(suite.Query{Text: `histogram_count(sum({__name__=~"undefined|negative"}))`, Start: 2 * minute, End: 2 * minute})
	require.NoError(t, err)
	require.Equal(t, 6.0, answer.Value.(promql.Vector)[0].F)
}

type panicking struct{ root.Stores }

func (panicking) Scatter(context.Context, *plan.Fragment) (dispatch.Result, error) {
	var none []dispatch.Result
	return none[0], nil
}

func TestAPanicCostsOneQuery(t *testing.T) {
	c := loaded(t, 1, parseSamples(t, "x 1", 1))
	for _, text := range []string{"x", "x[1m]", "x[1m:]", "sum(x) / sum(x) + sum(x)"} {
		p, err := plan.New(text, 0, 0, 0, c.Options)
		require.NoError(t, err)
		_, err = root.Query(t.Context(), p, root.Sources{Stores: panicking{c.Stores()}}, nil)
		require.ErrorContains(t, err, "index out of range", text)
		require.NotContains(t, err.Error(), "goroutine", "a client gets no stack trace")
	}

	p, err := plan.New("1", 0, 0, 0, c.Options)
	require.NoError(t, err)
	p.Root = nil // as the planner might leave it by mistake
	_, err = root.Query(t.Context(), p, root.Sources{Stores: c.Stores()}, nil)
	require.ErrorContains(t, err, "nil pointer")
}

func TestASelectorWithoutMatchersSelectsNothing(t *testing.T) {
	c := loaded(t, 2, parseSamples(t, "x 1\ny 1", 1))
	x := labels.MustNewMatcher(labels.MatchEqual, "__name__", "x")
	for want, selectors := range [][][]*labels.Matcher{{{}}, {{}, {x}}} {
		found, err := root.Samples(t.Context(), plan.Lookup{Matchers: selectors}, c.Stores(), nil)
		require.NoError(t, err)
		require.Len(t, found, want)
	}
}

func TestALookUpTakesAnyLimit(t *testing.T) {
	c := loaded(t, 2, parseSamples(t, "x 1\ny 1", 1))
	for _, limit := range []int{math.MaxInt32 - 1, math.MaxInt32, math.MaxInt - 1} {
		found, err := root.LookUp(t.Context(), plan.SendSeries, plan.Lookup{Limit: limit}, root.Sources{Stores: c.Stores()}, nil)
		require.NoError(t, err)
		require.Len(t, found.Rows, 2)
	}
}

func TestRankingAnOrMovesOnlyTheBestOfEachOperand(t *testing.T) {
	few, many := loaded(t, 1, fleet(t, 6, 2)), loaded(t, 1, fleet(t, 6, 100))
	for _, text := range []string{"topk(3, 0 * (up or http_requests_total))", "limitk(3, max by (job) (http_requests_total or up))"} {
		q := suite.Query{Text: text, Start: minute, End: minute}
		_, err := few.Ask(q)
		require.NoError(t, err)
		_, err = many.Ask(q)
		require.NoError(t, err)
		require.Less(t, many.Bytes, 2*few.Bytes, text)
	}
}
