package scatter

import (
	"math"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// Waking a store costs several times what a small fragment does, so on a busy node jobs leave in
// batches: one message to each store, and one back. The gap between batches grows with the calls
// that this node has lately made in that class: 1.5 ms at a thousand a second, which is not worth a wait, and 15 ms
// at ten thousand. Where many query nodes share the load, each waits that much less. Each class has its
// own gap, so that the few jobs that a person waits for do not wait as long as the many rules. But a batch takes along
// whatever else is waiting.
const (
	gapAtThousand         = 1500 * time.Microsecond
	leastGap, greatestGap = 2 * time.Millisecond, 40 * time.Millisecond
	rateMemory            = time.Second
	// Where jobs take long anyway, the gap may be as long as they take, up to slowGaps times itself and slowGap.
	slowGaps, slowGap = 4, 80 * time.Millisecond
)

// A batcher decides when jobs leave. It is the only place where a call waits for company.
type batcher struct {
	all []batcher // of every class, this one too; or nil

	mu     sync.Mutex
	rate   float64 // calls a second, each fading over rateMemory
	rateAt time.Time
	took   time.Duration // the mean of the last jobs' times on the stores
	left   time.Time     // when the last batch did

	// The next batch: its jobs, when it leaves, and the timer for that.
	jobs  []func(*transport.Batch)
	due   time.Time
	timer *time.Timer
	gone  chan struct{} // closed once all its jobs have begun
}

// join has begin called for the next batch, perhaps on another goroutine, and returns after
// that. The job makes so many calls, and would as soon wait for linger.
func (r *batcher) join(calls int, linger time.Duration, begin func(*transport.Batch)) {
	r.mu.Lock()
	now := time.Now()
	wait := max(r.wait(calls, now), linger)
	if r.jobs = append(r.jobs, begin); len(r.jobs) == 1 {
		r.due, r.timer, r.gone = now.Add(wait), time.AfterFunc(wait, r.send), make(chan struct{})
	} else if now.Add(wait).Before(r.due) {
		r.due = now.Add(wait)
		r.timer.Reset(wait)
	}
	gone := r.gone
	r.mu.Unlock()
	<-gone
}

// wait counts a job's calls, and returns how long it is until the next batch may leave.
func (r *batcher) wait(calls int, now time.Time) time.Duration {
	r.rate = r.rate*math.Exp(-float64(now.Sub(r.rateAt))/float64(rateMemory)) + float64(calls)/rateMemory.Seconds()
	r.rateAt = now
	gap := min(time.Duration(r.rate/1000*float64(gapAtThousand)), greatestGap)
	gap = max(gap, min(r.took, slowGaps*gap, slowGap))
	if gap < leastGap {
		return 0
	}
	return r.left.Add(gap).Sub(now)
}

// ended notes how long a job was on the stores.
func (r *batcher) ended(took time.Duration) {
	const jobs = 16
	r.mu.Lock()
	defer r.mu.Unlock()
	r.took += (min(took, 4*slowGap) - r.took) / jobs
}

func (r *batcher) send() {
	jobs, gone := r.take(nil, nil)
	if len(jobs) == 0 { // another batch took them, or a timer was reset as it fired
		return
	}
	for i := range r.all {
		jobs, gone = r.all[i].take(jobs, gone)
	}
	var calls transport.Batch
	for _, begin := range jobs {
		begin(&calls)
	}
	calls.Send()
	for _, each := range gone {
		close(each)
	}
}

// take moves the jobs that are waiting, if any, into a batch that is about to leave.
func (r *batcher) take(jobs []func(*transport.Batch), gone []chan struct{}) ([]func(*transport.Batch), []chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.jobs) > 0 {
		r.timer.Stop()
		jobs, gone = append(jobs, r.jobs...), append(gone, r.gone)
		r.jobs, r.left = nil, time.Now()
	}
	return jobs, gone
}
