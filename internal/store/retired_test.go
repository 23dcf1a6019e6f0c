package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// retireAll gives the shards to stores that never start, so that no holder is a wanted one.
func retireAll(t *testing.T, c *storetest.Cluster) {
	edited := *c.Layout
	edited.Nodes = slices.Clone(edited.Nodes)
	for i, old := range c.Layout.WithRole(topology.Store) {
		edited.Nodes[i].Retired = true
		edited.Nodes = append(edited.Nodes, topology.Node{Name: "new-" + old.Name, Role: topology.Store, Zone: old.Zone, RPC: "nowhere"})
	}
	next, err := edited.Rebalanced()
	require.NoError(t, err)
	c.SetTopology(t, next)
}

func TestSettingsComeFromHoldersOfWhichNoneIsWanted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startTriples(t)
		retireAll(t, c)
		decided, err := c.Stores[3].AskDecided(t.Context())
		require.NoError(t, err)
		require.Equal(t, c.Stores[0].Shard(0).Settings(), decided)
	})
}

func TestRetiredStoresPassOnWordOfRefusals(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.StartStores(t, 6)
		watchOnly(t, c, "query-0", 0, 1, 3, 4, 5)
		apart := watchOnly(t, c, "query-1", 2)
		time.Sleep(5 * time.Second)
		retireAll(t, c)
		moves := func() bool {
			before := c.Stores[3].Shard(3).Status().Seal
			time.Sleep(10 * time.Second)
			return c.Stores[3].Shard(3).Status().Seal > before
		}
		require.True(t, moves())
		apart.TurnedAway()
		time.Sleep(3 * time.Second)
		require.False(t, moves())
	})
}

func TestARetiredStoreKnowsItsPartners(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.StartStores(t, 6)
		retireAll(t, c)
		partners := store.Partners(c.Layout, "store-0")
		require.Subset(t, partners, c.Layout.Nodes[1:3])
		require.NotContains(t, partners, c.Layout.Nodes[3])
	})
}
