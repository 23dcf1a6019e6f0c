package query

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

func TestWhoIsToBlameForFailedReads(t *testing.T) {
	const now = 1_000_000
	others := func(horizons ...int64) map[string]int64 {
		all := map[string]int64{}
		for i, horizon := range horizons {
			all[string(rune('a'+i))] = horizon
		}
		return all
	}
	for name, c := range map[string]struct {
		survey
		ready bool
	}{
		"only it has lost a shard":            {survey{horizon: noHorizon, storesReached: 3, horizons: others(noHorizon, noHorizon, now)}, false},
		"only it is behind":                   {survey{horizon: now - 9000, storesReached: 4, horizons: others(now)}, false},
		"all have lost a shard":               {survey{horizon: noHorizon, storesReached: 3, horizons: others(noHorizon)}, true},
		"all are behind":                      {survey{horizon: now - 9000, storesReached: 2, horizons: others(now - 8000)}, true},
		"all stores and a query node are out": {survey{horizon: noHorizon, horizons: others(noHorizon), silent: 1}, true},
		"a shard and its only peer are out":   {survey{horizon: noHorizon, storesReached: 3, silent: 1}, true},
		"the only one has lost all stores":    {survey{horizon: noHorizon}, true},
		"it is cut off alone":                 {survey{horizon: noHorizon, silent: 1}, false},
		"it is cut off with its zone":         {survey{horizon: now - 9000, storesReached: 2, horizons: others(now - 9000), silent: 4}, false},
		"the only one has a wrong clock":      {survey{horizon: noHorizon, storesReached: 6, clockIsOff: true}, false},
		"the stores have wrong clocks":        {survey{horizon: noHorizon, storesReached: 6, clockIsOff: true, horizons: others(noHorizon)}, true},
	} {
		c.stores, c.trouble = 6, errors.New("reads fail")
		require.Equal(t, c.ready, c.blame() == nil, name)
	}
}

// startApart starts a query node that no other can reach. cut takes some stores out of its reach.
func startApart(t *testing.T, c *storetest.Cluster, name string) (n *Node, cut func(stores []string)) {
	var mu sync.Mutex
	var barred []string
	conns := map[net.Conn]string{}
	peers := c.Peers(name)
	peers.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := c.Network.Dial(ctx, address)
		mu.Lock()
		defer mu.Unlock()
		if conns[conn] = address; err == nil && slices.Contains(barred, address) {
			_ = conn.Close()
		}
		return conn, err
	}
	n = New(Config{Name: name, Topology: c.Layout, Peers: peers, Server: transport.NewServer(c.Identity(name)), CacheBytes: 1 << 24, Now: time.Now})
	t.Cleanup(func() { n.Close(); peers.Close() })
	require.Eventually(t, func() bool { return n.Readiness() == nil }, time.Minute, 10*time.Millisecond)
	return n, func(stores []string) {
		mu.Lock()
		defer mu.Unlock()
		barred = stores
		for conn, address := range conns {
			if slices.Contains(barred, address) {
				_ = conn.Close()
			}
		}
	}
}

func TestQueryNodesThatAreApartLearnFromTheStoresWhoIsCutOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.StartStores(t, 6)
		layout := *c.Layout
		layout.Version++
		layout.Nodes = append(slices.Clone(layout.Nodes), topology.Node{Name: "query-1", Role: topology.Query})
		c.SetTopology(t, &layout)
		a, cutA := startApart(t, c, "query-0")
		b, _ := startApart(t, c, "query-1")
		half := c.Layout.Shards[5]
		stayReady := func(nodes ...*Node) {
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				for _, n := range nodes {
					require.NoError(t, n.Readiness())
				}
			}
		}

		cutA(half)
		stayReady(b)
		require.ErrorContains(t, a.Readiness(), "query-1")

		cutA(nil)
		time.Sleep(3 * time.Second)
		for i, s := range c.Stores {
			if slices.Contains(half, c.Layout.Nodes[i].Name) {
				s.Stop()
			}
		}
		stayReady(a, b)
	})
}

// Two query nodes that reach each other, and whose disks a test can make hang.
func startTwoWithDisks(t *testing.T) (nodes [2]*Node, hangs *[2]atomic.Bool) {
	c, hangs := storetest.Start(t), new([2]atomic.Bool)
	layout := *c.Layout
	layout.Version++
	layout.Nodes = layout.WithRole(topology.Store)
	names := []string{"query-0", "query-1"}
	for _, name := range names {
		layout.Nodes = append(layout.Nodes, topology.Node{Name: name, Role: topology.Query, RPC: name})
	}
	c.SetTopology(t, &layout)
	for i, name := range names {
		peers, server := c.Peers(name), transport.NewServer(c.Identity(name))
		nodes[i] = New(Config{Name: name, Topology: c.Layout, Peers: peers, Server: server, Now: time.Now, Disk: func() error {
			if hangs[i].Load() {
				return errors.New("the disk hangs")
			}
			return nil
		}})
		go server.Serve(c.Network.Listen(name))
		t.Cleanup(func() { nodes[i].Close(); server.Close(); peers.Close() })
	}
	require.Eventually(t, func() bool { return nodes[0].Readiness() == nil && nodes[1].Readiness() == nil }, time.Minute, 10*time.Millisecond)
	return nodes, hangs
}

func TestANodeWhoseDiskHangsIsNotReadyUnlessAllDo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes, hangs := startTwoWithDisks(t)
		hangs[0].Store(true)
		time.Sleep(2 * time.Second)
		require.ErrorContains(t, nodes[0].Readiness(), "the disk hangs, while query-1")
		hangs[1].Store(true)
		time.Sleep(2 * time.Second)
		require.NoError(t, nodes[0].Readiness())
		require.NoError(t, nodes[1].Readiness())
	})
}

func TestAFaultThatKeepsComingBackCountsBetweenItsSpells(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes, hangs := startTwoWithDisks(t)
		flap := func(node int) {
			hangs[node].Store(true)
			time.Sleep(2 * time.Second)
			hangs[node].Store(false)
			time.Sleep(1500 * time.Millisecond)
		}
		flap(0)
		require.NoError(t, nodes[0].Readiness())
		flap(0)
		require.ErrorContains(t, nodes[0].Readiness(), "keep failing")
		time.Sleep(relapseLasts)
		require.NoError(t, nodes[0].Readiness())

		flap(0)
		for range 3 {
			flap(1)
			require.True(t, nodes[0].Readiness() == nil || nodes[1].Readiness() == nil)
			flap(0)
			require.True(t, nodes[0].Readiness() == nil || nodes[1].Readiness() == nil)
		}
	})
}

// No load balancer sends to a node that has been removed, so it is no reason to drop those that are left.
func TestAQueryNodeDoesNotDeferToOneThatHasBeenRemoved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.StartStores(t, 6)
		without, with := *c.Layout, *c.Layout
		with.Version, without.Version = with.Version+1, without.Version+2
		with.Nodes = append(slices.Clone(with.Nodes), topology.Node{Name: "query-1", Role: topology.Query})
		c.SetTopology(t, &with)
		startApart(t, c, "query-1")
		c.SetTopology(t, &without)
		last, cut := startApart(t, c, "query-0")
		cut(c.Layout.Shards[5])
		time.Sleep(10 * time.Second)
		require.Contains(t, last.HeardByOthers(), "query-1")
		require.NoError(t, last.Readiness())
	})
}

func TestARemovedNodeIsReadyOnlyUntilAnotherServes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.Start(t)
		stores := c.Layout.WithRole(topology.Store)
		listOnly := func(name string, told ...*Node) {
			next := *c.Layout
			next.Version++
			next.Nodes = append(slices.Clone(stores), topology.Node{Name: name, Role: topology.Query, RPC: name})
			c.SetTopology(t, &next)
			for _, n := range told {
				n.config.Peers.SetTopology(&next)
				n.SetTopology(&next)
			}
			time.Sleep(5 * time.Second)
		}
		listOnly("query-0")
		removed, _ := startApart(t, c, "query-0")
		listOnly("query-1", removed)
		require.NoError(t, removed.Readiness())

		other, _ := startApart(t, c, "query-1")
		go other.config.Server.Serve(c.Network.Listen("query-1"))
		time.Sleep(5 * time.Second)
		other.config.Server.Close()
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, removed.Readiness(), "removed from the topology")

		listOnly("query-0", removed)
		require.NoError(t, removed.Readiness())
	})
}

func TestARemovedNodeDoesNotStepDownForOneThatIsBehind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.Start(t)
		stores := c.Layout.WithRole(topology.Store)
		list := func(names ...string) *topology.Topology {
			next := *c.Layout
			next.Version++
			next.Nodes = slices.Clone(stores)
			for _, name := range names {
				next.Nodes = append(next.Nodes, topology.Node{Name: name, Role: topology.Query, RPC: name})
			}
			c.SetTopology(t, &next)
			return &next
		}
		list("query-0", "query-1")
		removed, _ := startApart(t, c, "query-0")
		var lag atomic.Int64
		lag.Store(time.Minute.Milliseconds())
		other := transport.NewServer(c.Identity("query-1"))
		other.Handle(methodHorizon, func(context.Context, []byte) ([]byte, error) {
			var e wire.Encoder
			e.Varint(removed.View().Heard - lag.Load())
			return e.B, nil
		})
		go other.Serve(c.Network.Listen("query-1"))
		defer other.Close()

		next := list("query-1")
		removed.config.Peers.SetTopology(next)
		removed.SetTopology(next)
		time.Sleep(10 * time.Second)
		require.NoError(t, removed.Readiness())

		lag.Store(0)
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, removed.Readiness(), "removed from the topology")
	})
}
