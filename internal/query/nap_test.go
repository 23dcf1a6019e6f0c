package query

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// A sleepy cluster has enough stores for a query node to be idle.
type sleepy struct {
	*storetest.Cluster
	node   splitNode
	at     time.Time
	series int
}

func startSleepy(t *testing.T) *sleepy {
	c := &sleepy{Cluster: storetest.StartStores(t, 15), at: time.Now()}
	c.node = startSplitNode(t, c.Cluster)
	c.use(time.Second)
	c.awaitNap()
	return c
}

// use writes to every shard and reads that, within some time.
func (c *sleepy) use(within time.Duration) {
	t, began := c.node.t, time.Now()
	t.Helper()
	c.node.write("m", c.series, 200, c.at)
	c.series += 200
	require.EqualValues(t, c.series, valueAt(t, c.node.Node, "count(m)", c.at, Options{}))
	require.Less(t, time.Since(began), within)
}

func (c *sleepy) entries() (sum uint64) {
	for _, s := range c.Stores {
		sum += s.Shards()[0].Status().Applied
	}
	return sum
}

func (c *sleepy) awaitNap() {
	c.node.t.Helper()
	require.Eventually(c.node.t, func() bool {
		before := c.entries()
		time.Sleep(feed.NapTime)
		return c.entries()-before == uint64(len(c.Stores))
	}, time.Minute, time.Millisecond)
	time.Sleep(feed.NapTime)
}

// eras change with each election.
func (c *sleepy) eras() (ids []uint64) {
	for _, l := range c.node.View().Timelines {
		ids = append(ids, l.End().ID)
	}
	return ids
}

func TestAClusterThatNapsStaysWellAndWakesAtOnce(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startSleepy(t)
		eras := c.eras()
		for round := range 4 {
			for range 40 + 7*round { // so that each use comes at another point of a nap
				time.Sleep(70 * time.Millisecond)
				require.NoError(t, c.node.Readiness())
				require.InDelta(t, time.Now().Add(-c.node.Settings().LateWindow).UnixMilli(), c.node.View().SealedThrough, 6000)
				for _, s := range c.node.Stores() {
					require.True(t, s.Reachable)
					require.False(t, slices.ContainsFunc(s.Shards, func(r feed.Replica) bool { return r.Problem+r.Risk != "" }), s.Shards)
				}
			}
			c.use(100 * time.Millisecond)
			for _, s := range c.Stores {
				time.Sleep(time.Millisecond)
				require.InDelta(t, time.Now().UnixMilli(), s.Shards()[0].Status().SafeTime, 200)
			}
			c.awaitNap()
		}
		require.Equal(t, eras, c.eras())
	})
}

// Nothing but the store's peers can notice.
func TestAStoreThatFailsInItsSleepIsReplaced(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startSleepy(t)
		leads := func(s *storetest.Store) bool {
			return !s.Hung.Load() && s.Shard(14) != nil && s.Shard(14).Status().Leader
		}
		for _, stopped := range []bool{false, true} {
			i := slices.IndexFunc(c.Stores, leads)
			if stopped {
				c.Stores[i].Stop()
			} else {
				c.Stores[i].Deaf.Store(true)
			}
			c.Stores[i].Hung.Store(true)
			require.Eventually(t, func() bool { return slices.ContainsFunc(c.Stores, leads) }, 7*time.Second, 100*time.Millisecond)
			c.use(2 * time.Second)
			if c.Heal(); stopped {
				c.Restart(t, i, c.Stores[i].Folder)
			}
			c.awaitNap()
		}
	})
}

func TestShardsSplitInAClusterThatNaps(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startSleepy(t)
		c.SplitTo(t, 18)
		require.Eventually(t, func() bool { return c.node.Layout().Len() == 18 }, 2*feed.NapTime, 100*time.Millisecond)
		c.use(time.Second)
	})
}

// P26 holds in a nap too: the write wakes the leader's peers, wherever in the nap it fails and however soon after that the write comes.
func TestWritesResumeInTimeWhenALeaderFailsInItsSleep(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startSleepy(t)
		for round := range 8 {
			time.Sleep(time.Duration(round) * feed.NapTime / 8)
			leader := c.Stores[slices.IndexFunc(c.Stores, func(s *storetest.Store) bool { return s.Shard(14) != nil && s.Shard(14).Status().Leader })]
			leader.Deaf.Store(true)
			leader.Hung.Store(true)
			time.Sleep(time.Duration(round%3) * time.Second)
			c.use(5 * time.Second)
			c.Heal()
			c.awaitNap()
		}
	})
}
