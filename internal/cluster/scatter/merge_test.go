package scatter

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

const mergedStores = 3 * mergeShards

// runBulky requires that each shard counts once, but for those that the job skips.
func (c cluster) runBulky(t *testing.T, ticket Ticket, skip topology.ShardSet) {
	job := c.job(false)
	job.Bulky, job.Ticket, job.Only = true, ticket, c.view.Layout.Set().Without(skip)
	result, err := c.root.Run(t.Context(), job, c.view, nil)
	require.NoError(t, err)
	table, err := result.Partial.Finish()
	require.NoError(t, err)
	for shard := range c.view.Shards {
		require.Equal(t, !skip.Has(shard), table.Rows[0].Floats[shard] == 1, shard)
		require.Equal(t, !skip.Has(shard), table.Rows[0].Has(shard), shard)
	}
}

// byZone counts the shards that each zone has read.
type byZone struct {
	mu     sync.Mutex
	shards [topology.Replicas]int
}

func (z *byZone) working(store int) Scanner {
	return func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
		z.mu.Lock()
		z.shards[store%topology.Replicas] += len(shards)
		z.mu.Unlock()
		return working(ctx, job, shards, a)
	}
}

func (z *byZone) take() (shards [topology.Replicas]int) {
	z.mu.Lock()
	defer z.mu.Unlock()
	shards, z.shards = z.shards, shards
	return shards
}

func TestABulkyJobGoesThroughMergersWhicheverShardsItSkips(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, mergedStores, func(int) Scanner { return working })
		var skip topology.ShardSet
		for _, shard := range []int{0, 1, 2, 39, 40, 41, 107} { // the first two mergers' own among them
			c.runBulky(t, Ticket{Class: Light}, skip)
			skip.Add(shard)
		}
		require.Zero(t, testutil.CollectAndCount(c.root.asked), "it asked some shard directly")
	})
}

func TestASpreadRefreshHasTheCoresOfAllZones(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var read byZone
		c := start(t, mergedStores, read.working)
		for _, spread := range []bool{false, true} {
			job := c.job(false)
			job.Ticket, job.Spread = Ticket{Class: Refresh}, spread
			_, err := c.root.Run(t.Context(), job, c.view, nil)
			require.NoError(t, err)
			shards := read.take()
			require.Equal(t, spread, min(shards[0], shards[1], shards[2]) > mergedStores/6, shards)
		}
	})
}

func TestMergersAskTheReplicasThatTheQueryNodeChose(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var read byZone
		c := start(t, mergedStores, read.working)
		for turn := range int64(topology.Replicas) {
			job := c.job(false)
			job.Ticket = Ticket{Class: Heavy, Admitted: turn}
			_, err := c.root.Run(t.Context(), job, c.view, nil)
			require.NoError(t, err)
			direct := read.take()
			c.runBulky(t, job.Ticket, topology.ShardSet{})
			require.Equal(t, direct, read.take())
		}
	})
}

func TestAMergerGoesBackToAStoreThatItHadLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const away = 9
		var read byZone
		c := start(t, mergedStores, func(store int) Scanner {
			if store == away {
				return paused
			}
			return read.working(store)
		})
		for range 3 {
			c.runBulky(t, Ticket{Class: Light}, topology.ShardSet{})
			time.Sleep(time.Minute)
		}
		c.resume(away, read.working(away))
		for range 2 {
			read.take()
			c.runBulky(t, Ticket{Class: Light}, topology.ShardSet{})
			time.Sleep(time.Second)
		}
		require.Equal(t, [topology.Replicas]int{mergedStores}, read.take())
	})
}

func TestWhatIsTooLargeForAMergerIsAskedDirectly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var once sync.Once
		c := start(t, mergedStores, func(int) Scanner {
			return func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
				scan := Scanner(working)
				once.Do(func() { scan = failing(failure.Execution) }) // which the merger passes on, as it would its own
				return scan(ctx, job, shards, a)
			}
		})
		c.runBulky(t, Ticket{Class: Light}, topology.ShardSet{})
	})
}
