package cache

import (
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/steps"
	"github.com/fanoutdb/fanout/internal/wire"
)

// Stamps mean the same on every query node, so a track can move between them.
// The node that takes it checks it against its own feed, as it does any other.

// Holds reports whether the cache has most of g or is computing it, and whether
// it can answer the reader for all of g as it is.
func (c *Cache) Holds(r Reader, key plan.Key, g steps.Grid) (mostly, wholly bool) {
	s := slotOf(key, g)
	if t := c.find(s, g); t != nil && most(t.table.Grid, g) {
		return true, t.answers(r, key, g)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.flights[s]
	return f != nil && most(f.grid, g), false
}

// Export appends the track that has most of g, if there is one.
func (c *Cache) Export(e *wire.Encoder, key plan.Key, g steps.Grid) bool {
	t := c.find(slotOf(key, g), g)
	if t == nil || !most(t.table.Grid, g) {
		return false
	}
	table := t.table.Pick(t.table.Grid.Within(g))
	e.B = slices.Grow(e.B, int(table.Size()))
	e.Varint(t.asOf)
	for _, d := range [...]time.Duration{time.Since(t.since), t.grace, t.cost} {
		e.Varint(int64(d))
	}
	table.Encode(e)
	return true
}

// Import keeps what another node's Export wrote, at some time after asked.
func (c *Cache) Import(d *wire.Decoder, key plan.Key, asked time.Time) error {
	duration := func() time.Duration { return time.Duration(d.Varint()) }
	t := &track{
		basis: basis{asOf: d.Varint(), since: asked.Add(-duration()), grace: duration()},
		cost:  duration(), table: steps.DecodeTable(d),
	}
	if err := d.Finish(); err != nil {
		return err
	}
	c.keep(slotOf(key, t.table.Grid), t)
	return nil
}
