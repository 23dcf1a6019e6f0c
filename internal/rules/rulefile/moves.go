package rulefile

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Several groups may have rules of one identity, each with its own series.

// A home is a group that has some identity.
type home struct {
	rules []*Rule
	since time.Time // when it last gained such a rule, on the node's monotonic clock
}

func (h *home) has(definition uint64) bool {
	return slices.ContainsFunc(h.rules, func(r *Rule) bool { return r.Definition == definition })
}

// Key is a hash of the identity.
func (e Edition) Key() uint64 { return xxhash.Sum64String(e.Identity) }

// findHomes notes which groups have each identity. last is the set before, or nil.
func (set *Set) findHomes(last *Set) {
	set.homes = map[uint64]map[uint64]*home{}
	now := time.Now()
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
			h.rules, h.since = append(h.rules, r), now
			if last == nil {
				continue
			}
			if old := last.homes[key][id]; old != nil && len(old.rules) >= len(h.rules) {
				h.since = old.since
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

// Candidates returns the rules that one with some key may have become, on leaving a group. Those that are newest in their groups go first.
func (set *Set) Candidates(key, from uint64) (found []Placed) {
	homes := set.homes[key]
	ids := slices.SortedFunc(maps.Keys(homes), func(a, b uint64) int { return cmp.Or(homes[b].since.Compare(homes[a].since), cmp.Compare(a, b)) })
	for _, id := range ids[:min(len(ids), mostCandidates)] {
		for _, r := range homes[id].rules {
			if id != from {
				found = append(found, Placed{set.Groups[id], r})
			}
		}
	}
	return found[:min(len(found), mostCandidates)]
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
