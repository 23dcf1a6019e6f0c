package feed

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

const (
	// viewLife is how long a View is handed out after newer reports came.
	viewLife = 25 * time.Millisecond
	// idleViewLife spaces the views that are built without a query, to keep the seal moving.
	idleViewLife = 100 * time.Millisecond
	// leastGap is the time to the next poll after one that brought a backfill. Backfills tend to come
	// one after another, and each is acknowledged only after a poll. The gap doubles until it is
	// pollTime again.
	leastGap = 10 * time.Millisecond
	// retryAfter spaces the polls of a store that refuses them.
	retryAfter = 100 * time.Millisecond
	// staleAfter is how far, in ms, a fit replica may trail its shard's best.
	// It allows for an idle shard's ticks and for the age of reports.
	staleAfter = 1500
)

// A Watcher is a query node's end of the feed.
type Watcher struct {
	memoryErr error // see MemoryError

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
	rounds       chan *round    // has nextRound, until that begins
	consulted    chan time.Time // has the time at which consult last asked, unless it is asking

	held heldPins

	mu          sync.Mutex
	zone        string
	stores      []*store      // in the topology's order
	shards      []shardRecord // by shard
	generation  uint64        // how often it has had to forget their progress
	forgotAt    time.Time
	frontier    *Frontier
	queryPeers  map[string]*queryPeer // by name
	heard       int64
	writable    int64 // follows heard, but not while a leader stalls writes
	turnedAway  int64 // see Writes
	stalledTill time.Time
	clock       time.Time // View.clock, as of clockAt
	clockAt     time.Time
	changes     changeLog
	view        *View  // nil if a report has come that the next query must not miss
	nextRound   *round // nil if nobody waits for one

	impatientUntil time.Time // no round waits for replicas to apply a write before then

	unstamped    time.Time // of a refusal that is not yet in turnedAway, if any
	relayedClock clockCopy // another query node's copy of the shards' clock

	settings heardSettings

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
	ownLease    time.Time // leased, unless replicas came in a forwarded report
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
	w.shards = newShardRecords(len(t.Shards))
	w.frontier = NewFrontier(w.timelines())
	var recalled map[int]memory
	if memoryPath != "" {
		recalled, w.memoryErr = readMemories(memoryPath, t)
	}
	if memoryPath != "" && w.memoryErr == nil {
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
		for sleep(w.ctx, w.pace(idleViewLife)) {
			w.View()
			w.held.review()
		}
	})
	return w
}

func (w *Watcher) Close() {
	w.close()
	w.polls.Wait()
}

// SetTopology follows nodes that were added or removed.
func (w *Watcher) SetTopology(t *topology.Topology) {
	w.mu.Lock()
	defer w.mu.Unlock()
	self, _ := t.Node(w.name)
	w.zone, w.view = self.Zone, nil
	gone := map[string]*store{}
	for _, s := range w.stores {
		gone[s.node.Name] = s
	}
	w.stores = nil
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

func (w *Watcher) follow(ctx context.Context, s *store, peer *transport.Peer) {
	var epoch uint64
	var polled chan<- *store
	for gap := pollTime; ctx.Err() == nil; {
		sent := monotonic.Now()
		r, err := w.poll(ctx, s, peer, epoch)
		if err != nil { // that may have been an old link, which failed while this node was held up
			sent = monotonic.Now()
			r, err = w.poll(ctx, s, peer, epoch)
		}
		peer.SetStuck(slices.ContainsFunc(r.replicas, func(r Replica) bool { return r.Stuck }))
		if w.holdsBack(s, r) {
			w.consult(ctx)
		}
		w.take(s, r, sent, err)
		if polled != nil {
			polled <- s
		}
		switch polled = nil; {
		case err != nil:
			sleep(ctx, retryAfter)
		case r.epoch != epoch: // the next poll acknowledges it
			epoch, gap = r.epoch, leastGap
		case gap < pollTime:
			polled, _ = s.rest(ctx, gap)
			gap *= 2
		default:
			polled = w.awaitBeat(ctx, s, peer, sent)
		}
	}
}

// awaitBeat is rest until the first beat after some time at which the store must be polled.
func (w *Watcher) awaitBeat(ctx context.Context, s *store, peer *transport.Peer, after time.Time) chan<- *store {
	for {
		if polled, hurried := s.rest(ctx, untilNext(pollTime, after)); hurried || ctx.Err() != nil || !w.spares(s) {
			return polled
		}
		after = monotonic.Now()
		if untilNext(pingTime, after) > pingTime-pollTime {
			peer.Probe()
		}
	}
}

// poll asks again by the link of writes if a store that is heard keeps it waiting. Behind the replies to reads, polls
// would be so rare that leaders gave way as unreached, and each new one's receipts waited for a report (Follows).
func (w *Watcher) poll(ctx context.Context, s *store, peer *transport.Peer, epoch uint64) (report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request, overtaken := w.nextPoll(s, epoch).encode(), make(chan []byte, 1)
	hedge := time.AfterFunc(pollTime, func() {
		if peer.Health() >= transport.Silent {
			return
		}
		if reply, err := w.peers.Apart(peer.Name()).Poll(ctx, Method, request); err == nil {
			overtaken <- reply
			cancel()
		}
	})
	defer hedge.Stop()
	reply, err := peer.Poll(ctx, Method, request)
	if err != nil {
		select {
		case reply = <-overtaken:
			peer.Shun() // reads would wait as the poll did
		default:
			return report{}, err
		}
	}
	return decodeReport(reply)
}

func (w *Watcher) nextPoll(s *store, epoch uint64) poll {
	w.mu.Lock()
	defer w.mu.Unlock()
	s.askedAt = monotonic.Now()
	w.stampRefusal()
	p := poll{
		epoch: epoch, Writes: Writes{w.writable, w.turnedAway, map[int]int64{}},
		clocks: Clocks{w.now().UnixMilli(), w.shardsClock()}, settings: w.settings.Settings, since: map[int]int64{}, pinAge: w.held.age(),
	}
	ask := func(shard int) {
		record := &w.shards[shard]
		p.since[shard] = record.best.SafeTime
		if record.clock.trusted {
			p.TrustedClocks[shard] = record.clock.read(s.askedAt)
		}
	}
	for _, shard := range s.placed {
		ask(shard)
	}
	for _, r := range s.replicas {
		ask(r.Shard)
	}
	return p
}

func (w *Watcher) take(s *store, r report, sent time.Time, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s.askedAt = time.Time{}
	if s.problem = err; err != nil {
		s.endLease()
		return
	}
	s.writtenBy, s.ownLease = monotonic.Now(), sent.Add(Lease)
	w.takeReport(s, r, sent)
}

func (s *store) endLease() { s.leased, s.ownLease, s.seenUntil = time.Time{}, time.Time{}, time.Time{} }

// takeReport is for a caller that holds mu.
func (w *Watcher) takeReport(s *store, r report, sent time.Time) {
	if r.epoch != s.epoch { // The next poll acknowledges a backfill, so no later pin may go by the last report.
		s.epoch, w.view = r.epoch, nil
	}
	wall := w.now()
	s.heardAt, s.leased, s.skew = monotonic.Now(), sent.Add(Lease), wall.Sub(time.UnixMilli(r.clock))
	s.wall = wall.Round(0)
	s.ignoredFlags, s.setAside = r.ignoredFlags, r.setAside
	s.pollers, w.turnedAway = r.pollers, max(w.turnedAway, r.turnedAway)
	s.replicas = slices.DeleteFunc(r.replicas, func(r Replica) bool { return r.Shard >= len(w.shards) })
	r.replicas = s.replicas
	s.last, s.forwardable, s.seenUntil = r, nil, s.leased
	for i, replica := range s.replicas {
		s.replicas[i] = w.vet(s, replica)
	}
	if w.trace(s, sent, s.heardAt); !sent.After(w.forgotAt) { // the poll asked only for the latest changes
		w.void(s)
		return
	}
	resum := false // Going through all shards for each report would cost the square of their number.
	for _, replica := range s.replicas {
		if !replica.Serving {
			continue
		}
		clock := time.UnixMilli(replica.SafeTime + replica.Lag)
		if s.heardAt.Before(s.leased) { // A report that was held up would make the clock seem slow.
			s.clock, s.clockAt = clock, s.heardAt
			w.shards[replica.Shard].clock.hear(&replica, s.heardAt)
		}
		// Where a store's two clocks disagree, either may be right.
		if skew := wall.Sub(clock); skew.Abs() < s.skew.Abs() {
			s.skew = skew
		}
		if replica.Shard == settings.DecidingShard && replica.SettingsVersion == r.settings.Version {
			w.settings.take(r.settings, replica.History)
		}
		if replica.Stalls {
			w.stalledTill = s.heardAt.Add(Lease)
		}
		w.addChanges(replica.Changes)
		best := &w.shards[replica.Shard].best
		resum = resum || best.SafeTime == w.heard && replica.SafeTime > w.heard || w.shards[replica.Shard].clock.trusted != w.trustsClocks.Load()
		if replica.SafeTime >= best.SafeTime {
			best.HiddenBefore = replica.HiddenBefore
		}
		best.SafeTime, best.Seal = max(best.SafeTime, replica.SafeTime), max(best.Seal, replica.Seal)
		best.Written, best.Settled = max(best.Written, replica.Written), max(best.Settled, replica.Settled)
	}
	if resum {
		w.sumUpShards()
	}
	if s.heardAt.After(w.stalledTill) {
		w.writable = w.heard
	}
}

func (w *Watcher) addChanges(changes []Change) {
	for _, c := range changes {
		w.changes.add(c)
		if c.Backfill {
			w.view = nil // The next poll acknowledges it, so no query may miss it.
		}
	}
	w.changes.trim()
}

func (w *Watcher) sumUpShards() {
	w.heard = math.MaxInt64
	trusted := true
	for shard := range w.shards {
		w.heard = min(w.heard, w.shards[shard].best.SafeTime)
		trusted = trusted && w.shards[shard].clock.trusted
	}
	w.trustsClocks.Store(trusted)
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
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.settings.Settings
}

// Holders names the stores that were last heard to have a shard, or should have it.
func (w *Watcher) Holders(shard int) []string {
	var names []string
	for _, h := range w.View().Shards[shard] {
		if !h.outvoted {
			names = append(names, h.Store)
		}
	}
	return names
}

// Outvoted names a store that was last heard to have another history of a shard, or returns "".
func (w *Watcher) Outvoted(shard int) string {
	for _, h := range w.View().Shards[shard] {
		if h.outvoted {
			return h.Store
		}
	}
	return ""
}

// Doubts reports whether a store has another history of a shard, or it is too early to tell.
func (w *Watcher) Doubts(shard int, store string) bool {
	return slices.ContainsFunc(w.View().Shards[shard], func(h Holder) bool { return h.doubted && h.Store == store })
}

// Contradicted reports whether two of a shard's stores were last heard to agree on another history than this,
// or none of them to have it.
func (w *Watcher) Contradicted(shard int, history uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.outvoted(shard, history) || w.shards[shard].history != 0 && w.unvouched(shard, history)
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

// View returns what is known now, give or take viewLife. A read needs Cover or OwnView.
func (w *Watcher) View() *View {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.currentView()
}

func (w *Watcher) currentView() *View {
	if now := monotonic.Now(); w.view == nil || now.Sub(w.view.built) > viewLife || jumped(w.view.wall, w.Wall(), now.Sub(w.view.built)) {
		w.view = w.build(now)
	}
	return w.view
}

// jumped reports whether the wall clock was set between two readings that were so far apart.
func jumped(from, to time.Time, apart time.Duration) bool {
	return to.Sub(from.Add(apart)).Abs() > maxSkew
}

func (w *Watcher) build(now time.Time) *View {
	v := &View{Heard: w.heard, Changes: w.changes.list(), Shards: make([][]Holder, len(w.shards)), built: now, wall: w.Wall()}
	histories := ofEachShard(w.shards, func(r *shardRecord) uint64 { return r.history })
	v.Timelines, v.Histories, v.Generation = w.timelines(), digestOf(histories), w.generation
	v.historyOf, v.Frontier = histories, w.frontier
	v.Roots = ofEachShard(w.shards, func(r *shardRecord) uint64 { return r.root })
	v.Seal, v.SealedThrough, v.Present, v.HiddenBefore = math.MaxInt64, math.MaxInt64, math.MaxInt64, math.MinInt64
	room := make([]Holder, len(w.shards)*topology.Replicas)
	for shard := range w.shards {
		v.Shards[shard], room = room[:0:topology.Replicas], room[topology.Replicas:]
	}
	var skews []time.Duration
	clocks := make([]int64, 0, len(w.stores))
	for _, s := range w.stores {
		if !s.clock.IsZero() {
			clocks = append(clocks, s.clock.Add(now.Sub(s.clockAt)).UnixMilli())
		}
		alive := now.Before(s.leased)
		if alive && slices.ContainsFunc(s.replicas, func(r Replica) bool { return r.Serving }) {
			if jumped(s.wall, v.wall, now.Sub(s.heardAt)) {
				v.skewUnknown = true
			} else {
				skews = append(skews, s.skew)
			}
		}
		rank := w.rank(s.node)
		add := func(r *Replica) {
			h := Holder{Store: s.node.Name, Progress: r.Progress, leads: r.Leader, rank: rank, leased: s.leased, problem: s.problem, replicaProblem: r.Problem, outvoted: r.outvoted}
			h.Foreign = r.outvoted || r.strays
			h.doubted = h.Foreign || r.unproven || w.awaits(s)
			h.Fit = alive && h.Serving && h.SafeTime+staleAfter >= w.shards[r.Shard].best.SafeTime
			v.Shards[r.Shard] = append(v.Shards[r.Shard], h)
		}
		for _, r := range s.replicas {
			add(&r)
			v.Uptime = v.Uptime.join(r.Uptime)
		}
		for _, shard := range s.placed {
			if !slices.ContainsFunc(s.replicas, func(r Replica) bool { return r.Shard == shard }) {
				add(&Replica{Shard: shard})
			}
		}
	}
	for shard, holders := range v.Shards {
		slices.SortStableFunc(holders, func(a, b Holder) int {
			return cmp.Or(cmp.Compare(b.merit(), a.merit()), cmp.Compare(a.rank, b.rank))
		})
		w.shards[shard].seal = max(w.shards[shard].seal, commonSeal(holders, now))
		if sealIsOld(holders, now) {
			v.oldSeals = append(v.oldSeals, shard)
		}
		v.Seal = min(v.Seal, w.shards[shard].seal)
		v.SealedThrough = min(v.SealedThrough, v.Seal, w.shards[shard].best.Settled)
		v.Present = min(v.Present, presentOf(holders, w.shards[shard].best))
		v.Latest = max(v.Latest, w.shards[shard].best.SafeTime)
		v.HiddenBefore = max(v.HiddenBefore, w.shards[shard].best.HiddenBefore)
	}
	w.pinView(v, now)
	if slices.Sort(skews); len(skews) > 0 {
		v.compared = true
		if v.skew = skews[len(skews)/2]; skews[(len(skews)-1)/2].Abs() > v.skew.Abs() { // half of the stores are not enough to vouch
			v.skew = skews[(len(skews)-1)/2]
		}
	}
	if slices.Sort(clocks); len(clocks) > 0 {
		v.clock = time.UnixMilli(clocks[len(clocks)/2])
		w.clock, w.clockAt = v.clock, now
	}
	return v
}

// rank orders stores that are equally good to ask. The order is fixed, so that small fragments go to
// the same stores and share messages. This node's zone comes first, which saves traffic between zones.
// When that zone is down, the other two take half of its work each.
func (w *Watcher) rank(store topology.Node) uint64 {
	if store.Zone == w.zone {
		return 0
	}
	return xxhash.Sum64String(store.Name)
}

// presentOf returns the latest reading of a shard's clock.
func presentOf(holders []Holder, best Progress) int64 {
	present := best.SafeTime
	for _, h := range holders {
		if h.Serving {
			present = max(present, h.SafeTime+h.Lag)
		}
	}
	return present
}

func (h Holder) merit() int64 {
	switch {
	case h.Fit:
		return math.MaxInt64
	case h.Serving:
		return h.SafeTime
	}
	return math.MinInt64
}

// A StoreStatus is a store as this query node sees it.
type StoreStatus struct {
	Name, Zone string
	Reachable  bool
	Age        time.Duration // of what it has said of its shards
	Shards     []Replica
	// IgnoredFlags describes those of its flags that disagree with the cluster's settings.
	IgnoredFlags []string
	SetAside     []string // see Publisher
}

// Gaps returns the replicas that report a gap. A store that cannot be reached has none, since
// the clocks may have been set right after its last report.
func (s StoreStatus) Gaps() []Replica {
	return slices.DeleteFunc(slices.Clone(s.Shards), func(r Replica) bool { return !s.Reachable || r.Gap == 0 })
}

// Stores describes every store, in the topology's order.
func (w *Watcher) Stores() []StoreStatus {
	w.mu.Lock()
	defer w.mu.Unlock()
	all := make([]StoreStatus, len(w.stores))
	for i, s := range w.stores {
		// A query finds a link broken before the next poll does.
		reachable := monotonic.Now().Before(s.seenUntil) && w.peers.Get(s.node.Name).Linked()
		all[i] = StoreStatus{Name: s.node.Name, Zone: s.node.Zone, Reachable: reachable, Age: monotonic.Since(s.heardAt), Shards: s.replicas, IgnoredFlags: s.ignoredFlags, SetAside: s.setAside}
	}
	return all
}
