// Package monotonic measures time by a clock that runs on while the machine is suspended.
//
// Go's own stands still then, so a node that wakes would take its leases, its replicas and its
// cache for current. Whatever vouches for an answer by its age must use this one.
package monotonic

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

type source struct {
	began  time.Time
	missed func(now time.Time) time.Duration
}

var followed atomic.Pointer[source]

// Follow says how to learn the time that Go's clock has missed by one of its readings. Until it is called, that is none.
func Follow(missed func(now time.Time) time.Duration) { followed.Store(&source{time.Now(), missed}) }

// Now is time.Now until the first suspend. From then on, compare it only with its own results.
func Now() time.Time {
	now := time.Now()
	if s := followed.Load(); s != nil {
		if missed := s.missed(now); missed > 0 {
			return s.began.Add(now.Sub(s.began) + missed)
		}
	}
	return now
}

// Since returns the time that has passed since a result of Now.
func Since(t time.Time) time.Duration { return Now().Sub(t) }

// leastMissed is far more than two readings of the clocks differ by, and far less than a lease.
const leastMissed = 50 * time.Millisecond

// Kernel returns an argument for Follow that asks the kernel. It asks only when the wall clock
// has parted from Go's, as it does in a suspend.
func Kernel() func(now time.Time) time.Duration {
	began, booted := time.Now(), sinceBoot()
	var parted, missed atomic.Int64
	return func(now time.Time) time.Duration {
		if apart := now.Round(0).Sub(began.Round(0)) - now.Sub(began); (apart - time.Duration(parted.Load())).Abs() > leastMissed {
			if found := sinceBoot() - booted - time.Since(began); found > time.Duration(missed.Load())+leastMissed {
				missed.Store(int64(found))
			}
			parted.Store(int64(apart))
		}
		return time.Duration(missed.Load())
	}
}

func sinceBoot() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(bootClock, &t) // Without that clock, nothing counts as missed.
	return time.Duration(t.Nano())
}
