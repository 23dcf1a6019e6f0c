package scan_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/evidence"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/scan"
	"github.com/fanoutdb/fanout/test/suite"
)

// A cluster has no cache on its query node, so that every query reaches the scans.
type cluster struct{ *querytest.Cluster }

func newCluster(t testing.TB, shards int, seed uint64) cluster {
	c := querytest.New(t, shards, seed)
	c.Uncached = true
	return cluster{c}
}

// describePartial spells out all that the root can learn from a partial.
func describePartial(t *testing.T, f *plan.Fragment, p *partial.Partial) []string {
	lines := []string{fmt.Sprint("doubt: ", evidence.Unsafe(p), ", evidence: ", len(p.Evidence) > 0)}
	if f.Output == plan.SendBuildSide {
		return append(lines, fmt.Sprint("side bytes: ", len(strings.Join(stringsOf(p.Records()), ""))))
	}
	table, err := p.Finish()
	require.NoError(t, err)
	for _, anno := range table.Annotations {
		lines = append(lines, fmt.Sprint(anno))
	}
	for _, row := range table.Rows {
		line := row.Labels.String()
		for _, v := range row.Floats {
			if steps.IsAbsent(v) {
				line += " _"
			} else {
				line += fmt.Sprint(" ", v)
			}
		}
		lines = append(lines, line)
	}
	return lines
}

func stringsOf(records [][]byte) (all []string) {
	for _, r := range records {
		all = append(all, string(r))
	}
	return all
}

// unfit runs a query, holds the kernels to the engine on each fragment that it sent, and
// returns how many of those the kernels left to the engine.
func (c cluster) unfit(t *testing.T, q suite.Query) (unfit int) {
	_, _ = c.Query(q) // a join may fail, after sending fragments that are worth comparing
	for _, sent := range c.Sent {
		var e wire.Encoder
		sent.Encode(&e)
		f, err := plan.DecodeFragment(e.B)
		require.NoError(t, err)
		if f.Root == nil {
			continue
		}
		got, ok, err := scan.RunFused(t.Context(), f, c.Shards)
		if !ok {
			unfit++
			continue
		}
		require.NoError(t, err, q)
		want, err := scan.RunEngine(t.Context(), f, c.Shards)
		require.NoError(t, err, q)
		require.ElementsMatch(t, describePartial(t, f, want), describePartial(t, f, got), "%s on %+v", f, f.Grid)
	}
	return unfit
}

func (c cluster) loadFloats(series labels.Labels, ts []int64, vs []float64) {
	batch := make([]promql.Sample, len(ts))
	for i, t := range ts {
		batch[i] = promql.Sample{Metric: series, T: t, F: vs[i]}
	}
	c.Load(batch)
}

// loadAwkward adds some series that have never been seen, and may move all into blocks.
func (c cluster) loadAwkward(t *testing.T, rng *rand.Rand, round int) {
	for i := range 12 {
		ts, vs := chunktest.Samples(rng, 1+rng.IntN(200), 15_000)
		for j, first := len(ts)-1, ts[0]-rng.Int64N(1e6); j >= 0; j-- {
			ts[j] -= first
		}
		name, pod := chunktest.Pick(rng, "x_total", "x_total", "y"), fmt.Sprint(rng.IntN(4))
		c.loadFloats(labels.FromStrings("__name__", name, "pod", pod, "zone", fmt.Sprint(i%3), "n", fmt.Sprint(round, i)), ts, vs)
	}
	// A pod changes teams, and has a gap in between.
	for i := range int64(200) {
		info := labels.FromStrings("__name__", "info", "pod", fmt.Sprint(round), "team", fmt.Sprint(i/100))
		c.loadFloats(info, []int64{i * 15_000}, []float64{[]float64{1, 1, 1, 5, steps.Absent}[i%100/20]})
	}
	for _, shard := range c.Shards[:rng.IntN(len(c.Shards)+1)] {
		shard.Samples.Cut(samples.Checkpoint{})
		require.NoError(t, shard.Samples.Flush())
	}
}

func drawPipeline(rng *rand.Rand) string {
	pick := func(from ...string) string { return chunktest.Pick(rng, from...) }
	wrap := func(q string, forms ...string) string { return strings.Replace(pick(forms...), "$", q, 1) }
	q := pick("x_total", "y", `x_total{zone!="1"}`, `{__name__="y",pod=~"1|2"}`)
	if offset := pick("", "", " offset 100s", " offset -1m"); rng.IntN(4) == 0 {
		q += offset
	} else {
		q = wrap(q+pick("[1m]", "[5m]", "[20m15s]")+offset, "rate($)", "rate($)", "increase($)", "delta($)", "irate($)",
			"last_over_time($)", "count_over_time($)", "avg_over_time($)", "max_over_time($)")
	}
	operators := []string{"$", "$", "$", "-($)", "($) * 8", "2 ^ ($)", "(-2) ^ ($)", "($) > 1", "1 < ($)", "($) == bool 0", "time() - ($)", "time() >= ($)", "($) / scalar(count(y))"}
	q = wrap(wrap(q, operators...), "$", "$", "$", "($) * on (pod) group_left (team) info", "($) > on (pod) group_left () info",
		"info < on (pod) group_right (team) ($)", "info / ignoring (zone, n, team) group_right (team) ($)")
	return wrap(wrap(q, operators...), "$", "sum($)", "sum by (zone, team) ($)", "avg by (__name__, pod) ($)", "max without (n) ($)",
		"count by (team) ($)", `count_values by (zone) ("v", $)`, "quantile(0.5, $)", "stddev by (pod) ($)", "topk by (zone) (2, $)", "scalar($)")
}

func FuzzPipelines(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng, c := rand.New(rand.NewPCG(seed, 1)), newCluster(t, 2, seed)
		queries := make([]string, 20)
		for i := range queries {
			queries[i] = drawPipeline(rng)
		}
		// The same queries come again, so that kept selections must take in new series.
		for round := range 3 {
			c.loadAwkward(t, rng, round)
			for _, text := range queries {
				q := suite.Query{Text: text, Start: rng.Int64N(2e6), Step: chunktest.Pick[int64](rng, 0, 30_000, 61_000)}
				q.End = q.Start + q.Step*rng.Int64N(60)
				if unfit := c.unfit(t, q); !strings.HasPrefix(text, "topk") {
					require.Zero(t, unfit, text)
				}
			}
		}
	})
}

func TestKernelsLeaveHazardsToTheEngine(t *testing.T) {
	c := newCluster(t, 1, 1)
	for _, series := range [][]string{
		{"__name__", "a", "pod", "1"}, {"__name__", "b", "pod", "2"},
		{"__name__", "typed", "pod", "1"}, {"__name__", "typed", "pod", "2", "__unit__", "seconds"},
		{"__name__", "owned", "pod", "1", "team", "old"}, {"__name__", "info", "pod", "1", "team", "new"},
	} {
		c.loadFloats(labels.FromStrings(series...), []int64{0, 1000}, []float64{1, math.Pi})
	}
	c.Load([]promql.Sample{{Metric: labels.FromStrings("__name__", "native", "pod", "1"), H: tsdbutil.GenerateTestFloatHistogram(1)}})

	for text, hazard := range map[string]bool{
		`sum(rate({__name__=~"a|b"}[1m]))`:        true,
		`sum({__name__=~"a|b"} > 0)`:              false,
		`sum(-typed)`:                             true,
		`sum(native)`:                             true,
		`owned * on (pod) group_left (team) info`: true,
		`owned * on (pod) group_left () info`:     false,
		`sum(a @ 1)`:                              true,
	} {
		require.Equal(t, hazard, c.unfit(t, suite.Query{Text: text, Start: 1000, End: 1000}) > 0, text)
	}
}
