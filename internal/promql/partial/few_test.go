package partial

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/util/kahansum"
	"github.com/stretchr/testify/require"
)

func TestStridesRoundAsSingleAdditionsDo(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	// Few bits make ties, and sums that land on a power of 2.
	draw := func(exponent int) float64 {
		bits := 1 + random.IntN(53)
		return math.Ldexp(float64(random.Int64N(2<<bits)-1<<bits), exponent-bits-random.IntN(2)*random.IntN(56))
	}
	for range 30_000 {
		exponent := []int{0, 0, 0, -1040, 1015}[random.IntN(5)]
		start, v, count := draw(exponent), draw(exponent), random.Int64N(600)
		if random.IntN(3) == 0 { // near a power of 2, in quarters of its last bit
			start = math.Ldexp(1+float64(random.IntN(200)-100)*0x1p-52, exponent)
			v = math.Ldexp(float64(random.IntN(41)-20), exponent-54)
		}
		sum, want, got := start, []float64{}, []float64{}
		for i := int64(0); i < count && finite(sum); i++ {
			var lost float64
			sum, lost = kahansum.Inc(v, sum, 0)
			want = append(want, lost)
		}
		strode := addOften(start, v, count, func(each float64, times int64) {
			for range times {
				got = append(got, each)
			}
		})
		require.Equal(t, sum, strode, "%x + %d * %x", start, count, v)
		require.True(t, slices.Equal(want, got), "%x + %d * %x", start, count, v)
	}

	strides := 0
	addOften(0, 0.1, math.MaxUint32, func(float64, int64) { strides++ })
	require.Less(t, strides, 150)
}
