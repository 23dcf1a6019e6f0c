package replica

import (
	"fmt"
	"slices"
	"strings"
)

// A seed is what `fanout restore` leaves in place of a log. Nothing says that the backup is of the
// history that the replica's peers have, so to them it is an empty disk, and it is filled as one. Only
// if every store of the shard has a seed from the same backup, and no other two stores of the cluster
// hold the shard, do they fork there: that is a rollback, or the start of a new cluster.
type seed struct {
	fork               // that it offers; the term is salted with a digest of the backup
	stamp     int64    // of the backup's last entry
	ancestors []uint64 // of the history that would begin
	births    births
}

func seedOf(b base) seed {
	return seed{fork{seedTerm(b), position{index: b.index}}, b.stamp, b.configuration.lineage(), b.configuration.births}
}

// Restore writes the first log of a store whose machines come from Offer. bases are by shard.
func Restore(dir, name string, shards [][]string, bases [][]byte) error {
	return writeFirstLog(logIn(dir), name, shards, func(shard int) (state, error) {
		b, err := parseBase(bases[shard])
		return restoredState(b), err
	})
}

func restoredState(b base) state {
	return state{lost: true, machineCorrupt: true, seed: seedOf(b)}
}

// rollBack begins the log at the seed, if the shard's other stores have done so or are about to.
func (g *Group) rollBack() {
	l, s := g.log, g.survey()
	if len(s.notRestored()) > 0 || len(s.unheardWitnesses()) > 0 || s.quorumWithout(g.wanted) != nil || g.overlap() != "" {
		return
	}
	if _, awaits := g.awaitedSplit(); awaits || s.awaitsSeconded() {
		return
	}
	if !g.askedAgain {
		// One report may be so old that its store has been filled since. Only offers that are the same before and
		// after some moment show that no store had the shard at that moment.
		g.askedAgain = true
		g.core.newIncarnation()
		return
	}
	from := s.offer()
	r := configuration{index: from.kept.index, holders: g.wanted, voters: g.wanted, ancestors: from.ancestors, fork: from.fork, births: from.births}
	g.logger.Warn("every store of the shard has been restored from the same backup; its history goes on from there")
	g.rejoin = rejoin{} // what it has heard was of another history
	l.cut(base{position{r.fork.term, r.index}, from.stamp, r})
	l.enterTerm(r.fork.term, idOf(g.core.name))
	l.seed, l.machineCorrupt = seed{}, from.fork != l.seed.fork
	l.noteRefilled()
}

// awaitedSplit returns the birth that the restore has made for the shard (see Descent), until a replica of the parent
// has given up those hashes. A parent that still has them has later writes too, and will bear the child itself.
// The witnesses are asked again only after that, so they then tell of such a child.
func (g *Group) awaitedSplit() (made birth, awaits bool) {
	made, born := g.log.seed.births.of(g.shard)
	if !born || !g.log.seed.beginsAt(made) || g.askedAgain {
		return birth{}, false
	}
	hasSplit := func(r *report) bool {
		if r == nil || r.phase != joined {
			return false
		}
		b, born := r.configuration.births.of(g.shard)
		return born && r.applied >= b.Index
	}
	if parent := g.core.group(made.parent); parent != nil && hasSplit(parent.report()) {
		return birth{}, false
	}
	return made, !slices.ContainsFunc(g.core.peers, func(p *peer) bool { return hasSplit(p.anyReport(made.parent)) })
}

// offerOf returns the fork that a store's seed offers, or the one that it has made and not yet gone beyond.
func (rs reports) offerOf(name string) fork {
	switch r := rs.lastWord(name); {
	case r == nil:
		return fork{}
	case r.seed == fork{} && r.last == position{r.configuration.fork.term, r.configuration.fork.kept.index}:
		return r.configuration.fork
	default:
		return r.seed
	}
}

// notRestored returns the shard's other stores that are not known to have the same backup.
func (s survey) notRestored() []string {
	return slices.DeleteFunc(without(s.wanted, s.self), func(name string) bool { return s.offerOf(name) == s.offer().fork })
}

func (s survey) unheardWitnesses() []string {
	if uncalled := s.uncalled(); len(uncalled) > 0 {
		return uncalled
	}
	return slices.DeleteFunc(s.witnesses(), func(name string) bool { return s.lastWord(name) != nil })
}

func (s survey) whyNotRolledBack() string {
	if others := s.notRestored(); len(others) > 0 {
		return fmt.Sprintf("shard %d was restored here, and waits for %s: to go back to that backup, restore it on every store; "+
			"to keep later writes, start the stores that have them, or see `fanout recover --help`", s.shard, strings.Join(others, " and "))
	}
	if rest := s.quorumWithout(s.wanted); rest != nil {
		return fmt.Sprintf("shard %d was restored here, but %s hold it: give every store the current topology; "+
			"to go back to that backup, restore those too", s.shard, strings.Join(rest, " and "))
	}
	return fmt.Sprintf("shard %d was restored here, and waits to hear that it is not on %s: start those stores, or take those that are gone out of the topology",
		s.shard, someOf(s.unheardWitnesses(), "or"))
}
