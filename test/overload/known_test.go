//go:build !race

package overload

import (
	"fmt"
	"math/rand/v2"
	"testing"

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

func TestKnownAMildSurgeLeavesGoodputAtTheCapacityOnEverySeed(t *testing.T) {
	least := 1.0
	for seed := range 12 {
		least = min(least, goodputOfAMildSurge(t, fmt.Sprint("surge ", seed)))
	}
	known.Race(t, "B20", func(t known.T) { require.GreaterOrEqual(t, least, 0.85) })
}

func TestKnownPanelsThatWereAbandonedSlowNobodyOnOtherStoresOfTheirMachine(t *testing.T) {
	var slowdown float64
	simulateWithLag(t, 1, 0, func(t *testing.T, l *load) {
		l.faults.machine.Store(new(make(chan struct{}, 2*cores)))
		slowdown = l.slowdownByAnAbandonedPanel()
	})
	known.Bug(t, "B15", func(t known.T) { require.Less(t, slowdown, 1.25) })
}

func TestKnownASurgeOfSlowPanelsThatPassesForAColdCacheIsAllRefusedInTime(t *testing.T) {
	var surge *stream
	simulateWithLag(t, 2, 0, func(t *testing.T, l *load) {
		surge = l.send("the surge", 0, 25*second, 24, func(i int, _ *rand.Rand) query.Request {
			return panel(fmt.Sprint(i), taking(9*second, i/3))
		})
		l.wait()
	})
	late := surge.outcomes.where(func(o outcome) bool { return o.failed() && o.took > refusedWithin })
	known.Bug(t, "B16", func(t known.T) { require.Zero(t, len(late)) })
}
