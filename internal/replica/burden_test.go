package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// K57. Each store in turn takes the lead, until they find that it is the burden.
func TestDisksThatAreVerySlowOnlyInTheLeadStallNoWrite(t *testing.T) {
	t.Parallel()
	worldOf := func(seed uint64) *world {
		w := worldWithLongLogs(t, seed)
		for _, s := range w.stores {
			s.syncTime = func() time.Duration {
				if s.process.group(0).leads() {
					return 700 * time.Millisecond
				}
				return time.Millisecond
			}
		}
		return w
	}
	require.Less(t, worldOf(1).longestStall(45*time.Second), 5*time.Second, "with no query node that asks who leads")
	for seed := range uint64(4) {
		w := worldOf(seed)
		w.keepAsking()
		require.Less(t, w.longestStall(45*time.Second), 4*time.Second, "seed %d", seed)
	}
}

// The least is half of the sync that is under way, and its own.
func TestAWriteWaitsForUnderTwoSyncsOfBusyDisks(t *testing.T) {
	t.Parallel()
	for _, syncTime := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond} {
		w := worldWithLongLogs(t, 1)
		for _, s := range w.stores {
			s.syncsIn(syncTime)
		}
		const writes = 300
		var total time.Duration
		acked, a := 0, w.store("a").process
		for i := range writes {
			sent := w.time
			a.do(func() {
				a.group(i%3).propose([]byte("x"), func(_ uint64, _ any, err error) {
					require.NoError(t, err)
					acked, total = acked+1, total+w.time-sent
				})
			})
			w.run(w.upTo(syncTime / 2))
		}
		w.until("all are acknowledged", time.Second, func() bool { return acked == writes })
		require.Less(t, total/writes, 2*syncTime)
	}
}
