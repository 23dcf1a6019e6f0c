package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/replica"
)

func TestARestartedReplicaKnowsWhichWritesAreYoung(t *testing.T) {
	t.Parallel()
	l := newLeader(t, testLimits)
	l.wait(minute)
	late := l.seal.Through + second
	require.Empty(t, l.write(float("a", late, 1)))
	l.wait(20 * second)
	require.NoError(t, l.Checkpoint())
	l.flusher.Wait()
	require.NoError(t, l.Reload())
	require.Greater(t, l.shown.Load().seal, late)
	require.Equal(t, late-1, l.shown.Load().settled)
	l.wait(16 * second)
	require.Equal(t, l.shown.Load().seal, l.shown.Load().settled)
}

func TestWrongWallClocksSealAndRefuseNothing(t *testing.T) {
	for _, offset := range []int64{minute, 10 * minute, 365 * 24 * hour, -minute, -365 * 24 * hour} {
		l := newLeader(t, testLimits)
		l.wait(minute)
		before := l.seal.Through
		l.wallOffset = offset
		l.wait(40 * second)
		if offset < 0 {
			require.Equal(t, before, l.seal.Through, "the wall clocks may be right")
		}
		require.LessOrEqual(t, l.seal.Through, l.now-30*second)
		_, latest := l.present(replica.Entry{Stamp: l.now, Wall: l.now + offset})
		require.Equal(t, l.now+max(offset, 0), latest)

		l.wallOffset = 0
		l.wait(second)
		require.Equal(t, l.now-30*second, l.seal.Through)
	}
}
