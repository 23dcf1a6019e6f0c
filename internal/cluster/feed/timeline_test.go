package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

func TestANodeForgetsWhatTheLogNoLongerHas(t *testing.T) {
	heard := Timeline{{1, 9}, {2, 5}}
	for name, c := range map[string]struct {
		timelines [3]Timeline
		forgets   bool
	}{
		"an election":      {timelines: [3]Timeline{{{1, 9}, {2, 5}, {3, 1}}, heard, heard}},
		"lagging replicas": {timelines: [3]Timeline{{{1, 3}}, {{1, 9}, {2, 4}}, heard}},
		"old copies":       {[3]Timeline{{{1, 9}, {2, 4}, {3, 8}}, {{1, 9}, {2, 4}, {3, 8}}, {{1, 9}, {2, 4}}}, true},
		"a recovery":       {[3]Timeline{{{3, 1}}, {{3, 1}}, {{3, 1}}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				before := Progress{Serving: true, SafeTime: 9000, Seal: 5000, HiddenBefore: 9}
				w, stores := watch(t, time.Now, before, before, before)
				lost, written := Change{MinT: 1, MaxT: 1, Stamp: 9000}, Change{MinT: 50_000, MaxT: 50_000, Stamp: 2000}
				for _, s := range stores {
					s.change(func() { s.timeline, s.changes = heard, Changes{lost} })
				}
				time.Sleep(2 * Lease)
				first := w.View()

				// The stamps go on from before those that were heard.
				after := Progress{Serving: true, SafeTime: 3000, Seal: 1000, HiddenBefore: 1}
				for i, s := range stores {
					s.change(func() { s.timeline, s.progress, s.changes = c.timelines[i], after, Changes{written} })
				}
				time.Sleep(2 * Lease)
				v := w.View()
				if !c.forgets {
					require.Equal(t, first.Generation, v.Generation)
					require.Equal(t, Changes{lost}, v.Changes)
					return
				}
				require.Equal(t, first.Generation+1, v.Generation, "once, for all three shards")
				require.Equal(t, Changes{written}, v.Changes)
				require.Equal(t, []int64{after.SafeTime, after.Seal, after.HiddenBefore}, []int64{v.Heard, v.Seal, v.HiddenBefore})
			})
		})
	}
}

func TestAReplicaThatWasLeftOnTheOldLogIsNotRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := Progress{Serving: true, SafeTime: 9000, Seal: 5000}
		w, stores := watch(t, time.Now, p, p, p)
		for _, s := range stores {
			s.change(func() { s.timeline = Timeline{{1, 9}} })
		}
		time.Sleep(Lease)
		stores[0].change(func() { stores[0].progress.Lag = 10_000 })
		for _, s := range stores[1:] {
			s.change(func() { s.timeline = Timeline{{2, 1}} })
		}
		time.Sleep(2 * Lease)
		generation := w.View().Generation
		require.EqualValues(t, 1, generation)
		for _, h := range w.View().Shards[0] {
			require.Equal(t, h.Store == "store-0", h.Foreign)
		}

		stores[1].server.Close()
		stores[2].server.Close()
		time.Sleep(2 * Lease)
		_, _, err := w.Cover(t.Context(), 0, 0, 0)
		require.ErrorContains(t, err, otherTimeline)
		require.Equal(t, generation, w.View().Generation)
	})
}

func TestANodeForgetsWhatItHasReadIfTheLogGoesOnWithoutIt(t *testing.T) {
	for name, c := range map[string]struct {
		read    Era
		then    Timeline
		lag     int64
		forgets bool
	}{
		"the feed catches up":           {read: Era{1, 10}, then: Timeline{{1, 10}, {2, 1}}},
		"it hears only laggards":        {read: Era{1, 11}, then: Timeline{{1, 10}}},
		"which are an era behind":       {read: Era{2, 1}, then: Timeline{{1, 10}}, lag: 20_000},
		"the era has ended sooner":      {read: Era{1, 10}, then: Timeline{{1, 9}, {2, 1}}, lag: 20_000, forgets: true},
		"another has come in its place": {read: Era{2, 1}, then: Timeline{{1, 9}, {3, 1}}, forgets: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p := Progress{Serving: true, SafeTime: 9000, Seal: 5000}
				w, stores := watch(t, time.Now, p, p, p)
				report := func(l Timeline, lag int64) {
					for _, s := range stores {
						s.change(func() { s.timeline, s.progress.Lag = l, lag })
					}
				}
				report(Timeline{{1, 9}}, 0)
				time.Sleep(Lease)
				w.View().Frontier.Add(Ends{{1, c.read}})
				report(c.then, c.lag)
				time.Sleep(10 * time.Second)
				refuses := c.forgets && c.read.ID == 1 // It holds the shard to what it has read of an era that it knows.
				w.mu.Lock()
				refused := slices.ContainsFunc(w.stores[0].replicas, func(r Replica) bool { return r.Shard == 1 && !r.Serving })
				w.mu.Unlock()
				require.Equal(t, refuses, refused)
				require.Equal(t, c.forgets && !refuses, w.View().Generation == 1)
			})
		})
	}
}

// The leader of era 1 was cut off, and has run all along. With two old disks it is elected again, and goes on in that era.
func TestAnEraThatHasEndedTakesNoMoreWrites(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := watcherOfFour()
		for _, s := range append(own, own...) {
			hearLog(w, s, Timeline{{1, 9}, {2, 5}})
		}
		require.True(t, w.Follows(t.Context(), 0, 2, 6))
		require.True(t, w.Follows(t.Context(), 0, 1, 9), "its receipt was slow")
		require.False(t, w.Follows(t.Context(), 0, 1, 10))
	})
}
