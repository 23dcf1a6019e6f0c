package topology

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func halve(l *Layout, parent, child int) Birth {
	r := l.Range(parent)
	return Birth{Parent: parent, Child: child, Range: Range{r.First + (r.Last-r.First)/2 + 1, r.Last}}
}

func TestEachHashOfALayoutHasOneOwner(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, first := range []int{1, 3, 30} {
		l := FirstLayout(first)
		for range 1000 {
			h := Hash(random.Uint64())
			require.Equal(t, h.Shard(first), l.Owner(h))
		}
		for child := first + 1; child < first+100; child += 2 {
			shards := slices.Collect(l.All())
			l = l.With(halve(l, shards[random.IntN(len(shards))], child))
			require.Equal(t, []any{len(shards) + 1, child + 1, false}, []any{l.Len(), l.Span(), l.Has(child - 1)})
			var hashes Hash
			for shard := range l.All() {
				r := l.Range(shard)
				require.Equal(t, [2]int{shard, shard}, [2]int{l.Owner(r.First), l.Owner(r.Last)})
				hashes += r.Last - r.First + 1
			}
			require.Zero(t, hashes, "all 2^64")
		}
	}
}

func TestALayoutTakesAParentsBirthsOnlyInTheirOrder(t *testing.T) {
	first := FirstLayout(2)
	elder := halve(first, 0, 2)
	younger, grandchild := halve(first.With(elder), 0, 3), halve(first.With(elder), 2, 4)
	require.Same(t, first, first.With(younger, grandchild))

	all := first.With(elder, younger, grandchild)
	require.Equal(t, []int{5, 2, 1}, []int{all.Len(), all.Children(0), all.Children(2)})
	require.Same(t, all, all.With(elder, younger, grandchild))
	require.Equal(t, []int{0, 1, 2, 4}, slices.Collect(all.Undo(0, 1).All()))
	require.Equal(t, first.Range(0), all.Undo(0, 0).Range(0))
	require.Equal(t, 2, all.Undo(0, 0).Len())
}
