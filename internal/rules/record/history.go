package record

import (
	"cmp"
	"maps"
	"slices"
)

// An edit, a move, a rename and a removal are all the difference between two epochs. It is worked out once, here,
// and kept as stamps. A rule or a group that has ended stays in the record until its series have ended too.

// An Ending is a group that has ended at some stamp, or the rules that have left a group at one.
type Ending struct {
	Group uint64
	Stamp int64
}

// Endings returns those whose series have yet to be ended, oldest first.
func (r *Record) Endings() (all []Ending) {
	for id, g := range r.Groups {
		if g.Ended != 0 {
			all = append(all, Ending{id, g.Ended})
			continue
		}
		for _, rule := range g.Gone {
			all = append(all, Ending{id, rule.Left})
		}
	}
	slices.SortFunc(all, func(a, b Ending) int { return cmp.Or(cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.Group, b.Group)) })
	return slices.Compact(all)
}

// RulesOf returns the rules of an ending of the group.
func (g *Group) RulesOf(e Ending) []*Rule {
	return slices.DeleteFunc(slices.Clone(g.Gone), func(r *Rule) bool { return g.Ended != e.Stamp && r.Left != e.Stamp })
}

func (d *draft) forget(retired []Ending) {
	for _, e := range retired {
		switch g := d.Groups[e.Group]; {
		case g == nil:
		case g.Ended == e.Stamp:
			delete(d.Groups, e.Group)
		default:
			d.Groups[e.Group] = changed(g, func(g *Group) {
				g.Gone = slices.DeleteFunc(g.Gone, func(r *Rule) bool { return r.Left == e.Stamp })
			})
		}
	}
}

// A Place is a rule's within its group.
type Place struct {
	Identity uint64
	Nth      uint32
}

// Place returns the rule's.
func (r *Rule) Place() Place { return Place{r.Identity, r.Nth} }

// ByPlace indexes some rules of one group.
func ByPlace(rules []*Rule) map[Place]*Rule {
	index := make(map[Place]*Rule, len(rules))
	for _, r := range rules {
		index[r.Place()] = r
	}
	return index
}

// noteHistory brings the groups up to date with the files.
func (d *draft) noteHistory() {
	before, listed := maps.Clone(d.Groups), map[uint64]bool{}
	for _, f := range d.Files {
		for _, id := range f.Groups {
			listed[id] = true
		}
	}
	var revised []*Group
	for id, old := range before {
		if old.Ended == 0 && !listed[id] {
			d.Groups[id] = changed(old, func(g *Group) {
				g.Ended, g.RevisedBy, g.Rules, g.Gone = d.by.Stamp, d.by.Name, nil, d.goneFrom(old, nil)
			})
		}
	}
	for id, outline := range d.outlines {
		if old := before[id]; old == nil || old.Ended != 0 || old.Revision != outline.Revision || old.Tenant != outline.Tenant {
			d.Groups[id] = changed(outline, func(g *Group) { g.Revised, g.RevisedBy, g.Gone = d.by.Stamp, d.by.Name, d.goneFrom(old, g.Rules) })
			revised = append(revised, d.Groups[id])
		}
	}
	past := pastOf(before, d.Groups)
	for _, g := range revised {
		past.date(g, before[g.Id], d.by.Stamp)
	}
}

// goneFrom returns the rules that have left a group, once it has some others. old may be nil.
func (d *draft) goneFrom(old *Group, rules []*Rule) (gone []*Rule) {
	has := ByPlace(rules)
	for _, r := range slices.Concat(old.GetGone(), old.GetRules()) {
		if has[r.Place()] == nil {
			gone = append(gone, changed(r, func(r *Rule) { r.Left = cmp.Or(r.Left, d.by.Stamp) }))
		}
	}
	return gone
}

// A past indexes the last epoch, for the groups that are new or revised in this one.
type past struct {
	defined  map[trait]int64    // by identity and definition; and by definition alone, if a rule with that has lost its identity
	names    map[trait][]uint64 // up to two groups that have a rule of some name, in force or gone
	left     map[trait]int64    // by identity, when it last left any group
	recorded map[trait]*Group   // the groups that have ended and only recorded, by what they recorded
}

type trait struct {
	tenant string
	a, b   uint64
}

func pastOf(before, after map[uint64]*Group) past {
	p, stays := past{map[trait]int64{}, map[trait][]uint64{}, map[trait]int64{}, map[trait]*Group{}}, map[trait]bool{}
	for _, g := range after {
		for _, r := range g.Rules {
			stays[trait{g.Tenant, r.Identity, r.Definition}] = true
		}
		for _, r := range g.Gone {
			key := trait{g.Tenant, r.Identity, 0}
			p.left[key] = max(p.left[key], r.Left)
		}
		if key, ok := recordsOf(g.Tenant, slices.DeleteFunc(slices.Clone(g.Gone), func(r *Rule) bool { return r.Left != g.Ended })); ok {
			if other := p.recorded[key]; other == nil || cmp.Or(cmp.Compare(g.Ended, other.Ended), cmp.Compare(g.Id, other.Id)) > 0 {
				p.recorded[key] = g
			}
		}
	}
	for id, g := range before {
		for _, r := range g.Rules {
			key, relabelled := trait{g.Tenant, r.Identity, r.Definition}, trait{g.Tenant, 0, r.Definition}
			p.defined[key] = min(cmp.Or(p.defined[key], r.Defined), r.Defined)
			if !stays[key] {
				p.defined[relabelled] = max(p.defined[relabelled], r.Defined)
			}
		}
		for _, r := range slices.Concat(g.Rules, g.Gone) {
			if key := (trait{g.Tenant, r.Name, 0}); len(p.names[key]) < 2 && !slices.Contains(p.names[key], id) {
				p.names[key] = append(p.names[key], id)
			}
		}
	}
	return p
}

// recordsOf stands for the metrics and expressions of some rules, if there are any and they all record.
func recordsOf(tenant string, rules []*Rule) (_ trait, ok bool) {
	sum := trait{tenant: tenant}
	for _, r := range rules {
		if r.Alerts {
			return sum, false
		}
		sum.a += r.Name ^ r.Definition
	}
	return sum, len(rules) > 0
}

// date gives a group and its rules their history. old is nil if the last epoch lacks it.
func (p past) date(g, old *Group, now int64) {
	had, gone := ByPlace(old.GetRules()), ByPlace(old.GetGone())
	for _, r := range g.Rules {
		r.Defined = cmp.Or(p.defined[trait{g.Tenant, r.Identity, r.Definition}], p.defined[trait{g.Tenant, 0, r.Definition}], now)
		if was := had[r.Place()]; was != nil {
			r.Joined, r.Returned, r.Moved = was.Joined, was.Returned, was.Moved
			if was.Definition == r.Definition {
				r.Defined = was.Defined
			}
			continue
		}
		leftThis, leftAnother := gone[r.Place()].GetLeft(), p.left[trait{g.Tenant, r.Identity, 0}]
		r.Joined, r.Returned, r.Moved = now, leftThis != 0 || leftAnother != 0, leftAnother > leftThis
	}
	if old != nil && old.Ended == 0 {
		g.Began, g.Returned, g.Succeeds, g.Former = old.Began, old.Returned, old.Succeeds, old.Former
		return
	}
	g.Began, g.Returned = now, old != nil
	g.Succeeds = slices.ContainsFunc(g.Rules, func(r *Rule) bool {
		return slices.ContainsFunc(p.names[trait{g.Tenant, r.Name, 0}], func(id uint64) bool { return id != g.Id })
	})
	if key, ok := recordsOf(g.Tenant, g.Rules); ok && p.recorded[key] != nil {
		g.Former = &Group{Interval: p.recorded[key].Interval, QueryOffset: p.recorded[key].QueryOffset, Ended: p.recorded[key].Ended}
	}
}
