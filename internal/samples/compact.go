package samples

import (
	"context"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/samples/index"
)

// scrubParts is how many flushes it takes to verify every file again: about a day's worth.
const scrubParts = 256

// maintain scrubs and compacts after each flush, until ctx ends. What fails is
// tried again after the next one.
func (db *DB) maintain(ctx context.Context) {
	for part := rand.UintN(scrubParts); ; part = (part + 1) % scrubParts {
		select {
		case <-ctx.Done():
			return
		case <-db.wake:
		}
		db.scrub(part)
		if err := db.compact(ctx); err != nil && ctx.Err() == nil {
			db.report(err)
			db.options.Logger.Warn("cannot compact blocks", "dir", db.dir, "err", err)
		}
	}
}

// scrub finds damage to what nobody reads, or to what was checked before it
// was damaged, while the other replicas still have good copies.
func (db *DB) scrub(part uint) {
	v := db.View()
	defer v.Close()
	if f := v.spanFile.File; f != nil {
		db.report(f.VerifyPart(part, scrubParts))
	}
	for _, f := range v.files() {
		db.report(f.VerifyPart(part, scrubParts))
	}
}

// compact merges blocks until none are worth merging.
func (db *DB) compact(ctx context.Context) error {
	for {
		v := db.View()
		inputs := pickMerge(v.blocks, int(db.flushes.Load())-db.quietFlushes)
		// A merge can take minutes, and a view would keep flushed heads in memory for that long.
		held := layout{blocks: inputs}
		held.each(resource.Retain)
		if v.Close(); inputs == nil {
			return nil
		}
		start := time.Now()
		err := db.merge(ctx, inputs)
		held.each(resource.Release)
		db.options.Metrics.observe("compaction", start, err)
		if err != nil {
			return err
		}
	}
}

// pickMerge returns blocks to merge, the newest days first, or nil.
//
// A day that was last written to by flush number quiet becomes one block.
// Within another, a block is merged with all that came after it once those
// are nearly as large. So a day has a logarithmic number of blocks, the
// shortest at its end, and a sample is rewritten a logarithmic number of times.
func pickMerge(blocks []*block, quiet int) []*block {
	for len(blocks) > 0 {
		newest := blocks[len(blocks)-1]
		first := slices.IndexFunc(blocks, func(b *block) bool { return b.day == newest.day })
		day, from, after := blocks[first:], -1, int64(0)
		for i, b := range slices.Backward(day) {
			if after > 0 && (newest.flush <= quiet || 4*b.samples <= 5*after) {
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

// merge replaces consecutive blocks of one day by one. The caller keeps them mapped.
func (db *DB) merge(ctx context.Context, inputs []*block) error {
	files := new(draft)
	defer files.close()
	merged, err := writeMerged(ctx, db.dir, inputs, files)
	if err != nil {
		return err
	}
	merged.flush = inputs[len(inputs)-1].flush

	db.committing.Lock()
	defer db.committing.Unlock()
	now, old := db.layout.Load(), db.durable.Load()
	i := slices.Index(now.blocks, inputs[0])
	if i < 0 || !slices.Equal(now.blocks[i:min(i+len(inputs), len(now.blocks))], inputs) {
		return nil // some have expired or been restored over
	}
	blocks := slices.Replace(slices.Clone(now.blocks), i, i+len(inputs), merged)
	m := newManifest(old.Checkpoint, old.floor, old.files[0], &layout{segments: now.segments, blocks: blocks})
	return db.commit(m, files, func() { db.publish(func(l *layout) { l.blocks = blocks }) })
}

func writeMerged(ctx context.Context, dir string, inputs []*block, files *draft) (*block, error) {
	for _, b := range inputs {
		if err := b.Verify(); err != nil { // or damage would get a fresh checksum
			return nil, err
		}
	}
	var r Reader
	r.reset(inputs, nil, math.MinInt64, math.MaxInt64)
	blocks, err := writeBlocks(ctx, dir, &r, seriesIn(inputs), files)
	if err != nil {
		return nil, err
	}
	return blocks[0], nil
}

// seriesIn yields, in order, each series that any of the blocks has.
func seriesIn(blocks []*block) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		const none = math.MaxUint32 // is never given out
		rest := make([][]ID, len(blocks))
		for i, b := range blocks {
			rest[i] = b.ids
		}
		for from := ID(0); ; {
			least := ID(none)
			for i, ids := range rest {
				if rest[i] = ids[index.Gallop(ids, from):]; len(rest[i]) > 0 {
					least = min(least, rest[i][0])
				}
			}
			if least == none || !yield(least) {
				return
			}
			from = least + 1
		}
	}
}
