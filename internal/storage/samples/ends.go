package samples

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// Prefetch changes nothing, but makes the coming Reads of a batch of series cheaper. It has
// the disk fetch their chunks all at once, and overlaps their misses in the processor's cache.
func (r *Reader) Prefetch(ids []ID) {
	evictions := mapped.Evictions()
	for i := range r.cursors {
		c := &r.cursors[i]
		for _, p := range r.locate(c, ids, r.MinT, r.MaxT, evictions) {
			chunk.PrefetchEnds(c.at(p))
		}
	}
	for _, h := range r.heads {
		if h.overlaps(r.MinT, r.MaxT) {
			for _, s := range r.locateSlots(h, ids) {
				s.prefetch()
			}
		}
	}
	_ = r.ahead.Wait() // a Read will meet the same error
}

// A place is an entry of a block that one series of a batch has.
type place struct{ series, entry int32 }

// at returns the data at a place, which must not be believed yet.
func (b *block) at(p place) []byte { return b.unchecked(int(p.entry), int(p.entry)) }

// locate finds the entries of a batch that overlap [mint, maxt], and has their pages read ahead.
// Each stage is a loop of its own, so that its cache misses overlap. The list is valid until the next call.
func (r *Reader) locate(c *cursor, ids []ID, mint, maxt, evictions int64) []place {
	c.Doubt(evictions)
	firsts := slices.Grow(r.firsts[:0], len(ids))[:len(ids)]
	for i, id := range ids {
		firsts[i] = int32(c.first(id))
	}
	places := r.places[:0]
	for i, first := range firsts {
		for at := int(first); at >= 0; at = nextEntry(c.ids, at) {
			if from, to := c.entries[at].times(c.day); from <= maxt && mint <= to {
				places = append(places, place{int32(i), int32(at)})
			}
		}
	}
	for rest := places; len(rest) > 0; {
		n := 1 // entries in a row; a metric's are all one row
		for n < len(rest) && rest[n].entry == rest[n-1].entry+1 {
			n++
		}
		r.ahead.Want(c.File, c.unchecked(int(rest[0].entry), int(rest[n-1].entry)))
		rest = rest[n:]
	}
	r.firsts, r.places = firsts, places
	return places
}

// locateSlots is locate for a head. It returns each series' first slot, or nil.
func (r *Reader) locateSlots(h *head, ids []ID) []*slot {
	slots := slices.Grow(r.slots[:0], len(ids))[:len(ids)]
	for i, id := range ids {
		slots[i] = h.slot(id)
	}
	r.slots = slots
	return slots
}

// Ends finds the ends of [mint, maxt], which is inside the reader's window, for a batch of series.
// The caller has reset e for as many. It needs no Prefetch, and its errors are those of Read.
//
// It goes through the batch once for each block and head, and not through those once for each
// series. So it reads memory in order, and no series waits for the one before it.
func (r *Reader) Ends(ids []ID, mint, maxt int64, e *chunk.Ends) error {
	mint = max(mint, r.MinT)
	evictions := mapped.Evictions()
	for i := range r.cursors {
		if c := &r.cursors[i]; c.overlaps(mint, maxt) {
			places := r.locate(c, ids, mint, maxt, evictions)
			if err := r.ahead.Wait(); err != nil {
				r.view.db.report(err)
				return err
			}
			c.addEnds(places, mint, maxt, e)
		}
	}
	for _, h := range r.heads {
		if h.overlaps(mint, maxt) {
			if err := r.addHeadEnds(h, ids, mint, maxt, e); err != nil {
				return err
			}
		}
	}
	return nil
}

// lookAhead is how many series are on their way into the processor's cache while one is read.
const lookAhead = 8

// addEnds takes places whose data has been checked.
func (b *block) addEnds(places []place, mint, maxt int64, e *chunk.Ends) {
	for i := -lookAhead; i < len(places); i++ {
		if i+lookAhead < len(places) {
			chunk.PrefetchEnds(b.at(places[i+lookAhead]))
		}
		switch {
		case i < 0:
		case b.entries[places[i].entry].maxT&histogramRun != 0:
			e.Skip(int(places[i].series))
		default:
			e.AddChunk(int(places[i].series), b.at(places[i]), mint, maxt)
		}
	}
}

func (r *Reader) addHeadEnds(h *head, ids []ID, mint, maxt int64, e *chunk.Ends) error {
	slots := r.locateSlots(h, ids)
	for i := -lookAhead; i < len(slots); i++ {
		if i+lookAhead < len(slots) {
			slots[i+lookAhead].prefetch()
		}
		switch {
		case i < 0 || slots[i] == nil:
		case slots[i].spilled():
			if err := r.addSpilledEnds(h, ids[i], i, mint, maxt, e); err != nil {
				return err
			}
		default:
			for s := range h.chain(slots[i]) {
				s.addEnds(i, mint, maxt, e)
			}
		}
	}
	return nil
}

// addSpilledEnds copies and sorts what a head has of a series, which is number i of its batch.
func (r *Reader) addSpilledEnds(h *head, id ID, i int, mint, maxt int64, e *chunk.Ends) error {
	r.clear()
	if err := h.read(id, r); err != nil {
		return err
	}
	if len(r.runs) > 0 {
		e.Skip(i)
		return nil
	}
	r.sortFloats()
	e.AddSamples(i, r.T, r.V, mint, maxt)
	return nil
}
