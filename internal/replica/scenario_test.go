package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
)

// These are the faults that we know to ask for. They run in the simulated
// world, so their times do not depend on the machine. Shard 0 is led by a.

func busyWorld(t *testing.T, seed uint64, spares ...string) (w *world, a, b, c *store) {
	w = newWorld(t, seed, spares...)
	w.load()
	w.requireHealthy(time.Second)
	return w, w.store("a"), w.store("b"), w.store("c")
}

func (s *store) status(shard int) Status { return s.process.group(shard).Status() }

func (s *store) restartWith(d disk) {
	s.kill()
	s.disk = d
	s.start()
}

// moveShard0 edits the topology, and every store reads it at once.
func (w *world) moveShard0(to ...string) {
	w.shards = [][]string{to, w.shards[1], w.shards[2]}
	for _, s := range w.stores {
		s.readTopology()
	}
}

// untilProposed stops as soon as the leader of shard 0 has such a configuration in its log, and before it is committed.
func (w *world) untilProposed(leader *store, is func(configuration) bool) {
	w.Helper()
	for start := w.time; !is(leader.process.group(0).log.proposedConfiguration()); w.run(10 * time.Microsecond) {
		w.check(w.time-start < time.Minute, "the configuration is never proposed")
	}
}

func (w *world) requireNoWritesFor(d time.Duration) {
	w.Helper()
	before := w.acked()
	w.run(d)
	require.Equal(w, before, w.acked())
}

func TestShardsOnTheSameStoresShareALeader(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1)
	for shard := range w.shards {
		require.True(t, a.status(shard).Leader)
	}
}

func TestAnIdleShardKeepsItsSafeTimeAndItsLeader(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.requireHealthy(time.Second)
	g := w.store("b").process.group(0)
	term, sent := g.log.term, w.sent
	for range 600 {
		w.run(tick)
		require.Less(t, g.core.host.now()-g.Status().SafeTime, (beat + tick).Milliseconds())
	}
	require.Equal(t, term, g.log.term)
	t.Logf("%.1f envelopes a second from each store", float64(w.sent-sent)/60/3)
}

func TestWritesResumeWithoutTheLeader(t *testing.T) {
	t.Parallel()
	for _, fault := range []struct {
		name   string
		limit  time.Duration
		inject func(*store)
	}{
		{"killed", 2 * time.Second, (*store).kill},
		{"paused", 2 * time.Second, func(s *store) { s.process.busyUntil = time.Hour }},
		{"cut off", 2 * time.Second, func(s *store) { s.isolate(s.name, true, true) }},
		{"mute", 2 * time.Second, func(s *store) { s.isolate(s.name, false, true) }},
		{"deaf", 3 * time.Second, func(s *store) { s.isolate(s.name, true, false) }},
		{"trickling", 4 * time.Second, func(s *store) { s.tricklesFrom = s.time }},
		{"hidden from clients", 3 * time.Second, func(s *store) { s.process.reached.Store(true) }},
		{"disk full", time.Second, func(s *store) { s.disk.log.Full = true }},
		{"stopping", tick, func(s *store) { s.process.do(s.process.leave) }},
	} {
		t.Run(fault.name, func(t *testing.T) {
			var worst time.Duration
			for seed := range uint64(20) {
				w, a, b, c := busyWorld(t, seed)
				w.run(w.upTo(2 * time.Second))
				fault.inject(a)
				worst = max(worst, w.until("another store leads", fault.limit, func() bool { return b.status(0).Leader || c.status(0).Leader }))
				w.untilWritesSucceed()
			}
			t.Logf("worst of 20 seeds: %s", worst)
		})
	}
}

func TestAPauseIsNotTakenForOverload(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	for _, follower := range []*store{b, c} {
		follower.process.busyUntil = w.time + 2*time.Second
		w.run(3 * time.Second)
	}
	a.process.busyUntil = time.Hour
	w.until("another store leads", 2*time.Second, func() bool { return b.status(0).Leader || c.status(0).Leader })
}

// Every store stalls again and again, for up to 2 s, as on a machine with far
// more work than cores.
func TestStarvedStoresKeepTheirLeader(t *testing.T) {
	t.Parallel()
	var elections uint64
	for seed := range uint64(5) {
		w, a, _, _ := busyWorld(t, seed)
		for _, s := range w.stores {
			var stall func()
			stall = func() {
				d := w.upTo(2 * time.Second)
				s.process.busyUntil = w.time + d
				w.after(d+w.upTo(3*time.Second), stall)
			}
			stall()
		}
		w.run(10 * time.Second)
		term := a.process.group(0).log.term
		w.run(2 * time.Minute)
		elections += a.process.group(0).log.term - term
	}
	require.Zero(t, elections)
}

// On one busy CPU a store's ticks can be on time while its messages queue behind scans.
func TestBusyStoresKeepTheirLeader(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{false, true} {
		w, a, _, c := busyWorld(t, 1)
		if paused {
			c.process.busyUntil = time.Hour
		}
		for _, s := range w.stores {
			var scan func()
			scan = func() {
				s.process.sendsAt = w.time + w.upTo(800*time.Millisecond)
				w.after(800*time.Millisecond+w.upTo(time.Second), scan)
			}
			scan()
		}
		term := a.process.group(0).log.term
		w.run(2 * time.Minute)
		require.Equal(t, term, a.process.group(0).log.term)
	}
}

func TestAnOldDiskAndALaggingReplicaWait(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	old := b.disk.clone()
	w.isolate("c", true, true)
	w.run(5 * time.Second) // only a and b have these writes
	a.kill()
	b.restartWith(old)
	w.run(tick)
	w.isolate("c", false, false)
	w.requireNoWritesFor(20 * time.Second)
	require.Equal(t, "waiting to compare logs with a", b.status(0).Problem)
	require.True(t, c.status(0).Serving, "c still vouches for the past")
	a.start()
	w.requireHealthy(10 * time.Second)
}

func TestADeposedLeaderCannotUseAnOldDisk(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	old := b.disk.clone()
	a.process.busyUntil = w.time + 5*time.Second
	w.isolate("a", true, true)
	w.run(5*time.Second - tick) // b and c elect another and go on
	c.kill()
	b.restartWith(old)
	w.isolate("a", false, false) // a wakes, and thinks that it still leads
	w.run(tick / 2)
	w.requireNoWritesFor(10 * time.Second)
	c.start()
	w.requireHealthy(10 * time.Second)
}

func TestAMoveLeavesNoOldGroupToRevive(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1, "d")
	old := b.disk.clone()
	c.kill()
	w.moveShard0("d", "b", "c")
	w.until("a lets go", 20*time.Second, func() bool { return a.process.group(0) == nil })
	w.run(time.Second)
	w.isolate("d", true, true)
	b.restartWith(old) // b and c both still think that the group is a, b and c
	c.start()
	w.run(10 * time.Second)
	require.Equal(t, "waiting to compare logs with d", c.status(0).Problem)
	w.isolate("d", false, false)
	w.requireHealthy(20 * time.Second)
}

// dropC moves shard 0 from c to f, which is in its zone.
func dropC(t *testing.T, cutOff bool) (w *world, a, c *store) {
	w, a, _, c = busyWorld(t, 1, "d", "e", "f")
	w.isolate("c", cutOff, cutOff)
	w.shards = [][]string{{"a", "b", "f"}, w.shards[1], w.shards[2]}
	for _, s := range w.stores {
		if s != c || !cutOff {
			s.readTopology()
		}
	}
	w.until("c is dropped", 20*time.Second, func() bool { return !a.process.group(0).log.configuration().holds("c") })
	return w, a, c
}

func TestADroppedVoterInReachSoonLetsBackfillsResume(t *testing.T) {
	w, _, c := dropC(t, false)
	start := w.time
	w.until("c stops serving", time.Second, func() bool { return c.process.group(0) == nil || !c.status(0).Serving })
	stopped := w.time
	w.untilBackfillsResume(0)
	require.Less(t, w.time-start, 3*time.Second)
	require.GreaterOrEqual(t, w.time-stopped, Lease-tick, "a query node may still trust its last report")
}

func TestADroppedVoterThatIsCutOffHoldsUpBackfills(t *testing.T) {
	w, a, c := dropC(t, true)
	w.run(2 * time.Minute)
	require.True(t, c.status(0).Serving, "c still vouches for the past")
	require.Equal(t, "c", a.status(0).Removing)
	w.isolate("c", false, false)
	c.readTopology()
	w.untilBackfillsResume(0)
}

func TestADroppedVoterIsRememberedThroughRestarts(t *testing.T) {
	w, _, _ := dropC(t, true)
	for range 2 { // before the log is cut, and after
		w.run(time.Second)
		for _, name := range w.shards[0] {
			s := w.store(name)
			s.restartWith(s.disk)
		}
		w.run(10 * time.Second)
		for _, name := range w.shards[0] {
			require.True(t, w.store(name).status(0).Serving)
			require.Equal(t, "c", w.store(name).status(0).Removing)
		}
		w.run(time.Minute)
	}
}

func TestADroppedVoterMayComeBackEmpty(t *testing.T) {
	w, _, c := dropC(t, true)
	c.kill()
	c.readTopology()
	c.restartWith(emptyDisk())
	w.isolate("c", false, false)
	w.requireHealthy(10 * time.Second)
}

func TestADroppedVoterThatIsDeadIsForgottenOnceItIsRemoved(t *testing.T) {
	w, a, c := dropC(t, true)
	c.kill()
	w.run(time.Minute)
	require.Equal(t, "c", a.status(0).Removing)
	w.removed = []string{"c"}
	for _, s := range w.stores {
		s.readTopology()
	}
	w.untilBackfillsResume(0)
}

func TestATopologyFromBeforeAStoreWasAddedDoesNotRemoveIt(t *testing.T) {
	t.Parallel()
	w, a, _, c := busyWorld(t, 1, "d", "e", "f")
	old := &topology.Topology{Shards: w.shards, Nodes: w.latest().Nodes[:3]}
	w.moveShard0("a", "b", "f")
	w.requireHealthy(20 * time.Second)
	w.isolate("f", true, true)
	w.moveShard0("a", "b", "c")
	a.process.do(func() { a.process.replace(old) })
	w.run(time.Minute)
	require.True(t, a.status(0).Leader && c.status(0).Serving)
	require.Equal(t, "f", a.status(0).Removing)
}

func TestALearnerIsNotPromotedWithoutEarlierBackfills(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, "d", "e", "f") // idle, so that snapshots are old
	w.requireHealthy(time.Second)
	a, f := w.store("a"), w.store("f")
	w.shards = [][]string{{"a", "b", "f"}, w.shards[1], w.shards[2]}
	f.readTopology() // so that it learns now how far it must get
	w.run(10 * time.Second)
	f.process.stuckAt = w.books[0].filled
	for _, s := range w.stores {
		s.readTopology()
	}
	w.run(10 * time.Second)
	require.Equal(t, "f", a.process.group(0).log.configuration().incoming)
	f.process.stuckAt = 0
	w.requireHealthy(20 * time.Second)
}

func TestBackfillsGoOnBesideANewcomerWhichThenDoesNotServeWithoutThem(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1, "d", "e", "f")
	f := w.store("f")
	w.moveShard0("a", "b", "f")
	leader := a.process.group(0).log
	for leader.configuration().incoming != "f" {
		w.run(10 * time.Microsecond)
		w.check(w.time < 20*time.Second, "f is never added")
	}
	f.process.stuckAt = leader.last().index + 1
	w.write(0)
	w.until("f hears that it is a holder", 5*time.Second, func() bool { return f.process.group(0).newestConfiguration().holds("f") })
	require.GreaterOrEqual(t, w.books[0].filled, f.process.stuckAt, "a backfill has not waited for f")
	require.False(t, f.status(0).Serving)
	f.process.stuckAt = 0
	w.requireHealthy(20 * time.Second)
}

func TestOneOfFourVotersAsksAllOthers(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1, "d", "e", "f")
	w.moveShard0("a", "b", "f")
	leader := a.process.group(0).log
	for len(leader.configuration().voters) != 3 || !leader.configuration().votes("f") {
		w.run(10 * time.Microsecond)
		if leader.configurationAt(leader.last().index).isRemoving("c") {
			for _, link := range [][2]string{{"a", "b"}, {"a", "c"}, {"f", "c"}} {
				w.cut[link] = true // b and c get the entry that drops c, and no word of its commit
			}
		}
		w.check(w.time < 20*time.Second, "c is never dropped")
	}
	w.run(500 * time.Millisecond) // only a and f have these writes
	require.Len(t, slices.Concat(b.process.group(0).log.configuration().voters, c.process.group(0).log.configuration().voters), 8)
	a.kill()
	f := w.store("f")
	f.restartWith(emptyDisk())
	clear(w.cut)
	w.run(10 * time.Second)
	require.Equal(t, "waiting to compare logs with a", f.status(0).Problem)
	a.start()
	w.requireHealthy(20 * time.Second)
}

func TestALearnerWithTheBestLogDoesNotHoldUpAnElection(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1, "d", "e", "f")
	w.moveShard0("a", "b", "f")
	w.untilProposed(a, func(r configuration) bool { return r.votes("f") })
	a.process.group(0).wanted = []string{"a", "b", "c", "f"} // so that it drops nobody yet
	w.until("f is promoted", time.Second, func() bool { return len(b.process.group(0).log.configuration().voters) == 4 })
	w.run(3 * tick) // for that commit to be saved
	old := a.disk.clone()
	b.disk.log.Full, c.disk.log.Full = true, true
	w.run(3 * time.Second) // a and f get an end that the others lack

	g := w.store("f").process.group(0)
	g.stopRaft()
	g.log.commit = g.log.configuration().index - 1 // as if word of that commit had been lost
	require.Equal(t, "f", g.log.configuration().incoming)
	a.disk = old
	for _, s := range []*store{a, b, c} {
		s.disk.log.Full = false
		s.restartWith(s.disk)
		w.until(s.name+" joins", time.Second, func() bool { return s.process.group(0).phase == joined })
		require.Equal(t, g.log.last(), s.process.group(0).rejoinAt)
	}
	w.requireHealthy(20 * time.Second)
}

func TestARetiredStoreMayStopAsSoonAsItHoldsNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w, a, b, c := busyWorld(t, seed+1, "d")
		w.moveShard0("a", "b", "d")
		w.until("c holds nothing", 20*time.Second, func() bool { return c.process.group(0) == nil })
		c.kill()
		w.until("c is forgotten", 3*time.Second, func() bool { return a.status(0).Removing+b.status(0).Removing == "" })
	}
}

// The topology has moved the shard away from c, but the group has not, so c's erased log is no tombstone.
func TestAStoreThatLosesItsLogBeforeAMoveStaysInTheGroup(t *testing.T) {
	t.Parallel()
	w, _, b, c := busyWorld(t, 1, "d", "e", "f")
	b.kill()
	w.run(30 * time.Second) // so that the shard cannot do without c
	w.store("f").kill()
	w.moveShard0("a", "b", "f")
	w.isolate("c", true, true)
	c.process.do(c.process.group(0).forget)
	w.run(tick)
	c.restartWith(c.disk)
	w.isolate("c", false, false)
	b.start()
	w.store("f").start()
	w.requireHealthy(20 * time.Second)
}

// An empty disk knows only where the topology wants the shard, and not who has been voting.
func TestAnEmptyDiskDoesNotTakeTheWordOfNewStores(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1, "d", "e")
	w.slowCopy = map[int]time.Duration{0: 4 * time.Second} // so that none arrives while a and b are down
	w.moveShard0("d", "e", "c")
	waiting := func(name string) bool {
		g := w.store(name).process.group(0)
		return g != nil && g.phase != polling && g.log.configuration().index == 0
	}
	w.until("the new stores wait for snapshots", 5*time.Second, func() bool { return waiting("d") && waiting("e") })
	a.kill()
	b.kill()
	c.restartWith(emptyDisk())
	w.run(3 * time.Second)
	require.True(t, waiting("d") && waiting("e"))
	require.False(t, c.process.group(0).phase != polling)
	a.start()
	b.start()
	w.requireHealthy(40 * time.Second)
}

// The commit index is saved lazily, so a restarted machine can be ahead of it.
func TestTheOnlyCurrentReplicaGivesSnapshotsBeforeItCanCommit(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	c.kill()
	g := a.process.group(0)
	w.until("the log leaves c behind", time.Minute, func() bool { return g.log.base.index > 100 })
	w.until("the machine is ahead of the saved commit index", time.Minute, func() bool {
		require.NoError(t, g.machine.Checkpoint())
		_, logs, err := openLogs(a.disk.log.Clone(), simLogBytes)
		return err == nil && logs[0].commit < g.machine.Durable()
	})
	a.restartWith(a.disk)
	require.Greater(t, a.process.group(0).applied, a.process.group(0).log.commit)
	b.restartWith(emptyDisk())
	c.start()
	w.requireHealthy(15 * time.Second)
}

func TestTheLogIsKeptOnlyForThoseWhoNeedIt(t *testing.T) {
	t.Parallel()
	w, a, _, c := busyWorld(t, 1)
	checkpoint := func() {
		for _, g := range a.process.held() {
			require.NoError(t, g.machine.Checkpoint())
		}
		w.run(time.Second)
	}
	file := a.process.file
	w.until("the log is long", time.Minute, func() bool { return file.Segments() == keptSegments })
	oldest := file.Oldest()
	checkpoint()
	require.GreaterOrEqual(t, file.Oldest(), oldest+keptSegments-1)

	c.kill()
	for range 20 {
		checkpoint()
	}
	require.GreaterOrEqual(t, file.Segments(), keptSegments, "c may be back soon")
	require.LessOrEqual(t, file.Segments(), keptSegments+1, "or never")
}

func TestFullDisksRefuseWritesAndRecover(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1)
	for _, s := range w.stores {
		s.disk.log.Full = true
	}
	w.run(time.Second)
	w.requireNoWritesFor(10 * time.Second)
	require.True(t, a.status(0).Serving)
	require.Contains(t, a.status(0).Problem, "no space left")
	for _, s := range w.stores {
		s.disk.log.Full = false
	}
	require.Less(t, w.untilWritesSucceed(), 2*time.Second)
	w.requireHealthy(15 * time.Second)
}

func TestRecoveryFromOneDisk(t *testing.T) {
	t.Parallel()
	for name, keepsLog := range map[string]bool{"with its log": true, "with only its samples": false} {
		t.Run(name, func(t *testing.T) {
			w, a, b, c := busyWorld(t, 1)
			w.run(10 * time.Second)
			c.excuses = []int{0} // too early, so it must not count later
			w.run(time.Second)
			a.restartWith(emptyDisk())
			b.restartWith(emptyDisk())
			if !keepsLog {
				c.restartWith(disk{&waltest.Disk{}, c.disk.machines, c.disk.archive})
			}
			w.run(tick)
			w.requireNoWritesFor(10 * time.Second)
			for _, s := range w.stores {
				require.Contains(t, s.status(0).Problem, "fanout recover --shard 0")
			}
			for shard, book := range w.books {
				g := c.process.group(shard)
				kept := max(g.log.last().index, g.applied)
				require.Greater(t, kept, uint64(FoundingIndex))
				book.forgetAfter(kept)
				c.excuses = append(c.excuses, shard)
			}
			for _, s := range w.stores {
				clear(s.process.owes)
			}
			w.requireHealthy(15 * time.Second)
		})
	}
}

func TestOneDamagedLogIsNotTakenForTwo(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	b.disk.log.Full, c.disk.log.Full = true, true
	w.run(5 * time.Second) // a's log gets an end that no other has
	b.restartWith(b.disk)
	w.run(tick)
	floor := b.process.group(0).rejoinAt

	a.kill()
	names, err := a.disk.log.List()
	require.NoError(t, err)
	segment := a.disk.log.Bytes(names[len(names)-2])
	segment[len(segment)-1] ^= 1
	a.start()
	left := a.process.group(0).log
	require.True(t, left.lost && left.last().before(floor) && b.process.group(0).log.last().before(left.last()))
	w.run(tick)
	b.disk.log.Full, c.disk.log.Full = false, false
	w.requireHealthy(15 * time.Second)
}

// The first disk to go back is told what was committed, and remembers it when the second does.
func TestTwoDisksThatGoBackInTurnAreNoticed(t *testing.T) {
	t.Parallel()
	for name, keepsSamples := range map[string]bool{"whole": false, "one of them only its log": true} {
		t.Run(name, func(t *testing.T) {
			w, a, b, c := busyWorld(t, 1)
			oldA, oldB := a.disk.clone(), b.disk.clone()
			c.disk.log.Full = true
			w.run(time.Second) // only a and b have these writes
			oldB.log.Full = true
			b.restartWith(oldB)
			w.run(tick)
			if keepsSamples {
				require.NoError(t, a.process.group(0).machine.Checkpoint())
				oldA.machines[0] = a.disk.machines[0]
			}
			a.restartWith(oldA)
			b.disk.log.Full, c.disk.log.Full = false, false
			w.requireNoWritesFor(10 * time.Second)
			require.Contains(t, a.status(0).Problem, "fanout recover --shard 0")

			c.restartWith(c.disk) // ends the strong reads that wait for what is about to be written off
			w.run(tick)
			for shard, book := range w.books {
				book.forgetAfter(b.process.group(shard).survey().poll().best.index)
				b.excuses = append(b.excuses, shard)
			}
			for _, s := range w.stores {
				clear(s.process.owes)
			}
			w.requireHealthy(15 * time.Second)
		})
	}
}

func TestLeadersAreSpreadOverTheZones(t *testing.T) {
	layout, err := topology.New(18, 1)
	require.NoError(t, err)
	led := map[string]int{}
	for _, order := range preferredLeadersOf(layout.Shards) {
		leader, _ := layout.Node(order[0])
		led[leader.Zone]++
	}
	require.Equal(t, map[string]int{"a": 6, "b": 6, "c": 6}, led)
}
