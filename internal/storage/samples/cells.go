package samples

import (
	"runtime/debug"
	"slices"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A cellCursor is a Reader's place in a cell file.
type cellCursor struct {
	leasedCells
	finger   finger
	first    *cursor // of the blocks that it stands for, which are the file's last ones
	untabled int     // series of the located batch that must be read from the file's blocks
}

// A located table is what a cell file has of one series of a batch. If the series is untabled, its blocks are read instead.
type locatedTable struct {
	data     []byte // unverified; empty if there is none to read
	sum      uint32
	untabled bool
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
	for i, t := range r.Tables {
		for len(chunks) > 0 && chunks[0].MaxT < t.MinT {
			chunks = chunks[1:]
		}
		if len(chunks) > 0 && chunks[0].MinT <= t.MaxT || len(r.T) > 0 && r.T[0] <= t.MaxT || i > 0 && r.Tables[i-1].MaxT >= t.MinT {
			return false
		}
	}
	return true
}

// ReadThrough is Read for the part of the window that is not after maxt.
func (r *Reader) ReadThrough(id ID, maxt int64) error {
	defer func(whole int64) { r.MaxT = whole }(r.MaxT)
	r.MaxT = min(r.MaxT, maxt)
	return r.Read(id)
}

// PrefetchCells is Prefetch for ReadCells.
func (r *Reader) PrefetchCells(ids []ID, reach chunk.Reach) {
	defer r.view.Catch(debug.SetPanicOnFault(true), new(error)) // the view remembers it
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

// locateTables fills r.tables for a batch of series, and asks the disk for them.
func (r *Reader) locateTables(ids []ID, reach chunk.Reach) {
	r.tables = slices.Grow(r.tables[:0], len(r.cells)*len(ids))[:len(r.cells)*len(ids)]
	clear(r.tables)
	r.numbers = slices.Grow(r.numbers[:0], len(r.tables))[:len(r.tables)]
	for i := range r.cells {
		r.cells[i].rankAll(ids, r.numbers[i*len(ids):])
	}
	evictions := mapped.Evictions()
	for i := range r.cells {
		c, tables := &r.cells[i], r.tables[i*len(ids):][:len(ids)]
		c.Doubt(evictions)
		c.untabled = 0
		origin := c.blocks[0].day
		from, to := uint16((max(r.MinT, c.first.day)-origin)/chunk.CellMillis), uint16((min(r.MaxT, origin+cellPeriod)-origin)/chunk.CellMillis)
		for j, rank := range r.numbers[i*len(ids):][:len(ids)] {
			if rank < 0 {
				continue
			}
			switch e, t := c.entries.At(int(rank)), &tables[j]; {
			case e.last < from || to < e.first:
			case e.reach < reach:
				t.untabled = true
				c.untabled++
			default:
				t.data, t.sum = c.unchecked(e), e.sum
				r.ahead.Want(c.File, t.data)
			}
		}
	}
}

// rankAll finds the ranks of some series, and has the processor fetch their entries.
func (c *cellCursor) rankAll(ids []ID, ranks []int32) {
	const perLine = int32(64 / unsafe.Sizeof(cellEntry{}))
	line := int32(-1)
	for i, id := range ids {
		if ranks[i] = c.rank(id, &c.finger); ranks[i] >= 0 && ranks[i]/perLine != line {
			line = ranks[i] / perLine
			entry, sum := c.entries.Unchecked(int(ranks[i]))
			chunk.Prefetch(entry)
			chunk.Prefetch(sum)
		}
	}
}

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
func (r *Reader) addTableEnds(c *cellCursor, tables []locatedTable, e *chunk.Ends) error {
	const ahead = 2
	for i := -ahead; i < len(tables); i++ {
		if i+ahead < len(tables) && len(tables[i+ahead].data) > 0 {
			chunk.Prefetch(tables[i+ahead].data)
		}
		if i < 0 || len(tables[i].data) == 0 {
			continue
		}
		if err := r.makeRoomForTables(len(tables[i].data)); err != nil {
			return err
		}
		e.AddTable(i, c.use.CopySummed(r.tableCopies, tables[i].data, tables[i].sum), c.first.day)
	}
	return nil
}

// readTables copies those of a series, given its place in the prefetched batch.
func (r *Reader) readTables(nth int) error {
	n, size := len(r.prefetched), 0
	for i := nth; i < len(r.tables); i += n {
		size += len(r.tables[i].data)
	}
	if err := r.makeRoomForTables(size); err != nil {
		return err
	}
	room := r.tableCopies
	for i := range r.cells {
		if t := &r.tables[i*n+nth]; len(t.data) > 0 {
			r.Tables = append(r.Tables, chunk.TableOf(r.cells[i].use.CopySummed(room, t.data, t.sum)))
			room = room[len(t.data):]
		}
	}
	for i := nth + 1; i < len(r.tables) && nth+1 < n; i += n {
		if next := r.tables[i].data; len(next) > 0 {
			chunk.Prefetch(next)
		}
	}
	return nil
}
