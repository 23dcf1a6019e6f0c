package eval

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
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

// A readError carries a failure of ours, such as to read samples, through the engine.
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
	var parts []*steps.Table
	notes := 0
	for _, stretch := range stretches(n, g) {
		t, err := m.runSteps(ctx, n, stretch, inputs, scanned)
		if err != nil || stretch == g {
			return t, err
		}
		parts, notes = append(parts, sorted(t)), notes+len(t.Notes)
		if err := m.afford(notes/2, g); err != nil {
			return nil, err
		}
	}
	return steps.Join(g, parts...), nil
}

// stretchSamples is about a second of the slowest function over a window.
// Tests lower it.
var stretchSamples = 1 << 23

// stretches cuts g for the engine, which looks at its context only between
// series. One series of a subquery with small steps could keep it for hours.
func stretches(n *plan.Node, g steps.Grid) []steps.Grid {
	window := 1
	for i := range n.Inputs {
		window = max(window, n.InputGrid(i, g.Slice(0, 1)).Len)
	}
	if !n.Divisible || g.Len*window <= stretchSamples {
		return []steps.Grid{g}
	}
	return g.Split(max(stretchSamples/window, 1))
}

// runSteps runs the engine once, and again for each step if it raised anything.
func (m *machine) runSteps(ctx context.Context, n *plan.Node, g steps.Grid, inputs []input, scanned []storage.Series) (*steps.Table, error) {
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
	if len(raised) == 0 || !hasRivals(n) && (g.Len == 1 || !n.Divisible && !n.Counts()) {
		raise(&t.Notes, n, raised, g.Len-1, g.Len)
		return t, nil
	}
	// The engine does not say which steps raised an annotation, and the cache
	// must know.
	for step := range g.Len {
		one := g.Slice(step, step+1)
		if _, raised, err = m.run(ctx, n, one, inputs, scanned); len(raised) > 0 && hasRivals(n) {
			raised, err = m.rivals(ctx, n, one, inputs)
		}
		if err != nil {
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
	expr := n.Bind(scanned, func(i int) []storage.Series { return storageSeries(inputs[i].Table) })
	if n.Kind == plan.Raw {
		s := steadier{machine: m, ctx: ctx}
		defer s.close()
		expr = s.steady(expr, span.Start == span.End)
	}
	value, raised, err := m.execute(ctx, source, expr, span)
	if n.Kind != plan.Raw {
		delete(raised, annotations.SortInRangeQueryWarning.Error()) // the plan has it
	}
	return value, raised, err
}

func (m *machine) execute(ctx context.Context, source storage.Queryable, expr parser.Expr, span plan.Span) (parser.Value, annotations.Annotations, error) {
	// A query is made from text, and then prepared. This tree is prepared
	// already, so it takes the place of a query that costs nothing to parse.
	query, err := engine.NewInstantQuery(ctx, source, nil, "0", time.Time{})
	if err != nil {
		return nil, nil, fmt.Errorf("starting Prometheus's engine: %w", err)
	}
	statement := query.Statement().(*parser.EvalStmt)
	*statement = parser.EvalStmt{Expr: expr, Start: time.UnixMilli(span.Start), End: time.UnixMilli(span.End), LookbackDelta: m.lookback}
	if span.Start < span.End {
		statement.Interval = time.Duration(span.Step) * time.Millisecond
	}
	result := query.Exec(ctx)
	if result.Err != nil {
		return nil, nil, engineError(ctx, result.Err)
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
