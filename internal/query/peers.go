package query

import (
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// probeEvery spaces the looks at another query node that is being waited for.
const probeEvery = 100 * time.Millisecond

// SetTopology follows a new topology.
func (n *Node) SetTopology(t *topology.Topology) {
	n.keepTopology(t)
	n.Watcher.SetTopology(t)
}

func (n *Node) keepTopology(t *topology.Topology) {
	n.topology.Store(t)
	n.queryNodes.Store(new(t.WithRole(topology.Query)))
	n.spent.fit(t)
}

// others returns the other query nodes that are worth waiting for.
func (n *Node) others() (peers []*transport.Peer) {
	for _, other := range *n.queryNodes.Load() {
		if other.Name == n.config.Name {
			continue
		}
		if peer := n.config.Peers.Get(other.Name); n.worthWaitingFor(peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// worthWaitingFor reports whether work is better left to another query node than done here. It is not if that node is
// silent. Nor is it if the link to it or its links to the stores are congested, but only while this node's own are
// clear: to read the same again over links that are no better would only fill them further.
func (n *Node) worthWaitingFor(peer *transport.Peer) bool {
	if peer.Probe() >= transport.Silent {
		return false
	}
	if max(peer.Flow(), peer.Onward()) < transport.Congested {
		return true
	}
	peer.Echo() // or its last word would stand for ever
	return !n.hasClearLinks(peer)
}

// echoStores returns one store of each zone, and keeps the Flow of the links to them up to date.
func (n *Node) echoStores() (stores []*transport.Peer) {
	for _, name := range n.topology.Load().Shards[0] {
		store := n.config.Peers.Get(name)
		store.Echo()
		stores = append(stores, store)
	}
	return stores
}

// hasClearLinks reports whether this node's network has room for the reads of another query node. Reads keep to this
// node's zone, so the link to the store there decides. Without such a store, any slow link says that it has not,
// unless it leads to that node's zone, which may be to blame. A silent store says nothing.
func (n *Node) hasClearLinks(other *transport.Peer) bool {
	zone := func(name string) string {
		node, _ := n.topology.Load().Node(name)
		return node.Zone
	}
	allClear := true
	for _, store := range n.echoStores() {
		switch {
		case store.Health() >= transport.Silent:
		case zone(store.Name()) == zone(n.config.Name):
			return store.Flow() == transport.Clear
		case zone(store.Name()) != zone(other.Name()):
			allClear = allClear && store.Flow() == transport.Clear
		}
	}
	return allClear
}

// serveEcho tells the middle Flow of the links to the stores, since reads can go round any one of them.
func (n *Node) serveEcho(context.Context, []byte) ([]byte, error) {
	var flows []transport.Flow
	for _, store := range n.echoStores() {
		flows = append(flows, store.Flow())
	}
	slices.Sort(flows)
	return []byte{byte(flows[(len(flows)-1)/2])}, nil
}

// answers reports whether the peer answers pings, over a link that is not congested.
func answers(peer *transport.Peer) bool {
	return peer.Probe() < transport.Silent && peer.Flow() < transport.Congested
}

// callWhile waits for another query node's reply for as long as wait says so.
func (n *Node) callWhile(ctx context.Context, wait func(*transport.Peer) bool, peer *transport.Peer, method string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		checks := time.NewTicker(probeEvery)
		defer checks.Stop()
		for wait(peer) {
			select {
			case <-checks.C:
				peer.Echo()
				n.echoStores() // so that their Flow is known by the time that it matters
			case <-ctx.Done():
				return
			}
		}
	}()
	return peer.Call(ctx, method, request)
}
