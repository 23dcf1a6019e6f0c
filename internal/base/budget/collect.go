package budget

import (
	"runtime/debug"
	"runtime/metrics"
)

// collectFor waits for a garbage collection if n more bytes would pass the ceiling. It is called
// before a large allocation, or after many small ones. Memory that earlier requests gave back to the
// pool may still be uncollected garbage, and the collector's own limit is soft: on a busy machine it
// falls behind.
func (p *Pool) collectFor(n int64) {
	over := func() bool { return p.Ceiling > 0 && runtimeBytes()+n > p.Ceiling }
	if !over() {
		return
	}
	p.collecting.Lock()
	defer p.collecting.Unlock()
	if over() {
		debug.FreeOSMemory()
	}
}

// awaitCollection holds a large request back while collectFor waits. Otherwise a dozen of them would
// go on making garbage, each until its own turn to look at the ceiling.
func (p *Pool) awaitCollection() {
	p.collecting.RLock()
	defer p.collecting.RUnlock()
}

// runtimeBytes returns the memory that the Go runtime holds, garbage included.
func runtimeBytes() int64 {
	s := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(s)
	return int64(s[0].Value.Uint64() - s[1].Value.Uint64())
}
