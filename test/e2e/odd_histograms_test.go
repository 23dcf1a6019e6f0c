package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// Prometheus's own arithmetic between two such histograms fails, and so does Fanout's, with 422.
func TestSpansWithoutBucketsChangeNoSum(t *testing.T) {
	t.Parallel()
	c, start := small(t), time.Now().Add(-20*time.Minute).Truncate(time.Minute)
	random := rand.New(rand.NewPCG(1, 2))
	var all []prompb.TimeSeries
	for n := range 40 {
		odd, tidy := harness.Series(start, time.Minute, 0, nil, "odd", "n", fmt.Sprint(n)), harness.Series(start, time.Minute, 0, nil, "tidy", "n", fmt.Sprint(n))
		for i := range 10 {
			h := histogram.FloatHistogram{Schema: int32(random.IntN(1 + n%2))}
			plain, gap := h, int32(0)
			for range 1 + random.IntN(3) {
				span := histogram.Span{Offset: random.Int32N(2), Length: random.Uint32N(2)}
				h.PositiveSpans, gap = append(h.PositiveSpans, span), gap+span.Offset
				if span.Length > 0 {
					plain.PositiveSpans, gap = append(plain.PositiveSpans, histogram.Span{Offset: gap, Length: 1}), 0
					h.PositiveBuckets, h.Count = append(h.PositiveBuckets, float64(1+i)), h.Count+float64(1+i)
				}
			}
			plain.PositiveBuckets, plain.Count = h.PositiveBuckets, h.Count
			at := start.Add(time.Duration(i) * time.Minute).UnixMilli()
			odd.Histograms, tidy.Histograms = append(odd.Histograms, prompb.FromFloatHistogram(at, &h)), append(tidy.Histograms, prompb.FromFloatHistogram(at, &plain))
		}
		all = append(all, odd, tidy)
	}
	c.Write(all...).OK()
	ask := func(query, metric string) harness.Response {
		return c.Strong().QueryRange(strings.ReplaceAll(query, "X", metric), start, start.Add(9*time.Minute), time.Minute)
	}
	require.ErrorContains(t, ask("rate(X[3m])", "odd").Err(), "422")
	for _, query := range []string{"X * 1", "sum(X)", "avg by (n) (X)"} {
		odd := ask(query, "odd")
		require.NoError(t, odd.Err(), query)
		require.True(t, ask(query, "tidy").Result() == odd.Result(), query)
	}
}
