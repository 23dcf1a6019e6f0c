// Package load measures how a query node's process fares: how many cores it has, and whether its goroutines wait for
// them. Admission, the turns at decoding and hand-offs all go by it.
package load

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

var spareThreads atomic.Int64

// AddSpareThreads lets the process run half as many threads again as it has cores, and at least two more.
//
// While all of Go's threads are busy, it looks at the network only every 10 ms, and what it finds there joins the end of
// a queue. A thread that is idle hears of a request at once, and the kernel prefers one that has slept. So long work that
// keeps to Cores leaves short work a free thread, and no core has to stand idle for that (journal 1010).
func AddSpareThreads() {
	cores := Cores()
	spare := max(cores/2, 2)
	runtime.GOMAXPROCS(cores + spare)
	spareThreads.Store(int64(spare))
}

// Cores returns how many goroutines can get on at once.
func Cores() int { return max(runtime.GOMAXPROCS(0)-int(spareThreads.Load()), 1) }

// ShortOfCores reports whether far more goroutines wait for a core than one request can have.
func ShortOfCores() bool {
	const each, spare = 8, 16
	waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(waiting)
	return waiting[0].Value.Uint64() > uint64(each*Cores()+spare)
}

// CoreWaits returns how often and how long goroutines have waited for a thread, by the runtime's sample of them.
func CoreWaits() (count uint64, total time.Duration) {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	waits := sample[0].Value.Float64Histogram()
	for i, n := range waits.Counts {
		count += n
		total += time.Duration(n) * time.Duration(max(waits.Buckets[i], 0)*float64(time.Second))
	}
	return count, total
}
