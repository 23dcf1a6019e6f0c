package store_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
)

// throughRouter acts as a new query node.
func (c *watched) throughRouter(act func(*ingest.Router)) {
	peers := c.Peers("query-1")
	defer peers.Close()
	peers.Version().Raise(c.feed.Settings().ClusterVersion)
	r := ingest.New(ingest.Config{
		Shards: len(c.Layout.Shards), Holders: func(id int) []string { return c.Layout.Shards[id] }, Peers: peers,
		Pool: budget.NewPool("query-1", 64<<20), Logger: slog.New(slog.DiscardHandler),
	})
	defer r.Close()
	act(r)
}

func (c *watched) retain(retention time.Duration) (err error) {
	c.throughRouter(func(r *ingest.Router) {
		_, err = r.Admin().ChangeSettings(c.t.Context(), c.feed, admin.SettingsChange{Values: settings.Values{"retention": int64(retention)}})
	})
	c.settle()
	return err
}

// showsSamples says that for each shard.
func (c *watched) showsSamples() (shows []bool) {
	for _, r := range c.Stores[0].Shards() {
		q, err := r.Samples().Querier(math.MinInt64, math.MaxInt64)
		require.NoError(c.t, err)
		some := false
		for set := q.Select(c.t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "old")); set.Next(); {
			some = some || set.At().Iterator(nil).Next() != chunkenc.ValNone
		}
		shows = append(shows, some)
		require.NoError(c.t, q.Close())
	}
	return shows
}

const month = 30 * 24 * time.Hour

func (c *watched) stopFor(d time.Duration) {
	c.feed.Close()
	for _, s := range c.Stores {
		s.Stop()
	}
	time.Sleep(d)
	c.restartFeed()
	c.replaceAll(func(i int) string { return c.Stores[i].Dir() })
}

// writeOld gives the shards from some id on samples of the metric "old".
func (c *watched) writeOld(from int) {
	var old prompb.WriteRequest
	for i := range 30 {
		if topology.ShardOf(labels.FromStrings("__name__", "old", "instance", fmt.Sprint(i)), len(c.Layout.Shards)) < from {
			continue
		}
		names := []prompb.Label{{Name: "__name__", Value: "old"}, {Name: "instance", Value: fmt.Sprint(i)}}
		old.Timeseries = append(old.Timeseries, prompb.TimeSeries{Labels: names, Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli()}}})
	}
	c.throughRouter(func(r *ingest.Router) {
		body, err := old.Marshal()
		require.NoError(c.t, err)
		request, reply := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(snappy.Encode(nil, body))), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/x-protobuf")
		r.ServeWrite(reply, request)
		require.Equal(c.t, http.StatusNoContent, reply.Code, reply.Body.String())
	})
}

// writeAndHide is writeOld for samples that then expire, and are ten hours from being deleted.
func (c *watched) writeAndHide(from int) {
	c.writeOld(from)
	c.shortenRetention()
	require.Equal(c.t, []bool{from <= 0, from <= 1, from <= 2}, c.showsSamples())
	c.stopFor(5 * time.Hour)
	c.stopFor(15 * time.Hour)
}

// hiddenOn returns the shards that keep reads from some time which retention covers, or "" if they may read it.
func (c *watched) hiddenOn(at int64) string {
	view, demand, err := c.feed.Cover(c.t.Context(), at, at, at)
	require.NoError(c.t, err)
	require.Equal(c.t, demand.HiddenBefore > at, view.Warnings(at) != nil, "a warning for what is hidden, and for nothing else")
	if view.Warnings(at) == nil {
		return ""
	}
	require.Empty(c.t, view.Warnings(demand.HiddenBefore))
	return view.Uneven.Lacking.String()
}

func (c *watched) acceptPartial(accept bool) {
	c.throughRouter(func(r *ingest.Router) {
		_, err := r.Admin().ChangeSettings(c.t.Context(), c.feed, admin.SettingsChange{AcceptPartial: &accept})
		require.NoError(c.t, err)
	})
}

func TestReadsGoBackOnlyAsFarAsEveryShardIsWhole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, at := startWatched(t), time.Now().UnixMilli()
		c.writeAndHide(0)
		early, fillEarly := c.Stores[0].BackUp(t) // which has the samples, hidden
		c.stopFor(10 * time.Hour)
		late, fillLate := c.Stores[0].BackUp(t)
		restoreBelow := func(shards int) {
			c.replaceAll(c.restorer(slices.Concat(early[:shards], late[shards:]), func(shard int, dir string) error {
				if shard < shards {
					return fillEarly(shard, dir)
				}
				return fillLate(shard, dir)
			}))
			require.NoError(t, c.retain(month))
			require.Equal(t, []bool{0 < shards, 1 < shards, 2 < shards}, c.showsSamples())
		}

		restoreBelow(1)
		require.Equal(t, topology.SetOf(1, 2).String(), c.hiddenOn(at))
		c.stopFor(13 * time.Hour)
		c.stopFor(13 * time.Hour)
		require.Equal(t, topology.SetOf(1, 2).String(), c.hiddenOn(at), "neither restarts nor time end it")
		c.acceptPartial(true)
		require.Empty(t, c.hiddenOn(at))
		c.acceptPartial(false)
		require.NotEmpty(t, c.hiddenOn(at))

		restoreBelow(2)
		require.Equal(t, "2", c.hiddenOn(at))
		restoreBelow(3)
		require.Empty(t, c.hiddenOn(at), "all shards have those hours")
		restoreBelow(0)
		require.Empty(t, c.hiddenOn(at), "no shard has them, so a backfill must show")
	})
}

// No check at the time of a raise could tell: the restored shard comes back only afterwards.
func TestAShardThatIsRestoredAfterARaiseShowsNoHoursThatTheOthersLack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, at := startWatched(t), time.Now().UnixMilli()
		c.writeAndHide(0)
		early, fillEarly := c.Stores[0].BackUp(t)
		c.stopFor(10 * time.Hour)
		require.NoError(t, c.retain(month))
		require.Empty(t, c.hiddenOn(at))
		late, fillLate := c.Stores[0].BackUp(t)
		fills := []func(int, string) error{fillLate, fillEarly, fillLate}
		c.replaceAll(c.restorer([][]byte{late[0], early[1], late[2]}, func(shard int, dir string) error { return fills[shard](shard, dir) }))
		require.Equal(t, []bool{false, true, false}, c.showsSamples())
		require.Equal(t, topology.SetOf(0, 2).String(), c.hiddenOn(at))
	})
}
