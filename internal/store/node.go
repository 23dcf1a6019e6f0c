// Package store is the node that holds replicas of shards, and answers the
// calls that write and read them.
//
// A data folder belongs to one store of one cluster for life, and an empty one
// never founds a shard.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/upgrade"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/replica/markfile"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
	"github.com/fanoutdb/fanout/internal/store/bucket"
	"github.com/fanoutdb/fanout/internal/store/scan"
	"github.com/fanoutdb/fanout/internal/store/sched"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// handOverTimeout is how long Close waits for other replicas to take the lead.
const handOverTimeout = 2 * time.Second

// Config is what Open needs.
type Config struct {
	Dir, Name string
	Topology  *topology.Topology
	Server    *transport.Server // the caller serves it after Open, and closes it after Close
	Peers     *transport.Peers
	Pool      *budget.Pool
	HeadBytes int64 // for the newest samples of all its shards, which borrow from Pool beyond that
	// CatchUpRate is the most bytes a second that the store fetches from peers; 0 for no limit.
	CatchUpRate int64
	// MarksDir is a directory in shared memory, or "" to keep no marks; see package markfile.
	MarksDir string
	// Bucket, unless its Place is nil, is where cold days are kept.
	Bucket bucket.Options
	// Flags are the settings that the store was started with. They count only in a new cluster.
	Flags      settings.Values
	Now        func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Node is a running store.
type Node struct {
	config  Config
	id      identity // as at the start; see identity
	metrics *shard.Metrics
	heads   *budget.Share // the memory of the newest samples
	raft    *replica.Node
	marks   *markfile.File // nil if it keeps none
	feed    *feed.Publisher
	queue   *sched.Queue[*scan.Scan]
	started chan struct{} // closed once Open has set raft, or failed to

	topology   atomic.Pointer[topology.Topology]
	diskLook   atomic.Pointer[diskLook]
	settings   settingsKeeper
	splitter   splitter
	catchers   catchers
	placer     placer
	bucket     *bucket.Worker // nil without one
	cache      *mapped.Cache  // likewise
	purges     chan struct{}  // see samples.Options
	selections *scan.Selections
	retentions *retention.Resolver
	extras     *budget.Share
	ha         *budget.Share // the memory for the state of HA groups
}

// Open starts a store. It refuses the folder of another store or cluster.
func Open(config Config) (*Node, error) {
	id, err := identify(config.Topology, config.Name)
	if err != nil {
		return nil, err
	}
	if err := id.claim(config.Dir, config.Now(), config.Logger); err != nil {
		return nil, err
	}
	if err := id.resumeVersion(config); err != nil {
		return nil, err
	}
	if err := endRestore(config.Dir); err != nil {
		return nil, err
	}
	n := &Node{config: config, id: id, heads: config.Pool.Share(config.HeadBytes), ha: config.Pool.Share(0), extras: config.Pool.Share(0), metrics: shard.NewMetrics(config.Registerer), started: make(chan struct{})}
	defer close(n.started)
	n.topology.Store(config.Topology)
	n.purges = make(chan struct{}, 1)
	n.settings.doubt, n.settings.deciding = make(chan struct{}, 1), make(chan struct{}, 1)
	n.catchers.ctx, n.catchers.stop = context.WithCancel(context.Background())
	n.catchers.shards = map[int]bool{}
	n.openCache()
	marks := n.openMarks()
	raft := replica.Config{
		Name:       config.Name,
		Dir:        RaftDir(config.Dir),
		Topology:   config.Topology,
		Open:       n.openMachine,
		SetAside:   n.setShardAside,
		Peers:      config.Peers,
		Server:     config.Server,
		Now:        config.Now,
		Logger:     config.Logger,
		Registerer: config.Registerer,

		Marks:       marks.Own,
		OthersMarks: marks.Others,
		SaveMarks:   n.saveMarks,
		CatchUpRate: config.CatchUpRate,
		LogBytes:    logBytes(config.HeadBytes),
		Delete:      func(id int) error { return shard.Delete(SamplesDir(config.Dir, id)) },
		SetLogAside: func(fill func(string) error) (string, error) {
			return setAside(config.Dir, "log", config.Now(), func(folder string) error { return cmp.Or(n.identity().save(folder), fill(RaftDir(folder))) })
		},
	}
	n.raft, err = replica.Start(raft)
	if unreadable := err; errors.Is(err, replica.ErrLogReplaceable) {
		n.metrics.CountCorruption()
		var path string
		if path, err = n.identity().moveAside(config.Dir, "log", config.Now(), replica.LogDir(raft.Dir)); err == nil {
			config.Logger.Error("the log is damaged, so it has been set aside; it will be fetched from peers", "err", unreadable, "keptIn", path)
			n.raft, err = replica.Start(raft)
		}
	}
	if err != nil {
		return nil, errors.Join(err, n.closeMarks())
	}
	n.claimMarks()
	n.serveWrites()
	n.serveReads()
	n.serveExemplars()
	n.serveBackups()
	n.keepSettings()
	n.config.Server.Handle(rulestore.Method, n.handleRuleGroups)
	n.config.Server.Share(rulestore.Method)
	n.startSplitter()
	n.config.Server.Handle(methodCatchUp, n.handleCatchUp)
	n.startPlacer()
	n.startBucket()
	upgrade.Serve(config.Server, config.Peers.Version(), n.storedVersion)
	upgrade.ServePairs(config.Server, n.countPairs)
	if config.Registerer != nil {
		config.Registerer.MustRegister(collector{n})
	}
	return n, nil
}

func (n *Node) openMachine(id int) (replica.Machine, error) {
	var firstRange topology.Range
	if first := n.config.Topology.FirstShards(); id < first {
		firstRange = topology.FirstRange(id, first)
	}
	machine, err := shard.Open(shard.Config{
		FirstRange: firstRange,

		Owner:    shard.Owner{Cluster: n.config.Topology.Cluster, Shard: id},
		Dir:      SamplesDir(n.config.Dir, id),
		Settings: func() settings.Settings { return n.firstSettings(id) },
		OnSettings: func(settings.Settings) {
			if id == settings.DecidingShard {
				n.settings.check()
			}
		},
		OnMustCatchUp: func() { n.catchUpIfLeading(id) },
		OnVersion:     n.config.Peers.Version().Raise,
		HeadBytes:     func() int64 { return n.headShare(id) },
		Memory:        n.heads,
		Purges:        n.purges,
		Cache:         n.cache,
		HA:            n.ha,
		Logger:        n.config.Logger.With("shard", id),
		Metrics:       n.metrics,
		OnCorrupt:     func(err error) { n.reportCorrupt(id, err) },
		SetAside:      n.moveAside,
		CountJobs:     n.placer.loads.countJobs,

		Extras:     n.extras,
		IndexCache: func() *index.Cache { return n.selections.Derived() },
		DroppedDir: n.droppedDir(),
	})
	if err != nil {
		return nil, fmt.Errorf("shard %d: %w", id, err)
	}
	return machine, nil
}

// logBytes returns the length of a log that holds as many samples as the heads can. A shorter
// one would have them flushed half empty, and a flush costs by its series, not by its samples.
func logBytes(headBytes int64) int64 { return min(max(headBytes*5/4, 64<<20), 1<<30) }

// headShare divides the heads' memory among the replicas held now: a move can double their number.
func (n *Node) headShare(id int) int64 {
	<-n.started
	even := n.config.HeadBytes / int64(max(len(n.raft.Groups()), topology.Replicas))
	if len(n.topology.Load().Splits) == 0 {
		return even
	}
	return int64(float64(even) * n.relativeWidth(id)) // or else the children of one shard would lower the limits of the next
}

func (n *Node) reportCorrupt(id int, err error) {
	if <-n.started; n.raft == nil {
		return
	}
	if group := n.raft.Group(id); group != nil {
		group.ReportCorrupt(err)
	}
}

// Close hands over the shards that the store leads, and stops it.
func (n *Node) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), handOverTimeout)
	defer cancel()
	n.splitter.close()
	n.catchers.close()
	n.placer.close()
	n.bucket.Close()
	n.settings.stop()
	n.settings.running.Wait()
	n.raft.HandOver(ctx)
	n.queue.Close()
	return errors.Join(n.raft.Close(), n.closeMarks(), n.cache.Close())
}

// SetTopology splits shards, and moves replicas to and from this store, as t wishes.
func (n *Node) SetTopology(t *topology.Topology) error {
	first := n.config.Topology
	if t.Cluster != first.Cluster {
		return fmt.Errorf("the topology is of cluster %s, but %s belongs to %s", t.Cluster, n.config.Name, first.Cluster)
	}
	if err := t.CheckShardsAfter(n.topology.Load()); err != nil {
		return err
	}
	n.topology.Store(t)
	n.raft.Place(t)
	n.splitter.wake()
	return nil
}

// Shards returns the replicas held now, by id. It takes no lock.
func (n *Node) Shards() []*shard.Replica {
	groups := n.raft.Groups()
	replicas := make([]*shard.Replica, len(groups))
	for i, group := range groups {
		replicas[i] = shard.Of(group)
	}
	return replicas
}

// Shard returns the replica of a shard, or nil if this store holds none.
func (n *Node) Shard(id int) *shard.Replica {
	if group := n.raft.Group(id); group != nil {
		return shard.Of(group)
	}
	return nil
}

// serving returns the replica of a shard if it has caught up. It returns a value, since every read asks twice for each shard.
func (n *Node) serving(id int) (shard.Replica, error) {
	r, err := n.running(id)
	if err != nil {
		return r, err
	}
	if err := r.CatchingUp(); err != nil {
		return shard.Replica{}, failure.New(failure.Unavailable, "%s is not serving shard %d: %w", n.config.Name, id, err)
	}
	return r, nil
}

// running is serving for a replica that has caught up with its log, whether or not its shard has with the others.
func (n *Node) running(id int) (shard.Replica, error) {
	group := n.raft.Group(id)
	if group == nil {
		return shard.Replica{}, failure.New(failure.Unavailable, "%s holds no replica of shard %d", n.config.Name, id)
	}
	if status := group.Status(); !status.Serving {
		return shard.Replica{}, failure.New(failure.Unavailable, "%s is not serving shard %d: %s", n.config.Name, id, status.Problem)
	}
	return *shard.Of(group), nil
}
