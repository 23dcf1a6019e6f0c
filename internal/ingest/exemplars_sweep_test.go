package ingest

import (
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/ingest/exemplars"
)

func startTracedCluster(t *testing.T) *cluster {
	c := startWatchedCluster(t)
	c.router.exemplars = exemplars.NewTable(1 << 20)
	require.NoError(t, c.router.leaders.Peers.Version().Raise(version.Newest))
	return c
}

// traceOf returns an exemplar without its series' sample, as Prometheus sends it.
func traceOf(series prompb.TimeSeries, id string) prompb.TimeSeries {
	return prompb.TimeSeries{Labels: series.Labels, Exemplars: []prompb.Exemplar{{Labels: []prompb.Label{{Name: "id", Value: id}}, Timestamp: series.Samples[0].Timestamp}}}
}

func (c *cluster) sweptTraces() (ids []string) {
	time.Sleep(2 * time.Second) // for the feed
	require.NoError(c.t, c.router.SweepExemplars(c.t.Context()))
	all := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchNotEqual, "instance", "")}}
	found, err := c.router.exemplars.Find(exemplars.Query{Selectors: all, MaxT: math.MaxInt64}, 1<<20, nil)
	require.NoError(c.t, err)
	for _, series := range found.Series {
		for _, e := range series.Exemplars {
			ids = append(ids, e.Labels.Get("id"))
		}
	}
	return ids
}

func TestANodeThatIsNotToldDropsJustTheDeletedExemplars(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startTracedCluster(t), time.Now().UnixMilli()
		again, gone, kept := point("again", now, 1), point("gone", now, 1), point("kept", now, 1)
		kept.Labels[0].Value = "other"
		elsewhere := c.withRouter()
		requireStatus(t, http.StatusNoContent, c.write(again, traceOf(again, "with its sample")))
		requireStatus(t, http.StatusNoContent, elsewhere.write(gone, kept))
		requireStatus(t, http.StatusNoContent, c.write(traceOf(again, "alone"), traceOf(again, "resent"), traceOf(gone, "gone"), traceOf(kept, "kept")))
		elsewhere.deleteAll()
		time.Sleep(2 * time.Second)
		requireStatus(t, http.StatusNoContent, elsewhere.backfill(again))
		requireStatus(t, http.StatusNoContent, c.write(traceOf(again, "new"), traceOf(again, "resent")))
		require.ElementsMatch(t, []string{"kept", "new", "resent"}, c.sweptTraces())
		elsewhere.deleteAll()
		require.Equal(t, []string{"kept"}, c.sweptTraces())
	})
}

func TestAWriteFromBeforeADeletionLeavesNoExemplar(t *testing.T) {
	for name, from := range map[string]int{"with its sample": 0, "alone": 1} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startTracedCluster(t)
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
				require.Empty(t, c.sweptTraces())
				requireStatus(t, http.StatusServiceUnavailable, reply)
			})
		})
	}
}

// The second cluster stands for the first, restored from a backup that had only two of its series.
func TestAnExemplarFromBeforeARestoreGoesWithItsSeries(t *testing.T) {
	for name, writtenAgain := range map[string]bool{"gone": false, "written again": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				before, restored, now := startTracedCluster(t), startTracedCluster(t), time.Now().UnixMilli()
				leak, kept := point("leak", now, 1), point("kept", now, 1)
				kept.Labels[0].Value = "other"
				requireStatus(t, http.StatusNoContent, restored.write(leak, kept))
				requireStatus(t, http.StatusNoContent, before.write(spread(now, 1, nil)...))
				requireStatus(t, http.StatusNoContent, before.write(leak, traceOf(leak, "deleted"), kept, traceOf(kept, "kept")))
				time.Sleep(time.Second)
				restored.withRouter().deleteAll()
				if time.Sleep(2 * time.Second); writtenAgain {
					requireStatus(t, http.StatusNoContent, restored.backfill(leak))
				}
				restored.router.exemplars = before.router.exemplars
				require.Equal(t, []string{"kept"}, restored.sweptTraces())
			})
		})
	}
}

// A deletion would find no such series, and so leave no trace for a node that is away.
func TestAnExemplarGoesWithASeriesThatARestoreHasLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		before, now := startTracedCluster(t), time.Now().UnixMilli()
		lost, again := point("lost", now, 1), point("again", now, 1)
		requireStatus(t, http.StatusNoContent, before.write(spread(now, 1, nil)...))
		requireStatus(t, http.StatusNoContent, before.write(lost, traceOf(lost, "lost"), again, traceOf(again, "old"), traceOf(again, "resent")))
		time.Sleep(time.Second)
		restored := startTracedCluster(t)
		restored.router.exemplars = before.router.exemplars
		requireStatus(t, http.StatusNoContent, restored.write(again, traceOf(again, "new"), traceOf(again, "resent")))
		require.ElementsMatch(t, []string{"new", "resent"}, restored.sweptTraces())
	})
}
