package store

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
)

// gossipRefusals has the store exchange word of senders' 503s with the other holders of its shards.
func (n *Node) gossipRefusals() {
	n.feed.Gossip.Send = n.sendToPeers
	n.config.Server.Receive(feed.GossipMethod, func(_ string, message []byte) {
		heard := feed.Writes{TurnedAway: n.feed.Gossip.Receive(message)}
		for _, r := range n.Shards() { // It may lead them though no query node polls it.
			r.HearWrites(heard)
		}
	})
}

// sendToPeers tells those that share a shard with this store now, and those that should.
func (n *Node) sendToPeers(message []byte) {
	var peers []string
	for _, r := range n.Shards() {
		peers = append(peers, r.Status().Holders.Stores()...)
	}
	for _, wanted := range n.topology.Load().Shards {
		if slices.Contains(wanted, n.config.Name) {
			peers = append(peers, wanted...)
		}
	}
	slices.Sort(peers)
	for _, name := range slices.Compact(peers) {
		if name != n.config.Name {
			n.config.Peers.Get(name).Send(feed.GossipMethod, message)
		}
	}
}
