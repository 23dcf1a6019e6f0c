package scatter

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/test/known"
)

// Only a stage that is too large is cut into tasks. One that finds the pool busy is sent again, whole.
func TestKnownAScanIsTooLargeBesideWhatAStoreKeepsForGood(t *testing.T) {
	outgrow := func(t *testing.T, keptForGood int64) (err error) {
		bubble.Test(t, func(t *testing.T) {
			layout, _ := topology.New(3, 1)
			var network transporttest.Network
			scatterer := func(name string) *Scatterer {
				peers := transport.NewPeers(transport.Identity{Node: name}, layout)
				peers.Dial = network.Dial
				t.Cleanup(peers.Close)
				return New(peers, nil)
			}
			for i := range layout.Nodes {
				layout.Nodes[i].RPC = layout.Nodes[i].Name
			}
			for _, node := range layout.Nodes[:3] {
				pool, server := budget.NewPool(node.Name, 1<<20), transport.NewServer(transport.Identity{Node: node.Name})
				require.True(t, pool.Share(0).Reserve(keptForGood))
				scatterer(node.Name).Serve(server, pool, func(_ context.Context, _ Job, _ []Shard, account *budget.Account) (_ Scan, err error) {
					for err == nil {
						err = account.Reserve(500)
					}
					return Scan{}, err
				})
				listener := network.Listen(node.RPC)
				t.Cleanup(func() { listener.Close() })
				t.Cleanup(server.Close)
				go server.Serve(listener)
			}
			_, err = cluster{root: scatterer("query-0"), view: viewOf(layout)}.run(t.Context(), false)
		})
		require.Error(t, err)
		return err
	}
	const oneHAGroup = 1740
	alone, beside := outgrow(t, 0), outgrow(t, oneHAGroup)
	require.True(t, budget.IsTooLarge(alone), alone)
	known.Bug(t, "XQ3", func(t known.T) { require.True(t, budget.IsTooLarge(beside), beside.Error()) })
}
