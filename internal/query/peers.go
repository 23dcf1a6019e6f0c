package query

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// probeEvery spaces the looks at another query node that is being waited for.
const probeEvery = 100 * time.Millisecond

// SetTopology follows a new topology.
func (n *Node) SetTopology(t *topology.Topology) {
	n.topology.Store(t)
	n.spent.fit(t)
	n.Watcher.SetTopology(t)
}

// others returns the other query nodes, but for those known to be silent, or behind a clogged link.
func (n *Node) others() (peers []*transport.Peer) {
	for _, other := range n.topology.Load().Nodes {
		if other.Role != topology.Query || other.Name == n.config.Name {
			continue
		}
		if peer := n.config.Peers.Get(other.Name); answers(peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

func answers(peer *transport.Peer) bool { return peer.Probe() < transport.Silent && !peer.Clogged() }

// callUntilSilent waits for the reply for as long as the peer answers pings, and its link is not clogged.
func callUntilSilent(ctx context.Context, peer *transport.Peer, method string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		checks := time.NewTicker(probeEvery)
		defer checks.Stop()
		for answers(peer) {
			select {
			case <-checks.C:
				peer.Echo()
			case <-ctx.Done():
				return
			}
		}
	}()
	return peer.Call(ctx, method, request)
}

// unlessClogged hands another node's work back while this node's links to the stores are clogged. It
// still answers pings then, so that node would wait for it, however good its own links are.
func (n *Node) unlessClogged(serve transport.Handler) transport.Handler {
	return func(ctx context.Context, request []byte) ([]byte, error) {
		var sample []*transport.Peer // one store of each zone
		for _, name := range n.topology.Load().Shards[0] {
			sample = append(sample, n.config.Peers.Get(name))
		}
		check := func() error {
			clogged := 0
			for _, store := range sample {
				if store.Clogged() {
					clogged++
				}
			}
			if clogged <= len(sample)/2 {
				return nil
			}
			return failure.New(failure.Unavailable, "the links from %s to the stores are clogged", n.config.Name)
		}
		if err := check(); err != nil {
			return nil, err
		}
		var served atomic.Bool
		work, stop := cancelWhen(ctx, probeEvery, func() error {
			if served.Load() {
				return nil
			}
			for _, store := range sample {
				store.Echo()
			}
			return check()
		})
		context.AfterFunc(ctx, stop) // and no sooner, since the reply's memory is held until then
		reply, err := serve(work, request)
		if served.Store(true); work.Err() != nil {
			return nil, context.Cause(work)
		}
		return reply, err
	}
}
