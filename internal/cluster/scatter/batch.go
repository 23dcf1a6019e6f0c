package scatter

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// Waking a store costs several times what a small fragment does, so on a busy node jobs leave in
// batches: one message to each store, and one back. The gap between batches grows with the calls
// that this node has lately made: 1.5 ms at a thousand a second, which is not worth a wait, and 15 ms
// at ten thousand. Where many query nodes share the load, each waits that much less.
const (
	gapAtThousand         = 1500 * time.Microsecond
	leastGap, greatestGap = 2 * time.Millisecond, 40 * time.Millisecond
	rateMemory            = time.Second
)

// A batcher decides when jobs leave. It is the only place where a call waits for company.
type batcher struct {
	mu     sync.Mutex
	rate   float64 // calls a second, each fading over rateMemory
	rateAt time.Time
	left   time.Time // when the last batch did
	next   *batch    // nil if no job waits
}

type batch struct {
	jobs  []*func(*transport.Batch)
	due   time.Time
	timer *time.Timer
	gone  chan struct{} // closed once all its jobs have begun
}

// join has begin called for the next batch, perhaps on another goroutine, and returns after that. The
// job makes so many calls, and would as soon wait for linger. If ctx ends first, begin is never called.
func (r *batcher) join(ctx context.Context, calls int, linger time.Duration, begin func(*transport.Batch)) error {
	r.mu.Lock()
	now := time.Now()
	due := now.Add(max(r.wait(calls, now), linger))
	b := r.next
	if b == nil {
		b = &batch{due: due, gone: make(chan struct{})}
		r.next = b
	}
	b.jobs = append(b.jobs, &begin)
	if !due.After(now) {
		r.mu.Unlock()
		r.send(b)
		return nil
	}
	if b.timer == nil {
		b.timer = time.AfterFunc(due.Sub(now), func() { r.send(b) })
	} else if due.Before(b.due) {
		b.due = due
		b.timer.Reset(due.Sub(now))
	}
	r.mu.Unlock()
	select {
	case <-b.gone:
	case <-ctx.Done():
		if r.withdraw(b, &begin) {
			return ctx.Err()
		}
		<-b.gone
	}
	return nil
}

// wait counts a job's calls, and returns how long it is until the next batch may leave.
func (r *batcher) wait(calls int, now time.Time) time.Duration {
	r.rate = r.rate*math.Exp(-float64(now.Sub(r.rateAt))/float64(rateMemory)) + float64(calls)/rateMemory.Seconds()
	r.rateAt = now
	gap := min(time.Duration(r.rate/1000*float64(gapAtThousand)), greatestGap)
	if gap < leastGap {
		return 0
	}
	return r.left.Add(gap).Sub(now)
}

// withdraw reports false if the batch is leaving already.
func (r *batcher) withdraw(b *batch, job *func(*transport.Batch)) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next != b {
		return false
	}
	b.jobs = slices.DeleteFunc(b.jobs, func(other *func(*transport.Batch)) bool { return other == job })
	return true
}

// send returns once b has left, whoever sent it.
func (r *batcher) send(b *batch) {
	r.mu.Lock()
	mine := r.next == b
	if mine {
		r.next, r.left = nil, time.Now()
	}
	r.mu.Unlock()
	if !mine {
		<-b.gone
		return
	}
	var calls transport.Batch
	for _, begin := range b.jobs {
		(*begin)(&calls)
	}
	calls.Send()
	close(b.gone)
}
