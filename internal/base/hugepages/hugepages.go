// Package hugepages has the kernel move Go's heap into pages of 2 MiB. That never adds to the memory in use.
//
// A small read, or the write of a sample, touches a few bytes in each of many pages. In a virtual machine, translating
// such an address takes longer than fetching its bytes. Go asks for no huge pages, and many kernels give them only on request.
package hugepages

import (
	"time"
	"unsafe"
)

const (
	size = 2 << 20

	// After a pass comes a rest of so many times its length, or else the shortest.
	restFactor   = 50
	shortestRest = 5 * time.Second
	// longestPass leaves the rest for later, so that a kernel which must work hard for a huge page is seldom asked.
	longestPass = 200 * time.Millisecond
	// Each request has the kernel interrupt the other processors, so one is for a run of pages.
	longestRun = 16 * size
)

// Keep goes over the heap now and then, for ever. It returns at once if the system has no huge pages, or has them switched off.
func Keep() {
	for rest := shortestRest; enabled(); {
		time.Sleep(rest)
		began := time.Now()
		pass(began.Add(longestPass))
		rest = max(restFactor*time.Since(began), shortestRest)
	}
}

// inHeap is global so that it escapes.
var inHeap *[64]byte

// pass takes only stretches that are all in memory. It would otherwise bring back what the runtime has released.
func pass(deadline time.Time) {
	inHeap = new([64]byte)
	at := uintptr(unsafe.Pointer(inHeap)) &^ (size - 1)
	for residenceOf(at-size) != unmapped { // The heap grows upward without gaps.
		at -= size
	}
	for time.Now().Before(deadline) {
		end, next := at, residenceOf(at)
		for ; next == whole && end-at < longestRun; next = residenceOf(end) {
			end += size
		}
		if end > at && collapse(at, end-at) != nil || next == unmapped {
			return
		}
		if at = end; next == partial {
			at += size
		}
	}
}

// A residence says how much of a huge page's worth of addresses is in memory.
type residence int

const (
	unmapped residence = iota
	partial
	whole
)
