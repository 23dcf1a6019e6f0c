package ingest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

const day = int64(24 * 60 * 60 * 1000)

// spread returns one sample for each of enough series to touch every shard, and adds them to want.
func spread(t int64, v float64, want map[string][]float64) []prompb.TimeSeries {
	var series []prompb.TimeSeries
	for i := range 30 {
		instance := strconv.Itoa(i)
		series = append(series, point(instance, t, v))
		if want != nil {
			want[instance] = append(want[instance], v)
		}
	}
	return series
}

func TestRefusedSamplesAreNamedAndTheOthersKept(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		requireStatus(t, http.StatusNoContent, c.write(point("twice", now, 1)))
		nameless := point("nameless", now, 1)
		nameless.Labels = nameless.Labels[1:]

		reply := c.write(point("old", now-day, 1), point("good", now, 2), point("new", now+day, 1), point("twice", now, 9), point("twice", now, 1), nameless)
		requireStatus(t, http.StatusBadRequest, reply)
		require.Regexp(t, fmt.Sprintf(`instance="old"} at %d .* seal`, now-day), reply.Body.String())
		require.Regexp(t, fmt.Sprintf(`instance="new"} at %d .* 10 minutes ahead`, now+day), reply.Body.String())
		require.Regexp(t, fmt.Sprintf(`instance="twice"} at %d .* conflict`, now), reply.Body.String())
		require.Regexp(t, `instance="nameless"}.* no metric name`, reply.Body.String())
		for _, reason := range []string{"sealed", "too_new", "conflict", "invalid"} {
			require.Equal(t, 1.0, testutil.ToFloat64(c.router.metrics.refused.WithLabelValues(reason)), reason)
		}
		c.requireStored(map[string][]float64{"good": {2}, "twice": {1}})
	})
}

func TestARuleLearnsOfAConflictAndDoesNotFailOfIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		record := func(series ...prompb.TimeSeries) (bool, error) {
			message, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
			require.NoError(t, err)
			return c.router.Record(tenant.Scope{}, message, time.Now())
		}
		for _, v := range []float64{1, 1, 2} {
			conflict, err := record(point("mark", now, v))
			require.NoError(t, err)
			require.Equal(t, v == 2, conflict)
		}
		conflict, err := record(point("mark", now, 2), point("old", now-day, 1))
		require.True(t, conflict)
		require.ErrorContains(t, err, "seal")
		require.NotContains(t, err.Error(), "conflict")
		require.Zero(t, testutil.ToFloat64(c.router.metrics.refused.WithLabelValues("conflict")))
		c.requireStored(map[string][]float64{"mark": {1}})
	})
}

// Each time that such a batch is sent again, a few more of its samples have stopped being too new.
func TestSamplesAroundTheLimitDoNotHoldUpAQueue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startCluster(t)
		requireStatus(t, http.StatusNoContent, c.write(point("ahead", time.Now().UnixMilli(), 0)))
		time.Sleep(time.Second)
		limit := time.Now().Add(write.MaxAhead).UnixMilli()
		series := point("ahead", limit, 1)
		for i := range int64(2000) {
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: limit + 1 + i, Value: 1})
		}
		c.router.pacer.shards = func() int { return 1 } // as under load, time passes between batches
		before := testutil.ToFloat64(c.router.metrics.batches)
		requireStatus(t, http.StatusBadRequest, c.write(series))
		require.Equal(t, before+2, testutil.ToFloat64(c.router.metrics.batches))

		refused := int(testutil.ToFloat64(c.router.metrics.refused.WithLabelValues("too_new")))
		c.requireStored(map[string][]float64{"ahead": append([]float64{0}, slices.Repeat([]float64{1}, len(series.Samples)-refused)...)})
	})
}

func TestVersion2CountsWhatItWrote(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		whole, fractional, broken := tsdbutil.GenerateTestHistogram(1), tsdbutil.GenerateTestFloatHistogram(2), tsdbutil.GenerateTestHistogram(3)
		broken.Count++
		body := compress(&writev2.Request{
			Symbols: []string{"", "__name__", "up", "instance", "a", "b"},
			Timeseries: []writev2.TimeSeries{{
				LabelsRefs: []uint32{1, 2, 3, 4},
				Samples:    []writev2.Sample{{Timestamp: now, Value: 2}, {Timestamp: now - 1, Value: 1}, {Timestamp: now - day, Value: 3}},
				Exemplars:  []writev2.Exemplar{{Timestamp: now}},
			}, {
				LabelsRefs: []uint32{1, 2, 3, 5},
				Histograms: []writev2.Histogram{
					writev2.FromIntHistogram(0, now, whole), writev2.FromFloatHistogram(0, now+1, fractional),
					writev2.FromIntHistogram(0, now+2, broken), writev2.FromIntHistogram(0, now+day, whole),
				},
			}},
		})
		for range 2 {
			reply := post(c.router.ServeWrite, decode.MediaType+";proto="+decode.Message2, body)
			requireStatus(t, http.StatusBadRequest, reply)
			require.Contains(t, reply.Body.String(), "refused 3 ")
			for kind, count := range map[string]string{"Samples": "2", "Histograms": "2", "Exemplars": "0"} {
				require.Equal(t, count, reply.Header().Get("X-Prometheus-Remote-Write-"+kind+"-Written"), kind)
			}
		}
		c.requireStored(map[string][]float64{"a": {1, 2}, "b": {whole.Sum, fractional.Sum}})
	})
}

func TestRequestsInOneBatchGetTheirOwnRefusals(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		want := map[string][]float64{}
		replies := make([]*httptest.ResponseRecorder, 200)
		var senders sync.WaitGroup
		for i := range replies {
			series := spread(now+int64(i), float64(i), want)
			if i%3 == 0 {
				series = append(series, point(fmt.Sprint("late-", i), now-day, 0))
			}
			senders.Go(func() { replies[i] = c.write(series...) })
		}
		senders.Wait()
		for i, reply := range replies {
			if i%3 == 0 {
				require.Regexp(t, fmt.Sprintf(`^refused 1 .*"late-%d"`, i), reply.Body.String())
			} else {
				requireStatus(t, http.StatusNoContent, reply)
			}
		}
		require.Less(t, testutil.ToFloat64(c.router.metrics.batches), float64(3*len(replies)), "no requests shared a batch")
		c.requireStored(want)
	})
}

func TestLongSeriesIsSplitOverEntries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, start := startCluster(t), time.Now().UnixMilli()-day
		series := point("long", start, 0.5)
		want := []float64{0.5}
		for i := range 250_000 {
			want = append(want, float64(i)+0.25)
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: start + 1 + int64(i), Value: float64(i) + 0.25})
		}
		requireStatus(t, http.StatusNoContent, c.backfill(series))
		require.Greater(t, testutil.ToFloat64(c.router.metrics.batches), 1.0)
		c.requireStored(map[string][]float64{"long": want})
	})
}

// The request is not sent again: the router itself must notice the new leader.
func TestWriteOutlivesASilentLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		want := map[string][]float64{}
		requireStatus(t, http.StatusNoContent, c.write(spread(now, 1, want)...))
		leader := c.leaderOf(0)
		leader.Deaf.Store(true)
		requireStatus(t, http.StatusNoContent, c.write(spread(now+1, 2, want)...))
		leader.Deaf.Store(false)
		c.requireStored(want)
	})
}

func TestLabelsTravelOnlyWithNewSeries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		want := map[string][]float64{}
		resends := func() float64 { return testutil.ToFloat64(c.router.metrics.labelResends) }
		requireStatus(t, http.StatusNoContent, c.write(spread(now, 1, want)...))
		require.Equal(t, 3.0, resends(), "one for each shard")
		c.requireStored(want)

		leader := c.leaderOf(0)
		leader.Deaf.Store(true)
		requireStatus(t, http.StatusNoContent, c.write(spread(now+1, 2, want)...))
		require.Equal(t, 3.0, resends(), "a new leader knows the same series")
		leader.Deaf.Store(false)

		want["new"] = []float64{4, 5}
		series := spread(now+2, 3, want)
		requireStatus(t, http.StatusNoContent, c.write(slices.Concat(series[:20], []prompb.TimeSeries{point("new", now, 4)}, series[20:], []prompb.TimeSeries{point("new", now+1, 5)})...))
		require.Equal(t, 4.0, resends())
		c.requireStored(want)
	})
}

func TestWriteGoesAroundAStuckLink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		want := map[string][]float64{}
		c.Network.Listen("hole") // it never answers
		askew := *c.Layout
		askew.Nodes = slices.Clone(askew.Nodes)
		askew.Nodes[slices.Index(c.Stores, c.leaderOf(0))].RPC = "hole"
		c.router.leaders.Peers.SetTopology(&askew)
		for i := range 3 {
			requireStatus(t, http.StatusNoContent, c.write(spread(now+int64(i), 1, want)...))
		}
		c.requireStored(want)
	})
}

func TestWriteWithoutAQuorumNamesTheShards(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		want := map[string][]float64{}
		series := spread(now, 1, want)
		c.Stores[0].Deaf.Store(true)
		c.Stores[1].Deaf.Store(true)
		reply := c.write(series...)
		requireStatus(t, http.StatusServiceUnavailable, reply)
		require.Contains(t, reply.Body.String(), "shards [0 1 2]")

		c.Stores[1].Deaf.Store(false)
		requireStatus(t, http.StatusNoContent, c.write(series...))
		c.Stores[0].Deaf.Store(false)
		c.requireStored(want)
	})
}

func TestBackfillNeedsEveryReplica(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, past := startCluster(t), time.Now().UnixMilli()-day
		want := map[string][]float64{}
		requireStatus(t, http.StatusNoContent, c.backfill(spread(past, 1, want)...))
		for _, s := range c.Stores {
			require.Equal(t, want, valuesOf(t, s), "every replica has it before the reply")
		}
		requireStatus(t, http.StatusBadRequest, c.backfill(point("expired", past-30*day, 1)))

		c.Stores[2].Deaf.Store(true)
		reply := c.backfill(spread(past+1, 2, nil)...)
		requireStatus(t, http.StatusServiceUnavailable, reply)
		require.Contains(t, reply.Body.String(), "store-2")
		c.Stores[2].Deaf.Store(false)
		c.requireStored(want)
	})
}

type forkedOn []string

func (f forkedOn) Outvoted(int) string                             { return f[0] }
func (f forkedOn) Doubts(_ int, store string) bool                 { return slices.Contains(f, store) }
func (forkedOn) Contradicted(int, uint64) bool                     { return false }
func (forkedOn) Follows(context.Context, int, uint64, uint64) bool { return true }

// unreportedFork stands for a feed that has yet to bring the history that a store has just begun.
type unreportedFork struct {
	leader.OneHistory
	history uint64
}

func (f unreportedFork) Contradicted(_ int, history uint64) bool { return history == f.history }

func TestAReceiptFromAnotherHistoryAcknowledgesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, sample := startCluster(t), point("a", time.Now().UnixMilli(), 1)
		requireStatus(t, http.StatusNoContent, c.write(sample))
		shard := topology.ShardOf(labels.FromStrings("__name__", "up", "instance", "a"), 3)
		c.router.leaders.Histories = unreportedFork{history: c.leaderOf(shard).Shard(shard).Status().History}
		requireStatus(t, http.StatusServiceUnavailable, c.write(sample))
	})
}

func TestNoWriteGoesToALeaderOfAnotherHistory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		requireStatus(t, http.StatusNoContent, c.write(point("a", now, 1))) // so that the router knows the leader
		c.router.leaders.Histories = forkedOn{"store-0", "store-1", "store-2"}
		requireStatus(t, http.StatusServiceUnavailable, c.write(point("a", now+1, 2)))
		c.requireStored(map[string][]float64{"a": {1}})
	})
}

func TestBackfillDoesNotPassOverAReplicaOfAnotherHistory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.router.leaders.Holders = func(int) []string { return []string{"store-0", "store-1"} }
		c.router.leaders.Histories = forkedOn{"store-2"}
		reply := c.backfill(point("old", time.Now().UnixMilli()-day, 1))
		requireStatus(t, http.StatusServiceUnavailable, reply)
		require.Contains(t, reply.Body.String(), "store-2 has another history")
	})
}

func TestStuckWritesLeaveMemoryForQueries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		wide := make([]prompb.TimeSeries, 40)
		for i := range wide {
			wide[i] = point(fmt.Sprintf("%050000d", i), now, 1)
		}
		for _, s := range c.Stores {
			s.Deaf.Store(true)
		}
		var senders sync.WaitGroup
		for !c.router.full() {
			before := c.router.waiting.Load()
			senders.Go(func() { c.write(wide...) })
			require.Eventually(t, func() bool { return c.router.waiting.Load() > before }, time.Minute, time.Millisecond)
		}
		require.Contains(t, c.write(wide...).Body.String(), "too many samples are waiting")
		require.Less(t, c.pool.Used(), c.pool.Size()*2/3)

		for _, s := range c.Stores {
			s.Deaf.Store(false)
		}
		senders.Wait()
		requireStatus(t, http.StatusNoContent, c.write(wide...))
	})
}

// slowToDoubt stands for a search that finds the leader just before the feed's next report.
type slowToDoubt struct{ *feed.Watcher }

func (slowToDoubt) Doubts(int, string) bool { return false }

func TestAShardThatHasLostWritesAcknowledgesNoMore(t *testing.T) {
	for _, loss := range []string{"a second init", "old disks"} {
		t.Run(loss, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startCluster(t)
				peers := c.Peers("query-0")
				w := feed.Watch("query-0", "", c.Layout, peers, time.Now)
				t.Cleanup(func() { w.Close(); peers.Close() })
				c.router.leaders.Histories = slowToDoubt{w}
				restart := func(dir func(i int) string) int {
					for _, s := range c.Stores {
						s.Stop()
					}
					for i := range c.Stores {
						c.Restart(t, i, dir(i))
					}
					time.Sleep(5 * time.Second)
					defer time.Sleep(time.Second)
					return c.write(point("a", time.Now().UnixMilli(), 1)).Code
				}
				requireStatus(t, http.StatusNoContent, c.write(point("a", time.Now().UnixMilli(), 1)))
				var own, others []string
				require.Equal(t, http.StatusNoContent, restart(func(i int) string {
					own = append(own, c.Stores[i].Folder)
					if loss == "old disks" {
						others = append(others, t.TempDir())
						require.NoError(t, os.CopyFS(others[i], os.DirFS(own[i])))
					} else {
						others = append(others, c.Found(t, i))
					}
					return own[i]
				}))
				require.Equal(t, http.StatusServiceUnavailable, restart(func(i int) string { return others[i] }))
				require.Equal(t, http.StatusNoContent, restart(func(i int) string { return own[i] }))
			})
		})
	}
}

func TestAWriteFindsHoldersThatReturnWhileItWaits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, back := startCluster(t), time.Now().Add(4*time.Second)
		all := c.router.leaders.Holders
		c.router.leaders.Holders = func(shard int) []string {
			if time.Now().Before(back) {
				return nil
			}
			return all(shard)
		}
		requireStatus(t, http.StatusNoContent, c.write(point("a", time.Now().UnixMilli(), 1)))
		require.Less(t, time.Since(back), time.Second)
	})
}

func (forkedOn) Generation() uint64 { return 0 }

func (forkedOn) LastDeletion(context.Context, int, int64) (int64, time.Time, error) {
	return 0, time.Time{}, nil
}

// From cluster version 4 on, such a series goes in sequences. Its samples must still be refused one by one.
func TestALongBackfillIsRefusedSampleBySample(t *testing.T) {
	for _, v := range []version.Cluster{version.V3, version.Newest} {
		bubble.Test(t, func(t *testing.T) {
			const count = 30_000 // in several parts, and over several days
			c, past := startClusterAt(t, v), time.Now().UnixMilli()-10*day
			long, want := point("long", past, 0), []float64{0}
			for i := 1; i < count; i++ {
				long.Samples, want = append(long.Samples, prompb.Sample{Timestamp: past + int64(i)*15_000, Value: float64(i % 1000)}), append(want, float64(i%1000))
			}
			want[25_000] = -1
			requireStatus(t, http.StatusNoContent, c.backfill(point("long", past+25_000*15_000, -1)))
			long.Samples[100], long.Samples[200] = long.Samples[200], long.Samples[100]
			for range 2 {
				reply := c.backfill(long)
				requireStatus(t, http.StatusBadRequest, reply)
				require.Equal(t, "conflict=1", reply.Header().Get(RefusedHeader))
				require.Contains(t, reply.Body.String(), fmt.Sprint(past+25_000*15_000))
				c.requireStored(map[string][]float64{"long": want})
			}
		})
	}
}
