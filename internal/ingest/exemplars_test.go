package ingest

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
)

// startTracedCluster has a router that goes by some version, and holds exemplars if that is 3.
func startTracedCluster(t *testing.T, v version.Cluster) *cluster {
	c := startClusterAt(t, v).watched()
	c.router.held.Bytes = 1 << 20
	require.Equal(t, v, c.router.version())
	return c
}

func inBothVersions(t *testing.T, test func(*testing.T, *cluster)) {
	for _, v := range []version.Cluster{version.V3, version.V4} {
		t.Run(fmt.Sprint("version ", v), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { test(t, startTracedCluster(t, v)) })
		})
	}
}

// traceOf returns an exemplar without its series' sample, as Prometheus sends it.
func traceOf(series prompb.TimeSeries, id string) prompb.TimeSeries {
	return prompb.TimeSeries{Labels: series.Labels, Exemplars: []prompb.Exemplar{{Labels: []prompb.Label{{Name: "id", Value: id}}, Timestamp: series.Samples[0].Timestamp}}}
}

// traces returns the ids of the exemplars that the router holds, and that the shards have.
func (c *cluster) traces() (ids []string) {
	time.Sleep(2 * time.Second) // for the feed
	require.NoError(c.t, c.router.SettleExemplars(c.t.Context()))
	rings := []*exemplars.Ring{&c.router.held.ring}
	for _, r := range c.Stores[0].Shards() {
		rings = append(rings, r.Exemplars())
	}
	for _, ring := range rings {
		for item := range ring.All() {
			ids = append(ids, item.Labels.Get("id"))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func TestADeletionThroughAnotherNodeTakesJustItsExemplars(t *testing.T) {
	inBothVersions(t, func(t *testing.T, c *cluster) {
		now := time.Now().UnixMilli()
		again, gone, kept := point("again", now, 1), point("gone", now, 1), point("kept", now, 1)
		kept.Labels[0].Value = "other"
		elsewhere := c.withRouter()
		requireStatus(t, http.StatusNoContent, c.write(again, traceOf(again, "with its sample")))
		requireStatus(t, http.StatusNoContent, elsewhere.write(gone, kept))
		requireStatus(t, http.StatusNoContent, c.write(traceOf(again, "alone"), traceOf(again, "resent"), traceOf(gone, "gone"), traceOf(kept, "kept")))
		elsewhere.deleteAll()
		time.Sleep(2 * time.Second)
		requireStatus(t, http.StatusNoContent, elsewhere.backfill(again))
		requireStatus(t, http.StatusNoContent, c.backfill(traceOf(again, "new"), traceOf(again, "resent")))
		require.Equal(t, []string{"kept", "new", "resent"}, c.traces())
		elsewhere.deleteAll()
		require.Equal(t, []string{"kept"}, c.traces())
	})
}

func TestAWriteFromBeforeADeletionLeavesNoExemplar(t *testing.T) {
	for name, from := range map[string]int{"with its sample": 0, "alone": 1} {
		t.Run(name, func(t *testing.T) {
			inBothVersions(t, func(t *testing.T, c *cluster) {
				old := point("a", time.Now().UnixMilli(), 1)
				reply, done := httptest.NewRecorder(), make(chan struct{})
				body, sender := io.Pipe()
				go func() {
					defer close(done)
					c.router.ServeWrite(reply, httptest.NewRequest(http.MethodPost, "/", body))
				}()
				requireStatus(t, http.StatusNoContent, c.write(old))
				time.Sleep(time.Second)
				c.withRouter().deleteAll()
				time.Sleep(time.Second)
				requireStatus(t, http.StatusNoContent, c.backfill(old))
				_, err := sender.Write(compress(&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{old, traceOf(old, "old")}[from:]}))
				require.NoError(t, err)
				require.NoError(t, sender.Close())
				<-done
				require.Empty(t, c.traces())
				requireStatus(t, http.StatusServiceUnavailable, reply)
			})
		})
	}
}

func TestAShardKeepsOnlyTheExemplarsOfSamplesThatItHasTaken(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startTracedCluster(t, version.V4), time.Now().UnixMilli()
		old, newer, orphan := point("a", now, 1), point("a", now+1, 1), point("orphan", now, 1)
		requireStatus(t, http.StatusNoContent, c.write(old))
		c.deleteAll()
		time.Sleep(time.Second)
		requireStatus(t, http.StatusNoContent, c.write(traceOf(newer, "before its sample"), newer, traceOf(orphan, "without a series")))
		requireStatus(t, http.StatusNoContent, c.write(traceOf(old, "held by a proxy"), traceOf(point("a", now+day, 1), "too new")))
		requireStatus(t, http.StatusBadRequest, c.write(point("a", now+1, 2), traceOf(newer, "in conflict")))
		require.Equal(t, []string{"before its sample"}, c.traces())
	})
}

func TestHeldExemplarsOutlastARestartAndMoveToTheirShards(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startTracedCluster(t, version.V3), time.Now().UnixMilli()
		config := HeldExemplarsConfig{Dir: filepath.Join(t.TempDir(), "exemplars"), Bytes: 8 << 20}
		c.router.held = holdExemplars(c.router, config)
		var want []string
		for i := range 2*movedAtOnce + 1 {
			want = append(want, fmt.Sprintf("%05d", i))
		}
		for some := range slices.Chunk(want, 500) {
			var series []prompb.TimeSeries
			for i, id := range some {
				kept := point(fmt.Sprint(i), now, 1)
				kept.Labels[0].Value = "other"
				series = append(series, kept, traceOf(kept, id))
			}
			requireStatus(t, http.StatusNoContent, c.write(series...))
		}
		deleted := point("a", now, 1)
		requireStatus(t, http.StatusNoContent, c.write(deleted, traceOf(deleted, "deleted")))
		c.router.Close()

		c = c.withRouter()
		c.deleteAll()
		requireStatus(t, http.StatusNoContent, c.backfill(deleted))
		require.Empty(t, c.traces())
		require.NoError(t, c.router.leaders.Peers.Version().Raise(version.V4))
		config.Watcher, config.QueryNodes = c.watch("query-1"), func() int { return 100 }
		c.router.held = holdExemplars(c.router, config)
		require.Equal(t, want, c.traces())
		require.Greater(t, config.Watcher.Settings().ExemplarMemory, int64(settings.DefaultExemplarMemory), "a hundred such nodes need more room")
		require.Zero(t, c.router.held.ring.Bytes())
		require.NoDirExists(t, config.Dir)
	})
}

func TestTheFullestShardGetsRoomForHeldExemplars(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, only := startTracedCluster(t, version.V3), point("a", time.Now().UnixMilli(), 1)
		series := []prompb.TimeSeries{only}
		for i := range 500 {
			series = append(series, traceOf(only, fmt.Sprint(i)))
		}
		requireStatus(t, http.StatusNoContent, c.write(series...))
		held := c.router.held
		nodes := settings.DefaultExemplarMemory/held.ring.Bytes() + 1 // The mean shard would have room for them.
		need := nodes * held.ring.Bytes()
		held.Watcher, held.QueryNodes = c.watch("query-1"), func() int { return int(nodes) }
		require.NoError(t, c.router.leaders.Peers.Version().Raise(version.V5))
		require.Len(t, c.traces(), 500)
		require.GreaterOrEqual(t, held.Watcher.Settings().ExemplarMemory, need)
	})
}

func TestADeletionTakesBothSendersExemplarsAndStopsTheLaterOnesCopy(t *testing.T) {
	testCopies(t, func(t *testing.T, c *cluster) {
		late := sentBy("c", "up", "quantile", "1")
		time.Sleep(time.Second)
		a, b := sentBy("a", "up", "quantile", "1"), sentBy("b", "up", "quantile", "1")
		requireStatus(t, http.StatusNoContent, c.write(a, b, traceOf(a, "a")))
		requireStatus(t, http.StatusNoContent, c.write(traceOf(b, "b")))
		require.Equal(t, []string{"a", "b"}, c.traces())
		c.deleteAll()
		time.Sleep(time.Second)
		requireStatus(t, http.StatusBadRequest, c.write(late, traceOf(late, "late")))
		require.Empty(t, c.traces())
		require.Empty(t, c.copies())
	})
}
