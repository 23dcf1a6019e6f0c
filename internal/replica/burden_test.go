package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

func TestKnownDisksThatAreVerySlowOnlyInTheLeadStallNoWrite(t *testing.T) {
	t.Parallel()
	w := worldWithLongLogs(t, 1)
	for _, s := range w.stores {
		s.syncTime = func() time.Duration {
			if s.process.group(0).leads() {
				return 700 * time.Millisecond
			}
			return time.Millisecond
		}
	}
	stall := w.longestStall(45 * time.Second)
	known.Bug(t, "K57", func(t known.T) { require.Less(t, stall, 5*time.Second) })
}
