package ha

import (
	"cmp"
	"maps"
	"slices"
)

// A series that one sender has alone goes on when that sender's turn ends. Its samples out of turn are its tail, and are stored however few they are.
// A state that the twin has only seen end sooner looks the same, and would count beside its successor. The twin's stale marker tells them apart.

const mostAbsences, mostEnds, endBytes = 4, 64, 80

func (p *Past) bytes() int {
	if p == nil {
		return 0
	}
	return itemBytes*(2+len(p.Absences)+len(p.Lapses)) + endBytes*len(p.Ends)
}

// lastEnd returns the latest time at which a member may have ended a series.
func (m *Member) lastEnd(hash uint64) int64 {
	return max(m.Past.GetEndsAfter(), m.Past.GetEnds()[hash])
}

// noteAbsence takes in that a member's scrapes had reached some time before its latest was added.
func (h *hearing) noteAbsence(m *Member, before int64) {
	if before != 0 && m.Heard.From > before && !h.asV2() {
		m.Past = cmp.Or(m.Past, &Past{})
		m.Past.Absences = newest(append(m.Past.Absences, &Span{From: before, Through: m.Heard.From}), mostAbsences)
	}
}

// noteLapse is noteAbsence for the scrapes that succeeded. A lapse that has been forgotten is no reason to drop a sample.
func (h *hearing) noteLapse(m *Member, before int64) {
	if before != 0 && m.Alive.From > before && !h.asV2() {
		m.Past = cmp.Or(m.Past, &Past{})
		m.Past.Lapses = newest(append(m.Past.Lapses, &Span{From: before, Through: m.Alive.From}), mostAbsences)
	}
}

// hasNewEnds reports whether a claim has stale markers that its target must remember.
func (h *hearing) hasNewEnds(tg *Target, m *Member, c *Claim) bool {
	for hash, t := range c.Ended {
		if t > m.lastEnd(hash) {
			return len(tg.Members) > 1 && !h.asV2() && !h.backfill
		}
	}
	return false
}

func (h *hearing) noteEnds(tg *Target, m *Member, c *Claim) {
	if !h.hasNewEnds(tg, m, c) {
		return
	}
	m.Past = cmp.Or(m.Past, &Past{})
	p := m.Past
	if p.Ends == nil {
		p.Ends = map[uint64]int64{}
	}
	for hash, t := range c.Ended {
		p.Ends[hash] = max(p.Ends[hash], min(t, h.now.Newest))
	}
	if h.bytes > h.now.Room/2 {
		p.forgetEnds(h.now.Newest)
	} else if n := len(p.Ends); n > mostEnds {
		p.forgetEnds(slices.Sorted(maps.Values(p.Ends))[n-mostEnds/2])
	}
}

// forgetEnds drops the markers up to some time. The past may be nil.
func (p *Past) forgetEnds(through int64) {
	if p == nil {
		return
	}
	var kept map[uint64]int64 // a new map, since one never shrinks
	for hash, t := range p.Ends {
		switch {
		case t <= through:
			p.EndsAfter = max(p.EndsAfter, t)
		case kept == nil:
			kept = map[uint64]int64{hash: t}
		default:
			kept[hash] = t
		}
	}
	p.Ends = kept
}

// twinHasEnded reports whether another sender is known to have ended a series since the pleading one read it for a sample at previous.
// A marker that may have been forgotten is no reason to drop a sample.
func (a appeal) twinHasEnded(hash uint64, previous int64) bool {
	return slices.ContainsFunc(a.target.Members, func(m *Member) bool {
		return m.Sender != a.plea.Sender && m.Past.GetEnds()[hash] >= previous-gap
	})
}

// goesOn reports whether a stint follows its sender's stored sample at previous, and that sender has had no scrape without the series since.
func (a appeal) goesOn(single *Single, s *Stint, previous int64) bool {
	ended := func(old *Stint) bool { return old.Sender == s.Sender && previous < old.Ended && old.Ended < s.From }
	away := func(absence *Span) bool {
		return absence.From <= previous+a.reach() && s.From <= absence.Through+a.interval/2
	}
	if previous == 0 || s.Samples == 0 || slices.ContainsFunc(single.Stints, ended) {
		return false
	}
	return s.From <= previous+a.reach() || slices.ContainsFunc(a.target.member(s.Sender).GetPast().GetAbsences(), away)
}

// keepTail gives a turn to the sample with that index, whose stint goes on from what is stored. It returns false if that must wait.
// A series that stops before the next sender's turn is left for the sweep to end, just as its successor begins. That would spare it for a sample in the gap.
func (a appeal) keepTail(single *Single, s *Stint, i int, pressed bool) bool {
	t := a.plea.Times[i]
	if !pressed && slices.ContainsFunc(a.target.Sweeps, func(s *Sweep) bool { return s.After < t && t <= s.Until }) {
		return false
	}
	if held, _ := around(a.target.Live, s.Through); held.rivals(s.Sender) {
		a.noteSingles()
	} else if a.plea.Standings[i] == Standing_MARKER {
		return true
	}
	single.give(s.Sender, t, 0)
	return true
}
