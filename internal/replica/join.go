package replica

import (
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
)

// A rejoin is a replica's way from a disk that it cannot trust to one that Raft can.
//
// The disk may be empty or an old copy, so the replica may have acknowledged
// entries and cast votes that it no longer knows of. But each such entry is in
// the log of another voter too, and whoever it voted for has saved that term. So
// it polls the other voters, takes the latest of their terms with its vote
// spent, and copies the best of their logs (repair.go). Only then does it start
// its Raft node, which needs no special rules. docs/replication.md has the argument.
type rejoin struct {
	polled bool // a poll has been conclusive since the start
	joined bool // the log has reached rejoinAt, so Raft may run
	// rejoinAt is the end of the best log in a conclusive poll. Any such poll will
	// do, so it is the earliest of them: a target that rose could never be reached under load.
	rejoinAt position
	// knownCommit is the latest entry that any replica reported as committed. It
	// commits nothing here. If no voter's log reaches it, two disks have lost it.
	knownCommit position
	knownFork   uint64 // the term of the fork in whose history that is
	// answerAfter is a log end past which the machine must get before it answers.
	answerAfter position
	heardOf     configuration // see newestConfiguration
	forced      bool          // an operator has run `fanout recover` here
	repair
}

// A poll is what the replicas that must be asked have reported in this process's lifetime.
type poll struct {
	silent []string // those that have not
	lost   int      // logs that are known to lack entries
	term   uint64   // the latest
	best   position // the latest end of a log
}

// poll asks everyone who may have led the group, or stood for election, with this replica's help.
func (g *Group) poll() poll {
	newest, own := g.newestConfiguration(), g.report()
	asked := newest.electorate()
	if newest.index == 0 {
		asked = slices.Clone(g.wanted) // only to learn that none of them has a log
	}
	p, anyJoined := poll{term: own.term, best: own.last}, false
	ask := func(names []string) {
		for _, name := range names {
			if !slices.Contains(asked, name) {
				asked = append(asked, name)
			}
		}
	}
	for i := 0; i < len(asked); i++ {
		r := g.reportOf(asked[i])
		if asked[i] == g.core.name {
			r = own
		} else if r == nil {
			p.silent = append(p.silent, asked[i])
			continue
		}
		p.term, p.best, anyJoined = max(p.term, r.term), later(p.best, r.last), anyJoined || r.joined
		if r.lost {
			p.lost++
		}
		if newest.before(r.proposed) { // it may be committed, unknown to all who have reported
			ask(r.proposed.voters)
		}
	}
	if p.lost > 0 && !anyJoined {
		// The configuration may come from an old disk, and the empty store may have left the group
		// long ago. The topology then names its successor, which the configuration lacks.
		for _, name := range g.wanted {
			if name != g.core.name && !newest.holds(name) && !slices.Contains(asked, name) && g.reportOf(name) == nil {
				p.silent = append(p.silent, name)
			}
		}
	}
	return p
}

// showsLoss reports whether, by a poll, a committed entry may be on no disk that is left.
func (g *Group) showsLoss(p poll) bool {
	return p.lost > 1 || len(p.silent) == 0 && p.best.before(g.knownCommit)
}

// noteCommit takes in a peer's word on how far the log is committed. Replicas pass
// that word on, so a false one would outlive every restart but for two rules. A
// leader has all that is committed, so while there is one only its word counts. And
// `fanout recover` voids all that was said of the history before it.
func (g *Group) noteCommit(from *peer, r *report) {
	if fork := g.newestConfiguration().fork.term; fork > g.knownFork {
		g.knownCommit, g.knownFork = position{}, fork
	}
	switch {
	case r.configuration.fork.term < g.knownFork:
	case g.leads():
		g.knownCommit = position{}
	case g.leader == from.id:
		g.knownCommit = r.knownCommit
	case g.leader == raft.None:
		g.knownCommit = later(g.knownCommit, r.knownCommit)
	}
}

// join takes whichever step towards joining is due.
func (g *Group) join() {
	p := g.poll()
	if g.forced {
		p = g.pollSurvivors()
	}
	if len(p.silent) == 0 && (g.forced || !g.showsLoss(p)) {
		if !g.polled || p.best.before(g.rejoinAt) {
			g.polled, g.rejoinAt = true, p.best
			g.log.enter(p.term, idOf(g.core.name))
		}
	}
	switch {
	case !g.polled:
	case g.log.last().before(g.rejoinAt):
		g.askForExcerpt()
	case g.forced && !g.fork(p.term):
	case g.log.exists():
		g.joined, g.answerAfter = true, later(g.answerAfter, g.rejoinAt)
		g.log.lost, g.log.dirty = false, true
	}
}

// enter raises the term to one in which the replica may have voted, so it spends its vote on itself.
func (l *log) enter(term, self uint64) {
	if term > l.term || term == l.term && l.vote == 0 {
		l.term, l.vote, l.dirty = term, self, true
	}
}

// forget gives up the log, and starts over as an empty disk would.
func (g *Group) forget() {
	g.stopRaft()
	g.log.erase(g.newestConfiguration())
	g.rejoin = rejoin{}
	g.core.newIncarnation()
}

func (g *Group) caughtUp() bool {
	if r := g.log.configuration(); r.incoming == g.core.name && g.applied < r.index {
		return false // no backfill waited for it until it was in the configuration
	}
	return g.joined && g.sound() && g.answerAfter.before(g.stampedAt)
}

func (g *Group) noSoundCopy() bool {
	isSound := func(p *peer) bool { return p.reports[g.shard] != nil && p.reports[g.shard].sound }
	return !g.restoring && len(g.poll().silent) == 0 && !slices.ContainsFunc(g.core.peers, isSound)
}

func (g *Group) whyNotPolled() string {
	return "waiting to compare logs with " + strings.Join(g.poll().silent, " and ")
}
