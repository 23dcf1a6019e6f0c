package samples

import (
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/samples/mapped"
	"github.com/fanoutdb/fanout/internal/wire"
)

const spansFormat = "fanout spans 2"

// spans knows which series exist, which are active, and the times of each one's
// first and last sample. It depends only on what was written, never on how that is laid out,
// so replicas agree on it. It has one writer.
type spans struct {
	table  table[spanPage]
	count  atomic.Int64  // series alive
	active atomic.Int64  // of those
	next   atomic.Uint32 // the id that the next series gets

	insertions atomic.Uint64 // of all pages
}

type spanPage struct {
	alive      atomic.Uint64
	insertions atomic.Uint32 // samples that came after a later one of their series
	marks      marks         // the writer's own
	spans      [pageIDs]span // valid where alive
}

// A span with no samples has first > last.
type span struct{ first, last atomic.Int64 }

// get returns the span of a series that is alive, or nil.
func (s *spans) get(id ID) *span {
	if p := s.table.page(id); p != nil && p.alive.Load()&bit(id) != 0 {
		return &p.spans[id%pageIDs]
	}
	return nil
}

func (s *spans) alive(id ID) bool { return s.get(id) != nil }

// overlaps reports whether a series may have samples in [mint, maxt].
func (s *spans) overlaps(id ID, mint, maxt int64) bool {
	sp := s.get(id)
	return sp != nil && max(sp.first.Load(), mint) <= min(sp.last.Load(), maxt)
}

// prefetch brings these series' spans into the processor's cache.
func (s *spans) prefetch(ids []ID) {
	for _, id := range ids {
		if p := s.table.page(id); p != nil {
			p.alive.Load()
			p.spans[id%pageIDs].last.Load()
		}
	}
}

func (s *spans) create(id ID) {
	s.put(id, math.MaxInt64, math.MinInt64)
	s.next.Store(uint32(id) + 1)
}

func (s *spans) put(id ID, first, last int64) {
	p := s.table.page(id)
	if p == nil {
		p = new(spanPage)
		s.table.set(id, p)
	}
	p.spans[id%pageIDs].first.Store(first)
	p.spans[id%pageIDs].last.Store(last)
	p.alive.Or(bit(id))
	s.count.Add(1)
}

// include notes a sample, which readers must be able to see already.
func (s *spans) include(id ID, sp *span, t int64) {
	if t < sp.first.Load() {
		sp.first.Store(t)
	}
	if t > sp.last.Load() {
		sp.last.Store(t)
	} else {
		s.table.page(id).insertions.Add(1)
		s.insertions.Add(1)
	}
}

// forget ends the series with no sample at or after floor, and says how many there were.
func (s *spans) forget(floor int64) (forgotten int) {
	for base, p := range s.table.pages() {
		for id := range members(base, p.alive.Load()) {
			if p.spans[id%pageIDs].last.Load() < floor {
				p.alive.And(^bit(id))
				forgotten++
			}
		}
		s.setMarks(p, marks{p.marks.current & p.alive.Load(), p.marks.previous & p.alive.Load()})
		if p.alive.Load() == 0 {
			s.table.set(base, nil)
		}
	}
	s.count.Add(-int64(forgotten))
	return forgotten
}

// clone is for the writer, so nothing changes under it.
func (s *spans) clone() *spans {
	c := new(spans)
	c.count.Store(s.count.Load())
	c.next.Store(s.next.Load())
	for base, p := range s.table.pages() {
		page := new(spanPage)
		copy(unsafe.Slice(page, 1), unsafe.Slice(p, 1)) // far cheaper than 129 atomic stores
		c.table.set(base, page)
	}
	return c
}

// write stores each field as the difference from the series before.
func (s *spans) write(path string) error {
	e := wire.Encoder{B: make([]byte, 0, 8*s.count.Load())}
	e.Uvarint(uint64(s.next.Load()))
	e.Count(int(s.count.Load()))
	var previous ID
	var first, last int64
	for base, p := range s.table.pages() {
		for id := range members(base, p.alive.Load()) {
			sp := &p.spans[id%pageIDs]
			e.Uvarint(uint64(id-previous)<<2 | p.marks.of(id))
			e.Varint(sp.first.Load() - first)
			e.Varint(sp.last.Load() - last)
			previous, first, last = id, sp.first.Load(), sp.last.Load()
		}
	}
	return mapped.Write(path, spansFormat, e.B)
}

func readSpans(path string) (*spans, error) {
	b, err := mapped.Read(path, spansFormat)
	if err != nil {
		return nil, err
	}
	s, d := new(spans), wire.NewDecoder(b)
	s.next.Store(uint32(d.Uvarint()))
	var id ID
	var first, last int64
	for range d.Count() {
		tag := d.Uvarint()
		id, first, last = id+ID(tag>>2), first+d.Varint(), last+d.Varint()
		s.put(id, first, last)
		p := s.table.page(id)
		s.setMarks(p, p.marks.with(id, tag&3))
	}
	if err := d.Finish(); err != nil {
		return nil, &CorruptError{Path: path, Reason: err.Error()}
	}
	return s, nil
}
