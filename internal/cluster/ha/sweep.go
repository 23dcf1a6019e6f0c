package ha

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	// sweepDelay is how long a sweep waits after a ruling. The ruling's write has ended by then,
	// and a sender's other queues have sent their parts of the scrape.
	sweepDelay = 10 * second
	// mostSweeps bounds those that wait for one target. A backlog can bring many handovers at once.
	mostSweeps = 64
)

// arm has a sweep carried out after sweepDelay. If the target has one for that time, it is done again.
func (b *Book) arm(tg *Target, s *Sweep) {
	s.Armed, s.Due = b.now.Stamp, b.now.Stamp+sweepDelay
	if s.At < b.now.Stamp-2*sweepDelay { // Queries have long been counting twice, so it is also done at once.
		s.Due = b.now.Stamp + second
	}
	for _, old := range tg.Sweeps {
		if old.At == s.At && old.Sender == s.Sender {
			old.After, old.Armed, old.Paced = max(old.After, s.After), s.Armed, old.Paced && s.Paced
			old.Gone = old.Gone || s.Gone
			return
		}
	}
	tg.Sweeps = newest(append(tg.Sweeps, s), mostSweeps)
}

// sweepBefore returns a sweep of the series that have no sample from after up to and in the scrape at t.
// Its markers stand a millisecond before that scrape, so a part of it that comes late meets no conflict, and shows.
func (c cadence) sweepBefore(t, after int64) *Sweep {
	return &Sweep{After: after, At: t - 1, Until: t + c.interval*9/10}
}

// sweepHandover sweeps at the start of the live turn with that index.
func (h *hearing) sweepHandover(s scrape, i int) {
	live := s.target.Live
	sweep := s.sweepBefore(live[i].From, live[i-1].Through)
	// A backlog's turn may be shorter than a scrape, and the markers of the next turn's sweep would pass for this one's.
	if !h.asV2() && i+1 < len(live) && live[i+1].rivals(live[i].Sender) {
		sweep.Until = min(sweep.Until, live[i+1].From-2)
	}
	h.arm(s.target, sweep)
}

// successorAt returns the index of another sender's turn in which a sender's samples at t would still show, or 0.
// Such samples are late, and the sweep at the start of that turn must be repeated for them.
func (tg *Target) successorAt(sender uint64, t int64) int {
	for i := turnAfter(tg.Live, t); i < len(tg.Live) && tg.Live[i].From-Lookback <= t; i++ {
		if tg.Live[i].rivals(sender) {
			return i
		}
	}
	return 0
}

// sweepAfterRestart sweeps if a holder has made a step that skips a scrape. A sender that has
// restarted sends no markers for the series that ended meanwhile, and its standby's were dropped.
func (h *hearing) sweepAfterRestart(s scrape, step int64) {
	if s.confirmed && step > s.interval*3/2 && step < Lookback+s.interval && len(s.target.Members) > 1 {
		h.arm(s.target, s.sweepBefore(s.t, s.t-step))
	}
}

// sweepAfterGivingWay sweeps if a holder goes on because its heir did not come. The scrapes that were dropped meanwhile had its stale markers.
func (h *hearing) sweepAfterGivingWay(s scrape) {
	own, _ := around(s.target.Live, s.t)
	if own.GetSender() != s.member.Sender || s.t <= own.Through {
		return
	}
	// A turn may have been prolonged to such a scrape that is stored only in part.
	follows := func(dropped *Span) bool {
		return dropped.From < s.t && (own.Through < dropped.Through || own.Through == dropped.Through && !h.asV2())
	}
	if slices.ContainsFunc(s.member.Barred, follows) {
		h.arm(s.target, s.sweepBefore(s.t, own.Through))
	}
}

// sweepStrays sweeps once each series that the holder has must have a sample later than the strays.
func (h *hearing) sweepStrays(s scrape) {
	if tg := s.target; tg.Strays != 0 && len(tg.Doubted) == 0 && s.interval > 0 && s.t > tg.Strays+s.reach() {
		if len(tg.Members) > 1 {
			h.arm(tg, s.sweepBefore(s.t, tg.Strays))
		}
		tg.Strays = 0
	}
}

// sweepAfterUpgrade sweeps a target at its first scrape beyond what cluster version 1 stored, unless that was all from the same sender.
func (h *hearing) sweepAfterUpgrade(s scrape) {
	end := h.state.Upgraded
	if h.sender.Inherited != 0 {
		end = min(end, h.sender.Inherited+s.reach())
	}
	if end == 0 || s.target.Migrated || s.t <= end+gap {
		return
	}
	s.target.Migrated = true
	if !h.sender.Incumbent && s.t <= end+Lookback {
		h.arm(s.target, s.sweepBefore(s.t, end))
	}
}

// awaitsUp reports whether a target's sweep after the upgrade is left to its up, which may be still to come.
// Any other sample may be a rule's from between two scrapes, and a sweep then would end all the scraped series.
func (h *hearing) awaitsUp(f *Family, s scrape) bool {
	return s.target.HasUp || h.sender.LastUp != 0 && s.t <= h.state.Upgraded+cadence{}.patience() && samples.KeyValue(f.Key, model.InstanceLabel) != ""
}

// review starts or ends the doubt about a target. A standby says only once that a target has gone, and is dropped.
// If the holder then stays silent, it has died as the target went, and no handover will sweep its series.
func (h *hearing) review(tg *Target) {
	held := lastOf(tg.Live)
	if held == nil || held.Ended > held.Last || !slices.ContainsFunc(tg.Members, func(m *Member) bool { return m.Heard.Through > m.Alive.Through }) {
		tg.Doubt = 0
		return
	}
	c := tg.cadence(held.Last)
	// Only its up can say so, if it has one. vmagent may date the marker of a single series just after a scrape that succeeded.
	saysGone := func(m *Member) bool {
		return m.Heard.Through > max(m.Alive.Through, held.Last-c.reach()) && (m.Down != 0 || !tg.HasUp || h.asV2())
	}
	switch own := tg.member(h.report.Sender); {
	case !slices.ContainsFunc(tg.Members, saysGone), !h.asV2() && (len(tg.Members) == 1 || tg.hasEndedItself(held)):
		tg.Doubt = 0
	case tg.Doubt == 0 || own.Alive.Through == own.Heard.Through || !h.asV2() && tg.HasUp && own.Down == 0:
		tg.Doubt = h.now.Stamp + c.patience()
		if c.interval == 0 { // The holder's next scrape may be that far off.
			tg.Doubt += Lookback
		}
	}
}

// hasEndedItself reports whether the sender of the last live turn has had a later scrape, and none dropped. Its own stale markers are stored then.
func (tg *Target) hasEndedItself(held *Turn) bool {
	m := tg.member(held.Sender)
	if m.GetHeard().GetThrough() <= held.Last || tg.HasUp && m.Down == 0 || slices.ContainsFunc(m.Barred, func(s *Span) bool { return s.Through > held.Last }) {
		return false
	}
	next := slices.IndexFunc(tg.Failed, func(u *Turn) bool { return u.Last > held.Last })
	return next < 0 || tg.Failed[next].Sender == held.Sender
}

// settleDoubts sweeps the targets whose holders have stayed silent, and releases the parcels whose senders have.
func (b *Book) settleDoubts() {
	for hash, f := range b.busy {
		b.openTab(hash, f)
		for _, tg := range allOf(f.Targets, (*Target).isBusy) {
			b.tab.touch(tg)
			if len(tg.Parcels) > 0 && tg.ParcelsDue <= b.now.Stamp {
				b.in(f.Group).release(f, tg)
			}
			if b.asV2() {
				b.in(f.Group).settleDoubted(f, tg)
			}
			if held := lastOf(tg.Live); tg.Doubt != 0 && tg.Doubt <= b.now.Stamp {
				tg.Doubt, held.Ended = 0, held.Last+1
				// If the target has outlived the turn, so may the holder's backlog.
				outlived := !b.asV2() && slices.ContainsFunc(tg.Members, func(m *Member) bool { return m.Heard.Through > held.Through })
				b.arm(tg, &Sweep{After: held.Last, At: held.Through + 1, Until: held.Through + 1, Paced: outlived, Gone: outlived})
			}
		}
		b.closeTab()
	}
}

// Orders returns up to most of the sweeps and parcels that are due. Each stays due until a Request names it as swept.
func (b *Book) Orders(most int) (orders []*Order) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if b.recovering() {
		return nil
	}
	size := 0
	for hash, f := range b.busy {
		for _, tg := range f.Targets {
			for _, parcel := range tg.Doubted {
				if order := b.summons(hash, f, tg, parcel); order != nil {
					size += len(parcel.Samples)
					if orders = append(orders, order); len(orders) == most || size >= MostParcelBytes {
						return orders
					}
				}
			}
			for _, s := range tg.Sweeps {
				if s.Due > b.state.Stamp {
					continue
				}
				order := &Order{FamilyHash: hash, Target: tg.Id, Sweep: proto.CloneOf(s), Issued: b.state.Stamp, Colons: tg.Colons}
				order.Labels, order.Absent = b.selector(f, tg)
				if s.Sender == 0 {
					order.Spared = f.spared(tg, s)
				} else {
					order.Only = f.singlesOf(s.Sender, s.At)
				}
				if orders = append(orders, order); len(orders) == most {
					return orders
				}
			}
		}
		for _, parcel := range f.Released { // A released parcel never changes.
			if f.isHeldBack(parcel, b.state.Stamp) {
				continue
			}
			size += len(parcel.Samples)
			if orders = append(orders, &Order{FamilyHash: hash, Labels: f.Key, Parcel: parcel}); len(orders) == most || size >= MostParcelBytes {
				return orders
			}
		}
	}
	return orders
}

// selector returns the labels that a target's series have, and the names that only its family's other targets have.
func (b *Book) selector(f *Family, tg *Target) (key []byte, absent [][]byte) {
	own := func(tg *Target) []byte {
		if tg.HasUp {
			return tg.Mark
		}
		return tg.Labels
	}
	seen := map[string]bool{}
	for _, other := range f.Targets {
		for name := range samples.KeyPairs(other.Labels) {
			tells := !b.isInner(f, name) || other.HasUp == tg.HasUp && (!tg.HasUp || named(f.Apart, name))
			if tells && !seen[name] && samples.KeyValue(tg.Labels, name) == "" {
				seen[name] = true
				absent = append(absent, []byte(name))
			}
		}
	}
	return slices.Concat(f.Key, own(tg)), absent
}

// spared returns the series that a family's other targets store at the time of one target's sweep, or that have turns of their own.
func (f *Family) spared(tg *Target, s *Sweep) (hashes []uint64) {
	for _, other := range f.Targets {
		for l := range other.Census.all() {
			if other != tg && l.stored && l.until >= s.After-Lookback && !tg.Census.find(l.hash).stored {
				hashes = append(hashes, l.hash)
			}
		}
	}
	for hash, single := range f.Singles {
		if own, _ := around(single.Turns, s.At); own != nil && s.At <= own.Through {
			hashes = append(hashes, hash)
		}
	}
	slices.Sort(hashes)
	return hashes
}

// Spares reports whether an order is not for the series with that key, though its matchers select it.
func (o *Order) Spares(key []byte) bool {
	if o.Sweep.GetSender() != 0 {
		_, found := slices.BinarySearch(o.Only, SeriesHash(key))
		return !found
	}
	_, found := slices.BinarySearch(o.Spared, SeriesHash(key))
	return found
}

// Matchers select the series that an order is for.
func (o *Order) Matchers() (matchers []*labels.Matcher) {
	add := func(kind labels.MatchType, name, value string) {
		matchers = append(matchers, labels.MustNewMatcher(kind, name, value))
	}
	for name, value := range samples.KeyPairs(o.Labels) {
		add(labels.MatchEqual, name, value)
	}
	for _, name := range o.Absent {
		add(labels.MatchEqual, string(name), "")
	}
	for _, name := range [...]string{model.JobLabel, tenant.StoredLabel} {
		if samples.KeyValue(o.Labels, name) == "" {
			add(labels.MatchEqual, name, "")
		}
	}
	switch metric := samples.KeyValue(o.Labels, model.MetricNameLabel); {
	case metric == "" && o.Colons:
		matchers = append(matchers, notFromAlert)
	case metric == "":
		matchers = append(matchers, notFromRule)
	case !FromRule(metric):
		add(labels.MatchEqual, model.InstanceLabel, "")
	}
	return matchers
}

var (
	notFromAlert = labels.MustNewMatcher(labels.MatchNotRegexp, model.MetricNameLabel, AlertsPrefix+".*")
	notFromRule  = labels.MustNewMatcher(labels.MatchNotRegexp, model.MetricNameLabel, AlertsPrefix+".*|.*:.*") // see FromRule
)

// finish takes in an order that has been carried out. If samples may have been under way then, a sweep is due again.
func (b *Book) finish(o *Order) {
	f := b.state.Families[o.FamilyHash]
	if f == nil {
		return
	}
	b.openTab(o.FamilyHash, f)
	defer b.closeTab()
	if o.Parcel != nil {
		f.Released = slices.DeleteFunc(f.Released, func(p *Parcel) bool { return p.Id == o.Parcel.Id })
		if tg := f.withID(o.Target); tg != nil {
			b.tab.touch(tg)
			tg.Doubted = slices.DeleteFunc(tg.Doubted, func(p *Parcel) bool { return p.Id == o.Parcel.Id })
		}
		return
	}
	if tg := f.withID(o.Target); tg != nil {
		b.tab.touch(tg)
		tg.Sweeps = slices.DeleteFunc(tg.Sweeps, func(s *Sweep) bool {
			if s.At != o.Sweep.At || s.Sender != o.Sweep.Sender {
				return false
			}
			s.Due, s.Awaited = s.Armed+sweepDelay, false
			return o.Issued >= s.Due
		})
	}
}
