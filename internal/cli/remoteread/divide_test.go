package remoteread

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/promql/plan"
)

func TestPivotsHalveAnyValuesDownToOne(t *testing.T) {
	random, alphabet := rand.New(rand.NewPCG(1, 2)), []rune("\x00\n.|\\aAbé😀")
	all := make([]string, 500)
	for i := range all {
		for range random.IntN(6) {
			all[i] += string(alphabet[random.IntN(len(alphabet))])
		}
	}
	slices.Sort(all)
	all = slices.Compact(all)
	var check func(s Selector, want []string)
	check = func(s Selector, want []string) {
		require.LessOrEqual(t, len(s), 2)
		require.Equal(t, want, slices.DeleteFunc(slices.Clone(all), func(v string) bool { return !s.allows("a", v) }), s)
		pivot, ok := middle(want)
		require.Equal(t, len(want) > 1, ok)
		if ok {
			halves := s.Divide(Pivot{"a", pivot})
			check(halves[0], want[:len(want)/2])
			check(halves[1], want[len(want)/2:])
		}
	}
	check(nil, all)
}

func TestFanoutTakesTheLongestPivots(t *testing.T) {
	var patterns []string
	for _, half := range (Selector{}).Divide(Pivot{"a", strings.Repeat("x", maxPivot)}) {
		patterns = append(patterns, half[0].Value, half[0].Value)
	}
	require.NoError(t, plan.CheckPatterns(patterns))
}
