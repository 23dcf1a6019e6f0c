package samples

import (
	"math"
	"slices"
	"unsafe"
)

// Prefetch changes nothing, but makes it cheaper to append some values to these series. An append
// mostly waits for memory, and here those waits overlap.
//
// The processor looks only a few hundred instructions ahead. So each stage takes one step along the chains of
// pointers: it lists addresses without touching them, and then loads them all. Pages are looked up once for neighbouring series.
func (db *DB) Prefetch(ids []ID, values []float64) {
	w := &db.writer
	f := &w.fetching
	f.findPages(w, ids)
	f.load()
	f.listRecords(ids)
	f.load()
	f.listSlots(w.head.slabs.Load(), ids, values)
	f.load()
	f.listItems(w.head)
	f.load()
	clear(f.pages) // or they would outlive their head
}

// fetching is scratch space for Prefetch.
type fetching struct {
	pages   []seriesPages
	lines   []uintptr
	changed []uint32 // the last slots of the series whose values change
}

// seriesPages has the pages of the series from one place of a list up to another. Any may be nil.
type seriesPages struct {
	from, to int
	spans    *spanPage
	head     *headPage
	undo     *newestRecords
}

func (f *fetching) load() {
	loadLines(f.lines)
	f.lines = f.lines[:0]
}

// want lists the line of something inside *p, unless p is nil. Unlike Go's own arithmetic, it does not touch *p to find that out.
func want[T any](f *fetching, p *T, offset uintptr) {
	if p != nil {
		f.lines = append(f.lines, addressOf(p)+offset)
	}
}

func (f *fetching) findPages(w *writer, ids []ID) {
	f.pages = f.pages[:0]
	for i, id := range ids {
		if i == 0 || id/pageIDs != ids[i-1]/pageIDs {
			f.pages = append(f.pages, seriesPages{from: i})
		}
		f.pages[len(f.pages)-1].to = i + 1
	}
	for i := range f.pages {
		p := &f.pages[i]
		id := ids[p.from]
		p.spans, p.head, p.undo = w.spans.table.page(id), w.head.table.page(id), w.undo.series.page(id)
	}
	for _, p := range f.pages {
		want(f, p.spans, 0)
		want(f, p.head, 0)
	}
}

func (f *fetching) listRecords(ids []ID) {
	const inLine = 4 // tips, or spans
	for _, p := range f.pages {
		if p.spans == nil || p.head == nil {
			continue
		}
		times, listed := p.spans.times.Load(), uintptr(math.MaxUint32)
		for _, id := range ids[p.from:p.to] {
			at := uintptr(id % pageIDs)
			if at/inLine == listed {
				continue
			}
			listed = at / inLine
			want(f, p.head.tips, at*unsafe.Sizeof(tip{}))
			want(f, times, at*unsafe.Sizeof(span{}))
			want(f, p.undo, at*unsafe.Sizeof(p.undo[0]))
			if p.head.opened&bit(id) == 0 {
				want(f, p.head, unsafe.Offsetof(p.head.slots)+at*unsafe.Sizeof(p.head.slots[0]))
			}
		}
	}
}

func (f *fetching) listSlots(slabs *slabs, ids []ID, values []float64) {
	changed, count := slices.Grow(f.changed[:0], len(ids))[:len(ids)], uint64(0)
	for _, p := range f.pages {
		if p.head == nil || p.head.tips == nil {
			continue
		}
		opened, tips := p.head.opened, p.head.tips
		for i := p.from; i < p.to; i++ {
			if id := ids[i]; opened&bit(id) != 0 {
				end := &tips[id%pageIDs]
				f.lines, changed[count] = append(f.lines, addressOf(slabs.slot(end.slot))), end.slot
				count += oneIf(math.Float64bits(values[i]) != math.Float64bits(end.value))
			} else if n := p.head.slots[id%pageIDs]; n != 0 && slabs.has(n-1) {
				f.lines = append(f.lines, addressOf(slabs.slot(n-1)))
			}
		}
	}
	f.changed = changed[:count]
}

func (f *fetching) listItems(h *head) {
	slabs := h.slabs.Load()
	for _, n := range f.changed {
		s := slabs.slot(n)
		if c, count := column(s.values.Load()), s.load().len(); c != 0 && count < h.capacity {
			f.lines = append(f.lines, uintptr(slabs.items(c).first)+uintptr(count*c.width().bytes()))
		}
	}
}

func addressOf[T any](p *T) uintptr { return uintptr(unsafe.Pointer(p)) }
