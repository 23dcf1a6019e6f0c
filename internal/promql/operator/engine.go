package operator

import (
	"context"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// byEngine has Prometheus's engine evaluate n, for which there is no operator. No such node is
// divisible, so it does not matter which step has an annotation.
func (ev *Evaluator) byEngine(ctx context.Context, n *plan.Node, g steps.Grid, o Operands) (*steps.Table, error) {
	working := workingBytes(n, g.Len, o)
	if err := ev.Account.Reserve(working); err != nil {
		return nil, err
	}
	defer ev.Account.Release(working)
	value, raised, err := ev.run(ctx, n, g, o)
	if err != nil {
		return nil, err
	}
	// Every step can raise an annotation of its own, and each takes a byte a step, in a few copies.
	if err := ev.Afford(len(raised)/2, g); err != nil {
		return nil, err
	}
	t := &steps.Table{Grid: g, Rows: upstream.Rows(value, g)}
	raiseAll(&t.Annotations, n, raised, g.Len-1, g.Len)
	return t, nil
}

// run has Prometheus's engine evaluate n.
func (ev *Evaluator) run(ctx context.Context, n *plan.Node, g steps.Grid, o Operands) (parser.Value, annotations.Annotations, error) {
	span := plan.SpanOf(g)
	if n.Kind == plan.Raw {
		span = n.Span
	}
	q := upstream.Query{Start: span.Start, End: span.End, Step: span.Step, Lookback: ev.Lookback, Storage: o.Storage}
	q.Expr = upstream.Bind(n.Expr, func(selector *parser.VectorSelector) ([]storage.Series, bool) {
		if i, ok := n.InputOf(selector); ok {
			return upstream.Series(o.Inputs[i].Table), true
		}
		return nil, false
	})
	if n.Kind == plan.Raw {
		return q.RunRepeatably(ctx, func(e *parser.AggregateExpr, g steps.Grid, param []float64, rows []steps.Row) (*steps.Table, error) {
			return ev.aggregate(&plan.Node{Kind: plan.Aggregate, Expr: e, Ordered: true}, g, param, rows)
		}, ev.Account)
	}
	return q.Run(ctx)
}

// workingBytes bounds what the engine takes to evaluate n at so many steps, beside
// what it fetches from storage.
func workingBytes(n *plan.Node, length int, o Operands) int64 {
	total := upstream.SeriesBytes(n.Widest(length))
	if n.Kind == plan.Raw {
		total += upstream.LabelBytes(n.Expr, 1, 0)
	}
	for _, in := range o.Inputs { // it copies each, as input and as output
		total += float64(in.Size()) + float64(len(in.Rows))*upstream.SeriesBytes(2*float64(in.Grid.Len))
	}
	return budget.Bound(total)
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
