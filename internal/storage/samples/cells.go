package samples

import (
	"runtime/debug"
	"slices"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// A cellCursor is a Reader's place in a cell file.
type cellCursor struct {
	leasedCells
	finger finger
	first  *cursor // of the blocks that it stands for, which are the file's last ones

	// These are of the located batch.
	from, to int              // in Reader.tables
	untabled []untabledSeries // which must be read from the file's blocks
	ranks    []int32          // or nil if the file has none of it
}

// A locatedTable is what a cell file has of one series of a batch.
type locatedTable struct {
	cellEntry
	series, file int32 // in the batch, and in Reader.cells
	next         int32 // one more than the place of the series' next table, or 0
}

// An untabledSeries has no table with the reach, and samples in some times.
type untabledSeries struct {
	series int
	timeRange
}

// ReadCells is Read for windows that need a reach. In place of chunks it gives Tables, wherever those serve.
// If there are Histograms, there are no Tables. A table may have samples that are before Floor, and are hidden.
func (r *Reader) ReadCells(id ID, reach chunk.Reach) error {
	if err := r.read(id, reach); err != nil || len(r.Tables) == 0 || !r.Histograms && r.tablesAreApart() {
		return err
	}
	return r.Read(id)
}

// tablesAreApart reports whether the series is as chunk.Series requires. It is unless samples came out of order, and no compaction has merged them yet.
func (r *Reader) tablesAreApart() bool {
	chunks := r.Chunks
	for i := range r.Tables {
		t := &r.Tables[i]
		for len(chunks) > 0 && chunks[0].MaxT < t.MinT {
			chunks = chunks[1:]
		}
		if len(chunks) > 0 && chunks[0].MinT <= t.MaxT || len(r.T) > 0 && r.T[0] <= t.MaxT || i > 0 && r.Tables[i-1].MaxT >= t.MinT {
			return false
		}
	}
	return true
}

// ReadBetween is Read for a part of the window.
func (r *Reader) ReadBetween(id ID, mint, maxt int64) error {
	defer func(from, to int64) { r.MinT, r.MaxT = from, to }(r.MinT, r.MaxT)
	r.MinT, r.MaxT = max(r.MinT, mint), min(r.MaxT, maxt)
	return r.Read(id)
}

// PrefetchCells is Prefetch for ReadCells.
func (r *Reader) PrefetchCells(ids []ID, reach chunk.Reach) {
	defer r.view.Catch(debug.SetPanicOnFault(true), new(error)) // the view remembers it
	if r.merges {
		if ids = r.prefetchMerged(ids, reach); len(ids) == 0 {
			return
		}
	}
	r.prefetch(ids, reach)
}

// addCellCursors has tables stand for those of the reader's blocks that lie within some times, along with all later blocks of their files.
func (r *Reader) addCellCursors(within timeRange) {
	if r.hasCells && r.cellsWithin == within {
		return
	}
	r.cells, r.hasCells = r.cells[:0], false
	for j := range r.cursors {
		r.cursors[j].cells = -1
	}
	for i, f := range r.view.cells {
		if !f.overlaps(r.MinT, r.MaxT) || f.blocks[len(f.blocks)-1].maxT > within.to {
			continue
		}
		var first *cursor
		for j := len(r.cursors) - 1; j >= 0; j-- {
			if c := &r.cursors[j]; c.minT >= within.from && slices.Contains(f.blocks, c.block) {
				first, c.cells = c, len(r.cells)
			}
		}
		if first != nil {
			before := cap(r.cells)
			r.cells = append(r.cells, cellCursor{leasedCells: f.read(r.view.useCells(i)), first: first})
			r.copyBytes += int64(cap(r.cells)-before) * int64(unsafe.Sizeof(cellCursor{}))
		}
	}
	r.hasCells, r.cellsWithin = true, within
}

// locateTables fills r.tables for a batch of series, and asks the disk for them. See locate for its stages.
func (r *Reader) locateTables(ids []ID, reach chunk.Reach, evictions int64) {
	r.numbers = slices.Grow(r.numbers[:0], len(r.cells)*len(ids))
	for i := range r.cells {
		c := &r.cells[i]
		if c.ranks = r.numbers[i*len(ids) : (i+1)*len(ids)]; c.placeAll(ids, c.ranks, &c.finger) {
			c.Doubt(evictions)
			prefetchItems(&r.ahead, &c.pages, c.ranks)
		} else {
			c.ranks = nil
		}
	}
	r.ahead.Wait()
	for i := range r.cells {
		if c := &r.cells[i]; c.ranks != nil && c.rankAll(ids, c.ranks, &c.finger) {
			prefetchItems(&r.ahead, &c.entries, c.ranks)
		} else {
			c.ranks = nil
		}
	}
	r.tables, r.untabled, r.firstTables = r.tables[:0], r.untabled[:0], slices.Grow(r.firstTables[:0], len(ids)+1)[:len(ids)+1]
	clear(r.firstTables)
	r.ahead.Wait()
	for i := len(r.cells) - 1; i >= 0; i-- {
		c, untabled := &r.cells[i], len(r.untabled)
		c.from = len(r.tables)
		if c.ranks != nil {
			r.addTables(i, reach)
		}
		c.to, c.untabled = len(r.tables), r.untabled[untabled:]
	}
}

// addTables puts those of one file before the ones that their series have.
func (r *Reader) addTables(file int, reach chunk.Reach) {
	c := &r.cells[file]
	origin := c.blocks[0].day
	from, to := uint16((max(r.MinT, c.first.day)-origin)/chunk.CellMillis), uint16((min(r.MaxT, origin+cellPeriod)-origin)/chunk.CellMillis)
	var start, end int // of the last few tables, which lie side by side
	for j, rank := range c.ranks {
		if rank < 0 {
			continue
		}
		e := c.entries.At(int(rank))
		switch first := e.first &^ byTerms; {
		case e.last < from || to < first:
		case e.reach < reach || first != e.first && !r.readsTerms:
			r.untabled = append(r.untabled, untabledSeries{j, timeRange{origin + int64(first)*chunk.CellMillis, origin + (int64(e.last)+1)*chunk.CellMillis - 1}})
		case e.size > 0:
			r.tables = append(r.tables, locatedTable{e, int32(j), int32(file), r.firstTables[j]})
			r.firstTables[j] = int32(len(r.tables))
			if int(e.start)*tableUnit != end {
				r.ahead.Want(c.File, c.tables[start:end])
				start = int(e.start) * tableUnit
			}
			end = (int(e.start) + int(e.size)) * tableUnit
		}
	}
	r.ahead.Want(c.File, c.tables[start:end])
}

// makeRoomForTables leaves the copies so far where they are.
func (r *Reader) makeRoomForTables(size int) error {
	if size += chunk.Slack; size <= len(r.tableCopies) {
		return nil
	}
	if err := r.reserve(2 * size); err != nil {
		return err
	}
	r.copyBytes += int64(2*size - len(r.tableCopies))
	r.tableCopies = make([]byte, 2*size)
	return nil
}

// addTableEnds adds a file's tables of the located batch.
func (r *Reader) addTableEnds(c *cellCursor, e *chunk.Ends) error {
	const ahead = 2
	tables := r.tables[c.from:c.to]
	for i := -ahead; i < len(tables); i++ {
		if i+ahead < len(tables) {
			chunk.Prefetch(c.unchecked(tables[i+ahead].cellEntry))
		}
		if i < 0 {
			continue
		}
		data := c.unchecked(tables[i].cellEntry)
		if c.use.Lacks(data, true) {
			continue
		}
		if err := r.makeRoomForTables(len(data)); err != nil {
			return err
		}
		e.AddTable(int(tables[i].series), c.use.CopySummed(r.tableCopies, data, tables[i].sum), c.first.day)
	}
	return nil
}

// readTables copies those of a series, given its place in the prefetched batch.
func (r *Reader) readTables(nth int) error {
	used := 0
	for at := r.firstTables[nth]; at > 0; {
		t := &r.tables[at-1]
		c := &r.cells[t.file]
		data := c.unchecked(t.cellEntry)
		if c.use.Lacks(data, true) {
			at = t.next
			continue
		}
		if used+len(data)+chunk.Slack > len(r.tableCopies) {
			if err := r.makeRoomForTables(used + len(data)); err != nil {
				return err
			}
		}
		if data = c.use.CopySummed(r.tableCopies[used:], data, t.sum); t.first&byTerms != 0 {
			r.Tables = tableList(data).appendTo(r.Tables)
		} else {
			r.Tables = append(r.Tables, chunk.Chunk{})
			r.Tables[len(r.Tables)-1].SetTable(data)
		}
		at, used = t.next, used+len(data)
	}
	r.prefetchTables(nth + 1)
	return nil
}

// prefetchTables asks for those of a series, which then arrive while the one before it is evaluated.
func (r *Reader) prefetchTables(nth int) {
	for at := r.firstTables[nth]; at > 0; {
		t := &r.tables[at-1]
		chunk.Prefetch(r.cells[t.file].unchecked(t.cellEntry))
		at = t.next
	}
}
