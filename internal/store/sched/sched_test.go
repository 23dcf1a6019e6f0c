package sched

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

// These tests run on a fake clock, on which a slice takes exactly the time that it sleeps.

const ms = time.Millisecond

// A read is a scan that counts how often each of its units has run.
type read struct {
	Sender
	setup  time.Duration
	cost   time.Duration
	really time.Duration // what it takes, if not its cost
	pass   any
	bytes  int64
	serial bool
	worth  int // the workers that it is worth, if not 0
	failAt int // the slice after which it has failed, if not 0

	mu     sync.Mutex
	runs   [1000]int
	slices int

	cancel context.CancelFunc
	done   chan struct{}
	took   time.Duration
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

// onStore runs a test beside a queue that has so many workers for expensive reads.
func onStore(t *testing.T, expensiveWorkers int, test func(*testing.T, store)) {
	bubble.Test(t, func(t *testing.T) {
		q := New(Config[*read]{Name: "store", Cores: expensiveWorkers + 1, Run: runTogether, Patience: 10 * time.Second, ClientBytes: 1000})
		t.Cleanup(q.Close)
		test(t, store{q, t})
	})
}

// send queues a read, and returns once it has a price or waits for one.
func (s store) send(r *read) *read {
	ctx, cancel := context.WithCancel(s.t.Context())
	r.cancel, r.done = cancel, make(chan struct{})
	go func() {
		defer close(r.done)
		began := time.Now()
		r.err = s.Do(ctx, r.Sender, r.setup, func() (Work[*read], error) {
			time.Sleep(r.setup)
			return Work[*read]{Scan: r, Cost: r.cost, Units: len(r.runs), Bytes: r.bytes, Pass: r.pass}, nil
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

// wereShed waits for the reads, and requires that those which were refused had not begun.
func (s store) wereShed(reads ...*read) (shed []*read) {
	s.t.Helper()
	for _, r := range reads {
		if <-r.done; r.err == nil {
			s.succeeded(r)
			continue
		}
		require.Equal(s.t, failure.Shed, failure.KindOf(r.err))
		require.Zero(s.t, r.slices)
		shed = append(shed, r)
	}
	return shed
}

func from(client string, cost time.Duration) *read {
	return &read{Sender: Sender{Client: client}, cost: cost}
}

func TestOneReadUsesEveryCoreButOne(t *testing.T) {
	onStore(t, 7, func(t *testing.T, s store) {
		require.InEpsilon(t, time.Second, s.succeeded(s.send(from("a", 7*time.Second))), 0.02)
		require.InEpsilon(t, time.Second, s.succeeded(s.send(&read{cost: time.Second, serial: true})), 0.01)
	})
}

func TestAReadGetsOnlyTheWorkersThatItIsWorthUnlessItFollows(t *testing.T) {
	onStore(t, 7, func(t *testing.T, s store) {
		require.InEpsilon(t, time.Second, s.succeeded(s.send(&read{cost: 3 * time.Second, worth: 3})), 0.02)

		leader := s.send(&read{cost: 7 * time.Second, pass: "x"})
		follower := s.send(&read{cost: 7 * time.Second, pass: "x", worth: 1})
		require.Less(t, s.succeeded(leader, follower), 1200*ms)
	})
}

func TestCheapWorkPassesExpensiveWork(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		expensive := s.sendMany(10, func(int) *read { return from("a", time.Second) })
		for _, client := range []string{"a", "b"} {
			time.Sleep(1300 * ms)
			require.LessOrEqual(t, s.succeeded(s.send(from(client, 2*ms))), 2*ms)
			require.Less(t, s.succeeded(s.send(from(client, 50*ms))), 105*ms)
		}
		s.succeeded(expensive...)
	})
}

func TestAnExpensiveSelectionLeavesAWorkerForCheapReads(t *testing.T) {
	onStore(t, 3, func(t *testing.T, s store) {
		expensive := s.sendMany(10, func(int) *read { return &read{setup: time.Second, cost: ms} })
		require.Equal(t, ms, s.succeeded(s.send(from("", ms))))
		s.succeeded(expensive...)
	})
}

func TestTheCostliestReadDoesNotStarve(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		flagship := s.send(from("a", 500*ms))
		others := s.sendMany(300, func(i int) *read {
			time.Sleep(10 * ms)
			return from(fmt.Sprint(i), 20*ms)
		})
		require.Less(t, s.succeeded(flagship), 1010*ms)
		s.succeeded(others...)
	})
}

// If they took turns, all would end late, and hold their memory until then.
func TestEqualReadsRunOneAfterAnother(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		reads := s.sendMany(4, func(i int) *read {
			r := from(fmt.Sprint(i), 100*ms)
			r.really = 200 * ms
			return r
		})
		for i, r := range reads {
			require.InEpsilon(t, time.Duration(i+1)*200*ms, s.succeeded(r), 0.01)
		}
	})
}

func TestAReadWaitsForNoMoreOfAnotherClientThanItCosts(t *testing.T) {
	for _, theirs := range []time.Duration{10 * ms, 100 * ms, 250 * ms, time.Second} {
		onStore(t, 1, func(t *testing.T, s store) {
			s.sendMany(min(400, int(8*time.Second/theirs)), func(int) *read { return from("greedy", theirs) })
			for range 5 {
				time.Sleep(170 * ms)
				require.LessOrEqual(t, s.succeeded(s.send(from("other", 200*ms))), 405*ms, theirs)
			}
		})
	}
}

func TestAFalsePriceBuysLittle(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		s.sendMany(20, func(int) *read { return &read{Sender: Sender{Client: "liar"}, cost: 10 * ms, really: 500 * ms} })
		require.Less(t, s.succeeded(s.send(from("other", 200*ms))), 900*ms)
	})
}

func TestSlicesThatOverrunDoNotHoldUpCheapReads(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		hostile := s.sendMany(10, func(int) *read { return &read{cost: ms / 2, really: time.Minute} })
		require.Less(t, s.succeeded(s.send(from("", ms))), 10*overrunTime)
		s.succeeded(hostile...)
		synctest.Wait()
		require.Zero(t, s.overruns)
	})
}

func TestRulesPassAFloodOfCheapReads(t *testing.T) {
	for _, ruler := range []Sender{{Rule: true}, {Client: "outside", Instant: true}} {
		onStore(t, 1, func(t *testing.T, s store) {
			s.sendMany(1000, func(i int) *read { return from(fmt.Sprint(i%10), 2*ms) })
			time.Sleep(10 * ms)
			rules := s.sendMany(20, func(int) *read { return &read{Sender: ruler, cost: 2 * ms} })
			require.Less(t, s.succeeded(rules...), 40*ms, "an equal share would take 220 ms")
		})
	}
}

func TestOutsideRulesAreNotShedForExpensiveWork(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		s.sendMany(100, func(i int) *read {
			return &read{Sender: Sender{Client: fmt.Sprint(i)}, cost: 100 * ms, really: 10 * time.Second}
		})
		time.Sleep(time.Minute)
		s.succeeded(s.sendMany(200, func(int) *read { return &read{Sender: Sender{Instant: true}, cost: 2 * ms} })...)
	})
}

func TestAnExpensiveInstantQueryIsNotARule(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		expensive := s.sendMany(2*burst, func(int) *read { return &read{Sender: Sender{Instant: true}, cost: time.Second} })
		require.Less(t, s.succeeded(s.send(from("other", 100*ms))), 103*ms)
		require.NotEmpty(t, s.wereShed(expensive...))
	})
}

func TestTheCostliestWorkOfTheGreediestClientIsShed(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		greedy := s.sendMany(100, func(int) *read { return from("greedy", time.Second) })
		dashboard := s.sendMany(20, func(int) *read { return from("other", time.Second) })
		rules := s.sendMany(100, func(int) *read { return &read{Sender: Sender{Rule: true}, cost: time.Second} })
		cheaper := s.send(from("greedy", 100*ms))

		s.succeeded(slices.Concat(dashboard, rules, []*read{cheaper})...)
		shed := s.wereShed(greedy...)
		require.Equal(t, greedy[burst-1:], shed, "the newest go, and one makes room for the cheaper read")
		for _, r := range shed {
			require.Less(t, r.took, 10*ms)
		}
	})
}

func TestAClientIsShedByTheTimeThatItsReadsReallyTake(t *testing.T) {
	for really, shed := range map[time.Duration]int{50 * ms: 0, 100 * ms: 50, 200 * ms: 100} {
		onStore(t, 1, func(t *testing.T, s store) {
			each := func(int) *read { return &read{cost: 100 * ms, really: really} }
			s.succeeded(s.sendMany(30, each)...)
			require.InDelta(t, shed, len(s.wereShed(s.sendMany(150, each)...)), 5, really)
		})
	}
}

func TestAClientIsShedByTheMemoryThatItsReadsHold(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		reads := s.sendMany(150, func(int) *read { return &read{cost: 10 * ms, bytes: 10} })
		require.Equal(t, reads[100:], s.wereShed(reads...))
	})
}

func TestManyModestClientsAreShedOnlyWhenItIsHopeless(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		reads := s.sendMany(20, func(i int) *read { return from(fmt.Sprint(i), 10*time.Second) })
		require.Equal(t, reads[13:], s.wereShed(reads...))
		s.succeeded(s.send(from("alone", time.Hour)))
	})
}

func TestReadsOfTheSameSeriesShareAPass(t *testing.T) {
	for _, workers := range []int{1, 4} {
		onStore(t, workers, func(t *testing.T, s store) {
			panel := func(i int) *read {
				return &read{Sender: Sender{Client: fmt.Sprint(i % 3)}, cost: time.Duration(workers) * time.Second, pass: "x"}
			}
			early := s.sendMany(6, panel)
			time.Sleep(700 * ms)
			late := s.sendMany(4, panel)
			require.Less(t, s.succeeded(slices.Concat(early, late)...), 1800*ms)
		})
	}
}

func TestATinyReadNeedsNoWorkerButDoesNotJumpTheQueue(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		tiny := func() *read { return &read{cost: tinyCost} }
		expensive := s.send(&read{cost: time.Second})
		require.Equal(t, tinyCost, s.succeeded(s.sendMany(10, func(int) *read { return tiny() })...))
		s.succeeded(expensive)

		cheap := s.sendMany(2, func(int) *read { return &read{cost: sliceTime} })
		require.Greater(t, s.succeeded(s.send(tiny())), tinyCost)
		s.succeeded(cheap...)
	})
}

func TestFollowersDelayAReadByLittle(t *testing.T) {
	for _, cost := range []time.Duration{200 * ms, time.Second} {
		onStore(t, 1, func(t *testing.T, s store) {
			greedy := s.sendMany(burst, func(int) *read { return &read{Sender: Sender{Client: "greedy"}, cost: cost, pass: "x"} })
			time.Sleep(10 * ms)
			require.Less(t, s.succeeded(s.send(&read{cost: 100 * ms, pass: "x"})), 200*ms)
			s.succeeded(greedy...)
		})
	}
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
			expensive := s.send(from("a", 100*ms))
			for range 10 {
				if c.cheap {
					require.Equal(t, ms, s.succeeded(s.send(from("a", ms))))
				}
				time.Sleep(100 * ms)
			}
			require.InEpsilon(t, c.times*float64(100*ms), float64(s.succeeded(expensive)), 0.05, c)
		})
	}
}

func TestAReadEndsWithItsFailure(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		failed := s.send(&read{cost: time.Second, failAt: 3})
		<-failed.done
		require.Equal(t, 3, failed.slices)

		refusal := errors.New("no")
		require.Equal(t, refusal, s.Do(t.Context(), Sender{}, 0, func() (Work[*read], error) { return Work[*read]{}, refusal }))
		require.ErrorContains(t, s.Do(t.Context(), Sender{}, 0, func() (Work[*read], error) { panic("a bug") }), "a bug")
		s.succeeded(s.send(from("a", ms)))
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
					Sender: Sender{Client: fmt.Sprint(random.IntN(4)), Instant: random.IntN(4) == 0},
					setup:  time.Duration(random.IntN(3)) * 3 * ms, cost: ms / 4 << random.IntN(9), serial: random.IntN(4) == 0, pass: []any{nil, "x", "y"}[random.IntN(3)],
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
			require.Empty(t, s.flows)
			require.Empty(t, s.passes)
		})
	}
}
