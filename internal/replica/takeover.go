package replica

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Heartbeats are half a second apart, so they show late that a leader is gone. A write that waits shows it at once, and its query node then
// asks the followers who leads. That proves nothing, since the query node's own link may be at fault. It only has each follower put two
// questions of its own to the leader: a ping, which any running process answers, and a read index, which needs the event loop.
//
// A follower that gets no answer forgets its leader, which lets Raft grant a pre-vote. So a leader is replaced only if both followers
// have found it silent. The rest is a plain election, and nothing here bears on safety (journal 850).
const (
	// A leader that answers no ping for leastPatience is paused, cut off or dead. Signs of load raise that, up to mostPatience.
	leastPatience, mostPatience = 25 * time.Millisecond, 2 * tick
	// One whose event loop does not answer for loopPatience, and the same allowance for load, is waiting for its disk.
	loopPatience = 2 * tick
	// lookEvery spaces a follower's looks for those answers, while a caller waits.
	lookEvery = 5 * time.Millisecond
	// strainTicks is the time in which core.strain fades to a third.
	strainTicks = 30
)

// A doubt is a follower's suspicion that the leader of one term is gone. Times are core.uptime's.
type doubt struct {
	leader  *peer // nil if there is no doubt
	term    uint64
	since   time.Duration
	proved  bool          // the leader has said so itself
	standAt time.Duration // when it may next ask for pre-votes
}

// CheckLeader is for a caller whom the leader may be keeping waiting. It returns once that leader has answered this
// replica, or another has been elected, or after a moment.
func (g *Group) CheckLeader(ctx context.Context) {
	name := g.Status().LeaderName
	if name == g.core.name {
		return
	}
	if name != "" {
		g.core.host.ping(name) // from here, since the event loop may be waiting for its own disk
	}
	ctx, cancel := context.WithTimeout(ctx, loopPatience+tick)
	defer cancel()
	_ = g.core.host.post(ctx, func(done func(error)) { g.checkLeader(&waiter{ctx: ctx, done: done}) }) // the caller goes by Status in any case
}

func (g *Group) checkLeader(asker *waiter) {
	if g.raft == nil {
		asker.done(nil)
		return
	}
	g.askers = append(g.askers, asker)
	if p := g.followed(); p != nil && !g.doubts() {
		g.nextID++
		(&waiter{id: g.nextID}).ask(g.raft) // The leader answers with heartbeats.
		for _, h := range g.core.held() {   // Its other shards change leader by the same messages and syncs.
			if h.followed() == p && !h.doubts() {
				h.beginDoubt(p)
			}
		}
	}
	if !g.core.looksForLeaders {
		g.core.lookForLeaders()
	}
}

// followed returns the leader that Raft follows, or nil.
func (g *Group) followed() *peer {
	if g.raft == nil {
		return nil
	}
	return g.core.peerByID(g.raft.BasicStatus().Lead)
}

func (g *Group) beginDoubt(leader *peer) {
	g.doubt = doubt{leader: leader, term: g.raft.BasicStatus().GetTerm(), since: g.core.host.uptime()}
}

// doubts reports whether the doubt is still open. A new term ends it, so that nobody campaigns into an election that is under way.
func (g *Group) doubts() bool {
	d := &g.doubt
	if d.leader == nil || g.raft == nil {
		return false
	}
	return g.raft.BasicStatus().GetTerm() == d.term && (d.proved || d.leader.heardAt <= d.since) || g.missedElection()
}

// missedElection reports whether the term after the doubted one has begun without this replica's vote. That election has then failed, as when the
// leader wakes between the pre-votes and the votes, and wins this follower back.
func (g *Group) missedElection() bool {
	s := g.raft.BasicStatus()
	return s.GetTerm() == g.doubt.term+1 && s.GetVote() == raft.None && s.Lead == raft.None
}

// doubtsFreshly is false for a doubt that has led to nothing within the usual silence. That is left to the election's own timers.
func (g *Group) doubtsFreshly() bool {
	return g.doubts() && g.core.host.uptime()-g.doubt.since < silence
}

// lookForLeaders replaces those that are gone, and looks again for as long as a caller waits.
func (c *core) lookForLeaders() {
	now := c.host.uptime()
	if c.looksForLeaders = slices.ContainsFunc(c.held(), func(g *Group) bool { return len(g.askers) > 0 && g.doubtsFreshly() }); !c.looksForLeaders {
		return
	}
	for _, g := range c.held() {
		if !g.doubtsFreshly() || !g.leaderIsGone() {
			continue
		}
		g.forgetDoubtedLeader()
		// A follower that is being held up itself only votes, since its leader is likely no worse off.
		if g.rank() >= rankCalm && !c.starved() && now >= g.doubt.standAt {
			g.stand()
		}
	}
	c.host.after(lookEvery, func() {
		c.noteStrain(c.host.uptime() - now - lookEvery)
		c.lookForLeaders()
	})
}

// noteStrain is told how long the event loop or a machine has been kept from its next step. Load shows in that
// on all replicas, since all apply the same entries. A much longer time is a pause.
func (c *core) noteStrain(took time.Duration) {
	if took < silence {
		c.strain = max(c.strain, min(took, SlowSync))
	}
}

// leaderIsGone judges an open doubt.
func (g *Group) leaderIsGone() bool {
	c, d := g.core, &g.doubt
	allowance := 2 * c.strain
	if r := d.leader.reports[g.shard]; r != nil {
		allowance += 8 * r.lateness
	}
	if g.applied < g.log.commit { // which may take any time
		allowance += mostPatience
	}
	return d.proved || g.missedElection() || c.host.muteFor(d.leader.name) >= min(leastPatience+allowance, mostPatience) ||
		c.host.uptime()-d.since >= loopPatience+allowance+slowFactor*c.syncs.slowest
}

func (g *Group) forgetDoubtedLeader() {
	_ = g.raft.ForgetLeader() // fails only in a mode that we do not use
	if !g.doubt.proved {
		g.doubt.leader.steadySince = g.core.host.uptime()
	}
}

// stand asks for pre-votes. The other follower ignores that until it has given up on the leader too, so it is repeated.
func (g *Group) stand() {
	if g.core.ticks >= g.restsTill && g.log.configuration().votes(g.core.name) {
		now := g.core.host.uptime()
		g.doubt.standAt = now + (now-g.doubt.since)/4
		_ = g.raft.Campaign()
	}
}

// heedsPreVote reports whether Raft is to see a pre-vote. Two followers that give up at the same moment would grant each other's, and then
// split the votes. So the one whose name comes first drops the other's, as the network might have, and repeats its own.
// Their claims to lead would not do for that, since their topologies may differ, or want the shard on neither.
func (g *Group) heedsPreVote(from *peer, m *raftpb.Message) bool {
	if !g.doubts() || m.GetTerm() != g.raft.BasicStatus().GetTerm()+1 || !g.leaderIsGone() {
		return true
	}
	g.forgetDoubtedLeader()
	own, other := g.log.last(), position{m.GetLogTerm(), m.GetIndex()}
	if other.before(own) { // It cannot win.
		g.stand()
		return true
	}
	stands := g.raft.BasicStatus().RaftState == raft.StatePreCandidate
	if !stands || own != other || from.name < g.core.name || !g.doubtsFreshly() {
		g.doubt.standAt = g.core.host.uptime() + leastPatience // The other has its pre-vote, and needs time to use it.
		return true
	}
	g.stand()
	return false
}

// answerAskers lets the callers of CheckLeader go, once the replica knows of a leader that it does not doubt.
func (g *Group) answerAskers() {
	if len(g.askers) == 0 {
		return
	}
	known := g.status.Load().LeaderName != "" && !g.doubts()
	g.askers = slices.DeleteFunc(g.askers, func(w *waiter) bool {
		if known {
			w.done(nil)
		}
		return known || w.ctx.Err() != nil
	})
}
