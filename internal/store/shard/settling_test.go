package shard

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
)

// The seal leaps, the shard's clock is set forward, and the state goes through checkpoints. The twin keeps every write with its true time.
func TestTheSettledSealCoversNoYoungWriteAndEveryOldOne(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var s settling
	var writes []struct{ t, at int64 }
	now, stamp, seal, shown := int64(0), epoch, epoch-hour, int64(math.MinInt64)
	for range 20_000 {
		stride := random.Int64N(tick)
		now, stamp, seal = now+stride, stamp+stride, seal+stride
		s.advance(stamp)
		if random.IntN(300) == 0 {
			stamp, seal = stamp+hour, seal+hour
			s.advance(stamp)
		}
		if random.IntN(4) == 0 {
			at := seal + 1 + random.Int64N(minute)
			writes = append(writes, struct{ t, at int64 }{at, now})
			s.note([]Change{{MinT: at, MaxT: at}, {MinT: 0, Backfill: true}})
		}
		s = settlingOf(s.proto())
		for len(writes) > 0 && now-writes[0].at > feed.SettleTime.Milliseconds()+settlingStepMillis {
			writes = writes[1:]
		}
		least, most := seal, seal
		for _, w := range writes {
			least = min(least, w.t-1)
			if now-w.at <= feed.SettleTime.Milliseconds() {
				most = min(most, w.t-1)
			}
		}
		require.GreaterOrEqual(t, s.settled(seal), max(least, shown))
		shown = s.settled(seal)
		require.LessOrEqual(t, shown, most)
	}
}

func TestARestartedReplicaKnowsWhichWritesAreYoung(t *testing.T) {
	t.Parallel()
	l := newLeader(t, testLimits)
	l.wait(minute)
	late := l.seal.through + second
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
