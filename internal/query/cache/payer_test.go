package cache

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/query/running"
)

// abandon begins a computation of ten seconds, and leaves it after one. The channel gets the time at which it has stopped.
func (w *world) abandon(t *testing.T, list *running.List, runs *atomic.Int32) (*running.Query, <-chan time.Duration) {
	r, began, stopped := w.reader(), time.Now(), make(chan time.Duration, 1)
	r.Payer = new(running.Query)
	ctx, stop := context.WithTimeout(list.Begin(t.Context(), r.Payer, running.Description{}), time.Second)
	defer stop()
	_, _, err := w.Reuse(ctx, r, count, week, w.slowly(runs))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	r.Payer.Leave(nil, func(time.Duration) { stopped <- time.Since(began) })
	return r.Payer, stopped
}

func TestAComputationKeepsItsQueryListedUntilItEndsOrIsCancelled(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct{ cancelledAt, followerLeavesAt, stopsAt time.Duration }{
		"left alone":                          {never, 0, 10 * time.Second},
		"cancelled":                           {3 * time.Second, 0, 3 * time.Second},
		"cancelled while another waits":       {3 * time.Second, never, 10 * time.Second},
		"cancelled, and then that one leaves": {3 * time.Second, 5 * time.Second, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, list, runs := newWorld(), new(running.List), new(atomic.Int32)
				payer, stopped := w.abandon(t, list, runs)
				defer time.AfterFunc(c.cancelledAt-time.Second, payer.Cancel).Stop()
				if c.followerLeavesAt > 0 {
					go func() {
						ctx, stop := context.WithTimeout(t.Context(), c.followerLeavesAt-time.Second)
						defer stop()
						_, _, err := w.Reuse(ctx, w.reader(), count, week, w.slowly(runs))
						assert.Equal(t, c.followerLeavesAt == never, err == nil)
					}()
				}
				time.Sleep(time.Second)
				require.Equal(t, 1, list.Len())
				require.Equal(t, c.stopsAt, <-stopped)
				synctest.Wait()
				require.Zero(t, list.Len())
				require.EqualValues(t, 1, runs.Load())
			})
		})
	}
}

type joinedSteps int

func (j *joinedSteps) Joined(_ Trace, steps int) { *j += joinedSteps(steps) }

func TestStepsThatAReaderWaitedForDoNotCountAsCached(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, runs := newWorld(), new(atomic.Int32)
		_, _, err := w.Reuse(t.Context(), w.reader(), count, week.Slice(0, 20), w.compute)
		require.NoError(t, err)
		w.abandon(t, new(running.List), runs)
		for _, want := range [][2]int{{20, week.Len - 20}, {week.Len, 0}} {
			var joined joinedSteps
			r := w.reader()
			r.Trace = &joined
			_, cached, err := w.Reuse(t.Context(), r, count, week, w.slowly(runs))
			require.NoError(t, err)
			require.Equal(t, want, [2]int{cached, int(joined)})
		}
	})
}
