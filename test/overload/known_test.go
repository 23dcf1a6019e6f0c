//go:build !race

package overload

import (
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
