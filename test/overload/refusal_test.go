//go:build !race

package overload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/query"
)

// taking returns a query that keeps a zone's stores busy for so long.
func taking(d time.Duration, id int) string { return sumOf((cores-1)*d, "job=", id) }

// within asks the first query node, which is told of the timeout.
func (l *load) within(timeout time.Duration, request query.Request) outcome {
	ctx, stop := context.WithTimeout(context.Background(), timeout)
	defer stop()
	sent := time.Now()
	_, err := l.nodes[0].Query(ctx, request, nil)
	return outcome{sent.Sub(l.began), time.Since(sent), err}
}

// Each new panel is asked three times, on a cluster that has never been warm.
func TestASurgeThatPassesForAColdCacheIsRefusedInTime(t *testing.T) {
	simulateWithLag(t, 2, 0, func(t *testing.T, l *load) {
		surge := l.send("the surge", 0, 25*second, 24, func(i int, _ *rand.Rand) query.Request {
			return panel(fmt.Sprint(i), taking(2*second, i/3))
		})
		l.wait()
		l.refuses(surge, refusedWithin)
	})
}

// Each is asked of both query nodes, so its owner must also learn that nobody waits on the other.
func TestPanelsWhoseClientsHaveGoneHoldUpNobodyAndAreCachedAllTheSame(t *testing.T) {
	simulate(t, 2, func(t *testing.T, l *load) {
		const panels = 30
		errs := make([]error, 2*panels)
		for i := range errs {
			time.Sleep(time.Millisecond)
			ctx, hangUp := context.WithCancel(t.Context())
			time.AfterFunc(3*second, hangUp)
			l.clients.Go(func() { _, errs[i] = l.nodes[i%2].Query(ctx, panel("a dashboard", taking(second, i/2)), nil) })
		}
		l.wait()
		time.Sleep(10 * second)
		for i, node := range l.nodes {
			o := l.ask(node, panel("another", taking(second, panels+i)))
			require.NoError(t, o.err)
			require.Less(t, o.took, 1500*time.Millisecond)
		}

		time.Sleep(30 * second)
		left := 0
		for i := range panels {
			if failure.KindOf(errs[2*i]) == failure.Canceled {
				left++
				o := l.ask(l.nodes[0], panel("", taking(second, i)))
				require.NoError(t, o.err)
				require.Less(t, o.took, second/2, "it is not cached")
			}
		}
		require.Greater(t, left, panels/3)
	})
}

func TestAHeavyRuleKeepsItsTimeBesideSlowQueries(t *testing.T) {
	simulateWithLag(t, 1, 0, func(t *testing.T, l *load) {
		for i := range 4 {
			go l.within(time.Minute, panel(fmt.Sprint(i), taking(time.Minute, i)))
			time.Sleep(second / 2)
		}
		rule := l.within(time.Minute, query.Request{Text: taking(2*second, 9), Start: time.Now().UnixMilli(), Options: query.Options{Rule: true}})
		require.NoError(t, rule.err)
		require.Less(t, rule.took, 3*second)
	})
}

func TestTwoSlowQueriesAreNoOverload(t *testing.T) {
	simulateWithLag(t, 1, 0, func(t *testing.T, l *load) {
		slow := l.send("slow queries", 0, 2*second, 1, func(i int, _ *rand.Rand) query.Request { return panel(fmt.Sprint(i), taking(15*second, i)) })
		time.Sleep(10 * second)
		assert.False(t, l.nodes[0].Overloaded(l.began))
		l.wait()
		l.holds(slow, 0, 16*second)
	})
}

func TestARequestThatHasWaitedOutwaitsStoresWithoutMemory(t *testing.T) {
	simulate(t, 1, func(t *testing.T, l *load) {
		l.faults.mostScans.Store(1)
		l.faults.noMemory.Store(true)
		time.AfterFunc(5*second, func() { l.faults.noMemory.Store(false) })
		refused := l.within(time.Minute, panel("", taking(second, 0)))
		require.Equal(t, failure.Busy, failure.KindOf(refused.err))
		require.Less(t, refused.took, refusedWithin)
		require.False(t, l.nodes[0].Overloaded(time.Now()), "one refusal for memory makes no panel stale")
		rule := query.Request{Text: taking(second, 1), Start: time.Now().UnixMilli(), Options: query.Options{Rule: true}}
		require.NoError(t, l.within(time.Minute, rule).err)

		// The last of these has its turn while there is no memory.
		panels := l.send("panels", time.Since(l.began), time.Since(l.began)+second, 8, func(i int, _ *rand.Rand) query.Request { return panel("", taking(second, 2+i)) })
		time.Sleep(3 * second)
		l.faults.noMemory.Store(true)
		time.Sleep(5 * second)
		l.faults.noMemory.Store(false)
		l.wait()
		require.Empty(t, panels.outcomes.where(func(o outcome) bool { return o.failed() && o.took > refusedWithin }))
	})
}

// The API turns a timeout into a 429 if the node says that it is overloaded. All requests have one owner, which
// is the node that is asked, or the other.
func TestAShortTimeoutInASurgeIsPutDownToTheSurge(t *testing.T) {
	assert.Empty(t, unexplainedTimeouts(t, second, second/2))
	assert.Empty(t, unexplainedTimeouts(t, second/4, second/4))
}

// unexplainedTimeouts returns when those were sent, of the requests after some time.
func unexplainedTimeouts(t *testing.T, timeout, after time.Duration) (sent []time.Duration) {
	var mu sync.Mutex
	for asked := range 2 {
		simulate(t, 2, func(t *testing.T, l *load) {
			l.nodes = l.nodes[asked:]
			for i := range 100 {
				time.Sleep(second / 20)
				l.clients.Go(func() {
					r, arrived := panel(fmt.Sprint(i), sumOf(heavy.price, "job=", 0)), time.Now()
					back := int64(i) * 2 * panelSteps * r.Step
					r.Start, r.End = r.Start-back, r.End-back
					if o := l.within(timeout, r); failure.KindOf(o.err) == failure.Timeout && o.sent > after && !l.nodes[0].Overloaded(arrived) {
						mu.Lock()
						defer mu.Unlock()
						sent = append(sent, o.sent)
					}
				})
			}
			l.wait()
		})
	}
	return sent
}

// Each query node has one of these on the stores, so one that also waits on its query node is answered too late to be of use.
func TestAMildSurgeLeavesGoodputAtTheCapacity(t *testing.T) {
	require.GreaterOrEqual(t, goodputOfAMildSurge(t, "the surge"), 0.85)
}

// goodputOfAMildSurge returns a share of the capacity. The surge's name is its seed.
func goodputOfAMildSurge(t *testing.T, name string) float64 {
	const each, from, over = 3 * time.Second, 20 * second, 80 * second
	var surge *stream
	simulate(t, 3, func(t *testing.T, l *load) {
		surge = l.send(name, 0, over, 1.5/each.Seconds(), func(i int, random *rand.Rand) query.Request {
			return panel(named.any(random), taking(each, i))
		})
		l.wait()
	})
	t.Logf("goodput: %.0f%% of the capacity", 100*surge.goodput(from, over)*each.Seconds())
	return surge.goodput(from, over) * each.Seconds()
}

// Work that nobody waits for goes last on its own stores, which would not help a new panel in another zone.
func TestAbandonedPanelsSlowNobodyOnStoresThatShareCores(t *testing.T) {
	var alone, beside outcome
	simulateWithLag(t, 1, 0, func(t *testing.T, l *load) {
		const panels = 12
		l.faults.machine.Store(new(make(chan struct{}, cores)))
		alone = l.ask(l.nodes[0], panel("another", taking(second, panels)))
		ctx, hangUp := context.WithCancel(t.Context())
		time.AfterFunc(second/2, hangUp)
		for i := range panels {
			l.clients.Go(func() { _, _ = l.nodes[0].Query(ctx, panel("a dashboard", taking(2*second, i)), nil) })
		}
		l.wait()
		time.Sleep(15 * second)
		beside = l.ask(l.nodes[0], panel("another", taking(second, panels+1)))
	})
	require.NoError(t, errors.Join(alone.err, beside.err))
	require.Less(t, beside.took, alone.took*5/4)
}

func TestPanelsThatWereAbandonedOnTheStoresSlowNobody(t *testing.T) {
	simulate(t, 1, func(t *testing.T, l *load) { require.Less(t, l.slowdownByAnAbandonedPanel(), 1.25) })
}

func (l *load) slowdownByAnAbandonedPanel() float64 {
	alone := l.ask(l.nodes[0], panel("another", taking(8*second, 3)))
	ctx, hangUp := context.WithCancel(l.t.Context())
	time.AfterFunc(second, hangUp)
	_, _ = l.nodes[0].Query(ctx, panel("a dashboard", taking(19*second, 0)), nil)
	time.Sleep(10 * second)
	after := l.ask(l.nodes[0], panel("another", taking(8*second, 4)))
	require.NoError(l.t, errors.Join(alone.err, after.err))
	return after.took.Seconds() / alone.took.Seconds()
}
