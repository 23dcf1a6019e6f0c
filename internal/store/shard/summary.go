package shard

import (
	"math"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/summary"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// A summarizer keeps the replica's summary, which covers every sample before the entry that stores it is shown.
// It is no part of the state, and no decision goes by it.
//
// A key with an active series has an open span: from the seal on, for ever. So a remote write to an active series needs
// no look at its key. Only a series that becomes active, a backfill and a backlog widen the summary. It shrinks by a *review* of
// all series, in the background: at the first end of a period in each hour, and after a deletion, a split or a load.
type summarizer struct {
	shown atomic.Pointer[summary.Summary]

	// These are the applying goroutine's own.
	keys     *summary.Builder // nil until the first review has ended
	from     uint64           // see summary.Summary
	changed  bool             // since it was shown
	reviewed bool             // no review is due, beside any that is under way
	review   *review

	// The series of the last backfilled sample, and what its key is known to have.
	backfilled struct {
		id   samples.ID
		span summary.Span
		ok   bool
	}
}

// A review finds the keys of all series that exist when it begins.
type review struct {
	from      uint64
	meanwhile summary.Builder // has what is written since

	abandoned, ended atomic.Bool
	found            *summary.Builder // once it has ended; nil if it has failed
}

// Summary returns one that covers the entries up to any Status taken before the call, or nil.
func (r *Replica) Summary() *summary.Summary {
	view := r.machine.db.View()
	defer view.Close()
	ofKey := func(name string) bool { return name == summary.JobLabel || name == placement.NamespaceLabel }
	if turns := view.Turns(); turns != nil && slices.ContainsFunc(turns.ReplicaLabels, ofKey) {
		return nil // A read can see values of that label which no series is stored with.
	}
	return r.machine.summarizer.shown.Load()
}

// forget is for a machine whose series have been replaced by others.
func (s *summarizer) forget() {
	s.shown.Store(nil)
	s.keys = nil
	s.seriesGone()
}

// seriesGone has a new review begin. One that is under way would leave out series that earlier pins still read.
func (s *summarizer) seriesGone() {
	if s.review != nil {
		s.review.abandoned.Store(true)
	}
	s.review, s.reviewed = nil, false
}

// endPeriod is for a period that began and ended at some times. Some keys may have lost their last active series.
func (s *summarizer) endPeriod(began, ended int64) {
	s.reviewed = s.reviewed && began/summary.Grain == ended/summary.Grain
}

func (s *summarizer) add(k placement.Key, span summary.Span) {
	if s.keys != nil && s.keys.Add(k, span) {
		s.changed = true
	}
	if s.review != nil {
		s.review.meanwhile.Add(k, span)
	}
}

func (s *summarizer) listens() bool { return s.keys != nil || s.review != nil }

// openSpan has all that remote write can still store.
func (m *Machine) openSpan() summary.Span {
	return summary.Span{MinT: m.seal.Through, MaxT: math.MaxInt64}
}

// summarizeActive is called before the current record's series becomes active.
func (a *entryWriter) summarizeActive() {
	if !a.summarizer.listens() {
		return
	}
	if key := samples.PlacementKeyOf(a.currentKey()); a.summarized == nil || key != *a.summarized {
		a.summarizer.add(key, a.openSpan())
		a.summarized = new(key)
	}
}

// summarizeBackfill is called before a backfill, or a backlog, stores a sample of the current record's series, which has an id.
func (a *entryWriter) summarizeBackfill(t int64) {
	s, span := &a.summarizer, summary.Span{MinT: t, MaxT: t}
	if last := &s.backfilled; !s.listens() || last.ok && last.id == a.id && last.span.Has(span) {
		return
	}
	s.add(samples.PlacementKeyOf(a.seriesKey()), span)
	s.backfilled.id, s.backfilled.span, s.backfilled.ok = a.id, span.Rounded(), true
}

// showSummary follows an entry's samples, and comes before the entry is shown.
func (m *Machine) showSummary() {
	s := &m.summarizer
	if r := s.review; r != nil && r.ended.Load() {
		if s.review = nil; r.found != nil {
			r.found.AddAll(&r.meanwhile)
			s.keys, s.from, s.changed = r.found, r.from, true
		}
	}
	if s.review == nil && !s.reviewed && m.Version() >= version.V4 {
		m.beginReview()
	}
	if s.changed && s.keys != nil {
		s.shown.Store(s.keys.Summary(s.from))
	}
	s.changed, s.backfilled.ok = false, false
}

func (m *Machine) beginReview() {
	r, active, open := &review{from: m.ErasedAt()}, m.db.Active(), m.openSpan()
	m.summarizer.review, m.summarizer.reviewed = r, true
	go func() {
		defer r.ended.Store(true)
		found := new(summary.Builder)
		for item := range m.exemplars.All() { // which can outlast their series
			found.Add(samples.PlacementKeyOf(item.Series), summary.Span{MinT: math.MaxInt64, MaxT: math.MinInt64})
		}
		const seriesAtOnce = 1 << 15 // A view holds memory that writes may need.
		ids := make([]samples.ID, 0, min(seriesAtOnce, m.db.Stats().Series+1))
		for from := samples.ID(0); !r.abandoned.Load(); from = ids[len(ids)-1] + 1 {
			var err error
			began := time.Now()
			if ids, err = reviewSome(m.db, found, ids[:0], from, active, open); err != nil {
				return // The replica will be repaired, and then loaded again.
			}
			if len(ids) < cap(ids) {
				r.found = found
				return
			}
			time.Sleep(3 * time.Since(began)) // All replicas of the shard are at it, so each takes only a quarter of a core.
		}
	}()
}

// reviewSome fills ids with the series from some id on, and adds their keys to found.
func reviewSome(db *samples.DB, found *summary.Builder, ids []samples.ID, from samples.ID, active *index.Set, open summary.Span) (_ []samples.ID, err error) {
	view := db.View()
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	ids = view.AppendStored(ids, from)
	var keys []placement.Key
	keyOf := view.PlacementKeys()
	places := samples.Tabulate(nil, view, ids, []string{tenant.StoredLabel, summary.JobLabel, placement.NamespaceLabel}, func(id samples.ID) int {
		keys = append(keys, keyOf(id))
		return len(keys) - 1
	})
	spans := slices.Repeat([]summary.Span{{MinT: math.MaxInt64, MaxT: math.MinInt64}}, len(keys))
	for i, id := range ids {
		span := &spans[places[i]]
		if first, last, exists := view.Span(id); exists {
			*span = span.Join(summary.Span{MinT: first, MaxT: last})
		}
		if active.Has(id) {
			*span = span.Join(open)
		}
	}
	for i, k := range keys {
		found.Add(k, spans[i])
	}
	return ids, view.Verify()
}
