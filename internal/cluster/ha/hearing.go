package ha

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"
)

const (
	// A sender's scrape is prompt if the holder is at most promptWithin ahead of it when it arrives.
	// That is half of the least delay at which it would lose a target, so a late sender does not come and go.
	promptWithin = (leastSlack + gap) / 2
	// giveWayFor, and one interval, is how long a holder's scrapes are dropped to let its heir in.
	// If the heir has died, the target is then back within the promised 30 s and two scrapes.
	giveWayFor = 28 * second
)

// A hearing rules on the claims of one report.
type hearing struct {
	group
	report   *Report
	sender   *Sender // nil if there is no room for it
	backfill bool
	tally    *Tally
	reply    *Reply
}

// A scrape is one timestamp of a claim.
type scrape struct {
	target *Target
	member *Member
	t      int64
	health Health
	cadence
	backwards bool // its witness has had a later sample
}

// tooNewFrom returns the index of a claim's first time that shards refuse as too new, or -1.
func (h *hearing) tooNewFrom(c *Claim) int {
	return slices.IndexFunc(c.Times, func(t int64) bool { return !h.asV2() && t > h.now.Newest })
}

// ruleTimely is rule, except that a time which is too new has no bearing on the claim's others.
func (h *hearing) ruleTimely(c *Claim) *Ruling {
	n := h.tooNewFrom(c)
	if n <= 0 {
		return h.rule(c)
	}
	timely := proto.CloneOf(c)
	timely.Times, timely.Healths, timely.Witnesses = c.Times[:n], c.Healths[:n], c.Witnesses[:n]
	ruling := h.rule(timely)
	if len(ruling.Verdicts) > 0 {
		ruling.Verdicts = append(ruling.Verdicts, slices.Repeat([]Verdict{Verdict_KEEP}, len(c.Times)-n)...)
	}
	return ruling
}

func (h *hearing) rule(c *Claim) *Ruling {
	if h.sender == nil {
		return &Ruling{Verdicts: slices.Repeat([]Verdict{Verdict_NO_ROOM}, len(c.Times))}
	}
	hash := c.familyHash()
	f := h.state.Families[hash]
	if c.Colons && !f.scrapesColons(h.report.Sender, c) {
		return &Ruling{FromRules: true, ScrapedIn: hash}
	}
	if f == nil {
		f = &Family{Key: bytes.Clone(c.Family), Group: h.report.Group}
	}
	h.openTab(hash, f)
	home, split, settled := h.find(f, c)
	if split {
		return &Ruling{Split: f.Apart}
	}
	if !settled && c.Target == 0 {
		home = h.identify(f, c)
	}
	if home == nil {
		return h.ruleByGroup(c)
	}
	h.state.Families[hash] = f
	defer h.closeTab()

	h.tab.touch(h.beside(f, home)...)
	p := h.place(f, home, c)
	if same := p.alike(); same != nil {
		home = h.merge(f, []*Target{home, same})
		h.tab.touch(h.beside(f, home)...)
		p = h.place(f, home, c)
	}
	p.dropLapsedCensuses()
	home.Written = h.now.Stamp
	if span := p.probe(); span != nil {
		return &Ruling{Probe: span}
	}
	tg := p.judge()
	tg.Written, tg.Colons = h.now.Stamp, tg.Colons || c.Colons
	m := tg.join(h.report.Sender, h.now.Stamp)
	m.Guest = tg != home
	if _, sentUp := tg.lastUp(m); c.Up && !sentUp && !h.backfill {
		h.meet(tg)
	}
	if !m.Guest && p.isUnsure(m) {
		h.reply.AskAgainAfter = second
		return &Ruling{Verdicts: slices.Repeat([]Verdict{Verdict_PUT_OFF}, len(c.Times))}
	}
	tg.Lead = cmp.Or(h.newLead(tg, m, c), tg.Lead)
	ruling := p.newRuling(tg)
	var doubt *trial
	if tg == home {
		doubt = p.trial()
	}
	if h.asV2() && doubt != nil && !c.Packed && len(p.own(ruling.Taken)) > 0 {
		return &Ruling{Pack: true, Taken: ruling.Taken}
	}
	for i := range c.Times {
		if h.backfill {
			ruling.Verdicts[i] = h.ruleBackfill(tg, c, i)
		} else {
			ruling.Verdicts[i] = h.ruleScrape(f, tg, m, c, i)
		}
	}
	ruling.Contested = ruling.Contested || h.now.Stamp < f.Contested
	p.watch()
	var doubted []uint64
	if tg == home {
		doubted = p.doubted(ruling.Verdicts)
	}
	if len(doubted) > 0 && c.Packed {
		p.keepInDoubt(doubted, ruling.Verdicts)
	}
	kept := tg == home && slices.Contains(ruling.Verdicts, Verdict_KEEP)
	switch {
	case kept && doubt != nil && !h.asV2():
		ruling.withhold()
		kept = false
	case kept && doubt != nil && c.Packed:
		p.setAside(doubt, ruling)
		kept = false
	case kept && len(home.Parcels) > 0 && len(p.own(ruling.Taken)) > 0:
		h.release(f, home)
	}
	p.record(kept)
	h.review(tg)
	if (c.Up || !tg.HasUp) && h.isWatched(tg) {
		h.partStrangers(tg)
	}
	if c.Up && (h.isWatched(tg) || tg.isDivided()) {
		h.divide(f, tg)
	}
	tg.Live, tg.Failed = newest(tg.Live, mostTurns), newest(tg.Failed, fewTurns)
	if !h.roomy() {
		tg.Live, m.Barred = newest(tg.Live, fewTurns), newest(m.Barred, fewTurns)
	}
	if len(doubted) > 0 && !c.Packed { // It gets the same verdicts when it is made again.
		return c.askToPack(doubted)
	}
	if ruling.Terms = p.terms(tg, ruling); ruling.Terms != nil && doubt != nil {
		ruling.Terms.Rival = doubt.rival.Owner
	}
	if seen := ruling.sighting(c); seen != nil && c.Target == 0 && !h.backfill && h.isTimely(seen.Time) {
		f.sight(h.report.Sender, seen, h.now.Stamp)
	}
	return ruling
}

// ruleByGroup rules on a target that there is no room for. It keeps the preferred sender of those that were scraping anything then.
func (h *hearing) ruleByGroup(c *Claim) *Ruling {
	ruling := &Ruling{}
	for _, t := range c.Times {
		verdict := Verdict_KEEP
		if h.isTimely(t) {
			h.sender.hear(t, mostSlack, h.now.Stamp)
			if h.expectsSenior(h.sender, t, math.MaxInt64) {
				verdict = Verdict_DROP
			}
		}
		ruling.Verdicts = append(ruling.Verdicts, verdict)
	}
	if !h.asV2() {
		ruling.Terms = &Terms{Sender: h.report.Sender, Near: cadence{}.patience()}
	}
	return ruling
}

// isTimely reports whether shards take a remote write at t.
func (b *Book) isTimely(t int64) bool { return b.now.Seal < t && t <= b.now.Newest }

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

// ruleBackfill goes by the turns alone, since history says nothing of who is scraping now.
func (h *hearing) ruleBackfill(tg *Target, c *Claim, i int) Verdict {
	t, sender := c.Times[i], h.report.Sender
	if verdictOf(tg.Live, sender, t) == Verdict_DROP {
		return Verdict_DROP
	}
	if h.now.Oldest <= t && t <= h.now.Newest && c.Healths[i] == Health_ALIVE {
		var ahead int64
		if i+1 < len(c.Times) && c.Times[i+1] <= t+Lookback {
			ahead = c.Times[i+1] - t
		}
		tg.Live, _ = grant(tg.Live, sender, t, ahead)
	}
	return Verdict_KEEP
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
	if m.Heard.add(s.t, s.cadence); before != 0 && m.Heard.From > before && !h.asV2() {
		m.Absences = newest(append(m.Absences, &Span{From: before, Through: s.t}), mostAbsences)
	}
	if s.health == Health_ALIVE {
		m.Alive.add(s.t, s.cadence)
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
	senior := !continues && h.expectsSenior(h.sender, s.t, s.t+s.patience())
	deposes := before.rivals(sender) && after == nil && before.Heir != sender
	young := run.isYoung(s.t, s.cadence)
	// A standby that finds a target first waits for the preferred sender, unless the target's holder has simply stopped.
	abandoned := s.isLive() && before != nil && before.Ended <= before.Last && s.t < before.Last+Lookback+2*s.interval
	// Nor does the last holder wait, whose scrapes may only have come out of order.
	waits := senior && young && after == nil && !abandoned && before.GetSender() != sender && !s.isAlone()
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

// givesWay reports whether a holder's scrape is dropped, to make a gap before its heir's turn.
// That starts only once the turn ends soon after its last scrape, or the gap would be a scrape longer.
func (s scrape) givesWay(own *Turn) bool {
	if own.GetSender() != s.member.Sender || own.Heir == 0 {
		return false
	}
	return own.Through <= own.Last+mostSlack && s.t <= own.Last+s.interval+giveWayFor
}

// blocksReturn reports whether a sender's new run starts just after a holder has given way in vain.
// The gap before a turn that started here would drop the other senders' scrapes for longer than a takeover may last.
func (s scrape) blocksReturn(before *Turn, run *Run) bool {
	if before.GetHeir() == 0 {
		return false
	}
	back := before.Last + 2*s.interval + giveWayFor
	if s.t <= back || s.t > back+gap || run.From <= before.Through+gap || run.From > s.t {
		return false
	}
	return slices.ContainsFunc(s.target.Members, func(m *Member) bool {
		return m != s.member && m.Sender != before.Heir && m.Alive.Through >= before.Last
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
	if s.health == Health_ALIVE {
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

// heirOf returns the heir of a turn of the scrape's sender, or 0 if there is none that is still expected.
func (s scrape) heirOf(own *Turn) uint64 {
	heir := s.target.member(own.GetHeir())
	if heir == nil || own.Sender != s.member.Sender {
		return 0
	}
	if s.t > min(heir.Heard.Through, max(own.Last, own.Ended))+s.interval+giveWayFor {
		return 0
	}
	return own.Heir
}

// outlasts reports whether a sender's scrapes have all succeeded while the holder's have twice begun to fail, in short order.
// Such a holder would otherwise renew its turn each time before it could be taken over.
func (s scrape) outlasts(holder *Turn) bool {
	failures := s.target.member(holder.Sender).GetFailures()
	return s.health == Health_ALIVE && len(failures) == 2 && failures[0] > max(s.t-4*s.interval, s.member.Alive.PromptFrom+s.interval)
}

// contend makes the sender of a dropped scrape the holder's heir, if it is preferred or outlasts the holder, and has been prompt for three scrapes.
// So after a fault all targets return to one sender.
func (h *hearing) contend(s scrape, isUp bool) {
	holder, run, sender := lastOf(s.target.Live), s.member.run(s.health), s.member.Sender
	if s.health != Health_ALIVE {
		holder = lastOf(s.target.Failed)
	}
	if !holder.rivals(sender) || s.member.Guest || h.areStrangers(sender, holder.Sender) { // Those may lack some of the holder's series.
		return
	}
	if !h.outranks(sender, holder.Sender) && !s.outlasts(holder) && !s.target.member(holder.Sender).GetGuest() {
		return
	}
	if up, _ := s.target.lastUp(s.member); !h.asV2() && s.target.HasUp && s.t > up+s.patience() { // Its series may be another site's.
		return
	}
	within := int64(promptWithin)
	if !isUp { // A series may have a timestamp of its own, from some seconds before its scrape.
		within *= 2
	}
	if s.t == run.Through && holder.Last > s.t+within {
		run.PromptFrom = s.t
	}
	if s.t-run.PromptFrom >= max(s.interval*3/2, leastSlack) && s.t >= holder.From && h.outranks(sender, holder.Heir) {
		holder.Heir = sender
	}
}
