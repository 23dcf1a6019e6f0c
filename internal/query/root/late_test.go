package root_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/test/suite"
)

// One sender's samples come in rounds, long after all others, and now and then with a stray one of another sender.
// After each round, the cache must give the bytes that the stores do. TestAgainstPrometheus judges those.
func TestALateSenderLeavesTheBytesAlone(t *testing.T) {
	const rounds = 6
	some := 1 + *worlds/4
	read := map[labels.MatchType]int{}
	for seed := *firstWorld; seed < *firstWorld+some; seed++ {
		g := newGenerator(seed)
		c := querytest.New(t, 1+g.IntN(4), seed)
		sender := pick(g, labels.Label{Name: "job", Value: "x"}, labels.Label{Name: "instance", Value: "1"}, labels.Label{Name: "code", Value: "500"})
		batches := make([][]promql.Sample, rounds)
		for _, s := range g.samples() {
			round := 0
			if s.Metric.Get(sender.Name) == sender.Value || g.oneIn(4000) {
				round = min(max(int((s.T-g.origin)/90_000)-2, 0), rounds-1)
			}
			batches[round] = append(batches[round], s)
		}
		queries := make([]suite.Query, queriesPerWorld/2)
		for i := range queries {
			q := g.query()
			if g.oneIn(2) {
				q.Text = fmt.Sprintf(pick(g, "sum(%s)", "avg by (job) (%s)", "max without (instance) (%s)", "topk(2, %s)", "stddev by (code) (%s)"), q.Text)
			}
			q.Step = pick[int64](g, 15_000, 60_000)
			q.Start, q.End = g.origin, g.origin+dataSpan
			queries[i] = q
		}
		for _, batch := range batches {
			c.Load(batch)
			for _, q := range queries {
				c.Uncached = true
				want, wantErr := c.Ask(q)
				c.Uncached = false
				got, err := c.Ask(q)
				require.Equal(t, wantErr == nil, err == nil, "seed %d: %+v: %v, and %v uncached", seed, q, err, wantErr)
				require.Equal(t, fmt.Sprint(want.Warnings, want.Infos), fmt.Sprint(got.Warnings, got.Infos), "seed %d: %+v", seed, q)
				require.True(t, bytesOf(want) == bytesOf(got), "seed %d: %+v:\n%.700v\n\n%.700v", seed, q, want.Value, got.Value)
				for _, f := range c.Sent {
					if f.Only != nil {
						read[f.Only.Type]++
					}
				}
			}
		}
		c.Close()
	}
	t.Log(read)
	require.Greater(t, read[labels.MatchEqual], 30*int(some), "too few queries read the late series apart")
}

func TestOnlyTheLateSeriesAreReadAgain(t *testing.T) {
	c := querytest.New(t, 3, 0)
	write := func(regions string, minutes ...int64) {
		var batch []promql.Sample
		for _, minute := range minutes {
			for host, region := range slices.Repeat(strings.Fields(regions), 5) {
				series := labels.FromStrings("__name__", "load", "host", fmt.Sprint(host), "region", region)
				batch = append(batch, promql.Sample{Metric: series, T: minute * 60_000, F: 0.1})
			}
		}
		c.Load(batch)
	}
	reads := func(text string) (matchers []string) {
		_, err := c.Ask(suite.Query{Text: text, End: 30 * 60_000, Step: 60_000})
		require.NoError(t, err)
		for _, f := range c.Sent {
			matchers = append(matchers, fmt.Sprint(f.Matchers(f.Root.Operand())[1:]))
		}
		return slices.Compact(matchers)
	}
	const all, near = `sum by (host) (load)`, `sum({__name__="load",region="near"})`
	write("near", 0, 5, 10, 15, 20, 25)
	reads(all)
	reads(near)

	write("far", 1)
	require.Equal(t, []string{`[region!="far"]`, `[region="far"]`}, reads(all))
	require.Empty(t, reads(near))
	write("far", 2)
	require.Equal(t, []string{`[region="far"]`}, reads(all))
	write("near", 16)
	require.Equal(t, []string{`[region!="near"]`, `[region="near"]`}, reads(all), "another sender is late")
	write("near far", 17)
	require.Equal(t, []string{`[]`}, reads(all), "both are")
}

// A matcher of a replica label also selects a pair's copy, and its opposite the merged pair.
func TestLateSeriesAreNotReadApartByAReplicaLabel(t *testing.T) {
	c := querytest.New(t, 3, 0)
	c.Options.ReplicaLabels = []string{"replica"}
	write := func(name, value string, minutes ...int64) {
		var batch []promql.Sample
		for _, minute := range minutes {
			for host := range 5 {
				batch = append(batch, promql.Sample{Metric: labels.FromStrings("__name__", "load", "host", fmt.Sprint(host), name, value), T: minute * 60_000, F: 1})
			}
		}
		c.Load(batch)
	}
	write(pairs.StoredLabel, pairs.SourceOf("", nil, []labels.Label{{Name: "replica", Value: "a"}}).Value(), 0, 5, 10, 15, 20, 25)
	for _, shard := range c.Shards {
		shard.Samples.SetTurns(&samples.Turns{ReplicaLabels: c.Options.ReplicaLabels})
	}
	q := suite.Query{Text: `sum(load)`, End: 30 * 60_000, Step: 60_000}
	_, err := c.Ask(q)
	require.NoError(t, err)
	write("replica", "a", 1)
	got, err := c.Ask(q)
	require.NoError(t, err)
	c.Uncached = true
	want, err := c.Ask(q)
	require.NoError(t, err)
	require.Equal(t, want.Value.String(), got.Value.String())
}
