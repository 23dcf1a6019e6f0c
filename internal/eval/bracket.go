package eval

import (
	"context"
	"math"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/steps"
)

// An exact quantile needs every value, but not in one place. A sample of the
// series shows roughly where it lies; the stores then send the values near there,
// and count the rest. The answer comes from that second scan alone, so the sample
// can make it slow, but never wrong.

// bracketWidth is in standard errors: about one cell in a million misses. Tests lower it.
var bracketWidth = 5.0

func isQuantile(n *plan.Node) bool {
	e, ok := n.Expr.(*parser.AggregateExpr)
	return ok && e.Op == parser.QUANTILE
}

// planBrackets returns one in how many series to sample, or 0 if that is not
// worth it, and the share of all values that then moves.
func planBrackets(f *plan.Fragment, series, groups float64) (sample int, share float64) {
	if f.Task != plan.SendState || !isQuantile(f.Root) || !f.Root.Divisible || f.Grid.Len == 1 {
		return 0, 1
	}
	// A sample of m leaves 2·width·series·√(groups·φ(1-φ)/m) values inside the
	// brackets. The sum of the two is least at this m, where it is 3m.
	phi, _ := plan.Number(f.Root.Expr.(*parser.AggregateExpr).Param)
	m := math.Pow(bracketWidth*series*math.Sqrt(groups*max(phi*(1-phi), 0.01)), 2.0/3)
	if share = 3 * m / series; share < 0.5 {
		return int(series / m), share
	}
	return 0, 1
}

func (r *root) brackets(ctx context.Context, f *plan.Fragment) ([]byte, error) {
	f = f.With(plan.Allowance{})
	f.Partition = plan.Sample(r.sample)
	sample, err := r.cluster.scatterPiece(ctx, f)
	if err != nil {
		return nil, err
	}
	defer sample.Release()
	return sample.Brackets(bracketWidth), nil
}

// stepByStep is eval for a piece whose brackets have missed.
func (r *root) stepByStep(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	var parts []*steps.Table
	defer func() { r.releaseTables(parts) }()
	for step := range g.Len {
		t, err := r.eval(ctx, n, g.Slice(step, step+1))
		if err != nil {
			return nil, err
		}
		parts = append(parts, t)
	}
	t := steps.Join(g, parts...)
	if err := r.account.Reserve(t.Size()); err != nil {
		return nil, err
	}
	return t, nil
}
