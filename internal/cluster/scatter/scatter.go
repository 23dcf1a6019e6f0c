// Package scatter runs a fragment on every shard and merges the partials.
//
// Each shard counts once: a reply says which shards it covers, one that
// overlaps what is merged already is dropped whole, and nothing short of all
// shards is returned. So asking twice is always safe, and any store that falls
// silent is hedged.
//
// Start at [Scatterer.Run].
//
//	route.go   which replicas to ask, and in what order
//	rounds.go  when small fragments leave, so that they share messages
//	repeat.go  a large fragment goes once, and then only its digest
//	gather.go  one job's calls, and their merge; inbox.go holds the replies
//	hedge.go   when to ask another replica
//	marks.go   how far each log must be applied for a strong read
//	serve.go   the store's end; encode.go has the bytes between the two
package scatter

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/promql/partial"
)

const (
	// directShards is the most shards whose large partials go straight to the
	// query node. mergeShards is how many share one merging store otherwise.
	directShards = 72
	mergeShards  = 36
	// largeFragment is the bytes from which those stores also spare the query
	// node a copy of the fragment for every store.
	largeFragment = 64 << 10
)

// A Job is a fragment, and what a replica must have to run it.
type Job struct {
	Fragment       []byte // encoded
	Demand         feed.Demand
	ReadIndexes    ReadIndexes // what a replica must have applied, besides
	GetReadIndexes bool        // each replica first waits for a read index of its own, and returns it
	Memo           bool        // stores may reuse, and keep, what they have computed before
	digest         digest      // if not zero, stores keep the fragment under it

	// The rest is not sent to the stores.
	MaxFanout int  // the most shards to ask at once, or 0 for all
	Wide      bool // its work and its partials may be large
	Estimate  bool // it reads only indexes, and the metrics leave it out
}

// A Result is a merged partial, and how it came about.
type Result struct {
	Partial *partial.Partial
	// AsOf is the least safe time of the replicas that were read.
	AsOf        int64
	ReadIndexes ReadIndexes // of GetReadIndexes
	Cost
}

// Cost counts the calls of merging stores too.
type Cost struct {
	Fragments    int64 // calls to stores
	Hedges       int64 // those of them that stood in for another
	NetworkBytes int64
}

func (c *Cost) Add(other Cost) {
	c.Fragments += other.Fragments
	c.Hedges += other.Hedges
	c.NetworkBytes += other.NetworkBytes
}

// A Scatterer is one node's way to the stores. It remembers which of them were
// slow, and how much it has hedged.
type Scatterer struct {
	peers     *transport.Peers
	credit    credit
	coalescer coalescer
	fragments fragmentCache
	shunned   sync.Map // store name → time.Time until which it is asked last
	abandoned sync.Map // store name → time.Time at which a query last gave it up
	asked     *prometheus.CounterVec
}

// New returns a Scatterer. A node needs one, whichever its role.
func New(peers *transport.Peers, registerer prometheus.Registerer) *Scatterer {
	return &Scatterer{
		peers:     peers,
		fragments: newFragmentCache(),
		asked: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "fanout_fragment_shards_total",
			Help: "Shards asked to run a fragment, by why: first, or because another replica was silent, was slow or refused.",
		}, []string{"reason"}),
	}
}

// Run runs a job on every shard of a view.
func (s *Scatterer) Run(ctx context.Context, job Job, view *feed.View, account *budget.Account) (Result, error) {
	if !job.Wide && job.MaxFanout == 0 {
		s.coalescer.join(ctx, len(view.Shards)/topology.Replicas)
	}
	repeated := !job.Wide && s.fragments.name(&job)
	result := Result{AsOf: math.MaxInt64}
	for wave := range slices.Chunk(routes(view, job.Wide), cmp.Or(job.MaxFanout, len(view.Shards))) {
		g := s.newGather(job, wave, account)
		if g.brief = repeated; job.Wide {
			g.weight = wideWeight
		}
		if (job.Wide || len(job.Fragment) > largeFragment && !repeated) && len(g.shards) > directShards && !job.Estimate {
			g.appointMergers()
		}
		if g.result = result; result.Partial != nil {
			g.earlier = result.Partial.Shards
		}
		err := g.run(ctx, rootPatience, func() bool { return slices.ContainsFunc(g.shards, (*shardJob).lost) })
		if result = g.result; err == nil {
			err = g.shortfall()
		}
		if err != nil {
			if result.Partial != nil {
				result.Partial.Release()
			}
			return Result{}, err
		}
	}
	return result, nil
}
