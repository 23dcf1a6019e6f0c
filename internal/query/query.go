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
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/upgrade"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/query/admit"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/readership"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/query/running"
)

// Config is what New needs.
type Config struct {
	Name       string
	MemoryPath string // see feed.Watch
	Topology   *topology.Topology
	Peers      *transport.Peers
	Server     *transport.Server
	Pool       *budget.Pool
	CacheBytes int64 // beside the pool
	Plan       plan.Options
	Timeout    time.Duration // the longest that a computation may run; 0 for no limit
	Now        func() time.Time
	Registerer prometheus.Registerer
	// HasTenants has the node refuse any read that does not say whose series it is for.
	HasTenants bool
	// Budgets, unless it is nil, returns those of some tenants' queries, given the pool's.
	Budgets func(tenant.Scope, budget.Limits) budget.Limits
	// ShortOfCores, unless it is nil, reports whether this node's work is waiting for cores just now.
	ShortOfCores func() bool
	// Disk, unless it is nil, returns an error while the disk that large replies need hangs.
	Disk func() error
}

// leastSharers is how many recent fragments must have wanted the same rows before those are shared.
const leastSharers = 6

// leastSkipping is the fewest shards among which fragments skip some. With fewer, that saves hardly a call.
const leastSkipping = 12

// standingBytes holds about 15,000 standing panels, which is more than a node can renew.
const standingBytes = 16 << 20

// A Node answers queries.
type Node struct {
	*feed.Watcher
	// Running has the queries that the node works on. Whoever takes a client's request adds it.
	Running running.List
	// Readership has the metrics that its queries have read.
	Readership *readership.Log

	config     Config
	dispatcher *dispatch.Dispatcher
	queue      *admit.Queue
	asks       *lru.Cache[question, *atomic.Int64]
	cache      *cache.Cache
	fuser      *root.Fuser
	sharer     *root.Sharer
	skipper    *root.Skipper
	standing   *standing
	spent      tally
	detour     atomic.Pointer[prepared] // see waitsForOwner
	repinned   prometheus.Counter
	took       *prometheus.HistogramVec
	topology   atomic.Pointer[topology.Topology]
	queryNodes atomic.Pointer[[]topology.Node] // of that topology

	errands         sync.Map // by their ids
	chargeUnclaimed atomic.Pointer[func(running.Description, running.Cost)]

	promptRounds, lingeringRounds indexRounds

	overloadedAt atomic.Pointer[time.Time] // when this node was last found short of cores, or an owner overloaded

	readiness     atomic.Pointer[error]
	readFailed    chan struct{}
	missesShard   atomic.Bool
	doubted       atomic.Bool // see doubt
	warnOfVersion sync.Once
	stopChecks    context.CancelFunc
}

// New starts to follow the stores.
func New(config Config) *Node {
	stageMemory := int64(math.MaxInt64)
	if config.Pool != nil {
		stageMemory = config.Pool.Size() / 2
	}
	// Summaries, the shards that selectors match, and the readership each have this much of the cache's memory. Summaries borrow the rest from the pool.
	tableBytes := min(config.CacheBytes/64, 16<<20)
	n := &Node{
		asks:    lru.New[question, *atomic.Int64](questionsKept),
		Watcher: feed.Watch(config.Name, config.MemoryPath, config.Topology, config.Peers, config.Now),
		config:  config,
		fuser:   root.NewFuser(config.Pool, config.Registerer),
		skipper: root.NewSkipper(leastSkipping),
		cache:   cache.New(config.CacheBytes-3*tableBytes, cmp.Or(config.Timeout, math.MaxInt64), config.Registerer),
	}
	n.Readership = readership.New(time.Now(), tableBytes)
	n.ChargeSummaries(config.Pool, tableBytes)
	n.sharer = root.NewSharer(leastSharers, n.cache.Largest()/2, config.Registerer)
	n.standing = newStanding(min(config.CacheBytes/32, standingBytes), config.Registerer)
	n.repinned = promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "fanout_query_restarts_total",
		Help: "Queries that began again because no replica in reach could serve the state of a shard that they had pinned.",
	})
	n.took = promauto.With(config.Registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "fanout_range_evaluation_seconds",
		Help:    "The time to evaluate a client's range query, by where its steps came from: the cache, their owner, or the stores.",
		Buckets: []float64{0.005, 0.025, 0.05, 0.1, 0.25, 1, 5},
	}, []string{"source"})
	n.queue = admit.New(stageMemory, n.cache.Crowd, config.Registerer)
	n.dispatcher = dispatch.New(dispatch.Config{
		Scatterer: scatter.New(config.Peers, config.Registerer), Queue: n.queue, View: n.View, Summaries: n.Summaries, AwaitLayout: n.AwaitLayout, FinderBytes: tableBytes,
	})
	n.queue.PutOff, n.queue.ShortOfCores = n.putOff, config.ShortOfCores
	n.keepTopology(config.Topology)
	config.Server.Handle(feed.MemoryMethod, n.ServeMemory)
	config.Server.InTurn(feed.MemoryMethod)
	config.Server.Handle(feed.RelayMethod, n.ServeRelay)
	config.Server.Handle(feed.ForwardMethod, n.ServeForward)
	config.Server.InTurn(feed.ForwardMethod)
	config.Server.HandleNamed(methodTask, n.serveTask)
	config.Server.HandleNamed(methodFill, n.serveFill)
	config.Server.Handle(methodFollow, n.serveFollow)
	config.Server.Handle(methodOverloaded, n.serveOverloaded)
	config.Server.Handle(transport.MethodEcho, n.serveEcho)
	upgrade.Serve(config.Server, config.Peers.Version(), config.Peers.Version().Get)
	n.startChecks()
	return n
}

// Options are a client's wishes for one read.
type Options struct {
	Tenants tenant.Scope // whose series it reads

	NoStore bool // neither read nor fill any cache
	Strong  bool // see every write acknowledged before the read began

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

// A question is a range query, whose range may slide by about its own length.
type question struct {
	tenants   tenant.Scope
	text      uint64
	step, era int64
}

func questionOf(r Request) question {
	return question{r.Tenants, xxhash.Sum64String(r.Text), r.Step, r.End / max(r.End-r.Start, r.Step)}
}

// questionsKept bounds the questions whose askers are counted. Each takes about 150 bytes.
const questionsKept = 20_000

// countAsk counts one more request for an aligned range, and returns the counter.
func (n *Node) countAsk(r Request) *atomic.Int64 {
	key := questionOf(r)
	asks, ok := n.asks.Get(key)
	if !ok {
		asks = new(atomic.Int64)
		n.asks.Put(key, asks, 1)
	}
	asks.Add(1)
	return asks
}

// AwaitCore waits until this node has a core to spare for a client's reply. The caller must call done.
func (n *Node) AwaitCore(ctx context.Context, o Options) (done func(), _ error) {
	return n.queue.AwaitCore(ctx, o.Tenants, o.Client)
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
	result, err := root.Query(ctx, p, from, account)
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

// withPatience ends a request that has waited too long in an overload, however many computations on however many
// nodes it has waited for. It is for those whose computations go on without them.
func (n *Node) withPatience(ctx context.Context) (_ context.Context, stop func()) {
	began := time.Now()
	return CancelWhen(ctx, time.Second, func() error {
		if waited := time.Since(began); waited >= admit.GiveUpAfter && n.queue.PressedWithin(admit.OverloadMemory) {
			return failure.New(failure.Shed, "the cluster is too busy to answer this query within %s, but its computation goes on: try again", waited.Round(time.Second))
		}
		return nil
	})
}

// CancelWhen returns a context that ends with the first error of cause, which it calls every so often.
func CancelWhen(ctx context.Context, every time.Duration, cause func() error) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var check func()
	check = func() {
		if err := cause(); err != nil {
			cancel(err)
		} else if ctx.Err() == nil {
			time.AfterFunc(every, check)
		}
	}
	timer := time.AfterFunc(every, check)
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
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
	read.Steps = p.Grid.Len
	if r.Rule && r.Strong && p.HasSubquery() { // No other rule reads a step twice.
		n.allowCache(ctx, read)
	}
	if read.Cached && p.Grid.Aligned() {
		read.Request.Asks = n.countAsk(r)
	}
	return &prepared{node: n, request: r, plan: p, read: read}, nil
}

// Refusal returns what to tell the client of a read that was refused as too busy, with err. That is the loss of a shard,
// if there was one when the read arrived. So it may wait for the stores' next reports, but only while a refusal is timely.
func (n *Node) Refusal(ctx context.Context, arrived time.Time, err error) error {
	const timely = 1800 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timely-monotonic.Since(arrived))
	defer cancel()
	return cmp.Or(n.LostSince(ctx, arrived), err)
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

// Sources returns the stores as a read sees them, and the cache if it may use that.
func (n *Node) Sources(read *dispatch.Read) root.Sources {
	if !read.Cached {
		return root.Sources{Stores: read}
	}
	awaitCore := func(ctx context.Context) (func(), error) {
		return n.queue.AwaitCoreForRows(ctx, read.Tenants, read.Request.Client)
	}
	return root.Sources{Stores: read, Cache: n.cache, AwaitCore: awaitCore, Sharer: n.sharer, Skipper: n.skipper, Reader: cache.Reader{
		Tenants: read.Tenants, Rule: read.Request.Rule, Arrived: monotonic.Now(), View: read.View, Demand: read.Demand, Account: read.Account,
		Pin: *read.Pin, Newest: n.View, Watermark: read.Mark.Watermark, Follow: read.Request.Follow, Pressed: n.pressed(),
		Payer: read.Payer, Trace: read,
	}}
}

// PersistCache fills the cache from dir, and then keeps a copy of it there until ctx ends.
// Another build takes from that copy the entries that it would compute alike.
func (n *Node) PersistCache(ctx context.Context, dir, build string, log *slog.Logger) {
	n.cache.Persist(ctx, dir, cache.Origin{Cluster: n.config.Topology.Cluster, Build: build}, n.View, log)
}

// PurgeCache is cache.Cache.Purge.
func (n *Node) PurgeCache(deletedAt int64) bool { return n.cache.Purge(deletedAt) }

// Begin starts a read of the samples in [mint, maxt] that is not a query: a
// look-up of series or labels, or a remote read.
func (n *Node) Begin(ctx context.Context, mint, maxt int64, o Options, account *budget.Account) (*dispatch.Read, error) {
	read, err := n.begin(ctx, nil, mint, maxt, maxt, o, pinning{}, account)
	if err == nil {
		read.Unrelated = true
	}
	return read, err
}

// begin takes the plan of a query, or nil.
func (n *Node) begin(ctx context.Context, p *plan.Plan, mint, maxt, end int64, o Options, how pinning, account *budget.Account) (*dispatch.Read, error) {
	if n.config.HasTenants && o.Tenants.IsZero() {
		return nil, failure.New(failure.Internal, "a read does not say whose series it is for")
	}
	var mark feed.Mark
	switch {
	case o.Strong:
	case how.pollsFirst():
		mark = n.CatchUp(ctx)
	case how.tried == 0 && !o.Rule && !o.Renewal:
		mark = n.catchUpIfAffordable(ctx, p, o.Tenants)
	}
	view, demand, err := n.Cover(ctx, mint, maxt, end)
	if failure.KindOf(err) == failure.Unavailable {
		n.noteFailedRead()
	}
	if err != nil {
		return nil, err
	}
	demand.Retention = view.Retention.For(o.Tenants)
	if n.config.Budgets != nil && (o.Payer != nil || o.Renewal) && !o.Rule {
		account.SetLimits(n.config.Budgets(o.Tenants, n.config.Pool.Limits))
	}
	read := &dispatch.Read{Dispatcher: n.dispatcher, Tenants: o.Tenants, View: view, Demand: demand, Cached: !o.NoStore && !o.Strong, Request: o.admission(ctx), Linger: o.Linger, Account: account, Payer: o.Payer}
	read.Request.Begun.Store(how.tried > 0)
	if 0 < how.tried && how.tried < mostPins { // It keeps its place in the queues, or its new pin would grow as old there as the last.
		read.Request.Arrived = how.arrived
	}
	if o.Renewal {
		read.Linger = renewalLinger
	} else if read.Cached && !o.Rule {
		read.Spend = func(price time.Duration) { n.spent.add(price) }
	}
	switch {
	case o.Strong && (o.Rule || n.isLarge()):
		err = n.shareReadIndexes(ctx, read)
	case o.Strong:
		err = read.GetReadIndexes(ctx, n.Follows)
	case how.lowest:
		read.Pin = view.LowestPin(demand)
	default:
		read.Pin = view.Pin(demand)
	}
	if err != nil {
		return nil, err
	}
	if read.Pin.Watermark >= mark.Watermark {
		read.Mark = mark
	}
	n.Hold(read.Pin, account.Closed)
	return read, nil
}
