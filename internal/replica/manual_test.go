package replica

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// This is TestOperatorsLoseNothing on six stores, among moves and power cuts, and with any folder put back, however old.
// The operator then does what the manual says.
func TestOperatorsLoseNothingAmongMovesAndPowerCuts(t *testing.T) {
	for seed := uint64(1); seed <= max(*seeds/10, *replay); seed++ {
		if *replay != 0 && seed != *replay {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, "d", "e", "f")
			w.manyHistories = true
			o := &operator{world: w, shelf: map[*store][]disk{}, states: map[[2]uint64]uint64{}, anyFolder: seed%2 == 0}
			c := &chaos{world: w}
			w.load()
			w.untilWhole()
			o.backups = append(o.backups, w.stores[0].backUp())
			if !o.anyFolder {
				o.watch()
			}
			faults := []func(*store){c.move, c.move, c.crash, c.crashAll, c.crashInSync}
			for range 8 {
				if w.chance(0.6) {
					faults[w.rand.IntN(len(faults))](c.victim())
					w.run(w.upTo(4 * time.Second))
				}
				o.act()
				w.run(w.upTo(4 * time.Second))
			}
			w.run(longestFault)
			o.followManual()
			o.requireNothingErased()
			o.requireNothingLost()
			o.requireReplicasAgree()
		})
	}
}

// requireNothingErased holds in any state, healthy or not. The folders that were moved away do not count.
func (o *operator) requireNothingErased() {
	for shard, b := range o.books {
		kept := map[string]bool{}
		for _, s := range o.stores {
			for _, d := range append([]disk{s.disk}, s.aside[shard]...) {
				maps.Copy(kept, o.writesOn(d, shard))
			}
		}
		for _, data := range b.writes {
			o.check(kept[data] || o.takenAway[data], "shard %d has erased the write %.8q", shard, data)
		}
	}
}

// replaceFolder moves away the folder of a store, which it stops. The stores still answer for each write that any knows to be committed.
func (o *operator) replaceFolder(s *store, next disk) {
	o.requireNothingErased()
	s.kill()
	o.shelf[s], s.disk = append(o.shelf[s], s.disk), next
	o.takenAway = map[string]bool{}
	for shard, b := range o.books {
		left := map[string]bool{}
		for _, s := range o.stores {
			maps.Copy(left, o.committedOn(s.disk, shard))
		}
		for _, data := range b.writes {
			o.takenAway[data] = !left[data]
		}
	}
}

func (o *operator) requireReplicasAgree() {
	for shard, stores := range o.shards {
		first := o.store(stores[0]).process.group(shard).machine.(*simMachine).simState
		for _, name := range stores[1:] {
			other := o.store(name).process.group(shard).machine.(*simMachine).simState
			o.check(o.leadsTo(first, other) || o.leadsTo(other, first), "%s/%d differs from %s", name, shard, stores[0])
		}
	}
}

// followManual mends the cluster by the steps of docs/runbooks.md, with the mildest steps first.
func (o *operator) followManual() {
	clear(o.cut)
	o.skewClocks(0)
	o.listAllBut()
	for _, s := range o.stores {
		s.start()
	}
	settles := func(d time.Duration) bool {
		for end := o.time + d; o.time < end && !o.healthy(); {
			o.run(tick)
		}
		return o.healthy()
	}
	for round := 0; !settles(10 * time.Second); round++ {
		o.check(round < 20, "the manual does not mend the cluster")
		if odd := o.oddStore(); odd != nil {
			o.say("an empty folder on %s", odd.name)
			o.replaceFolder(odd, emptyDisk())
			odd.start()
		} else if o.lacksAShard() {
			for _, s := range o.stores {
				o.replaceFolder(s, o.backups[0](s.name))
			}
			for _, s := range o.stores {
				s.start()
			}
		} else {
			o.moveBackToLastCopies()
			o.stores[round%len(o.stores)].recoverAll()
		}
	}
	o.untilWritesSucceed()
}

// oddStore returns one that has a second history of a shard which runs.
func (o *operator) oddStore() *store {
	for _, s := range o.stores {
		for _, g := range s.process.held() {
			if g.log.exists() && strings.Contains(g.Status().Problem, "has a second history") && o.anyReplica(g.shard, func(g *Group) bool { return g.Status().Leader }) {
				return s
			}
		}
	}
	return nil
}

// lacksAShard reports whether the operator has moved away every folder with some shard's samples.
func (o *operator) lacksAShard() bool {
	return slices.ContainsFunc(allShards, func(shard int) bool { return !o.anyReplica(shard, (*Group).sound) })
}

// moveBackToLastCopies gives a shard whose own stores have no samples to a store that has kept some.
func (w *world) moveBackToLastCopies() {
	for shard, wanted := range w.shards {
		if w.anyReplica(shard, func(g *Group) bool { return g.sound() && slices.Contains(wanted, g.core.name) }) {
			continue
		}
		for i, s := range w.stores {
			if g := s.process.group(shard); g != nil && g.sound() {
				w.shards = slices.Clone(w.shards)
				w.shards[shard] = slices.Clone(wanted)
				w.shards[shard][i%3] = s.name
				w.listAllBut()
			}
		}
	}
}

func (w *world) anyReplica(shard int, is func(*Group) bool) bool {
	return slices.ContainsFunc(w.stores, func(s *store) bool {
		g := s.process.group(shard)
		return g != nil && is(g)
	})
}

// a and b go back to copies in which they are the only voters, so they go on without asking c, which keeps running.
func TestARunningReplicaIsSetAsideIfTheShardWentOnWithoutIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	a, b, c := w.store("a"), w.store("b"), w.store("c")
	w.manyHistories = true
	w.untilWhole()
	c.kill()
	w.run(demoteAfter + 2*time.Second)
	oldA, oldB := a.disk.clone(), b.disk.clone()
	w.run(20 * time.Second)
	c.start()
	w.untilWhole()
	w.run(time.Second)
	acknowledged := c.served(0)
	w.isolate("c", true, true)
	a.rebootWith(oldA)
	b.rebootWith(oldB)
	w.run(time.Second)
	clear(w.cut)
	w.run(3 * time.Second)
	require.Len(t, c.aside[0], 1)
	require.Equal(t, acknowledged, w.writesOn(c.aside[0][0], 0))
	w.untilWhole()
}

// c is empty, and first hears of a history from before a move. Then that folder is taken away.
func TestAnEmptyDiskDoesNotWaitForAHistoryThatIsGone(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1, "d", "e")
	w.manyHistories = true
	first := a.disk.clone()
	w.moveShard0("d", "e", "c")
	w.rollBack(w.foundedDisk)
	for _, name := range []string{"b", "d", "e"} {
		w.isolate(name, true, true)
	}
	current := a.disk
	a.restartWith(first)
	c.restartWith(emptyDisk())
	w.run(3 * time.Second)
	a.restartWith(current)
	clear(w.cut)
	w.untilWhole()
	require.Empty(t, b.aside)
}

// c was down while the shard moved, and all of the new stores then lost their disks. a and b say only where it went.
func TestTheLastCopyOfAShardThatHasMovedIsKept(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1, "d", "e", "f")
	w.manyHistories = true
	c.kill()
	w.moveShard0("d", "e", "f")
	w.until("the shard has left", 2*time.Minute, func() bool { return a.process.group(0) == nil && b.process.group(0) == nil })
	written := w.writesOn(c.disk, 0)
	for _, s := range w.stores[3:] {
		s.restartWith(emptyDisk())
	}
	c.start()
	w.run(10 * time.Second)
	require.NotEmpty(t, written)
	require.Equal(t, written, w.writesOn(c.disk, 0))

	committed := w.committedOn(c.disk, 0)
	w.moveBackToLastCopies()
	w.store("d").excuses = []int{0}
	w.untilWhole()
	w.requireServed(0, committed)
}

// retiredAfterRevival has c take a few writes in a revived group, which then loses its other two disks. Only then does c
// hear of the move. It returns the writes that are neither served nor on c.
func retiredAfterRevival(t *testing.T, restarts int, last ...func(c *store)) (lost []string) {
	w, a := revivedWorld(t, 1, true)
	b, c := w.store("b"), w.store("c")
	before := c.writesOn(c.disk, 0)
	w.until("c takes writes", 10*time.Second, func() bool { return len(w.committedOn(c.disk, 0)) > len(before) })
	a.kill()
	b.kill()
	for range restarts { // each takes the shard's own stores to a later term
		for _, s := range w.stores[3:] {
			s.restartWith(s.disk)
		}
		w.run(3 * time.Second)
	}
	w.run(3 * time.Second)
	committed := w.committedOn(c.disk, 0)
	for _, harm := range last {
		harm(c)
		w.run(time.Second)
	}
	w.listAllBut()
	w.until("c lets go", 10*time.Second, func() bool { return c.process.group(0) == nil })
	kept := w.store("d").served(0)
	for _, d := range c.aside[0] {
		maps.Copy(kept, w.writesOn(d, 0))
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(committed)), func(data string) bool { return kept[data] })
}

func TestTheLastReplicaOfARevivedGroupIsSetAside(t *testing.T) {
	t.Parallel()
	require.Empty(t, retiredAfterRevival(t, 0))
}

func TestTheLastReplicaOfARevivedGroupIsSetAsideWhateverTheTerms(t *testing.T) {
	t.Parallel()
	require.Empty(t, retiredAfterRevival(t, 8))
}

func damageSamples(c *store) {
	c.spoilt = true
	c.process.group(0).ReportCorrupt(os.ErrInvalid)
}

func TestTheLastReplicaOfARevivedGroupIsSetAsideThoughItIsDamaged(t *testing.T) {
	t.Parallel()
	require.Empty(t, retiredAfterRevival(t, 8, damageSamples))
}

// failToLoad restarts a store whose machine of shard 0 is damaged.
func failToLoad(s *store) {
	s.kill()
	delete(s.disk.machines, 0)
	s.unloaded = map[int]bool{0: true}
	s.start()
}

// failToReplay restarts a store whose machines find no room for the entries after their checkpoints.
func failToReplay(s *store) {
	s.restartWith(s.disk)
	s.process.stuckAt = 1
}

func TestTheLastReplicaOfARevivedGroupIsJudgedByItsLog(t *testing.T) {
	t.Parallel()
	for name, harms := range map[string][]func(*store){
		"it cannot load":                        {failToLoad},
		"it cannot apply":                       {failToReplay},
		"it has loaded an earlier, damaged one": {damageSamples, func(c *store) { c.restartWith(c.disk) }},
	} {
		t.Run(name, func(t *testing.T) { require.Empty(t, retiredAfterRevival(t, 8, harms...)) })
	}
}

// A move is the remedy for such a store, so it must need no room for a copy.
func TestAFailingReplicaThatWasOnlyDownDuringAMoveIsDeleted(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*store){"it cannot load": failToLoad, "it cannot apply": failToReplay} {
		t.Run(name, func(t *testing.T) {
			w, _, _, c := busyWorld(t, 1, "d", "e", "f")
			c.kill()
			w.moveShard0("d", "e", "f")
			w.run(time.Minute)
			harm(c)
			w.until("c lets go", 2*time.Second, func() bool { return c.process.group(0) == nil })
			require.Empty(t, c.aside)
		})
	}
}

// Nothing says what is in those files.
func TestDamagedSamplesWithoutALogAreSetAside(t *testing.T) {
	t.Parallel()
	w, _, _, c := busyWorld(t, 1, "d")
	c.kill()
	first := c.layout
	w.moveShard0("a", "b", "d")
	w.run(time.Minute)
	c.disk.log, c.layout = emptyDisk().log, first
	failToLoad(c)
	w.run(time.Second)
	c.readTopology()
	w.until("c lets go", 10*time.Second, func() bool { return c.process.group(0) == nil })
	require.Len(t, c.aside[0], 1)
}

// c is cut off over the move, and then leads two old disks. Having run all along, it takes a write as soon as its empty entry is committed.
func TestTheLastReplicaOfARevivedGroupIsSetAsideBeforeItHasAppliedAnything(t *testing.T) {
	t.Parallel()
	for name, knows := range map[string]bool{"it does not know of the commit": false, "it has yet to replay its log": true} {
		t.Run(name, func(t *testing.T) {
			w, a, b, c := busyWorld(t, 1, "d", "e", "f")
			w.manyHistories = true
			w.listAllBut("d", "e", "f")
			first, oldA, oldB := c.layout, a.disk.clone(), b.disk.clone()
			w.run(time.Second)
			w.isolate("c", true, true)
			w.removed, w.shards = nil, [][]string{{"d", "e", "f"}, w.shards[1], w.shards[2]}
			for _, s := range w.stores {
				if s != c {
					s.readTopology()
				}
			}
			w.until("the shard has left", 3*time.Minute, func() bool { return a.process.group(0) == nil && b.process.group(0) == nil })
			a.layout, b.layout = first, first
			a.rebootWith(oldA)
			b.rebootWith(oldB)
			for _, s := range []*store{a, b} {
				delete(w.cut, [2]string{"c", s.name})
				delete(w.cut, [2]string{s.name, "c"})
				s.syncsIn(20 * time.Millisecond)
			}
			closelyUntil := func(done func() bool) {
				for start := w.time; !done(); w.run(10 * time.Microsecond) {
					require.Less(t, w.time-start, 30*time.Second)
					for _, s := range []*store{a, b} {
						s.process.group(0).restsTill = s.process.ticks + restTicks
					}
				}
			}
			closelyUntil(func() bool { return c.status(0).Leader })
			leader, saved, acknowledged := c.process.group(0), c.disk.machines[0], false
			c.process.do(func() {
				leader.propose([]byte("first"), func(_ uint64, _ any, err error) { acknowledged = err == nil })
			})
			closelyUntil(func() bool { return len(leader.proposals.byID) > 0 })
			closelyUntil(func() bool { return acknowledged })
			if knows {
				w.run(beat)
			}
			for _, s := range []*store{a, b, c} {
				s.kill()
			}
			c.disk.machines[0] = saved
			require.True(t, w.writesOn(c.disk, 0)["first"])
			require.Equal(t, knows, w.committedOn(c.disk, 0)["first"])
			for range 8 { // each takes the shard's own stores to a later term
				for _, s := range w.stores[3:] {
					s.restartWith(s.disk)
				}
				w.run(3 * time.Second)
			}
			c.start()
			if g := c.process.group(0); knows { // as between two turns of a long replay
				w.until("it has replayed its log", time.Second, func() bool { return g.applied == g.log.commit })
				g.machine.(*simMachine).simState, g.applied, g.retryAt = saved, saved.index, 2*silenceTicks
			}
			clear(w.cut)
			w.listAllBut()
			w.until("c lets go", 10*time.Second, func() bool { return c.process.group(0) == nil })
			require.Len(t, c.aside[0], 1)
			require.True(t, w.writesOn(c.aside[0][0], 0)["first"])
		})
	}
}

// The logs no longer reach back to c's, and the shard's stores are in a much later term.
func TestAReplicaThatWasOnlyDownDuringAMoveIsDeleted(t *testing.T) {
	t.Parallel()
	w, _, _, c := busyWorld(t, 1, "d", "e", "f")
	c.kill()
	w.moveShard0("d", "e", "f")
	w.run(time.Minute)
	for _, s := range w.stores[3:] {
		s.restartWith(s.disk)
	}
	w.run(3 * time.Second)
	c.start()
	w.until("c lets go", 2*time.Second, func() bool { return c.process.group(0) == nil })
	require.Empty(t, c.aside)
}

// The new stores lose their disks while c still has their reports.
func TestAReplicaIsNotDeletedOnAnOldReport(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1, "d", "e", "f")
	w.manyHistories = true
	c.kill()
	w.moveShard0("d", "e", "f")
	w.until("the shard has left", 2*time.Minute, func() bool { return a.process.group(0) == nil && b.process.group(0) == nil })
	written := w.writesOn(c.disk, 0)
	c.start()
	w.until("c hears from d", tick, func() bool { return c.process.group(0).reportOf("d") != nil })
	for _, s := range w.stores[3:] {
		s.kill()
	}
	w.run(10 * time.Second)
	require.NotEmpty(t, written)
	require.Subset(t, w.writesOn(c.disk, 0), written)
}

// c has lost its log, and learns of the move only from a and b. `fanout recover` could go on from its samples.
func TestTheLastSamplesOfAShardThatHasMovedAreKeptWithoutALog(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1, "d", "e", "f")
	w.manyHistories = true
	w.run(time.Second)
	c.saveAll()
	c.kill()
	w.moveShard0("d", "e", "f")
	w.until("the shard has left", 2*time.Minute, func() bool { return a.process.group(0) == nil && b.process.group(0) == nil })
	for _, s := range w.stores[3:] {
		s.restartWith(emptyDisk())
	}
	saved, latest := c.disk.machines[0], c.layout
	c.disk.log, c.layout = emptyDisk().log, &topology.Topology{Version: 1, Nodes: latest.Nodes, Shards: slices.Repeat(w.shards[1:2], 3)}
	c.start()
	w.run(time.Second)
	c.readTopology()
	w.run(10 * time.Second)
	require.Equal(t, saved, c.disk.machines[0])
}

// d and e once heard of a later commit, in a history that is gone, and tell each other.
func TestEmptyReplicasTakeTheLeadersWordForWhatIsCommitted(t *testing.T) {
	t.Parallel()
	w, _, _, _ := busyWorld(t, 1, "d", "e")
	w.run(time.Second)
	w.moveShard0("d", "e", "c")
	for _, s := range w.stores[3:] {
		s.process.group(0).knownCommit = position{1000, 1}
	}
	w.requireHealthy(time.Minute)
}

// a is paused as leader, and b and c go on. Then both lose those writes, but only after b has heard of them from c.
func TestADeposedLeaderDoesNotHideALoss(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	w.manyHistories = true
	require.True(t, a.status(0).Leader)
	w.isolate("a", true, true)
	a.process.busyUntil = w.time + 10*time.Second
	oldB := b.disk.clone()
	w.run(8 * time.Second)
	b.restartWith(oldB)
	w.run(time.Second)
	c.restartWith(emptyDisk())
	w.run(time.Second / 2)
	clear(w.cut)
	w.run(20 * time.Second)
	require.False(t, b.status(0).Serving)
	require.Contains(t, b.status(0).Problem, "two disks of shard 0 are gone")
}
