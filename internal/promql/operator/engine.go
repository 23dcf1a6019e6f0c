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

// ApplyToRows is Apply for an operator whose inputs are all tables, even a Join's build
// side. It leaves out the inputs' annotations.
func (ev *Evaluator) ApplyToRows(ctx context.Context, n *plan.Node, g steps.Grid, o Operands) (*steps.Table, error) {
	working := workingBytes(n, g.Len, o)
	if err := ev.Account.Reserve(working); err != nil {
		return nil, err
	}
	defer ev.Account.Release(working)

	if n.Kind == plan.Apply {
		if t := direct(n, g, o.Inputs); t != nil {
			return t, nil
		}
	}
	var parts []*steps.Table
	annos := 0
	for _, part := range ev.splitForEngine(n, g) {
		t, err := ev.runSteps(ctx, n, part, o)
		if err != nil || part == g {
			return t, err
		}
		parts, annos = append(parts, t.Sorted()), annos+len(t.Annotations)
		if err := ev.Afford(annos/2, g); err != nil {
			return nil, err
		}
	}
	return steps.Join(g, parts...), nil
}

// splitForEngine cuts g into runs of the engine, which looks at its context only between
// series. One series of a subquery with small steps could keep it busy for hours.
func (ev *Evaluator) splitForEngine(n *plan.Node, g steps.Grid) []steps.Grid {
	window, most := 1, ev.Account.Limits().EngineSamples
	for i := range n.Inputs {
		window = max(window, n.InputGrid(i, g.Slice(0, 1)).Len)
	}
	if !n.Divisible || g.Len*window <= most {
		return []steps.Grid{g}
	}
	return g.Split(max(most/window, 1))
}

// runSteps runs the engine once, and again for each step if it raised any annotation.
func (ev *Evaluator) runSteps(ctx context.Context, n *plan.Node, g steps.Grid, o Operands) (*steps.Table, error) {
	value, raised, err := ev.run(ctx, n, g, o)
	if err != nil {
		return nil, err
	}
	// Every step can raise an annotation of its own, and each takes a byte a
	// step, in a few copies.
	if err := ev.Afford(len(raised)/2, g); err != nil {
		return nil, err
	}
	t := &steps.Table{Grid: g, Rows: upstream.Rows(value, g)}
	if len(raised) == 0 || !hasRivals(n) && (g.Len == 1 || !n.Divisible && !n.Counts()) {
		Raise(&t.Annotations, n, raised, g.Len-1, g.Len)
		return t, nil
	}
	// The engine does not say which steps raised an annotation, and the cache
	// must know.
	for step := range g.Len {
		one := g.Slice(step, step+1)
		if _, raised, err = ev.run(ctx, n, one, o); len(raised) > 0 && hasRivals(n) {
			raised, err = ev.rivals(ctx, n, one, o.Inputs)
		}
		if err != nil {
			return nil, err
		}
		Raise(&t.Annotations, n, raised, step, g.Len)
	}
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
		return o.Series, selector == n.Selector
	})
	if n.Kind == plan.Raw {
		return q.RunRepeatably(ctx, func(e *parser.AggregateExpr, g steps.Grid, param []float64, rows []steps.Row) (*steps.Table, error) {
			return ev.aggregate(&plan.Node{Kind: plan.Aggregate, Expr: e, Ordered: true}, g, param, rows)
		}, ev.Account)
	}
	value, raised, err := q.Run(ctx)
	delete(raised, annotations.SortInRangeQueryWarning.Error()) // the plan has it
	return value, raised, err
}

// workingBytes bounds what the engine takes to evaluate n at so many steps, beside
// what it fetches from storage.
func workingBytes(n *plan.Node, length int, o Operands) int64 {
	total := float64(len(o.Series)+1) * upstream.SeriesBytes(n.Widest(length))
	var series, labelBytes, longest, histogramBytes, largest float64
	for _, in := range o.Inputs {
		total += float64(len(in.Rows)) * upstream.SeriesBytes(2*float64(in.Grid.Len)) // as input and as output
		series += float64(len(in.Rows))
		for _, row := range in.Rows {
			size := float64(row.Labels.ByteSize())
			labelBytes, longest = labelBytes+size, max(longest, size)
			for _, h := range row.Histograms {
				if h != nil {
					histogramBytes, largest = histogramBytes+float64(h.Size()), max(largest, float64(h.Size()))
				}
			}
		}
	}
	// It copies each histogram: in a join once for each series that matches, and
	// over a subquery once for each step that sees it.
	if m := n.Matching(); m != nil && m.Card != parser.CardOneToOne && m.Card != parser.CardManyToMany || len(o.Inputs) > 0 && o.Inputs[0].Grid.Len < length {
		histogramBytes = series * float64(length) * largest
	}
	total += histogramBytes
	if m := n.Matching(); m != nil && len(m.Include) > 0 {
		total += series * longest
	} else if n.Kind == plan.Raw || n.Calls("label_join") || n.Calls("label_replace") {
		total += upstream.LabelBytes(n.Expr, series+1, labelBytes)
	}
	return budget.Bound(total + labelBytes)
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
