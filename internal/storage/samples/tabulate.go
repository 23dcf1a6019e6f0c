package samples

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// cellPeriod is the most that one cell file covers, from a multiple of it on. A reader pays for
// each table, but also verifies all of one, of which a longer period would leave more unused.
const cellPeriod = 4 * dayMillis

// worthTables reports whether samples over so long should have tables. Shorter chunks are read as quickly without.
func worthTables(mint, maxt int64) bool {
	const farthest = 1 << 62
	return -farthest < mint && mint < maxt && maxt < farthest && maxt-mint >= hourMillis
}

// worthCells reports whether a block should have a cell file. One late sender makes even a flush span hours.
func (b *block) worthCells() bool {
	const seriesSamples = 48
	return worthTables(b.minT, b.maxT) && b.samples >= seriesSamples*int64(b.series)
}

// pickCells returns blocks that should have one cell file and lack it, the newest first, or nil.
//
// A day that is one block, and has had no write since flush number quiet, is settled. Consecutive settled days of one
// period share a file, which is made again as each one joins. Any other block that is long enough has its own. So do the days
// of a period that is being deleted, from before floor, which would lose a shared one each day.
func (l *layout) pickCells(quiet int, floor int64) []*block {
	settled := func(i int) bool {
		b := l.blocks[i]
		if f := l.cellsOf(b); f != nil && len(f.blocks) > 1 { // a few late samples beside it do not undo that
			return true
		}
		alone := (i == 0 || l.blocks[i-1].day != b.day) && (i+1 == len(l.blocks) || l.blocks[i+1].day != b.day)
		return alone && b.flush <= quiet && floorTo(b.day, cellPeriod) >= floor
	}
	var groups [][]*block
	open := -1 // the last group of settled days
	for i, b := range l.blocks {
		switch {
		case !b.worthCells() || b.IsStub():
		case !settled(i):
			groups = append(groups, []*block{b})
		case open >= 0 && b.day%cellPeriod != 0 && groups[open][len(groups[open])-1].day == b.day-dayMillis:
			groups[open] = append(groups[open], b)
		default:
			groups, open = append(groups, []*block{b}), len(groups)
		}
	}
	for _, group := range slices.Backward(groups) {
		if f := l.cellsOf(group[0]); f == nil || len(f.blocks) < len(group) {
			return group
		}
	}
	return nil
}

// tabulate makes one cell file that is lacking, or reports that none is.
func (db *DB) tabulate(ctx context.Context) (done bool, err error) {
	v := db.View() // which is not kept: see compact
	held := layout{contents: v.contents, spans: v.spans, segments: v.segments, blocks: v.pickCells(int(db.flushes.Load())-db.quietFlushes, v.deleted)}
	next, turns := v.next, v.turns
	held.each(resource.Retain)
	defer held.each(resource.Release)
	if v.Close(); len(held.blocks) == 0 {
		return true, nil
	}
	start, files := time.Now(), new(draft)
	defer files.close()
	f, err := writeCells(ctx, db.dir, held, next, turns, &db.mergePacer, files)
	if err == nil {
		err = db.replace(files, func(l *layout) (found bool) { return l.addCells(f) })
	}
	db.options.Metrics.observe("compaction", start, err)
	db.report(held.contents, err)
	return false, err
}

// tabulateUnwritten is tabulate for a folder that may never be flushed, such as one of version 1, which has no
// cell files. It reports that there is no more to do, or that the rest is left until a flush.
func (db *DB) tabulateUnwritten(ctx context.Context) bool {
	done, err := db.tabulate(ctx)
	if err != nil && ctx.Err() == nil {
		db.options.Logger.Warn("cannot make tables of cells", "dir", db.dir, "err", err)
	}
	return done || err != nil
}

// addCells puts f in place of the files that have any of its blocks, and reports whether l still has all of those.
func (l *layout) addCells(f *cellFile) bool {
	l.cells = append(slices.DeleteFunc(slices.Clone(l.cells), func(other *cellFile) bool {
		return slices.ContainsFunc(other.blocks, func(b *block) bool { return slices.Contains(f.blocks, b) })
	}), f)
	slices.SortStableFunc(l.cells, func(a, b *cellFile) int {
		if order := cmp.Compare(a.blocks[0].day, b.blocks[0].day); order != 0 {
			return order
		}
		return slices.Index(l.blocks, a.blocks[0]) - slices.Index(l.blocks, b.blocks[0])
	})
	return slices.Contains(l.standing(), f)
}

// writeCells derives the cell file of a layout's blocks. Their series are below next, and have their names in its segments. The caller
// keeps all these open. If there are turns, the layout also has spans.
func writeCells(ctx context.Context, dir string, of layout, next ID, turns *Turns, pace *pacer, files *draft) (f *cellFile, err error) {
	defer catchAnyPanic(&err)
	err = mapped.WithScratch(dir, func(scratch *mapped.Scratch) error {
		var lease mapped.Lease
		defer lease.Close()
		var leased []*leasedBlock
		for _, b := range of.blocks {
			leased = append(leased, b.read(&lease))
		}
		w := newCellWriter(files.newPath(dir, cellsSuffix), leased, scratch)
		read := readSegments(of.segments, &lease)
		if w.sourceOf = indexOf(read).Label(pairs.StoredLabel); turns != nil {
			w.merger = &tableMerger{copyReader: newCopyReader(of, next, turns), file: timesOfBlocks(of.blocks)}
			defer w.merger.close()
		}
		defer func() {
			if f == nil {
				w.Abort()
			}
		}()
		const fetchSeries = 128 // which the disk is asked for together
		var batch []ID
		for id := range pace.over(inBlockOrder(read, seriesIn(leased, nil, math.MinInt64, math.MaxInt64, next), turns, timesOfBlocks(of.blocks))) {
			if batch = append(batch, id); len(batch) < fetchSeries {
				continue
			}
			if err := cmp.Or(ctx.Err(), w.add(batch)); err != nil {
				return err
			}
			batch = batch[:0]
		}
		if err := w.add(batch); err != nil {
			return err
		}
		f, err = w.finish(files)
		return err
	})
	return f, err
}

// A cellWriter has a cell file under way.
type cellWriter struct {
	*mapped.Writer
	blocks  []*block
	reader  Reader
	encoder chunk.TableEncoder
	table   []byte
	samples int // that encode has read for it
	list    tableList
	// A copy's table also lists where it is even: see stretches.go.
	sourceOf func(ID) string
	evenness chunk.Evenness
	merger   *tableMerger // nil without turns

	scratch *mapped.Scratch // holds ids, entries and the directory
	ids     []ID
	entries []cellEntry
	seed    maphash.Seed
	sum     uint64 // of the hashes of all ids with their entries
}

func newCellWriter(path string, blocks []*leasedBlock, scratch *mapped.Scratch) *cellWriter {
	w := &cellWriter{Writer: mapped.Create(path, cellsFormat), scratch: scratch, seed: maphash.MakeSeed(), sourceOf: func(ID) string { return "" }}
	for _, b := range blocks {
		w.blocks = append(w.blocks, b.block)
	}
	w.reader.reset(blocks, nil, math.MinInt64, math.MaxInt64)
	return w
}

func (w *cellWriter) hash(id ID, e cellEntry) uint64 {
	return maphash.Comparable(w.seed, struct {
		ID
		cellEntry
	}{id, e})
}

// add writes the tables of the next series.
func (w *cellWriter) add(ids []ID) error {
	w.reader.Prefetch(ids)
	for _, id := range ids {
		mint, maxt, floats := w.reader.spanInBlocks(id)
		origin := w.blocks[0].day
		e := cellEntry{first: uint16((mint - origin) / chunk.CellMillis), last: uint16((maxt - origin) / chunk.CellMillis)}
		if start := w.Append(nil) / tableUnit; floats && worthTables(mint, maxt) && start <= math.MaxUint32 {
			if err := w.encodeAll(id, timeRange{mint, maxt}, &e); err != nil {
				return err
			}
			w.table = append(w.table, make([]byte, -len(w.table)&(tableUnit-1))...)
			e.start, e.size, e.sum = uint32(start), uint16(len(w.table)/tableUnit), mapped.Sum(w.table)
			w.Append(w.table)
		}
		w.ids, w.entries = mapped.Append(w.scratch, w.ids, id), mapped.Append(w.scratch, w.entries, e)
		w.sum += w.hash(id, e)
	}
	return w.Err()
}

// encodeAll sets w.table, and what the entry says of it, for a series that lives in some times.
func (w *cellWriter) encodeAll(id ID, life timeRange, e *cellEntry) (err error) {
	source, terms := pairs.ParseSource(w.sourceOf(id)), []timeRange{life}
	if w.merger != nil && source.Sender != "" {
		terms = w.merger.tabledTimes(id, source, life)
	}
	if len(terms) == 1 && terms[0] == life {
		w.encoder.Expect(life.to)
		e.reach, err = w.encode(id, source, true)
		return err
	}
	e.first |= byTerms
	e.reach, err = w.encodeTerms(id, source, terms)
	return err
}

// encode sets w.table to that of the reader's window. One of a copy's tables may carry the merged one.
func (w *cellWriter) encode(id ID, source pairs.Source, mayCarry bool) (reach chunk.Reach, err error) {
	isCopy := source.Sender != ""
	w.evenness.Reset(math.MinInt64, math.MaxInt64)
	w.samples = 0
	err = w.reader.decodeInSlices(id, func(chunk.Chunk) {
		w.samples += len(w.reader.T)
		if w.encoder.Add(w.reader.T, w.reader.V); isCopy {
			w.evenness.AddSamples(w.reader.T, w.reader.V)
		}
	})
	if w.table, reach = w.encoder.Finish(w.table[:0]); !isCopy || reach == chunk.NoTable || err != nil {
		return reach, err
	}
	var carried []byte
	if w.merger != nil && mayCarry {
		carried, err = w.merger.merge(id, source, w.evenness.Found)
	}
	w.table = chunk.AppendEvens(w.table, &w.evenness, carried)
	return reach, err
}

// spanInBlocks returns the first and the last time of a series that r's blocks have, and whether those are all floats.
func (r *Reader) spanInBlocks(id ID) (mint, maxt int64, floats bool) {
	mint, maxt, floats = math.MaxInt64, math.MinInt64, true
	for i := range r.cursors {
		c := &r.cursors[i]
		for at := c.first(id); at >= 0; at = c.nextEntry(at) {
			e := c.entries.At(at)
			first, last := e.times(c.day)
			mint, maxt, floats = min(mint, first), max(maxt, last), floats && e.maxT&histogramRun == 0
		}
	}
	return mint, maxt, floats
}

// finish completes the file and hands it to files.
func (w *cellWriter) finish(files *draft) (*cellFile, error) {
	bases, pages, places := newDirectory(w.scratch, w.ids, nil)
	ranked := mapped.Make[cellEntry](w.scratch, len(places))
	for rank, place := range places {
		ranked[rank] = w.entries[place]
	}
	var sources wire.Encoder
	sources.Count(len(w.blocks))
	for _, b := range w.blocks {
		sources.String(filepath.Base(b.Path()))
	}
	w.EndSection(nil)
	lists := [...][]byte{mapped.Cast[byte](ranked), mapped.Cast[byte](bases), mapped.Cast[byte](pages)}
	for _, list := range lists {
		w.EndSection(list)
	}
	w.EndSection(sources.B)
	for _, list := range lists {
		w.AppendLineSums(list)
	}
	w.EndSection(nil)
	if err := w.Finish(); err != nil {
		return nil, err
	}
	f, err := openCellFile(w.Path(), w.blocks)
	if err != nil {
		return nil, err
	}
	files.open = append(files.open, f.File)
	if w.scratch.OnDisk() && w.check(f) != nil {
		return nil, mapped.ErrMisread
	}
	return f, nil
}

// check fails unless the finished file leads from each series to its entry, all of which have come through scratch.
func (w *cellWriter) check(f *cellFile) (err error) {
	defer catchAnyPanic(&err)
	var lease mapped.Lease
	defer lease.Close()
	var sum uint64
	var at finger
	l := f.read(lease.Use(f.File))
	for i := range l.pages.Len() {
		for id := range members(l.bases.At(i), l.pages.At(i).word) {
			sum += w.hash(id, l.entries.At(int(l.rank(id, &at))))
		}
	}
	if sum != w.sum {
		return errors.New("the entries differ")
	}
	return nil
}
