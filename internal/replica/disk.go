package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// SlowSync is the time of a sync from which a leader stalls writes. A write waits for about two
	// of them, and a change of leader for four.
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

// A syncPause keeps new entries from the disk for a moment after a slow sync, until the writes that this sync has saved are acknowledged. The event loop
// does nothing during a sync. So each step of a write, from the followers' answers to the machine's, would otherwise wait for another (journal 852).
type syncPause struct {
	until   time.Duration // uptime
	waiting []func()      // to propose or to take in entries, in order
	senders []string      // the peers that have envelopes among those
}

// noteSync allows a pause of a quarter of a sync, if that is worth a timer.
func (p *syncPause) noteSync(ended, took time.Duration) {
	const shortest, longest = time.Millisecond, tick / 4
	p.until = 0
	if took/4 >= shortest {
		p.until = ended + min(took/4, longest)
	}
}

func (c *core) pausesSyncs() bool {
	return c.pause.until != 0 && c.host.uptime() < c.pause.until &&
		slices.ContainsFunc(c.held(), func(g *Group) bool { return g.applied < g.log.last().index && g.leads() })
}

// afterPause calls f once no pause holds, and after those that came before. It reports whether f has to wait.
func (c *core) afterPause(f func()) (waits bool) {
	if len(c.pause.waiting) == 0 {
		if !c.pausesSyncs() {
			f()
			return false
		}
		c.host.after(c.pause.until-c.host.uptime(), func() {}) // for a flush
	}
	c.pause.waiting = append(c.pause.waiting, f)
	return true
}

// deliver is receive, but an envelope with entries waits out a pause, as it might have on the network. So do those behind it.
func (c *core) deliver(from string, v *envelope, complain func(error)) {
	receive := func() { complain(c.receive(from, v)) }
	if !slices.Contains(c.pause.senders, from) && !slices.ContainsFunc(v.messages, func(m message) bool { return len(m.Entries) > 0 && m.GetType() == raftpb.MsgApp }) {
		receive()
	} else if c.afterPause(receive) && !slices.Contains(c.pause.senders, from) {
		c.pause.senders = append(c.pause.senders, from)
	}
}

// endPause is called before each flush. What has waited may flush too, and so begin the next pause.
func (c *core) endPause() {
	if len(c.pause.waiting) == 0 || c.pausesSyncs() {
		return
	}
	waiting := c.pause.waiting
	c.pause = syncPause{}
	for _, f := range waiting {
		f()
	}
}
