package sched

import "time"

// A price can be far too low, as for a histogram of 100,000 buckets, and a slice cannot be
// interrupted. A few such slices would hold every worker. So a worker whose slice
// overruns, unless that is bulk, is replaced, and ends with that slice; Go's scheduler shares the cores meanwhile.
const (
	overrunTime  = 20 * sliceTime
	mostOverruns = 64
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
		if !w.urgentSince.IsZero() && time.Since(w.urgentSince) >= overrunTime && q.overruns < mostOverruns {
			w.replaced = true
			q.overruns++
			q.workers[i] = q.startWorker()
		}
	}
	q.findWorker()
}
