package partial

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// histogramSums adds native histograms exactly.
//
// Adding two layouts coarsens both, and how depends on what was added before.
// So each cell keeps a sum for each layout that it meets, and Prometheus's own
// code reconciles them at the end, in the layouts' order.
type histogramSums struct {
	meter  *meter
	tiered bool         // as the spec is
	cells  []*layoutSum // the first of each, as far as the last cell that has a histogram

	wanted, united []stretch // scratch
	latest         []stretch // of the sum that grew last, which the next may share
}

type layout struct {
	schema        int32
	zeroThreshold float64
	bounds        []float64 // of custom buckets
}

func (a layout) compare(b layout) int {
	return cmp.Or(cmp.Compare(a.schema, b.schema), cmp.Compare(a.zeroThreshold, b.zeroThreshold), slices.Compare(a.bounds, b.bounds))
}

func (a *layout) equal(b *layout) bool {
	return a.schema == b.schema && (a.zeroThreshold == b.zeroThreshold && slices.Equal(a.bounds, b.bounds) || a.compare(*b) == 0)
}

type layoutSum struct {
	layout
	count int64 // of histograms
	hints uint8 // a bit for each CounterResetHint met, and those below
	first place // for a warning
	buckets
	next *layoutSum // of the cell, in the order of their layouts
}

// Exact sums have no -0, but Prometheus leaves a histogram that is alone in its group as it is.
const (
	minusCount = 1 << (iota + 4) // a histogram's count had its sign bit set
	minusSum
)

func (s *histogramSums) has(cell int) bool { return cell < len(s.cells) && s.cells[cell] != nil }

// open counts histograms into the cell's sum for their layout, and returns that
// sum with room for the buckets in s.wanted, or nil if there is no memory for it.
func (s *histogramSums) open(cell int, l layout, count int64, hints uint8, at place) *layoutSum {
	if cell >= len(s.cells) {
		if s.cells = extend(s.meter, s.cells, cell+1, nil); s.meter.err != nil {
			return nil
		}
	}
	s.prefetchAfter(cell)
	link := &s.cells[cell]
	for *link != nil && !(*link).equal(&l) && (*link).compare(l) < 0 {
		link = &(*link).next
	}
	if *link == nil || !(*link).equal(&l) {
		if !s.meter.take(int64(unsafe.Sizeof(layoutSum{})) + int64(8*len(l.bounds)+len(at.name))) {
			return nil
		}
		l.zeroThreshold += 0 // -0 and +0 are one layout
		*link = &layoutSum{layout: l, first: at, buckets: buckets{sums: exactSums{meter: s.meter}}, next: *link}
	}
	sum := *link
	sum.count += count
	sum.hints |= hints
	if at.compare(sum.first) < 0 {
		sum.first = at
	}
	if (sum.sums.hi == nil || !sum.covers(s.wanted)) && !s.widen(sum) {
		return nil
	}
	return sum
}

// prefetchAfter fetches the sums of the next steps. With a few groups, they no longer fit the processor's cache.
func (s *histogramSums) prefetchAfter(cell int) {
	if cell+4 >= len(s.cells) || s.cells[cell+4] == nil || s.cells[cell+2] == nil {
		return
	}
	chunk.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(s.cells[cell+4])), unsafe.Sizeof(layoutSum{})))
	if near := &s.cells[cell+2].sums; near.hi != nil {
		chunk.Prefetch(floatBytes(near.hi[:2*len(near.hi)])) // lo follows hi
	}
}

// widen gives a sum room for the buckets in s.wanted, and reports whether there was memory for that.
func (s *histogramSums) widen(sum *layoutSum) bool {
	const stretchSize = 16
	_, end := sum.keys(positiveSide)
	s.united = unite(s.united[:0], sum.stretches, s.wanted, end)
	// The series of a sum tend to have like buckets, so a new one starts with those that others needed.
	latest := buckets{stretches: s.latest}
	if !latest.covers(s.united) || slotCount(s.latest) > slotCount(s.united)*3/2 || !sum.allows(s.latest) {
		if !s.meter.take(3 * stretchSize * int64(len(s.united))) { // with the scratch
			return false
		}
		s.latest = slices.Clone(s.united)
	}
	return sum.moveTo(s.latest)
}

func (s *histogramSums) add(cell int, h *histogram.FloatHistogram, at place) {
	hints := uint8(1) << h.CounterResetHint
	if math.Signbit(h.Count) {
		hints |= minusCount
	}
	if math.Signbit(h.Sum) {
		hints |= minusSum
	}
	s.wanted = appendStretches(appendStretches(s.wanted[:0], negativeSide, h.NegativeSpans), positiveSide, h.PositiveSpans)
	sum := s.open(cell, layout{h.Schema, h.ZeroThreshold, h.CustomValues}, 1, hints, at)
	if sum == nil {
		return
	}
	sum.sums.add(countSlot, h.Count)
	sum.sums.add(sumSlot, h.Sum)
	if h.ZeroCount != 0 && !h.UsesCustomBuckets() { // where arithmetic can leave a NaN, which a sum drops
		sum.sums.add(zeroSlot, h.ZeroCount)
	}
	counts, then := h.NegativeBuckets, h.PositiveBuckets
	for slot, n := range sum.slots(s.wanted) {
		if len(counts) == 0 {
			counts = then
		}
		sum.sums.addRow(slot, counts[:n])
		counts = counts[n:]
	}
}

func (s *histogramSums) encode(e *wire.Encoder, from, to int) {
	for cell := from; cell < min(to, len(s.cells)); cell++ {
		s.prefetchAfter(cell)
		for sum := s.cells[cell]; sum != nil; sum = sum.next {
			e.Int(1 + cell - from)
			e.Varint(int64(sum.schema))
			e.Float(sum.zeroThreshold)
			e.Floats(sum.bounds)
			e.Int(int(sum.count))
			e.Byte(sum.hints)
			e.String(sum.first.name)
			if s.tiered {
				e.Varint(sum.first.tier)
			}
			e.Count(len(sum.stretches))
			end := int64(0)
			for _, st := range sum.stretches {
				e.Uvarint(uint64(st.key - end))
				e.Int(int(st.end - st.key))
				end = st.end
			}
			sum.buckets.encode(e)
		}
	}
	e.Int(0)
}

func (s *histogramSums) merge(d *decoder, from, to int) {
	for cell := range d.cells(from, to) {
		l := layout{d.schema(), d.Float(), d.Floats()}
		count, hints, at := int64(d.Int()), d.Byte(), place{name: d.String()}
		if s.tiered {
			at.tier = d.Varint()
		}
		if s.wanted = d.stretches(s.wanted[:0], &l); !(l.zeroThreshold >= 0) {
			d.Fail(wire.ErrMalformed)
		}
		if d.Err() != nil {
			return
		}
		sum := s.open(cell, l, count, hints, at)
		if sum == nil {
			return
		}
		sum.buckets.merge(d, s.wanted)
	}
}

// stretches appends those of a sum with layout l.
func (d *decoder) stretches(dst []stretch, l *layout) []stretch {
	var end, buckets int64
	for range d.Count() {
		gap, n := int64(min(d.Uvarint(), 2*positiveSide)), int64(d.Int())
		dst, end, buckets = append(dst, stretch{end + gap, end + gap + n}), end+gap+n, buckets+n
		if n == 0 || 8*buckets > int64(len(d.B)) || !l.allows(dst[len(dst)-1:]) {
			d.Fail(wire.ErrMalformed)
			return dst
		}
	}
	return dst
}

// allows reports whether a histogram with layout l can have these buckets.
func (l *layout) allows(stretches []stretch) bool {
	return !slices.ContainsFunc(stretches, func(st stretch) bool {
		first, end := l.keys(sideOf(st.key))
		return st.key < first || st.end > end
	})
}

// keys returns the keys that buckets on one side may have, from first up to but not including end.
func (l *layout) keys(side int64) (first, end int64) {
	switch {
	case !histogram.IsCustomBucketsSchema(l.schema):
		return side + math.MinInt32, side + math.MaxInt32 + 1
	case side == positiveSide:
		return side, side + int64(len(l.bounds)) + 1
	}
	return 0, 0
}

// finish returns the sum or mean of a cell whose layouts do not clash.
func (s *histogramSums) finish(out *result, cell, step int, mean bool) *histogram.FloatHistogram {
	sums := make([]*layoutSum, 0, 4)
	for sum := s.cells[cell]; sum != nil; sum = sum.next {
		sums = append(sums, sum)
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
	h, reconciled, err := combine(sums, float64(count))
	if err != nil {
		out.err = errors.Join(out.err, err)
		return nil
	}
	if reconciled {
		out.raise(step, annotations.NewMismatchedCustomBucketsHistogramsInfo(nowhere, annotations.HistogramAgg))
	}
	if alone && hints&minusCount != 0 {
		h.Count = math.Copysign(h.Count, -1)
	}
	if alone && hints&minusSum != 0 {
		h.Sum = math.Copysign(h.Sum, -1)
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
	return h
}

// combine adds the sums of a cell's layouts, and divides by n. It reports whether custom bounds had to be reconciled.
// Like Prometheus, it compensates for rounding, and divides last unless the total overflows.
func combine(sums []*layoutSum, n float64) (h *histogram.FloatHistogram, reconciled bool, err error) {
	if len(sums) == 1 {
		return sums[0].quotient(n), false, nil
	}
	var rounded, remainders []*histogram.FloatHistogram
	for _, sum := range sums {
		rounded, remainders = append(rounded, sum.quotient(1)), append(remainders, sum.histogram(sum.sums.remainder))
	}
	h, reconciled, err = addAndDivide(append(rounded, remainders...), n)
	if err != nil || n == 1 || !h.HasOverflow() {
		return h, reconciled, err
	}
	shares := rounded[:0]
	for _, sum := range sums {
		shares = append(shares, sum.quotient(n))
	}
	return addAndDivide(shares, 1)
}

// addAndDivide overwrites the first of two or more terms.
func addAndDivide(terms []*histogram.FloatHistogram, n float64) (h *histogram.FloatHistogram, reconciled bool, err error) {
	var lost *histogram.FloatHistogram
	h = terms[0]
	for _, term := range terms[1:] {
		var mismatched bool
		if lost, _, mismatched, err = h.KahanAdd(term, lost); err != nil {
			return nil, false, err
		}
		reconciled = reconciled || mismatched
	}
	if _, _, _, err = h.Div(n).Add(lost.Div(n)); err != nil {
		return nil, false, err
	}
	return h.Compact(0), reconciled, nil
}

// quotient returns the sum divided by n.
func (sum *layoutSum) quotient(n float64) *histogram.FloatHistogram {
	return sum.histogram(func(slot int) float64 { return sum.sums.quotient(slot, n) })
}

// histogram returns one of the sum's layout, with a number from each slot, and without empty buckets.
func (sum *layoutSum) histogram(numberIn func(slot int) float64) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{
		Schema: sum.schema, ZeroThreshold: sum.zeroThreshold, CustomValues: sum.bounds,
		Count: numberIn(countSlot), Sum: numberIn(sumSlot), ZeroCount: numberIn(zeroSlot),
	}
	h.NegativeSpans, h.NegativeBuckets = sum.side(negativeSide, numberIn)
	h.PositiveSpans, h.PositiveBuckets = sum.side(positiveSide, numberIn)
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
