// Package query coordinates reads on a query node.
//
// A read begins only if every shard has a live replica that can vouch for its
// window. What it then takes from the stores, or from the cache, meets that
// same demand, so the seal that it reports holds for all of its answer.
//
// Start at [Node.Query]. Evaluation reaches the cache and the stores through a
// [Read], whose fragments wait in lanes and, if they are heavy, run in waves.
//
// Query nodes also work for each other: they borrow cached ranges (borrow.go),
// and run pieces of large stages (help.go). If one falls silent, the node that
// asked does the work itself.
package query

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/cache"
	"github.com/fanoutdb/fanout/internal/eval"
	"github.com/fanoutdb/fanout/internal/feed"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/scatter"
	"github.com/fanoutdb/fanout/internal/topology"
	"github.com/fanoutdb/fanout/internal/transport"
)

// Config is what New needs.
type Config struct {
	Name       string
	Topology   *topology.Topology
	Peers      *transport.Peers
	Server     *transport.Server
	Pool       *budget.Pool
	CacheBytes int64 // beside the pool
	ScanWidth  int   // the most stores that run a heavy fragment at once; 0 for all
	Plan       plan.Options
	Now        func() time.Time
	Registerer prometheus.Registerer
}

// A Node answers queries.
type Node struct {
	*feed.Watcher
	config    Config
	scatterer *scatter.Scatterer
	cache     *cache.Cache
	lanes     lanes
	topology  atomic.Pointer[topology.Topology]

	readiness  atomic.Pointer[error]
	stopChecks context.CancelFunc
}

// New starts to follow the stores.
func New(config Config) *Node {
	n := &Node{
		Watcher:   feed.Watch(config.Name, config.Topology, config.Peers, config.Now),
		config:    config,
		scatterer: scatter.New(config.Peers, config.Registerer),
		lanes:     newLanes(),
		cache:     cache.New(config.CacheBytes, config.Registerer),
	}
	if config.ScanWidth > 0 {
		config.Pool.ScanOneAtATime()
	}
	n.topology.Store(config.Topology)
	config.Server.Handle(methodPiece, n.servePiece)
	config.Server.Handle(methodLend, n.serveLend)
	n.startChecks()
	return n
}

// Options are a client's wishes for one read.
type Options struct {
	NoStore bool // neither read nor fill any cache
	Strong  bool // see every write acknowledged before the read began
}

// A Request is an instant or a range query.
type Request struct {
	Text             string
	Start, End, Step int64         // ms; Step 0 is an instant query at Start
	Lookback         time.Duration // 0: the node's
	Options
}

// A Result is a query's answer, the seal that holds for it, and its cost.
type Result struct {
	eval.Result   // may be shared with the cache: read only
	SealedThrough int64
	Stats         Stats
}

// Plan parses and plans a request, and runs nothing.
func (n *Node) Plan(r Request) (*plan.Plan, error) {
	options := n.config.Plan
	options.Lookback = cmp.Or(r.Lookback, options.Lookback)
	return plan.New(r.Text, r.Start, r.End, r.Step, options)
}

// planForPeer is Plan for another node's request, whose text nothing has reserved for yet.
func (n *Node) planForPeer(r Request, account *budget.Account) (*plan.Plan, error) {
	if err := account.Reserve(plan.BytesPerChar * int64(len(r.Text))); err != nil {
		return nil, err
	}
	return n.Plan(r)
}

// SizeUp estimates a plan from the stores' indexes.
func (n *Node) SizeUp(ctx context.Context, p *plan.Plan, account *budget.Account) (eval.Estimate, error) {
	mint, maxt := p.Window()
	read, err := n.Begin(ctx, mint, maxt, Options{}, account)
	if err != nil {
		return eval.Estimate{}, err
	}
	return eval.SizeUp(ctx, p, read, account)
}

// Query answers a request. The result's memory stays reserved in account.
func (n *Node) Query(ctx context.Context, r Request, account *budget.Account) (*Result, error) {
	p, err := n.Plan(r)
	if err != nil {
		return nil, err
	}
	read, err := n.beginQuery(ctx, r, p, account)
	if err != nil {
		return nil, err
	}
	if err := read.borrow(ctx, p); err != nil {
		return nil, err
	}
	result, err := eval.Query(ctx, p, read, account)
	if err != nil {
		return nil, err
	}
	return &Result{Result: *result, SealedThrough: read.SealedThrough(), Stats: read.Stats()}, nil
}

func (n *Node) beginQuery(ctx context.Context, r Request, p *plan.Plan, account *budget.Account) (*Read, error) {
	if r.Lookback = p.Lookback; p.Instant {
		r.End = r.Start
	}
	mint, maxt := p.Window()
	read, err := n.begin(ctx, mint, maxt, r.End, r.Options, account)
	if err == nil {
		read.request = r
	}
	return read, err
}

// Begin starts a read of the samples in [mint, maxt] that is not a query: a
// look-up of series or labels, or a remote read.
func (n *Node) Begin(ctx context.Context, mint, maxt int64, o Options, account *budget.Account) (*Read, error) {
	return n.begin(ctx, mint, maxt, maxt, o, account)
}

func (n *Node) begin(ctx context.Context, mint, maxt, end int64, o Options, account *budget.Account) (*Read, error) {
	arrived := time.Now()
	view, demand, err := n.Cover(ctx, mint, maxt, end)
	if err != nil {
		return nil, err
	}
	r := &Read{
		Reader: cache.Reader{Arrived: arrived, View: view, Demand: demand},
		node:   n, options: o, account: account, stats: Stats{Shards: len(view.Shards)},
	}
	if o.Strong {
		if err := r.barrier(ctx); err != nil {
			return nil, err
		}
	}
	return r, nil
}
