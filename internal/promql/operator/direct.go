package operator

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/kernel"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// direct evaluates, row by row, the operators that dashboards put above their
// sums. The engine goes step by step, and works out labels again at every point.
//
// It returns nil for what it leaves to the engine: other operators, native
// histograms, and any input that could raise an error or make two rows one.
func direct(n *plan.Node, g steps.Grid, inputs []Input) *steps.Table {
	for _, in := range inputs {
		if slices.ContainsFunc(in.Rows, func(row steps.Row) bool { return row.Histograms != nil }) {
			return nil
		}
	}
	var t *steps.Table
	if e, ok := n.Expr.(*parser.BinaryExpr); ok {
		t = directBinary(e, g, inputs)
	} else if n.Calls("histogram_quantile") {
		t = directQuantile(n, g, inputs)
	}
	if t == nil {
		return nil
	}
	if t.Rows = slices.DeleteFunc(t.Rows, steps.Row.Empty); !steps.Distinct(t.Rows) {
		return nil
	}
	return t
}

// scalarOf returns the values of an operand that is a number, or else is in.
func scalarOf(operand parser.Expr, g steps.Grid, in Input) []float64 {
	if v, ok := plan.Number(operand); ok {
		return slices.Repeat([]float64{v}, g.Len)
	}
	return in.Rows[0].Floats
}

func directBinary(e *parser.BinaryExpr, g steps.Grid, inputs []Input) *steps.Table {
	op, ok := kernel.LookupOperator(e.Op, e.ReturnBool)
	if !ok || e.Type() != parser.ValueTypeVector {
		return nil
	}
	m, vector, other := e.VectorMatching, inputs[0], inputs[len(inputs)-1]
	var scalar []float64
	var matches [][]float64
	switch {
	case e.LHS.Type() == parser.ValueTypeScalar:
		vector, scalar, op.Swap = other, scalarOf(e.LHS, g, inputs[0]), true
	case e.RHS.Type() == parser.ValueTypeScalar:
		scalar = scalarOf(e.RHS, g, other)
	default:
		if matches, ok = matchOneToOne(m, vector.Rows, other.Rows); !ok {
			return nil
		}
	}

	t := &steps.Table{Grid: g, Rows: make([]steps.Row, 0, len(vector.Rows))}
	b := labels.NewBuilder(labels.EmptyLabels())
	for i, row := range vector.Rows {
		others := scalar
		if b.Reset(row.Labels); !op.Filters() {
			schema.Metadata{}.SetToLabels(b)
		}
		if scalar == nil {
			if others = matches[i]; others == nil {
				continue
			}
			if m.On {
				b.Keep(m.MatchingLabels...)
			} else {
				b.Del(m.MatchingLabels...)
			}
		}
		values := slices.Clone(row.Floats)
		op.ApplyEach(values, others)
		t.Rows = append(t.Rows, steps.Row{Labels: b.Labels(), Floats: values})
	}
	return t
}

// matchOneToOne returns the values of each left row's match, or nil for a row
// without one. It gives up unless each side has every signature at most once.
func matchOneToOne(m *parser.VectorMatching, left, right []steps.Row) (matches [][]float64, ok bool) {
	if m.Card != parser.CardOneToOne || m.FillValues.LHS != nil || m.FillValues.RHS != nil {
		return nil, false
	}
	var signature []byte
	unused := make(map[string][]float64, len(right))
	for _, row := range right {
		signature = broadcast.Signature(signature[:0], m, row.Labels)
		unused[string(signature)] = row.Floats
	}
	matches = make([][]float64, len(left))
	for i, row := range left {
		signature = broadcast.Signature(signature[:0], m, row.Labels)
		if values, found := unused[string(signature)]; found {
			if values == nil {
				return nil, false
			}
			matches[i], unused[string(signature)] = values, nil
		}
	}
	return matches, len(unused) == len(right)
}

// A bucketRow is one bucket of a classic histogram.
type bucketRow struct {
	bound  float64
	counts []float64
}

func directQuantile(n *plan.Node, g steps.Grid, inputs []Input) *steps.Table {
	quantiles := scalarOf(n.Expr.(*parser.Call).Args[0], g, inputs[0])
	if least, most, nan := extremes(quantiles); least < 0 || most > 1 || nan {
		return nil
	}
	histograms := map[labels.Labels][]bucketRow{}
	b := labels.NewBuilder(labels.EmptyLabels())
	for _, row := range inputs[len(inputs)-1].Rows {
		bound, err := strconv.ParseFloat(row.Labels.Get(labels.BucketLabel), 64)
		if err != nil || math.IsNaN(bound) {
			return nil
		}
		b.Reset(row.Labels)
		series := b.Del(labels.BucketLabel).Labels()
		histograms[series] = append(histograms[series], bucketRow{bound, row.Floats})
	}

	t := &steps.Table{Grid: g}
	repaired := steps.Annotation{
		Text: annotations.HistogramQuantileForcedMonotonicityInfo.Error(),
		Site: steps.Site{Operator: n.ID, Operand: 2}, Repairs: []steps.Repair{},
	}
	var buckets promql.Buckets
	for series, rows := range histograms {
		slices.SortStableFunc(rows, func(a, b bucketRow) int { return cmp.Compare(a.bound, b.bound) })
		values := steps.Blank(g.Len)
		for step, q := range quantiles {
			buckets = buckets[:0]
			for _, row := range rows {
				if count := row.counts[step]; !steps.IsAbsent(count) {
					buckets = append(buckets, promql.Bucket{UpperBound: row.bound, Count: count})
				}
			}
			if len(buckets) == 0 {
				continue
			}
			r, forced := steps.Repair{Count: 1, MinT: g.At(step), MaxT: g.At(step)}, false
			if values[step], forced, _, r.MinBucket, r.MaxBucket, r.MaxDiff = promql.BucketQuantile(q, buckets); forced {
				t.Annotations.Raise(repaired, step, g.Len).Repairs[step].Add(r)
			}
		}
		t.Rows = append(t.Rows, steps.Row{Labels: series.DropReserved(schema.IsMetadataLabel), Floats: values})
	}
	return t
}
