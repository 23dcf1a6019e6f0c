package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The folders of both rollbacks are written first, and the later ones are used first.
func TestRollbacksAreNotRankedByTheirRestores(t *testing.T) {
	t.Parallel()
	w, a, b, _ := busyWorld(t, 1)
	var prepared []func(string) disk
	for range 2 {
		restore, disks := a.backUp(), map[string]disk{}
		for _, s := range w.stores {
			disks[s.name] = restore(s.name)
		}
		prepared = append(prepared, func(name string) disk { return disks[name].clone() })
		w.run(2 * time.Second)
	}
	w.rollBack(prepared[1])
	b.saveAll()
	abandoned := b.disk.clone()
	w.rollBack(prepared[0])
	w.requireSetAside(abandoned)
}

func TestADiskFromBeforeARollbackIsSetAside(t *testing.T) {
	t.Parallel()
	w, a, b, _ := busyWorld(t, 1)
	restore := a.backUp()
	w.run(time.Second)
	before := b.disk.clone() // its last writes are only in its log
	w.rollBack(restore)
	w.manyHistories = true // that disk applies the end of its own log
	w.requireSetAside(before)
}

func TestAReplicaThatCannotSetItsDataAsideKeepsIt(t *testing.T) {
	t.Parallel()
	w, a, b, _ := busyWorld(t, 1)
	restore := a.backUp()
	w.run(time.Second)
	before := b.disk.clone()
	w.rollBack(restore)
	w.manyHistories = true // that disk applies the end of its own log
	b.restartWith(before.clone())
	b.disk.log.Full = true
	w.run(5 * time.Second)
	require.Contains(t, b.status(0).Problem, "cannot set its data aside")
	b.disk.log.Full = false
	require.Equal(t, w.writesOn(before, 0), w.writesOn(b.disk, 0))
	w.requireHealthy(15 * time.Second)
}

// served returns the writes that a store's replica of a shard has applied.
func (s *store) served(shard int) map[string]bool {
	return s.writesIn(s.process.group(shard).machine.(*simMachine).simState)
}

func (w *world) requireServed(shard int, writes map[string]bool) {
	w.Helper()
	for _, name := range w.shards[shard] {
		served := w.store(name).served(shard)
		for data := range writes {
			w.check(served[data], "%s/%d lacks a write", name, shard)
		}
	}
}

// untilWhole is requireHealthy for a world with many histories.
func (w *world) untilWhole() {
	w.Helper()
	w.until("the cluster is healthy", time.Minute, w.healthy)
	w.untilWritesSucceed()
}

// The steps are those of the manual.
func TestACopyThatWasSetAsideCanBeChosen(t *testing.T) {
	t.Parallel()
	w, a, b, _ := busyWorld(t, 1)
	restore := a.backUp()
	w.run(time.Second)
	before := b.disk.clone()
	w.rollBack(restore)
	w.manyHistories = true
	w.requireSetAside(before.clone())
	since := a.served(0)
	for _, s := range w.stores {
		s.kill()
	}
	b.disk = b.aside[0][0]
	for _, s := range w.stores {
		s.start()
	}
	w.run(10 * time.Second)
	require.Contains(t, b.status(0).Problem, "has a second history")
	b.excuses = []int{0}
	w.untilWhole()
	w.requireServed(0, w.writesOn(before, 0))
	require.Subset(t, slices.Collect(maps.Keys(w.writesOn(a.aside[0][0], 0))), slices.Collect(maps.Keys(since)))
}

func TestTwoAbandonedDisksDoNotOutvoteTheThird(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w, a, b, c := busyWorld(t, 1)
		restore := a.backUp()
		w.skewClocks(time.Hour)
		disks := map[string]disk{"a": restore("a"), "b": restore("b"), "c": restore("c")}
		w.skewClocks(0)
		w.rollBack(func(name string) disk { return disks[name] })
		oldA, oldB := a.disk.clone(), b.disk.clone()
		w.rollBack(restore)
		w.manyHistories = true
		a.restartWith(oldA)
		b.restartWith(oldB)
		current := c.served(0)
		if restarts {
			c.restartWith(c.disk)
		}
		w.run(tick)
		w.requireNoWritesFor(time.Minute)
		require.Empty(t, c.aside)
		c.recoverAll()
		w.untilWhole()
		w.requireServed(0, current)
		require.Len(t, a.aside[0], 1)
	}
}

func TestRecoverChoosesNoHistoryAgainstOneThatHasALeader(t *testing.T) {
	t.Parallel()
	w, _, b, _ := busyWorld(t, 1)
	first := b.disk.clone()
	w.rollBack(w.foundedDisk)
	w.manyHistories = true // that disk applies the end of its own log
	b.restartWith(first)
	w.run(5 * time.Second)
	b.recoverAll()
	b.requireRefused("has a leader")
	w.untilWritesSucceed()
}

func TestARivalThatLeavesTheTopologyIsForgotten(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1, "d", "e", "f")
	w.manyHistories = true
	w.foundAgain("d", "e", "f")
	w.run(5 * time.Second)
	w.moveShard0("a", "b", "c")
	w.run(5 * time.Second)
	require.Contains(t, a.status(0).Problem, "has a second history")
	for _, s := range w.stores[3:] {
		s.kill()
	}
	w.listAllBut("d", "e", "f")
	w.untilBack(10*time.Second, w.stores[:3]...)
}

// Were a write acknowledged without one, two histories that both had writes could pass for the same.
func TestNoReplicaServesBeforeItsHistoryHasAnIdentity(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	for ; !w.healthy(); w.run(50 * time.Microsecond) {
		for _, s := range w.stores {
			g := s.process.group(0)
			require.False(t, g.log.baseAt(g.log.last().index).stamp > 0 && g.log.configuration().identity == 0)
		}
	}
}

func TestInitOnOtherStoresFoundsNothing(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{false, true} {
		w, a, _, _ := busyWorld(t, 1, "d", "e", "f")
		if restored {
			w.rollBack(a.backUp())
		}
		w.shards = [][]string{{"d", "e", "f"}, w.shards[1], w.shards[2]}
		for _, s := range w.stores[3:] {
			for _, old := range w.stores[:3] {
				w.cut[[2]string{old.name, s.name}] = true
			}
			s.readTopology()
			s.restartWith(w.foundedDisk(s.name))
		}
		w.run(5 * time.Second)
		require.Equal(t, "waiting to compare logs with a and b and c", w.store("d").status(0).Problem)
		clear(w.cut)
		w.run(5 * time.Second)
		require.False(t, w.store("d").status(0).Serving)
		w.moveShard0("d", "e", "f")
		w.requireHealthy(time.Minute)
	}
}

// b's folder is as `fanout init` left it, but it is the one on which the shard began.
func TestAFounderThatMissedTheFirstElectionIsNoLostDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	b, c := w.store("b"), w.store("c")
	b.disk.log.Full = true
	w.load()
	w.untilWritesSucceed()
	c.restartWith(emptyDisk())
	b.kill()
	b.disk.log.Full = false
	b.start()
	w.requireHealthy(20 * time.Second)
}

// The logs of two foundings have the same terms, and both go on from what `fanout init` leaves.
func TestAFolderFromInitCopiesFromOneHistory(t *testing.T) {
	t.Parallel()
	w, _, b, c := busyWorld(t, 1)
	w.run(time.Second)
	first := c.disk
	w.rollBack(w.foundedDisk)
	w.manyHistories = true
	c.restartWith(first)
	b.restartWith(w.foundedDisk("b"))
	w.run(5 * time.Second)
	require.Contains(t, b.status(0).Problem, "has a second history")
}

// c lags. a and b come up without their volumes and get `fanout init`, and their terms then rise.
func TestAFolderFromInitIsALostDiskWhateverItsTerm(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	c.kill()
	w.run(5 * time.Second)
	for _, s := range []*store{a, b} {
		s.restartWith(w.foundedDisk(s.name))
		for _, g := range s.process.held() {
			g.log.enterTerm(forkTerm(0, 0), idOf(s.name)) // as a refused recovery leaves it
		}
	}
	c.start()
	w.run(10 * time.Second)
	require.Contains(t, c.status(0).Problem, "two disks of shard 0 are gone")
}

// a and b go on from old copies, beside c, which had missed the last writes. Then a's latest disk is found.
func TestTheLatestDiskIsSetAsideIfTheShardWentOnWithoutIt(t *testing.T) {
	t.Parallel()
	for _, how := range []struct {
		elections int // after one, the old copies could go on in the very same term
		found     time.Duration
	}{{0, 3 * time.Second}, {1, 3 * time.Second}, {0, time.Minute}} {
		w, a, b, c := busyWorld(t, 1)
		w.manyHistories = true
		oldA, oldB := a.disk.clone(), b.disk.clone()
		c.disk.log.Full = true
		for range how.elections {
			a.restartWith(a.disk)
			w.untilWritesSucceed()
		}
		w.run(time.Second)
		a.saveAll()
		latest := a.disk
		c.disk.log.Full = false
		c.kill()
		a.rebootWith(oldA)
		b.rebootWith(oldB)
		c.start()
		w.run(how.found)
		a.restartWith(latest.clone())
		w.untilWhole()
		require.Len(t, a.aside[0], 1)
		require.Equal(t, w.writesOn(latest, 0), w.writesOn(a.aside[0][0], 0))
	}
}

// The old copies lack a's last writes. Its samples may end with one that its log does not know to be committed.
func TestTheLatestDiskIsSetAsideHoweverItCatchesUp(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]struct {
		lacked    int
		saved     bool
		meanwhile func(w *world, a, c *store)
	}{
		"by the log": {1, true, func(*world, *store, *store) {}},
		"by a snapshot": {3, true, func(w *world, a, _ *store) {
			a.kill()
			w.load()
			w.run(20 * time.Second)
		}},
		"as one of two voters": {3, false, func(w *world, _, c *store) {
			w.load()
			w.run(10 * time.Second)
			c.kill()
			w.run(time.Minute)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			a, b, c := w.store("a"), w.store("b"), w.store("c")
			w.manyHistories = true
			w.untilWhole()
			w.run(tick)
			oldA, oldB := a.disk.clone(), b.disk.clone()
			c.kill()
			for range how.lacked {
				w.write(0)
				w.run(20 * time.Millisecond)
			}
			if how.saved {
				a.saveAll()
			}
			latest, committed := a.disk, w.committedOn(a.disk, 0)
			a.rebootWith(oldA)
			b.rebootWith(oldB)
			c.start()
			w.untilWhole()
			how.meanwhile(w, a, c)
			a.restartWith(latest)
			w.run(5 * time.Second)
			c.start()
			w.untilWhole()
			require.Len(t, a.aside[0], 1)

			a.restartWith(a.aside[0][0]) // the manual's way back to it
			w.run(5 * time.Second)
			b.restartWith(b.disk)
			c.restartWith(c.disk)
			w.run(5 * time.Second)
			a.excuses = []int{0}
			w.untilWhole()
			w.requireServed(0, committed)
		})
	}
}

// a has just stepped down, with a write that no peer has, when `fanout recover` reaches it.
func TestAForkAcknowledgesNothingAlone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w, a, b, c := busyWorld(t, seed)
		c.kill()
		w.listAllBut("c")
		b.restartWith(b.disk) // it waits for c
		w.run(200 * time.Millisecond)
		var acknowledged uint64
		a.process.do(func() {
			a.process.group(0).propose([]byte("x"), func(index uint64, _ any, _ error) { acknowledged = index })
		})
		w.until("a steps down", 5*time.Second, func() bool { return !a.process.group(0).leads() })
		a.process.do(a.process.group(0).beginRecovery)
		a.recoverCuttingOff(a)
		w.run(2 * time.Second)
		require.LessOrEqual(t, acknowledged, b.process.group(0).log.last().index, "only one disk has an acknowledged write")
	}
}

func TestRecoverIsRefusedOnAStoreThatTheShardHasYetToReach(t *testing.T) {
	t.Parallel()
	w, a, b, _ := busyWorld(t, 1, "d")
	a.kill()
	b.reboot()
	w.removed, w.shards = []string{"a"}, slices.Repeat([][]string{{"d", "b", "c"}}, 3)
	w.listAllBut("a")
	w.run(3 * time.Second)
	d := w.store("d")
	d.recoverAll()
	d.requireRefused("has yet to move to this store")
	require.Zero(t, bandOf(b.process.group(0).log.term), "b gave no pledge")
}

// c has no data, and the snapshot that it needs never comes.
func TestARecoveryThatGetsNowhereReleasesItsPeers(t *testing.T) {
	t.Parallel()
	for reason, interrupted := range map[string]bool{"cannot copy the best log": false, "interrupted": true} {
		w, a, b, c := busyWorld(t, 1)
		a.kill()
		w.listAllBut("a")
		w.slowCopy = map[int]time.Duration{0: time.Hour}
		c.restartWith(emptyDisk())
		w.run(3 * time.Second)
		c.excuses = []int{0}
		w.until("b backs c", 2*time.Second, func() bool { return b.process.group(0).log.backs.term != 0 })
		c.interrupted = interrupted
		w.until("the recovery ends", time.Minute, func() bool { return len(c.answers) > 0 })
		require.ErrorContains(t, c.answers[0], reason)
		w.until("b is released", time.Second, func() bool { return b.process.group(0).log.backs.term == 0 })
	}
}

// An operator runs init, restore and recover, on any stores, in any order, with any clocks, and puts back any folders
// that were moved away. Every acknowledged write must in the end be served, or be in a copy that a store has set aside, or
// else on a folder that the operator has taken away. No two replicas of one history may ever differ.
func TestOperatorsLoseNothing(t *testing.T) {
	for seed := uint64(1); seed <= max(*seeds, *replay); seed++ {
		if *replay != 0 && seed != *replay {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.manyHistories = true
			o := &operator{world: w, shelf: map[*store][]disk{}, states: map[[2]uint64]uint64{}}
			w.load()
			w.untilWhole()
			o.backups = append(o.backups, o.stores[0].backUp())
			o.watch()
			for range 8 {
				o.act()
				w.run(w.upTo(4 * time.Second))
			}
			o.mend()
			o.requireNothingErased()
			o.requireNothingLost()
		})
	}
}

type operator struct {
	*world
	backups []func(name string) disk
	shelf   map[*store][]disk    // folders that were moved away
	states  map[[2]uint64]uint64 // hashes, by history and index
	// anyFolder lets it put back old copies of a history that has gone on.
	anyFolder bool
	takenAway map[string]bool // the writes that no folder in use knew to be committed, when the last was moved away
}

// watch checks that the replicas that serve one history are equal.
func (o *operator) watch() {
	for _, s := range o.stores {
		if s.process == nil {
			continue
		}
		for _, g := range s.process.held() {
			if m := g.machine.(*simMachine); g.Status().Serving && m.index == g.Status().Applied {
				at := [2]uint64{g.Status().History, m.index}
				hash, seen := o.states[at]
				o.check(!seen || hash == m.hash, "%s/%d differs from its peers at %d", s.name, g.shard, m.index)
				o.states[at] = m.hash
			}
		}
	}
	o.after(20*time.Millisecond, o.watch)
}

// swap moves away the folders of some stores, most often all, and starts them on others.
func (o *operator) swap(what string, other func(*store) disk) {
	stores := o.stores
	if o.chance(0.5) {
		stores = slices.DeleteFunc(slices.Clone(stores), func(*store) bool { return o.chance(0.5) })
	}
	for _, s := range stores {
		o.say("%s on %s", what, s.name)
		s.kill()
		o.replaceFolder(s, other(s))
	}
	for _, s := range stores {
		s.start()
		o.run(o.upTo(300 * time.Millisecond))
	}
}

func (o *operator) act() {
	s := o.stores[o.rand.IntN(len(o.stores))]
	switch o.rand.IntN(10) {
	case 0:
		o.swap("init", func(s *store) disk { return o.foundedDisk(s.name) })
	case 1, 2:
		restore := o.backups[o.rand.IntN(len(o.backups))]
		o.swap("restore", func(s *store) disk { return restore(s.name) })
	case 3, 4:
		o.swap("old folder", o.takeFromShelf)
	case 5:
		o.say("recover without %s", s.name)
		s.kill()
		o.listAllBut(s.name)
		other := o.stores[(slices.Index(o.stores, s)+1+o.rand.IntN(len(o.stores)-1))%len(o.stores)]
		other.restartWith(other.disk)
		o.run(3 * time.Second)
		other.recoverAll()
		o.run(2 * time.Second)
		o.listAllBut()
		s.start()
	case 6:
		o.say("recover on %s", s.name)
		s.restartWith(s.disk)
		s.recoverAll()
	case 7:
		if o.healthy() && len(s.process.held()) == len(o.shards) {
			o.backups = append(o.backups, s.backUp())
		}
	case 8:
		for _, s := range o.stores {
			s.skew = time.Duration(o.rand.IntN(3)-1) * time.Hour
		}
	case 9:
		clear(o.cut)
		o.isolate(s.name, o.chance(0.7), o.chance(0.7))
	}
}

// takeFromShelf returns a folder that was moved away, or else an empty one. Two old copies of one history can go
// unnoticed (HISTORY.md), so it takes none whose history has had writes since.
func (o *operator) takeFromShelf(s *store) disk {
	for _, i := range o.rand.Perm(len(o.shelf[s])) {
		if d := o.shelf[s][i]; o.anyFolder || !o.isOutdated(d) {
			o.shelf[s] = slices.Delete(o.shelf[s], i, i+1)
			return d
		}
	}
	return emptyDisk()
}

func (o *operator) isOutdated(d disk) bool {
	_, logs, err := openLogs(d.log.Clone(), simLogBytes)
	require.NoError(o, err)
	for _, l := range logs {
		for at := range o.states {
			if at[0] == l.knownConfiguration().identity && at[1] > l.last().index+5 {
				return true
			}
		}
	}
	return false
}

// mend does what the stores ask for, until the cluster is healthy.
func (o *operator) mend() {
	clear(o.cut)
	o.skewClocks(0)
	for round := 0; ; round++ {
		for end := o.time + 15*time.Second; o.time < end && !o.healthy(); {
			o.run(tick)
		}
		if o.healthy() {
			o.untilWritesSucceed()
			return
		}
		var refusals error
		for _, s := range o.stores {
			refusals = errors.Join(refusals, errors.Join(s.answers...))
			s.restartWith(s.disk)
		}
		o.check(round < 6, "no command mends the cluster: %v", refusals)
		if round == 3 { // no store has a replica
			for _, s := range o.stores {
				o.replaceFolder(s, o.backups[0](s.name))
				s.start()
			}
			continue
		}
		o.run(time.Second)
		o.stores[round%3].recoverAll()
	}
}

func (o *operator) requireNothingLost() {
	for shard, b := range o.books {
		acknowledged := b.writes
		o.run(time.Second)
		kept := o.store(o.shards[shard][0]).served(shard)
		for _, s := range o.stores {
			for _, d := range slices.Concat(s.aside[shard], o.shelf[s]) {
				maps.Copy(kept, o.writesOn(d, shard))
			}
		}
		for _, data := range acknowledged {
			o.check(kept[data], "shard %d has lost the write %q", shard, data)
		}
	}
}

// A copy of files resumes whenever its source is back, and that may be on another folder. So may the answer to a request for entries.
func TestNothingIsCopiedFromAPeerThatHasChangedItsHistory(t *testing.T) {
	t.Parallel()
	for name, ask := range map[string]func(g *Group, asHeard *report){
		"files": func(g *Group, _ *report) { g.fetchSnapshot([]string{"b"}) },
		"entries": func(g *Group, asHeard *report) {
			g.core.peer("b").reports[0] = asHeard
			g.fetchEntries("b")
			delete(g.core.peer("b").reports, 0)
		},
	} {
		for _, restored := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", after a rollback: ", restored), func(t *testing.T) {
				w, a, b, c := busyWorld(t, 1)
				w.manyHistories = true
				next := w.foundedDisk
				if restored {
					next = a.backUp()
				}
				c.kill() // so that b keeps its entries
				w.run(20 * time.Second)
				b.saveAll()
				w.run(time.Second)
				other := b.disk.clone()
				w.rollBack(next)
				g := c.process.group(0)
				asHeard := g.reportOf("b")
				w.cutBetween(a, b) // so that b does not give way
				b.restartWith(other)
				w.run(time.Second)
				c.process.do(func() { ask(g, asHeard) })
				w.run(5 * time.Second)
				require.Empty(t, c.aside)
				require.Equal(t, a.status(0).History, c.status(0).History)
				w.untilBack(10*time.Second, a, c)
				acknowledged := a.served(0)
				w.run(time.Second)
				require.Subset(t, slices.Collect(maps.Keys(c.served(0))), slices.Collect(maps.Keys(acknowledged)))
			})
		}
	}
}

func TestOldDisksPassTheLatestTermWhateverTheyDraw(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1)
	w.manyHistories = true
	var old []disk
	for _, s := range w.stores {
		old = append(old, s.disk.clone())
	}
	before := a.process.group(0).log.term
	for _, s := range w.stores {
		s.kill()
		w.run(3 * time.Second)
		s.start()
		w.untilBack(10*time.Second, w.stores...)
	}
	latest := a.process.group(0).log.term
	require.Greater(t, latest, before+1)
	for _, s := range w.stores {
		s.kill()
	}
	for i, s := range w.stores {
		s.rebootWith(old[i])
		s.process.incarnation &^= (termSpread - 1) << 1
	}
	w.untilBack(10*time.Second, w.stores...)
	require.Greater(t, a.process.group(0).log.term, latest)
}
