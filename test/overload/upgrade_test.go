//go:build !race

package overload

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/query"
)

// Each query node is drained, replaced, and given requests again once it is ready.
func TestAnUpgradeFailsNoPanel(t *testing.T) {
	const from = 200 * second
	var all *stream
	folder := t.TempDir()
	simulate(t, 2, func(t *testing.T, l *load) {
		l.folder = folder
		for i, upgrade := range l.upgrades { // so that they keep their caches there
			l.nodes[i] = upgrade()
			require.Eventually(t, l.nodes[i].Ready, time.Minute, second)
		}
		l.upgrades, l.began = l.upgrades[len(l.nodes):], time.Now()
		all = l.send("dashboards", 0, from+60*second, 4, func(i int, random *rand.Rand) query.Request {
			return panel(named.any(random), taking(second, i%80))
		})
		time.Sleep(from)
		for _, upgrade := range l.upgrades {
			l.nodes = l.nodes[1:]
			time.Sleep(clientTimeout)
			node := upgrade()
			require.Eventually(t, node.Ready, time.Hour, second)
			l.nodes = append(l.nodes, node)
		}
		l.wait()
	})
	require.Empty(t, all.outcomes.where(func(o outcome) bool { return o.failed() && o.sent > from-20*second && o.sent < from+20*second }))
	require.Zero(t, len(all.outcomes.where(func(o outcome) bool { return o.sent > from && (o.failed() || o.took > goodWithin) })))
}
