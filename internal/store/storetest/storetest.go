// Package storetest runs real stores on a network in memory, for tests
// inside a bubble.
package storetest

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/internal/store/bucket"
)

// A Cluster has as many shards as stores.
type Cluster struct {
	Network transporttest.Network
	Layout  *topology.Topology
	Stores  []*Store
	// Unreplicated, unless it is nil, names a store to which the other stores can send nothing. Query nodes still reach it.
	Unreplicated atomic.Pointer[string]
	// Distant has the stores' messages to each other take a moment. Without that, a follower that is asked who leads
	// hears its leader in the very instant of the question, which is no sign of life, and so each backfill replaces the leaders.
	Distant atomic.Bool

	flags  settings.Values
	bucket func(store string) bucket.Options
}

// A Store is a running store.
type Store struct {
	*store.Node
	Folder string
	Deaf   atomic.Bool  // it reads nothing from those who dial it, and closes nothing
	Hung   atomic.Bool  // whatever reads its wall clock waits, and so its event loop stands still
	Ahead  atomic.Int64 // the time.Duration by which its wall clock is wrong
	// Stop is called at the end of the test, if not before.
	Stop func()

	peers *transport.Peers // nil once it has stopped
}

// Start starts three stores, each of which holds all three shards.
func Start(t *testing.T) *Cluster { return StartStores(t, 3) }

// StartStores returns once every store is ready. They stop with the test.
func StartStores(t *testing.T, stores int) *Cluster { return StartPlacing(t, stores, 0) }

// StartPlacing is StartStores for a cluster that is founded with some placement.
func StartPlacing(t *testing.T, stores int, mode placement.Mode) *Cluster {
	return StartWithBucket(t, stores, mode, func(string) bucket.Options { return bucket.Options{} })
}

// StartWithBucket is StartPlacing for stores that ask for their bucket whenever they start.
func StartWithBucket(t *testing.T, stores int, mode placement.Mode, bucketOf func(store string) bucket.Options) *Cluster {
	layout, err := topology.New(stores, 1)
	require.NoError(t, err)
	var c *Cluster
	t.Cleanup(func() { // last of all, since a bubble's clock stops when its test ends
		if c.Distant.Load() {
			time.Sleep(time.Second)
		}
	})
	c = &Cluster{Layout: layout, bucket: bucketOf}
	if mode != 0 {
		c.flags = settings.Values{settings.PlacementName: int64(mode)}
	}
	var listeners []net.Listener
	for i := range stores {
		layout.Nodes[i].RPC = layout.Nodes[i].Name
		listeners = append(listeners, c.Network.Listen(layout.Nodes[i].RPC))
	}
	for i, l := range listeners {
		c.Stores = append(c.Stores, c.start(t, layout.Nodes[i].Name, l, c.Found(t, i)))
	}
	t.Cleanup(c.Heal)
	for _, s := range c.Stores {
		require.Eventually(t, func() bool { return s.Ready() == nil }, time.Minute, 10*time.Millisecond)
	}
	return c
}

// Found returns a new folder for a store, as `fanout init` leaves it.
func (c *Cluster) Found(t *testing.T, i int) (dir string) {
	dir = t.TempDir()
	require.NoError(t, store.Init(dir, c.Layout, c.Layout.Nodes[i].Name))
	return dir
}

// Restart stops a store, if it runs, and starts it on a folder.
func (c *Cluster) Restart(t *testing.T, i int, dir string) {
	c.Stores[i].Stop()
	c.Stores[i] = c.start(t, c.Layout.Nodes[i].Name, c.Network.Listen(c.Layout.Nodes[i].RPC), dir)
}

// SetTopology copies a topology to every store. Restart goes by the order of its nodes.
func (c *Cluster) SetTopology(t *testing.T, next *topology.Topology) {
	c.Layout = next
	for _, s := range c.Stores {
		if s.peers != nil {
			s.peers.SetTopology(next)
			require.NoError(t, s.SetTopology(next))
		}
	}
}

// SplitTo gives the running stores a topology with so many shards, and returns it once they have made all the splits.
func (c *Cluster) SplitTo(t *testing.T, shards int) *topology.Topology {
	next, err := c.Layout.SplitTo(shards)
	require.NoError(t, err)
	c.SetTopology(t, next)
	c.AwaitSplits(t)
	return next
}

// AwaitSplits returns once each running store serves the shards that the topology gives it, with their ranges, and knows their leaders.
func (c *Cluster) AwaitSplits(t *testing.T) {
	ranges, err := c.Layout.Ranges()
	require.NoError(t, err)
	for i, s := range c.Stores {
		for _, id := range c.Layout.ShardsOn(c.Layout.Nodes[i].Name) {
			require.Eventually(t, func() bool {
				if s.peers == nil || s.Shard(id) == nil {
					return s.peers == nil
				}
				status := s.Shard(id).Status()
				return status.Serving && status.Range == ranges[id] && status.LeaderName != ""
			}, 2*time.Minute, 10*time.Millisecond, "shard %d on store %d", id, i)
		}
	}
}

func (c *Cluster) start(t *testing.T, name string, l net.Listener, dir string) *Store {
	server, peers := transport.NewServer(c.Identity(name)), c.Peers(name)
	peers.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := c.Network.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return peerConn{conn, address, &c.Unreplicated, &c.Distant}, nil
	}
	s := &Store{Folder: dir, peers: peers}
	now := func() time.Time {
		for s.Hung.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		return time.Now().Add(time.Duration(s.Ahead.Load()))
	}
	node, err := store.Open(store.Config{
		Dir: dir, Name: name, Topology: c.Layout, Server: server, Peers: peers, Flags: c.flags, Bucket: c.bucket(name), Now: now, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	s.Node = node
	go func() { _ = server.Serve(deafListener{l, &s.Deaf}) }()
	s.Stop = sync.OnceFunc(func() {
		require.NoError(t, node.Close())
		server.Close()
		peers.Close()
		s.peers = nil
	})
	t.Cleanup(s.Stop)
	return s
}

// Identity is that of a node of this cluster.
func (c *Cluster) Identity(name string) transport.Identity {
	node, _ := c.Layout.Node(name)
	return transport.Identity{Cluster: c.Layout.Cluster, Role: node.Role, Node: name}
}

// Peers returns a node's way to the stores. The caller must close it.
func (c *Cluster) Peers(name string) *transport.Peers {
	peers := transport.NewPeers(c.Identity(name), c.Layout)
	peers.Dial = c.Network.Dial
	return peers
}

// Heal has every store hear and run again.
func (c *Cluster) Heal() {
	c.Unreplicated.Store(nil)
	for _, s := range c.Stores {
		s.Deaf.Store(false)
		s.Hung.Store(false)
	}
}

// A peerConn is one that a store has dialled.
type peerConn struct {
	net.Conn
	to           string
	unreplicated *atomic.Pointer[string]
	distant      *atomic.Bool
}

func (c peerConn) Write(b []byte) (int, error) {
	if name := c.unreplicated.Load(); name != nil && *name == c.to {
		return 0, net.ErrClosed
	}
	if c.distant.Load() {
		time.Sleep(time.Microsecond)
	}
	return c.Conn.Write(b)
}

type deafListener struct {
	net.Listener
	deaf *atomic.Bool
}

func (l deafListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return deafConn{conn, l.deaf}, err
}

type deafConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (c deafConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	for c.deaf.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return n, err
}
