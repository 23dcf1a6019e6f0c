package placement

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/placement/placementpb"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A Table has the rows of all keys, as the deciding shard's log had them at some position. It is never modified, so it needs
// no lock. Its zero value is the table of a new cluster.
type Table struct {
	Terms
	// Rows are dealt into buckets, so that the next table shares all but those that change.
	buckets  [bucketCount]*bucket
	position uint64
	rows     int
	bytes    int64
	sum      uint64 // of its rows' hashes
}

// Terms are what a table says of keys that have no row yet. Nothing in them is ever taken back.
type Terms struct {
	// Epoch rises when a shard has gone back to an earlier state. Rows and answers of an earlier epoch are then void.
	Epoch uint64
	// RingFirst says that any key may have series that were placed without a row, so a new row begins with the whole ring.
	RingFirst bool
	// Closed says that no more keys get rows. ClosedTenants says so of those of some tenants, in rising order.
	Closed        bool
	ClosedTenants []uint64
}

// Closes reports whether no more keys of a tenant get rows.
func (t *Terms) Closes(tenant uint64) bool {
	_, closed := slices.BinarySearch(t.ClosedTenants, tenant)
	return closed || t.Closed
}

func (t *Terms) proto() *placementpb.Terms {
	return &placementpb.Terms{Epoch: t.Epoch, RingFirst: t.RingFirst, Closed: t.Closed, ClosedTenants: t.ClosedTenants}
}

// Plain stands for the table of a cluster that has no rows.
var Plain = &Table{Terms: Terms{Closed: true}}

const bucketCount = 256

type bucket struct {
	entries  map[ID]entry
	position uint64 // the highest of theirs
}

type entry struct {
	*Row
	position uint64
}

func (id ID) bucket() int { return int((id.Tenant + 3*id.Job + 5*id.Namespace) % bucketCount) }

// Row returns a key's row. If that is nil and known is true, the key's series are placed by their plain hash.
// If known is false, only the deciding shard can say where they go.
func (t *Table) Row(id ID) (row *Row, known bool) {
	if b := t.buckets[id.bucket()]; b != nil {
		if e, found := b.entries[id]; found {
			return e.Row, true
		}
	}
	return nil, t.Closes(id.Tenant)
}

// All yields the rows, in no order.
func (t *Table) All() iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		for e := range t.changedAfter(0) {
			if !yield(e.Row) {
				return
			}
		}
	}
}

func (t *Table) changedAfter(position uint64) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for _, b := range &t.buckets {
			if b == nil || b.position <= position {
				continue
			}
			for _, e := range b.entries {
				if e.position > position && !yield(e) {
					return
				}
			}
		}
	}
}

// Len counts the rows.
func (t *Table) Len() int { return t.rows }

// Bytes estimates its memory.
func (t *Table) Bytes() int64 { return t.bytes }

// Position rises with each change.
func (t *Table) Position() uint64 { return t.position }

// Sum tells tables apart that different histories have led to the same position.
func (t *Table) Sum() uint64 { return t.sum + xxhash.Sum64(wire.Marshal(t.Terms.proto())) }

// Bytes estimates the memory that a row takes in a table.
func (r *Row) Bytes() int64 {
	const perRow, perWindow, perRange = 144, 24, 16
	bytes := perRow + perWindow*len(r.Windows)
	for _, w := range r.Windows {
		bytes += perRange * len(w)
	}
	return int64(bytes)
}

func (r *Row) hash() uint64 { return xxhash.Sum64(wire.Marshal(r.Proto())) }

// With returns the table after a decision, which replaces some rows and the terms.
func (t *Table) With(rows []*Row, terms Terms) *Table {
	entries := make([]entry, len(rows))
	for i, row := range rows {
		entries[i] = entry{row, t.position + 1 + uint64(i)}
	}
	return t.with(entries, terms, t.position+uint64(len(rows))+1)
}

func (t *Table) with(entries []entry, terms Terms, position uint64) *Table {
	next := *t
	next.Terms, next.position = terms, position
	for _, e := range entries {
		i := e.ID.bucket()
		if old := t.buckets[i]; next.buckets[i] == old {
			next.buckets[i] = &bucket{entries: map[ID]entry{}}
			if old != nil {
				*next.buckets[i] = bucket{maps.Clone(old.entries), old.position}
			}
		}
		b := next.buckets[i]
		if old, found := b.entries[e.ID]; found {
			next.count(old.Row, -1)
		}
		b.entries[e.ID], b.position = e, max(b.position, e.position)
		next.count(e.Row, 1)
	}
	return &next
}

func (t *Table) count(r *Row, sign int) {
	t.rows += sign
	t.bytes += int64(sign) * r.Bytes()
	t.sum ^= r.hash()
}

// Since returns the change from an earlier position. If its rows take more than about so many bytes, it ends before t's position.
// A table that has taken such a part is fit only for taking the rest.
func (t *Table) Since(position uint64, bytes int64) *placementpb.Change {
	change := &placementpb.Change{After: position, Through: t.position}
	for _, e := range slices.SortedFunc(t.changedAfter(position), func(a, b entry) int { return cmp.Compare(a.position, b.position) }) {
		if bytes <= 0 {
			change.Through = e.position - 1
			return change
		}
		change.Rows, change.Positions = append(change.Rows, e.Proto()), append(change.Positions, e.position)
		bytes -= e.Bytes()
	}
	change.Terms = t.Terms.proto()
	return change
}

// ErrOtherPosition is the error of a change that was made for another table.
var ErrOtherPosition = errors.New("the table of placement has changed meanwhile")

// Apply returns the table after a change.
func (t *Table) Apply(change *placementpb.Change) (*Table, error) {
	switch {
	case change.GetAfter() != t.position:
		return nil, ErrOtherPosition
	case change.GetThrough() == t.position:
		return t, nil
	case len(change.Positions) != len(change.Rows) || change.Through < change.After || !slices.IsSorted(change.Terms.GetClosedTenants()):
		return nil, errors.New("a change to the table of placement is malformed")
	}
	entries := make([]entry, len(change.Rows))
	for i, p := range change.Rows {
		row, err := RowOf(p)
		if err != nil {
			return nil, err
		}
		entries[i] = entry{row, change.Positions[i]}
	}
	p := change.Terms
	return t.with(entries, Terms{p.GetEpoch(), p.GetRingFirst(), p.GetClosed(), p.GetClosedTenants()}, change.Through), nil
}
