package rulefile

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Several groups may have rules of one identity, each with its own series. So a rule that leaves its group has *moved*
// only if another group has lately gained that identity, or has the very same rule.

// A home is a group that has some identity.
type home struct {
	definitions []uint64
	since       time.Time // when it last gained such a rule, on the node's monotonic clock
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
			h.definitions, h.since = append(h.definitions, r.Definition), now
			if last == nil {
				continue
			}
			if old := last.homes[key][id]; old != nil && len(old.definitions) >= len(h.definitions) {
				h.since = old.since
			}
		}
	}
}

// Joined returns when a group last gained a rule with some key, or zero.
func (set *Set) Joined(key, group uint64) time.Time {
	if h := set.homes[key][group]; h != nil {
		return h.since
	}
	return time.Time{}
}

// MovedTo returns the groups that a rule may have moved to after a time, on leaving one. Its definition is 0 if that is not known.
func (set *Set) MovedTo(key, definition, from uint64, after time.Time) (groups []*Group) {
	for id, h := range set.homes[key] {
		if id != from && (h.since.After(after) || slices.Contains(h.definitions, definition)) {
			groups = append(groups, set.Groups[id])
		}
	}
	return groups
}

// HasEdition reports whether some group has a rule with this identity and definition.
func (set *Set) HasEdition(e Edition) bool {
	for _, h := range set.homes[e.Key()] {
		if slices.Contains(h.definitions, e.Definition) {
			return true
		}
	}
	return false
}

// Keeping returns the group with some rules of an earlier version of it, in their old places.
func (g *Group) Keeping(earlier *Group, leaving []*Rule) *Group {
	if len(leaving) == 0 {
		return g
	}
	with := *g
	with.Rules, with.Leaving = slices.Clone(g.Rules), leaving
	for _, r := range leaving {
		with.Rules = slices.Insert(with.Rules, min(slices.Index(earlier.Rules, r), len(with.Rules)), r)
	}
	return &with
}
