package topology

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
)

// A Layout is the shards that own the hashes after some splits. Each hash has exactly one owner. Shards
// split each in their own time, so the numbers of a layout's shards may have gaps. It is never modified.
type Layout struct {
	first  int
	births []Birth // in the order in which they were added
	plots  []plot  // by shard
	all    ShardSet
	byHash []owner
	starts []int32 // for each value of a hash's top bits, the first of byHash that has such a hash
	shift  uint8   // leaves those bits
}

// A plot is what a layout has of one shard. It is zero for a gap.
type plot struct {
	Range
	exists   bool
	birth    int32 // 1 + its index in births, or 0 for one of the first shards
	children int32
}

type owner struct {
	last  Hash
	shard int
}

// FirstLayout returns that of a cluster which began with so many shards, before any split.
func FirstLayout(shards int) *Layout { return newLayout(shards, nil) }

// newLayout leaves out the births that do not fit.
func newLayout(first int, births []Birth) *Layout {
	l := &Layout{first: first, plots: make([]plot, first, first+len(births))}
	for shard := range first {
		l.plots[shard] = plot{Range: FirstRange(shard, first), exists: true}
	}
	for _, b := range births {
		if !l.fits(b) {
			continue
		}
		l.births = append(l.births, b)
		l.plots = append(l.plots, make([]plot, max(b.Child+1-len(l.plots), 0))...)
		l.plots[b.Child] = plot{Range: b.Range, exists: true, birth: int32(len(l.births))}
		l.plots[b.Parent].Last = b.Range.First - 1
		l.plots[b.Parent].children++
	}
	l.indexOwners()
	return l
}

// fits reports whether a birth takes the top of its parent's range, for a shard that is new.
func (l *Layout) fits(b Birth) bool {
	if !l.Has(b.Parent) || l.Has(b.Child) || b.Child <= b.Parent || b.Child >= MaxShards {
		return false
	}
	parent := l.Range(b.Parent)
	return parent.First < b.Range.First && b.Range.First <= b.Range.Last && b.Range.Last == parent.Last
}

func (l *Layout) indexOwners() {
	for shard := range l.All() {
		l.byHash = append(l.byHash, owner{l.plots[shard].Last, shard})
		l.all.Add(shard)
	}
	slices.SortFunc(l.byHash, func(a, b owner) int { return cmp.Compare(a.last, b.last) })
	topBits := bits.Len(uint(len(l.byHash))) + 2
	l.starts, l.shift = make([]int32, 1<<topBits), uint8(64-topBits)
	at := int32(0)
	for top := range l.starts {
		for l.byHash[at].last < Hash(top)<<l.shift {
			at++
		}
		l.starts[top] = at
	}
}

// With returns the layout after some more splits, or l itself if it has them all. A parent's
// births must come in their order: one that skips another is left out.
func (l *Layout) With(births ...Birth) *Layout {
	if !slices.ContainsFunc(births, l.fits) {
		return l
	}
	return newLayout(l.first, slices.Concat(l.births, births))
}

// Undo returns the layout in which a shard has only its first so many children. The others' descendants go with them.
func (l *Layout) Undo(shard, children int) *Layout {
	return newLayout(l.first, slices.DeleteFunc(slices.Clone(l.births), func(b Birth) bool {
		if b.Parent != shard {
			return false
		}
		children--
		return children < 0
	}))
}

// Owner returns the shard of a hash.
func (l *Layout) Owner(h Hash) int {
	at := l.starts[h>>l.shift]
	for l.byHash[at].last < h {
		at++
	}
	return l.byHash[at].shard
}

// Len counts the shards.
func (l *Layout) Len() int { return len(l.byHash) }

// Span is one more than the highest shard, and so the length of a list that goes by shard.
func (l *Layout) Span() int { return len(l.plots) }

func (l *Layout) Has(shard int) bool {
	return shard >= 0 && shard < len(l.plots) && l.plots[shard].exists
}

// All yields the shards in rising order.
func (l *Layout) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for shard := range l.plots {
			if l.plots[shard].exists && !yield(shard) {
				return
			}
		}
	}
}

// Set returns the shards. The caller must not change it.
func (l *Layout) Set() ShardSet { return l.all }

// Range returns the hashes of a shard that the layout has.
func (l *Layout) Range(shard int) Range { return l.plots[shard].Range }

// Children counts the shards that have split off one that the layout has. Within one history, that count names its range.
func (l *Layout) Children(shard int) int { return int(l.plots[shard].children) }

// BirthOf returns the split that made a shard, unless it is one of the first or the layout lacks it.
func (l *Layout) BirthOf(shard int) (Birth, bool) {
	if !l.Has(shard) || l.plots[shard].birth == 0 {
		return Birth{}, false
	}
	return l.births[l.plots[shard].birth-1], true
}
