package replica

import (
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
)

// A standing is what a replica has learned about its own past.
//
// Its disk may be an old copy, so it may have acknowledged entries and cast
// votes that it no longer knows of. But whatever was committed with its help is
// on another voter too, and whoever it voted for has saved that term. So it
// asks the others, and takes the latest term and log end among their answers as
// its own promises. A live leader's word alone would not do: that leader may
// have been deposed, with this replica's forgotten vote.
type standing struct {
	joined  bool
	heardOf roster // see newestRoster
	// heardCommit is the latest commit that it was told of, and passes on.
	heardCommit position
	// floor is the latest log end that it was told of. Until its own log gets
	// there it does not stand, and votes for no log that ends earlier.
	floor position
	// bedrock is how far logs and machines had committed. A floor may rest on
	// entries that never were, and sink if they go, but not below this.
	bedrock position
	// answerAfter is a log end past which the machine must get before it answers.
	answerAfter position
	excused     bool // an operator has accepted the loss of two disks
}

func (g *Group) behind() bool { return g.log.last().before(g.floor) }

func (g *Group) caughtUp() bool {
	if r := g.log.roster(); r.learner == g.core.name && g.applied < r.index {
		return false // no backfill waited for it until it was in the roster
	}
	return g.joined && g.sound() && g.answerAfter.before(g.stampedAt)
}

// A census is what a group's voters have reported since this node's boot.
type census struct {
	reports []*report // without our own
	silent  []string
	voters  int
	votes   bool     // this replica is one of them
	lost    int      // our own log included
	best    position // the latest end of a log, our own included
	excused bool
}

func (g *Group) census() census {
	voters := g.newestRoster().voters
	// Without a roster, none that has reported has a log. They may be
	// newcomers, who know nothing of our votes.
	noRoster := len(voters) == 0
	if noRoster {
		voters = g.wanted
	}
	c := census{voters: len(voters), votes: slices.Contains(voters, g.core.name), best: g.log.last(), excused: g.excused}
	for _, name := range voters {
		r := g.reportOf(name)
		if r != nil {
			c.reports = append(c.reports, r)
			c.best, c.excused = later(c.best, r.last), c.excused || r.excused
		} else if name != g.core.name {
			c.silent = append(c.silent, name)
		}
		if r != nil && (r.lost || noRoster) || name == g.core.name && g.log.lost && !g.joined {
			c.lost++
		}
	}
	return c
}

// complete reports whether every quorum holds another voter that has reported.
// A voter must hear all others, even of four: a silent one may be a leader that has
// dropped a third, unknown to the rest, and then had a quorum in this replica alone.
func (c census) complete() bool {
	return len(c.silent) == 0 || !c.votes && len(c.reports) > c.voters-quorumOf(c.voters)
}

func quorumOf(voters int) int { return voters/2 + 1 }

func (g *Group) join() {
	c := g.census()
	if !c.complete() || c.lost > 1 && !c.excused {
		return
	}
	l := g.log
	term := l.term
	for _, r := range append(c.reports, g.report()) {
		if term = max(term, r.term); !g.excused {
			g.heardCommit, g.bedrock = later(g.heardCommit, r.committed), later(g.bedrock, r.bedrock())
		}
	}
	if term > l.term || l.vote == raft.None {
		l.term, l.vote = term, idOf(g.core.name) // it may have voted in this term: it will not again
	}
	l.dirty = true
	g.joined, g.floor = true, later(g.bedrock, c.best)
	if g.excused && g.applied > g.floor.index && !l.spoilt {
		g.refound()
	}
	g.answerAfter = g.floor
}

// refound starts the log anew from a machine that is ahead of every log left.
func (g *Group) refound() {
	r := roster{index: g.applied, voters: g.newestRoster().voters, departures: g.newestRoster().departures}
	if len(r.voters) == 0 {
		r.voters = g.wanted
	}
	g.log.term++
	g.floor = position{g.log.term, g.applied}
	g.log.cut(base{g.floor, g.core.host.now(), r})
}

// forget gives up the log, and starts over as an empty disk would.
func (g *Group) forget() {
	g.stopRaft()
	g.log.erase(g.newestRoster())
	g.standing = standing{}
	g.core.reboot()
}

// atImpasse reports whether a committed entry may be on no disk that is left.
func (g *Group) atImpasse() bool {
	if g.leader != raft.None || g.retired {
		return false
	}
	c := g.census()
	return !c.excused && (c.lost > 1 || g.floorIsGone(c) && g.harmed(c))
}

func (g *Group) noSoundCopy() bool {
	c := g.census()
	return !g.restoring && len(c.silent) == 0 && !slices.ContainsFunc(c.reports, func(r *report) bool { return r.sound })
}

// floorIsGone reports whether the log that set the floor has since been cut short.
func (g *Group) floorIsGone(c census) bool { return len(c.silent) == 0 && c.best.before(g.floor) }

// harmed reports whether, besides the log that set the floor, another is known
// to have lost entries: our own, or whichever shared those that were committed.
func (g *Group) harmed(c census) bool { return g.log.lost || c.best.before(g.bedrock) }

// reviewFloor lowers a floor that no log will reach. If a peer's disk has
// failed, then ours is taken not to have, unless we know better.
func (g *Group) reviewFloor() {
	if !g.behind() {
		return
	}
	if c := g.census(); g.floorIsGone(c) && (c.excused || !g.harmed(c)) {
		g.floor, g.answerAfter = c.best, c.best
		if c.excused {
			g.heardCommit, g.bedrock = position{}, position{}
		}
	}
}

// heedRecovery gives up a machine that may hold entries which another replica,
// at an operator's word, is about to replace.
func (g *Group) heedRecovery() {
	if l := g.log; g.behind() && g.applied > l.commit && !l.spoilt && !g.excused && g.census().excused {
		l.spoilt, l.dirty = true, true
	}
}

// heedOperator acts on `fanout recover`, but only at an impasse.
func (g *Group) heedOperator() {
	switch asked := g.core.host.excused(g.shard); {
	case asked && g.atImpasse():
		g.logger.Warn("recovering from the logs that are left, as an operator asked; acknowledged writes may be lost")
		g.stopRaft()
		g.standing = standing{excused: true}
	case asked:
		g.logger.Warn("ignoring `fanout recover`: the shard is not known to have lost two disks")
	case g.excused && g.caughtUp() && g.census().lost == 0:
		g.excused = false
	}
}

func (g *Group) whyNotJoined() string {
	return "waiting to compare logs with " + strings.Join(g.census().silent, " and ")
}
