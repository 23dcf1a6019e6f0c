package feed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
)

// A tickingStore has a new entry at every moment, and counts its polls.
type tickingStore struct {
	fakeStore
	polls atomic.Int64
}

func (s *tickingStore) Report(since map[int]int64) []Replica {
	s.polls.Add(1)
	now := time.Now().UnixMilli()
	s.change(func() { s.progress = Progress{Serving: true, SafeTime: now, Seal: now - 60_000, Applied: uint64(now)} })
	return s.fakeStore.Report(since)
}

// An idleCluster has three query nodes, and one triple of stores beyond those that are alwaysPolled.
type idleCluster struct {
	spared   []*tickingStore
	watchers []*Watcher
	stop     []func() // by query node

	mu    sync.Mutex
	links []net.Conn // from the last query node to that triple
	cut   bool
}

func startIdle(t *testing.T) *idleCluster {
	layout, err := topology.New(alwaysPolled+topology.Replicas, 3)
	require.NoError(t, err)
	for i := range layout.Nodes {
		layout.Nodes[i].RPC = layout.Nodes[i].Name
	}
	c, network, spared := &idleCluster{}, new(transporttest.Network), map[string]bool{}
	for i, node := range layout.Nodes {
		id := transport.Identity{Node: node.Name}
		server := transport.NewServer(id)
		t.Cleanup(server.Close)
		if node.Role == topology.Store {
			s := &tickingStore{fakeStore: fakeStore{server: server}}
			s.Publisher = NewPublisher(s, time.Now)
			server.HandleNamed(Method, s.Serve)
			if i >= alwaysPolled {
				c.spared, spared[node.RPC] = append(c.spared, s), true
			}
		} else {
			peers := transport.NewPeers(id, layout)
			peers.Dial = func(ctx context.Context, to string) (net.Conn, error) {
				conn, err := network.Dial(ctx, to)
				if err != nil || !spared[to] || i < len(layout.Nodes)-1 {
					return conn, err
				}
				c.mu.Lock()
				defer c.mu.Unlock()
				if c.cut {
					return nil, errors.Join(errors.New("the link is cut"), conn.Close())
				}
				c.links = append(c.links, conn)
				return conn, nil
			}
			w := Watch(node.Name, "", layout, peers, time.Now)
			server.Handle(ForwardMethod, w.ServeForward)
			stop := func() { w.Close(); peers.Close(); server.Close() }
			t.Cleanup(stop)
			c.watchers, c.stop = append(c.watchers, w), append(c.stop, stop)
		}
		go server.Serve(network.Listen(node.RPC))
	}
	time.Sleep(idleAfter + Lease)
	c.requirePollers(t, 1)
	return c
}

func (c *idleCluster) requirePollers(t *testing.T, want int) {
	t.Helper()
	const beats = 10
	before := c.spared[0].polls.Load()
	time.Sleep(beats * pollTime)
	require.InDelta(t, want*beats, c.spared[0].polls.Load()-before, float64(want))
}

func TestIdleQueryNodesKeepUpThroughOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startIdle(t)
		w := c.watchers[2]
		requireKeepsUp := func() {
			for range 100 {
				time.Sleep(37 * time.Millisecond)
				require.InDelta(t, time.Now().UnixMilli(), w.View().Heard, float64(Lease.Milliseconds()))
				for _, s := range w.Stores() {
					require.True(t, s.Reachable, s.Name)
				}
				_, err := w.CouldCover(t.Context())
				require.NoError(t, err)
			}
		}
		requireKeepsUp()

		// Later polls ask only for later changes, so this one must come with the forwarded reports.
		late := Change{MinT: 5, MaxT: 5, Stamp: time.Now().UnixMilli() + 1}
		c.spared[0].change(func() { c.spared[0].changes = Changes{late} })
		c.spared[1].change(func() { c.spared[1].changes = Changes{late} })
		c.spared[2].change(func() { c.spared[2].changes = Changes{late} })
		c.requirePollers(t, 1)
		require.Equal(t, late.Stamp, w.View().Changes.newest(5, 5))

		c.stop[0]()
		requireKeepsUp()
		c.requirePollers(t, 1)

		_, _, err := w.Cover(t.Context(), 0, 0, 0)
		require.NoError(t, err)
		c.requirePollers(t, 2)
	})
}

func TestNoReadGoesByAForwardedReport(t *testing.T) {
	for phase := 10 * time.Millisecond; phase < pollTime; phase += pollTime / 4 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startIdle(t)
				time.Sleep(untilNext(pollTime, time.Now()) + phase)
				backfill := Change{MinT: 5, MaxT: 5, Stamp: time.Now().UnixMilli(), Backfill: true}
				var announcing sync.WaitGroup
				for _, s := range c.spared {
					s.change(func() { s.changes = Changes{backfill} })
					announcing.Go(func() { _ = s.Announce(t.Context()) })
				}
				announcing.Wait()
				v, demand, err := c.watchers[2].Cover(t.Context(), 5, 5, 5)
				require.NoError(t, err)
				require.Equal(t, backfill.Stamp, v.Changes.newest(5, 5))
				require.GreaterOrEqual(t, v.Pin(demand).Shards[alwaysPolled].Index, uint64(backfill.Stamp))
			})
		})
	}
}

func TestAnIdleQueryNodeNoticesLostStores(t *testing.T) {
	for name, lose := range map[string]func(*idleCluster){
		"they stop": func(c *idleCluster) {
			for _, s := range c.spared {
				s.server.Close()
			}
		},
		"only its own links fail": func(c *idleCluster) {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.cut = true
			for _, link := range c.links {
				link.Close()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startIdle(t)
				lose(c)
				time.Sleep(Lease)
				_, err := c.watchers[2].CouldCover(t.Context())
				require.ErrorContains(t, err, "shards 12, 13, 14")
			})
		})
	}
}
