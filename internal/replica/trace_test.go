package replica

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// partedWorld has gone on from two old disks, and has cut its logs. It returns c's latest folder, and the writes in its log that the shard lacks.
func partedWorld(t *testing.T) (w *world, c *store, latest disk, lacking map[string]bool) {
	w, a, b, c := busyWorld(t, 1)
	w.manyHistories, w.diskBytes = true, 0
	oldA, oldB := a.disk.clone(), b.disk.clone()
	w.run(2 * time.Second)
	latest = c.disk
	a.restartWith(oldA)
	b.restartWith(oldB)
	c.restartWith(emptyDisk())
	w.run(20 * time.Second)
	l, served := w.logOn(latest, 0), a.served(0)
	lacking = w.writesUpTo(l, l.commit, simState{})
	maps.DeleteFunc(lacking, func(data string, _ bool) bool { return served[data] })
	require.NotEmpty(t, lacking)
	return w, c, latest, lacking
}

func (s *store) requireSetAside(writes map[string]bool) {
	s.Helper()
	require.Len(s, s.aside[0], 1)
	require.Subset(s, s.writesOn(s.aside[0][0], 0), writes)
}

// GV1.
func TestALogIsNotGivenUpForPeersThatLackItsEntries(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]func(w *world){
		"for a snapshot that comes at once": func(*world) {},
		"while a snapshot is on its way": func(w *world) {
			w.slowCopy = map[int]time.Duration{0: 30 * time.Second}
			w.run(20 * time.Second)
			w.slowCopy = nil
			w.run(20 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, c, latest, lacking := partedWorld(t)
			c.kill()
			c.disk = latest
			failToLoad(c)
			how(w)
			w.untilWhole()
			c.requireSetAside(lacking)
		})
	}
}

// GV1. Such a replica starts its log again without waiting for a snapshot.
func TestOneOfTwoVotersKeepsALogThatTheOtherLacks(t *testing.T) {
	t.Parallel()
	w, c, latest, lacking := partedWorld(t)
	b := w.store("b")
	b.kill()
	w.run(demoteAfter + 5*time.Second)
	c.kill()
	c.disk = latest
	failToLoad(c)
	w.run(5 * time.Second)
	b.start()
	w.untilWhole()
	c.requireSetAside(lacking)
}

// makeRoomForSnapshot has a store run short of room for the snapshot that it fetches next. It returns what came of that.
func (s *store) makeRoomForSnapshot() (err error) {
	s.slowCopy = map[int]time.Duration{0: 5 * time.Second}
	copies, done := s.slowCopies, false
	s.until("a snapshot is on its way", 10*time.Second, func() bool { return s.slowCopies > copies })
	s.run(2 * beat)
	s.slowCopy = nil
	s.process.do(func() { s.process.group(0).makeRoom(func(e error) { err, done = e, true }) })
	s.until("it has answered", time.Second, func() bool { return done })
	return err
}

// GV4.
func TestSamplesAreNotDeletedForRoomUnlessAPeerHasThem(t *testing.T) {
	t.Parallel()
	w, c, latest, lacking := partedWorld(t)
	c.restartWith(latest)
	require.Error(t, c.makeRoomForSnapshot())
	w.untilWhole()
	c.requireSetAside(lacking)
}

func TestOutdatedSamplesAreDeletedForRoom(t *testing.T) {
	t.Parallel()
	w, _, _, c := busyWorld(t, 1)
	w.diskBytes = 0
	c.kill()
	w.run(20 * time.Second)
	c.start()
	require.NoError(t, c.makeRoomForSnapshot())
	require.Zero(t, c.disk.machines[0])
	w.untilWhole()
	require.Empty(t, c.aside)
}

// GV5. The reads fail for longer than a log is otherwise kept.
func TestTheLastReplicaOfARevivedGroupKeepsALogThatItCannotRead(t *testing.T) {
	t.Parallel()
	require.Empty(t, retiredAfterRevival(t, 8, func(c *store) {
		c.restartWith(c.disk)
		c.disk.log.FailRead = true
		c.after(8*time.Second, func() { c.disk.log.FailRead = false })
		c.run(3 * time.Second)
	}))
}

// GV2.
func TestDamagedSamplesWithoutALogAreSetAsideBeforeARefill(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(c *store){
		"the log is gone": func(c *store) { c.disk.log = emptyDisk().log },
		"the log is cut": func(c *store) {
			g := c.process.group(0)
			g.log.cut(g.log.baseAt(g.log.commit))
			require.True(t, c.process.save(nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, _, c := busyWorld(t, 1)
			w.diskBytes = 0
			harm(c)
			c.kill()
			w.run(20 * time.Second)
			failToLoad(c)
			w.untilWhole()
			require.Len(t, c.aside[0], 1)
			require.Len(t, c.aside, 1)
		})
	}
}
