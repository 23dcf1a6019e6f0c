package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/wal"
)

const (
	// Elections are timed in ticks, and ticks that a starved or paused process
	// misses are not made up for: it does not blame its own stall on the leader.
	tick         = 100 * time.Millisecond
	beatTicks    = 5  // between heartbeats, and between the entries of an idle leader
	silenceTicks = 12 // without a word, after which a leader or a quorum is given up

	beat    = beatTicks * tick
	silence = silenceTicks * tick

	defaultLogBytes = 64 << 20
	keptSegments    = 4  // the log's usual length
	mostSegments    = 32 // its length while it waits for a peer to catch up
)

// A host is the world around a core. Every function that a core hands to it
// runs on the core's goroutine, except where it says otherwise.
type host interface {
	now() int64            // the wall clock, in Unix ms
	uptime() time.Duration // monotonic
	send(to string, envelope []byte)
	open(shard int) (Machine, error)
	// post is the way in from other goroutines. It returns what f passes to done.
	post(ctx context.Context, f func(done func(error))) error
	// run calls job on another goroutine, and then what job returns.
	run(job func() func())
	// fetch copies a snapshot that has reached atLeast from a peer into a folder.
	fetch(shard int, from string, atLeast uint64, done func(dir string, at base, err error))
	discard(dir string)
	// excused reports, once, that an operator has asked to recover the shard.
	excused(shard int) bool
}

// A core is all the replicas of one node. After each batch of events, its host
// calls flush.
type core struct {
	name   string
	host   host
	rand   *rand.Rand
	logger *slog.Logger

	boot   uint64
	ticks  int
	peers  []*peer                  // by name
	groups atomic.Pointer[[]*Group] // by shard; replaced, not changed
	shards [][]string               // where the topology wants each shard

	file       *wal.Log
	farewells  [][]byte // records of retired groups, yet to be written
	writeErr   error    // while set, no group takes part in Raft
	writeAfter int      // the tick at which to try the disk again
	leaving    bool     // the node is about to stop
}

func (c *core) start(disk wal.Disk, logBytes int, shards [][]string) error {
	file, logs, err := openLogs(disk, logBytes/keptSegments)
	if err != nil {
		return err
	}
	if err := file.Damage(); err != nil {
		c.logger.Error("the log is damaged; what followed the damage will be fetched from peers", "err", err)
	}
	c.file = file
	c.groups.Store(&[]*Group{})
	c.reboot()
	for shard := range shards {
		if l := logs[shard]; l != nil {
			err = errors.Join(err, c.add(shard, l))
		}
	}
	if err = errors.Join(err, c.place(shards)); err != nil {
		return errors.Join(err, c.close())
	}
	return nil
}

func (c *core) close() error {
	err := c.file.Close()
	for _, g := range c.held() {
		g.status.Store(&Status{Problem: "the store is stopping"})
		if !g.retired {
			err = errors.Join(err, g.machine.Close())
		}
	}
	return err
}

// reboot tells peers that what this node has acknowledged no longer counts, and
// has them report afresh.
func (c *core) reboot() {
	c.boot = c.rand.Uint64() | 1
	for _, p := range c.peers {
		p.reports, p.owed = nil, true
	}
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

func (c *core) add(shard int, l *log) error {
	machine, err := c.host.open(shard)
	if err != nil {
		return fmt.Errorf("open shard %d: %w", shard, err)
	}
	groups := append(slices.Clone(c.held()), newGroup(c, shard, l, machine))
	slices.SortFunc(groups, func(a, b *Group) int { return cmp.Compare(a.shard, b.shard) })
	c.groups.Store(&groups)
	return nil
}

func (c *core) remove(g *Group) {
	c.farewells = append(c.farewells, g.log.record(g.shard))
	c.groups.Store(new(slices.DeleteFunc(slices.Clone(c.held()), func(h *Group) bool { return h == g })))
	g.abandon(g.unavailable("it has moved to another store"))
	if err := c.place(c.shards); err != nil { // the topology may have changed its mind
		c.logger.Error("cannot take up a shard", "err", err)
	}
}

// place takes in where the topology wants each shard. Every node works out the
// same favourite leaders from it: as few on any one store as can be.
func (c *core) place(shards [][]string) (err error) {
	c.shards = shards
	led := map[string]int{}
	for shard, stores := range shards {
		turn := shard % len(stores)
		order := slices.Concat(stores[turn:], stores[:turn])
		slices.SortStableFunc(order, func(a, b string) int { return cmp.Compare(led[a], led[b]) })
		led[order[0]]++
		if c.group(shard) == nil && slices.Contains(stores, c.name) {
			err = errors.Join(err, c.add(shard, &log{state: state{lost: true}, dirty: true, file: c.file}))
		}
		if g := c.group(shard); g != nil {
			g.wanted, g.favourites = stores, order
		}
	}
	return err
}

func (c *core) tick() {
	c.ticks++
	for _, g := range c.held() {
		g.tick()
	}
	if c.file.Segments() > keptSegments && c.writeErr == nil {
		c.compact()
	}
}

// flush carries out all that the events since the last flush have led to. The
// entries of every group go to disk in one write, so that proposals which
// arrive during one sync share the next.
func (c *core) flush() {
	for c.round() {
	}
	for _, g := range c.held() {
		g.publish()
	}
	c.send()
}

type ready struct {
	*Group
	raft.Ready
}

func (c *core) round() bool {
	var readies []ready
	for _, g := range c.held() {
		g.steer()
		var rd raft.Ready
		if g.raft != nil && g.raft.HasReady() {
			rd = g.raft.Ready()
			readies = append(readies, ready{g, rd})
		}
		if g.log.damage != nil {
			g.logger.Error("the log is damaged; the replica will be fetched from a peer", "err", g.log.damage)
			g.forget()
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
	records := slices.Clone(c.farewells)
	for _, g := range c.held() {
		if g.log.dirty || c.writeErr != nil {
			records = append(records, g.log.record(g.shard))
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
		}
		r.log.state = r.log.with(r.HardState)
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
	positions, err := c.file.Append(records)
	if err != nil && c.writeErr == nil {
		c.logger.Error("cannot write the log; this store takes no writes until it can", "err", err)
	} else if err == nil && c.writeErr != nil {
		c.logger.Info("the log can be written again")
	}
	c.writeErr, c.writeAfter = err, c.ticks+beatTicks
	for _, g := range c.held() {
		if err != nil {
			g.stopRaft()
			g.falter()
		} else {
			g.log.dirty = false
		}
	}
	if err == nil {
		c.farewells = nil
	}
	return positions, err == nil
}

// compact drops the oldest segment once no machine, and within limits no peer,
// needs its entries.
func (c *core) compact() {
	oldest, free := c.file.Oldest(), true
	for _, g := range c.held() {
		free = g.release(g.log.lastIn(oldest), c.file.Segments() < mostSegments) && free
	}
	if !free {
		return
	}
	for _, g := range c.held() {
		// Even a group with no entry in the segment may have its state there.
		g.log.cut(g.log.baseAt(g.log.lastIn(oldest)))
	}
	if !c.save(nil) {
		return
	}
	if err := c.file.DropOldest(); err != nil {
		c.logger.Warn("cannot delete a segment of the log", "err", err)
	}
}
