package sched

import "time"

// Where stores outnumber their machine's cores, the kernel runs all that have work in turn,
// and a store's urgent read waits behind the other stores' bulk ones. No queue of one process
// can see that. But each can see how long its threads wait for a core, and rest between bulk slices
// when they do. Together the stores then keep the kernel's queue short, as LEDBAT's
// senders do a router's.
//
// Only a store with one core rests. Any other keeps a core free for urgent reads, and would
// give up its share of the machine to neighbours that never rest.
const (
	// restEvery is how much bulk work a worker does between rests.
	restEvery = 2 * sliceTime
	// A rest is restGain times the square of the delay, as a multiple of the work before it,
	// and no more than longestRest times that work.
	restGain, longestRest = 4, 4
	// urgentMemory is how long after an urgent read the store expects another. Without any, there
	// is nobody to give way to.
	urgentMemory = time.Second
)

// rest is called after a bulk slice. The worker still counts as busy with bulk work meanwhile.
func (w *worker[S]) rest(worked time.Duration) {
	w.unrested += worked
	if w.unrested < restEvery {
		return
	}
	worked, w.unrested = min(w.unrested, 2*restEvery), 0 // any more was spent waiting for a core
	if w.config.Cores > 1 || w.config.Delay == nil || time.Since(time.Unix(0, w.lastUrgent.Load())) > urgentMemory {
		return
	}
	w.unlocked(func() {
		delay := w.config.Delay()
		if rest := time.Duration(min(restGain*delay*delay, longestRest) * float64(worked)); rest >= sliceTime/2 {
			time.Sleep(rest)
		}
	})
}
