package root_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/lab/workload"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/store/scan"
	"github.com/fanoutdb/fanout/test/suite"
)

// fleet returns half an hour of the metrics that dashboards read, with so many
// series of each for each of so many instances.
func fleet(t testing.TB, instances, each int) []promql.Sample {
	var text strings.Builder
	for i := range instances {
		target := fmt.Sprintf(`instance="%d",job="%d",region="%d"`, i, i/5, i%2)
		fmt.Fprintf(&text, "kube_pod_info{%s,team=\"%d\"} 1x30\nup{%s} 1x30\n", target, i%3, target)
		for n := range each {
			own := fmt.Sprintf(`%s,n="%d",status="%d",route="%d"`, target, n, 200+n%2*300, n%2)
			for _, name := range []string{"http_requests_total", "container_cpu_usage_seconds_total", "container_memory_working_set_bytes"} {
				fmt.Fprintf(&text, "%s{%s} 0+%dx30\n", name, own, 60*(1+n%7))
			}
			for j, le := range []string{"1", "+Inf"} {
				fmt.Fprintf(&text, "http_request_duration_seconds_bucket{%s,le=%q} 0+%dx30\n", own, le, 60+60*j)
			}
		}
	}
	return parseSamples(t, text.String(), 60_000)
}

func halfHour(text string) suite.Query {
	return suite.Query{Text: text, Start: 300_000, End: 1_800_000, Step: 60_000}
}

// ask requires Prometheus's answer.
func ask(t *testing.T, c *querytest.Cluster, j judge, q suite.Query) {
	answer, err := c.Query(q)
	require.NoError(t, err)
	_, err = j.check(q, answer, nil)
	require.NoError(t, err, q.Text)
}

func loaded(t testing.TB, shards int, samples []promql.Sample) *querytest.Cluster {
	c := querytest.New(t, shards, 1)
	c.Load(samples)
	return c
}

func TestOnlyPartialsMove(t *testing.T) {
	queries := []string{
		`sum(http_requests_total / container_cpu_usage_seconds_total)`,
		`count(http_requests_total unless http_requests_total offset 10m)`,
		`max(histogram_quantile(0.9, rate(http_request_duration_seconds_bucket[5m])))`,
		`stddev(max_over_time(rate(http_requests_total[5m])[10m:1m]) / scalar(count(up)))`,
		`count by (code) (label_replace(http_requests_total, "code", "${1}xx", "status", "(.).."))`,
		`absent(http_requests_total) or absent_over_time(http_requests_total[5m])`,
	}
	for _, panel := range workload.Panels {
		queries = append(queries, panel.Text("", 5*time.Minute))
	}
	few, many := loaded(t, 1, fleet(t, 6, 2)), loaded(t, 1, fleet(t, 6, 100))
	judgeOfFew, judgeOfMany := newJudge(t, fleet(t, 6, 2)), newJudge(t, fleet(t, 6, 100))
	few.Uncached, many.Uncached = true, true
	for _, text := range queries {
		ask(t, few, judgeOfFew, halfHour(text))
		ask(t, many, judgeOfMany, halfHour(text))
		require.Less(t, many.Bytes, 2*few.Bytes, "%s: bytes moved for 50 times the series", text)
		for _, f := range many.Sent {
			require.Contains(t, []plan.Output{plan.SendState, plan.SendBuildSide}, f.Output, text)
		}
	}
}

func TestALargeSideIsNarrowedToWhatShardsCanMatch(t *testing.T) {
	samples := fleet(t, 2500, 1)
	c, j := loaded(t, 4, samples), newJudge(t, samples)
	c.Uncached = true
	sideOf := func(filter string) int64 {
		ask(t, c, j, halfHour(`sum by (team) (http_requests_total{`+filter+`} * on (instance) group_left (team) kube_pod_info)`))
		side, err := c.Sent[len(c.Sent)-1].Inputs[0].BuildSide.Unpack(func(int) error { return nil })
		require.NoError(t, err)
		return side.Size()
	}
	require.Less(t, sideOf(`job="7"`), sideOf("")/50)
}

func TestManyStepsAreCutIntoFragments(t *testing.T) {
	samples := parseSamples(t, "x_total{i=\"1\"} 0+7x2047 0+7x2047 0+7x999\nx_total{i=\"2\"} 0+9x2048 0+9x3000", 60_000)
	c := loaded(t, 2, samples)
	c.Uncached = true
	ask(t, c, newJudge(t, samples), suite.Query{Text: "sum(rate(x_total[5m]))", End: 5000 * 60_000, Step: 60_000})
	require.Len(t, c.Sent, 3)
}

func TestASubqueryWithTooManyStepsIsRefused(t *testing.T) {
	c := loaded(t, 2, parseSamples(t, "x 1", 1))
	for _, text := range []string{"max_over_time(x[10y:1ms])", "max_over_time(vector(1)[10y:1ms])", "max_over_time(x[10y:1ms]) * on () group_left x",
		"max_over_time(quantile_over_time(time(), vector(1)[1s:1s])[6h:1s])", // a warning of its own at each step
	} {
		_, err := c.Query(suite.Query{Text: text})
		require.Equal(t, failure.Execution, failure.KindOf(err), "%s: %v", text, err)
	}
}

func TestAPartialThatCoversAShardTwiceIsRefused(t *testing.T) {
	c := loaded(t, 2, parseSamples(t, "x 1", 1))
	f := plan.NewLookup(plan.SendLabelNames, plan.Lookup{})
	var partials []*partial.Partial
	for _, shards := range [][]scan.Shard{c.Shards, c.Shards[1:]} {
		answer, err := scan.Answer(t.Context(), f, shards, nil, scan.Inline)
		require.NoError(t, err)
		partials = append(partials, answer.Partial)
	}
	require.Error(t, partials[0].Merge(partials[1]))
}

func TestLookups(t *testing.T) {
	c := loaded(t, 5, parseSamples(t, strings.Join([]string{
		`a{i="1"} 1 2 stale`, `a{i="2",zone="x"} 1 2`, `a{i="3"} _ _ _ 4`, `b{i="2"} 1`, `b{i="4","länd"="ö"} 1 _ _ 4`,
	}, "\n"), 60_000))
	lookup := func(limit int, from, to int64, selectors ...string) plan.Lookup {
		matchers, err := plan.AllFeatures.Parser().ParseMetricSelectors(selectors)
		require.NoError(t, err)
		return plan.Lookup{Name: "i", Matchers: matchers, MinT: from * 60_000, MaxT: to * 60_000, Limit: limit}
	}
	cached := root.Sources{Stores: c.Stores(), Cache: cache.New(1<<20, time.Hour, nil), Reader: cache.Reader{View: new(feed.View)}}
	say := func(output plan.Output, l plan.Lookup) string {
		found, err := root.LookUp(t.Context(), output, l, root.Sources{Stores: c.Stores()}, nil)
		require.NoError(t, err)
		viaCache, err := root.LookUp(t.Context(), output, l, cached, nil)
		require.NoError(t, err)
		require.Equal(t, found, viaCache)
		var items []any
		for _, row := range found.Rows {
			if output == plan.SendSeries {
				items = append(items, row.Labels)
			} else {
				items = append(items, root.Text(row))
			}
		}
		return fmt.Sprint(items, found.Truncated)
	}
	ctx := t.Context()

	require.Equal(t, `[{__name__="a", i="1"} {__name__="a", i="2", zone="x"} {__name__="b", i="2"}] false`, say(plan.SendSeries, lookup(3, 0, 2, "a", `{i="2"}`)))
	require.Equal(t, `[{__name__="a", i="1"}] true`, say(plan.SendSeries, lookup(1, 0, 9, "b", "a")))
	require.Equal(t, `[] false`, say(plan.SendSeries, lookup(0, 1, 2, "b")))
	require.Equal(t, `[__name__ i länd zone] false`, say(plan.SendLabelNames, lookup(0, 0, 9)))
	require.Equal(t, `[__name__ i] true`, say(plan.SendLabelNames, lookup(2, 0, 9, "b")))
	require.Equal(t, `[1 2 3 4] false`, say(plan.SendLabelValues, lookup(4, 0, 9)))
	require.Equal(t, `[1 2] true`, say(plan.SendLabelValues, lookup(2, 0, 9, "b", "a")))
	require.Equal(t, `[3 4] false`, say(plan.SendLabelValues, lookup(0, 3, 9)))

	require.Equal(t, `[2 4] false`, say(plan.SendLabelValues, lookup(2, 0, 9, "b")), "only the selectors tell it from an earlier one")
	require.Equal(t, `[2] true`, say(plan.SendLabelValues, lookup(1, 0, 9, "b")), "only the limit does")

	raw, err := root.Samples(ctx, lookup(0, 1, 2, `a{i="1"}`, `{i="1"}`), c.Stores(), nil)
	require.NoError(t, err)
	require.Equal(t, "{__name__=\"a\", i=\"1\"} =>\n2 @[60000]\nNaN @[120000]", raw.String())
	_, err = root.Samples(ctx, lookup(0, 0, 9, "a"), c.Stores(), budget.NewPool("the root", 10).Open())
	require.ErrorContains(t, err, "--memory-limit")
}

func TestAGuessAtAMatchMovesNoRowsOrIsGivenUpAtOnce(t *testing.T) {
	samples := fleet(t, 20, 10)
	c, j := loaded(t, 4, samples), newJudge(t, samples)
	c.Uncached = true
	for query, outputs := range map[string][]plan.Output{
		"sum(http_requests_total / on (instance, n) container_cpu_usage_seconds_total)": {plan.SendState},
		"sum(http_requests_total or vector(1))":                                         {plan.SendState},
		`sum(http_requests_total{n="1"} / on (instance) up)`:                            {plan.SendState, plan.SendRows, plan.SendRows},
	} {
		ask(t, c, j, halfHour(query))
		var sent []plan.Output
		for _, f := range c.Sent {
			sent = append(sent, f.Output)
		}
		require.Equal(t, outputs, sent, query)
	}
}

func TestEachTimeZoneKeepsItsOwnSteps(t *testing.T) {
	const minute = 60_000
	c := threeJobs(t)
	c.Sharer = nil
	for _, sent := range []int{1, 0} {
		for _, zone := range []int64{0, 60, 330, 345} {
			q := suite.Query{Text: `sum(last_over_time(load{job="small"}[2h]))`, Start: -zone * minute, End: 600 * minute, Step: 120 * minute}
			answer, err := c.Ask(q)
			require.NoError(t, err)
			require.Equal(t, []promql.FPoint{{T: (360 - zone) % 120 * minute, F: 8}}, answer.Value.(promql.Matrix)[0].Floats)
			require.Len(t, c.Sent, sent)
		}
	}
}
