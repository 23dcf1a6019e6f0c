package sched

import (
	"math"
	"sync/atomic"
	"time"
)

// crowdingMemory is long beside a read, so that the query nodes, which all steer by the same average, do not swing together.
const crowdingMemory = 2 * time.Second

// A crowding is the average over time of the kernel's delay.
type crowding struct {
	bits atomic.Uint64 // of a float
	at   time.Time     // of the last reading. It needs the queue's mutex
}

func (c *crowding) note(delay float64) {
	now, average := time.Now(), c.average()
	average += (delay - average) * (1 - math.Exp(-float64(now.Sub(c.at))/float64(crowdingMemory)))
	c.bits.Store(math.Float64bits(average))
	c.at = now
}

func (c *crowding) average() float64 { return math.Float64frombits(c.bits.Load()) }

// Crowding returns how long reads have lately waited for a core, for each second that they have run.
func (q *Queue[S]) Crowding() float64 { return q.crowding.average() }

// OnCore returns about how much of some time a thread has just spent on a core, and not waiting for one.
// It is for work that is too short to be worth the system calls of a monotonic.Stopwatch, or for which that has failed.
func (q *Queue[S]) OnCore(took time.Duration) time.Duration {
	const leastWait = time.Millisecond // of a thread that loses its core
	if took < leastWait {
		return took
	}
	return time.Duration(float64(took) / (1 + math.Float64frombits(q.lastDelay.Load())))
}
