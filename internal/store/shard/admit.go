package shard

import (
	"errors"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// An admission stores the records of one entry.
//
// Running it again after an error ends in the same state and the same
// refusals, as does running it for a resend: what was stored is then a
// duplicate, and a duplicate is never refused, however old it has become.
//
// Two refusals lapse: a sample stops being too new, and a limit on series leaves room.
// So a batch that may have been sent before such a refusal, and held up since,
// does not store what it may have been refused. It asks to be sent again, which
// only a sender that still waits for its answer will do.
type admission struct {
	*Machine
	header
	stamp    int64
	maxAhead int64 // how far past a stamp a sample may be: MaxAhead, if the clocks agree

	// The series of the current record: its labels until it has an id.
	key []byte
	id  samples.ID

	outcome
}

// An outcome is the result of applying an entry.
type outcome struct {
	receipt            Receipt
	stored, duplicates int
	inForce            settings.Settings
}

func (a *admission) run(encoded []byte) error {
	records, ahead := NewRecordReader(encoded), NewRecordReader(encoded)
	for i := 0; records.Next(); i++ {
		if i%prefetchRecords == 0 {
			a.prefetch(ahead)
		}
		switch {
		case records.Labels != nil:
			a.key = records.Labels
		case records.ID != 0:
			a.key, a.id = nil, samples.ID(records.ID-1)
		}
		reason, err := a.admit(&records.Record)
		if err != nil {
			return err
		}
		if reason != accepted {
			a.receipt.Refusals = append(a.receipt.Refusals, Refusal{Record: i, Reason: reason})
		}
	}
	return records.Err()
}

// prefetchRecords is few enough that what is fetched for them stays in the nearest caches.
const prefetchRecords = 64

func (a *admission) prefetch(ahead *RecordReader) {
	ids := make([]samples.ID, 0, prefetchRecords)
	for i := 0; i < prefetchRecords && ahead.Next(); i++ {
		if ahead.ID != 0 {
			ids = append(ids, samples.ID(ahead.ID-1))
		}
	}
	a.db.Prefetch(ids)
}

func (a *admission) admit(r *Record) (Reason, error) {
	switch {
	case r.T > a.stamp+a.maxAhead:
		return TooNew, nil
	case r.T < a.expiry.oldest(a.settings):
		return a.refuseUnlessStored(r, Expired)
	case r.T <= a.seal.through && !a.Backfill:
		return a.refuseUnlessStored(r, Sealed)
	case r.T > a.After+a.maxAhead && a.Again:
		return a.refuseUnlessStored(r, TooNew)
	case r.T > a.After+a.maxAhead, a.After <= a.lapsed:
		a.receipt.Again = true
		return accepted, nil
	}
	return a.store(r)
}

func (a *admission) store(r *Record) (Reason, error) {
	// A backfill of history makes no series active, so an import crowds out no sender.
	live := !a.Backfill || r.T >= a.period.began-a.settings.SeriesIdleAfter.Milliseconds()
	if isNew := !a.resolve(); isNew || live && a.db.Renew(a.id) {
		reason, err := a.addSeries(isNew, live)
		if err != nil {
			return accepted, err
		}
		if reason != accepted {
			a.limitedAt = a.stamp
			return a.refuseUnlessStored(r, reason)
		}
	}
	result, err := a.append(r)
	if err != nil {
		return accepted, err
	}
	switch result {
	case samples.Stored:
		a.stored++
		a.changes.note(r.T, a.Backfill)
	case samples.Duplicate:
		a.duplicates++
		if a.Backfill { // it must show at once, even if a remote write has only just brought it
			a.changes.note(r.T, true)
		}
	case samples.Conflict:
		return Conflict, nil
	case samples.Expired:
		return Expired, nil
	case samples.Unknown: // retention removed the series after the leader had looked up its id
		a.receipt.Again = true
	}
	return accepted, nil
}

// resolve reports whether the current record's series has an id, which it looks up if need be.
func (a *admission) resolve() bool {
	if a.key == nil {
		return true
	}
	view := a.db.View()
	defer view.Close()
	id, known := view.Lookup(a.key)
	if known {
		a.key, a.id = nil, id
	}
	return known
}

// addSeries creates the current record's series, activates it, or does both,
// unless a limit forbids either.
func (a *admission) addSeries(create, activate bool) (Reason, error) {
	var o owner
	if create {
		o = ownerOfKey(a.key)
	} else {
		view := a.db.View()
		defer view.Close()
		o = ownerOfID(view, a.id)
	}
	reason := accepted
	if activate {
		reason = a.limiter.check(samples.ActiveSeries, o)
	}
	if create && reason == accepted {
		reason = a.limiter.check(samples.StoredSeries, o)
	}
	if reason != accepted {
		return reason, nil
	}
	if create {
		id, err := a.db.Create(a.key)
		if errors.Is(err, samples.ErrOutOfIDs) {
			return LimitReason(samples.StoredSeries, ShardScope), nil
		}
		if err != nil {
			return accepted, err
		}
		a.key, a.id = nil, id
		a.limiter.added(samples.StoredSeries, o)
	}
	if activate {
		a.db.Activate(a.id)
		a.limiter.added(samples.ActiveSeries, o)
	}
	return accepted, nil
}

// refuseUnlessStored changes nothing, so a refused sample starts no series.
func (a *admission) refuseUnlessStored(r *Record, reason Reason) (Reason, error) {
	if !a.resolve() {
		return reason, nil
	}
	result, err := a.check(r)
	if err != nil || result != samples.Duplicate {
		return reason, err
	}
	a.duplicates++
	return accepted, nil
}

func (a *admission) append(r *Record) (samples.Outcome, error) {
	if r.Histogram == nil {
		return a.db.Append(a.id, r.T, r.F)
	}
	h, _, err := ParseHistogram(r.Histogram)
	if err != nil {
		return 0, err
	}
	return a.db.AppendHistogram(a.id, r.T, h)
}

func (a *admission) check(r *Record) (samples.Outcome, error) {
	if r.Histogram == nil {
		return a.db.Check(a.id, r.T, r.F)
	}
	h, _, err := ParseHistogram(r.Histogram)
	if err != nil {
		return 0, err
	}
	return a.db.CheckHistogram(a.id, r.T, h)
}
