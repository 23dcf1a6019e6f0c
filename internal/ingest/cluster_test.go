package ingest

import (
	"bytes"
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

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// A cluster is three real stores and a router inside a synctest bubble.
type cluster struct {
	*storetest.Cluster
	t       *testing.T
	router  *Router
	pool    *budget.Pool
	adjust  func(*Router)   // unless nil, it is given each new router
	version version.Cluster // that each new router goes by
}

func startCluster(t *testing.T) *cluster { return startClusterAt(t, version.Newest) }

// startClusterAt has routers that go by some version. The stores have the newest.
func startClusterAt(t *testing.T, v version.Cluster) *cluster {
	return (&cluster{Cluster: storetest.Start(t), t: t, version: v}).withRouter()
}

// withRouter returns the same stores behind a new router, as on another query node.
func (c cluster) withRouter() *cluster {
	t, peers := c.t, c.Peers("query-0")
	require.NoError(t, peers.Version().Raise(c.version))
	c.pool = budget.NewPool("query-0", 64<<20)
	c.router = New(Config{
		Shards: 3, Holders: func(id int) []string { return c.Layout.Shards[id] }, Peers: peers, Pool: c.pool,
		HA: defaultHALabels, Logger: slog.New(slog.DiscardHandler),
	})
	if c.adjust != nil {
		c.adjust(c.router)
	}
	t.Cleanup(func() {
		c.Heal()
		c.router.Close()
		peers.Close()
		require.Zero(t, c.pool.Used())
	})
	return &c
}

func (c *cluster) leaderOf(id int) *storetest.Store {
	var i int
	require.Eventually(c.t, func() bool {
		i = slices.IndexFunc(c.Stores, func(s *storetest.Store) bool { return s.Shard(id).Status().Leader })
		return i >= 0
	}, time.Minute, 10*time.Millisecond)
	return c.Stores[i]
}

func post(handler http.HandlerFunc, contentType string, body []byte) *httptest.ResponseRecorder {
	req := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body))
	req.Header.Set("Content-Type", contentType)
	reply := httptest.NewRecorder()
	handler(reply, req)
	return reply
}

func compress(message interface{ Marshal() ([]byte, error) }) []byte {
	encoded, err := message.Marshal()
	if err != nil {
		panic(err)
	}
	return snappy.Encode(nil, encoded)
}

func (c *cluster) write(series ...prompb.TimeSeries) *httptest.ResponseRecorder {
	return post(c.router.ServeWrite, decode.MediaType, compress(&prompb.WriteRequest{Timeseries: series}))
}

func (c *cluster) backfill(series ...prompb.TimeSeries) *httptest.ResponseRecorder {
	return post(c.router.ServeBackfill, decode.MediaType, compress(&prompb.WriteRequest{Timeseries: series}))
}

func point(instance string, t int64, v float64) prompb.TimeSeries {
	return prompb.TimeSeries{
		Labels:  []prompb.Label{{Name: "__name__", Value: "up"}, {Name: "instance", Value: instance}},
		Samples: []prompb.Sample{{Timestamp: t, Value: v}},
	}
}

// valuesOf returns what a store shows now, by instance and any replica label. A histogram stands as its sum.
func valuesOf(t *testing.T, s *storetest.Store) map[string][]float64 {
	values := map[string][]float64{}
	for _, r := range s.Shards() {
		querier, err := r.Samples().Querier(math.MinInt64, math.MaxInt64)
		require.NoError(t, err)
		set := querier.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "up"))
		for set.Next() {
			var hash topology.Hash
			set.At().Labels().Range(func(l labels.Label) { hash.Add(l.Name, l.Value) })
			require.True(t, r.Status().Range.Has(hash))
			if len(r.Status().Births) == 0 {
				require.Equal(t, r.ID, topology.ShardOf(set.At().Labels(), 3))
			}
			instance, it := set.At().Labels().Get("instance")+set.At().Labels().Get("__replica__"), set.At().Iterator(nil)
			for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
				var v float64
				if kind == chunkenc.ValFloat {
					_, v = it.At()
				} else {
					_, h := it.AtFloatHistogram(nil)
					v = h.Sum
				}
				values[instance] = append(values[instance], v)
			}
		}
		require.NoError(t, set.Err())
		require.NoError(t, querier.Close())
	}
	return values
}

// requireStored checks that every replica comes to hold exactly want.
func (c *cluster) requireStored(want map[string][]float64) {
	for _, s := range c.Stores {
		for _, r := range s.Shards() {
			require.Eventually(c.t, func() bool { _, err := r.ReadIndex(c.t.Context()); return err == nil }, time.Minute, 10*time.Millisecond)
		}
		require.Equal(c.t, want, valuesOf(c.t, s))
	}
}

func requireStatus(t *testing.T, status int, reply *httptest.ResponseRecorder) {
	t.Helper()
	require.Equal(t, status, reply.Code, reply.Body.String())
}
