package query

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// startBusy is start for a node that is too busy to catch up.
func startBusy(t *testing.T) (*storetest.Cluster, *Node) {
	c, n := start(t)
	var busy sync.WaitGroup
	t.Cleanup(busy.Wait)
	n.spent.add(time.Hour)
	busy.Go(func() {
		for t.Context().Err() == nil {
			time.Sleep(time.Second)
			n.spent.add(time.Hour)
		}
	})
	return c, n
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

		read.Mark.Indexes = map[int]uint64{1: 1 << 40}
		began := time.Now()
		require.NoError(t, lookUp(t, read), "if none has, any will do")
		require.False(t, read.Stats().CaughtUp)
		require.Less(t, time.Since(began), 100*time.Millisecond)
	})
}

// The count is a build side, so it is read first.
func TestARatioThatAWriteOvertakesIsEvaluatedAgain(t *testing.T) {
	for name, o := range map[string]Options{"cached": {}, "uncached": {NoStore: true}, "strong": {Strong: true}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, n := start(t)
				time.Sleep(5 * time.Second)
				at := time.Now().Add(-10 * time.Minute)
				writeOne(t, c, 0, at, write.Origin{})
				o.Linger = 10 * time.Millisecond // before each of the two reads
				var writer sync.WaitGroup
				defer writer.Wait()
				writer.Go(func() {
					time.Sleep(15 * time.Millisecond)
					writeOne(t, c, 1, at, write.Origin{})
				})
				require.Equal(t, 1.0, valueAt(t, n, "sum(m / on() group_left count(m))", at, o))
			})
		})
	}
}

// overtake has a write land after some time, and returns the options of a query that waits 10 ms before each read.
func overtake(t *testing.T, after time.Duration, write func()) Options {
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		time.Sleep(after)
		write()
	})
	return Options{Linger: 10 * time.Millisecond}
}

func TestSoIsOneThatIsLeftToTheEngine(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n := start(t)
		time.Sleep(5 * time.Second)
		at := time.Now().Add(-10 * time.Minute)
		writeOne(t, c, 0, at, write.Origin{})
		o := overtake(t, 15*time.Millisecond, func() { writeOne(t, c, 1, at, write.Origin{}) })
		require.Equal(t, 1.0, valueAt(t, n, "sum(m) / count(m offset -0.0005)", at, o))
	})
}

func TestSoIsOneThatABackfillOvertakesBehindTheSeal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n := start(t)
		time.Sleep(5 * time.Second)
		at := time.UnixMilli(n.View().Seal).Add(-time.Hour)
		writeOne(t, c, 0, at, write.Origin{Backfill: true})
		o := overtake(t, 15*time.Millisecond, func() { writeOne(t, c, 1, at, write.Origin{Backfill: true}) })
		require.Equal(t, 1.0, valueAt(t, n, "sum(m / on() group_left count(m))", at, o))
	})
}

// The count is the same at both steps, with the write or without.
func TestSoIsASubqueryOfWhichSomeStepsWereCached(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n := start(t)
		time.Sleep(5 * time.Second)
		at := time.Now().Add(-10 * time.Minute).Truncate(time.Minute)
		writeOne(t, c, 0, at.Add(-3*time.Minute), write.Origin{})
		time.Sleep(5 * time.Second)
		const text = "changes(count(m)[2m:1m])"
		require.Zero(t, valueAt(t, n, text, at.Add(-time.Minute), Options{}))
		o := overtake(t, 5*time.Millisecond, func() { writeOne(t, c, 1, at.Add(-3*time.Minute), write.Origin{}) })
		require.Zero(t, valueAt(t, n, text, at, o))
	})
}

// The stores fall silent during the second try. The first has found a ratio of 2.
func TestAnAnswerThatWasOvertakenIsNotGivenIfTheNextTryFails(t *testing.T) {
	for kind, timeout := range map[failure.Kind]time.Duration{failure.Unavailable: time.Minute, failure.Timeout: 100 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			c, n := start(t)
			time.Sleep(5 * time.Second)
			at := time.Now().Add(-10 * time.Minute)
			writeOne(t, c, 0, at, write.Origin{})
			o := overtake(t, 15*time.Millisecond, func() {
				writeOne(t, c, 1, at, write.Origin{})
				time.Sleep(10 * time.Millisecond)
				for _, s := range c.Stores {
					s.Deaf.Store(true)
				}
			})
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			began := time.Now()
			_, err := n.Query(ctx, Request{Text: "sum(m / on() group_left count(m))", Start: at.UnixMilli(), End: at.UnixMilli(), Options: o}, nil)
			require.Error(t, err)
			require.Equal(t, kind, failure.KindOf(err))
			require.Less(t, time.Since(began), min(timeout+time.Second, 2*time.Second))
		})
	}
}

func TestEvaluatingAgainMakesANodeBusyEvenWithoutTheCache(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n := start(t)
		time.Sleep(5 * time.Second)
		at := time.Now()
		p, err := n.Plan(Request{Text: "sum(m) / count(m)", Start: at.UnixMilli(), End: at.UnixMilli()})
		require.NoError(t, err)
		read, err := n.Begin(t.Context(), 0, at.UnixMilli(), Options{NoStore: true}, nil)
		require.NoError(t, err)
		require.False(t, n.overtaken(t.Context(), p, read))
		writeOne(t, c, 1, at, write.Origin{})
		require.True(t, n.overtaken(t.Context(), p, read))
		read.Record(dispatch.Stage{Work: dispatch.Work{CPUSeconds: 2}})
		require.False(t, n.overtaken(t.Context(), p, read))
	})
}

func TestLookUpsMakeANodeBusyToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, n := start(t)
		time.Sleep(5 * time.Second)
		read, err := n.Begin(t.Context(), 0, time.Now().UnixMilli(), Options{}, nil)
		require.NoError(t, err)
		require.True(t, n.affordsCatchUp())
		read.Record(dispatch.Stage{Work: dispatch.Work{CPUSeconds: 2}})
		require.False(t, n.affordsCatchUp())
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
				if n.affordsCatchUp() && i >= 60*rate {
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

// QU1: those who wait for another's computation get its error too.
func TestNoClientFailsOfWhatAnotherHasSpentOnEarlierTries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n := start(t)
		time.Sleep(5 * time.Second)
		at, pool := time.Now().Add(-10*time.Minute), budget.NewPool("query-0", 1<<30)
		ask := func(at time.Time) (*Result, error) {
			account := pool.Open()
			defer account.Close()
			return n.Query(t.Context(), Request{Text: "sum(m / on() group_left count(m))", Start: at.UnixMilli(), End: at.UnixMilli(), Options: Options{Linger: 10 * time.Millisecond}}, account)
		}
		writeOne(t, c, 0, at, write.Origin{})
		once, err := ask(at.Add(time.Second))
		require.NoError(t, err)
		pool.Limits.Transfer = once.Stats.NetworkBytes * 7 / 4

		var first sync.WaitGroup
		defer first.Wait()
		first.Go(func() {
			_, err := ask(at)
			assert.NoError(t, err)
		})
		time.Sleep(15 * time.Millisecond) // between its two reads
		writeOne(t, c, 1, at, write.Origin{})
		time.Sleep(10 * time.Millisecond) // It has ended once.
		_, err = ask(at)
		require.NoError(t, err)
	})
}
