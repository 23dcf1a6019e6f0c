package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// A world is a cluster whose only expression counts the samples in a window.
type world struct {
	*Cache
	owner    *Cache       // if not nil, another node, which is asked for the steps that are lacking
	writing  sync.Mutex   // for changes and stamp, which a flight that nobody awaits may read
	changes  feed.Changes // one for each sample
	stamp    int64
	seal     int64
	latency  time.Duration
	present  int64 // by the shards' clock; 0 is so late that no sample may be missing for long
	due      int64
	pressed  bool
	ahead    int64
	span     int64 // Reader.Range
	computed atomic.Int64

	hiddenBefore int64
	retention    retention.Demand
	timeline     feed.Timeline
	read         feed.Ends
	generation   uint64
}

var count = plan.Key{Text: "count", Back: 25, Ahead: 5}

func newWorld() *world {
	return &world{Cache: New(1<<30, time.Hour, nil), seal: math.MinInt64, hiddenBefore: math.MinInt64}
}

func (w *world) write(t int64, backfill bool) {
	w.writing.Lock()
	defer w.writing.Unlock()
	w.changes = slices.Insert(slices.Clone(w.changes), 0, feed.Change{MinT: t, MaxT: t, Stamp: w.stamp, Backfill: backfill})
	w.stamp++
}

func (w *world) truth(g steps.Grid) *steps.Table {
	w.writing.Lock()
	defer w.writing.Unlock()
	row := steps.Row{Labels: labels.EmptyLabels(), Floats: make([]float64, g.Len)}
	for i := range row.Floats {
		for _, c := range w.changes {
			if max(g.At(i)-count.Back, w.hiddenBefore) <= c.MinT && c.MinT <= g.At(i)+count.Ahead {
				row.Floats[i]++
			}
		}
	}
	return &steps.Table{Grid: g, Rows: []steps.Row{row}}
}

func (w *world) compute(_ context.Context, g steps.Grid) (Value, error) {
	started, stamp, table := time.Now(), w.view().Heard, w.truth(g)
	time.Sleep(w.latency)
	w.computed.Add(int64(g.Len))
	return Value{table, VersionOfRead(stamp, started, w.latency, 0)}, nil
}

func (w *world) view() *feed.View {
	w.writing.Lock()
	defer w.writing.Unlock()
	frontier := feed.NewFrontier([]feed.Timeline{w.timeline})
	frontier.Add(w.read)
	return &feed.View{
		Ahead: w.ahead, Due: w.due, Frontier: frontier, Heard: w.stamp, Latest: w.stamp, Changes: w.changes, Seal: w.seal, Present: cmp.Or(w.present, math.MaxInt64/2),
		Timelines: []feed.Timeline{w.timeline}, Generation: w.generation, Layout: topology.FirstLayout(1),
	}
}

func (w *world) reader() Reader {
	view := w.view()
	return Reader{Arrived: time.Now(), View: view, Pin: feed.Pin{AsOf: view.Heard}, Pressed: w.pressed, Range: w.span, Demand: feed.Demand{HiddenBefore: w.hiddenBefore, Retention: w.retention}}
}

// ask goes through two keys, as a query does that has an aggregation inside.
func (w *world) ask(t *testing.T, g steps.Grid) *steps.Table {
	r, outer := w.reader(), plan.Key{Text: "outer", Back: count.Back, Ahead: count.Ahead}
	table, _, err := w.Reuse(t.Context(), r, outer, g, func(ctx context.Context, g steps.Grid) (Value, error) {
		if w.owner == nil {
			value, _, err := w.Reuse(ctx, r, count, g, w.compute)
			return value, err
		}
		asked := time.Now()
		value, _, err := w.owner.Reuse(ctx, w.reader(), count, g, w.compute)
		var e wire.Encoder
		value.Version.Encode(&e, w.view())
		return Value{value.Table, DecodeVersion(wire.NewDecoder(e.B), asked)}, err
	})
	require.NoError(t, err)
	return table.Table
}

// computes checks the answer over g, and returns how many steps it cost.
func (w *world) computes(t *testing.T, g steps.Grid) int {
	w.computed.Store(0)
	require.Equal(t, w.truth(g), w.ask(t, g))
	return int(w.computed.Load())
}

func TestAnyMixOfQueriesAndWritesGivesTheTruth(t *testing.T) {
	bubble.Test(t, func(t *testing.T) { // reads take no time, so there is no allowed staleness
		for seed := range uint64(200) {
			random, w := rand.New(rand.NewPCG(seed, 0)), newWorld()
			for range 60 {
				for range random.IntN(3) {
					w.write(random.Int64N(1200)-100, false)
				}
				step := []int64{0, 10, 10, 20, 30}[random.IntN(5)]
				start := random.Int64N(20)*30 - 60 + random.Int64N(4)/3
				w.computes(t, steps.Range(start, start+random.Int64N(600), step))
			}
		}
	})
}

func TestOnlyNewAndTouchedStepsAreComputed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld()
		require.Equal(t, 101, w.computes(t, steps.Range(0, 1000, 10)))
		require.Equal(t, 1, w.computes(t, steps.Range(10, 1010, 10)), "the window slides")
		require.Equal(t, 0, w.computes(t, steps.Range(20, 1000, 20)), "a coarser step")
		require.Equal(t, 1, w.computes(t, steps.Range(1000, 1020, 10)), "a short window")
		require.Equal(t, 0, w.computes(t, steps.Range(20, 1020, 10)), "which left the long one whole")
		w.write(501, false)
		require.Equal(t, 3, w.computes(t, steps.Range(20, 1020, 10)), "a late write")
	})
}

func TestAShortRangeKeepsWhatLiesBeyondALateWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld()
		w.computes(t, steps.Range(0, 1000, 10))
		for now := int64(1010); now <= 1200; now += 10 {
			w.write(now-299, false)
			require.Equal(t, 1, w.computes(t, steps.Range(now-100, now, 10)))
		}
		require.Equal(t, 22, w.computes(t, steps.Range(200, 1200, 10)), "the steps that read the late writes")
		require.Len(t, w.entries[entryKey{"outer", 10, 0, true}].servable(w.reader(), count, steps.Range(200, 1200, 10)), 1)
	})
}

func TestManyGapsAreJoinedWhereTheyAreNearest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g := newWorld(), steps.Range(0, 10_000, 10)
		w.computes(t, g)
		for _, at := range []int64{101, 5001, 5101, 9001} {
			w.write(at, false)
		}
		value, reused, err := w.Reuse(t.Context(), w.reader(), count, g, w.compute)
		require.NoError(t, err)
		require.Equal(t, w.truth(g), value.Table)
		require.Equal(t, 3+13+3, g.Len-reused)
	})
}

func TestGapsThatAreFilledSideBySideAreBothKept(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g := newWorld(), steps.Range(0, 1000, 10)
		w.latency = time.Second
		w.ask(t, g)
		w.write(301, true)
		w.write(701, true)
		require.Equal(t, 6, w.computes(t, g))
		table, reused, err := w.Reuse(t.Context(), w.reader(), count, g, w.compute)
		require.NoError(t, err)
		require.Equal(t, w.truth(g), table.Table)
		require.Equal(t, g.Len, reused, "for another query with the same aggregation")
	})
}

// Each step has a version of its own, also once it has moved to another node.
func TestNoStepIsStaleForLongerThanAllowed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for seed := range uint64(100) {
			random, w, other := rand.New(rand.NewPCG(seed, 1)), newWorld(), New(1<<30, time.Hour, nil)
			w.latency, w.present = 50*time.Millisecond, 1 // every write is recent
			var written []time.Time                       // beside w.changes
			for range 100 {
				time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
				synctest.Wait() // for steps that are computed ahead
				w.write(random.Int64N(1000), false)
				written = slices.Insert(written, 0, time.Now())
				start := random.Int64N(40) * 20
				g := steps.Range(start, start+random.Int64N(600), 10+10*random.Int64N(2))
				if random.IntN(8) == 0 {
					w.Cache, w.owner = cmp.Or(w.owner, other), w.Cache
				}
				recent := slices.IndexFunc(append(written, time.Time{}), func(at time.Time) bool { return time.Since(at) >= maxStaleness })
				least, most := (&world{changes: w.changes[recent:]}).truth(g), w.truth(g)
				for i, v := range w.ask(t, g).Rows[0].Floats {
					require.True(t, least.Rows[0].Floats[i] <= v && v <= most.Rows[0].Floats[i], "seed %d", seed)
				}
			}
		}
	})
}

func TestStalenessCoversOnlyLateWritesAheadOfTheSeal(t *testing.T) {
	g := steps.Range(0, 1000, 10)
	cases := map[string]struct {
		then  func(w *world)
		stale bool
	}{
		"a late write":                  {func(w *world) { w.write(500, false) }, true},
		"the allowed staleness is over": {func(w *world) { w.write(500, false); time.Sleep(maxStaleness) }, false},
		"its sender has gone quiet":     {func(w *world) { w.write(500, false); time.Sleep(quietAfter); w.present += quietAfter.Milliseconds() }, false},
		"the seal has passed it":        {func(w *world) { w.write(500, false); w.seal = 500 }, false},
		"a backfill":                    {func(w *world) { w.write(500, true) }, false},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld()
				w.latency, w.present = time.Second, 1
				before := w.ask(t, g)
				c.then(w)
				if c.stale {
					require.Equal(t, before, w.ask(t, g))
				} else {
					require.Equal(t, w.truth(g), w.ask(t, g))
				}
			})
		})
	}
}

func TestWorkInFlightRunsOnceAndOutlivesAFailure(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g := newWorld(), steps.Range(0, 1000, 10)
		w.latency = time.Second
		var readers sync.WaitGroup
		readers.Go(func() {
			_, _, err := w.Reuse(t.Context(), w.reader(), count, g, func(context.Context, steps.Grid) (Value, error) {
				time.Sleep(time.Second)
				return Value{}, errors.New("its client left")
			})
			require.Error(t, err)
		})
		synctest.Wait()
		for range 20 {
			readers.Go(func() { require.Equal(t, w.truth(g), w.ask(t, g)) })
		}
		readers.Wait()
		require.EqualValues(t, g.Len, w.computed.Load())
	})
}

func TestOneOffQueriesDoNotPushOutAnExpensiveOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g := newWorld(), steps.Range(0, 1000, 10)
		w.Cache, w.latency = New(64<<10, time.Hour, nil), time.Second
		w.ask(t, g)
		w.latency = time.Millisecond
		for i := range 1000 {
			_, _, err := w.Reuse(t.Context(), w.reader(), plan.Key{Text: fmt.Sprint(i)}, g, w.compute)
			require.NoError(t, err)
			require.LessOrEqual(t, w.size, w.limit)
		}
		require.Zero(t, w.computes(t, g))
	})
}

// An owner is asked only for the steps that another node lacks.
func TestAnEntryIsKeptWhenOnlyItsNextStepIsComputed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld()
		w.computes(t, steps.Range(0, 1000, 10))
		require.Equal(t, 1, w.computes(t, steps.Range(1010, 1010, 10)))
		require.Zero(t, w.computes(t, steps.Range(10, 1010, 10)))
	})
}

func TestAnEntryIsKeptWhenOnlyTheStepsBeforeItAreComputed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld()
		w.computes(t, steps.Range(2000, 3000, 10))
		w.span = 3000 // as when another node has the rest of the range
		require.Equal(t, 200, w.computes(t, steps.Range(0, 1990, 10)))
		require.Zero(t, w.computes(t, steps.Range(0, 3000, 10)))
	})
}

func TestStepsThatOneSenderTouchesExpireTogether(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g := newWorld(), steps.Range(0, 1000, 10)
		w.stamp, w.present, w.span = time.Hour.Milliseconds(), time.Hour.Milliseconds(), 1000
		w.ask(t, g.Slice(0, 51))
		w.write(500, false)
		time.Sleep(lateStaleness / 2)
		w.ask(t, g.Slice(51, g.Len))
		w.write(500, false)
		time.Sleep(lateStaleness / 2)
		require.Equal(t, 3, w.computes(t, g), "one has expired, and two are stale")
	})
}

func TestOnlyLateSamplesAndPressureAllowLongStaleness(t *testing.T) {
	g, minute := steps.Range(0, 1000, 10), time.Minute.Milliseconds()
	cases := map[string]struct {
		age     int64 // of the sample, when it is written
		pressed bool
		shows   time.Duration
		ahead   int64 // the shards' clock
	}{
		"timely":                    {minute, false, maxStaleness, 0},
		"late":                      {2 * minute, false, lateStaleness, 0},
		"timely under pressure":     {minute, true, lateStaleness, 0},
		"timely after a correction": {minute, false, maxStaleness, 180 * minute},
		"late after a correction":   {2 * minute, false, lateStaleness, 180 * minute},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, began := newWorld(), time.Now()
				w.stamp, w.latency, w.pressed = 500+c.age+c.ahead, 100*time.Millisecond, c.pressed
				w.present, w.ahead = w.stamp, c.ahead
				before := w.ask(t, g)
				w.write(500, false)
				time.Sleep(time.Until(began.Add(c.shows - time.Millisecond)))
				require.Equal(t, before, w.ask(t, g))
				time.Sleep(time.Millisecond)
				require.Equal(t, w.truth(g), w.ask(t, g))
			})
		})
	}
}

// FR1. The write was acknowledged seconds before the step was read, but a late report and a slow follower kept it from the pin.
func TestAStepThatLacksADueWriteIsNotServedHoweverLatelyItWasRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g := newWorld(), steps.Range(0, 1000, 10)
		w.stamp, w.present, w.latency = 1000, 1000, 100*time.Millisecond
		before := w.ask(t, g)
		w.due = w.stamp
		w.write(500, false)
		require.Equal(t, before, w.ask(t, g))
		w.due++
		require.Equal(t, w.truth(g), w.ask(t, g))
	})
}

func TestNobodyWaitsForThePopularStepsOfALateSender(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g := newWorld(), steps.Range(0, 1000, 10)
		w.stamp, w.present, w.latency = time.Hour.Milliseconds(), time.Hour.Milliseconds(), time.Second
		w.ask(t, g)
		for second := range 100 {
			w.write(500, false)
			asked := time.Now()
			require.Greater(t, w.ask(t, g).Rows[0].Floats[50], float64(second)-lateStaleness.Seconds())
			require.Zero(t, time.Since(asked))
			time.Sleep(time.Second)
			synctest.Wait()
		}
		require.Less(t, w.computed.Load(), int64(g.Len+4*7))
		time.Sleep(time.Second)
	})
}

func TestNobodyWaitsWhenAPopularPanelRollsOver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, step := newWorld(), 10*time.Minute
		w.latency = 100 * time.Millisecond
		panel := func() steps.Grid {
			end := time.Now().Truncate(step)
			return steps.Range(end.Add(-100*step).UnixMilli(), end.UnixMilli(), step.Milliseconds())
		}
		next := time.Now().Truncate(step).Add(2 * step)
		time.Sleep(time.Until(next.Add(-10 * time.Second)))
		w.ask(t, panel())
		for range 80 {
			w.stamp, w.present = time.Now().UnixMilli(), time.Now().UnixMilli()
			if time.Since(next).Abs() < 2*time.Second {
				w.write(next.UnixMilli(), false)
			}
			asked := time.Now()
			w.ask(t, panel())
			require.Zero(t, time.Since(asked), "%s after it rolled over", asked.Sub(next))
			time.Sleep(250 * time.Millisecond)
			synctest.Wait()
		}
		require.Equal(t, w.truth(panel()), w.ask(t, panel()))
		require.Equal(t, int64(101+3), w.computed.Load())
	})
}

func TestASurgeDoesNotPushOutCheaperPanels(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g := newWorld(), steps.Range(0, 1000, 10)
		w.Cache = New(64<<10, time.Hour, nil)
		w.ask(t, g)
		w.latency, w.pressed = 10*time.Millisecond, true
		for i := range 1000 {
			_, _, err := w.Reuse(t.Context(), w.reader(), plan.Key{Text: fmt.Sprint(i)}, g, w.compute)
			require.NoError(t, err)
		}
		require.Zero(t, w.computes(t, g))
	})
}

func TestOnlyStepsThatBothBoundsOfRetentionShowAreReused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g, dir := newWorld(), steps.Range(0, 1000, 10), t.TempDir()
		f := w.restart(dir, "")
		for at := range int64(100) {
			w.write(10*at, false)
		}
		w.computes(t, g)
		w.hiddenBefore = 200
		require.Equal(t, 23, w.computes(t, g))
		require.Zero(t, w.computes(t, g))
		require.NoError(t, f.save(t.Context()))
		w.restart(dir, "")
		w.hiddenBefore = 100
		require.Equal(t, 23, w.computes(t, g))
	})
}

func TestOnlyTheStepsBetweenTwoHorizonsAreComputedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g, dir := newWorld(), steps.Range(0, 1000, 10), t.TempDir()
		f := w.restart(dir, "")
		hide := func(before int64) {
			w.retention = retention.NewPresent(retention.Horizon{Others: before}, nil, retention.None).For(tenant.Scope{})
		}
		w.computes(t, g)
		hide(500)
		require.Equal(t, 53, w.computes(t, g))
		require.NoError(t, f.save(t.Context()))
		w.restart(dir, "")
		hide(600)
		require.Equal(t, 13, w.computes(t, g))
		require.Zero(t, w.computes(t, g))
		hide(retention.None)
		require.Equal(t, 63, w.computes(t, g))
	})
}

func TestANewStepTakesTheStaleOnesBesideItAlong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld()
		w.latency, w.present = time.Second, 1
		w.ask(t, steps.Range(0, 1000, 10))
		w.write(1000, false)
		require.Equal(t, 2, w.computes(t, steps.Range(10, 1010, 10)), "both read the sample")
	})
}

func TestWhatAStepMayBeDependsOnItsRole(t *testing.T) {
	for role, computed := range map[plan.Role]int{plan.Alone: 0, plan.InSubquery: 3, plan.Beside: 3} {
		bubble.Test(t, func(t *testing.T) {
			w, g := newWorld(), steps.Range(0, 1000, 10)
			w.latency, w.present, w.seal = time.Second, 1, 800
			w.ask(t, g)
			w.write(901, false)
			r := w.reader()
			r.Role, r.View.Seal = role, w.seal
			_, reused, err := w.Reuse(t.Context(), r, count, g, w.compute)
			require.NoError(t, err)
			require.Equal(t, computed, g.Len-reused)

			_, reused, err = w.Reuse(t.Context(), r, count, g, w.compute)
			require.NoError(t, err)
			require.Equal(t, g.Len, reused, "a query that has the expression twice reads it once")
		})
	}
}

func TestAPartOfARatioLeavesThePanelOfThatPartWhole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g := newWorld(), steps.Range(0, 1000, 10)
		w.latency = time.Second
		w.ask(t, g)
		w.write(1005, false)
		r := w.reader()
		r.Role, r.View.Seal = plan.Beside, w.seal
		_, _, err := w.Reuse(t.Context(), r, count, g.Slice(100, 101), w.compute)
		require.NoError(t, err)
		_, reused, err := w.Reuse(t.Context(), w.reader(), count, g, w.compute)
		require.NoError(t, err)
		require.Equal(t, g.Len, reused)
	})
}

func TestACostlyEntryKeepsItsStepsThroughAPan(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, live := newWorld(), steps.Range(10_000, 11_000, 10)
		w.latency = 2 * time.Millisecond // which is worth 2,000 steps
		w.computes(t, live)
		require.Equal(t, 50, w.computes(t, steps.Range(9500, 10_500, 10)), "a pan")
		require.Equal(t, 101, w.computes(t, steps.Range(0, 1000, 10)), "a link into the past")
		require.Equal(t, 0, w.computes(t, live))
		require.Equal(t, 0, w.computes(t, steps.Range(0, 1000, 10)))
		for range 300 {
			live = live.Slice(1, live.Len+1)
			require.Equal(t, 1, w.computes(t, live))
		}
		require.Less(t, w.entries[entryKey{"outer", 10, 0, true}].table.Grid.Len, 300, "sliding drops the past, and does not grow the entry")
		w.computes(t, steps.Range(-31_000, -30_000, 10))
		require.Equal(t, 101, w.computes(t, live), "that range was too far away")
	})
}

func TestAnyMixOfCostlyRangesGivesTheTruth(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for seed := range uint64(50) {
			random, w := rand.New(rand.NewPCG(seed, 0)), newWorld()
			w.latency = time.Duration(random.IntN(500)) * time.Microsecond
			for range 60 {
				w.write(random.Int64N(4000), false)
				start := random.Int64N(60) * 60
				w.computes(t, steps.Range(start, start+random.Int64N(600), 10*(1+random.Int64N(3))))
			}
		}
	})
}

func TestAFinerStepServesWhereItHasMore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld()
		w.computes(t, steps.Range(900, 1000, 20))
		w.computes(t, steps.Range(0, 1000, 10))
		require.Equal(t, 0, w.computes(t, steps.Range(0, 1000, 20)))
	})
}

func TestGapsAreBridgedOnlyWhereSeriesAreFew(t *testing.T) {
	for series, want := range map[int64]int64{10: 1, 1000: 2} {
		bubble.Test(t, func(t *testing.T) {
			w, g := newWorld(), steps.Range(0, 1000, 10)
			var reads atomic.Int64
			ask := func() {
				r := w.reader()
				r.View.Shards = slices.Grow(r.View.Shards, 3)[:3]
				value, _, err := w.Reuse(t.Context(), r, count, g, func(_ context.Context, g steps.Grid) (Value, error) {
					reads.Add(1)
					return Value{w.truth(g), VersionOfRead(w.stamp, time.Now(), 0, series)}, nil
				})
				require.NoError(t, err)
				require.Equal(t, w.truth(g), value.Table)
			}
			ask()
			w.write(200, false)
			w.write(990, false)
			ask()
			require.Equal(t, want, reads.Load()-1)
		})
	}
}
