package shard

import (
	"math"
	"slices"
	"sort"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// tenureGap, in milliseconds, lies between two senders' samples. A scrape reads its counters some time after its
// timestamp, and senders' clocks differ. Without a gap, the first value of the new sender
// could be older than the last of the old one, which would look like a counter reset.
const tenureGap = 5_000

// An election decides, for one series of an HA group, whose samples are kept.
//
// It has one rule: a sample is dropped only if another sender has a stored sample at most one
// reach before it, or at most tenureGap after it. The reach is a little over the scrape interval, but over safeReach
// only if both senders keep to that interval. So whatever is dropped has a stored neighbour, and two senders' samples
// do not interleave. The rule reads only sample times, so it holds however late, and in whatever order, the samples come.
type election struct {
	tenures []tenure // in order; the sender of the last one is the elected one
	cadence cadence
	ending  *ending
	marked  int64  // the time of the latest stale marker that is stored
	failed  bool   // a sender's stale marker has been stored since the last takeover
	written int64  // the stamp of the last entry that had a sample of the series
	savedAt uint64 // see elections.undo; no part of the state
}

// place returns the index of the first tenure that starts after t.
func (e *election) place(t int64) int {
	n := len(e.tenures)
	if n == 0 || t >= e.tenures[n-1].from {
		return n
	}
	return sort.Search(n, func(i int) bool { return t < e.tenures[i].from })
}

// around returns the last tenure that starts at or before t, and the one after it, as they would be
// if they were cut at t. Where there is none, its sender is 0.
func (e *election) around(t int64) (before, after tenure) {
	i := e.place(t)
	if i < len(e.tenures) {
		after = e.tenures[i]
	}
	if i > 0 {
		before = e.tenures[i-1]
	}
	if before.canCut(t) {
		return before.cut(t)
	}
	return before, after
}

// rivals reports whether there is a tenure, and it is another sender's.
func (u tenure) rivals(sender write.Sender) bool { return u.sender != 0 && u.sender != sender }

// drops applies the rule to a sample or a stale marker that the cadence has observed. A marker is
// in no tenure, so a sender that has lost a target does not keep out one that has not.
func (e *election) drops(sender write.Sender, t int64, marker bool) bool {
	c := &e.cadence
	before, after := e.around(t)
	reach := c.reach(sender, before.sender)
	switch {
	case marker: // It is held, so a reach that is too long does not lose it.
		reach = c.overdueAfter()
	case e.failed && c.interval > 0:
		// A sender that has failed a scrape is not waited for. If it failed every other, it would never be overdue.
		reach = min(reach, max(c.interval-1, tenureGap))
	}
	if i := e.place(t); i > 0 {
		// Where both senders keep making the same step, that was the interval then, whatever it is now.
		if u := e.tenures[i-1]; u.canCut(t) && u.steps >= steadyRun && c.of(sender).steadyAt(u.step()) {
			reach = max(reach, u.step()+scrapeSlack)
		}
	}
	if before.rivals(sender) && t-before.through <= reach {
		return true
	}
	gap := int64(tenureGap)
	if before.sender == 0 { // The series' first scrape is a duplicate too, if the other sender's came a little later.
		gap = max(gap, min(c.interval, c.reach(sender, after.sender)))
	}
	return after.rivals(sender) && after.from-t <= gap
}

// deposes reports whether keeping a sample would give the series another elected sender.
func (e *election) deposes(sender write.Sender, t int64) bool {
	before, after := e.around(t)
	return after.sender == 0 && before.rivals(sender)
}

// keep notes a stored sample.
func (e *election) keep(sender write.Sender, t int64) {
	i, added := e.place(t), tenure{sender, t, t, 0}
	if i > 0 {
		last := &e.tenures[i-1]
		if last.sender == sender && last.has(t) {
			return
		}
		if last.canCut(t) {
			before, after := last.cut(t)
			*last = before
			e.tenures = slices.Insert(e.tenures, i, after)
		}
	}
	from, to := i, i // the tenures that added replaces
	if i > 0 {
		if joined, ok := e.tenures[i-1].join(added); ok {
			added, from = joined, i-1
		}
	}
	if i < len(e.tenures) {
		if joined, ok := added.join(e.tenures[i]); ok {
			added, to = joined, i+1
		}
	}
	e.tenures = slices.Replace(e.tenures, from, to, added)
}

// encode writes times relative to the entry that last wrote the series.
func (e *election) encode(out *wire.Encoder, sender func(write.Sender)) {
	out.Varint(e.written)
	out.Count(len(e.tenures))
	for _, t := range e.tenures {
		sender(t.sender)
		out.Varint(e.written - t.through)
		out.Varint(t.through - t.from)
		out.Varint(t.steps)
	}
	c := &e.cadence
	for _, s := range c.seen {
		sender(s.sender)
		if s.sender != 0 {
			out.Varint(e.written - s.t)
			out.Varint(int64(s.step))
			out.Byte(s.run)
			out.Bool(s.onBeat)
		}
	}
	out.Varint(c.interval)
	out.Varint(e.marked)
	out.Bool(e.failed)
	out.Bool(e.ending != nil)
	if e.ending != nil {
		out.Varint(e.written - e.ending.t)
		out.Varint(e.written - e.ending.due)
	}
}

func decodeElection(d *wire.Decoder, sender func() write.Sender) *election {
	e := &election{written: d.Varint()}
	e.tenures = make([]tenure, d.CountUpTo(mostTenures))
	for i := range e.tenures {
		t := &e.tenures[i]
		t.sender, t.through = sender(), e.written-d.Varint()
		t.from, t.steps = t.through-d.Varint(), d.Varint()
	}
	c := &e.cadence
	for i := range c.seen {
		if who := sender(); who != 0 {
			c.seen[i] = sighting{who, e.written - d.Varint(), int32(d.Varint()), d.Byte(), d.Bool()}
		}
	}
	c.interval, e.marked, e.failed = d.Varint(), d.Varint(), d.Bool()
	if d.Bool() {
		e.ending = &ending{e.written - d.Varint(), e.written - d.Varint()}
	}
	return e
}

// end returns the time of the last sample that is in a tenure.
func (e *election) end() int64 {
	if len(e.tenures) == 0 {
		return math.MinInt64
	}
	return e.tenures[len(e.tenures)-1].through
}
