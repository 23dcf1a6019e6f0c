package replica

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

const (
	maxPendingBytes = 32 << 20 // proposed to one group and not yet applied
	readIndexTicks  = 30       // long enough for an election

	leaderChanged = "its leader changed during the write"
)

// callers are those who wait for a group.
type callers struct {
	nextID       uint64
	lastStamp    int64    // the greatest in the log, while leading
	proposedAt   int      // ticks
	ledTo        position // the last term in which this replica led, and how far it committed then
	proposals    map[uint64]*pending
	pendingBytes int
	unflushed    bool // a caller has proposed since the last flush
	waiters      []*waiter
}

type pending struct {
	term   uint64
	size   int
	ledAt  int // the last tick at which this replica led
	answer func(index uint64, result any, err error)
}

// A waiter waits for an index to be applied. A strong read must first learn its
// index from the leader, and has an id until then.
type waiter struct {
	ctx      context.Context
	id       uint64
	index    uint64
	deadline int // ticks; 0 if it is no strong read
	done     func(error)
}

// Propose returns once a quorum has synced data and this replica has applied
// it. After an error other than a *NotLeaderError, it may yet be committed.
func (g *Group) Propose(ctx context.Context, data []byte) (index uint64, result any, err error) {
	return g.proposeBy(ctx, g.core.host.post, data)
}

// ProposeInRound is Propose for a caller that expects others within moments, to any of the node's groups. They share their messages and syncs.
func (g *Group) ProposeInRound(ctx context.Context, data []byte) (index uint64, result any, err error) {
	return g.proposeBy(ctx, g.core.host.postInRound, data)
}

func (g *Group) proposeBy(ctx context.Context, post func(context.Context, func(done func(error))) error, data []byte) (index uint64, result any, err error) {
	if len(data) > MaxEntryBytes {
		return 0, nil, failure.New(failure.BadData, "a write of %d bytes to shard %d is over the limit of %d: send smaller batches", len(data), g.shard, MaxEntryBytes)
	}
	// These are read only after done, since the core may answer a caller that has left.
	var answeredIndex uint64
	var answeredResult any
	err = post(ctx, func(done func(error)) {
		g.propose(data, func(index uint64, result any, err error) {
			answeredIndex, answeredResult = index, result
			done(err)
		})
	})
	if err != nil {
		return 0, nil, err
	}
	return answeredIndex, answeredResult, nil
}

func (g *Group) propose(data []byte, answer func(uint64, any, error)) {
	switch s := g.Status(); {
	case g.pendingBytes > maxPendingBytes:
		answer(0, nil, g.unavailable("too many writes are waiting"))
	case !s.Leader && s.Serving && s.LeaderName == "" && s.Problem != "":
		answer(0, nil, failure.New(failure.Unavailable, "%w: %s", &NotLeaderError{Shard: g.shard}, s.Problem))
	case !s.Leader:
		answer(0, nil, &NotLeaderError{g.shard, s.LeaderName})
	case !g.append(data):
		answer(0, nil, &NotLeaderError{Shard: g.shard})
	default:
		g.proposals[g.nextID] = &pending{g.raft.BasicStatus().GetTerm(), len(data), g.core.ticks, answer}
		g.pendingBytes, g.unflushed = g.pendingBytes+len(data), true
	}
}

// expectsProposals reports whether some groups that this node leads have an unflushed proposal, and others have none.
func (c *core) expectsProposals() bool {
	return slices.ContainsFunc(c.held(), func(g *Group) bool { return g.unflushed }) &&
		slices.ContainsFunc(c.held(), func(g *Group) bool { return !g.unflushed && g.Status().Leader })
}

func (g *Group) proposeTick() {
	if g.sound() {
		g.append(g.machine.Tick())
	}
}

// append stamps data and gives it to Raft, with nextID as its id.
func (g *Group) append(data []byte) bool {
	g.core.noticeLeap()
	if !g.leadsThisTerm() || !g.clock.set() || g.log.configuration().identity == 0 {
		return false
	}
	g.nextID++
	p := g.stamp()
	p.id, p.recovery, p.data, g.proposedAt = g.nextID, g.log.configuration().fork.term, data, g.core.ticks
	if g.raft.Propose(p.encode()) != nil {
		return false
	}
	g.lastStamp = p.stamp
	return true
}

// acknowledge answers the proposal of an entry that has been applied. One that was left to a later term is not acknowledged, though
// it is committed: no disk need know that yet, and on each it still looks like a write that a deposed leader left unfinished.
func (g *Group) acknowledge(id uint64, at position, result any) {
	if at.term == g.ledTo.term && at.index <= g.ledTo.index {
		g.settle(id, at.index, result, nil)
	} else if g.proposals[id] != nil {
		g.settle(id, 0, nil, g.unavailable(leaderChanged))
	}
}

func (g *Group) settle(id, index uint64, result any, err error) {
	if p := g.proposals[id]; p != nil {
		delete(g.proposals, id)
		g.pendingBytes -= p.size
		p.answer(index, result, err)
	}
}

// ReadIndex returns once this replica has applied every write that was
// acknowledged before the call. None of those is beyond index. It needs a leader with a quorum.
func (g *Group) ReadIndex(ctx context.Context) (index uint64, err error) {
	w := &waiter{ctx: ctx}
	if err := g.core.host.post(ctx, func(done func(error)) { w.done = done; g.readIndex(w) }); err != nil {
		return 0, err
	}
	return w.index, nil
}

func (g *Group) readIndex(w *waiter) {
	if s := g.Status(); !s.Serving {
		w.done(g.unavailable(s.Problem))
		return
	}
	g.nextID++
	w.id, w.deadline = g.nextID, g.core.ticks+readIndexTicks
	g.waiters = append(g.waiters, w)
	g.askReadIndex(w)
}

func (g *Group) askReadIndex(w *waiter) {
	if w.id != 0 && g.raft != nil {
		g.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, w.id))
	}
}

// askReadIndexes repeats the questions that Raft or the network may have dropped.
func (g *Group) askReadIndexes() {
	for _, w := range g.waiters {
		g.askReadIndex(w)
	}
}

func (g *Group) confirmReadIndex(read raft.ReadState) {
	for _, w := range g.waiters {
		if w.id == binary.LittleEndian.Uint64(read.RequestCtx) {
			w.id, w.index = 0, read.Index
		}
	}
}

// WaitApplied returns once the entry at index is on this node's disk and applied.
func (g *Group) WaitApplied(ctx context.Context, index uint64) error {
	return g.core.host.post(ctx, func(done func(error)) {
		g.waiters = append(g.waiters, &waiter{ctx: ctx, index: index, done: done})
	})
}

func (g *Group) wakeWaiters() {
	g.waiters = slices.DeleteFunc(g.waiters, func(w *waiter) bool {
		reached := w.id == 0 && g.sound() && g.applied >= w.index && max(g.log.commit, g.machine.Durable()) >= w.index
		if reached {
			w.done(nil)
		}
		return reached
	})
}

func (g *Group) expireCallers() {
	now, leads := g.core.ticks, g.leads()
	for _, id := range slices.Sorted(maps.Keys(g.proposals)) {
		switch p := g.proposals[id]; {
		case p.term < g.appliedTerm || !g.sound() || now-p.ledAt > heartbeatTicks:
			g.settle(id, 0, nil, g.unavailable(leaderChanged))
		case leads:
			p.ledAt = now
		}
	}
	g.waiters = slices.DeleteFunc(g.waiters, func(w *waiter) bool {
		late := w.deadline != 0 && now > w.deadline
		if late {
			w.done(g.unavailable("it cannot reach a leader with a quorum"))
		}
		return late || w.ctx.Err() != nil
	})
	if now%heartbeatTicks == 0 {
		g.askReadIndexes()
	}
}

func (g *Group) abandon(err error) {
	for _, id := range slices.Sorted(maps.Keys(g.proposals)) {
		g.settle(id, 0, nil, err)
	}
	for _, w := range g.waiters {
		w.done(err)
	}
	g.waiters = nil
}

func (g *Group) unavailable(why string) error {
	return failure.New(failure.Unavailable, "shard %d on %s: %s", g.shard, g.core.name, why)
}
