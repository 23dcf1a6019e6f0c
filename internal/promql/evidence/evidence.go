// Package evidence detects the rare data for which a pushdown is wrong.
//
// The planner pushes down three things that are right for almost all data:
//
//   - An operator that overwrites a hashed label. It may give series on two shards the
//     same labels, where Prometheus would fail or make one series of them.
//   - One-to-one matching on some of the hashed labels. Series that match may differ in
//     the others, and so be on two shards.
//   - A join on the shards. It may have a signature twice on its "one" side, where
//     Prometheus fails if the other side has a sample on any shard.
//
// So each store sends evidence along with its partial. If the evidence of all stores
// cannot rule these cases out, the root drops the partial and evaluates the operator itself.
package evidence

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/partial"
)

// ErrUnsafe says that the shards cannot evaluate an operator by themselves, on this data.
var ErrUnsafe = errors.New("the shards cannot evaluate this alone")

// A loss records that an operator overwrote or ignored some hashed labels of a series. Two series of
// different units can then collide or match only if they have the same key, and lost different labels.
type loss struct {
	operator int
	key      uint64 // a hash of what decides the labels that the series has afterwards
	lost     uint64 // a hash of the labels, or 0 if it had none; key is then left out, to keep evidence small
}

// BytesEach bounds the memory that one series' evidence takes on the root.
const BytesEach = 64

// Unsafe judges the evidence that all shards have sent with their partials.
func Unsafe(merged *partial.Partial) bool {
	if len(merged.Evidence) == 0 {
		return false
	}
	var losses []loss
	for _, record := range merged.Evidence[0].Records() {
		d := wire.NewDecoder(record)
		for first := true; first || len(d.B) > 0; first = false {
			if losses = append(losses, loss{d.Int(), d.Uint64(), d.Uint64()}); d.Err() != nil {
				return true
			}
		}
	}
	slices.SortFunc(losses, func(a, b loss) int { return cmp.Or(a.operator-b.operator, cmp.Compare(a.key, b.key)) })
	for i := 1; i < len(losses); i++ {
		a, b := losses[i-1], losses[i]
		if a.operator == b.operator && a.lost != b.lost && (a.key == b.key || a.lost == 0 || b.lost == 0) {
			return true
		}
	}
	return false
}

// mostPending is how many losses a Collector gathers before it adds them to its partial.
const mostPending = 1024

// A Collector adds evidence to a partial on a store. A nil Collector, which is what the root
// has, collects nothing.
type Collector struct {
	Partial *partial.Partial
	Account *budget.Account // that pays for Partial

	pending []loss
}

// Record notes that an operator overwrites or ignores those of a series' hashed labels for which
// loses is true. key is equal for series that can have equal labels afterwards.
func (c *Collector) Record(operator int, series labels.Labels, loses func(name string) bool, key uint64) error {
	if c == nil {
		return nil
	}
	l := loss{operator: operator, lost: Hash(series, loses)}
	if l.lost != 0 {
		l.key = key
	}
	if last := len(c.pending) - 1; last < 0 || c.pending[last] != l {
		c.pending = append(c.pending, l)
	}
	if len(c.pending) < mostPending {
		return nil
	}
	return c.Flush()
}

// Rewrite is Record for an operator that overwrites the labels with these names, if there are any.
func (c *Collector) Rewrite(operator int, series labels.Labels, names []string, key string) error {
	if len(names) == 0 {
		return nil
	}
	return c.Record(operator, series, func(name string) bool { return slices.Contains(names, name) }, xxhash.Sum64String(key))
}

// Hash returns a hash of those of a series' hashed labels that are wanted, or 0 if it has none.
func Hash(series labels.Labels, wanted func(name string) bool) uint64 {
	var h topology.Hash
	series.Range(func(l labels.Label) {
		if wanted(l.Name) {
			h.Add(l.Name, l.Value)
		}
	})
	return uint64(h)
}

// Flush adds what has been recorded to the partial.
func (c *Collector) Flush() error {
	if len(c.pending) == 0 {
		return nil
	}
	slices.SortFunc(c.pending, func(a, b loss) int {
		return cmp.Or(a.operator-b.operator, cmp.Compare(a.key, b.key), cmp.Compare(a.lost, b.lost))
	})
	var e wire.Encoder
	for _, l := range slices.Compact(c.pending) {
		e.Int(l.operator)
		e.Uint64(l.key)
		e.Uint64(l.lost)
	}
	c.pending = c.pending[:0]
	return c.add(e.B)
}

// Doubt records that only the root can tell what the answer is.
func (c *Collector) Doubt() error { return c.add(nil) } // an empty record makes Unsafe true

// Fail records an error of PromQL's. It travels with the partial, so that the root can tell it from a refusal.
func (c *Collector) Fail(err error) error {
	records := func() *partial.Partial { return partial.New(partial.Spec{Op: partial.Records}, c.Account) }
	if c.Partial.Evidence == nil {
		c.Partial.Evidence = append(c.Partial.Evidence, records())
	}
	c.Partial.Evidence = append(c.Partial.Evidence, records())
	return c.Partial.Evidence[1].AddRecord([]byte(err.Error()))
}

// Failure returns the least text of those errors, if any shard has failed.
func Failure(merged *partial.Partial) (text string, failed bool) {
	if len(merged.Evidence) < 2 || merged.Evidence[1] == nil || len(merged.Evidence[1].Records()) == 0 {
		return "", false
	}
	return string(slices.MinFunc(merged.Evidence[1].Records(), bytes.Compare)), true
}

func (c *Collector) add(record []byte) error {
	if c.Partial.Evidence == nil {
		c.Partial.Evidence = []*partial.Partial{partial.New(partial.Spec{Op: partial.Records}, c.Account)}
	}
	return c.Partial.Evidence[0].AddRecord(record)
}
