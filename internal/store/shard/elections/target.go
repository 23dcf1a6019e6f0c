package elections

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A home is what an election knows of its series' labels: five hashes, and its kind.
type home struct {
	target, pool uint64 // the pool is all targets of its group and job; it is 0 for a series that is unscraped
	group        uint64
	job, metric  uint64
	kind         kind
}

type kind byte

const (
	scraped   kind = iota
	health         // up, which is 0 if the scrape failed
	statistic      // scrape_duration_seconds and the like, which a scrape has even if it failed
	unscraped      // a rule's, or one without an instance: only series of its own metric speak for it
)

func combine(a, hash uint64) uint64 { return a*0x9e3779b97f4a7c15 + hash }

func homeOf(group uint64, key []byte) home {
	metric, instance := samples.KeyValue(key, model.MetricNameLabel), samples.KeyValue(key, model.InstanceLabel)
	h := home{group: combine(group, 1), job: xxhash.Sum64String(samples.KeyValue(key, model.JobLabel)), metric: xxhash.Sum64String(metric)}
	h.pool = combine(group, h.job)
	h.target = combine(h.pool, xxhash.Sum64String(instance))
	switch {
	case instance == "" || strings.Contains(metric, ":"):
		h.kind, h.target, h.pool = unscraped, combine(h.target, h.metric), 0
	case metric == "up":
		h.kind = health
	case strings.HasPrefix(metric, "scrape_"):
		h.kind = statistic
	}
	return h
}

func (h home) scopes() [write.ShardScope]uint64 {
	return [...]uint64{write.JobMetricScope: combine(h.job, h.metric), write.JobScope: h.job, write.MetricScope: h.metric}
}

// A target is what a shard knows of the series that have one HA group, job and instance: how often they
// are scraped, and whose samples they keep. It speaks for a series that is too young to speak for itself.
//
// Two senders scrape at different times, so one sees a series replaced before the other does. If a standby could start
// the new series while the elected sender still has the old one, queries would see both. So it waits for one reach.
type target struct {
	members  [mostSenders]member
	interval int64  // the shortest that a series has lately kept to, or 0
	shownAt  int64  // the time of the last sample that did
	proven   bool   // as cadence.proven, for some series
	written  int64  // the stamp of the last entry that had one of its series
	savedAt  uint64 // see State.undo; no part of the state
}

// A member is a sender, as one target knows it.
type member struct {
	sender        write.Sender
	heard         int64 // the time of its latest sample
	from, through int64 // its latest run of scrapes of which something was stored; 0 if it has none
	twins         uint8 // a bit for each member that has lately had one of its series, and so is not unrelated
	fresh         uint8 // those of twins that have in the current term; see target.hear
}

// place returns the index of a sender's member, or else of the one to give up for it.
func (tg *target) place(sender write.Sender) (oldest int) {
	for i := range tg.members {
		if tg.members[i].sender == sender {
			return i
		}
		if tg.members[i].heard < tg.members[oldest].heard {
			oldest = i
		}
	}
	return oldest
}

// reach is how long a stored sample shows that its sender is scraping the target.
func (tg *target) reach() int64 {
	if tg.proven {
		return overdueAfter(tg.interval)
	}
	return min(overdueAfter(tg.interval), safeReach)
}

// hear takes in an offer that a series' cadence has observed.
func (tg *target) hear(c *cadence, o offer) {
	own := tg.place(o.sender)
	m := &tg.members[own]
	if m.sender != o.sender {
		*m = member{sender: o.sender}
		for i := range tg.members {
			tg.members[i].twins &^= 1 << own
			tg.members[i].fresh &^= 1 << own
		}
	}
	// Senders that have shared no series for a whole term are unrelated again: their targets may have been divided between them.
	term := steadyRun * tg.reach()
	if o.t/term > m.heard/term {
		m.twins, m.fresh = m.fresh, 0
	}
	m.heard = max(m.heard, o.t)
	for i := range tg.members {
		if other := &tg.members[i]; i != own && other.sender != 0 && m.fresh&(1<<i) == 0 && c.of(other.sender).t > max(o.t-term, 0) {
			m.twins, other.twins = m.twins|1<<i, other.twins|1<<own
			m.fresh, other.fresh = m.fresh|1<<i, other.fresh|1<<own
		}
	}
	switch {
	case !c.of(o.sender).steadyAt(c.interval):
	case tg.interval > 0 && alike(c.interval, tg.interval):
		tg.shownAt, tg.proven = max(tg.shownAt, o.t), tg.proven || c.proven
	case tg.interval == 0 || c.interval < tg.interval || o.t-tg.shownAt > steadyRun*c.interval:
		tg.interval, tg.shownAt, tg.proven = c.interval, o.t, c.proven
	}
}

// keep notes a stored sample, of which it has just heard, and which only a scrape that succeeded has.
func (tg *target) keep(o offer) {
	switch m := &tg.members[tg.place(o.sender)]; {
	case o.t > m.through+tg.reach():
		m.from, m.through = o.t, o.t
	case o.t >= m.from-tg.reach():
		m.from, m.through = min(m.from, o.t), max(m.through, o.t)
	}
}

// holds reports whether a member's samples of the target were being stored at a time.
func (tg *target) holds(m *member, t int64) bool {
	return m.through != 0 && m.from <= t && t <= m.through+tg.reach()
}

// standsBy reports whether another sender had the target at the time of an offer: a better one, or any if this one had none of it.
func (tg *target) standsBy(o offer) bool {
	own := &tg.members[tg.place(o.sender)]
	if own.sender != o.sender || o.backfill {
		return false
	}
	for i := range tg.members {
		m := &tg.members[i]
		better := m.sender.Outranks(o.sender)
		// A better sender's scrape may arrive first though it was made just after this one, and have begun its run.
		if own.twins&(1<<i) != 0 && (tg.holds(m, o.t) && (better || !tg.holds(own, o.t)) || better && tg.holds(m, o.t+tenureGap)) {
			return true
		}
	}
	return false
}

// leads reports whether a sender has the latest of the target's stored samples, or any at a time.
func (tg *target) leads(sender write.Sender, t int64) bool {
	own := &tg.members[tg.place(sender)]
	later := func(m member) bool { return m.through > own.through }
	return own.sender == sender && own.through != 0 && (tg.holds(own, t) || !slices.ContainsFunc(tg.members[:], later))
}

// A ground is a series' target, its pool, which is a target that stands for all of one job, and its group, which stands for all pools.
// Any may be nil. Each speaks for a smaller one that is new, or too small to have a series on every shard.
type ground struct{ target, pool, group *target }

// patience returns how long the sender of an offer must wait to start a series, or 0.
func (g ground) patience(o offer) int64 {
	for _, tg := range [...]*target{g.target, g.pool, g.group} {
		switch {
		case tg == nil:
		case tg.standsBy(o):
			return tg.reach()
		case tg.leads(o.sender, o.t):
			return 0
		}
	}
	return 0
}

func (g ground) hear(c *cadence, o offer) {
	if g.pool != nil {
		switch tg := g.target; {
		case tg.shownAt != 0 || tg.proven:
		case g.pool.proven:
			tg.interval, tg.proven = g.pool.interval, true
		case g.group.proven && c.interval > likelyInterval: // It is another job's, so it can only shorten a reach, and only an unlikely one.
			tg.interval = g.group.interval
		}
		g.pool.hear(c, o)
		g.group.hear(c, o)
	}
	g.target.hear(c, o)
}

func (g ground) keep(o offer) {
	g.target.keep(o)
	if g.pool != nil {
		g.pool.keep(o)
		g.group.keep(o)
	}
}

func (tg *target) encode(out *wire.Encoder, hash func(uint64)) {
	out.Varint(tg.written)
	out.Varint(tg.interval)
	out.Varint(tg.shownAt)
	out.Bool(tg.proven)
	for _, m := range tg.members {
		hash(uint64(m.sender))
		out.Varint(m.heard)
		out.Varint(m.from)
		out.Varint(m.through)
		out.Byte(m.twins)
		out.Byte(m.fresh)
	}
}

func decodeTarget(d *wire.Decoder, hash func() uint64) *target {
	tg := &target{written: d.Varint(), interval: d.Varint(), shownAt: d.Varint(), proven: d.Bool()}
	for i := range tg.members {
		tg.members[i] = member{write.Sender(hash()), d.Varint(), d.Varint(), d.Varint(), d.Byte(), d.Byte()}
	}
	return tg
}

// A wait spans the samples with which standbys would have started a series. It is not renewed when they lose
// sight of the series, so one that only a standby has loses its first reach and no more.
type wait struct {
	from, through int64
	step          int64 // the shortest from a sender's first sample to another of its own, or 0. The series may be scraped more often than its target or its job.
	firsts        [mostSenders - 1]first
}

// A first is the low bits of a sender, which are never 0, and of the time of its first sample in a wait.
type first struct{ sender, t uint32 }

// extend takes in an offer, and reports whether the wait lasts. A stale marker begins none, and ends none.
func (w *wait) extend(o offer, reach int64) bool {
	if !o.marker {
		if *w == (wait{}) {
			w.from, w.through = o.t, o.t
		}
		w.from, w.through = min(w.from, o.t), max(w.through, o.t)
		if step := w.stepTo(o); step > 0 && (w.step == 0 || step < w.step) {
			w.step = step
		}
	}
	if w.step > 0 {
		reach = min(reach, overdueAfter(w.step))
	}
	return *w != wait{} && w.through-w.from <= reach
}

// stepTo returns how far an offer is from its sender's first. With a sender that it has no room for, a wait lasts only safeReach.
func (w *wait) stepTo(o offer) int64 {
	for i := range w.firsts {
		f := &w.firsts[i]
		if f.sender == 0 {
			*f = first{uint32(o.sender), uint32(o.t)}
		}
		if f.sender == uint32(o.sender) {
			step := int64(int32(uint32(o.t) - f.t))
			return max(step, -step)
		}
	}
	return safeReach - scrapeSlack
}

func (w wait) encode(out *wire.Encoder) {
	out.Varint(w.from)
	out.Varint(w.through - w.from)
	out.Varint(w.step)
	for _, f := range w.firsts {
		out.Uvarint(uint64(f.sender)<<32 | uint64(f.t))
	}
}

func decodeWait(d *wire.Decoder) wait {
	from := d.Varint()
	w := wait{from: from, through: from + d.Varint(), step: d.Varint()}
	for i := range w.firsts {
		both := d.Uvarint()
		w.firsts[i] = first{uint32(both >> 32), uint32(both)}
	}
	return w
}
