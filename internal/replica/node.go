package replica

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/replica/transfer"
	"github.com/fanoutdb/fanout/internal/replica/wal"
)

const (
	methodRaft = "raft"
	inboxSize  = 1024
)

// A Config is what Start needs.
type Config struct {
	Name     string
	Dir      string // for the log, its archive and snapshots in transit; on the machines' file system
	Topology *topology.Topology
	// Open loads a shard's machine, at the start or when the shard moves here. An
	// empty or corrupt folder is no error: its machine has a Durable of 0.
	Open func(shard int) (Machine, error)
	// SetAside makes a new folder for a copy of a shard, has fill put a Dir and a machine's files there, and returns
	// its path. If it fails, there is no such folder.
	SetAside func(shard int, fill func(dir, machineDir string) error) (path string, err error)
	// SetLogAside is the same for a log that is found damaged at the start. If it is nil, no copy is kept.
	SetLogAside func(fill func(dir string) error) (path string, err error)
	// Delete removes what is left of a shard that has moved away, as after a kill during a Wipe. It may be nil.
	Delete func(shard int) error
	// Marks is what SaveMarks was last given by the store's previous process, if that ran on this machine and this folder.
	Marks []byte
	// OthersMarks is the same, if another folder was then in this one's place.
	OthersMarks []byte
	// SaveMarks must not return while older marks could still be found. It may be nil.
	SaveMarks func(marks []byte)

	Peers       *transport.Peers
	Server      *transport.Server // not yet serving
	Now         func() time.Time
	Logger      *slog.Logger
	Registerer  prometheus.Registerer // may be nil
	LogBytes    int64                 // the log asks for checkpoints beyond this; 0 means 64 MiB
	CatchUpRate int64                 // the most bytes a second that replicas fetch to catch up; 0 means no limit
}

// A Node runs the replicas of one store.
type Node struct {
	cfg     Config
	core    *core
	started time.Time

	offers     *transfer.Offers
	downloads  *transfer.Downloads
	pacer      *transfer.Pacer
	rolls      singleflight.Group
	rollsBegun atomic.Int64

	round      chan func() // see postInRound
	roundBegun atomic.Bool

	idle    chan func() func() // see run
	inbox   chan func()
	ctx     context.Context // ends with Close
	stop    context.CancelFunc
	running sync.WaitGroup
}

func logIn(dir string) wal.Dir { return wal.Dir(filepath.Join(dir, "log")) }

// Found writes the first log of a store in a new cluster. But for a split, it is the only way in
// which a group begins. The caller saves each of the store's machines at
// FoundingIndex, with the same contents on all three stores.
func Found(dir, name string, shards [][]string) error {
	return found(logIn(dir), name, shards, 1+rand.Uint64N(1<<21-1)) // three bytes, since each sync repeats it
}

// Start opens the store's replicas and has them join their groups.
func Start(cfg Config) (*Node, error) {
	n := &Node{cfg: cfg, started: monotonic.Now(), inbox: make(chan func(), inboxSize), round: make(chan func(), inboxSize), idle: make(chan func() func())}
	n.core = &core{stepTimes: newStepTimes(), name: cfg.Name, host: n, logger: cfg.Logger, rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	n.core.archive.disk = wal.Dir(filepath.Join(cfg.Dir, "archive"))
	n.pacer = transfer.NewPacer(cfg.Peers, cfg.CatchUpRate)
	n.downloads = transfer.NewDownloads(cfg.Dir, n.pacer)
	var err error
	n.offers, err = transfer.NewOffers(cfg.Name, cfg.Dir)
	if err := errors.Join(err, clearRequests(cfg.Dir)); err != nil {
		return nil, err
	}
	n.offers.Purged, n.core.offers = n.purgedThrough, n.offers
	n.loadPartingMarks()
	if err := n.startCore(n.logDisk()); err != nil {
		return nil, err
	}
	n.core.heedOthersMarks(cfg.OthersMarks)
	_ = os.Remove(n.partingFile()) // If it stays, peers void it.
	n.finishWipes()
	if cfg.Registerer != nil {
		cfg.Registerer.MustRegister(collector{n})
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	cfg.Server.Receive(methodRaft, n.receive)
	cfg.Server.Handle(methodEntries, n.serveExcerpt)
	cfg.Server.InTurn(methodEntries)
	n.serveRollCalls()
	n.offers.Serve(cfg.Server, n.offerToPeer)
	for _, shard := range n.downloads.Shards() {
		if n.Group(shard) == nil {
			n.downloads.Discard(shard)
		}
	}
	n.running.Go(n.loop)
	return n, nil
}

// finishWipes deletes the files of the shards that retire has given up, unless the log may have lost later news of them.
func (n *Node) finishWipes() {
	if n.cfg.Delete == nil || n.core.file.Damage() != nil {
		return
	}
	for shard, l := range n.core.tombstones {
		if r := l.configuration(); !l.exists() && r.index > 0 && !r.needs(n.cfg.Name) {
			if err := n.cfg.Delete(shard); err != nil {
				n.cfg.Logger.Warn("could not delete the replica's files", "shard", shard, "err", err)
			}
		}
	}
}

func (n *Node) loop() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for n.core.tick(); ; {
		n.core.flush()
		event := n.core.tick
		select {
		case event = <-n.inbox:
		case due := <-ticker.C:
			n.core.noteLateness(time.Since(due))
		case <-n.ctx.Done():
			return
		}
		event()
		for range len(n.inbox) {
			(<-n.inbox)()
		}
		n.gatherProposals()
	}
}

// gatherWait is the longest that a proposal waits for those of the node's other groups.
const gatherWait = 2 * time.Millisecond

// gatherProposals puts off the flush while only some of the groups that this node leads have a new
// proposal. A query node sends to all of them at about the same time, and one flush for all saves
// syncs and messages on every replica.
func (n *Node) gatherProposals() {
	if !n.core.expectsProposals() {
		return
	}
	for timeout := time.After(gatherWait); n.core.expectsProposals(); {
		select {
		case f := <-n.inbox:
			f()
		case <-timeout:
			return
		}
	}
}

// Group returns the replica of a shard, or nil if it is not held here.
func (n *Node) Group(shard int) *Group { return n.core.group(shard) }

// Groups returns the replicas held at this moment, by shard. Do not change it.
func (n *Node) Groups() []*Group { return n.core.held() }

// Ready says which replicas do not serve, and why.
func (n *Node) Ready() error {
	var err error
	for _, g := range n.Groups() {
		if s := g.Status(); !s.Serving {
			err = errors.Join(err, g.unavailable(s.Explain()))
		}
	}
	return err
}

// Place takes in a new topology. Replicas then move in the background.
func (n *Node) Place(t *topology.Topology) { n.enqueue(func() { n.core.replace(t) }) }

// Reached notes a call from a query node. If such calls stop for a while, this store hands its
// leaderships to peers that still get them.
func (n *Node) Reached() { n.core.reached.Store(true) }

// HearClocks notes a query node's wall clock, and its running copy of the shards' clock, which is 0 if it has none.
// Both are in Unix ms.
func (n *Node) HearClocks(from string, wall, shards int64) { n.core.hearClocks(from, wall, shards) }

// HandOver passes on the lead of every group that has another fit replica, and
// keeps this store from taking it back.
func (n *Node) HandOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*silence)
	defer cancel()
	errLeading := errors.New("still leading")
	for errors.Is(n.post(ctx, func(done func(error)) {
		n.core.leave()
		if slices.ContainsFunc(n.Groups(), (*Group).handingOver) {
			done(errLeading)
		} else {
			done(nil)
		}
	}), errLeading) {
		time.Sleep(tick / 10)
	}
}

// Close stops the replicas, and closes their machines.
func (n *Node) Close() error {
	n.stop()
	n.running.Wait()
	n.downloads.Wait()
	n.offers.Close()
	n.savePartingMarks()
	return n.core.close()
}

func (n *Node) receive(from string, b []byte) {
	complain := func(err error) {
		if err != nil {
			n.cfg.Logger.Error("dropping a message", "from", from, "err", err)
		}
	}
	v, err := decodeEnvelope(b)
	if complain(err); err != nil {
		return
	}
	select {
	case n.inbox <- func() { n.core.deliver(from, v, complain) }:
	default: // as if the network had lost it
	}
}

func (n *Node) enqueue(f func()) {
	select {
	case n.inbox <- f:
	case <-n.ctx.Done():
	}
}

func (n *Node) now() int64                      { return n.cfg.Now().UnixMilli() }
func (n *Node) uptime() time.Duration           { return monotonic.Since(n.started) }
func (n *Node) send(to string, b []byte)        { n.cfg.Peers.Get(to).Send(methodRaft, b) }
func (n *Node) broke(to string) bool            { return n.cfg.Peers.Get(to).Broke() }
func (n *Node) lossy(to string) bool            { return n.cfg.Peers.Get(to).Lossy() }
func (n *Node) hangUp(to string)                { n.cfg.Peers.Get(to).HangUp() }
func (n *Node) open(shard int) (Machine, error) { return n.cfg.Open(shard) }

// run prefers a goroutine that has run a job before. A new one would spend as long in growing its stack as a small entry takes.
func (n *Node) run(job func() func()) {
	select {
	case n.idle <- job:
	default:
		n.running.Go(func() { n.work(job) })
	}
}

// work lasts as long as the node. Each replica runs only a few jobs at a time, which bounds these goroutines.
func (n *Node) work(job func() func()) {
	for {
		n.enqueue(job())
		select {
		case job = <-n.idle:
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Node) ping(peer string)                { n.cfg.Peers.Get(peer).Probe() }
func (n *Node) after(d time.Duration, f func()) { time.AfterFunc(d, func() { n.enqueue(f) }) }

func (n *Node) muteFor(peer string) time.Duration {
	return n.cfg.Peers.Get(peer).Mute() - 8*n.cfg.Peers.Delay()
}

func (n *Node) saveMarks(marks []byte) {
	if n.cfg.SaveMarks != nil {
		n.cfg.SaveMarks(marks)
	}
}

func (n *Node) setAside(shard int, fill func(wal.Disk, string) error) (string, error) {
	return n.cfg.SetAside(shard, func(dir, machineDir string) error { return fill(logIn(dir), machineDir) })
}

func (n *Node) post(ctx context.Context, f func(done func(error))) error {
	return n.postTo(ctx, n.inbox, f, func() {})
}

// roundWait is how long the first batch of a round waits for the rest. They leave the query nodes at the same time, as far as their clocks agree.
// The event loop goes on meanwhile, so no read index waits (journal 306).
const roundWait = 10 * time.Millisecond

func (n *Node) postInRound(ctx context.Context, f func(done func(error))) error {
	return n.postTo(ctx, n.round, f, func() {
		if !n.roundBegun.Swap(true) {
			n.after(roundWait, n.endRound)
		}
	})
}

func (n *Node) endRound() {
	n.roundBegun.Store(false)
	for range len(n.round) {
		(<-n.round)()
	}
}

func (n *Node) postTo(ctx context.Context, inbox chan<- func(), f func(done func(error)), posted func()) error {
	answer := make(chan error, 1)
	for ; ; inbox = nil {
		select {
		case inbox <- func() { f(func(err error) { answer <- err }) }:
			posted()
		case err := <-answer:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-n.ctx.Done():
			return failure.New(failure.Unavailable, "%s is stopping", n.cfg.Name)
		}
	}
}
