package replica

import (
	"slices"
	"sync/atomic"
	"time"
)

// Nearly all that an idle store costs is the waking of its process. So while no query node is in use and all its replicas are
// well, a store naps: it wakes once in each NapTime, and then runs the ticks of one heartbeat. Raft's rules stay the same.
//
// A store that is awake would take a napping peer for dead. So each envelope says how long its sender has been idle, and no store counts
// itself as idle for longer than a peer has been. Stores that share shards therefore begin to nap together, and the first to wake wakes the rest.
const (
	// NapTime spaces the entries of a shard whose stores nap. They fall napPhase after its multiples by the wall clock.
	NapTime  = 2 * time.Second
	napPhase = 2 * tick
	napAfter = 3 * time.Second
	// A store that leads nothing oversleeps by this much, since its leaders' entries will wake it.
	oversleep = 3 * tick
)

// A napper has the state of naps. Times are core.uptime's.
type napper struct {
	// Any goroutine may use these.
	allowed atomic.Bool  // some query node has said that it is idle
	usedAt  atomic.Int64 // by a caller, or by a query node that is not
	napping atomic.Bool

	stirredAt time.Duration // when a replica here was last unwell, or a peer was not idle
	sleptAt   time.Duration
	due       time.Duration // the next heartbeat, or 0 if that is yet to be chosen
}

// noteUse reports whether the loop must be woken. It may be called from any goroutine.
func (c *core) noteUse() (napping bool) {
	c.naps.usedAt.Store(int64(c.host.uptime()))
	return c.naps.napping.Load()
}

func (c *core) idleFor(now time.Duration) time.Duration {
	if !c.naps.allowed.Load() {
		return 0
	}
	return max(now-max(time.Duration(c.naps.usedAt.Load()), c.naps.stirredAt), 0)
}

func (c *core) hearIdleness(idleFor, now time.Duration) {
	if c.naps.allowed.Load() {
		c.naps.stirredAt = max(c.naps.stirredAt, now-max(idleFor, 0))
	}
}

// isAtRest reports whether the replica is well, and has nothing to do but keep time.
func (g *Group) isAtRest() bool {
	s, r := g.status.Load(), g.log.configuration()
	placed := len(r.voters) == len(g.wanted) && len(r.holders) == len(g.wanted) && r.incoming == "" && len(r.removals) == 0 &&
		!slices.ContainsFunc(g.wanted, func(name string) bool { return !r.votes(name) })
	led := slices.Index(g.preferredLeaders, s.LeaderName) == 0 // or else a handover is due
	return placed && led && s.Serving && s.Problem == "" && g.announced.hearsAll && g.announced.rank.fit() && len(g.waiters) == 0
}

// nap is called after a flush. It returns how long the loop may sleep without ticks, or 0 if it must tick.
func (c *core) nap() time.Duration {
	n := &c.naps
	if !n.allowed.Load() {
		return 0
	}
	now := c.host.uptime()
	if slices.ContainsFunc(c.held(), func(g *Group) bool { return !g.isAtRest() }) {
		n.stirredAt = now
	}
	if c.idleFor(now) < napAfter {
		if n.napping.Swap(false) {
			c.getUp()
		}
		return 0
	}
	n.napping.Store(true) // A query node that has come into use just now wakes it by its next poll.
	if n.due == 0 {
		n.due = now + untilNapEnds(c.host.now())
		c.restLinks()
	}
	for _, p := range c.peers {
		p.excusedTill = p.heardAt + NapTime + silence
	}
	till := n.due
	if !slices.ContainsFunc(c.held(), (*Group).leads) {
		till += oversleep
	}
	n.sleptAt = now
	c.publishedAt.Store(int64(till))
	return max(till-now, time.Millisecond)
}

// untilNapEnds skips an end that is so near that its heartbeat may just have been run.
func untilNapEnds(wall int64) time.Duration {
	const near = 2 * tick
	return near + NapTime - (time.Duration(wall)*time.Millisecond-napPhase+near)%NapTime
}

func (c *core) restLinks() {
	for _, p := range c.peers {
		if !c.hears(p) && c.isStranger(p) {
			c.host.hangUp(p.name)
		} else {
			c.host.rest(p.name)
		}
	}
}

// wake is called after a nap, before any event. The time asleep counts as no stall.
func (c *core) wake() {
	n, now := &c.naps, c.host.uptime()
	slept := max(min(now, n.due+oversleep)-n.sleptAt, 0)
	c.tickedAt += slept
	c.holdUps.lookedAt += slept
	c.publishedAt.Store(int64(now))
	if now >= n.due-tick {
		n.due = 0
		for range heartbeatTicks {
			c.tick()
		}
	}
}

// getUp wakes the peers, and brings the shards' safe times up to date.
func (c *core) getUp() {
	c.naps.due = 0
	for _, p := range c.peers {
		p.owed = p.owed || c.hears(p)
	}
	for _, g := range c.held() {
		g.proposeTick()
	}
	c.flush()
}
