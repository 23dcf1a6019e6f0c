package sched

import (
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// Where stores outnumber their machine's cores, the kernel runs all that have work in turn, and a store's
// urgent read waits behind the other stores' new ones. No queue of one process can see that. But each can see how
// long its threads wait for a core, and let its classes of new work rest when they do. Together the stores then
// keep the kernel's queue short, as LEDBAT's senders do a router's.
//
// Only a store with one core rests. Any other keeps a core free for urgent reads, and would
// give up its share of the machine to neighbours that never rest.
const (
	// restEvery is how much a class works between rests.
	restEvery = 2 * sliceTime
	// A rest is restGain times the square of the delay, divided by the class's share, as a multiple of
	// the work before it. It is no more than longestRest times that work.
	restGain, longestRest = 4, 8
	// urgentMemory is how long after an urgent read the store expects another. Without any, there
	// is nobody to give way to.
	urgentMemory = time.Second
	// Light work does not rest for narrowMemory after a narrow read of that class has come. Those wake only a few
	// stores, so they do not crowd the machine, and a crowd that asks for one job has no others to turn to.
	narrowMemory = 200 * time.Millisecond
)

// pacer returns the class whose rests c takes. The heavy ones rest together, or they would fill each other's rests.
func (q *Queue[S]) pacer(c scatter.Class) *class[S] { return &q.classes[min(c, scatter.Heavy)] }

// pace is called after each slice.
func (w *worker[S]) pace(of scatter.Class, worked time.Duration) {
	c := w.pacer(of)
	c.unrested += worked
	if c.unrested < restEvery || w.config.Delay == nil {
		return
	}
	worked, c.unrested = min(c.unrested, 2*restEvery), 0 // any more was spent waiting for a core
	var delay float64
	w.unlocked(func() { delay = w.config.Delay() })
	w.noteDelay(delay)
	if of < scatter.Light || w.config.Cores > 1 || time.Since(time.Unix(0, w.lastUrgent.Load())) >= urgentMemory {
		return
	}
	if of == scatter.Light && time.Since(time.Unix(0, w.lastNarrow.Load())) < narrowMemory {
		return
	}
	if rest := time.Duration(min(restGain*delay*delay/of.Share(), longestRest) * float64(worked)); rest >= sliceTime/2 {
		c.resting = true
		time.AfterFunc(rest, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			c.resting = false
			w.findWorker()
		})
	}
}
