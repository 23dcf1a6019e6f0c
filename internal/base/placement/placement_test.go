package placement

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/placement/placementpb"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

func shards(of int, ids ...int) (w Window) {
	for _, id := range ids {
		w = append(w, topology.FirstRange(id, of))
	}
	return w
}

// Stored series depend on these numbers.
func TestIDsAndPlacesNeverChange(t *testing.T) {
	require.Equal(t, ID{0xef46db3751d8e999, 0xd24ec4f1a98c6e5b, 0x44bc2cf5ad770999}, Key{"", "a", "abc"}.ID())
	w := Window{{First: 10, Last: 19}, {First: 100, Last: 129}}
	for h, place := range map[topology.Hash]topology.Hash{0: 10, 1<<62 - 1: 19, 1 << 62: 100, math.MaxUint64: 129} {
		require.Equal(t, place, w.Place(h))
		require.Equal(t, h, Window{}.Place(h))
	}
}

func TestEachShardGetsItsPartOfTheSeriesAndOfTheQuota(t *testing.T) {
	row := &Row{Windows: []Window{nil, shards(8, 1, 2, 3, 7)}, Quota: 40_000}
	layout, got, draw := topology.FirstLayout(4), [4]int64{}, rand.New(rand.NewPCG(1, 1))
	for range row.Quota {
		got[layout.Owner(row.Newest().Place(topology.Hash(draw.Uint64())))]++
	}
	for shard, want := range []int64{10_000, 20_000, 0, 10_000} {
		require.Equal(t, want, row.QuotaIn(layout.Range(shard)))
		require.InDelta(t, want, got[shard], float64(want)/25)
	}
	require.EqualValues(t, math.MaxInt64, (*Row)(nil).QuotaIn(layout.Range(0)))
}

func TestVersionsOfARow(t *testing.T) {
	a, b := shards(8, 1), shards(8, 2)
	versions := []*Row{nil, {Windows: []Window{a}, Quota: 5}, {Windows: []Window{a}, Quota: 9}, {Windows: []Window{a, b}, Quota: 1}}
	for i, r := range versions {
		for j, other := range versions {
			require.Equal(t, i > j, r.Follows(other))
			require.Equal(t, r.Generations() >= other.Generations(), r.Extends(other))
		}
	}
	require.False(t, (&Row{Windows: []Window{b, a}}).Extends(versions[1]))
}

func TestRowsAreCheckedAsTheyAreRead(t *testing.T) {
	row := &Row{ID: Key{"t", "j", "n"}.ID(), Windows: []Window{nil, shards(8, 0, 7)}, Quota: 7}
	read, err := RowOf(row.Proto())
	require.NoError(t, err)
	require.Equal(t, row, read)
	for _, bounds := range [][]uint64{{1}, {2, 1}, {1, 5, 5, 9}, {1, 2, 3}} {
		_, err := RowOf(&placementpb.Row{Windows: []*placementpb.Window{{Bounds: bounds}}})
		require.Error(t, err, bounds)
	}
	_, err = RowOf(nil)
	require.Error(t, err)
}
