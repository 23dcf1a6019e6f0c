package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/store/storetest"
	"github.com/fanoutdb/fanout/test/known"
)

// watchOnly starts the feed of a query node that reaches some stores, and no other query node.
func watchOnly(t *testing.T, c *storetest.Cluster, name string, stores ...int) *feed.Watcher {
	layout := *c.Layout
	layout.Nodes = slices.Clone(layout.Nodes)
	for i := range layout.Nodes {
		if !slices.Contains(stores, i) {
			layout.Nodes[i].RPC = "nowhere"
		}
	}
	peers := transport.NewPeers(transport.Identity{Cluster: layout.Cluster, Role: topology.Query, Node: name}, &layout)
	peers.Dial = c.Network.Dial
	w := feed.Watch(name, "", &layout, peers, time.Now)
	t.Cleanup(func() { w.Close(); peers.Close() })
	return w
}

// store-2 shares no shard with the last three stores, so word reaches those by way of its peers and the other query node.
func TestTheSealWaitsForASenderWhoseQueryNodeSharesNoStore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.StartStores(t, 6)
		seals := func() (all []int64) {
			for _, r := range append(c.Stores[0].Shards(), c.Stores[3].Shards()...) {
				all = append(all, r.Status().Seal)
			}
			return all
		}
		moving := func() (shards []int) {
			before := seals()
			time.Sleep(10 * time.Second)
			for id, seal := range seals() {
				if seal > before[id] {
					shards = append(shards, id)
				}
			}
			return shards
		}
		watchOnly(t, c, "query-0", 0, 1, 3, 4, 5)
		apart := watchOnly(t, c, "query-1", 2)
		time.Sleep(5 * time.Second)
		require.Subset(t, moving(), []int{3, 4, 5})

		apart.TurnedAway()
		time.Sleep(3 * time.Second)
		require.Empty(t, moving())

		time.Sleep(10 * time.Second)
		require.Subset(t, moving(), []int{3, 4, 5}, "one refusal must not be renewed as it goes round")
	})
}

func TestKnownTheSealWaitsForASenderWhoseQueryNodeIsCutOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.Start(t)
		watchOnly(t, c, "query-0", 0, 1, 2)
		apart := watchOnly(t, c, "query-1")
		sealAfterRefusals := func() int64 {
			for range 10 {
				apart.TurnedAway()
				time.Sleep(time.Second)
			}
			return c.Stores[0].Shard(0).Status().Seal
		}
		before, after := sealAfterRefusals(), sealAfterRefusals()
		known.Bug(t, "K2", func(t known.T) { require.Equal(t, before, after) })
	})
}
