package kernel

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// histogramTotal is sum_over_time and avg_over_time, of histograms that all have the same buckets.
// It adds up each window afresh, with Prometheus's compensation for rounding.
func histogramTotal(mean bool) histogramWindow {
	return func(w *Histograms, first, last int) (float64, *histogram.FloatHistogram, bool) {
		if w.series.Odd || slices.ContainsFunc(w.series.BreaksIn(first, last), reshapes) {
			return 0, nil, false
		}
		_, sum, ok := w.sample(first)
		if !ok || first == last {
			return steps.Absent, sum, ok
		}
		h, lost := &w.other, &w.lost
		sum.CopyTo(lost)
		lost.Count, lost.Sum, lost.ZeroCount = 0, 0, 0
		clear(lost.NegativeBuckets)
		clear(lost.PositiveBuckets)
		for i := first + 1; i <= last; i++ {
			if !w.readSample(i, h) || !sameSpans(sum, h) || !w.proceed(h) {
				return 0, nil, false
			}
			if h.CounterResetHint != sum.CounterResetHint {
				sum.CounterResetHint = histogram.UnknownCounterReset
			}
			sum.Count, lost.Count = kahansum.Inc(h.Count, sum.Count, lost.Count)
			sum.Sum, lost.Sum = kahansum.Inc(h.Sum, sum.Sum, lost.Sum)
			sum.ZeroCount, lost.ZeroCount = kahansum.Inc(h.ZeroCount, sum.ZeroCount, lost.ZeroCount)
			addCompensated(sum.NegativeBuckets, lost.NegativeBuckets, h.NegativeBuckets)
			addCompensated(sum.PositiveBuckets, lost.PositiveBuckets, h.PositiveBuckets)
		}
		// The engine goes over to a running mean where a sum overflows.
		if all := checksum(sum); math.IsInf(all, 0) || math.IsNaN(all) {
			return 0, nil, false
		}
		if mean {
			sum.Div(float64(last + 1 - first))
			lost.Div(float64(last + 1 - first))
		}
		return steps.Absent, sum, w.add(sum, lost, 1)
	}
}

// checksum is finite if every number in h is, and none is huge.
func checksum(h *histogram.FloatHistogram) float64 {
	all := h.Count + h.Sum + h.ZeroCount
	for _, counts := range [...][]float64{h.NegativeBuckets, h.PositiveBuckets} {
		for _, count := range counts {
			all += count
		}
	}
	return all
}

// addCompensated adds vs to sums, and what that rounds away to lost.
func addCompensated(sums, lost, vs []float64) {
	lost, vs = lost[:len(sums)], vs[:len(sums)]
	for i, sum := range sums {
		sums[i] = sum + vs[i]
		fromV := sums[i] - sum
		lost[i] += (sum - (sums[i] - fromV)) + (vs[i] - fromV)
	}
}
