package cache

import (
	"context"
	"math"
	"sync"
	"time"
)

// While a late sender writes, the steps that it touches are never clean. They
// are then served for graceFactor times what it takes to read them again, and
// at most for maxGrace: with the feed's delay, that is inside the 5 s in which
// any sample must show.
const (
	graceFactor = 200
	maxGrace    = 3500 * time.Millisecond
)

// A basis says how current a value is: it is as old as the oldest thing that
// went into it.
type basis struct {
	// asOf is a stamp. Every write with an earlier one went into the value.
	asOf int64
	// since is when the value was last known to be right, by this node's clock.
	since time.Time
	// grace is how long after that it is served in spite of new writes.
	grace time.Duration
}

// noBasis is that of a value into which nothing has gone yet.
func noBasis(now time.Time) basis { return basis{asOf: math.MaxInt64, since: now} }

func (b basis) and(other basis) basis {
	if other.since.Before(b.since) {
		b.since = other.since
	}
	b.asOf, b.grace = min(b.asOf, other.asOf), max(b.grace, other.grace)
	return b
}

// A record gathers the basis of one computation. It travels in the context,
// since the evaluator in between has no use for it.
type record struct {
	mu sync.Mutex
	basis
}

type recordKey struct{}

func withRecord(ctx context.Context) (context.Context, *record) {
	r := &record{basis: noBasis(time.Now())}
	return context.WithValue(ctx, recordKey{}, r), r
}

// RestOn tells the cache that the value being computed under ctx rests on
// a read of replicas with this safe time, which began at started and has just
// ended. Whatever reads from the stores must call it.
func RestOn(ctx context.Context, safeTime int64, started time.Time) {
	restOn(ctx, basis{asOf: safeTime, since: started, grace: min(graceFactor*time.Since(started), maxGrace)})
}

func restOn(ctx context.Context, b basis) {
	if r, ok := ctx.Value(recordKey{}).(*record); ok {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.basis = r.and(b)
	}
}
