package samples

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// A compaction that has failed is tried again after a pause that doubles between these two. But it waits
// retrySlack times as long as it has run, since each try may fill the disk that the log needs.
const (
	shortestRetry = time.Second
	longestRetry  = 8 * time.Second
	retrySlack    = 4
)

// maintain scrubs and compacts after each flush, and patrols in between, until ctx ends.
func (db *DB) maintain(ctx context.Context) {
	ticker := time.NewTicker(patrolInterval)
	defer ticker.Stop()
	var p patrol
	var tabulated *Contents
	var retry <-chan time.Time
	var pause time.Duration
	var thinnedBy int64
	for firstPart, scrubbed := rand.Int64N(scrubParts), int64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			db.patrol(&p)
			if horizon := db.layout.Load().horizon(); horizon > thinnedBy { // A pin may have held it back at the last flush.
				thinnedBy = horizon
				db.wakeCompaction()
			}
			if contents := db.Contents(); contents != tabulated && contents.Err() == nil && db.tabulateUnwritten(ctx) {
				tabulated = contents
			}
		case <-retry:
			db.wakeCompaction()
		case <-db.wake:
			if db.awaitEndOfBurst(ctx); ctx.Err() != nil {
				return
			}
			for through := max(scrubbed+1, db.flushes.Load()); scrubbed < through; scrubbed++ {
				db.scrub(uint((firstPart + scrubbed) % scrubParts))
			}
			retry, pause = nil, db.tryCompaction(ctx, pause)
			if pause > 0 {
				retry = time.After(pause)
			}
			if db.inBurst.Load() { // Its labels are garbage now. Samples make so little that the runtime would keep the memory for minutes.
				debug.FreeOSMemory()
			}
		}
	}
}

// tryCompaction takes the pause that followed the last try, and returns that before the next, or 0 if none is needed.
func (db *DB) tryCompaction(ctx context.Context, paused time.Duration) time.Duration {
	began := time.Now()
	err := db.compact(ctx)
	switch {
	case err == nil || ctx.Err() != nil:
		db.compactErr.Store(nil)
		return 0
	case paused == 0:
		db.options.Logger.Warn("cannot compact the index or the blocks", "dir", db.dir, "err", err)
	default:
		db.compactErr.Store(&err)
	}
	if db.Contents().Err() != nil {
		return 0 // only other files will help
	}
	return max(shortestRetry, min(2*paused, longestRetry), retrySlack*time.Since(began))
}

// awaitEndOfBurst waits while more files are about to come, so that one merge can take them all. Reads meet those files meanwhile, so it does not wait long.
func (db *DB) awaitEndOfBurst(ctx context.Context) {
	const mostWaits = 3
	for waits := 0; waits < mostWaits && db.inBurst.Load(); waits++ {
		flushes := db.flushes.Load()
		if !sleep.For(ctx, burstWait) {
			return
		}
		if db.flushes.Load() == flushes {
			db.mergePacer.on.Store(true) // until the next cut, should the burst go on
			return
		}
	}
}

// compact merges segments and blocks until none are worth merging, and then purges blocks and makes the cell files that are lacking. No flush
// waits for it, and so no write does.
func (db *DB) compact(ctx context.Context) error {
	for ctx.Err() == nil {
		// This does not use a View: a merge can take minutes, and a View would keep flushed heads in
		// memory for that long.
		v := db.View()
		// Only what a checkpoint has forgotten may lose its labels: the log is replayed from there.
		live := v.spanFile.living()
		segments, err := pickSegments(v, live)
		if len(segments) == 0 && err == nil {
			segments, err = v.pickErasedLabels(live)
		}
		inputs := layout{segments: segments, blocks: pickMerge(localBlocks(v.blocks), int(db.flushes.Load())-db.quietFlushes)}
		if err != nil {
			v.Close()
			return err
		}
		if len(inputs.segments)+len(inputs.blocks) == 0 {
			v.Close()
			done, err := db.purge(ctx)
			if done && err == nil {
				done, err = db.tabulate(ctx)
			}
			if done || err != nil {
				return err
			}
			continue
		}
		if !db.claim(inputs.blocks) { // A flush has one, and its end will start the next compaction.
			v.Close()
			return nil
		}
		job := rewrite{blocks: inputs.blocks, mint: math.MinInt64, live: live, segments: v.segments, next: v.next, pacer: &db.mergePacer, thinning: v.thinningOf(inputs.blocks)}
		held := layout{contents: v.contents, segments: v.segments, blocks: inputs.blocks}
		held.each(resource.Retain)
		v.Close()
		start := time.Now()
		err = errors.Join(db.mergeSegments(inputs.segments, live), db.mergeBlocks(ctx, job))
		db.unclaim(inputs.blocks)
		held.each(resource.Release)
		db.options.Metrics.observe("compaction", start, err)
		if err != nil {
			db.report(held.contents, err)
			db.purgeForRoom(ctx)
			return err
		}
	}
	return ctx.Err()
}

// pickSegments returns segments to merge, so that there are few of them and few
// forgotten series in them: all from the first that is small beside what follows
// it, or that is a quarter forgotten. It stops where they would be too large for one segment.
func pickSegments(v *View, live *spans) (_ []*index.SegmentFile, err error) {
	defer v.Catch(debug.SetPanicOnFault(true), &err)
	from, to, after, bytes := len(v.segments), len(v.segments), 0, int64(0)
	for i, s := range slices.Backward(readSegments(v.segments, &v.lease)) {
		if bytes += s.Size(); bytes > v.db.mergeBytes {
			if from < to {
				break
			}
			from, to, after, bytes = i+1, i+1, 0, s.Size()
		}
		alive := 0
		for id := range s.IDs() {
			if live.alive(id) {
				alive++
			}
		}
		if alive <= 4*after || 4*alive <= 3*s.Len() {
			from = i
		}
		after += alive
	}
	return v.segments[from:to], nil
}

// mergeSegments replaces consecutive segments by one, or by none. The caller keeps them mapped.
func (db *DB) mergeSegments(inputs []*index.SegmentFile, live *spans) error {
	if len(inputs) == 0 {
		return nil
	}
	files := new(draft)
	defer files.close()
	merged, err := db.writeSegment(inputs, nil, live, &db.mergePacer, files)
	if err != nil {
		return err
	}
	return db.replace(files, func(l *layout) (found bool) {
		l.segments, found = replaced(l.segments, inputs, merged...)
		return found
	})
}

// replace commits a change to the segments or the blocks, unless it finds its
// inputs gone: they have expired, or been restored over.
func (db *DB) replace(files *draft, change func(*layout) (found bool)) error {
	db.committing.Lock()
	defer db.committing.Unlock()
	next, old := db.layout.Load().layout, db.durable.Load()
	if !change(&next) {
		return nil
	}
	m := newManifest(old.Checkpoint, old.floor, &next)
	return db.commit(m, files, func() {
		db.publish(func(l *layout) { l.segments, l.blocks, l.cells = next.segments, next.blocks, next.cells })
	})
}

// replaced returns a copy of list with outputs in place of inputs, if it has those in a row.
func replaced[T comparable](list, inputs []T, outputs ...T) (_ []T, found bool) {
	i := slices.Index(list, inputs[0])
	if i < 0 || !slices.Equal(list[i:min(i+len(inputs), len(list))], inputs) {
		return list, false
	}
	return slices.Concat(list[:i], outputs, list[i+len(inputs):]), true
}

// pickMerge returns blocks to merge, the newest days first, or nil.
//
// A day that has had no write since flush number quiet is merged into one block. In any other day, a
// block is merged with all that came after it once those are a good part of its size. So a day has a
// logarithmic number of blocks, the shortest at its end, and a sample is rewritten a logarithmic
// number of times.
func pickMerge(blocks []*block, quiet int) []*block {
	for len(blocks) > 0 {
		newest := blocks[len(blocks)-1]
		first := slices.IndexFunc(blocks, func(b *block) bool { return b.day == newest.day })
		day, from, after := blocks[first:], -1, int64(0)
		for i, b := range slices.Backward(day) {
			if after > 0 && (newest.flush <= quiet || b.worthMerging(after)) {
				from = i
			}
			after += b.samples
		}
		if from >= 0 {
			return day[from:]
		}
		blocks = blocks[:first]
	}
	return nil
}

// worthMerging reports whether to rewrite a block along with so many samples that came after it.
// As a rule they must be nearly as many as its own. But each series takes an entry, a header and a
// whole frame in a block, however few samples it has, and so two short blocks are about twice the size
// of one that has both. Those are merged sooner, though not for a trickle of samples.
func (b *block) worthMerging(after int64) bool {
	if b.shortWith(after) {
		return b.samples <= 7*after
	}
	return 4*b.samples <= 5*after
}

// shortWith reports whether a block would still be short with so many more samples.
func (b *block) shortWith(more int64) bool {
	const shortSamples = 128 // for each series: two frames of a chunk
	return b.samples+more <= shortSamples*int64(b.series)
}

// mergeBlocks replaces consecutive blocks of one day by one, or by none if all their series are forgotten.
func (db *DB) mergeBlocks(ctx context.Context, job rewrite) error {
	inputs := job.blocks
	if len(inputs) == 0 {
		return nil
	}
	files := new(draft)
	defer files.close()
	merged, err := db.write(ctx, job, files)
	if err != nil {
		return err
	}
	for _, b := range merged {
		b.flush = inputs[len(inputs)-1].flush
	}
	return db.replace(files, func(l *layout) (found bool) {
		l.blocks, found = replaced(l.blocks, inputs, merged...)
		return found
	})
}

// catchAnyPanic is deferred by what changes nothing but new files. A misread of a working file may lead to any panic.
func catchAnyPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the writing of blocks panicked: %v\n%s", cause, debug.Stack())
	}
}
