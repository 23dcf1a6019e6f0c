// Package query answers reads on a query node.
//
// A read begins only if every shard has a live replica that can vouch for its
// window. Whatever it then takes from the stores or the cache is held to the same
// requirement, so the seal that it reports holds for all of its answer. Each step of the
// answer comes from one state of each shard (pin.go).
//
// Start at [Node.Query]. From there a query goes down these packages in turn:
//
//	root       walks the plan, and evaluates the operators above the shards
//	cache      has some steps of a subexpression; root computes the others
//	dispatch   sends a fragment to the stores, which price it
//	admit      says when, or refuses it
//
// Query nodes also work for each other. They compute the steps that another's cache lacks (peerfill.go),
// and run the tasks of a stage that is too large for one node (help.go, and package
// shuffle). If one falls silent, the node that asked does the work itself. Wherever work runs,
// the query that it is for is listed and pays for it (errand.go, and package running).
package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/query/admit"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/query/running"
)

// Options are a client's wishes for one read.
type Options struct {
	Tenants tenant.Scope // whose series it reads

	NoStore bool // neither read nor fill any cache
	Strong  bool // see every write acknowledged before the read began
	// CountsSeries lifts the tenants' own budget of series. It needs NoStore, so that this node evaluates the read.
	CountsSeries bool

	Client string         // who asks; each client gets a fair share of the stores
	Payer  *running.Query // is held and charged by all its work; nil for the cluster's own
	Rule   bool           // the cluster's own ruler asks: the read goes first, and is never refused
	// Renewal says that a query node asks, to keep its cache up to date (standing.go). Nobody waits for the read.
	Renewal bool

	// Linger is how long each of its fragments may wait for others. Those that leave together share one
	// message to each store, so a caller that has many queries and no hurry saves most of their cost.
	// A rule's strong instant query that lingers is also fused with others like it, and then has no annotations to rely on.
	Linger time.Duration
}

func (o Options) admission(ctx context.Context) *admit.Request {
	deadline, _ := ctx.Deadline()
	return &admit.Request{Tenants: o.Tenants, Client: o.Client, Rule: o.Rule, Arrived: time.Now(), Deadline: deadline}
}

// class is that of the memory for a part of a read, which another node has asked for.
func (o Options) class() budget.Class {
	if o.Rule {
		return budget.Vital
	}
	return budget.Bulk
}

// MaxSteps is the most steps that a range query may have after its first, as in Prometheus.
const MaxSteps = 11000

// A Request is an instant or a range query.
type Request struct {
	Text             string
	Start, End, Step int64         // ms; Step 0 is an instant query at Start
	Finer            plan.Finer    // what those three had beyond that
	Lookback         time.Duration // 0: the node's
	Options
}

// A Result is a query's answer, the seal that holds for it, and its cost.
type Result struct {
	root.Result   // may be shared with the cache: read only
	SealedThrough int64
	Stats         Stats
}

// Stats is what a read has cost.
type Stats = dispatch.Stats

// Plan parses and plans a request, and runs nothing.
func (n *Node) Plan(r Request) (*plan.Plan, error) {
	options := n.config.Plan
	options.Lookback, options.Finer = cmp.Or(r.Lookback, options.Lookback), r.Finer
	options.Tenants = r.Tenants
	if n.Watcher != nil { // Stores remember labels that no flag names any more.
		options.ReplicaLabels = slices.Concat(options.ReplicaLabels, n.View().ReplicaLabels)
	}
	return plan.New(r.Text, r.Start, r.End, r.Step, options)
}

// planForPeer is Plan for another node's request, whose text nothing has reserved for yet.
func (n *Node) planForPeer(r Request, account *budget.Account) (*plan.Plan, error) {
	if err := reserveText(r, account); err != nil {
		return nil, err
	}
	return n.Plan(r)
}

func reserveText(r Request, account *budget.Account) error {
	return account.Reserve(plan.TextBytes(len(r.Text), plan.Depth(r.Text)))
}

// Estimate estimates a plan from the stores' indexes.
func (n *Node) Estimate(ctx context.Context, p *plan.Plan, o Options, account *budget.Account) (root.Estimate, error) {
	mint, maxt := p.Window()
	read, err := n.Begin(ctx, mint, maxt, Options{Tenants: p.Tenants, Client: o.Client, Payer: o.Payer}, account)
	if err != nil {
		return root.Estimate{}, err
	}
	return root.EstimatePlan(ctx, p, read, account)
}

// Query answers a request. The result's memory stays reserved in account.
func (n *Node) Query(ctx context.Context, r Request, account *budget.Account) (_ *Result, err error) {
	defer upstream.Recover(&err) // A rule has nothing above it that would.
	p, err := n.Plan(r)
	if err != nil {
		return nil, err
	}
	if !r.Renewal {
		n.Readership.Note(time.Now(), r.Tenants, p.AllSelectors())
	}
	result, err := n.evaluate(ctx, r, p, account)
	if failure.KindOf(err) == failure.Declined {
		return n.evaluateAlone(ctx, r, p, account, err)
	}
	return result, err
}

// evaluateOnce evaluates a plan at one pin.
func (n *Node) evaluateOnce(ctx context.Context, r Request, p *plan.Plan, how pinning, account *budget.Account) (*Result, error) {
	q, err := n.prepare(ctx, r, p, how, account)
	if err != nil {
		return nil, err
	}
	if q.read.Request.Asks != nil && !r.Rule {
		var stop func()
		ctx, stop = n.withPatience(ctx)
		defer stop()
	}
	from := q.sources()
	from.IgnoresWarnings, from.Reader.Refreshing = r.Rule, r.Renewal
	if !r.Strong { // Another node would not go by its read indexes.
		from.Owner = q.askOwner
	}
	if r.Linger > 0 && r.Rule && r.Strong {
		from.Fuser = n.fuser
	}
	result, err := root.Query(ctx, q.plan, from, account)
	q.read.Request.Gone.Store(err != nil)
	if cause := context.Cause(ctx); err != nil && failure.KindOf(cause) == failure.Shed {
		err = cause
	}
	if kind := failure.KindOf(err); kind == failure.Shed || kind == failure.Busy || kind == failure.Timeout {
		err = cmp.Or(q.lostShards(), err)
	}
	if err != nil {
		return nil, err
	}
	stats := q.read.Stats()
	q.noteAsk(p.Grid, result.CachedSteps+stats.JoinedSteps)
	stats.CachedSteps, stats.Engine = result.CachedSteps, p.LeftToEngine()
	if !p.Instant && !r.Renewal {
		n.took.WithLabelValues(sourceOf(stats)).Observe(time.Since(how.arrived).Seconds())
	}
	answer := &Result{Result: *result, SealedThrough: q.read.SealedThrough(), Stats: stats}
	if view := q.read.View; view.Uneven != nil {
		mint, _ := p.Window()
		answer.Warnings = slices.Concat(answer.Warnings, view.Warnings(mint))
	}
	return answer, nil
}

// A prepared query has its plan, and knows what a replica must have to answer it.
type prepared struct {
	node    *Node
	request Request
	plan    *plan.Plan
	read    *dispatch.Read
}

func (n *Node) prepare(ctx context.Context, r Request, p *plan.Plan, how pinning, account *budget.Account) (*prepared, error) {
	if r.Lookback = p.Lookback; p.Instant {
		r.End = r.Start
	}
	mint, maxt := p.Window()
	read, err := n.begin(ctx, p, mint, maxt, r.End, r.Options, how, account)
	if err != nil {
		return nil, err
	}
	if p, err = p.WithReplicaLabels(read.View.ReplicaLabels); err != nil { // It may have been planned before the stores' first reports.
		return nil, err
	}
	read.Steps = p.Grid.Len
	if r.Rule && r.Strong && p.HasSubquery() { // No other rule reads a step twice.
		n.allowCache(ctx, read)
	}
	if read.Cached && p.Grid.Aligned() {
		read.Request.Asks = n.countAsk(r)
	}
	return &prepared{node: n, request: r, plan: p, read: read}, nil
}

// lostShards returns the error for the shards that have been lost since q began, if any.
func (q *prepared) lostShards() error {
	const nextReport = 500 * time.Millisecond // which is waited for only if some shard is in doubt
	ctx, cancel := context.WithTimeout(context.Background(), nextReport)
	defer cancel()
	mint, maxt := q.plan.Window()
	if _, _, err := q.node.Cover(ctx, mint, maxt, q.request.End); failure.KindOf(err) == failure.Unavailable {
		return err
	}
	return nil
}

func (q *prepared) sources() root.Sources {
	from := q.node.Sources(q.read)
	from.Pin, from.Reader.Demand = q.read.Pin, q.read.Demand
	from.Helpers, from.Reader.Query, from.Reader.Range = q.helpers, q.request.Text, q.request.End-q.request.Start
	return from
}
