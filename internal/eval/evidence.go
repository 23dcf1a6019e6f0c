package eval

import (
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/broadcast"
	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/steps"
	"github.com/fanoutdb/fanout/internal/wire"
)

// Two pushdowns are right for almost all data, but not for all:
//
//   - An operator that overwrites a hashed label may give series on two shards
//     the same labels, where Prometheus would fail or make one series of them.
//   - A join on the shards may have a signature twice on its "one" side, where
//     Prometheus fails if the other side has a sample on any shard.
//
// Shards send evidence along with their partial. If it leaves a doubt, the root
// drops the partial and evaluates the operator itself.
var errDoubt = errors.New("the shards cannot evaluate this alone")

// A witness says that an operator overwrote a label. Two series can collide only
// if they had different values and got the same: one key, with two olds.
type witness struct {
	operator int
	key      uint64 // a hash of what decides the new value
	old      string // empty: the label was not set, and the key is left out to keep evidence small
}

// testify adds a record to p's evidence. An empty record is plain doubt.
func (s *scan) testify(record []byte) error {
	if s.out.Evidence == nil {
		s.out.Evidence = []*partial.Partial{partial.New(partial.Spec{Op: partial.Records}, s.room)}
	}
	return s.out.Evidence[0].AddRecord(record)
}

// inDoubt judges the evidence of all shards.
func inDoubt(merged *partial.Partial) bool {
	if len(merged.Evidence) == 0 {
		return false
	}
	olds := map[witness]string{}
	unset := map[int]bool{} // by operator: whether its first witness had no value
	for _, record := range merged.Evidence[0].Records() {
		d := wire.NewDecoder(record)
		w, old := witness{operator: d.Int(), key: d.Uint64()}, d.String()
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

// gatherEvidence looks at the inputs of an operator that is about to run on a shard.
func (s *scan) gatherEvidence(ctx context.Context, n *plan.Node, inputs []input) error {
	if names := n.Rewrites(); len(names) > 0 {
		s.rewrites = true
		return s.witnessRewrites(ctx, n, names, inputs)
	}
	if m := n.Matching(); m != nil && n.Kind == plan.Apply && m.Card != parser.CardManyToMany {
		many, one := n.Sides()
		if unseenConflict(m, inputs[many].Table, inputs[one].Table) {
			return errDoubt
		}
	}
	return nil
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

func (s *scan) witnessRewrites(ctx context.Context, n *plan.Node, names []string, inputs []input) error {
	operand := 0
	if n.Kind == plan.Join {
		operand, _ = n.Sides()
	}
	rows := inputs[operand].Rows
	keys, err := s.rewriteKeys(ctx, n, rows)
	if err != nil {
		return err
	}
	for i, row := range rows {
		w := witness{operator: n.ID}
		if old := row.Labels.MatchLabels(true, names...); !old.IsEmpty() {
			w.key, w.old = keys[i], string(old.Bytes(nil))
		}
		if err := s.witness(w); err != nil {
			return err
		}
	}
	return nil
}

// witness testifies to w, once.
func (s *scan) witness(w witness) error {
	if s.witnessed[w] {
		return nil
	}
	s.witnessed[w] = true
	var e wire.Encoder
	e.Int(w.operator)
	e.Uint64(w.key)
	e.String(w.old)
	return s.testify(e.B)
}

// rewriteKeys returns, for each row, a key that is equal for rows that can end
// up with equal labels.
func (s *scan) rewriteKeys(ctx context.Context, n *plan.Node, rows []steps.Row) ([]uint64, error) {
	keys := make([]uint64, len(rows))
	switch {
	case n.Kind == plan.Join:
		var signature []byte
		for i, row := range rows {
			signature = broadcast.Signature(signature[:0], n.Matching(), row.Labels)
			keys[i] = xxhash.Sum64(signature)
		}
	case !isCall(n, "histogram_quantiles"): // which gives every row the same values
		// Relabel one step in which each row's value is its index.
		numbered := &steps.Table{Grid: steps.Grid{Len: 1}, Rows: make([]steps.Row, len(rows))}
		for i, row := range rows {
			numbered.Rows[i] = steps.Row{Labels: row.Labels, Floats: []float64{float64(i)}}
		}
		relabelled, err := s.apply(ctx, n, numbered.Grid, []input{{Table: numbered}}, nil)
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
