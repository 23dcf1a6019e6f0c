// Package scatter runs a fragment on the shards and merges the partials.
//
// Each shard counts once: a reply says which shards it covers, one that
// overlaps what is merged already is dropped whole, and nothing short of all
// that were asked is returned. So asking twice is always safe, and any store that falls
// silent is hedged.
//
// Start at [Scatterer.Run].
//
//	class.go      the kinds of job, which query nodes and stores queue apart
//	route.go      which replicas to ask, and in what order
//	batch.go      when small fragments leave, so that they share messages
//	gather.go     one job's calls, and their merge; inbox.go holds the replies
//	narrow.go     jobs that ask few of many stores
//	merge.go      which jobs go by way of merging stores
//	hedge.go      when to ask another replica
//	lag.go        which stores are slower than their like, and what is done about them
//	pin.go        which state of each shard is read, and which replicas can serve it
//	readindex.go  how far each log must be applied for a strong read
//	unreported.go what the calls of a failed job have cost
//	serve.go      the store's end; encode.go has the bytes between the two
package scatter

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
)

// A Job is a fragment, and what a replica must have to run it.
type Job struct {
	Fragment []byte // encoded
	Demand   feed.Demand
	// QuietSince, unless it is 0, is a stamp from which on nothing up to the pins was written into the window of the fragment.
	QuietSince     int64
	GetReadIndexes bool // each replica first waits for a read index of its own, and returns it
	Ticket         Ticket

	// Pins is by shard, and each call carries only those of its own shards. Without them, each replica reads its latest state.
	Pins []feed.ShardPin

	// These are not sent.
	Layout   *topology.Layout  // that of Pins; nil for the view's
	Only     topology.ShardSet // unless it is empty, the others would add nothing. They are not asked, and the result does not cover them
	SizeOnly bool              // it reads only indexes, so the metrics leave it out
	Bulky    bool              // its partials are large, and merged they are little larger than one
	Spread   bool              // it costs each store far more than a message does, so it has the cores of all zones, as a heavy job has
	Cold     bool              // it may read the bucket, so each shard's goes to the one replica that will have that in its cache
	Work     time.Duration     // the price that its fullest store is expected to have, if the other stores will not tell that
	Linger   time.Duration     // how long it may wait for other jobs, to share their messages. It cannot be cancelled meanwhile
}

// A Result is the merged answer of all shards, and how it came about. It has a
// Partial, or else a Count, or else nothing but a Size that the job's class does not take.
type Result struct {
	cardinality.Answer
	Layout *topology.Layout // the shards that were asked
	// AsOf is the least safe time of the replicas that were read.
	AsOf                   int64
	Ends                   feed.Ends // nothing beyond these was read
	ReadIndexes, Summaries ByShard   // of GetReadIndexes
	Fullest                float64   // the most series that any store has priced for each of its shards
	Size                   Class     // the largest that any store has found it to be
	// Delay is the longest that any reply took, beyond the time that its store worked on it. It grows with every
	// queue on the way: the store's own, its sockets' and its machine's.
	Delay time.Duration
	Cost
}

// Cost counts the calls of merging stores too.
type Cost struct {
	Fragments    int64 // calls to stores
	Hedges       int64 // those of them that stood in for another
	NetworkBytes int64
	CPU          time.Duration // of the stores, as their replies tell it
	Unreported   Unreported    // only if the job has failed
}

func (c *Cost) Add(other Cost) {
	c.Fragments += other.Fragments
	c.Hedges += other.Hedges
	c.NetworkBytes += other.NetworkBytes
	c.CPU += other.CPU
}

// A Scatterer is one node's way to the stores. It remembers how much it has hedged.
type Scatterer struct {
	// CheckFragment, if it is set before Serve, lets a store decline to scan for a fragment, or to merge its partials.
	CheckFragment func(fragment []byte) error

	peers          *transport.Peers
	credit         credit
	lagCredit      credit
	overdueCredits [Classes]credit
	batchers       [Classes]batcher
	usual          [Classes]usual
	medians        [Classes]runningMedian // of the jobs' times until half of their shards were done
	underWay       underWay
	routing        atomic.Pointer[routing] // of the last view
	asked          *prometheus.CounterVec
	skipped        prometheus.Counter
}

// New returns a Scatterer. A node needs one, whichever its role.
func New(peers *transport.Peers, registerer prometheus.Registerer) *Scatterer {
	s := &Scatterer{
		peers: peers,
		asked: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "fanout_fragment_shards_total",
			Help: "Shards asked to run a fragment, by why: first; because another replica was silent, slow or lagging, or refused; or as a trial of one that has lagged.",
		}, []string{"reason"}),
		skipped: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "fanout_fragment_shards_skipped_total",
			Help: "Shards that were not asked to run a fragment, because they were known to have none of its series.",
		}),
	}
	for class := range Classes {
		s.batchers[class].all = s.batchers[:]
	}
	return s
}

// Run runs a job on the shards of a view. With an error, the result has only its Cost.
func (s *Scatterer) Run(ctx context.Context, job Job, view *feed.View, account *budget.Account) (Result, error) {
	routes := s.routes(view)
	if job.Layout != nil && job.Layout != view.Layout {
		var err error
		if routes, err = routesAsOf(job.Layout, routes); err != nil {
			return Result{}, err
		}
	}
	all := len(routes)
	routes = only(job.Only, routes)
	if err := lostAlready(routes); err != nil {
		return Result{}, err
	}
	g := s.newGather(ctx, job, routes, account)
	s.skipped.Add(float64(all - len(routes)))
	g.narrow = IsNarrow(len(routes), all)
	g.job.Ticket.Narrow = g.narrow && s.peers.Version().Get() >= version.V4
	g.result.Layout = cmp.Or(job.Layout, view.Layout)
	if g.wantsMergers() {
		g.appointMergers()
		g.beginAlone()
	} else if g.narrow || len(job.Fragment) > smallMessage { // which would hold up a batch
		g.beginAlone()
	} else {
		s.batchers[job.Ticket.Class].join(len(g.shards)/topology.Replicas, job.Linger, g.begin)
	}
	err := g.run(transport.Lost, func() bool { return slices.ContainsFunc(g.shards, (*shardJob).lost) })
	if !g.narrow {
		s.batchers[job.Ticket.Class].ended(time.Since(g.started))
	}
	if err == nil && !g.tooHeavy() {
		err = g.shortfall()
	}
	result := g.result
	if result.Partial != nil && (err != nil || result.Count != nil || g.tooHeavy()) {
		result.Partial.Release()
		result.Partial = nil
	}
	if err != nil {
		return Result{Cost: g.failedCost()}, err
	}
	return result, nil
}
