package cache

import (
	"time"

	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/steps"
	"github.com/fanoutdb/fanout/internal/wire"
)

// Stamps mean the same on every query node, so a track can move between them
// with nothing but its asOf. The node that takes it checks it against its own
// feed, as it does any other.

// Lacks reports whether most of g is neither cached nor being computed.
func (c *Cache) Lacks(key plan.Key, g steps.Grid) bool {
	s := slotOf(key, g)
	if t := c.find(s, g); t != nil && most(t.table.Grid, g) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.flights[s]
	return f == nil || !most(f.grid, g)
}

// Export appends the track that has most of g, if there is one.
func (c *Cache) Export(e *wire.Encoder, key plan.Key, g steps.Grid) bool {
	t := c.find(slotOf(key, g), g)
	if t == nil || !most(t.table.Grid, g) {
		return false
	}
	e.Varint(t.asOf)
	e.Varint(int64(t.cost))
	t.table.Pick(t.table.Grid.Within(g)).Encode(e)
	return true
}

// Import keeps what another node's Export wrote. It is given no grace.
func (c *Cache) Import(d *wire.Decoder, key plan.Key) error {
	t := &track{basis: basis{asOf: d.Varint()}, cost: time.Duration(d.Varint()), table: steps.DecodeTable(d)}
	if err := d.Finish(); err != nil {
		return err
	}
	c.keep(slotOf(key, t.table.Grid), t)
	return nil
}
