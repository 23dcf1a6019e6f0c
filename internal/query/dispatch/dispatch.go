// Package dispatch sends the fragments of one request to the stores.
//
// A Read fixes what a replica must have to answer the request, and which state of each shard it reads.
// Every fragment is held to both, so the parts of the answer agree with each other and with its seal.
//
// This is the last step on a query node. A fragment waits here until package admit lets it go, and
// package scatter then chooses the replicas.
package dispatch

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/cluster/summary"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/admit"
	"github.com/fanoutdb/fanout/internal/query/running"
)

// Config is what New needs.
type Config struct {
	Scatterer   *scatter.Scatterer
	Queue       *admit.Queue
	View        func() *feed.View                                   // the newest
	Summaries   func(*topology.Layout, []uint64) *summary.Directory // as feed.Watcher.Summaries
	FinderBytes int64                                               // for remembering which summaries each selector matches
	// AwaitLayout returns once a read that has met a split is worth another try, or else why it is not.
	AwaitLayout func(context.Context, feed.Demand) error
}

// A Dispatcher is what all of a query node's reads share.
type Dispatcher struct {
	config Config
	finder *summary.Finder
	// sizes has the shapes of fragment that have been large. Otherwise each read in a surge of heavy
	// ones would have all stores select its series, only to be refused.
	sizes *lru.Cache[uint64, knownSize]
}

// A knownSize is what the stores last said of a shape.
type knownSize struct {
	class      scatter.Class
	shardPrice float64 // in seconds, of a shard that has its series; 0 if it was not run
	skew
}

// isLarge reports whether such a fragment is worth the cores of all zones. A dashboard sends dozens of
// large refreshes at once, and most have one owner, so they would all wait for that node's zone.
func (s knownSize) isLarge() bool {
	const largePrice = 500 * time.Microsecond
	return s.class >= scatter.Heavy || s.shardPrice > largePrice.Seconds()
}

const sizesKept = 10_000

// New returns a Dispatcher.
func New(config Config) *Dispatcher {
	return &Dispatcher{config, summary.NewFinder(config.FinderBytes), lru.New[uint64, knownSize](sizesKept)}
}

// classOf returns the most urgent class for a fragment of some size.
func (r *Read) classOf(f *plan.Fragment, size scatter.Class) scatter.Class {
	var classes []scatter.Class
	switch {
	case r.Request.Rule, f.Root != nil && f.Grid.Step == 0, f.Output >= plan.SendSeries:
		classes = []scatter.Class{scatter.Rule, scatter.LargeRule}
	case 2*f.Grid.Len <= r.Steps, f.ForCrowd: // The cache has the other steps, or will save many fragments by these.
		classes = []scatter.Class{scatter.Refresh}
	}
	for _, c := range classes {
		if c.Takes(size) {
			return c
		}
	}
	return max(size, scatter.Light)
}

// run sends a job once it is admitted, and returns when that was. Only stores can price a fragment. So it goes
// in the class that its shape last needed, and waits again in a heavier one if a store says so. It also waits again
// if it finds no memory, since fewer fragments are then let in.
func (r *Read) run(ctx context.Context, f *plan.Fragment, job scatter.Job) (_ scatter.Result, sent time.Time, _ error) {
	shape, rows := f.Shape(), f.Rows()
	size, known := r.sizes.Get(shape)
	site := admit.SiteOf(job.Only, r.Shards())
	isNarrow := site != admit.Everywhere
	if job.Cold {
		site = admit.Bucket
	}
	for tries := 0; ; {
		class := r.classOf(f, size.class)
		job.Spread = size.isLarge() && class != scatter.Light // which would gain nothing (journal 368)
		if size.bearing > 0 || isNarrow {
			job.Work = time.Duration(topology.Replicas * size.shardPrice * float64(time.Second))
		}
		if class >= scatter.Heavy {
			r.config.Queue.Spread(site, fitZones(r.config.View(), job.Only))
		}
		ticket, done, err := r.config.Queue.Admit(ctx, r.Request, site, class, rows)
		if err != nil {
			return scatter.Result{}, time.Time{}, err
		}
		job.Ticket, sent = ticket, monotonic.Now()
		result, err := r.scatter(ctx, job)
		if failure.KindOf(err) == failure.Busy {
			r.config.Queue.ShortOfMemory(site)
			_, onStores := errors.AsType[scatter.StoresBusy](err)
			if tries == 0 || onStores && r.Request.OutwaitsStores() && sleep.For(ctx, memoryPause<<min(tries, 8)) {
				tries++
				done(0)
				continue
			}
		}
		if err == nil && ticket.Class.Takes(result.Size) && result.Count == nil { // which is only a size
			r.Request.Begun.Store(true)
		}
		done(result.Delay)
		if err != nil {
			return result, sent, err
		}
		r.View.Frontier.Add(result.Ends)
		if r.config.View().Generation != r.View.Generation {
			if result.Partial != nil {
				result.Partial.Release()
			}
			return scatter.Result{}, sent, failure.New(failure.Unavailable, "a shard was recovered or restored during the query: try again")
		}
		size = r.sizeOf(f, result, cmp.Or(job.Only.Len(), r.Shards()), size.bearing > 0)
		if known || size.isLarge() || size.bearing > 0 {
			r.sizes.Put(shape, size, 1)
		}
		if ticket.Class.Takes(size.class) {
			return result, sent, nil
		}
	}
}

// sizeOf returns what a job that has asked so many shards tells of its shape. A skew matters only to a fragment that is large, or has been.
func (r *Read) sizeOf(f *plan.Fragment, result scatter.Result, asked int, wasSkewed bool) knownSize {
	size, bearing := knownSize{class: result.Size}, bearingOf(result, asked)
	if result.Count == nil {
		// Each store's price has a part that needs no series, and that counts as if the store had been asked for all its shards.
		stores := float64(result.Fragments - result.Hedges)
		fixed := min(stores*operator.FragmentTime.Seconds(), result.Price.CPU)
		shards := max(float64(asked), min(topology.Replicas*stores, float64(r.Shards())))
		size.shardPrice = fixed/shards + (result.Price.CPU-fixed)/float64(cmp.Or(bearing, asked))
	}
	if bearing > 0 && (wasSkewed || size.isLarge() || result.Count != nil && !f.SizeOnly) {
		size.skew = skew{bearing, selectorsOf(f)}
	}
	return size
}

// fitZones returns how many replicas are up to date, of the one among some shards that has the most.
func fitZones(v *feed.View, shards topology.ShardSet) (most int) {
	for shard := range shards.All() {
		fit := 0
		for i := 0; shard < len(v.Shards) && i < len(v.Shards[shard]); i++ {
			if v.Shards[shard][i].Fit {
				fit++
			}
		}
		most = max(most, fit)
	}
	return most
}

const (
	// memoryPause, doubled for each, spaces a job's tries at stores that have no memory. It keeps
	// its place meanwhile, so that no other takes what comes free.
	memoryPause = 2 * time.Millisecond
	// A job that loses a shard after longRound may have been overtaken by a move or a restart. It goes out at most mostRounds times.
	longRound  = 200 * time.Millisecond
	mostRounds = 4
	// MostSplits bounds how often a read is tried again because shards have split.
	MostSplits = 100
	// electionTime is how long the followers of a leader that has died may lack a strong read's index.
	electionTime = 4 * time.Second
)

// scatter runs a job by the newest view, which has the best routes. What a replica must have stays as it was.
// A job asks each store once, so it goes out again if a shard seems lost that the newest view still covers.
func (r *Read) scatter(ctx context.Context, job scatter.Job) (scatter.Result, error) {
	var failedAt time.Time
	for rounds := 1; ; {
		began := time.Now()
		result, err := r.scatterAcrossSplits(ctx, job)
		missed, _ := errors.AsType[scatter.PinMissed](err)
		_, givenUp := errors.AsType[scatter.GivenUp](err)
		if failure.KindOf(err) != failure.Unavailable || givenUp || missed.Miss == scatter.OtherRange || !r.config.View().Covers(job.Demand) {
			return result, err
		}
		failedAt = cmp.Or(failedAt, time.Now())
		switch {
		case missed.Miss == scatter.Forgotten, missed.Miss == scatter.NotReached && !r.Strong:
			return result, err // Another pin is the quicker way.
		case time.Since(began) >= longRound && rounds < mostRounds:
			rounds++
		case r.Strong && time.Since(failedAt) < electionTime:
			if !sleep.For(ctx, longRound/2) {
				return result, err
			}
		default:
			return result, err
		}
	}
}

// scatterAcrossSplits runs a job by the newest view, and again if a split or a comparison of series has kept some shard from answering.
func (r *Read) scatterAcrossSplits(ctx context.Context, job scatter.Job) (scatter.Result, error) {
	for splits := 0; ; splits++ {
		view := r.config.View()
		result, err := r.config.Scatterer.Run(ctx, job, view, r.Account)
		r.charge(result.Cost)
		again := failure.KindOf(err) == failure.Unavailable && (view.IsSplitting() || view.IsRejoining())
		if missed, ok := errors.AsType[scatter.PinMissed](err); ok {
			again = missed.Miss == scatter.OtherRange && job.Pins == nil // Only the query can take another pin.
		}
		if !again || splits == MostSplits || r.config.AwaitLayout(ctx, job.Demand) != nil {
			return result, err
		}
	}
}

// charge passes a job's cost on to the payer. Nobody waits while the stores tell that of the calls which were given up.
func (r *Read) charge(cost scatter.Cost) {
	payer := r.Payer
	payer.Charge(running.Cost{CPU: cost.CPU, NetworkBytes: cost.NetworkBytes, Hedges: cost.Hedges})
	if payer != nil && len(cost.Unreported) > 0 {
		paid := payer.Owe()
		go func() {
			defer paid()
			payer.Charge(running.Cost{CPU: cost.Unreported.CPU()})
		}()
	}
}

// AwaitMemory waits until a large stage, or one of its tasks, can expect to find so many bytes. The caller must call leave.
func (r *Read) AwaitMemory(ctx context.Context, bytes int64) (leave func(), err error) {
	return r.config.Queue.AwaitMemory(ctx, r.Request, bytes)
}
