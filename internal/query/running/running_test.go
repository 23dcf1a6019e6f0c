package running

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAQueryIsListedWhileHeldAndChargedAfterItsLastDebt(t *testing.T) {
	var list List
	var q Query
	var events []string
	list.Begin(t.Context(), &q, Description{Text: "up"})
	release, paid := q.Hold(func() {}), q.Owe()
	require.False(t, list.Of(q.Tenants)[0].Background)

	q.Leave(func() { events = append(events, "ended") }, func(time.Duration) { events = append(events, q.TakeCost().CPU.String()) })
	require.True(t, list.Of(q.Tenants)[0].Background)
	require.Empty(t, events)

	q.Charge(Cost{CPU: time.Second})
	release()
	require.Zero(t, list.Len())
	require.Equal(t, []string{"ended"}, events)

	q.Charge(Cost{CPU: time.Minute})
	paid()
	require.Equal(t, []string{"ended", "1m1s"}, events)
}

func TestCancellingStopsEarlierAndLaterComputations(t *testing.T) {
	var list List
	var q Query
	var stopped sync.WaitGroup
	stopped.Add(2)
	ctx := list.Begin(t.Context(), &q, Description{})
	q.Hold(stopped.Done)
	require.False(t, list.Cancel(q.id+1, q.Tenants))
	require.True(t, list.Cancel(q.id, q.Tenants))
	require.Equal(t, ErrCancelled, context.Cause(ctx))
	q.Hold(stopped.Done)
	stopped.Wait()

	require.Equal(t, 1, list.Len(), "its request has yet to stop")
	q.Leave(nil, func(time.Duration) { t.Error("its computations may still add to its cost") })
	require.Zero(t, list.Len())
}

func TestAQueryEndsAndIsChargedOnceInAnyOrderOfEvents(t *testing.T) {
	for seed := range uint64(500) {
		var list List
		var q Query
		var ends, charged atomic.Int64
		list.Begin(t.Context(), &q, Description{})
		events := []func(){func() {
			q.Leave(func() { ends.Add(1) }, func(time.Duration) {
				assert.EqualValues(t, 1, ends.Load())
				charged.Add(q.TakeCost().Series)
			})
		}}
		for _, done := range []func(){q.Hold(func() {}), q.Hold(func() {}), q.Owe()} {
			events = append(events, func() {
				q.Charge(Cost{Series: 1})
				done()
			})
		}
		if seed%2 == 0 {
			events = append(events, q.Cancel)
		}
		var all sync.WaitGroup
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(events)) {
			all.Go(events[i])
		}
		all.Wait()
		require.Equal(t, []int64{1, 3, 0}, []int64{ends.Load(), charged.Load(), int64(list.Len())}, "seed %d", seed)
	}
}
