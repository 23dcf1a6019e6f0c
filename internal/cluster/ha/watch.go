package ha

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
)

// A target is watched while its senders may be strangers. Each member then lists the series that it sends, kept or not.
//
// Strangers may scrape the very same exporter, whose states would count twice if each stored its own. So a target with an up
// is divided only once one of them has a lasting series that the other has never had. It is then left with its up,
// and their other series go to rivals, as if they sent none.

func (b *Book) isWatched(tg *Target) bool { return b.state.Stamp < tg.WatchedUntil }

func (tg *Target) isDivided() bool { return tg.DividedBy != 0 }

// watch goes on watching the home if need be, and lists the claim's series in each watched target that they may be of.
func (p placement) watch() {
	c, home := p.claim, p.home
	if slices.ContainsFunc(home.Members, func(m *Member) bool { return p.mayBeStranger(p.sender.twin(m.Sender)) }) {
		home.WatchedUntil = p.now.Stamp + longestWait(home.cadence(c.last()).interval)
	}
	if len(c.Series) == 0 || !p.isTimely(c.last()) || len(p.rivals) == 0 && !p.isWatched(home) {
		return
	}
	for _, tg := range p.overlapping(p.family, home) {
		if m := tg.member(p.report.Sender); m != nil && p.isWatched(tg) && p.overlaps(tg) {
			p.list(m, tg.cadence(c.last()))
		}
	}
}

func (p placement) list(m *Member, pace cadence) {
	if m.Sent == nil {
		m.Sent = &Census{}
	}
	c, room := p.claim, (p.now.Room/4-p.bytes)/listingBytes
	listings := make([]listing, 0, len(c.Series))
	for _, hash := range c.Series {
		l := m.Sent.find(hash)
		if !l.listed {
			if room--; room < 0 {
				m.Sent.Incomplete = true
				continue
			}
		}
		if _, ends := c.Ended[hash]; ends || !l.stored || l.until < c.Times[0]-pace.reach() {
			l = listing{hash: hash, since: c.last(), stored: !ends}
		}
		l.until = max(l.until, c.last())
		listings = append(listings, l)
	}
	m.Sent.put(listings)
}

// unwatch forgets what only a watched target needs.
func (b *Book) unwatch(tg *Target) {
	for _, m := range tg.Members {
		m.Sent.prune(b.now.Seal)
		if !b.isWatched(tg) && len(tg.Doubted) == 0 {
			m.Sent = nil
		}
	}
}

// lastingBeside returns a series that a member has sent for over three scrapes, while another has gone on without ever sending it; or 0.
func (tg *Target) lastingBeside(m, other *Member) (hash uint64) {
	if len(other.GetSent().GetHashes()) == 0 || other.Sent.Incomplete || tg.straggles(other, m) {
		return 0
	}
	from, pace := max(other.Alive.From, slices.Min(other.Sent.Since)), tg.cadence(other.Alive.Through)
	for l := range m.Sent.all() {
		if pace.confirmed && min(l.until, other.Alive.Through)-max(l.since, from) >= 2*pace.reach() && !other.Sent.find(l.hash).listed {
			return l.hash
		}
	}
	return 0
}

// straggles reports whether a member's series has stopped without a marker, and goes on in another. Its queue is stuck then, and may have others.
func (tg *Target) straggles(m, other *Member) bool {
	if len(m.GetSent().GetHashes()) == 0 {
		return false
	}
	from, pace := max(m.Alive.From, slices.Min(m.Sent.Since)), tg.cadence(m.Alive.Through)
	for l := range m.Sent.all() {
		if l.stored && l.until >= from && l.until < min(m.Alive.Through, other.Sent.find(l.hash).until)-pace.reach() {
			return true
		}
	}
	return false
}

// isTwoTargets reports whether two members have had no series of a target in common but its up, and whether that has lasted.
func (tg *Target) isTwoTargets(m, other *Member) (is, lasts bool) {
	if m.Sent == nil || other.Sent == nil {
		return false, false
	}
	for l := range m.Sent.all() {
		if other.Sent.find(l.hash).listed {
			return false, false
		}
	}
	return true, tg.lastingBeside(m, other) != 0
}

// partStrangers makes all strangers in a target unrelated, once the sender and another differ in a lasting series of it.
func (h *hearing) partStrangers(tg *Target) {
	own := tg.member(h.report.Sender)
	for _, m := range tg.Members {
		if !h.asV2() && h.mayBeSmallPair(h.sender.twin(m.Sender)) && h.senders[m.Sender] != nil && m.Alive.Through > own.Alive.Through-Lookback && tg.straggles(m, own) {
			h.senders[m.Sender].Straggled = h.now.Stamp
		}
	}
	inStep := func(m *Member) bool { // The queues of a sender that has just returned each deliver at their own pace.
		return h.now.Stamp > max(h.senders[m.Sender].GetReturned(), h.senders[m.Sender].GetStraggled())+minute
	}
	differs := func(m *Member) bool {
		return h.mayBeSmallPair(h.sender.twin(m.Sender)) && inStep(own) && inStep(m) && cmp.Or(tg.lastingBeside(own, m), tg.lastingBeside(m, own)) != 0
	}
	if !slices.ContainsFunc(tg.Members, differs) {
		return
	}
	for _, m := range tg.Members {
		for _, other := range tg.Members {
			if twin := h.senders[m.Sender].twin(other.Sender); h.isStranger(twin) {
				twin.ApartUntil = max(twin.ApartUntil, own.Heard.Through)
			}
		}
	}
}

// divide divides a target with an up, if that is due. It undoes that if its senders are no longer strangers,
// or if both had the series after all, as in a queue that was stuck.
func (g group) divide(f *Family, tg *Target) {
	holder := tg.member(tg.Owner)
	strangers := slices.DeleteFunc(slices.Clone(tg.Members), func(m *Member) bool { return !g.areStrangers(m.Sender, holder.GetSender()) })
	hasIt := func(m *Member) bool { return m.Sent.find(tg.DividedBy).listed }
	if tg.isDivided() && len(strangers) > 0 && !(hasIt(holder) && slices.ContainsFunc(strangers, hasIt)) {
		return
	}
	if !tg.isDivided() && !g.mayGrow(f) {
		return
	}
	for _, m := range strangers {
		if hash := cmp.Or(tg.lastingBeside(m, holder), tg.lastingBeside(holder, m)); hash != 0 {
			if !tg.isDivided() {
				g.addRivalFor(f, tg, holder)
			}
			tg.DividedBy, tg.Census = hash, nil
			return
		}
	}
	tg.DividedBy = 0
}

// addRivalFor starts a target without an up, in which a divided target's holder and that one's twins go on as they were.
func (g group) addRivalFor(f *Family, tg *Target, holder *Member) {
	rival := &Target{Owner: holder.Sender, Labels: f.outer(tg.Labels), Written: tg.Written, Migrated: true, Census: &Census{}}
	for _, m := range tg.Members {
		if !g.areStrangers(m.Sender, holder.Sender) {
			m = proto.CloneOf(m)
			m.Witnesses, m.Sent, m.Down = nil, nil, 0
			rival.Members = append(rival.Members, m)
		}
	}
	for _, turn := range tg.Live {
		if rival.member(turn.Sender) != nil {
			turn = proto.CloneOf(turn)
			turn.Heir = rival.member(turn.Heir).GetSender()
			rival.Live = append(rival.Live, turn)
		}
	}
	var listings []listing
	wait := longestWait(tg.cadence(holder.Heard.Through).interval)
	for l := range holder.Sent.all() {
		l.until += wait
		listings = append(listings, l)
	}
	rival.Census.put(listings)
	g.addTarget(f, rival)
}

// passTo gives a target another owner. What only the last one is known to send is free for a rival, should the two prove strangers.
func (tg *Target) passTo(owner uint64) {
	var freed []listing
	for own := range tg.member(tg.Owner).GetSent().all() {
		if l := tg.Census.find(own.hash); l.stored && !tg.member(owner).GetSent().find(own.hash).listed {
			l.stored = false
			freed = append(freed, l)
		}
	}
	if len(freed) > 0 {
		tg.Census.put(freed)
	}
	tg.Owner = owner
}
