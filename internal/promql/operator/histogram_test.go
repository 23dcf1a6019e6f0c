package operator

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

func TestTidyQuantileHasPrometheussBits(t *testing.T) {
	r, tidy := rand.New(rand.NewPCG(1, 1)), 0
	pick := func(from ...float64) float64 { return from[r.IntN(len(from))] }
	for range 100_000 {
		var buckets promql.Buckets
		b := promql.Bucket{UpperBound: pick(-2, -1, 0)}
		for range 1 + r.IntN(4) {
			b.UpperBound += pick(0, 0.5, 1, 1, 1, 3)
			b.Count += pick(0, 0, 1, 1, r.Float64(), r.Float64(), r.Float64(), 1e-13, 1e-320, -0.5, pick(math.NaN(), math.Inf(1)))
			buckets = append(buckets, b)
		}
		buckets[len(buckets)-1].UpperBound += pick(0, math.Inf(1), math.Inf(1), math.Inf(1))
		q := pick(0, 1, 0.5, r.Float64(), r.Float64(), pick(-1, 2, math.NaN()))
		if got, ok := tidyQuantile(q, buckets); ok {
			want, forced, fixed, _, _, _ := promql.BucketQuantile(q, slices.Clone(buckets))
			require.True(t, !forced && !fixed && (got == want || math.IsNaN(got) && math.IsNaN(want)), "%v of %v: got %v, want %v", q, buckets, got, want)
			tidy++
		}
	}
	require.Greater(t, tidy, 10_000)
}
