package admit

import (
	"context"
	"time"
)

// Even to refuse a read takes a node as long as to answer a small one. When more reads arrive than it can refuse, they pile up in
// Go's run queue, which has no priorities, and each of a write's dozens of steps waits behind them all. So while reads give way, a
// request first stops at a turnstile, before anything but its header is parsed. That lets only a few through in each
// pass of the run queue, and so the pile waits where writes and the cluster's own rules go past it (journal 853).
//
// A turnstile refuses nothing. It is wider than the lane of starts then is, so that reads still reach that lane and are refused there.
const entriesPerCore = 2

// An Entrance has a turnstile of its own.
type Entrance int

const (
	// Instants is for instant queries, so that an outside ruler does not wait behind dashboards.
	Instants Entrance = iota
	OtherReads
	entrances
)

// AwaitEntry is the first thing that a client's read does. It waits only while reads give way to writes.
func (q *Queue) AwaitEntry(ctx context.Context, at Entrance) error {
	if until := q.givesWayUntil.Load(); until == nil || time.Now().After(*until) {
		return nil
	}
	select {
	case q.turnstiles[at] <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	q.yield()
	<-q.turnstiles[at]
	return nil
}
