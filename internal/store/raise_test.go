package store_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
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

// writeAndHide gives the shards from some id on samples that then expire, and are ten hours from being deleted.
func (c *watched) writeAndHide(from int) {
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
	c.shortenRetention()
	require.Equal(c.t, []bool{from <= 0, from <= 1, from <= 2}, c.showsSamples())
	c.stopFor(5 * time.Hour)
	c.stopFor(15 * time.Hour)
}

// Shard 0 has none of the samples, and no leader when the raise comes.
func TestARaiseShowsNoHoursThatOnlyAShardRestoredWithTheDecidingOneHas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startEmptyWatched(t)
		c.settle()
		c.writeAndHide(1)
		early, fillEarly := c.Stores[0].BackUp(t)
		c.stopFor(10 * time.Hour)
		late, fillLate := c.Stores[0].BackUp(t)
		fills := []func(int, string) error{fillEarly, fillEarly, fillLate}
		c.replaceAll(c.restorer([][]byte{early[0], early[1], late[2]}, func(shard int, dir string) error { return fills[shard](shard, dir) }))
		require.ErrorContains(t, c.retain(month), "shard 1 has samples")

		for _, s := range c.Stores {
			s.Stop()
		}
		for i, s := range c.Stores {
			c.Restart(t, i, s.Dir())
		}
		require.ErrorContains(t, c.retain(month), "nothing was changed")
		require.Equal(t, make([]bool, 3), c.showsSamples())
	})
}

func TestARaiseShowsNoHoursThatOnlyARestoredDecidingShardHas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, all, none := startWatched(t), slices.Repeat([]bool{true}, 3), make([]bool, 3)
		c.writeAndHide(0)
		early, fillEarly := c.Stores[0].BackUp(t) // which has the samples, hidden
		c.stopFor(10 * time.Hour)
		bases, fillLate := c.Stores[0].BackUp(t)
		bases[settings.DecidingShard] = early[settings.DecidingShard]
		fills := []func(int, string) error{fillEarly, fillLate, fillLate}
		onlyTheFirst := c.restorer(bases, func(shard int, dir string) error { return fills[shard](shard, dir) })

		c.replaceAll(onlyTheFirst)
		err := c.retain(month)
		require.Equal(t, none, c.showsSamples())
		require.ErrorContains(t, err, "restore the other shards too")
		most, err := model.ParseDuration(regexp.MustCompile(`at most (\S+)`).FindStringSubmatch(err.Error())[1])
		require.NoError(t, err)
		require.Equal(t, 28*time.Hour, time.Duration(most), "it reaches all that the others have")
		require.NoError(t, c.retain(time.Duration(most)))
		require.Equal(t, none, c.showsSamples())
		c.stopFor(13 * time.Hour)
		c.stopFor(12 * time.Hour)
		require.NoError(t, c.retain(month), "the day is over")
		require.Equal(t, none, c.showsSamples())

		c.replaceAll(c.restorer(early, fillEarly))
		require.NoError(t, c.retain(month), "all shards are restored")
		require.Equal(t, all, c.showsSamples())
	})
}
