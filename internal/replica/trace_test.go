package replica

import (
	"fmt"
	"maps"
	"slices"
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
	a.rebootWith(oldA)
	b.rebootWith(oldB)
	c.rebootWith(emptyDisk())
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

// Such a replica starts its log again without waiting for a snapshot.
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

// The reads fail for longer than a log is otherwise kept.
func TestTheLastReplicaOfARevivedGroupKeepsALogThatItCannotRead(t *testing.T) {
	t.Parallel()
	require.Empty(t, retiredAfterRevival(t, 8, func(c *store) {
		c.restartWith(c.disk)
		c.disk.log.FailRead = true
		c.after(8*time.Second, func() { c.disk.log.FailRead = false })
		c.run(3 * time.Second)
	}))
}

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

// A sleep says how a leader wakes.
type sleep struct {
	seed       uint64
	clockStops bool          // all through the pause
	syncs      time.Duration // c's before the pause. A slow c leaves a message waiting
	hearsAfter time.Duration // its waking, of the first restart
	hearsBoth  bool          // or else it hears of b's restart only
	writeWaits bool          // so the leader takes it before it hears of either
}

// sleepThroughAMove wakes a leader beside two old disks, and kills all three before any has saved that the first write
// was committed. It reports whether the write is kept when one of them then hears of the move.
func sleepThroughAMove(t *testing.T, how sleep, last string) (kept bool) {
	w, a, b, c := busyWorld(t, max(1, how.seed), "d", "e", "f")
	w.manyHistories = true
	w.listAllBut("d", "e", "f")
	first, oldB, oldC := a.layout, b.disk.clone(), c.disk.clone()
	w.run(time.Second)
	if how.syncs > 0 {
		c.syncsIn(how.syncs)
		w.run(max(5*time.Second, 3*how.syncs))
		c.syncsIn(time.Millisecond)
	}
	a.process.busyUntil = w.time + 10*time.Second
	w.isolate("a", true, true)
	w.removed, w.shards = nil, [][]string{{"d", "e", "f"}, w.shards[1], w.shards[2]}
	for _, s := range w.stores[1:] {
		s.readTopology()
	}
	w.until("the shard has left", 9*time.Second, func() bool { return b.process.group(0) == nil && c.process.group(0) == nil })
	w.run(a.process.busyUntil - w.time - 2*tick + how.hearsAfter)
	b.layout, c.layout = first, first
	b.rebootWith(oldB)
	c.rebootWith(oldC)
	delete(w.cut, [2]string{"a", "b"})
	delete(w.cut, [2]string{"b", "a"})
	require.True(t, a.process.group(0).leads())
	if how.clockStops {
		a.process.started += 10 * time.Second
	}
	if how.hearsBoth {
		delete(w.cut, [2]string{"a", "c"})
		delete(w.cut, [2]string{"c", "a"})
	}
	acknowledged, sent := false, false
	send := func(s *store) {
		sent = true
		s.process.do(func() {
			s.process.group(0).propose([]byte("first"), func(_ uint64, _ any, err error) { acknowledged, sent = err == nil, false })
		})
	}
	if how.writeWaits {
		send(a)
	}
	w.run(2 * tick)
	for start := w.time; !acknowledged; w.run(20 * time.Microsecond) {
		require.Less(t, w.time-start, 10*time.Second)
		for _, s := range []*store{a, b} {
			if !sent && s.status(0).Leader {
				send(s)
			}
		}
	}
	for _, s := range w.stores[:3] {
		s.kill()
	}
	for range 8 { // each takes the shard's own stores to a later term
		for _, s := range w.stores[3:] {
			s.restartWith(s.disk)
		}
		w.run(2 * time.Second)
	}
	s := w.store(last)
	s.start()
	clear(w.cut)
	w.listAllBut()
	w.run(10 * time.Second)
	if s.process.group(0) != nil { // it has committed past the move
		require.True(t, how.clockStops, "it does not let go")
		require.Contains(t, s.status(0).Problem, "has a second history")
		return w.writesOn(s.disk, 0)["first"]
	}
	return len(s.aside[0]) == 1 && w.writesOn(s.aside[0][0], 0)["first"]
}

func TestALeaderThatSleptThroughAMoveLosesNoWrite(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]sleep{
		"GU1, it hears of both restarts": {hearsBoth: true},
		"GU1, its clock stood still":     {clockStops: true},
		"GU1, a follower had slow syncs": {syncs: 2 * time.Second, hearsAfter: 5 * tick},
		"VV4, a message waited":          {syncs: 900 * time.Millisecond},
		"GM1, a write waited":            {seed: 3, hearsBoth: true, writeWaits: true},
	} {
		for _, last := range []string{"a", "b"} {
			t.Run(name+", and "+last+" is left", func(t *testing.T) {
				t.Parallel()
				require.True(t, sleepThroughAMove(t, how, last))
			})
		}
	}
}

// acknowledgeLastWrite stops all stores just after a write that c lacks. It returns the others' folders, from before and with that write.
func acknowledgeLastWrite(t *testing.T) (w *world, old, latest map[*store]disk) {
	w, a, b, c := busyWorld(t, 1)
	w.manyHistories = true
	old = map[*store]disk{a: a.disk.clone(), b: b.disk.clone()}
	w.until("c has all that was committed", time.Second, func() bool { return c.process.group(0).log.last() == a.process.group(0).log.last() })
	c.kill()
	acknowledged := false
	a.process.do(func() {
		a.process.group(0).propose([]byte("last"), func(_ uint64, _ any, err error) { acknowledged = err == nil })
	})
	for start := w.time; !acknowledged; w.run(20 * time.Microsecond) {
		require.Less(t, w.time-start, time.Second)
	}
	a.kill()
	b.kill()
	latest = map[*store]disk{a: a.disk, b: b.disk}
	for _, d := range latest {
		require.True(t, w.writesOn(d, 0)["last"])
		require.False(t, w.committedOn(d, 0)["last"])
	}
	return w, old, latest
}

// goOnWithoutLastWrite has the shard go on from two old disks, on machines that have rebooted. It returns the folders with the last write.
func goOnWithoutLastWrite(t *testing.T) (w *world, latest map[*store]disk) {
	w, old, latest := acknowledgeLastWrite(t)
	for _, s := range w.stores[:2] {
		s.rebootWith(old[s])
	}
	w.store("c").start()
	w.untilWritesSucceed()
	return w, latest
}

func (s *store) keepsLastWrite() bool {
	return slices.ContainsFunc(append(s.aside[0], s.disk), func(d disk) bool { return s.writesOn(d, 0)["last"] })
}

// GM2. After a minute, c's log no longer reaches back to those folders'.
func TestFoldersThatArePutBackKeepTheirLastWrite(t *testing.T) {
	t.Parallel()
	oneByOne := func(order ...string) func(*world, map[*store]disk) {
		return func(w *world, latest map[*store]disk) {
			for _, name := range order {
				w.store(name).restartWith(latest[w.store(name)])
				w.run(5 * time.Second)
			}
		}
	}
	for name, putBack := range map[string]func(*world, map[*store]disk){
		"the leader's first":   oneByOne("a", "b"),
		"the follower's first": oneByOne("b", "a"),
		"while all are stopped": func(w *world, latest map[*store]disk) {
			for _, s := range w.stores {
				s.kill()
			}
			for s, d := range latest {
				s.disk = d
			}
			for _, s := range w.stores {
				s.start()
			}
			w.run(5 * time.Second)
			w.store("c").recoverAll() // if both have given way
		},
	} {
		for _, after := range []time.Duration{time.Second, time.Minute} {
			t.Run(fmt.Sprint(name, " after ", after), func(t *testing.T) {
				w, latest := goOnWithoutLastWrite(t)
				w.run(after)
				putBack(w, latest)
				w.untilWhole()
				require.True(t, slices.ContainsFunc(w.stores, (*store).keepsLastWrite))
			})
		}
	}
}

// Only a has the write, and only the next leader has its own first entry. The third store must not copy the write while that leader is down.
func TestKillsDuringAnElectionSetNothingAside(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	last := func(s *store) position { return s.process.group(0).log.last() }
	w.isolate("a", true, true)
	a.process.do(func() { a.process.group(0).propose([]byte("unfinished"), func(uint64, any, error) {}) })
	w.run(tick)
	a.kill()
	clear(w.cut)
	for start, term := w.time, last(b).term; last(b).term == term && last(c).term == term; w.run(20 * time.Microsecond) {
		require.Less(t, w.time-start, 10*time.Second)
	}
	leader, voter := b, c
	if last(b).before(last(c)) {
		leader, voter = c, b
	}
	require.Less(t, last(voter).term, last(leader).term)
	voter.kill()
	w.run(time.Second)
	voter.start()
	w.run(time.Second)
	leader.kill()
	w.run(3 * time.Second)
	a.start()
	w.run(time.Second)
	voter.restartWith(voter.disk)
	w.run(time.Second)
	leader.start()
	w.requireHealthy(20 * time.Second)
	for _, s := range w.stores {
		require.Empty(t, s.aside, s.name)
	}
}

// GM2. The second folder is judged at once, since its peer may restart, and so forget, while a snapshot is on its way.
func TestAFolderThatIsPutBackIsJudgedBeforeItsSnapshotComes(t *testing.T) {
	t.Parallel()
	w, latest := goOnWithoutLastWrite(t)
	a, b := w.store("a"), w.store("b")
	w.run(time.Minute)
	a.restartWith(latest[a])
	w.run(5 * time.Second)
	w.slowCopy = map[int]time.Duration{0: 5 * time.Second}
	b.restartWith(latest[b])
	w.run(2 * time.Second)
	a.restartWith(a.disk)
	w.slowCopy = nil
	w.untilWhole()
	require.True(t, b.keepsLastWrite())
}

// A store drops all reports when another of its shards gives way.
func TestAFolderThatIsPutBackIsJudgedByItsPollThoughReportsAreDropped(t *testing.T) {
	t.Parallel()
	w, latest := goOnWithoutLastWrite(t)
	a, b := w.store("a"), w.store("b")
	w.run(time.Minute)
	a.restartWith(latest[a])
	w.run(5 * time.Second)
	b.restartWith(latest[b])
	for start := w.time; b.process.group(0).phase == polling; w.run(time.Microsecond) {
		require.Less(t, w.time-start, time.Second)
	}
	w.cutBetween(a, b)
	b.process.newIncarnationInRun()
	w.run(5 * time.Second)
	clear(w.cut)
	w.untilWhole()
	require.True(t, b.keepsLastWrite())
}

func TestAFolderThatIsPutBackAloneKeepsItsLastWrite(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(w *world){
		"its log is repaired":   func(*world) {},
		"it fetches entries":    func(w *world) { w.run(time.Minute) },
		"it fetches a snapshot": func(w *world) { w.diskBytes = 0; w.run(time.Minute) },
		"it is one of two voters": func(w *world) {
			w.store("c").kill()
			w.run(time.Minute)
		},
	} {
		for _, back := range []string{"a", "b"} {
			t.Run(name+", on "+back, func(t *testing.T) {
				w, latest := goOnWithoutLastWrite(t)
				s := w.store(back)
				meanwhile(w)
				s.cannotKeep = true
				s.restartWith(latest[s])
				w.run(5 * time.Second)
				require.True(t, s.keepsLastWrite())
				s.cannotKeep = false
				w.run(5 * time.Second)
				w.store("c").start()
				w.untilWhole()
				require.Contains(t, s.kept, "last")
				require.Empty(t, s.aside[0])
			})
		}
	}
}

func TestALeaderKeepsWhatItLeftUnfinishedOnlyIfItHasNoMark(t *testing.T) {
	t.Parallel()
	for _, reboots := range []bool{false, true} {
		w, a, _, _ := busyWorld(t, 1)
		w.isolate("a", true, true)
		w.write(0)
		w.run(5 * time.Second)
		if reboots {
			a.marks = nil
		}
		a.restartWith(a.disk)
		clear(w.cut)
		w.requireHealthy(20 * time.Second)
		require.Equal(t, reboots, len(a.kept) > 0)
		for _, b := range w.books {
			require.False(t, slices.ContainsFunc(b.writes, func(data string) bool { return slices.Contains(a.kept, data) }))
		}
	}
}

// GU5. The archive has what b lacks.
func TestACopyHasTheArchivedEntriesThatItsSamplesLack(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{0, 30 * time.Second} { // in which b loses its vote
		w, a, b, c := busyWorld(t, 1)
		b.kill()
		w.until("c has saved its samples", time.Minute, func() bool { return c.disk.machines[0].index > FoundingIndex })
		old := c.disk.machines[0]
		w.run(away)
		since := c.process.group(0).log.commit
		w.until("c has cut its log", time.Minute, func() bool { return c.process.group(0).log.base.index > since })
		a.kill()
		c.kill()
		c.disk.machines[0] = old
		writes := w.committedOn(c.disk, 0)
		c.start()
		c.process.do(func() { c.process.group(0).giveWay(notShown, configuration{}) })
		w.until("c has made a copy", time.Second, func() bool { return len(c.aside[0]) == 1 })
		require.Equal(t, old.index, w.logOn(c.aside[0][0], 0).base.index)
		c.restartWith(c.aside[0][0])
		w.run(5 * time.Second)
		served := c.served(0)
		for data := range writes {
			require.True(t, served[data], data)
		}
	}
}

func TestTheWritesOfALogThatBeginsBeyondItsSamplesAreKept(t *testing.T) {
	t.Parallel()
	w, _, _, c := busyWorld(t, 1)
	w.diskBytes = 0
	w.until("c has saved its samples", time.Minute, func() bool { return c.disk.machines[0].index > FoundingIndex })
	old := c.disk.machines[0]
	w.until("c has cut its log", time.Minute, func() bool { return c.process.group(0).log.base.index > old.index })
	c.kill()
	c.disk.machines[0] = old
	writes := w.committedOn(c.disk, 0)
	w.isolate("c", true, true)
	c.start()
	c.process.do(func() { c.process.group(0).giveWay(notShown, configuration{}) })
	w.until("c has made a copy", time.Second, func() bool { return len(c.aside[0]) == 1 })
	loaded := w.writesOn(c.aside[0][0], 0)
	require.Less(t, len(loaded), len(writes))
	for data := range writes {
		require.True(t, loaded[data] || slices.Contains(c.kept, data), data)
	}
}
