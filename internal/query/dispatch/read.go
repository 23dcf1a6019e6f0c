package dispatch

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/admit"
	"github.com/fanoutdb/fanout/internal/query/cache"
)

// A Read is the stores as one request sees them. Fill in the exported fields, and do
// not change them once a fragment is sent. It is safe for concurrent use.
type Read struct {
	*Dispatcher
	View        *feed.View // when the request began
	Demand      feed.Demand
	ReadIndexes scatter.ReadIndexes // of a strong read
	IndexedAt   time.Time           // when a round that it shares with other reads asked for those, or zero
	Mark        feed.Mark           // of the writes that it has caught up with, if any
	Cached      bool                // whether it may use and fill caches
	Request     *admit.Request
	Steps       int           // of the whole query
	Linger      time.Duration // see scatter.Job
	Account     *budget.Account
	Spend       func(time.Duration) // unless it is nil, is told the stores' price of each stage

	mu     sync.Mutex
	stats  Stats
	behind bool // see FellBehind
}

// A Result is the merged partial of all shards, and the version of the data that they read.
// Whoever receives it must release it. If a store found the fragment over its
// cap, there is a Count instead.
type Result struct {
	*partial.Partial
	Count   *cardinality.Count
	Price   cardinality.Price
	Version cache.Version
	Moved   int64 // bytes, to and from the stores
}

// SealedThrough is the time at and before which this read missed no remote
// write, past or future.
func (r *Read) SealedThrough() int64 { return r.View.SealedThrough }

// Shards returns how many shards the cluster has.
func (r *Read) Shards() int { return len(r.View.Shards) }

// GetReadIndexes makes the read a strong one: it asks each shard's leader for the log index that a
// replica must have applied. Only this step needs a quorum, and may wait seconds for one,
// so it comes before the read holds memory that others are waiting for.
func (r *Read) GetReadIndexes(ctx context.Context) error {
	var e wire.Encoder
	plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: nothing}).Encode(&e)
	result, err := r.config.Scatterer.Run(ctx, scatter.Job{Fragment: e.B, Demand: r.Demand, GetReadIndexes: true}, r.View, r.Account)
	if r.ReadIndexes = result.ReadIndexes; result.Partial != nil {
		result.Partial.Release()
	}
	return err
}

// No series has a label without a name.
var nothing = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "", "any")}}

// Indexes returns what a replica must have applied, and the watermark of what is then read from it.
func (r *Read) Indexes() (scatter.ReadIndexes, feed.Watermark) {
	if r.ReadIndexes != nil {
		return r.ReadIndexes, 0
	}
	return r.Mark.Indexes, r.Mark.Watermark
}

// Scatter runs f once on every shard.
func (r *Read) Scatter(ctx context.Context, f *plan.Fragment) (Result, error) {
	scope := r.Account.Scope()
	defer scope.Close()
	for _, in := range f.Inputs {
		if in.BuildSide != nil { // the encoding has a copy
			if err := scope.Reserve(in.BuildSide.Size()); err != nil {
				return Result{}, err
			}
		}
	}
	started := time.Now()
	var e wire.Encoder
	f.Encode(&e)
	job := scatter.Job{Fragment: e.B, Demand: r.Demand, Linger: r.Linger, SizeOnly: f.SizeOnly}
	var watermark feed.Watermark
	job.ReadIndexes, watermark = r.Indexes()
	result, sent, err := r.run(ctx, f, job)
	if watermark != 0 && failure.KindOf(err) == failure.Unavailable && r.config.View().Covers(r.Demand) {
		r.FellBehind() // No read fails for having caught up.
		job.ReadIndexes, watermark = nil, 0
		result, sent, err = r.run(ctx, f, job)
	}
	switch {
	case err != nil, result.Count != nil:
	case f.SizeOnly:
		result.Partial.Release()
		err = fmt.Errorf("%w: it has a partial, not a size", wire.ErrMalformed)
	default:
		err = Expect(result.Partial, specOf(f))
	}
	if err != nil {
		return Result{}, err
	}
	stage := Stage{
		Fragment: f.String(), Steps: f.Grid.Len, Seconds: time.Since(started).Seconds(),
		Work: Work{Fragments: result.Fragments, Hedges: result.Hedges, NetworkBytes: result.NetworkBytes},
	}
	if stage.TooLarge = result.Count != nil; !stage.TooLarge {
		stage.Series, stage.Samples, stage.CPUSeconds = result.Partial.Series, int64(result.Price.Samples), result.Price.CPU
	}
	r.Record(stage)
	return Result{result.Partial, result.Count, result.Price, cache.VersionOfRead(result.AsOf, sent, time.Duration(result.Price.CPU*float64(time.Second)), stage.Series).With(watermark), result.NetworkBytes}, nil
}
