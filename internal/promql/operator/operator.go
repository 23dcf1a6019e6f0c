// Package operator evaluates one operator of a plan over dense rows.
//
// Query nodes and stores run the same code here, so where an operator runs
// cannot change its result. Aggregations go through package partial, so that no
// order of series reaches an answer. The commonest other operators are evaluated
// row by row (direct.go), and the rest by Prometheus's engine (engine.go).
package operator

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// An Evaluator evaluates the operators of one query or fragment.
type Evaluator struct {
	Lookback time.Duration
	Account  *budget.Account
}

// An Input is an evaluated operand. A scalar is one row without labels. The build
// side of a join is in BuildSide, and its table then has only annotations.
type Input struct {
	*steps.Table
	BuildSide *broadcast.BuildSide
}

// Size returns the bytes that are reserved for the input.
func (in Input) Size() int64 {
	switch {
	case in.BuildSide != nil:
		return in.BuildSide.Size()
	case in.Table != nil:
		return in.Table.Size()
	}
	return 0
}

// Operands are all that an operator reads. It modifies none of them.
type Operands struct {
	Inputs  []Input
	Series  []storage.Series  // that a Scan has selected, on a store
	Storage storage.Queryable // for a Raw node and for info(), on a query node
}

// Release gives the inputs' memory back to the account.
func (ev *Evaluator) Release(inputs ...Input) {
	for _, in := range inputs {
		ev.Account.Release(in.Size())
	}
}

// OnGrid returns n's table on g, and reserves it. It calls compute for the steps at
// which n is really evaluated, which is only the first if n is the same at all.
func (ev *Evaluator) OnGrid(n *plan.Node, g steps.Grid, compute func(steps.Grid) (*steps.Table, error)) (*steps.Table, error) {
	if g.Len == 0 {
		return &steps.Table{Grid: g}, nil
	}
	// A subquery can have any number of steps. Refuse before making one row.
	if err := ev.Afford(1, g); err != nil {
		return nil, err
	}
	t, err := compute(n.Steps(g))
	if err == nil && t.Grid.Len < g.Len {
		if err = ev.Afford(len(t.Rows), g); err == nil {
			t = t.Repeat(g)
		}
	}
	if err == nil {
		err = ev.Account.Reserve(t.Size())
	}
	if err != nil {
		return nil, err
	}
	return t, nil
}

// Afford checks that the account has room for so many rows on g.
func (ev *Evaluator) Afford(rows int, g steps.Grid) error {
	size := budget.Bound(8 * float64(rows) * float64(g.Len))
	err := ev.Account.Reserve(size)
	if err == nil {
		ev.Account.Release(size)
	}
	return err
}

// Apply evaluates n on g. Rows come in no set order, unless g has one step.
func (ev *Evaluator) Apply(ctx context.Context, n *plan.Node, g steps.Grid, o Operands) (t *steps.Table, err error) {
	switch n.Kind {
	case plan.Aggregate:
		t, err = ev.aggregate(n, g, paramOf(o.Inputs), o.Inputs[len(o.Inputs)-1].Rows)
	case plan.Join:
		t, err = ev.join(ctx, n, g, o.Inputs)
	default:
		t, err = ev.ApplyToRows(ctx, n, g, o)
	}
	if err != nil {
		return nil, err
	}
	t.Annotations.Add(inheritAnnotations(n, g, o.Inputs)...)
	return t, nil
}

// Value evaluates a node whose value is a string or a range vector, and so has no table.
func (ev *Evaluator) Value(ctx context.Context, n *plan.Node, g steps.Grid, o Operands) (parser.Value, steps.Annotations, error) {
	if err := ev.Account.Reserve(workingBytes(n, g.Len, o)); err != nil {
		return nil, nil, err
	}
	value, raised, err := ev.run(ctx, n, g, o)
	annos := inheritAnnotations(n, g, o.Inputs)
	Raise(&annos, n, raised, 0, g.Len)
	return value, annos, err
}
