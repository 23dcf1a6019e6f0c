package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A repair is how a replica that has not joined copies the end of a better log,
// one excerpt at a time. It acknowledges nothing, so no commit rests on the copy.
type repair struct {
	matched uint64 // the index up to which the log is known to equal the source's
	asked   string // the peer whose excerpt is on its way
	askAt   int    // the tick from which to ask again
}

// isAwaited reports whether the shard can commit nothing until this replica has joined.
func (g *Group) isAwaited() bool {
	r := g.newestConfiguration()
	return len(r.voters) == 2 && r.votes(g.core.name)
}

// askForExcerpt asks the peer in reach that has the best log. A replica with no log, or one that the
// peers' logs no longer reach, first gets their machine's state, unless it is awaited.
// A repair copies no log that falls short of the poll's best: its end may be due to be overwritten, and must not reach a quorum (heldByQuorum).
func (g *Group) askForExcerpt() {
	outrun := !g.log.exists() || g.outrunAt > g.log.commit
	if outrun && !g.isAwaited() || g.core.ticks < g.askAt || g.recentReport(g.asked) != nil {
		return
	}
	source, best := "", g.log.last()
	for _, p := range g.core.peers {
		if r := g.recentReport(p.name); r != nil && best.before(r.last) && (g.phase != repairing || !r.last.before(g.rejoinAt)) {
			source, best = p.name, r.last
		}
	}
	if source == "" {
		return
	}
	g.repair = repair{matched: max(g.matched, g.log.commit), asked: source}
	request := g.repair
	g.fetchExcerpt(source, g.matched, func(x excerpt, err error) {
		if g.repair != request {
			return // it has asked another since, or started over
		}
		if g.repair = (repair{}); err == nil {
			err = g.takeExcerpt(x, request.matched)
		}
		if err != nil {
			g.logger.Warn("could not copy a peer's log; will try again", "from", source, "err", err)
			g.repair = repair{askAt: g.core.ticks + heartbeatTicks}
		}
	})
}

// takeExcerpt overwrites entries as a follower would. A log that ends later than
// ours holds whatever ours has helped to commit, so no such entry is overwritten.
func (g *Group) takeExcerpt(x excerpt, after uint64) error {
	l, held := g.log, g.heldByQuorum()
	switch {
	case g.phase != repairing && g.phase != recovering:
		return nil
	case !l.last().before(x.last):
		return errors.New("it is no longer the better one")
	case x.start.index > after && l.has(x.start.position):
		g.matched = x.start.index
		return nil
	case x.start.index > after && g.isAwaited() && x.tip.index == 0:
		return errors.New("it has no sound copy of what came before")
	case x.start.index > after && g.isAwaited() && g.sound() && (g.applied < l.commit || g.machine.Durable() < min(g.stampedAt.index, l.commit)):
		// The log is about to go, and nothing has shown yet that the peer has all that it committed.
		g.checkpoint()
		g.askAt = g.core.ticks + 1
		return nil
	case x.start.index > after && (g.isAwaited() || held > l.commit) && !g.peersShowLog(min(held, x.start.index)):
		g.askAt = g.core.ticks + 1
		return nil
	case x.start.index > after && g.isAwaited() && (!g.sparesChildren(x.start.configuration.births) || !g.mayDropFrom(l.commit+1)):
		g.askAt = g.core.ticks + 1
		return nil
	case x.start.index > after && g.isAwaited() && !g.hasUnjudgedFiles():
		// It goes on as one whose machine is damaged: the log votes and acknowledges while the machine is fetched.
		l.machineCorrupt, l.seed = l.machineCorrupt || !l.exists(), seed{}
		g.restartLogAt(x.start)
		return nil
	case x.start.index > after:
		g.outrunAt = x.start.index
		return nil
	case !l.has(x.previous) && after == l.commit:
		return g.contradicted(after)
	case !l.has(x.previous):
		return nil // the logs part somewhere after the commit index, so the copy starts again from there
	}
	var fresh []*raftpb.Entry
	if i := slices.IndexFunc(x.entries, func(e *raftpb.Entry) bool { return !l.has(position{e.GetTerm(), e.GetIndex()}) }); i >= 0 {
		if fresh = x.entries[i:]; fresh[0].GetIndex() <= held {
			return g.contradicted(fresh[0].GetIndex())
		}
	}
	if !g.mayOverwrite(fresh) {
		g.askAt = g.core.ticks + 1
		return nil
	}
	l.enterTerm(x.last.term, idOf(g.core.name))
	matched := x.previous.index + uint64(len(x.entries))
	if !g.saveEntries(fresh, max(l.commit, min(x.commit, matched))) {
		return g.core.writeErr
	}
	g.matched = matched
	return nil
}

// heldByQuorum returns the commit index or, during a repair, a later one that this log and another voter's both had when
// they started. Those entries may have been acknowledged, although neither had time to save that they were committed.
func (g *Group) heldByQuorum() uint64 {
	if g.phase == repairing && g.log.has(g.found) {
		return max(g.log.commit, g.foundByQuorum)
	}
	return g.log.commit
}

// noteFoundByQuorum keeps what reports say of that, since the store drops them whenever another of its shards gives way.
func (g *Group) noteFoundByQuorum() {
	own := g.log.configurationAt(g.log.last().index)
	if !own.votes(g.core.name) || len(own.voters) > topology.Replicas && !own.isJoint() {
		g.foundByQuorum = 0
		return
	}
	for _, name := range own.voters {
		isOfPair := func(voter string) bool { return voter == name || voter == g.core.name }
		if r := g.reportOf(name); r != nil && r.found.term == g.found.term && own.hasQuorum(isOfPair) {
			g.foundByQuorum = max(g.foundByQuorum, min(r.found.index, g.found.index))
		}
	}
}

// contradicted handles a better log of the same history that lacks a committed entry. The shard has then gone on
// from two disks that were out of date.
func (g *Group) contradicted(index uint64) error {
	err := fmt.Errorf("the shard has gone on without entry %d, which this replica knows to be committed", index)
	if g.phase != recovering {
		g.giveWay(err.Error(), configuration{})
	}
	return err
}

// saveEntries writes to the log of a replica whose Raft node is not running.
func (g *Group) saveEntries(entries []*raftpb.Entry, commit uint64) bool {
	state := &raftpb.HardState{Term: new(g.log.term), Vote: new(g.log.vote), Commit: &commit}
	return g.core.save([]ready{{g, raft.Ready{HardState: state, Entries: entries, MustSync: true}}})
}
