package scatter

import (
	"context"
	"math"
	"sync"
	"time"
)

// Waking a store costs several times what a small fragment does, so on a busy
// node fragments leave together, in batches, and share their messages. The gap
// between batches grows with the calls that fragments have lately made: 1.5 ms at
// a thousand a second, which is not worth a wait, and 15 ms at ten thousand.
const (
	gapAtThousand         = 1500 * time.Microsecond
	leastGap, greatestGap = 2 * time.Millisecond, 40 * time.Millisecond
	rateMemory            = time.Second
)

type coalescer struct {
	mu     sync.Mutex
	rate   float64 // calls a second, each fading over rateMemory
	rateAt time.Time
	next   chan struct{} // closed when the next batch leaves; nil if none waits
	left   time.Time     // when the last one did
}

// join returns when a fragment that makes so many calls should leave.
func (r *coalescer) join(ctx context.Context, calls int) {
	if next := r.schedule(calls); next != nil {
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
}

func (r *coalescer) schedule(calls int) <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.rate = r.rate*math.Exp(-float64(now.Sub(r.rateAt))/float64(rateMemory)) + float64(calls)/rateMemory.Seconds()
	r.rateAt = now
	if r.next != nil {
		return r.next
	}
	gap := min(time.Duration(r.rate/1000*float64(gapAtThousand)), greatestGap)
	if gap < leastGap {
		return nil
	}
	r.next = make(chan struct{})
	time.AfterFunc(r.left.Add(gap).Sub(now), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		close(r.next)
		r.next, r.left = nil, time.Now()
	})
	return r.next
}
