package replica

import "time"

// A request waits for the slowest of all leaders, and a write wakes its leader half a dozen times. A follower's delay is hidden
// by the other follower's answer. So a store whose event loop is much later than a peer's, as on a full machine, is sluggish, and leaves the
// lead to that peer. That is only a preference: it is as fit to lead as before (journal 358).
const (
	// A store is sluggish once it has been sluggishFactor times as late as a peer, and at least leastLateness late, for steadyFor.
	leastLateness, sluggishFactor = 3 * time.Millisecond, 3
	// It stays so until it has been under half of either for sluggishTicks, since to lead would make it later again.
	sluggishTicks = 12 * steadyTicks
	// latenessTicks is how many the average goes by.
	latenessTicks = 50
	// Under so many bytes of entries a second, a shard is not worth a handover.
	leastWriteRate = 16 << 10
)

// noteLateness is told how long after its time the event loop got to a tick. One pause counts for little.
func (c *core) noteLateness(late time.Duration) {
	c.stepTimes.observe(stepWake, late)
	c.noteStrain(late)
	c.lateness += (min(late, tick) - c.lateness) / latenessTicks
}

type sluggishness struct {
	lateFor int // ticks in a row
	till    int // the core's tick
}

// judgeSluggishness is called on each tick.
func (g *Group) judgeSluggishness() {
	s, own := &g.sluggishness, g.core.lateness
	if g.sluggish() {
		own *= 2
	}
	if own < leastLateness || g.writes.perSecond < leastWriteRate || !g.couldLead(func(_ string, r *report) bool { return r.lateness < own/sluggishFactor }) {
		s.lateFor = 0
		return
	}
	if s.lateFor++; s.lateFor >= steadyTicks {
		s.till = g.core.ticks + sluggishTicks
	}
}

func (g *Group) sluggish() bool { return g.core.ticks < g.sluggishness.till }

// relieves reports whether a follower should lead in place of this store, because that is sluggish.
func (g *Group) relieves(name string, r *report) bool {
	return g.sluggish() && r.lateness < g.core.lateness/2 && g.isReady(name) && g.core.isSteady(name, steadyFor) && !g.disputed()
}
