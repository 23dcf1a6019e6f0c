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

// Where series are too many to share their rows (share.go), aggregations can still share plan.Subtotals. The two sides
// of a ratio then take one fragment, and so do a crowd's panels that each exclude other values. Sums stay exact, so the bits are the
// same. Like shared rows, subtotals are only a short cut: if they have an error or an annotation, the query sends its own fragment.

const (
	// The subtotals of one query may have queryGroups on each store, at up to querySteps. Beyond, they cost more than a second fragment.
	queryGroups, querySteps = 96, 128
	// A cell takes a store cellBytes, with room to grow, and a group groupBytes more.
	cellBytes, groupBytes = 32, 256
	// Subtotals that have failed are not tried for many evaluations of their rule.
	subtotalsBarTime = 15 * time.Minute
)

// fromSubtotals returns the value of n, which would be pushed down, if it has subtotals that are worth sharing. Otherwise it returns nil.
func (r *root) fromSubtotals(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	if !r.shares(n) || g.Len == 0 || len(n.TimeRanges(g)) > 1 {
		return nil, nil
	}
	var s *plan.Subtotals
	var forCrowd bool
	if g.Len <= querySteps {
		s = r.plan.SubtotalsOfQuery(n)
	}
	if r.plan.Grid.Aligned() && g.Aligned() {
		if wider := r.plan.SubtotalsOfExcluded(n); wider != nil && r.from.Sharer.wants(r.plan, wider, g) && r.from.Sharer.affordedRows(r.stores.Shards()) >= queryGroups {
			s, forCrowd = wider, true
		}
	}
	if s == nil || r.from.Sharer.isBarred(s, g) {
		return nil, nil
	}
	return r.sharedOrApart(r.total(ctx, s, g, forCrowd))
}

// total aggregates the groups of s that its query selects.
func (r *root) total(ctx context.Context, s *plan.Subtotals, g steps.Grid, forCrowd bool) (*steps.Table, error) {
	reader := r.from.Reader
	reader.Refreshing, reader.Role = true, r.plan.RoleOf(s.Total)
	value, _, err := r.from.Cache.Reuse(ctx, reader, *s.Finer.Key, g, func(ctx context.Context, missing steps.Grid) (cache.Value, error) {
		if r.from.Sharer.isBarred(s, g) { // while this reader waited for another
			return cache.Value{}, errUnshared
		}
		value, err := r.readSubtotals(ctx, s.Finer, missing, forCrowd)
		if err == errUnshared || failure.KindOf(err) == failure.Execution {
			r.from.Sharer.bar(r.from.Sharer.demandFor(s, g), subtotalsBarTime)
		}
		return value, err
	})
	if err != nil {
		return nil, err
	}
	groups, err := filter(r.Account.Until(ctx), value.Table, s.Dropped)
	if err != nil {
		return nil, err
	}
	r.read.Add(value.Version)
	return r.Apply(ctx, s.Total, g, operator.Operands{Inputs: []operator.Input{{Table: groups}}})
}

// readSubtotals holds them to half of a query's budgets, since they may stand for two fragments, and are not charged.
func (r *root) readSubtotals(ctx context.Context, finer *plan.Node, g steps.Grid, forCrowd bool) (cache.Value, error) {
	f, limits := plan.NewFragment(finer.Program(r.Lookback), g, nil), r.stores.limits
	f.Cap = plan.Cap{Series: r.stores.perShard(limits.Series / 2), CPU: limits.CPU.Seconds() / float64(2*r.stores.Shards()), Bytes: r.stores.firstBytes()}
	f.Cap.Candidates = r.stores.perShard(limits.Series)
	if f.ForCrowd = forCrowd; !forCrowd {
		f.Cap.Bytes = min(f.Cap.Bytes, queryGroups*int64(groupBytes+cellBytes*g.Len)/topology.Replicas)
	}
	result, err := r.from.Stores.Scatter(ctx, f)
	if err != nil {
		return cache.Value{}, err
	}
	if result.Count != nil {
		return cache.Value{}, errUnshared
	}
	defer result.Release()
	t, err := result.Until(ctx).Terms()
	if err == nil && (t == nil || len(t.Annotations) > 0 || len(result.Evidence) > 0 || len(t.Rows) > mostRows) {
		err = errUnshared
	}
	return cache.Value{Table: t, Version: result.Version}, err
}
