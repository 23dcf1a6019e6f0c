package elections

import (
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/cluster/write"
)

const (
	// A sample stands for its series until the next is overdue by scrapeSlack, which is how long Prometheus
	// may gather a batch, and for at least leastReach, which outlasts a request that fails and its retry.
	scrapeSlack, leastReach = 5_000, 15_000
	// safeReach is what a takeover may last even at ten scrapes a second, so a wrong guess at the interval loses nothing
	// within it. It is over half of Prometheus's default interval, so one sender of such a pair always keeps the other out.
	safeReach = 30_200
	// steadyRun is how many equal steps in a row outweigh a shorter one, and how many prompt samples in a row claim a series.
	steadyRun = 3
	// likelyInterval is the longest at which Prometheus does not lose sight of a series between two scrapes, and some slack.
	likelyInterval = 5*60_000 + scrapeSlack
	// A target follows mostSenders, with a bit of a byte for each. A series may always follow ownSenders; see State.seat.
	ownSenders, mostSenders = 4, 8
)

// A cadence infers a series' scrape interval from the steps between each sender's samples, in milliseconds.
//
// A step may be an outage, and an interval that is too long would take an outage for a scrape. So it is the
// shortest step, until two senders keep making a longer one, and it counts in full only between senders that keep to it.
type cadence struct {
	seen     []sighting
	interval int64 // 0 until there has been a step
	proven   bool  // two senders have kept making that step
	forgot   bool  // it has given up a sighting, so a sender that seems new may have seen the series all along
}

// A sighting is the sample that a sender sent last.
type sighting struct {
	sender write.Sender
	t      int64
	step   int32 // to t, or 0 if that was backwards or over 24 days
	run    uint8 // of steps like it, up to steadyRun; 0 until it has made one
	onBeat bool  // it has made a step of one interval, and since then only whole numbers of them
	age    uint8 // how many samples it has sent since its last stale marker or missed scrape
	prompt uint8 // how many of them in a row, up to steadyRun, came before any other sender could have taken over
}

// tolerance is how far a step may be from an interval, or from a multiple of it.
func tolerance(interval int64) int64 { return min(max(interval/50, stepJitter), scrapeSlack/2) }

func alike(step, interval int64) bool {
	return max(step-interval, interval-step) <= tolerance(interval)
}

// steadyAt reports whether the sender keeps making that step.
func (s *sighting) steadyAt(step int64) bool {
	return s.run == steadyRun && alike(int64(s.step), step)
}

// of returns a sender's sighting, which is empty if it has none.
func (c *cadence) of(sender write.Sender) *sighting {
	for i := range c.seen {
		if c.seen[i].sender == sender {
			return &c.seen[i]
		}
	}
	return &unseen
}

var unseen sighting // never written

// observe is told of every sample and stale marker, kept or not, before the rule is applied to it. A marker stands
// where the next scrape would have, so it shows the interval of a series that never lasts for two.
func (c *cadence) observe(o offer, healthy bool) {
	s := c.place(o)
	switch step := o.t - s.t; {
	case s.sender != o.sender: // It has not let this series down, so one prompt sample is enough.
		c.forgot = c.forgot || s.sender != 0
		*s = sighting{sender: o.sender, t: o.t, prompt: steadyRun - 1}
		if c.forgot {
			s.age = 1
		}
	case step == 0:
		return
	default:
		c.learn(s, step)
		if max(step, -step) > c.overdueAfter() {
			s.age, s.prompt = 0, 0
		}
	}
	s.age, s.prompt = min(s.age, math.MaxUint8-1)+1, min(s.prompt+1, steadyRun)
	if o.marker {
		s.age = 0
	}
	for i := range c.seen {
		if !healthy || c.seen[i].t > o.t+c.slack() {
			s.prompt = 0
		}
	}
}

// place returns the sighting of an offer's sender, or else the one to give up for it: a silent sender's, or the worst one's.
// If the oldest always went, five senders that take turns would each be forgotten before its next sample.
func (c *cadence) place(o offer) *sighting {
	if len(c.seen) < ownSenders && c.of(o.sender) == &unseen {
		c.widen()
	}
	oldest, worst := &c.seen[0], &c.seen[0]
	for i := range c.seen {
		s := &c.seen[i]
		if s.sender == o.sender || s.sender == 0 {
			return s
		}
		if s.t < oldest.t {
			oldest = s
		}
		if worst.sender.Outranks(s.sender) {
			worst = s
		}
	}
	if c.interval > 0 && o.t-oldest.t > c.takeover() {
		return oldest
	}
	return worst
}

// widen adds an empty sighting, and no capacity beyond it.
func (c *cadence) widen() { c.seen = slices.Concat(c.seen, []sighting{{}}) }

// learn takes in the step to a sender's next sample, which may be an earlier one.
func (c *cadence) learn(s *sighting, step int64) {
	switch {
	case step < 0 || step != int64(int32(step)):
		s.step, s.run = 0, 1
	case alike(step, int64(s.step)):
		s.step, s.run = int32(step), min(s.run+1, steadyRun)
	default:
		s.step, s.run = int32(step), 1
	}
	s.t += step

	switch length := max(step, -step); {
	case c.interval > 0 && alike(length, c.interval):
		c.interval, s.onBeat = min(c.interval, length), true
	case c.interval == 0 || length < c.interval || s.run == steadyRun && c.steadyAt(length) > 1:
		c.interval, c.proven = length, false
		for i := range c.seen {
			c.seen[i].onBeat = c.seen[i].steadyAt(length)
		}
		s.onBeat = true
	case min(length%c.interval, c.interval-length%c.interval) > tolerance(c.interval):
		s.onBeat = false
	}
	c.proven = c.proven || c.steadyAt(c.interval) > 1
}

// steadyAt counts the senders that keep making that step.
func (c *cadence) steadyAt(step int64) (senders int) {
	for i := range c.seen {
		if c.seen[i].steadyAt(step) {
			senders++
		}
	}
	return senders
}

// overdueAfter is how long after a sample the next should have come, if the interval is right.
func overdueAfter(interval int64) int64 {
	if interval == 0 {
		return safeReach
	}
	return max(interval+scrapeSlack, leastReach)
}

func (c *cadence) overdueAfter() int64 { return overdueAfter(c.interval) }

// slack is how far another sender may get ahead of a sample that has yet to arrive, without taking the series over.
func (c *cadence) slack() int64 {
	if c.interval == 0 {
		return scrapeSlack
	}
	return c.overdueAfter() - c.interval
}

// gap is what lies at least between two senders' samples: as long as a scrape may take, if the interval allows.
func (c *cadence) gap() int64 {
	if c.interval == 0 {
		return scrapeTimeout
	}
	return min(max(c.interval-1, tenureGap), scrapeTimeout)
}

// takeover is how long a series may go without samples, if the interval is right.
func (c *cadence) takeover() int64 { return 30_000 + 2*c.interval }

// trusted reports whether two senders have both shown the interval. Three may have taken two turns before any
// has made a step. So that they do not take a third, a rival that has made none yet is then taken to be on the beat,
// unless the step is so long that it is more likely an outage.
func (c *cadence) trusted(sender, rival write.Sender) bool {
	r, three := c.of(rival), len(c.seen) > 2 && c.interval <= likelyInterval
	return c.of(sender).onBeat && (r.onBeat || three && r.run == 0)
}

// claimant returns the best sender that outranks a series' holder, and has lately been prompt. It is 0 if there is none.
func (c *cadence) claimant(last tenure) (best write.Sender) {
	for i := range c.seen {
		s := &c.seen[i]
		if s.prompt == steadyRun && s.sender.Outranks(last.sender) && last.through <= s.t+c.slack() && (best == 0 || s.sender.Outranks(best)) {
			best = s.sender
		}
	}
	return best
}
