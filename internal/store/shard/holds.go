package shard

import (
	"errors"
	"math"
	"math/bits"

	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// Relabelling may give two series the same labels. Stored as one series, their samples would have wrong rates, and only the shard
// sees them all. So each changed sample comes with a hash of the labels that it was sent with, and one such hash holds a series at a time.
//
// Another may follow once the holder has ended in PromQL's sense, as when a pod is replaced. Until then it is a rival, and is refused.
// While a rival is live, a changed holder is refused too: each sender of an HA pair has its own copy of the series, and if the first
// were kept, the copies could keep different ones.
//
// The rule goes by sample times alone. A series that no rule has changed has no hold, and a backfill is exempt.

const (
	// asSent stands for the hash of a sample that no rule has changed.
	asSent = 0
	// lookback is how long a series outlives its last sample in PromQL, unless that is a stale marker.
	lookback = 5 * 60_000
	// holdBytes is the most that a hold takes: in the map, and in two checkpoints' state.
	holdBytes = 192
)

// A life is twice the time of the latest of some samples, plus 1 if that is a stale marker.
type life int64

const noLife = life(math.MinInt64)

func lifeOf(t int64, isMarker bool) life {
	if isMarker {
		return life(2*t + 1)
	}
	return life(2 * t)
}

func (l life) last() int64    { return int64(l >> 1) }
func (l life) isMarker() bool { return l&1 == 1 }

// end returns the last time that the samples stand for.
func (l life) end() int64 {
	if l.isMarker() {
		return l.last()
	}
	return l.last() + lookback
}

// A hold says whose samples a series takes. Its times only rise, so an entry may be applied again.
type hold struct {
	sentAs         uint64
	since          int64 // earlier times are closed to all
	refused        int64 // the latest that has been refused. A late copy of such a sample must not be stored.
	holder, rivals life
}

type ruling uint8

const (
	holds       ruling = iota
	isRival            // so it is refused even if the holder has the same value then
	mayBeResent        // it is refused unless it is stored
)

// rule takes in a sample.
func (h *hold) rule(sentAs uint64, sample life) ruling {
	t := sample.last()
	switch free := max(h.holder.end(), h.refused) + 1; {
	case t < h.since:
		return mayBeResent
	case sentAs != h.sentAs && t >= free:
		*h = hold{sentAs: sentAs, since: max(h.since, free), refused: h.refused, holder: sample, rivals: noLife}
		return holds
	case sentAs != h.sentAs:
		h.rivals = max(h.rivals, sample)
		return isRival
	}
	h.holder = max(h.holder, sample)
	if sentAs == asSent || sample.isMarker() || t > max(h.refused, h.rivals.end()) {
		return holds
	}
	return mayBeResent
}

// end returns the last time at which the hold says more than the series' samples do.
func (h *hold) end() int64 {
	if h.sentAs == asSent {
		return max(h.since, h.refused)
	}
	return max(h.since, h.refused, h.holder.end())
}

// A holdTable has a bit for each series with a hold, so that the others' samples need no look-up.
type holdTable struct {
	byID  map[samples.ID]hold
	pages []*[pageIDs / 64]uint64 // nil where there has been none
}

const pageIDs = 4096

func (t *holdTable) has(id samples.ID) bool {
	page := int(id / pageIDs)
	return page < len(t.pages) && t.pages[page] != nil && t.pages[page][id%pageIDs/64]>>(id%64)&1 != 0
}

func (t *holdTable) put(id samples.ID, h hold) {
	page := int(id / pageIDs)
	if t.byID == nil {
		t.byID = map[samples.ID]hold{}
	}
	if page >= len(t.pages) {
		t.pages = append(t.pages, make([]*[pageIDs / 64]uint64, page+1-len(t.pages))...)
	}
	if t.pages[page] == nil {
		t.pages[page] = new([pageIDs / 64]uint64)
	}
	t.byID[id] = h
	t.pages[page][id%pageIDs/64] |= 1 << (id % 64)
}

// all yields the holds by ascending id.
func (t *holdTable) all(yield func(samples.ID, hold) bool) {
	for page, words := range t.pages {
		for i := 0; words != nil && i < len(words); i++ {
			for word := words[i]; word != 0; word &= word - 1 {
				if id := samples.ID(page*pageIDs + i*64 + bits.TrailingZeros64(word)); !yield(id, t.byID[id]) {
					return
				}
			}
		}
	}
}

func (t *holdTable) drop(unwanted func(samples.ID, hold) bool) {
	for id, h := range t.byID {
		if unwanted(id, h) {
			delete(t.byID, id)
			t.pages[id/pageIDs][id%pageIDs/64] &^= 1 << (id % 64)
		}
	}
	if len(t.byID) == 0 {
		*t = holdTable{}
	}
}

// forgetHolds drops those that the seal has passed.
func (m *Machine) forgetHolds() {
	m.holds.drop(func(_ samples.ID, h hold) bool { return h.end() <= m.seal.Through })
}

// nextRelabelled returns how many records come before the next that is relabelled, counting the current one, and that one's hash.
func (a *entryWriter) nextRelabelled() (before int, sentAs uint64) {
	records := a.Relabelled.GetRecords()
	for ; a.relabelledPassed < len(records); a.relabelledPassed++ {
		if before = int(records[a.relabelledPassed]) - a.records; before >= 0 {
			return before, a.Relabelled.SentAs[a.relabelledPassed]
		}
	}
	return math.MaxInt, asSent
}

// unheld returns those of the next records' ids that come before any for which checkHold has work.
func (a *entryWriter) unheld(ids []samples.ID) []samples.ID {
	before, _ := a.nextRelabelled()
	ids = ids[:min(len(ids), before)]
	if len(a.holds.byID) > 0 {
		for i, id := range ids {
			if a.holds.has(id) {
				return ids[:i]
			}
		}
	}
	return ids
}

// checkHold reports whether the current record, whose series has an id, may be stored. If not, it has been decided.
func (a *entryWriter) checkHold(r *write.Record) (mayStore bool, reason write.Reason, err error) {
	before, sentAs := a.nextRelabelled()
	if before > 0 {
		sentAs = asSent
	}
	if a.Backfill || sentAs == asSent && !a.holds.has(a.id) {
		return true, write.Accepted, nil
	}
	isMarker, err := a.isMarker(r)
	h, held := a.holds.byID[a.id]
	if !held && err == nil {
		h, err = a.firstHold()
	}
	if err != nil {
		return false, write.Accepted, err
	}
	ruled := h.rule(sentAs, lifeOf(r.T, isMarker))
	switch ruled {
	case isRival:
		reason = write.Merged
	case mayBeResent:
		reason, err = a.refuseUnlessStored(r, write.Merged)
	}
	if reason == write.Merged && err == nil {
		h.refused = max(h.refused, r.T)
	}
	a.holds.put(a.id, h)
	return ruled == holds, reason, err
}

func (a *entryWriter) isMarker(r *write.Record) (bool, error) {
	if r.Histogram == nil {
		return value.IsStaleNaN(r.F), nil
	}
	h, _, err := a.histograms.Parse(r.Histogram)
	return err == nil && value.IsStaleNaN(h.Sum), err
}

// firstHold returns the hold that stands for the samples which the current series has had so far.
func (a *entryWriter) firstHold() (hold, error) {
	h := hold{sentAs: asSent, since: math.MinInt64, refused: math.MinInt64, holder: noLife, rivals: noLife}
	view := a.db.View()
	first, last, exists := view.Span(a.id)
	view.Close()
	if !exists || first > last || last+lookback <= a.seal.Through {
		return h, nil
	}
	found, err := a.db.Check(a.id, last, math.Float64frombits(value.StaleNaN))
	h.holder = lifeOf(last, found == samples.Duplicate && !a.mayBeThinned(last))
	return h, err
}

// holdsPart goes by ids, which both halves of a split keep. The holds of the other half's series lapse like any.
type holdsPart struct {
	sameInBothHalves
	outlivesBackups
}

func (holdsPart) reset(m *Machine) { m.holds = holdTable{} }

func (holdsPart) save(m *Machine, s *shardpb.State) {
	if len(m.holds.byID) == 0 {
		return
	}
	p := new(shardpb.Holds)
	for id, h := range m.holds.all {
		p.Ids, p.SentAs = append(p.Ids, uint32(id)), append(p.SentAs, h.sentAs)
		p.Times = append(p.Times, h.since, h.refused, int64(h.holder), int64(h.rivals))
	}
	s.Holds = p
}

func (holdsPart) load(m *Machine, s *shardpb.State) error {
	p := s.Holds
	m.holds = holdTable{}
	if n := len(p.GetIds()); len(p.GetSentAs()) != n || len(p.GetTimes()) != 4*n {
		return errors.New("the holds on relabelled series are malformed")
	}
	for i, id := range p.GetIds() {
		t := p.Times[4*i:]
		m.holds.put(samples.ID(id), hold{p.SentAs[i], t[0], t[1], life(t[2]), life(t[3])})
	}
	return nil
}

func (holdsPart) erase(a *entryWriter, ids *index.Set) {
	a.holds.drop(func(id samples.ID, _ hold) bool { return ids.Has(id) })
}
