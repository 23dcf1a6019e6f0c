//go:build !purego

package chunk

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheEncodersLoopsAgreeWithTheirPortableTwins(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	odd := []float64{stale(), math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1), 1 << 63, -1 << 63, 1 << 53, 0.1, -0.5, 1e-13, 0}
	for range 20_000 {
		n, scale, most := 1+random.IntN(frameLen), divisors[random.IntN(2)*random.IntN(rawBits)], uint64(1)<<random.IntN(64)
		ts, xs, vs := make([]int64, n), make([]int64, n), make([]float64, n)
		x, down := random.Int64N(1000)-500, int64(most/2)*random.Int64N(2)
		for i := range n {
			x += int64(random.Uint64N(most)) - down
			ts[i], xs[i], vs[i] = 15_000*int64(i), x, float64(x)/scale
			if random.IntN(n) == 0 {
				ts[i], xs[i], vs[i] = ts[i]+1, x-random.Int64N(3), odd[random.IntN(len(odd))]
			}
		}
		require.Equal(t, punctualPortable(ts, 15_000), punctual(ts, 15_000))
		require.Equal(t, untilStalePortable(vs[1:]), untilStale(vs[1:]))
		require.Equal(t, risingValuesPortable(vs), risingValues(vs))
		require.Equal(t, slices.IsSorted(xs), isSorted(xs))

		want, got := make([]int64, n), make([]int64, n+1)
		wantN, wantAll := scaleFirstPortable(want, vs[1:], scale)
		gotN, gotAll := scaleFirst(got, vs[1:], scale)
		require.Equal(t, append(want[:wantN], wantAll), append(got[:gotN:gotN], gotAll), "%v times %v", vs[1:], scale)
		require.Zero(t, got[n-1], "nothing is written beyond the values")

		var portable, e columnEncoder
		drops := !slices.IsSorted(xs) || random.IntN(2) == 0
		require.Equal(t, portable.addFramePortable(xs, drops), e.addFrame(xs, drops))
		require.Equal(t, string(portable.planes), string(e.planes), "%v", xs)
	}
}
