package replica

import (
	"cmp"
	"slices"
)

// A shard can come to have two histories: a disk from before a fork is put back, or `fanout init` is run a second time.
// Their indexes cannot be compared, and their terms may say only what some wall clocks showed. So a replica gives up
// its history only on evidence that needs no clock. Without that, the two are kept apart until an operator chooses.

// history names the history that r belongs to.
func (r configuration) history() uint64 { return cmp.Or(r.fork.term, r.identity) }

// setAsideForeign takes out of a peer's new reports those of a history that is kept apart from this store's.
// A replica therefore never copies, counts or erases itself for such a peer, and it ignores that peer's messages.
func (c *core) setAsideForeign(p *peer) {
	p.foreign = nil
	for shard, l := range c.logs {
		r := p.reports[shard]
		if r == nil {
			continue
		}
		own := report{summary: summary{term: l.term}, last: l.last(), configuration: l.configuration(), proposed: l.proposedConfiguration()}
		if !c.areApart(shard, &own, r) {
			continue
		}
		if p.foreign == nil {
			p.foreign = map[int]*report{}
		}
		p.foreign[shard] = r
		delete(p.reports, shard)
	}
}

// areApart reports whether two replicas have different histories, of which neither is known to have ended.
func (c *core) areApart(shard int, own, other *report) bool {
	older, newer := own, other
	if newer.configuration.fork.term < older.configuration.fork.term {
		older, newer = newer, older
	}
	r, s := older.configuration, newer.configuration
	related := r.identity == s.identity || r.identity == 0 || s.identity == 0
	switch {
	case r.fork.term == s.fork.term:
		return !related
	case older.last.index == 0: // it has nothing to lose
		return false
	case related && r.fork.term == 0 && !s.fork.drops(older.last) && !s.fork.skips(older.last): // the fork has kept all of its log
		return false
	case related && hasReached(older, s.fork) && !bothWentOn(older, newer): // it gave a pledge, or the fork is void
		return false
	}
	// A history has ended once two of its holders have left it. One alone may have the disk that is out of date.
	left := 0
	for _, name := range r.holders {
		if name == c.name && own == newer || c.forkOn(name, shard).term > r.fork.term {
			left++
		}
	}
	return left < 2
}

// hasReached reports whether a replica has backed f, or has a log that reaches f's term. A term of a later era is no
// evidence by itself: it comes from a pledge to another recovery, which may have been refused.
func hasReached(r *report, f fork) bool {
	return r.term >= f.term && eraOf(r.term) == eraOf(f.term) || r.last.term >= f.term
}

// bothWentOn reports whether there has been a leader since newer's fork both in its history, and in one without it.
func bothWentOn(older, newer *report) bool {
	term := newer.configuration.fork.term
	return min(older.last.term, newer.last.term) > term && older.proposed.fork.term < term
}

// forkOn returns the fork that a peer last reported, set aside or not.
func (c *core) forkOn(name string, shard int) fork {
	if i, ok := c.findPeer(name); ok {
		if r := cmp.Or(c.peers[i].reports[shard], c.peers[i].foreign[shard]); r != nil {
			return r.configuration.fork
		}
	}
	return fork{}
}

// rival returns a store whose history is kept apart, and stops this replica. It does if it has joined that history,
// since either then lacks what the other acknowledges. A replica that has yet to join may also be waiting for it.
func (g *Group) rival() string {
	for _, p := range g.core.peers {
		r := p.foreign[g.shard]
		if r != nil && (r.phase == joined || g.phase == polling && slices.Contains(g.poll().silent, p.name)) {
			return p.name
		}
	}
	return ""
}
