//go:build !purego

package native

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

func TestAVX2ReadsGroupsAsPlainGoDoes(t *testing.T) {
	if !vectors {
		t.Skip("the processor has no AVX2")
	}
	random := rand.New(rand.NewPCG(5, 6))
	number := func() int64 { return int64(random.Uint64()) >> random.IntN(65) }
	row := func() unsafe.Pointer {
		b := make([]byte, 256+chunk.Slack)
		for i := range b {
			b[i] = byte(random.Uint32())
		}
		return unsafe.Pointer(&b[0])
	}
	for range 20_000 {
		n := random.IntN(5 * lanes)
		groups, used := make([]group, groupCount(n)), [2]uint{random.UintN(64), random.UintN(64)}
		for i := range lanes * len(groups) {
			g, lane := &groups[i/lanes], i%lanes
			g.anchors[lane], g.slopes[lane], g.depths[lane] = number(), number(), number()
			for k, h := range []*heights{&g.keys, &g.between} {
				width := min(random.UintN(widestAVX2+8), widestAVX2)
				h.masks[lane], h.bits[lane] = 1<<width-1, uint64(place(&used[k], width))
				if i >= n { // left by another run
					h.bits[lane] = random.Uint64()
				}
			}
		}
		r := rowRef{row(), row(), row(), random.IntN(33), random.IntN(keySpacing), random.IntN(4) == 0}
		got, want := make([]float64, n+lanes), make([]float64, n+lanes)
		readGroupsAVX2(got[:n], groups, &r)
		readGroupsPortable(want[:n], groups, &r)
		if !slices.EqualFunc(got, want, func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }) {
			t.Fatalf("%+v: got %v, want %v", r, got, want)
		}
	}
}
