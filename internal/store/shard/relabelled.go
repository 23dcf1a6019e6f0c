package shard

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// This file applies the holds of holds.go to an entry's records. A series that no rule has changed has no hold.

// untold bounds the samples that came without a word of what they were sent as: backfills, and all from before cluster version 5.
// They are not judged, and whoever comes next may go on from them.
type untold struct {
	ids     samples.ID // their series have lower ones
	through int64
}

// noteUntold widens that bound to a time, and to all series so far.
func (m *Machine) noteUntold(through int64) {
	if ids := m.lineage.now.next; ids > 0 && m.reached >= version.V5 {
		m.untold = untold{ids, max(m.untold.through, through)}
	}
}

// noteUntoldChanges follows the entry's records.
func (a *entryWriter) noteUntoldChanges() {
	if a.Relabelled == nil && a.stored > 0 {
		for _, change := range a.changes.Pending() {
			if change.MaxT+lookback > a.seal.Through { // Earlier times need no hold, and replicas thin them each in its own time.
				a.noteUntold(change.MaxT)
			}
		}
	}
}

// An earlyRecord has been ruled isEarly, and waits for the end of its entry. A scrape's stale markers follow its samples.
type earlyRecord struct {
	write.Record
	number int
	id     samples.ID
	sentAs origin
}

// judging is the state of one entry.
type judging struct {
	passed     int // see nextRelabelled
	early      []earlyRecord
	firstEarly map[samples.ID]int64 // the time of a series' first early record
	madeWhole  []samples.ID
}

// nextRelabelled returns how many records come before the next that is relabelled, counting the current one, and that one's hash.
func (a *entryWriter) nextRelabelled() (before int, sentAs origin) {
	records := a.Relabelled.GetRecords()
	for ; a.judging.passed < len(records); a.judging.passed++ {
		if before = int(records[a.judging.passed]) - a.records; before >= 0 {
			return before, origin(a.Relabelled.SentAs[a.judging.passed])
		}
	}
	return math.MaxInt, asSent
}

// unheld returns those of the next records' ids that come before any for which checkHold has work.
func (a *entryWriter) unheld(ids []samples.ID) []samples.ID {
	if a.Relabelled == nil {
		return ids
	}
	before, _ := a.nextRelabelled()
	ids = ids[:min(len(ids), before)]
	if a.holds.holders > 0 {
		for i, id := range ids {
			if a.holds.has(id) {
				return ids[:i]
			}
		}
	}
	return ids
}

// checkHold reports whether the current record, whose series has an id, may be stored. If not, it has been decided, or is left for judgeEarly.
func (a *entryWriter) checkHold(r *write.Record) (mayStore bool, reason write.Reason, err error) {
	before, sentAs := a.nextRelabelled()
	if before > 0 {
		sentAs = asSent
	}
	if holder, _ := a.holds.holderOf(a.id); a.Relabelled == nil || sentAs == holder && a.holds.whole[a.id].tenures == nil {
		return true, write.Accepted, nil
	}
	return a.judge(r, sentAs, true)
}

func (a *entryWriter) judge(r *write.Record, sentAs origin, mayWait bool) (mayStore bool, reason write.Reason, err error) {
	isMarker, err := a.isMarker(r)
	h, isNew, holdErr := a.holdOf(a.id, sentAs)
	if err = cmp.Or(err, holdErr); err != nil {
		return false, write.Accepted, err
	}
	_, wasWhole := a.holds.whole[a.id]
	hadTenure := len(h.tenures) > 0
	defer func() {
		a.holds.setHolder(a.id, h.holder(), r.T)
		if samplesTell := mayStore && len(h.tenures) == 1 && (hadTenure || isNew); wasWhole || !samplesTell {
			a.holds.keepWhole(a.id, h)
		}
		if !wasWhole && a.holds.whole[a.id].tenures != nil {
			a.judging.madeWhole = append(a.judging.madeWhole, a.id)
		}
	}()
	current, _ := h.at(r.T)
	if early, ok := a.judging.firstEarly[a.id]; ok && mayWait && isMarker && early == r.T && current != nil && current.sentAs == sentAs && current.last.last() < r.T {
		current.last = lifeOf(r.T-1, true) // One time has one value, and that will be the successor's.
		return false, write.Accepted, nil
	}
	sample := lifeOf(r.T, isMarker)
	isCopy := current != nil && current.rivals != noLife && samples.KeyValue(a.seriesKey(), pairs.StoredLabel) != ""
	switch ruled := h.rule(sentAs, sample, isCopy); {
	case ruled == holds, ruled == isOutdone:
		return ruled == holds, write.Accepted, nil
	case ruled == isEarly && mayWait:
		a.judgeLast(r, sentAs, isMarker)
		return false, write.Accepted, nil
	case ruled == isEarly:
		if interval, err := a.intervalBefore(current.last.last()); err != nil || a.awaits(&h, current.last, interval, r.T) {
			return false, write.HolderLags, err
		}
	case ruled == mayBeResent:
		if reason, err = a.refuseUnlessStored(r, write.Merged); reason == write.Accepted || err != nil {
			return false, reason, err
		}
	}
	h.noteRefused(sentAs, sample)
	return false, write.Merged, nil
}

const (
	// holderPatience is how long a successor is put off for a holder that gets no further. That is two of Prometheus's longest backoffs.
	holderPatience = 10_000
	// impatientFor follows a wait in vain. The marker may be behind the successor in one queue, or never be sent, and each wait stalls that queue.
	impatientFor  = 5 * 60_000
	usualInterval = 15_000
)

// awaits reports whether a sample at some time must be sent again, since the holder's samples up to then may still be on their way.
// They may if it has missed a scrape by that time, and a marker that was on time would have come by now. A sender's queues drain at different speeds.
func (a *entryWriter) awaits(h *hold, holder life, interval, t int64) bool {
	last, owner := holder.last(), a.ownerOf(a.id)
	switch {
	case 2*(t-last) <= 3*interval || a.stamp-last <= 3*interval || a.stamp < a.holds.impatientUntil[owner]:
		return false
	case h.awaited != holder:
		h.awaited, h.awaitedUntil = holder, a.stamp+holderPatience
	case h.awaitedUntil != 0 && a.stamp >= h.awaitedUntil:
		h.awaitedUntil = 0
		a.holds.losePatience(owner, a.stamp+impatientFor)
	}
	return h.awaitedUntil != 0
}

// ownerOf returns a hash of a series' tenant.
func (m *Machine) ownerOf(id samples.ID) uint64 {
	view := m.db.View()
	defer view.Close()
	return xxhash.Sum64String(samples.KeyValue(view.AppendKey(nil, id), tenant.StoredLabel))
}

// intervalBefore returns how long before some time the current series has its last sample, or usualInterval if it has none lately.
func (a *entryWriter) intervalBefore(t int64) (int64, error) {
	view := a.db.View()
	defer view.Close()
	interval, from := int64(usualInterval), max(t-lookback, a.seal.Through+1)
	it := view.AsSent().Series(a.id, from, t-1).Iterator(nil)
	for more := it.Seek(from); more != chunkenc.ValNone && it.AtT() < t; more = it.Next() {
		interval = t - it.AtT()
	}
	return interval, cmp.Or(it.Err(), view.Verify())
}

func (a *entryWriter) judgeLast(r *write.Record, sentAs origin, isMarker bool) {
	j := &a.judging
	j.early = append(j.early, earlyRecord{write.Record{T: r.T, F: r.F, Histogram: bytes.Clone(r.Histogram), Sender: r.Sender}, a.records, a.id, sentAs})
	if j.firstEarly == nil {
		j.firstEarly = map[samples.ID]int64{}
	}
	if _, ok := j.firstEarly[a.id]; !ok && !isMarker {
		j.firstEarly[a.id] = r.T
	}
}

// fitHolds keeps the whole holds to an eighth of the leader's room. A series that has lost its own is still not merged.
// But it refuses the late samples of earlier holders, and may store a late copy of a sample that it has refused.
func (a *entryWriter) fitHolds() {
	for _, id := range a.judging.madeWhole {
		if a.holds.wholeBytes() > a.header.room.bytes/8 {
			a.holds.keepOnlyHolder(id)
			a.holds.losePatience(a.ownerOf(id), a.stamp+impatientFor) // A wait could not be timed.
		}
	}
}

// judgeEarly decides the early records, and ends the judging.
func (a *entryWriter) judgeEarly() error {
	defer a.fitHolds()
	if len(a.judging.early) == 0 {
		return nil
	}
	for _, e := range a.judging.early {
		a.key, a.id = nil, e.id
		mayStore, reason, err := a.judge(&e.Record, e.sentAs, false)
		if mayStore {
			reason, err = a.storeHeld(&e.Record)
		}
		if err != nil {
			return err
		}
		if reason == write.HolderLags {
			a.waiting++
		}
		if reason != write.Accepted {
			a.receipt.Refusals = append(a.receipt.Refusals, write.Refusal{Record: e.number, Reason: reason})
			a.noteRefused()
		}
	}
	slices.SortFunc(a.receipt.Refusals, func(x, y write.Refusal) int { return x.Record - y.Record })
	return nil
}

func (a *entryWriter) isMarker(r *write.Record) (bool, error) {
	if r.Histogram == nil {
		return value.IsStaleNaN(r.F), nil
	}
	h, _, err := a.histograms.Parse(r.Histogram)
	return err == nil && value.IsStaleNaN(h.Sum), err
}

// holdOf returns a series' hold as a sample of some origin finds it. Unless it is kept whole, the series' samples tell it.
func (a *entryWriter) holdOf(id samples.ID, sentAs origin) (_ hold, hasNoSamples bool, _ error) {
	if h, isWhole := a.holds.whole[id]; isWhole {
		return h, false, nil
	}
	h := newHold()
	view := a.db.View()
	first, last, exists := view.Span(id)
	view.Close()
	if hasNoSamples = !exists || first > last; hasNoSamples || last+lookback <= a.seal.Through {
		return h, hasNoSamples, nil
	}
	if holder, known := a.holds.holderOf(id); known || id >= a.untold.ids || last > a.untold.through {
		sentAs = holder
	}
	found, err := a.db.Check(id, last, math.Float64frombits(value.StaleNaN))
	isMarker := found == samples.Duplicate && !a.mayBeThinned(last)
	h.tenures = []tenure{{sentAs: sentAs, first: max(first, a.seal.Through), last: lifeOf(last, isMarker), rivals: noLife, otherRivals: noLife, barred: math.MinInt64}}
	return h, false, err
}

// isRivals reports whether the entry's exemplar with some number is of another origin than its series has had.
func (a *entryWriter) isRivals(number int, id samples.ID) (bool, error) {
	sentAs := origin(asSent)
	if i, changed := slices.BinarySearch(a.Relabelled.GetExemplars(), uint32(number)); changed {
		sentAs = origin(a.Relabelled.ExemplarsSentAs[i])
	}
	if holder, _ := a.holds.holderOf(id); a.Relabelled == nil || sentAs == holder {
		return false, nil
	}
	h, _, err := a.holdOf(id, sentAs)
	return len(h.tenures) > 0 && !slices.ContainsFunc(h.tenures, func(u tenure) bool { return u.sentAs == sentAs }), err
}
