package kernel

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// histogramRate reads a window's first and last histograms, and the one before each reset.
func histogramRate(kind int64) histogramWindow {
	return func(w *Histograms, first, last int) (float64, *histogram.FloatHistogram, bool) {
		if first == last {
			return steps.Absent, nil, true
		}
		h, firstCount := w.change(first, last, kind)
		if h == nil {
			return 0, nil, false
		}
		if w.SkipBuckets && h.Sum == 0 && len(w.series.BreaksIn(first, first+1)) > 0 {
			h.Sum = 0 // and not -0, since the engine adds an empty histogram for that reset
		}
		ts := w.series.T
		sampled := float64(ts[last]-ts[first]) / 1000
		toStart, toEnd := float64(ts[first]-w.start)/1000, float64(w.end-ts[last])/1000
		gap := sampled / float64(last-first)
		if toStart >= gap*1.1 {
			toStart = gap / 2
		}
		if toEnd >= gap*1.1 {
			toEnd = gap / 2
		}
		if kind&counter != 0 && h.Count > 0 && firstCount >= 0 {
			if toZero := float64(sampled * (firstCount / h.Count)); toZero < toStart {
				toStart = toZero
			}
		}
		factor := (sampled + toStart + toEnd) / sampled
		if kind&perSecond != 0 {
			factor /= (time.Duration(w.end-w.start) * time.Millisecond).Seconds()
		}
		return steps.Absent, combine(multiplyBuckets, h, h, factor), true
	}
}

// lastHistogramChange is irate and idelta.
func lastHistogramChange(kind int64) histogramWindow {
	return func(w *Histograms, first, last int) (float64, *histogram.FloatHistogram, bool) {
		if first == last {
			return steps.Absent, nil, true
		}
		h, _ := w.change(last-1, last, kind)
		if h != nil && kind&perSecond != 0 {
			combine(divideBuckets, h, h, float64(w.series.T[last]-w.series.T[last-1])/1000)
		}
		return steps.Absent, h, h != nil
	}
}

// change returns how much the histograms have grown from first to last, and the count of the first.
// It returns nil if that is left to the engine.
func (w *Histograms) change(first, last int, kind int64) (h *histogram.FloatHistogram, firstCount float64) {
	resets, ok := w.resets(first, last, kind&counter != 0)
	if !ok || w.series.Odd && !w.SkipBuckets {
		return nil, 0
	}
	w.read(first, &w.other)
	if h = w.take(w.at(last).Width()); h == nil {
		return nil, 0
	}
	w.read(last, h)
	firstCount = w.other.Count

	// A histogram that is reset at once is left out, where Prometheus would subtract and add it.
	if len(resets) > 0 && resets[0].At == first+1 {
		resets = resets[1:]
	} else if !w.add(h, &w.other, -1) {
		return nil, 0
	}
	for _, reset := range resets {
		if w.read(reset.At-1, &w.other); !w.add(h, &w.other, 1) || !w.proceed(h) {
			return nil, 0
		}
	}
	if h.CounterResetHint = histogram.GaugeType; !w.Padded {
		w.spans = append(append(w.spans[:0], h.NegativeSpans...), h.PositiveSpans...)
		negative, positive := w.spans[:len(h.NegativeSpans)], w.spans[len(h.NegativeSpans):]
		h.NegativeSpans, h.NegativeBuckets = compact(h.NegativeSpans[:0], negative, h.NegativeBuckets)
		h.PositiveSpans, h.PositiveBuckets = compact(h.PositiveSpans[:0], positive, h.PositiveBuckets)
	}
	return h, firstCount
}

func (w *Histograms) read(i int, h *histogram.FloatHistogram) {
	if w.SkipBuckets {
		w.at(i).ReadTotals(h)
	} else {
		w.at(i).ReadPadded(h)
	}
}

// add adds other, times 1 or -1, to the histogram that was taken last. It reports
// whether there was memory for that.
func (w *Histograms) add(h, other *histogram.FloatHistogram, sign float64) bool {
	if !sameSpans(h, other) {
		w.used-- // to take it again, with room for more buckets
		if w.take(width(h)+width(other)) == nil {
			return false
		}
		if sign < 0 {
			_, _, _, w.err = h.Sub(other)
		} else {
			_, _, _, w.err = h.Add(other)
		}
		return w.err == nil
	}
	combine(addBuckets, h, other, sign)
	return true
}

func sameSpans(a, b *histogram.FloatHistogram) bool {
	return slices.Equal(a.PositiveSpans, b.PositiveSpans) && slices.Equal(a.NegativeSpans, b.NegativeSpans)
}

func width(h *histogram.FloatHistogram) int {
	return len(h.NegativeSpans) + len(h.NegativeBuckets) + len(h.PositiveSpans) + len(h.PositiveBuckets)
}

// A bucketOp replaces a count by a function of it, of another histogram's count, and of a number x.
type bucketOp int

const (
	addBuckets      bucketOp = iota // adds the other count times x
	multiplyBuckets                 // by x
	divideBuckets
)

func (op bucketOp) of(count, other, x float64) float64 {
	switch op {
	case addBuckets:
		return count + other*x
	case multiplyBuckets:
		return count * x
	}
	return count / x
}

// combine applies op to every number in h, and returns h. The other histogram has the same buckets.
func combine(op bucketOp, h, other *histogram.FloatHistogram, x float64) *histogram.FloatHistogram {
	side := func(counts, others []float64) {
		done := combineInLanes(op, counts, others, x)
		counts, others = counts[done:], others[done:len(counts)]
		switch op {
		case addBuckets:
			for i, other := range others {
				counts[i] = addBuckets.of(counts[i], other, x)
			}
		case multiplyBuckets:
			for i := range counts {
				counts[i] *= x
			}
		default:
			for i := range counts {
				counts[i] /= x
			}
		}
	}
	h.Count, h.Sum, h.ZeroCount = op.of(h.Count, other.Count, x), op.of(h.Sum, other.Sum, x), op.of(h.ZeroCount, other.ZeroCount, x)
	side(h.NegativeBuckets, other.NegativeBuckets)
	side(h.PositiveBuckets, other.PositiveBuckets)
	return h
}

// compact drops the empty buckets of one side in place, as FloatHistogram.Compact(0) does more
// slowly. It appends the spans of the rest to kept, which is empty.
func compact(kept, spans []histogram.Span, counts []float64) ([]histogram.Span, []float64) {
	var read, written int
	var gap int32 // the buckets since the last that was kept
	for _, span := range spans {
		gap += span.Offset
		for end := read + int(span.Length); read < end; {
			for ; read < end && counts[read] == 0; read++ {
				gap++
			}
			from := written
			for ; read < end && counts[read] != 0; read, written = read+1, written+1 {
				counts[written] = counts[read]
			}
			switch n := uint32(written - from); {
			case n == 0:
			case gap == 0 && len(kept) > 0:
				kept[len(kept)-1].Length += n
			default:
				kept, gap = append(kept, histogram.Span{Offset: gap, Length: n}), 0
			}
		}
	}
	return kept, counts[:written]
}
