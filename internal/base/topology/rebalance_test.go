package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrowingMovesWholeTriples(t *testing.T) {
	old, err := New(6, 1)
	require.NoError(t, err)
	for i := 6; i < 9; i++ {
		old.add(Store, i)
	}
	grown, err := old.Rebalanced()
	require.NoError(t, err)
	first, second, third := old.Shards[0], old.Shards[3], []string{"store-6", "store-7", "store-8"}
	require.Equal(t, [][]string{first, first, third, second, second, third}, grown.Shards)
	require.Equal(t, old.Version+1, grown.Version)
	require.Equal(t, first, old.Shards[2], "the old version is shared, and must not change")

	again, err := grown.Rebalanced()
	require.NoError(t, err)
	require.Equal(t, grown.Shards, again.Shards)
}

func TestRetiringSpreadsShardsWithinTheZone(t *testing.T) {
	old, err := New(9, 1)
	require.NoError(t, err)
	old.Nodes[1].Retired = true
	require.ErrorContains(t, old.Validate(), "retired")
	next, err := old.Rebalanced()
	require.NoError(t, err)
	require.Empty(t, next.ShardsOn("store-1"))
	require.Equal(t, []int{0, 2, 3, 4, 5}, next.ShardsOn("store-4"))
	require.Equal(t, []int{1, 6, 7, 8}, next.ShardsOn("store-7"))
	require.Equal(t, old.ShardsOn("store-0"), next.ShardsOn("store-0"))

	next.Nodes[4].Retired, next.Nodes[7].Retired = true, true
	_, err = next.Rebalanced()
	require.ErrorContains(t, err, "zone b would have no store left")
}
