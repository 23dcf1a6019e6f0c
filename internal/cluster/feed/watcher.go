package feed

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed/backlogs"
	"github.com/fanoutdb/fanout/internal/cluster/summary"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

const (
	// viewLife is how long a View is handed out after newer reports came.
	viewLife = 25 * time.Millisecond
	// idleViewLife spaces the views that are built without a query, to keep the seal moving.
	idleViewLife = 100 * time.Millisecond
	// staleAfter is how far, in ms, a fit replica may trail its shard's best.
	// It allows for an idle shard's ticks and for the age of reports.
	staleAfter = 1500
)

// A Watcher is a query node's end of the feed.
type Watcher struct {
	memoryErr error // see MemoryError
	remembers bool  // it keeps a MemoryFile
	resumed   bool  // and has found one at its start

	name    string
	cluster string
	peers   *transport.Peers
	now     func() time.Time
	began   time.Time

	ctx   context.Context
	close context.CancelFunc
	polls sync.WaitGroup

	covering     atomic.Int64   // calls of Cover that are waiting
	trustsClocks atomic.Bool    // every shard's clock is trusted, so Delivered has nothing to do
	rounds       chan *round    // has line.nextRound, until that begins
	consulted    chan time.Time // has the time at which consult last asked, unless it is asking

	held heldPins
	line line

	// These change only under mu. Reads and writes load them without it, or each would queue among the reports of all stores.
	layout        atomic.Pointer[topology.Layout]
	view          atomic.Pointer[View] // nil if a report has come that the next query must not miss
	shownSettings atomic.Pointer[settings.Settings]

	mu          sync.Mutex
	zone        string
	stores      []*store      // in the topology's order
	shards      []shardRecord // by shard, also for some that the layout lacks
	listed      int           // how many shards the topology has
	generation  uint64        // how often it has had to forget their progress
	forgotAt    time.Time
	frontier    *Frontier
	queryPeers  map[string]*queryPeer // by name
	heard       int64
	quiet       int64 // see SetQuiet
	writable    int64 // follows heard, but not while a leader stalls writes
	turnedAway  int64 // see Writes
	backlog     int64 // likewise
	stalledTill time.Time
	clock       time.Time // View.clock, as of clockAt
	clockAt     time.Time
	changes     changeLog
	directory   *summary.Directory // of the last view's pin

	impatientUntil time.Time // no round waits for replicas to apply a write before then

	unstamped    time.Time // of a refusal that is not yet in turnedAway, if any
	relayedClock clockCopy // another query node's copy of the shards' clock

	settings      heardSettings
	retention     heardRetention
	settingsDoubt settingsDoubt
	receipts      receipts
	backlogs      backlogs.Tracker

	summaryMemory summaryMemory

	// See idle.go.
	usedAt         time.Time         // of the last read or write
	takesForwarded bool              // it has been offered a report since
	forwarders     []string          // the query nodes before this one
	spareable      map[string]*store // by name: those that are not alwaysPolled
}

// A store is what is known of one store. Watcher.mu guards it.
type store struct {
	node     topology.Node
	stop     context.CancelFunc
	hurry    chan chan<- *store // see pollNow
	placed   []int              // the shards that the topology gives it
	replicas []Replica
	askedAt  time.Time // when the poll began that it has yet to answer, if any
	heardAt  time.Time // when replicas came
	heldBack bool      // its latest report has had to wait for consult
	leased   time.Time
	skew     time.Duration
	wall     time.Time // this node's, at heardAt
	problem  error
	epoch    uint64 // of its last report

	tardyUntil time.Time // see pollAll

	// See idle.go.
	ownLease    time.Time // leased, as far as reads may go by it
	seenUntil   time.Time // leased, but a read does not void it
	writtenBy   time.Time // its last report was written no later
	forwardedAt time.Time
	last        report
	forwardable []byte // made of last, or nil

	pollers map[string]int64 // as in its report

	earlier map[int]Timeline // by shard; see goneOnFrom

	clock, clockAt time.Time // the last reading of a shard's clock that it gave, and when that came

	ignoredFlags, setAside []string
}

// Watch starts to poll every store, as the query node of that name. memoryPath is its MemoryFile, or "" to keep none.
func Watch(name, memoryPath string, t *topology.Topology, peers *transport.Peers, now func() time.Time) *Watcher {
	w := &Watcher{name: name, cluster: t.Cluster, peers: peers, now: now, began: monotonic.Now(), heard: math.MinInt64, writable: math.MinInt64, queryPeers: map[string]*queryPeer{}}
	w.usedAt = w.began
	w.ctx, w.close = context.WithCancel(context.Background())
	w.layout.Store(topology.FirstLayout(t.FirstShards()))
	w.makeRecords(t.FirstShards())
	w.frontier = NewFrontier(w.timelines())
	var recalled map[int]memory
	if memoryPath != "" {
		recalled, w.memoryErr = readMemories(memoryPath, t)
	}
	if w.remembers = memoryPath != "" && w.memoryErr == nil; w.remembers {
		w.resumed = len(recalled) > 0
		w.makeRecords(max(len(recalled), len(t.Shards)))
		for shard := range w.shards {
			r := &w.shards[shard]
			r.recalled = recalled[shard]
			r.rivals, r.recalled.besides = r.recalled.besides, nil
		}
		known := encodeMemories(w.memories(), t.Cluster)
		w.polls.Go(func() { w.remember(memoryPath, t.Cluster, known) })
	}
	w.polls.Go(w.logLosses)
	w.rounds, w.consulted = make(chan *round, 1), make(chan time.Time, 1)
	w.consulted <- time.Time{}
	w.SetTopology(t)
	w.polls.Go(w.runRounds)
	w.polls.Go(w.followForwarders)
	w.polls.Go(func() {
		for sleep.For(w.ctx, w.pace(idleViewLife)) {
			w.View()
			w.held.review()
		}
	})
	return w
}

// Close stops the watcher, and brings its MemoryFile up to date.
func (w *Watcher) Close() {
	if w.remembers {
		w.awaitWitnesses()
	}
	w.close()
	w.polls.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.summaryMemory.close()
	_ = w.receipts.close() // They are in memory, so an error loses none.
}

// SetTopology follows nodes that were added or removed.
func (w *Watcher) SetTopology(t *topology.Topology) {
	w.mu.Lock()
	defer w.mu.Unlock()
	self, _ := t.Node(w.name)
	w.zone = self.Zone
	w.view.Store(nil)
	gone := map[string]*store{}
	for _, s := range w.stores {
		gone[s.node.Name] = s
	}
	w.stores, w.listed = nil, len(t.Shards)
	w.makeRecords(w.listed)
	for shard := range w.shards {
		w.shards[shard].placed = nil
	}
	for _, node := range t.WithRole(topology.Store) {
		s := gone[node.Name]
		delete(gone, node.Name)
		if s == nil {
			ctx, stop := context.WithCancel(w.ctx)
			s = &store{stop: stop, hurry: make(chan chan<- *store, 1)}
			w.polls.Go(func() { w.follow(ctx, s, w.peers.Get(node.Name)) })
		}
		s.node, s.placed = node, t.ShardsOn(node.Name)
		w.stores = append(w.stores, s)
		for _, shard := range s.placed {
			w.shards[shard].placed = append(w.shards[shard].placed, s)
		}
	}
	w.placeUnlisted()
	w.spareable, w.forwarders = map[string]*store{}, nil
	for _, s := range w.stores[min(alwaysPolled, len(w.stores)):] {
		w.spareable[s.node.Name] = s
	}
	for _, node := range t.WithRole(topology.Query) {
		if node.Name == w.name {
			break
		}
		w.forwarders = append(w.forwarders, node.Name)
	}
	for _, s := range gone {
		s.stop()
	}
	for name, s := range w.queryPeers {
		if node, _ := t.Node(name); node.Role != topology.Query {
			s.stop()
			delete(w.queryPeers, name)
		}
	}
	for _, node := range t.WithRole(topology.Query) {
		if node.Name != w.name && w.queryPeers[node.Name] == nil {
			ctx, stop := context.WithCancel(w.ctx)
			s := &queryPeer{stop: stop}
			w.queryPeers[node.Name] = s
			w.polls.Go(func() { w.followQueryPeer(ctx, s, w.peers.Get(node.Name)) })
		}
	}
}

// awaits reports whether a store's first report may be on its way. Unless it has come, that lasts only as long as it takes to notice a loss.
func (w *Watcher) awaits(s *store) bool {
	return s.heardAt.IsZero() && s.problem == nil && (s.heldBack || monotonic.Since(w.began) < Lease)
}

// Ready reports whether every shard has been heard from, and there is a seal to report.
func (w *Watcher) Ready() bool { return w.View().Seal > math.MinInt64 }

// HeardByOthers returns, for each other query node that polls a store in reach, a time that its View.Heard has passed.
func (w *Watcher) HeardByOthers() map[string]int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	heard := map[string]int64{}
	for _, s := range w.stores {
		for name, through := range s.pollers {
			if name != w.name && monotonic.Now().Before(s.leased) && through > heard[name] {
				heard[name] = through
			}
		}
	}
	return heard
}

// Settings returns the newest settings that this node has heard of. Their version is 0 if there are none.
func (w *Watcher) Settings() settings.Settings {
	if s := w.shownSettings.Load(); s != nil {
		return *s
	}
	return settings.Settings{}
}

// Wall reads this node's wall clock.
func (w *Watcher) Wall() time.Time { return w.now().Round(0) }

// Clocks reads this node's wall clock and the shards' clock, which follows no jump and runs on while the
// stores are silent. When the two disagree, either may be right, so a decision should go by the one that does
// no harm if it is wrong. Until a store has told its time, both are the wall clock.
func (w *Watcher) Clocks() (earlier, later time.Time) {
	v, wall := w.View(), w.Wall()
	switch shards := v.clock.Add(monotonic.Since(v.built)); {
	case v.clock.IsZero():
		return wall, wall
	case wall.Before(shards):
		return wall, shards
	default:
		return shards, wall
	}
}
