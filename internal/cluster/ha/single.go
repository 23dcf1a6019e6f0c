package ha

import (
	"cmp"
	"maps"
	"slices"
)

// A series that lasts in a standby, and that its target's holder lacks, has turns of its own. They go on for as long as
// their sender brings the series, and end once the target's holder brings it too.

const (
	singleBytes = 3 * itemBytes
	mostStints  = 2 * mostMembers
	// leastLasting is how many samples a series must have to be more than a state that came and went between two scrapes of the holder.
	leastLasting = 3
)

// pace goes by the stint's own samples, since a series may be slower than its target.
func (s *Stint) pace() cadence {
	return cadence{interval: (s.Through - s.From) / max(int64(s.Samples)-1, 1)}
}

// pause is the longest that a stint may have.
func (c cadence) pause() int64 { return max(Lookback+mostSlack, c.takeover()) }

// stintAt returns the sender's stint that a sample at t belongs to, or nil. One ends with a longer pause than that given.
func (s *Single) stintAt(sender uint64, t, pause int64) (found *Stint) {
	for _, stint := range s.GetStints() {
		over := stint.Ended != 0 && t > stint.Ended || t > stint.Through+pause
		if stint.Sender == sender && stint.From <= t && !over && (found == nil || stint.From > found.From) {
			found = stint
		}
	}
	return found
}

// note puts one of a plea's samples into a stint, and returns that. Repeating it changes nothing.
func (f *Family) note(p *Plea, i int, pace cadence, stamp int64) *Stint {
	hash, sender, t := p.Series[i], p.Sender, p.Times[i]
	if f.Singles == nil {
		f.Singles = map[uint64]*Single{}
	}
	if f.Singles[hash] == nil {
		f.Singles[hash] = &Single{}
	}
	single := f.Singles[hash]
	stint := single.stintAt(sender, t, pace.pause())
	// A series that skips scrapes may be a slow one. But if any of it is stored, the samples in between had no need of a plea.
	step := cmp.Or(min(pace.reach(), 2*pace.interval-pace.interval/10), pace.reach())
	if stint == nil || t > stint.Through+step && !stint.Lasting && p.Newest[i] >= stint.Through-pace.near() {
		stint = &Stint{Sender: sender, From: t, Through: t, Heard: stamp}
		single.Stints = newest(append(single.Stints, stint), mostStints)
	}
	stint.add(t, p.Standings[i] == Standing_MARKER, stamp)
	return stint
}

func (s *Stint) add(t int64, stale bool, stamp int64) {
	switch {
	case stale && t >= s.Through:
		s.Ended, s.Yielded = t, false
	case !stale && (t > s.Through || s.Samples == 0):
		s.Through, s.Heard = t, stamp
		s.Samples++
	}
}

// resumes reports whether a stint only goes on with one that was cut short for an heir. It is pleaded, so that heir has stored nothing near it.
func (s *Single) resumes(stint *Stint) bool {
	return slices.ContainsFunc(s.Stints, func(old *Stint) bool {
		return old.Sender == stint.Sender && old.Yielded && old.Ended < stint.From && stint.From <= old.Ended+old.pace().reach()
	})
}

// give has a series' turns keep a sender's sample at t, and those for ahead more, unless another sender's turn keeps it out.
func (s *Single) give(sender uint64, t, ahead int64) {
	if verdictOf(s.Turns, sender, t) == Verdict_DROP {
		return
	}
	i := turnAfter(s.Turns, t)
	u, next := around(s.Turns, t)
	if u.GetSender() != sender || t > u.Through+max(2*gap, ahead) {
		u = &Turn{Sender: sender, From: t, Through: t}
		s.Turns = slices.Insert(s.Turns, i, u)
	}
	u.Through, u.Last, u.Heir = max(u.Through, t+ahead), max(u.Last, t), 0
	if next.rivals(sender) {
		u.Through = min(u.Through, next.From-gap-1)
	} else if next != nil {
		u.Through = min(u.Through, next.From-1)
	}
}

// sighting returns what a claim shows of the series that have turns of their own, or nil.
func (r *Ruling) sighting(c *Claim) *Sighting {
	if len(r.Terms.GetSeries()) == 0 {
		return nil
	}
	seen := &Sighting{FamilyHash: r.Terms.FamilyHash, Time: c.last(), Ended: c.Ended}
	for _, hash := range c.hashes() {
		switch held := lastOf(r.Terms.Series[hash].GetTurns()); {
		case held == nil || seen.Time > held.Through+gap:
		case r.Verdicts[len(r.Verdicts)-1] == Verdict_KEEP && !r.Taken[hash].Has(seen.Time):
			seen.InTurn = append(seen.InTurn, hash)
		case held.Sender == r.Terms.Sender:
			seen.OutOfTurn = append(seen.OutOfTurn, hash)
		}
	}
	if len(seen.InTurn)+len(seen.OutOfTurn) == 0 {
		return nil
	}
	return seen
}

// sight renews a sender's turns, and ends those of others in the series that it brings as their target's holder. The family may be nil.
func (f *Family) sight(sender uint64, seen *Sighting, stamp int64) {
	for i, hash := range slices.Concat(seen.InTurn, seen.OutOfTurn) {
		single := f.GetSingles()[hash]
		held := lastOf(single.GetTurns())
		end, ends := seen.Ended[hash]
		if held.rivals(sender) && i < len(seen.InTurn) && !ends && seen.Time >= held.From {
			held.Heir = sender
		}
		if held.GetSender() != sender || seen.Time > held.Through {
			continue
		}
		switch stint := single.stintAt(sender, held.Last, 0); {
		case !stint.GetLasting():
		case ends:
			stint.add(end, true, stamp)
		case held.Heir != 0:
			stint.Ended, stint.Yielded = held.Through, true
		default:
			stint.add(seen.Time, false, stamp)
			single.give(sender, seen.Time, stint.pace().reach())
		}
	}
}

// forgetSingles drops the turns that are sealed, and the stints that no sample will ask for.
func (f *Family) forgetSingles(now Now) {
	if len(f.Singles) == 0 {
		return
	}
	needed := now.Stamp
	for _, tg := range f.Targets {
		for _, parcel := range tg.Doubted {
			needed = min(needed, parcel.Times[0])
		}
	}
	maps.DeleteFunc(f.Singles, func(_ uint64, s *Single) bool {
		s.Turns = slices.DeleteFunc(s.Turns, func(u *Turn) bool { return u.Through+gap < now.Seal })
		s.Stints = slices.DeleteFunc(s.Stints, func(stint *Stint) bool {
			last := max(stint.Through, stint.Ended)
			return last < needed && (len(s.Turns) == 0 || last < s.Turns[0].From)
		})
		return len(s.Turns)+len(s.Stints) == 0
	})
}
