// Package pairstest has the rule for HA groups in plain form, as the judge of package pairs and of all that uses it.
// It also draws stories of senders that behave as Prometheus does, and says where a view of them is flawed.
//
// The model sees all samples at once, and is slow. Its times are its own, so that a change of the real ones shows.
package pairstest

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// Times are in milliseconds.
const (
	Second int64 = 1000
	Minute       = 60 * Second

	patience = 15 * Second  // the least wait for a sender, or for one of its series
	spacing  = 10 * Second  // the least time from one sender's sample to another's
	delivery = 5 * Second   // for how long Prometheus gathers a request
	lookback = 5 * Minute   // as in PromQL
	memory   = 15 * Minute  // the longest pause that counts
	turnBack = 50 * Second  // how far back a change of the lead may be dated
	runBack  = 130 * Second // and a run that has lasted
	catchUp  = 130 * Second // for how long a counter waits for another sender to reach it
	never    = math.MinInt64 / 2
	forever  = math.MaxInt64 / 2
)

// A reader goes through one sender's copy of a series.
type reader struct {
	pairs.Source
	all          History
	last, before Sample
	lastButZeros int64 // the time of its last marker, or sample that is not 0
	// A run is some samples in a row, or a marker, with nothing from a sender that is ahead in the order.
	since   int64 // when it began, or never
	lasted  int64 // when a run last had lasted, or never
	overdue bool  // its marker has ended the holder's series
	died    bool  // its sender has been dead since its last sample
	// It last skipped some scrapes, without a marker, between these times.
	left, returned int64
}

func (r *reader) shows(t int64) bool { return r.last.Shows(t) }

// step is the time from the sample before, or 0 if that no longer showed.
func (r *reader) step() int64 {
	if !r.before.Shows(r.last.T) {
		return 0
	}
	return r.last.T - r.before.T
}

// pace is step, or after a failed scrape the step to its marker.
func (r *reader) pace() int64 {
	if third := r.all.Last(r.before.T - 1); r.before.Ends() && r.last.T-r.before.T < lookback && third.Shows(r.before.T) {
		return r.before.T - third.T
	}
	return r.step()
}

// wait is for how long the next sample is awaited.
func (r *reader) wait() int64 { return max(patience, 3*r.step()/2) }

// take reports whether the copy has a sample or a marker at t.
func (r *reader) take(t int64) bool {
	s := r.all.Last(t)
	if s.T != t {
		return false
	}
	skips := r.shows(t) && r.step() > 0 && t-r.last.T > 3*r.step()/2
	if skips {
		r.left, r.returned = r.last.T, t
	}
	if r.since == never || !r.shows(t) || s.Ends() || r.died && skips {
		r.since = t
	}
	if s.V != 0 {
		r.lastButZeros = t
	}
	r.before, r.last, r.overdue, r.died = r.last, s, false, false
	return true
}

// A hold says whose copy shows from a time on.
type hold struct {
	from int64
	*reader
	byMarker bool // it begins because the reader's marker ends the series
	hasDied  bool // the reader's sender has been dead since its last sample
}

// A merge finds the holds of one series.
type merge struct {
	kind    pairs.Kind
	turns   map[pairs.Group]pairs.Turns
	plain   *reader   // the samples without a sender
	readers []*reader // by group and sender
	front   *reader   // the first in the order whose samples were last on time
	holds   []hold
}

// turnsBy returns the turns of a group that have begun by t.
func (m *merge) turnsBy(group pairs.Group, t int64) pairs.Turns {
	turns := m.turns[group]
	for len(turns) > 0 && turns[len(turns)-1].From > t {
		turns = turns[:len(turns)-1]
	}
	return turns
}

// ranks returns each group's living senders at t, in their order. Without a turn, each sender counts as a group.
func (m *merge) ranks(t int64) (ranks [][]*reader) {
	for i, r := range m.readers {
		turns := m.turnsBy(r.Group, t)
		if len(turns) == 0 {
			ranks = append(ranks, []*reader{r})
		} else if i == 0 || m.readers[i-1].Group != r.Group {
			var rank []*reader
			for _, sender := range turns[len(turns)-1].Order {
				rank = append(rank, m.readers[slices.IndexFunc(m.readers, func(o *reader) bool { return o.Group == r.Group && o.Sender == sender })])
			}
			ranks = append(ranks, rank)
		}
	}
	return ranks
}

// look decides whose copy shows at t. It returns a later time at which to look again, or forever.
func (m *merge) look(t int64) (again int64) {
	ranks := m.ranks(t)
	living := slices.Concat(ranks...)
	order := append([]*reader{m.plain}, living...)
	for _, r := range m.readers {
		r.died = r.died || !slices.Contains(order, r)
	}
	for i, r := range slices.Backward(order) {
		if !r.take(t) {
			continue
		}
		for _, o := range m.readers {
			if !slices.Contains(order[:i+1], o) && !(m.kind == pairs.Up && r != m.plain && r.last.V == 0 && !o.last.Ends() && o.last.V != 0) {
				o.since, o.lasted, o.overdue = never, never, false
			}
		}
	}
	if p := m.plain; p.last.T == t {
		var between []hold // since p's sample before
		for _, h := range m.holds {
			if between = append(between, h); h.reader == p {
				between = nil
			}
		}
		hasLasted := slices.ContainsFunc(between, func(h hold) bool {
			from := between[0].from
			return h.last.T-from >= h.wait() || h.last.Ends() && h.last.T >= from && t-from >= h.wait()
		})
		if !p.before.Ends() && t-p.before.T <= runBack && !hasLasted {
			t = p.before.T
		}
		m.hand(hold{from: t, reader: p})
		return forever
	}

	// A group that lacks the series keeps no other waiting.
	if i := slices.IndexFunc(order[1:], func(r *reader) bool { return r.shows(t) && t-r.last.T <= r.wait() }); i >= 0 {
		m.front = order[1+i]
	}
	f := m.front
	if f == nil || t-f.last.T >= lookback { // Nor does it hide the marker of a slow series.
		f = nil
		if i := slices.IndexFunc(living, func(r *reader) bool { return r.last.T == t }); i >= 0 {
			f = living[i]
		}
	}
	if f != nil {
		isRanked := len(m.turnsBy(f.Group, t)) > 0
		ranks = ranks[slices.IndexFunc(ranks, func(rank []*reader) bool { return rank[0] == f || isRanked && rank[0].Group == f.Group }):]
	}
	order = slices.Concat(ranks...)
	if len(order) == 0 {
		return forever
	}
	h, again := hold{from: t, reader: order[0]}, int64(forever)
	if m.plain.shows(t) && m.holds[len(m.holds)-1].reader == m.plain && h.last.T <= m.plain.last.T {
		h.reader = m.plain
	} else if len(m.holds) > 0 {
		// A slow sender's death is found late. The new leader's sample before t shows too, if the gap would otherwise be too long.
		old, hidden := m.holds[len(m.holds)-1].reader, h.all.Last(t-1)
		isDead := old != m.plain && !slices.Contains(living, old) && !old.last.Ends() && t-old.last.T <= memory
		step := max(old.step(), h.step())
		if isDead && step > 0 && !hidden.Ends() && t-hidden.T <= runBack && hidden.T > old.last.T+step+30*Second {
			h.from = hidden.T
		}
	}
	for i, r := range order {
		wait, overdue := r.wait(), h.last.T
		if t-h.last.T < lookback {
			wait = max(wait, patience, 3*h.pace()/2)
		}
		isLed := h.reader == m.plain && i > 0 && t-order[0].last.T <= max(patience, 3*order[0].pace()/2) // A leader that is on time keeps the others waiting then too.
		if isLed {
			wait = max(wait, 3*order[0].pace()/2)
		}
		if h.reader != m.plain || isLed { // By then a successor has lasted, or the takeover has come.
			overdue = r.last.T + wait + r.step()/2 + delivery
		}
		hasLasted := t-r.lasted < lookback
		switch {
		case m.kind == pairs.Up && h.reader != m.plain && h.last.T == t && h.last.V == 0 && r.since != never && t-r.last.T < memory && isUp(r.last) && m.isSlow(r, order[:i], t):
			h = hold{from: t, reader: r}
		case r.since == never, r == h.reader, t-r.last.T >= lookback, r.last.Ends() && r.last.T < h.last.T:
		case r.last.Ends() && r.step() == 0 && h.step() == 0 && h.shows(t) && h.reader != m.plain: // Neither copy tells when a sample is due.
		case r.last.Ends() && (hasLasted || r.overdue || h.shows(t) && t >= overdue):
			r.overdue, h = true, hold{from: t, reader: r, byMarker: true}
		case r.last.Ends() && r.last.T == t && h.reader != m.plain && m.isSlow(r, order[:i], t):
			r.overdue, h = true, hold{from: t, reader: r, byMarker: true}
		case r.last.Ends() && h.shows(t):
			again = min(again, overdue)
		case r.last.Ends():
		case r.last.T == t && t >= r.since+wait && !m.isGhost(r, order[:i]):
			r.lasted, h = t, hold{from: max(r.since, t-runBack), reader: r}
		case r.last.T == t && m.isSlow(r, order[:i], t):
			r.lasted, h = t, hold{from: t, reader: r}
		case hasLasted:
			h = hold{from: t, reader: r}
		}
	}
	m.hand(h)
	return again
}

func isUp(s Sample) bool { return !s.Ends() && s.V != 0 }

// isSlow reports whether r has had two samples that are too far apart to make a run, and those ahead of it none, and its next is not overdue at t.
// Beyond memory, only the senders of r's own turn count, and it must have one.
func (m *merge) isSlow(r *reader, ahead []*reader, t int64) bool {
	gap, isRanked := r.last.T-r.before.T, len(m.turnsBy(r.Group, t)) > 0
	if r.before.Ends() || t-r.last.T > gap+gap/2 || gap < lookback-spacing || gap > memory && !isRanked || m.plain.last.T >= max(r.before.T, t-memory) {
		return false
	}
	first := r.before
	// A sender that has been away may have missed the series' end, so it takes a third sample.
	if slices.ContainsFunc(m.turns[r.Group], func(turn pairs.Turn) bool {
		return r.before.T < turn.From && turn.From <= t && !slices.Contains(turn.Order, r.Sender)
	}) {
		if first = r.all.Last(r.before.T - 1); first.Ends() || r.before.T-first.T < lookback-spacing {
			return false
		}
	}
	return !slices.ContainsFunc(ahead, func(o *reader) bool {
		had := o.last.T
		if m.kind == pairs.Up && isUp(r.last) {
			had = o.lastButZeros
		}
		return had >= first.T-gap/4 && (isRanked && o.Group == r.Group || had >= t-memory)
	})
}

// isGhost reports whether a rule's result may come from series that ended while r's sender restarted, and that it reads for want of markers.
func (m *merge) isGhost(r *reader, ahead []*reader) bool {
	return m.kind == pairs.Result && r.last.T < r.returned+lookback &&
		slices.ContainsFunc(ahead, func(o *reader) bool { return o.last.Ends() && r.left < o.last.T && o.last.T < r.returned+r.wait() })
}

// next returns the first time after t at which a copy has something, or a turn begins soon after a copy of its group had.
func (m *merge) next(t int64) int64 {
	next := int64(forever)
	for _, r := range append([]*reader{m.plain}, m.readers...) {
		if n := sort.Search(len(r.all), func(i int) bool { return r.all[i].T > t }); n < len(r.all) {
			next = min(next, r.all[n].T)
		}
		if turns := m.turns[r.Group][len(m.turnsBy(r.Group, t)):]; len(turns) > 0 && turns[0].From-r.last.T < memory {
			next = min(next, turns[0].From)
		}
	}
	return next
}

func (m *merge) hand(h hold) {
	h.hasDied = h.died
	for len(m.holds) > 0 && m.holds[len(m.holds)-1].from >= h.from {
		m.holds = m.holds[:len(m.holds)-1]
	}
	if len(m.holds) == 0 || m.holds[len(m.holds)-1].reader != h.reader {
		m.holds = append(m.holds, h)
	}
}

// View returns what a query sees of one series, given each sender's copy and each group's turns.
// The samples without a sender are the copy of the zero Source.
func View(copies map[pairs.Source]History, kind pairs.Kind, turns map[pairs.Group]pairs.Turns) History {
	sources := map[pairs.Source]bool{}
	for source := range copies {
		sources[source] = true
		for _, turn := range turns[source.Group] {
			for _, sender := range turn.Order {
				sources[pairs.Source{Group: source.Group, Sender: sender}] = true
			}
		}
	}
	newReader := func(s pairs.Source) *reader {
		return &reader{Source: s, all: copies[s], last: nothing, before: nothing, lastButZeros: never, since: never, lasted: never, left: never, returned: never}
	}
	m := merge{kind: kind, turns: turns, plain: newReader(pairs.Source{})}
	delete(sources, pairs.Source{})
	for _, source := range slices.SortedFunc(maps.Keys(sources), func(a, b pairs.Source) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Sender, b.Sender))
	}) {
		m.readers = append(m.readers, newReader(source))
	}
	for t := m.next(never); t != forever; {
		again := m.look(t)
		t = min(again, m.next(t))
	}
	return m.view()
}

// view follows the holds.
func (m *merge) view() (view History) {
	newest := hold{from: never} // the time and the sender of the last sample that was taken
	var before History          // that sender's, up to it
	for i, h := range m.holds {
		for _, s := range h.samples() {
			if i+1 < len(m.holds) && s.T >= m.holds[i+1].from {
				break
			}
			if !s.Ends() {
				trail := h.trail(s.T)
				if newest.reader != h.reader && h.reader != m.plain && (s.T-newest.from < spacing || m.kind != pairs.Up && fallsFalsely(before, trail)) {
					continue
				}
				newest, before = hold{from: s.T, reader: h.reader}, trail
			}
			isSent := !s.Elsewhere
			if s.Elsewhere {
				s = Marker(s.T)
			}
			if isSent || view.Shows(s.T) {
				view = append(view, s)
			}
		}
	}
	return view
}

// trail returns the holder's samples and markers of the catchUp up to t, with at most two from before the hold. Thinning leaves those.
func (h hold) trail(t int64) History {
	second := h.all.Last(h.all.Last(h.from-1).T - 1)
	first := sort.Search(len(h.all), func(i int) bool { return h.all[i].T >= max(second.T, t-catchUp) })
	return h.all[first:sort.Search(len(h.all), func(i int) bool { return h.all[i].T > t })]
}

// fallsFalsely reports whether one sender's trail ends soon after another's, and lower, though both may be a counter's. A true reset falls in every copy.
func fallsFalsely(before, after History) bool {
	if len(before) == 0 {
		return false
	}
	old, s, rises := before[len(before)-1], after[len(after)-1], false
	// A counter that lags is no lower than the other copy was catchUp earlier.
	if slices.ContainsFunc(before, func(o Sample) bool { return !o.Ends() && !o.Elsewhere && s.T-o.T >= catchUp && s.V < o.V }) {
		return false
	}
	for _, trail := range []History{before, after} {
		trail = slices.DeleteFunc(slices.Clone(trail), func(s Sample) bool { return s.Ends() || s.Elsewhere })
		for i := 1; i < len(trail); i++ {
			if trail[i].V < trail[i-1].V {
				return false
			}
			rises = rises || trail[i].V > trail[i-1].V
		}
	}
	return rises && !old.Elsewhere && !s.Elsewhere && s.V < old.V && s.T-old.T <= catchUp
}

// samples returns the holder's from the hold's start on. If the holder lacks the series then, they begin with a marker
// at the time of its next scrape, as far as its copy tells: that is when the series' successor shows.
func (h hold) samples() History {
	own := slices.DeleteFunc(slices.Clone(h.all), func(s Sample) bool { return s.T < h.from })
	last := h.all.Last(h.from)
	if last.T == h.from || last.Shows(h.from) && !h.hasDied {
		return own
	}
	end := h.from
	if step := last.T - h.all.Last(last.T-1).T; !h.byMarker && h.from-last.T < lookback && step < lookback {
		end = last.T + (h.from-last.T+step-1)/step*step
	}
	if len(own) > 0 && own[0].T <= end {
		return own
	}
	made := Marker(end)
	made.Elsewhere = true
	return append(History{made}, own...)
}
