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
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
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

// A Collector adds evidence to the partial of one fragment on one store.
type Collector struct {
	Evaluator *operator.Evaluator
	Partial   *partial.Partial
	Account   *budget.Account // that pays for Partial

	rewrites bool // an operator has overwritten labels
	recorded map[rewrite]bool
}

// Inspect looks at the inputs of an operator that is about to run. The scan must
// stop at any error, and pass it to Conclude.
func (c *Collector) Inspect(ctx context.Context, n *plan.Node, inputs []operator.Input) error {
	if names := n.Rewrites(); len(names) > 0 {
		c.rewrites = true
		return c.recordRewrites(ctx, n, names, inputs)
	}
	if m := n.Matching(); m != nil && n.Kind == plan.Apply && m.Card != parser.CardManyToMany {
		many, one := n.Sides()
		if unseenConflict(m, inputs[many].Table, inputs[one].Table) {
			return ErrUnsafe
		}
	}
	return nil
}

// SetUnsetLabels records that n set labels that none of its series had.
func (c *Collector) SetUnsetLabels(n *plan.Node) error { return c.record(rewrite{operator: n.ID}) }

// Conclude takes the error with which the scan ended, and returns the one to report.
// After a rewrite, an error of PromQL's may come from seeing only a part of a series,
// so that too is left for the root to decide.
func (c *Collector) Conclude(err error) error {
	if c.rewrites && upstream.IsPromQLError(err) || errors.Is(err, ErrUnsafe) {
		return c.add(nil) // an empty record makes Unsafe true
	}
	return err
}

func (c *Collector) add(record []byte) error {
	if c.Partial.Evidence == nil {
		c.Partial.Evidence = []*partial.Partial{partial.New(partial.Spec{Op: partial.Records}, c.Account)}
	}
	return c.Partial.Evidence[0].AddRecord(record)
}

// record adds w to the evidence, once.
func (c *Collector) record(w rewrite) error {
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

// unseenConflict reports whether one has a signature twice at a step, while many
// has no sample at the first such step. If it has one, the engine fails by itself.
func unseenConflict(m *parser.VectorMatching, many, one *steps.Table) bool {
	var rows []byte
	signatures := make(map[uint64]bool, len(one.Rows))
	for _, row := range one.Rows {
		rows = broadcast.Signature(rows[:0], m, row.Labels)
		signatures[xxhash.Sum64(rows)] = true
	}
	if rows = nil; len(signatures) == len(one.Rows) {
		return false
	}
	for _, row := range one.Rows {
		rows = broadcast.AppendRow(rows, m, row)
	}
	for step, conflict := range broadcast.New(rows).Conflicts(one.Grid.Len) {
		if conflict {
			for _, row := range many.Rows {
				if row.Has(step) {
					return false
				}
			}
			return true
		}
	}
	return false
}

func (c *Collector) recordRewrites(ctx context.Context, n *plan.Node, names []string, inputs []operator.Input) error {
	operand := 0
	if n.Kind == plan.Join {
		operand, _ = n.Sides()
	}
	rows := inputs[operand].Rows
	keys, err := c.rewriteKeys(ctx, n, rows)
	if err != nil {
		return err
	}
	for i, row := range rows {
		w := rewrite{operator: n.ID}
		if old := row.Labels.MatchLabels(true, names...); !old.IsEmpty() {
			w.key, w.old = keys[i], string(old.Bytes(nil))
		}
		if err := c.record(w); err != nil {
			return err
		}
	}
	return nil
}

// rewriteKeys returns, for each row, a key that is equal for rows that can end
// up with equal labels.
func (c *Collector) rewriteKeys(ctx context.Context, n *plan.Node, rows []steps.Row) ([]uint64, error) {
	keys := make([]uint64, len(rows))
	switch {
	case n.Kind == plan.Join:
		var signature []byte
		for i, row := range rows {
			signature = broadcast.Signature(signature[:0], n.Matching(), row.Labels)
			keys[i] = xxhash.Sum64(signature)
		}
	case !n.Calls("histogram_quantiles"): // which gives every row the same values
		// Relabel one step in which each row's value is its index.
		numbered := &steps.Table{Grid: steps.Grid{Len: 1}, Rows: make([]steps.Row, len(rows))}
		for i, row := range rows {
			numbered.Rows[i] = steps.Row{Labels: row.Labels, Floats: []float64{float64(i)}}
		}
		relabelled, err := c.Evaluator.ApplyToRows(ctx, n, numbered.Grid, operator.Operands{Inputs: []operator.Input{{Table: numbered}}})
		if err != nil {
			return nil, err
		}
		name := n.Rewrites()[0]
		for _, row := range relabelled.Rows {
			keys[int(row.Floats[0])] = xxhash.Sum64String(row.Labels.Get(name))
		}
	}
	return keys, nil
}
