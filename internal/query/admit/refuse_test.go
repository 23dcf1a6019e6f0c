package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// At first the light reads take most of the stores, so at their own pace the heavy ones would need far over longBound.
func TestAColdCacheWaitsForABacklogThatWillClearInTime(t *testing.T) {
	for heavyReads, clears := range map[int]bool{300: true, 1500: false} {
		onNode(t, func(t *testing.T, n *node) {
			n.crowd.Store(12)
			n.sendMany(400, func(i int) *read { return from(fmt.Sprint(i), 10*ms).in(scatter.Light) })
			heavy := n.sendMany(heavyReads, func(i int) *read { return from(fmt.Sprint(i), 30*ms) })
			require.Equal(t, clears, len(n.refused(heavy...)) == 0)
			for _, r := range heavy {
				require.Less(t, r.waited, longBound+time.Second)
			}
		})
	}
}

// In both cases a first rush fills the queue, and has some of its reads refused.
func TestAColdCacheKeepsItsLongBoundOnlyWhileItsNewWorkEbbs(t *testing.T) {
	const cost = 50 * ms
	for every, ebbs := range map[time.Duration]bool{4 * ms: false, 2 * cost: true} {
		onNode(t, func(t *testing.T, n *node) {
			n.crowd.Store(12)
			each := func(i int) *read { return from(fmt.Sprint(i), cost) }
			rush := n.flood(4*ms, 3*time.Second, each)
			n.flood(every, 2*time.Second, each)
			later := n.flood(every, 2*time.Second, each)
			require.NotEmpty(t, n.refused(rush...))
			require.Equal(t, ebbs, len(n.refused(later...)) == 0)
			for _, r := range later {
				require.True(t, ebbs || r.waited < usualBound+time.Second)
			}
		})
	}
}

func TestAColdCacheDoesNotJudgeLightReadsByTheStoresFirstSeconds(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.crowd.Store(12)
		n.send(from("first", 2*time.Second).in(scatter.Light))
		require.Empty(t, n.refused(n.flood(10*ms, 2*time.Second, func(i int) *read { return from(fmt.Sprint(i), 5*ms).in(scatter.Light) })...))
	})
}

func TestATicketSaysWhetherTheCacheIsCold(t *testing.T) {
	for crowd, cold := range map[int64]bool{1: false, 2: true} {
		onNode(t, func(t *testing.T, n *node) {
			n.crowd.Store(crowd)
			r := n.send(from("a", ms))
			require.Empty(t, n.refused(r))
			require.Equal(t, cold, r.ticket.Cold)
		})
	}
}
