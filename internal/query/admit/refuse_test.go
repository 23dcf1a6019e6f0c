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
