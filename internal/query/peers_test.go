package query

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/query/admit"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

var stores = []string{"store-0", "store-1", "store-2"}

// startPair starts stores with some series, and two query nodes. slow has the nodes whose links to each of those are throttled.
func startPair(t *testing.T, throttle *transporttest.Throttle, slow map[string][]string) []*Node {
	_, nodes := startPairOn(t, throttle, slow)
	return nodes
}

func startPairOn(t *testing.T, throttle *transporttest.Throttle, slow map[string][]string) (c *storetest.Cluster, nodes []*Node) {
	c = storetest.Start(t)
	layout := *c.Layout
	layout.Nodes = slices.Clone(layout.Nodes[:len(c.Stores)])
	for i, name := range []string{"query-0", "query-1"} {
		layout.Nodes = append(layout.Nodes, topology.Node{Name: name, Role: topology.Query, Zone: layout.Nodes[i].Zone, RPC: name})
	}
	for _, node := range layout.WithRole(topology.Query) {
		id := transport.Identity{Cluster: layout.Cluster, Role: topology.Query, Node: node.Name}
		peers, server := transport.NewPeers(id, &layout), transport.NewServer(id)
		peers.Dial = throttle.Dial(&c.Network, slow[node.Name]...)
		n := New(Config{Name: node.Name, Topology: &layout, Peers: peers, Server: server, CacheBytes: 1 << 24, Now: time.Now})
		go server.Serve(c.Network.Listen(node.RPC))
		t.Cleanup(func() { server.Close(); n.Close(); peers.Close(); time.Sleep(time.Second) })
		nodes = append(nodes, n)
	}
	require.Eventually(t, func() bool { return nodes[0].Ready() && nodes[1].Ready() }, time.Minute, 10*time.Millisecond)
	for n := range 50 {
		writeOne(t, c, n, time.Now().Add(-time.Minute), write.Origin{})
	}
	return c, nodes
}

// askPanels asks for so many subjects that either node owns some, and returns the longest wait.
func askPanels(ctx context.Context, n *Node) (longest time.Duration, _ error) {
	end := time.Now().Truncate(time.Second).UnixMilli()
	for i := range 16 {
		began := time.Now()
		if _, err := n.Query(ctx, Request{Text: fmt.Sprintf(`m{n=~".+|x%d"}`, i), Start: end - 100_000, End: end, Step: 1000}, nil); err != nil {
			return 0, err
		}
		longest = max(longest, time.Since(began))
	}
	return longest, nil
}

func TestAQueryDoesNotWaitForAnOwnerWhoseLinksAreCongested(t *testing.T) {
	for name, slow := range map[string]map[string][]string{
		"to this node":       {"query-0": {"query-1"}},
		"to the stores":      {"query-1": stores},
		"to its whole zone":  {"query-0": {"query-1", "store-1"}},
		"to all other zones": {"query-0": {"query-1", "store-1", "store-2"}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				var throttle transporttest.Throttle
				nodes := startPair(t, &throttle, slow)
				throttle.Set(true)
				defer throttle.Set(false)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				longest, err := askPanels(ctx, nodes[0])
				require.NoError(t, err)
				require.Less(t, longest, 2*time.Second)
				require.Greater(t, longest, time.Second, "the other node owns none")
			})
		})
	}
}

// AM2. The links to the other zones' stores are clear, but so they are when this node's network is full.
func TestAQueryDoesNotWaitForACongestedOwnerBesideACongestedStore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var throttle transporttest.Throttle
		nodes := startPair(t, &throttle, map[string][]string{"query-0": {"query-1", "store-0"}})
		throttle.Set(true)
		defer throttle.Set(false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := askPanels(ctx, nodes[0])
		require.NoError(t, err)
	})
}

// fill leaves one of a node's queues full, as reads that wait on slow links or on busy stores do.
func fill(t *testing.T, n *Node, class scatter.Class) {
	for range 200 {
		go n.queue.Admit(t.Context(), &admit.Request{Arrived: time.Now()}, admit.Everywhere, class, nil)
	}
}

// AV4.
func TestAnOwnersRefusalIsPassedOnUnlessThisNodeHasRoom(t *testing.T) {
	for name, c := range map[string]struct {
		slow             map[string][]string
		pressed, refused bool
	}{
		"its links are slow":       {slow: map[string][]string{"query-1": stores}},
		"no links are slow":        {},
		"both nodes are pressed":   {pressed: true, refused: true},
		"all links are slow":       {slow: map[string][]string{"query-0": stores, "query-1": stores}, refused: true},
		"this node is pressed too": {slow: map[string][]string{"query-1": stores}, pressed: true, refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				var throttle transporttest.Throttle
				nodes := startPair(t, &throttle, c.slow)
				for class := range scatter.Classes {
					fill(t, nodes[1], class)
				}
				if c.pressed {
					fill(t, nodes[0], scatter.Heaviest)
				}
				time.Sleep(2 * time.Second)

				throttle.Set(true) // for too short a time to congest a link
				for range 2 {      // The first ends a read that began before. The second's error is a backlog.
					for _, n := range nodes {
						for _, store := range stores {
							go n.config.Peers.Get(store).Call(t.Context(), "no such method", nil)
						}
					}
					time.Sleep(time.Millisecond)
				}
				for range 5 {
					nodes[0].config.Peers.Get("query-1").Echo()
					nodes[0].echoStores()
					time.Sleep(probeEvery)
				}
				throttle.Set(false)

				_, err := askPanels(t.Context(), nodes[0])
				if c.refused {
					require.Equal(t, failure.Shed, failure.KindOf(err), "%v", err)
				} else {
					require.NoError(t, err)
				}
			})
		})
	}
}

func TestAnOwnersFullQueueRefusesNobodyElseBesideIdleStores(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes := startPair(t, new(transporttest.Throttle), nil)
		for class := range scatter.Classes {
			for range 200 { // as reads that wait on slow links do
				go nodes[1].queue.Admit(t.Context(), &admit.Request{Arrived: time.Now()}, admit.Everywhere, class, nil)
			}
		}
		time.Sleep(time.Second)
		_, err := askPanels(t.Context(), nodes[0])
		require.NoError(t, err)
	})
}

func TestANodeWhoseLinksAreNoBetterDoesNotRepeatAnOwnersWork(t *testing.T) {
	for name, slow := range map[string]map[string][]string{
		"to all stores": {"query-0": stores, "query-1": stores},
		"to the owner and the store in its own zone": {"query-0": {"query-1", "store-0"}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				var throttle transporttest.Throttle
				nodes := startPair(t, &throttle, slow)
				end := time.Now().Truncate(time.Second).UnixMilli()
				fromOwner := 0
				for i := range 16 {
					throttle.Set(true)
					relief := time.AfterFunc(2*time.Second, func() { throttle.Set(false) })
					result, err := nodes[0].Query(t.Context(), Request{Text: fmt.Sprintf(`m{n=~".+|x%d"}`, i), Start: end - 100_000, End: end, Step: 1000}, nil)
					require.NoError(t, err)
					if slices.ContainsFunc(result.Stats.Stages, func(s dispatch.Stage) bool { return s.Node == "query-1" }) {
						require.False(t, relief.Stop(), "the links were not slow")
						fromOwner++
					}
					time.Sleep(3 * time.Second)
				}
				require.NotZero(t, fromOwner, "what the owner began was all read again")
			})
		})
	}
}

func TestDetoursAreTakenInTurnAndRestAfterASlowOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(Node)
		take := func(takes time.Duration) bool {
			ctx, end := context.WithCancel(t.Context())
			defer time.Sleep(time.Millisecond)
			defer end()
			q := &prepared{node: n}
			taken := q.takeDetour(ctx)
			require.Equal(t, taken, q.takeDetour(ctx), "for its other steps")
			require.False(t, (&prepared{node: n}).takeDetour(ctx))
			time.Sleep(takes)
			return taken
		}
		require.True(t, take(0))
		require.True(t, take(detourAfter))
		require.False(t, take(detourRest))
		require.True(t, take(0))
	})
}
