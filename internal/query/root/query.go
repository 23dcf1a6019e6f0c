// Package root evaluates a plan on a query node.
//
// It walks the plan from the top. A subexpression that has a key is asked of the
// cache, which calls back for the steps that it lacks. A subtree that the shards can
// run is sent to them as a fragment, and their merged partial is finished here. Any
// other operator is applied here to the values of its inputs.
//
// An ordinary query needs only the first four files:
//
//	query.go    the entry point, and what it returns
//	root.go     walks the plan, by way of the cache
//	push.go     sends a subtree to the shards, and finishes what comes back
//	stages.go   holds each such stage to the query's budgets
//	join.go     gathers the build side of a join, to broadcast it
//	errors.go   finds the error that Prometheus would meet first
//	late.go     reads only the series of a late sender again
//	fuse.go     computes the aggregations of many rules as one
//	share.go    evaluates a subtree here, over rows that many queries share
//	subtotals.go does so over the groups of a finer aggregation
//	sharer.go   decides which of either are worth that
//	census.go   finds the shards that a fragment need not ask
//	lookup.go   series, label names, label values and raw samples
//	estimate.go what a query would cost, for explain
//
// The rest is for a stage that is too large for one place:
//
//	size.go     how large it is, by what the stores say
//	shuffle.go  chooses how to cut it into tasks
//	overflow.go cuts them again when a node runs out of memory
//	task.go     evaluates one task
//	unsplit.go  the inputs that every task needs whole
//	bracket.go  an exact quantile that moves few of its values
package root

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/query/shuffle"
)

// Sources are where a query's values come from.
type Sources struct {
	Stores Stores

	Cache  *cache.Cache // nil if nothing may be reused or kept
	Reader cache.Reader
	// Owner, if not nil, is offered the steps of the whole query that the cache lacks.
	Owner Owner

	// Sharer, if not nil, lets ranges that read the same few series share their rows in the cache.
	Sharer *Sharer
	// AwaitCore, if not nil, waits until this node has a core to spare for an operator over shared rows.
	AwaitCore func(context.Context) (done func(), _ error)
	// Skipper, if not nil, lets fragments skip the shards that the cache knows to have none of their series.
	Skipper *Skipper

	// Fuser, if not nil, computes the aggregations of an instant query together with those of others.
	Fuser *Fuser
	// Pin is that of Stores. Only queries that share one are fused.
	Pin *feed.Pin

	// IgnoresWarnings says that nobody reads the annotations, so nothing is evaluated for their sake.
	IgnoresWarnings bool

	// Helpers, if not nil, returns the other nodes that may run tasks of a large stage.
	Helpers func() []shuffle.Helper
}

// An Owner is another query node. If it returns no table and no error, the caller computes the steps.
type Owner func(context.Context, steps.Grid) (Part, error)

// A Part is some steps of a query's answer.
type Part struct {
	cache.Value
	CachedSteps int64 // over all subexpressions
}

// A Result is a query's answer. It may share memory with a cache: read only.
type Result struct {
	Table *steps.Table  // of a range query
	Value parser.Value  // of an instant query
	Runs  *shuffle.Runs // in place of either, if the rows are too many for a table

	Warnings, Infos []string // as Prometheus's API gives them
	CachedSteps     int64    // over all subexpressions
}

// Query evaluates a plan. PromQL's own errors are failure.Execution. What the
// result holds stays reserved until the account is closed.
func Query(ctx context.Context, p *plan.Plan, from Sources, account *budget.Account) (_ *Result, err error) {
	defer upstream.Recover(&err)
	r := newRoot(p, from, account)
	result, annos, err := r.answer(ctx)
	if err != nil {
		return nil, err
	}
	inDoubt := func(a steps.Annotation) bool {
		return a.Text == partial.OrderDecides && p.MayFixOrderFor(a.Site.Operator)
	}
	if !from.IgnoresWarnings && slices.ContainsFunc(annos, inDoubt) {
		if result.Warnings, result.Infos, err = r.warningsInOrder(ctx); err != nil {
			return nil, err
		}
	}
	return result, nil
}

// warningsInOrder is for a query in which a sum has met samples that it cannot add, in an order that the query may fix. It evaluates
// the query again at the same pin, with that order. To carry it always would slow every sum over an "or", and keep it out of the cache.
// This has a budget of its own, so that the outcome does not depend on how much of the first evaluation was cached.
func (r *root) warningsInOrder(ctx context.Context) (warnings, infos []string, _ error) {
	ordered, err := r.plan.ForWarnings()
	if err != nil {
		return nil, nil, err
	}
	r.Account.ForgetWork()
	again := r.anew(ordered)
	again.Account = r.Account.Scope()
	defer again.Account.Close()
	result, _, err := again.answer(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("a sum has met samples that it cannot add, and its warning depends on their order: %w", err)
	}
	if result.Runs != nil {
		result.Runs.Release()
	}
	return result.Warnings, result.Infos, nil
}

// answer evaluates the whole plan.
func (r *root) answer(ctx context.Context) (*Result, steps.Annotations, error) {
	for {
		result, annos, err := r.query(ctx)
		// If no operator could cut a stage into tasks, it may still fit in memory whole.
		if large, ok := errors.AsType[tooLarge](err); ok && r.stores.keepWhole(large.node) {
			continue
		}
		// One series of an HA sender may be stored on two shards, which only raw samples can join: see partial.Partial.Samples.
		if errors.Is(err, partial.ErrDuplicate) && r.plan.ScansSender() {
			var whole *plan.Plan
			if whole, err = r.plan.ForEngine(); err == nil {
				r = r.anew(whole)
				continue
			}
		}
		if err != nil {
			return nil, nil, err
		}
		result.Warnings, result.Infos = operator.Texts(r.plan, annos)
		result.CachedSteps = r.cachedSteps.Load()
		return result, annos, nil
	}
}

// anew returns a root for another plan of r's query, with the same accounts and no cache.
func (r *root) anew(p *plan.Plan) *root {
	again := newRoot(p, Sources{Stores: r.from.Stores}, r.stores.account)
	again.Account = r.Account
	return again
}

// QueryPart evaluates some steps of a plan whose root has a key, as its Owner. It returns no table
// if the stores say that the rows are too many for one.
func QueryPart(ctx context.Context, p *plan.Plan, g steps.Grid, from Sources, account *budget.Account) (Part, error) {
	r := newRoot(p, from, account)
	t, err := r.eval(ctx, p.Root, g)
	if _, ok := errors.AsType[tooLarge](err); ok {
		return Part{}, nil
	}
	return Part{cache.Value{Table: t, Version: r.read.Version()}, r.cachedSteps.Load()}, err
}

func (r *root) query(ctx context.Context) (*Result, steps.Annotations, error) {
	p := r.plan
	if t := p.Root.Expr.Type(); t == parser.ValueTypeMatrix || t == parser.ValueTypeString {
		inputs, err := r.inputs(ctx, p.Root, p.Grid)
		if err != nil {
			return nil, nil, err
		}
		value, annos, err := r.Value(ctx, p.Root, p.Grid, r.operands(p.Root, p.Grid, inputs))
		return &Result{Value: value}, annos, err
	}

	table, err := r.eval(ctx, p.Root, p.Grid)
	if large, ok := errors.AsType[tooLarge](err); ok {
		runs, err := r.stream(ctx, large)
		if err != nil {
			return nil, nil, err
		}
		annos, err := runs.Annotations(r.Account)
		return &Result{Runs: runs}, annos, err
	}
	switch {
	case err != nil:
		return nil, nil, err
	case p.Instant && p.Root.Expr.Type() == parser.ValueTypeScalar:
		return &Result{Value: promql.Scalar{T: p.Grid.Start, V: table.Rows[0].Floats[0]}}, table.Annotations, nil
	case p.Instant:
		return &Result{Value: upstream.Vector(table)}, table.Annotations, nil
	}
	return &Result{Table: table.Sorted()}, table.Annotations, nil
}
