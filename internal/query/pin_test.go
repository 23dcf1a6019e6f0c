package query

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/store/storetest"
	"github.com/fanoutdb/fanout/test/known"
)

// inTwoStages is 1. The count is a build side, so it is read first.
const inTwoStages = "sum(m / on() group_left count(m))"

// meanwhile runs f after some time, beside the test.
func meanwhile(t *testing.T, after time.Duration, f func()) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		time.Sleep(after)
		f()
	})
}

func TestAWriteBetweenTwoReadsOfAQueryIsInNeither(t *testing.T) {
	for name, c := range map[string]struct {
		text     string
		options  Options
		backfill bool
	}{
		"cached":             {text: inTwoStages},
		"uncached":           {text: inTwoStages, options: Options{NoStore: true}},
		"strong":             {text: inTwoStages, options: Options{Strong: true}},
		"a rule":             {text: inTwoStages, options: Options{Strong: true, Rule: true}},
		"left to the engine": {text: "sum(m) / count(m offset -0.0005)"},
		"a backfill":         {text: inTwoStages, backfill: true},
	} {
		for load, start := range map[string]func(*testing.T) (*storetest.Cluster, *Node){"quiet": start, "busy": startBusy} {
			t.Run(name+"/"+load, func(t *testing.T) {
				t.Parallel()
				bubble.Test(t, func(t *testing.T) {
					cluster, n := start(t)
					at, origin := time.Now().Add(-10*time.Minute), write.Origin{Backfill: c.backfill}
					if c.backfill {
						at = time.UnixMilli(n.View().Seal).Add(-time.Hour)
					}
					writeOne(t, cluster, 0, at, origin)
					time.Sleep(5 * time.Second)
					for i := 1; i <= 12; i++ {
						meanwhile(t, time.Duration(i)*5*time.Millisecond, func() { writeOne(t, cluster, i, at, origin) })
					}
					o := c.options
					o.Linger = 10 * time.Millisecond // before each read
					assert.InDelta(t, 1, valueAt(t, n, c.text, at, o), 1e-9)
					assert.Zero(t, testutil.ToFloat64(n.repinned))
					time.Sleep(time.Second)
				})
			})
		}
	}
}

// The count is the same at both steps, with the write or without.
func TestTheCachedStepsOfASubqueryAgreeWithItsNewOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n := start(t)
		time.Sleep(5 * time.Second)
		at := time.Now().Add(-10 * time.Minute).Truncate(time.Minute)
		writeOne(t, c, 0, at.Add(-3*time.Minute), write.Origin{})
		time.Sleep(5 * time.Second)
		const text = "changes(count(m)[2m:1m])"
		require.Zero(t, valueAt(t, n, text, at.Add(-time.Minute), Options{}))
		meanwhile(t, 5*time.Millisecond, func() { writeOne(t, c, 1, at.Add(-3*time.Minute), write.Origin{}) })
		require.Zero(t, valueAt(t, n, text, at, Options{Linger: 10 * time.Millisecond}))
	})
}

// Each side is also asked for by itself, so the caches hold it at other pins, stale, and from the other node.
func TestRatiosOfOnesAreOneOnBusyNodesThatShareTheirSides(t *testing.T) {
	t.Parallel()
	ratios := []string{"sum(m) / count(m)", inTwoStages, "last_over_time((sum(m) / count(m))[20s:1s])", "sum(m) / last_over_time(count(m)[20s:1s])"}
	texts := append([]string{"sum(m)", "count(m)"}, ratios...)
	bubble.Test(t, func(t *testing.T) {
		c, nodes := startPairOn(t, new(transporttest.Throttle), nil)
		end, until := time.Now().Truncate(time.Second), time.Now().Add(15*time.Second)
		var all sync.WaitGroup
		defer all.Wait()
		for i, n := range nodes {
			keepBusy(t, n)
			for client := range 4 {
				all.Go(func() {
					for random := rand.New(rand.NewPCG(uint64(i), uint64(client))); time.Now().Before(until) && !t.Failed(); {
						which := random.IntN(len(texts))
						r := Request{Text: texts[which], Start: end.UnixMilli() - 100_000, End: end.UnixMilli(), Step: 1000}
						r.Linger = time.Duration(random.IntN(200)) * time.Millisecond
						if client == 0 {
							r.Start, r.Step, r.Rule, r.Strong = r.End, 0, true, true
						}
						result, err := n.Query(t.Context(), r, nil)
						if assert.NoError(t, err) && which >= len(texts)-len(ratios) {
							assertOnes(t, result, r.Text)
						}
						time.Sleep(20 * time.Millisecond)
					}
				})
			}
		}
		for i, random := 50, rand.New(rand.NewPCG(9, 9)); time.Now().Before(until); i++ {
			writeOne(t, c, i, end.Add(-time.Duration(random.IntN(100))*time.Second), write.Origin{})
			time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
		}
	})
}

func assertOnes(t *testing.T, result *Result, text string) {
	if result.Table == nil {
		for _, s := range result.Value.(promql.Vector) {
			assert.InDelta(t, 1, s.F, 1e-9, text)
		}
		return
	}
	for _, row := range result.Table.Rows {
		for step, v := range row.Floats {
			if !steps.IsAbsent(v) && !assert.InDelta(t, 1, v, 1e-9, "%s at step %d", text, step) {
				return
			}
		}
	}
}

func TestRulesThatAreDueTogetherShareAPinAndAreFused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n := start(t)
		at := time.Now()
		stages := make([]int, 20)
		for i := range stages {
			writeOne(t, c, i, at.Add(-time.Minute), write.Origin{})
		}
		var all sync.WaitGroup
		for i := range stages {
			all.Go(func() {
				for j := range 30 {
					writeOne(t, c, i, at.Add(-time.Duration(j)*time.Second), write.Origin{})
					time.Sleep(10 * time.Millisecond)
				}
			})
			all.Go(func() {
				time.Sleep(time.Duration(i) * 5 * time.Millisecond)
				text := fmt.Sprintf(`sum(sum_over_time(m{n="%d"}[5m])) / sum(count_over_time(m{n="%[1]d"}[5m]))`, i)
				result, err := n.Query(t.Context(), Request{Text: text, Start: at.UnixMilli(), Options: Options{Rule: true, Strong: true, Linger: 50 * time.Millisecond}}, nil)
				if assert.NoError(t, err) && assert.Len(t, result.Value, 1) {
					assertOnes(t, result, text)
					stages[i] = len(result.Stats.Stages)
				}
			})
		}
		all.Wait()
		total := 0
		for _, n := range stages {
			total += n
		}
		require.Equal(t, 2, total, "one fragment for each side of all rules")
	})
}

// askSlowly asks a query that waits a minute before each of its two reads, while a sender adds series to its window.
func askSlowly(t *testing.T, account *budget.Account, writes int) (restarts float64, _ error) {
	c, n := startBusy(t)
	at := time.Now()
	writeOne(t, c, 0, at, write.Origin{})
	time.Sleep(time.Second)
	meanwhile(t, 0, func() {
		for i := 1; i <= writes; i++ {
			time.Sleep(time.Second)
			writeOne(t, c, i, at, write.Origin{})
		}
	})
	result, err := n.Query(t.Context(), Request{Text: inTwoStages, Start: at.UnixMilli(), Options: Options{Linger: time.Minute}}, account)
	if err == nil {
		require.Len(t, result.Value, 1)
		assertOnes(t, result, inTwoStages)
	}
	return testutil.ToFloat64(n.repinned), err
}

func TestTheStoresKeepThePinOfALongQuery(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		account := budget.NewPool("query-0", 1<<30).Open()
		defer account.Close()
		restarts, err := askSlowly(t, account, 100)
		require.NoError(t, err)
		require.Zero(t, restarts)
	})
}

// Nothing holds the pin of a query without an account.
func TestAQueryWhosePinIsForgottenBeginsAgain(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		restarts, err := askSlowly(t, nil, 30)
		require.NoError(t, err)
		require.Equal(t, 1.0, restarts)
	})
}

// Here the stores forget each pin because nothing holds it. A flood of writes does the same, by filling their undo lists.
func TestAQueryThatLosesManyPinsIsAnswered(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const writes = 250
		over := time.After(writes * 2 * time.Second)
		restarts, err := askSlowly(t, nil, writes)
		<-over
		require.NoError(t, err)
		require.GreaterOrEqual(t, int(restarts), mostPins)
	})
}

func TestKnownAQueryThatLosesEveryPinIsAnsweredWhileTheWritesGoOn(t *testing.T) {
	t.Parallel()
	const writes = 150
	var took time.Duration
	bubble.Test(t, func(t *testing.T) {
		began, over := time.Now(), time.After(writes*2*time.Second)
		_, err := askSlowly(t, nil, writes)
		took = time.Since(began)
		<-over
		require.NoError(t, err)
	})
	known.Bug(t, "K59", func(t known.T) { require.Less(t, took, writes*time.Second) })
}

// writeWithoutAFollower writes m{1} while a follower is cut off from its peers, and returns that store once the pin has the write.
func writeWithoutAFollower(t *testing.T, c *storetest.Cluster, at time.Time) (lagging int) {
	for c.Stores[lagging].Shard(shardOf(c, 1)).Status().Leader {
		lagging++
	}
	c.Unreplicated.Store(&c.Layout.Nodes[lagging].Name)
	writeOne(t, c, 1, at, write.Origin{})
	time.Sleep(900 * time.Millisecond)
	return lagging
}

func TestALaggingReplicaIsEnoughAtOnceWhenTheOthersGo(t *testing.T) {
	for name, fault := range map[string]func(*storetest.Store){
		"stopped": func(s *storetest.Store) { s.Stop() },
		"paused":  func(s *storetest.Store) { s.Deaf.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				c, n := startBusy(t)
				at, earlier := time.Now(), time.Now().Add(-time.Hour)
				writeOne(t, c, 0, at, write.Origin{})
				writeOne(t, c, 0, earlier, write.Origin{})
				time.Sleep(5 * time.Second)
				lagging := writeWithoutAFollower(t, c, at)
				require.Equal(t, 2.0, valueAt(t, n, "count(m)", at, Options{NoStore: true}))
				require.Zero(t, testutil.ToFloat64(n.repinned), "the other two serve the pin")

				for i, s := range c.Stores {
					if i != lagging {
						fault(s)
					}
				}
				began := time.Now()
				require.Equal(t, 1.0, valueAt(t, n, "count(m)", earlier, Options{NoStore: true}))
				require.Zero(t, testutil.ToFloat64(n.repinned), "what the replica lacks is outside that window")
				require.Equal(t, 1.0, valueAt(t, n, "count(m)", at, Options{NoStore: true}))
				require.Less(t, time.Since(began), 500*time.Millisecond)
			})
		})
	}
}
