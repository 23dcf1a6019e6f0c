package shard

import (
	"bytes"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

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
	sentAs uint64
}

// judging is the state of one entry.
type judging struct {
	passed     int // see nextRelabelled
	early      []earlyRecord
	firstEarly map[samples.ID]int64 // the time of a series' first early record
}

// nextRelabelled returns how many records come before the next that is relabelled, counting the current one, and that one's hash.
func (a *entryWriter) nextRelabelled() (before int, sentAs uint64) {
	records := a.Relabelled.GetRecords()
	for ; a.judging.passed < len(records); a.judging.passed++ {
		if before = int(records[a.judging.passed]) - a.records; before >= 0 {
			return before, a.Relabelled.SentAs[a.judging.passed]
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
	if len(a.holds.byID) > 0 {
		for i, id := range ids {
			if a.holds.has(id) {
				return ids[:i]
			}
		}
	}
	return ids
}

// checkHold reports whether the current record, whose series has an id, may be stored. If not, it has been decided, or put off.
func (a *entryWriter) checkHold(r *write.Record) (mayStore bool, reason write.Reason, err error) {
	before, sentAs := a.nextRelabelled()
	if before > 0 {
		sentAs = asSent
	}
	if a.Relabelled == nil || sentAs == asSent && !a.holds.has(a.id) {
		return true, write.Accepted, nil
	}
	return a.judge(r, sentAs, true)
}

func (a *entryWriter) judge(r *write.Record, sentAs uint64, mayWait bool) (mayStore bool, reason write.Reason, err error) {
	isMarker, err := a.isMarker(r)
	h, held := a.holds.byID[a.id]
	if !held && err == nil {
		h, err = a.firstHold(sentAs)
	}
	if err != nil {
		return false, write.Accepted, err
	}
	defer func() { a.holds.put(a.id, h) }()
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
	case ruled == isEarly && mayWait && !isMarker:
		a.putOff(r, sentAs)
		return false, write.Accepted, nil
	case ruled == mayBeResent:
		if reason, err = a.refuseUnlessStored(r, write.Merged); reason == write.Accepted || err != nil {
			return false, reason, err
		}
	}
	h.noteRefused(sentAs, sample)
	return false, write.Merged, nil
}

func (a *entryWriter) putOff(r *write.Record, sentAs uint64) {
	j := &a.judging
	j.early = append(j.early, earlyRecord{write.Record{T: r.T, F: r.F, Histogram: bytes.Clone(r.Histogram), Sender: r.Sender}, a.records, a.id, sentAs})
	if j.firstEarly == nil {
		j.firstEarly = map[samples.ID]int64{}
	}
	if _, ok := j.firstEarly[a.id]; !ok {
		j.firstEarly[a.id] = r.T
	}
}

// judgeEarly decides the records that were put off.
func (a *entryWriter) judgeEarly() error {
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

// firstHold returns the hold that stands for the samples which the current series has had before one that was sent as some hash.
func (a *entryWriter) firstHold(sentAs uint64) (hold, error) {
	h := newHold()
	view := a.db.View()
	first, last, exists := view.Span(a.id)
	view.Close()
	if !exists || first > last || last+lookback <= a.seal.Through {
		return h, nil
	}
	if a.id >= a.untold.ids || last > a.untold.through {
		sentAs = asSent
	}
	found, err := a.db.Check(a.id, last, math.Float64frombits(value.StaleNaN))
	isMarker := found == samples.Duplicate && !a.mayBeThinned(last)
	h.tenures = []tenure{{sentAs: sentAs, first: max(first, a.seal.Through), last: lifeOf(last, isMarker), rivals: noLife, barred: math.MinInt64}}
	return h, err
}
