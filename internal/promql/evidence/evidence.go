// Package evidence detects the rare data for which a pushdown is wrong.
//
// The planner pushes down two things that are right for almost all data:
//
//   - An operator that overwrites a hashed label. It may give series on two shards the
//     same labels, where Prometheus would fail or make one series of them.
//   - A join on the shards. It may have a signature twice on its "one" side, where
//     Prometheus fails if the other side has a sample on any shard.
//
// So each store sends evidence along with its partial. If the evidence of all stores
// cannot rule these cases out, the root drops the partial and evaluates the operator itself.
package evidence

import (
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/partial"
)

// ErrUnsafe says that the shards cannot evaluate an operator by themselves, on this data.
var ErrUnsafe = errors.New("the shards cannot evaluate this alone")

// A rewrite says that an operator overwrote a label. Two series can collide only
// if they had different old values and got the same new one.
type rewrite struct {
	operator int
	key      uint64 // a hash of what decides the new value
	old      string // empty if the label was not set; key is then left out, to keep evidence small
}

// Unsafe judges the evidence that all shards have sent with their partials.
func Unsafe(merged *partial.Partial) bool {
	if len(merged.Evidence) == 0 {
		return false
	}
	olds := map[rewrite]string{}
	unset := map[int]bool{} // by operator: whether the label was unset in its first rewrite
	for _, record := range merged.Evidence[0].Records() {
		d := wire.NewDecoder(record)
		w, old := rewrite{operator: d.Int(), key: d.Uint64()}, d.String()
		if other, seen := olds[w]; d.Err() != nil || seen && other != old {
			return true
		}
		if other, seen := unset[w.operator]; seen && other != (old == "") {
			return true
		}
		olds[w], unset[w.operator] = old, old == ""
	}
	return false
}

// A Collector adds evidence to a partial on a store. A nil Collector, which is what the root
// has, collects nothing.
type Collector struct {
	Partial *partial.Partial
	Account *budget.Account // that pays for Partial

	recorded map[rewrite]bool
}

// Rewrite records that an operator overwrites the labels with these names. key is equal for series
// that can get equal values.
func (c *Collector) Rewrite(operator int, series labels.Labels, names []string, key string) error {
	if c == nil || len(names) == 0 {
		return nil
	}
	w := rewrite{operator: operator}
	if slices.ContainsFunc(names, series.Has) {
		w.key, w.old = xxhash.Sum64String(key), string(series.MatchLabels(true, names...).Bytes(nil))
	}
	if c.recorded[w] {
		return nil
	}
	if c.recorded == nil {
		c.recorded = map[rewrite]bool{}
	}
	c.recorded[w] = true
	var e wire.Encoder
	e.Int(w.operator)
	e.Uint64(w.key)
	e.String(w.old)
	return c.add(e.B)
}

// Doubt records that only the root can tell what the answer is.
func (c *Collector) Doubt() error { return c.add(nil) } // an empty record makes Unsafe true

func (c *Collector) add(record []byte) error {
	if c.Partial.Evidence == nil {
		c.Partial.Evidence = []*partial.Partial{partial.New(partial.Spec{Op: partial.Records}, c.Account)}
	}
	return c.Partial.Evidence[0].AddRecord(record)
}
