package elections

import (
	"math"
	"slices"
	"sort"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// Between two senders' samples lies a gap of tenureGap to scrapeTimeout, in milliseconds. A scrape reads its counters some
// time after its timestamp, and senders' clocks differ. Without a gap, the first value of the new sender could be older
// than the last of the old one, which would look like a counter reset. scrapeTimeout is Prometheus's default.
const tenureGap, scrapeTimeout = 5_000, 10_000

// An offer is a sample or a stale marker from an HA group, as the rule sees it.
type offer struct {
	sender   write.Sender
	t        int64
	marker   bool
	zero     bool // its value is 0
	backfill bool // it is judged by the stored samples alone, and tells nothing of who is scraping now
}

// An election decides, for one series of an HA group, whose samples are kept.
//
// A sample is dropped if another sender has a stored sample at most one reach before it, or a gap after it. The reach is
// a little over the scrape interval, but over safeReach only if both senders keep to that interval. So two senders' samples
// do not interleave, and a sender that falls silent is replaced.
//
// That alone would leave each series with whoever came first, and a query would read a mix that no sender saw. So senders
// have a rank, which is the same on every shard. A better one that is prompt takes a series back, and a standby starts no
// series at once (see target). The rule reads only sample times, so it holds however late, and in whatever order, the samples come.
type election struct {
	home     home
	tenures  []tenure // in order; the sender of the last one is the elected one
	cadence  cadence
	ending   *ending
	wait     wait         // of standbys, to start the series again after a stale marker
	marked   int64        // the time of the first stored stale marker after the last sample, or else of the latest
	markedBy write.Sender // 0 if that marker was held first, or the series has changed hands since
	written  int64        // the stamp of the last entry that had a sample of the series
	savedAt  uint64       // see State.undo; no part of the state
}

// place returns the index of the first tenure that starts after t.
func (e *election) place(t int64) int {
	n := len(e.tenures)
	if n == 0 || t >= e.tenures[n-1].from {
		return n
	}
	return sort.Search(n, func(i int) bool { return t < e.tenures[i].from })
}

// around returns the last tenure that starts at or before t, and the one after it, as they would be
// if they were cut at t. Where there is none, its sender is 0.
func (e *election) around(t int64) (before, after tenure) {
	i := e.place(t)
	if i < len(e.tenures) {
		after = e.tenures[i]
	}
	if i > 0 {
		before = e.tenures[i-1]
	}
	if before.canCut(t) {
		return before.cut(t)
	}
	return before, after
}

// rivals reports whether there is a tenure, and it is another sender's.
func (u tenure) rivals(sender write.Sender) bool { return u.sender != 0 && u.sender != sender }

// hear is told of every offer, before the rule is applied to it.
func (e *election) hear(g ground, o offer) {
	failed := o.marker || o.zero && e.home.kind == health
	e.cadence.observe(o, !failed && !o.backfill)
	if !o.backfill {
		g.hear(&e.cadence, o)
	}
}

// reach returns how long a sample of the rival keeps a sender out, and whether the interval behind that can be trusted.
func (e *election) reach(tg *target, sender, rival write.Sender) (reach int64, trusted bool) {
	c := &e.cadence
	safe, same := min(c.overdueAfter(), safeReach), alike(c.interval, tg.interval)
	switch {
	case tg.proven && (same || c.interval == 0):
		return max(overdueAfter(tg.interval), safe), same
	case !same && !c.proven && e.home.kind != unscraped && 0 < tg.interval && tg.interval < c.interval:
		return max(tg.reach(), safe), false // Its target is scraped more often, so its steps are more likely outages.
	case c.trusted(sender, rival):
		return c.overdueAfter(), true
	}
	return safe, false
}

// drops reports whether an offer is a duplicate. A marker is in no tenure, so a sender that
// has lost a target does not keep out one that has not.
func (e *election) drops(tg *target, o offer) bool {
	c := &e.cadence
	before, after := e.around(o.t)
	if claimant := c.claimant(before); claimant != 0 && after.sender == 0 && o.t > before.through && !o.marker && !o.backfill {
		switch {
		case claimant == o.sender:
			return o.t-before.through <= c.gap()
		case claimant.Outranks(o.sender): // It gives way until the claimant's first sample beyond the gap is overdue.
			reach, trusted := e.reach(tg, o.sender, claimant)
			longest := max(reach, safeReach)
			if trusted {
				longest = math.MaxInt64
			}
			if o.t-before.through <= min(reach+c.gap(), longest) {
				return true
			}
		}
	}
	if before.rivals(o.sender) && e.keepsOut(tg, before, o) {
		return true
	}
	if !after.rivals(o.sender) {
		return false
	}
	gap := c.gap()
	if before.sender == 0 || after.from-before.through <= c.takeover() {
		// The series can do without this sample, and a scrape with a longer timeout may take a whole interval.
		reach, _ := e.reach(tg, o.sender, after.sender)
		gap = max(gap, min(c.interval-1, reach))
	}
	return after.from-o.t <= gap
}

// keepsOut reports whether an offer is within reach of the rival's tenure before it.
func (e *election) keepsOut(tg *target, before tenure, o offer) bool {
	c := &e.cadence
	reach, trusted := e.reach(tg, o.sender, before.sender)
	if before.widest > 0 && o.t-before.from > reach && before.through-o.t > c.gap() {
		return before.widest <= c.takeover() && (trusted || before.widest <= 2*safeReach)
	}
	switch {
	case o.marker: // It is held, so a reach that is too long does not lose it.
		reach = max(reach, c.overdueAfter())
	case e.hasFailed(before.sender, o):
		// A sender that has failed a scrape is not waited for. If it failed every other, it would never be overdue.
		reach = min(reach, max(c.interval-1, tenureGap))
	}
	// Where both senders keep making the same step, that was the interval then, whatever it is now.
	if u := e.tenures[e.place(o.t)-1]; u.canCut(o.t) && u.steps >= steadyRun && c.of(o.sender).steadyAt(u.step()) {
		reach = max(reach, u.step()+scrapeSlack)
	}
	return o.t-before.through <= reach
}

// hasFailed reports whether the holder lately said that the series was gone, while the offer's sender went on seeing it.
func (e *election) hasFailed(holder write.Sender, o offer) bool {
	c, since := &e.cadence, o.t-e.marked
	seenFor := (int64(c.of(o.sender).age) - 1) * c.interval
	return e.markedBy == holder && 0 <= since && since < seenFor && since <= (steadyRun+1)*c.overdueAfter()
}

// defers reports whether an offer that is no duplicate must still be dropped, because a standby would start the series with it.
//
// A series that has stopped without a marker is not started but taken over, and so is one that the sender has
// seen all along. One that no other sender has ever had is the sender's own.
func (e *election) defers(g ground, o offer) bool {
	c := &e.cadence
	before, _ := e.around(o.t)
	ended, own := before.through < e.marked && e.marked <= o.t, len(c.seen) < 2
	if before.sender != 0 && (!ended || own) {
		return false
	}
	patience := g.patience(o)
	if patience == 0 {
		return false
	}
	// A wait is renewed only if the series has been stored since, and seen by a sender that is no standby.
	since := e.wait.from - patience
	leads := func(s sighting) bool {
		return s.t >= since && g.patience(offer{sender: s.sender, t: o.t}) == 0
	}
	if before.sender != 0 && before.through >= since && slices.ContainsFunc(c.seen, leads) {
		e.wait = wait{}
	}
	return (e.wait != wait{} || c.of(o.sender).age <= 1) && e.wait.extend(o, patience)
}

// borders reports whether an offer is in or beside a tenure of its own sender.
func (e *election) borders(o offer) bool {
	before, after := e.around(o.t)
	return before.sender == o.sender || after.sender == o.sender
}

// deposes returns the elected sender, if keeping a sample would give the series another. Otherwise it returns 0.
func (e *election) deposes(o offer) write.Sender {
	if before, after := e.around(o.t); after.sender == 0 && before.rivals(o.sender) && o.t > before.through {
		return before.sender
	}
	return 0
}

// keep notes an offer that is stored.
func (e *election) keep(g ground, o offer) {
	if o.marker {
		e.mark(o.sender, o.t)
		return
	}
	if e.markedBy != 0 && e.deposes(o) != 0 {
		e.markedBy = 0
	}
	e.extend(o.sender, o.t)
	// A sender that cannot reach its target still reports on the scrape.
	if !o.backfill && e.home.kind != statistic && (e.home.kind != health || !o.zero) {
		g.keep(o)
	}
}

// mark notes a stored stale marker.
func (e *election) mark(sender write.Sender, t int64) {
	if end := e.end(); e.marked == 0 || e.marked <= end && t > e.marked || end < t && t < e.marked {
		e.marked, e.markedBy = t, sender
	}
}

// extend puts a stored sample in a tenure.
func (e *election) extend(sender write.Sender, t int64) {
	i, added := e.place(t), tenure{sender: sender, from: t, through: t}
	if i > 0 {
		last := &e.tenures[i-1]
		if (last.sender == sender || last.widest > 0) && last.has(t) {
			return
		}
		if last.canCut(t) {
			before, after := last.cut(t)
			*last = before
			e.tenures = slices.Insert(e.tenures, i, after)
		}
	}
	from, to := i, i // the tenures that added replaces
	if i > 0 {
		if joined, ok := e.tenures[i-1].join(added); ok {
			added, from = joined, i-1
		}
	}
	if i < len(e.tenures) {
		if joined, ok := added.join(e.tenures[i]); ok {
			added, to = joined, i+1
		}
	}
	e.tenures = slices.Replace(e.tenures, from, to, added)
}

// shrink makes do with one tenure less. It merges two if the longest step between their samples is then no more than a takeover.
// Otherwise it forgets the oldest, where a late sample is then stored, whoever sent it. So neither loses a sample.
func (e *election) shrink() {
	at, best := -1, tenure{widest: e.cadence.takeover() + 1}
	for i, next := range e.tenures[1:] {
		if merged := e.tenures[i].merge(next); merged.sender == next.sender && merged.widest < best.widest {
			at, best = i, merged
		}
	}
	if at < 0 {
		e.tenures = slices.Delete(e.tenures, 0, 1)
	} else {
		e.tenures = slices.Replace(e.tenures, at, at+2, best)
	}
}

// encode writes times relative to the entry that last wrote the series.
func (e *election) encode(out *wire.Encoder, hash func(uint64)) {
	out.Varint(e.written)
	hash(e.home.target)
	hash(e.home.pool)
	hash(e.home.group)
	hash(e.home.job)
	hash(e.home.metric)
	out.Byte(byte(e.home.kind))
	out.Count(len(e.tenures))
	for _, t := range e.tenures {
		hash(uint64(t.sender))
		out.Varint(e.written - t.through)
		out.Varint(t.through - t.from)
		out.Varint(t.steps)
		out.Varint(t.widest)
	}
	c := &e.cadence
	out.Count(len(c.seen))
	for _, s := range c.seen {
		hash(uint64(s.sender))
		out.Varint(e.written - s.t)
		out.Varint(int64(s.step))
		out.Byte(s.run)
		out.Bool(s.onBeat)
		out.Byte(s.age)
		out.Byte(s.prompt)
	}
	out.Varint(c.interval)
	out.Bool(c.proven)
	out.Bool(c.forgot)
	e.wait.encode(out)
	out.Varint(e.marked)
	hash(uint64(e.markedBy))
	out.Bool(e.ending != nil)
	if e.ending != nil {
		out.Varint(e.written - e.ending.t)
		out.Varint(e.written - e.ending.due)
	}
}

func decodeElection(d *wire.Decoder, hash func() uint64) *election {
	e := &election{written: d.Varint(), home: home{hash(), hash(), hash(), hash(), hash(), kind(d.Byte())}}
	e.tenures = make([]tenure, d.CountUpTo(mostTenures))
	for i := range e.tenures {
		t := &e.tenures[i]
		t.sender, t.through = write.Sender(hash()), e.written-d.Varint()
		t.from, t.steps, t.widest = t.through-d.Varint(), d.Varint(), d.Varint()
	}
	c := &e.cadence
	c.seen = make([]sighting, d.CountUpTo(mostSenders))
	for i := range c.seen {
		c.seen[i] = sighting{write.Sender(hash()), e.written - d.Varint(), int32(d.Varint()), d.Byte(), d.Bool(), d.Byte(), d.Byte()}
	}
	c.interval, c.proven, c.forgot, e.wait = d.Varint(), d.Bool(), d.Bool(), decodeWait(d)
	e.marked, e.markedBy = d.Varint(), write.Sender(hash())
	if d.Bool() {
		e.ending = &ending{e.written - d.Varint(), e.written - d.Varint()}
	}
	return e
}

// end returns the time of the last sample that is in a tenure.
func (e *election) end() int64 {
	if len(e.tenures) == 0 {
		return math.MinInt64
	}
	return e.tenures[len(e.tenures)-1].through
}
