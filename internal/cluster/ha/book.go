// Package ha decides whose scrapes of each target are kept, among the senders of an HA group, before cluster version 4.
//
// This folder is frozen. It serves a cluster until its upgrade from release 0.3.0 is finished, and must decide just as that
// release does. Package pairs has replaced it. Query nodes reach it only by package client, and stores by package server and a Book.
//
// One shard's log decides for a whole group. It divides each target's sample time into turns of one
// sender each, and a verdict is final. So all parts of a scrape meet the same fate, on whichever
// query node and however late they arrive. A turn reaches past its sender's next scrape, so the
// leader answers for a steady pair from what is already committed, and logs what it heard afterwards.
//
// A sender that takes a target over sends no stale markers for series that it never saw. A sweep
// writes those, after which the target reads as one scrape of one sender.
//
// The package has no clock and does no I/O, so replicas that apply one log have the same Book.
package ha

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fanoutdb/fanout/internal/base/version"
)

// Durations are in milliseconds.
const (
	second = 1000
	minute = 60 * second

	// outageAfter is how long writes must have stopped for that to count as an outage, of the cluster or of one sender.
	outageAfter = 7 * second
	// comebackWait is how long senders get to return after an outage: twice Prometheus's longest pause between two tries.
	comebackWait = 10 * second
	// forgetAfter is how far behind the seal a silent target or sender is forgotten.
	forgetAfter = 60 * minute
)

// A Book holds the rulings of one shard. It is safe for concurrent use.
type Book struct {
	mu    sync.RWMutex
	state *State
	now   Now
	// These follow from the state.
	joined  map[uint64]int64 // by group, the stamp at which its newest sender joined
	bytes   int64
	busy    map[uint64]*Family // those with a sweep, a doubt or any parcel
	indexes map[*Family]*index

	pending atomic.Bool // some family was busy at the last Advance
	tab     tab         // of the family that is being changed
}

// Now describes the log entry that is being applied.
type Now struct {
	Version  version.Cluster
	Stamp    int64
	Writable int64 // every shard took writes through this stamp; 0 if unknown
	Oldest   int64 // earlier samples are outside retention
	Seal     int64
	Newest   int64 // later samples are refused as too new
	Room     int64 // the bytes that the book may take
}

// Load replaces the book's contents by a state, which may be nil. The book takes that state over.
func (b *Book) Load(s *State) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if s == nil {
		s = &State{}
	}
	if s.Senders == nil {
		s.Senders = map[uint64]*Sender{}
	}
	if s.Families == nil {
		s.Families = map[uint64]*Family{}
	}
	if s.Groups == nil {
		s.Groups = map[uint64]*Group{}
	}
	b.state, b.indexes = s, map[*Family]*index{}
	for _, f := range s.Families {
		b.reindex(f)
	}
	b.recount()
}

// State returns the book's contents, for a checkpoint. They are valid until the book next changes.
func (b *Book) State() *State { return b.state }

// Bytes returns the memory that the book takes.
func (b *Book) Bytes() int64 {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.bytes
}

// Advance moves to a log entry of any kind. Repeating it changes nothing.
func (b *Book) Advance(now Now) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Version >= version.V3 && b.asV2() {
		b.reachV3(now.Newest)
	}
	last := b.state.Stamp
	b.now, b.state.Stamp = now, now.Stamp
	if last != 0 && last < now.Stamp-outageAfter || now.Writable != 0 && now.Writable < now.Stamp-outageAfter {
		b.state.Outage = now.Stamp
	}
	if now.Stamp/compareEvery > last/compareEvery {
		b.compare(now.Stamp/minute > last/minute)
		if !b.asV2() {
			b.sweepOrphans()
		}
	}
	if now.Stamp/second > last/second && !b.recovering() {
		b.settleDoubts()
	}
	if now.Stamp/minute > last/minute {
		b.forget()
	}
	b.pending.Store(len(b.busy) > 0)
}

// Pending reports whether the book had any sweep or parcel at the start of the last entry.
func (b *Book) Pending() bool { return b.pending.Load() }

// IdleSince reports whether the book has something, but nothing pending, and no sender has advanced since a stamp.
func (b *Book) IdleSince(stamp int64) bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for g := range b.groups() {
		for _, s := range g.senders {
			if s.Advanced > stamp {
				return false
			}
		}
	}
	return b.bytes > 0 && len(b.busy) == 0
}

// recovering reports whether senders may still be on their way back from an outage of the cluster.
func (b *Book) recovering() bool { return b.state.Stamp < b.state.Outage+comebackWait }

// A Tally counts the scrapes that a request has kept, and the targets that have changed hands by it.
type Tally struct{ Scrapes, Handovers int }

// Apply rules on a committed request.
func (b *Book) Apply(request *Request) (reply *Reply, tally Tally) {
	b.mu.Lock()
	defer b.mu.Unlock()
	reply = &Reply{}
	for _, order := range request.Swept {
		b.finish(order)
	}
	for _, order := range request.Erased {
		b.erase(order)
	}
	if len(request.Erased) > 0 && !b.asV2() {
		b.addFences(request.Fences)
		b.eraseTargets(request.Erased)
	}
	hear := func(reports []*Report, backfill bool) (rulings []*Ruling) {
		for _, report := range reports {
			b.rename(report)
			for _, seen := range report.Sightings {
				b.state.Families[seen.FamilyHash].sight(report.Sender, seen, b.now.Stamp)
			}
			sender := b.admit(report)
			h := hearing{group: b.in(report.Group), report: report, sender: sender, backfill: backfill, tally: &tally, reply: reply}
			h.learnPartial()
			for _, claim := range report.Claims {
				rulings = append(rulings, h.ruleTimely(claim))
			}
		}
		return rulings
	}
	hear(request.News, false)
	reply.AskAgainAfter = 0
	reply.Rulings = hear(request.Reports, request.Backfill)
	for _, plea := range request.Pleas {
		answer := b.answer(plea)
		answer.Fenced = answer.PutOff && b.appealOf(plea).isOvertaken()
		reply.Answers = append(reply.Answers, answer)
	}
	if request.LateWindow != 0 && !b.asV2() {
		reply.SealsParcels = b.expectWindow(request.LateWindow)
	}
	reply.SweepsPending = len(b.busy) > 0
	return reply, tally
}

// Lookup answers a request by the rulings that have been made, or returns a nil reply if it needs new ones.
// The news is what the log should soon be told of the request, so that the turns go on reaching ahead.
func (b *Book) Lookup(request *Request) (reply *Reply, news []*Report) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if request.Backfill || len(request.Swept)+len(request.Erased) > 0 || request.LateWindow != 0 && len(b.state.Families) > 0 && !b.asV2() {
		return nil, nil
	}
	reply = &Reply{SweepsPending: len(b.busy) > 0}
	if len(request.Pleas) > 0 {
		if !slices.ContainsFunc(request.Pleas, func(p *Plea) bool { a := b.appealOf(p); return a.isPutOff() && !a.isOvertaken() }) {
			return nil, nil
		}
		reply.Answers = slices.Repeat([]*Terms{{PutOff: true}}, len(request.Pleas))
	}
	for _, report := range request.Reports {
		g := b.in(report.Group)
		g.resolve(report)
		h := hearing{group: g, report: report, sender: g.senders[report.Sender]}
		heard := &Report{Sender: report.Sender, Group: report.Group, Partial: h.newPartial()}
		for _, claim := range report.Claims {
			ruling, note := h.lookUp(claim)
			if ruling == nil {
				return nil, nil
			}
			reply.Rulings = append(reply.Rulings, ruling)
			if seen := ruling.sighting(claim); seen != nil && h.isTimely(seen.Time) {
				heard.Sightings = append(heard.Sightings, seen)
			}
			if note != nil {
				heard.Claims = append(heard.Claims, note)
			}
		}
		if len(heard.Claims)+len(heard.Partial)+len(heard.Sightings) > 0 {
			news = append(news, heard)
		}
	}
	return reply, news
}

func (h *hearing) lookUp(c *Claim) (ruling *Ruling, note *Claim) {
	hash := c.familyHash()
	f := h.state.Families[hash]
	if c.Colons && !f.scrapesColons(h.report.Sender, c) {
		return &Ruling{FromRules: true, ScrapedIn: hash}, nil
	}
	if f == nil || h.tooNewFrom(c) > 0 {
		return nil, nil
	}
	home, split, settled := h.find(f, c)
	if split {
		return &Ruling{Split: f.Apart}, nil
	}
	if !settled {
		return nil, nil
	}
	p := h.place(f, home, c)
	if span := p.probe(); span != nil {
		return &Ruling{Probe: span}, nil
	}
	tg, unlisted := p.judge(), p.unlisted()
	m := tg.member(h.report.Sender)
	if m == nil || c.Colons && !tg.Colons || p.alike() != nil || tg == home && (len(home.Parcels) > 0 || p.startsSeries()) {
		return nil, nil
	}
	if home.isNarrowedBy(c) || tg != home && tg.isNarrowedBy(c) {
		return nil, nil
	}
	ruling = p.newRuling(tg)
	watched := h.isWatched(home)
	isNews := c.Up || !tg.HasUp || len(unlisted) > 0 || watched || h.newLead(tg, m, c) != 0 || h.hasNewEnds(tg, m, c)
	for i := range c.Times {
		t, health := h.scrapeOf(tg, m, c, i)
		verdict := tg.ruled(m, t, health)
		switch {
		case verdict == Verdict_UNDECIDED, verdict == Verdict_KEEP && tg.successorAt(m.Sender, t) > 0:
			return nil, nil
		case verdict == Verdict_DROP && tg.fillsTrail(m, t):
			verdict = Verdict_KEEP
		}
		ruling.Verdicts[i] = verdict
		isNews = isNews || t > m.run(health).Through || m.extendsTrail(t)
	}
	if series := p.doubted(ruling.Verdicts); tg == home && len(series) > 0 {
		if c.Packed {
			return nil, nil
		}
		return c.askToPack(series), nil
	}
	ruling.Terms = p.terms(tg, ruling)
	switch {
	case len(p.rivals) > 0 && isNews || watched: // It is placed again when it is logged, which takes all of its series.
		note = c.note(hash, home, c.Series)
	case isNews:
		note = c.note(hash, home, unlisted)
	}
	return ruling, note
}

// note returns what the log is told of a claim that has been answered.
func (c *Claim) note(family uint64, home *Target, series []uint64) *Claim {
	return &Claim{
		FamilyHash: family, Target: home.Id, Up: c.Up, Series: series, Ended: c.Ended, Probed: true, Held: c.Held,
		Times: c.Times, Healths: c.Healths, Witnesses: c.Witnesses,
	}
}

// Valid reports whether Lookup and Apply can take a request.
func (r *Request) Valid() bool {
	for _, report := range r.Reports {
		for _, c := range report.Claims {
			if len(c.Times) == 0 || len(c.Healths) != len(c.Times) || len(c.Witnesses) != len(c.Times) {
				return false
			}
		}
	}
	for _, p := range r.Pleas {
		if len(p.Times) == 0 || len(p.Series) != len(p.Times) || len(p.Standings) != len(p.Times) || len(p.Newest) != len(p.Times) || len(p.Previous) != len(p.Times) {
			return false
		}
	}
	return !slices.ContainsFunc(r.Swept, func(o *Order) bool { return o.Sweep == nil && o.Parcel == nil })
}

// forget drops the targets and senders that have long been silent. Nothing that they ruled on can still be written.
func (b *Book) forget() {
	old := func(stamp int64) bool { return stamp+forgetAfter < b.now.Seal }
	for g := range b.groups() {
		maps.DeleteFunc(g.senders, func(_ uint64, s *Sender) bool { return old(s.Advanced) })
	}
	maps.DeleteFunc(b.state.Families, func(_ uint64, f *Family) bool {
		b.dropTargets(f, func(tg *Target) bool { return old(tg.Written) })
		for _, tg := range f.Targets {
			tg.Census.prune(b.now.Seal)
			b.unwatch(tg)
			for _, m := range tg.Members {
				m.Past.forgetEnds(b.now.Stamp - 3*Lookback)
			}
			if tg.HasUp && len(f.Targets) == 1 {
				tg.Census = nil
			}
		}
		f.forgetSingles(b.now)
		return len(f.Targets) == 0 && len(f.Released) == 0
	})
	b.dropFences()
	b.recount()
}

func (b *Book) dropTargets(f *Family, gone func(*Target) bool) {
	before := len(f.Targets)
	if f.Targets = slices.DeleteFunc(f.Targets, gone); len(f.Targets) < before {
		f.tellApart()
		b.reindex(f)
	}
}

func (b *Book) recount() {
	b.bytes, b.busy = fenceBytes*int64(len(b.state.Fences)), map[uint64]*Family{}
	b.joined = map[uint64]int64{}
	for g := range b.groups() {
		for _, s := range g.senders {
			b.bytes += senderBytes
			b.joined[s.Group] = max(b.joined[s.Group], s.Joined)
		}
	}
	for hash, g := range b.state.Groups {
		if _, hasSenders := b.joined[hash]; hasSenders {
			b.bytes += g.bytes()
		} else {
			delete(b.state.Groups, hash)
		}
	}
	for hash, f := range b.state.Families {
		b.account(hash, f)
	}
}

// newest returns a list without its first elements, if it has more than n.
func newest[T any](list []T, n int) []T { return slices.Delete(list, 0, max(len(list)-n, 0)) }
