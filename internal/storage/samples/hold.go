package samples

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"runtime/debug"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A Hold keeps the blocks that one checkpoint has of one period, while objects are made of them or compared with them.
// It goes by the series and the bounds of deletion of that checkpoint. It is for one goroutine.
type Hold struct {
	Checkpoint
	db      *DB
	from    int64
	held    layout
	live    *spans
	floor   int64
	next    ID
	turns   *Turns
	horizon int64 // of thinning
	pacer   pacer

	files  draft             // that it has written or opened
	filled map[*block]*block // the stubs' objects
}

// A Block is one that a Hold has written or opened. It is valid until that is closed.
type Block struct{ *block }

// MaxT returns the time of the block's last sample.
func (b Block) MaxT() int64 { return b.maxT }

// Hold holds the period that begins at some time. The caller closes it.
func (db *DB) Hold(period int64) *Hold {
	db.committing.Lock()
	defer db.committing.Unlock()
	v, m := db.View(), db.durable.Load() // The view is not kept: see compact.
	defer v.Close()
	h := &Hold{Checkpoint: m.Checkpoint, db: db, from: period, live: v.spanFile.living(), floor: m.floor, next: v.next, turns: v.turns, horizon: v.horizon(), filled: map[*block]*block{}}
	h.held = layout{contents: v.contents, spans: v.spans, retired: v.savedRetired, segments: v.segments, blocks: v.blocks[v.placeOf(period):v.placeOf(period+cellPeriod)]}
	h.held.each(resource.Retain)
	h.pacer.on.Store(true) // Nothing waits for it.
	return h
}

// Close removes the files that the hold has written or opened.
func (h *Hold) Close() {
	h.files.close()
	h.held.each(resource.Release)
}

// Contents returns those of the checkpoint.
func (h *Hold) Contents() *Contents { return h.held.contents }

func (h *Hold) blocksOf(day int64) []*block {
	return h.held.blocks[h.held.placeOf(day):h.held.placeOf(day+dayMillis)]
}

// CanThin reports whether Rewrite may thin all the standbys' copies before some time.
func (h *Hold) CanThin(through int64) bool {
	return h.horizon >= through-1 || !h.turns.hasStandby(timeRange{max(h.from, h.horizon), through - 1})
}

// thinningOf says what a rewrite of all of a day may thin.
func (h *Hold) thinningOf(day int64) thinning {
	times := timeRange{day, min(day+dayMillis-1, h.horizon)}
	if times.isEmpty() || !h.turns.hasStandby(times) {
		return thinning{}
	}
	return thinning{times: map[int64]timeRange{day: times}, turns: h.turns, spans: h.held.spans}
}

// Has returns the objects that a day has stubs of, and reports whether it has other blocks.
func (h *Hold) Has(day int64) (objects []Object, local bool) {
	for _, b := range h.blocksOf(day) {
		if b.IsStub() {
			objects = append(objects, b.Object())
		}
	}
	return objects, len(objects) < len(h.blocksOf(day))
}

// Count returns how many series a day's blocks have, and how many of those are still needed. It reads no object.
func (h *Hold) Count(day int64) (all, needed int, err error) {
	err = h.read(func(lease *mapped.Lease) error {
		ids := seriesIn(leaseAll(h.blocksOf(day), lease), nil, math.MinInt64, math.MaxInt64, h.next)
		all = ids.Len()
		isNeeded := h.needs(day, lease)
		for id, more := ids.Next(0); more; id, more = ids.Next(id + 1) {
			if isNeeded(id) {
				needed++
			}
		}
		return nil
	})
	return all, needed, err
}

// needs returns a test of whether the checkpoint still has a series on some day.
func (h *Hold) needs(day int64, lease *mapped.Lease) func(ID) bool {
	isRetired := retiredIn(day, h.held.retired, readSegments(h.held.segments, lease))
	return func(id ID) bool { return h.live.alive(id) && !isRetired(id) }
}

func leaseAll(blocks []*block, lease *mapped.Lease) (leased []*leasedBlock) {
	for _, b := range blocks {
		leased = append(leased, b.read(lease))
	}
	return leased
}

// read runs work that reads files, and reports any damage to the DB's own.
func (h *Hold) read(work func(*mapped.Lease) error) (err error) {
	var lease mapped.Lease
	defer func() {
		err = cmp.Or(lease.Close(), err)
		h.db.report(h.held.contents, err)
		err = cmp.Or(h.held.contents.Err(), err)
	}()
	defer mapped.Catch(debug.SetPanicOnFault(true), &err)
	return work(&lease)
}

// Open opens and verifies a block that has been downloaded, under its own name, to a folder other than the DB's.
// If the hold has its stub, it reads the block in place of that from now on.
func (h *Hold) Open(path string, o Object) (Block, error) {
	b, err := openBlock(path)
	if err != nil {
		return Block{}, err
	}
	h.files.adopt(b.File)
	for _, stub := range h.held.blocks {
		if stub.IsStub() && stub.Object() == o {
			h.filled[stub] = b
		}
	}
	return Block{b}, b.Verify()
}

// whole returns a day's blocks, with no stub among them.
func (h *Hold) whole(day int64) (blocks []*block, err error) {
	for _, b := range h.blocksOf(day) {
		if blocks = append(blocks, cmp.Or(h.filled[b], b)); blocks[len(blocks)-1].IsStub() {
			return nil, fmt.Errorf("%s has not been downloaded", b.Object().Key)
		}
	}
	return blocks, nil
}

// Rewrite returns one new block with all that is needed of a day, unless that is nothing. The objects of its stubs must be open.
func (h *Hold) Rewrite(ctx context.Context, day int64) (b Block, written bool, err error) {
	err = h.read(func(*mapped.Lease) error {
		inputs, err := h.whole(day)
		if err != nil {
			return err
		}
		job := rewrite{blocks: inputs, mint: h.floor, live: h.live, retired: h.held.retired, segments: h.held.segments, next: h.next, pacer: &h.pacer, thinning: h.thinningOf(day)}
		outputs, err := h.db.write(ctx, job, &h.files)
		if written = len(outputs) > 0; written {
			b.block = outputs[0]
		}
		return err
	})
	return b, written, err
}

// Cells is a cell file that a Hold has written.
type Cells struct {
	*mapped.File
	FirstDay int64
}

// Tabulate writes the cell files that some blocks should have. They are in order, and one for each day.
func (h *Hold) Tabulate(ctx context.Context, blocks []Block) (all []Cells, err error) {
	var l layout
	for _, b := range blocks {
		l.blocks = append(l.blocks, b.block)
	}
	err = h.read(func(*mapped.Lease) error {
		for some := l.pickCells(0, math.MinInt64); some != nil; some = l.pickCells(0, math.MinInt64) {
			f, err := writeCells(ctx, h.db.dir, layout{blocks: some, segments: h.held.segments, spans: h.held.spans}, h.next, h.turns, &h.pacer, &h.files)
			if err != nil {
				return err
			}
			l.addCells(f)
			all = append(all, Cells{f.File, some[0].day})
		}
		return nil
	})
	return all, err
}

// WriteStubOf is mapped.File.WriteStub for a block or a cell file that has been downloaded.
func WriteStubOf(path, dir string, o Object) (string, error) {
	f, err := openByName(path)
	if err != nil {
		return "", err
	}
	defer f.Release()
	return f.WriteStub(dir, o)
}

// living yields the series of one day's blocks that the checkpoint needs, in the order of a block's entries.
func (h *Hold) living(day int64, blocks []*block, lease *mapped.Lease) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		isNeeded := h.needs(day, lease)
		present := seriesIn(leaseAll(blocks, lease), nil, math.MinInt64, math.MaxInt64, h.next)
		for id := range h.pacer.over(inBlockOrder(readSegments(h.held.segments, lease), present, h.turns, timeRange{day, day + dayMillis - 1})) {
			if isNeeded(id) && !yield(id) {
				return
			}
		}
	}
}

// EachSeries visits those of a block that the checkpoint has, with their labels as they are stored.
func (h *Hold) EachSeries(ctx context.Context, b Block, visit func(ID, labels.Labels) error) error {
	return h.read(func(lease *mapped.Lease) error {
		names := indexOf(readSegments(h.held.segments, lease))
		for id := range h.living(b.day, []*block{b.block}, lease) {
			if err := cmp.Or(visit(id, names.Labels(id)), ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	})
}

// ErrDiffers says that a block has other samples than a replica.
var ErrDiffers = errors.New("its samples differ from this replica's")

// Compare fails unless some blocks, which are one or none, have just the samples that the hold has of a day. The objects of its stubs must be open.
func (h *Hold) Compare(ctx context.Context, day int64, with ...Block) error {
	own, err := h.whole(day)
	if err != nil {
		return err
	}
	if times, thins := h.thinningOf(day).times[day]; thins && len(own) > 0 && (len(own) > 1 || times.clip(own[0].thinned) != times) { // as the other has been
		thinned, written, err := h.Rewrite(ctx, day)
		if err != nil {
			return err
		}
		if own = nil; written {
			own = append(own, thinned.block)
		}
	}
	var other []*block
	for _, b := range with {
		if other = append(other, b.block); b.day != day {
			return ErrDiffers
		}
	}
	return h.read(func(lease *mapped.Lease) (err error) {
		views := [...]*View{h.viewOf(own), h.viewOf(other)}
		defer func() { err = cmp.Or(views[0].lease.Close(), views[1].lease.Close(), err) }()
		var its [2]chunkenc.Iterator
		for id := range h.living(day, slices.Concat(own, other), lease) {
			for i, v := range views {
				its[i] = (&series{view: v, id: id, mint: day, maxt: day + dayMillis - 1}).Iterator(its[i])
			}
			same := sameSamples(its[0], its[1])
			if err := cmp.Or(its[0].Err(), its[1].Err(), ctx.Err()); err != nil {
				return err
			}
			if !same {
				return fmt.Errorf("series %d: %w", id, ErrDiffers)
			}
		}
		return nil
	})
}

// viewOf returns a view that has only some blocks. The caller closes its lease.
func (h *Hold) viewOf(blocks []*block) *View {
	files := &viewFiles{sharedLayout: &sharedLayout{layout: layout{blocks: blocks, spans: h.held.spans}}, next: h.next}
	return &View{viewState: &viewState{viewFiles: files, floor: h.floor}}
}

func sameSamples(a, b chunkenc.Iterator) bool {
	var ha, hb *histogram.FloatHistogram
	for {
		switch kind := a.Next(); {
		case kind != b.Next() || a.AtT() != b.AtT():
			return false
		case kind == chunkenc.ValNone:
			return true
		case kind == chunkenc.ValFloat:
			_, va := a.At()
			if _, vb := b.At(); math.Float64bits(va) != math.Float64bits(vb) {
				return false
			}
		default:
			_, ha = a.AtFloatHistogram(ha)
			if _, hb = b.AtFloatHistogram(hb); !ha.Equals(hb) || ha.CounterResetHint != hb.CounterResetHint {
				return false
			}
		}
	}
}
