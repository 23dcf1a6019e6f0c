package eval

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/steps"
)

// A Cluster is what the root sees of the shards and the cache. Its methods are
// called concurrently.
type Cluster interface {
	// Scatter runs f once on every shard. The caller owns the merged partial.
	Scatter(ctx context.Context, f *plan.Fragment) (*partial.Partial, error)

	// Reuse returns the value of key on g, calling compute for any parts of g
	// that it does not have. Calls nest, never with one key. The table may be
	// shared, and is read only.
	Reuse(ctx context.Context, key plan.Key, g steps.Grid, compute func(context.Context, steps.Grid) (*steps.Table, error)) (*steps.Table, error)

	// Shards returns how many there are.
	Shards() int
	// Helpers returns the other nodes that may run pieces of a large stage.
	Helpers() []Helper
}

// A Result is a query's answer. It may share memory with a cache: read only.
type Result struct {
	Table *steps.Table // of a range query
	Value parser.Value // of an instant query
	Runs  *Runs        // in place of either, if the rows are too many for a table

	Warnings, Infos []string // as Prometheus's API gives them
}

// AsValue returns the answer in the form in which Prometheus's engine does.
func (r *Result) AsValue() parser.Value {
	if r.Runs != nil {
		t, err := r.Runs.table(nil)
		if err != nil {
			panic(err)
		}
		if t.Grid.Step == 0 {
			return vectorOf(t)
		}
		return (&Result{Table: t}).AsValue()
	}
	if r.Table == nil {
		return r.Value
	}
	matrix := promql.Matrix{}
	for _, row := range r.Table.Rows {
		if !row.Empty() {
			matrix = append(matrix, seriesOf(row, r.Table.Grid))
		}
	}
	return matrix
}

// Query evaluates a plan. PromQL's own errors are failure.Execution. What the
// result holds stays reserved until the account is closed.
func Query(ctx context.Context, p *plan.Plan, c Cluster, account *budget.Account) (*Result, error) {
	for r := newRoot(p, c, account); ; {
		if result, err := r.query(ctx); !r.cluster.relent(err) {
			return result, err
		}
	}
}

func (r *root) query(ctx context.Context) (*Result, error) {
	p := r.plan
	if t := p.Root.Expr.Type(); t == parser.ValueTypeMatrix || t == parser.ValueTypeString {
		value, notes, err := r.value(ctx, p.Root, p.Grid)
		if err != nil {
			return nil, err
		}
		return annotate(&Result{Value: value}, p, notes), nil
	}

	table, err := r.eval(ctx, p.Root, p.Grid)
	if large, ok := errors.AsType[tooLarge](err); ok {
		runs, err := r.stream(ctx, large)
		if err != nil {
			return nil, err
		}
		return annotate(&Result{Runs: runs}, p, runs.notes()), nil
	}
	if err != nil {
		return nil, err
	}
	result := annotate(&Result{}, p, table.Notes)
	switch {
	case p.Instant && p.Root.Expr.Type() == parser.ValueTypeScalar:
		result.Value = promql.Scalar{T: p.Grid.Start, V: table.Rows[0].Floats[0]}
	case p.Instant:
		result.Value = vectorOf(table)
	default:
		result.Table = sorted(table)
	}
	return result, nil
}

// sorted returns t with its rows in the order of their labels.
func sorted(t *steps.Table) *steps.Table {
	byLabels := func(a, b steps.Row) int { return labels.Compare(a.Labels, b.Labels) }
	if slices.IsSortedFunc(t.Rows, byLabels) {
		return t
	}
	return &steps.Table{Grid: t.Grid, Notes: t.Notes, Rows: slices.SortedFunc(slices.Values(t.Rows), byLabels)}
}

func vectorOf(t *steps.Table) promql.Vector {
	vector := make(promql.Vector, 0, len(t.Rows))
	for _, row := range t.Rows {
		if v := row.Floats[0]; !steps.IsAbsent(v) {
			vector = append(vector, promql.Sample{Metric: row.Labels, T: t.Grid.Start, F: v})
		} else if row.Has(0) {
			vector = append(vector, promql.Sample{Metric: row.Labels, T: t.Grid.Start, H: row.Histograms[0]})
		}
	}
	return vector
}

func seriesOf(row steps.Row, g steps.Grid) promql.Series {
	s := promql.Series{Metric: row.Labels}
	for i, v := range row.Floats {
		if !steps.IsAbsent(v) {
			s.Floats = append(s.Floats, promql.FPoint{T: g.At(i), F: v})
		} else if row.Has(i) {
			s.Histograms = append(s.Histograms, promql.HPoint{T: g.At(i), H: row.Histograms[i]})
		}
	}
	return s
}
