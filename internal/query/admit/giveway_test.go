package admit

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFewerQueriesBeginWhileWritesAreStarved(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.yield = func() { time.Sleep(100 * ms) }
		usual := int(n.lanes[startLane].size)
		inFirstTurn := func() int {
			var begun atomic.Int64
			for range usual {
				n.reads.Go(func() {
					if sent := time.Now(); n.AwaitStart(t.Context(), Start{Client: "a"}) == nil && time.Since(sent) <= 100*ms {
						begun.Add(1)
					}
				})
			}
			n.reads.Wait()
			return int(begun.Load())
		}
		require.Equal(t, usual, inFirstTurn())
		n.GiveWay()
		require.InDelta(t, usual/2, inFirstTurn(), 1)
		for range 20 {
			n.GiveWay()
		}
		require.InDelta(t, usual/startsPerCore, inFirstTurn(), 1)
		time.Sleep(recoveryTime)
		require.Equal(t, usual, inFirstTurn())
	})
}
