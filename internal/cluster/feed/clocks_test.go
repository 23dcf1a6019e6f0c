package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

func TestPollsCarryTheShardsTimeThroughAnOutage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, stores := watch(t, func() time.Time { return time.Now().Add(time.Hour) }, Progress{Serving: true, SafeTime: time.Now().UnixMilli()})
		stores[0].change(func() { stores[0].progress.Serving = false })
		time.Sleep(time.Minute)
		stores[0].change(func() {
			require.WithinDuration(t, time.Now(), time.UnixMilli(stores[0].clocks.Shards), time.Second)
			require.WithinDuration(t, time.Now().Add(time.Hour), time.UnixMilli(stores[0].clocks.Wall), time.Second)
		})
	})
}

func TestAStoreThatIsOutOfReachReportsNoGap(t *testing.T) {
	s := StoreStatus{Reachable: true, Shards: []Replica{{Shard: 0}, {Shard: 1, Gap: 1, GapEnd: 2}}}
	require.Len(t, s.Gaps(), 1)
	s.Reachable = false
	require.Empty(t, s.Gaps())
}
