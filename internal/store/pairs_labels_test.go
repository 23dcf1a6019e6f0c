package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/storage/pairs/pairstest"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// scrape has a sender write some series every 15 s between two times.
func (c *haCluster) scrape(sender string, from, to int64, series ...string) {
	c.sent = nil
	for t := from; t < to; t += 15 * second {
		for _, one := range series {
			c.sent = append(c.sent, haSample{Sent: pairstest.Sent{Sample: pairstest.Sample{T: t, V: 1}, Labels: parseSeries(one + " cluster=c __replica__=" + sender)}})
		}
	}
	c.deliver(len(c.sent))
}

// The query nodes of this cluster plan as if no flag named a replica label.
func TestAQueryNodePlansWithTheReplicaLabelsThatTheStoresRemember(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startHACluster(t, 0), time.Now().UnixMilli()
		for _, sender := range []string{"a", "b"} {
			c.scrape(sender, now-10*minute, now, "x")
		}
		time.Sleep(2 * time.Second)
		p, err := c.anyNode().Plan(query.Request{Text: `sum(x{__replica__="b"})`, Start: now, End: now})
		require.NoError(t, err)
		require.True(t, p.ScansSender())
	})
}

// listed returns the labels of a selector's series between two times, without that of their group.
func (c *haCluster) listed(selector string, mint, maxt int64) (all []string) {
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelectors([]string{selector})
	require.NoError(c.t, err)
	read, err := c.anyNode().Begin(c.t.Context(), mint, maxt, query.Options{Strong: true}, nil)
	require.NoError(c.t, err)
	found, err := root.LookUp(c.t.Context(), plan.SendSeries, plan.Lookup{Matchers: matchers, MinT: mint, MaxT: maxt}, root.Sources{Stores: read}, nil)
	require.NoError(c.t, err)
	for _, series := range found.Rows {
		all = append(all, labels.NewBuilder(series.Labels).Del("cluster").Labels().String())
	}
	return all
}

// stored returns how many series the first store has, with stand-ins.
func (c *haCluster) stored() (series int64) {
	time.Sleep(time.Second)
	for _, shard := range c.Stores[0].Shards() {
		series += shard.Samples().Count(samples.StoredSeries)
	}
	return series
}

func TestADeletionTakesWhatOnlyItsSeriesHid(t *testing.T) {
	for _, differs := range [][3]string{{"x", `le=1.8e+06`, `le=1800000`}, {"x", `quantile=1.0`, `quantile=1`}, {"ALERTS", `alertstate=firing`, `alertstate=pending`}} {
		for _, bothShow := range []bool{false, true} {
			bubble.Test(t, func(t *testing.T) {
				c, now := startHACluster(t, 0), time.Now().UnixMilli()
				own, other := differs[0]+" "+differs[1], differs[0]+" "+differs[2]
				c.scrape("a", now-20*minute, now, "up")
				c.scrape("b", now-20*minute+7*second, now, "up")
				c.scrape("a", now-10*minute, now, own)
				c.scrape("b", now-10*minute+7*second, now, other)
				var want []string
				if bothShow {
					c.scrape("a", now-15*minute, now-10*minute, other)
					want = []string{parseSeries(other).String()}
				}
				require.Len(t, c.listed(differs[0], 0, now), len(want)+1)
				c.deleteSeries(parseSeries(own).String())
				require.Equal(t, want, c.listed(differs[0], 0, now), own)
				require.True(t, bothShow || c.stored() == 2, "only up is left of %s", own)
			})
		}
	}
}

// Each pair of pods has new names. The copy with the lowest id has ended before the window.
func TestLookUpsListEverySeriesAfterTwoRollouts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startHACluster(t, 0), time.Now().UnixMilli()
		var series []string
		for i := range 1200 * len(c.Layout.Shards) {
			series = append(series, fmt.Sprint("x i=", i))
		}
		for _, life := range [][2]int64{{100, 99}, {6, 5}, {2, 1}} {
			c.scrape(fmt.Sprint(life[0]), now-life[0]*minute, now-life[1]*minute-30*second, series...)
		}
		require.Len(t, c.listed("x", now-10*minute, now), len(series))
	})
}
