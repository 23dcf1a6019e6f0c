package topology

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheFirstRangesAreWhereSeriesHaveAlwaysGone(t *testing.T) {
	for _, shards := range []int{1, 2, 3, 7, 300, 1201, MaxShards} {
		ranges, err := (&Topology{Shards: make([][]string, shards)}).Ranges()
		require.NoError(t, err)
		requireCover(t, ranges)
		for shard, r := range ranges {
			require.Equal(t, [2]int{shard, shard}, [2]int{r.First.Shard(shards), r.Last.Shard(shards)})
		}
	}
}

// requireCover fails unless each hash is in exactly one range.
func requireCover(t *testing.T, ranges []Range) {
	var next Hash
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b Range) int { return cmp.Compare(a.First, b.First) }) {
		require.Equal(t, next, r.First)
		require.LessOrEqual(t, r.First, r.Last)
		next = r.Last + 1
	}
	require.Zero(t, next)
}

func TestSplitsHalveTheWidestRanges(t *testing.T) {
	first, err := New(3, 1)
	require.NoError(t, err)
	five, err := first.SplitTo(5)
	require.NoError(t, err)
	grown, err := five.SplitTo(24)
	require.NoError(t, err)
	require.Equal(t, five.Splits, grown.Splits[:2])
	require.NotZero(t, grown.Recorded())
	require.Nil(t, grown.SplitOf(2))
	require.Len(t, grown.Children(0), 3)

	ranges, err := grown.Ranges()
	require.NoError(t, err)
	requireCover(t, ranges)
	require.Zero(t, ranges[0].First, "series without labels stay on shard 0")
	for _, r := range ranges {
		require.InEpsilon(t, float64(math.MaxUint64)/24, float64(r.Last-r.First), 1e-9)
	}

	grown.Splits[20].Parent = (grown.Splits[20].Parent + 1) % 20
	_, err = grown.Ranges()
	require.ErrorContains(t, err, "does not divide")
}
