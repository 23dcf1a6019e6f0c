package dataset

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
)

// A native histogram has the schema and the zero threshold that Prometheus's Go
// client gives it, and its observations fall into nativeBuckets buckets in a row.
const (
	nativeSchema  = 3
	zeroThreshold = 0x1p-128
	nativeBuckets = 40
)

// Native reports whether the series' samples are native histograms.
func (s Series) Native() bool { return s.Family == RPCs }

// SelectsNative reports whether a selector's metric name lets it match native histograms.
func SelectsNative(matchers []*labels.Matcher) bool { return nameMatches(matchers, RPCs.names()[0]) }

// Histograms returns the samples in [mint, maxt] of a series that is Native. A
// stale marker is a histogram whose sum is the stale NaN.
func (s Series) Histograms(mint, maxt int64) ([]int64, []*histogram.Histogram) {
	ts, sums := s.Append(nil, nil, mint, maxt)
	hs, deltas := make([]*histogram.Histogram, len(ts)), make([]int64, len(ts)*nativeBuckets)
	var counts []float64
	for b := range nativeBuckets {
		ts, counts = s.appendColumn(ts[:0], counts[:0], mint, maxt, func(r run) { r.observations(b, 1) })
		for i, count := range counts {
			deltas[i*nativeBuckets+b] = int64(count)
		}
	}
	for i, sum := range sums {
		if hs[i] = (&histogram.Histogram{Sum: sum}); !value.IsStaleNaN(sum) {
			setBuckets(hs[i], s.Target.firstBucket(), deltas[i*nativeBuckets:][:nativeBuckets:nativeBuckets])
		}
	}
	return ts, hs
}

// setBuckets takes the buckets' counts, and keeps their slice. As a client does,
// it leaves out the buckets that are still empty, unless the gap is short.
func setBuckets(h *histogram.Histogram, first int, counts []int64) {
	var before int64
	for b, count := range counts {
		h.Count += uint64(count)
		counts[b], before = count-before, count
	}
	h.Schema, h.ZeroThreshold = nativeSchema, zeroThreshold
	h.PositiveSpans, h.PositiveBuckets = []histogram.Span{{Offset: int32(first), Length: nativeBuckets}}, counts
	h.Compact(2)
}

// firstBucket returns the index of the target's fastest bucket: from 1 to 8 ms.
func (t *Target) firstBucket() int { return -80 + below(t.job.key>>8, 20) + below(t.slotKey>>8, 5) }

// observations adds those that fall into one bucket. They are about log-normal.
func (r run) observations(bucket int, weight float64) {
	fromMiddle := bucket - nativeBuckets/2
	peak := 24 + below(r.target.slotKey, 12)
	r.count(rateClass(peak-fromMiddle*fromMiddle/14), hash(r.target.key^saltBucket, int64(bucket)), weight)
}

// observedSeconds fills a native histogram's sum.
func (r run) observedSeconds() {
	for b := range nativeBuckets {
		index := r.target.firstBucket() + b
		r.observations(b, math.Ldexp(bucketMiddles[index&7], index>>nativeSchema))
	}
}

// bucketMiddles[i] is 2^((i-0.5)/8). They are written out, since math.Exp2 may
// round differently on another processor.
var bucketMiddles = [1 << nativeSchema]float64{
	0.9576032806985737, 1.0442737824274138, 1.1387886347566916, 1.241857812073484,
	1.3542555469368927, 1.4768261459394993, 1.6104903319492543, 1.7562521603732995,
}
