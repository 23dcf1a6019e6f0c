package feed

import (
	"math"
	"math/rand/v2"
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
		store := &fakeStore{progress: Progress{Serving: true, SafeTime: now, Seal: now - hour}, ceiling: now - hour, server: s.serve(node.Name)}
		store.Publisher = NewPublisher(store, time.Now)
		store.server.HandleNamed(Method, store.Serve)
		s.stores = append(s.stores, store)
	}
	s.stores[0].progress = Progress{Serving: true, SafeTime: s.stopped, Seal: s.stopped - hour, Lag: 15_000}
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
	server.Handle(SealMethod, w.ServeSeal)
	server.Handle(MemoryMethod, w.ServeMemory)
	go server.Serve(s.network.Listen(address))
	s.Cleanup(func() { w.Close(); peers.Close() })
	return w
}

func (s *split) cover(w *Watcher, mint, maxt int64) error {
	_, _, err := w.Cover(s.Context(), mint, maxt, maxt)
	return err
}

func TestAMinorityAnswersOnlyWhatTheMajorityCannotHaveSealed(t *testing.T) {
	for name, queryPeer := range map[string]string{"the other query node is out of reach": "", "it is in reach": "query-1"} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newSplit(t)
				minority := s.start("query-0", "query-0", map[string]string{"store-0": "store-0", "query-1": queryPeer})
				s.start("query-1", "query-1", map[string]string{"store-1": "store-1", "store-2": "store-2"})
				sealed := s.stopped - hour
				require.NoError(t, s.cover(minority, 0, sealed))
				require.NoError(t, s.cover(minority, sealed+30_000, s.stopped))
				require.ErrorContains(t, s.cover(minority, sealed+1, sealed+1), "may since have sealed")
				require.ErrorContains(t, s.cover(minority, 0, s.stopped), "may since have sealed")
			})
		})
	}
}

// Zones a and c are apart, and b reaches both. store-0 has lost its leader, store-2, and so has the query node.
func TestTheSealMovesWithAFollowerWhoseLeaderIsOutOfReach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		w := s.start("query-0", "query-0", map[string]string{"store-0": "store-0", "store-1": "store-1"})
		time.Sleep(2 * reportDelay)
		middle := s.stores[1]
		sealed := middle.progress.Seal
		require.Equal(t, sealed, w.View().Seal)
		require.NoError(t, s.cover(w, 0, sealed))

		middle.change(func() { middle.leader, middle.progress.Seal = true, sealed+1000 })
		time.Sleep(2 * reportDelay)
		require.Equal(t, sealed, w.View().Seal, "a leader's own seal may be on no other replica")
	})
}

func TestALastReplicaAnswersOnceAllQueryNodesAgreeThatNothingMoreIsSealed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		survivor := s.stores[0]
		survivor.leader, survivor.progress.Lag = true, 0
		start := func(name, address, other, otherAddress string) *Watcher {
			return s.start(name, address, map[string]string{"store-0": "store-0", other: otherAddress})
		}
		w := start("query-0", "query-0", "query-1", "query-1")
		start("query-1", "query-1", "query-0", "query-0")
		time.Sleep(time.Second)
		survivor.mu.Lock()
		survivor.leader, survivor.progress.Lag = false, 15_000
		survivor.mu.Unlock()
		time.Sleep(3 * reportDelay)
		require.NoError(t, s.cover(w, 0, s.stopped))

		s.servers["query-0"].Close() // or it would go on telling query-1 what it has learned
		time.Sleep(time.Millisecond)
		restarted := start("query-0", "restarted", "query-1", "query-1")
		require.ErrorContains(t, s.cover(restarted, 0, s.stopped), "may since have sealed", "it has forgotten what it told")
	})
}

func TestALeaderBoundsTheSealOnlyWhileItCommits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		s.stores[0].leader, s.stores[1].leader = true, true // the first has not heard that it was deposed
		for store, want := range map[string]bool{"store-0": false, "store-1": true} {
			w := s.start("query-0", "beside "+store, map[string]string{store: store})
			require.Equal(t, want, s.cover(w, 0, s.stopped) == nil, store)
		}
	})
}

func TestANodeThatReachesNoLeaderBorrowsABound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		s.layout.Nodes = append(s.layout.Nodes, topology.Node{Name: "query-2", Role: topology.Query}) // which nobody reaches
		leader := s.stores[2]
		leader.leader = true
		w := s.start("query-0", "query-0", map[string]string{"store-1": "store-1", "query-1": "query-1"})
		s.start("query-1", "query-1", map[string]string{"store-2": "store-2"})
		time.Sleep(2 * reportDelay)
		require.NoError(t, s.cover(w, 0, s.stopped))

		leader.change(func() { leader.leader = false })
		time.Sleep(reportDelay)
		require.ErrorContains(t, s.cover(w, 0, s.stopped), "may since have sealed", "a borrowed bound lapses with its source")
	})
}

// Two nodes learn of a rising seal at their own pace. They hear from each other late, out of order or not at all.
func TestNoReportedSealPassesABound(t *testing.T) {
	type node struct {
		Watcher
		answers []queryPeer
		loans   [][]loan // beside answers
	}
	random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(0, 0)
	start := func(n *node) {
		n.ledger, n.queryPeers = newSealLedger(now), map[string]*queryPeer{"other": {learned: math.MinInt64}}
	}
	var nodes [2]node
	start(&nodes[0])
	start(&nodes[1])
	var seals []timedSeal
	told, bounded := int64(math.MinInt64), 0
	for step := range 100_000 {
		now = now.Add(time.Duration(random.Int64N(int64(pollTime))))
		seals = append(seals, timedSeal{int64(step), now})
		i := random.IntN(2)
		n, other := &nodes[i], &nodes[1-i]
		if random.IntN(100) == 0 {
			start(n)
		}
		if random.IntN(4) == 0 {
			leader := seals[max(0, step-random.IntN(30))]
			n.ledger.limit(leader.seal, leader.at, now)
		}
		if len(other.answers) > 0 && step/100%3 > 0 {
			heard := max(0, len(other.answers)-1-random.IntN(8))
			*n.queryPeers["other"] = other.answers[heard]
			n.ledger.borrow(other.loans[heard], other.answers[heard].askedAt, now)
		}
		reported, bound := n.seal(int64(step-random.IntN(10)), now)
		n.answers = append(n.answers, queryPeer{learned: n.ledger.learned, highest: n.ledger.highest(), askedAt: now})
		n.loans = append(n.loans, n.ledger.lend(now))
		told = max(told, reported)
		require.LessOrEqual(t, told, bound)
		require.Less(t, len(n.ledger.bounds), 30)
		if bound < math.MaxInt64 {
			bounded++
		}
	}
	require.Greater(t, bounded, 50_000)
}

func TestFreshnessHoldsByWhicheverClockIsRight(t *testing.T) {
	const stopped = 100 * hour
	v := View{Present: stopped + 28_000, SealBound: math.MinInt64}
	stale := Progress{Serving: true, SafeTime: stopped, Lag: 28_000}
	require.True(t, v.Demand(1, stopped, stopped).MetBy(stale))

	stale.Ahead = hour // so by the wall clocks it stopped an hour earlier
	require.False(t, v.Demand(1, stopped-hour+28_000, stopped-hour+28_000).MetBy(stale))
	require.True(t, v.Demand(1, stopped-hour, stopped-hour).MetBy(stale))

	current := Progress{Serving: true, SafeTime: v.Present - 500, Lag: 500}
	require.True(t, v.Demand(1, stopped+hour, stopped+hour).MetBy(current), "a current replica answers for any end")
}

func TestASealWaitsOnlyForQueryNodesThatHaveNotLearnedIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		first := s.start("query-0", "query-0", map[string]string{"store-1": "store-1"})
		time.Sleep(reportDelay - time.Millisecond)
		require.False(t, first.Ready())
		time.Sleep(2 * pollTime)
		require.True(t, first.Ready())
		second := s.start("query-1", "query-1", map[string]string{"store-1": "store-1", "query-0": "query-0"})
		time.Sleep(2 * pollTime)
		require.Equal(t, s.stores[1].progress.Seal, second.View().Seal)
	})
}

// The node has known only a stale replica, and now hears that its seal has leapt.
func TestAQueryIsNotToldASealThatIsKnownToBeLongPast(t *testing.T) {
	for name, peerRuns := range map[string]bool{"the other query node runs": true, "it is out of reach": false} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newSplit(t)
				reaches := map[string]string{"store-0": "store-0", "query-0": "query-0", "query-1": "query-1"}
				w := s.start("query-0", "query-0", reaches)
				longest := reportDelay
				if peerRuns {
					longest = pollTime + idleViewLife + queryPeerPollTime
					s.start("query-1", "query-1", reaches)
				}
				time.Sleep(2 * reportDelay)
				current := s.stores[1].progress
				s.stores[0].change(func() { s.stores[0].progress = current })
				for w.Stores()[0].Shards[0].Seal != current.Seal {
					w.View()
					time.Sleep(time.Millisecond)
				}
				began := time.Now()
				v, _, err := w.Cover(t.Context(), 0, 0, 0)
				require.NoError(t, err)
				require.Equal(t, current.Seal, v.Seal)
				require.LessOrEqual(t, time.Since(began), longest+3*viewLife)

				s.stores[0].change(func() { s.stores[0].progress.Seal += 3000 })
				for began = time.Now(); time.Since(began) < 2*reportDelay; time.Sleep(viewLife) {
					asked := time.Now()
					require.NoError(t, s.cover(w, 0, 0))
					require.Zero(t, time.Since(asked), "no query waits for a seal that moves as usual")
				}
			})
		})
	}
}

func TestImpossibleBoundsAreRefused(t *testing.T) {
	_, err := decodeReport(report{replicas: []Replica{{Progress: Progress{Lag: 1}}}}.encode())
	require.NoError(t, err)
	_, err = decodeReport(report{replicas: []Replica{{Progress: Progress{Lag: -1}}}}.encode())
	require.ErrorIs(t, err, wire.ErrMalformed)

	for _, c := range []struct {
		learned, highest, age int64
		want                  error
	}{{1, 2, 0, nil}, {2, 1, 0, wire.ErrMalformed}, {1, 2, -1, wire.ErrMalformed}} {
		var e wire.Encoder
		e.Varint(c.learned)
		e.Varint(c.highest)
		e.Count(1)
		e.Varint(3)
		e.Varint(c.age)
		_, _, _, err = decodeSeals(e.B)
		require.ErrorIs(t, err, c.want)
	}
}
