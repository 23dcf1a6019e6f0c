package replica

import (
	"errors"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These are an operator's commands, given at the wrong moment or with the wrong backup. The world's
// books notice any acknowledged write that is lost.

var allShards = []int{0, 1, 2}

func (s *store) recoverAll() { s.excuses, s.answers = []int{0, 1, 2}, nil }

func (s *store) requireRefused(reason string) {
	s.Helper()
	s.until("the recovery ends", 2*steadyFor, func() bool { return len(s.answers) == len(allShards) })
	for _, refusal := range s.answers {
		require.ErrorContains(s, refusal, reason)
	}
}

// strikeOff gives s a topology that lists all stores but those.
func (s *store) strikeOff(names ...string) {
	s.removed = names
	s.readTopology()
}

// listAllBut gives every store such a topology.
func (w *world) listAllBut(names ...string) {
	for _, s := range w.stores {
		s.strikeOff(names...)
	}
}

func TestRecoverOnAStoreThatIsOnlyCutOffLosesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w, _, _, c := busyWorld(t, seed)
		w.isolate("c", true, true)
		w.run(6 * time.Second)
		c.recoverAll()
		w.run(time.Second + w.upTo(time.Second))
		require.True(t, c.status(0).Serving)
		w.isolate("c", false, false)
		c.requireRefused("has a leader")
		w.requireHealthy(15 * time.Second)
	}
}

func TestARecoveryLapsesWithoutAPartner(t *testing.T) {
	t.Parallel()
	w, _, _, c := busyWorld(t, 1)
	w.isolate("c", true, true)
	w.run(3 * time.Second)
	c.recoverAll()
	c.requireRefused("no other store of the shard is in reach")
}

func TestRecoverIsRefusedByAFollowerOfALeaderOutOfReach(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	b.process.reachedAt = 1 // No query node reaches b, or else the lead would pass to it.
	w.cutBetween(a, c)
	w.run(3 * time.Second)
	c.recoverAll()
	c.requireRefused("no answer from a")
	w.untilWritesSucceed()
	w.store("b").strikeOff("a") // b still hears a, which does not know
	c.strikeOff("a")
	c.recoverAll()
	w.run(2 * beat)
	require.Zero(t, w.store("b").process.group(0).log.backs, "b still follows a")
	w.listAllBut()
	c.requireRefused("no answer from a")
	w.untilWritesSucceed()
}

// cutOffWithC parts c and a spare store from a and b, and has the topology move every shard.
func (w *world) cutOffWithC(spare string, to ...string) {
	for _, near := range []string{"c", spare} {
		for _, far := range []string{"a", "b"} {
			w.cut[[2]string{near, far}], w.cut[[2]string{far, near}] = true, true
		}
	}
	w.shards = [][]string{to, to, to}
	for _, s := range w.stores {
		s.readTopology()
	}
}

func TestRecoverIsRefusedIfTheStoresOutOfReachAreAQuorum(t *testing.T) {
	t.Parallel()
	w, _, _, c := busyWorld(t, 1, "d", "e", "f")
	w.cutOffWithC("f", "a", "b", "f")
	w.run(3 * time.Second)
	c.recoverAll()
	c.requireRefused("a and b are out of reach")
	clear(w.cut)
	w.requireHealthy(30 * time.Second)
}

// withOneOfTwoVotersDead has c come back without a vote, just after a has died.
func withOneOfTwoVotersDead(t *testing.T) (w *world, a, b, c *store) {
	w, a, b, c = busyWorld(t, 1)
	c.kill()
	w.run(demoteAfter + 2*time.Second)
	a.kill()
	c.start()
	return w, a, b, c
}

// The recovering store has no vote, so nothing but the pledge makes its partner wait for it.
func TestAPledgeOutlastsARestart(t *testing.T) {
	w, a, b, c := withOneOfTwoVotersDead(t)
	w.run(5 * time.Second)
	b.strikeOff("a")
	c.strikeOff("a")
	w.run(time.Second)
	c.excuses = []int{0}
	for start := w.time; len(c.answers) == 0; w.run(10 * time.Microsecond) {
		w.check(w.time-start < time.Minute, "c never forks")
	}
	require.NoError(t, c.answers[0])
	require.NotZero(t, b.process.group(0).log.backs.term, "b has not heard of the fork")
	w.isolate("c", true, true)
	b.kill()
	b.strikeOff() // so that it answers a
	b.start()
	a.start()
	acked := w.books[0].acked
	w.run(10 * time.Second)
	require.Equal(t, acked, w.books[0].acked)
	require.Contains(t, b.status(0).Problem, "waits for c to finish `fanout recover`")
	c.strikeOff()
	clear(w.cut)
	w.requireHealthy(20 * time.Second)
}

// The shard goes on without c, and moves away from b, before c hears how b's attempt has ended.
func TestAPledgeEndsAfterItsStoreHasLeftTheShard(t *testing.T) {
	t.Parallel()
	for _, emptied := range []bool{false, true} {
		w, _, b, c := busyWorld(t, 1, "d", "e")
		link := func(s, peer string, cut bool) { w.cut[[2]string{s, peer}], w.cut[[2]string{peer, s}] = cut, cut }
		link("a", "b", true)
		link("a", "c", true)
		b.reboot() // so that it cannot elect a leader with c
		w.listAllBut("a")
		w.run(3 * time.Second)
		b.excuses = []int{0}
		c.disk.log.OnSync = func() {
			if c.process.group(0).log.backs.term != 0 {
				w.isolate("c", true, true)
			}
		}
		w.until("c backs b", 2*time.Second, func() bool { return c.process.group(0).log.backs.term != 0 })
		w.until("b gives up", 2*steadyFor, func() bool { return len(b.answers) > 0 })
		w.listAllBut()
		link("a", "b", false)
		w.run(10 * time.Second)
		c.kill()
		clear(w.cut)
		link("b", "c", true)
		w.moveShard0("a", "e", "c")
		w.until("b has left", time.Minute, func() bool { return b.process.group(0) == nil })
		if emptied {
			b.restartWith(emptyDisk())
		}
		c.start()
		w.run(5 * time.Second)
		clear(w.cut)
		w.requireHealthy(30 * time.Second)
	}
}

// With good disks, a recovery loses nothing, whenever and wherever it is run.
func TestRecoverAtAnyMomentLosesNothing(t *testing.T) {
	t.Parallel()
	require.Greater(t, recoverAtRandom(t, (*store).reboot), 8)
}

// Such stores rejoin by themselves, so few recoveries lead to a fork.
func TestRecoverLosesNothingBesideStoresThatKeepTheirMarks(t *testing.T) {
	t.Parallel()
	require.NotZero(t, recoverAtRandom(t, func(s *store) { s.restartWith(s.disk) }))
}

func recoverAtRandom(t *testing.T, restart func(*store)) (forks int) {
	for seed := range uint64(24) {
		w, _, _, _ := busyWorld(t, seed)
		for range 12 {
			switch s := w.stores[w.rand.IntN(3)]; w.rand.IntN(4) {
			case 0:
				clear(w.cut)
				w.isolate(s.name, true, true)
			case 1:
				restart(s)
			default:
				s.excuses = []int{0, 1, 2}
			}
			w.run(w.upTo(2 * time.Second))
		}
		clear(w.cut)
		w.requireHealthy(30 * time.Second)
		forks += int(oneIf(w.store("a").process.group(0).log.configuration().fork.term > 0))
	}
	return forks
}

// backUp returns a function that makes a disk as `fanout restore` would.
func (s *store) backUp() func(name string) disk {
	var bases []base
	for _, g := range s.process.held() {
		require.NoError(s, g.machine.Checkpoint())
		bases = append(bases, g.log.baseAt(g.machine.Durable()))
	}
	machines := s.disk.clone().machines
	return func(name string) disk {
		d := emptyDisk()
		require.NoError(s, writeFirstLog(d.log, name, s.shards, func(shard int) (state, error) {
			d.machines[shard] = machines[shard]
			return restoredState(bases[shard]), nil
		}))
		return d
	}
}

func (w *world) rollBack(restore func(name string) disk) {
	for _, s := range w.stores {
		s.kill()
	}
	w.run(2 * time.Second)
	for shard, book := range w.books {
		book.forgetAfter(restore("a").machines[shard].index)
	}
	for _, s := range w.stores {
		s.restartWith(restore(s.name))
		w.run(w.upTo(time.Second))
	}
	w.requireHealthy(10 * time.Second)
}

func TestADiskOfAnAbandonedHistoryErasesNothing(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"restored", "put back by hand"} {
		for seed := range uint64(2) {
			w, a, b, _ := busyWorld(t, seed)
			good := a.backUp()
			for range 2 { // the second time, the abandoned history is itself a rollback to the same backup
				for range 3 {
					a.restartWith(a.disk)
					w.requireHealthy(15 * time.Second)
				}
				b.saveAll()
				abandoned := b.disk.clone()
				if how == "restored" {
					abandoned = a.backUp()("b")
				}
				w.rollBack(good)
				b.restartWith(abandoned)
				w.requireHealthy(15 * time.Second)
			}
		}
	}
}

func TestOneFastClockDoesNotRankARollbackAboveTheNext(t *testing.T) {
	t.Parallel()
	w, a, b, _ := busyWorld(t, 1)
	restore := a.backUp()
	a.skew = 24 * time.Hour
	w.rollBack(restore)
	a.skew = 0
	b.saveAll()
	abandoned := b.disk.clone()
	w.rollBack(restore)
	b.restartWith(abandoned)
	w.requireHealthy(15 * time.Second)
}

func (w *world) skewClocks(by time.Duration) {
	for _, s := range w.stores {
		s.skew = by
	}
}

// requireKeptApart starts b on a disk of another history. The shard must go on without b, which must keep that disk as it is.
func (w *world) requireKeptApart(other disk) {
	w.Helper()
	a, b, c := w.store("a"), w.store("b"), w.store("c")
	machines := maps.Clone(other.machines)
	b.restartWith(other)
	w.run(demoteAfter + 5*time.Second)
	w.untilBack(10*time.Second, a, c)
	require.Contains(w, b.status(0).Problem, "has a second history")
	c.restartWith(c.disk) // b still has a vote, so c must wait
	w.run(5 * time.Second)
	require.Contains(w, c.status(0).Problem, "has a second history on b")
	require.Equal(w, machines, b.disk.machines)
	b.restartWith(emptyDisk())
	w.requireHealthy(time.Minute)
}

// requireSetAside starts b on a disk of an abandoned history. b must heal by itself, and keep all that the disk had.
func (w *world) requireSetAside(abandoned disk) {
	w.Helper()
	b, before := w.store("b"), abandoned.clone()
	b.restartWith(abandoned)
	w.requireHealthy(15 * time.Second)
	for shard := range w.shards {
		require.Len(w, b.aside[shard], 1)
		require.NotEmpty(w, w.writesOn(before, shard))
		require.Equal(w, w.writesOn(before, shard), w.writesOn(b.aside[shard][0], shard))
		require.Empty(w, w.store("a").aside[shard])
		require.Empty(w, w.store("c").aside[shard])
	}
}

// The clocks are wrong only while `fanout restore` runs.
func TestWrongClocksAtARollbackEraseNothing(t *testing.T) {
	t.Parallel()
	for name, second := range map[string]time.Duration{"the second is ranked first": time.Hour, "both have one term": 2 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			w, a, b, _ := busyWorld(t, 1)
			restore := a.backUp()
			showing := func(clock time.Duration) func(string) disk {
				return func(name string) disk {
					defer w.skewClocks(0)
					w.skewClocks(clock - w.time)
					return restore(name)
				}
			}
			w.rollBack(showing(2 * time.Hour))
			w.run(3 * time.Second)
			b.saveAll()
			abandoned := b.disk.clone()
			w.rollBack(showing(second))
			w.requireSetAside(abandoned)
		})
	}
}

// b and c know nothing of the first recovery, whose term is far later than theirs.
func TestWrongClocksAtARecoveryEraseNothing(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	a.kill()
	w.listAllBut("a")
	before := c.disk.clone()
	b.reboot()
	w.run(3 * time.Second)
	b.process.group(0).log.term = forkTerm(0, forkTerms-1) // which the fork must pass
	b.recoverAll()
	b.requireRecovered()
	b.saveAll()
	abandoned := b.disk.clone()
	b.kill()
	c.kill()
	c.disk = before
	w.listAllBut("b")
	a.start()
	c.start()
	for shard, book := range w.books {
		book.forgetAfter(later(a.process.group(shard).log.last(), c.process.group(shard).log.last()).index)
	}
	clear(a.process.owes)
	clear(c.process.owes)
	w.run(3 * time.Second)
	a.recoverAll()
	a.requireRecovered()
	w.listAllBut()
	w.requireSetAside(abandoned)
}

// All three stores are founded again, and then one of the first disks turns up.
func TestADiskFromBeforeASecondFoundingIsKept(t *testing.T) {
	t.Parallel()
	w, _, b, _ := busyWorld(t, 1)
	w.run(3 * time.Second)
	b.saveAll()
	first := b.disk.clone()
	w.rollBack(w.foundedDisk)
	w.requireKeptApart(first)
}

// Stores that a shard has left can fork it, if their topology is too old to list its new stores. Here the fork is
// made in a twin of the world, and one of its disks then meets a quorum that has gone on.
func TestOneDiskWithAForkErasesNoQuorum(t *testing.T) {
	t.Parallel()
	recovered := func(w *world, b *store) {
		w.store("a").kill()
		w.listAllBut("a")
		b.reboot()
		w.run(3 * time.Second)
		b.recoverAll()
		b.requireRecovered()
		b.saveAll()
	}
	recoveredTwice := func(w *world, b *store) {
		recovered(w, b)
		w.listAllBut()
		w.store("a").restartWith(emptyDisk())
		w.requireHealthy(time.Minute)
		w.run(time.Minute) // so that its log is the longer
		recovered(w, b)
	}
	electedFirst := func(w *world, b *store) {
		for _, s := range w.stores {
			s.reboot()
		}
		w.requireHealthy(15 * time.Second)
		recovered(w, b)
	}
	rolledBack := func(w *world, b *store) {
		restore := b.backUp()
		for _, s := range w.stores {
			s.restartWith(restore(s.name))
			for _, g := range s.process.held() {
				g.restsTill = math.MaxInt // so that there is no leader
			}
		}
		w.run(5 * time.Second)
		require.NotZero(w, b.process.group(0).log.configuration().fork)
		require.Zero(w, b.process.group(0).log.configuration().identity)
	}
	for name, c := range map[string]struct {
		fork      func(*world, *store)
		laterTerm bool
	}{
		"a recovery":                          {fork: recovered},
		"two recoveries":                      {fork: recoveredTwice},
		"an election, and then a recovery":    {fork: electedFirst},
		"a rollback that has no identity yet": {fork: rolledBack},
		"a recovery, and then a refused one":  {fork: recovered, laterTerm: true},
	} {
		t.Run(name, func(t *testing.T) {
			twin, _, b, _ := busyWorld(t, 1)
			c.fork(twin, b)
			w, a, _, _ := busyWorld(t, 1)
			w.run(30 * time.Second)
			if c.laterTerm {
				a.reboot()
				a.process.group(0).log.term = forkTerm(0, forkTerms-1) // as a pledge leaves it
				w.requireHealthy(20 * time.Second)
			}
			w.requireKeptApart(b.disk.clone())
		})
	}
}

// a and c have backed a recovery that was refused, and have had no leader since. Then a disk of an earlier fork is put back.
func TestAPledgeToOneRecoveryIsNoConsentToAnother(t *testing.T) {
	t.Parallel()
	twin, dead, forked, _ := busyWorld(t, 1)
	dead.kill()
	twin.listAllBut("a")
	forked.reboot()
	twin.run(3 * time.Second)
	forked.recoverAll()
	forked.requireRecovered()
	forked.saveAll()

	w, a, b, c := busyWorld(t, 1)
	w.run(30 * time.Second)
	b.restartWith(forked.disk.clone())
	for _, s := range []*store{a, c} {
		s.reboot()
		s.process.group(0).log.term = forkTerm(0, forkTerms-1) // as a pledge leaves it
	}
	w.run(5 * time.Second)
	require.Contains(t, a.status(0).Problem, "has a second history on b")
	require.Contains(t, c.status(0).Problem, "has a second history on b")
	b.restartWith(emptyDisk())
	w.requireHealthy(time.Minute)
}

// No clock has a part in a fork. The shard's own clock still needs two that agree.
func TestARecoveryTakesNoTimeFromOneClock(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	a.kill()
	w.listAllBut("a")
	b.kill()
	c.skew = -time.Hour
	c.restartWith(c.disk)
	b.start()
	c.recoverAll()
	w.requireNoWritesFor(2 * steadyFor)
	require.Contains(t, c.status(0).Problem, "waiting for the shard's time")
	c.skew = 0
	c.requireRecovered()
}

func TestRestoringStoresInTurnRollsNothingBack(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1)
	restore := a.backUp()
	for _, s := range w.stores {
		w.run(time.Second)
		s.restartWith(restore(s.name))
		w.requireHealthy(15 * time.Second)
	}
}

func TestTwoRestoredStoresDoNotOverruleTheThird(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	restore := a.backUp()
	w.rollBack(restore) // so that the third's history even began with that backup
	w.run(time.Second)
	a.restartWith(a.disk)
	b.restartWith(restore(b.name))
	c.restartWith(restore(c.name))
	w.run(tick)
	w.requireNoWritesFor(10 * time.Second)
	require.Contains(t, b.status(0).Problem, "was restored here, and waits for a")
	a.recoverAll()
	w.requireHealthy(20 * time.Second)
	require.NoError(t, errors.Join(a.answers...))
}

func TestStoresWithDifferentBackupsWait(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	older := a.backUp()
	w.run(time.Second)
	newer := a.backUp()
	a.restartWith(older(a.name))
	b.restartWith(older(b.name))
	c.restartWith(newer(c.name))
	w.requireNoWritesFor(10 * time.Second)
	require.Contains(t, a.status(0).Problem, "was restored here, and waits for c")
}

func TestABackupFromTheMiddleOfAMoveIsRestored(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1, "d", "e", "f")
	w.moveShard0("a", "b", "f")
	w.until("the move has begun", 5*time.Second, func() bool {
		return a.process.group(0).log.configurationAt(a.status(0).Applied).incoming == "f"
	})
	w.rollBack(a.backUp())
}

func TestRestoringTheStoresThatAShardMovesToRollsNothingBack(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1, "d", "e", "f")
	restore := a.backUp()
	w.run(time.Second)
	w.shards = [][]string{{"d", "e", "f"}, w.shards[1], w.shards[2]}
	for _, s := range w.stores[3:] {
		for _, old := range w.stores[:3] {
			w.cut[[2]string{old.name, s.name}] = true
		}
		s.readTopology()
		s.restartWith(restore(s.name))
	}
	w.run(5 * time.Second)
	require.Contains(t, w.store("d").status(0).Problem, "waits to hear that it is not on a or b or c")
	clear(w.cut)
	w.run(5 * time.Second)
	require.False(t, w.store("d").status(0).Serving)
	w.moveShard0("d", "e", "f")
	w.requireHealthy(time.Minute)
}

func TestRestoringAStoreAgainDoesNotEndItsPeersRollback(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	restore := a.backUp()
	for _, s := range w.stores {
		s.kill()
	}
	w.run(2 * time.Second)
	for _, s := range w.stores {
		s.restartWith(restore(s.name))
	}
	forkOf := func(s *store) uint64 { return s.process.group(0).log.configuration().fork.term }
	for start := w.time; forkOf(a) == 0 || forkOf(b) == 0; w.run(10 * time.Microsecond) {
		w.check(w.time-start < time.Minute, "a and b never fork")
	}
	first := forkOf(a)
	c.kill()
	w.cut[[2]string{"a", "b"}], w.cut[[2]string{"b", "a"}] = true, true
	w.run(2 * time.Second)
	c.restartWith(restore(c.name))
	for start := w.time; forkOf(c) == 0; w.run(10 * time.Microsecond) {
		w.check(w.time-start < time.Minute, "c never forks")
	}
	require.Equal(t, first, forkOf(c))
}

// recoverWithEmpty has s go on with a partner that has lost its disk, while a is down and out of the topology.
func (s *store) recoverWithEmpty(partner *store) {
	s.listAllBut("a")
	s.start()
	partner.restartWith(emptyDisk())
	s.run(3 * time.Second)
	for shard, book := range s.books {
		book.forgetAfter(s.process.group(shard).log.last().index)
		s.process.owes[shard], partner.process.owes[shard] = book.lastAcked(), book.lastAcked()
	}
	s.recoverAll()
	s.requireRecovered()
}

func (s *store) requireRecovered() {
	s.until("the recovery ends", 2*steadyFor, func() bool { return len(s.answers) == len(allShards) })
	require.NoError(s, errors.Join(s.answers...))
	s.run(3 * time.Second)
	s.untilWritesSucceed()
}

// saveAll is for a store whose entries a fork is about to write off.
func (s *store) saveAll() {
	s.until("it has nothing left to apply, which the books would take for the new history", time.Second, func() bool {
		return !slices.ContainsFunc(s.process.held(), func(g *Group) bool { return g.machine.Checkpoint() != nil || g.applied < g.log.commit })
	})
}

func TestARecoveryPrevailsOverAnEarlierOneThatItDoesNotKnowOf(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, a, b, c := busyWorld(t, seed)
		c.kill()
		w.listAllBut("c")
		b.reboot()
		w.run(3 * time.Second)
		a.recoverAll()
		a.requireRecovered()
		a.saveAll()
		a.kill()
		c.recoverWithEmpty(b)
		w.run(10 * time.Second) // the books see a return to the first history only if this one is longer
		w.listAllBut()
		a.start()
		w.requireHealthy(20 * time.Second)
	}
}

func TestAStoreThatMissesTwoForksDropsWhatTheFirstWroteOff(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	c.kill()
	w.run(time.Second)
	a.saveAll()
	a.kill()
	c.recoverWithEmpty(b)
	b.kill()
	w.run(3 * time.Second)
	c.recoverAll()
	w.run(time.Second)
	b.start()
	c.requireRecovered()
	w.listAllBut()
	a.start()
	w.requireHealthy(20 * time.Second)
}

// The shard is idle, so its snapshot is from before both forks.
func TestAnEmptyDiskCopiesAShardThatForkedTwiceOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.requireHealthy(time.Second)
	a, b, c := w.store("a"), w.store("b"), w.store("c")
	a.kill()
	w.listAllBut("a")
	for range 2 {
		b.kill()
		w.run(2 * time.Second)
		c.recoverAll()
		w.run(time.Second)
		b.start()
		c.requireRecovered()
	}
	w.listAllBut()
	before := w.snapshots
	a.restartWith(emptyDisk())
	w.requireHealthy(20 * time.Second)
	require.Equal(t, len(allShards), w.snapshots-before)
}

// b has a log without the samples before it, and c's samples end earlier. A fork would have nothing
// to serve, and could make a discard the one good copy.
func TestRecoverIsRefusedIfNoSamplesReachTheBestLog(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	c.kill()
	w.run(2 * time.Minute)
	w.slowCopy = map[int]time.Duration{0: time.Minute, 1: time.Minute, 2: time.Minute}
	b.restartWith(emptyDisk())
	w.run(3 * time.Second)
	a.kill()
	c.start()
	w.run(3 * time.Second)
	for _, s := range []*store{b, c} {
		b.strikeOff("a")
		c.strikeOff("a")
		s.recoverAll()
		s.requireRefused("no store in reach has the shard's data")
	}
	b.strikeOff()
	c.strikeOff()
	w.slowCopy = nil
	a.start()
	w.requireHealthy(2 * time.Minute)
}

func TestRecoverOnAnOldDiskCountsAStoreThatThenHadNoVote(t *testing.T) {
	t.Parallel()
	w, _, b, c := busyWorld(t, 1, "d", "e")
	b.kill()
	w.run(demoteAfter + 2*time.Second)
	old := c.disk.clone()
	b.start()
	w.requireHealthy(20 * time.Second)
	w.cutOffWithC("e", "a", "e", "c")
	c.restartWith(old)
	w.run(3 * time.Second)
	c.recoverAll()
	c.requireRefused("a and b are out of reach")
	clear(w.cut)
	w.requireHealthy(time.Minute)
}

// recoverCuttingOff has s fork shard 0, and isolates a store just before word of that can leave s.
func (s *store) recoverCuttingOff(other *store) {
	s.excuses, s.answers = []int{0}, nil
	s.disk.log.OnSync = func() {
		if g := s.process.group(0); g.log.term == g.recovery.term { // it is saving the fork
			s.isolate(other.name, true, true)
		}
	}
	s.until("the recovery ends", 2*steadyFor, func() bool { return len(s.answers) > 0 })
	require.NoError(s, s.answers[0])
}

// recoverUnheard has s fork shard 0 without a, and kills it before word of that can leave it. Then a is listed again.
func (s *store) recoverUnheard() {
	s.listAllBut("a")
	s.recoverCuttingOff(s)
	s.kill()
	s.listAllBut()
	clear(s.cut)
}

// c's empty disk ends b's pledge, and the old history goes on. Then c's own disk is put back.
func TestAForkThatNobodyHeardOfErasesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, a, b, c := busyWorld(t, seed)
		a.kill()
		b.reboot()
		w.run(3 * time.Second)
		c.recoverUnheard()
		forked := c.disk
		c.restartWith(emptyDisk())
		a.start()
		w.requireHealthy(20 * time.Second)
		require.Zero(t, b.process.group(0).log.configuration().fork)
		c.restartWith(forked)
		w.requireHealthy(20 * time.Second)
	}
}

// c hears of each peer's seed, and not that the peer has been filled since.
func TestSeedsThatAreGoneRollNothingBack(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	restore := a.backUp()
	c.kill()
	w.run(demoteAfter + 2*time.Second)
	w.isolate("c", true, true)
	c.restartWith(restore("c"))
	for _, pair := range [][2]*store{{b, a}, {a, b}} {
		s, other := pair[0], pair[1]
		w.isolate(other.name, true, true)
		w.cut[[2]string{"c", s.name}], w.cut[[2]string{s.name, "c"}] = false, false
		s.restartWith(restore(s.name))
		w.run(time.Second)
		w.isolate("c", true, true)
		w.run(2 * silence) // or else c would get its vote back
		w.isolate(other.name, false, false)
		w.isolate("c", true, true)
		w.untilBack(15*time.Second, a, b)
	}
	clear(w.cut)
	w.requireHealthy(20 * time.Second)
}

// b's disk would be all that tells a of the fork, and b is about to lose it.
func TestOneOfTwoVotersThatIsLeftOutRevivesNothing(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"known to be one", "forgotten by an empty disk", "hidden by an old disk", "out of the topology"} {
		t.Run(how, func(t *testing.T) {
			w, a, b, c := busyWorld(t, 1)
			old := b.disk.clone()
			c.kill()
			w.run(demoteAfter + 2*time.Second)
			a.kill()
			c.start()
			recovering := b
			switch how {
			case "forgotten by an empty disk":
				b.restartWith(emptyDisk())
				recovering = c
			case "hidden by an old disk":
				b.restartWith(old)
				recovering = c
			case "out of the topology":
				b.strikeOff("a")
				c.strikeOff("a")
			}
			w.run(3 * time.Second)
			recovering.recoverAll()
			w.run(3 * steadyFor)
			w.isolate("c", true, true)
			b.restartWith(emptyDisk())
			a.start()
			w.run(10 * time.Second)
			clear(w.cut)
			if how == "out of the topology" {
				w.untilBack(10*time.Second, b, c)
				b.strikeOff()
				c.strikeOff()
			} else {
				recovering.requireRefused("no answer from a")
			}
			w.requireHealthy(20 * time.Second)
		})
	}
}

// The two voters are b and c. b backs c's recovery, and is cut off before it hears the outcome. The fork goes
// on with a. Then c loses its disk, and meets b, while a is out of reach.
func TestABackerThatMissedTheForkRevivesNothing(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	a.kill()
	w.run(demoteAfter + 2*time.Second)
	w.cut[[2]string{"b", "c"}], w.cut[[2]string{"c", "b"}] = true, true
	b.restartWith(b.disk)
	c.restartWith(c.disk)
	a.start()
	w.run(20 * time.Second) // a's log is now as good as b's, but it has no vote
	b.process.group(0).knownCommit = falseCommit
	w.run(time.Second)
	clear(w.cut)
	c.recoverCuttingOff(b)
	require.Equal(t, []string{"a", "c"}, slices.Sorted(slices.Values(c.process.group(0).log.configuration().voters)))
	acked := w.books[0].acked
	w.until("the fork takes writes", 10*time.Second, func() bool { return w.books[0].acked > acked+10 })
	clear(w.cut)
	w.isolate("a", true, true)
	b.restartWith(b.disk)
	c.restartWith(emptyDisk())
	w.run(10 * time.Second)
	require.Equal(t, "waiting to compare logs with a", b.status(0).Problem)
	clear(w.cut)
	w.requireHealthy(30 * time.Second)
}

// The old history goes on without b, so only a can tell that the fork is void.
func TestAForkThatNobodyHeardOfWaitsForEveryHolder(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	a.kill()
	b.reboot()
	w.run(3 * time.Second)
	c.recoverUnheard()
	forked := c.disk
	b.disk.log.Full = true
	c.restartWith(emptyDisk())
	a.start()
	w.untilBack(10*time.Second, a, c)
	w.isolate("a", true, true)
	c.restartWith(forked)
	b.disk.log.Full = false
	w.run(10 * time.Second)
	clear(w.cut)
	w.requireHealthy(20 * time.Second)
}

// foundedDisk makes a disk as `fanout init` would.
func (w *world) foundedDisk(name string) disk {
	d := emptyDisk()
	w.inits++
	require.NoError(w, found(d.log, name, w.shards, w.inits))
	for shard, stores := range w.shards {
		if slices.Contains(stores, name) {
			d.machines[shard] = simState{index: FoundingIndex, hash: 42}
		}
	}
	return d
}

// foundAgain starts the stores on such disks, under a topology that only they have. If they are three, it lists no others.
func (w *world) foundAgain(shard0 ...string) {
	w.shards = [][]string{shard0, w.shards[1], w.shards[2]}
	if !slices.ContainsFunc(shard0, func(name string) bool { return w.store(name).process.group(0) != nil }) {
		w.removed = []string{"a", "b", "c"}
		defer func() { w.removed = nil }()
	}
	for _, name := range shard0 {
		if s := w.store(name); s.process.group(0) == nil {
			s.readTopology()
			s.restartWith(w.foundedDisk(name))
		}
	}
}

// c lags. a and b come up without their volumes, and one or both get `fanout init`.
func TestAStoreThatIsFoundedAgainCountsAsALostDisk(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]struct{ both, recovers bool }{
		"beside an empty one": {}, "two": {both: true}, "two, and the volumes are gone": {both: true, recovers: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b, c := busyWorld(t, 1)
			if !how.recovers {
				c.kill()
				w.run(5 * time.Second)
			}
			a.kill()
			b.kill()
			ownA, ownB, scratch := a.disk, b.disk, emptyDisk()
			if how.both {
				scratch = w.foundedDisk("b")
			}
			a.restartWith(w.foundedDisk("a"))
			b.restartWith(scratch)
			c.restartWith(c.disk)
			w.run(10 * time.Second)
			require.Contains(t, c.status(0).Problem, "two disks of shard 0 are gone")
			if how.recovers {
				c.recoverAll()
				c.requireRecovered()
			} else {
				a.restartWith(ownA)
				b.restartWith(ownB)
			}
			w.requireHealthy(time.Minute)
		})
	}
}

func TestAShardThatIsFoundedTwiceStopsAndLosesNothing(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1, "d", "e", "f")
	w.run(5 * time.Second)
	w.foundAgain("d", "e", "f")
	for _, name := range w.shards[0] {
		w.store(name).process.stuckAt = 1 // the books can follow only one history
	}
	w.run(5 * time.Second)
	w.moveShard0("d", "e", "f")
	w.run(2 * time.Second)
	acked := w.books[0].acked
	w.run(30 * time.Second)
	require.Equal(t, acked, w.books[0].acked)
	for _, s := range w.stores {
		require.False(t, s.status(0).Serving)
		require.Contains(t, s.process.group(0).whyNotServing(), "has a second history")
	}
	require.True(t, a.status(1).Serving)
	for _, name := range w.shards[0] {
		w.store(name).restartWith(emptyDisk())
	}
	w.requireHealthy(time.Minute)
}

// Once emptied, the stores with the second history have no part in the shard, and so nothing to report.
func TestAShardGoesOnOnceItsRivalsAreEmptied(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1, "d", "e", "f")
	w.foundAgain("d", "e", "f")
	rivals := w.shards[0]
	for _, name := range rivals {
		w.store(name).process.stuckAt = 1 // the books can follow only one history
	}
	w.run(5 * time.Second)
	w.moveShard0("a", "b", "c")
	w.run(5 * time.Second)
	require.Contains(t, a.status(0).Problem, "has a second history")
	for _, name := range rivals {
		w.store(name).kill()
	}
	w.run(5 * time.Second)
	for _, name := range rivals {
		w.store(name).restartWith(emptyDisk())
	}
	w.requireHealthy(time.Minute)
}

func TestOneStoreThatIsFoundedAgainDoesNotStopItsShard(t *testing.T) {
	t.Parallel()
	w, _, b, _ := busyWorld(t, 1, "d")
	w.foundAgain("d", "b", "c")
	w.moveShard0("d", "b", "c")
	w.run(10 * time.Second)
	w.untilWritesSucceed()
	require.True(t, b.status(0).Serving)
	w.requireHealthy(time.Minute) // d never had a leader of its own, so it is only an old disk
}

// c restarts with a log that ends at its fork, and so waits for a, which is dead. b has copied that log.
func TestASecondRecoveryEndsTheWaitAfterAnUnheardFork(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	a.kill()
	b.reboot()
	w.run(3 * time.Second)
	c.recoverUnheard()
	c.start()
	w.run(5 * time.Second)
	require.Contains(t, c.status(0).Problem, "waiting to compare logs with a")
	w.listAllBut("a")
	c.recoverAll()
	w.untilBack(10*time.Second, b, c)
	w.listAllBut()
	a.start()
	w.requireHealthy(20 * time.Second)
}

// The second fork hides that the first is void. There is no load, so that the peers' logs still reach back to it.
func TestAnUnheardForkIsDroppedAfterALaterOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	a, b, c := w.store("a"), w.store("b"), w.store("c")
	serving := func(s *store) func() bool { return func() bool { return s.status(0).Serving } }
	w.until("the cluster is healthy", time.Second, w.healthy)
	a.kill()
	b.reboot()
	w.run(3 * time.Second)
	c.recoverUnheard()
	forked := c.disk
	c.restartWith(emptyDisk())
	a.start()
	w.until("the old history goes on", 10*time.Second, w.healthy)
	c.kill()
	w.listAllBut("c")
	b.reboot()
	w.run(3 * time.Second)
	a.recoverAll()
	w.until("b has the second fork", 5*time.Second, serving(b))
	w.listAllBut()
	c.restartWith(forked)
	w.until("c has it too", 5*time.Second, serving(c))
	w.load()
	w.requireHealthy(20 * time.Second)
}

// b would still answer a, and the two could revive the old history.
func TestRecoverIsRefusedUntilThePartnerHasTheSameTopology(t *testing.T) {
	w, _, b, c := withOneOfTwoVotersDead(t)
	c.strikeOff("a")
	w.run(3 * time.Second)
	c.recoverAll()
	c.requireRefused("lists other stores on b")
	b.strikeOff("a")
	c.recoverAll()
	w.untilBack(10*time.Second, b, c)
}

// The disks in reach could be from before the shard moved to d.
func TestRecoverWaitsForAStoreThatSeemsToHaveNoPart(t *testing.T) {
	t.Parallel()
	for name, involve := range map[string]func(*world){
		"the topology has never given it a shard": func(*world) {},
		"the topology is edited by hand":          func(w *world) { w.byHand = true },
		"a topology that no store in reach has read gave it the shards": func(w *world) {
			shards := w.shards
			w.shards = slices.Repeat([][]string{{"d", "b", "c"}}, 3)
			w.latest()
			w.shards = shards
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b, c := busyWorld(t, 1, "d")
			involve(w)
			d := w.store("d")
			a.kill()
			d.kill()
			w.listAllBut("a")
			b.reboot()
			w.run(3 * time.Second)
			c.recoverAll()
			c.requireRefused("no answer from d")
			require.Zero(t, bandOf(b.process.group(0).log.term), "b gave no pledge")
			d.start()
			c.recoverAll()
			c.requireRecovered()
		})
	}
}
