package leader

import (
	"context"

	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// A Way reaches the store that is taken to lead a shard, also while this node's own link to that store is bad.
// Followers pass on only the methods that package store lists.
type Way struct {
	link   Link
	leader string
}

// At returns the way to a leader that Attempt or Seek has found.
func (l Link) At(leader string) Way { return Way{l, leader} }

// Call is Hedge. A copy of the request may arrive long after the answer, so that must be harmless.
func (w Way) Call(ctx context.Context, method string, request []byte) ([]byte, error) {
	return w.link.Hedge(ctx, w.leader, method, request)
}

// CallOnce sends one copy, by a link that answers. It is for a request that would undo later ones if a copy came late.
// It goes by what this node knows of its links, so it should follow a Call.
func (w Way) CallOnce(ctx context.Context, method string, request []byte) ([]byte, error) {
	peers, store := w.link.client.Peers, w.leader
	bad := func(name string) bool {
		peer := peers.Apart(name)
		return !peers.Lists(name) || peer.Silence() >= Patience || peer.Flow() == transport.Congested
	}
	for _, name := range w.link.client.Holders(w.link.shard) {
		if bad(store) && !bad(name) {
			store = name
		}
	}
	method, request = write.ByWayOf(store, w.leader, method, request)
	return peers.Apart(store).Call(ctx, method, request)
}
