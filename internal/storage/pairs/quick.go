package pairs

import (
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

// Most merges have a simple answer: each leader's samples in its turn. That is so around a takeover, a few failed scrapes
// and a series' end. This file proves it with one pass over a few minutes of each copy, and gives up on anything else.

// A leading is a sample or a marker of a sender that leads at its time.
type leading struct {
	Pick
	ends bool
}

// Quick is Merge for copies that have all their samples in [known, maxt+Hindsight], where known may be only a few scrapes
// before mint. It needs a Copy for each that Merge would take, even if that has no samples then. It reports whether it could tell.
func (m *Merger) Quick(dst []Pick, copies []Copy, kind Kind, known, mint, maxt int64) (_ []Pick, ok bool) {
	for i := range copies {
		if c := &copies[i]; c.Sender == "" || c.StandIn || c.Group != copies[0].Group {
			return dst, false
		}
	}
	mint, maxt = max(mint, earliest), min(maxt, latest-Hindsight)
	if len(copies) == 0 || len(copies[0].Turns) == 0 {
		return dst, false
	}
	end, changesHands, ok := m.followLeaders(copies, kind, known, mint, maxt)
	for i := 0; ok && i < len(copies); i++ {
		ok = m.staysHidden(&copies[i], int32(i), changesHands, end, maxt)
	}
	if !ok {
		return dst, false
	}
	m.settleQuick(copies, changesHands)
	picks, newest := dst, m.leading[0]
	for _, e := range m.leading {
		switch {
		case e.T > maxt:
			return picks, true
		case e.ends:
		case e.Copy == newest.Copy:
			newest = e
		case e.T-newest.T < Spacing:
			continue
		case e.T-newest.T <= catchUp && mayFallFalsely(copies, newest.Pick, e.Pick):
			return dst, false
		default:
			newest = e
		}
		if e.T >= mint {
			picks = append(picks, e.Pick)
		}
	}
	return picks, true
}

// mayFallFalsely is false if a sample is no lower than another sender's, or either has just fallen in its own copy.
func mayFallFalsely(copies []Copy, old, next Pick) bool {
	hasFallen := func(p Pick) bool {
		c := &copies[p.Copy]
		return p.Index > 0 && p.T-c.T[p.Index-1] <= catchUp && c.V[p.Index-1] > c.V[p.Index]
	}
	return copies[next.Copy].V[next.Index] < copies[old.Copy].V[old.Index] && !hasFallen(old) && !hasFallen(next)
}

// placeOfLeader is Turns.Leader for a place in copies, which may be -1.
func placeOfLeader(copies []Copy, t int64) (place int, from, until int64) {
	sender, from, until := copies[0].Turns.Leader(t)
	for place = len(copies) - 1; place >= 0 && copies[place].Sender != sender; place-- {
	}
	return place, from, until
}

// anchor returns an event of a leader that ends all that the rule remembers. Over catchUp after it, and by t, comes a sample, which must then show.
func anchor(copies []Copy, known, t int64) (place, first int, until int64, ok bool) {
	for range 2 { // The lead may just have passed.
		var from int64
		if place, from, until = placeOfLeader(copies, t); place < 0 {
			break
		}
		c := &copies[place]
		last, _ := slices.BinarySearch(c.T, t+1)
		for last--; last >= 0 && value.IsStaleNaN(c.V[last]); last-- {
		}
		for first = last; first >= 0 && c.T[last]-c.T[first] <= catchUp; first-- {
		}
		if first >= 0 && c.T[first] >= max(from, known) {
			return place, first, until, true
		}
		if t = from - 1; t < known {
			break
		}
	}
	return 0, 0, 0, false
}

// followLeaders sets m.leading, from an anchor up to a time after which no sample matters.
func (m *Merger) followLeaders(copies []Copy, kind Kind, known, mint, maxt int64) (end int64, changesHands, ok bool) {
	place, i, until, ok := anchor(copies, known, mint)
	m.leading, end = m.leading[:0], maxt+Hindsight
	for ok {
		c := &copies[place]
		for ; i < len(c.T) && c.T[i] < until && c.T[i] <= end; i++ {
			if kind == Up && c.V[i] == 0 {
				return 0, false, false
			}
			m.leading = append(m.leading, leading{Pick{c.T[i], int32(place), int32(i)}, value.IsStaleNaN(c.V[i])})
			if c.T[i] >= maxt { // Only a leader that loses the lead can date a run back beyond this.
				return c.T[i], changesHands, !changesHands || until > end
			}
		}
		if until > end {
			break
		}
		last := m.leading[len(m.leading)-1]
		if changesHands = true; int(last.Copy) != place {
			return 0, false, false
		}
		place, i, until, ok = takeOver(copies, c, int(last.Index), until, end)
	}
	return end, changesHands, ok
}

// takeOver returns the next leader, and its first event from the time at which the lead passes. It reports whether its
// samples just go on from there: the old leader, whose last event it is given, has died, and the new one has the series.
func takeOver(copies []Copy, old *Copy, last int, at, end int64) (place, first int, until int64, ok bool) {
	turns := old.Turns[old.Turns.search(at)-1:]
	if place, _, until = placeOfLeader(copies, at); place < 0 || slices.Contains(turns[0].Order, old.Sender) {
		return 0, 0, 0, false
	}
	c := &copies[place]
	first, _ = slices.BinarySearch(c.T, at)
	if first < len(c.T) {
		end = c.T[first]
	}
	ok = first > 0 && !value.IsStaleNaN(c.V[first-1]) && at-c.T[first-1] < lookback &&
		c.T[first-1] <= old.T[last]+old.stepTo(last)+longestTakeover && (len(turns) == 1 || turns[1].From > end) &&
		!slices.ContainsFunc(old.Turns.During(c.T[first-1], at), func(turn Turn) bool { return !slices.Contains(turn.Order, c.Sender) })
	return place, first, until, ok
}

// stepTo is a reader's step once it has taken a sample, or 0 if that is not known.
func (c *Copy) stepTo(i int) int64 {
	if i == 0 || value.IsStaleNaN(c.V[i-1]) || c.T[i]-c.T[i-1] >= lookback {
		return 0
	}
	return c.T[i] - c.T[i-1]
}

// staysHidden reports whether no run of a copy lasts between m.leading up to end, and no marker of it ends the series by maxt.
func (m *Merger) staysHidden(c *Copy, place int32, changesHands bool, end, maxt int64) bool {
	leading, next, since := m.leading, 0, earliest
	i, _ := slices.BinarySearch(c.T, leading[0].T)
	for ; i < len(c.T) && c.T[i] <= end; i++ {
		t := c.T[i]
		for next < len(leading) && leading[next].T < t {
			next, since = next+1, t
		}
		interrupted := maxt + 1
		if next < len(leading) {
			if leading[next].T == t {
				continue
			}
			interrupted = min(interrupted, leading[next].T)
		}
		switch before := &leading[next-1]; {
		case before.Copy == place: // It has lost the lead, and its run is long.
			return false
		case !value.IsStaleNaN(c.V[i]):
			if t-since >= Patience && t-since >= min(patience(c.stepTo(i)), slowGap) {
				return false
			}
		case (i == 0 || t-c.T[i-1] >= slowGap) && (changesHands || i > 0 && c.T[i-1] > before.T): // It may end a slow series.
			return false
		case before.ends && !changesHands:
		case interrupted > t+patience(c.stepTo(i))+c.stepTo(i)/2+delivery:
			return false
		}
	}
	return true
}
