package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

func TestCatchingUpWaitsUntilAQuorumHasWhatOneCouldShow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := Progress{Serving: true, SafeTime: 1000, Applied: 5, Written: 4}
		w, stores := watch(t, time.Now, p, p, p)
		require.False(t, w.CatchUp(t.Context()).Whole, "without a leader, all three may lack what was committed")
		stores[0].change(func() { stores[0].leader = true })
		time.Sleep(time.Second)
		before := w.CatchUp(t.Context())
		require.True(t, before.Whole)

		stores[0].change(func() { stores[0].progress.Applied++ })
		require.Equal(t, before, w.CatchUp(t.Context()), "an entry without samples")

		// A follower is in the middle of an entry, and the replicas finish it 30 ms apart.
		stores[1].change(func() { stores[1].progress.Written = 7 })
		began := time.Now()
		for i, s := range stores {
			time.AfterFunc(time.Duration(i+1)*30*time.Millisecond, func() {
				s.change(func() {
					s.progress.Applied, s.progress.Written, s.changes = 7, 7, Changes{{MinT: 1, MaxT: 1, Stamp: 1000}}
				})
			})
		}
		after := w.CatchUp(t.Context())
		require.Greater(t, after.Watermark, before.Watermark)
		require.True(t, after.Whole)
		require.EqualValues(t, 7, w.View().pin.Shards[0].Least, "which keeps reads from the third")
		require.GreaterOrEqual(t, time.Since(began), 60*time.Millisecond)
		require.Len(t, w.View().Changes, 1)
		time.Sleep(30 * time.Millisecond)

		stores[0].change(func() { stores[0].progress.Applied, stores[0].progress.Written = 8, 8 })
		began = time.Now()
		after.Whole = false
		require.Equal(t, after, w.CatchUp(t.Context()), "the followers stay behind")
		require.Equal(t, after, w.CatchUp(t.Context()))
		require.Equal(t, catchUpWithin, time.Since(began))
	})
}

// The round cannot know what that store has shown, even if it answers the next poll.
func TestNoRoundCatchesUpWithoutHearingEveryReplica(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := Progress{Serving: true, SafeTime: 1000, Applied: 5, Written: 4}
		w, stores := watch(t, time.Now, p, p, p)
		stores[0].change(func() { stores[0].leader = true })
		time.Sleep(time.Until(time.Now().Truncate(pollTime).Add(2*pollTime - 20*time.Millisecond)))

		stores[0].change(func() { stores[0].progress = Progress{} })
		stores[1].change(func() { stores[1].progress.Written = 6 })
		time.AfterFunc(10*time.Millisecond, func() {
			for i, last := range []uint64{7, 6, 6} {
				stores[i].change(func() { stores[i].progress = Progress{Serving: true, SafeTime: 1000, Applied: last, Written: last} })
			}
		})
		require.False(t, w.CatchUp(t.Context()).Whole)
	})
}

func TestWithoutALeaderARoundTakesWhatAQuorumHas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		at := func(index uint64) Progress {
			return Progress{Serving: true, SafeTime: 1000, Applied: index, Written: index}
		}
		w, stores := watch(t, time.Now, at(7), at(6), at(5))
		began := time.Now()
		mark := w.CatchUp(t.Context())
		require.Equal(t, uint64(6), w.View().pin.Shards[0].Least)
		require.False(t, mark.Whole)
		require.Zero(t, time.Since(began))

		stores[1].server.Close()
		require.Equal(t, mark, w.CatchUp(t.Context()), "a lesser mark would not have all of the last")
		stores[2].change(func() { stores[2].progress = at(7) })
		time.Sleep(time.Second)
		require.Greater(t, w.CatchUp(t.Context()).Watermark, mark.Watermark)
		require.EqualValues(t, 7, w.View().pin.Shards[0].Least)
	})
}

func TestRoundsAreSpacedAfterABurst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := Progress{Serving: true, SafeTime: 1000, Applied: 5, Written: 4}
		w, _ := watch(t, time.Now, p, p, p)
		began := time.Now()
		for range roundBurst + 100 {
			require.NotZero(t, w.CatchUp(t.Context()))
		}
		require.Equal(t, 100*RoundGap, time.Since(began))
	})
}
