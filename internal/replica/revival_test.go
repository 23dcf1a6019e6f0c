package replica

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// In each of these, a shard goes on without acknowledged writes, and no store in reach has a trace of them.

// expectServed checks a known bug: once s serves, it should have all that was acknowledged when the writes were taken.
func (s *store) expectServed(bug string, writes []string) {
	s.run(20 * time.Second)
	served := s.served(0)
	known.Bug(s.T, bug, func(t known.T) {
		for _, data := range writes {
			require.True(t, served[data] || !s.status(0).Serving, "%s serves without an acknowledged write", s.name)
		}
	})
}

// Only their marks have a trace of the writes, and those do not outlast a reboot.
func TestKnownTwoOldDisksOnRebootedMachinesLoseNothing(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	w.manyHistories = true
	oldA, oldB := a.disk.clone(), b.disk.clone()
	c.kill()
	w.run(time.Second)
	a.rebootWith(oldA)
	b.rebootWith(oldB)
	c.start()
	a.expectServed("H19", w.books[0].writes)
}

func TestKnownASecondInitLosesNothing(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1)
	w.manyHistories = true
	for _, s := range w.stores {
		s.restartWith(w.foundedDisk(s.name))
	}
	a.expectServed("H3", w.books[0].writes)
}

func TestAStoreThatIsListedAgainRevivesNothing(t *testing.T) {
	t.Parallel()
	for name, old := range map[string]bool{"its partner's disk is empty": false, "its partner's disk is old": true} {
		t.Run(name, func(t *testing.T) {
			w, a, b, c := withOneOfTwoVotersDead(t)
			bad := emptyDisk()
			if old {
				bad = b.disk.clone()
			}
			w.listAllBut("a")
			w.run(3 * time.Second)
			b.recoverAll()
			b.requireRecovered()
			c.kill()
			w.listAllBut()
			b.restartWith(bad)
			a.start()
			w.run(time.Minute)
			for _, s := range []*store{a, b} {
				require.False(t, s.status(0).Serving)
				require.Contains(t, s.status(0).Problem, "waiting to compare logs with c")
			}
		})
	}
}

// The shard has a leader while the topology changes, so its two voters know that neither was removed.
func TestEditsOfTheTopologyLeaveTwoVotersFreeToRestart(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1, "d")
	c.kill()
	w.run(demoteAfter + 2*time.Second)
	w.listAllBut("d")
	w.listAllBut()
	w.run(time.Second)
	a.restartWith(a.disk)
	b.restartWith(emptyDisk())
	w.untilWritesSucceed()
}

// revivedWorld has moved shard 0 to d, e and f. Then a, b and c start with the first topology: a with an old disk, b
// with an empty one, and c as it was when it stopped, before the move.
func revivedWorld(t *testing.T, seed uint64, rebooted bool) (w *world, a *store) {
	w, a, b, c := busyWorld(t, seed, "d", "e", "f")
	w.manyHistories = true
	w.listAllBut("d", "e", "f")
	first, old := a.layout, a.disk.clone()
	w.listAllBut()
	c.kill()
	w.moveShard0("d", "e", "f")
	w.until("the shard has left", 2*time.Minute, func() bool { return a.process.group(0) == nil && b.process.group(0) == nil })
	w.listAllBut("c")
	w.run(5 * time.Second)
	for _, s := range w.stores[:3] {
		s.kill()
		s.layout = first
	}
	a.disk, b.disk = old, emptyDisk()
	if rebooted {
		a.marks, b.marks = nil, nil
	}
	for _, s := range w.stores[:3] {
		s.start()
	}
	return w, a
}

func TestKnownRetiredStoresReviveNothing(t *testing.T) {
	t.Parallel()
	w, a := revivedWorld(t, 1, true)
	a.expectServed("H21", w.books[0].writes)
}

func TestRetiredStoresWithMarksReviveNothing(t *testing.T) {
	t.Parallel()
	w, a := revivedWorld(t, 1, false)
	w.run(20 * time.Second)
	require.Contains(t, a.status(0).Problem, "have gone back to old copies")
	w.listAllBut()
	w.until("the old stores let go", time.Minute, func() bool {
		return !slices.ContainsFunc(w.stores[:3], func(s *store) bool { return s.process.group(0) != nil })
	})
	require.True(t, w.store("d").status(0).Serving)
}

func TestWhatARevivedGroupHasTakenIsSetAside(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, a := revivedWorld(t, seed, true)
		w.run(time.Duration(1+10*seed) * time.Second)
		require.True(t, a.status(0).Serving)
		acknowledged := w.books[0].writes
		w.listAllBut()
		if w.run(10 * time.Second); !w.store("d").status(0).Serving {
			require.Contains(t, w.store("d").status(0).Problem, "has a second history")
			w.store("d").excuses = []int{0}
		}
		w.until("the old stores let go", time.Minute, func() bool {
			return a.process.group(0) == nil && w.store("b").process.group(0) == nil && w.store("c").process.group(0) == nil
		})
		w.untilWritesSucceed()
		kept := w.store("d").served(0)
		for _, s := range w.stores[:3] {
			for _, d := range s.aside[0] {
				maps.Copy(kept, w.writesOn(d, 0))
			}
		}
		for _, data := range acknowledged {
			w.check(kept[data], "a write is lost")
		}
	}
}

// c hears from one store that the shard has since left its leader too, before it hears that from the leader.
func TestTwoQuickMovesAreNoRevival(t *testing.T) {
	t.Parallel()
	w, a, _, c := busyWorld(t, 1, "d")
	g := c.process.group(0)
	w.moveShard0("a", "b", "d")
	for g.log.configuration().holds("c") {
		require.Less(t, w.time, time.Minute)
		w.run(50 * time.Microsecond)
	}
	require.True(t, a.process.group(0).leads())
	g.heardOf = g.log.configuration().withVoter("e").withoutHolder("a")
	g.heardOf.index += 100
	require.False(t, g.survey().isRevived(g.leads()))
}
