// Package native stores the native histograms of one series so that a reader pays for the
// histograms that it asks for, and not for those in between.
//
// Every timestamp, every span and every bit of every number comes back as it went in, but for a zero
// threshold that is negative or NaN, which comes back as 0. Of the counter
// reset hint, only "no reset" is not kept: it speaks of the sample
// before, which a late write can change. The package checks nothing: whoever stores a run keeps its
// checksum.
//
// A run is a table with a row for each histogram and a column for each bucket. No counter resets
// inside a run, so a rate needs only the two rows at the edges of its window, and any row
// is read without those before it. FORMAT.md draws the bytes.
package native

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// Version names this encoding in the files that hold it.
const Version = 3

// A run's flags.
const (
	gauge     = 1 << iota
	rawCounts // the integers of the count, the zero count and the buckets are their IEEE 754 bits
	rawSum    // and so are those of the sum
	odd       // see Series.Odd
	declared  // the sender has marked the first row as a reset
	floatKind // see FloatCounts
)

// FloatCounts is added to the hint of a counter that is to be stored, if its sender gave the counts as floats
// and not as integers. Prometheus begins a chunk where that changes, and so gives no hint.
const FloatCounts histogram.CounterResetHint = 1 << 4

// A Run is some consecutive rows of what an Encoder emitted.
type Run struct {
	MinT, MaxT int64
	Data       []byte // immutable
	from, to   int16
	detached   bool
}

// NewRun returns all the rows of data, whose first and last timestamps are given.
func NewRun(data []byte, mint, maxt int64) Run {
	return Run{MinT: mint, MaxT: maxt, Data: data, to: int16(data[0])}
}

// Detach says that the run will follow histograms of another series. What it knows of the one before its first then does not hold.
func (r *Run) Detach() { r.detached = true }

// Len returns the number of histograms.
func (r *Run) Len() int { return int(r.to - r.from) }

func (r *Run) prefetch() { chunk.Prefetch(r.Data[:min(len(r.Data), 8<<10)]) }

// RunBytes is the memory that a Run takes in a list that grows, and in a Series.
const RunBytes = 2*int(unsafe.Sizeof(Run{})) + 32

// HistogramBytes bounds the memory that one of the run's histograms takes when it is decoded.
func (r *Run) HistogramBytes() int {
	var t table
	t.open(r.Data)
	return int(unsafe.Sizeof(histogram.FloatHistogram{})) + 16*t.width
}

// ReadBytes bounds the memory that it takes to Sort runs, to make a Series of them, and to read
// that with a few cursors into a few histograms.
func ReadBytes(runs []Run) int64 {
	const copies = 24    // a cursor is as large as four histograms
	const headsAhead = 8 // each run starts in a cache line of its own
	rows, widest := 0, 0
	for i := range runs {
		if i+headsAhead < len(runs) {
			chunk.Prefetch(runs[i+headsAhead].Data[:1])
		}
		rows, widest = rows+runs[i].Len(), max(widest, runs[i].HistogramBytes())
	}
	pieces := len(runs)
	if !sorted(runs) {
		pieces = rows
	}
	return int64(pieces*RunBytes + 16*rows + copies*widest)
}

func sorted(runs []Run) bool {
	for i := 1; i < len(runs); i++ {
		if runs[i-1].MaxT > runs[i].MinT {
			return false
		}
	}
	return true
}

// A table is the start of a run, which is enough to read its times.
type table struct {
	flags  byte
	single bool  // it has one row
	gap    int64 // from the histogram that the first row is known to continue, or 0
	width  int   // the number of its buckets, spans and custom bounds together
	rows
	time column
	used rowBits // by the columns opened so far
}

// open returns the bytes after the column of times.
func (t *table) open(data []byte) decoder {
	d := decoder(data[2:])
	t.single, t.flags, t.gap, t.width = data[0] == 1, data[1], int64(d.uvarint()), int(d.uvarint())
	if t.rows = (rows{}); !t.single {
		t.keyStride, t.stride = int(d.uvarint()), int(d.uvarint())
	}
	t.lay(data, int(data[0]))
	t.used = rowBits{}
	t.time.open(&d, t.single, &t.used)
	return d
}

func (t *table) timeAt(i int) int64 {
	var r rowRef
	t.refer(&r, i)
	return t.time.at(&r)
}

// Clip returns the rows in [mint, maxt], of which there may be none.
func (r Run) Clip(mint, maxt int64) Run {
	if mint <= r.MinT && r.MaxT <= maxt {
		return r
	}
	var t table
	t.open(r.Data)
	from := int(r.from)
	to := from + sort.Search(r.Len(), func(i int) bool { return t.timeAt(from+i) > maxt })
	from += sort.Search(to-from, func(i int) bool { return t.timeAt(from+i) >= mint })
	if from == to {
		return Run{}
	}
	return Run{MinT: t.timeAt(from), MaxT: t.timeAt(to - 1), Data: r.Data, from: int16(from), to: int16(to), detached: r.detached}
}

// Sort puts runs in time order, in place. It cuts those that overlap, as after a late write, into
// single rows. No two may have the same timestamp.
func Sort(runs []Run) []Run {
	if sorted(runs) {
		return runs
	}
	byTime := func(a, b Run) int { return cmp.Compare(a.MinT, b.MinT) }
	slices.SortFunc(runs, byTime)
	whole, reach := len(runs), int64(math.MinInt64)
	for i := range whole {
		r := runs[i]
		if r.MinT < reach || i+1 < whole && r.MaxT > runs[i+1].MinT {
			var t table
			t.open(r.Data)
			for row := r.from + 1; row < r.to; row++ {
				at := t.timeAt(int(row))
				runs = append(runs, Run{MinT: at, MaxT: at, Data: r.Data, from: row, to: row + 1})
			}
			runs[i].MaxT, runs[i].to = r.MinT, r.from+1
		}
		reach = max(reach, r.MaxT)
	}
	if len(runs) > whole {
		slices.SortFunc(runs, byTime)
	}
	return runs
}

type decoder []byte

func (d *decoder) byte() byte {
	b := (*d)[0]
	*d = (*d)[1:]
	return b
}

func (d *decoder) uvarint() uint64 {
	b := *d
	x, n := uint64(b[0]&0x7f), 1
	for ; b[n-1] >= 0x80; n++ {
		x |= uint64(b[n]&0x7f) << (7 * n & 63)
	}
	*d = b[n:]
	return x
}

func (d *decoder) varint() int64 {
	x := d.uvarint()
	return int64(x>>1) ^ -int64(x&1)
}

// resize returns s with n items, whose contents are unspecified.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
