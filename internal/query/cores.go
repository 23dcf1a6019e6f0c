package query

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/query/admit"
)

// AwaitStart waits until this node's cores can take another of a client's reads, which reached its machine at some time. That of a look-up has only its options.
func (n *Node) AwaitStart(ctx context.Context, r Request, sent time.Time) error {
	start := admit.Start{Tenants: r.Tenants, Client: r.Client, Sent: sent, Quick: r.Step == 0}
	if !start.Quick && !r.NoStore && !r.Strong {
		_, start.AskedBefore = n.asks.Get(questionOf(r))
	}
	return n.queue.AwaitStart(ctx, start)
}

// ReadWithin reports whether a client's read has asked to begin in the last d.
func (n *Node) ReadWithin(d time.Duration) bool { return n.queue.ReadWithin(d) }

// GiveWay holds reads back for a while, since writes are waiting for this node's cores.
func (n *Node) GiveWay() { n.queue.GiveWay() }

// Overloaded reports whether other work explains the timeout of a request that arrived at some time. Work on this
// node's own cores waits in no queue but Go's. Of many that time out together, only the first find that long.
func (n *Node) Overloaded(arrived time.Time) bool {
	if n.config.ShortOfCores != nil && n.config.ShortOfCores() {
		n.overloadedAt.Store(new(time.Now()))
	}
	at := n.overloadedAt.Load()
	return at != nil && !at.Before(arrived) || n.queue.Overloaded(arrived)
}

// AwaitCore waits until this node has a core to spare for a client's reply. The caller must call done.
func (n *Node) AwaitCore(ctx context.Context, o Options) (done func(), _ error) {
	return n.queue.AwaitCore(ctx, o.Tenants, o.Client)
}
