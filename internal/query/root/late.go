package root

import (
	"context"
	"errors"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/promql/evidence"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/cache"
)

// computeMissing is compute for steps that the cache lacks. Where a late sender has spoilt an
// aggregation's steps, it reads only that sender's series.
func (r *root) computeMissing(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	if !n.Merges() || !r.pushes(n) || n.IsQuantile() { // whose partial has every value
		return r.compute(ctx, n, g)
	}
	separates := func(label string) bool { return n.Separates(label) && !r.plan.IsReplicaLabel(label) }
	onTime, ok := r.from.Cache.FindOnTime(r.from.Reader, *n.Key, g, separates)
	if !ok || len(n.TimeRanges(onTime.Grid)) > 1 {
		return r.compute(ctx, n, g)
	}
	t, err := r.computeApart(ctx, n, onTime)
	if err == nil {
		return t.Pick(g), nil
	}
	// The error may lie in steps that were not asked for, or compute may have a way round it.
	if _, large := errors.AsType[tooLarge](err); large || errors.Is(err, evidence.ErrUnsafe) || failure.KindOf(err) == failure.Execution {
		return r.compute(ctx, n, g)
	}
	return nil, err
}

// computeApart merges the partial of the late series with that of all others, which it computes if
// the cache lacks it. Merges are exact, so the value has the same bits as if all were read together.
func (r *root) computeApart(ctx context.Context, n *plan.Node, onTime cache.OnTime) (*steps.Table, error) {
	part := func(is labels.MatchType) (*partial.Partial, cache.Version, error) {
		some := *r
		some.read, some.only = cache.NewDependencies(), onTime.Matcher(is)
		p, _, err := some.scatter(ctx, n.Program(r.Lookback), onTime.Grid)
		return p, some.read.Version(), err
	}
	if onTime.Partial == nil {
		others, version, err := part(labels.MatchNotEqual)
		if err != nil {
			return nil, err
		}
		defer others.Release()
		if err := r.Account.Reserve(others.Size()); err != nil { // for its encoding
			return nil, err
		}
		defer r.Account.Release(others.Size())
		others.Shards = topology.ShardSet{} // the late series are on the same ones
		others.Evidence = nil               // which has been judged
		onTime.Partial, onTime.Version = others.Encode(nil), version
		r.from.Cache.KeepOnTime(r.from.Reader, *n.Key, onTime)
	}
	merged, version, err := part(labels.MatchEqual)
	if err != nil {
		return nil, err
	}
	defer merged.Release()
	if err := merged.MergeEncoded(onTime.Partial); err != nil {
		return nil, err
	}
	r.read.Add(onTime.Version)
	r.read.Add(version)
	t, err := operator.Finish(n, merged.Until(ctx))
	return t.Renumber(n.First), err
}
