package query

import (
	"context"
	"time"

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

// others returns the other query nodes, but for those known to be silent.
func (n *Node) others() (peers []*transport.Peer) {
	for _, other := range n.topology.Load().Nodes {
		if other.Role != topology.Query || other.Name == n.config.Name {
			continue
		}
		if peer := n.config.Peers.Get(other.Name); peer.Probe() < transport.Silent {
			peers = append(peers, peer)
		}
	}
	return peers
}

// callUntilSilent waits for the reply for as long as the peer answers pings.
func callUntilSilent(ctx context.Context, peer *transport.Peer, method string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		checks := time.NewTicker(probeEvery)
		defer checks.Stop()
		for peer.Probe() < transport.Silent {
			select {
			case <-checks.C:
			case <-ctx.Done():
				return
			}
		}
	}()
	return peer.Call(ctx, method, request)
}
