package pairs

import "slices"

// A series that only a standby has may be scraped or evaluated once an hour, or once a day. It shows from its second sample,
// whatever its interval. That is the only part of the rule that looks back further than Foresight.

// A Past finds what one sender has had of a series before the samples that Merge is given. It is asked only about a
// standby's sample that follows a long time without any.
type Past interface {
	// Last returns the time of the last sample or marker in [mint, maxt], with those of stand-ins, and whether there are only markers at that time.
	// It passes over samples of 0 if it is told to.
	Last(of Source, mint, maxt int64, butZeros bool) (t int64, ends, found bool)
}

// slowGap is the least interval that is too long for a run.
const slowGap = lookback - Spacing

// isSlow reports whether r has had two samples that are too far apart to make a run, and those ahead of it none, and its next is not overdue at t.
// Beyond memory, only the senders of r's own turn count, and it must have one.
func (m *Merger) isSlow(r *reader, ahead []*reader, t int64) bool {
	butZeros := m.kind == Up && r.last.isUp()
	hasHad := func(since int64) bool {
		return slices.ContainsFunc(ahead, func(o *reader) bool {
			had := o.last.T
			if butZeros {
				had = o.lastButZeros
			}
			return had >= since && (r.begun > 0 && o.Group == r.Group || had >= t-memory)
		})
	}
	if r.last.T-r.before.T < slowGap || hasHad(max(r.before.T, earliest+1)) { // as nearly always
		return false
	}
	// A sample that is earlier than this changes nothing in the window.
	mayAsk := m.Past != nil && r.begun > 0 && t >= m.known+memory
	back := func(n int, of event) event { // the event before another, which is n before the last
		if r.taken > n {
			return r.events[r.taken-1-n]
		}
		if mayAsk && !r.trimmed {
			if at, ends, found := m.Past.Last(r.Source, earliest, of.T-1, false); found {
				return event{Pick: Pick{T: at}, ends: ends}
			}
		}
		return nothing
	}
	before := back(1, r.last)
	gap, first := r.last.T-before.T, before
	if before.ends || t-r.last.T > gap+gap/2 || gap < slowGap || gap > memory && r.begun == 0 || m.plain.last.T >= max(before.T, t-memory) {
		return false
	}
	// A sender that has been away may have missed the series' end, so it takes a third sample.
	if slices.ContainsFunc(r.turns[r.turns.search(before.T):r.begun], func(turn Turn) bool { return !slices.Contains(turn.Order, r.Sender) }) {
		if first = back(2, before); first.ends || before.T-first.T < slowGap {
			return false
		}
	}
	since := first.T - gap/4
	if had := hasHad(since); had || since >= m.known || !mayAsk {
		return !had
	}
	order := r.turns[r.begun-1].Order
	return !slices.ContainsFunc(order[:slices.Index(order, r.Sender)], func(sender Sender) bool {
		_, _, found := m.Past.Last(Source{Group: r.Group, Sender: sender}, since, m.known-1, butZeros)
		return found
	})
}
