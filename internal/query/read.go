package query

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/cache"
	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/scatter"
	"github.com/fanoutdb/fanout/internal/steps"
	"github.com/fanoutdb/fanout/internal/wire"
)

// A Read is the cluster as one request sees it. It is an eval.Cluster.
type Read struct {
	cache.Reader
	node    *Node
	request Request // of a query
	options Options
	account *budget.Account
	marks   scatter.Marks // of a strong read
	// borrowed counts the steps that another node computed for this read. They
	// reach it through the cache.
	borrowed int64

	mu    sync.Mutex
	stats Stats
	asOf  int64 // for a piece: the least safe time of what it read
}

// SealedThrough is the time at and before which this read missed no remote
// write, past or future.
func (r *Read) SealedThrough() int64 { return r.View.Seal }

func (r *Read) cached() bool { return !r.options.NoStore && !r.options.Strong }

func (r *Read) Shards() int { return len(r.View.Shards) }

// barrier gets a strong read its marks. Only this needs a quorum, and may wait seconds
// for one, so it comes before the read holds a place that others are waiting for.
func (r *Read) barrier(ctx context.Context) error {
	leave, err := r.node.lanes.barrier.enter(ctx)
	if err != nil {
		return err
	}
	defer leave()
	var e wire.Encoder
	plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: nothing}).Encode(&e)
	result, err := r.node.scatterer.Run(ctx, scatter.Job{Fragment: e.B, Demand: r.Demand, Barrier: true}, r.View, r.account)
	if err == nil {
		r.marks = result.Marks
		result.Partial.Release()
	}
	return err
}

// No series has a label without a name.
var nothing = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "", "any")}}

// Scatter runs f on every shard.
func (r *Read) Scatter(ctx context.Context, f *plan.Fragment) (*partial.Partial, error) {
	leave, err := r.node.lanes.enter(ctx, f)
	if err != nil {
		return nil, err
	}
	defer leave()
	scope := r.account.Scope()
	defer scope.Close()
	for _, in := range f.Inputs {
		if in.Side != nil { // the encoding has a copy
			if err := scope.Reserve(in.Side.Size()); err != nil {
				return nil, err
			}
		}
	}
	started := time.Now()
	var e wire.Encoder
	f.Encode(&e)
	job := scatter.Job{Fragment: e.B, Demand: r.Demand, Marks: r.marks, Wave: r.node.wave(f, r.Shards()), Memo: r.cached(), Wide: f.Wide(), Estimate: f.Estimate}
	// The newest view has the best routes. The demand stays the read's own.
	result, err := r.node.scatterer.Run(ctx, job, r.node.View(), r.account)
	if err != nil {
		return nil, err
	}
	cache.RestOn(ctx, result.AsOf, started)
	r.mu.Lock()
	r.asOf = min(r.asOf, result.AsOf)
	r.mu.Unlock()
	r.record(Stage{
		Fragment: f.String(), Steps: f.Grid.Len, Seconds: time.Since(started).Seconds(),
		Work: Work{Fragments: result.Fragments, Hedges: result.Hedges, Series: result.Partial.Series, NetworkBytes: result.NetworkBytes},
	})
	return result.Partial, nil
}

// Reuse takes what it can of a subexpression from the cache.
func (r *Read) Reuse(ctx context.Context, key plan.Key, g steps.Grid, compute cache.Compute) (*steps.Table, error) {
	if !r.cached() || g.Len == 0 {
		return compute(ctx, g)
	}
	table, reused, err := r.node.cache.Reuse(ctx, r.Reader, key, g, compute)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stats.CachedSteps += int64(reused)
	return table, err
}
