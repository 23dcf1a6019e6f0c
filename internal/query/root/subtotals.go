package root

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/cache"
)

// Aggregations can share plan.Subtotals, however many their series are. The two sides of a ratio then take one fragment, and so do
// a crowd's panels that each exclude other values. Sums stay exact, so the bits are the same. Each step of the subtotals comes from
// one state of each shard, so a ratio may have it stale, which its two sides may not.
//
// Like shared rows (share.go), they are only a short cut: if they have an error or an annotation, the query sends its own fragments.

const (
	// The subtotals of one query may have queryGroups on each store, at up to querySteps. Beyond, they cost more than a second fragment.
	queryGroups, querySteps = 96, 128
	// A cell takes a store cellBytes, with room to grow, and a group groupBytes more.
	cellBytes, groupBytes = 32, 256
	// Subtotals that have failed are not tried for many evaluations of their rule.
	subtotalsBarTime = 15 * time.Minute
)

// fromSubtotals returns n's value, if it has subtotals that are worth reading. Otherwise it returns nil.
func (r *root) fromSubtotals(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	if !r.shares(n) || r.fuses(g) || g.Len == 0 || len(n.TimeRanges(g)) > 1 {
		return nil, nil
	}
	sharer := r.from.Sharer
	if r.plan.Grid.Aligned() && g.Aligned() {
		if s := r.plan.Subtotals(n, true); s != nil && sharer.wants(r.plan, s, g) {
			reader := r.from.Reader
			reader.Refreshing, reader.Role = true, r.plan.RoleOf(n)
			value, _, err := r.from.Cache.Reuse(ctx, reader, *s.Finer.Key, g, func(ctx context.Context, missing steps.Grid) (cache.Value, error) {
				return r.readSubtotals(ctx, n, s, missing, true)
			})
			return r.sharedOrApart(r.total(ctx, n, s, value, err))
		}
	}
	if s := r.plan.Subtotals(n, false); s != nil && g.Len <= querySteps && !sharer.isBarred(s, g) {
		value, err := r.readSubtotals(ctx, n, s, g, false)
		return r.sharedOrApart(r.total(ctx, n, s, value, err))
	}
	return nil, nil
}

// total evaluates n over the value of its subtotals, unless those have failed.
func (r *root) total(ctx context.Context, n *plan.Node, s *plan.Subtotals, value cache.Value, err error) (*steps.Table, error) {
	if err != nil {
		return nil, err
	}
	r.read.Add(value.Version)
	local := *r
	local.from.Cache, local.given = nil, map[*plan.Node]*steps.Table{} // A side from the cache might be of another state.
	for _, total := range s.Totals {
		groups, err := filter(r.Account.Until(ctx), value.Table, total.Matchers)
		if err == nil {
			local.given[total.Of], err = r.Apply(ctx, total.Operator, value.Grid, operator.Operands{Inputs: []operator.Input{{Table: groups}}})
		}
		if err != nil {
			return nil, err
		}
	}
	return local.compute(ctx, n, value.Grid)
}

// readSubtotals asks the stores for n's subtotals.
func (r *root) readSubtotals(ctx context.Context, n *plan.Node, s *plan.Subtotals, g steps.Grid, forCrowd bool) (_ cache.Value, err error) {
	if r.from.Sharer.isBarred(s, g) { // while this reader waited for another
		return cache.Value{}, errUnshared
	}
	defer func() {
		if err == errUnshared || failure.KindOf(err) == failure.Execution {
			r.from.Sharer.bar(r.from.Sharer.demandFor(s, g), subtotalsBarTime)
		}
	}()
	f := plan.NewFragment(s.Finer.Program(r.Lookback), g, nil)
	f.Cap, f.ForCrowd = r.subtotalsCap(f, len(s.Totals), forCrowd), forCrowd
	result, err := r.scatterShared(ctx, f, r.plan.RoleOf(n))
	if err != nil {
		return cache.Value{}, err
	}
	if result.Count != nil {
		return cache.Value{}, errUnshared
	}
	defer result.Release()
	if !forCrowd {
		if err := r.stores.spend(result); err != nil {
			return cache.Value{}, err
		}
	}
	t, err := result.Until(ctx).Terms()
	if err == nil && (t == nil || len(t.Annotations) > 0 || len(result.Evidence) > 0 || len(t.Rows) > mostRows) {
		err = errUnshared
	}
	return cache.Value{Table: t, Version: result.Version}, err
}

// subtotalsCap lifts no budget of the fragments that they stand for.
func (r *root) subtotalsCap(f *plan.Fragment, fragments int, forCrowd bool) plan.Cap {
	c, g := r.stores.evenCap(r.stores.sharesOf(f)), f.Grid
	c.Candidates, c.Series, c.CPU = c.Series, max(c.Series/int64(fragments), 1), c.CPU/float64(fragments)
	if forCrowd {
		return c
	}
	c.Bytes = min(c.Bytes, queryGroups*int64(groupBytes+cellBytes*g.Len)/topology.Replicas)
	if g.Aligned() { // Larger sides gain more by their own entries in the cache, which are spared most of a late sender's cost.
		c.Series = min(c.Series, cache.FewSeries)
	}
	return c
}
