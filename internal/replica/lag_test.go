package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (w *world) term() uint64 { return w.store("b").process.group(0).log.term }

func TestAStoreThatReturnsLeadsOnlyOnceItHasAppliedItsLog(t *testing.T) {
	t.Parallel()
	w := worldWithLongLogs(t, 1)
	a := w.store("a")
	w.isolate("a", true, true)
	w.run(10 * time.Second)
	term := w.term()
	a.jobTime = 20 * time.Second
	w.isolate("a", false, false)
	require.Less(t, w.longestStall(15*time.Second), time.Second)
	require.InDelta(t, w.store("b").process.group(0).log.commit, a.process.group(0).log.commit, 2, "it has the log")
	require.Equal(t, term, w.term())
	a.jobTime = 0
	require.Less(t, w.longestStall(7*time.Second+steadyFor), time.Second) // Its job ends in 5 s.
	require.True(t, a.status(0).Leader)
}

func TestALeaderWhoseMachineIsSlowHandsOver(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(*store) (mend func()){
		"in applying": func(s *store) func() {
			s.jobTime = 3 * time.Second
			return func() { s.jobTime = 0 }
		},
		"in preparing": func(s *store) func() { return s.process.group(0).Preparing() },
	} {
		t.Run(name, func(t *testing.T) {
			w := worldWithLongLogs(t, 1)
			a, b := w.store("a"), w.store("b")
			mend := slow(a)
			w.until("another leads", 8*tick, func() bool { return b.status(0).Leader })
			term := w.term()
			require.Less(t, w.longestStall(30*time.Second), time.Second)
			require.Equal(t, term, w.term())
			mend()
			w.until("the lead returns", 30*time.Second, func() bool { return a.status(0).Leader })
		})
	}
}

func TestStoresWhoseMachinesAreAllSlowKeepTheirLeader(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := worldWithLongLogs(t, seed)
		term := w.term()
		for range 5 {
			for _, s := range w.stores {
				s.jobTime = 600*time.Millisecond + w.upTo(400*time.Millisecond)
			}
			w.run(3 * time.Second)
			for _, s := range w.stores {
				s.jobTime = 0
			}
			w.run(w.upTo(8 * time.Second))
		}
		require.Equal(t, term, w.term(), "seed %d", seed)
	}
}

func TestLeadsReturnInTheOrderOfTheirShards(t *testing.T) {
	require.Equal(t, returnTicks(0), returnTicks(2), "a triple's shards go together")
	require.InDelta(t, 6600*time.Millisecond, time.Duration(returnTicks(401)-returnTicks(0))*tick, float64(tick))
	require.Less(t, time.Duration(returnTicks(11_999))*tick, 12*time.Second)
}

// Each job replays an excerpt, which is about a second of writes.
func TestAReplayIsPacedOnlyWhileTheShardCanSpareTheReplica(t *testing.T) {
	t.Parallel()
	replay := func(spared bool) time.Duration {
		w, _, b, c := busyWorld(t, 1)
		w.isolate("c", true, true)
		w.run(time.Minute)
		c.jobTime = 30 * time.Millisecond
		w.isolate("c", false, false)
		if !spared {
			b.process.do(b.process.leave)
		}
		return w.until("it has replayed", time.Minute, func() bool { return c.process.group(0).ageOf(c.status(0).SafeTime) < steadyFor })
	}
	paced, unpaced := replay(true), replay(false)
	require.Greater(t, paced, unpaced*3/2)
	require.Less(t, paced, time.Minute/(replaySpeed-1))
}
