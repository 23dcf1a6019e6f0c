package kernel

import (
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"
)

// Prometheus works out both bounds of every bucket that it passes. The functions here look up the
// few that they need, and give the same bits. They leave rare histograms to its iterators.

// An octave describes the buckets of one schema between 1 and 2. Those of any other octave are the
// same, times a power of two.
type octave struct {
	upper, middle []float64 // by a bucket's index, less one
}

var octaves = func() (all [histogram.ExponentialSchemaMax + 1]octave) {
	for schema := range all {
		h := histogram.FloatHistogram{
			Schema: int32(schema), PositiveSpans: []histogram.Span{{Offset: 1, Length: 1 << schema}}, PositiveBuckets: make([]float64, 1<<schema),
		}
		for it, o := h.PositiveBucketIterator(), &all[schema]; it.Next(); {
			o.upper, o.middle = append(o.upper, it.At().Upper), append(o.middle, math.Sqrt(it.At().Upper*it.At().Lower))
		}
	}
	return all
}()

// scaled returns a bucket's item in a list of its schema's octave, times the bucket's power of two.
func scaled(items []float64, schema int32, index int) float64 {
	index--
	return items[index&(len(items)-1)] * math.Float64frombits(uint64(1023+index>>(schema&15))<<52)
}

// plainOctave returns the octave of h, if h has only exponential buckets, positive ones, that lie
// outside its zero bucket and far from the limits of floats.
func plainOctave(h *histogram.FloatHistogram) (o *octave, ok bool) {
	const farthest = 400 // octaves
	if h.Schema < 0 || h.Schema > histogram.ExponentialSchemaMax || len(h.NegativeBuckets) > 0 || len(h.PositiveBuckets) == 0 {
		return nil, false
	}
	end := 0
	for _, span := range h.PositiveSpans {
		end += int(span.Offset) + int(span.Length)
	}
	first := int(h.PositiveSpans[0].Offset)
	if first>>h.Schema < -farthest || end>>h.Schema > farthest {
		return nil, false
	}
	o = &octaves[h.Schema]
	return o, h.ZeroThreshold >= 0 && scaled(o.upper, h.Schema, first-1) >= h.ZeroThreshold
}

// HistogramQuantile is promql.HistogramQuantile.
func HistogramQuantile(q float64, h *histogram.FloatHistogram, name string, pos posrange.PositionRange) (float64, annotations.Annotations) {
	if o, ok := plainOctave(h); ok && q >= 0 && q <= 1 && h.Count != 0 && !math.IsNaN(h.Sum) {
		if place, fraction, ok := findRank(q, h); ok {
			index := bucketIndex(h.PositiveSpans, place)
			lower, upper := math.Log2(scaled(o.upper, h.Schema, index-1)), math.Log2(scaled(o.upper, h.Schema, index))
			return math.Exp2(lower + (upper-lower)*fraction), nil
		}
	}
	return promql.HistogramQuantile(q, h, name, pos)
}

// findRank returns which positive bucket holds a quantile, if one does, and how far up in it that is.
// As Prometheus does, it counts from the nearer end.
func findRank(q float64, h *histogram.FloatHistogram) (place int, fraction float64, ok bool) {
	var count float64
	if q >= 0.5 {
		rank := float64((1 - q) * h.Count)
		for place := len(h.PositiveBuckets) - 1; place >= 0; place-- {
			in := h.PositiveBuckets[place]
			if count += in; count >= rank && in != 0 {
				count = min(count, h.Count)
				return place, (count - rank) / in, count >= rank
			}
		}
		return 0, 0, false
	}
	rank := float64(q * h.Count)
	if h.ZeroCount > 0 {
		if count = h.ZeroCount; count >= rank {
			return 0, 0, false
		}
	}
	for place, in := range h.PositiveBuckets {
		if count += in; count >= rank && in != 0 {
			count = min(count, h.Count)
			return place, (rank - (count - in)) / in, count >= rank
		}
	}
	return 0, 0, false
}

// bucketIndex returns the index of the bucket at some place in a list that has those spans.
func bucketIndex(spans []histogram.Span, place int) int {
	index := place
	for _, span := range spans {
		if index, place = index+int(span.Offset), place-int(span.Length); place < 0 {
			break
		}
	}
	return index
}

// HistogramFraction is promql.HistogramFraction.
func HistogramFraction(lower, upper float64, h *histogram.FloatHistogram, name string, pos posrange.PositionRange) (float64, annotations.Annotations) {
	o, ok := plainOctave(h)
	if !ok || !(lower < upper) || h.Count == 0 || math.IsNaN(h.Sum) {
		return promql.HistogramFraction(lower, upper, h, name, pos)
	}
	atMostAll := func(rank float64) float64 {
		if rank > h.Count {
			return h.Count
		}
		return rank
	}
	return (atMostAll(o.rankOf(upper, h)) - atMostAll(o.rankOf(lower, h))) / h.Count, nil
}

// rankOf estimates how many of h's observations are below v.
func (o *octave) rankOf(v float64, h *histogram.FloatHistogram) (rank float64) {
	if h.ZeroCount > 0 {
		if v <= 0 {
			return 0
		} else if v < h.ZeroThreshold {
			return h.ZeroCount * (v / h.ZeroThreshold)
		}
		rank = h.ZeroCount
	}
	for index, count := range positiveBuckets(h) {
		if upper := scaled(o.upper, h.Schema, index); upper > v {
			if b := (histogram.Bucket[float64]{Lower: scaled(o.upper, h.Schema, index-1), Upper: upper}); b.Lower < v {
				rank += count * b.FractionBelow(v, false)
			}
			return rank
		}
		rank += count
	}
	return h.Count
}

// positiveBuckets yields their indexes and counts.
func positiveBuckets(h *histogram.FloatHistogram) iter.Seq2[int, float64] {
	return func(yield func(int, float64) bool) {
		index, counts := 0, h.PositiveBuckets
		for _, span := range h.PositiveSpans {
			index += int(span.Offset)
			for i, count := range counts[:span.Length] {
				if !yield(index+i, count) {
					return
				}
			}
			index, counts = index+int(span.Length), counts[span.Length:]
		}
	}
}

// TrimHistogram is h.Copy().TrimBuckets. It may overwrite out, and return that.
func TrimHistogram(out, h *histogram.FloatHistogram, at float64, upper bool) *histogram.FloatHistogram {
	o, ok := plainOctave(h)
	if !ok || !(at > h.ZeroThreshold && at > 0x1p-400 && at < 0x1p400) {
		return h.Copy().TrimBuckets(at, upper)
	}
	*out = histogram.FloatHistogram{
		CounterResetHint: h.CounterResetHint, Schema: h.Schema, ZeroThreshold: h.ZeroThreshold, ZeroCount: h.ZeroCount,
		PositiveSpans: out.PositiveSpans[:0], PositiveBuckets: slices.Grow(out.PositiveBuckets[:0], len(h.PositiveBuckets))[:len(h.PositiveBuckets)],
	}
	trimmed, occupied, cut := false, false, o.indexAbove(at, h.Schema)
	var all, sum float64
	counts := out.PositiveBuckets
	for index, count := range positiveBuckets(h) {
		kept, middle := 0.0, scaled(o.middle, h.Schema, index)
		if index == cut && count != 0 {
			kept, middle = o.trim(h.Schema, index, count, at, upper)
		} else if index < cut == upper {
			kept = count
		}
		all, sum, counts[0] = all+kept, sum+middle*kept, kept
		counts = counts[1:]
		trimmed, occupied = trimmed || kept != count, occupied || count != 0
	}
	if out.Count, out.Sum = all, sum; h.ZeroCount > 0 && !upper {
		out.ZeroCount, trimmed = 0, true
	} else if h.ZeroCount > 0 {
		out.Count, out.Sum = out.Count+h.ZeroCount, out.Sum+h.ZeroThreshold/2*h.ZeroCount
	}
	if !trimmed {
		h.CopyTo(out)
		return out
	} else if !occupied {
		return h.Copy().TrimBuckets(at, upper)
	}
	out.PositiveSpans, out.PositiveBuckets = compact(out.PositiveSpans, h.PositiveSpans, out.PositiveBuckets)
	return out
}

// indexAbove returns the index of the first bucket whose upper bound is above v.
func (o *octave) indexAbove(v float64, schema int32) int {
	half, exponent := math.Frexp(v)
	return (exponent-1)<<schema + 1 + sort.Search(len(o.upper), func(i int) bool { return o.upper[i] > 2*half })
}

// trim returns the part of a bucket that is below at, or else above it, and the middle of that part.
func (o *octave) trim(schema int32, index int, count, at float64, below bool) (kept, middle float64) {
	b := histogram.Bucket[float64]{Lower: scaled(o.upper, schema, index-1), Upper: scaled(o.upper, schema, index)}
	if b.Lower < at {
		kept = count * b.FractionBelow(at, false)
	}
	if below {
		return kept, math.Sqrt(b.Lower * at)
	}
	return count - kept, math.Sqrt(at * b.Upper)
}

// HistogramVariance is histogram_stdvar, which puts each observation in the middle of its bucket.
func HistogramVariance(h *histogram.FloatHistogram) float64 {
	var sum, lost float64
	mean := h.Sum / h.Count
	add := func(count, middle float64) {
		if count != 0 {
			v := float64(count * (middle - mean) * (middle - mean))
			next := sum + v
			fromV := next - sum
			sum, lost = next, lost+((sum-(next-fromV))+(v-fromV))
		}
	}
	if o, ok := plainOctave(h); ok {
		if h.ZeroCount > 0 {
			add(h.ZeroCount, 0)
		}
		for index, count := range positiveBuckets(h) {
			add(count, scaled(o.middle, h.Schema, index))
		}
	} else {
		for it := h.AllBucketIterator(); it.Next(); {
			b := it.At()
			add(b.Count, middleOf(&b, h.UsesCustomBuckets()))
		}
	}
	if math.IsInf(sum, 0) {
		lost = 0
	}
	return (sum + lost) / h.Count
}

func middleOf(b *histogram.Bucket[float64], custom bool) float64 {
	switch {
	case custom:
		return (b.Upper + b.Lower) / 2
	case b.Lower <= 0 && b.Upper >= 0:
		return 0
	case b.Upper < 0:
		return -math.Sqrt(b.Upper * b.Lower)
	}
	return math.Sqrt(b.Upper * b.Lower)
}
