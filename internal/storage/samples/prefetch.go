package samples

import (
	"math"
	"unsafe"
)

// tipsInLine is how many tips, or spans, share a cache line.
const tipsInLine = 4

// Prefetch changes nothing, but makes the coming Appends to these series
// cheaper. An Append mostly waits for memory, and its atomic stores keep the
// processor from starting on the next; here those waits overlap.
//
// The processor looks only a few hundred instructions ahead. So each loop takes one step
// along the chains of pointers, and those to pages have only one series of each page.
func (db *DB) Prefetch(ids []ID) {
	type run struct {
		from, to int // in ids
		spans    *spanPage
		head     *headPage
		undo     *newestRecords
	}
	w, runs := &db.writer, make([]run, 0, 64)
	var rest []ID
	for i, id := range ids {
		if i == 0 || id/pageIDs != ids[i-1]/pageIDs {
			if len(runs) == cap(runs) {
				rest = ids[i:]
				break
			}
			runs = append(runs, run{from: i})
		}
		runs[len(runs)-1].to = i + 1
	}
	for i := range runs {
		r, id := &runs[i], ids[runs[i].from]
		r.spans, r.head, r.undo = w.spans.table.page(id), w.head.table.page(id), w.undo.series.page(id)
	}
	lines := w.lines[:0]
	for _, r := range runs {
		if r.spans != nil {
			lines = append(lines, addressOf(&r.spans.alive), addressOf(&r.spans.times))
		}
		if r.head != nil {
			lines = append(lines, addressOf(w.head.written.word(ids[r.from])), addressOf(&r.head.tips))
		}
		if r.undo != nil {
			lines = append(lines, addressOf(&r.undo.newest))
		}
	}
	prefetchLines(lines)
	lines = lines[:0]
	for _, r := range runs {
		if r.spans == nil || r.head == nil || r.head.tips == nil || r.undo == nil {
			continue
		}
		times, fetched := r.spans.times.Load(), ID(math.MaxUint32)
		for _, id := range ids[r.from:r.to] {
			if at := id % pageIDs; at/tipsInLine != fetched && times != nil {
				lines, fetched = append(lines, addressOf(&r.head.tips[at]), addressOf(&times[at]), addressOf(&r.undo.of[at])), at/tipsInLine
			}
		}
	}
	prefetchLines(lines)
	lines = lines[:0]
	slabs, slots := w.head.slabs.Load(), make([]*slot, 0, 256)
	for _, r := range runs {
		if r.head == nil {
			continue
		}
		written := w.head.written.around(ids[r.from])
		for _, id := range ids[r.from:r.to] {
			if written&bit(id) != 0 {
				slots = append(slots, slabs.slot(r.head.tips[id%pageIDs].slot))
				lines = append(lines, addressOf(slots[len(slots)-1]))
			} else if n := r.head.slots[id%pageIDs]; n != 0 && slabs.has(n-1) {
				lines = append(lines, addressOf(slabs.slot(n-1)))
			}
		}
	}
	prefetchLines(lines)
	lines = lines[:0]
	for _, s := range slots {
		if c := column(s.values.Load()); c != 0 {
			lines = append(lines, uintptr(slabs.items(c).first)+uintptr(s.load().len()*c.width().bytes()))
		}
	}
	prefetchLines(lines)
	w.lines = lines
	if len(rest) > 0 {
		db.Prefetch(rest)
	}
}

func addressOf[T any](p *T) uintptr { return uintptr(unsafe.Pointer(p)) }
