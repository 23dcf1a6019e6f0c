package ha

import "slices"

// A shared up does not prove a pair: unrelated senders may each scrape their own localhost:9090. A pair has one list of
// targets, and sends an up even for those that it cannot reach. So two senders are strangers if each keeps sending
// targets that the other has never sent, and those are not few beside the ups that they share.
//
// Until that shows they are ruled as a pair, and doubted.go keeps what that would lose.

const (
	// fewUps is how many ups two senders may share, and still be doubted. The bound spares a large new pair that cost (journal 340).
	// While they are, or have new targets, they are compared every compareEvery. Others are each minute.
	fewUps, compareEvery = 256, 5 * second
	// fewOwn is how many targets a sender of a pair may have on its own machine.
	fewOwn = 8
	// firstDoubt is for how long senders that have just met are doubted, even if they differ in nothing.
	firstDoubt = 30 * second
	// doubtAhead is for how long a comparison keeps up a doubt. It outlasts a change of leader.
	doubtAhead = 3 * compareEvery
)

// meet notes that the sender has sent its first up of a target that others may have.
func (h *hearing) meet(tg *Target) {
	for _, other := range tg.Members {
		if _, sentUp := tg.lastUp(other); !sentUp {
			continue
		}
		for _, twin := range []*Twin{h.sender.addTwin(other.Sender, 0, false), h.senders[other.Sender].addTwin(h.report.Sender, 0, false)} {
			if twin.CommonUps++; twin.UpUntil == 0 {
				twin.DoubtedUntil = h.now.Stamp + firstDoubt
			}
		}
	}
}

// compareSoon is called when the sender has brought a new target.
func (h *hearing) compareSoon() {
	for _, twin := range h.sender.Twins {
		twin.ComparedUntil = h.now.Stamp + 2*compareEvery
	}
}

func (t *Twin) sharesFewUps() bool { return t.GetUpUntil() != 0 && t.CommonUps <= fewUps }

func (b *Book) isStranger(t *Twin) bool { return b.state.Stamp < t.GetStrangersUntil() }

// mayBeSmallPair reports whether two strangers may as well be a pair whose senders each scrape themselves and their machines.
// All that lasts is stored of both, but a brief series or target is taken for a version until they differ in a common target.
func (b *Book) mayBeSmallPair(t *Twin) bool {
	return b.isStranger(t) && t.OwnTargets <= fewOwn && t.ApartUntil == 0
}

func (b *Book) isSureStranger(t *Twin) bool { return b.isStranger(t) && !b.mayBeSmallPair(t) }

func (g group) areStrangers(sender, other uint64) bool {
	return g.isSureStranger(g.senders[sender].twin(other))
}

// mayBeStranger reports whether a twin, which may be nil, is a stranger or may soon prove one.
func (b *Book) mayBeStranger(t *Twin) bool {
	return b.isStranger(t) || t.sharesFewUps() && b.state.Stamp < t.DoubtedUntil
}

// A comparison counts the targets that one sender is sending, by what another has of them.
type comparison struct {
	commonUps uint32
	own       uint32 // the other has never sent these
	lasting   uint32 // those of own that it would have found by now
}

// compare finds the strangers among the senders that are due, or else among all.
func (b *Book) compare(all bool) {
	counts, groups := map[*Twin]*comparison{}, map[uint64]bool{}
	for g := range b.groups() {
		for id, s := range g.senders {
			for _, twin := range s.Twins {
				due := twin.sharesFewUps() && !b.isStranger(twin) && b.now.Stamp < max(twin.DoubtedUntil, twin.ComparedUntil)+minute
				if due || all && twin.UpUntil != 0 {
					groups[s.Group] = true
					counts[twin], counts[g.senders[twin.Sender].twin(id)] = &comparison{}, &comparison{}
				}
			}
		}
	}
	if len(groups) == 0 {
		return
	}
	for _, f := range b.state.Families {
		if groups[f.Group] {
			b.in(f.Group).count(f, counts)
		}
	}
	for g := range b.groups() {
		for id, s := range g.senders {
			for _, twin := range s.Twins {
				if own, other := counts[twin], counts[g.senders[twin.Sender].twin(id)]; own != nil && other != nil {
					b.conclude(twin, own, other)
				}
			}
		}
	}
}

// count adds a family's targets to the comparisons of their senders with those senders' twins.
func (g group) count(f *Family, counts map[*Twin]*comparison) {
	for _, tg := range f.Targets {
		for _, m := range tg.Members {
			s := g.senders[m.Sender]
			if s == nil || m.Heard.Through < s.Newest-Lookback {
				continue
			}
			for _, twin := range s.Twins {
				n := counts[twin]
				if n == nil {
					continue
				}
				other := tg.member(twin.Sender)
				if other != nil && tg.HasUp {
					n.commonUps++
				}
				own, lasts := g.isSendersOwn(f, tg, m, twin.Sender)
				if other != nil {
					own, lasts = tg.isTwoTargets(m, other)
				}
				if own {
					n.own++
				}
				if lasts {
					n.lasting++
				}
			}
		}
	}
}

// isSendersOwn reports whether a member is sending a target that another sender has never sent, and whether that has been scraping meanwhile for long enough.
func (g group) isSendersOwn(f *Family, tg *Target, m *Member, other uint64) (own, lasts bool) {
	has := func(tg *Target) bool { return tg.member(other) != nil }
	if has(tg) || !tg.HasUp && firstOf(f.Targets, has) != nil {
		return false, false
	}
	pace, o := tg.cadence(m.Heard.Through), g.senders[other]
	if m.Heard.Through < g.senders[m.Sender].Newest-longestWait(pace.interval) {
		return false, false
	}
	return true, !m.Heard.isYoung(m.Heard.Through, pace) && slices.ContainsFunc(o.GetPresence(), func(s *Span) bool {
		return min(m.Heard.Through, s.Through, o.Newest)-max(m.Heard.From, s.From) > pace.patience()
	})
}

// conclude takes in the comparisons of two senders with each other.
func (b *Book) conclude(twin *Twin, one, other *comparison) {
	twin.CommonUps = max(one.commonUps, other.commonUps)
	areMany := func(own uint32) bool { return own > 0 && 2*own >= twin.CommonUps }
	if areMany(max(one.own, other.own)) {
		twin.DoubtedUntil = max(twin.DoubtedUntil, b.now.Stamp+doubtAhead)
	}
	own := min(one.lasting, other.lasting)
	if b.isStranger(twin) && b.now.Stamp <= twin.ApartUntil { // Targets that they had in common have been divided, and still differ.
		own = max(own, twin.OwnTargets)
	}
	switch {
	case areMany(own):
		twin.StrangersUntil, twin.OwnTargets = b.now.Stamp+twinsLast, own
	case !areMany(twin.OwnTargets):
		twin.StrangersUntil = 0
	}
}

// withoutStrangers leaves those of a sender's homes that may be merged. A new sender may seem the twin of each of two strangers.
func (h *hearing) withoutStrangers(homes []*Target) []*Target {
	if len(homes) < 2 {
		return homes
	}
	at := slices.IndexFunc(homes, (*Target).GetHasUp)
	if at < 0 {
		at = slices.IndexFunc(homes, func(tg *Target) bool { return tg.Owner == h.report.Sender })
	}
	home := homes[max(at, 0)]
	return slices.DeleteFunc(homes, func(tg *Target) bool {
		return tg != home && (home.isDivided() || !home.HasUp && h.areStrangers(home.Owner, tg.Owner))
	})
}

// strangerIn returns a stranger that is sending a target too, or 0.
func (h *hearing) strangerIn(tg *Target, t int64) uint64 {
	for _, m := range tg.Members {
		if h.isStranger(h.sender.twin(m.Sender)) && m.Heard.Through >= t-Lookback {
			return m.Sender
		}
	}
	return 0
}
