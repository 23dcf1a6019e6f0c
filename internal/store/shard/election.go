package shard

import (
	"math"
	"slices"
	"sort"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// All of these are in milliseconds.
const (
	// tenureGap lies between two senders' samples. A scrape reads its counters some time after its
	// timestamp, and senders' clocks differ. Without a gap, the first value of the new sender
	// could be older than the last of the old one, which would look like a counter reset.
	tenureGap = 5_000
	// A sample stands for its series until the next is overdue by scrapeSlack, which is how long Prometheus
	// may gather a batch, and for at least leastReach, which outlasts a request that fails and its retry.
	scrapeSlack, leastReach = 5_000, 15_000
	// assumedInterval is Prometheus's default. It serves until some sender has sent two samples.
	assumedInterval = 60_000
)

// An election decides, for one series of an HA group, whose samples are kept.
//
// It has one rule: a sample is dropped only if another sender has a stored sample at most one
// reach before it, or at most tenureGap after it. The reach is a little over the scrape interval. So
// whatever is dropped has a stored neighbour, and two senders' samples do not interleave. The rule reads
// only sample times, so it holds however late, and in whatever order, the samples come.
type election struct {
	tenures []tenure // in order; the sender of the last one is the elected one
	cadence cadence
	failed  bool   // a stale marker has been stored since the last takeover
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

// drops applies the rule to a sample or a stale marker that lies one step after its sender's last. A marker is
// in no tenure, so a sender that has lost a target does not keep out one that has not.
func (e *election) drops(sender write.Sender, t, step int64, marker bool) bool {
	before, after := e.around(t)
	reach := e.cadence.reach()
	if e.failed && !marker && e.cadence.interval > 0 {
		// A sender that has failed a scrape is not waited for. If it failed every other, it would never be overdue.
		reach = max(e.cadence.interval-1, tenureGap)
	}
	if i := e.place(t); i > 0 {
		// Where both senders make the same steps, that was the interval then, whatever it is now.
		if u := e.tenures[i-1]; u.canCut(t) && u.steps >= repeatsToLengthen && alike(step, u.step()) {
			reach = max(reach, u.step()+scrapeSlack)
		}
	}
	if before.rivals(sender) && t-before.through <= reach {
		return true
	}
	gap := int64(tenureGap)
	if before.sender == 0 { // The series' first scrape is a duplicate too, if the other sender's came a little later.
		gap = max(gap, e.cadence.interval)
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

// observe is told of every sample and stale marker, kept or not, before the rule is applied to it. A marker stands
// where the next scrape would have, so it shows the interval of a series that never lasts for two.
// observe returns the step since the sender's last, or 0 if that is not known.
func (e *election) observe(sender write.Sender, t int64) (step int64) {
	c := &e.cadence
	for i := range c.seen {
		if s := &c.seen[i]; s.sender == sender {
			if i == 0 {
				c.missed = 0
			}
			step, s.t = t-s.t, t
			c.learn(step, i)
			return step
		}
	}
	// More senders than places must not push each other out before any has made a step. So the first place
	// changes hands only when its sender seems to be gone.
	const patience = 4
	c.missed = min(c.missed+1, patience)
	elected := len(e.tenures) > 0 && e.tenures[len(e.tenures)-1].sender == c.seen[0].sender
	if c.seen[0].sender == 0 || c.missed == patience && !elected {
		c.seen[0], c.missed = sighting{sender, t}, 0
	} else {
		c.seen[1], c.seen[2] = sighting{sender, t}, c.seen[1]
	}
	return 0
}

// A cadence infers a series' scrape interval from the steps between each sender's samples. An interval that is
// too long would take an outage for a scrape. So it is the shortest step, until two senders keep making a longer one.
type cadence struct {
	seen     [3]sighting
	interval int64 // 0 until there has been a step
	longer   int64 // the last step, if it was longer than interval
	repeats  uint8 // of longer, in a row
	makers   uint8 // of those repeats: a bit for each place in seen
	missed   uint8 // senders that were not in seen, since the first there was last seen
}

// A sighting is the sample that a sender sent last.
type sighting struct {
	sender write.Sender
	t      int64
}

// repeatsToLengthen is more than one outage gives, even if both senders had it.
const repeatsToLengthen = 4

func alike(step, other int64) bool { return max(step-other, other-step) <= other/10 }

// learn takes in the step to the next sample, which may be an earlier one, of the sender at a place in seen.
func (c *cadence) learn(step int64, place int) {
	length := max(step, -step)
	switch {
	case step == 0:
	case c.interval == 0:
		c.interval = length
	case length < c.interval || alike(length, c.interval):
		c.interval, c.longer, c.repeats = min(c.interval, length), 0, 0
	case !alike(step, c.longer):
		c.longer, c.repeats, c.makers = max(step, 0), 1, 1<<place
	case c.repeats+1 < repeatsToLengthen || c.makers == 1<<place:
		c.repeats, c.makers = min(c.repeats+1, repeatsToLengthen), c.makers|1<<place
	default:
		c.interval, c.longer, c.repeats = length, 0, 0
	}
}

// reach is how long a sample keeps other senders out.
func (c *cadence) reach() int64 {
	if c.interval == 0 {
		return assumedInterval + scrapeSlack
	}
	return max(c.interval+scrapeSlack, leastReach)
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
		out.Varint(e.written - s.t)
	}
	out.Varint(c.interval)
	out.Varint(c.longer)
	out.Byte(c.repeats)
	out.Byte(c.makers)
	out.Byte(c.missed)
	out.Bool(e.failed)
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
		c.seen[i] = sighting{sender(), e.written - d.Varint()}
	}
	c.interval, c.longer, c.repeats, c.makers, c.missed = d.Varint(), d.Varint(), d.Byte(), d.Byte(), d.Byte()
	e.failed = d.Bool()
	return e
}

// end returns the time of the last sample that is in a tenure.
func (e *election) end() int64 {
	if len(e.tenures) == 0 {
		return math.MinInt64
	}
	return e.tenures[len(e.tenures)-1].through
}
