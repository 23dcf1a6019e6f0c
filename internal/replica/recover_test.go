package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *store) recoverShard0() error {
	s.excuses, s.answers = []int{0}, nil
	s.until("the recovery ends", 2*steadyFor, func() bool { return len(s.answers) == 1 })
	return s.answers[0]
}

// It applies the entries that follow the snapshot without logging them, so its log has yet to see the fork.
func TestACopyFromBeforeARecoveryIsKeptWhileItCatchesUp(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	w.run(10 * time.Second)
	b.kill()
	c.kill()
	w.run(3 * time.Second)
	b.restartWith(emptyDisk())
	c.restartWith(emptyDisk())
	w.run(3 * time.Second)
	a.recoverAll()
	var late *store
	for start := w.time; late == nil; w.run(100 * time.Microsecond) {
		require.Less(t, w.time-start, 10*time.Second)
		for _, s := range []*store{b, c} {
			for _, g := range s.process.held() {
				if l := g.log; l.boundFor.fork.term > l.configuration().fork.term && s == c {
					late = s
				}
			}
		}
	}
	w.isolate(late.name, true, true)
	w.run(10 * time.Second)
	w.isolate(late.name, false, false)
	w.requireHealthy(30 * time.Second)
	require.Empty(t, late.aside)
}

func TestARecoveryGoesOnFromTheEndOfAMove(t *testing.T) {
	t.Parallel()
	for moment, is := range map[string]func(configuration) bool{
		"joint":    configuration.isJoint,
		"outgoing": func(r configuration) bool { return r.outgoing == "b" && !r.holds("b") },
	} {
		for _, lost := range [][]string{{"c"}, {"b", "d"}} {
			t.Run(moment+" without "+lost[0], func(t *testing.T) {
				w, a, _, _ := busyWorld(t, 1, "d", "e")
				w.moveShard0("a", "d", "c")
				for start := w.time; !is(a.process.group(0).log.configuration()); w.run(10 * time.Microsecond) {
					require.Less(t, w.time-start, time.Minute)
				}
				for _, s := range w.stores {
					s.kill()
				}
				w.shards[0] = map[string][]string{"c": {"a", "d", "e"}, "b": {"a", "e", "c"}}[lost[0]]
				for _, s := range w.stores {
					if s.marks, s.removed = nil, lost; !slices.Contains(lost, s.name) {
						s.readTopology()
						s.start()
					}
				}
				w.run(3 * time.Second)
				require.NoError(t, a.recoverShard0())
				before := w.acked()[0]
				w.until("a write succeeds", 20*time.Second, func() bool { return w.acked()[0] > before })
				w.until("the move ends", 2*time.Minute, func() bool { return sameStores(w.newestConfiguration(0).members(), w.shards[0]) })
			})
		}
	}
}
