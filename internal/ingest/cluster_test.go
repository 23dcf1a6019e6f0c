package ingest

import (
	"bytes"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/shard"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/internal/topology"
	"github.com/fanoutdb/fanout/internal/transport"
	"github.com/fanoutdb/fanout/internal/transport/transporttest"
)

// A cluster is three real stores and a router inside a synctest bubble.
type cluster struct {
	t       *testing.T
	network transporttest.Network
	layout  *topology.Topology
	router  *Router
	pool    *budget.Pool
	stores  []*testStore
}

type testStore struct {
	*store.Node
	net.Listener
	deaf atomic.Bool // it reads nothing from those who dial it, and closes nothing
}

type deafConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (s *testStore) Accept() (net.Conn, error) {
	conn, err := s.Listener.Accept()
	return deafConn{conn, &s.deaf}, err
}

func (c deafConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	for c.deaf.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return n, err
}

func (s *testStore) Close() error { return s.Listener.Close() }

func startCluster(t *testing.T) *cluster {
	layout, err := topology.New(3, 1)
	require.NoError(t, err)
	c := &cluster{t: t, layout: layout, pool: budget.NewPool("query-0", 64<<20)}
	for i := range 3 {
		layout.Nodes[i].RPC = layout.Nodes[i].Name
		c.stores = append(c.stores, &testStore{Listener: c.network.Listen(layout.Nodes[i].RPC)})
	}
	for i, s := range c.stores {
		c.start(s, layout.Nodes[i].Name)
	}
	peers := transport.NewPeers(transport.Identity{Cluster: layout.Cluster, Node: "query-0"}, layout)
	peers.Dial = c.network.Dial
	c.router = New(Config{Shards: 3, Holders: func(id int) []string { return layout.Shards[id] }, Peers: peers, Pool: c.pool, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(func() {
		for _, s := range c.stores {
			s.deaf.Store(false)
		}
		c.router.Close()
		peers.Close()
		require.Zero(t, c.pool.Used())
	})
	for _, s := range c.stores {
		require.Eventually(t, func() bool { return s.Ready() == nil }, time.Minute, 10*time.Millisecond)
	}
	return c
}

func (c *cluster) start(s *testStore, name string) {
	t, layout := c.t, c.layout
	dir, id := t.TempDir(), transport.Identity{Cluster: layout.Cluster, Node: name}
	server, peers := transport.NewServer(id), transport.NewPeers(id, layout)
	peers.Dial = c.network.Dial
	require.NoError(t, store.Init(dir, layout, name))
	var err error
	s.Node, err = store.Open(store.Config{
		Dir: dir, Name: name, Topology: layout, Server: server, Peers: peers, Now: time.Now, Logger: slog.New(slog.DiscardHandler),
		Limits: shard.Limits{LateWindow: shard.DefaultLateWindow, Retention: shard.DefaultRetention},
	})
	require.NoError(t, err)
	go func() { _ = server.Serve(s) }()
	t.Cleanup(func() {
		require.NoError(t, s.Node.Close())
		server.Close()
		peers.Close()
	})
}

func (c *cluster) leaderOf(id int) *testStore {
	var i int
	require.Eventually(c.t, func() bool {
		i = slices.IndexFunc(c.stores, func(s *testStore) bool { return s.Shard(id).Status().Leader })
		return i >= 0
	}, time.Minute, 10*time.Millisecond)
	return c.stores[i]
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
	return post(c.router.ServeWrite, mediaType, compress(&prompb.WriteRequest{Timeseries: series}))
}

func (c *cluster) backfill(series ...prompb.TimeSeries) *httptest.ResponseRecorder {
	return post(c.router.ServeBackfill, mediaType, compress(&prompb.WriteRequest{Timeseries: series}))
}

func point(instance string, t int64, v float64) prompb.TimeSeries {
	return prompb.TimeSeries{
		Labels:  []prompb.Label{{Name: "__name__", Value: "up"}, {Name: "instance", Value: instance}},
		Samples: []prompb.Sample{{Timestamp: t, Value: v}},
	}
}

// values returns what a store shows now, by instance. A histogram stands as its sum.
func (s *testStore) values(t *testing.T) map[string][]float64 {
	values := map[string][]float64{}
	for _, r := range s.Shards() {
		querier, err := r.Samples().Querier(math.MinInt64, math.MaxInt64)
		require.NoError(t, err)
		set := querier.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "up"))
		for set.Next() {
			require.Equal(t, r.ID, topology.ShardOf(set.At().Labels(), 3))
			instance, it := set.At().Labels().Get("instance"), set.At().Iterator(nil)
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
	for _, s := range c.stores {
		for _, r := range s.Shards() {
			require.Eventually(c.t, func() bool { _, err := r.Barrier(c.t.Context()); return err == nil }, time.Minute, 10*time.Millisecond)
		}
		require.Equal(c.t, want, s.values(c.t))
	}
}

func requireStatus(t *testing.T, status int, reply *httptest.ResponseRecorder) {
	t.Helper()
	require.Equal(t, status, reply.Code, reply.Body.String())
}
