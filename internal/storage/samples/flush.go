package samples

import (
	"cmp"
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"sort"
	"time"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// A Checkpoint is the place in the caller's log that a DB's files reflect.
type Checkpoint struct {
	Applied uint64
	Meta    []byte // the caller's own state at that place
}

// A cut is the state of a DB at a checkpoint, on its way to disk.
type cut struct {
	Checkpoint
	floor   int64 // earlier samples are deleted
	retired *retention.Floors
	spans   *spans
	head    *head // the last one before the checkpoint
	horizon int64 // of the Turns
}

// Checkpoint returns the last one that was flushed. Its Meta is read only.
func (db *DB) Checkpoint() Checkpoint { return db.durable.Load().Checkpoint }

// Due reports that it is time for Cut, unless one still awaits its Flush.
func (db *DB) Due() bool {
	w := &db.writer
	switch limit := db.options.HeadBytes(); {
	case db.pending.Load() != nil:
		if w.head.due(int(w.spans.count.Load())) {
			db.Hurry()
		}
		return false
	case w.overdrawn || w.head.full(limit):
		if !w.cramped && w.head.bytes.Load() >= limit && int64(w.head.spillBytes) < limit/2 {
			w.cramped = true
			db.options.Logger.Warn("more series are being written than memory holds, so blocks are cut early: raise --memory-limit", "headBytes", limit)
		}
		return true
	case w.forgot, w.undo.turns.Load().horizon() >= w.cutHorizon+horizonPerCut:
		return true
	case w.head.samples == 0 && w.expired:
		return true // an idle shard has no other cut coming that would free the space
	}
	return w.head.due(int(w.spans.count.Load())) && !db.awaitsStock()
}

// Cut marks the present state as checkpoint c, and starts a new head. It writes
// nothing: that is left to Flush.
func (db *DB) Cut(c Checkpoint) {
	w := &db.writer
	c.Meta = slices.Clone(c.Meta)
	w.cutHorizon = w.undo.turns.Load().horizon()
	pending := &cut{c, w.deleted, db.Retired(), w.spans.freeze(), w.head, w.cutHorizon}
	calm := w.head.calm()
	db.mergePacer.on.Store(calm)
	db.inBurst.Store(!calm && (w.head.recent.Len() >= burstSeries/4 || w.head.flooded(db.options.HeadBytes()) || w.head.isImport()))
	db.flushPacer.on.Store(calm && w.head.slotsFilled()) // Any other cut was asked for, or memory is short.
	v := db.View()
	defer v.Close()
	db.startHead(w.head.successor(v.next, readSegments(v.segments, &v.lease), v.turns))
	pending.head.passStock(w.head)
	w.expired, w.forgot = false, false
	db.publish(func(l *layout) { l.heads = append(l.heads, w.head) })
	db.pending.Store(pending)
}

// Flush makes the latest Cut durable. If it fails, the samples stay in memory
// and readable, the folder is as it was, and it can be called again.
func (db *DB) Flush() error {
	db.flushing.Lock()
	defer db.flushing.Unlock()
	if db.closed {
		return ErrClosed
	}
	c := db.pending.Load()
	if c == nil {
		return nil
	}
	start, v := time.Now(), db.View()
	defer v.Close()
	err := db.flush(v, c)
	db.options.Metrics.observe("flush", start, err)
	if err != nil {
		v.Report(err)
		return fmt.Errorf("flush samples to %s: %w", db.dir, err)
	}
	db.pending.CompareAndSwap(c, nil)
	db.wakeCompaction()
	return nil
}

func (db *DB) wakeCompaction() {
	select {
	case db.wake <- struct{}{}:
	default:
	}
}

func (db *DB) flush(v *View, c *cut) (err error) {
	defer v.Catch(debug.SetPanicOnFault(true), &err)
	files := new(draft)
	defer files.close()
	heads := v.heads[:slices.Index(v.heads, c.head)+1]

	segments, err := db.writeSegment(nil, v.recent[:len(heads)], c.spans, &db.flushPacer, files)
	if err != nil {
		return err
	}
	short := db.claimShort(v.blocks, c.head)
	defer db.unclaim(short)
	job := rewrite{blocks: short, heads: heads, mint: c.floor, live: c.spans, segments: slices.Concat(v.segments, segments), next: v.next, pacer: &db.flushPacer}
	blocks, err := db.write(context.Background(), job, files)
	if err != nil {
		return err
	}
	written, err := db.saveSpans(c.spans, v.spanFile, files)
	if err != nil {
		return err
	}

	db.committing.Lock()
	defer db.committing.Unlock()
	if err := cmp.Or(v.contents.Err(), db.checkNames()); err != nil { // the last checkpoint is from before any damage was used
		return err
	}
	flushes := db.flushes.Load() + int64(countsAs(int64(c.head.samples), c.head.used))
	for _, b := range blocks {
		b.flush = int(flushes)
	}
	now := db.layout.Load() // not v's: a compaction may have ended since
	segments, blocks = slices.Concat(now.segments, segments), slices.Concat(now.blocks, blocks)
	blocks = slices.DeleteFunc(blocks, func(b *block) bool { return b.maxT < c.floor || slices.Contains(short, b) })
	slices.SortStableFunc(blocks, func(a, b *block) int { return cmp.Compare(a.day, b.day) })
	m := newManifest(c.Checkpoint, c.floor, &layout{spanFile: written, segments: segments, blocks: blocks, cells: now.cells})
	return db.commit(m, files, func() {
		db.flushes.Store(flushes)
		v.spans.settle(c.spans, written)
		db.publish(func(l *layout) {
			l.spanFile, l.segments, l.blocks, l.heads = written, segments, blocks, slices.Delete(l.heads, 0, len(heads))
			l.savedRetired = c.retired
			l.savedHorizon = c.horizon
		})
	})
}

// countsAs returns how many flushes of the shortest heads one flush stands for. So what is timed by flushes does not depend on the heads' capacity.
func countsAs(samples int64, series int) int {
	const most = (mostCapacity + leastCapacity/2) / leastCapacity
	return int(min(max((samples/int64(max(series, 1))+leastCapacity/2)/leastCapacity, 1), most))
}

// claimShort returns the block, if any, that the flush of a head should extend: the last of its day, if that is so short that
// compaction would merge the two at once. The head's own block is then never written, or read back.
func (db *DB) claimShort(blocks []*block, h *head) []*block {
	day, samples := floorTo(h.maxT.Load(), dayMillis), int64(h.samples)
	end := sort.Search(len(blocks), func(i int) bool { return blocks[i].day > day })
	if end == 0 || h.samples < db.extendSamples || 2*h.recent.Len() > h.used { // In a burst, the block has few of the head's series.
		return nil
	}
	last := blocks[end-1 : end]
	if b := last[0]; b.day != day || b.IsStub() || !b.shortWith(samples) || !b.worthMerging(samples) || !db.claim(last) {
		return nil
	}
	return last
}

// segmentSeriesBytes is more than an ordinary series takes in a segment.
const segmentSeriesBytes = 192

// writeSegment returns one segment of the series of some parts that are alive, or none if none is.
func (db *DB) writeSegment(segments []*index.SegmentFile, recent []*index.Recent, live *spans, pace *pacer, files *draft) ([]*index.SegmentFile, error) {
	var bytes int64 // of the new segment, as a rule
	for _, s := range segments {
		bytes += s.Size()
	}
	for _, r := range recent {
		bytes += int64(r.Len()) * segmentSeriesBytes
	}
	room := db.reserveScratch(bytes + bytes/8)
	defer db.options.Memory.Release(room)
	path := files.newPath(db.dir, indexSuffix)
	step := pace.begin()
	keep := func(id ID) bool {
		step()
		return live.alive(id)
	}
	if written, err := index.Merge(path, segments, recent, int(room), keep); err != nil || !written {
		return nil, err
	}
	s, err := files.openSegment(path)
	return []*index.SegmentFile{s}, err
}
