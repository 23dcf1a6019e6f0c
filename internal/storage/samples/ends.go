package samples

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// Prefetch changes nothing, but makes the coming reads of a batch of series cheaper. It has
// the disk fetch their chunks all at once, and overlaps their misses in the processor's cache.
func (r *Reader) Prefetch(ids []ID) {
	evictions := mapped.Evictions()
	for i := range r.cursors {
		c := &r.cursors[i]
		c.Doubt(evictions)
		for _, first := range r.locate(c, ids) {
			for at := int(first); at >= 0; at = c.entries[at].next(at) {
				if mint, maxt := c.entries[at].times(c.day); mint <= r.MaxT && r.MinT <= maxt {
					data := c.unchecked(at, at)
					r.ahead.Want(c.File, data)
					chunk.Prefetch(data[:1])
				}
			}
		}
	}
	for _, h := range r.heads {
		if h.overlaps(r.MinT, r.MaxT) {
			for _, id := range ids {
				if s := h.slot(id); s != nil {
					chunk.Prefetch(s.bytes())
				}
			}
		}
	}
	r.ahead.Wait()
}

// locate returns each series' first entry in a block, or -1. The list is valid until the next call.
func (r *Reader) locate(c *cursor, ids []ID) []int32 {
	r.found = slices.Grow(r.found[:0], len(ids))[:len(ids)]
	for i, id := range ids {
		r.found[i] = int32(c.first(id))
	}
	return r.found
}

// Ends finds the ends of [mint, maxt], which is inside the reader's window, for a batch of series.
// The caller has reset e for as many. Its errors are those of Read.
//
// It goes through the batch once for each block and head, and not through those once for each
// series. So it reads memory in order, and no series waits for the one before it.
func (r *Reader) Ends(ids []ID, mint, maxt int64, e *chunk.Ends) error {
	mint = max(mint, r.MinT)
	for i := range r.cursors {
		if c := &r.cursors[i]; c.overlaps(mint, maxt) {
			if err := c.addEnds(r.locate(c, ids), mint, maxt, e); err != nil {
				r.view.db.report(err)
				return err
			}
		}
	}
	for _, h := range r.heads {
		if h.overlaps(mint, maxt) {
			for i, id := range ids {
				if err := r.addHeadEnds(h, id, i, mint, maxt, e); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (b *block) addEnds(firsts []int32, mint, maxt int64, e *chunk.Ends) error {
	for i, first := range firsts {
		for at := int(first); at >= 0; at = b.entries[at].next(at) {
			if from, to := b.entries[at].times(b.day); to < mint || maxt < from {
				continue
			}
			if b.entries[at].maxT&histogramRun != 0 {
				e.Skip(i)
				break
			}
			data, err := b.bytes(at)
			if err != nil {
				return err
			}
			e.AddChunk(i, data, mint, maxt)
		}
	}
	return nil
}

func (r *Reader) addHeadEnds(h *head, id ID, i int, mint, maxt int64, e *chunk.Ends) error {
	s := h.slot(id)
	if s == nil {
		return nil
	}
	if !s.spilled() {
		for s := range h.chain(s) {
			s.addEnds(i, mint, maxt, e)
		}
		return nil
	}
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
