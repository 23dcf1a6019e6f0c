package replica

import (
	"fmt"
	"iter"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica/replicapb"
)

// A birth is the record of one split (split.go), in the configurations of the parent, the child and the child's descendants.
type birth struct {
	Split
	parent int
	// identity is that of the child's first history. It tells this birth from another of the same shard, as
	// when a fork has taken the parent back to before its split, and it has split again.
	identity uint64
	stamp    int64 // of the last entry before the split
}

// births are those that led to a shard, and then those of its own children.
type births []birth

func (bs births) of(child int) (birth, bool) {
	if i := slices.IndexFunc(bs, func(b birth) bool { return b.Child == child }); i >= 0 {
		return bs[i], true
	}
	return birth{}, false
}

func (bs births) childrenOf(shard int) (children []int) {
	for _, b := range bs {
		if b.parent == shard {
			children = append(children, b.Child)
		}
	}
	return children
}

// nextChild returns the first child that a topology gives a shard, and that has not been born.
func (bs births) nextChild(t *topology.Topology, shard int) (child int, planned bool) {
	for _, child := range t.Children(shard) {
		if _, born := bs.of(child); !born {
			return child, true
		}
	}
	return 0, false
}

// areIn reports whether a topology has all of these splits. Only then does it know which hashes are left to divide.
func (bs births) areIn(t *topology.Topology) bool {
	return !slices.ContainsFunc(bs, func(b birth) bool {
		s := t.SplitOf(b.Child)
		return s == nil || *s != topology.Split{Parent: b.parent, From: b.From}
	})
}

func (bs births) message() *replicapb.Births {
	if len(bs) == 0 {
		return nil
	}
	m := &replicapb.Births{}
	for _, b := range bs {
		m.Births = append(m.Births, &replicapb.Birth{
			Parent: uint32(b.parent), Child: uint32(b.Child), From: uint64(b.From), Index: b.Index, Identity: b.identity, Stamp: b.stamp,
		})
	}
	return m
}

func decodeBirths(d *wire.Decoder) (bs births) {
	var m replicapb.Births
	d.Message(&m)
	for _, b := range m.Births {
		if b.Parent >= b.Child || b.Child >= topology.MaxShards || b.Identity == 0 || b.Index > maxNumber {
			d.Fail(fmt.Errorf("%w: no leader proposes the split %v", wire.ErrMalformed, b))
		}
		bs = append(bs, birth{Split{int(b.Child), topology.Hash(b.From), b.Index}, int(b.Parent), b.Identity, b.Stamp})
	}
	return bs
}

// births returns those of the log's last configuration, or of its seed.
func (l *log) births() births {
	if l.seed.term != 0 {
		return l.seed.births
	}
	return l.configurationAt(l.last().index).births
}

func (l *log) hasData() bool { return l.exists() || l.seed.term != 0 }

// mayHaveLost reports whether a disk of this store has been lost since it may have applied a split at an index.
func (l *log) mayHaveLost(split uint64) bool { return l.lost || split <= l.refilledTo }

// noteRefilled is called when a log that was lost is whole again.
func (l *log) noteRefilled() {
	if l.lost && len(l.births()) > 0 {
		l.refilledTo = l.last().index
	}
	l.lost, l.dirty = false, true
}

// offspringOf yields the splits of a shard from which any replica on this store descends.
func (c *core) offspringOf(shard int) iter.Seq[birth] {
	return c.offspringIn(shard, func(l *log, _ birth) bool { return l.hasData() })
}

func (c *core) offspringIn(shard int, counts func(*log, birth) bool) iter.Seq[birth] {
	return func(yield func(birth) bool) {
		for _, g := range c.held() {
			for _, b := range g.log.births() {
				if b.parent == shard && g.shard != shard && counts(g.log, b) && !yield(b) {
					return
				}
			}
		}
	}
}

// laterOffspringOf is offspringOf without the seeds that a restore has split off. They have no later samples, and wait for their parent.
func (c *core) laterOffspringOf(shard int) births {
	return slices.Collect(c.offspringIn(shard, func(l *log, b birth) bool { return l.hasData() && !l.seed.beginsAt(b) }))
}

// keptBirths returns those that a fork would keep: the seed's or the best log's, or else the machine's.
func (s survey) keptBirths() births {
	kept, best := s.log.births(), s.log.last()
	if s.log.seed.term != 0 && !s.recovers {
		return s.offer().births
	}
	for _, p := range s.peers {
		if r := p.reports[s.shard]; r != nil && s.recovers && best.before(r.last) {
			kept, best = r.configuration.births, r.last
			if r.proposed.index > 0 {
				kept = r.proposed.births
			}
		}
	}
	if best.index == 0 && s.log.seed.term == 0 {
		return slices.DeleteFunc(slices.Clone(s.newest.births), func(b birth) bool { return b.Index > s.applied })
	}
	return kept
}

// overlap says why a fork would give the shard hashes that another shard has, or returns "". That is so if the fork goes back
// to before a split, and some store still has a replica that came of it. If none has, the shard simply splits again.
func (g *Group) overlap() string {
	kept := g.survey().keptBirths()
	describe := func(store string, offspring births) string {
		i := slices.IndexFunc(offspring, func(b birth) bool { return !slices.ContainsFunc(kept, b.dividesLike) })
		if i < 0 || !g.core.lists(store) {
			return ""
		}
		return fmt.Sprintf("shard %d would go back to before shard %d split off it, and %s has samples from after that: "+
			"use a disk or a backup from after the split, or move the folders of the later shards aside", g.shard, offspring[i].Child, store)
	}
	why := describe(g.core.name, g.core.laterOffspringOf(g.shard))
	for _, p := range g.core.peers {
		if why == "" && p.anyReport(g.shard) != nil {
			why = describe(p.name, p.anyReport(g.shard).offspring)
		}
	}
	return why
}
