package mapped

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel does not say when it evicts a page. But once the process takes major faults, pages that were in memory
// evidently are not, and all files start to ask again. A wait for a page that has just been requested counts as such a fault
// too. Those faults show only that the page cache is turning over, so they are a reason to ask again, but seldom.
const (
	faultsToDoubt = 32
	faultInterval = 100 * time.Millisecond // between two looks at their count
	turnover      = 15 * time.Second
)

var (
	began                               = time.Now()
	faultsLookedAt, requests, evictions atomic.Int64
	faults                              faultCount
)

// Evictions returns a number that rises when pages seem to have left memory. Pass it to Doubt.
func Evictions() int64 {
	now, last := time.Since(began), faultsLookedAt.Load()
	if now-time.Duration(last) > faultInterval && faultsLookedAt.CompareAndSwap(last, int64(now)) {
		var usage unix.Rusage
		if unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil && faults.showEvictions(now, int64(usage.Majflt), requests.Swap(0)) {
			NoteEvictions()
		}
	}
	return evictions.Load()
}

// NoteEvictions says that pages have left memory.
func NoteEvictions() { evictions.Add(1) }

// A faultCount follows the major faults of the process.
type faultCount struct {
	mu              sync.Mutex
	latest, atDoubt int64
	unrequested     int64 // since the last doubt
	doubted         time.Duration
}

// showEvictions takes all faults so far, and the requests to the disk since the last call.
func (c *faultCount) showEvictions(now time.Duration, all, requested int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unrequested += max(all-c.latest-requested, 0)
	c.latest = all
	if c.unrequested < faultsToDoubt && (all-c.atDoubt < faultsToDoubt || now-c.doubted < turnover) {
		return false
	}
	c.atDoubt, c.unrequested, c.doubted = all, 0, now
	return true
}
