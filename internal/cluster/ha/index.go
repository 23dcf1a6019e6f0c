package ha

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A family has a target for each site that runs some rule, or scrapes some address. A claim concerns only a few of them, and
// every replica rules on it while it applies the log. So a large family has an index. That only spares work: each
// search in it may return other targets too, always in the family's order, and the caller tests what it gets.

// fewTargets is how many a family may have without an index.
var fewTargets = 8

// An index has a family's targets in several orders. It follows from the state.
type index struct {
	ups, bare        sorted               // by id alone
	byLabels, byMark sorted               // the second has only the ups
	byLabel          map[uint64][]*Target // by the hash of each of their labels, in the order of their ids
}

// A sorted is a list of targets in the order of some key, and then of their ids.
type sorted struct {
	key     func(*Target) []byte
	targets []*Target
}

func (s *sorted) place(tg *Target) (int, bool) {
	return slices.BinarySearchFunc(s.targets, tg, func(a, b *Target) int {
		return cmp.Or(bytes.Compare(s.key(a), s.key(b)), cmp.Compare(a.Id, b.Id))
	})
}

func (s *sorted) with(key []byte) []*Target {
	from := sort.Search(len(s.targets), func(i int) bool { return bytes.Compare(s.key(s.targets[i]), key) >= 0 })
	end := from
	for end < len(s.targets) && bytes.Equal(s.key(s.targets[end]), key) {
		end++
	}
	return s.targets[from:end:end]
}

func byID(*Target) []byte { return nil }

// change edits each list that a target belongs in. The index may be nil.
func (x *index) change(tg *Target, edit func(*sorted)) {
	if x == nil {
		return
	}
	if edit(&x.byLabels); tg.HasUp {
		edit(&x.ups)
		edit(&x.byMark)
	} else {
		edit(&x.bare)
	}
	for name, value := range samples.KeyPairs(tg.Labels) {
		hash := labelHash(name, value)
		list := sorted{key: byID, targets: x.byLabel[hash]}
		if edit(&list); len(list.targets) > 0 {
			x.byLabel[hash] = list.targets
		} else {
			delete(x.byLabel, hash)
		}
	}
}

func (x *index) add(tg *Target) {
	x.change(tg, func(list *sorted) {
		if at, found := list.place(tg); !found {
			list.targets = slices.Insert(list.targets, at, tg)
		}
	})
}

// remove must come before a target's labels, mark or kind change.
func (x *index) remove(tg *Target) {
	x.change(tg, func(list *sorted) {
		if at, found := list.place(tg); found {
			list.targets = slices.Delete(list.targets, at, at+1)
		}
	})
}

// reindex makes a family's index afresh, if it needs one.
func (b *Book) reindex(f *Family) {
	delete(b.indexes, f)
	if len(f.Targets) <= fewTargets {
		return
	}
	x := &index{ups: sorted{key: byID}, bare: sorted{key: byID}, byLabels: sorted{key: (*Target).GetLabels}, byMark: sorted{key: (*Target).GetMark}}
	x.byLabel = map[uint64][]*Target{}
	for _, tg := range f.Targets {
		x.add(tg)
	}
	b.indexes[f] = x
}

// addTarget gives the family that is being changed a new target.
func (b *Book) addTarget(f *Family, tg *Target) {
	b.state.Serial++
	tg.Id, f.Targets = b.state.Serial, append(f.Targets, tg)
	b.tab.touchNew(tg)
	if x := b.indexes[f]; x != nil {
		x.add(tg)
	} else {
		b.reindex(f)
	}
}

// withID returns a target, or nil. A family's targets are in the order of their ids.
func (f *Family) withID(id uint64) *Target {
	if i, found := slices.BinarySearchFunc(f.Targets, id, func(tg *Target, id uint64) int { return cmp.Compare(tg.Id, id) }); found {
		return f.Targets[i]
	}
	return nil
}

// ofKind searches for the targets with an up, or those without.
func (b *Book) ofKind(f *Family, hasUp bool) []*Target {
	switch x := b.indexes[f]; {
	case x == nil:
		return f.Targets
	case hasUp:
		return x.ups.targets
	default:
		return x.bare.targets
	}
}

func (b *Book) withLabels(f *Family, labels []byte) []*Target {
	if x := b.indexes[f]; x != nil {
		return x.byLabels.with(labels)
	}
	return f.Targets
}

func (b *Book) withMark(f *Family, mark []byte) []*Target {
	if x := b.indexes[f]; x != nil {
		return x.byMark.with(mark)
	}
	return f.Targets
}

// beside searches for the targets that have a target's labels, or are of the other kind.
func (b *Book) beside(f *Family, tg *Target) []*Target {
	if b.indexes[f] == nil {
		return f.Targets
	}
	return union(b.withLabels(f, tg.Labels), b.ofKind(f, !tg.HasUp))
}

// fitting searches for the targets of a kind that have each of some labels that could tell sites apart.
func (h *hearing) fitting(f *Family, hasUp bool, labels []byte) []*Target {
	x, fewest := h.indexes[f], h.ofKind(f, hasUp)
	if x == nil {
		return fewest
	}
	for name, value := range samples.KeyPairs(labels) {
		if have := x.byLabel[labelHash(name, value)]; len(have) < len(fewest) && value != "" && h.tellsSites(f, name) {
			fewest = have
		}
	}
	return fewest
}

// overlapping is beside, less the targets of other sites.
func (h *hearing) overlapping(f *Family, tg *Target) []*Target {
	if h.indexes[f] == nil {
		return f.Targets
	}
	return union(h.withLabels(f, tg.Labels), h.fitting(f, !tg.HasUp, tg.Labels))
}

// union returns the targets of two lists, in the order of their ids.
func union(some, more []*Target) []*Target {
	if len(more) == 0 {
		return some
	}
	all := slices.Concat(more, some)
	slices.SortFunc(all, func(a, b *Target) int { return cmp.Compare(a.Id, b.Id) })
	return slices.Compact(all)
}

func firstOf(targets []*Target, is func(*Target) bool) *Target {
	if i := slices.IndexFunc(targets, is); i >= 0 {
		return targets[i]
	}
	return nil
}

func allOf(targets []*Target, is func(*Target) bool) (all []*Target) {
	for _, tg := range targets {
		if is(tg) {
			all = append(all, tg)
		}
	}
	return all
}
