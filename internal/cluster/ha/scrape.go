package ha

import (
	"cmp"
	"math"
	"slices"
)

// This file rules on one scrape, and gives it its turn.

// A scrape is one timestamp of a claim.
type scrape struct {
	target *Target
	member *Member
	t      int64
	health Health
	cadence
	backwards bool // its witness has had a later sample
}

func (h *hearing) ruleScrape(f *Family, tg *Target, m *Member, c *Claim, i int) Verdict {
	s := scrape{target: tg, member: m}
	s.t, s.health = h.scrapeOf(tg, m, c, i)
	if !h.isTimely(s.t) { // It wins nothing, and its shards say why they refuse it.
		if s.t >= h.now.Oldest && tg.ruled(m, s.t, s.health) == Verdict_DROP {
			return Verdict_DROP
		}
		return Verdict_KEEP
	}
	var step int64
	if c.Up || !tg.HasUp {
		step = m.witness(c.Witnesses[i], s.t, tg)
		h.sender.followRound(s.t, c.Up, step > 0)
		s.backwards = step < 0
	}
	if !tg.HasUp { // Any one of its series may skip scrapes.
		step = s.t - m.Heard.Through
	}
	s.cadence = tg.cadence(s.t)
	h.sender.hear(s.t, s.patience()-gap, h.now.Stamp)
	if s.confirmed && !h.asV2() {
		h.sender.Slowest = max(h.sender.Slowest, s.interval)
	}
	m.Mourned = m.Mourned && s.t <= m.Heard.Through
	before := m.Heard.Through
	m.Heard.add(s.t, s.cadence)
	h.noteAbsence(m, before)
	if s.health == Health_ALIVE {
		before = m.Alive.Through
		m.Alive.add(s.t, s.cadence)
		h.noteLapse(m, before)
	}
	if c.Up || !tg.HasUp {
		h.relate(s)
	}
	if c.Up {
		s.followUp()
		h.sender.LastUp = max(h.sender.LastUp, min(s.t, h.now.Stamp))
	}

	if i == len(c.Times)-1 && !c.Up {
		s.followTrail(h.now.Stamp)
	}

	verdict := tg.ruled(m, s.t, s.health)
	if verdict == Verdict_DROP && tg.fillsTrail(m, s.t) {
		return Verdict_KEEP
	}
	if verdict == Verdict_UNDECIDED {
		verdict = h.decide(s)
		// If the two senders have one offset, the other's failed scrape may be stored at this very time.
		if verdict == Verdict_KEEP && verdictOf(tg.Failed, m.Sender, s.t) == Verdict_DROP {
			f.Contested = h.now.Stamp + minute
		}
	}
	switch verdict {
	case Verdict_KEEP:
		h.keep(s)
		h.sweepAfterRestart(s, step)
		h.sweepStrays(s)
		h.sweepFormerHolder(f, s)
		if c.Up || !h.awaitsUp(f, s) {
			h.sweepAfterUpgrade(s)
		}
	case Verdict_DROP:
		h.contend(s, c.Up)
	}
	return verdict
}

// isLive reports whether a scrape belongs among the live turns. The stale markers of a scrape
// that succeeded may come before the rest of it, so an unclear one goes by the scrape before, unless its up has failed.
func (s scrape) isLive() bool {
	return s.health == Health_ALIVE || s.health == Health_UNCLEAR && s.t != s.member.Down && distance(s.t, s.member.Alive.Through) <= s.reach()
}

// decide rules on a scrape that no turn covers.
func (h *hearing) decide(s scrape) Verdict {
	sender, turns, run := s.member.Sender, s.target.Failed, s.member.Heard
	if s.isLive() {
		turns, run = s.target.Live, s.member.Alive
	}
	before, after := around(turns, s.t)
	// A sender that has just had the target goes on with it. Any other starts a turn.
	continues := before.GetSender() == sender && s.t <= before.Last+s.patience()
	senior := !continues && h.expectsSenior(h.sender, s.t, h.dueBy(s))
	deposes := before.rivals(sender) && after == nil && before.Heir != sender
	young := run.isYoung(s.t, s.cadence)
	// A standby that finds a target first waits for the preferred sender, unless the target's holder has simply stopped.
	abandoned := s.isLive() && before != nil && before.Ended <= before.Last && s.t < before.Last+Lookback+2*s.interval
	// Nor does the last holder wait, whose scrapes may only have come out of order.
	waits := (senior || h.expectsBack(before, s)) && young && after == nil && !abandoned && before.GetSender() != sender && !s.isAlone()
	lastLive, _ := around(s.target.Live, s.t)
	tooSoon := s.followsTooSoon(before, young) || s.followsTooSoon(lastLive, young)
	// Nor does a target need a first scrape that comes just before another sender's.
	interval := cmp.Or(s.interval, usualInterval)
	needless := !continues && distance(s.t, run.From) < interval/2 && after.rivals(sender) && after.From-s.t < interval
	// These waits count on the sender's next scrapes being kept. If it delivers newest first, those have been dropped already.
	waited := s.backwards && covers(s.member.Barred, s.t+s.interval, s.interval/2)
	switch {
	case after == nil && s.givesWay(before), s.blocksReturn(before, run), (tooSoon || waits) && !waited, needless, h.nearUpgrade(s, after):
		s.bar(before, after)
		return Verdict_DROP
	case (senior || deposes) && h.mustWait(s.t):
		return Verdict_PUT_OFF
	case len(turns) == 0 && s.t > h.now.Seal+comebackWait && h.isIntroducing(s.t):
		h.reply.AskAgainAfter = second
		return Verdict_PUT_OFF
	}
	return Verdict_KEEP
}

// dueBy returns the timestamp that a twin cannot pass without having delivered a scrape like this one. A target without an up
// may trail its sender's others, as a rule with a query_offset does, and then trails the twin's as far.
func (h *hearing) dueBy(s scrape) int64 {
	if h.asV2() || s.target.HasUp {
		return s.t + s.patience()
	}
	return max(s.t, h.sender.Newest) + s.patience()
}

// expectsBack reports whether a target that has ended was a preferred sender's, which is still scraping. A new sender may be its twin, and have yet to prove so.
func (h *hearing) expectsBack(ended *Turn, s scrape) bool {
	other := h.senders[ended.GetSender()]
	if h.asV2() || other == nil || other.Rank >= h.sender.Rank || ended.Ended <= ended.Last || !h.mayBeTwin(ended.Sender, s.t) {
		return false
	}
	return other.Newest <= h.dueBy(s) && covers(other.Presence, s.t, gap)
}

// nearUpgrade reports whether a standby's scrape lies where the preferred sender must join its own scrapes to those that cluster version 1 stored.
func (h *hearing) nearUpgrade(s scrape, after *Turn) bool {
	end := h.sender.Inherited
	if s.t < end-2*s.patience() || s.t > end+s.patience() || !h.expectsSenior(h.sender, s.t, math.MaxInt64) {
		return false
	}
	return s.t <= end+s.reach() || after.rivals(s.member.Sender)
}

// bar drops a scrape for good. It joins those that were dropped before, but not across a turn of its own sender.
func (s scrape) bar(before, after *Turn) {
	margin := s.reach()
	if before.GetSender() == s.member.Sender {
		margin = min(margin, s.t-before.Through)
	}
	if after.GetSender() == s.member.Sender {
		margin = min(margin, after.From-s.t)
	}
	s.member.Barred = newest(cover(s.member.Barred, s.t, s.t, margin), mostTurns)
}

// isAlone reports whether a scrape's sender has had the target for a while, and no other sender has.
func (s scrape) isAlone() bool {
	own := s.member.Heard
	return !own.isYoung(s.t, s.cadence) && !slices.ContainsFunc(s.target.Members, func(m *Member) bool {
		return m != s.member && m.Heard.Through >= s.t-Lookback-s.interval
	})
}

// followsTooSoon reports whether another sender's next scrape is not yet overdue. That sender's turn does
// not reach so far while the interval is in doubt. If the interval is unknown, the newcomer's own scrapes soon show it.
func (s scrape) followsTooSoon(before *Turn, young bool) bool {
	switch {
	case !before.rivals(s.member.Sender) || before.Heir == s.member.Sender:
		return false
	case before.Heir != 0 && before == lastOf(s.target.Live):
		return s.t <= before.Last+s.interval+giveWayFor
	case s.interval == 0:
		return young && s.t < before.Last+Lookback
	}
	return s.t <= before.Last+s.reach()
}

// mustWait reports whether the sender's takeovers are put off. After an outage that stopped both senders,
// targets would otherwise go to the one that happens to try again first. No scrape waits until it is sealed.
func (h *hearing) mustWait(t int64) bool {
	return (h.recovering() || h.now.Stamp < h.sender.Returned+comebackWait) && t > h.now.Seal+comebackWait
}

// keep gives a scrape its turn, and has that reach past the next one.
func (h *hearing) keep(s scrape) {
	if h.nearUpgrade(s, nil) { // An earlier scrape's turn covers this one, and must end here.
		return
	}
	tg, sender := s.target, s.member.Sender
	if s.isLive() {
		if s.health == Health_ALIVE && s.t > lastOf(tg.Live).GetLast() {
			h.tally.Scrapes++
		}
		h.sweepAfterGivingWay(s)
		turns := len(tg.Live)
		i := s.extend(&tg.Live, s.health == Health_ALIVE)
		if i > 0 && tg.Live[i].From == s.t && tg.Live[i-1].rivals(sender) {
			h.sweepHandover(s, i)
			if len(tg.Live) > turns {
				h.tally.Handovers++
				h.awaitSweep(tg, i)
			}
		}
	}
	if next := tg.successorAt(sender, s.t); next > 0 {
		h.sweepHandover(s, next)
	}
	// vmagent may date a stale marker just after a scrape that succeeded. That ends no target with an up.
	if s.health == Health_ALIVE || !h.asV2() && tg.HasUp && s.isLive() {
		return
	}
	if own, _ := around(tg.Live, s.t); own.GetSender() == sender && s.t <= own.Through {
		own.Ended = max(own.Ended, s.t)
	}
	// A target with an up has failed only if that says so.
	if (!tg.HasUp || !s.isLive()) && verdictOf(tg.Failed, sender, s.t) != Verdict_DROP {
		s.extend(&tg.Failed, true)
	}
}

// extend puts a scrape into one of some turns, and returns that turn's index. Only a scrape that surely belongs there renews the turn.
func (s scrape) extend(turns *[]*Turn, renews bool) (i int) {
	sender := s.member.Sender
	before, _ := around(*turns, s.t)
	heir, ahead := s.heirOf(before), int64(0)
	if renews && heir == 0 {
		ahead = s.ahead()
	}
	*turns, i = grant(*turns, sender, s.t, ahead)
	u := (*turns)[i]
	u.Heir = heir
	if renews {
		u.Last = max(u.Last, s.t)
	}
	return i
}

// relate makes twins of the senders that have sent the same series of a target.
func (h *hearing) relate(s scrape) {
	tg, m := s.target, s.member
	for _, other := range tg.Members {
		if other == m || len(other.Witnesses) == 0 {
			continue
		}
		until := int64(0) // One sample of some series does not show that the two have one configuration.
		if tg.HasUp || m.Heard.Scrapes > 1 && !m.Guest && !other.Guest {
			until = min(m.Heard.Through, other.Heard.Through) + twinsLast + s.interval
		}
		h.sender.addTwin(other.Sender, until, tg.HasUp)
		h.senders[other.Sender].addTwin(m.Sender, until, tg.HasUp)
	}
}
