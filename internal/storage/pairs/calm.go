package pairs

import (
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

// Merge is given half an hour of samples around a window, and mostly needs a minute of those. While the leader's copy is
// even and the others go on too, the rule remembers nothing that their last few samples do not show.

// needed returns the times outside which no sample of some copies changes what shows in [mint, maxt].
func needed(copies []Copy, kind Kind, mint, maxt int64) (from, to int64) {
	from, to = earliest, latest
	var group *Copy
	for i := range copies {
		switch c := &copies[i]; {
		case len(c.T) == 0:
		case c.Sender == "" || c.StandIn || group != nil && c.Group != group.Group:
			return from, to
		default:
			group = c
		}
	}
	if group == nil {
		return from, to
	}
	// The leader's next sample interrupts every other run, so nothing later is dated before it, unless the lead passes.
	if leader, _, until := leaderOf(copies, group.Turns, maxt); leader != nil && maxt < until-Hindsight {
		if next, _ := slices.BinarySearch(leader.T, maxt); next < len(leader.T) && leader.T[next] < until && leader.goesOn(next, next+1, kind) {
			to = leader.T[next]
		}
	}
	const tries, stride = 4, 2 * 60 * second
	for try := range int64(tries) {
		if start, isCalm := calmBefore(copies, group.Turns, kind, max(mint, earliest)-try*stride); isCalm {
			return start, to
		}
	}
	return from, to
}

// leaderOf is Turns.Leader for a copy, which may be nil.
func leaderOf(copies []Copy, turns Turns, t int64) (_ *Copy, from, until int64) {
	sender, from, until := turns.Leader(t)
	if i := slices.IndexFunc(copies, func(c Copy) bool { return c.Sender == sender && len(c.T) > 0 }); i >= 0 {
		return &copies[i], from, until
	}
	return nil, from, until
}

// goesOn reports whether none of a copy's samples from one up to another is a marker, or says that its target is down.
func (c *Copy) goesOn(from, to int, kind Kind) bool {
	return !slices.ContainsFunc(c.V[from:to], func(v float64) bool { return value.IsStaleNaN(v) || kind == Up && v == 0 })
}

// calmBefore returns a time from which on the rule, begun afresh, has by t all the state that it would have had anyway.
func calmBefore(copies []Copy, turns Turns, kind Kind, t int64) (start int64, isCalm bool) {
	const leaderSamples, otherSamples = 5, 3
	leader, leadsFrom, until := leaderOf(copies, turns, t)
	if leader == nil {
		return 0, false
	}
	end, _ := slices.BinarySearch(leader.T, t)
	if end < leaderSamples {
		return 0, false
	}
	t = leader.T[end-1]
	start = min(leader.T[end-leaderSamples], t-3*Patience) - catchUp
	// isGhost remembers a gap for a lookback. And once the lead has passed, the length of the old leader's run counts, up to the longest wait.
	if kind == Result || until <= t+patience(lookback) {
		start -= patience(lookback)
	}
	if start < leadsFrom || turns.search(start) != turns.search(t) {
		return 0, false
	}
	for i := range copies {
		c := &copies[i]
		if len(c.T) == 0 || c.T[0] > t {
			continue
		}
		first, _ := slices.BinarySearch(c.T, start)
		end, _ := slices.BinarySearch(c.T, t+1)
		if end-first < otherSamples || !c.goesOn(first, end, kind) {
			return 0, false
		}
		s := Stretch{First: c.T[first], Last: c.T[end-1], MinGap: latest}
		for j := first + 1; j < end; j++ {
			s.MinGap, s.MaxGap = min(s.MinGap, c.T[j]-c.T[j-1]), max(s.MaxGap, c.T[j]-c.T[j-1])
		}
		if s.MaxGap > 3*s.MinGap/2 || s.First-start > s.MaxGap || c == leader && !s.Alone(t, t, earliest, latest, latest) {
			return 0, false
		}
	}
	return start, true
}
