package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// A shard can come to have two histories: a disk from before a fork is put back, or `fanout init` is run a second time.
// A history has an identity and ancestors, but no rank. Terms and indexes are compared only within one history, or across
// the fork by which a replica follows into the next. Any other two replicas are apart: they ignore each other until
// one gives way (whyGiveWay), and that one keeps its files (aside.go).

// lineage returns the ancestors of a history that forks from r's.
func (r configuration) lineage() []uint64 {
	if r.identity == 0 {
		return r.ancestors
	}
	return append(slices.Clip(r.ancestors), r.identity)
}

// root returns the identity of the history that `fanout init` began, or 0 if that has none yet.
func (r configuration) root() uint64 {
	if len(r.ancestors) > 0 {
		return r.ancestors[0]
	}
	return r.identity
}

// packedAncestors returns Status.Ancestors.
func (r configuration) packedAncestors() string {
	var packed []byte
	for _, identity := range r.ancestors {
		packed = binary.LittleEndian.AppendUint64(packed, identity)
	}
	return string(packed)
}

// isFounding reports whether r is as `fanout init` wrote it.
func (r configuration) isFounding() bool { return r.index > 0 && r.identity == 0 && r.fork.term == 0 }

// founds reports whether the replica is about to begin its shard, for all that it has heard.
func (s survey) founds() bool {
	return s.phase == polling && s.log.exists() && s.history().isFounding()
}

func (r configuration) descendsFrom(s configuration) bool {
	return slices.Contains(r.ancestors, s.identity)
}

// forkedBeside reports whether s is a child's history as its parent bore it, and r a fork after another birth, such as a
// restore makes (see Descent). r has then taken the place of s, although it does not descend from it.
func (r configuration) forkedBeside(s configuration, shard int) bool {
	own, born := r.births.of(shard)
	other, _ := s.births.of(shard)
	return born && r.identity != own.identity && s.identity == other.identity
}

// sameHistory goes by the fork while a history has no identity. It has then taken no write, so a mistake loses none.
func (r configuration) sameHistory(s configuration) bool {
	if r.identity == 0 || s.identity == 0 {
		return r.fork == s.fork
	}
	return r.identity == s.identity
}

var errOtherHistory = errors.New("it has changed to another history of the shard")

// mayStartFrom reports whether a peer's snapshot is of this replica's history. One from before the last fork
// is, if the fork has kept it, and the peer is not apart.
func (s survey) mayStartFrom(peer string, b base) bool {
	r := s.newest
	return r.sameHistory(b.configuration) || !r.fork.drops(b.position) && s.of(peer) != nil
}

// follows reports whether a replica belongs to the history of another that has forked, and has only to catch up with it.
func follows(r, forked *report) bool {
	child := forked.configuration
	switch f := child.fork; {
	case r.proposed.identity != 0 && r.proposed.identity == child.identity:
		return true
	case !child.descendsFrom(r.configuration):
		return false
	case r.last.index == 0:
		return true
	case r.last.term > f.term: // the old history has gone on
		return false
	case r.term >= f.term && bandOf(r.term) == bandOf(f.term): // it gave a pledge: no other recovery has this band
		return true
	case r.backs == f.term: // it gave one as a replica of another history
		return false
	default: // the fork has kept all of its log
		return child.ancestors[len(child.ancestors)-1] == r.configuration.identity && !f.drops(r.last)
	}
}

// sortReport files a peer's report as foreign if the peer is apart from the replica whose log is l, and which has heard
// of a configuration. Nothing but the functions of this file, and a recovery, looks at a foreign report.
func (p *peer) sortReport(shard int, l *log, heardOf configuration) {
	r := p.anyReport(shard)
	if r == nil {
		return
	}
	apart := false
	switch own, other := l.history(heardOf), r.configuration; {
	case own.index == 0 || other.index == 0:
	case own.identity == other.identity && own.identity != 0:
		// Old disks can go on beside the shard's own stores. That shows if one has committed past the other's configuration, without it.
		apart = own.index < other.index && other.index <= l.commit || other.index < own.index && own.index <= r.commit
	case r.gone && own.identity == 0 && own.fork.term != 0 && !own.holds(p.name): // The same backup may have been restored before, with the same fork.
		r.configuration, r.term = configuration{}, 0
	case own.sameHistory(other):
	case r.last.index == 0 && !other.descendsFrom(own): // the peer is an empty disk, whatever it remembers
		r.configuration, r.knownCommit, r.term = configuration{}, position{}, 0
	default:
		self := &report{summary: summary{term: l.term, backs: l.backs.term}, last: l.last(), configuration: own, proposed: l.proposedConfiguration()}
		apart = !follows(self, r) && !follows(r, self)
	}
	switch {
	case apart == (p.foreign[shard] != nil):
	case apart:
		if p.foreign == nil {
			p.foreign = map[int]*report{}
		}
		p.foreign[shard] = r
		delete(p.reports, shard)
	default:
		p.reports[shard] = r
		delete(p.foreign, shard)
	}
}

// anyReport returns what the peer last said about a shard, of whatever history.
func (p *peer) anyReport(shard int) *report { return cmp.Or(p.reports[shard], p.foreign[shard]) }

// history returns a configuration of the log's history. A replica that has no log, or one that has yet to get an
// identity, belongs to the first history that it hears of, so that it never copies from two.
func (l *log) history(heardOf configuration) configuration {
	r := l.knownConfiguration()
	if r.before(heardOf) && (!l.exists() || r.identity == 0 && r.fork == heardOf.fork) {
		return heardOf
	}
	return r
}

// sortReports is called whenever the reports or the replica's own history may have changed.
func (g *Group) sortReports() {
	for _, p := range g.core.peers {
		p.sortReport(g.shard, g.log, g.heardOf)
	}
}

// whyGiveWay returns the reason, if there is one, for a replica with the log l to leave the history own, and the configuration of the
// one that it joins. One store's word is never enough to end a history that has taken writes, since that store may have the bad disk.
func (rs reports) whyGiveWay(l *log, own configuration, at phase) (reason string, next configuration) {
	for _, p := range rs.peers {
		r := p.foreign[rs.shard]
		if r == nil {
			continue
		}
		other := r.configuration
		descends := func(r *report) bool { return r.configuration.descendsFrom(own) }
		runs := func(r *report) bool { return r.phase == joined && r.configuration.identity == other.identity }
		akin := !l.exists() || own.root() == other.root() && !own.descendsFrom(other) && !own.forkedBeside(other, rs.shard)
		switch {
		case l.backs.term != 0 && l.backs.term == other.fork.term:
			return "`fanout recover` on " + l.backs.store + " has chosen another history", other
		case own.isFounding():
			return "the shard had begun before this store's `fanout init`", other
		case descends(r) && rs.foreignHolders(own, descends) >= 2:
			return "`fanout recover` or `fanout restore` has ended its history", other
		case !l.exists() && own.identity == other.identity:
			// Two logs of one history have parted. It would hear of this one again at once, and so give way for ever.
		case akin && other.identity != 0 && at != joined && (rs.foreignHolders(own, runs) >= 2 || !l.exists() && rs.foreignHolders(other, runs) >= 2):
			return "two of the shard's stores run another history", other
		}
	}
	return "", configuration{}
}

// foreignHolders counts the holders in own that are apart from this replica, and whose report is of some kind.
func (rs reports) foreignHolders(own configuration, is func(*report) bool) (n int) {
	for _, p := range rs.peers {
		if r := p.foreign[rs.shard]; r != nil && own.holds(p.name) && is(r) {
			n++
		}
	}
	return n
}

// rival returns a store that is apart from this replica, and stops it. It does if it has joined its history, since
// either then lacks what the other acknowledges. A replica that has yet to join may also be waiting for it.
func (s survey) rival() string {
	for _, p := range s.peers {
		r := p.foreign[s.shard]
		if r == nil || !s.lists(p.name) {
			continue
		}
		if r.phase == joined || s.phase == polling && slices.Contains(s.poll().silent, p.name) {
			return p.name
		}
	}
	return ""
}

func (s survey) whyRivalStops() string {
	return fmt.Sprintf("shard %d has a second history on %s, and both are kept: some folders are from before a `fanout recover` or `restore`, or from a second `fanout init`; "+
		"run `fanout recover --shard %[1]d` on a store that has the history that you want, or stop the stores that have the other, and move their folders aside", s.shard, s.rival())
}
