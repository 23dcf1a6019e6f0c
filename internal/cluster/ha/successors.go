package ha

import (
	"bytes"
	"slices"
)

// The old holder's series show until the sweep after a handover, and would count beside those that replace them.
// So until then, the new holder's samples are stored at once only if they neither begin nor end a series.
// The others wait as parcels, which a query node stores straight after the sweep.

// awaitSweep has the successors wait for the sweep at the start of the live turn with that index, if the turn before still shows.
func (h *hearing) awaitSweep(tg *Target, i int) {
	old, at := tg.Live[i-1], tg.Live[i].From-1
	if h.asV2() || old.Ended > old.Last || at >= old.Last+Lookback {
		return
	}
	for _, s := range tg.Sweeps {
		s.Awaited = s.Awaited || s.At == at && s.Sender == 0
	}
}

// earlyTerms returns the terms for a sender's samples that are in turn, but must wait for a sweep; or nil.
func (tg *Target) earlyTerms(c *Claim, sender uint64) *Terms {
	for _, s := range tg.Sweeps {
		if own, _ := around(tg.Live, s.At+1); s.Awaited && own.GetSender() == sender {
			return &Terms{FamilyHash: c.familyHash(), Target: tg.Id, Sender: sender, SweepAt: s.At}
		}
	}
	return nil
}

// Awaiting returns the terms for a sample at some time that is in turn, or nil if it is stored at once. The terms may be nil.
func (t *Terms) Awaiting(at int64) *Terms {
	if early := t.GetEarly(); early != nil && at > early.SweepAt {
		return early
	}
	return nil
}

// holdBack answers a plea for successors. They are stored at once unless it is safe to have them wait.
func (a appeal) holdBack() *Terms {
	p := a.plea
	awaited := slices.ContainsFunc(a.target.GetSweeps(), (*Sweep).GetAwaited)
	if !awaited || a.isOvertaken() || !a.hasRoom() || a.isPressed() || a.first <= a.comingSeal()+minute || a.last > a.now.Newest {
		return &Terms{Timely: &Span{From: 1}}
	}
	a.openTab(p.FamilyHash, a.family)
	defer a.closeTab()
	parcel := &Parcel{Samples: bytes.Clone(p.Samples), Series: sortedSet(p.Series), Times: sortedSet(p.Times), Sender: p.Sender, Follows: p.Target}
	a.family.Released = a.addParcel(a.family.Released, parcel)
	return &Terms{}
}

// isHeldBack reports whether a released parcel follows a sweep that is not due at a stamp.
func (f *Family) isHeldBack(p *Parcel, stamp int64) bool {
	return p.Follows != 0 && stamp < p.Arrived+sweepDelay &&
		slices.ContainsFunc(f.withID(p.Follows).GetSweeps(), func(s *Sweep) bool { return s.Awaited && s.Due > stamp })
}
