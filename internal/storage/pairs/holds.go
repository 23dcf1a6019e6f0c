package pairs

import "slices"

// This file decides whose copy of a series shows when. The leader's does, unless another has lasted without it.

// A hold says whose copy shows from a time on.
type hold struct {
	from int64
	*reader
	byMarker bool // it begins because the reader's marker ends the series
	hasDied  bool // the reader's sender has been dead since its last event, and may have missed the series' end
}

// findHolds looks at the series at each event, at each turn that can matter, and when a marker has waited long enough.
func (m *Merger) findHolds() {
	m.holds, m.front = m.holds[:0], nil
	for again, rankedUntil, isOpen := latest, earliest, false; ; {
		t := min(again, m.plain.timeOf(m.plain.taken))
		for i := range m.readers {
			r := &m.readers[i]
			t = min(t, r.timeOf(r.taken))
			if turn := r.nextTurn(); turn < r.last.T+memory {
				t = min(t, turn)
			}
		}
		if !isOpen && (t >= m.Open || t == latest) {
			isOpen = true
			m.settle()
		}
		if t == latest {
			return
		}
		if t >= rankedUntil {
			rankedUntil = m.rank(t)
		}
		m.take(t)
		again = m.look(t)
	}
}

// rank sets the order at t, and returns when it next changes. Groups go by their number, and so do the senders of one that has no turn.
func (m *Merger) rank(t int64) (until int64) {
	m.order, until = m.order[:0], latest
	for rest := m.readers; len(rest) > 0; {
		size := 1
		for size < len(rest) && rest[size].Group == rest[0].Group {
			size++
		}
		group, begun := rest[:size], rest[0].turns.search(t)
		for i := range group {
			group[i].begun, group[i].place = begun, dead
			if begun == 0 {
				m.order = append(m.order, &group[i])
			}
		}
		if begun > 0 {
			for _, sender := range group[0].turns[begun-1].Order {
				if i := slices.IndexFunc(group, func(r reader) bool { return r.Sender == sender }); i >= 0 {
					m.order = append(m.order, &group[i])
				}
			}
		}
		rest, until = rest[size:], min(until, group[0].nextTurn())
	}
	for place, r := range m.order {
		r.place = place
	}
	return until
}

// take gives each reader its event at t, which interrupts the runs of those behind it.
func (m *Merger) take(t int64) {
	for i := range m.readers {
		r := &m.readers[i]
		r.died = r.died || r.place == dead
		r.take(t)
	}
	if m.plain.take(t) {
		m.interruptBehind(&m.plain, -1)
	}
	for place, r := range m.order {
		if r.last.T == t {
			m.interruptBehind(r, place)
		}
	}
}

func (m *Merger) interruptBehind(r *reader, place int) {
	isDown := m.kind == Up && r.last.zero && r != &m.plain
	for i := range m.readers {
		if o := &m.readers[i]; o.place > place && !(isDown && o.last.isUp()) {
			o.interrupt()
		}
	}
}

// contenders returns the order from the first group on that has the series on time. A group that lacks it keeps no other waiting.
func (m *Merger) contenders(t int64) []*reader {
	for _, r := range m.order {
		if r.last.shows(t) && t-r.last.T <= patience(r.step) {
			m.front = r
			break
		}
	}
	f := m.front
	if f == nil || t >= f.last.T+lookback { // Nor does it hide the marker of a slow series.
		i := slices.IndexFunc(m.order, func(r *reader) bool { return r.last.T == t })
		if i < 0 {
			return m.order
		}
		f = m.order[i]
	}
	return m.order[slices.IndexFunc(m.order, func(r *reader) bool { return r == f || f.begun > 0 && r.Group == f.Group }):]
}

// look decides whose copy shows at t. It returns a later time at which to look again, or latest.
func (m *Merger) look(t int64) (again int64) {
	plain := &m.plain
	if plain.last.T == t { // Samples without a sender always show, and between two that are near each other only a copy that has lasted does.
		if !plain.before.ends && plain.before.T >= t-runBack && !m.copiesLasted(t) {
			t = plain.before.T
		}
		m.hand(hold{from: t, reader: plain})
		return latest
	}
	order := m.contenders(t)
	if len(order) == 0 {
		return latest
	}
	h := hold{from: t, reader: order[0]}
	if plain.last.shows(t) && m.holds[len(m.holds)-1].reader == plain && h.last.T <= plain.last.T {
		h.reader = plain
	} else if len(m.holds) > 0 {
		h.from = h.takesOver(m.holds[len(m.holds)-1].reader, t)
	}
	again = latest
	for i, r := range order {
		// A failed scrape does not show between the slow ones that another sender has made.
		if m.kind == Up && h.last.zero && h.last.T == t && h.reader != plain && r.since != earliest && t-r.last.T < memory && r.last.isUp() && m.isSlow(r, order[:i], t) {
			h = hold{from: t, reader: r}
			continue
		}
		if r.since == earliest || r == h.reader || t >= r.last.T+lookback || r.last.ends && r.last.T < h.last.T {
			continue
		}
		holderShows, hasLasted := h.last.shows(t), t < r.lasted+lookback
		wait, overdue := patience(r.step), h.last.T
		if t-h.last.T < lookback {
			wait = max(wait, patience(h.pace))
		}
		isLed := h.reader == plain && i > 0 && t-order[0].last.T <= patience(order[0].pace) // A leader that is on time keeps the others waiting then too.
		if isLed {
			wait = max(wait, patience(order[0].pace))
		}
		if h.reader != plain || isLed { // By then a successor has lasted, or the takeover has come.
			overdue = r.last.T + wait + r.step/2 + delivery
		}
		switch {
		case r.last.ends && r.step == 0 && h.step == 0 && holderShows && h.reader != plain: // Neither copy tells when a sample is due.
		case r.last.ends && (hasLasted || r.overdue || holderShows && t >= overdue):
			r.overdue, h = true, hold{from: t, reader: r, byMarker: true}
		case r.last.ends && r.last.T == t && h.reader != plain && m.isSlow(r, order[:i], t):
			r.overdue, h = true, hold{from: t, reader: r, byMarker: true}
		case r.last.ends && holderShows:
			again = min(again, overdue)
		case r.last.ends:
		case r.last.T == t && t >= r.since+wait && !(m.kind == Result && r.isGhost(order[:i])):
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

// takesOver returns from when on a leader holds the series at t. That is from its sample before t, if the old holder's
// gap would otherwise be over two scrapes and longestTakeover: a slow sender's death is found long after it.
func (r *reader) takesOver(old *reader, t int64) int64 {
	hidden := r.last
	if hidden.T == t {
		hidden = r.before
	}
	step := max(old.step, r.step)
	if step == 0 || old.place != dead || old.last.ends || hidden.ends || hidden.T < t-runBack || hidden.T <= old.last.T+step+longestTakeover || old.last.T < t-memory {
		return t
	}
	return hidden.T
}

// copiesLasted reports whether the copies have shown, or ended the series, for a whole run since the samples without a sender last showed.
// That is so between two holes that an import has filled.
func (m *Merger) copiesLasted(t int64) bool {
	first := len(m.holds)
	for first > 0 && m.holds[first-1].reader != &m.plain {
		first--
	}
	return slices.ContainsFunc(m.holds[first:], func(h hold) bool {
		from, until := m.holds[first].from, h.last.T
		if h.last.ends && until >= from {
			until = t
		}
		return until >= from+patience(h.step)
	})
}

// isGhost reports whether a sender ahead has ended a rule's result while r's was away. A Prometheus that
// restarts writes no markers for the series that have ended meanwhile, so its rules read those for one lookback more.
func (r *reader) isGhost(ahead []*reader) bool {
	return r.last.T < r.returned+lookback &&
		slices.ContainsFunc(ahead, func(o *reader) bool {
			return o.last.ends && r.left < o.last.T && o.last.T < r.returned+patience(r.step)
		})
}

// hand replaces the holds from h's start on.
func (m *Merger) hand(h hold) {
	h.hasDied = h.died
	for len(m.holds) > 0 && m.holds[len(m.holds)-1].from >= h.from {
		m.holds = m.holds[:len(m.holds)-1]
	}
	if len(m.holds) == 0 || m.holds[len(m.holds)-1].reader != h.reader {
		m.holds = append(m.holds, h)
	}
}
