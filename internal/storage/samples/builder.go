package samples

import (
	"context"
	"fmt"
	"math"
	"os"
	"runtime/debug"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	promvalue "github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A Builder writes a DB's folder directly, with the files that flushes and
// compaction would have left. Those never change, so replicas may share them by
// hard links.
type Builder struct {
	// Turns, if they are set before Finish, give the copies of HA senders their merged tables.
	Turns *Turns

	dir   string
	spans spans
	next  ID

	indexes     []index.Builder // one for each segment
	segmentEnds []ID            // the first id after each segment but the last
	blocks      []*blockWriter  // each takes the samples up to its entry in blockEnds
	blockEnds   []int64

	key []byte
}

// NewBuilder builds in dir, which must be empty or missing. Without flushes, it
// makes one block for each day and one index segment.
func NewBuilder(dir string, flushes ...Flush) (*Builder, error) {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty: remove it, or choose another folder", dir)
	}
	b := &Builder{dir: dir, segmentEnds: segmentEnds(flushes), blockEnds: append(blockEnds(flushes), math.MaxInt64)}
	b.indexes = make([]index.Builder, len(b.segmentEnds)+1)
	for range b.blockEnds {
		b.blocks = append(b.blocks, newBlockWriter(dir, nil))
	}
	return b, fsync.MkdirAll(dir, 0o755)
}

// Add takes the whole of a series that has not been added before, and keeps
// none of its arguments. Series get their ids in the order that they are added.
func (b *Builder) Add(ls labels.Labels, ts []int64, vs []float64) error {
	return b.add(ls, ts, func(w *blockWriter, id ID, from, to int) { w.addFloats(id, ts[from:to], vs[from:to]) })
}

// AddHistograms is Add for a series of valid native histograms.
func (b *Builder) AddHistograms(ls labels.Labels, ts []int64, hs []*histogram.Histogram) error {
	var float histogram.FloatHistogram
	return b.add(ls, ts, func(w *blockWriter, id ID, from, to int) {
		var stale leaf[float64]
		for i := from; i < to; i++ {
			if promvalue.IsStaleNaN(hs[i].Sum) {
				stale.ts, stale.vs = append(stale.ts, ts[i]), append(stale.vs, hs[i].Sum)
			}
		}
		w.addFloats(id, stale.ts, stale.vs)
		for i := from; i < to; i++ {
			if !promvalue.IsStaleNaN(hs[i].Sum) {
				w.addHistogram(id, ts[i], hs[i].ToFloat(&float))
			}
		}
		w.endHistograms(id)
	})
}

// add creates a series, and calls write with each stretch of ts that belongs in one blockWriter.
func (b *Builder) add(ls labels.Labels, ts []int64, write func(w *blockWriter, id ID, from, to int)) error {
	if b.key = AppendKey(b.key[:0], ls); !index.ValidKey(b.key) {
		return fmt.Errorf("series %s: %w", ls, ErrBadKey)
	}
	for i := 1; i < len(ts); i++ {
		if ts[i] <= ts[i-1] {
			return fmt.Errorf("series %s: the sample at %d follows the one at %d", ls, ts[i], ts[i-1])
		}
	}
	id := b.next
	b.next++
	segment, _ := slices.BinarySearch(b.segmentEnds, id+1)
	b.indexes[segment].Add(id, b.key)
	b.spans.create(id)
	if len(ts) > 0 {
		b.spans.include(id, ts[0])
		b.spans.include(id, ts[len(ts)-1])
	}
	for from := 0; from < len(ts); {
		i, _ := slices.BinarySearch(b.blockEnds, ts[from])
		to, found := slices.BinarySearch(ts, b.blockEnds[i])
		if found {
			to++
		}
		write(b.blocks[i], id, from, to)
		for _, d := range b.blocks[i].days {
			if err := d.Err(); err != nil {
				b.abort()
				return err
			}
		}
		from = to
	}
	return nil
}

func (b *Builder) abort() {
	for _, w := range b.blocks {
		w.abort()
	}
}

// Finish completes the folder as checkpoint c.
func (b *Builder) Finish(c Checkpoint) error {
	files, built := new(draft), new(layout)
	defer files.close()
	defer b.abort()
	for i := range b.indexes {
		if b.indexes[i].Len() == 0 {
			continue
		}
		path := files.newPath(b.dir, indexSuffix)
		if err := b.indexes[i].Write(path); err != nil {
			return err
		}
		segment, err := files.openSegment(path)
		if err != nil {
			return err
		}
		built.segments = append(built.segments, segment)
	}
	for _, w := range b.blocks {
		blocks, err := b.finishByMetric(w, built.segments, files)
		if err != nil {
			return err
		}
		built.blocks = append(built.blocks, blocks...)
	}
	if err := b.tabulate(built, files); err != nil {
		return err
	}
	var err error
	if built.spanFile, err = b.spans.save(files.newPath(b.dir, spansSuffix), func(*spanPage) uint32 { return 0 }); err != nil {
		return err
	}
	files.paths = nil
	_, err = newManifest(c, math.MinInt64, built).write(b.dir)
	return err
}

// tabulate adds the cell files of a DB in which only the last day is still being written.
func (b *Builder) tabulate(built *layout, files *draft) error {
	for _, each := range built.blocks {
		if each.day == built.blocks[len(built.blocks)-1].day {
			each.flush = 1
		}
	}
	for blocks := built.pickCells(0, math.MinInt64); blocks != nil; blocks = built.pickCells(0, math.MinInt64) {
		f, err := writeCells(context.Background(), b.dir, layout{blocks: blocks, segments: built.segments, spans: &b.spans}, b.next, b.Turns, nil, files)
		if err != nil {
			return err
		}
		built.addCells(f)
	}
	return nil
}

// finishByMetric completes the blocks of w, whose series are in the order of their ids, and
// replaces them by copies in the order that a flush gives.
func (b *Builder) finishByMetric(w *blockWriter, segments []*index.SegmentFile, files *draft) (_ []*block, err error) {
	defer mapped.Catch(debug.SetPanicOnFault(true), &err)
	discarded := new(draft)
	defer discarded.close()
	byID, err := w.finish(discarded)
	if err != nil {
		return nil, err
	}
	for _, from := range byID {
		var lease mapped.Lease
		c, to := cursor{leasedBlock: *from.read(&lease)}, w.day(from.blockHeader)
		var data mapped.Window
		present := seriesIn([]*leasedBlock{&c.leasedBlock}, nil, math.MinInt64, math.MaxInt64, b.next)
		for id := range inBlockOrder(readSegments(segments, &lease), present, b.Turns, timeRange{from.minT, from.maxT}) {
			for at := c.first(id); at >= 0; at = c.nextEntry(at) {
				to.add(nil, id, c.entries.At(at), data.Copy(c.use, c.unchecked(at, at), uint64(at)))
			}
		}
		if err := lease.Close(); err != nil {
			return nil, err
		}
	}
	return w.finish(files)
}
