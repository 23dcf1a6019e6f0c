package replica

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/replica/replicapb"
	"github.com/fanoutdb/fanout/internal/replica/transfer"
	"github.com/fanoutdb/fanout/internal/replica/wal"
	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
)

const (
	epoch       = 1_800_000_000_000 // the true time when a world begins, in Unix ms
	simLogBytes = 16 << 10
)

// A world runs real cores on simulated clocks, disks and networks. All that
// happens in it follows from its seed.
type world struct {
	*testing.T
	seed   uint64
	rand   *rand.Rand
	time   time.Duration
	events events
	serial int
	trace  maphash.Hash // of every delivery and answer

	stores  []*store
	ghosts  []*store // machines that have been replaced, and may still run
	shards  [][]string
	splits  []topology.Split
	removed []string // stores that the topology does not list
	issued  *topology.Topology
	cut     map[[2]string]bool // from, to
	broken  map[[2]string]bool // the same, for links that are reset or rejected, and so lose no packets
	noise   float64            // the share of messages lost, and of those long delayed
	books   []*book            // by shard
	sent    int
	// diskBytes is the size of each store's disk. An archive takes up to a tenth of it.
	diskBytes int64
	logBytes  int  // if set, in place of simLogBytes
	byHand    bool // the topology is from now on edited by hand
	snapshots int  // that stores have asked for
	// slowCopy is, by shard, how much longer a snapshot takes to arrive. slowCopies counts those.
	slowCopy   map[int]time.Duration
	slowCopies int

	inits uint64          // how often `fanout init` has run
	steps map[uint64]step // by the hash of the state that each led to
	// manyHistories turns off the checks of the books, which follow one history of each shard.
	manyHistories bool

	splitting bool               // a simulation has shards split
	midSplit  func(*store)       // follows each step of a split
	bearers   map[birth][]string // the holders at each split that has been committed

	timeMoved time.Duration // how far a test has rightly moved the shards' clocks
}

var traceSeed = maphash.MakeSeed()

type event struct {
	at     time.Duration
	serial int
	f      func()
}

type events []event

func (h events) Len() int      { return len(h) }
func (h events) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h events) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}
func (h *events) Push(e any) { *h = append(*h, e.(event)) }
func (h *events) Pop() any {
	e := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return e
}

// newWorld founds three shards on a, b and c. The spare stores start empty.
func newWorld(t *testing.T, seed uint64, spares ...string) *world {
	w := &world{T: t, seed: seed, rand: rand.New(rand.NewPCG(seed, 0)), cut: map[[2]string]bool{}, broken: map[[2]string]bool{}, steps: map[uint64]step{}, bearers: map[birth][]string{}, diskBytes: 1 << 30}
	w.trace.SetSeed(traceSeed)
	for range 3 {
		w.shards = append(w.shards, []string{"a", "b", "c"})
		w.books = append(w.books, &book{states: map[uint64]simState{}})
	}
	for _, name := range append([]string{"a", "b", "c"}, spares...) {
		w.stores = append(w.stores, &store{world: w, name: name, disk: w.foundedDisk(name)})
	}
	w.issued = &topology.Topology{}
	for _, s := range w.stores {
		s.readTopology()
		s.start()
	}
	return w
}

// latest returns the topology, whose version rises with each edit of shards or removed.
func (w *world) latest() *topology.Topology {
	t := &topology.Topology{Version: w.issued.Version, Shards: w.shards, Splits: w.splits, Past: w.issued.Past}
	for i, s := range w.stores {
		if !slices.Contains(w.removed, s.name) {
			t.Nodes = append(t.Nodes, topology.Node{Name: s.name, Role: topology.Store, Zone: w.stores[i%3].name})
		}
	}
	if !reflect.DeepEqual(t, w.issued) {
		t.Version++
		if !w.byHand {
			t.Record(w.issued)
		}
		w.issued = t
	}
	return w.issued
}

func (w *world) store(name string) *store {
	return w.stores[slices.IndexFunc(w.stores, func(s *store) bool { return s.name == name })]
}

func (w *world) isCut(from, to string) bool {
	return w.cut[[2]string{from, to}] || w.time < max(w.store(from).silentUntil, w.store(to).silentUntil)
}

// dial returns the machine at which this one's messages for a store arrive, or nil if they do not.
func (s *store) dial(name string) *store {
	to := s.world.store(name)
	if i := slices.IndexFunc(s.ghosts, func(g *store) bool { return g.name == name && g.dialledBy[s.name] }); i >= 0 {
		return s.ghosts[i]
	}
	if s.reaches != nil && !s.reaches[name] || s.reaches == nil && s.isCut(s.name, name) {
		return nil
	}
	return to
}

// connect is dial for a call, which needs the way back too.
func (s *store) connect(name string) *process {
	if to := s.dial(name); to != nil && (s.reaches != nil || to.reaches != nil || !s.isCut(name, s.name)) {
		return to.process
	}
	return nil
}

func (w *world) after(d time.Duration, f func()) {
	w.serial++
	heap.Push(&w.events, event{w.time + d, w.serial, f})
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }
func (w *world) chance(p float64) bool              { return w.rand.Float64() < p }

func (w *world) run(d time.Duration) {
	end := w.time + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.time = e.at
		e.f()
	}
	w.time = end
}

// until runs the world until done, and returns how long that took.
func (w *world) until(what string, limit time.Duration, done func() bool) time.Duration {
	w.Helper()
	start := w.time
	for ; !done(); w.run(10 * time.Millisecond) {
		w.check(w.time-start < limit, "not within %s: %s", limit, what)
	}
	return w.time - start
}

func (w *world) check(ok bool, format string, args ...any) {
	if ok {
		return
	}
	w.Helper()
	for _, s := range w.stores {
		if s.process != nil {
			for _, g := range s.process.held() {
				w.Logf("%s/%d: %+v, term %d, last %v, commit %d, joined %t at %v, %v", s.name, g.shard, g.Status(), g.log.term, g.log.last(), g.log.commit, g.phase == joined, g.rejoinAt, g.log.configuration())
				w.Logf("    base %v, durable %d, stamped at %v, outrun at %d, resumes at %v, lacking %v", g.log.base.position, g.machine.Durable(), g.stampedAt, g.outrunAt, g.resumeAt.position, g.lacking)
			}
		}
	}
	w.Fatalf("seed %d at %s: %s", w.seed, w.time, fmt.Sprintf(format, args...))
}

func (w *world) say(format string, args ...any) {
	if *replay != 0 {
		w.Logf("%s: %s", w.time, fmt.Sprintf(format, args...))
	}
}

// A disk is all that outlives a process.
type disk struct {
	log      *waltest.Disk
	machines map[int]simState
	archive  *waltest.Disk
}

func emptyDisk() disk      { return disk{&waltest.Disk{}, map[int]simState{}, &waltest.Disk{}} }
func (d disk) clone() disk { return disk{d.log.Clone(), maps.Clone(d.machines), d.archive.Clone()} }

// A store is a machine room's view of a node.
type store struct {
	*world
	name         string
	disk         disk
	marks        []byte             // in its machine's memory, which a power cut clears
	layout       *topology.Topology // its copy
	skew         time.Duration
	spoilt       bool           // its machines' files fail their checksums when they are reloaded
	failsAt      splitStep      // if set, that step of every split fails
	nearlyFull   bool           // its disk has room for the log, and little else
	unloaded     map[int]bool   // by shard: it keeps the files of a machine that cannot load
	aside        map[int][]disk // by shard, the copies that it has set aside on any of its disks
	kept         []string       // the writes that it has dropped from its logs, and kept for an operator
	cannotKeep   bool
	excuses      []int                // the shards for which an operator has run `fanout recover`
	interrupted  bool                 // and has not waited for it
	answers      []error              // what came of that
	silentUntil  time.Duration        // its links are cut, whatever else mends them
	process      *process             // nil while it is down
	syncTime     func() time.Duration // if set, its log's disk is slow
	jobTime      time.Duration        // how much longer each job of its machines takes
	tricklesFrom time.Duration        // if set, its links have since run at half the speed of what is sent

	// Only a ghost has these. No cut applies to it.
	reaches, dialledBy map[string]bool
}

// A process is one run of a store, and its core's host.
type process struct {
	*core
	store      *store
	started    time.Duration
	busyUntil  time.Duration            // syncing, or paused
	sendsAt    time.Duration            // until then, what it sends waits for the CPU
	syncing    time.Duration            // how long a slow disk has held up its present turn
	syncsUntil time.Duration            // until then it is busy with its disk, and so answers pings
	pinged     map[string]time.Duration // when each peer that owes an answer was
	inbox      []func()
	stuckAt    uint64         // if set, its machines can apply nothing from this index on
	doomed     bool           // the power goes at its next sync
	owes       map[int]uint64 // by shard: an index that it must have applied to serve
	transit    map[string]simState
}

var errPowerCut = errors.New("power cut")

func (s *store) start() {
	if s.process != nil {
		return
	}
	s.say("start %s", s.name)
	p := &process{store: s, started: s.time, owes: map[int]uint64{}, transit: map[string]simState{}, pinged: map[string]time.Duration{}}
	for shard, b := range s.books {
		p.owes[shard] = b.lastAcked()
	}
	logger := slog.New(slog.DiscardHandler)
	if *replay != 0 {
		logger = slog.New(slog.NewTextHandler(s.Output(), &slog.HandlerOptions{ReplaceAttr: s.simulatedTime})).With("store", s.name)
	}
	p.core = &core{name: s.name, host: p, rand: s.rand, logger: logger}
	p.archive.disk = s.disk.archive
	s.disk.log.OnSync = func() {
		if s.syncTime != nil {
			p.syncing += s.syncTime()
			p.busyUntil, p.sendsAt = s.time+p.syncing, s.time+p.syncing
		}
		p.busyUntil = max(p.busyUntil, s.time+s.upTo(3*time.Millisecond))
		if p.syncsUntil = p.busyUntil; p.doomed {
			panic(errPowerCut)
		}
	}
	if err := p.core.start(s.disk.log, cmp.Or(s.logBytes, simLogBytes), s.marks, s.layout); err != nil {
		s.check(s.disk.log.FailSync || s.failsAt == opening, "%s cannot start: %v", s.name, err)
		return
	}
	s.process = p
	p.keepTicking()
}

func (w *world) simulatedTime(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.Duration(a.Key, w.time)
	}
	return a
}

func (s *store) kill() {
	s.say("kill %s", s.name)
	s.process = nil
}

func (s *store) powerCut() {
	s.kill()
	s.marks = nil
	s.disk.log.PowerCut(s.rand)
	s.disk.archive.PowerCut(s.rand)
}

func (p *process) alive() bool { return p.store.process == p }

func (p *process) keepTicking() {
	p.do(func() {
		p.tick()
		p.store.after(tick, p.keepTicking)
	})
}

// do runs f on the process's core, with whatever else arrives while it is busy.
func (p *process) do(f func()) {
	if p.inbox = append(p.inbox, f); len(p.inbox) == 1 {
		p.drain()
	}
}

func (p *process) drain() {
	s := p.store
	if !p.alive() {
		return
	}
	if s.time < p.busyUntil {
		s.after(p.busyUntil-s.time, p.drain)
		return
	}
	defer func() {
		if r := recover(); r == error(errPowerCut) {
			s.powerCut()
		} else if r != nil {
			s.Logf("seed %d at %s: %s panics", s.seed, s.time, s.name)
			panic(r)
		}
	}()
	for _, f := range p.inbox {
		f()
	}
	p.inbox = nil
	p.flush()
	p.syncing = 0
	p.audit()
}

func (p *process) later(limit time.Duration, f func()) {
	p.store.after(p.store.upTo(limit), func() { p.do(f) })
}

func (p *process) now() int64            { return epoch + (p.store.time + p.store.skew).Milliseconds() }
func (p *process) uptime() time.Duration { return p.store.time + p.syncing - p.started }
func (p *process) discard(int)           {}

func (p *process) copyOf(int) (transfer.Copy, bool) { return transfer.Copy{}, false }

func (p *process) diskSpace() (free, total int64) {
	if p.store.nearlyFull {
		return p.store.diskBytes / 100, p.store.diskBytes
	}
	return p.store.diskBytes, p.store.diskBytes
}

func (p *process) postInRound(ctx context.Context, f func(func(error))) error { return p.post(ctx, f) }

func (p *process) post(context.Context, func(func(error))) error {
	panic("the simulation has no other goroutines")
}

func (p *process) send(to string, b []byte) {
	w := p.store.world
	_, listed := p.topology.Node(to) // or else it has no address
	receiver := p.store.dial(to)
	if w.sent++; !listed || receiver == nil || p.broke(to) || w.chance(w.noise) {
		return
	}
	delay := w.upTo(time.Millisecond)
	if w.chance(w.noise) {
		delay = w.upTo(3 * time.Second) // long enough to arrive after a restart of either end
	}
	p.sendsAt = max(p.sendsAt, w.time)
	delay += p.sendsAt - w.time
	if since := max(p.store.tricklesFrom, w.store(to).tricklesFrom); since > 0 {
		delay += w.time - since
	}
	w.after(delay, func() {
		v, err := decodeEnvelope(b)
		w.check(err == nil, "%v", err)
		fmt.Fprint(&w.trace, w.time, to, len(b))
		if q := receiver.process; q != nil {
			q.do(func() {
				q.deliver(p.name, v, func(err error) { w.check(err == nil, "%s refuses a message from %s: %v", to, p.name, err) })
			})
		}
	})
}

func (p *process) lossy(to string) bool {
	w := p.store.world
	return w.noise > 0 || w.isCut(p.name, to) || w.isCut(to, p.name) || max(p.store.tricklesFrom, w.store(to).tricklesFrom) > 0
}

func (p *process) after(d time.Duration, f func()) { p.store.after(d, func() { p.do(f) }) }

// ping is answered by a store that runs, whatever its disk does. Like TCP, it is repeated until it gets through.
func (p *process) ping(to string) {
	if _, owed := p.pinged[to]; owed {
		return
	}
	w := p.store.world
	p.pinged[to] = w.time
	var try func()
	try = func() {
		if q := p.store.connect(to); q != nil && !q.paused() {
			delete(p.pinged, to)
		} else if p.alive() {
			w.after(2*time.Millisecond, try)
		}
	}
	w.after(time.Millisecond, try)
}

func (p *process) paused() bool { return p.busyUntil > max(p.store.time, p.syncsUntil) }

func (p *process) muteFor(peer string) time.Duration {
	if at, owed := p.pinged[peer]; owed {
		return p.store.time - at
	}
	return 0
}

func (p *process) broke(to string) bool { return p.store.broken[[2]string{p.name, to}] }

func (p *process) open(shard int) (Machine, error) {
	if p.store.failsAt == opening && p.store.layout.SplitOf(shard) != nil {
		return nil, syscall.EMFILE
	}
	return &simMachine{process: p, shard: shard, simState: p.store.disk.machines[shard]}, nil
}

func (p *process) run(job func() func()) {
	limit := time.Millisecond
	if p.store.chance(p.store.noise) {
		limit = time.Second
	}
	p.store.after(p.store.jobTime+p.store.upTo(limit), func() { p.do(func() { p.later(limit, job()) }) })
}

func (p *process) recoveryAsked(shard int) bool {
	n := len(p.store.excuses)
	p.store.excuses = slices.DeleteFunc(p.store.excuses, func(s int) bool { return s == shard })
	return len(p.store.excuses) < n
}

func (p *process) recoveryAwaited(int) bool { return !p.store.interrupted }

func (p *process) setAside(shard int, fill func(wal.Disk, string) error) (string, error) {
	s, kept := p.store, emptyDisk()
	if s.disk.log.Full {
		return "", syscall.ENOSPC
	}
	delete(p.transit, "aside")
	if err := fill(kept.log, "aside"); err != nil {
		return "", err
	}
	kept.machines[shard] = p.transit["aside"]
	if s.aside == nil {
		s.aside = map[int][]disk{}
	}
	s.aside[shard] = append(s.aside[shard], kept)
	return "aside", nil
}

func (p *process) answerRecovery(_ int, refusal error) {
	p.store.answers = append(p.store.answers, refusal)
}

// call runs ask on a peer's replica, if that can be reached. Then it runs, within
// delay, what ask passes to reply; or else, after a while, lost.
func (p *process) call(shard int, to string, delay time.Duration, ask func(q *process, g *Group, reply func(func())), lost func()) {
	w, ended := p.store.world, false
	once := func(f func()) func() {
		return func() {
			if !ended {
				ended = true
				f()
			}
		}
	}
	w.after(3*time.Second, func() { p.do(once(lost)) })
	if q := p.store.connect(to); q != nil {
		q.later(time.Millisecond, func() {
			if g := q.group(shard); g != nil {
				ask(q, g, func(f func()) { p.later(delay, once(f)) })
			}
		})
	}
}

func (p *process) fetchExcerpt(shard int, from string, after uint64, done func(excerpt, error)) {
	delay := 50 * time.Millisecond
	if w := p.store.world; p.group(shard).asked == from { // a repair races with Raft's messages, so it fares as they do
		delay = time.Millisecond
		if w.chance(w.noise) {
			delay = 6 * time.Second // half of these are lost
		}
	}
	p.call(shard, from, delay, func(_ *process, g *Group, reply func(func())) {
		g.giveExcerpt(after, simLogBytes/16, func(x excerpt) {
			x, err := decodeExcerpt(x.encode(), after)
			p.store.check(err == nil, "%s refuses an excerpt from %s: %v", p.name, from, err)
			reply(func() { done(x, nil) })
		})
	}, func() { done(excerpt{}, context.DeadlineExceeded) })
}

func (p *process) fetchSnapshot(shard int, sources []string, atLeast uint64, done func(string, string, base, error)) {
	w, from := p.store.world, sources[0]
	w.serial++
	w.snapshots++
	dir := fmt.Sprint(w.serial)
	p.call(shard, from, time.Second, func(q *process, g *Group, reply func(func())) {
		g.export(dir, atLeast, func(at base, err error) {
			p.transit[dir] = q.transit[dir]
			reply(func() {
				if delay := w.slowCopy[shard]; delay > 0 && err == nil {
					w.slowCopies++
					w.after(delay, func() { p.do(func() { done(from, dir, at, nil) }) })
				} else {
					done(from, dir, at, err)
				}
			})
		})
	}, func() { done(from, "", base{}, context.DeadlineExceeded) })
}

func (p *process) hangUp(string) {}

func (p *process) saveMarks(marks []byte) { p.store.marks = marks }

func (p *process) callRoll(caller topology.Node, done func(*replicapb.Roll, error)) {
	w := p.store.world
	reached := func(from, to string) *process {
		if w.isCut(from, to) || w.isCut(to, from) {
			return nil
		}
		return w.store(to).process
	}
	p.later(time.Millisecond, func() {
		q := reached(p.name, caller.Name)
		if q == nil {
			done(nil, context.DeadlineExceeded)
			return
		}
		answers := make([]*replicapb.Roll, len(q.topology.Stores()))
		for i, name := range q.topology.Stores() {
			if r := reached(q.name, name); r != nil {
				answers[i] = r.answerRoll()
			}
		}
		done(sumUpRoll(q.topology, answers), nil)
	})
}
