package topology

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// retiring returns the next version of a topology, as it is read back from a file.
func retiring(t *testing.T, old *Topology, store int) *Topology {
	edited := *old
	edited.Nodes = slices.Clone(old.Nodes)
	edited.Nodes[store].Retired = true
	next, err := edited.Rebalanced()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "topology.yaml")
	require.NoError(t, next.Save(path))
	next, err = Load(path)
	require.NoError(t, err)
	return next
}

func TestThePastHasEveryStoreThatAShardHasBeenOn(t *testing.T) {
	layout, err := New(12, 1)
	require.NoError(t, err)
	held := slices.Clone(layout.Shards)
	for _, store := range []int{0, 3, 1, 6} {
		layout = retiring(t, layout, store)
		require.NotZero(t, layout.Recorded())
		for shard, holders := range layout.Shards {
			held[shard] = union(held[shard], holders)
			require.Equal(t, held[shard], layout.MayHold(shard))
		}
	}
	removed := layout.WithNodes(layout.Nodes[1:])
	require.NotZero(t, removed.Recorded())
	require.Contains(t, removed.MayHold(0), "store-0", "it may be listed again")
}

func TestAfterAnEditByHandAnyStoreMayHoldAnyShard(t *testing.T) {
	for name, edit := range map[string]func(*Topology){
		"a shard is moved":        func(t *Topology) { t.Shards[0][0] = "store-3" },
		"and is moved back":       func(t *Topology) { t.Version += 2 },
		"the cluster is renamed":  func(t *Topology) { t.Cluster = "ours" },
		"the past is struck out":  func(t *Topology) { t.Past = Past{} },
		"a part of it is dropped": func(t *Topology) { t.Past.Left = nil },
	} {
		first, err := New(9, 1)
		require.NoError(t, err)
		layout := retiring(t, first, 8)
		edit(layout)
		require.Zero(t, layout.Recorded(), name)
		layout = retiring(t, retiring(t, layout, 7), 6)
		require.NotZero(t, layout.Recorded(), name)
		require.ElementsMatch(t, first.Stores(), layout.MayHold(0), name)
	}
}
