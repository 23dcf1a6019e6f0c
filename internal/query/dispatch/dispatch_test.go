package dispatch

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// The feed comes from real stores, which stay well. The jobs go to others of the same names, which
// each work for a while and then give up, as a store does that restarts or loses its shard.
func TestAJobGoesOutAgainIfEveryStoreLeftItInTurn(t *testing.T) {
	for failures, succeeds := range map[int32]bool{3: true, 9: true, 100: false} {
		bubble.Test(t, func(t *testing.T) {
			c := storetest.Start(t)
			polled := c.Peers("query-0")
			w := feed.Watch("query-0", "", c.Layout, polled, time.Now)
			t.Cleanup(func() { w.Close(); polled.Close() })
			require.Eventually(t, w.Ready, time.Minute, 10*time.Millisecond)

			var network transporttest.Network
			var calls atomic.Int32
			peers := transport.NewPeers(c.Identity("query-0"), c.Layout)
			peers.Dial = network.Dial
			t.Cleanup(peers.Close)
			for _, node := range c.Layout.Nodes[:3] {
				server := transport.NewServer(c.Identity(node.Name))
				scatter.New(peers, nil).Serve(server, nil, func(_ context.Context, _ scatter.Job, shards []scatter.Shard, _ *budget.Account) (scatter.Scan, error) {
					if time.Sleep(500 * time.Millisecond); calls.Add(1) <= failures {
						return scatter.Scan{}, failure.New(failure.Unavailable, "it stopped serving")
					}
					p := partial.New(partial.Spec{Op: partial.Sum, Grid: steps.Grid{Step: 1, Len: 1}}, nil)
					for _, shard := range shards {
						p.Shards.Add(shard.ID)
					}
					return scatter.Scan{Answer: cardinality.Answer{Partial: p}}, nil
				})
				t.Cleanup(server.Close)
				go server.Serve(network.Listen(node.RPC))
			}

			read := Read{Dispatcher: New(Config{Scatterer: scatter.New(peers, nil), View: w.View})}
			_, err := read.scatter(t.Context(), scatter.Job{Fragment: []byte{0}})
			require.Equal(t, succeeds, err == nil, "after %d failures: %v", failures, err)
		})
	}
}
