package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/replica/replicapb"
	"github.com/fanoutdb/fanout/internal/replica/transfer"
	"github.com/fanoutdb/fanout/internal/replica/wal"
)

const (
	// Elections are timed in ticks. A starved or paused process does not make up for the ticks that it
	// missed, so it never takes its own stall for the leader's silence.
	tick           = 100 * time.Millisecond
	heartbeatTicks = 5   // between heartbeats, and between the entries of an idle leader
	silenceTicks   = 12  // without a message, after which a peer counts as gone
	lateTicks      = 30  // for which the core counts as starved after one late tick
	starvedTicks   = 150 // for which it counts as starved after a second stall in that time
	lossyTicks     = 100 // for which a lost packet is remembered
	unreachedTicks = 25  // without a call from a query node, after which other stores make better leaders
	strangerTicks  = 50  // without a word, after which a store that has no part in any shard here is forgotten

	beat    = heartbeatTicks * tick
	silence = silenceTicks * tick

	defaultLogBytes = 64 << 20
	keptSegments    = 4  // the log's length before it asks for checkpoints, and archives what absent peers lack
	mostSegments    = 32 // its length while Raft feeds a peer that lags
)

// A core is the event loop of all the replicas on one node. After each batch of events, its host calls
// flush.
type core struct {
	name   string
	host   host
	rand   *rand.Rand
	logger *slog.Logger

	ticks       int
	tickedAt    time.Duration
	wokeAt      time.Duration // the end of its last stall
	starvedTill int           // ticks
	holdUps     holdUps
	lateness    time.Duration // see noteLateness
	strain      time.Duration // see noteStrain
	stepTimes   stepTimes
	publishedAt atomic.Int64 // the uptime at which the groups last published their status
	// reached is set by any goroutine that hears from a query node. Each tick moves it to reachedAt.
	reached   atomic.Bool
	reachedAt int // ticks; 0 until the first

	looksForLeaders bool // lookForLeaders is due

	looked      clockReading // this process's clocks, when noticeLeap last read them
	queryClocks queryClocks

	incarnation uint64
	peers       []*peer                  // by name
	groups      atomic.Pointer[[]*Group] // by shard; replaced, not changed

	topology *topology.Topology
	listing  int64  // of the topology
	recorded uint64 // see topology.Recorded
	roll     *rollCall

	unborn   []int // the shards that it wants here, and that await their birth
	unlisted bool  // it lacks this store. Each round asks, and would have to go through all nodes
	unplaced bool  // a shard that it wants here could not be opened
	cramped  bool  // see roomToSplit

	marks           replicapb.Marks
	lastMarks       []*replicapb.LogMark // of each shard that has had one on this machine, in order; see shortfall.go
	writtenAtSerial int64                // see advanceSerial

	file    *wal.Log
	archive archive
	offers  *transfer.Offers // nil in a simulation
	syncs   syncTimes
	pause   syncPause
	written atomic.Int64 // bytes of log, since the start
	damages atomic.Int64 // times that entries were given up
	// tombstones are the erased logs of shards that have moved away. Each keeps the configuration that
	// replaced this store, to tell a peer whose own is out of date. Otherwise two such peers could
	// take this store for a third member with an empty disk, and revive the old group.
	tombstones map[int]*log
	writeErr   error // while set, no group takes part in Raft
	writeAfter int   // the tick at which to try the disk again
	leaving    bool  // the node is about to stop
}

func (c *core) start(disk wal.Disk, logBytes int, marks []byte, t *topology.Topology) error {
	file, logs, err := openLogs(disk, logBytes/keptSegments)
	if err != nil {
		return err
	}
	if err := file.Damage(); err != nil {
		c.logger.Error("the log is damaged; what followed the damage will be fetched from peers", "err", err)
		c.damages.Add(1)
	}
	for shard, l := range logs {
		if shard >= len(t.Shards) && l.hasData() {
			return errors.Join(fmt.Errorf("this store has shard %d, which its topology lacks: give it the newest", shard), file.Close())
		}
	}
	if err := c.archive.load(logs); err != nil {
		return errors.Join(err, file.Close())
	}
	c.file, c.tombstones = file, logs
	c.groups.Store(&[]*Group{})
	c.newIncarnation()
	for shard := range t.Shards {
		// A log that was erased for damage is no tombstone, since its configuration still counts on this store.
		// A child that was restored awaits no birth.
		if l := logs[shard]; l != nil && (l.exists() || l.configuration().needs(c.name) || len(l.seed.births) > 0) {
			err = errors.Join(err, c.add(shard))
		}
	}
	if err = errors.Join(err, c.place(t)); err != nil {
		return errors.Join(err, c.close())
	}
	c.loadMarks(marks)
	return nil
}

func (c *core) close() error {
	err := c.file.Close()
	for _, g := range c.held() {
		g.status.Store(&Status{Problem: "the store is stopping"})
		if g.phase != retired {
			err = errors.Join(err, g.machine.Close())
		}
	}
	return err
}

// newIncarnation tells peers that what this node has acknowledged no longer counts, and
// has them report afresh.
func (c *core) newIncarnation() {
	c.incarnation = c.rand.Uint64() | 1
	if c.topology != nil {
		c.roll = newRollCall(c.topology, c.name)
	}
	for _, p := range c.peers {
		p.reports, p.foreign, p.outbox, p.owed, p.isNew = nil, nil, nil, true, false
	}
}

// runOf returns the half of an incarnation that changes only when the store may have forgotten a term.
func runOf(incarnation uint64) uint32 { return uint32(incarnation >> 32) }

// newIncarnationInRun is newIncarnation for a store that keeps all its terms, so that leaders need not take it for restarted.
func (c *core) newIncarnationInRun() {
	run := runOf(c.incarnation)
	c.newIncarnation()
	c.incarnation = uint64(run)<<32 | uint64(uint32(c.incarnation))
}

func (c *core) lists(store string) bool {
	_, listed := c.topology.Node(store)
	return listed
}

func (c *core) held() []*Group { return *c.groups.Load() }

func (c *core) group(shard int) *Group {
	for _, g := range c.held() {
		if g.shard == shard {
			return g
		}
	}
	return nil
}

func (c *core) add(shard int) error {
	machine, err := c.host.open(shard)
	if err != nil {
		return fmt.Errorf("open shard %d: %w", shard, err)
	}
	l := cmp.Or(c.tombstones[shard], &log{state: state{lost: !c.neverHad(shard)}, file: c.file})
	delete(c.tombstones, shard)
	groups := append(slices.Clone(c.held()), newGroup(c, shard, l, machine))
	slices.SortFunc(groups, func(a, b *Group) int { return cmp.Compare(a.shard, b.shard) })
	c.groups.Store(&groups)
	return nil
}

func (c *core) remove(g *Group) {
	c.tombstones[g.shard] = g.log
	c.host.discard(g.shard)
	c.groups.Store(new(slices.DeleteFunc(slices.Clone(c.held()), func(h *Group) bool { return h == g })))
	g.abandon(g.unavailable("it has moved to another store"))
	c.replace(c.topology) // the topology may have changed its mind
}

func (c *core) replace(t *topology.Topology) {
	err := c.place(t)
	if c.unplaced = err != nil; c.unplaced {
		c.logger.Error("cannot take up a shard", "err", err)
	}
}

// missed reports whether this store has no trace of a shard, although a peer counts on its replica or
// waits for it to acknowledge its removal. That happens if the disk was lost while the shard was
// moving away.
func (c *core) missed(shard int) bool {
	var tombstoneIndex uint64
	if tombstone := c.tombstones[shard]; tombstone != nil {
		tombstoneIndex = tombstone.configuration().index
	}
	unaware := func(l removal) bool { return l.name == c.name && tombstoneIndex <= l.held }
	return c.group(shard) == nil && !c.awaitsBirth(shard) && slices.ContainsFunc(c.peers, func(p *peer) bool {
		r := p.reports[shard]
		return r != nil && c.hears(p) && (r.configuration.has(c.name) && tombstoneIndex < r.configuration.index || slices.ContainsFunc(r.configuration.removals, unaware))
	})
}

func (c *core) missesAny() bool {
	for _, p := range c.peers {
		for shard, r := range p.reports {
			if (r.configuration.has(c.name) || r.configuration.isRemoving(c.name)) && c.missed(shard) {
				return true
			}
		}
	}
	return slices.ContainsFunc(c.unborn, func(shard int) bool { return !c.awaitsBirth(shard) })
}

// place takes in where the topology wants each shard.
func (c *core) place(t *topology.Topology) (err error) {
	if t != c.topology {
		c.roll = newRollCall(t, c.name)
	}
	c.topology, c.listing, c.recorded, c.unborn = t, listingOf(t), t.Recorded(), nil
	c.unlisted = !c.lists(c.name)
	c.measureRoom()
	preferredLeaders := preferredLeadersOf(t.Shards)
	for shard, stores := range t.Shards {
		lacking := c.group(shard) == nil && slices.Contains(stores, c.name)
		if lacking && c.awaitsBirth(shard) {
			c.unborn = append(c.unborn, shard)
		} else if lacking || c.missed(shard) {
			err = errors.Join(err, c.add(shard))
		}
		if g := c.group(shard); g != nil {
			g.wanted, g.preferredLeaders = stores, preferredLeaders[shard]
		}
	}
	return err
}

func (c *core) tick() {
	c.ticks++
	c.noticeLeap()
	now := c.host.uptime()
	// One late tick may be chance, and one long gap may be a pause. A second stall soon after means
	// that the machine is overloaded.
	if gap := now - c.tickedAt; gap > 3*tick && c.starved() {
		c.starvedTill = c.ticks + starvedTicks
	} else if gap > 3*tick && gap < silence && c.ticks > 1 {
		c.starvedTill = c.ticks + lateTicks
	}
	if now-c.tickedAt >= 2*tick {
		c.wokeAt = now
	}
	c.tickedAt = now
	c.strain -= c.strain / strainTicks
	if c.reached.Swap(false) {
		c.reachedAt = c.ticks
	}
	for _, p := range c.peers {
		if c.host.lossy(p.name) {
			p.lossyTill = c.ticks + lossyTicks
		}
		if c.host.broke(p.name) {
			p.brokenTill = c.ticks + silenceTicks
		}
	}
	for _, g := range c.held() {
		g.tick()
	}
	if c.ticks%heartbeatTicks == 0 && (c.unplaced || c.missesAny()) {
		c.replace(c.topology)
	}
	if c.ticks%heartbeatTicks == 0 {
		c.forgetStrangers()
		c.measureRoom()
	}
	c.compact()
	c.advanceSerial()
}

// starved reports whether this process has lately been short of CPU or disk.
func (c *core) starved() bool { return c.ticks < c.starvedTill }

// unreached reports whether query nodes have stopped reaching this node. Its peers may still reach it, so
// Raft alone would never depose a leader that nobody can write to.
func (c *core) unreached() bool { return c.reachedAt > 0 && c.ticks-c.reachedAt > unreachedTicks }

// flush carries out all that the events since the last flush have led to. The
// entries of every group go to disk in one write, so that proposals which
// arrive during one sync share the next.
func (c *core) flush() {
	c.noticeLeap()
	c.endPause()
	for c.round() {
	}
	for _, g := range c.held() {
		g.unflushed = false
		g.publish()
	}
	c.publishedAt.Store(int64(c.host.uptime()))
	c.send()
}

type ready struct {
	*Group
	raft.Ready
}

func (c *core) round() bool {
	c.holdUps.look(c.host.uptime())
	var readies []ready
	for _, g := range c.held() {
		g.giveWayIfLimping()
		g.endTermIfAlone()
		if g.steer(); g.leadsThisTerm() {
			g.reshape()
		}
		var rd raft.Ready
		if g.raft != nil && g.raft.HasReady() {
			rd = g.raft.Ready()
			readies = append(readies, ready{g, rd})
		}
		if g.log.damage != nil && g.raft != nil {
			g.logger.Error("cannot read the log; the replica takes no writes until it can, or its peers have replaced it", "err", g.log.damage.err)
			g.stopRaft()
			g.avoidLeading()
			readies = slices.DeleteFunc(readies, func(r ready) bool { return r.Group == g })
		} else {
			g.queue(rd.Messages, true)
		}
	}
	c.send() // a leader's followers can sync while it does
	if !c.save(readies) {
		return false
	}
	for _, r := range readies {
		r.advance(r.Ready)
	}
	return len(readies) > 0
}

// save makes the readies durable, along with every state that has changed.
func (c *core) save(readies []ready) bool {
	if c.writeErr != nil && c.ticks < c.writeAfter {
		return false
	}
	var records [][]byte
	for shard, l := range c.logs {
		if l.dirty || c.writeErr != nil {
			records = append(records, l.records(shard)...)
		}
	}
	starts := make([]int, len(readies))
	for i, r := range readies {
		if r.MustSync {
			records = append(records, r.log.with(r.HardState).record(r.shard))
		}
		starts[i] = len(records)
		for _, e := range r.Entries {
			records = append(records, recordOf(r.shard, e))
		}
	}
	positions, ok := c.write(records)
	if !ok {
		return false
	}
	for i, r := range readies {
		for j, e := range r.Entries {
			r.log.add(e, positions[starts[i]+j])
			r.writes.count(len(e.Data))
		}
		if r.log.state = r.log.with(r.HardState); r.MustSync {
			r.log.savedCommit = r.log.commit
		}
	}
	if len(records) > 0 {
		c.saveMarks()
	}
	return true
}

func (s state) with(hs *raftpb.HardState) state {
	if hs != nil {
		s.term, s.vote, s.commit = hs.GetTerm(), hs.GetVote(), hs.GetCommit()
	}
	return s
}

// write treats a failure as a crash of Raft alone: each group drops what it had
// not synced, keeps answering reads, and starts again once a write succeeds.
func (c *core) write(records [][]byte) ([]wal.Position, bool) {
	if len(records) == 0 {
		return nil, true
	}
	began := c.host.uptime()
	positions, err := c.file.Append(records)
	took := c.host.uptime() - began
	c.syncs.add(took)
	c.pause.noteSync(began+took, took)
	c.stepTimes.observe(stepSync, took)
	if err != nil && c.writeErr == nil {
		c.logger.Error("cannot write the log; this store takes no writes until it can", "err", err)
	} else if err == nil && c.writeErr != nil {
		c.logger.Info("the log can be written again")
	}
	c.writeErr, c.writeAfter = err, c.ticks+heartbeatTicks
	if err != nil {
		for _, g := range c.held() {
			g.stopRaft()
			g.avoidLeading()
		}
		return nil, false
	}
	for _, l := range c.logs {
		l.dirty = false
	}
	for _, record := range records {
		c.written.Add(int64(len(record)))
	}
	return positions, true
}

// logs yields the log of each group, and then each tombstone.
func (c *core) logs(yield func(shard int, l *log) bool) {
	for _, g := range c.held() {
		if !yield(g.shard, g.log) {
			return
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(c.tombstones)) {
		if !yield(shard, c.tombstones[shard]) {
			return
		}
	}
}
