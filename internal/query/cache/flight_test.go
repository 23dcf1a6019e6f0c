package cache

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
)

var week = steps.Range(0, 1000, 10)

// slowly is a computation that takes ten seconds, unless it is cancelled. It sees the writes made before it began.
func (w *world) slowly(runs *atomic.Int32) Compute {
	return func(ctx context.Context, g steps.Grid) (Value, error) {
		runs.Add(1)
		value, err := w.compute(ctx, g)
		select {
		case <-time.After(10 * time.Second):
			return value, err
		case <-ctx.Done():
			return Value{}, ctx.Err()
		}
	}
}

func TestAComputationOutlivesItsClientIfItWillBeAskedForAgain(t *testing.T) {
	cases := map[string]struct {
		grid   steps.Grid
		cause  error
		goesOn bool
	}{
		"aligned":                  {week, nil, true},
		"unaligned":                {steps.Range(1, 1001, 10), nil, false},
		"an instant":               {steps.Range(0, 0, 0), nil, false},
		"cancelled by an operator": {week, ErrUnwanted, false},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, pool, runs := newWorld(), budget.NewPool("node", 1<<20), new(atomic.Int32)
				ctx, leave := context.WithCancelCause(t.Context())
				time.AfterFunc(time.Second, func() { leave(c.cause) })
				r := w.reader()
				r.Account = pool.Open()
				require.NoError(t, r.Account.Reserve(1))
				_, _, err := w.Reuse(ctx, r, count, c.grid, w.slowly(runs))
				require.ErrorIs(t, err, context.Canceled)
				r.Account.Close()
				synctest.Wait()
				require.Equal(t, c.goesOn, pool.Used() > 0)

				time.Sleep(time.Minute)
				require.Zero(t, pool.Used())
				_, reused, err := w.Reuse(t.Context(), w.reader(), count, c.grid, w.slowly(runs))
				require.NoError(t, err)
				require.Equal(t, c.goesOn, reused > 0)
			})
		})
	}
}

func TestAResultThatIsTooLargeToKeepIsStillComputedOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, runs := newWorld(), new(atomic.Int32)
		w.Cache = New(1000, time.Hour, nil)
		var readers sync.WaitGroup
		for range 20 {
			readers.Go(func() {
				value, _, err := w.Reuse(t.Context(), w.reader(), count, week, w.slowly(runs))
				require.NoError(t, err)
				require.Equal(t, w.truth(week), value.Table)
			})
		}
		readers.Wait()
		require.Zero(t, w.size)
		require.EqualValues(t, 1, runs.Load())
	})
}

func TestAnErrorReachesOnlyThoseWhoWouldHaveMetIt(t *testing.T) {
	cases := map[string]struct {
		kind   failure.Kind
		query  string
		grid   steps.Grid
		shared bool
	}{
		"the same query":         {failure.Execution, "", week, true},
		"another query":          {failure.Execution, "other", week, false},
		"other steps":            {failure.Unavailable, "", steps.Range(10, 1010, 10), false},
		"the cluster is busy":    {failure.Shed, "other", steps.Range(10, 1010, 10), true},
		"one of a query's plans": {failure.Internal, "", week, false},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld()
				go w.Reuse(t.Context(), w.reader(), count, week, func(context.Context, steps.Grid) (Value, error) {
					time.Sleep(time.Second)
					return Value{}, failure.New(c.kind, "no")
				})
				synctest.Wait()
				r := w.reader()
				r.Query = c.query
				_, _, err := w.Reuse(t.Context(), r, count, c.grid, w.compute)
				require.Equal(t, c.shared, err != nil)
			})
		})
	}
}

func TestAReaderThatJoinsAfterABackfillSeesIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, runs := newWorld(), new(atomic.Int32)
		go w.Reuse(t.Context(), w.reader(), count, week, w.slowly(runs))
		synctest.Wait()
		w.write(501, true)
		value, _, err := w.Reuse(t.Context(), w.reader(), count, week, w.slowly(runs))
		require.NoError(t, err)
		require.Equal(t, w.truth(week), value.Table)
		require.EqualValues(t, week.Len+3, w.computed.Load(), "only the steps that it touched are computed again")
	})
}

func TestSlowRefreshesStillRunOneAtATime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, runs := newWorld(), new(atomic.Int32)
		var readers sync.WaitGroup
		for range 700 {
			w.write(500, false)
			r := w.reader()
			readers.Go(func() {
				_, _, err := w.Reuse(t.Context(), r, count, week, w.slowly(runs))
				require.NoError(t, err)
			})
			time.Sleep(time.Second/7 + time.Microsecond)
			synctest.Wait()
		}
		readers.Wait()
		require.LessOrEqual(t, runs.Load(), int32(12))
	})
}

func TestAFewStepsDoNotWaitForALongRange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, began := newWorld(), time.Now()
		go w.Reuse(t.Context(), w.reader(), count, week, w.slowly(new(atomic.Int32)))
		synctest.Wait()
		w.computes(t, week.Slice(98, 100))
		require.Zero(t, time.Since(began))
		time.Sleep(time.Minute)
	})
}

func TestARuleIsNotRefusedWithAnotherReadersFlight(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld()
		go w.Reuse(t.Context(), w.reader(), count, week, func(context.Context, steps.Grid) (Value, error) {
			time.Sleep(time.Second)
			return Value{}, failure.New(failure.Shed, "no")
		})
		synctest.Wait()
		rule := w.reader()
		rule.Rule = true
		_, _, err := w.Reuse(t.Context(), rule, count, week, w.slowly(new(atomic.Int32)))
		require.NoError(t, err)
	})
}

func TestThoseWhoWaitedForAFailedFlightShareTheNext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, runs := newWorld(), new(atomic.Int32)
		go w.Reuse(t.Context(), w.reader(), count, week, func(context.Context, steps.Grid) (Value, error) {
			time.Sleep(time.Second)
			return Value{}, failure.New(failure.Internal, "no")
		})
		synctest.Wait()
		var readers sync.WaitGroup
		for range 20 {
			readers.Go(func() {
				_, _, err := w.Reuse(t.Context(), w.reader(), count, week, w.slowly(runs))
				require.NoError(t, err)
			})
		}
		readers.Wait()
		require.EqualValues(t, 1, runs.Load())
	})
}

func TestTheCrowdIsThoseWhoFollowAFirstComputationAndIsBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, runs := newWorld(), new(atomic.Int32)
		w.Cache = New(1<<20, time.Hour, nil)
		ask := func(readers int, g steps.Grid) (crowd, refused int) {
			var all sync.WaitGroup
			var busy atomic.Int32
			for range readers {
				all.Go(func() {
					if _, _, err := w.Reuse(t.Context(), w.reader(), count, g, w.slowly(runs)); err != nil {
						require.Equal(t, failure.Busy, failure.KindOf(err))
						busy.Add(1)
					}
				})
			}
			synctest.Wait()
			crowd = int(w.followers.Load())
			require.Equal(t, min(crowd, 1), w.Crowd(), "one panel counts once")
			all.Wait()
			require.Zero(t, w.Crowd())
			return crowd, int(busy.Load())
		}
		crowd, refused := ask(300, week)
		require.Equal(t, 256, crowd)
		require.Equal(t, 300-1-crowd, refused)

		for name, g := range map[string]steps.Grid{"a refresh": steps.Range(100, 1100, 10), "unaligned": steps.Range(1, 1001, 10), "an instant": steps.Range(5, 5, 0)} {
			crowd, refused = ask(300, g)
			require.Zero(t, crowd+refused, name)
		}
	})
}

func TestAReaderThatRevivesAFlightHasItsOwnTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld()
		w.Cache = New(1<<20, time.Minute, nil)
		waitsInAQueue := func(ctx context.Context, _ steps.Grid) (Value, error) {
			<-ctx.Done()
			return Value{}, ctx.Err()
		}
		ctx, leave := context.WithTimeout(t.Context(), time.Second)
		defer leave()
		_, _, err := w.Reuse(ctx, w.reader(), count, week, waitsInAQueue)
		require.Error(t, err)

		time.Sleep(58 * time.Second)
		value, _, err := w.Reuse(t.Context(), w.reader(), count, week, w.slowly(new(atomic.Int32)))
		require.NoError(t, err)
		require.Equal(t, w.truth(week), value.Table)
	})
}

// As when a busy owner sends stale steps to a node whose reads have caught up.
func TestReadersDoNotTakeTurnsAtAComputationThatCannotCatchUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, began := newWorld(), time.Now()
		w.write(500, false)
		r := w.reader()
		r.Watermark = 1
		var readers sync.WaitGroup
		for range 20 {
			readers.Go(func() {
				_, _, err := w.Reuse(t.Context(), r, count, week, func(_ context.Context, g steps.Grid) (Value, error) {
					time.Sleep(time.Second)
					return Value{Table: w.truth(g)}, nil
				})
				require.NoError(t, err)
			})
		}
		readers.Wait()
		require.LessOrEqual(t, time.Since(began), (mostFailures+1)*time.Second)
	})
}
