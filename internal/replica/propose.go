package replica

import (
	"context"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

const (
	maxPendingBytes = 32 << 20 // proposed to one group and not yet applied

	leaderChanged = "its leader changed during the write"
)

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
	g.core.afterPause(func() { g.proposeNow(data, answer) })
}

func (g *Group) proposeNow(data []byte, answer func(uint64, any, error)) {
	switch s := g.Status(); {
	case g.proposals.bytes > maxPendingBytes:
		answer(0, nil, g.unavailable("too many writes are waiting"))
	case !s.Leader && s.Serving && s.LeaderName == "" && s.Problem != "":
		answer(0, nil, failure.New(failure.Unavailable, "%w: %s", &NotLeaderError{Shard: g.shard}, s.Problem))
	case !s.Leader:
		answer(0, nil, &NotLeaderError{g.shard, s.LeaderName})
	case !g.append(data):
		answer(0, nil, &NotLeaderError{Shard: g.shard})
	default:
		g.proposals.add(g.nextID, &pending{g.raft.BasicStatus().GetTerm(), len(data), g.core.ticks, answer})
		g.unflushed = true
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
	p := g.stamp()
	g.nextID++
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
		if g.proposals.byID[id] != nil {
			g.servedIn = at.term
		}
		g.proposals.settle(id, at.index, result, nil)
	} else if g.proposals.byID[id] != nil {
		g.proposals.settle(id, 0, nil, g.unavailable(leaderChanged))
	}
}
