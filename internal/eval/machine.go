package eval

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"github.com/fanoutdb/fanout/internal/broadcast"
	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/steps"
)

// A machine evaluates single operators, at the root or on a store.
type machine struct {
	lookback time.Duration
	account  *budget.Account
	cluster  *governor // nil on a store
}

// An input is an evaluated operand: a table, or the side of a join with a table
// that has only its notes. A scalar is one row without labels.
type input struct {
	*steps.Table
	side *broadcast.Side
}

func (in input) size() int64 {
	switch {
	case in.side != nil:
		return in.side.Size()
	case in.Table != nil:
		return in.Size()
	}
	return 0
}

func (m *machine) release(inputs ...input) {
	for _, in := range inputs {
		m.account.Release(in.size())
	}
}

// evaluate calls compute for the steps of g at which n is really evaluated, and
// reserves n's table on all of g.
func (m *machine) evaluate(n *plan.Node, g steps.Grid, compute func(steps.Grid) (*steps.Table, error)) (*steps.Table, error) {
	if g.Len == 0 {
		return &steps.Table{Grid: g}, nil
	}
	// A subquery can have any number of steps. Refuse before making one row.
	if err := m.afford(1, g); err != nil {
		return nil, err
	}
	t, err := compute(n.Steps(g))
	if err == nil && t.Grid.Len < g.Len {
		if err = m.afford(len(t.Rows), g); err == nil {
			t = repeat(t, g)
		}
	}
	if err == nil {
		err = m.account.Reserve(t.Size())
	}
	if err != nil {
		return nil, err
	}
	return t, nil
}

// afford checks that the account has room for so many rows on g.
func (m *machine) afford(rows int, g steps.Grid) error {
	size := int64(min(8*float64(rows)*float64(g.Len), math.MaxInt64/4))
	err := m.account.Reserve(size)
	if err == nil {
		m.account.Release(size)
	}
	return err
}

// repeat gives every step of g the value of t's only step.
func repeat(t *steps.Table, g steps.Grid) *steps.Table {
	whole := &steps.Table{Grid: g, Rows: make([]steps.Row, len(t.Rows)), Notes: repeatNotes(t.Notes, g.Len)}
	for i, row := range t.Rows {
		whole.Rows[i] = steps.Row{Labels: row.Labels, Floats: slices.Repeat(row.Floats, g.Len)}
		if row.Histograms != nil {
			whole.Rows[i].Histograms = slices.Repeat(row.Histograms, g.Len)
		}
	}
	return whole
}

// operate applies n to its inputs, or to the series that it scans. It changes
// neither. Rows come in no set order, unless g has one step.
func (m *machine) operate(ctx context.Context, n *plan.Node, g steps.Grid, inputs []input, scanned []storage.Series) (*steps.Table, error) {
	var t *steps.Table
	var err error
	switch n.Kind {
	case plan.Aggregate:
		t, err = m.aggregate(n, g, inputs)
	case plan.Join:
		t, err = m.join(ctx, n, g, inputs)
	default:
		t, err = m.apply(ctx, n, g, inputs, scanned)
	}
	if err != nil {
		return nil, err
	}
	t.Notes.Add(inheritNotes(n, g, inputs)...)
	return t, nil
}

func isCall(n *plan.Node, name string) bool {
	call, ok := n.Expr.(*parser.Call)
	return ok && call.Func.Name == name
}
