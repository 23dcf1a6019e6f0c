package query

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// start returns a cluster, and its query node once that is ready.
func start(t *testing.T) (*storetest.Cluster, *Node) {
	c := storetest.Start(t)
	peers := c.Peers("query-0")
	n := New(Config{Name: "query-0", Topology: c.Layout, Peers: peers, Server: transport.NewServer(c.Identity("query-0")), CacheBytes: 1 << 24, Now: time.Now})
	t.Cleanup(func() {
		c.Heal()
		n.Close()
		peers.Close()
	})
	require.Eventually(t, n.Ready, time.Minute, 10*time.Millisecond)
	return c, n
}

// beginStrong starts a cluster, and returns a strong read that has got its read indexes.
func beginStrong(t *testing.T) (*storetest.Cluster, *Node, *dispatch.Read) {
	c, n := start(t)
	time.Sleep(30 * time.Millisecond) // Shard 0 may be committing the last entry of the cluster's start.
	read, err := n.Begin(t.Context(), 0, time.Now().UnixMilli(), Options{Strong: true}, nil)
	require.NoError(t, err)
	return c, n, read
}

func lookUp(t *testing.T, read *dispatch.Read) error {
	_, err := root.LookUp(t.Context(), plan.SendLabelNames, plan.Lookup{MaxT: time.Now().UnixMilli()}, root.Sources{Stores: read}, nil)
	return err
}

// Otherwise it would hold memory that others wait for, for the seconds that it takes to give a quorum up.
func TestAStrongReadNeedsAQuorumOnlyForItsReadIndexes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n, read := beginStrong(t)
		time.Sleep(100 * time.Millisecond) // for every replica to reach its mark
		c.Stores[0].Deaf.Store(true)
		c.Stores[1].Deaf.Store(true)
		lost := time.Now()
		require.NoError(t, lookUp(t, read))
		require.Less(t, time.Since(lost), time.Second)

		_, err := n.Begin(t.Context(), 0, lost.UnixMilli(), Options{Strong: true}, nil)
		require.Equal(t, failure.Unavailable, failure.KindOf(err))
	})
}

func TestAStrongReadTakesNoReplicaThatIsShortOfItsReadIndex(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _, read := beginStrong(t)
		applied := make([]feed.ShardPin, len(c.Stores))
		for _, s := range c.Stores {
			for _, r := range s.Shards() {
				index := max(applied[r.ID].Index, r.Status().Applied)
				applied[r.ID] = feed.ShardPin{Least: index, Index: index}
			}
		}
		require.Equal(t, applied, read.Pin.Shards)

		read.Pin.Summaries = nil // They do not cover the later pins.
		pin := &read.Pin.Shards[1]
		pin.Least, pin.Index = pin.Least+1, pin.Index+1
		require.NoError(t, lookUp(t, read), "it waits for an idle leader's next tick")
		require.GreaterOrEqual(t, leaderOf(t, c, 1).Status().Applied, pin.Index)

		pin.Least, pin.Index = pin.Least+100, pin.Index+100
		require.ErrorContains(t, lookUp(t, read), "shard 1")
	})
}
