package replica

import (
	"maps"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// callers are those who wait for a group.
type callers struct {
	nextID     uint64
	lastStamp  int64    // the greatest in the log, while leading
	proposedAt int      // ticks
	ledTo      position // the last term in which this replica led, and how far it committed then
	servedIn   uint64   // the last term in which it acknowledged a write
	proposals  proposals
	unflushed  bool // a caller has proposed since the last flush
	waiters    waiters
	askers     waiters // see CheckLeader
}

// abandon fails all who wait.
func (c *callers) abandon(err error) {
	for _, id := range c.proposals.ids() {
		c.proposals.settle(id, 0, nil, err)
	}
	for _, w := range c.waiters {
		w.done(err)
	}
	c.waiters = nil
}

func (g *Group) expireCallers() {
	now, leads := g.core.ticks, g.leads()
	for _, id := range g.proposals.ids() {
		switch p := g.proposals.byID[id]; {
		case p.term < g.appliedTerm || !g.sound() || now-p.ledAt > heartbeatTicks:
			g.proposals.settle(id, 0, nil, g.unavailable(leaderChanged))
		case leads:
			p.ledAt = now
		}
	}
	g.waiters.expire(now, func() error { return g.unavailable("it cannot reach a leader with a quorum") })
	if now%heartbeatTicks == 0 {
		g.waiters.askAgain(g.raft)
	}
}

func (g *Group) unavailable(why string) error {
	return failure.New(failure.Unavailable, "shard %d on %s: %s", g.shard, g.core.name, why)
}

// proposals are the writes that have been given to Raft, and not yet answered.
type proposals struct {
	byID  map[uint64]*pending
	bytes int // the sum of their sizes
}

type pending struct {
	term   uint64
	size   int
	ledAt  int // the last tick at which this replica led
	answer func(index uint64, result any, err error)
}

func (ps *proposals) add(id uint64, p *pending) {
	ps.byID[id] = p
	ps.bytes += p.size
}

// ids are in order, so that a simulation repeats.
func (ps *proposals) ids() []uint64 { return slices.Sorted(maps.Keys(ps.byID)) }

// settle answers a proposal, unless it has been answered.
func (ps *proposals) settle(id, index uint64, result any, err error) {
	if p := ps.byID[id]; p != nil {
		delete(ps.byID, id)
		ps.bytes -= p.size
		p.answer(index, result, err)
	}
}
