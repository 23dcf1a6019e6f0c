package eval

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/failure"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/samples"
	"github.com/fanoutdb/fanout/internal/steps"
)

// engine holds no state of any query. The caller's context sets the time limit.
var engine = promql.NewEngine(promql.EngineOpts{
	MaxSamples:           50_000_000, // the server's default
	Timeout:              24 * time.Hour,
	EnableAtModifier:     true,
	EnableNegativeOffset: true,
})

var noSamples = storage.QueryableFunc(func(_, _ int64) (storage.Querier, error) { return storage.NoopQuerier(), nil })

// A promqlError is one that PromQL defines, as against a refusal or a fault.
type promqlError struct{ error }

func (e promqlError) Unwrap() error { return e.error }

func promqlErrorf(format string, args ...any) error {
	return promqlError{failure.New(failure.Execution, format, args...)}
}

// survive turns a panic into an error, as Prometheus's engine does. Its libraries
// panic on some values that a query can make, and a query goes to every store.
func survive(err *error) {
	switch cause := recover().(type) {
	case nil:
	case runtime.Error:
		*err = fmt.Errorf("evaluation panicked: %w\n%s", cause, debug.Stack())
	default:
		*err = promqlErrorf("%v", cause)
	}
}

// A readError carries a failure to read samples through the engine.
type readError struct{ error }

// apply evaluates n directly if it can, and with Prometheus's engine otherwise.
func (m *machine) apply(ctx context.Context, n *plan.Node, g steps.Grid, inputs []input, scanned []storage.Series) (*steps.Table, error) {
	working := workingBytes(n, g.Len, inputs, len(scanned))
	if err := m.account.Reserve(working); err != nil {
		return nil, err
	}
	defer m.account.Release(working)

	if n.Kind == plan.Apply {
		if t := direct(n, g, inputs); t != nil {
			return t, nil
		}
	}
	value, raised, err := m.run(ctx, n, g, inputs, scanned)
	if err != nil {
		return nil, err
	}
	// Every step can raise an annotation of its own, and each takes a byte a
	// step, in a few copies.
	if err := m.afford(len(raised)/2, g); err != nil {
		return nil, err
	}
	t := &steps.Table{Grid: g, Rows: rowsOf(value, g)}
	if len(raised) == 0 || g.Len == 1 || !n.Divisible && !n.Counts() {
		raise(&t.Notes, n, raised, g.Len-1, g.Len)
		return t, nil
	}
	// The engine does not say which steps raised an annotation, and the cache
	// must know.
	for step := range g.Len {
		if _, raised, err = m.run(ctx, n, g.Slice(step, step+1), inputs, scanned); err != nil {
			return nil, err
		}
		raise(&t.Notes, n, raised, step, g.Len)
	}
	return t, nil
}

func (m *machine) run(ctx context.Context, n *plan.Node, g steps.Grid, inputs []input, scanned []storage.Series) (parser.Value, annotations.Annotations, error) {
	span, source := plan.SpanOf(g), storage.Queryable(noSamples)
	if n.Kind == plan.Raw {
		span = n.Span
	}
	if m.cluster != nil {
		source = rawSamples{m.cluster, n, g.Len}
	}
	// A query is made from text, and then prepared. This tree is prepared
	// already, so it takes the place of a query that costs nothing to parse.
	query, err := engine.NewInstantQuery(ctx, source, nil, "0", time.Time{})
	if err != nil {
		return nil, nil, fmt.Errorf("starting Prometheus's engine: %w", err)
	}
	statement := query.Statement().(*parser.EvalStmt)
	*statement = parser.EvalStmt{
		Expr:  n.Bind(scanned, func(i int) []storage.Series { return storageSeries(inputs[i].Table) }),
		Start: time.UnixMilli(span.Start), End: time.UnixMilli(span.End), LookbackDelta: m.lookback,
	}
	if span.Start < span.End {
		statement.Interval = time.Duration(span.Step) * time.Millisecond
	}

	result := query.Exec(ctx)
	if result.Err != nil {
		return nil, nil, engineError(ctx, result.Err)
	}
	if n.Kind != plan.Raw {
		delete(result.Warnings, annotations.SortInRangeQueryWarning.Error()) // the plan has it
	}
	return result.Value, result.Warnings, nil
}

func engineError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if read, ok := errors.AsType[readError](err); ok {
		return read.error
	}
	if _, ok := errors.AsType[*samples.CorruptError](err); ok {
		return err
	}
	return promqlErrorf("%w", err)
}

func rowsOf(value parser.Value, g steps.Grid) []steps.Row {
	var rows []steps.Row
	switch v := value.(type) {
	case promql.Scalar:
		rows = append(rows, steps.Row{Floats: []float64{v.V}})
	case promql.Vector:
		for _, s := range v {
			row := steps.Row{Labels: s.Metric, Floats: []float64{s.F}}
			if s.H != nil {
				row.Floats[0], row.Histograms = steps.Absent, []*histogram.FloatHistogram{s.H}
			}
			rows = append(rows, row)
		}
	case promql.Matrix:
		for _, s := range v {
			row := steps.Row{Labels: s.Metric, Floats: steps.Blank(g.Len)}
			for _, p := range s.Floats {
				row.Floats[g.Index(p.T)] = p.F
			}
			for _, p := range s.Histograms {
				setHistogram(&row, g.Index(p.T), p.H)
			}
			rows = append(rows, row)
		}
	}
	return rows
}

func setHistogram(row *steps.Row, step int, h *histogram.FloatHistogram) {
	if row.Histograms == nil {
		row.Histograms = make([]*histogram.FloatHistogram, len(row.Floats))
	}
	row.Histograms[step] = h
}

func storageSeries(t *steps.Table) []storage.Series {
	rows, series := make([]rowSeries, len(t.Rows)), make([]storage.Series, len(t.Rows))
	for i := range rows {
		rows[i] = rowSeries{&t.Rows[i], &t.Grid}
		series[i] = &rows[i]
	}
	return series
}

// A rowSeries shows a row to the engine as a series with a sample at every step.
// An absent step is a stale marker, so no value leaks into it by lookback.
type rowSeries struct {
	row  *steps.Row
	grid *steps.Grid
}

func (s *rowSeries) Labels() labels.Labels { return s.row.Labels }

func (s *rowSeries) Iterator(old chunkenc.Iterator) chunkenc.Iterator {
	it, ok := old.(*rowIterator)
	if !ok {
		it = new(rowIterator)
	}
	*it = rowIterator{*s, -1}
	return it
}

type rowIterator struct {
	rowSeries
	step int
}

func (it *rowIterator) Next() chunkenc.ValueType {
	it.step++
	return it.valueType()
}

// millis keeps vet from taking Seek for a botched io.Seeker.
type millis = int64

func (it *rowIterator) Seek(t millis) chunkenc.ValueType {
	switch g := it.grid; {
	case t > g.End():
		it.step = g.Len
	case t > g.Start:
		it.step = max(it.step, g.Index(t+g.Step-1))
	default:
		it.step = max(it.step, 0)
	}
	return it.valueType()
}

func (it *rowIterator) valueType() chunkenc.ValueType {
	switch {
	case it.step >= it.grid.Len:
		return chunkenc.ValNone
	case it.row.Histograms != nil && it.row.Histograms[it.step] != nil:
		return chunkenc.ValFloatHistogram
	}
	return chunkenc.ValFloat
}

func (it *rowIterator) At() (int64, float64) { return it.AtT(), it.row.Floats[it.step] }
func (it *rowIterator) AtT() int64           { return it.grid.At(it.step) }
func (*rowIterator) AtST() int64             { return 0 }
func (*rowIterator) Err() error              { return nil }

func (*rowIterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) {
	panic("eval: rows hold no integer histograms")
}

// AtFloatHistogram always copies, as rows are shared and the engine reuses what it gets.
func (it *rowIterator) AtFloatHistogram(h *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	if h == nil {
		h = new(histogram.FloatHistogram)
	}
	it.row.Histograms[it.step].CopyTo(h)
	return it.AtT(), h
}
