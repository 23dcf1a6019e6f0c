package budget

import (
	"runtime/debug"
	"runtime/metrics"
)

// collectFor waits for a garbage collection if n more bytes could pass the runtime's limit by more than
// Overshoot. It is called before a large allocation, or after many small ones. Memory that earlier requests
// gave back to the pool may still be uncollected garbage, and the collector's own limit is soft: on a busy
// machine it falls behind.
//
// There, other requests may also wait long between reserving and allocating, and nothing tells when they
// have allocated. So large reservations since the last collection count as still to come, up to what the pool holds.
func (p *Pool) collectFor(n int64) {
	if p.Overshoot == 0 {
		return
	}
	p.collecting.Lock()
	defer p.collecting.Unlock()
	if toCome := min(p.promised+n, p.Used()); toCome-p.Overshoot > headroom() {
		debug.FreeOSMemory()
		p.promised = 0
	}
	if n >= p.size/64 {
		p.promised += n
	}
}

// Litter counts n bytes that are garbage as soon as they are allocated, and so are not reserved.
func (a *Account) Litter(n int64) {
	if a != nil && a.pool != nil && a.pool.unchecked.Add(n) >= a.pool.size/64 {
		a.pool.unchecked.Store(0)
		a.pool.collectFor(0)
	}
}

// awaitCollection holds back all but the smallest requests while collectFor waits. Otherwise a dozen of them
// would go on making garbage, often several times what they reserve, each until its own turn to call it.
func (p *Pool) awaitCollection() {
	p.collecting.RLock()
	defer p.collecting.RUnlock()
}

// headroom returns the runtime's memory limit, less all that it holds, garbage included. The limit is read
// each time, since it shrinks by what is allocated outside the heap.
func headroom() int64 {
	s := []metrics.Sample{{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(s)
	return int64(s[0].Value.Uint64() - (s[1].Value.Uint64() - s[2].Value.Uint64()))
}
