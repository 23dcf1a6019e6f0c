package feed

import (
	"sync"
	"sync/atomic"
)

// On a node that is short of cores, one of Go's mutexes is handed on in order of arrival, and each holder first waits for a core. If
// the reads of a pile all waited at Watcher.mu, each poll and each batch of writes would wait behind hundreds of them, several
// times over. So reads wait elsewhere, and only a few at a time come to that lock (journal 1261).
type line struct {
	reads sync.Mutex // held by the one read that waits for Watcher.mu

	rounds    sync.Mutex
	nextRound *round // nil if nobody waits for one

	nextView, nextOwnView atomic.Pointer[viewOrder] // likewise; writes wait for a view too, so these have no lock
}

// A viewOrder is for all who have found the last view too old, until one of them begins to build the next.
type viewOrder struct {
	done chan struct{} // closed once view is set
	view *View
}

// lockForRead locks mu.
func (w *Watcher) lockForRead() {
	w.line.reads.Lock()
	defer w.line.reads.Unlock()
	w.mu.Lock()
}

// shareView returns what get gives, under mu, at some time after the call. All who pass one slot pass the same get.
func (w *Watcher) shareView(slot *atomic.Pointer[viewOrder], get func() *View) *View {
	order := &viewOrder{done: make(chan struct{})}
	for !slot.CompareAndSwap(nil, order) {
		if other := slot.Load(); other != nil {
			<-other.done
			return other.view
		}
	}
	defer close(order.done)
	w.mu.Lock()
	defer w.mu.Unlock()
	slot.Store(nil)
	order.view = get()
	return order.view
}
