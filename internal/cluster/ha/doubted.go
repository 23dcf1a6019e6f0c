package ha

import (
	"bytes"
	"cmp"
	"math"
	"slices"
)

// While two senders that share an up may be strangers, the series of a dropped scrape that nobody stores wait as parcels.
// That changes no verdict. If the two are a pair, the parcels are forgotten. If they prove strangers, the parcels are stored.
// So are those of a standby that has waited in vain for the preferred sender to find a new target.

const (
	// doubtLasts bounds the wait of such a parcel, and mostDoubtedBytes those of one target.
	doubtLasts       = 15 * minute
	mostDoubtedBytes = 32 * MostParcelBytes
)

// firstTurn returns a target's earliest turn of either kind, or nil.
func (tg *Target) firstTurn() (first *Turn) {
	for _, turns := range [...][]*Turn{tg.Live, tg.Failed} {
		if len(turns) > 0 && (first == nil || turns[0].From < first.From) {
			first = turns[0]
		}
	}
	return first
}

// doubted returns the series to set aside of a claim that the home's turns have given some verdicts, sorted.
func (p placement) doubted(verdicts []Verdict) []uint64 {
	c, tg := p.claim, p.home
	if !p.asV2() || !slices.Contains(verdicts, Verdict_DROP) || !p.isDoubted() || c.Packed && len(c.Samples) == 0 {
		return nil
	}
	if size := parcelBytes(c.Samples, c.Series, c.Times); p.bytes+size > p.now.Room/4 || int64(bytesOf(tg.Doubted))+size > mostDoubtedBytes {
		return nil
	}
	if c.Up {
		return []uint64{c.Witnesses[0]}
	}
	return p.family.notOthers(slices.Sorted(slices.Values(c.Series)), tg, p.report.Sender, c.Times[0])
}

// isDoubted reports whether what keeps a claim out may be a stranger: one that holds the target, or one that it waits for.
func (p placement) isDoubted() bool {
	c, tg := p.claim, p.home
	if p.backfill || c.Target != 0 {
		return false
	}
	if first := tg.firstTurn(); first == nil || first.Sender == p.report.Sender && c.Times[0] <= first.Through {
		return slices.ContainsFunc(p.sender.GetTwins(), (*Twin).sharesFewUps)
	}
	return !c.Up && p.mayBeStranger(p.sender.twin(tg.keepsOut(p.report.Sender, c.last())))
}

// keepsOut returns the other sender for whose sake a sender's scrape at t would be dropped, or 0.
func (tg *Target) keepsOut(sender uint64, t int64) uint64 {
	turns := tg.Live
	if len(turns) == 0 {
		turns = tg.Failed
	}
	next := turnAfter(turns, t)
	for _, i := range [...]int{next - 1, next, next - 2} {
		if i >= 0 && i < len(turns) && turns[i].rivals(sender) {
			return turns[i].Sender
		}
	}
	if i := slices.IndexFunc(tg.Members, func(m *Member) bool { return m.Sender != sender }); i >= 0 {
		return cmp.Or(lastOf(turns[:next]).GetHeir(), tg.Members[i].Sender) // An heir is forgotten if it does not come.
	}
	return 0
}

// notOthers takes those series out of a list that another sender stores, when one sends them for a target at t.
// Beside an up it is enough that the holder has ever had one, since it is then a state that both see.
func (f *Family) notOthers(series []uint64, tg *Target, sender uint64, t int64) []uint64 {
	held, lately := tg.member(tg.keepsOut(sender, t)).GetSent(), t-longestWait(tg.cadence(t).interval)
	return slices.DeleteFunc(series, func(hash uint64) bool {
		l := held.find(hash)
		return l.listed && (tg.HasUp || l.until >= lately) || slices.ContainsFunc(f.Targets, func(other *Target) bool {
			l := other.Census.find(hash)
			return other != tg && other.Owner != sender && l.stored && l.until >= t
		})
	})
}

// askToPack returns the ruling that asks for the samples of some of a claim's series.
func (c *Claim) askToPack(series []uint64) *Ruling {
	ruling, always := &Ruling{Pack: true, Taken: map[uint64]*Span{}}, &Span{From: c.Times[0], Through: c.last()}
	for _, hash := range c.Series {
		if _, wanted := slices.BinarySearch(series, hash); !wanted {
			ruling.Taken[hash] = always
		}
	}
	return ruling
}

// keepInDoubt sets aside some series of a packed claim, at the times that were dropped.
func (p placement) keepInDoubt(series []uint64, verdicts []Verdict) {
	parcel := &Parcel{Samples: bytes.Clone(p.claim.Samples), Series: series, Sender: p.report.Sender}
	for i, t := range p.claim.Times {
		if verdicts[i] == Verdict_DROP {
			parcel.Times = append(parcel.Times, t)
		}
	}
	p.home.Doubted = p.addParcel(p.home.Doubted, parcel)
}

// settleDoubted releases or forgets those of a target's doubted parcels whose fate is clear.
func (g group) settleDoubted(f *Family, tg *Target) {
	tg.Doubted = slices.DeleteFunc(tg.Doubted, func(parcel *Parcel) bool {
		s := g.senders[parcel.Sender]
		parcel.Series = f.notOthers(parcel.Series, tg, parcel.Sender, parcel.Times[0])
		if len(parcel.Series) == 0 || s == nil || g.now.Stamp > parcel.Arrived+doubtLasts || parcel.last() <= g.now.Seal {
			return true
		}
		if tg.fillsWait(parcel) || g.isStrangers(tg, parcel) {
			f.Released = append(f.Released, parcel)
			return true
		}
		return tg.firstTurn() != nil && !g.isWatched(tg) && !slices.ContainsFunc(s.Twins, g.mayBeStranger)
	})
}

// fillsWait gives a parcel's times to its sender, if that has waited in vain for another to have the target first.
func (tg *Target) fillsWait(parcel *Parcel) bool {
	first := tg.firstTurn()
	if first.GetSender() != parcel.Sender || parcel.last() > first.Through || len(tg.Live) >= fewTurns {
		return false
	}
	run := tg.member(parcel.Sender).GetHeard()
	if slices.ContainsFunc(parcel.Times, func(t int64) bool { return t < run.GetFrom() || verdictOf(tg.Live, parcel.Sender, t) == Verdict_DROP }) {
		return false
	}
	first.From = min(first.From, parcel.Times[0])
	return true
}

// isStrangers reports whether a doubted parcel was kept out by a stranger, and no twin of its sender will store the same.
func (g group) isStrangers(tg *Target, parcel *Parcel) bool {
	h, t := hearing{group: g, sender: g.senders[parcel.Sender]}, parcel.Times[0]
	switch {
	case !slices.ContainsFunc(h.sender.Twins, g.isStranger) || g.expectsSenior(h.sender, t, math.MaxInt64):
		return false
	case len(tg.Members) == 1:
		return true
	case h.strangerIn(tg, t) == 0:
		return false
	}
	if before, _ := around(tg.Live, t); before.rivals(parcel.Sender) && !g.areStrangers(parcel.Sender, before.Sender) {
		return false
	}
	return tg.isDivided() || !tg.HasUp && g.areStrangers(parcel.Sender, h.strangerIn(tg, t))
}
