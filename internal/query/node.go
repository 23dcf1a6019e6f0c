package query

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/upgrade"
	"github.com/fanoutdb/fanout/internal/promql/plan"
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

// PersistCache fills the cache from dir, and then keeps a copy of it there until ctx ends.
// Another build takes from that copy the entries that it would compute alike.
func (n *Node) PersistCache(ctx context.Context, dir, build string, log *slog.Logger) {
	n.cache.Persist(ctx, dir, cache.Origin{Cluster: n.config.Topology.Cluster, Build: build}, n.View, log)
}

// PurgeCache is cache.Cache.Purge.
func (n *Node) PurgeCache(deletedAt int64) bool { return n.cache.Purge(deletedAt) }
