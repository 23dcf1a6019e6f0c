package query

import (
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// Two congested links, to an owner and to the store in this node's zone, look just like a network that is full. Only a
// read tells them apart. So a query that has waited for detourAfter takes a detour: it is computed here, one at a time.
// A quick one lets the next go. One that takes as long again has met a full network, and none follows for detourRest.
const detourAfter, detourRest = 3 * time.Second, 30 * time.Second

// waitsForOwner returns the condition for callWhile. ctx must end with the computation of the steps.
func (q *prepared) waitsForOwner(ctx context.Context) func(*transport.Peer) bool {
	n, asked := q.node, time.Now()
	return func(owner *transport.Peer) bool {
		if !n.worthWaitingFor(owner) {
			return false
		}
		mayHelp := time.Since(asked) >= detourAfter && owner.Flow() >= transport.Congested && slices.ContainsFunc(n.echoStores(), isClear)
		return !mayHelp || !q.takeDetour(ctx)
	}
}

func isClear(store *transport.Peer) bool {
	return store.Health() < transport.Silent && store.Flow() == transport.Clear
}

// takeDetour reports whether it is q's turn, which lasts until ctx ends.
func (q *prepared) takeDetour(ctx context.Context) bool {
	turn, began := &q.node.detour, time.Now()
	if !turn.CompareAndSwap(nil, q) {
		return turn.Load() == q // for others of its steps
	}
	context.AfterFunc(ctx, func() {
		var rest time.Duration
		if time.Since(began) >= detourAfter {
			rest = detourRest
		}
		time.AfterFunc(rest, func() { turn.Store(nil) })
	})
	return true
}
