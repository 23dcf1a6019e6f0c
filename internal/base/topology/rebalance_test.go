package topology

import (
	"slices"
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

// sharesOf returns the share of all hashes that each active store holds.
func sharesOf(t *testing.T, layout *Topology) (shares []float64) {
	ranges, err := layout.Ranges()
	require.NoError(t, err)
	held := map[string]float64{}
	for shard, stores := range layout.Shards {
		for _, name := range stores {
			held[name] += ranges[shard].Share()
		}
	}
	for _, n := range layout.WithRole(Store) {
		if !n.Retired {
			shares = append(shares, held[n.Name])
		}
	}
	return shares
}

func TestGrowingSplitsOnlyAsFarAsItMust(t *testing.T) {
	for _, c := range []struct{ from, to, mostShards int }{{6, 9, 6}, {3, 6, 4}, {3, 24, 16}, {21, 42, 28}, {3, 15, 14}, {12, 21, 28}, {3, 1200, 1800}} {
		old, err := New(c.from, 1)
		require.NoError(t, err)
		for i := c.from; i < c.to; i++ {
			old.add(Store, i)
		}
		grown, err := old.RebalancedWithSplits()
		require.NoError(t, err)
		require.NoError(t, grown.CheckShardsAfter(old))
		t.Log(c, len(grown.Shards))
		require.LessOrEqual(t, len(grown.Shards), c.mostShards, c)
		shares := sharesOf(t, grown)
		require.LessOrEqual(t, slices.Max(shares)/slices.Min(shares), 1.126, c)
		triples := map[[Replicas]string]bool{}
		for _, stores := range grown.Shards {
			triples[[Replicas]string(stores)] = true
		}
		require.Len(t, triples, c.to/Replicas)

		again, err := grown.RebalancedWithSplits()
		require.NoError(t, err)
		require.Equal(t, grown.Shards, again.Shards)
	}
}

func TestReplacingAStoreOfAnUnevenZoneSplitsNothing(t *testing.T) {
	old, err := New(5, 1)
	require.NoError(t, err)
	old.Nodes[0].Retired = true
	old.add(Store, 6)
	next, err := old.RebalancedWithSplits()
	require.NoError(t, err)
	require.Empty(t, next.Splits)
}
