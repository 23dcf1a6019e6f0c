package samples

import (
	"context"
	"math"
	"runtime/debug"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// purge writes a few blocks again without the series that the last checkpoint has forgotten or retired, and thins them. Or it reports that none needs that.
//
// Blocks that share a cell file are replaced together with it, so that long queries never go without their tables.
func (db *DB) purge(ctx context.Context) (done bool, err error) {
	v := db.View() // which is not kept: see compact
	live := v.spanFile.living()
	b, err := v.pickPurge(live)
	if b == nil && err == nil {
		err = db.endPurge(v, live)
		b = v.pickThinning()
	}
	if b == nil && err == nil {
		b, done, err = v.pickRetired(live)
	}
	if b == nil || err != nil {
		v.Close()
		return done || err != nil, err
	}
	held := layout{contents: v.contents, segments: v.segments, blocks: []*block{b}}
	cells := v.cellsOf(b)
	if cells != nil {
		held.blocks = cells.blocks
	}
	job := rewrite{blocks: held.blocks, mint: math.MinInt64, live: live, retired: v.savedRetired, segments: v.segments, next: v.next, pacer: new(pacer), thinning: v.thinningOf(held.blocks)}
	job.pacer.on.Store(true) // Nothing waits for it.
	held.each(resource.Retain)
	defer held.each(resource.Release)
	v.Close()

	if turns := db.options.Purges; turns != nil {
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		case <-db.wake: // The merges after a flush must not wait for the turn.
			db.wakeCompaction()
			return true, nil
		case <-ctx.Done():
			return true, ctx.Err()
		}
	}
	if db.layout.Load().spanFile.forgetting != live.forgetting { // More have been forgotten meanwhile.
		return false, nil
	}
	if !db.claim(job.blocks) { // A flush has or had one, and its end starts the next compaction.
		return true, nil
	}
	defer db.unclaim(job.blocks)
	start := time.Now()
	err = db.purgeBlocks(ctx, job, cells != nil)
	db.options.Metrics.observe("compaction", start, err)
	db.report(held.contents, err)
	return false, err
}

// purgeForRoom purges what blocks it can after a merge has failed, which may be for want of the space that this frees.
func (db *DB) purgeForRoom(ctx context.Context) {
	for db.Purging() && db.Contents().Err() == nil && len(db.options.Purges) == 0 {
		if done, err := db.purge(ctx); done || err != nil {
			return
		}
	}
}

// pickPurge returns the newest block that has a series which live lacks, or nil. Unless series were erased or split off, it passes over the
// blocks that have expired samples. Their series keep expiring, and they will soon be dropped whole.
func (v *View) pickPurge(live *spans) (_ *block, err error) {
	defer v.Catch(debug.SetPanicOnFault(true), &err)
	for _, b := range slices.Backward(v.blocks) {
		if b.IsStub() || b.purged == live.forgetting+1 || b.minT < v.deleted && !v.purgeIsDue() {
			continue
		}
		if !b.allAlive(live) {
			return b, nil
		}
		b.purged = live.forgetting + 1
	}
	return nil, nil
}

func (b *block) allAlive(live *spans) bool {
	var lease mapped.Lease
	defer lease.Close()
	return b.read(&lease).words(b.minT, b.maxT, func(base ID, word uint64) bool {
		p := live.table.page(base)
		return p != nil && word&^p.alive.Load() == 0
	})
}

// purgeBlocks replaces each of a job's blocks by one of its own, or by none, in one commit.
func (db *DB) purgeBlocks(ctx context.Context, job rewrite, withCells bool) (err error) {
	files := new(draft)
	defer files.close()
	inputs, outputs := job.blocks, make([][]*block, len(job.blocks))
	for i, input := range inputs {
		job.blocks = inputs[i : i+1]
		if outputs[i], err = db.write(ctx, job, files); err != nil {
			return err
		}
		for _, b := range outputs[i] {
			b.flush = input.flush
		}
		withCells = withCells && len(outputs[i]) > 0 && outputs[i][0].worthCells()
	}
	var cells *cellFile
	if withCells {
		now := db.layout.Load()
		purged := layout{blocks: slices.Concat(outputs...), segments: job.segments, spans: now.spans}
		if cells, err = writeCells(ctx, db.dir, purged, job.next, now.undo.turns.Load(), job.pacer, files); err != nil {
			return err
		}
	}
	return db.replace(files, func(l *layout) (found bool) {
		for i := range inputs {
			if l.blocks, found = replaced(l.blocks, inputs[i:i+1], outputs[i]...); !found {
				return false
			}
		}
		l.cells = l.standing()
		return cells == nil || l.addCells(cells)
	})
}
