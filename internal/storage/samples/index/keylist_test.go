package index

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewPairsAreSortedAsAMergeComparesThem(t *testing.T) {
	for seed := range uint64(50) {
		r := rand.New(rand.NewPCG(seed, 0))
		var w keyWriter
		for range 1 + r.IntN(300) {
			name := []string{"a", "ab", "b", strings.Repeat("a", 200)}[r.IntN(4)]
			value := name
			for range r.IntN(6) {
				value += []string{"\x00", "\xff", "x", "12345678"}[r.IntN(4)]
			}
			w.add(alias(AppendLabel(nil, name, value)))
		}
		want := make([]uint32, w.pairs.len())
		for n := range want {
			want[n] = uint32(n)
		}
		slices.SortFunc(want, func(a, b uint32) int { return comparePairs(alias(w.pairs.at(a)), alias(w.pairs.at(b))) })
		require.Equal(t, want, w.order())
	}
}
