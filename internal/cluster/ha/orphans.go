package ha

import "slices"

// What only one sender of a pair has never changes hands, so no handover sweeps it when that sender dies.
// This file ends such alerts, and such series of a common target. A whole target shows for the lookback, as it does in Prometheus.

// outlives reports whether a sender is a dead one's twin, and has gone on to t. After an outage, the other gets its time to return.
func (g group) outlives(sender uint64, dead *Sender, t int64) bool {
	s, now := g.senders[sender], g.state.Stamp
	if s == nil || dead == nil || g.recovering() || now < s.Returned+comebackWait || now < dead.Advanced+outageAfter {
		return false
	}
	return s.Newest > t && g.expects(dead, dead.twin(sender), dead.Newest)
}

// sweepOrphans looks for the orphans of the senders that have fallen silent within the lookback.
func (b *Book) sweepOrphans() {
	bereft := map[uint64]bool{}
	for g := range b.groups() {
		for _, s := range g.senders {
			survives := func(twin *Twin) bool { return g.outlives(twin.Sender, s, s.Newest+cadence{}.near()) }
			if b.state.Stamp < s.Newest+Lookback && slices.ContainsFunc(s.Twins, survives) {
				bereft[s.Group] = true
			}
		}
	}
	if len(bereft) == 0 {
		return
	}
	for hash, f := range b.state.Families {
		if !bereft[f.Group] {
			continue
		}
		isAlert := f.hasAlerts()
		if !isAlert && len(f.Singles) == 0 {
			continue
		}
		b.openTab(hash, f)
		for _, tg := range f.Targets {
			if isAlert {
				b.in(f.Group).sweepAlert(tg)
			}
			for _, m := range tg.Members {
				b.in(f.Group).sweepSingles(tg, m)
			}
		}
		b.closeTab()
	}
}

// sweepAlert ends an alert if its holder is dead, and a twin that had it would have taken it over by now.
func (g group) sweepAlert(tg *Target) {
	held := lastOf(tg.Live)
	holder := g.senders[held.GetSender()]
	if holder == nil || held.Ended > held.Last || tg.Doubt != 0 {
		return
	}
	// An alert with a query_offset trails its sender's scrapes, so this goes by how far those can have been when it last came.
	overdue := max(held.Last, min(tg.Written, holder.Newest)) + tg.cadence(held.Last).patience()
	hasIt := func(m *Member) bool { return m.Alive.Through > held.Last }
	survives := func(twin *Twin) bool { return g.outlives(twin.Sender, holder, overdue) }
	if holder.Newest < overdue-gap && !slices.ContainsFunc(tg.Members, hasIt) && slices.ContainsFunc(holder.Twins, survives) {
		g.tab.touch(tg)
		held.Ended = held.Last + 1
		g.arm(tg, &Sweep{After: held.Last, At: held.Through + 1, Until: held.Through + 1, Paced: true})
	}
}

// sweepSingles ends the series in which a dead standby has turns of its own, once the holder has gone on for a takeover.
func (g group) sweepSingles(tg *Target, m *Member) {
	held, last := lastOf(tg.Live), m.Heard.Through
	if !m.HasSingles || m.Mourned || !held.rivals(m.Sender) {
		return
	}
	pace := tg.cadence(last)
	if !pace.confirmed || held.Last <= last+pace.takeover() || !g.outlives(held.Sender, g.senders[m.Sender], last) {
		return
	}
	g.tab.touch(tg)
	m.Mourned = true
	at := last + 2*pace.interval
	g.arm(tg, &Sweep{After: last, At: at, Until: at + Lookback, Sender: m.Sender, Paced: true})
}

// mostUneven is by how much a series' last two steps may differ, if its next samples are to be foreseen.
const mostUneven = 20

// Latest has the times of a series' last samples, without stale markers. The newest is last, and 0 stands for none.
type Latest [3]int64

// Add takes in a newer sample.
func (l *Latest) Add(t int64) { *l = Latest{l[1], l[2], t} }

// MarkerTime returns where a series' stale marker stands, which is not before earliest, or false if it gets none.
//
// A silent sender may only be cut off, and a marker cannot be withdrawn: it hides its series until the backlog's next sample.
// So a paced sweep puts it just before a sample that was due. If it cannot tell when that was, it leaves the series to the lookback,
// unless the target has gone: its series would then count beside those of its successor.
func (s *Sweep) MarkerTime(l Latest, earliest int64) (int64, bool) {
	if s.GetPaced() {
		if at, foreseen := s.beforeDue(l, earliest); !s.Gone || foreseen && at > s.After {
			return at, foreseen
		}
	}
	return max(s.GetAt(), earliest), true
}

// beforeDue returns a time just before a series' sample that was due by the time of the sweep, or false if it knows of none from earliest on.
func (s *Sweep) beforeDue(l Latest, earliest int64) (int64, bool) {
	step, uneven := min(l[1]-l[0], l[2]-l[1]), distance(l[1]-l[0], l[2]-l[1])
	// A sample that meets a marker is refused. The last may have been late by mostUneven, and each step too long by half of that.
	at := l[2] + 2*step - 2*mostUneven - 1
	if at > s.At {
		at -= step
	}
	return at, l[0] != 0 && uneven <= mostUneven && max(l[2]+1, earliest) <= at && at <= s.At
}

// singlesOf returns the series in which a sender has the last turn before t, sorted.
func (f *Family) singlesOf(sender uint64, t int64) (hashes []uint64) {
	for hash, single := range f.Singles {
		if own, _ := around(single.Turns, t); own.GetSender() == sender {
			hashes = append(hashes, hash)
		}
	}
	slices.Sort(hashes)
	return hashes
}
