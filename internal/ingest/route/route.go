// Package route finds the shard of each series that a query node writes. Package placement says where that may be.
//
// A sample that names its series by digest may go anywhere, since a shard that lacks the series stores nothing. So it goes
// by a guess. Labels can begin a series, and go only where a Permit says: to the candidate that has its kin, or to the
// newest once all have said that they have none. A shard that has said so goes by that row from then on. So whatever was
// permitted under a shorter one is turned back, however long it has been on its way.
package route

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// hintsShare is the part of a node's memory that its hints take, from when it first meets a key with several generations.
const hintsShare = 64

// Rows is a node's copy of the deciding shard's table: see table.Client.
type Rows interface {
	// Await returns once the node knows the cluster's settings, and as a rule the table.
	Await(context.Context) error
	Table() *placement.Table
	// Ask opens keys and widens windows. The Table then has the answers.
	Ask(context.Context, []placement.Need) error
	// Learn takes in a row that a shard has in the Table's epoch.
	Learn(*placement.Row)
}

// NoRows are those of a node that hears of no settings, and places each series by its hash.
type NoRows struct{}

func (NoRows) Await(context.Context) error                 { return nil }
func (NoRows) Table() *placement.Table                     { return placement.Plain }
func (NoRows) Ask(context.Context, []placement.Need) error { return nil }
func (NoRows) Learn(*placement.Row)                        {}

// A Router is safe for concurrent use.
type Router struct {
	rows    Rows
	leaders *leader.Client
	ctx     context.Context

	ids       [1 << 14]atomic.Pointer[knownID]
	hints     atomic.Pointer[hints] // nil until it is needed, and while there is no memory for it
	makeHints sync.Mutex
	hintBytes int64
	account   *budget.Account // nil after Close

	inquiries sync.Map                  // by lane
	calls     *rate.Limiter             // of all inquiries
	muteUntil atomic.Pointer[time.Time] // see widenPatience

	laterEpoch atomic.Bool // a shard has had one, and the deciding shard has not been asked since

	sought            *prometheus.CounterVec
	probed, questions prometheus.Counter
}

// New returns a router whose calls end with ctx. The caller closes it.
func New(ctx context.Context, rows Rows, leaders *leader.Client, pool *budget.Pool, registerer prometheus.Registerer) *Router {
	metrics := promauto.With(registerer)
	return &Router{
		rows: rows, leaders: leaders, ctx: ctx, hintBytes: pool.Size() / hintsShare, account: pool.Lasting().Scope(),
		sought: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "fanout_ingest_located_series_total", Help: "Series whose shard this node had to ask for, by whether one had them or their kin.",
		}, []string{"found"}),
		calls:     rate.NewLimiter(mostCalls, mostCalls/10),
		probed:    metrics.NewCounter(prometheus.CounterOpts{Name: "fanout_ingest_probed_targets_total", Help: "Targets for whose window this node had to ask, by a few of their series."}),
		questions: metrics.NewCounter(prometheus.CounterOpts{Name: "fanout_ingest_locate_calls_total", Help: "Calls that asked a shard which series it has."}),
	}
}

// Await returns once the node knows how the cluster places series, and waits at most so long.
func (r *Router) Await(patience time.Duration) error {
	if t := r.rows.Table(); t.Closed || t.Position() > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	return r.rows.Await(ctx)
}

// Table fetches the table's changes, and returns the node's copy whether or not that has failed.
func (r *Router) Table(ctx context.Context) (*placement.Table, error) {
	err := r.rows.Ask(ctx, nil)
	return r.rows.Table(), err
}

// Learn takes in what a shard goes by.
func (r *Router) Learn(fence *write.Fence) {
	switch own := r.rows.Table().Epoch; {
	case fence.Epoch > own:
		r.laterEpoch.Store(true)
	case fence.Epoch == own:
		for _, p := range fence.Rows {
			if row, err := placement.RowOf(p); err == nil {
				r.rows.Learn(row)
			}
		}
	}
}

// Close gives back the router's memory.
func (r *Router) Close() {
	r.makeHints.Lock()
	defer r.makeHints.Unlock()
	r.account.Close()
	r.account = nil
}

// hintsForWriting returns nil if there is no memory for them now.
func (r *Router) hintsForWriting() hints {
	r.makeHints.Lock()
	defer r.makeHints.Unlock()
	if made := r.hints.Load(); made != nil {
		return *made
	}
	if r.account == nil || r.account.Reserve(r.hintBytes) != nil {
		return nil
	}
	made := newHints(r.hintBytes)
	r.hints.Store(&made)
	return made
}
