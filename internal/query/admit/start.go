package admit

import (
	"context"
	"slices"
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

// A Start is a client's read that has yet to begin.
type Start struct {
	Tenants tenant.Scope
	Client  string
	Sent    time.Time // when it reached this machine, if that is known
	// Quick is for an instant query, which may be an outside ruler's, or a look-up. Those wait behind no range query, and their lane narrows only after a pause.
	Quick bool
	// A range query that was AskedBefore is likely to be cached, and goes first.
	AskedBefore bool
}

// AwaitStart waits until this node's cores can take another read.
func (q *Queue) AwaitStart(ctx context.Context, s Start) error {
	l, r := &q.lanes[startLane], &Request{Tenants: s.Tenants, Client: s.Client, Arrived: time.Now(), Asks: new(atomic.Int64), sent: s.Sent}
	if s.Quick {
		l = &q.lanes[quickStartLane]
	}
	if s.AskedBefore {
		r.Asks.Store(mostAsks)
	}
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

// putPileLast has the reads that lay in their sockets during a pause wait behind those that have come since. They are late
// already, and many of their clients are about to leave. In their order of arrival, all would be late until the pile was gone. The caller holds mu.
func (q *Queue) putPileLast(l *lane) {
	var pile []*group
	l.waiting = slices.DeleteFunc(l.waiting, func(g *group) bool {
		sent := g.members[0].sent
		lay := !sent.IsZero() && sent.Before(q.wokeAt)
		if lay {
			pile = append(pile, g)
		}
		return lay
	})
	l.waiting = append(l.waiting, pile...)
}
