package native

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
)

const (
	maxRows = 16*keySpacing + 1
	// maxCells bounds a run of several rows, and with it the memory of an Encoder.
	maxCells = 1 << 17
)

// The columns that come before those of the buckets.
const (
	timeColumn = iota
	sumColumn
	countColumn
	zeroColumn
	bucketColumns
)

// An Encoder makes runs of valid histograms that are not stale markers. The zero value is ready.
//
// A run ends where the next histogram does not continue the last. It does not end where a bucket
// appears: its columns are all the buckets that any of its histograms has.
type Encoder struct {
	last      histogram.FloatHistogram
	lastT     int64
	gap       int64 // see table
	odd       bool
	sender    byte // the senderFlags of the first row
	rows      int
	numbers   []float64 // of each row in turn: sum, count, zero count, and its own buckets
	times     []int64
	stretches []stretch
	whole     layout // of the columns
	wider     layout
	cells     []int64 // column by column
	keys      []int64 // likewise
	columns   []column
	data      []byte
}

// A stretch is the rows, from one on, that have one layout.
type stretch struct {
	from int
	layout
}

// Add takes the histogram after the last. If that ends a run, Add returns the run, which is valid
// until the next call.
func (e *Encoder) Add(t int64, h *histogram.FloatHistogram) (ended Run, ok bool) {
	if e.rows > 0 {
		follows := continues(h, &e.last)
		if !follows || senderFlags(h) != e.sender&^declared || e.rows == maxRows || !e.widen(h) {
			if ended, ok = e.End(); follows {
				e.gap = t - e.lastT
			}
		}
	}
	if e.rows == 0 {
		e.odd, e.sender = isOdd(h), senderFlags(h)
		e.whole.set(layoutOf(h))
	}
	if l, n := layoutOf(h), len(e.stretches); n == 0 || !l.equal(&e.stretches[n-1].layout) {
		e.stretches = slices.Grow(e.stretches, 1)[:n+1]
		e.stretches[n].from = e.rows
		e.stretches[n].set(l)
	}
	e.numbers = append(append(append(e.numbers, h.Sum, h.Count, h.ZeroCount), h.NegativeBuckets...), h.PositiveBuckets...)
	e.rows, e.times, e.lastT = e.rows+1, append(e.times, t), t
	bounds := e.last.CustomValues
	h.CopyTo(&e.last) // which shares custom bounds, and drops the sign of a zero beside them
	e.last.ZeroThreshold, e.last.ZeroCount, e.last.CustomValues = h.ZeroThreshold, h.ZeroCount, append(bounds[:0], h.CustomValues...)
	return ended, ok
}

// widen gives the run a column for each of h's buckets, unless h is better off in a run of its own.
func (e *Encoder) widen(h *histogram.FloatHistogram) bool {
	l := layoutOf(h)
	if l.equal(&e.stretches[len(e.stretches)-1].layout) {
		return (e.rows+1)*(e.whole.buckets()+len(l.negative)+len(l.positive)) <= maxCells
	}
	if e.odd || isOdd(h) {
		return false
	}
	e.wider = layout{unite(e.wider.negative[:0], e.whole.negative, l.negative), unite(e.wider.positive[:0], e.whole.positive, l.positive)}
	const emptyColumns = 256 // more than so many cost more than a new run
	if n := e.wider.buckets(); (e.rows+1)*n > maxCells || n > l.buckets()+emptyColumns {
		return false
	}
	e.whole, e.wider = e.wider, e.whole
	return true
}

// End returns the run of the histograms that are left, if any are. The next Add starts afresh.
func (e *Encoder) End() (Run, bool) {
	if e.rows == 0 {
		return Run{}, false
	}
	if e.rows == 1 {
		e.data = appendOne(e.data[:0], e.lastT, e.gap, &e.last)
	} else {
		e.data = e.appendTable(e.data[:0])
	}
	run := NewRun(e.data, e.times[0], e.lastT)
	e.rows, e.gap, e.numbers, e.times, e.stretches = 0, 0, e.numbers[:0], e.times[:0], e.stretches[:0]
	return run, true
}

func (e *Encoder) appendTable(b []byte) []byte {
	flags, n := e.tabulate(), e.rows
	e.columns = resize(e.columns, len(e.cells)/n)
	var used rowBits
	keys := keyCount(n)
	e.keys = e.keys[:0]
	for k := range e.columns {
		e.keys = appendKeys(e.keys, e.cells[k*n:][:n])
		e.columns[k].fit(e.cells[k*n:][:n], e.keys[k*keys:], &used)
	}
	heights := rows{keyStride: int(used.key+7) / 8, stride: int(used.between+7) / 8}
	b = append(e.appendHeader(append(b, byte(n), flags), &heights), make([]byte, heights.size(n))...)
	heights.lay(b, n)
	for k := range e.columns {
		e.columns[k].write(&heights, e.cells[k*n:][:n], e.keys[k*keys:][:keys])
	}
	return b
}

// tabulate fills e.cells, and returns the run's flags.
func (e *Encoder) tabulate() byte {
	n, numbers, negatives := e.rows, e.numbers, countBuckets(e.whole.negative)
	e.cells = resize(e.cells, n*(bucketColumns+e.whole.buckets()))
	clear(e.cells)
	copy(e.cells, e.times)
	for row, stretches := 0, e.stretches; row < n; row++ {
		take := func(first, count int) {
			for k, v := range numbers[:count] {
				e.cells[(first+k)*n+row] = int64(math.Float64bits(v))
			}
			numbers = numbers[count:]
		}
		if len(e.stretches) == 1 {
			take(sumColumn, len(e.cells)/n-sumColumn)
			continue
		}
		if len(stretches) > 1 && stretches[1].from == row {
			stretches = stretches[1:]
		}
		take(sumColumn, bucketColumns-sumColumn)
		for place, count := range places(stretches[0].negative, e.whole.negative) {
			take(bucketColumns+place, count)
		}
		for place, count := range places(stretches[0].positive, e.whole.positive) {
			take(bucketColumns+negatives+place, count)
		}
	}
	return flagIf(gauge, isGauge(&e.last)) | flagIf(odd, e.odd) | e.sender |
		flagIf(rawSum, !toIntegers(e.cells[sumColumn*n:countColumn*n])) | flagIf(rawCounts, !toIntegers(e.cells[countColumn*n:]))
}

func (e *Encoder) appendHeader(b []byte, heights *rows) []byte {
	b = appendSizes(b, e.gap, &e.last, &e.whole)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(heights.keyStride)), uint64(heights.stride))
	b = appendShape(e.columns[timeColumn].appendHeader(b), &e.last, &e.whole)
	for k := sumColumn; k < bucketColumns; k++ {
		b = e.columns[k].appendHeader(b)
	}
	b = appendBucketLists(b, e.columns[bucketColumns:])
	if len(e.stretches) == 1 {
		return append(b, 0)
	}
	b = append(b, byte(len(e.stretches)))
	for _, s := range e.stretches {
		b = s.append(append(b, byte(s.from)))
	}
	return b
}

func appendSizes(b []byte, gap int64, h *histogram.FloatHistogram, l *layout) []byte {
	width := l.buckets() + len(l.negative) + len(l.positive) + len(h.CustomValues)
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(gap)), uint64(width))
}

func appendShape(b []byte, h *histogram.FloatHistogram, l *layout) []byte {
	b = appendBound(binary.AppendVarint(b, int64(h.Schema)), h.ZeroThreshold)
	b = binary.AppendUvarint(b, uint64(len(h.CustomValues)))
	for _, bound := range h.CustomValues {
		b = appendBound(b, bound)
	}
	return l.append(b)
}

// appendOne appends a run of h alone, which has only the anchors of its columns.
func appendOne(b []byte, t, gap int64, h *histogram.FloatHistogram) []byte {
	counts := [...][]float64{{h.Count, h.ZeroCount}, h.NegativeBuckets, h.PositiveBuckets}
	flags, l := flagIf(gauge, isGauge(h))|flagIf(odd, isOdd(h))|senderFlags(h)|flagIf(rawSum, isFraction(h.Sum)), layoutOf(h)
	for _, vs := range counts {
		flags |= flagIf(rawCounts, slices.ContainsFunc(vs, isFraction))
	}
	b = appendShape(binary.AppendVarint(appendSizes(append(b, 1, flags), gap, h, &l), t), h, &l)
	b = binary.AppendVarint(b, toInteger(h.Sum, flags&rawSum != 0))
	raw := flags&rawCounts != 0
	b = binary.AppendVarint(binary.AppendVarint(b, toInteger(h.Count, raw)), toInteger(h.ZeroCount, raw))
	b = appendList(b, len(h.NegativeBuckets)+len(h.PositiveBuckets), func(i int) int64 {
		if i < len(h.NegativeBuckets) {
			return toInteger(h.NegativeBuckets[i], raw)
		}
		return toInteger(h.PositiveBuckets[i-len(h.NegativeBuckets)], raw)
	})
	return append(b, make([]byte, 1+padding)...) // no stretches, and no heights
}

// senderFlags returns what the sender of a counter has said of it, beside its numbers.
func senderFlags(h *histogram.FloatHistogram) byte {
	return flagIf(declared, h.CounterResetHint&^FloatCounts == histogram.CounterReset) | flagIf(floatKind, h.CounterResetHint&FloatCounts != 0)
}

func flagIf(flag byte, holds bool) byte {
	if holds {
		return flag
	}
	return 0
}

// Singles makes runs of one histogram each, for a head. The zero value is ready.
type Singles struct {
	cursor Cursor
	data   []byte
}

// Encode returns a run of h alone, which is valid until the next call. If before is not nil, it is
// a run that ends earlier, and readers may be spared comparing h with its last histogram.
func (s *Singles) Encode(t int64, h *histogram.FloatHistogram, before *Run) Run {
	const largest = 64 << 10 // bounds the memory that s keeps
	var gap int64
	if before != nil && before.HistogramBytes() <= largest && continues(h, s.cursor.decodeRow(before, before.to-1)) {
		gap = t - before.MaxT
	}
	s.data = appendOne(s.data[:0], t, gap, h)
	return NewRun(s.data, t, t)
}

// A Comparer keeps its memory from one comparison to the next.
type Comparer struct {
	cursor Cursor
	x, y   []byte
}

// StartsWith reports whether a run's first histogram is what h would come back as, but for senderFlags and empty
// buckets. A chunk of Prometheus's adds those of a histogram's neighbours, and remote write does not.
func (c *Comparer) StartsWith(r *Run, h *histogram.FloatHistogram) bool {
	same := func(a, b *histogram.FloatHistogram) bool {
		x, y := appendOne(c.x[:0], 0, 0, a), appendOne(c.y[:0], 0, 0, b)
		c.x, c.y = x, y
		x[1], y[1] = x[1]&^(declared|floatKind), y[1]&^(declared|floatKind)
		return bytes.Equal(x, y)
	}
	first := c.cursor.decodeRow(r, r.from)
	return same(h, first) || same(h.Copy().Compact(0), first.Copy().Compact(0))
}
