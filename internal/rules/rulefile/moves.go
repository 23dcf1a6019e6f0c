package rulefile

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
)

// Several groups may have rules of one identity, each with its own series.

// A home is a group that has some identity.
type home struct {
	rules []*Rule
	since time.Time // when it last gained such a rule, on the node's monotonic clock
	from  uint64    // a group that had a rule of the same definition just before then, or 0
}

func (h *home) has(definition uint64) bool {
	return slices.ContainsFunc(h.rules, func(r *Rule) bool { return r.Definition == definition })
}

// Key is a hash of the identity.
func (e Edition) Key() uint64 { return xxhash.Sum64String(e.Identity) }

// findHomes notes which groups have each identity. last is the set before, or nil.
func (set *Set) findHomes(last *Set) {
	set.homes = map[uint64]map[uint64]*home{}
	now, before := time.Now(), map[Edition]uint64{}
	if last != nil {
		for _, id := range last.IDs {
			for _, r := range last.Groups[id].Rules {
				before[r.Edition] = id
			}
		}
	}
	for id, g := range set.Groups {
		for _, r := range g.Rules {
			key := r.Key()
			if set.homes[key] == nil {
				set.homes[key] = map[uint64]*home{}
			}
			if set.homes[key][id] == nil {
				set.homes[key][id] = new(home)
			}
			h := set.homes[key][id]
			h.rules, h.since, h.from = append(h.rules, r), now, before[r.Edition]
			if last == nil {
				continue
			}
			if old := last.homes[key][id]; old != nil && len(old.rules) >= len(h.rules) {
				h.since, h.from = old.since, old.from
			}
		}
	}
}

// A Placed is a rule in its group.
type Placed struct {
	Group *Group
	Rule  *Rule
}

// mostCandidates bounds the rules that are tried for one that is gone.
const mostCandidates = 32

// A Likeness is what is known of some rules that are gone.
type Likeness struct {
	Group      uint64                // that had them
	Definition uint64                // if it is one rule and that is known, or else 0
	Labels     map[labels.Label]bool // some that their series have
}

// of says how like those a rule is. Their definition counts most, then having come from their group unchanged, and then each of their labels that it selects by.
func (l Likeness) of(h *home, r *Rule) (score int) {
	const forDefinition, forGroup = 1 << 29, 1 << 28
	if r.Definition == l.Definition {
		score += forDefinition
	}
	if h.from == l.Group {
		score += forGroup
	}
	for _, selector := range r.Selectors {
		for _, m := range selector {
			if m.Type == labels.MatchEqual && l.Labels[labels.Label{Name: m.Name, Value: m.Value}] {
				score++
			}
		}
	}
	return score
}

// Candidates returns the rules that one with some key may have become, on leaving a group.
// Those that are most like it go first, and then those that are newest in their groups.
func (set *Set) Candidates(key, from uint64, like Likeness) (found []Placed) {
	type ranked struct {
		Placed
		score int
		since time.Time
	}
	var all []ranked
	for id, h := range set.homes[key] {
		for _, r := range h.rules {
			if id != from {
				all = append(all, ranked{Placed{set.Groups[id], r}, like.of(h, r), h.since})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(b.score, a.score), b.since.Compare(a.since), cmp.Compare(a.Group.ID, b.Group.ID))
	})
	for _, c := range all[:min(len(all), mostCandidates)] {
		found = append(found, c.Placed)
	}
	return found
}

// MovedTo returns the groups that a rule may have moved to after a time, on leaving one.
func (set *Set) MovedTo(key, definition, from uint64, after time.Time) (groups []*Group) {
	for id, h := range set.homes[key] {
		if id != from && (h.since.After(after) || h.has(definition)) {
			groups = append(groups, set.Groups[id])
		}
	}
	return groups
}

// Joined returns when a group last gained a rule with some key, on this node's monotonic clock.
func (set *Set) Joined(key, group uint64) (_ time.Time, has bool) {
	if h := set.homes[key][group]; h != nil {
		return h.since, true
	}
	return time.Time{}, false
}

// Has reports whether some group has a rule with this key and definition.
func (set *Set) Has(key, definition uint64) bool {
	for _, h := range set.homes[key] {
		if h.has(definition) {
			return true
		}
	}
	return false
}

// Keeping returns the group with some rules of an earlier version of it, in their old places or else last.
func (g *Group) Keeping(earlier *Group, leaving []*Rule) *Group {
	if len(leaving) == 0 {
		return g
	}
	with := *g
	with.Rules, with.Leaving = slices.Clone(g.Rules), leaving
	for _, r := range leaving {
		place := slices.Index(earlier.Rules, r)
		if place < 0 || place > len(with.Rules) {
			place = len(with.Rules)
		}
		with.Rules = slices.Insert(with.Rules, place, r)
	}
	return &with
}
