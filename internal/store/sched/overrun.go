package sched

import (
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// A price can be far too low, as for a histogram of 100,000 buckets, and a slice cannot be
// interrupted. A few such slices would hold every worker. So a worker whose slice
// overruns, unless that is bulk, is replaced, and ends with that slice; Go's scheduler shares the cores meanwhile.
//
// More than mostOverruns of those would crowd out Raft's goroutines. So while others wait for a worker, the read whose
// slice has run longest is stopped, once that is evictAfter. It fails as too busy, so it may be asked again.
const (
	overrunTime  = 20 * sliceTime
	mostOverruns = 64
	evictAfter   = time.Second
)

// findWorker is called when a task is ready.
func (q *Queue[S]) findWorker() {
	if q.idle > 0 {
		q.wake.Signal()
	} else if !q.watching {
		q.watching = true
		time.AfterFunc(overrunTime, q.replaceOverruns)
	}
}

func (q *Queue[S]) replaceOverruns() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.watching = false
	if q.isClosed() || q.next() == nil {
		return
	}
	for i, w := range q.workers {
		switch {
		case w.urgentSince.IsZero() || time.Since(w.urgentSince) < overrunTime:
		case len(q.overruns) < mostOverruns:
			w.replaced = true
			q.overruns = append(q.overruns, w)
			q.workers[i] = q.startWorker()
		default:
			q.evict()
		}
	}
	q.findWorker()
}

// evict stops the reads of the oldest slice that has overrun, unless each worker already has such a slice about to end.
func (q *Queue[S]) evict() {
	i := slices.IndexFunc(q.overruns, func(w *worker[S]) bool { return !w.evicted })
	if i < 0 || i >= len(q.workers) || time.Since(q.overruns[i].urgentSince) < evictAfter {
		return
	}
	w := q.overruns[i]
	w.evicted = true
	for _, t := range w.tasks {
		err := failure.New(failure.Busy, "%s is running too many reads that take far longer than their price: try again, or use simpler regular expressions", q.config.Name)
		q.end(t, err)
		t.stop(err)
	}
}
