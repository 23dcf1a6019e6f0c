package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// forkTerms is the least by which `fanout recover` raises the term, so as to
// pass that of any replica that is out of reach.
const forkTerms = 1 << 20

// A fork is where `fanout recover` began a new history. It is the one step that
// can lose acknowledged writes, and nothing but an operator takes it.
type fork struct {
	term uint64   // the first of the new history; 0 if there has been no fork
	kept position // the end of what it kept of the old
}

// possible reports whether f is no fork, or one that a recovery could have made.
func (f fork) possible() bool {
	return f == fork{} || f.term >= forkTerms && f.kept.index >= FoundingIndex
}

// leaderless reports whether neither this replica nor any in reach knows of a leader.
func (g *Group) leaderless() bool {
	return g.leader == 0 && !slices.ContainsFunc(g.core.peers, func(p *peer) bool {
		r := g.recentReport(p.name)
		return r != nil && r.leading
	})
}

// obeyRecover acts on `fanout recover`, but only while the shard has no leader.
func (g *Group) obeyRecover() {
	switch asked := g.core.host.recoveryAsked(g.shard); {
	case asked && g.leaderless():
		g.logger.Warn("going on from the replicas in reach, as an operator asked; acknowledged writes may be lost")
		g.stopRaft()
		g.rejoin = rejoin{forced: true, heardOf: g.heardOf}
	case asked || g.forced && !g.leaderless():
		g.logger.Warn("ignoring `fanout recover`: the shard has a leader")
		if g.forced {
			g.rejoin = rejoin{heardOf: g.heardOf}
		}
	}
}

// partner returns the other store in reach with the best log, if it may hold the shard.
func (g *Group) partner() (name string, best *report) {
	for _, other := range slices.Concat(g.newestConfiguration().holders, g.wanted) {
		if r := g.recentReport(other); r != nil && !r.gone && (best == nil || best.last.before(r.last)) {
			name, best = other, r
		}
	}
	return name, best
}

// pollSurvivors is the poll of a forced replica, for which one other store is enough.
func (g *Group) pollSurvivors() poll {
	_, r := g.partner()
	if r == nil {
		return poll{silent: g.wanted}
	}
	return poll{term: max(g.log.term, r.term), best: later(g.log.last(), r.last)}
}

// fork commits, without a quorum, a configuration whose voters are this replica and its partner. Only
// `fanout recover` leads here. Any other holder gets its vote back once it is heard.
func (g *Group) fork(term uint64) bool {
	l, r := g.log, g.newestConfiguration()
	partner, _ := g.partner()
	fromMachine := !l.machineCorrupt && g.applied > l.last().index
	if partner == "" || !l.exists() && !fromMachine || g.working || g.fetching {
		return false
	}
	if r.index == 0 {
		r.holders = g.wanted
	}
	r = r.withVoter(g.core.name).withVoter(partner)
	r.voters, r.outgoing = []string{g.core.name, partner}, ""
	// The term is drawn so that, should two stores fork at once, one history prevails.
	r.fork = fork{max(term, l.term) + forkTerms + g.core.rand.Uint64N(forkTerms), l.last()}
	l.enterTerm(r.fork.term, idOf(g.core.name))
	if fromMachine {
		r.index, r.fork.kept = g.applied, position{index: g.applied}
		// The base has no stamp, since one from this store's wall clock alone would move the shard's clock.
		l.cut(base{position{l.term, g.applied}, 0, r})
	} else if e := r.entry(l.term, l.last().index+1); !g.saveEntries([]*raftpb.Entry{e}, e.GetIndex()) {
		return false
	}
	g.forced, g.rejoinAt = false, l.last()
	return true
}

// obeyFork discards this replica's log and state if it has committed entries that a fork has dropped.
// It does so only once a peer's log has entered the new history. Otherwise one false report would
// erase every replica, as each passed the news to the next.
func (g *Group) obeyFork() {
	l, f := g.log, g.newestConfiguration().fork
	hasEntered := func(p *peer) bool {
		r := p.reports[g.shard]
		return r != nil && r.configuration.fork == f && r.last.term >= f.term
	}
	if f.term <= l.configuration().fork.term || !slices.ContainsFunc(g.core.peers, hasEntered) {
		return
	}
	if own := g.ownCommit(); f.kept.before(own) || own.index > f.kept.index {
		g.logger.Warn("`fanout recover` has written off entries that this replica has; it will be fetched from a peer")
		g.forget()
		l.machineCorrupt = true
	}
}

// ownCommit returns a position that every complete log has reached, by the
// evidence of this disk. The machine can be ahead of the log, so it may name no entry.
func (g *Group) ownCommit() position {
	at := g.log.baseAt(g.log.commit).position
	if !g.log.machineCorrupt {
		at.index = max(at.index, g.applied)
	}
	return at
}

// whyStuck describes a shard that cannot go on without a store that is away, or an operator.
func (g *Group) whyStuck() string {
	if g.retired || !g.leaderless() {
		return ""
	}
	if g.showsLoss(g.poll()) {
		return fmt.Sprintf("two disks of shard %d are gone, and writes that only they held may be lost: "+
			"put one back, or accept that and run `fanout recover --shard %[1]d` on the store that still has its data", g.shard)
	}
	if r := g.log.configuration(); g.joined && len(r.voters) == 2 {
		for _, name := range r.voters {
			if name != g.core.name && g.core.unheardFor(name) > steadyFor {
				return fmt.Sprintf("shard %d takes no writes without %s, one of its only two voters: "+
					"start that store, even on an empty disk, or see `fanout recover --help`", g.shard, name)
			}
		}
	}
	return ""
}
