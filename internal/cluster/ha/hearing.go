package ha

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"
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

	h.tab.touch(h.overlapping(f, home)...)
	p := h.place(f, home, c)
	if same := p.alike(); same != nil {
		home = h.merge(f, []*Target{home, same})
		h.tab.touch(h.overlapping(f, home)...)
		p = h.place(f, home, c)
	}
	p.dropLapsedCensuses()
	home.Written = h.now.Stamp
	if span := p.probe(); span != nil {
		return &Ruling{Probe: span}
	}
	tg := p.judge()
	tg.Written, tg.Colons = h.now.Stamp, tg.Colons || c.Colons
	if c.Target == 0 {
		shared := appendLabelHashes(nil, c.Labels)
		home.narrow(shared)
		tg.narrow(shared)
	}
	m := tg.join(h.report.Sender, h.now.Stamp)
	m.Guest = tg != home
	h.noteEnds(tg, m, c)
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
