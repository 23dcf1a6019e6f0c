package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A Group is this node's replica of one shard. Its exported methods are safe
// for concurrent use; all else belongs to the core's goroutine.
type Group struct {
	shard      int
	machine    Machine
	status     atomic.Pointer[Status]
	corruption atomic.Pointer[error] // reported, and not yet in status

	core             *core
	logger           *slog.Logger
	log              *log
	found            position      // where the log ended when the replica started
	raft             *raft.RawNode // nil until it has joined and has a log, and while the disk fails
	wanted           []string      // the stores that the topology names
	preferredLeaders []string      // the same, by their claim to lead
	clock            shardClock
	announced        summary
	acked            position // the term and index of the last acknowledgement sent
	removalAcks      removalAcks

	logged   loggedState
	recovery recovery
	yield    yield
	// askedAgain says that rollBack has asked for new reports, after all had offered its seed.
	askedAgain bool
	// awaitsSuccessor says that retire lacked only a successor's report.
	awaitsSuccessor bool
	// A leader begins no move before the tick movesAt, unless awaitedChild has been born.
	awaitedChild, movesAt int
	erasedThrough         uint64 // as in Status
	// unproven says that no mark has proved the log current, and what it was found with has yet to be kept (keep.go).
	unproven bool
	keepAt   int // the tick from which to try that again

	rejoin
	election
	applier
	callers
}

func newGroup(c *core, shard int, l *log, machine Machine) *Group {
	g := &Group{shard: shard, machine: machine, core: c, logger: c.logger.With("shard", shard), log: l, found: l.last()}
	g.worker = worker{host: c.host}
	g.applied = machine.Durable()
	g.nextID = c.rand.Uint64()
	g.removalAcks = removalAcks{}
	g.proposals.byID = map[uint64]*pending{}
	g.status.Store(&Status{Problem: "the store is starting"})
	return g
}

func (g *Group) Shard() int       { return g.shard }
func (g *Group) Machine() Machine { return g.machine }

// Status takes no lock. It shows an entry only after the machine has applied it.
func (g *Group) Status() Status {
	if err := g.corruption.Load(); err != nil {
		return Status{Problem: (*err).Error()}
	}
	s := *g.status.Load()
	if g.core.stuck() {
		s.Leader, s.LeaderName = false, ""
		s.Problem = cmp.Or(s.Problem, "its log does not advance, so its disk may hang")
	}
	return s
}

func (g *Group) tick() {
	if g.phase == retired {
		return
	}
	g.meetPeers()
	g.retryRead()
	g.keepTime()
	g.expireCallers()
	g.measure()
	g.judgeHealth()
	g.tickElection()
	if g.core.ticks%heartbeatTicks == 0 {
		if g.core.host.recoveryAsked(g.shard) {
			g.beginRecovery()
		} else if g.recovery.term != 0 && !g.core.host.recoveryAwaited(g.shard) {
			g.endRecovery(errors.New("the command was interrupted"))
		}
		g.retire("")
	}
}

// meetPeers makes sure that reports go to every store that has a part in the shard.
func (g *Group) meetPeers() {
	for _, name := range slices.Concat(g.wanted, g.newestConfiguration().members()) {
		if name != g.core.name {
			p := g.core.peer(name)
			// The first tries may have found no connection, and word that a leader's disk
			// has failed may have been overtaken by the entry that it failed on.
			p.owed = p.owed || g.phase.awaitsPoll() || g.core.writeErr != nil
		}
	}
	for _, l := range g.newestConfiguration().removals {
		if l.name != g.core.name {
			g.core.peer(l.name) // so that it is sent reports
		}
	}
	for _, name := range with(g.survey().witnesses(), g.log.backs.store) {
		g.core.peer(name)
	}
	if len(g.survey().uncalled()) > 0 {
		g.core.askForRoll()
	}
	for _, name := range g.mayHaveChild {
		g.core.peer(name)
	}
	if b, awaits := g.awaitedSplit(); awaits {
		// If the parent is anywhere else, no roll call counts, and all stores are witnesses.
		for _, name := range without(g.core.topology.Shards[b.parent], g.core.name) {
			g.core.peer(name)
		}
	}
}

// steer starts whatever the group is now ready for.
func (g *Group) steer() {
	if g.phase == retired {
		return
	}
	if g.phase == nascent && !g.steerNascent() {
		return
	}
	if err := g.corruption.Load(); err != nil {
		g.noteCorruption(*err)
		g.publish()
		g.corruption.Store(nil)
	}
	g.steerHistory()
	if g.yields() {
		g.steerYielding()
		return
	}
	g.distrustOwnFiles()
	g.steerPledge()
	if g.recovery.term != 0 {
		g.steerRecovery()
	}
	if g.phase == polling || g.phase == repairing {
		g.join()
	}
	if !g.clock.set() {
		g.keepTime()
	}
	if g.survey().rival() != "" {
		g.stopRaft()
	} else if g.raft == nil && g.phase == joined && g.log.backs.term == 0 && g.core.writeErr == nil && g.log.damage == nil {
		g.startRaft()
	}
	g.feedMachine()
}

// steerHistory decides what history the replica is in. It may give way.
func (g *Group) steerHistory() {
	if g.yields() {
		return
	}
	if g.log.seed.term != 0 && slices.Contains(g.wanted, g.core.name) {
		g.rollBack()
	}
	g.sortReports()
	if reason, next := g.reports().whyGiveWay(g.log, g.log.history(g.heardOf), g.phase); reason != "" {
		g.giveWay(reason, next)
	} else if g.dropVoidFork(); !g.yields() {
		g.obeyFork()
	}
	if !g.yields() {
		g.keepUnjudgedFiles()
	}
}

func (g *Group) startRaft() {
	var err error
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        idOf(g.core.name),
		ElectionTick:              math.MaxInt32, // see election
		HeartbeatTick:             heartbeatTicks,
		Storage:                   g.log,
		Applied:                   g.log.commit, // Raft only hands us changes of membership
		MaxSizePerMsg:             256 << 10,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          1 << 20, // heartbeats queue behind this much on a slow link
		CheckQuorum:               true,    // so that no vote is given while a leader is heard
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{g.logger},
	})
	if err != nil {
		panic(err)
	}
	g.campaignIn(0)
	g.campaignEagerly()
}

func (g *Group) stopRaft() { g.raft, g.leader = nil, raft.None }

// step passes a peer's message to Raft, if Raft is running. The message was sent age ticks ago, so it
// shows only that the sender was alive then.
func (g *Group) step(from *peer, m *raftpb.Message, age int) error {
	if m.GetFrom() != from.id && m.GetType() == raftpb.MsgReadIndex {
		return nil // passed on by a store that no longer leads; the asker will ask again
	}
	if m.GetFrom() != from.id || m.GetTo() != idOf(g.core.name) {
		return fmt.Errorf("a %s is not from it to this store", m.GetType())
	}
	if g.steer(); g.raft == nil {
		return nil
	}
	if g.leadsForNamesake(from.name, m) {
		g.core.yieldToNamesake(from.name, true, nil)
		return nil
	}
	kind := m.GetType()
	fromLeader := kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap
	if age < silenceTicks && fromLeader && m.GetTerm() >= g.log.term {
		g.heardLeader(age)
	}
	if kind == raftpb.MsgVoteResp && m.GetReject() && g.electionTicks() > silenceTicks {
		g.campaignIn(silenceTicks) // the slow disk that it waited for has answered
	}
	switch kind {
	case raftpb.MsgPreVote:
		if !g.heedsPreVote(from, m) {
			return nil
		}
	case raftpb.MsgApp:
		// Raft would acknowledge up to its commit index without a look. One message ends no history, so a repair decides.
		if m.GetTerm() >= g.log.term && g.log.contradicts(m) {
			g.pollAgain()
			return nil
		}
		if m.GetTerm() >= g.log.term && !g.mayOverwrite(m.Entries) {
			return nil
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if m.GetTerm() == g.leaderTerm && !g.counts(from) {
			g.endTermIfOverdue(from)
			return nil
		}
		if g.leader == m.GetTo() {
			g.answeredAt[m.GetFrom()] = max(g.answeredAt[m.GetFrom()], g.led-age)
		}
	case raftpb.MsgSnap:
		// A snapshot message carries no data, only where the leader's log starts. Raft may see it only
		// if this replica has that entry already. Otherwise a catch-up fetches the data.
		meta := m.GetSnapshot().GetMetadata()
		if meta.GetIndex() > g.log.commit && !g.log.has(position{meta.GetTerm(), meta.GetIndex()}) {
			g.outrunAt = meta.GetIndex()
			return nil
		}
	}
	return g.stepRaft(m)
}

// advance follows up a Ready that is now on disk.
func (g *Group) advance(rd raft.Ready) {
	g.queue(rd.Messages, false)
	if g.leadsThisTerm() {
		g.ledTo = position{g.leaderTerm, g.log.commit}
	}
	named := false // the history has just got its identity, and so can have entries
	for _, e := range rd.CommittedEntries {
		if next, ok := configurationIn(e); ok {
			previous := g.log.configurationAt(e.GetIndex() - 1)
			named = named || previous.identity != next.identity
			g.log.dirty = true // peers count on its knowing the configuration
			change, ok := previous.changeTo(next)
			if !ok { // as after `fanout recover`: Raft starts again, with the configuration that the log has
				g.stopRaft()
				return
			}
			g.raft.ApplyConfChange(change)
		}
	}
	g.raft.Advance(rd)
	if named {
		g.proposeTick()
	}
	for _, m := range rd.Messages {
		switch m.GetType() {
		case raftpb.MsgSnap:
			// So the leader repeats it on each heartbeat, and need not track the transfer.
			g.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		case raftpb.MsgVote, raftpb.MsgVoteResp:
			if !m.GetReject() {
				g.campaignIn(g.electionTicks()) // let this election run its course
			}
		}
	}
	for _, read := range rd.ReadStates {
		g.waiters.confirm(read)
		g.followers.confirm(read)
	}
	g.noteLeader()
}

func (g *Group) publish() {
	s := Status{Applied: g.applied, SafeTime: g.safeTime, Problem: g.whyNotServing(), Removing: g.removing(), Voters: len(g.log.configuration().voters), CatchUp: g.progress}
	history := g.log.history(g.heardOf)
	s.Serving, s.History, s.Root, s.Ancestors = s.Problem == "", history.identity, history.root(), history.packedAncestors()
	s.Holders = g.status.Load().Holders
	if holders := g.log.configuration().holders; !s.Holders.Is(holders) {
		s.Holders = topology.CommittedTo(holders)
	}
	s.Unaware = g.log.configuration().unaware()
	s.Risk, s.Alone, s.ErasedThrough = g.whyAtRisk(), g.isAlone(), g.erasedThrough
	s.SyncTime, s.SlowDisk = g.core.syncs.median, g.hasSlowDisk()
	s.Leader = s.Serving && g.leads() && g.appliedTerm == g.log.term
	if p := g.core.peerByID(g.leader); p != nil {
		s.LeaderName = p.name
	} else if s.Leader {
		s.LeaderName = g.core.name
	}
	if problem := g.whyNoWrites(); problem != "" && !g.yields() && g.phase != nascent {
		s.Problem = problem
	}
	if *g.status.Load() != s {
		g.status.Store(new(s))
	}
	g.logState(s.Serving, s.Problem)
	g.answerAskers()
	g.waiters.wake(func(index uint64) bool {
		return g.sound() && g.applied >= index && max(g.log.commit, g.machine.Durable()) >= index
	})
	if h := g.summary(); h != g.announced {
		g.announced = h
		for _, p := range g.core.peers {
			p.owed = true
		}
	}
}

func (g *Group) whyNotServing() string {
	switch {
	case g.yields():
		return g.whyYielding()
	case g.phase == retired:
		return "the shard has moved to another store"
	case g.phase == nascent:
		return "splitting off its parent"
	case g.survey().rival() != "":
		return g.survey().whyRivalStops()
	case g.phase == polling:
		return g.survey().whyNotPolled()
	case !g.sound() && g.noSoundCopy():
		return g.whyNoSoundCopy()
	case g.whyKept() != "":
		return g.whyKept()
	case !g.sound():
		return "fetching its data from a peer"
	case !g.clock.set():
		return fmt.Sprintf("waiting for the shard's time: from a running replica, or from two stores whose clocks are within %s", clockTolerance)
	case !g.caughtUp() || g.trailsChild():
		return "catching up with the leader"
	case !g.newestConfiguration().holds(g.core.name), !g.log.configurationAt(g.applied).holds(g.core.name): // Earlier backfills did not wait for it.
		return "the shard is moving between stores"
	}
	return ""
}

func (g *Group) whyNoWrites() string {
	switch {
	case g.core.writeErr != nil:
		return fmt.Sprintf("cannot write the log (%v): free some space or replace the disk", g.core.writeErr)
	case g.log.damage != nil:
		return fmt.Sprintf("cannot read the log (%v): it is kept until it can be read, or until all other replicas can read theirs", g.log.damage.err)
	case g.machineErr != nil:
		return fmt.Sprintf("cannot store samples (%v): free some space or replace the disk", g.machineErr)
	case g.hasSlowDisk():
		return "its disk is slow, so writes stall while it leads, or while a peer is down: relieve or replace the disk"
	}
	return g.whyStuck()
}
