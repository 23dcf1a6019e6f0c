package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A shard splits by a change of its configuration, which adds a birth (birth.go). So a split never overlaps
// a move, and every snapshot, backup, report and tombstone of the shard says whether it has split.
//
// Each holder takes three steps at that entry, and after a crash takes up the first that has not lasted:
//
//  1. Its machine bears the child's machine.
//  2. It syncs the child's first log record.
//  3. Its machine sheds the child's part. Only now does the parent go on, and the child start.

// A Split is a committed entry that gives a new shard the parent's hashes from From on.
type Split struct {
	Child int
	From  topology.Hash
	Index uint64 // in the parent's log. The child's log goes on from the same
}

// A Splitter is a Machine that can split. After an error, either method is called again.
type Splitter interface {
	// Bear replaces the state of child, durably, by the child's part of this machine's, at the split's
	// Index. It leaves this machine as it is. A store that has the child already, or is not to get it, leaves it out.
	Bear(s Split, child Machine) error
	// Shed takes the place of Apply for the split. From then on the machine must refuse to read or
	// write the child's part, also in entries that were proposed by one who did not know of the split.
	Shed(s Split) error
}

var errCannotSplit = errors.New("the shard's state machine cannot split")

// Split has the leader propose the next split that the topology plans for its shard, if there is one. It does
// not wait for the outcome, so the caller repeats it until the machine has shed that child.
func (g *Group) Split(ctx context.Context) error {
	return g.core.host.post(ctx, func(done func(error)) { done(g.proposeSplit()) })
}

// NextSplit returns what Split would propose now, if anything, or why it would fail.
func (g *Group) NextSplit(ctx context.Context) (Split, bool, error) {
	var next Split
	var planned bool
	err := g.core.host.post(ctx, func(done func(error)) {
		var err error
		next, planned, err = g.nextSplit()
		done(err)
	})
	if err != nil { // The call may still be running.
		return Split{}, false, err
	}
	return next, planned, nil
}

func (g *Group) nextSplit() (next Split, planned bool, err error) {
	t, r := g.core.topology, g.log.configuration()
	child, planned := r.births.nextChild(t, g.shard)
	if !planned {
		return Split{}, false, nil
	}
	next = Split{Child: child, From: t.SplitOf(child).From}
	if _, ok := g.machine.(Splitter); !ok {
		err = errCannotSplit
	} else if s := g.Status(); !s.Leader || !g.leadsThisTerm() {
		err = &NotLeaderError{g.shard, s.LeaderName}
	} else if why := g.whyNoSplit(r); why != "" {
		err = g.unavailable("it cannot split while " + why)
	}
	return next, true, err
}

func (g *Group) proposeSplit() error {
	next, planned, err := g.nextSplit()
	if !planned || err != nil {
		return err
	}
	r := g.log.configuration()
	r.births = append(slices.Clip(r.births), birth{next, g.shard, g.core.rand.Uint64() | 1, g.lastStamp})
	return g.raft.ProposeConfChange(r.proposal())
}

// whyNoSplit lets a child begin only with three voters that can each bear it at once.
func (g *Group) whyNoSplit(r configuration) string {
	if !g.mayReconfigure() || len(r.members()) != topology.Replicas || r.outgoing != "" {
		return "its configuration is changing"
	}
	if !r.births.areIn(g.core.topology) {
		return "the topology lacks an earlier split"
	}
	for _, name := range without(r.holders, g.core.name) {
		switch rep := g.recentReport(name); {
		case rep == nil || !r.votes(name) || !rep.caughtUp || !g.keepsUp(name):
			return name + " is away or behind"
		case g.core.peer(name).recorded != g.core.recorded:
			return name + " has another topology"
		}
	}
	for _, name := range r.holders {
		if g.core.isCramped(name) && !slices.Contains(g.wanted, name) {
			return "it has yet to move off " + name + ", whose disk is nearly full"
		}
	}
	return ""
}

// roomToSplit is the free space below which a store is cramped, unless that is over a tenth of its disk. A split that
// finds no room stops both halves until there is some, whereas a move needs none on the store that it leaves.
const roomToSplit = 1 << 30

func (c *core) measureRoom() {
	if len(c.topology.Splits) > 0 {
		free, total := c.host.diskSpace()
		c.cramped = free < min(total/10, roomToSplit)
	}
}

func (c *core) isCramped(store string) bool {
	if store == c.name {
		return c.cramped
	}
	return c.peer(store).cramped
}

// splitFirstTicks is how long a leader puts off a move for its shard's next split. A move must not wait for ever, since it may be what makes the split possible.
const splitFirstTicks = int(20 * time.Second / tick)

// splitsFirst reports whether a move should wait. Otherwise it would copy the child's samples too, which would then move again.
func (g *Group) splitsFirst(r configuration) bool {
	child, planned := r.births.nextChild(g.core.topology, g.shard)
	if planned && g.awaitedChild != child {
		g.awaitedChild, g.movesAt = child, g.core.ticks+splitFirstTicks
	}
	return planned && g.core.ticks < g.movesAt
}

// birthIn returns the birth that an entry of a shard's log brings in, if it is a split.
func birthIn(e *raftpb.Entry) (birth, bool) {
	r, _ := configurationIn(e)
	if n := len(r.births); n > 0 && r.births[n-1].Index == e.GetIndex() {
		return r.births[n-1], true
	}
	return birth{}, false
}

func isSplit(e *raftpb.Entry) bool {
	_, ok := birthIn(e)
	return ok
}

// applySplit takes the next step of a split whose entry is the machine's next. The machine is idle.
func (g *Group) applySplit(e *raftpb.Entry) {
	b, _ := birthIn(e)
	machine, ok := g.machine.(Splitter)
	switch {
	case !ok:
		g.noteApplied(nil, nil, errCannotSplit)
	case b.Child >= len(g.core.topology.Shards):
		g.noteApplied(nil, nil, fmt.Errorf("shard %d has split off, and this store's topology lacks it", b.Child))
	case g.owesBirth(e, b):
		g.bear(machine, e, b)
	case g.core.save(nil): // the child's first record
		g.work(func() func() {
			if err := machine.Shed(b.Split); err != nil {
				return func() { g.noteApplied(nil, nil, err) }
			}
			return func() { g.noteApplied([]*raftpb.Entry{e}, []any{nil}, nil) }
		})
	}
}

// owesBirth reports whether this store is to hold the child, and has neither had it nor begun to copy it from a peer.
func (g *Group) owesBirth(e *raftpb.Entry, b birth) bool {
	c := g.core
	if r, _ := configurationIn(e); !r.holds(c.name) {
		return false
	}
	if child := c.group(b.Child); child != nil {
		copying := (child.activity != idle || child.lacksOnlyLog(b)) && slices.Contains(child.newestConfiguration().births, b)
		return !copying && !slices.Contains(child.log.births(), b)
	}
	return !c.hasHandedOn(b)
}

// lacksOnlyLog reports whether a child has samples from after its birth, which a sound peer's can be compared with. Bearing would set them aside.
func (g *Group) lacksOnlyLog(b birth) bool {
	return !g.log.hasData() && g.machine.Durable() > b.Index && slices.ContainsFunc(g.core.peers, func(p *peer) bool {
		r := g.recentReport(p.name)
		return r != nil && r.sound
	})
}

// bear gives the child its machine and its log.
func (g *Group) bear(machine Splitter, e *raftpb.Entry, b birth) {
	c := g.core
	if g.phase == polling {
		return // the poll will show whether this is the shard's history, and whether the child may have run here before
	}
	if c.group(b.Child) == nil {
		if err := c.add(b.Child); err != nil {
			g.noteApplied(nil, nil, err)
			return
		}
		c.replace(c.topology)
	}
	child := c.group(b.Child)
	switch {
	case child.working || child.activity != idle || child.yields() || child.phase == retired:
		return
	case child.log.hasData() || child.machine.Durable() > b.Index || child.machine.Unloaded():
		child.giveWay(fmt.Sprintf("shard %d has gone on without the split that made this replica", g.shard), configuration{})
		return
	}
	child.rejoin, child.working = rejoin{phase: nascent}, true
	g.work(func() func() {
		err := machine.Bear(b.Split, child.machine)
		return func() {
			child.working, child.applied = false, child.machine.Durable()
			if err != nil {
				g.noteApplied(nil, nil, err)
				return
			}
			child.beginAt(firstBaseOf(e, b), g)
		}
	})
}

// firstBaseOf returns where a child's log begins. Its history descends from its parent's, and goes on in that one's terms and indexes.
func firstBaseOf(e *raftpb.Entry, b birth) base {
	r, _ := configurationIn(e)
	path := slices.DeleteFunc(r.births, func(other birth) bool { return other.parent == b.parent && other != b })
	return base{position{e.GetTerm(), b.Index}, b.stamp, configuration{
		index: b.Index, holders: r.holders, voters: r.voters, version: r.version,
		identity: b.identity, ancestors: r.lineage(), fork: r.fork, births: path,
	}}
}

// beginAt starts a child's log.
//
// A child that has never run on this store has promised nothing, so its log is current. Any other is as an old copy of its
// disk, or as a lost one if the parent's was lost and nothing shows that the child was never here. If the split is even younger than this process, the child has
// nothing to learn from a poll. It is as a replica that joined at the split, and has been paused since.
func (g *Group) beginAt(first base, parent *Group) {
	l := g.log
	g.current = (parent.phase == repairing || parent.phase == joined) && first.index > parent.bornThrough
	if g.current && first.index > max(parent.rejoinAt.index, parent.answerAfter.index) {
		g.rejoinAt = first.position
		if parent.caughtUp() { // Reads of the child's hashes then need not wait for its first leader.
			g.stampedAt, g.appliedTerm, g.safeTime = first.position, first.term, first.stamp
		}
		if parent.leads() {
			g.eagerCampaigns = silenceTicks
		}
	}
	l.state = state{term: l.term, vote: l.vote, backs: l.backs, lost: l.lost && !g.current && parent.log.mayHaveLost(first.index)}
	l.cut(first)
	l.enterTerm(first.term, idOf(g.core.name))
	g.clock.origin.Store(int64(parent.clock.get()))
}

// steerNascent starts a child once its parent has shed it, so that no store answers for a hash from both. It
// polls only if it must, since one dead store would keep it from starting, and so hold up every sender.
func (g *Group) steerNascent() (started bool) {
	if g.working || g.core.awaitsBirth(g.shard) {
		return false
	}
	g.phase = polling
	if g.rejoinAt.index > 0 {
		g.enter()
		g.answerAfter.index-- // The split counts as an entry that it has applied.
	}
	return true
}

// awaitsBirth reports whether a replica on this store has yet to get to the split that makes a shard, and may. Until then the
// store opens no empty replica of that shard, which would copy what is here already, and could not start beside a dead store.
func (c *core) awaitsBirth(shard int) bool {
	split := c.topology.SplitOf(shard)
	if split == nil {
		return false
	}
	parent := c.group(split.Parent)
	if parent == nil {
		return c.awaitsBirth(split.Parent)
	}
	b, born := parent.newestConfiguration().births.of(shard)
	return !born || parent.canReplay() && parent.applied < b.Index
}

// neverHad reports whether this store has missed a shard's birth, and has lost no disk since. Its empty replica then lacks nothing that it once had.
func (c *core) neverHad(shard int) bool {
	return slices.ContainsFunc(c.held(), func(parent *Group) bool {
		b, born := parent.newestConfiguration().births.of(shard)
		return born && b.parent == parent.shard && !parent.log.mayHaveLost(b.Index)
	})
}

// noteMissedBirths leaves an empty log for each child that this store has never had, since only the parent's log, which is about to go, shows that.
func (g *Group) noteMissedBirths() {
	c := g.core
	for _, child := range g.newestConfiguration().births.childrenOf(g.shard) {
		if open := c.group(child); open != nil {
			open.log.dirty = open.log.dirty || !open.log.hasData() && !open.log.lost
		} else if c.tombstones[child] == nil && c.neverHad(child) {
			c.tombstones[child] = &log{file: c.file, dirty: true}
		}
	}
}

// noteBirths raises each replica's bornThrough, for the shards that descend from it and have a log here.
func (c *core) noteBirths() {
	for _, g := range c.held() {
		for b := range c.offspringOf(g.shard) {
			g.bornThrough = max(g.bornThrough, b.Index)
		}
	}
}

// trailsChild reports whether a child runs on this store, although the machine has yet to shed it. The machine then lacks the child's backfills.
func (g *Group) trailsChild() bool {
	return slices.ContainsFunc(g.heardOf.births, func(b birth) bool {
		child := g.core.group(b.Child)
		return b.parent == g.shard && g.applied < b.Index && child != nil && child.phase == joined
	})
}
