package query

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// methodOverloaded asks a query node whether other work explains a wait of some length. An empty reply says no.
const methodOverloaded = "overloaded"

// askWhyBefore has this node learn, in time for a request's deadline, whether its owner is overloaded. The owner's queue
// refuses nothing in its first second.
func (n *Node) askWhyBefore(deadline time.Time, owner *transport.Peer) (stop func() bool) {
	wait := time.Until(deadline) / 4 * 3
	if wait <= 0 {
		return func() bool { return false }
	}
	return time.AfterFunc(wait, func() {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		var e wire.Encoder
		e.Varint(int64(wait))
		if reply, _ := owner.Call(ctx, methodOverloaded, e.B); len(reply) > 0 {
			n.overloadedAt.Store(new(time.Now()))
		}
	}).Stop
}

func (n *Node) serveOverloaded(_ context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	arrived := time.Now().Add(-time.Duration(d.Varint()))
	if err := d.Finish(); err != nil || !n.queue.Overloaded(arrived) {
		return nil, err
	}
	return []byte{1}, nil
}

// putOff is admit.Queue.PutOff.
func (n *Node) putOff(ticket scatter.Ticket) {
	for _, store := range n.topology.Load().WithRole(topology.Store) {
		go func() {
			if peer := n.config.Peers.Get(store.Name); peer != nil {
				scatter.PutOff(peer, ticket)
			}
		}()
	}
}
