// Package operator evaluates a plan's operators over batches of dense rows.
//
// Each operator is written once, and query nodes and stores run the same code, so where it runs
// cannot change its result. A store runs a fragment's whole tree on a few series at a time, so that
// rows stay in the processor's cache (fragment.go). A query node runs one operator at a time, on
// whole tables (this file). No operator modifies its input, and aggregations go through package
// partial, so that no order of series reaches an answer.
//
//	program.go, row.go    what all operators share: rows, memory, and work on labels once for a class
//	selector.go           reads stored series
//	direct.go             adds them straight to an aggregation
//	window.go, slide.go   selectors, and functions over ranges and subqueries
//	function.go           functions of one value
//	label.go              functions of labels, and sorting
//	histogram.go          histogram_quantile and its kin
//	binary.go, match.go   arithmetic and comparison, and the matching of two vectors
//	info.go               the function info
//	set.go                and, or, unless
//	aggregate.go          aggregations
//	tiers.go              rankings and sorts of rows that have an order
//	engine.go             the few expressions that are left to Prometheus's engine
package operator

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// An Evaluator evaluates the operators of one query, on a query node.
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
func (in Input) Size() (size int64) {
	if in.BuildSide != nil {
		size = in.BuildSide.Size()
	}
	if in.Table != nil {
		size += in.Table.Size()
	}
	return size
}

// Operands are all that an operator reads. It modifies none of them.
type Operands struct {
	Inputs []Input
	Fetch  upstream.Fetch // for a Raw node and for info()
}

// Release gives the inputs' memory back to the account.
func (ev *Evaluator) Release(inputs ...Input) {
	for _, in := range inputs {
		ev.Account.Release(in.Size())
	}
}

// OnGrid returns n's table on g, and reserves it. It calls compute for the steps at which n is really
// evaluated, which is only the first if n has the same value at every step.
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
		made := ev.Account.Scope()
		t, err = t.Repeat(made, g)
		made.Close()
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

// Apply evaluates n on g. Rows come in no set order, unless g has one step. They may share memory with the inputs.
func (ev *Evaluator) Apply(ctx context.Context, n *plan.Node, g steps.Grid, o Operands) (t *steps.Table, err error) {
	ev = ev.until(ctx)
	switch n.Kind {
	case plan.Aggregate:
		t, err = ev.aggregate(n, g, paramOf(o.Inputs), o.Inputs[len(o.Inputs)-1].Rows)
	case plan.Raw:
		t, err = ev.byEngine(ctx, n, g, o.Fetch)
	default:
		t, err = ev.ApplyToRows(ctx, n, g, o)
	}
	if err != nil {
		return nil, err
	}
	made := ev.Account.Scope()
	defer made.Close()
	if err := inheritAnnotations(made, &t.Annotations, n, g, o.Inputs); err != nil {
		return nil, err
	}
	return t, nil
}

// until returns an evaluator whose work ends with ctx.
func (ev *Evaluator) until(ctx context.Context) *Evaluator {
	return &Evaluator{Lookback: ev.Lookback, Account: ev.Account.Until(ctx)}
}

// ApplyToRows runs n's operator on one batch, which has all rows. It leaves out the inputs'
// annotations. A Join may be given rows in place of its build side.
func (ev *Evaluator) ApplyToRows(ctx context.Context, n *plan.Node, g steps.Grid, o Operands) (*steps.Table, error) {
	p := newProgram(ctx, ev.Lookback, ev.Account)
	defer p.close()
	p.fetch = o.Fetch
	operands := make([]operand, len(o.Inputs))
	for i, in := range o.Inputs {
		switch {
		case in.BuildSide != nil:
			operands[i].side = in.BuildSide
		case n.Inputs[i].Expr.Type() == parser.ValueTypeScalar:
			operands[i].scalar = in.Rows[0].Floats
		default:
			operands[i].vector = table{in.Rows}
		}
		if err := p.keep(rowBytes * len(in.Rows)); err != nil {
			return nil, err
		}
	}
	compiled, err := p.compile(n, g, operands)
	if err != nil {
		return nil, err
	}
	rows, err := compiled.eval(&Batch{})
	if err != nil {
		return nil, err
	}
	t := &steps.Table{Grid: g, Rows: make([]steps.Row, len(rows)), Annotations: p.annotations(n)}
	for i := range rows {
		t.Rows[i] = rows[i].whole()
	}
	return t, nil
}

// Value evaluates a node whose value is a string or a range vector, and so has no table.
func (ev *Evaluator) Value(ctx context.Context, n *plan.Node, g steps.Grid, o Operands) (parser.Value, steps.Annotations, error) {
	var annos steps.Annotations
	if ev = ev.until(ctx); n.Kind == plan.Raw {
		if err := ev.Account.Reserve(workingBytes(n, g)); err != nil {
			return nil, nil, err
		}
		if e := n.PlainRange(); e != nil {
			matrix, err := ev.rawRange(ctx, n, e, g, o.Fetch)
			return matrix, nil, err
		}
		value, raised, err := ev.run(ctx, n, g, o.Fetch)
		raiseAll(&annos, n, raised, 0, g.Len)
		return value, annos, err
	}
	subquery := o.Inputs[0]
	if err := ev.Account.Reserve(2 * subquery.Size()); err != nil { // a point has its time too
		return nil, nil, err
	}
	err := inheritAnnotations(ev.Account, &annos, n, g, o.Inputs)
	return upstream.Matrix(subquery.Sorted()), annos, err
}
