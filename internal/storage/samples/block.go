package samples

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/bits"
	"runtime/debug"
	"slices"
	"sort"
	"sync"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/native"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

var blockFormat = fmt.Sprintf("fanout block 9, chunk %d, histograms %d", chunk.Version, native.Version)

const blockSections = 10

const (
	hourMillis = 60 * 60 * 1000
	dayMillis  = 24 * hourMillis
)

// floorTo rounds t down to a multiple of unit, or to the least time if there is none.
func floorTo(t, unit int64) int64 {
	if floor := t - (t%unit+unit)%unit; floor <= t {
		return floor
	}
	return math.MinInt64
}

// A block is an immutable file of samples from one UTC day. The blocks of a
// day may overlap in time, but no two hold the same sample.
//
// The series of one metric lie side by side. A query nearly always names its
// metric, and so reads one stretch of the file, from the disk or from memory.
type block struct {
	*mapped.File
	blockHeader
	series int // in the directory
	base   ID  // the first in the directory
	flush  int // the count of flushes since Open when its newest sample was written

	stretches sync.Map // what stretchesFrom has returned
}

// A leasedBlock is a block as one read sees it. Its tables panic on damage: see mapped.Catch.
// They are for one goroutine, so whoever reads those of a View first copies the struct.
type leasedBlock struct {
	*block
	use   *mapped.Use
	data  []byte // unverified
	cells []byte // likewise: the tables of cells of each entry, end to end
	directory
	entries     mapped.Table[entry]     // a series' are consecutive; its chunks of floats ascend in time, as do its runs of histograms
	ids         mapped.Table[ID]        // beside entries
	cellEntries mapped.Table[cellEntry] // beside entries; empty if no entry has tables
}

func (b *block) read(lease *mapped.Lease) *leasedBlock {
	u, sums := lease.Use(b.File), b.Section(9)
	l := &leasedBlock{block: b, use: u, data: b.Section(0), cells: b.Section(8)}
	l.entries = mapped.TableOf[entry](u, 1, &sums)
	l.firstBase = b.base
	l.bases = mapped.TableOf[ID](u, 2, &sums)
	l.pages = mapped.TableOf[directoryPage](u, 3, &sums)
	l.firsts = mapped.TableOf[uint32](u, 4, &sums)
	l.ids = mapped.TableOf[ID](u, 6, &sums)
	l.cellEntries = mapped.TableOf[cellEntry](u, 7, &sums)
	return l
}

type blockHeader struct {
	day, minT, maxT int64 // day is its first millisecond
	samples         int64
}

type entry struct {
	end        uint64 // in data; it starts where the entry before ends
	minT, maxT uint32 // after day, in the low timeBits; above those, minT has a size class and maxT has an offset in that class, and histogramRun
}

const (
	timeBits     = 27
	histogramRun = 1 << 31

	// A series has so many entries in a block only if it is very dense, or its histograms keep being reset.
	manyEntries = 256

	// A chunk ends at so many floats. So it is small when decoded, however densely its series was written.
	chunkFloats = 1<<15 - 1
	floatBytes  = 16 // decoded, with its time
)

// sizeClass rounds the bytes of a decoded entry up to a power of two. It is kept
// beside the times, so that a reader knows the cost before it touches the data.
func sizeClass(bytes int) uint32 { return uint32(bits.Len(uint(bytes))) << timeBits }

func (e entry) decodedBytes() int64 { return 1 << (e.minT >> timeBits) }

// sizeOffset places those bytes in their class, for estimates: 4 bits with a sign, which count
// sixteenths of a doubling from the middle.
func sizeOffset(bytes int) uint32 {
	middle := float64(bits.Len(uint(bytes))) - 0.5
	offset := min(math.Round(16*(math.Log2(float64(bytes))-middle)), 7)
	return uint32(int32(offset)&15) << timeBits
}

// estimatedBytes is within 5% of the decoded size, of which decodedBytes is only a bound.
func (e entry) estimatedBytes() float64 {
	offset := int32(e.maxT<<1) >> (timeBits + 1)
	return float64(e.decodedBytes()) * math.Exp2(float64(offset)/16-0.5)
}

func (e entry) times(day int64) (mint, maxt int64) {
	return day + int64(e.minT%(1<<timeBits)), day + int64(e.maxT%(1<<timeBits))
}

// nextEntry returns the next entry of the same series as number at, or -1.
func (b *leasedBlock) nextEntry(at int) int {
	if at+1 == b.ids.Len() || b.ids.At(at) != b.ids.At(at+1) {
		return -1
	}
	return at + 1
}

// stretchesFrom cuts a series' entries, from number at on, into stretches of one kind, which therefore
// ascend in time. It returns where each ends. They are few, since kinds change only every few MiB.
func (b *leasedBlock) stretchesFrom(at int) (ends []int) {
	if known, ok := b.stretches.Load(at); ok {
		return known.([]int)
	}
	for i := at; i >= 0; i = b.nextEntry(i) {
		if b.nextEntry(i) < 0 || (b.entries.At(i).maxT^b.entries.At(i+1).maxT)&histogramRun != 0 {
			ends = append(ends, i+1)
		}
	}
	b.stretches.Store(at, ends)
	return ends
}

func (h *blockHeader) overlaps(mint, maxt int64) bool { return max(h.minT, mint) <= min(h.maxT, maxt) }

// openBlock verifies the tables, so that damage to them is found before they are needed. The block is then idle.
func openBlock(path string) (_ *block, err error) {
	f, err := mapped.Open(path, blockFormat, blockSections)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			f.Release()
		} else {
			f.Idle()
		}
	}()
	for _, i := range [...]int{1, 2, 3, 4, 5, 6, 7, 9} { // the others are data
		if err := f.VerifySection(i); err != nil {
			return nil, err
		}
	}
	defer mapped.Catch(debug.SetPanicOnFault(true), &err)
	return &block{
		File:        f,
		series:      len(mapped.Cast[uint32](f.Section(4))),
		base:        mapped.Load(f, &mapped.Cast[ID](f.Section(2))[0]),
		blockHeader: mapped.Load(f, &mapped.Cast[blockHeader](f.Section(5))[0]),
	}, nil
}

// unchecked returns the data of the entries from first to last, which only a mapped.Window may read.
func (b *leasedBlock) unchecked(first, last int) []byte {
	var start uint64
	if first > 0 {
		start = b.entries.At(first - 1).end
	}
	return b.data[start:b.entries.At(last).end]
}

// A blockWriter takes one series after another and writes their samples
// to one new block for each day.
type blockWriter struct {
	dir     string
	days    map[int64]*dayWriter
	tables  *mapped.Scratch // holds each day's ids, entries and directory
	encoded []byte
	cells   chunk.Tables

	encoder      native.Encoder
	histogramDay int64 // of the run that encoder has under way
	cursor       native.Cursor
	histogram    histogram.FloatHistogram
}

type dayWriter struct {
	*mapped.Writer
	blockHeader
	ids         []ID
	entries     []entry
	cellEntries []cellEntry
	cells       mapped.Spool
	sum         tableSum
}

// A tableSum stands for what was added to a block's ids, entries and cellEntries. A change of any one value changes it.
type tableSum uint64

func (s *tableSum) add(id ID, e entry, cells cellEntry) {
	for _, v := range [...]uint64{uint64(id), e.end, uint64(e.minT)<<32 | uint64(e.maxT), uint64(cells)} {
		*s = tableSum(bits.RotateLeft64(uint64(*s)^v, 29) * 0x9e3779b97f4a7c15)
	}
}

func newBlockWriter(dir string, tables *mapped.Scratch) *blockWriter {
	return &blockWriter{dir: dir, days: map[int64]*dayWriter{}, tables: tables}
}

// writeBlocks copies to new blocks what r holds of some series, in their order.
func writeBlocks(ctx context.Context, dir string, r *Reader, ids iter.Seq[ID], files *draft) (blocks []*block, err error) {
	err = mapped.WithScratch(dir, func(scratch *mapped.Scratch) error {
		w := newBlockWriter(dir, scratch)
		defer w.abort()
		for id := range ids {
			if err := cmp.Or(ctx.Err(), r.copyTo(w, id)); err != nil {
				return err
			}
		}
		blocks, err = w.finish(files)
		return err
	})
	return blocks, err
}

// addFloats takes a series' next floats, in time order.
func (w *blockWriter) addFloats(id ID, ts []int64, vs []float64) {
	for len(ts) > 0 {
		n := sameDay(min(len(ts), chunkFloats), func(i int) int64 { return ts[i] })
		w.encoded = chunk.Encode(w.encoded[:0], ts[:n], vs[:n])
		if w.cells.Reset(); needsCells(ts[0], ts[n-1]) {
			w.cells.Encode(ts[:n], vs[:n])
		}
		w.add(id, chunk.Chunk{MinT: ts[0], MaxT: ts[n-1], Data: w.encoded}, w.cells, n, n*floatBytes, 0)
		ts, vs = ts[n:], vs[n:]
	}
}

// sameDay returns how many of n ascending times fall on the day of the first.
func sameDay(n int, at func(int) int64) int {
	day := floorTo(at(0), dayMillis)
	if floorTo(at(n-1), dayMillis) == day {
		return n
	}
	return sort.Search(n, func(i int) bool { return floorTo(at(i), dayMillis) > day })
}

func (w *blockWriter) add(id ID, c chunk.Chunk, cells chunk.Tables, samples, decodedBytes int, kind uint32) {
	day := floorTo(c.MinT, dayMillis)
	d := w.day(blockHeader{day: day, minT: c.MinT, maxT: c.MaxT})
	d.minT, d.maxT, d.samples = min(d.minT, c.MinT), max(d.maxT, c.MaxT), d.samples+int64(samples)
	d.add(w.tables, id, entry{minT: uint32(c.MinT-day) | sizeClass(decodedBytes), maxT: uint32(c.MaxT-day) | sizeOffset(decodedBytes) | kind}, c.Data, cells)
}

// day returns the writer of a header's day. A new one starts with that header.
func (w *blockWriter) day(h blockHeader) *dayWriter {
	d := w.days[h.day]
	if d == nil {
		d = &dayWriter{Writer: mapped.Create(newPath(w.dir, blockSuffix), blockFormat), blockHeader: h, cells: mapped.Spool{Dir: w.dir}}
		w.days[h.day] = d
	}
	return d
}

func (d *dayWriter) add(tables *mapped.Scratch, id ID, e entry, data []byte, cells chunk.Tables) {
	d.ids = mapped.Append(tables, d.ids, id)
	e.end = uint64(d.Append(data))
	d.entries = mapped.Append(tables, d.entries, e)
	var c cellEntry
	if end := d.cells.Append(cells.Data); end > 0 {
		for len(d.cellEntries) < len(d.entries)-1 { // those before the first that has tables
			d.cellEntries = mapped.Append(tables, d.cellEntries, 0)
		}
		c = newCellEntry(end, cells.Reach)
		d.cellEntries = mapped.Append(tables, d.cellEntries, c)
	}
	d.sum.add(id, e, c)
}

// check reports whether the finished block's tables have come through scratch unchanged. The
// directory is made again from the others, which would not be misread in the same way.
// It reads the file in place, since a misread can only make it fail.
func (d *dayWriter) check(finished *block, scratch *mapped.Scratch) error {
	if err := finished.Keep(); err != nil {
		return err
	}
	defer finished.Idle()
	ids, entries, cellEntries := mapped.Cast[ID](finished.Section(6)), mapped.Cast[entry](finished.Section(1)), mapped.Cast[cellEntry](finished.Section(7))
	var sum tableSum
	for i := range ids {
		var c cellEntry
		if len(cellEntries) > 0 {
			c = cellEntries[i]
		}
		sum.add(ids[i], entries[i], c)
	}
	if sum != d.sum {
		return mapped.ErrMisread
	}
	bases, pages, firsts := newDirectory(scratch, ids, entries)
	if !holds(finished.Section(2), bases) || !holds(finished.Section(3), pages) || !holds(finished.Section(4), firsts) {
		return mapped.ErrMisread
	}
	sums := finished.Section(9)
	for _, section := range [...]int{1, 2, 3, 4, 6, 7} {
		if !finished.HasLineSums(finished.Section(section), &sums) {
			return mapped.ErrMisread
		}
	}
	return nil
}

func holds[T comparable](section []byte, items []T) bool {
	return slices.Equal(mapped.Cast[T](section), items)
}

// finish completes the blocks and hands them to files, which on an error must be discarded.
func (w *blockWriter) finish(files *draft) ([]*block, error) {
	defer w.abort()
	var blocks []*block
	for _, day := range slices.Sorted(maps.Keys(w.days)) {
		d := w.days[day]
		d.EndSection(nil)
		d.EndSection(mapped.Cast[byte](d.entries))
		bases, pages, firsts := newDirectory(w.tables, d.ids, d.entries)
		d.EndSection(mapped.Cast[byte](bases))
		d.EndSection(mapped.Cast[byte](pages))
		d.EndSection(mapped.Cast[byte](firsts))
		d.EndSection(mapped.Cast[byte]([]blockHeader{d.blockHeader}))
		d.EndSection(mapped.Cast[byte](d.ids))
		d.EndSection(mapped.Cast[byte](d.cellEntries))
		d.cells.MoveTo(d.Writer)
		d.EndSection(make([]byte, chunk.Slack))
		for _, table := range [...][]byte{
			mapped.Cast[byte](d.entries), mapped.Cast[byte](bases), mapped.Cast[byte](pages),
			mapped.Cast[byte](firsts), mapped.Cast[byte](d.ids), mapped.Cast[byte](d.cellEntries),
		} {
			d.AppendLineSums(table)
		}
		d.EndSection(nil)
		if err := d.Finish(); err != nil {
			return nil, err
		}
		b, err := openBlock(d.Path())
		if err != nil {
			return nil, err
		}
		delete(w.days, day)
		files.adopt(b.File)
		if w.tables.OnDisk() {
			if err := d.check(b, w.tables); err != nil {
				return nil, err
			}
		}
		blocks = append(blocks, b)
	}
	return blocks, nil
}

// abort removes the blocks that are not finished.
func (w *blockWriter) abort() {
	for _, d := range w.days {
		d.Abort()
		d.cells.Close()
	}
	clear(w.days)
}
