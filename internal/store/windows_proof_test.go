package store_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
)

// podsOf returns a sample of one metric for some pods of the job api. All have one instance, and so one hint.
func podsOf(metric string, from, to int) (all []routedSample) {
	for pod := from; pod < to; pod++ {
		all = append(all, routedSample{labels.FromStrings("__name__", metric, "job", "api", "id", fmt.Sprint(pod)), time.Now().UnixMilli()})
	}
	return all
}

// startMoved has some series begin through node 0 in a second window, which the other nodes have yet to hear of. Node 1 knows the first.
func startMoved(t *testing.T) (_ *routed, moved []routedSample) {
	c := startRouted(t, 0, 6, placement.Windows)
	rows := &placed{&loaded{Cluster: c.Cluster, t: t}}
	rows.moveTo(0, 1)
	time.Sleep(6 * time.Second)
	c.requireWritten(c.node(1), podsOf("up", 0, 10))
	c.node(1).paused.Store(true)
	rows.moveTo(4, 5)
	_, err := c.node(0).router.Table(t.Context())
	require.NoError(t, err)
	moved = podsOf("up", 10, 30)
	c.requireWritten(c.node(0), moved)
	c.node(1).paused.Store(false)
	return c, moved
}

func TestAnExemplarFindsItsSeriesInAnyWindow(t *testing.T) {
	for name, wait := range map[string]time.Duration{"by an old row": 0, "by a wrong hint": 6 * time.Second} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, moved := startMoved(t)
				time.Sleep(wait)
				c.requireWritten(c.node(1), later(podsOf("up", 0, 10)))
				var request prompb.WriteRequest
				for _, s := range append(podsOf("never_written", 10, 12), moved...) {
					exemplar := prompb.Exemplar{Labels: []prompb.Label{{Name: "trace_id", Value: "1"}}, Timestamp: s.t}
					request.Timeseries = append(request.Timeseries, prompb.TimeSeries{Labels: prompb.FromLabels(s.series, nil), Exemplars: []prompb.Exemplar{exemplar}})
				}
				message, err := request.Marshal()
				require.NoError(t, err)
				reply := c.node(1).post(t.Context(), snappy.Encode(nil, message), false)
				require.Equal(t, http.StatusNoContent, reply.Code, reply.Body.String())
				time.Sleep(time.Second)
				kept := 0
				for _, s := range c.Stores {
					for _, r := range s.Shards() {
						kept += len(slices.Collect(r.Exemplars().All()))
					}
				}
				require.Equal(t, 3*len(moved), kept)
				require.Equal(t, fmt.Sprint(len(moved)), reply.Header().Get("X-Prometheus-Remote-Write-Exemplars-Written"))
			})
		})
	}
}

func TestAFullTenantIsRefusedOnlySeriesThatNoWindowHas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, moved := startMoved(t)
		c.limited.Store(true)
		c.full.Store(true)
		reply := c.node(1).post(t.Context(), bodyOf(slices.Concat(later(moved), podsOf("new", 10, 12), podsOf("up", 30, 31))), false)
		require.Equal(t, http.StatusBadRequest, reply.Code)
		require.Contains(t, reply.Body.String(), "refused 3 of")
	})
}

func startLimited(t *testing.T, limits settings.Values) *routed {
	c := startRouted(t, 0, 6, placement.Windows)
	n := c.node(0)
	require.NoError(t, n.router.Admin().RaiseVersion(t.Context(), n.Watcher, version.V5))
	_, err := n.router.Admin().ChangeSettings(t.Context(), n.Watcher, admin.SettingsChange{Values: limits})
	require.NoError(t, err)
	time.Sleep(2 * time.Second)
	return c
}

// otherShards returns those that share no store with shard 0.
func (c *routed) otherShards() (others []int) {
	for shard, stores := range c.Layout.Shards {
		if !slices.Contains(c.Layout.Shards[settings.DecidingShard], stores[0]) {
			others = append(others, shard)
		}
	}
	return others
}

// stopShardZero leaves it one replica.
func (c *routed) stopShardZero() (restart func()) {
	stopped := map[int]string{}
	for i, s := range c.Stores {
		if slices.Contains(c.Layout.Shards[settings.DecidingShard][1:], c.Layout.Nodes[i].Name) {
			stopped[i] = s.Folder
			s.Stop()
		}
	}
	return func() {
		for i, folder := range stopped {
			c.Restart(c.t, i, folder)
		}
		c.awaitStores()
	}
}

func TestALimitInANarrowWindowWaitsForShardZero(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startLimited(t, settings.Values{"max-series-per-job": 100})
		c.moveWithQuota(30, c.otherShards()...)
		c.requireWritten(c.node(0), podsOf("up", 0, 10))
		restart := c.stopShardZero()
		c.requireWritten(c.node(0), podsOf("up", 10, 100)) // A quota only delays.
		grown := podsOf("up", 100, 400)
		reply := c.node(0).post(t.Context(), bodyOf(grown), false)
		require.Equal(t, http.StatusServiceUnavailable, reply.Code, reply.Body.String())
		restart()
		time.Sleep(5 * time.Second)
		c.requireWritten(c.node(0), grown)
	})
}

// moveWithQuota gives the job api a window of some shards, and lets all nodes hear of that.
func (c *routed) moveWithQuota(quota int64, shards ...int) {
	(&placed{&loaded{Cluster: c.Cluster, t: c.t}}).moveTo(shards...)
	for _, s := range c.Stores {
		if r := s.Shard(settings.DecidingShard); r != nil && r.Status().Leader {
			t := r.Table()
			row, _ := t.Row(placement.Key{Job: "api"}.ID())
			require.NoError(c.t, r.ChangeTable(c.t.Context(), t, t.With([]*placement.Row{{ID: row.ID, Windows: row.Windows, Quota: quota}}, t.Terms)))
		}
	}
	time.Sleep(6 * time.Second)
}

// scrapeOf returns a sample of some metrics for some pods of the job api. Those of one pod are kin.
func scrapeOf(metrics, from, to int) (all []routedSample) {
	for metric := range metrics {
		all = append(all, podsOf(fmt.Sprint("metric_", metric), from, to)...)
	}
	return all
}

// Six shards have room for 1,800 series of the job. Its first window has two.
func TestALimitRefusesANarrowJobOnlyWhatTheHashWould(t *testing.T) {
	for name, limit := range map[string]settings.Values{"max-series-per-job": {"max-series-per-job": 300}, "max-series": {"max-series": 460}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startLimited(t, limit)
				c.moveWithQuota(0, 1, 2)
				c.requireWritten(c.node(0), scrapeOf(1, 0, 60))
				time.Sleep(time.Second)
				c.requireWritten(c.node(1), scrapeOf(20, 0, 60)) // Kin cannot move.
				time.Sleep(time.Minute)                          // The shards forget what they have measured.
				c.moveWithQuota(0, 0, 1, 2, 3, 4, 5)
				c.requireWritten(c.node(2), scrapeOf(1, 60, 260)) // Nor can these, once the job has all shards.
				c.check()

				for pod := 260; pod < 560; pod += 10 { // 6,000 more
					c.node(0).post(t.Context(), bodyOf(scrapeOf(20, pod, pod+10)), false)
					time.Sleep(time.Second)
				}
				stored := len(c.ask(`{job="api"}[1h]`))
				require.Greater(t, stored, 1700)
				require.Less(t, stored, 2*1800, "the other shards still take their own limit")
			})
		})
	}
}
