package oracle

import (
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/workload"
)

const (
	end    = 1_800_000_000_000
	minute = 60_000

	flagship = `sum by (region) (rate(http_requests_total[5m]))`
)

var settled = ledger.Settled(ledger.At(end))

func newOracle(t *testing.T) *Oracle {
	fleet, err := dataset.New(dataset.Spec{Size: "small", Seed: 3, End: end})
	require.NoError(t, err)
	return New(fleet, io.Discard)
}

func lastHour(text string) client.Query {
	return client.Query{Text: text, Start: end - 60*minute, End: end, Step: 10 * minute}
}

// serve answers as one Prometheus would, in one piece, if it had each series up
// to the time that through gives.
func serve(t *testing.T, o *Oracle, q client.Query, through func(dataset.Series) int64) *client.Answer {
	answer, err := Evaluate(t.Context(), func(mint, maxt int64, matchers []*labels.Matcher) (all []storage.Series) {
		for s := range o.fleet.Select(mint, maxt, matchers...) {
			all = append(all, generate(s, mint, min(maxt, through(s))))
		}
		return all
	}, q)
	require.NoError(t, err)
	return answer
}

func everything(dataset.Series) int64 { return end }

func TestBatchesGiveTheEnginesAnswer(t *testing.T) {
	o := newOracle(t)
	texts := []string{
		`min without (instance, container) (container_memory_working_set_bytes offset 1h)`,
		`count by (__name__) ({__name__=~"up|app_metric_000."})`,
		`avg(rate(http_request_duration_seconds_sum[5m]) / rate(http_request_duration_seconds_count[5m]) > 0)`,
		`scalar(sum(up @ end())) * 2`,
		`histogram_quantile(2, sum by (le) (rate(http_request_duration_seconds_bucket[5m])))`,            // with a warning
		`max(rate(http_requests_total{status="500"}[1m]) / rate(http_requests_total{status="500"}[2m]))`, // some are NaN
		`sum by (class) (label_replace(-clamp_min(up, time()), "class", "$1", "region", "(..).*"))`,
		`sum(max_over_time(rate(container_cpu_usage_seconds_total[5m])[20m:1m]))`,
		// These would go wrong in batches.
		`histogram_quantile(0.9, sum(rate(rpc_duration_seconds[5m])))`,
		`sum by (region) (rate(rpc_duration_seconds[5m]))`,
		`sum(up or hour())`,
		`count(label_replace(kube_pod_info{job="service-001"}, "instance", "x", "", "") and on (instance) label_replace(up{cluster="eu-west-1", job="service-000"}, "instance", "x", "", ""))`,
		`max_over_time(sum(up)[7m:1m])`,
		`sum(up and on (region) (container_memory_working_set_bytes > 2.5e9))`,
		`count(count by (job) (up))`,
		`sum(absent_over_time(up{job="none"}[5m]) or up)`,
	}
	for _, p := range slices.Concat(workload.Panels, workload.WildPanels) {
		texts = append(texts, p.Text("", 5*time.Minute))
	}
	for _, text := range texts {
		for _, q := range []client.Query{lastHour(text), client.Instant(text, end-1234)} {
			answer := serve(t, o, q, everything)
			require.NotEmpty(t, answer.Series, q)
			tally, err := o.Verify(t.Context(), q, answer, settled)
			require.NoError(t, err)
			require.Equal(t, Tally{Exact: q.Steps()}, tally)
		}
	}
}

func TestDamagedAnswersAreCaught(t *testing.T) {
	o, q := newOracle(t), lastHour(flagship)
	last := q.Steps() - 1
	for name, damage := range map[string]func(*client.Answer){
		"a value off by 3e-9": func(a *client.Answer) { a.Series[4].Floats[last].F *= 1 + 3e-9 },
		"a NaN":               func(a *client.Answer) { a.Series[4].Floats[last].F = math.NaN() },
		"an infinity":         func(a *client.Answer) { a.Series[4].Floats[last].F = math.Inf(1) },
		"a lost point":        func(a *client.Answer) { a.Series[4].Floats = a.Series[4].Floats[:last] },
		"a moved point":       func(a *client.Answer) { a.Series[4].Floats[2].T++ },
		"a point twice":       func(a *client.Answer) { a.Series[4].Floats = append(a.Series[4].Floats, a.Series[4].Floats[last]) },
		"a lost series":       func(a *client.Answer) { a.Series = a.Series[1:] },
		"a series twice":      func(a *client.Answer) { a.Series = append(a.Series, a.Series[0]) },
		"an extra series": func(a *client.Answer) {
			a.Series = append(a.Series, promql.Series{Metric: labels.FromStrings("region", "moon"), Floats: a.Series[0].Floats})
		},
		"a warning": func(a *client.Answer) { a.Warnings = []string{"partial response"} },
	} {
		answer := serve(t, o, q, everything)
		damage(answer)
		_, err := o.Verify(t.Context(), q, answer, settled)
		require.ErrorIs(t, err, ErrWrong, name)
	}
}

func TestOneLostSampleIsCaught(t *testing.T) {
	o := newOracle(t)
	q := client.Query{Text: flagship, Start: end - 200*minute, End: end, Step: 10 * minute}
	victim := slices.Collect(o.fleet.Select(end, end, labels.MustNewMatcher(labels.MatchEqual, "status", "200")))[100].Labels()
	answer := serve(t, o, q, func(s dataset.Series) int64 {
		if labels.Equal(s.Labels(), victim) {
			return end - dataset.Interval
		}
		return end
	})
	_, err := o.Verify(t.Context(), q, answer, settled)
	require.ErrorIs(t, err, ErrWrong)
	tally, err := o.VerifyPart(t.Context(), q, answer, settled, 1)
	require.ErrorIs(t, err, ErrWrong)
	require.Less(t, tally.Exact, q.Steps()/2)
}

func TestTopkMayBreakTiesButNotChooseWrongly(t *testing.T) {
	o := newOracle(t)
	verify := func(asked, served string) error {
		_, err := o.Verify(t.Context(), lastHour(asked), serve(t, o, lastHour(served), everything), settled)
		return err
	}
	require.NoError(t, verify(`topk(3, up)`, `topk(3, up{region="us-west"})`))
	require.ErrorIs(t, verify(`topk(3, up)`, `topk(2, up)`), ErrWrong)
	require.ErrorIs(t, verify(`topk(3, `+flagship+`)`, `bottomk(3, `+flagship+`)`), ErrWrong)
}

func TestSamplesOnTheirWay(t *testing.T) {
	o, q := newOracle(t), lastHour(flagship)
	// The late region's doubt lies in the step at end - 20 minutes, the others' in the last.
	seen := ledger.Progress{Acknowledged: ledger.At(end - 30_000).Delayed(), Sent: ledger.At(end + 1000).Delayed()}
	random := rand.New(rand.NewPCG(1, 1))
	for name, through := range map[string]func(dataset.Series) int64{
		"least": seen.Acknowledged.Of,
		"most":  seen.Sent.Of,
		"mixed": func(s dataset.Series) int64 { return seen.Acknowledged.Of(s) + random.Int64N(31_000) },
	} {
		tally, err := o.Verify(t.Context(), q, serve(t, o, q, through), seen)
		require.NoError(t, err, name)
		require.Equal(t, Tally{Exact: 5, Bounded: 2}, tally, name)
	}

	for name, through := range map[string]func(dataset.Series) int64{
		"a minute staler than promised": func(s dataset.Series) int64 { return seen.Acknowledged.Of(s) - minute },
		"samples that were never sent":  everything,
	} {
		_, err := o.Verify(t.Context(), q, serve(t, o, q, through), seen)
		require.ErrorIs(t, err, ErrWrong, name)
	}

	// As if one shard in six were counted twice, at a step in doubt only.
	answer := serve(t, o, q, seen.Sent.Of)
	answer.Series[0].Floats[q.Steps()-1].F *= 7.0 / 6
	_, err := o.Verify(t.Context(), q, answer, seen)
	require.ErrorIs(t, err, ErrWrong)

	q.Text = "sqrt(" + flagship + ")"
	tally, err := o.Verify(t.Context(), q, serve(t, o, q, seen.Sent.Of), seen)
	require.NoError(t, err)
	require.Equal(t, Tally{Exact: 5, Unchecked: 2}, tally)
}

func TestLookups(t *testing.T) {
	o := newOracle(t)
	verify := func(lookup, match string, ago int64, found ...string) error {
		q := client.Query{Lookup: lookup, Text: match, Start: end - ago - minute, End: end - ago}
		return o.VerifyLookup(q, &client.Answer{Found: found}, settled)
	}
	require.NoError(t, verify("label/method/values", "", 0, "GET", "POST"))
	require.NoError(t, verify("labels", "up", 0, "__name__", "cluster", "instance", "job", "namespace", "region"))
	require.NoError(t, verify("series", "shipment_events_total", 61*minute))
	require.ErrorIs(t, verify("series", "shipment_events_total", 59*minute), ErrWrong)
	require.ErrorIs(t, verify("label/method/values", "", 0, "GET"), ErrWrong)
	require.ErrorIs(t, verify("label/method/values", "", 0, "GET", "POST", "POST"), ErrWrong)
	require.ErrorIs(t, verify("label/method/values", "up", 0, "GET"), ErrWrong)
}

func TestPoints(t *testing.T) {
	points, err := newOracle(t).Points(lastHour(flagship))
	require.NoError(t, err)
	require.EqualValues(t, 8000*7, points)
}
