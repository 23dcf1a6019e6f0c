package ha

import "slices"

const (
	// mostTwins and mostSpans bound what is remembered of a sender.
	mostTwins, mostSpans = 16, 8
	// twinsLast is for how long two senders that have shared a target are expected to find the same new ones.
	twinsLast = 10 * minute
	// LongestHold is for how long a new sender is held for another that writes nothing. It is less than Prometheus's default remote_timeout.
	LongestHold = 25 * second
	// introduction is how long Prometheus may gather a batch, and so the least for which a sender that joins just after another is held.
	introduction = 5 * second
	// partAfter is how long two senders must both have gone on since their last shared up was due again, to count as unrelated.
	// When prometheus-operator adds a shard, targets move to it from the others.
	partAfter = 30 * second
)

// admit returns a report's sender, or nil if it is new and there is no room for it.
func (b *Book) admit(report *Report) *Sender {
	s := b.in(report.Group).senders[report.Sender]
	if veteran := b.state.Senders[report.Sender]; s == nil && veteran != nil {
		b.adopt(report.Group, report.Sender)
		s = veteran
	}
	if s == nil {
		if b.bytes+senderBytes > b.now.Room {
			return nil
		}
		s = b.found(report.Group).addSender(report.Sender, b.now.Stamp)
		s.Joined, s.JoinedSecond = b.now.Stamp, b.joined[report.Group] > b.now.Stamp-Lookback
		s.RoundEnds = s.Joined + usualInterval + introduction
		s.Group, b.joined[report.Group] = report.Group, max(b.joined[report.Group], s.Joined)
	}
	if s.Joined == 0 {
		s.Group = report.Group
	}
	return s
}

func (g group) addSender(id uint64, stamp int64) *Sender {
	g.state.Serial++
	s := &Sender{Rank: g.state.Serial, Advanced: stamp}
	g.senders[id] = s
	g.bytes += senderBytes
	return s
}

// hear notes that a scrape at t, which stands for its target for reach, has arrived at a stamp.
func (s *Sender) hear(t, reach, stamp int64) {
	s.Presence = newest(cover(s.Presence, t, t+reach, gap), mostSpans)
	if t = min(t, stamp); t <= s.Newest { // One target with a fast clock must not make its sender seem ahead.
		return
	}
	if max(s.Advanced, t) < stamp-outageAfter {
		s.Returned = stamp
	}
	s.Newest, s.Advanced = t, stamp
}

// followRound notes a scrape at t. If its target has had one before, the sender has been round all of its targets.
// Only its ups can tell that if it has any, since other series may have timestamps of their own.
func (s *Sender) followRound(t int64, isUp, again bool) {
	if isUp && s.LastUp == 0 {
		s.RoundEnds = s.Joined + usualInterval + introduction
	}
	if !again || !isUp && s.LastUp != 0 {
		t += usualInterval
	}
	s.RoundEnds = min(s.RoundEnds, t+introduction)
}

// isWriting reports whether a sender, which may be nil, has been heard so lately that another may be held for it.
func (b *Book) isWriting(s *Sender) bool { return b.now.Stamp < s.GetAdvanced()+LongestHold }

// isIntroducing reports whether the sender waits with targets that nobody has had, because it may be the twin of one that has just
// started too. A pair would otherwise divide its targets by which sender reaches each first, and then hand them over.
func (h *hearing) isIntroducing(t int64) bool {
	s, now := h.sender, h.now.Stamp
	if !s.JoinedSecond || now >= s.Joined+usualInterval+introduction {
		return false
	}
	for id, other := range h.senders {
		if other.Group == s.Group && other.Rank < s.Rank && now < other.RoundEnds && h.isWriting(other) && !h.expects(s, s.twin(id), t) {
			return true
		}
	}
	return now < s.Joined+introduction
}

func (s *Sender) twin(other uint64) *Twin {
	for _, twin := range s.GetTwins() {
		if twin.Sender == other {
			return twin
		}
	}
	return nil
}

func (s *Sender) addTwin(other uint64, until int64, byUp bool) *Twin {
	if s == nil {
		return &Twin{}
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
	return twin
}

// expects reports whether a sender's twin, which may be nil, is expected to find the same new targets at t. Two senders that both send
// up series must have shared one. The shards of one Prometheus have different targets, but share the results of some rules.
func (g group) expects(s *Sender, twin *Twin, t int64) bool {
	if twin == nil || t > twin.Until || g.isSureStranger(twin) {
		return false
	}
	return t <= twin.UpUntil || t > twin.ApartUntil && (s.LastUp == 0 || g.senders[twin.Sender].GetLastUp() == 0)
}

// A kinship is what is known of whether two senders scrape the same targets.
type kinship uint8

const (
	unproven kinship = iota // one of them sends no up, so each target must show it by its series
	sharesUp
	unrelated
)

func (h *hearing) kinship(other uint64, t int64) kinship {
	twin := h.sender.twin(other)
	bothUp := min(h.sender.GetLastUp(), h.senders[other].GetLastUp())
	switch until := twin.GetUpUntil(); {
	case h.mayBeSmallPair(twin):
		return sharesUp
	case h.isStranger(twin):
		return unrelated
	case until != 0 && bothUp <= until-twinsLast+partAfter:
		return sharesUp
	case bothUp != 0 || h.asV2() && twin != nil && t <= twin.ApartUntil: // Without ups, one target shows nothing of another.
		return unrelated
	}
	return unproven
}

// outranks reports whether one sender is preferred to another.
func (g group) outranks(sender, other uint64) bool {
	s, o := g.senders[sender], g.senders[other]
	return s != nil && (o == nil || s.Rank < o.Rank)
}

// expectsSenior reports whether a sender has a preferred twin that was scraping at t, and has delivered nothing past by.
func (g group) expectsSenior(s *Sender, t, by int64) bool {
	return slices.ContainsFunc(s.Twins, func(twin *Twin) bool {
		other := g.senders[twin.Sender]
		if other == nil || other.Rank > s.Rank || !g.expects(s, twin, t) {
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
	return append(spans, &Span{From: from, Through: through})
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
		s := group{b, b.state.Senders}.addSender(v.Sender, stamp)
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
