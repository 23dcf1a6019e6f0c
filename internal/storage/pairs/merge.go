package pairs

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

// A Copy has the samples that are stored for one Source.
type Copy struct {
	Source
	Turns Turns // of its group
	T     []int64
	// V has a native histogram's Sum in its place, since that is where it has the bits of a stale marker.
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
	copies  []Copy
	kind    Kind
	readers []reader
	order   []*reader
	holds   []hold
}

// Merge appends to dst what a query sees of one series in [mint, maxt].
//
// copies are in any order, and have all their samples in [mint-Foresight, maxt+Hindsight]. They are those whose Shown labels are
// the series', the series without a sender if there is one, and with StandIn set, the copies of its Rival.
func (m *Merger) Merge(dst []Pick, copies []Copy, kind Kind, mint, maxt int64) []Pick {
	m.copies, m.kind = copies, kind
	m.gather()
	m.findHolds()
	return m.pick(dst, mint, maxt)
}

// An event is a sample or a marker of one sender.
type event struct {
	Pick
	ends, zero bool
}

// A reader goes through what one sender has of the series.
type reader struct {
	Source
	turns  Turns
	events []event
	next   int
	last   event
	step   int64 // from the sample before last, or 0
	// A run is some samples in a row, or a marker, with nothing from any sender that is ahead in the order.
	since         int64
	inRun, lasted bool
}

// A hold says whose copy shows from a time on.
type hold struct {
	from int64
	*reader
}

// gather makes a reader for each sender that has a copy or leads, in the order of their groups and names.
func (m *Merger) gather() {
	m.readers = m.readers[:0]
	for i, c := range m.copies {
		r := m.readerOf(c.Group, c.Sender, c.Turns)
		mixed := len(r.events) > 0
		for j, t := range c.T {
			e := event{Pick{t, int32(i), int32(j)}, c.StandIn || value.IsStaleNaN(c.V[j]), c.V[j] == 0}
			if c.StandIn {
				e.Copy, e.Index, e.zero = Made, 0, false
			}
			r.events = append(r.events, e)
		}
		if mixed { // At one time, what a sender has in this spelling goes before a stand-in.
			slices.SortFunc(r.events, func(a, b event) int { return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(b.Copy, a.Copy)) })
			r.events = slices.CompactFunc(r.events, func(a, b event) bool { return a.T == b.T })
		}
		for _, turn := range c.Turns {
			m.readerOf(c.Group, turn.Order[0], c.Turns)
		}
	}
	slices.SortFunc(m.readers, func(a, b reader) int {
		return cmp.Or(cmp.Compare(min(len(a.Sender), 1), min(len(b.Sender), 1)), cmp.Compare(a.Group, b.Group), cmp.Compare(a.Sender, b.Sender))
	})
}

func (m *Merger) readerOf(group Group, sender Sender, turns Turns) *reader {
	for i := range m.readers {
		if r := &m.readers[i]; r.Group == group && r.Sender == sender {
			return r
		}
	}
	m.readers = append(m.readers, reader{Source: Source{Group: group, Sender: sender}, turns: turns, last: event{ends: true}})
	return &m.readers[len(m.readers)-1]
}

func (r *reader) shows(t int64) bool { return !r.last.ends && t-r.last.T < lookback }

// patience is for how long the next sample is awaited.
func patience(step int64) int64 { return max(Patience, 3*step/2) }

// take reports whether there was a sample or a marker at t.
func (r *reader) take(t int64) bool {
	if r.next == len(r.events) || r.events[r.next].T != t {
		return false
	}
	e, goesOn := r.events[r.next], r.shows(t)
	r.step = 0
	if goesOn {
		r.step = t - r.last.T
	}
	if !r.inRun || !goesOn || e.ends {
		r.since, r.inRun, r.lasted = t, true, r.lasted && goesOn
	}
	r.last, r.next = e, r.next+1
	return true
}

// rank sets the order at t, and returns when it next changes.
func (m *Merger) rank(t int64) (until int64) {
	m.order, until = m.order[:0], latest
	for i := 0; i < len(m.readers); {
		first := &m.readers[i]
		end := i + 1
		for end < len(m.readers) && m.readers[end].Group == first.Group {
			end++
		}
		n := first.turns.search(t)
		if n < len(first.turns) {
			until = min(until, first.turns[n].From)
		}
		for j := i; j < end && n == 0; j++ {
			m.order = append(m.order, &m.readers[j])
		}
		if n > 0 {
			for _, sender := range first.turns[n-1].Order {
				if j := slices.IndexFunc(m.readers[i:end], func(r reader) bool { return r.Sender == sender }); j >= 0 {
					m.order = append(m.order, &m.readers[i+j])
				}
			}
		}
		i = end
	}
	return until
}

func (m *Merger) findHolds() {
	m.holds = m.holds[:0]
	var front Group
	for t, until := earliest, earliest; ; {
		recheck := latest
		if t != earliest {
			front, recheck = m.step(t, front)
		}
		next := recheck
		for i := range m.readers {
			r := &m.readers[i]
			for r.next < len(r.events) && r.events[r.next].T <= t {
				r.next++
			}
			if r.next < len(r.events) {
				next = min(next, r.events[r.next].T)
			}
		}
		if t != earliest {
			next = min(next, until)
		}
		if t = next; t == latest {
			return
		}
		if t >= until {
			until = m.rank(t)
		}
	}
}

func (m *Merger) step(t int64, front Group) (_ Group, recheck int64) {
	recheck = latest
	for i, r := range slices.Backward(m.order) {
		if !r.take(t) {
			continue
		}
		for j := range m.readers {
			o := &m.readers[j]
			if !slices.Contains(m.order[:i+1], o) && !(m.kind == Up && r.last.zero && !o.last.ends && !o.last.zero) {
				o.inRun, o.lasted = false, false
			}
		}
	}
	if i := slices.IndexFunc(m.order, func(r *reader) bool { return r.shows(t) && t-r.last.T <= patience(r.step) }); i >= 0 {
		front = m.order[i].Group // A group that lacks the series keeps no other waiting.
	}
	order := m.order[max(0, slices.IndexFunc(m.order, func(r *reader) bool { return r.Group == front })):]
	h := hold{t, order[0]}
	for _, r := range order[1:] {
		wait := patience(r.step)
		if h.shows(t) {
			wait = max(wait, patience(h.step))
		}
		switch {
		case !r.inRun:
		case r.last.ends && (r.lasted || h.shows(t) && t >= h.last.T+wait):
			r.lasted, h = true, hold{t, r}
		case r.last.ends && h.shows(t): // Look again when the holder's next sample is overdue.
			recheck = min(recheck, h.last.T+wait)
		case r.shows(t) && r.lasted:
			h = hold{t, r}
		case r.shows(t) && r.last.T == t && t >= r.since+wait && m.kind != Pending:
			r.lasted, h = true, hold{max(r.since, t-runBack), r}
		}
	}
	for len(m.holds) > 0 && m.holds[len(m.holds)-1].from >= h.from {
		m.holds = m.holds[:len(m.holds)-1]
	}
	if len(m.holds) == 0 || m.holds[len(m.holds)-1].reader != h.reader {
		m.holds = append(m.holds, h)
	}
	return front, recheck
}

func (m *Merger) pick(dst []Pick, mint, maxt int64) []Pick {
	shown := reader{last: event{ends: true}}
	newest := hold{from: earliest} // the time and the sender of the last sample that shows
	show := func(e event, r *reader) {
		switch {
		case e.ends && !shown.shows(e.T), !e.ends && newest.reader != r && e.T-newest.from < Spacing:
			return
		case !e.ends:
			newest = hold{e.T, r}
		}
		if shown.last = e; mint <= e.T && e.T <= maxt {
			dst = append(dst, e.Pick)
		}
	}
	for i, h := range m.holds {
		until := int64(math.MaxInt64)
		if i+1 < len(m.holds) {
			until = m.holds[i+1].from
		}
		n, exact := slices.BinarySearchFunc(h.events, h.from, func(e event, t int64) int { return cmp.Compare(e.T, t) })
		if !exact && (n == 0 || !(&reader{last: h.events[n-1]}).shows(h.from)) {
			show(event{Pick: Pick{T: h.from, Copy: Made}, ends: true}, h.reader)
		}
		for ; n < len(h.events) && h.events[n].T < until; n++ {
			show(h.events[n], h.reader)
		}
	}
	return dst
}
