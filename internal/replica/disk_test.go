package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *store) syncsIn(d time.Duration) { s.syncTime = func() time.Duration { return d } }

func TestALeaderWithASlowDiskGivesWayUntilItIsMended(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w, a, b, c := busyWorld(t, seed)
		a.syncsIn(450 * time.Millisecond)
		if seed%2 == 1 { // the next in line is no better
			b.syncsIn(450 * time.Millisecond)
		}
		w.until("the leader finds its disk slow", 6*time.Second, func() bool { return a.status(0).SlowDisk })
		claimant := []*store{b, c}[seed%2]
		w.until("a quick store leads", 8*time.Second, func() bool { return claimant.status(0).Leader })
		term := claimant.process.group(0).log.term
		w.run(2 * time.Minute)
		require.Equal(t, term, claimant.process.group(0).log.term)
		require.Contains(t, a.status(0).Problem, "disk is slow")

		a.syncTime, b.syncTime = nil, nil
		w.until("the lead returns", 40*time.Second, func() bool { return a.status(0).Leader })
		w.requireHealthy(5 * time.Second)
	}
}

func TestStoresWithBusyDisksKeepTheirLeader(t *testing.T) {
	t.Parallel()
	for name, syncTime := range map[string]func(*world) time.Duration{
		"all slow":   func(w *world) time.Duration { return 300*time.Millisecond + w.upTo(150*time.Millisecond) },
		"all uneven": func(w *world) time.Duration { return w.upTo(500 * time.Millisecond) },
		"quick, with stalls": func(w *world) time.Duration {
			if w.chance(0.02) {
				return 500 * time.Millisecond
			}
			return time.Millisecond
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				w, a, _, _ := busyWorld(t, seed)
				term := a.process.group(0).log.term
				for _, s := range w.stores {
					s.syncTime = func() time.Duration { return syncTime(w) }
				}
				w.run(3 * time.Minute)
				require.Equal(t, term, a.process.group(0).log.term, "seed %d", seed)
			}
		})
	}
}
