package samples

import (
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// This file is the part of Reader.Ends that reads heads, and so the inner loop of rules and refreshes.
//
// Most series have one slot with punctual samples. Where a window begins and ends in that follows from the slot alone. The widths of
// their values follow no pattern, so those pieces are sorted by width, and no branch is mispredicted while their columns are added up.

// mostPieces is the number of windows beyond which it is quicker to add up a slot's columns once.
const mostPieces = 3

// A piece is the samples from lo to hi of a slot, which are all that it has in one window.
type piece struct {
	series       int32
	step, lo, hi uint8
	state        slotState
	values       column
	firstT       int64
	firstV       float64
}

// addHeadEnds takes a slot for each series.
func (r *Reader) addHeadEnds(h *head, ids []ID, slots []*slot, e *chunk.Ends) error {
	r.findPieces(h, slots, e)
	slabs := h.slabs.Load()
	for _, pieces := range &r.pieces {
		for i := range pieces {
			p := &pieces[i]
			lo, hi, interval := int(p.lo), int(p.hi), p.state.interval()
			firstV, lastV := slabs.items(p.values).valuesAt(p.firstV, lo, hi)
			e.Add(int(p.series), int(p.step), hi-lo+1, p.firstT+int64(lo)*interval, p.firstT+int64(hi)*interval, firstV, lastV, p.state&hasDrop == 0)
		}
	}
	var f slotFloats
	for _, i := range r.odd {
		if slots[i].spilled() {
			if err := r.addSpilledEnds(h, ids[i], i, e); err != nil {
				return err
			}
			continue
		}
		for s := range h.chain(slots[i]) {
			f.readFrom(h, s)
			f.addEnds(i, e, r)
		}
	}
	return nil
}

// findPieces sets r.pieces and r.odd, and brings the columns of both into the processor's cache.
func (r *Reader) findPieces(h *head, slots []*slot, e *chunk.Ends) {
	for w := range r.pieces {
		r.pieces[w] = r.pieces[w][:0]
	}
	odd, lines, steps := r.odd[:0], r.lines[:0], e.Grid.Len
	allOdd := steps > mostPieces || e.Watches()
	for i, s := range slots {
		if s == nil {
			continue
		}
		next := s.next.Load() // first, as in head.chain
		st := s.load()
		times, values := column(s.times.Load()), column(s.values.Load())
		if st.len() == 0 && st&hasSpill == 0 {
			continue
		}
		if allOdd || next|uint32(times)|uint32(st&(hasMarker|hasSpill)) != 0 {
			odd, lines = append(odd, i), h.appendLines(lines, s)
			continue
		}
		pieces, last := &r.pieces[values.width()], 0
		for step := range steps {
			mint, maxt := e.Window(step)
			if lo, hi := st.clipPunctual(s.firstT, mint, maxt); lo <= hi {
				*pieces = append(*pieces, piece{int32(i), uint8(step), uint8(lo), uint8(hi), st, values, s.firstT, s.firstV})
				last = hi
			}
		}
		// In place of a column without memory comes the slot, which is at hand.
		first := addressOf(s)
		if column := uintptr(h.slabs.Load().items(values).first); values != 0 {
			first = column
		}
		lines = append(lines, first, first+uintptr(last*values.width().bytes()))
	}
	loadLines(lines)
	r.odd, r.lines = odd, lines
}

// addEnds adds the samples to series i of e. It may overwrite r's series.
func (f *slotFloats) addEnds(i int, e *chunk.Ends, r *Reader) {
	if f.slotState&hasMarker != 0 || e.Grid.Len > mostPieces || e.Watches() && f.times.width != noWidth {
		mint, maxt := e.Bounds()
		if r.T, r.V = f.decode(mint, maxt, r.T[:0], r.V[:0]); len(r.T) > 0 {
			e.AddSamples(i, r.T, r.V)
		}
		return
	}
	if e.Watches() {
		if lo, hi, first, last := f.clip(e.Bounds()); lo <= hi {
			e.WatchPunctual(i, first, last, f.interval())
		}
	}
	for step := range e.Grid.Len {
		if lo, hi, first, last := f.clip(e.Window(step)); lo <= hi {
			firstV, lastV := f.values.valuesAt(f.firstV, lo, hi)
			e.Add(i, step, hi-lo+1, first, last, firstV, lastV, f.slotState&hasDrop == 0)
		}
	}
}

// addSpilledEnds copies and sorts what a head has of a series, which is number i of its batch.
func (r *Reader) addSpilledEnds(h *head, id ID, i int, e *chunk.Ends) error {
	r.clear()
	if err := h.read(id, r); err != nil {
		return err
	}
	if len(r.runs) > 0 {
		e.Skip(i)
		return nil
	}
	r.sortFloats()
	e.AddSamples(i, r.T, r.V)
	return nil
}
