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
	written int64  // the stamp of the last entry that had a sample of the series
	savedAt uint64 // see elections.undo; no part of the state
}

// A tenure is a run of one sender's stored samples with no hole in it. Both of its ends are samples.
type tenure struct {
	sender        write.Sender
	from, through int64
}

// around returns the last tenure that starts at or before t, and the one after it. Either may be nil.
// The second has, or would have, the index i.
func (e *election) around(t int64) (before, after *tenure, i int) {
	if i = len(e.tenures); i > 0 && t < e.tenures[i-1].from {
		i = sort.Search(i, func(i int) bool { return t < e.tenures[i].from })
		after = &e.tenures[i]
	}
	if i > 0 {
		before = &e.tenures[i-1]
	}
	return before, after, i
}

// drops applies the rule.
func (e *election) drops(sender write.Sender, t int64) bool {
	before, after, _ := e.around(t)
	if before != nil && before.sender != sender && t-before.through <= e.cadence.reach() {
		return true
	}
	gap := int64(tenureGap)
	if before == nil { // The series' first scrape is a duplicate too, if the other sender's came a little later.
		gap = max(gap, e.cadence.interval)
	}
	return after != nil && after.sender != sender && after.from-t <= gap
}

// dropsMarker is drops for a stale marker, which ends only its own sender's samples. A marker is
// in no tenure, so a sender that has lost a target does not keep out one that has not.
func (e *election) dropsMarker(sender write.Sender, t int64) bool {
	before, _, _ := e.around(t)
	return before != nil && before.sender != sender
}

// deposes reports whether keeping a sample would give the series another elected sender.
func (e *election) deposes(sender write.Sender, t int64) bool {
	before, after, _ := e.around(t)
	return after == nil && before != nil && before.sender != sender
}

// keep notes a stored sample.
func (e *election) keep(sender write.Sender, t int64) {
	before, after, i := e.around(t)
	unbroken := e.cadence.certainReach()
	follows := before != nil && before.sender == sender && t-before.through <= unbroken
	precedes := after != nil && after.sender == sender && after.from-t <= unbroken
	switch {
	case follows && precedes:
		before.through = after.through
		e.tenures = slices.Delete(e.tenures, i, i+1)
	case follows:
		before.through = max(before.through, t)
	case precedes:
		after.from = t
	default:
		e.tenures = slices.Insert(e.tenures, i, tenure{sender, t, t})
	}
}

// observe is told of every sample, kept or not, before the rule is applied to it.
func (e *election) observe(sender write.Sender, t int64) {
	if before, _, _ := e.around(t); before != nil && before.sender == sender && t <= before.through {
		return // A resend is no evidence: it would confirm whatever step its first copy had.
	}
	c := &e.cadence
	switch sender {
	case c.seen[0].sender:
		c.missed = 0
		c.step(&c.seen[0], t)
	case c.seen[1].sender:
		c.step(&c.seen[1], t)
	default:
		// Three or more senders must not push each other out before any has made a step. So the first place
		// changes hands only when its sender seems to be gone.
		const patience = 4
		c.missed = min(c.missed+1, patience)
		elected := len(e.tenures) > 0 && e.tenures[len(e.tenures)-1].sender == c.seen[0].sender
		if c.seen[0].sender == 0 || c.missed == patience && !elected {
			c.seen[0], c.missed = sighting{sender, t}, 0
		} else {
			c.seen[1] = sighting{sender, t}
		}
	}
}

// A cadence infers a series' scrape interval from the steps between each sender's samples. An interval that is
// too long would take an outage for a scrape. So it is the shortest step, until a longer one keeps recurring.
type cadence struct {
	seen      [2]sighting
	interval  int64 // 0 until there has been a step
	longer    int64 // the last step, if it was longer than interval
	repeats   uint8 // of longer, in a row
	missed    uint8 // senders that were not in seen, since the first there was last seen
	confirmed bool  // a second step has agreed with the interval
}

// A sighting is the sample that a sender sent last.
type sighting struct {
	sender write.Sender
	t      int64
}

// repeatsToLengthen is more than one outage gives, even if both senders had it.
const repeatsToLengthen = 4

// step moves a sighting to its sender's next sample, which may be an earlier one.
func (c *cadence) step(s *sighting, t int64) {
	step := t - s.t
	s.t = t
	alike := func(a, b int64) bool { return max(a-b, b-a) <= b/10 }
	length := max(step, -step)
	switch {
	case step == 0:
	case c.interval == 0:
		c.interval = length
	case length < c.interval || alike(length, c.interval):
		c.confirmed = c.confirmed || step > 0 && alike(length, c.interval)
		c.interval, c.longer, c.repeats = min(c.interval, length), 0, 0
	case !alike(step, c.longer):
		c.longer, c.repeats = max(step, 0), 1
	case c.repeats+1 < repeatsToLengthen:
		c.repeats++
	default:
		c.interval, c.longer, c.repeats, c.confirmed = length, 0, 0, true
	}
}

// reach is how long a sample keeps other senders out.
func (c *cadence) reach() int64 {
	if c.interval == 0 {
		return assumedInterval + scrapeSlack
	}
	return max(c.interval+scrapeSlack, leastReach)
}

// certainReach is the longest step that is surely no hole. A tenure is never split, so it must not rest on a guess.
func (c *cadence) certainReach() int64 {
	if !c.confirmed {
		return leastReach
	}
	return c.reach()
}

// encode writes times relative to the entry that last wrote the series.
func (e *election) encode(out *wire.Encoder, sender func(write.Sender)) {
	out.Varint(e.written)
	out.Count(len(e.tenures))
	for _, t := range e.tenures {
		sender(t.sender)
		out.Varint(e.written - t.through)
		out.Varint(t.through - t.from)
	}
	c := &e.cadence
	for _, s := range c.seen {
		sender(s.sender)
		out.Varint(e.written - s.t)
	}
	out.Varint(c.interval)
	out.Varint(c.longer)
	out.Byte(c.repeats)
	out.Byte(c.missed)
	out.Bool(c.confirmed)
}

func decodeElection(d *wire.Decoder, sender func() write.Sender) *election {
	e := &election{written: d.Varint()}
	e.tenures = make([]tenure, d.CountUpTo(mostTenures))
	for i := range e.tenures {
		t := &e.tenures[i]
		t.sender, t.through = sender(), e.written-d.Varint()
		t.from = t.through - d.Varint()
	}
	c := &e.cadence
	for i := range c.seen {
		c.seen[i] = sighting{sender(), e.written - d.Varint()}
	}
	c.interval, c.longer, c.repeats, c.missed, c.confirmed = d.Varint(), d.Varint(), d.Byte(), d.Byte(), d.Bool()
	return e
}

// end returns the time of the last sample that is in a tenure.
func (e *election) end() int64 {
	if len(e.tenures) == 0 {
		return math.MinInt64
	}
	return e.tenures[len(e.tenures)-1].through
}
