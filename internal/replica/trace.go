package replica

import (
	"errors"
	"slices"
)

// A replica gives up its machine or its log only for a peer's trace that shows what is in them (Machine.Trace). Terms and
// indexes are no proof, since a shard that has gone on from old disks uses them again.

const notShown = "its peers cannot show that they have all that it has committed"

// isTraced reports whether the machine has a trace of this history. Damaged files do not spoil that of one which has loaded.
func (g *Group) isTraced() bool { return g.applied > 0 && !g.log.machineCorrupt }

// showsMachine reports whether a trace shows all that the machine has applied.
func (g *Group) showsMachine(trace []byte) bool { return !g.isTraced() || g.machine.LeadsTo(trace) }

// showsLog reports whether a trace shows the log up to an index that is committed, unless the machine has applied that.
func (g *Group) showsLog(trace []byte, through uint64) bool {
	lead, index := g.log.firstProposal(through, -1)
	return index == 0 || g.isTraced() && g.applied >= index || g.machine.Shows(trace, lead, index)
}

// hasUnjudgedFiles reports whether the machine could not load, and no entry of the log says what is in its files.
func (g *Group) hasUnjudgedFiles() bool {
	_, index := g.log.firstProposal(g.log.commit, -1)
	return g.applied == 0 && (index == 0 || g.log.lost) && g.machine.Unloaded()
}

// showsAll reports whether a successor's trace shows every write that this replica may have helped to acknowledge.
func (g *Group) showsAll(trace []byte) bool {
	// The writes of a leader that the successor has followed were handed on, or never acknowledged.
	if lead, index := g.log.firstInDoubt(); index > 0 && !g.machine.Shows(trace, lead, 0) {
		return false
	}
	return g.showsMachine(trace) && g.showsLog(trace, g.log.commit) && !g.hasUnjudgedFiles()
}

// firstInDoubt returns the first proposal that may have been committed unknown to this log, or an index of 0.
// A leader takes writes once its term's first entry is committed.
func (l *log) firstInDoubt() (lead, index uint64) {
	if lead, index = l.firstProposal(l.commit+1, 1); index > 0 && l.baseAt(index).term == l.baseAt(l.commit).term {
		return lead, index
	}
	return 0, 0
}

// mayYetShow reports whether a successor has still to apply as far as that proposal.
func (g *Group) mayYetShow(successor *report) bool {
	_, index := g.log.firstInDoubt()
	return successor.applied < index && !g.showsAll(successor.trace)
}

// peersShow reports whether the report of some peer that has applied an index shows something. If there are such peers and
// none does, the replica gives way.
func (g *Group) peersShow(index uint64, shows func(*report) bool) bool {
	refuted := false
	for _, p := range g.core.peers {
		if r := g.recentReport(p.name); r != nil && r.sound && r.applied >= index && len(r.trace) > 0 {
			if shows(r) {
				return true
			}
			refuted = true
		}
	}
	if refuted && !g.yields() {
		g.giveWay(notShown, configuration{})
	}
	return false
}

func (g *Group) peersShowMachine() bool {
	return !g.isTraced() || g.peersShow(g.applied, func(r *report) bool { return g.showsMachine(r.trace) })
}

// peersShowLog compares as late an entry as it can, since a trace drops early leaders. That entry vouches for all before it.
func (g *Group) peersShowLog(through uint64) bool {
	return g.showsLog(nil, through) || g.peersShow(through, func(r *report) bool { return g.showsLog(r.trace, min(g.heldByQuorum(), r.applied)) })
}

// mayLackEntries reports whether a peer may have to give up its machine or its log for this replica's, and so needs its trace.
func (g *Group) mayLackEntries(p *peer) bool {
	r := p.reports[g.shard]
	return r != nil && !r.gone && (!r.sound || r.commit < g.log.base.index)
}

// wouldDropWrites reports whether a snapshot would take the place of committed entries that it does not show. Restore
// looks only for those that the machine has applied, and refuses a snapshot that is damaged.
func (g *Group) wouldDropWrites(dir string, at base) bool {
	if at.index <= g.log.base.index || g.log.has(at.position) {
		return false
	}
	trace := g.machine.TraceOf(dir)
	return trace != nil && (!g.showsLog(trace, g.heldByQuorum()) || g.hasUnjudgedFiles())
}

// keepUnjudgedFiles sets them aside once a peer could replace them, unless the log goes on, and so can come to vouch for them.
func (g *Group) keepUnjudgedFiles() {
	isSound := func(p *peer) bool { r := g.recentReport(p.name); return r != nil && r.sound }
	goesOn := g.log.exists() && g.outrunAt <= g.log.commit
	if !goesOn && g.activity != installing && slices.ContainsFunc(g.core.peers, isSound) && g.hasUnjudgedFiles() {
		g.giveWay("its samples are damaged, and it has no log to say what is in them", configuration{})
	}
}

// makeRoom deletes the machine's state before the snapshot that is to replace it has come.
func (g *Group) makeRoom(done func(error)) {
	var reached uint64 // by some peer, since the log may be following a leader, and so be ahead of every report
	for _, name := range g.sources() {
		reached = max(reached, g.reportOf(name).applied)
	}
	if g.yields() || !g.peersShowMachine() || g.machine.Unloaded() && (reached == 0 || !g.peersShowLog(min(g.log.commit, reached))) {
		done(errors.New("the disk is too full for two copies of the shard, and no peer has shown that it has all of this one"))
		return
	}
	if !g.sparesChildren(g.newestConfiguration().births) {
		done(errChildNotShown)
		return
	}
	if g.applied > 0 {
		g.logger.Warn("the disk is too full for two copies of the shard; deleting the outdated one first")
	}
	g.replaceMachine(g.machine.Clear, func(err error) { g.applied = 0; done(err) })
}
