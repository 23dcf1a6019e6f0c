package ha

import (
	"math"
	"slices"
)

// Not every sample with a target's job and instance is part of a scrape, and not every name with a colon is a rule's.
// Remote write does not say which is which, so this file tells them apart by the times and values of the target's up.

// jitter is how far a scrape's timestamp may be from one interval after the last.
const jitter = 2

// lastUp returns the time of the last up that a member has sent, if there is one. The member may be nil.
func (tg *Target) lastUp(m *Member) (t int64, ok bool) {
	if !tg.HasUp || len(m.GetWitnesses()) == 0 {
		return 0, false
	}
	return m.Witnesses[0].Time, true
}

// scrapesAt reports whether t is a whole number of intervals from a sender's last up.
func (tg *Target) scrapesAt(sender uint64, t int64) bool {
	up, ok := tg.lastUp(tg.member(sender))
	if !ok || t == up {
		return ok
	}
	interval := tg.cadence(up).interval
	return interval > 0 && (distance(t, up)+jitter)%interval <= 2*jitter
}

// scrapesColons reports whether a claim's series are scraped, though their names have colons, as vLLM's do.
// That shows once they have the timestamp of an up. The family may be nil.
func (f *Family) scrapesColons(sender uint64, c *Claim) bool {
	return slices.ContainsFunc(f.GetTargets(), func(tg *Target) bool {
		up, ok := tg.lastUp(tg.member(sender))
		if tg.Colons || !ok {
			return tg.Colons
		}
		next := up + tg.cadence(up).interval
		return slices.ContainsFunc(c.Times, func(t int64) bool { return t == up || distance(t, next) <= jitter })
	})
}

// scrapeOf returns the time and the health by which one of a claim's timestamps is ruled on.
func (b *Book) scrapeOf(tg *Target, m *Member, c *Claim, i int) (t int64, health Health) {
	t, health = c.Times[i], c.Healths[i]
	up, ok := tg.lastUp(m)
	if c.Up || !ok {
		return t, health
	}
	if m.Derives { // A rule's results must not hold a target that their sender cannot reach.
		health = Health_UNCLEAR
	}
	if t <= up || !b.isTimely(up) || !b.isTimely(t) {
		return t, health
	}
	pace, now := tg.cadence(up), b.state.Stamp
	// A timestamp from an exporter's fast clock would win a turn before any sender could be overdue.
	ahead := t > now+leastSlack && t > up+pace.reach() && (now <= up+pace.patience() || !b.asV2() && now <= up+2*Lookback)
	// A standby may be later than that clock is fast.
	ahead = ahead || tg.Lead != 0 && t > up+pace.reach() && distance(t-up, int64(tg.Lead)) <= pace.reach() && tg.ruled(m, up, health) == Verdict_DROP
	// One from between two scrapes would make the holder's turn, and so a takeover, up to an interval longer.
	between := t < up+pace.interval-second && m.Down == 0 && tg.ruled(m, up, health) == Verdict_KEEP && tg.ruled(m, t, health) == Verdict_KEEP
	if ahead || between {
		return up, health
	}
	return t, health
}

// newLead returns the lead that a claim shows its target to have, or 0 if that is none, or is known.
func (b *Book) newLead(tg *Target, m *Member, c *Claim) int32 {
	t, now := c.last(), b.state.Stamp
	up, ok := tg.lastUp(m)
	if b.asV2() || c.Up || !ok || t <= now+leastSlack || !b.isTimely(t) {
		return 0
	}
	if pace := tg.cadence(up); t <= up+pace.reach() || now > up+pace.reach() || distance(t-up, int64(tg.Lead)) <= pace.reach() {
		return 0
	}
	return int32(min(t-up, math.MaxInt32))
}

// followUp takes in a member's up.
func (s scrape) followUp() {
	m := s.member
	if s.health == Health_ALIVE {
		m.Down, m.Derives = 0, false
		return
	}
	if m.Down == 0 && !slices.Contains(m.Failures, s.t) {
		m.Failures = newest(append(m.Failures, s.t), 2)
	}
	m.Alive.PromptFrom = max(m.Alive.PromptFrom, s.t)
	// Samples from half an interval later may be of the next scrape, and have overtaken this one.
	between := m.Down != 0 && m.Down < m.Alive.Through && m.Alive.Through < s.t+s.interval/2
	m.Down, m.Derives = s.t, m.Derives || between
}
