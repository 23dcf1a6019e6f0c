package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A preferred leader gets the lead back only when it has been well for this long, so
	// that a flapping store does not keep interrupting writes.
	steadyFor   = 5 * time.Second
	steadyTicks = int(steadyFor / tick)
	rankTicks   = 2 // between the turns of two candidates
	// A leader that has stepped down leaves the lead to others for this long, since
	// links that come and go would win it back.
	avoidLeadTicks = 4 * steadyTicks
	// It does not campaign at all for this long. Its log is the longest, so it would win.
	restTicks = 2 * silenceTicks
	// slowTrip is a round trip in which TCP has had to send something twice.
	slowTrip = 3 * tick
)

// An election holds a replica's election timers. They are kept here because the library's own timeouts
// cannot be seeded, cannot favour one store, and do not allow for load.
type election struct {
	leader            uint64 // as Raft last said
	leaderTerm        uint64
	quiet             int           // ticks since a leader was heard
	campaignAt        int           // the value of quiet at which to campaign
	eagerCampaigns    int           // left to a new shard's replica whose parent leads: one on each tick, until a peer has been born too
	led               int           // ticks as leader in this term
	ledSince          time.Duration // the uptime at which that began
	heavyLeads        int           // how often it has taken the lead since it last led without being held up
	handOverAt        int           // the value of led from which to try a handover
	avoidLeadTill     int           // the core's tick until which others make better leaders
	limpedTill        int           // the same, because this store was held up; see giveWayIfLimping
	restsTill         int           // the core's tick until which it does not campaign
	commitAtHeartbeat uint64
	syncedAtTick      uint64         // the furthest that any store had, at a leader's last tick
	answeredAt        map[uint64]int // by follower: the value of led at its last answer
	returnAt          map[uint64]int // by claimant: the value of led from which it may have the lead back
	followers         followers
	sluggishness      sluggishness
	doubt             doubt
}

func (g *Group) leads() bool {
	return g.raft != nil && g.raft.BasicStatus().RaftState == raft.StateLeader
}

// campaignIn schedules this replica's next campaign: after so many ticks, and after the turn of every
// better candidate.
func (g *Group) campaignIn(ticks int) {
	turn := slices.Index(g.preferredLeaders, g.core.name)
	if turn < 0 || !g.fitToLead() {
		turn = len(g.preferredLeaders)
	}
	g.campaignAt = g.quiet + ticks + 1 + rankTicks*turn + g.core.rand.IntN(2)
}

func (g *Group) heardLeader(age int) {
	g.quiet = min(g.quiet, age)
	g.campaignIn(silenceTicks + 1 - g.quiet) // by then the other follower has given up on it too
}

func (g *Group) tickElection() {
	if g.leadsThisTerm() {
		g.tickLeader()
	} else if g.raft != nil && !g.leads() {
		g.tickFollower()
	}
}

func (g *Group) tickFollower() {
	if g.leader != raft.None && g.core.starved() && g.core.ticks%2 == 0 {
		return // on an overloaded cluster a late leader is rarely a dead one: wait twice as long
	}
	if g.quiet++; g.quiet >= silenceTicks {
		_ = g.raft.ForgetLeader() // fails only in a mode that we do not use
	}
	if g.campaignAt > g.quiet+2*silenceTicks && slices.ContainsFunc(g.log.configuration().voters, g.core.mayHaveLostAVote) {
		g.campaignIn(silenceTicks)
	}
	if g.quiet >= g.campaignAt && g.core.ticks >= g.restsTill && !g.clock.awaitsWitnesses(g.core.ticks) {
		_ = g.raft.Campaign() // a round of pre-votes, which disturbs no live leader
		g.campaignIn(2)
	} else {
		g.campaignEagerly()
	}
}

// campaignEagerly gets a new shard its first leader without the usual turns, since every sender waits for that.
func (g *Group) campaignEagerly() {
	if g.eagerCampaigns == 0 {
		return
	}
	g.eagerCampaigns--
	if g.raft.BasicStatus().GetTerm() == g.log.base.term && g.log.last() == g.log.base.position {
		_ = g.raft.Campaign()
	}
}

// mayHaveLostAVote reports whether the link to a store that is running has just broken.
func (c *core) mayHaveLostAVote(name string) bool {
	return name != c.name && c.ticks < c.peer(name).brokenTill && c.inTouch(name)
}

// noteLostVotes is given messages that are dropped, since they were meant for an earlier incarnation. A store draws a new one
// whenever it deletes a replica, so that happens amid the handovers of a move. A candidate asks again, and does not wait out its election.
func (c *core) noteLostVotes(dropped []message) {
	for _, m := range dropped {
		g := c.group(m.shard)
		if g == nil || g.raft == nil || m.GetType() != raftpb.MsgVoteResp || m.GetReject() {
			continue
		}
		if s := g.raft.BasicStatus(); s.RaftState == raft.StateCandidate && s.GetTerm() == m.GetTerm() {
			g.campaignAt = g.quiet + 1
		}
	}
}

// noteLeaderGone brings the campaign forward when the leader itself reports that it no longer leads.
// There is no need to wait for its silence, nor for its turn as a candidate if it is not fit to lead.
func (g *Group) noteLeaderGone(p *peer, r *report) {
	if g.raft == nil || g.leader != p.id || r.leading || r.term < g.log.term {
		return
	}
	if g.followed() == p {
		g.beginDoubt(p)
		g.doubt.proved = true
	}
	_ = g.raft.ForgetLeader()
	g.campaignIn(0)
	if !r.rank.fit() && slices.Index(g.preferredLeaders, p.name) < slices.Index(g.preferredLeaders, g.core.name) {
		g.campaignAt -= rankTicks
	}
}

// leadsThisTerm reports whether this replica leads, and noteLeader has set its timers for this term.
func (g *Group) leadsThisTerm() bool {
	return g.leads() && g.leaderTerm == g.raft.BasicStatus().GetTerm() && g.leader == idOf(g.core.name)
}

func (g *Group) noteLeader() {
	s := g.raft.BasicStatus()
	if s.Lead == g.leader && s.GetTerm() == g.leaderTerm {
		return
	}
	if g.leader == s.ID && s.RaftState == raft.StateFollower {
		g.quiet = 0
		g.campaignIn(heartbeatTicks)
	}
	g.leader, g.leaderTerm = s.Lead, s.GetTerm()
	if s.Lead == s.ID {
		g.logger.Info("leading", "term", s.GetTerm())
		g.quiet, g.led, g.handOverAt, g.commitAtHeartbeat = 0, 0, 0, g.log.commit
		g.ledSince = g.core.host.uptime()
		g.answeredAt, g.returnAt, g.followers = map[uint64]int{}, map[uint64]int{}, followers{}
		for _, p := range g.core.peers {
			g.followers[p.id] = follower{run: runOf(p.incarnation)}
		}
		if !g.core.holdUps.crawls() { // or else this lead is not the cause
			g.heavyLeads++
		}
		g.lastStamp = g.log.baseAt(g.log.last().index).stamp
		g.core.afterPause(g.proposeTick)
		for range g.core.ticks % heartbeatTicks {
			g.raft.Tick() // so that all of the node's heartbeats fall on the same tick, and share envelopes
		}
	}
	g.waiters.askAgain(g.raft)
}

func (g *Group) tickLeader() {
	// A leader with bad links just stops, since a handover would have to cross those same links.
	if g.led++; g.lostQuorum() || g.hasGrayFailure() && g.handingOver() {
		g.logger.Info("stepping down, for want of a prompt quorum")
		if !slices.ContainsFunc(g.log.configuration().voters, g.isRejoining) && g.unconfirmedVoters() == 0 { // or else the links are not to blame
			g.avoidLeadTill, g.restsTill = g.core.ticks+avoidLeadTicks, g.core.ticks+restTicks
		}
		g.stopRaft() // it starts again as a follower
		return
	}
	g.raft.Tick()
	if g.core.ticks%heartbeatTicks == 0 {
		if g.core.ticks-g.proposedAt >= heartbeatTicks/2 {
			g.proposeTick()
		}
		g.commitAtHeartbeat = g.log.commit
	}
	g.watchClaimants()
	g.handOver()
	g.syncedAtTick = 0
	g.raft.WithProgress(func(_ uint64, _ raft.ProgressType, p tracker.Progress) { g.syncedAtTick = max(g.syncedAtTick, p.Match) })
}

func (g *Group) isRejoining(name string) bool {
	r := g.recentReport(name)
	return r != nil && r.phase != joined
}

// lostQuorum reports whether a leader has waited long enough for a quorum.
func (g *Group) lostQuorum() bool {
	return !g.log.configuration().hasQuorum(func(name string) bool {
		return name == g.core.name || g.led-g.answeredAt[idOf(name)] < g.core.patienceWith(name)
	})
}

// patienceWith returns the ticks for which a leader waits for a follower. One
// that gets all its packets is likely just busy, and would be as late for any leader.
func (c *core) patienceWith(name string) int {
	ticks := silenceTicks
	if c.starved() {
		ticks *= 2
	}
	if !c.lossy(c.peer(name)) {
		ticks += silenceTicks
	}
	return ticks + c.syncTicks(name)
}

// syncTicks returns how much later a peer's answers may come for its slow disk. It
// reads no message for up to three syncs, and then needs another to answer. Where packets are lost or the link breaks, no answer may come at all.
func (c *core) syncTicks(name string) int {
	if p := c.peer(name); p.slowestSync >= SlowSync && !c.lossy(p) && c.ticks >= p.brokenTill {
		return int(4 * min(p.slowestSync, steadyFor) / tick)
	}
	return 0
}

// electionTicks returns how long an election may take: longer if it needs the vote of a store with a slow disk.
func (g *Group) electionTicks() int {
	var waits []int
	for _, name := range g.log.configuration().voters {
		if name == g.core.name || g.isRejoining(name) { // it would not vote, however quick its disk
			continue
		}
		if wait := g.core.syncTicks(name); g.core.unheardFor(name) < silence+time.Duration(wait)*tick {
			waits = append(waits, wait)
		}
	}
	if len(waits) == 0 {
		return silenceTicks
	}
	return silenceTicks + slices.Min(waits)
}
