package samples

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

var blockFormat = fmt.Sprintf("fanout block 2, chunk %d", chunk.Version)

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
type block struct {
	*mapped.File
	blockHeader
	data    []byte  // checked as it is read
	ids     []ID    // of each entry, ascending
	entries []entry // a series' chunks of floats ascend in time, as do its runs of histograms
	flush   int     // the count of flushes since Open when its newest sample was written
}

type blockHeader struct {
	day, minT, maxT int64 // day is its first millisecond
	samples         int64
}

type entry struct {
	end        uint64 // in data; it starts where the entry before ends
	minT, maxT uint32 // after day, in the low timeBits; above those, minT has a size class and maxT has histogramRun
}

const (
	timeBits     = 27
	histogramRun = 1 << 31

	// A chunk ends at so many floats, and a run once it has so many bytes. So each
	// is small when decoded, however densely its series was written.
	chunkFloats = 1<<15 - 1
	runBytes    = 256 << 10
	floatBytes  = 16 // decoded, with its time
)

// sizeClass rounds the bytes of a decoded entry up to a power of two. It is kept
// beside the times, so that a reader knows the cost before it touches the data.
func sizeClass(bytes int) uint32 { return uint32(bits.Len(uint(bytes))) << timeBits }

func (e *entry) decodedBytes() int64 { return 1 << (e.minT >> timeBits) }

func (e *entry) times(day int64) (mint, maxt int64) {
	return day + int64(e.minT%(1<<timeBits)), day + int64(e.maxT%(1<<timeBits))
}

func openBlock(path string) (*block, error) {
	f, err := mapped.Open(path, blockFormat, 4)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(f.Check(f.Section(1)), f.Check(f.Section(2)), f.Check(f.Section(3))); err != nil {
		f.Release()
		return nil, err
	}
	return &block{
		File:        f,
		data:        f.Section(0),
		ids:         mapped.Cast[ID](f.Section(1)),
		entries:     mapped.Cast[entry](f.Section(2)),
		blockHeader: mapped.Cast[blockHeader](f.Section(3))[0],
	}, nil
}

// bytes returns the data of an entry, verified.
func (b *block) bytes(i int) ([]byte, error) {
	var start uint64
	if i > 0 {
		start = b.entries[i-1].end
	}
	data := b.data[start:b.entries[i].end]
	return data, b.Check(data)
}

// A blockWriter takes series in the order of their ids and deals their samples
// out to one new block for each day.
type blockWriter struct {
	dir     string
	days    map[int64]*dayWriter
	tables  *mapped.Scratch // holds each day's ids and entries
	encoded []byte
}

type dayWriter struct {
	*mapped.Writer
	blockHeader
	ids     []ID
	entries []entry
}

func newBlockWriter(dir string, tables *mapped.Scratch) *blockWriter {
	return &blockWriter{dir: dir, days: map[int64]*dayWriter{}, tables: tables}
}

// writeBlocks copies to new blocks what r holds of some series, whose ids ascend.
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
		w.add(id, chunk.Chunk{MinT: ts[0], MaxT: ts[n-1], Data: w.encoded}, n, n*floatBytes, 0)
		ts, vs = ts[n:], vs[n:]
	}
}

func (w *blockWriter) addHistograms(id ID, hs []histogramSample) {
	for len(hs) > 0 {
		n, bytes := 0, 0
		for most := sameDay(min(len(hs), runHistograms), func(i int) int64 { return hs[i].t }); n < most && bytes < runBytes; n++ {
			bytes += hs[n].size()
		}
		w.add(id, chunk.Chunk{MinT: hs[0].t, MaxT: hs[n-1].t, Data: encodeRun(hs[:n])}, n, bytes, histogramRun)
		hs = hs[n:]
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
	d := w.days[day]
	if d == nil {
		d = &dayWriter{
			Writer:      mapped.Create(newPath(w.dir, blockSuffix), blockFormat),
			blockHeader: blockHeader{day: day, minT: c.MinT, maxT: c.MaxT},
		}
		w.days[day] = d
	}
	d.minT, d.maxT, d.samples = min(d.minT, c.MinT), max(d.maxT, c.MaxT), d.samples+int64(samples)
	d.ids = mapped.Append(w.tables, d.ids, id)
	d.entries = mapped.Append(w.tables, d.entries, entry{uint64(d.Append(c.Data)), uint32(c.MinT-day) | sizeClass(decodedBytes), uint32(c.MaxT-day) | kind})
}

// finish completes the blocks and hands them to files, which on an error must be discarded.
func (w *blockWriter) finish(files *draft) ([]*block, error) {
	defer w.abort()
	var blocks []*block
	for _, day := range slices.Sorted(maps.Keys(w.days)) {
		d := w.days[day]
		d.EndSection(nil)
		d.EndSection(mapped.Cast[byte](d.ids))
		d.EndSection(mapped.Cast[byte](d.entries))
		d.EndSection(mapped.Cast[byte]([]blockHeader{d.blockHeader}))
		if err := d.Finish(); err != nil {
			return nil, err
		}
		b, err := openBlock(d.Path())
		if err != nil {
			return nil, err
		}
		delete(w.days, day)
		files.adopt(b.File)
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
}
