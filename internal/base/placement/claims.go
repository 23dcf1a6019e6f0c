package placement

import (
	"maps"
	"slices"
)

// A Claim says that a shard has placed the series of a key by some row. That may be of a table that has been lost.
type Claim struct {
	ID  ID
	Row *Row // nil if they are at their plain hashes
	// Leads says that the shard will only take a row that extends its own.
	Leads bool
}

// Covering returns the rows that a table must change or add, so that every claimed series is on one of its candidates.
// ringFirst says that some of those series have no row even then.
func (t *Table) Covering(claims []Claim) (changed []*Row, ringFirst bool) {
	joined := map[ID]*Row{}
	for _, c := range claims {
		if c.Leads {
			joined[c.ID] = joined[c.ID].join(c.Row)
		}
	}
	for _, c := range claims {
		own, known := t.Row(c.ID)
		joined[c.ID] = joined[c.ID].join(own).join(c.Row)
		if own == nil && (known || t.RingFirst) { // Series of the key may be at their hashes on a shard that makes no claim.
			joined[c.ID] = joined[c.ID].withRing()
		}
	}
	for _, c := range claims {
		if c.Row == nil {
			joined[c.ID], ringFirst = joined[c.ID].withRing(), ringFirst || joined[c.ID] == nil
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(joined), ID.Compare) {
		if own, _ := t.Row(id); !own.Extends(joined[id]) {
			changed = append(changed, &Row{ID: id, Windows: joined[id].Windows, Quota: 1}) // The next new series has the quota set.
		}
	}
	return changed, ringFirst
}

// join returns a row that extends r and has all the windows of other. Either may be nil.
func (r *Row) join(other *Row) *Row {
	if other.Extends(r) && !r.Extends(other) {
		return other
	}
	for i := range other.Generations() {
		r = r.with(other.Windows[i])
	}
	return r
}

// withRing leaves nil as it is, which already stands for the whole ring.
func (r *Row) withRing() *Row {
	if r == nil {
		return nil
	}
	return r.with(nil)
}

func (r *Row) with(w Window) *Row {
	if slices.ContainsFunc(r.Windows, func(own Window) bool { return slices.Equal(own, w) }) {
		return r
	}
	return &Row{ID: r.ID, Windows: append(slices.Clip(r.Windows), w)}
}
