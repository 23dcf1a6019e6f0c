package feed

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"
)

// burstMillis is how near the stamps of two late changes to one cell must be for them to count as one.
const burstMillis = 500

// IsNamed reports whether a change belongs in a Named, since it can tell whose series it is of.
func (c Change) IsNamed() bool { return c.Backfill || c.Lateness > 0 || c.Kinds != "" }

// Named holds backfills, deletions, late writes and HA groups' turns, in a shard and in a query node. It never forgets one.
//
// To join two changes gives the earlier one's series the later one's stamp, and so expires what was cached of them in
// between. So it joins them only when it is full, the most alike first, and none that are far apart for their age (journal 1260).
type Named struct {
	changes []Change // by stamp
	bytes   int
}

// Since returns the changes stamped at or after stamp, oldest first. The caller does not keep or modify the slice.
func (n *Named) Since(stamp int64) []Change { return n.changes[n.place(stamp):] }

func (n *Named) place(stamp int64) int {
	return sort.Search(len(n.changes), func(i int) bool { return n.changes[i].Stamp >= stamp })
}

func (c Change) bytes() int { return len(c.Kinds) + int(c.Shared.ByteSize()) }

// Burst returns the change that a remote write's would be joined with.
func (n *Named) Burst(c Change) (_ Change, found bool) {
	if i := n.burst(c); i >= 0 {
		return n.changes[i], true
	}
	return Change{}, false
}

func (n *Named) burst(c Change) int {
	cell := c.cell()
	for i := n.place(c.Stamp+burstMillis+1) - 1; i >= 0 && n.changes[i].Stamp >= c.Stamp-burstMillis; i-- {
		if n.changes[i].cell() == cell {
			return i
		}
	}
	return -1
}

// Add reports whether the change was news.
func (n *Named) Add(c Change) bool {
	if c.Backfill {
		if slices.Contains(n.changes[n.place(c.Stamp):n.place(c.Stamp+1)], c) { // as from another replica
			return false
		}
	} else if i := n.burst(c); i >= 0 {
		old := n.changes[i]
		if c = old.join(c); c == old {
			return false
		}
		n.changes, n.bytes = slices.Delete(n.changes, i, i+1), n.bytes-old.bytes()
	}
	n.Put(c)
	return true
}

// Put adds a change as it is.
func (n *Named) Put(c Change) {
	n.changes, n.bytes = slices.Insert(n.changes, n.place(c.Stamp+1), c), n.bytes+c.bytes()
}

// Edit replaces each change by one with the same stamp.
func (n *Named) Edit(edit func(*Change)) {
	n.bytes = 0
	for i := range n.changes {
		edit(&n.changes[i])
		n.bytes += n.changes[i].bytes()
	}
}

// A likeness is what changes have in common that may be joined.
type likeness struct {
	backfill, late, ofAny bool
	kinds                 [2]hashes
	span, age             int64
}

// Trim joins changes if there are more than most, or their labels and kinds have more than mostBytes. It reports whether it did.
func (n *Named) Trim(most, mostBytes int) bool {
	if len(n.changes) <= most && n.bytes <= mostBytes {
		return false
	}
	sameKinds := func(k Kinds) [2]hashes { return [2]hashes{hashes(k)} }
	sameJobs := func(k Kinds) [2]hashes { return [2]hashes{k.list(ofTenants), k.list(ofJobs)} }
	sameTenants := func(k Kinds) [2]hashes { return [2]hashes{k.list(ofTenants)} }
	anyKinds := func(Kinds) [2]hashes { return [2]hashes{} }
	for _, pass := range []struct {
		alike func(Kinds) [2]hashes
		// Each doubling of age is cut into 2^fineness spans. If that is negative, it is one span with its neighbours.
		fineness int
	}{{sameKinds, 3}, {sameKinds, 0}, {sameJobs, 3}, {sameJobs, 1}, {sameTenants, 2}, {anyKinds, 2}, {anyKinds, 0}, {anyKinds, -1}, {anyKinds, -2}, {anyKinds, -7}} {
		newest := n.changes[len(n.changes)-1].Stamp
		n.joinAll(func(c Change) likeness {
			l := likeness{backfill: c.Backfill, late: c.Lateness > 0, ofAny: c.Kinds == "", kinds: pass.alike(c.Kinds)}
			age := bits.Len64(uint64(newest - c.Stamp))
			if l.age = int64(age >> max(-pass.fineness, 0)); pass.fineness > 0 {
				l.span = c.Stamp >> max(age-1-pass.fineness, 0)
			}
			return l
		})
		if len(n.changes) <= most*3/4 && n.bytes <= mostBytes*3/4 {
			break
		}
	}
	return true
}

func (n *Named) joinAll(likenessOf func(Change) likeness) {
	places, joined := make(map[likeness]int, len(n.changes)), n.changes[:0]
	for _, c := range n.changes {
		l := likenessOf(c)
		if i, ok := places[l]; ok {
			joined[i] = joined[i].join(c)
		} else {
			places[l], joined = len(joined), append(joined, c)
		}
	}
	clear(n.changes[len(joined):])
	slices.SortStableFunc(joined, func(a, b Change) int { return cmp.Compare(a.Stamp, b.Stamp) })
	n.changes = joined
	n.Edit(func(*Change) {})
}

// MergeByStamp returns the changes of two lists that are in the order of their stamps.
func MergeByStamp(a, b []Change) []Change {
	all := slices.Grow([]Change(nil), len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if a[0].Stamp <= b[0].Stamp {
			all, a = append(all, a[0]), a[1:]
		} else {
			all, b = append(all, b[0]), b[1:]
		}
	}
	return append(append(all, a...), b...)
}
