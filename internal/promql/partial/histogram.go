package partial

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// histogramSums adds native histograms exactly.
//
// Adding two layouts coarsens both, and how depends on what was added before.
// So each cell keeps a sum for each layout that it meets, and Prometheus's own
// code reconciles them at the end, in the layouts' order.
type histogramSums struct {
	cells map[int][]*layoutSum // sorted by layout
	sums  exactSums            // the fields of all layouts
}

type layout struct {
	schema        int32
	zeroThreshold float64
	bounds        []float64 // of custom buckets
}

func (a layout) compare(b layout) int {
	return cmp.Or(cmp.Compare(a.schema, b.schema), cmp.Compare(a.zeroThreshold, b.zeroThreshold), slices.Compare(a.bounds, b.bounds))
}

type layoutSum struct {
	layout
	count  int64   // of histograms
	hints  uint8   // a bit for each CounterResetHint met, and those below
	name   string  // the least metric name met, for a warning
	fields []field // sorted by key
}

// Exact sums have no -0, but Prometheus leaves a histogram that is alone in its group as it is.
const (
	minusCount = 1 << (iota + 4) // a histogram's count had its sign bit set
	minusSum
)

// A field is a number in a histogram, and where in sums its total is.
type field struct {
	key  int64
	slot int
}

// Keys of fields. A bucket's key is its side plus its index, an int32.
const (
	countKey = iota
	sumKey
	zeroKey
	negativeSide = 1 << 33
	positiveSide = 1 << 34
)

func (s *histogramSums) has(cell int) bool { return len(s.cells) > 0 && s.cells[cell] != nil }

// open counts histograms into the cell's sum for their layout, and returns that
// sum, or nil if there is no memory for it.
func (s *histogramSums) open(cell int, l layout, count int64, hints uint8, name string) *layoutSum {
	const overhead = 160
	sums := s.cells[cell]
	i, ok := slices.BinarySearchFunc(sums, l, func(sum *layoutSum, l layout) int { return sum.compare(l) })
	if !ok {
		if !s.sums.meter.take(overhead + int64(8*len(l.bounds)+len(name))) {
			return nil
		}
		if s.cells == nil {
			s.cells = map[int][]*layoutSum{}
		}
		l.zeroThreshold += 0 // -0 and +0 are one layout
		sums = slices.Insert(sums, i, &layoutSum{layout: l, name: name})
		s.cells[cell] = sums
	}
	sum := sums[i]
	sum.count += count
	sum.hints |= hints
	sum.name = min(sum.name, name)
	return sum
}

// field finds or makes a field, searching from the one at *cursor: keys mostly
// come in order. It returns -1 if there is no memory for it.
func (s *histogramSums) field(sum *layoutSum, cursor *int, key int64) int {
	const fieldSize = 32 // with the slack of its slice
	i := *cursor
	if i >= len(sum.fields) || sum.fields[i].key != key {
		var ok bool
		i, ok = slices.BinarySearchFunc(sum.fields, key, func(f field, key int64) int { return cmp.Compare(f.key, key) })
		if !ok {
			slot := len(s.sums.hi)
			if s.sums.grow(slot + 1); !s.sums.meter.take(fieldSize) {
				return -1
			}
			sum.fields = slices.Insert(sum.fields, i, field{key, slot})
		}
	}
	*cursor = i + 1
	return sum.fields[i].slot
}

func (s *histogramSums) add(cell int, h *histogram.FloatHistogram, name string) {
	hints := uint8(1) << h.CounterResetHint
	if math.Signbit(h.Count) {
		hints |= minusCount
	}
	if math.Signbit(h.Sum) {
		hints |= minusSum
	}
	sum := s.open(cell, layout{h.Schema, h.ZeroThreshold, h.CustomValues}, 1, hints, name)
	if sum == nil {
		return
	}
	cursor := 0
	add := func(key int64, v float64) {
		if v == 0 {
			return
		}
		if slot := s.field(sum, &cursor, key); slot >= 0 {
			s.sums.add(slot, v)
		}
	}
	addSide := func(key int64, spans []histogram.Span, buckets []float64) {
		for _, span := range spans {
			key += int64(span.Offset)
			for _, v := range buckets[:span.Length] {
				add(key, v)
				key++
			}
			buckets = buckets[span.Length:]
		}
	}
	add(countKey, h.Count)
	add(sumKey, h.Sum)
	if !h.UsesCustomBuckets() { // where arithmetic can leave a NaN, which a sum drops
		add(zeroKey, h.ZeroCount)
	}
	addSide(negativeSide, h.NegativeSpans, h.NegativeBuckets)
	addSide(positiveSide, h.PositiveSpans, h.PositiveBuckets)
}

func (s *histogramSums) encode(e *wire.Encoder, from, to int) {
	for cell := from; cell < to && len(s.cells) > 0; cell++ {
		for _, sum := range s.cells[cell] {
			e.Int(1 + cell - from)
			e.Varint(int64(sum.schema))
			e.Float(sum.zeroThreshold)
			e.Floats(sum.bounds)
			e.Int(int(sum.count))
			e.Byte(sum.hints)
			e.String(sum.name)
			e.Count(len(sum.fields))
			key := int64(0)
			for _, f := range sum.fields {
				e.Varint(f.key - key)
				s.sums.encode(e, f.slot, f.slot+1)
				key = f.key
			}
		}
	}
	e.Int(0)
}

func (s *histogramSums) merge(d *decoder, from, to int) {
	for cell := range d.cells(from, to) {
		l := layout{d.schema(), d.Float(), d.Floats()}
		if !(l.zeroThreshold >= 0) {
			d.Fail(wire.ErrMalformed)
			return
		}
		sum := s.open(cell, l, int64(d.Int()), d.Byte(), d.String())
		if sum == nil {
			return
		}
		cursor, key := 0, int64(0)
		for range d.Count() {
			if key += d.Varint(); !l.allows(key) {
				d.Fail(wire.ErrMalformed)
				return
			}
			slot := s.field(sum, &cursor, key)
			if slot < 0 {
				return
			}
			s.sums.merge(d, slot, slot+1)
		}
	}
}

func (l layout) allows(key int64) bool {
	within := func(base, least, most int64) bool { return key >= base+least && key <= base+most }
	if histogram.IsCustomBucketsSchema(l.schema) {
		return within(0, countKey, zeroKey) || within(positiveSide, 0, int64(len(l.bounds)))
	}
	return within(0, countKey, zeroKey) ||
		within(negativeSide, math.MinInt32, math.MaxInt32) || within(positiveSide, math.MinInt32, math.MaxInt32)
}

// finish returns a cell's sum or mean, or nil if its layouts cannot be added.
func (s *histogramSums) finish(out *result, cell, step int, mean bool) *histogram.FloatHistogram {
	sums := s.cells[cell]
	if name, mixed := mixedSchemas(sums); mixed {
		out.raise(step, annotations.NewMixedExponentialCustomHistogramsWarning(name, nowhere))
		return nil
	}
	var count int64
	var hints uint8
	for _, sum := range sums {
		count, hints = count+sum.count, hints|sum.hints
	}
	alone := count == 1
	if !mean {
		count = 1
	}
	h := s.histogram(sums[0], float64(count))
	if alone && hints&minusCount != 0 {
		h.Count = math.Copysign(h.Count, -1)
	}
	if alone && hints&minusSum != 0 {
		h.Sum = math.Copysign(h.Sum, -1)
	}
	for _, sum := range sums[1:] {
		_, _, reconciled, err := h.Add(s.histogram(sum, float64(count)))
		if err != nil {
			out.err = errors.Join(out.err, err)
			return nil
		}
		if reconciled {
			out.raise(step, annotations.NewMismatchedCustomBucketsHistogramsInfo(nowhere, annotations.HistogramAgg))
		}
	}
	const reset, noReset, gauge = 1 << histogram.CounterReset, 1 << histogram.NotCounterReset, 1 << histogram.GaugeType
	switch hints &^= minusCount | minusSum; {
	case hints&gauge != 0:
		h.CounterResetHint = histogram.GaugeType
	case hints == reset:
		h.CounterResetHint = histogram.CounterReset
	case hints == noReset:
		h.CounterResetHint = histogram.NotCounterReset
	}
	if hints&reset != 0 && hints&noReset != 0 {
		out.raise(step, annotations.NewHistogramCounterResetCollisionWarning(nowhere, annotations.HistogramAgg))
	}
	return h.Compact(0)
}

// mixedSchemas reports whether sums has both custom and exponential buckets.
// name is the metric that Prometheus would blame if it met them in order of name.
func mixedSchemas(sums []*layoutSum) (name string, mixed bool) {
	custom := 0 // their schema sorts first
	for custom < len(sums) && histogram.IsCustomBucketsSchema(sums[custom].schema) {
		custom++
	}
	if custom == 0 || custom == len(sums) {
		return "", false
	}
	byName := func(a, b *layoutSum) int { return cmp.Compare(a.name, b.name) }
	return max(slices.MinFunc(sums[:custom], byName).name, slices.MinFunc(sums[custom:], byName).name), true
}

// histogram returns sum divided by n.
func (s *histogramSums) histogram(sum *layoutSum, n float64) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{Schema: sum.schema, ZeroThreshold: sum.zeroThreshold, CustomValues: sum.bounds}
	next := int64(0) // the key that would continue the last span
	addBucket := func(spans *[]histogram.Span, buckets *[]float64, side, key int64, v float64) {
		if len(*spans) == 0 {
			*spans = append(*spans, histogram.Span{Offset: int32(key - side)})
		} else if key != next {
			*spans = append(*spans, histogram.Span{Offset: int32(key - next)})
		}
		(*spans)[len(*spans)-1].Length++
		*buckets, next = append(*buckets, v), key+1
	}
	for _, f := range sum.fields {
		switch v := s.sums.quotient(f.slot, n); {
		case f.key == countKey:
			h.Count = v
		case f.key == sumKey:
			h.Sum = v
		case f.key == zeroKey:
			h.ZeroCount = v
		case f.key < (negativeSide+positiveSide)/2:
			addBucket(&h.NegativeSpans, &h.NegativeBuckets, negativeSide, f.key, v)
		default:
			addBucket(&h.PositiveSpans, &h.PositiveBuckets, positiveSide, f.key, v)
		}
	}
	return h
}

func (d *decoder) schema() int32 {
	schema := int32(d.Varint())
	if !histogram.IsValidSchema(schema) {
		d.Fail(wire.ErrMalformed)
		return 0
	}
	return schema
}
