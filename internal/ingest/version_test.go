package ingest

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

func TestAQueryNodeBringsRestoredStoresBackToItsVersion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.Start(t)
		peers := c.Peers("query-0")
		defer peers.Close()
		w := feed.Watch("query-0", "", c.Layout, peers, time.Now)
		defer w.Close()
		r := New(Config{Splits: w, Holders: w.Holders, Peers: peers, Pool: budget.NewPool("query-0", 64<<20), Logger: slog.New(slog.DiscardHandler)})
		defer r.Close()
		stores := &topology.Topology{Nodes: c.Layout.WithRole(topology.Store)}
		later := func() version.Cluster {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			r.KeepVersion(ctx, w, func() *topology.Topology { return stores })
			return c.Stores[0].Shard(1).StoredVersion()
		}
		require.Equal(t, version.V2, later())
		c.Stores[2].Stop()
		require.NoError(t, peers.Version().Raise(version.V3))
		require.Equal(t, version.V2, later(), "the silent store may have the old binary")
		c.Restart(t, 2, t.TempDir())
		require.Equal(t, version.V3, later())
	})
}
