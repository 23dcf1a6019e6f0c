package cache

import (
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// Commit timestamps mean the same on every query node, so an entry can move between them.
// The node that takes it checks it against its own feed, as it does any other.

// Holds reports whether the cache has most of g or is computing it, and whether
// it can answer the reader for all of g as it is.
func (c *Cache) Holds(r Reader, key plan.Key, g steps.Grid) (mostly, wholly bool) {
	s := entryKeyOf(key, g)
	if t := c.find(s, g); t != nil && most(t.table.Grid, g) {
		_, wholly = t.answers(r, key, g)
		return true, wholly
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.calls[s]
	return f != nil && most(f.grid, g), false
}

// Export appends the entry that has most of g, if there is one and reserve grants its bytes.
func (c *Cache) Export(e *wire.Encoder, key plan.Key, g steps.Grid, reserve func(int64) error) bool {
	t := c.find(entryKeyOf(key, g), g)
	if t == nil || !most(t.table.Grid, g) {
		return false
	}
	table := t.table.Pick(t.table.Grid.Within(g))
	if reserve(table.Size()) != nil {
		return false
	}
	e.B = slices.Grow(e.B, int(table.Size()))
	table.Encode(e)
	e.Varint(int64(t.cost))
	extents := slices.Collect(t.within(g))
	e.Count(len(extents))
	for _, s := range extents {
		s.grid.Encode(e)
		e.Varint(s.asOf)
		e.Varint(int64(time.Since(s.since)))
		e.Varint(int64(s.staleness))
	}
	return true
}

// Import keeps what another node's Export wrote for g, at some time after asked.
func (c *Cache) Import(d *wire.Decoder, key plan.Key, g steps.Grid, asked time.Time) error {
	duration := func() time.Duration { return time.Duration(d.Varint()) }
	t := &entry{table: steps.DecodeTable(d), cost: duration()}
	if have := t.table.Grid; have.Len == 0 || have.Step != g.Step || g.Within(have) != have {
		d.Fail(wire.ErrMalformed)
	}
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		s := extent{steps.DecodeGrid(d), Version{asOf: d.Varint(), since: asked.Add(-duration()), staleness: duration()}}
		inOrder := len(t.extents) == 0 || t.extents[len(t.extents)-1].grid.End() < s.grid.Start
		if !inOrder || s.grid.Step != t.table.Grid.Step || t.table.Grid.Within(s.grid) != s.grid {
			d.Fail(wire.ErrMalformed)
		}
		t.extents = append(t.extents, s)
	}
	if err := d.Finish(); err != nil {
		return err
	}
	c.update(entryKeyOf(key, t.table.Grid), func(*entry) *entry { return t })
	return nil
}
