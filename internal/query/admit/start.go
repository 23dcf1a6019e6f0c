package admit

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// Most of a request's work waits in no queue but Go's, which refuses nothing, and holds up writes and rules with it. So a read
// keeps its place in a lane until it has been once through that queue. The longer that is, the fewer begin, and the excess waits in the lane.
//
// startsPerCore is the most that a lane lets begin while each goroutine that waits for a core has one turn. Each read comes back to
// that queue a dozen times, so the lane narrows while it is long, and before a node takes up what has piled up during a pause.
const startsPerCore = 8

// AwaitStart waits until this node's cores can take another range query. One that has been asked before is likely to be cached, and goes first.
func (q *Queue) AwaitStart(ctx context.Context, tenants tenant.Scope, client string, askedBefore bool) error {
	r := &Request{Tenants: tenants, Client: client, Asks: new(atomic.Int64)}
	if askedBefore {
		r.Asks.Store(mostAsks)
	}
	return q.awaitStart(ctx, &q.lanes[startLane], r)
}

// AwaitQuickStart is AwaitStart for an instant query, which may be an outside ruler's, or a look-up. Those wait behind no range
// query, and their lane narrows only after a pause.
func (q *Queue) AwaitQuickStart(ctx context.Context, tenants tenant.Scope, client string) error {
	return q.awaitStart(ctx, &q.lanes[quickStartLane], &Request{Tenants: tenants, Client: client})
}

func (q *Queue) awaitStart(ctx context.Context, l *lane, r *Request) error {
	r.Arrived = time.Now()
	q.readAt.Store(r.Arrived.UnixNano())
	leave, err := q.hold(ctx, l, r, 1)
	if err != nil {
		return err
	}
	q.yield()
	leave()
	return ctx.Err()
}

// ReadWithin reports whether a client's read has asked to begin in the last d.
func (q *Queue) ReadWithin(d time.Duration) bool {
	return time.Since(time.Unix(0, q.readAt.Load())) < d
}

// reviewStarts narrows the lane of range queries if any read waits to begin while Go's queue is long. The caller holds mu.
func (q *Queue) reviewStarts() {
	if len(q.lanes[startLane].waiting)+len(q.lanes[quickStartLane].waiting) > 0 && q.ShortOfCores != nil && q.ShortOfCores() {
		q.lanes[startLane].concession.deepen(keptShare)
	}
}
