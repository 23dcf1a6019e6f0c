package ha

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"
)

// Turns rest on guesses about targets and twins, so they drop nothing by themselves. A query node drops a sample that is out
// of turn only if the series' own shard has another sender's near it. For the rest it makes a Plea: see appeal.go.

// terms returns those of a ruling by some target's turns, or nil if it needs none.
func (p placement) terms(judge *Target, ruling *Ruling) *Terms {
	c := p.claim
	if p.asV2() {
		return nil
	}
	series, early := p.family.turnsOf(c.hashes()), judge.earlyTerms(c, p.report.Sender)
	if len(series)+len(ruling.Taken) == 0 && early == nil && !slices.Contains(ruling.Verdicts, Verdict_DROP) {
		return nil
	}
	terms := p.family.newTerms(judge, p.report.Sender, c.Times, false)
	terms.FamilyHash, terms.Series, terms.Early = c.familyHash(), series, early
	if terms.Stamp = p.state.Stamp; early != nil {
		early.Stamp = terms.Stamp
	}
	return terms
}

// newTerms returns a target's part of the terms for samples at some times, which ascend.
func (f *Family) newTerms(tg *Target, sender uint64, times []int64, recalls bool) *Terms {
	first, last := times[0], times[len(times)-1]
	pace := f.paceOf(tg, last)
	terms := &Terms{Target: tg.Id, Sender: sender, Near: pace.near(), Takeover: pace.takeover(), Recalls: recalls}
	back := 2 * terms.Near
	if recalls {
		back += Lookback
	}
	if merged := tg.member(sender).GetMerged(); merged != nil && first <= merged.Through+back {
		terms.Own = append(terms.Own, merged)
	}
	for _, u := range tg.Live {
		if u.Sender == sender && u.From-terms.Near <= last && first <= u.Through+back {
			terms.Own = append(terms.Own, &Span{From: u.From, Through: u.Through})
		}
	}
	return terms
}

// paceOf returns a target's cadence, or that of its family's first until it has its own.
func (f *Family) paceOf(tg *Target, t int64) cadence {
	pace := tg.cadence(t)
	if pace.interval == 0 && !tg.HasUp {
		return f.Targets[0].cadence(t)
	}
	return pace
}

func (c *Claim) hashes() []uint64 {
	if c.Up {
		return c.Witnesses[:1]
	}
	return c.Series
}

// withhold puts the scrapes that a ruling keeps out of turn.
func (r *Ruling) withhold() {
	for i, verdict := range r.Verdicts {
		if verdict == Verdict_KEEP {
			r.Verdicts[i] = Verdict_DROP
		}
	}
}

// Overrule returns the verdict on a series' sample at t, given its target's. The terms may be nil.
func (t *Terms) Overrule(verdict Verdict, hash uint64, at int64) Verdict {
	own := verdictOf(t.GetSeries()[hash].GetTurns(), t.GetSender(), at)
	if own == Verdict_UNDECIDED || verdict != Verdict_KEEP && verdict != Verdict_DROP {
		return verdict
	}
	return own
}

// Verdict returns what the answer to a plea says of one of its samples. One that is dropped may wait in a parcel.
func (t *Terms) Verdict(hash uint64, at int64) Verdict {
	switch {
	case t.Timely != nil && !t.Timely.Has(at), t.Overrule(Verdict_DROP, hash, at) == Verdict_KEEP:
		return Verdict_KEEP
	case t.Fenced:
		return Verdict_FENCED
	case t.PutOff:
		return Verdict_PUT_OFF
	}
	return Verdict_DROP
}

// Around returns the times at which stored samples bear on one at some time.
func (t *Terms) Around(at int64) (from, through int64) {
	if t.SweepAt != 0 {
		return t.SweepAt - Lookback, t.SweepAt
	}
	if from, through = t.nearby(at); t.Recalls {
		from -= Lookback
	}
	return from, through
}

func (t *Terms) nearby(at int64) (from, through int64) {
	const farthest = 1 << 62 // so that nothing overflows
	at = min(max(at, -farthest), farthest)
	return at - max(2*t.Near, t.Takeover), at + max(t.Near, t.Takeover)
}

// Evidence is what the stored samples of a series show about one that is out of turn.
type Evidence struct {
	Proven              bool  // another sender's is near it, or, if it is early, its series shows already
	bridging, overtaken bool  // see Standing
	flanked, overdue    bool  // see Standing and Plea
	newest, previous    int64 // see Plea
	otherState          *OtherState
}

// Weigh takes a shard's answer to a probe from some time on.
func (t *Terms) Weigh(hash uint64, at, from int64, stored *Stored) (e Evidence) {
	if t.SweepAt != 0 {
		return Evidence{Proven: len(stored.Offsets) > 0 && !stored.Ended}
	}
	e.newest, e.previous = stored.Newest, t.previous(hash, at, from, stored)
	first, last := t.nearby(at)
	i, _ := slices.BinarySearch(stored.Offsets, first-from)
	for ; i < len(stored.Offsets) && from+stored.Offsets[i] <= last; i++ {
		other := from + stored.Offsets[i]
		own := t.isOwn(hash, other)
		if !own && distance(other, at) <= t.Near {
			return Evidence{Proven: true}
		}
		if own && i > 0 && other > at {
			before := stored.Offsets[i-1]
			e.bridging = e.bridging || from+before < at-t.Near && other-from-before > t.Takeover && !stored.endsBetween(before, other-from)
		}
		e.overtaken = e.overtaken || !own && at < other && other < at+t.Takeover-cadence{}.takeover()
		e.flanked = e.flanked || distance(other, at) <= t.Takeover
		e.overdue = !own && !stored.Ended && other < at && i == len(stored.Offsets)-1
	}
	return e
}

// isOwn reports whether what a series has at some time is the sender's.
func (t *Terms) isOwn(hash uint64, at int64) bool {
	return !t.Ceded && covers(t.Own, at, 0) || t.Moved[hash].Has(at) || verdictOf(t.Series[hash].GetTurns(), t.Sender, at) == Verdict_KEEP
}

// previous returns a sample's element of Plea.Previous.
func (t *Terms) previous(hash uint64, at, from int64, stored *Stored) int64 {
	i, _ := slices.BinarySearch(stored.Offsets, at-from)
	if i == 0 {
		return 0
	}
	last := from + stored.Offsets[i-1]
	ends := func(offset int64) bool {
		return last < from+offset && from+offset < at && covers(t.Own, from+offset, 0)
	}
	if !t.isOwn(hash, last) || slices.ContainsFunc(stored.Markers, ends) {
		return 0
	}
	return last
}

// WeighOtherState adds to the evidence on an alert's sample what is stored of its other state, which has that hash.
func (t *Terms) WeighOtherState(e *Evidence, hash uint64, at, from int64, stored *Stored) {
	nearest := t.Near
	for _, offset := range stored.Offsets {
		if other := from + offset; distance(other, at) <= nearest && !covers(t.Own, other, 0) {
			nearest, e.otherState = distance(other, at), &OtherState{Series: hash, Time: other}
		}
	}
}

// NewPlea returns a plea without samples.
func (t *Terms) NewPlea() *Plea {
	return &Plea{FamilyHash: t.FamilyHash, Target: t.Target, Sender: t.Sender, Rival: t.Rival, Ceded: t.Ceded, ScrapedIn: t.ScrapedIn, Early: t.SweepAt != 0}
}

// Compare orders terms, and returns 0 if their samples may share a plea.
func (t *Terms) Compare(other *Terms) int {
	key := func(t *Terms) []uint64 {
		if t.Ceded {
			return []uint64{t.Target, t.Sender, t.Rival, uint64(t.SweepAt), 1}
		}
		return []uint64{t.Target, t.Sender, t.Rival, uint64(t.SweepAt)}
	}
	return slices.Compare(key(t), key(other))
}

// ForTaken returns the terms for the samples that a ruling has as taken.
func (t *Terms) ForTaken() *Terms {
	ceded := proto.CloneOf(t)
	ceded.Ceded = true
	return ceded
}

// Add lists a sample that is not proven.
func (p *Plea) Add(hash uint64, t int64, stale bool, e Evidence) {
	standing := Standing_ISOLATED
	switch {
	case stale:
		standing = Standing_MARKER
	case e.bridging:
		standing = Standing_BRIDGING
	case e.overtaken:
		standing = Standing_OVERTAKEN
	case e.flanked:
		standing = Standing_FLANKED
	}
	if e.otherState != nil {
		if p.OtherStates == nil {
			p.OtherStates = map[uint32]*OtherState{}
		}
		p.OtherStates[uint32(len(p.Times))] = e.otherState
	}
	p.Series, p.Times, p.Standings = append(p.Series, hash), append(p.Times, t), append(p.Standings, standing)
	p.Newest, p.Previous = append(p.Newest, e.newest), append(p.Previous, e.previous)
	p.Overdue = p.Overdue || e.overdue && !stale
}

// movedFrom returns the times at which some series of a target's parcel are stored from its sender, though not by the turns in its terms.
func (b *Book) movedFrom(f *Family, tg *Target, parcel *Parcel) map[uint64]*Span {
	moved := map[uint64]*Span{}
	for _, hash := range parcel.Series { // The next samples of one that lasts get turns at once, perhaps before the probe.
		if stint := f.Singles[hash].stintAt(parcel.Sender, parcel.last(), 0); stint.GetLasting() && stint.Ended == 0 {
			moved[hash] = &Span{From: stint.Through + stint.pace().interval*9/10, Through: math.MaxInt64}
		}
	}
	for _, rival := range b.beside(f, tg) {
		if rival == tg || lastOf(rival.Live).GetSender() != parcel.Sender {
			continue
		}
		first := slices.IndexFunc(rival.Live, func(u *Turn) bool { return u.Sender == parcel.Sender })
		for _, hash := range parcel.Series {
			if rival.Census.find(hash).stored {
				moved[hash] = &Span{From: rival.Live[first].From, Through: lastOf(rival.Live).Through}
			}
		}
	}
	return moved
}

// turnsOf returns copies of the turns that any of some series have.
func (f *Family) turnsOf(hashes []uint64) (all map[uint64]*Turns) {
	if len(f.Singles) == 0 {
		return nil
	}
	for _, hash := range hashes {
		if turns := f.Singles[hash].GetTurns(); len(turns) > 0 && all[hash] == nil {
			if all == nil {
				all = map[uint64]*Turns{}
			}
			all[hash] = proto.CloneOf(&Turns{Turns: turns})
		}
	}
	return all
}

// Add takes in a series' next sample or stale marker, at some time after the start of the span.
func (s *Stored) Add(offset int64, stale bool) {
	if stale && !s.Ended && len(s.Markers) < len(s.Offsets) {
		s.Markers = append(s.Markers, offset)
	}
	s.Ended = stale
	if n := len(s.Offsets); !stale && (n == 0 || offset >= s.Offsets[n-1]+second) {
		s.Offsets = append(s.Offsets, offset)
	}
}

func (s *Stored) endsBetween(after, before int64) bool {
	return slices.ContainsFunc(s.Markers, func(offset int64) bool { return after < offset && offset < before })
}
