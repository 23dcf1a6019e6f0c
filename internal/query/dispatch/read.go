package dispatch

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/admit"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/query/running"
)

// A Read is the stores as one request sees them. Fill in the exported fields, and do
// not change them once a fragment is sent. It is safe for concurrent use.
type Read struct {
	*Dispatcher
	// Tenants are those whose series all its fragments read.
	Tenants tenant.Scope
	View    *feed.View // when the request began
	Demand  feed.Demand
	// Pin is the state of each shard that all its fragments read.
	Pin    *feed.Pin
	Strong bool // the pin has every write that was acknowledged before the request began
	// Unrelated says that each of its fragments is an answer by itself, so one that finds no replica at the pin may read another state.
	Unrelated bool
	// AnyBuild says that it reads only samples and labels, for no cache, so stores may merge the series of HA groups by the rule of any build.
	AnyBuild bool
	Mark     feed.Mark // of the writes that it has caught up with, if any
	Cached   bool      // whether it may use and fill caches
	Request  *admit.Request
	Steps    int           // of the whole query
	Linger   time.Duration // see scatter.Job
	Account  *budget.Account
	Payer    *running.Query      // is charged for all that it sends; may be nil
	Spend    func(time.Duration) // unless it is nil, is told the stores' price of each stage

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
	Bearing int   // as Read.Bearing, by these replies
}

// SealedThrough is the time at and before which this read missed no remote
// write, past or future.
func (r *Read) SealedThrough() int64 { return r.View.SealedThrough }

// GetReadIndexes makes the read a strong one: it asks each shard's leader for a read index, and
// pins that. Only this step needs a quorum, and may wait seconds for one,
// so it comes before the read holds memory that others are waiting for. follows is feed.Watcher.Follows.
func (r *Read) GetReadIndexes(ctx context.Context, follows func(ctx context.Context, shard int, era, entries uint64) bool) error {
	var e wire.Encoder
	plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: nothing}).Encode(&e)
	pin := &feed.Pin{AsOf: r.View.Heard, At: monotonic.Now()}
	result, err := r.scatterAcrossSplits(ctx, scatter.Job{Fragment: e.B, Demand: r.Demand, GetReadIndexes: true})
	if err != nil {
		return err
	}
	if result.Partial != nil {
		result.Partial.Release()
	}
	for _, end := range result.Ends {
		if !follows(ctx, end.Shard, end.ID, end.Entries) {
			return failure.New(failure.Unavailable, "the log of shard %d is not known to continue what this node has heard: see `fanout status`", end.Shard)
		}
	}
	pin.Layout, pin.Shards = result.Layout, make([]feed.ShardPin, result.Layout.Span())
	versions := make([]uint64, len(pin.Shards))
	for shard := range pin.Shards {
		versions[shard] = result.Summaries[shard]
		pin.Shards[shard] = feed.ShardPin{Least: result.ReadIndexes[shard], Index: result.ReadIndexes[shard]}
	}
	pin.Summaries = r.config.Summaries(pin.Layout, versions)
	r.Pin, r.Strong = pin, true
	return nil
}

// No series has a label without a name.
var nothing = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "", "any")}}

// Scatter runs f once on every shard that can have its series.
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
	if err := f.Address(r.Tenants); err != nil {
		return Result{}, err
	}
	pin, asked := r.Pin, r.Asked(f)
	job := scatter.Job{Fragment: r.encodeFor(asked.First(), *f), Demand: r.Demand, Pins: pin.Shards, Layout: pin.Layout, Linger: r.Linger, SizeOnly: f.SizeOnly, Only: asked, Bulky: f.IsBulky()}
	if mint, _ := f.Window(); f.Root != nil {
		job.Cold = r.View.MayBeCold(mint)
	}
	if pin.Heard {
		job.QuietSince = r.View.QuietSince(f.Window())
	}
	result, sent, err := r.run(ctx, f, job)
	if missed, ok := errors.AsType[scatter.PinMissed](err); ok && r.Unrelated && (!r.Strong || missed.Miss == scatter.OtherRange) {
		r.FellBehind()
		job.Pins, job.Layout, job.GetReadIndexes = nil, nil, r.Strong
		job.Fragment, job.Only, asked = r.encodeFor(0, *f), topology.ShardSet{}, r.layout().Set() // No summary is of that state.
		result, sent, err = r.run(ctx, f, job)
		pin = &feed.Pin{AsOf: result.AsOf, At: sent}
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
		Work: Work{Fragments: result.Fragments, Hedges: result.Hedges, Skipped: int64(r.Shards() - asked.Len()), NetworkBytes: result.NetworkBytes},
	}
	if stage.Skipped > 0 {
		stage.Asked = asked.Runs()
	}
	if stage.TooLarge = result.Count != nil; !stage.TooLarge {
		stage.Series, stage.Samples, stage.CPUSeconds = result.Partial.Series, int64(result.Price.Samples), result.Price.CPU
	}
	r.Record(stage)
	r.Payer.Charge(running.Cost{Series: stage.Series})
	version := cache.VersionOfRead(pin.AsOf, sent, time.Duration(result.Price.CPU*float64(time.Second)), max(stage.Series, 1)).From(asked.Len()).At(pin).Settled(result.Settled)
	return Result{result.Partial, result.Count, result.Price, version, result.NetworkBytes, bearingOf(result, asked.Len())}, nil
}

func (r *Read) encodeFor(first int, f plan.Fragment) []byte {
	var e wire.Encoder
	f.First, f.MergesAlike = first, !r.AnyBuild && r.View.HasCopies()
	f.Encode(&e)
	return e.B
}
