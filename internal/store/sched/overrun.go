package sched

import (
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// A price can be far too low, as for a histogram of 100,000 buckets, and a slice cannot be
// interrupted. A few such slices would hold every worker. So a worker whose slice
// overruns is replaced, and ends with that slice; Go's scheduler shares the cores meanwhile. One unit of
// a bulk read may well be long, so its worker is replaced later, and only for a read that has none.
//
// More than mostOverruns of those would crowd out Raft's goroutines. So while others wait for a worker, the read whose
// slice has run longest is stopped, once that is evictAfter. It fails as too busy, so it may be asked again.
const (
	overrunTime     = 20 * sliceTime
	bulkOverrunTime = time.Second
	mostOverruns    = 64
	evictAfter      = time.Second
)

// findWorker is called when a task is ready.
func (q *Queue[S]) findWorker() {
	if q.idle > 0 {
		q.wake.Signal()
	}
	q.watch()
}

func (q *Queue[S]) watch() {
	if !q.watching && (q.idle == 0 || q.bulkWaits() || q.placeIsWanted()) {
		q.watching = true
		time.AfterFunc(overrunTime, q.replaceOverruns)
	}
}

// bulkWaits reports whether a bulk read is next in its class, and has no worker because others have them all.
func (q *Queue[S]) bulkWaits() bool {
	return q.bulkBusy >= q.bulkWorkers && slices.ContainsFunc(q.classes[scatter.Heavy:], func(c class[S]) bool {
		return c.Len() > 0 && c.ready[0].tasks[0].running == 0
	})
}

func (q *Queue[S]) replaceOverruns() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.watching = false
	q.freePlaces()
	waits, bulkWaits := q.next() != nil, q.bulkWaits()
	if q.isClosed() || !waits && !bulkWaits && !q.placeIsWanted() {
		return
	}
	for i, w := range q.workers {
		switch {
		case w.tasks == nil:
		case w.bulk && (!bulkWaits || time.Since(w.since) < bulkOverrunTime), !w.bulk && (!waits || w.ran() < overrunTime):
		case len(q.overruns) < mostOverruns:
			w.replaced = true
			w.leaveBulk()
			q.overruns = append(q.overruns, w)
			q.workers[i] = q.startWorker()
		default:
			q.evict()
		}
	}
	q.findWorker()
}

// hurries reports whether a worker should go on without giving way to other goroutines. Slices that have overrun never
// do, so it would get back its core only after each of them had had a turn ten times as long as its own.
func (w *worker[S]) hurries() bool {
	p := w.next()
	return len(w.overruns) > 0 && p != nil && !isBulk(p.class)
}

func (w *worker[S]) leaveBulk() {
	if w.bulk {
		w.bulk = false
		w.bulkBusy--
	}
}

// evict stops the reads of the oldest slice that has overrun, unless each worker already has such a slice about to end.
func (q *Queue[S]) evict() {
	i := slices.IndexFunc(q.overruns, func(w *worker[S]) bool { return !w.evicted })
	if i < 0 || i >= len(q.workers) || time.Since(q.overruns[i].since) < evictAfter {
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
