package feed

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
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

func TestNoLeaseOutlastsASuspend(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var missed atomic.Int64
		monotonic.Follow(func(time.Time) time.Duration { return time.Duration(missed.Load()) })
		defer missed.Store(0)
		w, _ := watch(t, time.Now, Progress{Serving: true, SafeTime: time.Now().UnixMilli()})
		require.True(t, w.View().Shards[0][0].Fit)
		missed.Store(int64(40 * time.Second))
		require.False(t, w.View().Shards[0][0].Fit)
	})
}
