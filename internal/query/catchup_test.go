package query

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// startBusy is start for a node that is too busy to catch up.
func startBusy(t *testing.T) (*storetest.Cluster, *Node) {
	c, n := start(t)
	keepBusy(t, n)
	return c, n
}

func keepBusy(t *testing.T, n *Node) {
	var busy sync.WaitGroup
	t.Cleanup(busy.Wait)
	n.spent.add(time.Hour)
	busy.Go(func() {
		for t.Context().Err() == nil {
			time.Sleep(time.Second)
			n.spent.add(time.Hour)
		}
	})
}

func statsAt(t *testing.T, n *Node, at time.Time, o Options) Stats {
	result, err := n.Query(t.Context(), Request{Text: "count(m)", Start: at.UnixMilli(), End: at.UnixMilli(), Options: o}, nil)
	require.NoError(t, err)
	return result.Stats
}

func TestEveryReadHasEachWriteSoFarWhileItsSenderGoesOn(t *testing.T) {
	for name, age := range map[string]time.Duration{"timely": time.Second, "late": 10 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, n := start(t)
				time.Sleep(5 * time.Second)
				at := time.Now().Add(-age)
				for i := 1; i <= 40; i++ {
					writeOne(t, c, i, at, write.Origin{})
					time.Sleep(time.Duration(i%4) * 170 * time.Millisecond) // The feed may have reported it, or not.
					for _, o := range []Options{{NoStore: true}, {}} {
						require.Equal(t, float64(i), valueAt(t, n, "count(m)", at, o))
					}
					read, err := n.Begin(t.Context(), at.UnixMilli(), at.UnixMilli(), Options{}, nil)
					require.NoError(t, err)
					found, err := root.LookUp(t.Context(), plan.SendSeries, plan.Lookup{MinT: at.UnixMilli(), MaxT: at.UnixMilli()}, n.Sources(read), nil)
					require.NoError(t, err)
					require.Len(t, found.Rows, i)
				}
			})
		})
	}
}

// The idle shards' safe times do not show that yet.
func TestStepsThatHaveTheLastWriteAreReusedAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n := start(t)
		time.Sleep(5 * time.Second)
		at := time.Now().Add(-10 * time.Minute)
		writeOne(t, c, 1, at, write.Origin{})
		require.Zero(t, statsAt(t, n, at, Options{}).CachedSteps)
		for range 50 {
			stats := statsAt(t, n, at, Options{})
			require.True(t, stats.CaughtUp)
			require.Zero(t, stats.Fragments)
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func TestASilentStoreHoldsReadsUpOnlyOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n := start(t)
		time.Sleep(5 * time.Second)
		at := time.Now().Add(-10 * time.Minute)
		require.True(t, statsAt(t, n, at, Options{}).CaughtUp)

		c.Stores[1].Deaf.Store(true)
		var waited time.Duration
		for range 50 {
			began := time.Now()
			require.False(t, statsAt(t, n, at, Options{}).CaughtUp)
			waited += time.Since(began)
			time.Sleep(100 * time.Millisecond)
		}
		require.LessOrEqual(t, waited, 40*time.Millisecond, "as long as a hedge waits")

		c.Heal()
		time.Sleep(10 * time.Second)
		require.True(t, statsAt(t, n, at, Options{}).CaughtUp)
	})
}

func TestAStoreThatPausesAsAnotherIsAboutToReturnStallsNoRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n := start(t)
		for _, s := range c.Stores[:2] {
			time.Sleep(2 * time.Second)
			s.Deaf.Store(true)
			began := time.Now()
			n.CatchUp(t.Context())
			require.LessOrEqual(t, time.Since(began), 40*time.Millisecond)
		}
	})
}

func TestReadsCatchUpAsSoonAsAllStoresAreBackFromAPause(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n := start(t)
		time.Sleep(5 * time.Second)
		for _, s := range c.Stores {
			s.Deaf.Store(true)
		}
		began := time.Now()
		for range 3 {
			require.Zero(t, n.CatchUp(t.Context()))
		}
		require.Equal(t, 200*time.Millisecond, time.Since(began))
		c.Heal()
		time.Sleep(20 * time.Millisecond)
		require.NotZero(t, n.CatchUp(t.Context()))
	})
}

func TestReadsHaveEachWriteWhileAnyOneStoreIsAway(t *testing.T) {
	for name, fault := range map[string]func(*storetest.Store){
		"stopped": func(s *storetest.Store) { s.Stop() },
		"paused":  func(s *storetest.Store) { s.Deaf.Store(true); s.Hung.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, n := start(t)
				time.Sleep(5 * time.Second)
				fault(c.Stores[0])
				time.Sleep(10 * time.Second)
				at, others := time.Now().Add(-10*time.Minute), &storetest.Cluster{Layout: c.Layout, Stores: c.Stores[1:]}
				for i := 1; i <= 20; i++ {
					writeOne(t, others, i, at, write.Origin{})
					time.Sleep(time.Duration(i%4) * 170 * time.Millisecond)
					require.Equal(t, float64(i), valueAt(t, n, "count(m)", at, Options{}))
				}
			})
		})
	}
}

func TestAReadThatHasCaughtUpGoesToAReplicaThatHasToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, n := start(t)
		time.Sleep(5 * time.Second)
		read, err := n.Begin(t.Context(), 0, time.Now().UnixMilli(), Options{}, nil)
		require.NoError(t, err)
		require.NoError(t, lookUp(t, read))
		require.True(t, read.Stats().CaughtUp)

		read.Pin = &feed.Pin{Shards: []feed.ShardPin{1: {Least: 1 << 40, Index: 1 << 40}, 2: {}}}
		began := time.Now()
		require.NoError(t, lookUp(t, read), "if none has, any will do")
		require.False(t, read.Stats().CaughtUp)
		require.Less(t, time.Since(began), 100*time.Millisecond)
	})
}

func TestLookUpsMakeANodeBusyToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, n := start(t)
		time.Sleep(5 * time.Second)
		read, err := n.Begin(t.Context(), 0, time.Now().UnixMilli(), Options{}, nil)
		require.NoError(t, err)
		require.True(t, n.affordsCatchUp(0))
		read.Record(dispatch.Stage{Work: dispatch.Work{CPUSeconds: 2}})
		require.False(t, n.affordsCatchUp(0))
	})
}

func TestMoreQueryNodesDoNotTakeMoreOfTheStores(t *testing.T) {
	// taken returns the cores that all nodes together may keep busy.
	taken := func(stores, queries int) (cores float64) {
		bubble.Test(t, func(t *testing.T) {
			layout, err := topology.New(stores, queries)
			require.NoError(t, err)
			var spent tally
			spent.fit(layout)
			for range 10_000 {
				if time.Sleep(100 * time.Millisecond); spent.add(0) {
					spent.add(20 * time.Millisecond)
					cores += float64(queries) * 0.02 / 1000
				}
			}
		})
		return cores
	}
	require.InDelta(t, 0.125, taken(3, 1), 0.01)
	require.InDelta(t, 0.25, taken(3, 2), 0.01)
	require.InDelta(t, 0.25, taken(3, 16), 0.01)
	require.InDelta(t, 2, taken(30, 16), 0.1)
}

func TestOnlyClientsOfANodeWithRoomToSpareCatchUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, n := start(t)
		time.Sleep(5 * time.Second)
		at := time.Now().Add(-10 * time.Minute)
		require.False(t, statsAt(t, n, at, Options{Rule: true}).CaughtUp)
		require.True(t, statsAt(t, n, at, Options{}).CaughtUp)

		// afforded returns the share of reads that may catch up, after a minute at some rate.
		afforded := func(rate int, price time.Duration) float64 {
			count := 0
			for i := range 70 * rate {
				if n.affordsCatchUp(0) && i >= 60*rate {
					count++
				}
				n.spent.add(price)
				time.Sleep(time.Second / time.Duration(rate))
			}
			return float64(count) / float64(10*rate)
		}
		require.Equal(t, 1.0, afforded(200, 0))
		require.Equal(t, 1.0, afforded(2000, 0), "they share their rounds")
		require.Zero(t, afforded(200, 500*time.Microsecond), "neither that price nor the rounds would be too much alone")
		require.False(t, statsAt(t, n, at, Options{}).CaughtUp)
		time.Sleep(10 * time.Second)
		require.True(t, statsAt(t, n, at, Options{}).CaughtUp)
	})
}
