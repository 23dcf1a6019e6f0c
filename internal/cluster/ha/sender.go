package ha

import "slices"

const (
	// mostTwins and mostSpans bound what is remembered of a sender.
	mostTwins, mostSpans = 16, 8
	// twinsLast is for how long two senders that have shared a target are expected to find the same new ones.
	twinsLast = 10 * minute
	// introduction is how long a sender that joins just after another waits for targets that neither has had. In that time the two
	// usually share a series if they are twins. Otherwise a pair that starts together would divide its targets, and then hand them over.
	// It is how long Prometheus may gather a batch.
	introduction = 5 * second
)

// admit returns a report's sender, or nil if it is new and there is no room for it.
func (b *Book) admit(report *Report) *Sender {
	s := b.state.Senders[report.Sender]
	if s == nil {
		if b.bytes+senderBytes > b.now.Room {
			return nil
		}
		s = b.addSender(report.Sender, b.now.Stamp)
		s.Joined, s.JoinedSecond = b.now.Stamp, b.joined[report.Group] > b.now.Stamp-Lookback
		s.Group, b.joined[report.Group] = report.Group, max(b.joined[report.Group], s.Joined)
	}
	if s.Joined == 0 {
		s.Group = report.Group
	}
	return s
}

func (b *Book) addSender(id uint64, stamp int64) *Sender {
	b.state.Serial++
	s := &Sender{Rank: b.state.Serial, Advanced: stamp}
	b.state.Senders[id] = s
	b.bytes += senderBytes
	return s
}

// hear notes that a scrape at t, which stands for its target for reach, has arrived at a stamp.
func (s *Sender) hear(t, reach, stamp int64) {
	s.Presence = cover(s.Presence, t, t+reach, gap)
	if t = min(t, stamp); t <= s.Newest { // One target with a fast clock must not make its sender seem ahead.
		return
	}
	if max(s.Advanced, t) < stamp-outageAfter {
		s.Returned = stamp
	}
	s.Newest, s.Advanced = t, stamp
}

func (s *Sender) twin(other uint64) *Twin {
	for _, twin := range s.GetTwins() {
		if twin.Sender == other {
			return twin
		}
	}
	return nil
}

func (s *Sender) addTwin(other uint64, until int64, byUp bool) {
	if s == nil {
		return
	}
	twin := s.twin(other)
	if twin == nil {
		twin = &Twin{Sender: other}
		s.Twins = newest(append(s.Twins, twin), mostTwins)
	}
	twin.Until = max(twin.Until, until)
	if byUp {
		twin.UpUntil = max(twin.UpUntil, until)
	}
}

// isTwin reports whether a sender's twin, which may be nil, counts as one at t. Two senders that both send up
// series must have shared one. The shards of one Prometheus have different targets, but share the results of some rules.
func (b *Book) isTwin(s *Sender, twin *Twin, t int64) bool {
	return twin != nil && (t <= twin.UpUntil || !s.HasUp || !b.state.Senders[twin.Sender].GetHasUp())
}

// outranks reports whether one sender is preferred to another.
func (b *Book) outranks(sender, other uint64) bool {
	s, o := b.state.Senders[sender], b.state.Senders[other]
	return s != nil && (o == nil || s.Rank < o.Rank)
}

// expectsSenior reports whether a sender has a preferred twin that was scraping at t, and has delivered nothing past by.
func (b *Book) expectsSenior(s *Sender, t, by int64) bool {
	return slices.ContainsFunc(s.Twins, func(twin *Twin) bool {
		other := b.state.Senders[twin.Sender]
		if other == nil || other.Rank > s.Rank || t > twin.Until || !b.isTwin(s, twin, t) {
			return false
		}
		return other.Newest <= by && covers(other.Presence, t, gap)
	})
}

// covers reports whether t is within margin of one of some spans.
func covers(spans []*Span, t, margin int64) bool {
	return slices.ContainsFunc(spans, func(s *Span) bool { return s.From-margin <= t && t <= s.Through+margin })
}

// cover widens a span that is within margin of some times, or else adds one for them.
func cover(spans []*Span, from, through, margin int64) []*Span {
	for _, s := range slices.Backward(spans) {
		if s.From-margin <= through && from <= s.Through+margin {
			s.From, s.Through = min(s.From, from), max(s.Through, through)
			return spans
		}
	}
	return newest(append(spans, &Span{From: from, Through: through}), mostSpans)
}

// A Veteran is a sender that the elections of cluster version 1 knew.
type Veteran struct {
	Sender    uint64
	Twins     []uint64
	Newest    int64 // the newest stored sample of any of its series
	Incumbent bool  // it was elected for all of them
}

// Inherit starts the book of a shard whose last entry of cluster version 1 had that stamp. The veterans come in
// the order of preference. Each counts as scraping at the upgrade, so that the others wait for the first.
func (b *Book) Inherit(stamp int64, veterans []Veteran) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.state.Upgraded, b.state.Stamp = stamp, stamp
	for _, v := range veterans {
		s := b.addSender(v.Sender, stamp)
		s.Inherited, s.Newest, s.Incumbent = v.Newest, v.Newest, v.Incumbent
		s.Presence = []*Span{{From: v.Newest - forgetAfter, Through: v.Newest + Lookback}}
		for _, twin := range v.Twins {
			s.addTwin(twin, v.Newest+twinsLast, true)
		}
	}
}

// Upgraded returns the stamp that Inherit was given.
func (b *Book) Upgraded() int64 {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.state.Upgraded
}
