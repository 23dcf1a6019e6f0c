package store_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
)

func (n *routedNode) count(name string) (sum float64) {
	families, _ := n.metrics.Gather()
	for _, f := range families {
		if f.GetName() == name {
			for _, m := range f.Metric {
				sum += m.GetCounter().GetValue()
			}
		}
	}
	return sum
}

func (c *routed) requireWritten(n *routedNode, some []routedSample) {
	c.t.Helper()
	reply := n.post(c.t.Context(), bodyOf(some), false)
	require.Equal(c.t, http.StatusNoContent, reply.Code, reply.Body.String())
	c.acknowledge(some, false)
}

// later returns the next sample of some series.
func later(some []routedSample) (next []routedSample) {
	for _, s := range some {
		next = append(next, routedSample{s.series, s.t + 1})
	}
	return next
}

func TestANodeAsksWhereSeriesAreOnlyUntilItKnows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startRouted(t, 0, 3, placement.Windows)
		for range 3 {
			c.race(c.addWindows)
			c.resumeNodes()
		}
		var all []routedSample
		for series := range c.written {
			all = append(all, routedSample{series, time.Now().UnixMilli()})
		}
		cold := c.startNode()
		scrape := func() (calls, resends float64) {
			all = later(all)
			for some := range slices.Chunk(all, 200) {
				c.requireWritten(cold, some)
			}
			return cold.count("fanout_ingest_locate_calls_total"), cold.count("fanout_ingest_batch_label_resends_total")
		}
		scrape()
		calls, resends := scrape() // A target's first hint may not suit the series that came before it.
		require.Positive(t, calls)
		require.Positive(t, cold.count("fanout_ingest_located_series_total"))
		callsAfter, resendsAfter := scrape()
		require.Equal(t, calls, callsAfter)
		require.Equal(t, resends, resendsAfter)
		c.check()
	})
}

func TestAColdNodeSearchesOnlyForSeriesThatHaveLeftTheirTarget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startRouted(t, 0, 6, placement.Windows)
		rows, job := &placed{&loaded{Cluster: c.Cluster, t: t}}, placement.Key{Job: "api"}
		var all []routedSample
		pods := 0
		for _, window := range [][]int{{0, 1}, {1, 2}, {0, 1, 2, 3, 4, 5}, {1, 5}} { // Each shares shards with others.
			rows.moveTo(window...)
			time.Sleep(6 * time.Second)
			for range 5 {
				some := c.scrape(job, pods, time.Now().UnixMilli())
				c.requireWritten(c.node(0), some)
				all, pods = append(all, some...), pods+1
			}
		}
		cold := c.startNode()
		all = later(all)
		c.requireWritten(cold, all)
		require.EqualValues(t, pods, cold.count("fanout_ingest_probed_targets_total"))
		require.Zero(t, cold.count("fanout_ingest_located_series_total"))
		require.Zero(t, cold.count("fanout_ingest_batch_label_resends_total"))
		require.LessOrEqual(t, cold.count("fanout_ingest_locate_calls_total"), float64(len(c.Layout.Shards)))

		c.requireWritten(c.node(0), c.scrape(job, 0, all[0].t+1)) // Some of these series begin late, in the newest window.
		cold = c.startNode()
		c.requireWritten(cold, slices.Concat(c.scrape(job, 0, all[0].t+2), later(later(later(all)))))
		require.Less(t, cold.count("fanout_ingest_located_series_total"), 2.0*float64(len(all)/pods))
		c.check()
	})
}

func TestAJobThatOutgrowsItsWindowIsRefusedNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, job := startRouted(t, 0, 3, placement.Windows), placement.Key{Job: "api"}
		began := time.Now()
		var repeated []routedSample // The message names each series 200 times.
		for some := c.scrape(job, 0, began.UnixMilli()-1000); len(repeated) < 200*len(some); some = later(some) {
			repeated = append(repeated, some...)
		}
		c.requireWritten(c.node(0), repeated)
		require.Less(t, time.Since(began), 100*time.Millisecond, "a new job's first write")
		first, _ := c.Stores[0].Shard(settings.DecidingShard).Table().Row(job.ID())
		require.True(t, first.Narrow())

		var burst []routedSample
		for pod := range 400 {
			burst = append(burst, c.scrape(job, pod, began.UnixMilli())...)
		}
		c.requireWritten(c.node(1), burst)
		c.check()
		last, _ := c.Stores[0].Shard(settings.DecidingShard).Table().Row(job.ID())
		require.False(t, last.Narrow())
	})
}

// Rows begin with the whole ring here, so shard 0 is an older candidate too.
func TestKnownSeriesDoNotWaitForShardZero(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startRouted(t, 0, 6, placement.Hash)
		c.setMode(placement.Windows)
		time.Sleep(5 * time.Second)
		deciders := c.Layout.Shards[settings.DecidingShard]
		var known []routedSample
		for i := 0; known == nil; i++ { // until a job is on the other triple
			job := placement.Key{Job: fmt.Sprint("job-", i)}
			some := c.scrape(job, 0, time.Now().UnixMilli())
			c.requireWritten(c.node(0), some)
			row, _ := c.Stores[0].Shard(settings.DecidingShard).Table().Row(job.ID())
			if shard := c.node(0).Layout().Owner(row.Newest().Place(0)); !slices.Contains(deciders, c.Layout.Shards[shard][0]) {
				known = some
			}
		}
		restart := c.stopShardZero()
		time.Sleep(5 * time.Second)

		began := time.Now()
		known = later(known)
		c.requireWritten(c.node(0), known)
		require.Less(t, time.Since(began), 100*time.Millisecond)
		known = later(known)
		c.requireWritten(c.startNode(), known)

		known = later(known)
		reply := c.node(0).post(t.Context(), bodyOf(slices.Concat(c.scrape(placement.Key{Job: "new"}, 0, began.UnixMilli()), known)), false)
		require.Equal(t, http.StatusServiceUnavailable, reply.Code)
		require.Contains(t, reply.Body.String(), "shard 0 has not said where new series go")
		c.acknowledge(known, false) // They are stored all the same.
		restart()
		c.check()
	})
}
