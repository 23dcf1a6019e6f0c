//go:build !race

package overload

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/test/known"
)

// Those who look into an incident are many, so none of them is greedier than a user who opens another dashboard.
func TestKnownAnIncidentCostsOtherUsersNoPanel(t *testing.T) {
	var others *stream
	simulate(t, 2, func(t *testing.T, l *load) {
		l.send("the incident", 0, 20*second, 4*heavy.capacity(), heavy.from(named, 0))
		others = l.send("other users", 0, 20*second, heavy.capacity()/5, heavy.from(clients{"other", 200}, 1e6))
		l.wait()
	})
	known.Bug(t, "B18", func(t known.T) { require.Zero(t, len(others.outcomes.where(outcome.failed))) })
}

// Once these panels are cached, they take little of the stores.
func TestKnownAColdCacheFailsNoRequest(t *testing.T) {
	var all *stream
	simulate(t, 2, func(t *testing.T, l *load) {
		all = l.send("dashboards", 0, 20*second, 10, func(_ int, random *rand.Rand) query.Request {
			return panel(named.any(random), taking(second, random.IntN(60)))
		})
		l.wait()
	})
	known.Bug(t, "B19", func(t known.T) { require.Zero(t, len(all.outcomes.where(outcome.failed))) })
}

// Queries of a few seconds each are let in to wait for longer than an answer is of use.
func TestKnownAMildSurgeLeavesGoodputAtTheCapacity(t *testing.T) {
	const each, from, over = 3 * time.Second, 20 * second, 80 * second
	var surge *stream
	simulate(t, 3, func(t *testing.T, l *load) {
		surge = l.send("the surge", 0, over, 1.5/each.Seconds(), func(i int, random *rand.Rand) query.Request {
			return panel(named.any(random), taking(each, i))
		})
		l.wait()
	})
	known.Bug(t, "B20", func(t known.T) { require.GreaterOrEqual(t, surge.goodput(from, over)*each.Seconds(), 0.85) })
}

// Work that nobody waits for goes last on its own stores, but the new panel goes to another zone's.
func TestKnownAbandonedPanelsSlowNobodyOnStoresThatShareCores(t *testing.T) {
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
	known.Bug(t, "CX8", func(t known.T) { require.Less(t, beside.took, alone.took*5/4) })
}
