package ha

import (
	"bytes"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/version"
)

// The samples of a plea wait in the book, as a parcel, for as long as a takeover may last. A query node then probes for them
// again, and pleads for those that still have no other sender's near them. They are stored, unless their series came and
// went while another sender delivered the target: that is a version of something that the other has, and would count twice.

// stuckFor is for how many takeovers each parcel may wait for a holder of which one queue seems stuck. Its backlog keeps the target one sender's.
const stuckFor = 6

// An appeal is about some samples of one sender and one target.
type appeal struct {
	group
	family      *Family
	target      *Target // nil if there was no room for it, or it has been merged since
	plea        *Plea
	first, last int64
	cadence
}

func (b *Book) appealOf(p *Plea) appeal {
	a := appeal{group: group{Book: b}, family: b.state.Families[p.FamilyHash], plea: p, first: slices.Min(p.Times), last: slices.Max(p.Times)}
	if a.family != nil {
		a.group, a.target = b.in(a.family.Group), a.family.withID(p.Target)
	}
	if a.target != nil {
		a.cadence = a.family.paceOf(a.target, a.last)
	}
	return a
}

// afterUpgrade is the longest that samples wait once the cluster stores every sender's.
const afterUpgrade = 45_000

// isPressed reports whether the samples would be sealed if they waited any longer, or if no more can be learned of them.
// After an upgrade the book hears of no sender, so it only leaves the other sender's scrape the time to be stored.
func (a appeal) isPressed() bool {
	if a.now.Version >= version.V5 && a.state.Stamp >= a.last+min(a.takeover(), afterUpgrade) {
		return true
	}
	seal := a.comingSeal()
	return a.first <= seal+min(max((a.state.Stamp-seal)/4, comebackWait), Lookback)
}

// hasRoom reports whether the samples fit into the book. They leave an eighth of it to new targets.
func (a appeal) hasRoom() bool {
	p := a.plea
	return a.bytes+parcelBytes(p.Samples, p.Series, p.Times)+singleBytes*int64(len(p.Series)) <= a.now.Room/4*3
}

// isPutOff reports whether new samples must wait in their sender. They do so no longer than they would in the book, if there is room for their turns.
func (a appeal) isPutOff() bool {
	switch {
	case a.plea.Parcel != 0 || a.plea.Early || !slices.ContainsFunc(a.plea.Times, a.isTimely):
		return false
	case a.target == nil, a.isOvertaken():
		return true
	case a.hasRoom():
		return false
	}
	fresh := slices.DeleteFunc(sortedSet(a.plea.Series), func(hash uint64) bool { return len(a.family.Singles[hash].GetTurns()) > 0 })
	if len(fresh) == 0 {
		return false
	}
	return a.bytes+singleBytes*int64(len(fresh)) > a.now.Room/8*7 || !a.isPressed() && a.state.Stamp < a.first+a.takeover()
}

func sortedSet[T int64 | uint64](list []T) []T {
	return slices.Clone(slices.Compact(slices.Sorted(slices.Values(list))))
}

// isDue reports whether samples that arrived at some stamp have waited for long enough.
func (a appeal) isDue(arrived int64) bool {
	tg, now := a.target, a.state.Stamp
	if a.isPressed() {
		return true
	}
	if own := lastOf(tg.Live); len(tg.Members) == 1 && own != nil && own.Last > a.last && (a.plea.Rival == 0 || slices.Contains(tg.Census.GetStored(), true)) {
		return true // The sender has the target to itself, and its later scrapes are being stored.
	}
	wait := a.takeover()
	if a.interval == 0 {
		wait = longestWait()
		if slowest := a.senders[a.plea.Sender].GetSlowest(); slowest != 0 {
			wait = min(wait, cadence{interval: max(slowest, usualInterval)}.near())
		}
	}
	if a.plea.Rival != 0 && len(tg.Members) == 1 && now >= tg.Written+a.patience()-gap {
		return true // A new sender has stopped without proving a standby.
	}
	stuck := min(a.senders[a.holderAt(a.last).GetSender()].GetStuckUntil(), arrived+stuckFor*a.takeover())
	return now >= max(arrived, a.state.Outage)+wait && now >= stuck
}

// holderAt returns the turn of another sender that has delivered the target within a takeover of t, or nil.
func (a appeal) holderAt(t int64) *Turn {
	for _, turns := range [...][]*Turn{a.target.Live, a.target.Failed} {
		for _, u := range slices.Backward(turns[:turnAfter(turns, t+a.takeover())]) {
			if max(u.Last, u.Ended) < t-a.takeover() {
				break
			}
			if u.rivals(a.plea.Sender) {
				return u
			}
		}
	}
	return nil
}

// isAlone reports whether no sender that may be a twin has delivered the target around t.
func (a appeal) isAlone(t int64) bool {
	if held := a.holderAt(t); held != nil {
		return a.areStrangers(a.plea.Sender, held.Sender) && (a.target.isDivided() || !a.target.HasUp)
	}
	if slices.ContainsFunc(a.state.Families[a.plea.ScrapedIn].GetTargets(), func(tg *Target) bool { return tg.Colons && len(tg.Members) > 1 }) {
		return false
	}
	h := hearing{group: a.group, sender: a.senders[a.plea.Sender]}
	return a.plea.Rival == 0 || h.kinship(a.plea.Rival, t) != sharesUp
}

// lasts reports whether a stint is longer than any takeover, or the holder has had a scrape well within it. What the holder does later has no bearing.
func (a appeal) lasts(s *Stint) bool {
	if s.Samples < leastLasting {
		return false
	}
	if s.Through-s.From >= a.takeover() {
		return true
	}
	first, last := s.Through, s.From
	for _, held := range slices.Backward(a.target.Live[:turnAfter(a.target.Live, s.Through)]) {
		if held.Last < s.From {
			break
		}
		if m := a.target.member(held.Sender); m != nil && m.Sender != s.Sender {
			if from, through := m.delivered(max(s.From, held.From), min(s.Through, held.Last), a.interval); from <= through {
				first, last = min(first, from), max(last, through)
			}
		}
	}
	return s.Through-s.From > a.reach() && last-first > max(a.interval, gap)
}

// delivered narrows some times in a member's turn, until neither end lies where its scrapes were missing, failed or dropped.
// A dropped scrape may have had any series, so only the longer side of one is left. If nothing is, from comes after through.
func (m *Member) delivered(from, through, interval int64) (int64, int64) {
	for moved := true; moved && from <= through; {
		moved = false
		avoid := func(after, before int64) {
			if after < from && from < before {
				from, moved = before, true
			}
			if after < through && through < before {
				through, moved = after, true
			}
		}
		for _, lapse := range m.Past.GetLapses() {
			if lapse.From < m.Alive.From { // A backlog may have filled it.
				avoid(lapse.From, min(lapse.Through, m.Alive.From))
			}
		}
		for _, dropped := range m.Barred {
			switch after, before := dropped.From-interval, dropped.Through+interval; {
			case dropped.From < from || through < dropped.Through:
				avoid(after, before)
			case after-from > through-before:
				through, moved = min(after, dropped.From-1), true
			default:
				from, moved = max(before, dropped.Through+1), true
			}
		}
	}
	return from, through
}

// survives reports whether a stint goes on with a lasting one, and only failed scrapes of its sender lie between them.
func (a appeal) survives(single *Single, s *Stint) bool {
	return slices.ContainsFunc(a.target.member(s.Sender).GetPast().GetLapses(), func(lapse *Span) bool {
		old := single.stintAt(s.Sender, lapse.From, 0)
		return s.Samples > 0 && s.From == lapse.Through && old.GetLasting() && !old.Yielded
	})
}

// runsOn reports whether a stint is a part of a longer series, which goes on in its sender's next turn and has newest as its last sample.
// One that begins only in the gap before that turn may replace a series that still shows.
func (a appeal) runsOn(s *Stint, newest int64, continues bool) bool {
	held, next := around(a.target.Live, s.Through)
	if s.Ended != 0 || !held.rivals(s.Sender) || next.GetSender() != s.Sender || next.From > s.Through+a.reach() || newest < next.From {
		return false
	}
	if old := a.senders[held.Sender]; old.GetNewest() <= held.Last+a.reach() && a.now.Stamp < old.GetAdvanced()+outageAfter {
		return false // The rest of that one's last scrape may be on its way.
	}
	// A turn that the stint spans must have had several scrapes. Its new series wait for its sweep, so until then it may only seem to lack this one.
	unswept := slices.ContainsFunc(a.target.Sweeps, func(sweep *Sweep) bool { return sweep.At == held.From-1 })
	last := a.target.lastStored(held)
	lacked := s.From < last && (held.From < s.From || last-held.From > gap*3/4 && !unswept)
	return continues || newest-s.From > a.reach() && s.Samples >= leastLasting && lacked
}

// noteSingles has the sender's single series swept if it dies.
func (a appeal) noteSingles() {
	if m := a.target.member(a.plea.Sender); m != nil {
		m.HasSingles = true
	}
}

// mayLast reports whether a stint that cannot wait goes on, and is not merely in the gap before its sender's own turn.
func (a appeal) mayLast(s *Stint) bool {
	held, next := around(a.target.Live, s.Through)
	if held.rivals(s.Sender) && s.Through > held.Last+a.reach() {
		return false
	}
	return a.now.Stamp < s.Heard+a.near() && (next.GetSender() != s.Sender || next.From > s.From+a.takeover())
}

// answer rules on a committed plea.
func (b *Book) answer(p *Plea) *Terms {
	a := b.appealOf(p)
	answer := &Terms{Sender: p.Sender, Timely: &Span{From: b.now.Seal + 1, Through: b.now.Newest}}
	switch {
	case !slices.ContainsFunc(p.Times, b.isTimely):
		return answer
	case p.Early:
		return a.holdBack()
	case a.target == nil || a.isPutOff() || a.isOutdated():
		return &Terms{PutOff: true}
	}
	b.openTab(p.FamilyHash, a.family)
	defer b.closeTab()
	b.tab.touch(a.target)
	if p.Parcel == 0 {
		pressed := a.isPressed() || !a.hasRoom()
		if !a.decide(pressed, pressed) {
			parcel := &Parcel{Samples: bytes.Clone(p.Samples), Series: sortedSet(p.Series), Times: sortedSet(p.Times), Sender: p.Sender}
			parcel.Rival, parcel.Ceded, parcel.ScrapedIn = p.Rival, p.Ceded, p.ScrapedIn
			a.target.Doubted = b.addParcel(a.target.Doubted, parcel)
		}
		a.suspectQueue()
	} else {
		parcel := parcelOf(a.target.Doubted, p.Parcel)
		due := a.isDue(parcel.Arrived)
		if answer.PutOff = !a.decide(due, a.isPressed()); answer.PutOff {
			if parcel.Hurried = false; due {
				parcel.Adjourned = b.now.Stamp
			}
		}
	}
	answer.Series = a.family.turnsOf(p.Series)
	return answer
}

// decide gives turns to the samples that are to be stored, and reports whether all the others may be dropped. If pressed, they may.
func (a appeal) decide(due, pressed bool) (decided bool) {
	p, now := a.plea, a.now.Stamp
	stints := make([]*Stint, len(p.Times))
	for i, t := range p.Times {
		if a.isTimely(t) && !a.isOthers(p.OtherStates[uint32(i)]) {
			stints[i] = a.family.note(p, i, a.cadence, now)
		}
	}
	decided, hurry := true, false
	for i, stint := range stints {
		if stint == nil {
			continue
		}
		t, single := p.Times[i], a.family.Singles[p.Series[i]]
		open, alone := stint.Ended == 0 && now < stint.Heard+a.pause(), a.isAlone(t)
		// A stint also counts the samples that only arrived before the holder's.
		lasts := a.lasts(stint) && (t > stint.From || p.Standings[i] != Standing_OVERTAKEN) || single.resumes(stint) || a.survives(single, stint)
		goesOn := due && a.goesOn(single, stint, p.Previous[i])
		if !stint.RunsOn && due && a.runsOn(stint, p.Newest[i], goesOn && stint.From <= p.Previous[i]+a.reach()) {
			stint.RunsOn, hurry = true, true
		}
		if !stint.Lasting && due && !alone && (lasts || pressed && open && p.Standings[i] == Standing_ISOLATED && a.mayLast(stint)) {
			stint.Lasting, hurry = true, true
			a.noteSingles()
		}
		switch {
		case stint.Lasting && p.Standings[i] != Standing_MARKER:
			single.give(p.Sender, t, max(a.reach(), stint.pace().reach()))
		case stint.Lasting, stint.RunsOn, due && (alone || p.Standings[i] == Standing_BRIDGING):
			single.give(p.Sender, t, 0)
		case goesOn && !a.twinHasEnded(p.Series[i], p.Previous[i]):
			decided = a.keepTail(single, stint, i, pressed) && decided
		case !due, open && !pressed:
			decided = false
		}
		// One sender's own series says nothing of the rest of its scrape.
		if due && (alone || p.Standings[i] == Standing_BRIDGING) && verdictOf(single.Turns, p.Sender, t) == Verdict_KEEP {
			a.prolong(t, alone)
		}
	}
	for _, parcel := range a.target.Doubted {
		parcel.Hurried = parcel.Hurried || hurry && parcel.Sender == p.Sender
	}
	return decided
}

// prolong has the sender's turn reach to a scrape that it dropped to give way, and that is stored after all, whole or in part.
// The sweep at the start of the next turn, whosever that is, would spare a series with a sample after this one.
func (a appeal) prolong(t int64, whole bool) {
	own, next := around(a.target.Live, t)
	if own.GetSender() != a.plea.Sender || t <= own.Through || t > own.Last+a.interval+giveWayFor || !covers(a.target.member(own.Sender).GetBarred(), t, 0) {
		return
	}
	if next.rivals(own.Sender) && a.holderAt(t) != nil { // See keepTail.
		return
	}
	if next != nil {
		a.arm(a.target, a.sweepBefore(next.From, t))
	}
	// A whole scrape must end what the one before did not, if that was dropped or stored in part.
	if whole && (t > own.Through+a.interval*3/2 || a.holderAt(own.Through) != nil) {
		a.arm(a.target, a.sweepBefore(t, own.Through))
	}
	own.Through = t
}

// lastStored returns the time of a turn's last scrape, which may be one that it was prolonged to.
func (tg *Target) lastStored(u *Turn) int64 {
	if covers(tg.member(u.Sender).GetBarred(), u.Through, 0) {
		return u.Through
	}
	return u.Last
}

// isOthers reports whether an alert's other state, which may be nil, was stored from another sender.
func (a appeal) isOthers(state *OtherState) bool {
	return state != nil && verdictOf(a.family.Singles[state.Series].GetTurns(), a.plea.Sender, state.Time) != Verdict_KEEP
}

// suspectQueue notes that the holder goes on without a series that it has not ended. Unless the target is beyond doubt, that is as likely another site's.
func (a appeal) suspectQueue() {
	if !a.plea.Overdue || !a.target.HasUp || len(a.family.Targets) > 1 {
		return
	}
	if held := a.holderAt(a.last); held != nil && a.last <= held.Through+gap && a.senders[held.Sender] != nil {
		s := a.senders[held.Sender]
		s.StuckUntil = max(s.StuckUntil, a.now.Stamp+stuckFor*a.takeover())
	}
}

// summons returns the order to plead a parcel again, or nil if that is not due.
func (b *Book) summons(hash uint64, f *Family, tg *Target, parcel *Parcel) *Order {
	if b.asV2() {
		return nil
	}
	a := b.appealOf(&Plea{FamilyHash: hash, Target: tg.Id, Sender: parcel.Sender, Rival: parcel.Rival, Times: parcel.Times})
	if !parcel.Hurried && !a.isPressed() && (!a.isDue(parcel.Arrived) || b.state.Stamp < parcel.Adjourned+a.reach()) {
		return nil
	}
	terms := f.newTerms(tg, parcel.Sender, parcel.Times, true)
	terms.FamilyHash, terms.Rival, terms.Ceded, terms.Series = hash, parcel.Rival, parcel.Ceded, f.turnsOf(parcel.Series)
	terms.ScrapedIn, terms.Moved = parcel.ScrapedIn, b.movedFrom(f, tg, parcel)
	return &Order{FamilyHash: hash, Target: tg.Id, Group: f.Group, Labels: f.Key, Parcel: parcel.contents(), Terms: terms}
}
