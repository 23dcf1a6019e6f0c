package pairs

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

// While the leader's samples come on time and nothing else happens, a standby's are never picked, and the rule forgets them within
// a few scrapes. So most of them can be dropped once they are sealed. This file says which. What it keeps, and why:
//
//   - All around a change of turns, an up of 0, or a late sample of the leader. There the standby may show. The stale
//     marker of a single failed scrape counts as a sample.
//   - All around a time in which a standby would show if the leader's pace were not known, as it is not once its earlier samples have expired.
//   - The marker with which a standby ends a series for long, so that its copy does not seem to go on.
//   - All near a sample of another group or of a stand-in, whose runs a standby interrupts.
//   - The last few before any of those, from which the rule knows the standby's pace.
//
// None of these reasons is ever dropped itself. So to thin a part, and later the whole, leaves the same samples as to thin the whole at once.

// A Hole is some times in which a standby's copy can do without its samples: those after After and before Before. It has a sample at both, and no marker.
type Hole struct{ After, Before int64 }

const (
	// ShortestHole is the least that a Hole lasts. The rule takes no gap that long for some skipped scrapes.
	ShortestHole = lookback
	// longMemory bounds how long the rule remembers another group, or a rule's result that has ended.
	longMemory = 2 * lookback
	// After a disturbance, a hole waits for so many of the leader's samples, and for so long. By then its run has lasted.
	leaderSettles, settlingTime = 3, 25 * second
	// A hole leaves so many of the standby's samples before the next disturbance.
	standbyPaces = 3
)

// A Thinner finds the holes of one copy after another, and reuses its memory. Its zero value is ready to use.
type Thinner struct {
	disturbances []disturbance
	margin       int64 // that the series' Kind needs around each
}

// A disturbance is some times, with both ends, through which no hole may reach.
type disturbance struct{ from, to int64 }

// Holes appends those of the copy at some place, in order. Without the samples in any of them, Merge picks the same, whatever
// samples without a sender there are, or come later. So it does once all copies have expired up to some time, unless
// there is a sample without a sender within the leader's first two scrapes after that. Samples of any sender may still be
// added before the first of this copy and of its leader's, or after the last.
//
// copies are as for Merge, and have all their samples in [mint, maxt]. Those samples and the turns up to maxt must be final.
func (t *Thinner) Holes(dst []Hole, copies []Copy, place int, kind Kind, mint, maxt int64) []Hole {
	own := &copies[place]
	if own.Sender == "" || own.StandIn || len(own.T) == 0 {
		return dst
	}
	if t.margin = 0; kind == Result {
		t.margin = longMemory
	}
	for n := max(own.Turns.search(mint)-1, 0); n < len(own.Turns) && own.Turns[n].From <= maxt; n++ {
		turn, until := own.Turns[n], latest
		if n+1 < len(own.Turns) {
			until = own.Turns[n+1].From
		}
		leader := slices.IndexFunc(copies, func(c Copy) bool { return c.Source == Source{Group: own.Group, Sender: turn.Order[0]} })
		if leader < 0 || !slices.Contains(turn.Order[1:], own.Sender) {
			continue
		}
		whole := copies[leader].T
		led := between(whole, max(turn.From, mint), min(until-1, maxt))
		if len(led) < leaderSettles {
			continue
		}
		// What lies beyond the two copies' ends is not known, and may be the worst. After a restore, another shard may yet hand it over.
		from, to := max(turn.From, max(whole[0], own.T[0])+longMemory), min(until-1, min(whole[len(whole)-1], own.T[len(own.T)-1])-longMemory)
		if to-from < ShortestHole {
			continue
		}
		t.findDisturbances(copies, &copies[leader], led, kind)
		for _, d := range t.disturbances {
			dst = appendHole(dst, own, between(led, from, min(d.from-1, to)))
			from = max(from, d.to+1)
		}
	}
	return dst
}

// between returns those of some ascending times that are in [from, to].
func between(times []int64, from, to int64) []int64 {
	first, _ := slices.BinarySearch(times, from)
	end, _ := slices.BinarySearch(times[first:], to+1)
	return times[first : first+end]
}

// appendHole takes a standby's copy, and the times of some of the leader's samples between which all is calm.
func appendHole(dst []Hole, own *Copy, calm []int64) []Hole {
	if len(calm) < leaderSettles {
		return dst
	}
	first, _ := slices.BinarySearch(own.T, max(calm[leaderSettles-1], calm[0]+settlingTime))
	last, _ := slices.BinarySearch(own.T, calm[len(calm)-1]+1)
	for last -= standbyPaces; first < last && value.IsStaleNaN(own.V[last]); last-- {
	}
	for first < last && value.IsStaleNaN(own.V[first]) {
		first++
	}
	if first+1 < last && own.T[last]-own.T[first] >= ShortestHole {
		return append(dst, Hole{own.T[first], own.T[last]})
	}
	return dst
}

// findDisturbances lists, by their starts, all that are near some consecutive times of a leader's copy.
func (t *Thinner) findDisturbances(copies []Copy, leader *Copy, led []int64, kind Kind) {
	t.disturbances = t.disturbances[:0]
	t.disturb(earliest, led[0]-1, t.margin)
	var steps [2]int64 // the rule goes by one of the last two
	for i := 1; i < len(led); i++ {
		gap := led[i] - led[i-1]
		if gap > patience(min(steps[0], steps[1])) || gap >= slowGap {
			t.disturb(led[i-1]+1, led[i]-1, t.margin)
		}
		steps[i%2] = gap
	}
	t.disturb(led[len(led)-1]+1, latest, t.margin)
	for i := range copies {
		c := &copies[i]
		first, _ := slices.BinarySearch(c.T, led[0]-longMemory)
		end, _ := slices.BinarySearch(c.T, led[len(led)-1]+longMemory+1)
		for j := first; j < end && c.Sender != ""; j++ {
			switch {
			case c.Group != leader.Group || c.StandIn:
				t.disturb(c.T[j], c.T[j], longMemory)
			case kind == Up && c.V[j] == 0, value.IsStaleNaN(c.V[j]) && !c.returnsAfter(j, c == leader):
				t.disturb(c.T[j], c.T[j], t.margin)
			}
		}
		if c.Group == leader.Group && c.Sender != "" && !c.StandIn && c != leader {
			t.findHaste(c, led)
		}
	}
	slices.SortFunc(t.disturbances, func(a, b disturbance) int { return cmp.Compare(a.from, b.from) })
}

// findHaste adds each gap between the leader's samples in which a standby's run lasts, or its marker is overdue, by the standby's own pace.
func (t *Thinner) findHaste(c *Copy, led []int64) {
	next, since := 0, earliest
	i, _ := slices.BinarySearch(c.T, led[0])
	for ; i < len(c.T) && c.T[i] <= led[len(led)-1]; i++ {
		at, step := c.T[i], c.stepTo(i)
		for led[next] < at {
			next, since = next+1, at
		}
		isOverdue := step > 0 && value.IsStaleNaN(c.V[i]) && at+patience(step)+step/2+delivery < led[next]
		if at < led[next] && (at-since >= patience(step) || isOverdue) {
			t.disturb(led[next-1]+1, led[next]-1, t.margin)
		}
	}
}

// returnsAfter reports whether a copy goes on soon after a marker. A leader's must do so with its next event.
func (c *Copy) returnsAfter(marker int, leads bool) bool {
	next := marker + 1
	return next < len(c.T) && c.T[next]-c.T[marker] < ShortestHole && !(leads && value.IsStaleNaN(c.V[next]))
}

func (t *Thinner) disturb(from, to, margin int64) {
	d := disturbance{from - margin, to + margin}
	if n := len(t.disturbances) - 1; n >= 0 && t.disturbances[n].from <= d.from && d.from <= t.disturbances[n].to {
		t.disturbances[n].to = max(t.disturbances[n].to, d.to)
		return
	}
	t.disturbances = append(t.disturbances, d)
}

// LeaderThrough returns the sender whose samples stand for another's in what may be a Hole of that one's copy, or "" if it cannot be one.
func (ts Turns) LeaderThrough(h Hole, of Sender) Sender {
	n := ts.search(h.After)
	if h.Before-h.After < ShortestHole || n == 0 || n != ts.search(h.Before) || !slices.Contains(ts[n-1].Order[1:], of) {
		return ""
	}
	return ts[n-1].Order[0]
}

// During returns the turns that are in force at some time in [mint, maxt].
func (ts Turns) During(mint, maxt int64) Turns {
	end := ts.search(maxt)
	return ts[min(max(ts.search(mint)-1, 0), end):end]
}

// Horizon returns the time up to which copies may be thinned, given the seal. It trails that far enough for the turns to be final,
// and for a sender to repeat a request whose answer it has missed. It moves in steps, so that it seldom does.
func Horizon(seal int64) int64 {
	const step = 5 * 60 * second
	return max(seal, step)/step*step - step
}
