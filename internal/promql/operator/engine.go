package operator

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// byEngine has Prometheus's engine evaluate a Raw node. That is not divisible, so it does not matter
// which step has an annotation.
func (ev *Evaluator) byEngine(ctx context.Context, n *plan.Node, g steps.Grid, fetch upstream.Fetch) (*steps.Table, error) {
	working := workingBytes(n, g)
	if err := ev.Account.Reserve(working); err != nil {
		return nil, err
	}
	defer ev.Account.Release(working)
	value, raised, err := ev.run(ctx, n, g, fetch)
	if err != nil {
		return nil, err
	}
	// Every step can raise an annotation of its own, and each takes a byte a step, in a few copies.
	matrix, _ := value.(promql.Matrix)
	if err := ev.Afford(len(matrix)+len(raised)/2, g); err != nil {
		return nil, err
	}
	t := &steps.Table{Grid: g, Rows: upstream.Rows(value, g)}
	for i := 0; n.Tiered && i < len(t.Rows); i++ {
		t.Rows[i].Tier = int64(i)
	}
	raiseAll(&t.Annotations, n, raised, g.Len-1, g.Len)
	return t, nil
}

// run has Prometheus's engine evaluate n over raw samples.
func (ev *Evaluator) run(ctx context.Context, n *plan.Node, g steps.Grid, fetch upstream.Fetch) (parser.Value, annotations.Annotations, error) {
	q := upstream.Query{Start: n.Span.Start, End: n.Span.End, Step: n.Span.Step, Lookback: ev.Lookback, Storage: fetch}
	q.Expr = upstream.Clone(n.Expr, func(_, _ *parser.VectorSelector) {}) // the engine writes to the tree that it runs
	return q.RunRepeatably(ctx, func(e *parser.AggregateExpr, g steps.Grid, param []float64, rows []steps.Row) (*steps.Table, error) {
		return ev.aggregate(&plan.Node{Kind: plan.Aggregate, Expr: e, Ordered: true, Replays: plan.Rounds(e)}, g, param, rows)
	}, ev.Account, n.Widest(g.Len))
}

// workingBytes bounds what the engine takes to evaluate n on g, beside what it fetches.
func workingBytes(n *plan.Node, g steps.Grid) int64 {
	return budget.Bound(upstream.MadeSeries(n.Expr)*upstream.SeriesBytes(n.Widest(g.Len)) + upstream.LabelBytes(n.Expr, 1, 0))
}

// RawBytes bounds what the engine makes of the samples that it fetches to evaluate n on g.
func RawBytes(n *plan.Node, g steps.Grid, fetched promql.Matrix) int64 {
	series, labelBytes, histogramBytes := float64(len(fetched)), 0.0, 0.0
	for _, s := range fetched {
		largest := 0
		for _, p := range s.Histograms {
			largest = max(largest, p.H.Size())
		}
		labelBytes, histogramBytes = labelBytes+float64(s.Metric.ByteSize()), histogramBytes+float64(largest)
	}
	points := n.Widest(g.Len)
	return budget.Bound(series*upstream.SeriesBytes(2*points) + histogramBytes*points + upstream.LabelBytes(n.Expr, series, labelBytes))
}

// rawRange evaluates a query that is one plain range, such as x[1h]. If that has only floats, they are the answer as they
// were fetched, and the engine would only copy them.
func (ev *Evaluator) rawRange(ctx context.Context, n *plan.Node, e *parser.MatrixSelector, g steps.Grid, fetch upstream.Fetch) (parser.Value, error) {
	selector := e.VectorSelector.(*parser.VectorSelector)
	maxt := n.Span.Start - selector.OriginalOffset.Milliseconds()
	matrix, err := fetch(ctx, selector.LabelMatchers, maxt-e.Range.Milliseconds()+1, maxt)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(matrix, func(s promql.Series) bool { return len(s.Histograms) > 0 }) {
		value, _, err := ev.run(ctx, n, g, func(context.Context, []*labels.Matcher, int64, int64) (promql.Matrix, error) { return matrix, nil })
		return value, err
	}
	for i := range matrix {
		matrix[i].Floats = slices.DeleteFunc(matrix[i].Floats, func(p promql.FPoint) bool { return steps.IsAbsent(p.F) })
	}
	return slices.DeleteFunc(matrix, func(s promql.Series) bool { return len(s.Floats) == 0 }), nil
}
