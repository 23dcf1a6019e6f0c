package samples

import (
	"context"
	"errors"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/storage/samples/index"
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
			db.options.Logger.Warn("cannot compact the index or the blocks", "dir", db.dir, "err", err)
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

// compact merges segments and blocks until none are worth merging. No flush
// waits for it, and so no write does.
func (db *DB) compact(ctx context.Context) error {
	for ctx.Err() == nil {
		// This does not use a View: a merge can take minutes, and a View would keep flushed heads in
		// memory for that long.
		v := db.View()
		// Only what a checkpoint has forgotten may lose its labels: the log is replayed from there.
		live := v.spanFile.spans()
		inputs := layout{segments: pickSegments(v.segments, live), blocks: pickMerge(v.blocks, int(db.flushes.Load())-db.quietFlushes)}
		if len(inputs.segments)+len(inputs.blocks) == 0 {
			v.Close()
			return nil
		}
		held, next := layout{segments: v.segments, blocks: inputs.blocks}, v.next
		held.each(resource.Retain)
		v.Close()
		start := time.Now()
		err := errors.Join(db.mergeSegments(inputs.segments, live), db.mergeBlocks(ctx, inputs.blocks, held.segments, next))
		held.each(resource.Release)
		db.options.Metrics.observe("compaction", start, err)
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// pickSegments returns segments to merge, so that there are few of them and few
// forgotten series in them: all from the first that is small beside what follows
// it, or that is a quarter forgotten.
func pickSegments(segments []*index.Segment, live *spans) []*index.Segment {
	from, after := len(segments), 0
	for i, s := range slices.Backward(segments) {
		alive := 0
		for _, id := range s.IDs() {
			if live.alive(id) {
				alive++
			}
		}
		if alive <= 4*after || 4*alive <= 3*len(s.IDs()) {
			from = i
		}
		after += alive
	}
	return segments[from:]
}

// mergeSegments replaces consecutive segments by one, or by none. The caller keeps them mapped.
func (db *DB) mergeSegments(inputs []*index.Segment, live *spans) error {
	if len(inputs) == 0 {
		return nil
	}
	var parts index.Index
	for _, s := range inputs {
		if err := s.Verify(); err != nil { // or damage would get a fresh checksum
			return err
		}
		parts = append(parts, s)
	}
	files := new(draft)
	defer files.close()
	merged, err := writeSegment(db.dir, parts, live, files)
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
	m := newManifest(old.Checkpoint, old.floor, old.files[0], &next)
	return db.commit(m, files, func() {
		db.publish(func(l *layout) { l.segments, l.blocks = next.segments, next.blocks })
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
	const shortSamples = 128 // for each series: two frames of a chunk
	if b.samples+after <= shortSamples*int64(b.series) {
		return b.samples <= 7*after
	}
	return 4*b.samples <= 5*after
}

// mergeBlocks replaces consecutive blocks of one day by one. Their series
// are below next, and have their names in segments. The caller keeps all these mapped.
func (db *DB) mergeBlocks(ctx context.Context, inputs []*block, segments []*index.Segment, next ID) error {
	if len(inputs) == 0 {
		return nil
	}
	files := new(draft)
	defer files.close()
	order := index.ByMetric(segments, seriesIn(inputs, nil, math.MinInt64, math.MaxInt64, next))
	merged, err := writeMerged(ctx, db.dir, inputs, order, files)
	if err != nil {
		return err
	}
	merged.flush = inputs[len(inputs)-1].flush
	return db.replace(files, func(l *layout) (found bool) {
		l.blocks, found = replaced(l.blocks, inputs, merged)
		return found
	})
}

func writeMerged(ctx context.Context, dir string, inputs []*block, order iter.Seq[ID], files *draft) (*block, error) {
	for _, b := range inputs {
		if err := b.Verify(); err != nil { // or damage would get a fresh checksum
			return nil, err
		}
	}
	var r Reader
	r.reset(inputs, nil, math.MinInt64, math.MaxInt64)
	blocks, err := writeBlocks(ctx, dir, &r, order, files)
	if err != nil {
		return nil, err
	}
	return blocks[0], nil
}
