package replica

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// demoteAfter is how long a voter may be silent before it becomes a learner. From then on the other
// two hold every commit, so either can restart and rejoin from the other alone. But until the silent
// store is heard again, the shard needs both of them to take writes. So the demotion comes as late as
// it can, while still finishing within the promised 30 s.
const demoteAfter = 25 * time.Second

// reshape has the leader propose the next configuration, if one is due. Each differs from
// the last by one store's role, and none is proposed that could not commit at once.
func (g *Group) reshape() {
	if !g.mayReconfigure() {
		return
	}
	next, due := g.nextConfiguration(g.log.configuration())
	if !due {
		return
	}
	next.version = max(next.version, g.listedAt())
	var change raftpb.ConfChangeI = next.proposal()
	if g.log.configuration().isJoint() { // Raft takes no other form for the end of that.
		change = &raftpb.ConfChangeV2{Context: next.proposal().Context}
	}
	if g.raft.ProposeConfChange(change) == nil { // Raft drops it during a handover
		g.logger.Info("changing the configuration", "holders", next.holders, "voters", next.voters, "incoming", next.incoming, "removing", next.removals)
	}
}

// mayReconfigure reports whether a leader has committed in its own term, and has no change of the configuration under way.
func (g *Group) mayReconfigure() bool {
	return g.log.proposedConfiguration().index == 0 && g.log.baseAt(g.log.commit).term == g.leaderTerm
}

// listedAt returns the version of the topology, or 0 if that has removed this store.
func (g *Group) listedAt() int {
	if g.core.unlisted {
		return 0
	}
	return g.core.topology.Version
}

func (g *Group) nextConfiguration(r configuration) (next configuration, due bool) {
	if r.identity == 0 {
		r.identity, r.founders = g.core.rand.Uint64()|1, g.founders(r)
		return r, true
	}
	if r.isJoint() { // Raft allows no other change.
		next, due = g.withoutSurplus(r)
		return next, due && g.couldCommit(next)
	}
	unsettled := r.outgoing != ""
	r.outgoing = ""
	for _, name := range r.holders {
		switch {
		case name == g.core.name:
			continue
		case !r.votes(name) && g.core.inTouch(name) && g.mayVote(name, r):
			next = r.withVoter(name) // it need not have caught up: a voter that lags is no worse than none
		case r.votes(name) && g.core.absentFor(name) >= g.patienceBeforeDemoting(r) && !g.heardByPeer(name):
			next = r.withoutVoter(name)
		default:
			continue
		}
		if g.couldCommit(next) {
			return next, true
		}
	}
	if unsettled {
		return r, true
	}
	if next, due = g.nextMove(r); due && !g.disputed() && g.couldCommit(next) {
		return next, true
	}
	return r, r.version < g.listedAt() && g.couldCommit(r) // see mayHaveBeenLeftOut
}

// founders returns the marks that `fanout init` has left on the holders' folders. The leader has polled them all.
func (g *Group) founders(r configuration) (marks []uint64) {
	for _, name := range r.holders {
		if rep := g.reportOf(name); rep != nil {
			marks = append(marks, rep.founder)
		}
	}
	return slices.DeleteFunc(append(marks, g.log.founder), func(mark uint64) bool { return mark == 0 })
}

// patienceBeforeDemoting is short while an incoming learner waits to meet every voter, as it does when it replaces a dead one.
func (g *Group) patienceBeforeDemoting(r configuration) time.Duration {
	if rep := g.recentReport(r.incoming); rep != nil && (rep.phase.awaitsPoll() || !g.mayVote(r.incoming, r)) {
		return steadyFor
	}
	return demoteAfter
}

// nextMove takes one step towards the stores that the topology wants: add an
// incoming learner, make it a holder once it has caught up, drop the holder that it
// replaces, and forget that one once it has left.
func (g *Group) nextMove(r configuration) (next configuration, due bool) {
	switch left := slices.IndexFunc(r.removals, g.hasLeft); {
	case left >= 0:
		return r.withoutRemoval(r.removals[left].name), true
	case r.incoming != "" && !slices.Contains(g.wanted, r.incoming):
		r.incoming = ""
		return r, true
	case r.incoming != "":
		rep := g.recentReport(r.incoming)
		if next = r.withVoter(r.incoming); next.mayBeJoint() {
			next.outgoing = g.surplus(next)
		}
		return next, rep != nil && rep.caughtUp && rep.configuration.index == r.index && g.keepsUp(r.incoming) && g.mayVote(r.incoming, r)
	case len(r.holders) > len(g.wanted):
		return g.withoutSurplus(r)
	case slices.ContainsFunc(g.wanted, func(name string) bool { return !r.holds(name) }) && g.splitsFirst(r):
		return r, false
	}
	for _, name := range g.wanted {
		if rep := g.recentReport(name); !r.holds(name) && rep != nil && !rep.gone && (r.incoming == "" || g.isSilent(g.replacedBy(name, r))) {
			r.incoming = name
		}
	}
	return r, r.incoming != ""
}

func (g *Group) isSilent(name string) bool {
	return name != "" && name != g.core.name && g.recentReport(name) == nil
}

// replacedBy returns the holder that is in the zone of a wanted store, or "" if the topology shows none.
func (g *Group) replacedBy(wanted string, r configuration) string {
	successor, _ := g.core.topology.Node(wanted)
	for _, name := range without(r.holders, wanted) {
		if n, _ := g.core.topology.Node(name); n.Zone == successor.Zone && n.Zone != "" && !slices.Contains(g.wanted, name) {
			return name
		}
	}
	return ""
}

// withoutSurplus drops a holder, if there is one too many. A leader hands over first.
func (g *Group) withoutSurplus(r configuration) (next configuration, due bool) {
	name := g.surplus(r)
	if name == "" || name == g.core.name {
		return r, false
	}
	return r.withoutHolder(name), true
}

// surplus picks the holder to drop from a configuration, if it has one too many. That is the one in the zone
// of the newest, so that no zone is left with two of three. Failing that, a silent holder goes first.
func (g *Group) surplus(r configuration) string {
	if len(r.holders) <= len(g.wanted) {
		return ""
	}
	if r.isJoint() {
		return r.outgoing
	}
	if name := g.replacedBy(r.holders[len(r.holders)-1], r); name != "" {
		return name
	}
	unwanted := func(name string) bool { return !slices.Contains(g.wanted, name) }
	if i := slices.IndexFunc(r.holders, func(name string) bool { return unwanted(name) && g.isSilent(name) }); i >= 0 {
		return r.holders[i]
	}
	if i := slices.Index(g.wanted, r.holders[len(r.holders)-1]); i >= 0 && unwanted(r.holders[i]) {
		return r.holders[i]
	}
	return r.holders[slices.IndexFunc(r.holders, unwanted)]
}

// couldCommit reports whether a configuration has two voters or more, and a quorum of them keeps up.
func (g *Group) couldCommit(r configuration) bool {
	return len(r.voters) >= 2 && r.hasQuorum(func(name string) bool {
		rep := g.recentReport(name)
		return name == g.core.name || rep != nil && rep.phase == joined && g.keepsUp(name)
	})
}

// keepsUp reports whether a member has all that was committed one heartbeat ago.
func (g *Group) keepsUp(name string) bool { return g.hasSynced(name, g.commitAtHeartbeat) }

func (g *Group) hasSynced(name string, index uint64) (ok bool) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		ok = ok || id == idOf(name) && p.Match >= index
	})
	return ok
}

// placementOf digests where a topology puts a shard, so that stores can tell
// whether they have read the same one.
func placementOf(stores []string) uint64 { return xxhash.Sum64String(strings.Join(stores, "\x00")) }

// disputed reports whether a store that should hold the shard has read a different topology. Moves
// wait for that to end, or else successive leaders could move a replica back and forth.
func (g *Group) disputed() bool {
	return slices.ContainsFunc(g.wanted, func(name string) bool {
		rep := g.recentReport(name)
		return rep != nil && !rep.gone && rep.placement != placementOf(g.wanted)
	})
}

// isRevived reports whether the replica has gone on without the newest configuration: it has committed past that one's
// index, or in a term that one of its holders has not reached, or is in touch with a leader that it has dropped. One whose own log has dropped it has handed on all that it had.
func (s survey) isRevived(leads bool) bool {
	own, newest := s.log.configuration(), s.newest
	if !s.log.exists() || !own.before(newest) || !own.holds(s.self) {
		return false
	}
	committed := s.log.baseAt(s.log.commit).position
	lacksIt := func(name string) bool {
		r := s.of(name)
		return r != nil && r.commit >= committed.index && r.last.term < committed.term
	}
	return committed.index >= newest.index || slices.ContainsFunc(newest.holders, lacksIt) || slices.ContainsFunc(own.voters, func(name string) bool {
		r := s.recent(name)
		return r != nil && r.phase == joined && r.configuration.before(newest) && !newest.has(name) && (r.leading || leads)
	})
}

// isSuccessor reports whether a store has the shard as of the newest configuration, and has applied as much as this replica's
// log has committed. Word of that configuration is not enough, since a tombstone gives it even if all the stores that it names have lost their disks.
func (g *Group) isSuccessor(name string) bool {
	newest, r := g.newestConfiguration(), g.reportOf(name)
	return r != nil && newest.holds(name) && r.sound && !r.configuration.before(newest) && (!g.log.exists() || r.applied >= g.ownCommit().index)
}

// retire deletes a replica that neither the topology nor the group wants, and whose vote no longer counts.
//
// One that has any data goes only at the moment when a successor says that it has all of that, and is set aside if the
// successor's trace does not show it. reporter is the store whose report has just come, if any.
func (g *Group) retire(reporter string) {
	name := g.core.name
	g.awaitsSuccessor = false
	if slices.Contains(g.wanted, name) || g.working || g.activity != idle || g.yields() {
		return
	}
	if r := g.newestConfiguration(); r.index == 0 || r.needs(name) {
		return
	}
	hasData := g.log.exists() || g.isTraced() || g.machine.Unloaded()
	switch {
	case g.survey().isRevived(g.leads()):
		g.giveWay("the shard had moved away, and has gone on here too, from old disks", g.newestConfiguration())
		return
	case g.sound() && g.applied < g.log.commit && g.machineErr == nil && g.log.damage == nil:
		return // the machine's trace does not show all of the log yet
	case !g.sparesChildren(g.newestConfiguration().births):
		return
	case hasData && (!g.isSuccessor(reporter) || g.mayYetShow(g.reportOf(reporter))):
		g.awaitsSuccessor = true
		return
	case hasData && !g.showsAll(g.reportOf(reporter).trace):
		g.giveWay("the shard has moved away, and its new stores cannot show that they have all that this one has", g.newestConfiguration())
		return
	}
	g.logger.Info("the shard has moved away; deleting its replica")
	if g.recovery.term != 0 {
		g.endRecovery(errors.New("the shard has moved to another store"))
	}
	g.noteMissedBirths()
	g.forget()
	g.phase = retired
	g.publish()
	g.work(func() func() {
		err := g.machine.Wipe()
		return func() {
			if err != nil {
				g.logger.Warn("could not delete the replica's files", "err", err)
			}
			g.core.remove(g)
		}
	})
}
