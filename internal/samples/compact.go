package samples

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"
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
	for _, f := range v.files() {
		db.report(f.VerifyPart(part, scrubParts))
	}
}

// compact merges blocks until none are worth merging.
func (db *DB) compact(ctx context.Context) error {
	for {
		v := db.View()
		inputs := pickMerge(v.blocks, int(db.flushes.Load())-db.quietFlushes)
		if inputs == nil {
			v.Close()
			return nil
		}
		start := time.Now()
		err := db.merge(ctx, inputs)
		v.Close()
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
	var ids []ID
	for _, b := range inputs {
		if err := b.Verify(); err != nil { // or damage would get a fresh checksum
			return nil, err
		}
		ids = union(ids, b.ids)
	}
	w := newBlockWriter(dir)
	defer w.abort()
	var r Reader
	r.reset(inputs, nil, math.MinInt64, math.MaxInt64)
	for _, id := range ids {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if err := r.copyTo(w, id); err != nil {
			return nil, err
		}
	}
	blocks, err := w.finish(files)
	if err != nil {
		return nil, err
	}
	return blocks[0], nil
}

// union returns the distinct ids of two sorted lists.
func union(a, b []ID) []ID {
	all := make([]ID, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if a[0] < b[0] {
			all, a = append(all, a[0]), a[1:]
		} else {
			all, b = append(all, b[0]), b[1:]
		}
	}
	return slices.Compact(append(append(all, a...), b...))
}
