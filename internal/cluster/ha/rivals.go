package ha

import (
	"bytes"
	"cmp"
	"math"
	"slices"
)

// A sender joins another's target only on evidence that the two scrape the same thing: they share an up, or they have
// sent the same set of series. Until then, and for good if they are unrelated, it has a target of its own with the
// same labels. Such targets are rivals, and this file sees to it that each of their series is stored by exactly one.
//
// A series stays with the target that stored it first, for as long as that delivers it. The targets' censuses say
// which that is. A target with an up starts its census only when it gets a rival, so for the time before, the
// query node probes the series' own shards.

const (
	// renewAfter is how often the log is told that a target without rivals still has a series.
	renewAfter = minute
	// fewListings is how many series a census may have while memory is short.
	fewListings = 16
)

// A placement is a claim, with its sender's own target and that target's rivals.
type placement struct {
	*hearing
	family *Family
	claim  *Claim
	home   *Target
	rivals []*Target
	// uncounted is the rival that has the series which a probe finds, if the census of any may lack some.
	uncounted *Target
}

func (h *hearing) place(f *Family, home *Target, c *Claim) placement {
	p := placement{hearing: h, family: f, claim: c, home: home}
	if len(c.Series) == 0 {
		return p
	}
	p.rivals = allOf(h.overlapping(f, home), func(tg *Target) bool {
		return tg != home && !tg.isDivided() && p.overlaps(tg) && !h.isOwn(tg, c) && tg.isCurrent(c.Times[0])
	})
	if i := slices.IndexFunc(p.rivals, func(tg *Target) bool { return tg.HasUp || tg.Census.GetIncomplete() }); i >= 0 {
		p.uncounted = cmp.Or(h.nearestUp(f, c, p.rivals, func(tg *Target) bool { return slices.Contains(p.rivals, tg) }), p.rivals[i])
	}
	return p
}

// overlaps reports whether a target's labels allow it some of the home's series.
func (p placement) overlaps(tg *Target) bool {
	if tg.HasUp == p.home.HasUp {
		return bytes.Equal(tg.Labels, p.home.Labels)
	}
	return p.fits(p.family, tg.Labels, p.home.Labels, nil)
}

// isCurrent reports whether a target is being written, or has samples that show at t.
func (tg *Target) isCurrent(t int64) bool {
	return t < tg.Written+Lookback+2*tg.cadence(t).interval
}

// dropLapsedCensuses has probes speak for each rival with an up that has been without rivals, and so has stopped renewing its census.
func (p placement) dropLapsedCensuses() {
	if len(p.rivals) == 0 || firstOf(p.ofKind(p.family, false), func(tg *Target) bool { return !tg.HasUp && tg.isCurrent(p.now.Stamp) }) != nil {
		return
	}
	for _, rival := range p.rivals {
		if rival.HasUp {
			rival.Census = nil
		}
	}
}

// probe returns the times at which the claim's series must be looked for on their shards, or nil if the censuses tell enough.
func (p placement) probe() *Span {
	c := p.claim
	if p.uncounted == nil || c.Probed || p.home.Census.GetIncomplete() || p.home.HasUp {
		return nil
	}
	if !slices.ContainsFunc(c.Series, func(hash uint64) bool { return !p.isCounted(hash) }) {
		return nil
	}
	margin := p.uncounted.cadence(c.last()).patience()
	return &Span{From: min(c.Times[0], p.uncounted.Written) - margin, Through: c.last() + margin}
}

// isCounted reports whether a census says who has stored a series.
func (p placement) isCounted(hash uint64) bool {
	return p.home.Census.find(hash).stored || slices.ContainsFunc(p.rivals, func(tg *Target) bool { return tg.Census.find(hash).stored })
}

// storedUntil returns the time until which a rival has stored a series or is about to, or else math.MinInt64.
func (p placement) storedUntil(rival *Target, hash uint64) int64 {
	if l := rival.Census.find(hash); l.stored {
		return l.until
	}
	if _, held := slices.BinarySearch(p.claim.Held, hash); held && rival == p.uncounted && !p.isCounted(hash) && len(p.family.Singles[hash].GetTurns()) == 0 {
		return math.MaxInt64
	}
	return math.MinInt64
}

// judge returns the target whose turns rule on the claim. That is a rival if the rival has every one of the series, and the
// sender may be its standby. The sender is then a guest there: it fills holes and takes over, but takes nothing from a live holder.
func (p placement) judge() *Target {
	c := p.claim
	for _, rival := range p.rivals {
		held := cmp.Or(lastOf(rival.Live), lastOf(rival.Failed))
		if held == nil || p.home.HasUp || p.kinship(rival.Owner, c.last()) == unrelated {
			continue
		}
		lately := min(c.Times[0], held.Last)
		if !slices.ContainsFunc(c.Series, func(hash uint64) bool { return p.storedUntil(rival, hash) < lately }) {
			return rival
		}
	}
	return p.home
}

// taken returns the times at which rivals store each of the claim's series that the home does not.
func (p placement) taken() (spans map[uint64]*Span) {
	first, last := p.claim.Times[0], p.claim.last()
	for _, rival := range p.rivals {
		held := p.tenure(rival)
		for _, hash := range p.claim.Series {
			through := min(p.storedUntil(rival, hash), held.Through)
			if through < first {
				continue
			}
			from := held.From
			if own := p.home.Census.find(hash); own.stored && own.since <= first && own.until >= last {
				since, yields := p.yieldsTo(rival, hash)
				if !yields {
					continue
				}
				from = max(from, since-gap)
			}
			if spans == nil {
				spans = map[uint64]*Span{}
			}
			spans[hash] = &Span{From: from, Through: max(through, spans[hash].GetThrough())}
		}
	}
	return spans
}

// yieldsTo reports whether the home gives up a series that a rival stores too, and from when. A backlog can renew the home's listing
// after the rival has taken the series over. So the last to have taken it over keeps it, or else the older target.
func (p placement) yieldsTo(rival *Target, hash uint64) (since int64, yields bool) {
	if p.asV2() || !rival.Census.find(hash).stored {
		return 0, false
	}
	since = rival.Census.TakenOver[hash]
	return since, cmp.Or(cmp.Compare(since, p.home.Census.TakenOver[hash]), cmp.Compare(p.home.Id, rival.Id)) > 0
}

// takeOver notes that the home begins to store a series after some times, if a rival has stored it.
func (p placement) takeOver(hash uint64, taken *Span) {
	if p.asV2() || !p.isCounted(hash) {
		return
	}
	census, times := p.home.Census, p.claim.Times
	if census.TakenOver == nil {
		census.TakenOver = map[uint64]int64{}
	}
	census.TakenOver[hash] = times[slices.IndexFunc(times, func(t int64) bool { return !taken.Has(t) })]
}

// tenure returns the span from a rival's first turn until another sender could take over.
func (p placement) tenure(tg *Target) *Span {
	span := &Span{From: math.MaxInt64, Through: math.MinInt64}
	for _, turns := range [][]*Turn{tg.Live, tg.Failed} {
		if last := lastOf(turns); last != nil {
			span.From = min(span.From, turns[0].From-gap)
			span.Through = max(span.Through, last.Last+longestWait(tg.cadence(last.Last).interval, p.home.cadence(last.Last).interval))
		}
	}
	return span
}

// longestWait is how long a target's next scrape may take to come, by the first of some intervals that is known.
func longestWait(intervals ...int64) int64 {
	return cadence{interval: cmp.Or(cmp.Or(intervals...), Lookback)}.patience()
}

// startsSeries reports whether the home would store a series that a rival could still start as well, which takes a log entry.
func (p placement) startsSeries() bool {
	if len(p.rivals) == 0 || p.home.Owner != p.report.Sender || p.home.Census.GetIncomplete() {
		return false
	}
	taken, last := p.taken(), p.claim.last()
	return slices.ContainsFunc(p.claim.Series, func(hash uint64) bool {
		own := p.home.Census.find(hash)
		return !taken[hash].Has(last) && !(own.stored && own.until >= last)
	})
}

// newRuling returns a ruling by some target's turns, which lacks only its verdicts.
func (p placement) newRuling(judge *Target) *Ruling {
	c := p.claim
	ruling := &Ruling{Verdicts: make([]Verdict, len(c.Times)), Contested: p.state.Stamp < p.family.Contested || len(p.rivals) > 0}
	if judge == p.home {
		ruling.Taken = p.taken()
	}
	if c.Up && p.isWatched(judge) {
		ruling.CollidesWith = p.strangerIn(judge, c.last())
	}
	for _, rival := range p.rivals {
		if slices.ContainsFunc(c.Series, func(hash uint64) bool { return rival.Census.find(hash).until >= c.last() }) {
			ruling.CollidesWith = rival.Owner
			break
		}
	}
	return ruling
}

// isUnsure reports whether the first claim that a target would store is put off, because it may be a standby's with new versions of
// a rival's series. The sender's other queues may yet bring the rival's up, and the rival's next scrape those versions.
// No scrape waits until it is sealed.
func (p placement) isUnsure(m *Member) bool {
	first := slices.IndexFunc(p.claim.Times, p.isTimely)
	if p.backfill || len(p.home.Live) > 0 || first < 0 || p.claim.Times[first] <= p.now.Seal+comebackWait {
		return false
	}
	t, now := p.claim.Times[first], p.now.Stamp
	return slices.ContainsFunc(p.rivals, func(rival *Target) bool {
		next := min(t, m.Joined) + cmp.Or(rival.cadence(t).interval, usualInterval) + introduction
		if rival.HasUp && now < m.Joined+comebackWait {
			return true
		}
		return now < next && p.isWriting(p.senders[rival.Owner]) && p.kinship(rival.Owner, t) == unproven && p.shares(rival)
	})
}

// alike returns a rival that has turned out to have the same series as the home, or nil. It waits for the second scrape of
// both, by when the first are complete. Series that have come since are left out until they last, as a pair's states may flap.
// All listings lapse while their sender is silent, so after a pause it waits for a second scrape again.
func (p placement) alike() *Target {
	own, t := p.home.Census, p.claim.Times[0]
	for _, rival := range p.rivals {
		if len(own.GetHashes()) == 0 || len(rival.Census.GetHashes()) == 0 || p.kinship(rival.Owner, t) == unrelated {
			continue
		}
		met := max(own.unbrokenSince(t), slices.Min(rival.Census.Since))
		if t <= met || rival.Id > p.home.Id || !p.shares(rival) {
			continue
		}
		since := max(met, t-2*rival.cadence(t).reach())
		if !own.exceeds(rival.Census, since, t) && !rival.Census.exceeds(own, since, t) {
			return rival
		}
	}
	return nil
}

// shares reports whether a rival has had any of the claim's series.
func (p placement) shares(rival *Target) bool {
	return rival == p.uncounted && len(p.claim.Held) > 0 || slices.ContainsFunc(p.claim.Series, func(hash uint64) bool { return rival.Census.find(hash).listed })
}

// lease returns the times between which a listing of one of the claim's series should end. A new one ends at the later.
// It is short beside rivals, which may be waiting for a series to end.
func (p placement) lease() *Span {
	newest := max(p.claim.last(), p.home.member(p.report.Sender).GetHeard().GetThrough())
	wait := longestWait(p.home.cadence(newest).interval)
	if len(p.rivals) > 0 {
		return &Span{From: newest + wait, Through: newest + wait}
	}
	return &Span{From: newest + wait, Through: newest + wait + renewAfter}
}

// unlisted returns those of the claim's series that the home's census must be told of.
func (p placement) unlisted() (hashes []uint64) {
	c, census := p.claim, p.home.Census
	if p.home.Owner != p.report.Sender || p.home.HasUp && len(p.rivals) == 0 || c.last() > p.now.Newest {
		return nil
	}
	lease := p.lease()
	for _, hash := range c.Series {
		l := census.find(hash)
		if _, ends := c.Ended[hash]; (ends || !lease.Has(l.until)) && (l.listed || !census.GetIncomplete()) || l.listed && !l.stored {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// record takes in a claim that has been ruled on. It is kept if the home's turns have let any of it in.
func (p placement) record(kept bool) {
	c, home, last := p.claim, p.home, p.claim.last()
	if kept && lastOf(home.Live).GetSender() == p.report.Sender && home.Owner != p.report.Sender {
		home.passTo(p.report.Sender)
	}
	if hashes := p.unlisted(); len(hashes) > 0 {
		if home.Census == nil {
			home.Census = &Census{}
		}
		// Censuses may grow until half of the room is taken, so that they crowd out no target.
		room := max((p.now.Room/2-p.bytes)/listingBytes, int64(fewListings-len(home.Census.Hashes)))
		lease := p.lease()
		taken, listings := p.taken(), make([]listing, 0, len(hashes))
		for _, hash := range hashes {
			l := home.Census.find(hash)
			if !l.listed {
				if room--; room < 0 {
					home.Census.Incomplete = true
					continue
				}
			}
			if !l.listed || l.until < c.Times[0] {
				l = listing{hash: hash, since: last}
			}
			if kept && !l.stored && !taken[hash].Has(last) {
				p.takeOver(hash, taken[hash])
			}
			l.stored = (kept || l.stored) && !taken[hash].Has(last)
			if end, ends := c.Ended[hash]; ends {
				l.until = end
			} else {
				l.until = lease.Through
			}
			listings = append(listings, l)
		}
		home.Census.put(listings)
	}
	p.part()
}

// part marks the sender as unrelated to those of each older rival that goes on without one of the home's lasting series.
func (p placement) part() {
	t := p.claim.Times[0]
	for _, rival := range p.rivals {
		pace := p.home.cadence(t)
		lasting := t - 2*pace.reach()
		if rival.Id > p.home.Id || pace.interval == 0 || lastOf(rival.Live).GetLast() < t-pace.reach() || !p.home.Census.exceeds(rival.Census, lasting, t+pace.reach()) {
			continue
		}
		for _, m := range rival.Members {
			if !m.Guest && m.Sender != p.report.Sender {
				p.sender.addTwin(m.Sender, 0, false).ApartUntil = t + pace.patience()
				p.senders[m.Sender].addTwin(p.report.Sender, 0, false).ApartUntil = t + pace.patience()
			}
		}
	}
}
