package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
)

const hour = 3_600_000

// A split is three stores and two query nodes, of which each reaches only what it was started with.
type split struct {
	*testing.T
	layout  *topology.Topology
	network transporttest.Network
	stores  []*fakeStore
	servers map[string]*transport.Server // by node, the last that was started
	stopped int64                        // the safe time of store-0, which has fallen behind
}

// newSplit has a late window of an hour. store-0 was cut off from its peers 15 s ago.
func newSplit(t *testing.T) *split {
	layout, err := topology.New(3, 2)
	require.NoError(t, err)
	now := time.Now().UnixMilli()
	s := &split{T: t, layout: layout, servers: map[string]*transport.Server{}, stopped: now - 15_000}
	for _, node := range layout.WithRole(topology.Store) {
		store := &fakeStore{progress: Progress{Serving: true, SafeTime: now, Seal: now - hour, Settled: now - hour}, server: s.serve(node.Name)}
		store.Publisher = NewPublisher(store, time.Now)
		store.server.HandleNamed(Method, store.Serve)
		s.stores = append(s.stores, store)
	}
	s.stores[0].progress = Progress{Serving: true, SafeTime: s.stopped, Seal: s.stopped - hour, Settled: s.stopped - hour, Lag: 15_000}
	for i, store := range s.stores {
		go store.server.Serve(s.network.Listen(layout.Nodes[i].Name))
	}
	return s
}

func (s *split) serve(name string) *transport.Server {
	server := transport.NewServer(transport.Identity{Node: name})
	s.servers[name] = server
	s.Cleanup(server.Close)
	return server
}

// start runs a query node that listens at an address, and reaches the others at theirs.
func (s *split) start(name, address string, reaches map[string]string) *Watcher {
	layout := *s.layout
	layout.Nodes = append([]topology.Node(nil), layout.Nodes...)
	for i, node := range layout.Nodes {
		if layout.Nodes[i].RPC = reaches[node.Name]; reaches[node.Name] == "" {
			layout.Nodes[i].RPC = "nowhere"
		}
	}
	peers := transport.NewPeers(transport.Identity{Node: name}, &layout)
	peers.Dial = s.network.Dial
	w, server := Watch(name, "", &layout, peers, time.Now), s.serve(name)
	server.Handle(MemoryMethod, w.ServeMemory)
	server.Handle(RelayMethod, w.ServeRelay)
	go server.Serve(s.network.Listen(address))
	s.Cleanup(func() { w.Close(); peers.Close() })
	return w
}

func (s *split) cover(w *Watcher, mint, maxt int64) error {
	_, _, err := w.Cover(s.Context(), mint, maxt, maxt)
	return err
}

// Zones a and c are apart, and b reaches both. store-0 has lost its leader, store-2, and so has the query node.
func TestTheSealMovesWithAFollowerWhoseLeaderIsOutOfReach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		w := s.start("query-0", "query-0", map[string]string{"store-0": "store-0", "store-1": "store-1"})
		time.Sleep(2 * Lease)
		middle := s.stores[1]
		sealed := middle.progress.Seal
		require.Equal(t, sealed, w.View().Seal)
		require.NoError(t, s.cover(w, 0, sealed))

		middle.change(func() { middle.leader, middle.progress.Seal = true, sealed+1000 })
		time.Sleep(2 * Lease)
		require.Equal(t, sealed, w.View().Seal, "a leader's own seal may be on no other replica")
	})
}

// The node does not reach store-2, with which the leader commits.
func TestTheSealMovesThoughTheOnlyFollowerInReachHasLostItsLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		w, leader := s.start("query-0", "query-0", map[string]string{"store-0": "store-0", "store-1": "store-1"}), s.stores[1]
		for range 50 {
			now := time.Now().UnixMilli()
			leader.change(func() {
				leader.leader, leader.progress = true, Progress{Serving: true, SafeTime: now, Seal: now - hour, Settled: now - hour}
			})
			time.Sleep(2 * time.Second)
			require.Equal(t, now-hour-oldSealLag.Milliseconds(), w.View().SealedThrough)
		}
	})
}

func TestFreshnessHoldsByWhicheverClockIsRight(t *testing.T) {
	const stopped = 100 * hour
	v := View{Present: stopped + 28_000}
	stale := Progress{Serving: true, SafeTime: stopped, Lag: 28_000}
	require.True(t, v.Demand(stopped, stopped).MetBy(stale))

	stale.Ahead = hour // so by the wall clocks it stopped an hour earlier
	require.False(t, v.Demand(stopped-hour+28_000, stopped-hour+28_000).MetBy(stale))
	require.True(t, v.Demand(stopped-hour, stopped-hour).MetBy(stale))

	current := Progress{Serving: true, SafeTime: v.Present - 500, Lag: 500}
	require.True(t, v.Demand(stopped+hour, stopped+hour).MetBy(current), "a current replica answers for any end")
}

// No store has heard of both query nodes, and they cannot reach each other. The majority took a write just ahead of its
// seal as soon as store-0 was cut off.
func TestANodeThatIsAddedBeyondACutIsNotContradicted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		missed := s.stopped - hour + 1
		advance := func() {
			now := time.Now().UnixMilli()
			current := Progress{Serving: true, SafeTime: now, Seal: now - hour, Settled: now - hour}
			if now-s.stopped <= SettleTime.Milliseconds() {
				current.Settled = missed - 1
			}
			s.stores[0].change(func() { s.stores[0].progress.Lag = now - s.stopped - maxSkew.Milliseconds() })
			for _, store := range s.stores[1:] {
				store.change(func() { store.progress = current })
			}
		}
		advance()
		minority := s.start("query-0", "query-0", map[string]string{"store-0": "store-0"})
		added := s.start("query-1", "query-1", map[string]string{"store-1": "store-1", "store-2": "store-2"})
		require.NoError(t, s.cover(minority, 0, missed))
		require.NoError(t, s.cover(added, 0, missed))
		require.Equal(t, missed-1, added.View().SealedThrough)
		for added.View().SealedThrough < missed {
			require.Less(t, time.Since(time.UnixMilli(s.stopped)), 40*time.Second)
			time.Sleep(viewLife)
			advance()
		}
		require.ErrorContains(t, s.cover(minority, 0, missed), "it has only the writes until")
		require.NoError(t, s.cover(minority, 0, missed-1))
	})
}

func TestAQueryNodeKnowsWhichOthersAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		w := s.start("query-0", "query-0", map[string]string{"query-1": "query-1"})
		time.Sleep(pollTime)
		require.Equal(t, []string{"query-1"}, w.SilentQueryNodes())
		s.start("query-1", "query-1", nil)
		time.Sleep(Lease)
		require.Empty(t, w.SilentQueryNodes())
		s.servers["query-1"].Close()
		time.Sleep(Lease + pollTime)
		require.Equal(t, []string{"query-1"}, w.SilentQueryNodes())
	})
}

// The node has known only a stale replica, and now hears that its seal has leapt.
func TestAQueryIsNotToldASealThatIsKnownToBeLongPast(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		w := s.start("query-0", "query-0", map[string]string{"store-0": "store-0"})
		time.Sleep(2 * Lease)
		current := s.stores[1].progress
		s.stores[0].change(func() { s.stores[0].progress = current })
		time.Sleep(pollTime + 2*viewLife)
		began := time.Now()
		v, _, err := w.Cover(t.Context(), 0, 0, 0)
		require.NoError(t, err)
		require.Equal(t, current.Seal, v.SealedThrough)
		require.Zero(t, time.Since(began))
	})
}

// The node's whole zone was paused. On waking it hears its own store first, which is as far behind as the node.
func TestANodeThatWakesReportsNoOldSeal(t *testing.T) {
	for _, othersAnswer := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			at := func(now int64) Progress {
				return Progress{Serving: true, SafeTime: now, Seal: now - hour, Settled: now - hour}
			}
			old := at(time.Now().UnixMilli())
			w, stores := watch(t, time.Now, old, old, old)
			const pause = 36 * time.Second
			woken, current := time.Now().Add(pause), at(old.SafeTime+pause.Milliseconds())
			old.Lag = pause.Milliseconds()
			apart, want := 300*time.Millisecond, current.Seal
			if !othersAnswer { // One replica is enough for sealed history.
				apart, want = time.Minute, old.Seal
			}
			for i, p := range []Progress{old, current, current} {
				s := stores[i]
				s.change(func() { s.progress, s.leader, s.muteUntil = p, i == 1, woken.Add(time.Duration(i)*apart) })
			}
			defer time.Sleep(2 * apart)
			time.Sleep(pause)
			v, _, err := w.Cover(t.Context(), 0, 0, 0)
			require.NoError(t, err)
			require.Less(t, time.Since(woken), 2*time.Second)
			require.Equal(t, want, v.SealedThrough)
		})
	}
}

func TestANegativeLagIsRefused(t *testing.T) {
	_, err := decodeReport(report{replicas: []Replica{{Progress: Progress{Lag: 1}}}}.encode())
	require.NoError(t, err)
	_, err = decodeReport(report{replicas: []Replica{{Progress: Progress{Lag: -1}}}}.encode())
	require.ErrorIs(t, err, wire.ErrMalformed)
}
