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
	r.prefetchSlots()
	r.soles = slices.Grow(r.soles[:0], len(r.firsts))[:len(r.firsts)]
	for i, b := range r.blocks {
		r.prefetchBlock(&b.leasedBlock, r.firsts[i*len(ids):][:len(ids)], r.soles[i*len(ids):][:len(ids)])
	}
	r.ahead.Wait()
	if reach != chunk.NoTable {
		r.prefetchTables(0)
	}
	for i, b := range r.blocks {
		if s := &r.soles[i*len(ids)]; s.apart {
			b.prefetchSole(s)
		}
	}
	for i, h := range r.slotHeads {
		r.lines = h.fetchColumns(r.slots[i*len(ids):][:len(ids)], r.lines)
	}
	r.written(ids)
	r.prefetched, r.prefetchedRead, r.prefetchedReach = append(r.prefetched, ids...), 0, reach
}

func (r *Reader) prefetchSlots() {
	lines := r.lines[:0]
	for _, s := range r.slots {
		lines = append(lines, addressOf(s))
	}
	prefetchLines(lines)
	r.lines = lines
}

// slotOf is h.slot, but for the series of a prefetched batch that is being read it needs no look-up. It may return an empty slot.
func (r *Reader) slotOf(h *head, id ID) *slot {
	if nth := r.prefetchedRead - 1; uint(nth) < uint(len(r.prefetched)) && r.prefetched[nth] == id {
		if i := slices.Index(r.slotHeads, h); i >= 0 && r.slots[i*len(r.prefetched)+nth] != nil {
			return r.slots[i*len(r.prefetched)+nth]
		}
	}
	return h.slot(id)
}

// A sole is the entry of a series that has only one in a block, as nearly all have. With it, the series is
// read without verifying the lines of the block's tables again. The zero value stands for any other series.
type sole struct {
	entry
	start uint64 // of its data
	// apart says that its sectors are fetched while the series before it is evaluated. It is long, so
	// that a batch of such would overflow the processor's cache, or it does not follow that series.
	apart bool
}

// prefetchBlock takes the first entry of each series, and fills soles.
func (r *Reader) prefetchBlock(b *leasedBlock, firsts []int32, soles []sole) {
	var start, end uint64 // of the last few, which lie side by side
	for i, first := range firsts {
		s := &soles[i]
		*s = sole{}
		if first < 0 {
			continue
		}
		if b.nextEntry(int(first)) >= 0 {
			places := r.placesIn(b, firsts[i:i+1], r.MinT, r.MaxT)
			r.want(b, places)
			b.prefetch(places[:min(len(places), 2)])
			continue
		}
		s.start, s.entry = b.startOf(int(first)), b.entries.At(int(first))
		if mint, maxt := s.times(b.day); maxt < r.MinT || r.MaxT < mint {
			continue
		}
		if s.apart = s.start != end; s.apart {
			r.ahead.WantSectors(b.File, b.data[start:end])
			start = s.start
		}
		if end = s.end; s.end-s.start > chunk.PrefetchedWhole {
			s.apart = true
		} else {
			chunk.Prefetch(b.data[s.start:s.end])
		}
	}
	r.ahead.WantSectors(b.File, b.data[start:end])
}

func (b *leasedBlock) prefetchSole(s *sole) { b.prefetchSectors(b.data[s.start:s.end]) }

// prefetchSectors asks for all that a verified copy of some data will read.
func (b *leasedBlock) prefetchSectors(data []byte) {
	const most = 8 << 10 // after which the processor has seen the pattern
	sectors, sums := b.Sectors(data[:min(len(data), most)])
	chunk.Prefetch(sums)
	chunk.Prefetch(sectors)
}

// locate finds a batch of series in the blocks and the heads whose times are wanted. It leaves out a block
// that has none of them, and for each series the blocks for which it has a table with the reach.
//
// A series is several misses of the processor's cache away, each of which needs the one before. So each
// stage is a loop over the batch, with no branch that waits for a miss, and the misses of a stage overlap. So do its reads of the disk.
func (r *Reader) locate(ids []ID, reach chunk.Reach, wanted func(mint, maxt int64) bool) {
	r.blocks, r.firsts, r.slotHeads, r.slots = r.blocks[:0], r.firsts[:0], r.slotHeads[:0], r.slots[:0]
	r.prefetched = r.prefetched[:0]
	r.prefetchNewest(ids)
	evictions := mapped.Evictions()
	if reach != chunk.NoTable {
		r.locateTables(ids, reach, evictions)
	}
	for i := range r.cursors {
		c := &r.cursors[i]
		tabled := reach != chunk.NoTable && c.cells >= 0
		if tabled && len(r.cells[c.cells].untabled) == 0 || !wanted(c.minT, c.maxT) {
			continue
		}
		c.Doubt(evictions)
		r.firsts = slices.Grow(r.firsts, len(ids))
		if firsts := r.firsts[len(r.firsts):][:len(ids)]; tabled && r.findUntabled(c, ids, firsts) || !tabled && r.beginToFind(c, ids, firsts) {
			r.blocks, r.firsts = append(r.blocks, c), r.firsts[:len(r.firsts)+len(ids)]
		}
	}
	r.ahead.Wait()
	kept := 0
	for i, c := range r.blocks {
		firsts := r.firsts[i*len(ids):][:len(ids)]
		if c.rankAll(ids[c.followed:], firsts[c.followed:], &c.finger) {
			prefetchItems(&r.ahead, &c.firsts, firsts[c.followed:])
		} else if !slices.ContainsFunc(firsts[:c.followed], func(first int32) bool { return first >= 0 }) {
			continue
		}
		copy(r.firsts[kept*len(ids):], firsts)
		r.blocks[kept] = c
		kept++
	}
	r.blocks, r.firsts = r.blocks[:kept], r.firsts[:kept*len(ids)]
	r.ahead.Wait()
	for i, c := range r.blocks {
		ranks := r.firsts[i*len(ids):][c.followed:len(ids)]
		for j, rank := range ranks {
			if rank >= 0 {
				ranks[j] = int32(c.firsts.At(int(rank)))
			}
		}
		c.entries.Want(&r.ahead, r.firsts[i*len(ids):][:c.followed])
		prefetchItems(&r.ahead, &c.entries, ranks)
		prefetchItems(&r.ahead, &c.ids, ranks)
	}
	for _, h := range r.heads {
		if wanted(h.minT.Load(), h.maxT.Load()) {
			r.numbers = slices.Grow(r.numbers[:0], len(ids))[:len(ids)]
			followed := r.follow(len(h.order), func(i int) ID { return h.order[i] }, ids, r.numbers, h.placeInOrder)
			r.lines = h.prefetchNumbers(ids[followed:], r.lines)
			r.slotHeads, r.slots = append(r.slotHeads, h), h.appendSlots(r.slots, ids, r.numbers[:followed])
		}
	}
	r.ahead.Wait()
	r.located += len(ids)
}

// findUntabled sets the first entry of each series that a block's cell file has no table for, and reports whether there is any.
func (r *Reader) findUntabled(c *cursor, ids []ID, firsts []int32) (found bool) {
	for _, u := range r.cells[c.cells].untabled {
		if !c.overlaps(u.from, u.to) {
			continue
		}
		for j := 0; !found && j < len(firsts); j++ {
			firsts[j] = -1
		}
		firsts[u.series], found = int32(c.first(ids[u.series])), true
	}
	c.followed = len(ids)
	return found
}

// beginToFind sets the first entries of the series that can be followed, and the pages of the rest. It reports whether the block may have any.
func (r *Reader) beginToFind(c *cursor, ids []ID, firsts []int32) bool {
	c.followed = r.follow(c.ids.Len(), c.ids.At, ids, firsts, func(id ID) int { return c.find(id, &c.finger) })
	if !c.placeAll(ids[c.followed:], firsts[c.followed:], &c.finger) {
		return c.followed > 0
	}
	prefetchItems(&r.ahead, &c.pages, firsts[c.followed:])
	return true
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

// A place is the data of an entry of a block that one series of a batch has. With it, the block's tables need not be verified again.
type place struct {
	start, end uint64
	series     int32
	histograms bool
}

// at returns the data at a place, which only a mapped.Window may read.
func (b *leasedBlock) at(p place) []byte { return b.data[p.start:p.end] }

// prefetch asks for a few places.
func (b *leasedBlock) prefetch(places []place) {
	if len(places) > 0 && areClose(places) {
		chunk.Prefetch(b.data[places[0].start:places[len(places)-1].end])
		return
	}
	for _, p := range places {
		b.prefetchSectors(b.at(p))
	}
}

// areClose reports whether some places are short, and lie nearly side by side.
func areClose(places []place) bool {
	first, last := places[0], places[len(places)-1]
	return first.start < last.end && last.end-first.start <= uint64(len(places))*min(3*(first.end-first.start), chunk.PrefetchedWhole)
}

// placesIn takes the first entry of each series, and returns the entries that overlap [mint, maxt].
// The list is valid until the next call.
func (r *Reader) placesIn(b *leasedBlock, firsts []int32, mint, maxt int64) []place {
	places := r.places[:0]
	for i, first := range firsts {
		for at := int(first); at >= 0; at = b.nextEntry(at) {
			start, e := b.startOf(at), b.entries.At(at)
			if from, to := e.times(b.day); from <= maxt && mint <= to {
				places = append(places, place{start, e.end, int32(i), e.maxT&histogramRun != 0})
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
		for n < len(rest) && rest[n].start == rest[n-1].end {
			n++
		}
		r.ahead.WantSectors(b.File, b.data[rest[0].start:rest[n-1].end])
		rest = rest[n:]
	}
}
