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

func (n *Node) sendToPeers(message []byte) {
	told := map[string]bool{n.config.Name: true}
	for _, holders := range n.topology.Load().Shards {
		if !slices.Contains(holders, n.config.Name) {
			continue
		}
		for _, name := range holders {
			if !told[name] {
				told[name] = true
				n.config.Peers.Get(name).Send(feed.GossipMethod, message)
			}
		}
	}
}
