package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/replica"
)

// A replica that was cut off applies a minute of entries as one batch. Its group has yet to hear of that.
func TestAStatusInTheMiddleOfABatchHasEveryWriteBehindItsSeal(t *testing.T) {
	t.Parallel()
	l := newLeader(t, testLimits)
	beforeBatch := replica.Status{Serving: true, Applied: l.applied, SafeTime: l.now}
	l.wait(second)
	written := l.commit(l.entry(false, float("a", epoch, 1))).receipt
	l.wait(minute)

	s := l.status(beforeBatch)
	require.Greater(t, s.Seal, epoch)
	require.GreaterOrEqual(t, s.Applied, written.Index, "a read is pinned here")
	require.Greater(t, s.SafeTime, written.Stamp)
}
