package shard

import (
	"cmp"
	"errors"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/elections"
)

// An entryWriter stores the records of one log entry.
//
// Running it again after an error ends in the same state and the same
// refusals, as does running it for a resend: what was stored is then a
// duplicate, and a duplicate is never refused, however old it has become,
// unless it is an HA standby's that may have been thinned.
//
// Two kinds of refusal do not last: a sample stops being too new as time passes, and a limit on series
// gets room again. A delayed copy of a batch could then store a sample for which the client has
// already been given a 400. So if a batch may be older than such a refusal (see write.Origin.After),
// its samples are not stored, and the receipt asks for the batch again. Only a query node whose client
// is still waiting will resend it.
type entryWriter struct {
	*Machine
	header
	index    uint64
	stamp    int64
	maxAhead int64 // how far past a stamp a sample may be: MaxAhead, if the clocks agree

	records int          // that have been applied
	single  write.Record // of a row

	judging judging

	// The series of the current record: its labels until it has an id.
	key    []byte
	digest samples.Digest // of key
	id     samples.ID
	birth  birth // if it has no id

	inRecovery uint64 // that of the replica.Entry
	terms      terms
	placer     samples.KeyPlacer
	summarized *placement.Key // the last that has become active; may be nil
	told       map[told]bool  // see turnBack

	names       *samples.Names // opened when first needed
	jobMetricOf func(samples.ID) jobMetric

	barred     []pairs.Source      // the senders whose pulses are refused
	refused    map[samples.ID]bool // see noteRefused
	histograms write.HistogramParser
	electing   elections.Entry
	sampleSum  uint64      // see hashSample
	floor      seriesFloor // see hasExpired

	outcome
}

// An outcome is the result of applying an entry.
type outcome struct {
	receipt            write.Receipt
	stored, duplicates int
	standby, waiting   int // among the receipt's refusals
	takeovers          int // of HA groups' targets, before cluster version 4
	rulings            *ha.Reply
	inForce            settings.Settings
	edited             *rulestore.Reply
	changedTable       bool
	deleted            *deletion.Reply
	tookStep           bool
	unread             []unread
	limited            limitedJobs
}

func (a *entryWriter) run(encoded []byte) error {
	if err := a.takeTerms(len(encoded) > 0); err != nil {
		return err
	}
	a.takePulses()
	reader := write.NewRecordReader(encoded)
	defer reader.Release()
	defer a.closeNames()
	var lastT int64
	for rows := reader.NextRows(); rows != nil; rows = reader.NextRows() {
		a.prefetch(rows)
		for i := range rows.List {
			if err := a.applyRow(&rows.List[i]); err != nil {
				return err
			}
			lastT = rows.List[i].T
		}
		for s := reader.NextSequence(); s != nil; s = reader.NextSequence() {
			if err := a.applySequence(s); err != nil {
				return err
			}
		}
	}
	a.takeovers = a.electing.Takeovers
	if a.stored > 0 && a.key == nil && !a.Backfill {
		a.probe(a.id, lastT)
	}
	if err := cmp.Or(reader.Err(), a.judgeEarly()); err != nil || a.Exemplars == nil {
		return err
	}
	return a.storeExemplars()
}

func (a *entryWriter) prefetch(rows *write.Rows) {
	a.db.Prefetch(rows.IDs, rows.Values)
	if digests := appendDigests(make([]*samples.Digest, 0, len(rows.Others)), rows.Others); len(digests) > 0 {
		a.db.PrefetchFrom(digests, a.ids.next)
	}
}

func (a *entryWriter) applyRecord(r *write.Record) error {
	switch {
	case r.Labels != nil:
		a.key, a.digest = r.Labels, *r.Digest
		a.birth = a.judgeBirth()
	case r.ID != 0:
		a.key, a.id = nil, samples.ID(r.ID-1)
	}
	reason, err := a.admit(r)
	if err != nil {
		return err
	}
	a.hashSample(r)
	if reason != write.Accepted {
		a.receipt.Refusals = append(a.receipt.Refusals, write.Refusal{Record: a.records, Reason: reason})
		a.noteRefused()
	}
	switch reason {
	case write.Standby:
		a.standby++
	case write.TakeoverWaits, write.NoMemory:
		a.waiting++
	}
	a.records++
	return nil
}

// admit decides on one record. A case that is added here must be added to admitsAny.
func (a *entryWriter) admit(r *write.Record) (write.Reason, error) {
	switch {
	case a.birth.verdict != write.Accepted && !a.resolve(): // first, since only the series' own shard knows a resend
		return a.turnBack(a.birth.verdict)
	case r.T > a.stamp+a.maxAhead:
		return write.TooNew, nil
	case r.T < a.expiry.oldest(a.settings):
		return a.refuseUnlessStored(r, write.Expired)
	case a.hasExpired(r.T):
		return write.Expired, nil
	case r.T <= a.seal.Through && !a.Backfill:
		return a.refuseUnlessStored(r, write.Sealed)
	case r.T > a.After+a.maxAhead && a.Again:
		return a.refuseUnlessStored(r, write.TooNew)
	case r.T > a.After+a.maxAhead, a.After <= a.lapsed:
		a.receipt.Again = true
		return write.Accepted, nil
	case r.T <= a.tombstones.all.last && !a.Backfill && a.isDeleted(r.T):
		return a.refuseUnlessStored(r, write.Deleted)
	case len(a.barred) > 0 && a.isBarred():
		return a.refuseUnlessStored(r, write.HALimit)
	case r.Sender != 0 && r.Sender != write.SomeSender:
		return a.storeFromGroup(r)
	}
	return a.store(r)
}

// activates reports whether a sample makes its series active. A backfill of history does not, so an import crowds out no sender.
func (a *entryWriter) activates(t int64) bool {
	return !a.Backfill || t >= a.period.began-a.settings.SeriesIdleAfter.Milliseconds()
}

func (a *entryWriter) store(r *write.Record) (write.Reason, error) {
	if a.isBacklog(r.T) {
		if reason, done, err := a.storeBacklog(r); done {
			return reason, err
		}
	}
	live := a.activates(r.T)
	if isNew := !a.resolve(); isNew || live && a.db.Renew(a.id) {
		reason, err := a.addSeries(isNew, live)
		if err != nil {
			return write.Accepted, err
		}
		if reason != write.Accepted && isNew && a.birth.movable {
			return a.turnBack(write.Full)
		}
		if reason != write.Accepted {
			a.limitedAt = a.stamp
			a.recentRefusals.add(a.stamp, a.jobMetric())
			return a.refuseUnlessStored(r, reason)
		}
	}
	return a.storeUnlessHeld(r)
}

func (a *entryWriter) storeUnlessHeld(r *write.Record) (write.Reason, error) {
	if mayStore, reason, err := a.checkHold(r); !mayStore {
		return reason, err
	}
	return a.storeHeld(r)
}

// storeHeld is the rest of store, for a series that has an id and takes the record.
func (a *entryWriter) storeHeld(r *write.Record) (write.Reason, error) {
	if a.Backfill || r.T < a.backlog.before && a.db.Renew(a.id) { // The summary has an open span only for active series.
		a.summarizeBackfill(r.T)
	}
	result, err := a.append(r)
	if err != nil {
		return write.Accepted, err
	}
	switch result {
	case samples.Stored:
		a.noteStored([]samples.ID{a.id}, r.T, r.Sender != 0)
	case samples.Duplicate:
		a.duplicates++
		if a.Backfill { // it must show at once, even if a remote write has only just brought it
			a.changes.NoteBackfill(r.T, a.id)
		}
	case samples.Conflict:
		if !a.mayBeThinned(r.T) { // as one that another shard hands over may be
			return write.Conflict, nil
		}
	case samples.Expired:
		return write.Expired, nil
	case samples.Unread:
		a.leaveUnread(r)
	case samples.Unknown: // retention removed the series after the leader had looked up its id
		a.receipt.Again = true
	}
	return write.Accepted, nil
}

// noteStored follows every sample that is stored. It takes some series that have each got one at the same time.
func (a *entryWriter) noteStored(ids []samples.ID, t int64, fromGroup bool) {
	a.stored += len(ids)
	if a.stamp <= a.sweepsUntil && t+ha.Lookback >= a.seal.Through {
		a.ruling.Ungrouped.Note(ids, t, fromGroup)
	}
	switch lateness := feed.LatenessOf(t, a.stamp); {
	case a.Backfill:
		a.changes.NoteBackfill(t, ids...)
	case lateness > 0:
		a.changes.NoteLate(t, lateness, ids...)
	default:
		a.changes.Note(t)
	}
}

// nameChanges says whose series the entry's late writes and backfills are of.
func (a *entryWriter) nameChanges() {
	if a.changes.LacksNames() {
		names := a.db.Names()
		defer names.Close()
		a.changes.Name(names, a.stamp)
	}
}

// seriesKey returns the labels of the current record's series, which has an id, as samples.AppendKey writes them.
func (a *entryWriter) seriesKey() []byte {
	view := a.db.View()
	defer view.Close()
	return view.AppendKey(nil, a.id)
}

// currentKey is seriesKey for a series that may have no id yet.
func (a *entryWriter) currentKey() []byte {
	if a.key != nil {
		return a.key
	}
	return a.seriesKey()
}

// resolve reports whether the current record's series has an id, which it looks up if need be.
func (a *entryWriter) resolve() bool {
	if a.key == nil {
		return true
	}
	id, known := a.db.LookupFrom(&a.digest, a.ids.next) // The leader would have put any earlier id in place of the labels.
	if known {
		a.key, a.id = nil, id
	}
	return known
}

// addSeries creates the current record's series, activates it, or does both,
// unless a limit forbids either.
func (a *entryWriter) addSeries(create, activate bool) (write.Reason, error) {
	var o jobMetric
	if activate && a.limiter.tally(samples.ActiveSeries) != nil || create && a.limiter.tally(samples.StoredSeries) != nil {
		o = a.jobMetric() // which only a tally needs
		if activate && a.limiter.hasCopies {
			o.identity = a.limiter.identifier.of(a.currentKey())
		}
	}
	reason := write.Accepted
	if activate && !a.handover { // which must lose no sample
		reason = a.checkActive(o, create && a.birth.movable)
	}
	if create && !a.handover && reason == write.Accepted {
		reason = a.limiter.check(samples.StoredSeries, o, excess{})
	}
	if reason != write.Accepted {
		return reason, nil
	}
	if activate {
		a.summarizeActive()
	}
	if create {
		id, err := a.db.CreateNew(a.key, a.digest)
		if errors.Is(err, samples.ErrOutOfIDs) {
			return write.LimitReason(samples.StoredSeries, write.ShardScope), nil
		}
		if err != nil {
			return write.Accepted, err
		}
		a.lineage.created(id, a.key)
		a.key, a.id = nil, id
		a.limiter.added(samples.StoredSeries, o)
	}
	if activate {
		a.db.Activate(a.id)
		a.limiter.added(samples.ActiveSeries, o)
	}
	a.counts.note(a.id, create, activate)
	return write.Accepted, nil
}

// jobMetric returns that of the current record's series.
func (a *entryWriter) jobMetric() jobMetric {
	if a.key != nil {
		return jobMetricOfKey(a.key)
	}
	if a.names == nil {
		a.names = a.db.Names()
		a.jobMetricOf = jobMetricsIn(a.names)
	}
	return a.jobMetricOf(a.id)
}

func (a *entryWriter) closeNames() {
	if a.names != nil {
		a.names.Close()
	}
}

// refuseUnlessStored changes nothing, so a refused sample starts no series.
func (a *entryWriter) refuseUnlessStored(r *write.Record, reason write.Reason) (write.Reason, error) {
	if !a.resolve() || a.mayBeThinned(r.T) {
		return reason, nil
	}
	result, err := a.check(r)
	if err != nil || result != samples.Duplicate {
		return reason, err
	}
	a.duplicates++
	return write.Accepted, nil
}

func (a *entryWriter) append(r *write.Record) (samples.Outcome, error) {
	if r.Histogram == nil {
		return a.db.Append(a.id, r.T, r.F)
	}
	h, _, err := a.histograms.Parse(r.Histogram)
	if err != nil {
		return 0, err
	}
	return a.db.AppendHistogram(a.id, r.T, h)
}

func (a *entryWriter) check(r *write.Record) (samples.Outcome, error) {
	if r.Histogram == nil {
		return a.db.Check(a.id, r.T, r.F)
	}
	h, _, err := a.histograms.Parse(r.Histogram)
	if err != nil {
		return 0, err
	}
	return a.db.CheckHistogram(a.id, r.T, h)
}
