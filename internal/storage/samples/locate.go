package samples

import (
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// Prefetch changes nothing, but makes the coming Reads of a batch of series cheaper. It has
// the disk fetch their chunks all at once, and overlaps their misses in the processor's cache.
func (r *Reader) Prefetch(ids []ID) { r.PrefetchCells(ids, chunk.NoTable) }

func (r *Reader) prefetch(ids []ID, reach chunk.Reach) {
	if reach != chunk.NoTable {
		r.addCellCursors(timeRange{math.MinInt64, math.MaxInt64})
	}
	r.locate(ids, reach, func(mint, maxt int64) bool { return mint <= r.MaxT && r.MinT <= maxt })
	for _, s := range r.slots {
		s.prefetch()
	}
	r.soles = slices.Grow(r.soles[:0], len(r.firsts))[:len(r.firsts)]
	for i, b := range r.blocks {
		r.prefetchBlock(&b.leasedBlock, r.firsts[i*len(ids):][:len(ids)], r.soles[i*len(ids):][:len(ids)])
	}
	r.ahead.Wait()
	r.prefetched, r.prefetchedRead, r.prefetchedReach = append(r.prefetched, ids...), 0, reach
}

// A sole is the entry of a series that has only one in a block, as nearly all have. With it, the series is
// read without verifying the lines of the block's tables again. The zero value stands for any other series.
type sole struct {
	entry
	start uint64 // of its data
}

// isLong reports whether a batch of such entries would overflow the processor's cache.
func (s *sole) isLong() bool { return s.end-s.start > chunk.PrefetchedWhole }

// prefetchBlock takes the first entry of each series, and fills soles. It leaves long ones to prefetchLong.
func (r *Reader) prefetchBlock(b *leasedBlock, firsts []int32, soles []sole) {
	for i, first := range firsts {
		s := &soles[i]
		*s = sole{}
		if first < 0 {
			continue
		}
		if b.nextEntry(int(first)) >= 0 {
			places := r.placesIn(b, firsts[i:i+1], r.MinT, r.MaxT)
			r.want(b, places)
			b.prefetch(places, r.MinT, r.MaxT)
			continue
		}
		s.start, s.entry = b.startOf(int(first)), b.entries.At(int(first))
		if mint, maxt := s.times(b.day); maxt < r.MinT || r.MaxT < mint {
			continue
		}
		r.ahead.Want(b.File, b.data[s.start:s.end])
		if !s.isLong() {
			chunk.Prefetch(b.data[s.start:s.end])
		}
	}
}

// prefetchLong asks for all the sectors of a long entry, which then arrive while the series before it is evaluated.
func (b *leasedBlock) prefetchLong(s *sole) {
	const most = 8 << 10 // after which the processor has seen the pattern
	if s.isLong() {
		chunk.Prefetch(b.Sectors(b.data[s.start:min(s.end, s.start+most)]))
	}
}

// locate finds a batch of series in the blocks and the heads whose times are wanted. It leaves out a block
// that has none of them, and for each series the blocks for which it has a table with the reach.
//
// A series is several misses of the processor's cache away, each of which needs the one before. So each
// stage is a loop over the batch, with no branch that waits for a miss, and the misses of a stage overlap.
func (r *Reader) locate(ids []ID, reach chunk.Reach, wanted func(mint, maxt int64) bool) {
	r.blocks, r.firsts, r.slotHeads, r.slots = r.blocks[:0], r.firsts[:0], r.slotHeads[:0], r.slots[:0]
	r.prefetched = r.prefetched[:0]
	if reach != chunk.NoTable {
		r.locateTables(ids, reach)
	}
	evictions := mapped.Evictions()
	for i := range r.cursors {
		c := &r.cursors[i]
		tabled := reach != chunk.NoTable && c.cells >= 0
		if tabled && r.cells[c.cells].untabled == 0 || !wanted(c.minT, c.maxT) {
			continue
		}
		r.firsts = slices.Grow(r.firsts, len(ids))
		firsts := r.firsts[len(r.firsts):][:len(ids)]
		if tabled {
			for j, t := range r.tables[c.cells*len(ids):][:len(ids)] {
				if firsts[j] = -1; t.untabled {
					firsts[j] = int32(c.first(ids[j]))
				}
			}
		} else {
			followed := r.follow(c.ids.Len(), c.ids.At, ids, firsts, func(id ID) int { return c.find(id, &c.finger) })
			if !c.findAll(ids[followed:], firsts[followed:], &c.finger) && (followed == 0 || slices.Max(firsts[:followed]) < 0) {
				continue
			}
		}
		c.Doubt(evictions)
		r.blocks, r.firsts = append(r.blocks, c), r.firsts[:len(r.firsts)+len(ids)]
	}
	for _, h := range r.heads {
		if wanted(h.minT.Load(), h.maxT.Load()) {
			r.numbers = slices.Grow(r.numbers[:0], len(ids))[:len(ids)]
			followed := r.follow(len(h.order), func(i int) ID { return h.order[i] }, ids, r.numbers, h.placeInOrder)
			r.slotHeads, r.slots = append(r.slotHeads, h), h.appendSlots(r.slots, ids, r.numbers[:followed])
		}
	}
	r.located += len(ids)
}

// follow finds the first place of each series in order, which lists the series of a block or a head metric by metric,
// for as long as most are close behind the one before. It fills that much of places, and says how much that is.
// Where it does not meet a series it asks find, which returns its place or -1.
//
// So the scan of a whole metric reads one list from left to right, and no table by id.
func (r *Reader) follow(size int, order func(int) ID, ids []ID, places []int32, find func(ID) int) int {
	const (
		fewest = 128 // a smaller scan would lose more by trying than it could gain
		nearby = 12
	)
	if r.located < fewest || r.scattered {
		return 0
	}
	at, jumps, absent := size, 0, 0
	for i, id := range ids {
		next, end := at, min(at+nearby, size)
		for next < end && order(next) < id {
			next++
		}
		if next == end || order(next) != id {
			if r.scattered = jumps > 1+i/16; r.scattered || absent > 4+i/6 {
				return i
			}
			if next = find(id); next < 0 {
				places[i], absent = -1, absent+1
				continue
			}
			jumps++
		}
		at, places[i] = next, int32(next)
	}
	return len(ids)
}

// A place is an entry of a block that one series of a batch has.
type place struct{ series, entry int32 }

// at returns the data at a place, which only a mapped.Window may read.
func (b *leasedBlock) at(p place) []byte { return b.unchecked(int(p.entry), int(p.entry)) }

// prefetch asks for what reading [mint, maxt] needs of a few places.
func (b *leasedBlock) prefetch(places []place, mint, maxt int64) {
	if len(places) == 0 {
		return
	}
	if first, last := int(places[0].entry), int(places[len(places)-1].entry); first <= last && last-first < 2*len(places) {
		if data := b.unchecked(first, last); len(data) <= len(places)*chunk.PrefetchedWhole {
			chunk.Prefetch(data)
			return
		}
	}
	for _, p := range places {
		var c chunk.Chunk
		c.MinT, c.MaxT = b.entries.At(int(p.entry)).times(b.day)
		c.Data = b.at(p)
		c.Prefetch(mint, maxt)
	}
}

// placesIn takes the first entry of each series, and returns the entries that overlap [mint, maxt].
// The list is valid until the next call.
func (r *Reader) placesIn(b *leasedBlock, firsts []int32, mint, maxt int64) []place {
	places := r.places[:0]
	for i, first := range firsts {
		for at := int(first); at >= 0; at = b.nextEntry(at) {
			if from, to := b.entries.At(at).times(b.day); from <= maxt && mint <= to {
				places = append(places, place{int32(i), int32(at)})
			}
		}
	}
	r.places = places
	return places
}

// want has the pages of some places read ahead.
func (r *Reader) want(b *leasedBlock, places []place) {
	for rest := places; len(rest) > 0; {
		n := 1 // entries in a row; a metric's are all one row
		for n < len(rest) && rest[n].entry == rest[n-1].entry+1 {
			n++
		}
		r.ahead.Want(b.File, b.unchecked(int(rest[0].entry), int(rest[n-1].entry)))
		rest = rest[n:]
	}
}
