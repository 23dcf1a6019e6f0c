// Package upstream runs Prometheus's own PromQL engine on the few expressions that Fanout leaves to it.
//
// It is the only package that relies on how that engine works inside, so an
// upgrade of Prometheus starts here. It relies on these things:
//
//   - a query's statement can be replaced after the query is made (this file);
//   - a function over a range can be called for one window, without the engine (function.go);
//   - annotations keep their details in unexported fields of known names, and
//     one of them is counted wrongly in a known way (annotations.go);
//   - functions are found by name in a global table (order.go, stop.go);
//   - an iterator is asked for its error in each window after its last sample (stop.go);
//   - where a subquery starts and ends, and which operators keep an order (subquery.go);
//   - a function's other arguments are evaluated after its subquery, and before its windows (order.go);
//   - how it compares values to sort by label (natural.go);
//   - how much the engine allocates for a series and a point (memory.go).
//
// Other packages use only Prometheus's parser and its types for values. The
// queries whose meaning depends on how the engine walks a tree are listed in
// plan/quirks.go, and the fuzzer in query/root shows when that list is out of date.
package upstream

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// engine holds no state of any query. The caller's context sets the time limit.
var engine = promql.NewEngine(promql.EngineOpts{
	MaxSamples:           50_000_000, // the server's default
	Timeout:              24 * time.Hour,
	EnableAtModifier:     true,
	EnableNegativeOffset: true,
})

var noSamples = storage.QueryableFunc(func(_, _ int64) (storage.Querier, error) { return storage.NoopQuerier(), nil })

// A Query is a prepared expression over a range of time.
type Query struct {
	Expr             parser.Expr // from Prepare. Running it modifies it
	Start, End, Step int64       // Unix milliseconds
	Lookback         time.Duration
	Storage          storage.Queryable // may be nil
}

// Prepare resolves all in expr that depends on the query's whole range, such as
// end() and step(), and marks the parts that are the same at every step.
func Prepare(expr parser.Expr, start, end time.Time, step time.Duration) (parser.Expr, error) {
	return promql.PreprocessExpr(expr, start, end, step)
}

// Window returns the times of the samples that q can read.
func (q Query) Window() (mint, maxt int64) {
	statement := q.statement()
	return promql.FindMinMaxTime(&statement)
}

func (q Query) statement() parser.EvalStmt {
	return parser.EvalStmt{Expr: q.Expr, Start: time.UnixMilli(q.Start), End: time.UnixMilli(q.End), LookbackDelta: q.Lookback}
}

// Run evaluates q.
func (q Query) Run(ctx context.Context) (parser.Value, annotations.Annotations, error) {
	if q.Storage == nil {
		q.Storage = noSamples
	}
	// The engine makes queries only from text. This expression is prepared
	// already, so it takes the place of a query that costs nothing to parse.
	query, err := engine.NewInstantQuery(ctx, q.Storage, nil, "0", time.Time{})
	if err != nil {
		return nil, nil, fmt.Errorf("starting Prometheus's engine: %w", err)
	}
	statement := query.Statement().(*parser.EvalStmt)
	if *statement = q.statement(); q.Start < q.End {
		statement.Interval = time.Duration(q.Step) * time.Millisecond
	}
	result := query.Exec(ctx)
	if result.Err != nil {
		return nil, nil, engineError(ctx, result.Err)
	}
	return result.Value, result.Warnings, nil
}
