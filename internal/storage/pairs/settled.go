package pairs

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

// A sample can change a merged series up to Hindsight before its own time, but only by making a run last, or by undoing that. A write
// cannot tell whether it does, without reading the series' other copies. A read has them all at hand, so it says how far back that could go.

// Settled says of what has been read that no sample at or after Open can change it before both Until and the sample's own time.
// A change of the turns still can. The zero value says nothing.
type Settled struct{ Open, Until int64 }

// Final is of what no sample can change before its own time.
var Final = Settled{math.MinInt64, math.MaxInt64}

// And returns what holds for two reads together.
func (s Settled) And(other Settled) Settled {
	return Settled{max(s.Open, other.Open), min(s.Until, other.Until)}
}

// Reach returns the earliest time that a sample at t can change.
func (s Settled) Reach(t int64) int64 {
	if t < s.Open {
		return t - Hindsight
	}
	return max(min(t, s.Until), t-Hindsight)
}

// Through returns what holds for the part of a read that ends at some time, and is the most use for samples from now on.
func (s Settled) Through(end, now int64) Settled {
	switch {
	case s.Until > end:
		return Settled{min(s.Open, end+Hindsight+1), math.MaxInt64}
	case end+Hindsight < now:
		return Settled{end + Hindsight + 1, math.MaxInt64}
	}
	return s
}

// settle sets m.Until. It comes when all events before m.Open have been looked at, and no others.
func (m *Merger) settle() {
	m.Until = m.Open
	// A run that has lasted shows already, unless a third sender's has displaced it.
	isCrowded := len(m.readers) > 2
	for i := range m.readers {
		switch r := &m.readers[i]; {
		case len(m.plain.events) > 0 || r.Group != m.readers[0].Group || turnsAfter(r.turns, m.Open):
			m.Until = earliest
		case r.place > 0 && r.since > earliest && (r.since > r.lasted || isCrowded) && r.last.shows(m.Open):
			m.Until = min(m.Until, r.since)
		}
	}
}

func turnsAfter(turns Turns, t int64) bool { return len(turns) > 0 && turns[len(turns)-1].From >= t }

// settleQuick is settle for Quick, which has found that no run has lasted.
func (m *Merger) settleQuick(copies []Copy, changesHands bool) {
	if m.Until = m.Open; changesHands || turnsAfter(copies[0].Turns, m.Open) {
		m.Until = earliest
		return
	}
	n, _ := slices.BinarySearchFunc(m.leading, m.Open, func(e leading, t int64) int { return cmp.Compare(e.T, t) })
	for i := 0; n > 0 && i < len(copies); i++ {
		c, led := &copies[i], m.leading[n-1].T
		if end, _ := slices.BinarySearch(c.T, m.Open); end > 0 && c.T[end-1] > led && !value.IsStaleNaN(c.V[end-1]) {
			m.Until = led + 1
		}
	}
}
