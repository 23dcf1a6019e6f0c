package feed

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// Safe times, seals and changes mean something only along one log. A shard that is recovered, restored or put back from
// old copies goes on from an earlier point, and its stamps alone do not show that. Its timeline does.
const (
	// MostEras is how many eras a timeline keeps. Who knows only of earlier ones takes it for another log.
	MostEras = 32
	// liveLag is how far a replica may be behind its shard's clock, if the shard is still committing.
	liveLag = 2 * staleAfter * time.Millisecond

	otherTimeline = "its log does not continue what this node has heard of the shard"
)

// An Era is a run of a shard's entries that one process has proposed, or the first so many of them. Its ID
// exceeds that of the era before by a random step. So logs that have parted share no later ID, and one that is far behind has lower ones.
type Era struct{ ID, Entries uint64 }

// Next begins the era after this one. The steps leave room for 30 million.
func (era Era) Next(random uint64) Era { return Era{ID: era.ID + 1 + random>>24, Entries: 1} }

func (era Era) Encode(e *wire.Encoder) {
	e.Uint64(era.ID)
	e.Uvarint(era.Entries)
}

// DecodeEra reads what Encode wrote.
func DecodeEra(d *wire.Decoder) Era { return Era{d.Uint64(), d.Uvarint()} }

// A Timeline is the last eras of a shard's log, oldest first.
type Timeline []Era

// End returns how far the log has got, or the zero Era if it has no entry.
func (l Timeline) End() Era {
	if len(l) == 0 {
		return Era{}
	}
	return l[len(l)-1]
}

// Reaches reports whether the log has all entries up to some end.
func (l Timeline) Reaches(end Era) bool {
	return end == Era{} || slices.ContainsFunc(l, func(e Era) bool { return e.ID == end.ID && e.Entries >= end.Entries })
}

// Lacks reports whether a log certainly does not reach another's end, and has not only forgotten that era.
func (l Timeline) Lacks(other Timeline) bool {
	return !l.Reaches(other.End()) && (len(l) < MostEras || l[0].ID <= other.End().ID)
}

// upTo returns the log as it was, or will be, at some end. It is nil if that is not on this log.
func (l Timeline) upTo(end Era) Timeline {
	i := slices.IndexFunc(l, func(e Era) bool { return e.ID == end.ID })
	if i < 0 || i < len(l)-1 && l[i].Entries < end.Entries {
		return nil
	}
	return append(l[:i:i], end)
}

func (w *Watcher) confirm(shard int, end Era) {
	if r := &w.shards[shard]; end.ID > r.confirmed.ID || end.ID == r.confirmed.ID && end.Entries > r.confirmed.Entries {
		r.confirmed = end
		w.receipts.note(shard, r)
	}
}

// confirmReads holds a shard to all that has been read of its current era.
func (w *Watcher) confirmReads(shard int) {
	w.confirm(shard, w.frontier.readIn(shard, w.shards[shard].timeline.End().ID))
}

// committed returns the timeline, with what receipts and reads have shown since the last report.
func (r *shardRecord) committed() Timeline {
	if end := r.timeline.End(); end.ID == r.confirmed.ID && end.Entries < r.confirmed.Entries {
		return r.timeline.upTo(r.confirmed)
	}
	return r.timeline
}

func (l Timeline) Encode(e *wire.Encoder) {
	e.Count(len(l))
	for _, era := range l {
		era.Encode(e)
	}
}

// DecodeTimeline reads what Encode wrote.
func DecodeTimeline(d *wire.Decoder) (l Timeline) {
	for range d.CountUpTo(MostEras) {
		l = append(l, DecodeEra(d))
	}
	return l
}

// trace compares the logs of a store's serving replicas with those that this node goes by. A replica may be ahead of what it
// has heard, or behind. It changes to another log only if that one is committing, and its own is not, and then forgets all that it knew.
// It refuses one that has gone back with no operator's command, and so is still of the same history.
func (w *Watcher) trace(s *store, sent, now time.Time) {
	changed := false
	for i, r := range s.replicas {
		w.confirmReads(r.Shard)
		known, committed := w.shards[r.Shard].timeline, w.shards[r.Shard].committed()
		continues := r.Timeline.Reaches(committed.End()) || r.Timeline.Reaches(known.End()) && committed.Reaches(r.Timeline.End())
		switch {
		case !r.Serving, !w.Layout().Has(r.Shard), r.Timeline.End() != known.End() && known.Reaches(r.Timeline.End()):
			continue
		case continues:
		case r.Lag > liveLag.Milliseconds() || w.commits(r.Shard, now):
			s.replicas[i] = Replica{Shard: r.Shard, History: r.History, Problem: otherTimeline, strays: true}
			continue
		case r.History != 0 && r.History == w.shards[r.Shard].history && w.wentBack(r, committed):
			s.replicas[i] = r.refused(wentBack)
			continue
		}
		if w.heedRivals(r.Shard, r.History, r.Timeline) {
			s.replicas[i] = r.refused(wentBack)
			continue
		}
		w.goBy(r)
		replaced := w.frontier.hear(r.Shard, r.Timeline, sent.Add(-time.Duration(r.Lag)*time.Millisecond)) || !continues
		if w.undoSplits(&r, replaced) || replaced {
			changed = true
		}
	}
	if changed {
		w.forget(now)
	}
}

// Follows reports whether so many entries of an era are of the log that this node goes by. A shard that has lost writes takes new
// ones before the feed tells of that, but in a new era, or beyond the end of an old one. So it waits, for at most a Lease, until trace has judged one that it does not know.
// The entries must be committed: if they are of that log, the node holds all replicas to them from then on.
func (w *Watcher) Follows(ctx context.Context, shard int, era, entries uint64) bool {
	return w.follows(ctx, w.mu.Lock, shard, Era{era, entries})
}

// ReadFollows is Follows for a read, which lets writes go first.
func (w *Watcher) ReadFollows(ctx context.Context, shard int, era, entries uint64) bool {
	return w.follows(ctx, w.lockForRead, shard, Era{era, entries})
}

func (w *Watcher) follows(ctx context.Context, lock func(), shard int, end Era) bool {
	heard := func() bool {
		lock()
		defer w.mu.Unlock()
		w.wake()
		known := &w.shards[shard]
		if known.timeline.End().ID != end.ID && !known.timeline.Reaches(end) {
			return false
		}
		w.confirm(shard, end)
		return true
	}
	if heard() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, Lease)
	defer cancel()
	lock()
	w.pollHolders(shard)
	w.mu.Unlock()
	for sleep.For(ctx, leastGap) && !heard() {
	}
	return heard()
}

// wentBack reports whether a replica lacks what was heard of its history. Once a shard has
// committed without that, it is not enough that its log has gone on for too long to tell.
func (w *Watcher) wentBack(r Replica, heard Timeline) bool {
	lacks := r.Timeline.Lacks(heard)
	if lacks && r.Lag <= liveLag.Milliseconds() {
		w.shards[r.Shard].parted = true
	}
	return lacks || w.shards[r.Shard].parted && !r.Timeline.Reaches(heard.End())
}

// commits reports whether some replica has lately had a new entry of the log that this node goes by.
func (w *Watcher) commits(shard int, now time.Time) bool {
	return slices.ContainsFunc(w.stores, func(s *store) bool {
		return now.Before(s.leased) && slices.ContainsFunc(s.replicas, func(r Replica) bool {
			current := r.Lag <= liveLag.Milliseconds() && r.SafeTime+staleAfter >= w.shards[shard].best.SafeTime
			return r.Shard == shard && r.Serving && current && w.shards[shard].timeline.Reaches(r.Timeline.End())
		})
	})
}

// forget leaves the node as if it had just started, but for the timelines. The changes of
// all shards are in one log, so all must be heard again.
func (w *Watcher) forget(now time.Time) {
	w.view.Store(nil)
	w.generation, w.forgotAt, w.frontier = w.generation+1, now, NewFrontier(w.timelines())
	w.heard, w.writable, w.changes = math.MinInt64, math.MinInt64, changeLog{}
	for shard := range w.shards {
		w.shards[shard].forgetProgress()
	}
	for _, s := range w.stores {
		w.void(s)
	}
}

// void takes nothing from a store's last report but which replicas it has. Queries then wait for its next.
func (w *Watcher) void(s *store) {
	s.endLease()
	s.replicas = slices.Clone(s.replicas)
	for i, r := range s.replicas {
		s.replicas[i].Progress, s.replicas[i].strays = Progress{}, r.strays || r.Serving && !w.shards[r.Shard].timeline.Reaches(r.Timeline.End())
	}
}

// digestOf sums up the histories of all shards.
func digestOf(histories []uint64) (digest uint64) {
	for _, h := range histories {
		digest = digest*0x9e3779b97f4a7c15 + h
	}
	return digest
}
