package query

import (
	"cmp"
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/query/admit"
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

// withPatience ends a request that has waited too long in an overload, however many computations on however many
// nodes it has waited for. It is for those whose computations go on without them.
func (n *Node) withPatience(ctx context.Context) (_ context.Context, stop func()) {
	began := time.Now()
	return CancelWhen(ctx, time.Second, func() error {
		if waited := time.Since(began); waited >= admit.GiveUpAfter && n.queue.PressedWithin(admit.OverloadMemory) {
			return failure.New(failure.Shed, "the cluster is too busy to answer this query within %s, but its computation goes on: try again", waited.Round(time.Second))
		}
		return nil
	})
}

// CancelWhen returns a context that ends with the first error of cause, which it calls every so often.
func CancelWhen(ctx context.Context, every time.Duration, cause func() error) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var check func()
	check = func() {
		if err := cause(); err != nil {
			cancel(err)
		} else if ctx.Err() == nil {
			time.AfterFunc(every, check)
		}
	}
	timer := time.AfterFunc(every, check)
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// Refusal returns what to tell the client of a read that was refused as too busy, with err. That is the loss of a shard,
// if there was one when the read arrived. So it may wait for the stores' next reports, but only while a refusal is timely.
func (n *Node) Refusal(ctx context.Context, arrived time.Time, err error) error {
	const timely = 1800 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timely-monotonic.Since(arrived))
	defer cancel()
	return cmp.Or(n.LostSince(ctx, arrived), err)
}
