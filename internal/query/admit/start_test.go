package admit

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startPile has so many new range queries ask to begin at once, while a pass of Go's queue takes 100 ms. It returns how many have begun so far.
func startPile(t *testing.T, n *node, reads int) *atomic.Int64 {
	n.yield = func() { time.Sleep(100 * ms) }
	begun := new(atomic.Int64)
	for range reads {
		n.reads.Go(func() {
			if n.AwaitStart(t.Context(), Start{Client: "a"}) == nil {
				begun.Add(1)
			}
		})
	}
	return begun
}

func TestFewerReadsBeginWhileGosQueueIsLong(t *testing.T) {
	for short, wanted := range map[bool]float64{false: 1, true: leastShare} {
		onNode(t, func(t *testing.T, n *node) {
			n.ShortOfCores = func() bool { return short }
			usual := n.lanes[startLane].size
			begun := startPile(t, n, 10*int(usual))
			time.Sleep(450 * ms)
			before := begun.Load()
			time.Sleep(400 * ms)
			require.InEpsilon(t, 4*usual*wanted, begun.Load()-before, 0.1)
			n.reads.Wait()
		})
	}
}

func TestAPileIsTakenUpSlowlyAfterAPause(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.processorTime = func() time.Duration { return 0 }
		n.noteAwake()
		time.Sleep(2 * shortestPause)
		usual := n.lanes[startLane].size
		begun := startPile(t, n, int(usual))
		time.Sleep(150 * ms)
		require.EqualValues(t, usual*leastShare, begun.Load())
		n.reads.Wait()
		require.EqualValues(t, usual, begun.Load())
	})
}

func TestAPileHoldsUpNoReadThatComesAfterThePause(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.processorTime, n.yield = func() time.Duration { return 0 }, func() { time.Sleep(100 * ms) }
		n.lanes[startLane].size = 8
		n.noteAwake()
		sent := time.Now()
		time.Sleep(2 * shortestPause)
		for range 96 {
			n.reads.Go(func() {
				require.NoError(t, n.AwaitStart(t.Context(), Start{Client: "a", Sent: sent, AskedBefore: true}))
			})
		}
		time.Sleep(10 * ms)
		later := time.Now()
		require.NoError(t, n.AwaitStart(t.Context(), Start{Client: "a", Sent: later}))
		require.Less(t, time.Since(later), 200*ms)
		n.reads.Wait()
		require.False(t, n.PressedWithin(time.Minute), "or cached steps could be stale")
	})
}

func TestAnInstantQueryWaitsBehindNoRangeQuery(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		startPile(t, n, 5*int(n.lanes[startLane].size))
		time.Sleep(ms)
		asked := time.Now()
		require.NoError(t, n.AwaitStart(t.Context(), Start{Client: "a", Quick: true}))
		require.Equal(t, 100*ms, time.Since(asked))
		require.True(t, n.ReadWithin(time.Second))
		n.reads.Wait()
		time.Sleep(time.Second)
		require.False(t, n.ReadWithin(time.Second))
	})
}

func TestNewRangeQueriesAreRefusedACoreBeforeStandingPanels(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.yield, n.lanes[startLane].size = func() { time.Sleep(100 * ms) }, 10
		refused := map[bool]*atomic.Int64{false: {}, true: {}}
		for i := range 3000 { // three times what can begin, of which a fifth are standing panels
			time.Sleep(10 * ms / 3)
			n.reads.Go(func() {
				askedBefore := i%5 == 0
				if n.AwaitStart(t.Context(), Start{Client: fmt.Sprint(i), AskedBefore: askedBefore}) != nil {
					refused[askedBefore].Add(1)
				}
			})
		}
		n.reads.Wait()
		require.Greater(t, refused[false].Load(), int64(1500))
		require.Zero(t, refused[true].Load())
	})
}

func TestAFloodJoinsALaneAndLeavesItWithoutTheLock(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		l := &n.lanes[startLane]
		begun := startPile(t, n, 10*crowdedFrom)
		time.Sleep(reviewEvery + ms)

		n.Queue.mu.Lock()
		left, leave := context.WithCancel(t.Context())
		n.reads.Go(func() { require.ErrorIs(t, n.AwaitStart(left, Start{Client: "b"}), context.Canceled) })
		n.reads.Go(func() { require.NoError(t, n.AwaitStart(t.Context(), Start{Client: "b"})) })
		time.Sleep(ms)
		refused := l.waiting[0]
		l.waiting = l.waiting[1:]
		refused.decide(errDropped)
		time.Sleep(ms) // which would never end if any of them waited for the lock
		n.Queue.mu.Unlock()

		leave()
		n.reads.Wait()
		require.EqualValues(t, 10*crowdedFrom-1, begun.Load())
		time.Sleep(2 * reviewEvery)
		require.False(t, l.porch.open.Load())
		require.Nil(t, l.porch.last.Load())
	})
}
