package replica

import (
	"cmp"
	"fmt"
	"slices"
)

// Terms are counted in bands of forkTerms each, and every fork begins in a later band than the history that it ends.
const forkTerms = 1 << 20

func bandOf(term uint64) uint64 { return term / forkTerms }

// forkTerm returns the first term of a history that goes on from one that has reached a term. It skips a band, so as to
// pass the term of any replica that is out of reach, and more by salt, so that no two forks share a band.
func forkTerm(after, salt uint64) uint64 { return (bandOf(after) + 2 + salt%forkTerms) * forkTerms }

// A fork is where an operator began a new history of a shard, by `fanout recover` (recover.go) or by
// restoring all of its stores (restore.go).
// It is the one step that can leave acknowledged writes behind, so it is refused until every witness
// (witness.go) has been heard, and while stores that the topology does not list could be a quorum.
type fork struct {
	term uint64   // the first of the new history; 0 if there has been no fork
	kept position // the end of what it kept of the old; of term 0 if it kept a machine's state and no log
}

// possible reports whether f is no fork, or one that an operator could have made.
func (f fork) possible() bool {
	return f == fork{} || f.term >= forkTerms && f.kept.index >= FoundingIndex
}

// drops reports whether a log that has reached p has entries which f did not keep.
func (f fork) drops(p position) bool { return f.kept.before(p) || p.index > f.kept.index }

// endsAtFork reports whether the log has a fork, and nothing that was written under it.
func (l *log) endsAtFork() bool {
	f := l.configuration().fork
	return f.term != 0 && l.last().term == f.term
}

// mayLackFork reports whether the replica has saved a fork's term, as a pledge does, and does not know what came of it.
func (s survey) mayLackFork() bool {
	l := s.log
	return l.exists() && bandOf(l.term) > bandOf(max(l.last().term, s.newest.fork.term))
}

// mayHaveBeenLeftOut reports whether the topology has changed twice since the newest configuration. One change may have removed a voter for
// a fork, and the next have listed it again. Neither it nor a peer whose disk has gone back would know, so they ask the other holders.
func (s survey) mayHaveBeenLeftOut() bool {
	return s.newest.index > 0 && s.topology.Version >= s.newest.version+2
}

// leaderless reports whether neither this replica nor any in reach, of whatever history, knows of a leader.
func (g *Group) leaderless() bool {
	return g.leader == 0 && !slices.ContainsFunc(g.core.peers, func(p *peer) bool {
		r := p.anyReport(g.shard)
		return r != nil && r.leading && g.core.hears(p)
	})
}

// quorumWithout returns voters that could commit without any of the named stores, or nil if there are
// none. It tries each configuration that may be in force, and the topology, in case all of those are old.
// Two of four voters are enough, since they may not know that the fourth has been added. A holder counts
// as a voter, since it may have got its vote back after an old disk's time.
func (s survey) quorumWithout(names []string) []string {
	var candidates [][]string
	add := func(r configuration, voters []string) {
		if r.isJoint() { // The outgoing voter and its successor are no majority of either side.
			before, after := r.sides()
			candidates = append(candidates, before, after)
		} else {
			candidates = append(candidates, voters)
		}
	}
	if !s.isBygone() {
		add(s.oldestInForce(), with(s.newest.holders, s.newest.outgoing))
	}
	candidates = append(candidates, s.wanted)
	for _, r := range s.proposedOn(names) {
		add(r, r.voters)
	}
	for _, voters := range candidates {
		rest := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return slices.Contains(names, name) })
		if len(rest) >= 2 {
			return rest
		}
	}
	return nil
}

// isBygone reports whether only tombstones know of the newest configuration, and the shard has left that too. A tombstone
// never hears that the shard has gone on. So it has, if two stores of that configuration have no replica, or have since been removed.
func (s survey) isBygone() bool {
	hasIt := func(p *peer) bool {
		r := p.reports[s.shard]
		return r != nil && !r.gone && !r.configuration.before(s.newest)
	}
	if s.log.exists() || s.newest.index == 0 || slices.ContainsFunc(s.peers, hasIt) {
		return false
	}
	stores := with(s.newest.holders, s.newest.outgoing)
	left := slices.DeleteFunc(slices.Clone(stores), func(name string) bool {
		r := s.recentWord(name)
		return r != nil && r.gone || !s.lists(name) && s.topology.Version > s.newest.version
	})
	return len(left) <= len(stores)-2 && len(slices.DeleteFunc(left, func(name string) bool { return slices.Contains(s.wanted, name) })) < 2
}

// oldestInForce returns the joint configuration that the newest has ended, if this replica's log shows one, or else the newest.
func (s survey) oldestInForce() configuration {
	if own := s.log.configuration(); !own.before(s.newest) && own.index > s.log.base.index {
		if previous := s.log.configurationAt(own.index - 1); previous.isJoint() && previous.fork == own.fork {
			return previous
		}
	}
	return s.newest
}

// proposedOn returns the configurations in the named stores' logs that may have followed the newest.
func (s survey) proposedOn(names []string) (proposed []configuration) {
	for _, name := range names {
		r := s.of(name)
		if name == s.self {
			r = s.log.report(s.phase)
		}
		if r != nil && s.newest.before(r.proposed) {
			proposed = append(proposed, r.proposed)
		}
	}
	return proposed
}

// isVoid reports whether the old history has gone on past a fork, and the new one has not. That happens if the
// store that forked was lost before its partner had the entry. Nothing was acknowledged under such a fork.
func (rs reports) isVoid(forked configuration, ownEnd position) (void bool) {
	f := forked.fork
	if f.term == 0 || forked.identity == 0 || ownEnd.term > f.term {
		return false
	}
	for _, p := range rs.peers {
		switch r := p.anyReport(rs.shard); {
		case r == nil || r.last.term <= f.term:
		case r.configuration.sameHistory(forked) || r.proposed.identity == forked.identity:
			return false
		case forked.descendsFrom(r.configuration):
			void = true
		}
	}
	return void
}

// dropVoidFork goes back to the old history.
func (g *Group) dropVoidFork() {
	r := g.newestConfiguration()
	if !g.reports().isVoid(r, g.log.last()) {
		return
	}
	if g.log.knownConfiguration().fork == r.fork {
		g.giveWay("the shard went on without the recovery that this replica has", configuration{})
	}
	g.heardOf, g.knownCommit, g.knownFork = configuration{}, position{}, 0
}

// obeyFork takes this replica out of a history that a fork has ended, and gives way if
// it has committed entries that the fork dropped. It does so only once a peer's log has entered the new
// history. Otherwise one false report would stop every replica, as each passed the news to the next.
func (g *Group) obeyFork() {
	l, f := g.log, g.newestConfiguration().fork
	hasEntered := func(p *peer) bool {
		r := p.reports[g.shard]
		return r != nil && r.configuration.fork == f && r.last.term >= f.term
	}
	if f.term <= l.configuration().fork.term || !slices.ContainsFunc(g.core.peers, hasEntered) {
		return
	}
	committed := g.ownCommit()
	if l.boundFor.fork == f || bandOf(g.appliedTerm) == bandOf(f.term) { // What the machine has beyond the log was fetched from the new history.
		committed = l.baseAt(l.commit).position
	}
	if f.drops(committed) {
		g.giveWay("`fanout recover` or `fanout restore` has written off entries that this replica has", g.newestConfiguration())
	} else if (g.phase == repairing || g.phase == joined) && g.rejoinAt.term < f.term {
		g.pollAgain()
	}
}

// ownCommit returns a position that every complete log has reached, by the
// evidence of this disk. The machine can be ahead of the log, so it may name no entry.
func (g *Group) ownCommit() position {
	at := g.log.baseAt(g.log.commit).position
	if !g.log.machineUnfit() {
		at.index = max(at.index, g.applied)
	}
	return at
}

// whyStuck describes a shard that cannot go on without a store that is away, or an operator.
func (g *Group) whyStuck() string {
	if g.phase == retired || !g.leaderless() {
		return ""
	}
	if g.log.seed.term != 0 && g.phase == polling && slices.Contains(g.wanted, g.core.name) {
		if b, awaits := g.awaitedSplit(); awaits && len(g.survey().notRestored())+len(g.survey().unheardWitnesses()) == 0 {
			return fmt.Sprintf("shard %d was restored here, and waits to hear that it has split off shard %d, which may have later writes: "+
				"start that shard's stores, or restore them too", g.shard, b.parent)
		}
		return cmp.Or(g.overlap(), g.survey().whyNotRolledBack())
	}
	if backs := g.log.backs; backs.term != 0 {
		return fmt.Sprintf("shard %d waits for %s to finish `fanout recover`: keep that store running, or start it, even on an empty disk", g.shard, backs.store)
	}
	commit := g.leastCommit()
	if g.phase == joined { // Its peers' reports may be of any age. If their disks have gone back, they poll, and say so themselves.
		commit = position{}
	}
	if g.survey().poll().showsLoss(commit) {
		if g.newestConfiguration().index == 0 && g.machine.Durable() == 0 { // It has heard only from stores that are as empty.
			if split := g.core.topology.SplitOf(g.shard); split != nil {
				return fmt.Sprintf("shard %d has yet to split off shard %d and come here, unless it has lost all its disks", g.shard, split.Parent)
			}
			if len(g.core.topology.Stores()) > len(g.wanted) {
				return fmt.Sprintf("shard %d has yet to come here from a store that has it, unless it has lost all its disks", g.shard)
			}
		}
		return fmt.Sprintf("two disks of shard %d are gone or have gone back to old copies, and writes that only they held may be lost: "+
			"put one back, or accept that and run `fanout recover --shard %[1]d` on the store that still has its data", g.shard)
	}
	if r := g.log.configuration(); g.phase == joined && len(r.voters) == 2 {
		for _, name := range r.voters {
			if name != g.core.name && g.core.unheardFor(name) > steadyFor {
				return fmt.Sprintf("shard %d takes no writes without %s, one of its only two voters: "+
					"start that store, even on an empty disk, or see `fanout recover --help`", g.shard, name)
			}
		}
	}
	return ""
}
