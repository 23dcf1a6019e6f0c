package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// These are the faults that begin with one store away for long.

var silences = map[string]func(*store){
	"killed":  (*store).kill,
	"paused":  func(s *store) { s.process.busyUntil = time.Hour },
	"cut off": func(s *store) { s.isolate(s.name, true, true) },
	"deaf":    func(s *store) { s.isolate(s.name, true, false) },
}

// pair returns the two stores that are left of shard 0, the leader first.
func (w *world) pair(away *store) (leader, follower *store) {
	for _, name := range w.shards[0] {
		if s := w.store(name); s != away && s.status(0).Leader {
			leader = s
		} else if s != away {
			follower = s
		}
	}
	require.NotNil(w, leader)
	return leader, follower
}

// untilBack waits for writes to succeed, and for each of stores to serve them.
func (w *world) untilBack(limit time.Duration, stores ...*store) time.Duration {
	w.Helper()
	before := w.acked()
	return w.until("the shards are back", limit, func() bool {
		for shard, b := range w.books {
			for _, s := range stores {
				if b.acked == before[shard] || !s.status(shard).Serving {
					return false
				}
			}
		}
		return true
	})
}

func TestARestartBesideASilentStore(t *testing.T) {
	for how, silence := range silences {
		for _, disk := range []string{"current", "old", "empty"} {
			t.Run(fmt.Sprint(how, ", ", disk, " disk"), func(t *testing.T) {
				t.Parallel()
				var worst time.Duration
				for seed := range uint64(4) { // the silent store led or followed; so does the restarted one
					w, a, _, c := busyWorld(t, seed)
					old, away := map[*store]func(){}, []*store{a, c}[seed%2]
					for _, s := range w.stores {
						backup := s.disk.clone()
						old[s] = func() { s.disk = backup }
					}
					silence(away)
					w.run(30 * time.Second)
					leader, follower := w.pair(away)
					s := []*store{leader, follower}[seed/2]
					s.kill()
					w.run(w.upTo(4 * time.Second))
					if disk == "old" {
						old[s]()
					} else if disk == "empty" {
						s.disk = emptyDisk()
					}
					s.start()
					worst = max(worst, w.untilBack(8*time.Second, leader, follower))
				}
				t.Logf("worst of 4: %s", worst)
			})
		}
	}
}

// The shard cannot commit without the emptied store, so that store's log joins before its samples are there.
func TestTwoVotersDoNotWaitForACopy(t *testing.T) {
	t.Parallel()
	for _, third := range []string{"stays away", "returns"} {
		w, a, b, c := busyWorld(t, 1)
		c.kill()
		w.run(30 * time.Second)
		w.slowCopy = map[int]time.Duration{0: time.Minute, 1: time.Minute, 2: time.Minute}
		a.restartWith(a.disk)
		b.restartWith(emptyDisk())
		if third == "returns" {
			c.start()
			w.untilBack(8*time.Second, a, c)
		}
		w.untilBack(8*time.Second, a)
		require.False(t, b.status(0).Serving)
		c.start()
		w.requireHealthy(2 * time.Minute)
	}
}

// A store that has only just started has not been waiting long for anyone, and may already lead.
func TestADeadStoreDoesNotGetItsVoteBackFromARestart(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	c.kill()
	w.run(30 * time.Second)
	for _, s := range []*store{a, b, a, b} {
		s.restartWith(s.disk)
		w.untilBack(5*time.Second, a, b)
		w.run(time.Second)
		require.Equal(t, 2, s.status(0).Voters)
	}
}

func TestTwoRestartsBesideADeadStore(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	old := b.disk.clone()
	c.kill()
	w.run(30 * time.Second)
	a.restartWith(a.disk)
	b.restartWith(old)
	w.untilBack(5*time.Second, a, b)
	c.start()
	w.requireHealthy(15 * time.Second)
}

func TestTwoRestartsBesideADeadStoreWithOneDiskEmpty(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	c.kill()
	w.run(30 * time.Second)
	a.restartWith(a.disk)
	b.restartWith(emptyDisk())
	w.untilBack(8*time.Second, a, b)
	c.start()
	w.requireHealthy(15 * time.Second)
}

func TestADemotedStoreVouchesForThePastAndVotesOnceItIsHeard(t *testing.T) {
	t.Parallel()
	var worst time.Duration
	for seed := range uint64(10) {
		w, a, b, c := busyWorld(t, seed)
		w.isolate("c", true, true)
		w.run(30*time.Second + w.upTo(time.Second))
		require.Equal(t, 2, a.status(0).Voters)
		require.True(t, c.status(0).Serving)
		w.isolate("c", false, false)
		worst = max(worst, w.until("c votes", beat+2*tick, func() bool { return b.status(0).Voters == 3 }))
		a.kill()
		w.untilBack(10*time.Second, b, c)
	}
	t.Logf("worst of 10 seeds: %s", worst)
}

func TestAVoterIsNotDemotedWhileTheThirdCannotCommit(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	c.kill()
	w.run(demoteAfter - time.Second)
	b.reboot() // it waits for c, so a has no quorum
	w.run(10 * time.Second)
	require.Zero(t, a.process.group(0).log.proposedConfiguration().index)
	c.start()
	w.requireHealthy(15 * time.Second)
}

// No protocol can go on by itself here. To a and b it would look as if b had restarted with an old disk.
func TestAnOperatorGoesOnWithoutOneOfTwoVoters(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	c.kill()
	w.run(30 * time.Second)
	a.kill()
	c.start()
	w.run(tick)
	w.requireNoWritesFor(10 * time.Second)
	require.Contains(t, b.status(0).Problem, "no writes without a")
	b.strikeOff("a")
	c.strikeOff("a")
	b.excuses = []int{0, 1, 2}
	w.untilBack(10*time.Second, b, c) // the books are not adjusted: b had every write
	b.strikeOff()
	c.strikeOff()
	a.start()
	w.requireHealthy(20 * time.Second)
}

func TestAnOperatorGoesOnWithoutAVoterThatDiedTooLately(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	c.kill()
	w.run(5 * time.Second)
	a.reboot()
	b.reboot()
	w.requireNoWritesFor(time.Minute)
	require.Equal(t, "waiting to compare logs with c", b.status(0).Problem)
	w.listAllBut("c")
	b.excuses = []int{0, 1, 2}
	w.untilBack(5*time.Second, a, b)
	w.listAllBut()
	c.start()
	w.requireHealthy(20 * time.Second)
}

func TestAStoreGivesUpWhatARecoveryWroteOff(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	old := b.disk.clone()
	w.isolate("c", true, true)
	w.run(5 * time.Second) // only a and b have these writes
	for _, g := range a.process.held() {
		require.NoError(t, g.machine.Checkpoint())
	}
	a.kill()
	w.listAllBut("a")
	b.restartWith(old)
	c.restartWith(c.disk)
	w.isolate("c", false, false)
	w.run(time.Second)
	for shard, book := range w.books {
		book.forgetAfter(c.process.group(shard).log.last().index)
		b.excuses = append(b.excuses, shard)
	}
	clear(b.process.owes)
	clear(c.process.owes)
	w.untilBack(5*time.Second, b, c)
	w.listAllBut()
	a.start()
	w.requireHealthy(20 * time.Second)
}

// The tick comes in the same batch of events as the vote that wins the election.
func TestANewLeaderDoesNotJudgeItsQuorumByAnEarlierTerm(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1)
	g := a.process.group(0)
	w.isolate("a", true, true)
	w.until("a steps down", 5*time.Second, func() bool { return !g.leads() })
	w.run(tick)
	require.NoError(t, g.raft.Campaign())
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		a.process.flush()
		term := g.raft.BasicStatus().GetTerm()
		if kind == raftpb.MsgPreVoteResp {
			term++
		}
		vote := &raftpb.Message{Type: &kind, From: new(idOf("b")), To: new(idOf("a")), Term: &term}
		require.NoError(t, g.step(a.process.peer("b"), vote, 0))
	}
	require.True(t, g.leads())
	g.tick()
	require.True(t, g.leads())
}

// falseCommit is what a faulty peer reports: it is beyond any term that a recovery would reach.
var falseCommit = position{1 << 40, 1}

func TestALeaderOverrulesAFalseReportOfACommit(t *testing.T) {
	t.Parallel()
	w, _, _, _ := busyWorld(t, 1)
	for _, s := range w.stores {
		s.process.group(0).knownCommit = falseCommit
	}
	w.run(3 * beat)
	for _, s := range w.stores {
		s.restartWith(s.disk)
		w.requireHealthy(15 * time.Second)
	}
}

func TestARecoveryOverrulesAFalseReportOfACommit(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1)
	for _, s := range w.stores {
		s.restartWith(s.disk)
		s.process.group(0).knownCommit = falseCommit
	}
	w.run(5 * time.Second)
	require.Contains(t, a.status(0).Problem, "fanout recover --shard 0")
	a.excuses = []int{0}
	w.requireHealthy(20 * time.Second)
}

func TestAFalseReportOfARecoveryErasesNothing(t *testing.T) {
	t.Parallel()
	for _, f := range []fork{{term: 1}, {term: 1 << 40}, {term: 1 << 40, kept: position{1, FoundingIndex}}} {
		_, a, b, _ := busyWorld(t, 1)
		r := b.process.group(0).report()
		r.configuration.fork = f
		sent := envelope{incarnation: b.process.incarnation, echo: a.process.incarnation, reports: map[int]*report{0: r}}
		if v, err := decodeEnvelope(sent.encode()); err == nil {
			require.NoError(t, a.process.receive("b", v))
			a.process.flush()
		}
		require.True(t, a.process.group(0).sound(), "%v", f)
	}
}
