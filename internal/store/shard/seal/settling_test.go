package seal

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/store/shard/changes"
)

// The seal leaps, the shard's clock is set forward, and the state goes through checkpoints. The twin keeps every write with its true time.
func TestTheSettledSealCoversNoYoungWriteAndEveryOldOne(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var s Settling
	var writes []struct{ t, at int64 }
	now, stamp, seal, shown := int64(0), epoch, epoch-hour, int64(math.MinInt64)
	for range 20_000 {
		stride := random.Int64N(tick)
		now, stamp, seal = now+stride, stamp+stride, seal+stride
		s.Advance(stamp)
		if random.IntN(300) == 0 {
			stamp, seal = stamp+hour, seal+hour
			s.Advance(stamp)
		}
		if random.IntN(4) == 0 {
			at := seal + 1 + random.Int64N(minute)
			writes = append(writes, struct{ t, at int64 }{at, now})
			s.Note([]changes.Change{{MinT: at, MaxT: at}, {MinT: 0, Backfill: true}})
		}
		s = SettlingOf(s.Proto())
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
		require.GreaterOrEqual(t, s.Settled(seal), max(least, shown))
		shown = s.Settled(seal)
		require.LessOrEqual(t, shown, most)
	}
}
