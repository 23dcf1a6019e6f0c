package sched

import (
	"fmt"
	"math"
	"os"
	"sync"
	"syscall"
	"time"
)

// delayMemory is the CPU time after which a reading has faded to a third.
const delayMemory = 30 * time.Millisecond

// KernelDelay returns a Config.Delay that reads Linux's scheduler statistics. Unlike
// the wall clock, those do not mistake a slow disk for a crowded machine.
func KernelDelay() func() float64 {
	type reading struct{ ran, waited int64 } // nanoseconds
	var mu sync.Mutex
	var recent float64
	last := map[int]reading{} // by thread
	return func() float64 {
		thread := syscall.Gettid()
		text, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/schedstat", thread))
		var now reading
		if _, err := fmt.Sscan(string(text), &now.ran, &now.waited); err != nil {
			return 0 // not every kernel keeps them
		}
		mu.Lock()
		defer mu.Unlock()
		before, known := last[thread]
		if known && now.ran <= before.ran {
			return recent // the kernel counts by ticks
		}
		if last[thread] = now; known {
			ran, waited := float64(now.ran-before.ran), float64(now.waited-before.waited)
			recent += (waited/ran - recent) * (1 - math.Exp(-ran/float64(delayMemory)))
		}
		return recent
	}
}
