package samples

import (
	"runtime/debug"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// Ends finds the ends of e's windows, which are inside the reader's, for a batch of series.
// The caller has reset e for as many. It needs no Prefetch, and its errors are those of Read.
//
// It goes through the batch once for each block and head, and not through those once for each
// series. So it reads memory in order, and no series waits for the one before it.
func (r *Reader) Ends(ids []ID, e *chunk.Ends) (err error) {
	defer r.view.Catch(debug.SetPanicOnFault(true), &err)
	if r.refusal != nil {
		return r.refusal
	}
	if r.merges {
		if done, err := r.endsOfLeaders(ids, e); done || err != nil {
			return err
		}
	}
	for i := 0; r.fills && i < len(ids); i++ {
		if r.mayHaveHoles(ids[i]) {
			e.Skip(i)
		}
	}
	mint, maxt := e.Bounds()
	// A long window needs only the ends and the resets of the blocks in its middle, which their tables have.
	reach, cells := chunk.NoTable, r.cells[:0]
	if from, to := e.Common(); worthTables(from, to) && !e.NeedsLatest() {
		r.addCellCursors(timeRange{from, to})
		reach, cells = chunk.EndsReach, r.cells
	}
	r.locate(ids, reach, e.Overlaps)
	r.prefetchSlots()
	written := r.written(ids)
	added := 0
	addTablesBefore := func(place int) (err error) {
		for ; added < len(cells) && cells[added].first.place < place && err == nil; added++ {
			err = r.addTableEnds(&cells[added], e)
		}
		return err
	}
	for i, b := range r.blocks {
		if err := addTablesBefore(b.place); err != nil {
			return err
		}
		places := r.placesIn(&b.leasedBlock, r.firsts[i*len(ids):][:len(ids)], mint, maxt)
		r.want(&b.leasedBlock, places)
		r.ahead.Wait()
		if err := r.addEnds(b, places, e); err != nil {
			return err
		}
	}
	if err := addTablesBefore(len(r.cursors)); err != nil {
		return err
	}
	if err := r.addShownEnds(ids, written, e); err != nil {
		return err
	}
	for i, h := range r.slotHeads {
		if err := r.addHeadEnds(h, ids, r.slots[i*len(ids):][:len(ids)], e); err != nil {
			return err
		}
	}
	return r.skipHidden(ids, e)
}

// lookAhead is how many series are on their way into the processor's cache while one is read.
const lookAhead = 16

func (r *Reader) addEnds(b *cursor, places []place, e *chunk.Ends) error {
	asked := 0
	for i, p := range places {
		// Neighbours share their sectors, so more of those can be on their way.
		if asked <= i+2 && asked < len(places) {
			n := min(2, len(places)-asked)
			if far := asked + lookAhead; far <= len(places) && areClose(places[asked:far]) {
				n = lookAhead
			}
			b.prefetch(places[asked : asked+n])
			asked += n
		}
		if p.histograms {
			e.Skip(int(p.series))
			continue
		}
		if b.IsStub() && b.use.Lacks(b.at(p), false) {
			continue
		}
		r.turn++
		data, err := r.verified(b, b.at(p))
		if err != nil {
			return err
		}
		e.AddChunk(int(p.series), data)
	}
	return nil
}

// addHeadEnds takes a slot for each series.
func (r *Reader) addHeadEnds(h *head, ids []ID, slots []*slot, e *chunk.Ends) error {
	r.lines = h.fetchColumns(slots, r.lines)
	var f slotFloats
	for i, first := range slots {
		switch {
		case first == nil:
		case first.spilled():
			if err := r.addSpilledEnds(h, ids[i], i, e); err != nil {
				return err
			}
		default:
			for s := range h.chain(first) {
				f.readFrom(h, s)
				f.addEnds(i, e, r)
			}
		}
	}
	return nil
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
