package monotonic

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ProcessorTime returns how long this process has run, on all cores together.
func ProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Only bad arguments fail.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A Stopwatch measures the processor time of one goroutine.
type Stopwatch struct {
	began  time.Time
	thread time.Duration
}

// StartStopwatch returns one for the calling goroutine.
func StartStopwatch() Stopwatch { return Stopwatch{time.Now(), threadTime()} }

// Read returns the time since the start, and how much of it the goroutine's thread has run. If the
// goroutine has moved to another thread, whose clock is unrelated, ok is false.
func (s Stopwatch) Read() (took, ran time.Duration, ok bool) {
	ran = threadTime() - s.thread
	took = time.Since(s.began)
	return took, ran, 0 < ran && ran <= took
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Only bad arguments fail.
	return time.Duration(t.Nano())
}
