package monotonic

import (
	"syscall"
	"time"
)

// ProcessorTime returns how long this process has run, on all cores together.
func ProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Only bad arguments fail.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
