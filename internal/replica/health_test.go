package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/test/known"
)

func (w *world) cutBetween(a, b *store) {
	w.cut[[2]string{a.name, b.name}], w.cut[[2]string{b.name, a.name}] = true, true
}

func TestALeaderThatLosesOneLinkDoesNotTakeItsShardAlong(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, a, b, c := busyWorld(t, seed)
		w.cutBetween(a, c)
		if seed%2 == 1 { // The lead cannot pass, and c must keep its vote all the same.
			b.process.reachedAt = 1
		}
		w.run(35 * time.Second)
		require.Equal(t, 3, b.status(0).Voters)
		require.Equal(t, seed%2 == 0, b.status(0).Leader)
		a.kill()
		require.Less(t, w.untilWritesSucceed(), 5*time.Second)
	}
}

// Only a leader that query nodes reach learns that all shards take writes, and so moves the seal.
func TestAHiddenLeaderHandsOverToAStoreThatHasRecovered(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	b.syncsIn(900 * time.Millisecond)
	w.run(4 * time.Second)
	b.syncsIn(time.Millisecond)
	w.run(steadyFor)
	w.cutBetween(a, c)
	a.process.reached.Store(true)
	w.until("b leads", 4*time.Second, func() bool { return b.status(0).Leader })
	require.False(t, b.process.group(0).fitToLead())
	w.run(20 * time.Second) // in which c may lead, until it has noticed the cut
	term := b.process.group(0).log.term
	w.run(15 * time.Second)
	require.Equal(t, term, b.process.group(0).log.term)
	require.True(t, b.status(0).Leader)
}

func TestARestartBesideAVerySlowDiskKeepsTheLeader(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w := worldWithLongLogs(t, seed)
		a, b, c := w.stores[0], w.stores[1], w.stores[2]
		c.syncsIn(2 * time.Second)
		w.run(3 * time.Second)
		term := a.process.group(0).log.term
		w.cutBetween(b, c) // so that b cannot rejoin
		b.reboot()
		require.Less(t, w.longestStall(40*time.Second), 10*time.Second)
		require.Equal(t, term, a.process.group(0).log.term)
	}
}

// The slow follower would take several syncs to confirm the lead.
func TestWritesDoNotWaitForASlowDiskOnceTheOtherFollowerIsBack(t *testing.T) {
	t.Parallel()
	w, _, b, c := busyWorld(t, 1)
	c.syncsIn(2 * time.Second)
	w.run(4 * time.Second)
	b.restartWith(b.disk)
	require.Less(t, w.longestStall(15*time.Second), 8*time.Second)
}

// b draws a new incarnation when it deletes shard 1, and c is not there to confirm any lead.
func TestAMoveBesideADeadStoreKeepsTheLeadersOfOtherShards(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1, "d")
	term := a.process.group(0).log.term
	c.kill()
	w.shards = [][]string{w.shards[0], {"a", "d", "c"}, w.shards[2]}
	for _, s := range w.stores {
		s.readTopology()
	}
	w.until("b deletes shard 1", 20*time.Second, func() bool { return b.process.group(1) == nil })
	require.Equal(t, 3, a.status(0).Voters)
	require.Less(t, w.untilWritesSucceed(), 3*tick)
	w.run(3 * time.Second)
	require.Equal(t, term, a.process.group(0).log.term)
}

func TestACutBetweenFollowersIsARisk(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	w.cutBetween(b, c)
	w.run(2 * time.Second)
	require.Contains(t, b.status(0).Risk, "its link to c is down")
	require.Empty(t, b.status(0).Problem)
	require.Empty(t, a.status(0).Risk)
	clear(w.cut)
	w.run(time.Second)
	require.Empty(t, b.status(0).Risk)
}

func TestAStoreWhoseLoopHangsDoesNotSayThatItLeads(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1)
	a.process.busyUntil = w.time + time.Minute
	w.run(stuckAfter + tick)
	s := a.status(0)
	require.False(t, s.Leader)
	require.Empty(t, s.LeaderName)
	require.NotEmpty(t, s.Problem)
}

func TestALeaderThatLimpsGivesWayForGood(t *testing.T) {
	t.Parallel()
	for name, limp := range map[string]func(*world, *store){
		"it stutters": func(w *world, s *store) {
			var pause func()
			pause = func() {
				s.process.busyUntil = w.time + 1100*time.Millisecond
				w.after(1100*time.Millisecond+tick, pause)
			}
			pause()
		},
		"its syncs turn slow": func(_ *world, s *store) { s.syncsIn(900 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(3) {
				w, a, b, c := busyWorld(t, seed)
				limp(w, a)
				w.until("another leads", 4*time.Second, func() bool { return b.status(0).Leader || c.status(0).Leader })
				term := b.process.group(0).log.term
				w.run(time.Minute)
				require.Equal(t, term, b.process.group(0).log.term)
			}
		})
	}
}

// With such disks an election can take a minute.
func TestStoresWhoseDisksTurnSlowTogetherKeepTheirLeader(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w, a, _, _ := busyWorld(t, seed)
		term := a.process.group(0).log.term
		for _, s := range w.stores {
			s.syncsIn(900 * time.Millisecond)
		}
		w.run(15 * time.Second)
		require.True(t, a.process.group(0).leads(), seed)
		require.Equal(t, term, a.process.group(0).log.term, seed)
	}
}

// Only the store that limps can be elected, since the other lacks the end of its log.
func TestALeaderThatLimpsFirstHandsOnItsLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, a, b, c := busyWorld(t, seed)
		c.kill()
		w.cut[[2]string{a.name, b.name}] = true
		w.run(3 * tick)
		a.syncsIn(900 * time.Millisecond)
		w.run(3 * time.Second)
		clear(w.cut)
		w.until("the other leads", 30*time.Second, func() bool { return b.status(0).Leader })
	}
}

func TestAStoreRestartsCleanlyBesideADeadOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		stopping := seed % 2 // the leader, or a follower
		w, _, _, c := busyWorld(t, seed)
		c.kill()
		w.run(5 * time.Second)
		s := w.stores[stopping]
		s.process.leave()
		w.until("it may stop", 2*silence, func() bool { return !slices.ContainsFunc(s.process.held(), (*Group).handingOver) })
		s.restartWith(s.disk)
		require.Less(t, w.untilWritesSucceed(), 5*time.Second)
	}
}

func TestAShortCutDuringACleanStopDoesNotStopWrites(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	w.isolate("c", true, true)
	w.run(4 * time.Second)
	a.process.leave()
	w.until("it may stop", 2*silence, func() bool { return !slices.ContainsFunc(a.process.held(), (*Group).handingOver) })
	a.kill()
	w.isolate("c", false, false)
	w.untilBack(10*time.Second, b, c)
}

// In each story the survivors cannot tell that no write was committed without them.
func TestKnownTwoFaultsCloseTogetherStopWrites(t *testing.T) {
	t.Parallel()
	for id, story := range map[string]func(w *world, a, b, c *store){
		"A5": func(_ *world, a, b, c *store) {
			c.kill()
			a.reboot()
			b.reboot()
		},
		"A6": func(w *world, a, _, c *store) {
			c.kill()
			w.run(35 * time.Second)
			a.kill()
			c.start()
		},
	} {
		t.Run(id, func(t *testing.T) {
			w, a, b, c := busyWorld(t, 1)
			story(w, a, b, c)
			w.run(time.Second)
			before := w.acked()
			w.run(time.Minute)
			known.Bug(t, id, func(t known.T) { require.NotEqual(t, before, w.acked()) })
		})
	}
}

// Sealed history could be read from a replica that serves. These cannot tell that the third has no later retention.
func TestKnownSealedReadsOutliveAPowerCut(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	w.run(5 * time.Second)
	for _, s := range []*store{a, b, c} {
		s.powerCut()
	}
	a.start()
	b.start()
	w.run(time.Minute)
	known.Bug(t, "A5", func(t known.T) { require.True(t, a.status(0).Serving || b.status(0).Serving) })
}

// Each answer lets the leader send a probe, of up to 256 KiB.
func TestAStoreThatWakesAnswersOneHeartbeatOfMany(t *testing.T) {
	t.Parallel()
	w, _, _, c := busyWorld(t, 1)
	g, leader := c.process.group(0), c.process.peer("a")
	for range 100 {
		require.NoError(t, g.step(leader, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &leader.id, To: new(idOf("c")), Term: new(g.log.term)}, 0))
	}
	leader.outbox = nil
	g.advance(g.raft.Ready())
	require.Len(t, leader.outbox, 1)
	w.untilWritesSucceed()
}

// longestStall runs the world, and returns the longest time in which a shard acknowledged no write.
func (w *world) longestStall(d time.Duration) (longest time.Duration) {
	acked, at := w.acked(), slices.Repeat([]time.Duration{w.time}, len(w.books))
	for range d / tick {
		w.run(tick)
		for shard, n := range w.acked() {
			if longest = max(longest, w.time-at[shard]); n > acked[shard] {
				acked[shard], at[shard] = n, w.time
			}
		}
	}
	return longest
}

// worldWithLongLogs is a busyWorld whose stores do not spend most of their syncs on beginning and dropping segments.
func worldWithLongLogs(t *testing.T, seed uint64, spares ...string) *world {
	w := newWorld(t, seed, spares...)
	w.logBytes = defaultLogBytes
	for _, s := range w.stores {
		s.restartWith(s.disk)
	}
	w.load()
	w.requireHealthy(2 * time.Second)
	return w
}

func TestAVerySlowDiskBesideADeadStoreKeepsItsLeader(t *testing.T) {
	t.Parallel()
	for _, syncTime := range []time.Duration{900 * time.Millisecond, 3 * time.Second} {
		for seed := range uint64(4) {
			w := worldWithLongLogs(t, seed)
			slow, dead, sound := w.stores[seed%3], w.stores[(seed+1)%3], w.stores[(seed+2)%3]
			if seed%2 == 0 {
				dead.kill()
				w.run(time.Duration(seed) * 5 * time.Second)
			}
			slow.syncsIn(syncTime)
			if seed%2 == 1 {
				w.run(10 * time.Second)
				dead.kill()
			}
			term := sound.process.group(0).log.term
			require.Less(t, w.longestStall(30*time.Second), 5*time.Second+12*syncTime, "until there is a leader, seed %d", seed)
			require.Less(t, w.longestStall(20*time.Second), 3*syncTime, "seed %d", seed)
			require.LessOrEqual(t, sound.process.group(0).log.term, term+1, "seed %d", seed)
		}
	}
}

// TX5. The store that is rejoining has a quick disk, but no vote to give.
func TestAnElectionBesideARejoiningStoreWaitsForAVerySlowDisk(t *testing.T) {
	t.Parallel()
	for _, syncTime := range []time.Duration{900 * time.Millisecond, 3 * time.Second} {
		w := worldWithLongLogs(t, 1)
		a, b, c := w.stores[0], w.stores[1], w.stores[2]
		c.syncsIn(syncTime)
		w.run(10 * time.Second)
		require.True(t, a.status(0).Leader)
		term := b.process.group(0).log.term
		w.cutBetween(a, c) // so that a cannot rejoin
		a.reboot()
		require.Less(t, w.longestStall(45*time.Second), 5*time.Second+12*syncTime)
		require.Equal(t, term+1, b.process.group(0).log.term)
	}
}

// Query nodes may go on sending to it for as long as it says that it leads.
func TestALeaderThatIsCutOffDoesNotWaitForSlowDisks(t *testing.T) {
	t.Parallel()
	w := worldWithLongLogs(t, 1)
	a := w.store("a")
	w.store("b").syncsIn(2 * time.Second)
	w.run(10 * time.Second)
	w.isolate("a", true, true)
	w.until("it steps down", 2*silence, func() bool { return !a.status(0).Leader })
}

func TestALeaderWhoseLinksAreRejectedDoesNotWaitForSlowDisks(t *testing.T) {
	t.Parallel()
	w := worldWithLongLogs(t, 1)
	a := w.store("a")
	w.store("b").syncsIn(2 * time.Second)
	w.run(10 * time.Second)
	require.True(t, a.status(0).Leader)
	for _, other := range []string{"b", "c"} {
		w.broken[[2]string{"a", other}], w.broken[[2]string{other, "a"}] = true, true
	}
	w.until("it steps down", 3*silence, func() bool { return !a.status(0).Leader })
}

// The link is reset with the vote on it, so the wait has begun by the time that anybody knows.
func TestAVoteThatIsLostInAResetAfterOneSlowSyncIsSoonAskedForAgain(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	a.kill()
	for _, s := range []*store{b, c} {
		s.process.syncs.add(5 * time.Second)
	}
	term := b.process.group(0).log.term
	for start := w.time; min(b.process.group(0).log.term, c.process.group(0).log.term) == term; w.run(10 * time.Microsecond) {
		require.Less(t, w.time-start, 5*time.Second)
		if b.process.group(0).log.term > term {
			w.broken[[2]string{"c", "b"}] = true
		}
	}
	w.after(2*tick, func() { clear(w.broken) })
	require.Less(t, w.untilWritesSucceed(), 5*time.Second)
	require.Greater(t, b.process.group(0).log.term, term+1, "the first election must fail")
}

// The slow store syncs the old leader's last entries, its vote, the new leader's first entries and the write, one after another.
func TestKnownAnElectionThatNeedsAVerySlowDiskTakesLong(t *testing.T) {
	t.Parallel()
	w := worldWithLongLogs(t, 1)
	w.store("c").syncsIn(1500 * time.Millisecond)
	w.run(10 * time.Second)
	w.store("a").kill()
	w.keepAsking()
	stall := w.longestStall(30 * time.Second)
	require.Less(t, stall, 10*time.Second)
	known.Bug(t, "TX5", func(t known.T) { require.Less(t, stall, 5*time.Second) })
}

// Both stores that could vote count in such ticks, and the new leader needs a sync for each step of a write.
func TestKnownAnElectionBetweenTwoSlowDisksTakesLong(t *testing.T) {
	t.Parallel()
	w := worldWithLongLogs(t, 1)
	a, b, c := w.stores[0], w.stores[1], w.stores[2]
	b.syncsIn(900 * time.Millisecond)
	c.syncsIn(900 * time.Millisecond)
	w.run(10 * time.Second)
	w.cutBetween(a, c) // so that a cannot rejoin
	a.restartWith(a.disk)
	stall := w.longestStall(30 * time.Second)
	known.Bug(t, "TX5", func(t known.T) { require.Less(t, stall, 5*time.Second) })
}

// stutter lets a store run for a moment between pauses, until stop is called.
func (s *store) stutter(paused time.Duration) (stop func()) {
	var pause func()
	pause = func() {
		if paused > 0 {
			s.process.busyUntil = s.time + paused
			s.after(paused+5*time.Millisecond, pause)
		}
	}
	pause()
	return func() { paused = 0 }
}

// A write needs several turns of the loop, so short pauses add up.
func TestALeaderThatStuttersInShortPausesGivesWay(t *testing.T) {
	t.Parallel()
	for _, ms := range []time.Duration{180, 350, 590} {
		w, a, b, c := busyWorld(t, uint64(ms))
		a.stutter(ms * time.Millisecond)
		w.until("another leads", 4*time.Second, func() bool { return b.status(0).Leader || c.status(0).Leader })
		term := b.process.group(0).log.term
		w.run(25 * time.Second)
		require.Equal(t, term, b.process.group(0).log.term)
	}
}

// By the third, no store has been calm for long.
func TestLeadersThatStutterInTurnEachGiveWay(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := worldWithLongLogs(t, seed)
		leader := func() int { return slices.IndexFunc(w.stores, func(s *store) bool { return s.status(0).Leader }) }
		for range 5 {
			old := leader()
			s := w.stores[old]
			stop := func() { s.syncTime = nil }
			if seed < 2 {
				stop = s.stutter([]time.Duration{500, 1050}[seed] * time.Millisecond)
			} else { // The pauses fall into syncs, so the store also blames its disk.
				s.syncsIn(500 * time.Millisecond)
			}
			took := w.until("another leads", 4500*time.Millisecond, func() bool { return leader() >= 0 && leader() != old })
			w.run(7*time.Second - took)
			stop()
			w.run(time.Second)
		}
	}
}

// Each change of leader stops writes, and the next leader is no better.
func TestStoresThatAreSlowOnlyWhileTheyLeadStopGivingWay(t *testing.T) {
	t.Parallel()
	w := worldWithLongLogs(t, 1)
	for _, s := range w.stores {
		s.syncTime = func() time.Duration {
			if s.process.group(0).leads() {
				return 200 * time.Millisecond
			}
			return time.Millisecond
		}
	}
	require.Less(t, w.longestStall(45*time.Second), 5*time.Second)
	g := w.store("a").process.group(0)
	term := g.log.term
	w.run(45 * time.Second)
	require.Equal(t, term, g.log.term)
}

// It stutters whether it leads or not, and in some of these runs it is elected twice.
func TestAStoreThatStutteredBeforeItLedStillGivesWay(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := worldWithLongLogs(t, seed)
		a, b, c := w.stores[0], w.stores[1], w.stores[2]
		b.kill()
		a.stutter(350 * time.Millisecond)
		c.kill()
		w.run(8 * time.Second)
		c.start()
		w.run(4 * time.Second)
		b.start()
		w.run(15 * time.Second)
		require.True(t, b.status(0).Leader || c.status(0).Leader, "seed %d", seed)
	}
}

// As when a disk array that all stores share stalls, and the leader does not survive that.
func TestAFailedElectionAfterOneSlowSyncIsSoonRepeated(t *testing.T) {
	t.Parallel()
	for _, votes := range []string{"split", "lost"} {
		t.Run(votes, func(t *testing.T) {
			w, a, b, c := busyWorld(t, 1)
			a.kill()
			for _, p := range []*process{b.process, c.process} {
				p.syncs.add(5 * time.Second)
				for _, g := range p.held() {
					g.restsTill = p.ticks + 2*silenceTicks // so that both can campaign at the same moment
				}
			}
			w.run(silence + tick)
			loseSome := func() {
				if votes == "lost" {
					w.cutBetween(b, c)
					w.after(tick+tick/2, func() { clear(w.cut) })
				}
			}
			loseSome()
			w.run(2 * tick)
			term := b.process.group(0).log.term
			for _, s := range []*store{b, c} {
				g := s.process.group(0)
				s.syncTime = func() time.Duration {
					if g.raft.BasicStatus().RaftState == raft.StateCandidate {
						s.syncTime = nil
						loseSome()
					}
					return 10 * time.Millisecond
				}
				s.process.busyUntil = w.time + tick
				s.process.do(func() { require.NoError(t, errors.Join(g.raft.ForgetLeader(), g.raft.Campaign())) })
			}
			require.Less(t, w.untilWritesSucceed(), 5*time.Second)
			require.Greater(t, b.process.group(0).log.term, term+1, "the first election must fail")
		})
	}
}

// New stores often hear each other before they hear those that have the shard.
func TestNewStoresReportNoLossOfAShardThatIsYetToCome(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1, "d", "e", "f")
	for _, old := range []*store{a, b, c} {
		for _, s := range w.stores[3:] {
			w.cutBetween(old, s)
		}
	}
	w.moveShard0("d", "e", "f")
	for _, s := range w.stores[3:] {
		s.kill()
	}
	for _, s := range w.stores[3:] {
		s.disk = emptyDisk()
		s.start()
	}
	w.run(3 * time.Second)
	require.Contains(t, w.store("d").status(0).Problem, "shard 0 has yet to come here")
	clear(w.cut)
	w.until("the shard has moved", time.Minute, func() bool { return w.store("d").status(0).Serving })
}

func TestAStoreThatLosesBothPeersSaysSo(t *testing.T) {
	t.Parallel()
	for _, ways := range [][2]bool{{true, true}, {true, false}} {
		w, _, _, c := busyWorld(t, 1)
		w.isolate("c", ways[0], ways[1])
		w.run(silence + beat)
		require.NotEmpty(t, c.status(0).Risk)
		clear(w.cut)
		w.until("c is in touch", 2*beat, func() bool { return c.status(0).Risk == "" })
	}
}
