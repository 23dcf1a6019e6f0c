package pairs

import (
	"cmp"
	"slices"
)

// A Copy has the samples that are stored for one Source.
type Copy struct {
	Source
	Turns Turns // of its group
	T     []int64
	// V has a native histogram's Count in its place.
	// A stand-in's samples show as stale markers, but rank as samples.
	V []float64
}

// A Pick is a sample or a stale marker of a merged series.
type Pick struct {
	T int64
	// It is the sample T[Index] of the copy at the place Copy. If Copy is Made, it is a stale marker that no sender has sent.
	// Where Copy changes, or Index skips, a native histogram's hint about counter resets no longer holds.
	Copy, Index int32
}

// Made is the Copy of a Pick that is in none.
const Made = -1

// A Merger merges the copies of one series after another, and reuses its memory. Its zero value is ready to use.
type Merger struct {
	// Past is of the series being merged. It may be nil if the copies are whole.
	Past Past
	// The caller sets Open, and each merge sets Until for its window.
	Settled

	known   int64 // the copies have all their samples from this time on
	kind    Kind
	copies  []Copy
	plain   reader   // the samples without a sender
	readers []reader // by group and sender
	order   []*reader
	front   *reader // the first in the order whose samples were last on time
	holds   []hold
	leading []leading // see Quick
}

// Merge appends to dst what a query sees of one series in [mint, maxt].
//
// copies are in any order, and have all their samples in [mint-Foresight, maxt+Hindsight]. They are those whose Shown labels are
// the series', the series without a sender if there is one, and with StandIn set, those of its rivals.
func (m *Merger) Merge(dst []Pick, copies []Copy, kind Kind, mint, maxt int64) []Pick {
	m.copies, m.kind, m.known = copies, kind, max(mint, earliest)-Foresight
	from, to := needed(copies, kind, mint, maxt)
	m.gather(copies, from, to)
	m.findHolds()
	return m.pick(dst, mint, maxt)
}

// gather makes a reader for each sender that has a copy, or that leads while the series may show. It takes the samples in [from, to].
func (m *Merger) gather(copies []Copy, from, to int64) {
	m.plain.reset(Source{}, nil)
	m.readers = m.readers[:0]
	first, last := latest, earliest
	for i, c := range copies {
		if len(c.T) > 0 {
			m.readerOf(c.Group, c.Sender, c.Turns).add(c, i, from, to)
			first, last = min(first, c.T[0]), max(last, c.T[len(c.T)-1])
		}
	}
	for _, c := range copies {
		if len(c.T) > 0 {
			for _, turn := range c.Turns[max(0, c.Turns.search(first)-1):c.Turns.search(last+memory)] {
				m.readerOf(c.Group, turn.Order[0], c.Turns)
			}
		}
	}
	slices.SortFunc(m.readers, func(a, b reader) int { return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Sender, b.Sender)) })
}

func (m *Merger) readerOf(group Group, sender Sender, turns Turns) *reader {
	if sender == "" {
		return &m.plain
	}
	for i := range m.readers {
		if r := &m.readers[i]; r.Group == group && r.Sender == sender {
			return r
		}
	}
	m.readers = slices.Grow(m.readers, 1)[:len(m.readers)+1]
	r := &m.readers[len(m.readers)-1]
	r.reset(Source{Group: group, Sender: sender}, turns)
	return r
}

// pick follows the holds.
func (m *Merger) pick(dst []Pick, mint, maxt int64) []Pick {
	shown, newest := nothing, hold{from: earliest} // newest has the time and the sender of the last sample that was taken
	var before []event                             // that sender's trail
	// A trail has the events of a hold up to e, and two before it. Thinning leaves those.
	show := func(e event, r *reader, trail []event) {
		if !e.ends {
			if newest.reader != r && r != &m.plain && (e.T-newest.from < Spacing || e.T-newest.from <= catchUp && m.fallsFalsely(before, trail)) {
				return
			}
			newest, before = hold{from: e.T, reader: r}, trail
		}
		// A marker that was sent always shows, since a query may look back further than the rule does.
		if e.Copy == Made {
			if e.ends = true; !shown.shows(e.T) {
				return
			}
		}
		shown = e
		if mint <= e.T && e.T <= maxt {
			dst = append(dst, e.Pick)
		}
	}
	for i, h := range m.holds {
		until := latest
		if i+1 < len(m.holds) {
			until = m.holds[i+1].from
		}
		n, _ := slices.BinarySearchFunc(h.events, h.from, func(e event, t int64) int { return cmp.Compare(e.T, t) })
		if end := h.end(n); end < min(until, h.timeOf(n)) {
			show(event{Pick: Pick{T: end, Copy: Made}, ends: true}, h.reader, nil)
		}
		for first := max(n-2, 0); h.timeOf(n) < until; n++ {
			show(h.events[n], h.reader, h.events[first:n+1])
		}
	}
	return dst
}

// fallsFalsely reports whether one sender's trail ends lower than another's, though both may be a counter's: in their last
// catchUp, one has risen and neither has fallen. A rule's result has a value that is older than its time, and a sender's clock may be wrong.
// A true reset falls in every copy. And a counter that lags is no lower than the other copy was catchUp earlier.
func (m *Merger) fallsFalsely(before, after []event) bool {
	valueOf := func(e event) float64 { return m.copies[e.Copy].V[e.Index] }
	old, e, rises := before[len(before)-1], after[len(after)-1], false
	if m.kind == Up || old.Copy == Made || e.Copy == Made || !(valueOf(e) < valueOf(old)) {
		return false
	}
	for n, trail := range [...][]event{before, after} {
		last := trail[len(trail)-1]
		for i, next := len(trail)-2, valueOf(last); i >= 0 && last.T-trail[i].T <= catchUp; i-- {
			if trail[i].ends || trail[i].Copy == Made {
				continue
			}
			v := valueOf(trail[i])
			if v > next || n == 0 && e.T-trail[i].T >= catchUp && valueOf(e) < v {
				return false
			}
			rises, next = rises || v < next, v
		}
	}
	return rises
}

// end returns when a series ends that the holder lacks at the hold's start, or latest. The holder has n events before that start.
// It is the time of the holder's next scrape, as far as its copy tells, since that is when the series' successor shows.
func (h hold) end(n int) int64 {
	switch {
	case n > 0 && h.events[n-1].shows(h.from) && !h.hasDied:
		return latest
	case n < 2 || h.byMarker:
		return h.from
	}
	last := h.events[n-1].T
	step := last - h.events[n-2].T
	if h.from-last >= lookback || step >= lookback {
		return h.from
	}
	return last + (h.from-last+step-1)/step*step
}
