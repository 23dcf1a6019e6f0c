package feed

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A query node learns of a split from the first replica that reports it, whatever its own topology plans. The child then enters
// the layout with all that had been heard of its parent. No sample has changed, so the seal, the pins and the cache go on.
// A replica that has yet to make the split is not read.
const (
	// splitTime is how long after a split its two shards may be short of replicas for that reason.
	splitTime = 30 * time.Second

	unheardOfSplit = "this node has yet to hear of its split"
)

// Layout returns the shards that own the hashes, as far as this node has heard.
func (w *Watcher) Layout() *topology.Layout { return w.layout.Load() }

// AwaitSplit returns once the Layout no longer gives a shard that range, or ctx has ended.
func (w *Watcher) AwaitSplit(ctx context.Context, shard int, had topology.Range) error {
	for gap := time.Millisecond; ; gap = min(2*gap, retryAfter) {
		if l := w.Layout(); !l.Has(shard) || l.Range(shard) != had {
			return nil
		}
		w.mu.Lock()
		w.pollHolders(shard)
		w.mu.Unlock()
		if !sleep.For(ctx, gap) {
			return fmt.Errorf("shard %d has split, and none of its stores has told this node how: see `fanout status`", shard)
		}
	}
}

// AwaitLayout is for a read that some store has declined because of a split. It hears the stores anew, and waits for a view that covers the demand.
func (w *Watcher) AwaitLayout(ctx context.Context, d Demand) error {
	before := w.Layout()
	if w.CatchUp(ctx); w.Layout() == before && !w.awaitView(ctx) { // It is the stores that are behind.
		return ctx.Err()
	}
	_, _, err := w.Cover(ctx, math.MaxInt64, d.MaxT, d.End)
	return err
}

// learnSplits takes in the births that a replica tells of.
func (w *Watcher) learnSplits(s *store, r Replica) {
	for _, b := range r.Births {
		next := w.Layout().With(b)
		if next == w.Layout() || !w.speaksFor(s, r, b.Parent) {
			continue
		}
		w.makeRecords(next.Span())
		parent := &w.shards[b.Parent]
		parent.splitAt, parent.splitting = b.Stamp, true
		w.shards[b.Child].inherit(parent)
		w.frontier.inherit(b)
		w.setLayout(next)
		w.placeUnlisted()
		w.pollHolders(b.Parent)
		w.pollHolders(b.Child)
	}
}

func (w *Watcher) setLayout(l *topology.Layout) {
	w.view.Store(nil) // first, so that whoever finds the new layout gets no view of the old
	w.layout.Store(l)
}

// speaksFor reports whether a replica's word on a shard's split counts. It must be of the history
// that this node goes by, or of a child of that. So a child can be found although its parent is lost.
func (w *Watcher) speaksFor(s *store, r Replica, parent int) bool {
	if r.Shard == parent {
		vetted := w.vet(s, r)
		return !vetted.outvoted && !vetted.unproven
	}
	history := w.memoryOf(parent).history
	return r.Serving && (history == 0 || r.comesStraightFrom(history) || r.History == w.memoryOf(r.Shard).history)
}

// comesStraightFrom reports whether a history is the replica's last ancestor.
func (r Replica) comesStraightFrom(history uint64) bool {
	return history != 0 && lastOf(r.Ancestors) == history
}

// lastOf returns the last of a Replica's Ancestors, or 0.
func lastOf(ancestors string) uint64 {
	if len(ancestors) < 8 {
		return 0
	}
	return binary.LittleEndian.Uint64([]byte(ancestors[len(ancestors)-8:]))
}

// SplitBy returns an index by which the parent's present history has made a split. The birth's
// own may be of another history, since a restore makes the splits that its backup lacks.
func (w *Watcher) SplitBy(b topology.Birth) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	var applied []uint64
	parent := &w.shards[b.Parent]
	for _, s := range parent.placed {
		for i := range s.replicas {
			if r := &s.replicas[i]; r.Shard == b.Parent && r.Serving && r.History == parent.history && r.Children >= w.Layout().Children(b.Parent) {
				applied = append(applied, r.Applied)
			}
		}
	}
	if len(applied) == 0 {
		return b.Index
	}
	return slices.Min(applied)
}

// inherit begins a child's record. All that has been heard of the parent is from before the split, and so holds for the child.
func (r *shardRecord) inherit(parent *shardRecord) {
	r.best, r.seal, r.final, r.clock, r.pinned = parent.best, parent.seal, parent.final, parent.clock, parent.pinned
	r.timeline, r.root = parent.timeline, parent.root
	r.splitAt, r.splitting = parent.splitAt, parent.splitting
}

// placeUnlisted takes a shard that this node's topology lacks to be on its parent's stores.
func (w *Watcher) placeUnlisted() {
	for shard := w.listed; shard < len(w.shards); shard++ {
		if b, born := w.Layout().BirthOf(shard); born {
			w.shards[shard].placed = w.shards[b.Parent].placed
		}
	}
}

// isNewborn reports whether a replica has the history that its shard was born with, and this node knows of no other. A child is
// born on its parent's stores, wherever the topology puts it, so its own stores cannot vouch for it yet. A node that
// has not seen the birth itself must hear from each of those that it has nothing.
func (w *Watcher) isNewborn(r Replica) bool {
	b, born := w.Layout().BirthOf(r.Shard)
	record := &w.shards[r.Shard]
	if !born || record.history != 0 || !r.comesStraightFrom(w.shards[b.Parent].history) {
		return false
	}
	return len(record.timeline) > 0 || !slices.ContainsFunc(record.placed, func(s *store) bool { return s.heardAt.IsZero() })
}

// knowsSplitsOf reports whether the layout has a replica's shard, and all of its children.
func (w *Watcher) knowsSplitsOf(r *Replica) bool {
	return w.Layout().Has(r.Shard) && r.Children <= w.Layout().Children(r.Shard)
}

// fits reports whether a replica has just the hashes that the layout gives its shard.
func (w *Watcher) fits(r *Replica) bool {
	return w.Layout().Has(r.Shard) && r.Children == w.Layout().Children(r.Shard)
}

// undoSplits follows a log that has gone on without some split, as after the restore of an earlier backup, and reports whether it
// has. A replica that only lags has no entry from after the split, and does not replace the log that this node had gone by.
func (w *Watcher) undoSplits(r *Replica, replaced bool) bool {
	if w.fits(r) {
		return false
	}
	old := w.Layout()
	next := old.Undo(r.Shard, r.Children)
	gone := slices.DeleteFunc(slices.Collect(old.All()), next.Has)
	if first, _ := old.BirthOf(gone[0]); !replaced && r.SafeTime <= first.Stamp {
		return false
	}
	for _, shard := range gone {
		w.shards[shard] = shardRecord{placed: w.shards[shard].placed}
	}
	w.setLayout(next)
	return true
}

// reviewSplits tells a view that is being built which shards are still splitting.
func (w *Watcher) reviewSplits(v *View) {
	for shard, holders := range v.All() {
		record := &w.shards[shard]
		record.splitting = record.splitting && !hasFitQuorum(holders) && v.Latest < record.splitAt+splitTime.Milliseconds()
		if record.splitting {
			v.splitting.Add(shard)
		}
	}
}

// digestIn sums up a layout's shards and their histories.
func digestIn(l *topology.Layout, histories []uint64) uint64 {
	own := make([]uint64, 0, l.Len())
	for shard := range l.All() {
		own = append(own, histories[shard]+uint64(shard))
	}
	return digestOf(own)
}

// isSplitting reports whether a store has a shard that a split has left short of fit replicas. Its next report may mend that.
func (w *Watcher) isSplitting(s *store) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(s.replicas, func(r Replica) bool { return w.shards[r.Shard].splitting && !(r.Serving && w.fits(&r)) })
}

// IsSplitting reports whether some shard is short of replicas because it has just split, or been born.
func (v *View) IsSplitting() bool { return v.splitting.Len() > 0 }

// awaitsSplit reports whether a shard that no replica vouches for has just split, or been born, and so may soon have one.
func (v *View) awaitsSplit(shard int, now time.Time) bool {
	return v.splitting.Has(shard) && slices.ContainsFunc(v.Shards[shard], func(h Holder) bool { return !h.Foreign && now.Before(h.leased) })
}

// Reaches reports whether the shards' logs have all entries up to some ends. A shard that has been born since must have its parent's.
func (v *View) Reaches(ends Ends) bool {
	if !ends.ReachedBy(v.Timelines) {
		return false
	}
	byShard := make([][]Era, len(v.Timelines))
	for _, end := range ends {
		byShard[end.Shard] = append(byShard[end.Shard], end.Era)
	}
	for shard, l := range v.Timelines {
		if byShard[shard] != nil {
			continue
		}
		if b, born := v.Layout.BirthOf(shard); born {
			byShard[shard] = byShard[b.Parent]
		}
		if slices.ContainsFunc(byShard[shard], func(end Era) bool { return !l.Reaches(end) }) {
			return false
		}
	}
	return true
}
