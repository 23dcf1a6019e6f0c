package ha

// Some exporters, such as those for cloud providers' metrics, give their series timestamps that are minutes older
// than the scrape. When such a target changes hands, the new holder's samples still fall into the old
// holder's turn, for times that the old holder never got to. This file keeps those samples.

const (
	// trailsBy is how much older than its scrape a sample must be for this.
	trailsBy = 30 * second
	// steadyTrail is how many scrapes in a row must have had such samples. Fewer are more likely a queue's backlog.
	steadyTrail = 3
)

// extendsTrail reports whether a sample at t trails the member's newest scrape, and is newer than any that did.
func (m *Member) extendsTrail(t int64) bool {
	return t < m.Heard.Through-trailsBy && t > m.Trail.GetNewest()
}

// followTrail takes in the newest sample of a claim that arrives at a stamp.
func (s scrape) followTrail(stamp int64) {
	m := s.member
	if !m.extendsTrail(s.t) || m.Heard.Through < stamp-s.patience() {
		return
	}
	if !m.isOnTrail(s.cadence) {
		m.Trail = &Trail{}
	}
	if m.Heard.Through > m.Trail.Scrape {
		m.Trail.Scrapes++
	}
	m.Trail.Newest, m.Trail.Scrape = s.t, m.Heard.Through
}

// isOnTrail reports whether a member's latest scrapes have had trailing samples. A series that trails by long may not be new in each.
func (m *Member) isOnTrail(c cadence) bool {
	return m.GetTrail() != nil && m.Heard.Through-m.Trail.Scrape <= c.reach()+(m.Trail.Scrape-m.Trail.Newest)/2
}

// fillsTrail reports whether the holder's sample at t is kept though it lies in an earlier holder's turn.
func (tg *Target) fillsTrail(m *Member, t int64) bool {
	if m.Trail.GetScrapes() < steadyTrail || t >= m.Heard.Through-trailsBy || lastOf(tg.Live).GetSender() != m.Sender {
		return false
	}
	before, _ := around(tg.Live, t)
	old := tg.member(before.GetSender())
	if old == m || old.GetTrail().GetScrapes() < steadyTrail {
		return false
	}
	c := tg.cadence(t)
	return m.isOnTrail(c) && old.isOnTrail(c) && t > old.Trail.Newest+gap
}
