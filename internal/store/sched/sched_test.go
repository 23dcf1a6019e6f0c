package sched

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// These tests run on a fake clock, on which a slice takes exactly the time that it sleeps.

const ms = time.Millisecond

// A read is a scan that counts how often each of its units has run.
type read struct {
	class  scatter.Class
	ticket int64 // if not the time at which it is sent
	cold   bool
	narrow bool
	setup  time.Duration
	cost   time.Duration
	really time.Duration // what it takes, if not its cost
	stuck  bool          // its preparation ends only with its context
	pass   any
	serial bool
	worth  int // the workers that it is worth, if not 0
	failAt int // the slice after which it has failed, if not 0

	mu     sync.Mutex
	runs   [1000]int
	slices int

	cancel context.CancelFunc
	done   chan struct{}
	took   time.Duration
	ran    Outcome
	err    error
}

func (r *read) Failed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failAt > 0 && r.slices >= r.failAt
}

func (r *read) Parallel() bool { return !r.serial }

func (r *read) Workers() int { return cmp.Or(r.worth, len(r.runs)) }

// runTogether takes the time of the costliest read, and a tenth of each other's.
func runTogether(from, to int, reads ...*read) {
	var costliest, all time.Duration
	for _, r := range reads {
		r.mu.Lock()
		r.slices++
		for unit := from; unit < to; unit++ {
			r.runs[unit]++
		}
		r.mu.Unlock()
		took := cmp.Or(r.really, r.cost) * time.Duration(to-from) / time.Duration(len(r.runs))
		costliest, all = max(costliest, took), all+took
	}
	time.Sleep(costliest + (all-costliest)/10)
}

type store struct {
	*Queue[*read]
	t *testing.T
}

// onStore runs a test beside a queue that has so many workers for bulk reads.
func onStore(t *testing.T, expensiveWorkers int, test func(*testing.T, store)) {
	bubble.Test(t, func(t *testing.T) {
		q := New(Config[*read]{Name: "store", Cores: expensiveWorkers + 1, Run: runTogether})
		t.Cleanup(q.Close)
		test(t, store{q, t})
	})
}

// send queues a read, and returns once it has a price or waits for one.
func (s store) send(r *read) *read {
	ctx, stop := context.WithCancelCause(s.t.Context())
	r.cancel, r.done = func() { stop(nil) }, make(chan struct{})
	go func() {
		defer close(r.done)
		began := time.Now()
		r.ran, r.err = s.DoOrStop(ctx, stop, scatter.Ticket{Class: r.class, Admitted: cmp.Or(r.ticket, began.UnixNano()), Cold: r.cold, Narrow: r.narrow}, func() (Work[*read], error) {
			if r.stuck {
				<-ctx.Done()
				return Work[*read]{}, ctx.Err()
			}
			time.Sleep(r.setup)
			return Work[*read]{Scan: r, Cost: r.cost, Units: len(r.runs), Pass: r.pass}, nil
		})
		r.took = time.Since(began)
	}()
	synctest.Wait()
	return r
}

func (s store) sendMany(n int, each func(i int) *read) (all []*read) {
	for i := range n {
		all = append(all, s.send(each(i)))
	}
	return all
}

// succeeded requires that each unit of each read has run once, and returns the longest time that one took.
func (s store) succeeded(reads ...*read) (longest time.Duration) {
	s.t.Helper()
	for _, r := range reads {
		<-r.done
		require.NoError(s.t, r.err)
		require.Equal(s.t, slices.Repeat([]int{1}, len(r.runs)), r.runs[:])
		longest = max(longest, r.took)
	}
	return longest
}

// costing returns a new range query, in the class of its size on a store of one bulk worker.
func costing(cost time.Duration) *read { return &read{class: scatter.SizeOf(cost), cost: cost} }

func TestOneReadUsesEveryCoreButOne(t *testing.T) {
	onStore(t, 7, func(t *testing.T, s store) {
		require.InEpsilon(t, time.Second, s.succeeded(s.send(costing(7*time.Second))), 0.02)
		require.InEpsilon(t, time.Second, s.succeeded(s.send(&read{class: scatter.Heaviest, cost: time.Second, serial: true})), 0.01)
	})
}

func TestAReadGetsOnlyTheWorkersThatItIsWorthUnlessItFollows(t *testing.T) {
	onStore(t, 7, func(t *testing.T, s store) {
		require.InEpsilon(t, time.Second, s.succeeded(s.send(&read{class: scatter.Heaviest, cost: 3 * time.Second, worth: 3})), 0.02)

		leader := s.send(&read{class: scatter.Heaviest, cost: 7 * time.Second, pass: "x"})
		follower := s.send(&read{class: scatter.Heaviest, cost: 7 * time.Second, pass: "x", worth: 1})
		require.Less(t, s.succeeded(leader, follower), 1200*ms)
	})
}

func TestCheapWorkPassesExpensiveWork(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		expensive := s.sendMany(10, func(int) *read { return costing(time.Second) })
		for range 2 {
			time.Sleep(1300 * ms)
			require.LessOrEqual(t, s.succeeded(s.send(costing(2*ms))), 2*ms)
			require.Less(t, s.succeeded(s.send(costing(50*ms))), 105*ms)
		}
		s.succeeded(expensive...)
	})
}

func TestASmallReadPassesLargeOnesOfItsClass(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		large := s.sendMany(20, func(int) *read { return &read{class: scatter.Refresh, cost: 50 * ms} })
		time.Sleep(20 * ms)
		require.Less(t, s.succeeded(s.send(&read{class: scatter.Refresh, cost: ms})), 3*ms)
		s.succeeded(large...)
	})
}

// As on a crowded machine, each large read takes several times its price.
func TestSmallReadsPassAWholeDashboardOfLargeRefreshes(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		large := s.sendMany(25, func(int) *read { return &read{class: scatter.Refresh, cost: 8 * ms, really: 40 * ms} })
		time.Sleep(200 * ms)
		for _, class := range []scatter.Class{scatter.Refresh, scatter.Light} {
			small := s.sendMany(20, func(int) *read { return &read{class: class, cost: ms / 2, really: 2 * ms} })
			require.Less(t, s.succeeded(small...), 50*ms, class)
		}
		s.succeeded(large...)
	})
}

func TestAStreamOfSmallReadsDoesNotStarveALargeOneOfItsClass(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		large := s.send(&read{class: scatter.Refresh, cost: 50 * ms})
		small := s.sendMany(600, func(int) *read {
			time.Sleep(4 * ms)
			return &read{class: scatter.Refresh, cost: ms / 2, really: 9 * ms}
		})
		require.Less(t, s.succeeded(large), 2*time.Second)
		s.succeeded(small...)
	})
}

func TestAColdCachesSmallReadsLeaveItsHeavyOnesTheirShare(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		small := s.sendMany(1000, func(int) *read { return &read{class: scatter.Light, cost: 2 * ms, cold: true} })
		require.InEpsilon(t, 250*ms, s.succeeded(s.send(&read{class: scatter.Heavier, cost: 100 * ms, cold: true})), 0.1)
		s.succeeded(small...)
	})
}

func TestAnExpensiveSelectionLeavesAWorkerForCheapReads(t *testing.T) {
	onStore(t, 3, func(t *testing.T, s store) {
		expensive := s.sendMany(10, func(int) *read { return &read{class: scatter.Heavy, setup: time.Second, cost: ms} })
		require.Equal(t, ms, s.succeeded(s.send(costing(ms))))
		s.succeeded(expensive...)
	})
}

func TestTheCostliestReadDoesNotStarve(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		flagship := s.send(costing(500 * ms))
		others := s.sendMany(300, func(int) *read {
			time.Sleep(10 * ms)
			return costing(40 * ms)
		})
		require.Less(t, s.succeeded(flagship), 1010*ms)
		s.succeeded(others...)
	})
}

// If they took turns, all would end late, and hold their memory until then. And if stores went by
// arrival, or by their own prices and speeds, each query would wait for the store that put it last.
func TestHeavyReadsRunOneAfterAnotherInTheOrderOfTheirTickets(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		tickets := []int64{3, 1, 4, 2}
		reads := s.sendMany(4, func(i int) *read {
			return &read{class: scatter.Heavier, ticket: 10 * tickets[i], cost: time.Duration(40+50*i) * ms, really: 200 * ms}
		})
		for i, r := range reads {
			require.InDelta(t, time.Duration(tickets[i])*200*ms, s.succeeded(r), float64(10*ms))
		}
		require.InDelta(t, 200*ms, reads[2].ran.Worked, float64(ms), "its wait is not work")
	})
}

// A prepared read has a view, which keeps flushed samples in memory.
func TestAHeavyReadIsNotPreparedBeforeItsTurn(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		first, began := s.send(costing(time.Second)), time.Now()
		time.Sleep(ms)
		_, err := s.Do(t.Context(), scatter.Ticket{Class: first.class, Admitted: time.Now().UnixNano()}, func() (Work[*read], error) {
			require.GreaterOrEqual(t, time.Since(began), time.Second)
			return Work[*read]{}, nil
		})
		require.NoError(t, err)
	})
}

func TestAFalsePriceBuysLittle(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		s.sendMany(20, func(int) *read { return &read{class: scatter.Heavy, cost: 4 * ms, really: 500 * ms} })
		require.Less(t, s.succeeded(s.send(costing(200*ms))), 900*ms)
	})
}

func TestSlicesThatOverrunDoNotHoldUpCheapReads(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		hostile := s.sendMany(10, func(int) *read { return &read{cost: ms / 2, really: time.Minute} })
		require.Less(t, s.succeeded(s.send(costing(ms))), 10*overrunTime)
		s.succeeded(hostile...)
		synctest.Wait()
		require.Empty(t, s.overruns)
	})
}

func TestRulesPassAFloodOfCheapReads(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		s.sendMany(1000, func(int) *read { return costing(2 * ms) })
		time.Sleep(10 * ms)
		rules := s.sendMany(20, func(int) *read { return &read{class: scatter.Rule, cost: 2 * ms} })
		require.Less(t, s.succeeded(rules...), 40*ms)
	})
}

func TestAReadThatIsTooHeavyForItsClassIsNotRun(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		for _, class := range []scatter.Class{scatter.Rule, scatter.Refresh, scatter.Light, scatter.LargeRule, scatter.Heavy} {
			r := s.send(&read{class: class, cost: time.Second})
			<-r.done
			require.Equal(t, ErrTooHeavy, r.err)
			require.Equal(t, scatter.Heaviest, r.ran.Size)
			require.Zero(t, r.slices)
		}
	})
}

func TestReadsOfTheSameSeriesShareAPass(t *testing.T) {
	for _, workers := range []int{1, 4} {
		onStore(t, workers, func(t *testing.T, s store) {
			panel := func(int) *read {
				return &read{class: scatter.Heaviest, ticket: 1, cost: time.Duration(workers) * time.Second, pass: "x"}
			}
			early := s.sendMany(6, panel)
			time.Sleep(700 * ms)
			late := s.sendMany(4, panel)
			require.Less(t, s.succeeded(slices.Concat(early, late)...), 1800*ms)
		})
	}
}

func TestATinyReadNeedsNoWorker(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		others := s.sendMany(10, func(int) *read { return costing(20 * ms) })
		require.Equal(t, tinyCost, s.succeeded(s.send(costing(tinyCost))))
		s.succeeded(others...)
	})
}

func TestAReadWaitsForNoPassOfAHeavierClass(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		heavier := s.sendMany(40, func(int) *read { return &read{class: scatter.Heaviest, cost: time.Second, pass: "x"} })
		time.Sleep(10 * ms)
		require.Less(t, s.succeeded(s.send(&read{class: scatter.Heavier, cost: 100 * ms, pass: "x"})), 205*ms)
		s.succeeded(heavier...)
	})
}

func TestExpensiveWorkRestsOnlyOnACrowdedMachineWithCheapWork(t *testing.T) {
	for _, c := range []struct {
		delay float64
		cheap bool
		times float64
	}{{0.02, true, 1}, {0.5, true, 2}, {3, true, 1 + longestRest}, {3, false, 1}} {
		onStore(t, 1, func(t *testing.T, s store) {
			s.config.Cores = 1 // which has one worker for expensive reads too
			s.config.Delay = func() float64 { return c.delay }
			expensive := s.send(costing(100 * ms))
			for range 40 {
				if c.cheap {
					require.Equal(t, ms, s.succeeded(s.send(costing(ms))))
				}
				time.Sleep(100 * ms)
			}
			require.InEpsilon(t, c.times*float64(100*ms), float64(s.succeeded(expensive)), 0.05, c)
		})
	}
}

func TestLightAndHeavyWorkRestApartAndByTheirShares(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		s.config.Cores = 1
		s.config.Delay = func() float64 { return 1 }
		for class, times := range map[scatter.Class]float64{
			scatter.Rule: 1, scatter.Refresh: 1, scatter.Light: 1 + restGain/scatter.Light.Share(), scatter.Heavy: 1 + restGain,
		} {
			s.succeeded(s.send(&read{class: scatter.Rule, cost: ms}))
			began := time.Now()
			for range 20 {
				s.succeeded(s.send(&read{class: class, cost: 4 * ms, serial: true}))
			}
			require.InEpsilon(t, times*float64(80*ms), float64(time.Since(began)), 0.1, class)
		}

		time.Sleep(100 * ms)
		s.succeeded(s.send(&read{class: scatter.Heavier, cost: restEvery}))
		require.Equal(t, ms, s.succeeded(s.send(&read{class: scatter.Light, cost: ms})), "a light read uses the worker meanwhile")
		// The rest is for 3 ms of work, of which one is left over from the loop above.
		require.InEpsilon(t, 12*ms, s.succeeded(s.send(&read{class: scatter.Heaviest, cost: ms})), 0.01, "another heavy class does not")
	})
}

func TestOnlyLightWorkIsSparedItsRestsByNarrowReads(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		s.config.Cores = 1
		s.config.Delay = func() float64 { return 1 }
		took := func(class scatter.Class, narrow bool) float64 {
			time.Sleep(narrowMemory)
			s.succeeded(s.send(&read{class: scatter.Rule, cost: ms}))
			began := time.Now()
			for range 20 {
				s.succeeded(s.send(&read{class: class, narrow: narrow, cost: 4 * ms, serial: true}))
			}
			return float64(time.Since(began)) / float64(80*ms)
		}
		require.Equal(t, 1.0, took(scatter.Light, true))
		require.InEpsilon(t, 2, took(scatter.Light, false), 0.1)
		require.InEpsilon(t, 1+restGain, took(scatter.Heavy, true), 0.1)
	})
}

func TestAReadEndsWithItsFailure(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		failed := s.send(&read{class: scatter.Heaviest, cost: time.Second, failAt: 3})
		<-failed.done
		require.Equal(t, 3, failed.slices)

		refusal := errors.New("no")
		for _, ticket := range []scatter.Ticket{{Class: scatter.Light}, {Class: scatter.Heavy}} {
			_, err := s.Do(t.Context(), ticket, func() (Work[*read], error) { return Work[*read]{}, refusal })
			require.Equal(t, refusal, err)
			_, err = s.Do(t.Context(), ticket, func() (Work[*read], error) { panic("a bug") })
			require.ErrorContains(t, err, "a bug")
		}
		s.succeeded(s.send(costing(ms)))
	})
}

func TestEachUnitRunsOnceWhateverOthersDo(t *testing.T) {
	for seed := range uint64(10) {
		onStore(t, 1+int(seed%4), func(t *testing.T, s store) {
			random := rand.New(rand.NewPCG(seed, 0))
			var kept, cancelled []*read
			for range 100 {
				time.Sleep(time.Duration(random.IntN(3000)) * time.Microsecond)
				r := s.send(&read{
					class: []scatter.Class{scatter.Refresh, scatter.Heavier, scatter.Heaviest}[random.IntN(3)],
					setup: time.Duration(random.IntN(3)) * 3 * ms, cost: ms / 4 << random.IntN(9), serial: random.IntN(4) == 0, pass: []any{nil, "x", "y"}[random.IntN(3)],
				})
				if random.IntN(4) > 0 {
					kept = append(kept, r)
					continue
				}
				cancelled = append(cancelled, r)
				time.AfterFunc(time.Duration(random.IntN(20))*ms, r.cancel)
			}
			ran := map[*read]int{}
			for _, r := range cancelled {
				<-r.done
				ran[r] = r.slices // the race detector sees a slice that comes later
			}
			s.succeeded(kept...)
			for r, slices := range ran {
				require.Equal(t, slices, r.slices)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			require.Nil(t, s.next())
			require.Empty(t, s.open)
		})
	}
}
