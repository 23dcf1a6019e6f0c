package native

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
)

const (
	maxRows = 1 << slopeShift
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
	rows      int
	numbers   []float64 // of each row in turn: sum, count, zero count, and its own buckets
	times     []int64
	stretches []stretch
	whole     Layout // of the columns
	wider     Layout
	cells     []int64 // column by column
	columns   []column
	data      []byte
	cursor    Cursor
}

// A stretch is the rows, from one on, that have one layout.
type stretch struct {
	from int
	Layout
}

// Add takes the histogram after the last. If that ends a run, Add returns the run, which is valid
// until the next call.
func (e *Encoder) Add(t int64, h *histogram.FloatHistogram) (ended Run, ok bool) {
	if e.rows > 0 {
		follows := continues(h, &e.last)
		if !follows || e.rows == maxRows || !e.widen(h) {
			if ended, ok = e.End(); follows {
				e.gap = t - e.lastT
			}
		}
	}
	if e.rows == 0 {
		e.odd = isOdd(h)
		e.whole.set(layoutOf(h))
	}
	if l, n := layoutOf(h), len(e.stretches); n == 0 || !l.Equal(&e.stretches[n-1].Layout) {
		e.stretches = slices.Grow(e.stretches, 1)[:n+1]
		e.stretches[n].from = e.rows
		e.stretches[n].set(l)
	}
	e.numbers = append(append(append(e.numbers, h.Sum, h.Count, h.ZeroCount), h.NegativeBuckets...), h.PositiveBuckets...)
	e.rows, e.times, e.lastT = e.rows+1, append(e.times, t), t
	bounds := e.last.CustomValues
	h.CopyTo(&e.last)
	e.last.ZeroThreshold, e.last.CustomValues = h.ZeroThreshold, append(bounds[:0], h.CustomValues...)
	return ended, ok
}

// widen gives the run a column for each of h's buckets, unless h is better off in a run of its own.
func (e *Encoder) widen(h *histogram.FloatHistogram) bool {
	l := layoutOf(h)
	if l.Equal(&e.stretches[len(e.stretches)-1].Layout) {
		return (e.rows+1)*(e.whole.buckets()+len(l.Negative)+len(l.Positive)) <= maxCells
	}
	if e.odd || isOdd(h) {
		return false
	}
	e.wider = Layout{unite(e.wider.Negative[:0], e.whole.Negative, l.Negative), unite(e.wider.Positive[:0], e.whole.Positive, l.Positive)}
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
	flags, n := e.tabulate(), e.rows
	e.columns = resize(e.columns, len(e.cells)/n)
	var used uint
	for k := range e.columns {
		used = e.columns[k].place(used, e.columns[k].fit(e.cells[k*n:][:n]))
	}
	stride := int(used+7) / 8

	b := e.appendHeader(append(e.data[:0], byte(n), flags), stride)
	if stride > 0 {
		start := len(b)
		b = append(b, make([]byte, n*stride+len(noRows))...)
		for k := range e.columns {
			e.columns[k].write(b[start:], stride, e.cells[k*n:][:n])
		}
	}
	run := NewRun(b, e.times[0], e.lastT)
	e.data, e.rows, e.gap, e.numbers, e.times, e.stretches = b, 0, 0, e.numbers[:0], e.times[:0], e.stretches[:0]
	return run, true
}

// tabulate fills e.cells, and returns the run's flags.
func (e *Encoder) tabulate() (flags byte) {
	n, numbers, negatives := e.rows, e.numbers, countBuckets(e.whole.Negative)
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
		for place, count := range places(stretches[0].Negative, e.whole.Negative) {
			take(bucketColumns+place, count)
		}
		for place, count := range places(stretches[0].Positive, e.whole.Positive) {
			take(bucketColumns+negatives+place, count)
		}
	}
	if !toIntegers(e.cells[sumColumn*n : countColumn*n]) {
		flags |= rawSum
	}
	if !toIntegers(e.cells[countColumn*n:]) {
		flags |= rawCounts
	}
	if isGauge(&e.last) {
		flags |= gauge
	}
	if e.odd {
		flags |= odd
	}
	return flags
}

func (e *Encoder) appendHeader(b []byte, stride int) []byte {
	b = binary.AppendUvarint(b, uint64(e.gap))
	b = binary.AppendUvarint(b, uint64(len(e.columns)-bucketColumns+len(e.last.CustomValues)+len(e.whole.Negative)+len(e.whole.Positive)))
	b = e.columns[timeColumn].appendHeader(binary.AppendUvarint(b, uint64(stride)))
	b = appendBound(binary.AppendVarint(b, int64(e.last.Schema)), e.last.ZeroThreshold)
	b = binary.AppendUvarint(b, uint64(len(e.last.CustomValues)))
	for _, bound := range e.last.CustomValues {
		b = appendBound(b, bound)
	}
	b = e.whole.append(b)
	for k := sumColumn; k < len(e.columns); k++ {
		b = e.columns[k].appendHeader(b)
	}
	if len(e.stretches) == 1 {
		return append(b, 0)
	}
	b = append(b, byte(len(e.stretches)))
	for _, s := range e.stretches {
		b = s.append(append(b, byte(s.from)))
	}
	return b
}

// One returns a run of h alone, which is valid until the next call. If before is not nil, it is a
// run that ends earlier, and readers are spared comparing h with its last histogram. The encoder
// must have no run under way.
func (e *Encoder) One(t int64, h *histogram.FloatHistogram, before *Run) Run {
	if before != nil {
		e.cursor.open(before)
		e.cursor.read(int(before.to)-1, &e.cursor.scratch)
		if continues(h, &e.cursor.scratch) {
			e.gap = t - before.MaxT
		}
	}
	e.Add(t, h)
	run, _ := e.End()
	return run
}

// Same reports whether two histograms would be stored alike. The encoder must have no run under way.
func (e *Encoder) Same(a, b *histogram.FloatHistogram) bool {
	return bytes.Equal(slices.Clone(e.One(0, a, nil).Data), e.One(0, b, nil).Data)
}
