package replica

import (
	"slices"
	"time"
)

const (
	// SlowSync is the time of a sync from which a leader stalls writes. A write waits for about six
	// of them, since the core does nothing else meanwhile.
	SlowSync = 250 * time.Millisecond
	// slowFactor is how much quicker another disk must be to be worth a change of leader. Load slows
	// all disks, or the processes that wait for them, by about as much.
	slowFactor = 4
)

// syncTimes keeps how long the last writes to the log took.
type syncTimes struct {
	last [9]time.Duration
	next int
	// A store judges its own disk by the median, and a peer's by the second slowest, so that neither
	// chance nor load that reaches one store first makes a difference between them.
	median, slow time.Duration
	slowest      time.Duration // peers wait by this, so that they are patient from the first slow sync on
}

func (s *syncTimes) add(d time.Duration) {
	s.last[s.next], s.next = d, (s.next+1)%len(s.last)
	sorted := s.last
	slices.Sort(sorted[:])
	s.median, s.slow = sorted[len(sorted)/2].Round(time.Millisecond), sorted[len(sorted)-2]
	s.slowest = sorted[len(sorted)-1]
}

// hasSlowDisk reports whether this store's disk would stall writes, while a voter with a much quicker one could lead.
func (g *Group) hasSlowDisk() bool {
	own := g.core.syncs.median
	return own >= SlowSync && g.couldLead(func(_ string, r *report) bool { return r.syncTime < own/slowFactor })
}
