package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startOnCopy restarts a store on a folder that has taken the place of its own, and so finds its marks as another's.
func (s *store) startOnCopy(d disk) {
	others := s.marks
	s.rebootWith(d)
	s.process.heedOthersMarks(others)
}

// Only a and b have the last writes. The books fail if any is lost.
func TestTwoOldDisksStopTheShardWhileAMarkIsLeft(t *testing.T) {
	for name, goBack := range map[string]func(a, b *store, oldA, oldB disk){
		"both have their marks": func(a, b *store, oldA, oldB disk) { a.restartWith(oldA); b.restartWith(oldB) },
		"both are copies":       func(a, b *store, oldA, oldB disk) { a.startOnCopy(oldA); b.startOnCopy(oldB) },
		"the leader reboots":    func(a, b *store, oldA, oldB disk) { a.rebootWith(oldA); b.restartWith(oldB) },
		"the follower reboots":  func(a, b *store, oldA, oldB disk) { a.startOnCopy(oldA); b.rebootWith(oldB) },
		"the other is empty":    func(a, b *store, oldA, _ disk) { a.restartWith(oldA); b.rebootWith(emptyDisk()) },
		"the marked one is empty": func(a, b *store, _, oldB disk) {
			a.startOnCopy(emptyDisk())
			b.rebootWith(oldB)
		},
	} {
		for _, end := range []string{"put back", "recover"} {
			t.Run(name+", "+end, func(t *testing.T) {
				t.Parallel()
				w, a, b, c := busyWorld(t, 1)
				oldA, oldB := a.disk.clone(), b.disk.clone()
				c.kill()
				w.run(time.Second)
				latest := b.disk
				goBack(a, b, oldA, oldB)
				c.start()
				for _, s := range []*store{a, b, c} { // The marks outlast further restarts.
					w.requireNoWritesFor(5 * time.Second)
					s.restartWith(s.disk)
				}
				w.requireNoWritesFor(5 * time.Second)
				for _, s := range w.stores {
					require.False(t, s.status(0).Serving)
					require.Contains(t, s.status(0).Problem, "have gone back to old copies")
				}
				if end == "put back" {
					b.startOnCopy(latest)
					w.requireHealthy(20 * time.Second)
					return
				}
				w.manyHistories = true
				c.recoverAll()
				w.untilWhole()
			})
		}
	}
}

// Neither store has had time to note that the write is committed.
func TestTwoMarksKeepALastWrite(t *testing.T) {
	t.Parallel()
	w, old, latest := acknowledgeLastWrite(t)
	for _, s := range w.stores[:2] {
		s.restartWith(old[s])
	}
	a, c := w.store("a"), w.store("c")
	c.start()
	w.run(20 * time.Second)
	require.Contains(t, c.status(0).Problem, "have gone back to old copies")
	a.restartWith(latest[a])
	w.untilWhole()
	w.requireServed(0, map[string]bool{"last": true})
}

func TestTwoOldDisksAreRepairedFromACurrentThird(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w, a, b, c := busyWorld(t, seed)
		old := map[*store]disk{a: a.disk.clone(), b: b.disk.clone(), c: c.disk.clone()}
		w.run(2 * time.Second)
		for _, s := range w.stores {
			s.kill()
		}
		delete(old, a) // which leads, and so has all that the others' marks cover
		for s, d := range old {
			s.restartWith(d)
		}
		w.run(w.upTo(3 * time.Second))
		a.start()
		w.requireHealthy(20 * time.Second)
	}
}

// The leader's mark covers a write that nobody else has had.
func TestOneMarkBeyondAllLogsStopsNothing(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	old := a.disk.clone()
	w.run(time.Second)
	w.isolate("a", true, true)
	w.run(tick)
	w.write(0)
	w.run(tick)
	require.True(t, b.process.group(0).log.last().before(a.process.group(0).log.last()))
	a.restartWith(old)
	b.reboot()
	c.reboot()
	clear(w.cut)
	w.requireHealthy(20 * time.Second)
}
