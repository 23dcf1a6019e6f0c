package native

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/native/nativetest"
)

// text shows every bit of a histogram.
func text(h *histogram.FloatHistogram) string {
	var bits []uint64
	for _, v := range slices.Concat([]float64{h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum}, h.NegativeBuckets, h.PositiveBuckets, h.CustomValues) {
		bits = append(bits, math.Float64bits(v))
	}
	return fmt.Sprintf("%d %d %v %v %x", h.CounterResetHint, h.Schema, h.NegativeSpans, h.PositiveSpans, bits)
}

func keep(runs []Run, r Run, ok bool) []Run {
	if !ok {
		return runs
	}
	// With slack, a run is read by the vector code, if there is any.
	r.Data = append(make([]byte, 0, len(r.Data)+len(runs)%2*chunk.Slack), r.Data...)
	return append(runs, r)
}

// Histograms are dealt at random to two blocks and a head, and read back in a window, in any order.
func FuzzRuns(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 0))
		source, jitter, at := nativetest.New(r), int64(1)<<r.IntN(20), r.Int64()>>r.IntN(63)/2-1e12
		var (
			ts         []int64
			hs         []*histogram.FloatHistogram
			runs, head []Run
			encoders   [2]Encoder
			singles    Singles
			to         int
		)
		for range 1 + r.IntN(500) {
			at += 15_000 + r.Int64N(jitter)
			h := source.Next()
			require.NoError(t, h.Validate())
			if ts, hs = append(ts, at), append(hs, h); r.IntN(100) == 0 {
				to = r.IntN(3)
			}
			if to < len(encoders) {
				ended, ok := encoders[to].Add(at, h)
				runs = keep(runs, ended, ok)
			} else if len(head) == 0 {
				head = keep(head, singles.Encode(at, h, nil), true)
			} else {
				head = keep(head, singles.Encode(at, h, &head[len(head)-1]), true)
			}
		}
		for i := range encoders {
			ended, ok := encoders[i].End()
			runs = keep(runs, ended, ok)
		}

		from := r.IntN(len(ts))
		end := from + 1 + r.IntN(len(ts)-from)
		ts, hs = ts[from:end], hs[from:end]
		var clipped []Run
		for _, run := range append(runs, head...) {
			if run = run.Clip(ts[0]-r.Int64N(2), ts[len(ts)-1]+r.Int64N(2)); run.Len() > 0 {
				clipped = append(clipped, run)
			}
		}
		var s Series
		s.Reset(Sort(clipped))
		require.Equal(t, ts, s.T)

		const block = int64(2 * time.Hour / time.Millisecond) // whose end is rounded as in Prometheus's tsdb.rangeForTimestamp
		var c Cursor
		var got histogram.FloatHistogram
		c.Reset(&s)
		for _, i := range slices.Concat(r.Perm(len(ts)), slices.Sorted(slices.Values(r.Perm(len(ts))))) {
			want := *hs[i]
			if i > 0 && !isGauge(&want) && sameShape(&want, hs[i-1]) && !want.DetectReset(hs[i-1]) && ts[i] < ts[i-1]/block*block+block {
				want.CounterResetHint = histogram.NotCounterReset
			}
			c.Seek(i)
			c.Read(&got)
			require.Equal(t, text(&want), text(&got), "histogram %d", i)
		}
	})
}

func TestEveryBitOfACountComesBack(t *testing.T) {
	counts := []float64{0, math.Copysign(0, -1), 1, 1 << 53, 1 << 62, 1 << 63, 1e300, 5e-324, math.Inf(1), math.NaN()}
	for _, a := range counts {
		for _, b := range counts {
			var e Encoder
			var hs []*histogram.FloatHistogram
			for i, v := range []float64{a, b, b, a} {
				hs = append(hs, &histogram.FloatHistogram{
					CounterResetHint: histogram.GaugeType, Sum: -v, ZeroCount: v,
					PositiveSpans: []histogram.Span{{Offset: 1, Length: 3}}, PositiveBuckets: []float64{float64(i), v, v},
				})
				e.Add(math.MinInt64+int64(i)<<61, hs[i])
			}
			run, _ := e.End()
			run.Data = slices.Grow(run.Data, chunk.Slack)
			var s Series
			var c Cursor
			s.Reset([]Run{run})
			c.Reset(&s)
			for i, want := range hs {
				var got histogram.FloatHistogram
				c.Seek(i)
				c.Read(&got)
				require.Equal(t, text(want), text(&got))
				require.Equal(t, math.MinInt64+int64(i)<<61, s.T[i])
			}
		}
	}
}

func TestEmptyBucketsMakeNoConflict(t *testing.T) {
	var comparer Comparer
	sent := &histogram.FloatHistogram{Count: 3, Sum: 1, PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []float64{3}}
	padded := &histogram.FloatHistogram{Count: 3, Sum: 1, PositiveSpans: []histogram.Span{{Length: 3}}, PositiveBuckets: []float64{0, 3, 0}}
	other := &histogram.FloatHistogram{Count: 3, Sum: 1, PositiveSpans: []histogram.Span{{Length: 3}}, PositiveBuckets: []float64{0, 0, 3}}
	for stored, resent := range map[*histogram.FloatHistogram]*histogram.FloatHistogram{sent: padded, padded: sent} {
		run := new(Singles).Encode(0, stored, nil)
		require.True(t, comparer.StartsWith(&run, resent))
		require.False(t, comparer.StartsWith(&run, other))
	}
}
