package sched

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// Stores that share a machine may each believe that they have all of its cores. If each then runs a read on every
// thread, a write or a rule waits at each of its steps: first for one of its store's threads, and then for a core. So on a
// crowded machine, reads other than rules get only as many places as the store really gets cores. That leaves no core
// idle, since a store takes more places again as soon as its threads stop waiting.
//
// A machine is crowded while a thread waits for a core for crowdedFrom seconds for each that it runs.
const crowdedFrom = 0.5

// noteDelay sets the number of places. A store with one core has no fewer to give, and rests instead: see pace.
func (q *Queue[S]) noteDelay(delay float64) {
	q.crowding.note(delay)
	q.lastDelay.Store(math.Float64bits(delay))
	q.stretch = 1
	places := 0
	if q.readsAreMuchOfTheLoad() && delay >= crowdedFrom && q.config.Cores > 1 {
		q.stretch += delay
		places = max(int(float64(q.config.Cores)/q.stretch), 1)
	}
	q.places.Store(int32(places))
}

// A load compares the price of a store's reads with all the processor time that it uses, over each loadEvery.
type load struct {
	priced atomic.Int64 // since at, in nanoseconds. It needs no mutex
	at     time.Time
	used   time.Duration // by then
	much   bool          // the reads were priced at 1/muchOfLoad of it or more
}

const loadEvery, muchOfLoad = 500 * time.Millisecond, 10

// visitCost is what a read costs a crowded store beside its price: its messages, its plan and its selection, all with cold caches.
// Under small reads, that is most of the load (journal 305).
const visitCost = 500 * time.Microsecond

const sampleInlineEvery = 20 * time.Millisecond

// noteInline follows a read that ran where it arrived. Such reads may fill the machine without ever reaching a worker.
func (q *Queue[S]) noteInline(worked time.Duration) {
	if q.config.Delay == nil || q.unsampled.Add(int64(worked)) < int64(sampleInlineEvery) {
		return
	}
	q.unsampled.Store(0)
	delay := q.config.Delay()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.noteDelay(delay)
}

func (q *Queue[S]) addPrice(seconds float64) {
	q.priced.Add(seconds)
	q.load.priced.Add(int64(seconds * float64(time.Second)))
}

// readsAreMuchOfTheLoad is false if other work crowds the machine, such as a flood of new series. To hold
// back a few small reads would then gain it next to nothing, and would get them refused.
func (q *Queue[S]) readsAreMuchOfTheLoad() bool {
	if q.config.ProcessorTime == nil {
		return true
	}
	if l := &q.load; time.Since(l.at) >= loadEvery {
		used := q.config.ProcessorTime()
		l.much = muchOfLoad*time.Duration(l.priced.Swap(0)) >= used-l.used
		l.at, l.used = time.Now(), used
	}
	return q.load.much
}

// needsPlace reports whether a read of class c must wait for a worker that has a place. It needs no mutex.
func (q *Queue[S]) needsPlace(c scatter.Class) bool { return c != scatter.Rule && q.places.Load() > 0 }

// hasPlace is always true once slices that have overrun fill all threads. Places would then only slow the way past more of them.
func (q *Queue[S]) hasPlace(c scatter.Class) bool {
	return !q.needsPlace(c) || q.placesTaken < int(q.places.Load()) || len(q.overruns) >= q.config.Cores
}

// placeIsWanted reports whether some read is ready, and has no place.
func (q *Queue[S]) placeIsWanted() bool {
	for c := range scatter.Classes {
		if q.classes[c].Len() > 0 && !q.hasPlace(c) {
			return true
		}
	}
	return false
}

func (w *worker[S]) takePlace(c scatter.Class) {
	if c != scatter.Rule {
		w.placed = true
		w.placesTaken++
	}
}

func (w *worker[S]) leavePlace() {
	if w.placed {
		w.placed = false
		w.placesTaken--
	}
}

// ran returns about how long a worker's slice has been on a core. However crowded the machine, others must not wait long for that.
func (w *worker[S]) ran() time.Duration {
	const mostStretch = 4
	return time.Duration(float64(time.Since(w.since)) / min(w.stretch, mostStretch))
}

// freePlaces takes their places from slices that have overrun, so that no small read waits for the end of a large one.
func (q *Queue[S]) freePlaces() {
	for _, w := range q.workers {
		if w.ran() >= overrunTime {
			w.leavePlace()
		}
	}
}
