package samples

import (
	"math"
	"slices"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// A block keeps tables of cells (chunk.Cells) for its long chunks of counters, apart from the chunks.
// A query that they suit reads them in place of those, and leaves the chunks' pages on the disk.
// Whoever writes a chunk derives its tables, so they cannot fall behind it.

const tableBytes = int(unsafe.Sizeof(chunk.Cells{}))

// needsCells reports whether a chunk should have tables. A short one is read as quickly without.
// But tables are used only up to the first chunk that has none, and a series may begin late in a day.
func needsCells(mint, maxt int64) bool {
	return maxt-mint >= hourMillis || maxt-floorTo(maxt, dayMillis) >= dayMillis-chunk.CellMillis
}

// A cellEntry has where an entry's tables end, above their reach. So a reader knows which pages it
// will need before it has any.
type cellEntry uint64

func newCellEntry(end int, reach uint16) cellEntry { return cellEntry(end)<<16 | cellEntry(reach) }

// uncheckedCells returns the tables of an entry, whose data only a mapped.Window may read.
func (b *leasedBlock) uncheckedCells(at int) (t chunk.Tables) {
	if b.cellEntries.Len() == 0 {
		return t
	}
	var before cellEntry
	if at > 0 {
		before = b.cellEntries.At(at - 1)
	}
	return chunk.Tables{Data: b.cells[before>>16 : b.cellEntries.At(at)>>16], Reach: uint16(b.cellEntries.At(at))}
}

// A tabling says which of a series' next entries are read as tables.
type tabling struct {
	open         bool // all so far have been
	lead         int64
	after, until int64 // an entry must lie between these
}

// ReadCells is Read for windows of whole cells and a lead. It puts as many of the series' first chunks
// as it can into Tables, and not into Series. If there are Histograms, there are no Tables.
// The first tables may have samples that are before Floor, and are hidden.
func (r *Reader) ReadCells(id ID, lead int64) error {
	t := tabling{open: true, lead: lead, after: math.MinInt64, until: math.MaxInt64}
	for {
		r.tabling = t
		if err := r.read(id); err != nil || len(r.Tables) == 0 {
			return err
		}
		if r.Histograms {
			return r.Read(id)
		}
		restBegins, _, ok := r.Bounds()
		if !ok || restBegins > r.tabling.after {
			return nil
		}
		t.until = restBegins // samples came out of order, and no compaction has merged them yet
	}
}

// ReadThrough is Read for the part of the window that is not after maxt.
func (r *Reader) ReadThrough(id ID, maxt int64) error {
	defer func(whole int64) { r.MaxT = whole }(r.MaxT)
	r.MaxT = min(r.MaxT, maxt)
	return r.Read(id)
}

// readTables takes an entry's tables in place of its data, or else closes the tabling.
func (r *Reader) readTables(b *cursor, at int, mint, maxt int64) (taken bool, err error) {
	t, tables := &r.tabling, b.uncheckedCells(at)
	if t.open = tables.Suit(t.lead) && t.after < mint && maxt < t.until; !t.open {
		return false, nil
	}
	if tables.Data, err = r.verified(b, &b.tables, tables.Data); err != nil {
		return false, err
	}
	t.after, r.Tables = maxt, tables.Open(r.Tables, mint)
	return true, nil
}

// PrefetchCells is Prefetch for ReadCells.
func (r *Reader) PrefetchCells(ids []ID, lead int64) {
	r.untabled = slices.Grow(r.untabled[:0], len(ids))[:len(ids)]
	clear(r.untabled)
	r.prefetch(ids, func(b *leasedBlock, places []place) {
		hides := r.MinT == r.Floor && b.minT < r.Floor // and so the first windows are read from the chunks
		var row []byte                                 // tables that lie end to end, as a metric's do
		for i, p := range places {
			switch tables := b.uncheckedCells(int(p.entry)); {
			case r.untabled[p.series] || !tables.Suit(lead):
				r.untabled[p.series] = true
			case cap(row)-len(row) == cap(tables.Data): // all have room to the end of the section
				row = row[:len(row)+len(tables.Data)]
			default:
				r.wantTables(b, row)
				row = tables.Data
			}
			if r.untabled[p.series] || hides {
				r.want(b, places[i:i+1])
				b.prefetch(places[i:i+1], r.MinT, r.MaxT)
			}
		}
		r.wantTables(b, row)
	})
}

func (r *Reader) wantTables(b *leasedBlock, data []byte) {
	if len(data) > 0 {
		r.ahead.Want(b.File, data)
		chunk.Prefetch(data)
	}
}
