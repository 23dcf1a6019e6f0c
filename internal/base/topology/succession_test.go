package topology

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoWayBackDropsStoresThatHaveShards(t *testing.T) {
	moved := func(from *Topology, nodes []Node) *Topology {
		next, err := from.WithNodes(nodes).Rebalanced()
		require.NoError(t, err)
		return next
	}
	first, err := New(3, 1)
	require.NoError(t, err)
	six, err := New(6, 1)
	require.NoError(t, err)
	nodes := slices.Clone(six.Nodes)
	for i := range 3 {
		nodes[i].Retired = true
	}
	inUse := moved(first, nodes) // All shards are on the three new stores.
	require.NoError(t, inUse.CheckReplaces(first))

	byHand := *first
	byHand.Version = inUse.Version + 1
	require.ErrorContains(t, byHand.CheckReplaces(inUse), "it lacks the stores [store-3 store-4 store-5]")
	fork := first
	for range inUse.Version + 2 {
		fork = fork.WithNodes(first.Nodes)
	}
	require.ErrorContains(t, fork.CheckReplaces(inUse), "it lacks the stores")

	removed := inUse.WithNodes(nodes[3:])
	require.NoError(t, removed.CheckReplaces(inUse))
	require.NoError(t, removed.CheckReplaces(first), "a node may have missed the versions between")
}
