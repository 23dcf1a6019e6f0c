package samples

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/native"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A blockWriter takes one series after another and writes their samples
// to one new block for each day.
type blockWriter struct {
	dir     string
	days    map[int64]*dayWriter
	last    *dayWriter      // the one of days that was used last
	tables  *mapped.Scratch // holds each day's ids, entries and directory
	encoded []byte
	thinned *timeRange // see block

	mainDay     int64 // the tables of this day start with room for so many entries
	mainEntries int

	encoder      native.Encoder
	histogramDay int64 // of the run that encoder has under way
	cursor       native.Cursor
	histogram    histogram.FloatHistogram
}

type dayWriter struct {
	*mapped.Writer
	blockHeader
	ids     []ID
	entries []entry
	sum     tableSum
}

// A tableSum stands for what was added to a block's ids and entries. A change of any one value changes it.
type tableSum uint64

func (s *tableSum) add(id ID, e entry) {
	for _, v := range [...]uint64{uint64(id), e.end, uint64(e.minT)<<32 | uint64(e.maxT)} {
		*s = tableSum(bits.RotateLeft64(uint64(*s)^v, 29) * 0x9e3779b97f4a7c15)
	}
}

func newBlockWriter(dir string, tables *mapped.Scratch) *blockWriter {
	return &blockWriter{dir: dir, days: map[int64]*dayWriter{}, tables: tables}
}

// addFloats takes a series' next floats, in time order.
func (w *blockWriter) addFloats(id ID, ts []int64, vs []float64) {
	for len(ts) > 0 {
		n := sameDay(min(len(ts), chunkFloats), func(i int) int64 { return ts[i] })
		w.encoded = w.encoded[:0]
		for from, to := 0, n; from < n; from, to = to, n {
			if w.thinned != nil {
				to = from + untilDense(ts[from:n])
			}
			w.encoded = chunk.Encode(w.encoded, ts[from:to], vs[from:to])
		}
		w.add(id, chunk.Chunk{MinT: ts[0], MaxT: ts[n-1], Data: w.encoded}, n, n*floatBytes, 0)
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

func (w *blockWriter) add(id ID, c chunk.Chunk, samples, decodedBytes int, kind uint32) {
	day := floorTo(c.MinT, dayMillis)
	d := w.day(blockHeader{day: day, minT: c.MinT, maxT: c.MaxT})
	d.minT, d.maxT, d.samples = min(d.minT, c.MinT), max(d.maxT, c.MaxT), d.samples+int64(samples)
	d.add(w.tables, id, entry{minT: uint32(c.MinT-day) | sizeClass(decodedBytes), maxT: uint32(c.MaxT-day) | sizeOffset(decodedBytes) | kind}, c.Data)
}

// day returns the writer of a header's day. A new one starts with that header.
func (w *blockWriter) day(h blockHeader) *dayWriter {
	if w.last != nil && w.last.day == h.day {
		return w.last
	}
	d := w.days[h.day]
	if d == nil {
		d = &dayWriter{Writer: mapped.Create(newPath(w.dir, blockSuffix), blockFormat), blockHeader: h}
		if h.day == w.mainDay {
			d.ids, d.entries = mapped.Make[ID](w.tables, w.mainEntries)[:0], mapped.Make[entry](w.tables, w.mainEntries)[:0]
		}
		w.days[h.day] = d
	}
	w.last = d
	return d
}

func (d *dayWriter) add(tables *mapped.Scratch, id ID, e entry, data []byte) {
	d.ids = mapped.Append(tables, d.ids, id)
	e.end = uint64(d.Append(data))
	d.entries = mapped.Append(tables, d.entries, e)
	d.sum.add(id, e)
}

// check reports whether the finished block's tables have come through scratch unchanged. The
// directory is made again from the others, which would not be misread in the same way.
// It reads the file in place, since a misread can only make it fail.
func (d *dayWriter) check(finished *block, scratch *mapped.Scratch) error {
	if err := finished.Keep(); err != nil {
		return err
	}
	defer finished.Idle()
	ids, entries := mapped.Cast[ID](finished.Section(6)), mapped.Cast[entry](finished.Section(1))
	var sum tableSum
	for i := range ids {
		sum.add(ids[i], entries[i])
	}
	if sum != d.sum {
		return mapped.ErrMisread
	}
	bases, pages, firsts := newDirectory(scratch, ids, entries)
	if !holds(finished.Section(2), bases) || !holds(finished.Section(3), pages) || !holds(finished.Section(4), firsts) {
		return mapped.ErrMisread
	}
	sums := finished.Section(9)
	for _, section := range [...]int{1, 2, 3, 4, 6} {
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
		header := mapped.Cast[byte]([]blockHeader{d.blockHeader})
		if w.thinned != nil {
			header = append(header, mapped.Cast[byte]([]timeRange{*w.thinned})...)
		}
		d.EndSection(header)
		d.EndSection(mapped.Cast[byte](d.ids))
		d.EndSection(nil) // version 1 kept its tables of cells in these two
		d.EndSection(nil)
		for _, table := range [...][]byte{
			mapped.Cast[byte](d.entries), mapped.Cast[byte](bases), mapped.Cast[byte](pages),
			mapped.Cast[byte](firsts), mapped.Cast[byte](d.ids),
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
	}
	clear(w.days)
	w.last = nil
}

// copyTo writes everything that r holds of a series to w, but for some ascending times.
func (r *Reader) copyTo(w *blockWriter, id ID, dropped []timeRange) error {
	r.wantsRuns = true
	return r.decodeInSlices(id, func(sole chunk.Chunk) {
		r.leaveOut(dropped)
		if n := len(r.T); sole.Data != nil && len(dropped) == 0 && n > 0 && r.T[0] == sole.MinT && r.T[n-1] == sole.MaxT { // Encoding takes ten times as long as decoding.
			w.add(id, sole, n, n*floatBytes, 0)
		} else {
			w.addFloats(id, r.T, r.V)
		}
		w.copyHistograms(id, r)
	})
}

// decodeInSlices reads a series a few MiB at a time, with all floats in T and V, and calls take after each.
// If the floats are all from one chunk, take gets that.
func (r *Reader) decodeInSlices(id ID, take func(sole chunk.Chunk)) error {
	mint, maxt := r.MinT, r.MaxT
	defer func() { r.MinT, r.MaxT = mint, maxt }()
	for {
		r.MaxT = min(r.sliceEnd(id), maxt)
		if err := r.Read(id); err != nil {
			return err
		}
		var sole chunk.Chunk
		if len(r.Chunks) == 1 && len(r.T) == 0 {
			sole = r.Chunks[0]
		}
		r.decodeFrom(0)
		if take(sole); r.MaxT == maxt {
			return nil
		}
		r.MinT = r.MaxT + 1
	}
}

// sliceEnd returns the earliest time from MinT on by which some block has its
// part of ordinaryBytes of a series, or the greatest time if none has.
func (r *Reader) sliceEnd(id ID) int64 {
	end := int64(math.MaxInt64)
	for i := range r.cursors {
		c := &r.cursors[i]
		var bytes [2]int64 // of floats and of histograms: each kind ascends in time
		for at := c.first(id); at >= 0; at = c.nextEntry(at) {
			e := c.entries.At(at)
			if _, maxt := e.times(c.day); maxt >= r.MinT {
				kind := e.maxT / histogramRun
				if bytes[kind] += max(e.decodedBytes(), int64(len(c.unchecked(at, at)))); bytes[kind] > ordinaryBytes/int64(len(r.cursors)) {
					end = min(end, maxt)
				}
			}
		}
	}
	return end
}
