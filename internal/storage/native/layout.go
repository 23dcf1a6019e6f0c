package native

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
)

// A layout says which buckets a histogram has.
type layout struct {
	negative, positive []histogram.Span
}

func layoutOf(h *histogram.FloatHistogram) layout { return layout{h.NegativeSpans, h.PositiveSpans} }

// equal compares span by span.
func (l *layout) equal(m *layout) bool {
	return slices.Equal(l.positive, m.positive) && slices.Equal(l.negative, m.negative)
}

func (l *layout) set(m layout) {
	l.negative, l.positive = append(l.negative[:0], m.negative...), append(l.positive[:0], m.positive...)
}

func (l *layout) buckets() int { return countBuckets(l.negative) + countBuckets(l.positive) }

func countBuckets(spans []histogram.Span) (n int) {
	for _, s := range spans {
		n += int(s.Length)
	}
	return n
}

func (l *layout) append(b []byte) []byte {
	for _, spans := range [...][]histogram.Span{l.negative, l.positive} {
		b = binary.AppendUvarint(b, uint64(len(spans)))
		for _, s := range spans {
			b = binary.AppendUvarint(binary.AppendVarint(b, int64(s.Offset)), uint64(s.Length))
		}
	}
	return b
}

func (l *layout) decode(d *decoder) {
	for _, spans := range [...]*[]histogram.Span{&l.negative, &l.positive} {
		*spans = resize(*spans, int(d.uvarint()))
		for i := range *spans {
			(*spans)[i] = histogram.Span{Offset: int32(d.varint()), Length: uint32(d.uvarint())}
		}
	}
}

// unite appends to dst the spans of the buckets that either a or b has.
func unite(dst, a, b []histogram.Span) []histogram.Span {
	var aEnd, bEnd, end int32 // of the spans already taken, and of dst
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && bEnd+b[0].Offset < aEnd+a[0].Offset {
			a, aEnd, b, bEnd = b, bEnd, a, aEnd
		}
		start := aEnd + a[0].Offset
		aEnd, a = start+int32(a[0].Length), a[1:]
		if len(dst) == 0 || start > end {
			dst, end = append(dst, histogram.Span{Offset: start - end}), start
		}
		if aEnd > end {
			dst[len(dst)-1].Length += uint32(aEnd - end)
			end = aEnd
		}
	}
	return dst
}

// places yields the place and the length of each span of part among the buckets of whole, which is
// what unite made of part and others.
func places(part, whole []histogram.Span) iter.Seq2[int, int] {
	return func(yield func(place, length int) bool) {
		var index, passed, place int // of part's next bucket; where the spans passed in whole end, and their buckets
		for _, s := range part {
			index += int(s.Offset)
			for index+int(s.Length) > passed+int(whole[0].Offset)+int(whole[0].Length) {
				passed += int(whole[0].Offset) + int(whole[0].Length)
				place, whole = place+int(whole[0].Length), whole[1:]
			}
			if !yield(place+index-passed-int(whole[0].Offset), int(s.Length)) {
				return
			}
			index += int(s.Length)
		}
	}
}

// isOdd reports whether h has an empty span, a bucket that may lie inside its zero bucket, or one
// so far out that arithmetic on its index could overflow.
func isOdd(h *histogram.FloatHistogram) bool {
	const far = 1 << 24
	for _, spans := range [...][]histogram.Span{h.NegativeSpans, h.PositiveSpans} {
		index := 0
		for _, s := range spans {
			if index += int(s.Offset) + int(s.Length); s.Length == 0 || index < -far || index > far {
				return true
			}
		}
		if len(spans) > 0 && !h.UsesCustomBuckets() {
			upper := math.Exp2(math.Ldexp(float64(spans[0].Offset), -int(h.Schema)))
			if upper <= 1.001*h.ZeroThreshold || upper < 1e-300 {
				return true
			}
		}
	}
	return !(h.ZeroThreshold >= 0)
}

// sameShape reports whether two histograms are of one kind, and have the same bounds for a bucket.
func sameShape(h, before *histogram.FloatHistogram) bool {
	sameBits := func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
	return isGauge(h) == isGauge(before) && h.Schema == before.Schema && sameBits(h.ZeroThreshold, before.ZeroThreshold) &&
		slices.EqualFunc(h.CustomValues, before.CustomValues, sameBits)
}

func isGauge(h *histogram.FloatHistogram) bool { return h.CounterResetHint == histogram.GaugeType }

// continues reports whether h has the shape of the histogram before it, and is no counter's reset.
func continues(h, before *histogram.FloatHistogram) bool {
	if !sameShape(h, before) {
		return false
	}
	if isGauge(h) {
		return true
	}
	// This spares DetectReset's iterators where nothing has dropped.
	if l, m := layoutOf(h), layoutOf(before); l.equal(&m) && h.ZeroThreshold >= 0 && h.Count >= before.Count && h.ZeroCount >= before.ZeroCount &&
		noneDrops(h.PositiveBuckets, before.PositiveBuckets) && noneDrops(h.NegativeBuckets, before.NegativeBuckets) {
		return true
	}
	unhinted := *h
	unhinted.CounterResetHint = histogram.UnknownCounterReset
	return h.ZeroThreshold >= 0 && !unhinted.DetectReset(before)
}

func noneDrops(counts, before []float64) bool {
	for i, count := range counts {
		if count < before[i] {
			return false
		}
	}
	return true
}

// appendBound writes a float's bytes in reverse, which makes round ones short.
func appendBound(b []byte, v float64) []byte {
	return binary.AppendUvarint(b, bits.ReverseBytes64(math.Float64bits(v)))
}

func (d *decoder) bound() float64 { return math.Float64frombits(bits.ReverseBytes64(d.uvarint())) }
