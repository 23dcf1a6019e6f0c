package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
		w.until("it may stop", 2*silence, func() bool {
			held := s.process.held()
			return !slices.ContainsFunc(held, (*Group).awaitsDemotion) && !slices.ContainsFunc(held, (*Group).handingOver)
		})
		s.restartWith(s.disk)
		require.Less(t, w.untilWritesSucceed(), 5*time.Second)
	}
}

// The price of the test above: a store that is only cut off loses its vote too, and cannot get it back from one voter of two.
func TestKnownAShortCutDuringACleanStopStopsWrites(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1)
	w.isolate("c", true, true)
	w.run(parting + time.Second)
	a.process.leave()
	w.until("it may stop", 2*silence, func() bool {
		held := a.process.held()
		return !slices.ContainsFunc(held, (*Group).awaitsDemotion) && !slices.ContainsFunc(held, (*Group).handingOver)
	})
	a.kill()
	w.isolate("c", false, false)
	w.run(time.Second)
	before := w.acked()
	w.run(time.Minute)
	after := w.acked()
	a.start()
	w.untilWritesSucceed()
	known.Bug(t, "A4", func(t known.T) { require.NotEqual(t, before, after) })
}

// In each story the survivors cannot tell that no write was committed without them.
func TestKnownTwoFaultsCloseTogetherStopWrites(t *testing.T) {
	t.Parallel()
	killedBesideADeadOne := func(w *world, a, _, c *store) {
		c.kill()
		w.run(5 * time.Second)
		a.restartWith(a.disk)
	}
	for id, story := range map[string]func(w *world, a, b, c *store){
		"A4":  killedBesideADeadOne,
		"H22": killedBesideADeadOne,
		"A5": func(_ *world, a, b, c *store) {
			c.kill()
			a.restartWith(a.disk)
			b.restartWith(b.disk)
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

func TestKnownAVerySlowDiskBesideADeadStoreKeepsChangingTheLeader(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	c.kill()
	w.run(30 * time.Second)
	a.syncsIn(900 * time.Millisecond)
	term := b.process.group(0).log.term
	w.run(time.Minute)
	known.Bug(t, "TX5", func(t known.T) { require.LessOrEqual(t, b.process.group(0).log.term, term+2) })
}

// Each pause is a little too short to count as a long one, and a write needs several turns of the loop.
func TestKnownALeaderThatStuttersInShortPausesGivesWay(t *testing.T) {
	w, a, b, c := busyWorld(t, 1)
	var pause func()
	pause = func() {
		a.process.busyUntil = w.time + 500*time.Millisecond
		w.after(505*time.Millisecond, pause)
	}
	pause()
	w.run(30 * time.Second)
	known.Bug(t, "CX7", func(t known.T) { require.True(t, b.status(0).Leader || c.status(0).Leader) })
}
