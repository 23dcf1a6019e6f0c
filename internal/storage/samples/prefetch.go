package samples

import "unsafe"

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
		first, last := ids[r.from]%pageIDs, ids[r.to-1]%pageIDs
		if r.spans != nil {
			lines = append(lines, addressOf(&r.spans.alive), addressOf(&r.spans.times))
		}
		if r.head != nil {
			lines = append(lines, addressOf(w.head.written.word(ids[r.from])), addressOf(&r.head.slots[first]), addressOf(&r.head.slots[last]))
		}
		if r.undo != nil {
			lines = append(lines, addressOf(&r.undo.newest))
		}
	}
	prefetchLines(lines)
	lines = lines[:0]
	slabs := w.head.slabs.Load()
	for _, r := range runs {
		if r.spans == nil || r.head == nil {
			continue
		}
		times := r.spans.times.Load()
		for _, id := range ids[r.from:r.to] {
			if times != nil {
				lines = append(lines, addressOf(&times[id%pageIDs]))
			}
			if r.undo != nil {
				lines = append(lines, addressOf(&r.undo.of[id%pageIDs]))
			}
			if n := r.head.slots[id%pageIDs]; n != 0 && slabs.has(n-1) {
				slot := addressOf(slabs.slot(n - 1))
				lines = append(lines, slot, slot+uintptr(slotSize)-1)
			}
		}
	}
	prefetchLines(lines)
	w.lines = lines
	if len(rest) > 0 {
		db.Prefetch(rest)
	}
}

func addressOf[T any](p *T) uintptr { return uintptr(unsafe.Pointer(p)) }
