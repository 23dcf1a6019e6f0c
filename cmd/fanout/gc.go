package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// collectAbove lets the heap grow to floor bytes between collections, however
// little of it is live. A query node has thousands of goroutines, so each
// collection is expensive, and its memory is there to be used. A store keeps its
// blocks and index outside the heap, and could otherwise collect for every scan.
func collectAbove(floor int64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	// The runtime's own floor is 4 MiB times this percentage.
	percent := 100*floor/max(int64(live[0].Value.Uint64()), 4<<20) - 100
	debug.SetGCPercent(int(max(percent, 100)))
	runtime.AddCleanup(new([64]byte), collectAbove, floor) // again after the next collection
}
