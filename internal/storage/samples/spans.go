package samples

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"
)

// spans knows which series exist, which are active, and the times of each one's
// first and last sample. It depends only on what was written, never on how that is
// laid out, so replicas agree on it. It has one writer.
//
// The times lie in the last checkpoint's file, and a page of them is copied to the
// heap when it is written to. So a series that gets no samples takes under two bytes of memory.
type spans struct {
	table  table[spanPage]
	living bitmap        // has the word of each page, so that a selection need not look at the pages
	count  atomic.Int64  // series alive
	active atomic.Int64  // of those
	next   atomic.Uint32 // the id that the next series gets

	forgetting uint64 // stands for the last Forget since the DB was loaded, or is 0
}

type spanPage struct {
	alive *atomic.Uint64            // in spans.living
	marks marks                     // the writer's own
	owned bool                      // times is on the heap, and no checkpoint shares it; only the writer uses this
	times atomic.Pointer[pageTimes] // nil while they are only in saved
	saved atomic.Pointer[savedPage] // their place in the last checkpoint's file, if they have one
}

// pageTimes is valid for the series that are alive.
type pageTimes [pageIDs]span

// span returns the times of a series' first and last sample. It panics on damage: see mapped.Catch.
func (p *spanPage) span(id ID) (first, last int64) {
	if times := p.times.Load(); times != nil {
		return times[id%pageIDs].first.Load(), times[id%pageIDs].last.Load()
	}
	return p.saved.Load().span(id)
}

// copyTo copies the times of the page at base to where nobody reads yet.
func (p *spanPage) copyTo(dst *pageTimes, base ID) {
	if times := p.times.Load(); times != nil {
		copy(unsafe.Slice(dst, 1), unsafe.Slice(times, 1)) // far cheaper than 128 atomic stores
		return
	}
	saved, plain := p.saved.Load(), (*savedTimes)(unsafe.Pointer(dst))
	for i := range plain {
		plain[i].first, plain[i].last = saved.span(base + ID(i))
	}
}

// writable returns a span that the writer may change.
func (p *spanPage) writable(id ID) *span {
	if !p.owned {
		own := new(pageTimes)
		p.copyTo(own, id&^(pageIDs-1))
		p.times.Store(own)
		p.owned = true
	}
	return &p.times.Load()[id%pageIDs]
}

// A span with no samples has first > last.
type span struct{ first, last atomic.Int64 }

// get returns the span of a series that is alive.
func (s *spans) get(id ID) (first, last int64, alive bool) {
	if p := s.table.page(id); p != nil && p.alive.Load()&bit(id) != 0 {
		first, last = p.span(id)
		return first, last, true
	}
	return 0, 0, false
}

// alive reads no file.
func (s *spans) alive(id ID) bool { return s.living.has(id) }

// overlaps reports whether a series may have samples in [mint, maxt].
func (s *spans) overlaps(id ID, mint, maxt int64) bool {
	first, last, alive := s.get(id)
	return alive && max(first, mint) <= min(last, maxt)
}

// prefetch brings these series' spans into the processor's cache: the pages of a few at once, and then their times.
func (s *spans) prefetch(ids []ID) {
	var pages [32]*spanPage
	var space [2 * len(pages)]uintptr
	for some := range slices.Chunk(ids, len(pages)) {
		for i, id := range some {
			pages[i] = s.table.page(id)
			space[i] = addressOf(pages[i])
		}
		prefetchLines(space[:len(some)])
		lines := space[:0]
		for i, id := range some {
			if p := pages[i]; p == nil {
				continue
			} else if times := p.times.Load(); times != nil {
				lines = append(lines, addressOf(&times[id%pageIDs]))
			} else if saved := p.saved.Load(); saved != nil {
				lines = saved.appendLines(lines, id)
			}
		}
		prefetchLines(lines)
	}
}

func (s *spans) create(id ID) {
	p := s.table.page(id)
	if p == nil {
		p = s.addPage(id, 0, new(pageTimes))
		p.owned = true
	}
	sp := p.writable(id)
	sp.first.Store(math.MaxInt64)
	sp.last.Store(math.MinInt64)
	p.alive.Or(bit(id))
	s.count.Add(1)
	s.next.Store(uint32(id) + 1)
}

func (s *spans) addPage(base ID, alive uint64, times *pageTimes) *spanPage {
	p := &spanPage{alive: s.living.makeWord(base)}
	p.alive.Store(alive)
	p.times.Store(times)
	s.table.set(base, p)
	s.count.Add(int64(bits.OnesCount64(alive)))
	return p
}

// include notes a sample, which readers must be able to see already.
func (s *spans) include(id ID, t int64) {
	sp := s.table.page(id).writable(id)
	if t < sp.first.Load() {
		releaseInt64(&sp.first, t)
	}
	if t > sp.last.Load() {
		releaseInt64(&sp.last, t)
	}
}

// forget ends the series that have expired, given the time of their last sample, and says how many there were.
func (s *spans) forget(expired func(id ID, last int64) bool) (forgotten int) {
	for base, p := range s.table.pages() {
		for id := range members(base, p.alive.Load()) {
			if _, last := p.span(id); expired(id, last) {
				p.alive.And(^bit(id))
				forgotten++
			}
		}
		s.setMarks(p, marks{p.marks.current & p.alive.Load(), p.marks.previous & p.alive.Load()})
		if p.alive.Load() == 0 {
			s.table.set(base, nil)
			s.living.shrink(base)
		}
	}
	s.count.Add(-int64(forgotten))
	return forgotten
}

// freeze returns the spans as they are now. It shares their times, which the writer will copy before it changes them.
func (s *spans) freeze() *spans {
	frozen := &spans{forgetting: s.forgetting}
	frozen.next.Store(s.next.Load())
	for base, p := range s.table.pages() {
		frozen.sharePage(base, p.alive.Load(), p).marks = p.marks
	}
	return frozen
}

// sharePage adds a page that has the times of one of another table.
func (s *spans) sharePage(base ID, alive uint64, of *spanPage) *spanPage {
	p := s.addPage(base, alive, of.times.Load())
	p.saved.Store(of.saved.Load()) // after times, since settle stores it before
	of.owned = false
	return p
}
