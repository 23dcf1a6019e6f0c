package samples

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/fanoutdb/fanout/internal/storage/native"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A cold day's block and its cell file are objects in a bucket, and the DB has stubs in their place (mapped/stub.go).
// Those have the directories, so only a read of samples needs the bucket. To swap blocks for stubs that have the same samples
// changes no answer, and so is one more kind of compaction. Other compactions leave stubs alone, and the writer never reads them.

// DayMillis is the length of a block's day, and PeriodMillis that of the days which share a cell file.
const DayMillis, PeriodMillis = dayMillis, cellPeriod

// FloorTo rounds a time down to a multiple of one of those.
func FloorTo(t, unit int64) int64 { return floorTo(t, unit) }

// An Object is a file in a bucket.
type Object = mapped.Object

// ErrChanged refuses a swap of blocks that the DB no longer has, or is merging.
var ErrChanged = errors.New("the days have changed meanwhile")

func localBlocks(blocks []*block) []*block {
	return slices.DeleteFunc(slices.Clone(blocks), func(b *block) bool { return b.IsStub() })
}

// LeaveUnread has the writer answer Unread wherever it would have to compare a sample before some time. Stubs must be only of such times,
// unless a Checker has found since they were made that they lack the samples. It is no part of a checkpoint.
func (db *DB) LeaveUnread(before int64) { db.writer.unread = before }

// A Checker is DB.Check for a view, and reads cold days too. Its outcomes are void unless the view's Verify then succeeds.
type Checker struct {
	View     *View
	reader   Reader
	comparer native.Comparer
}

// Check takes a float, or a histogram if that is not nil. It returns Stored if the series has nothing at that time.
func (c *Checker) Check(id ID, t int64, f float64, h *histogram.FloatHistogram) (Outcome, error) {
	v := value{float: f}
	if h != nil {
		v = histogramValue(h)
	}
	return c.reader.compare(c.View, &c.comparer, id, t, v)
}

// Stubs returns the objects that the durable checkpoint has stubs of.
func (db *DB) Stubs() []Object { return db.layout.Load().stubs() }

func (l *layout) stubs() (objects []Object) {
	for _, f := range l.files() {
		if f.IsStub() {
			objects = append(objects, f.Object())
		}
	}
	return objects
}

// StubsIn is Stubs for the snapshot in dir.
func StubsIn(dir string) ([]Object, error) {
	m, err := readManifest(dir)
	if err != nil {
		return nil, err
	}
	m.files = slices.DeleteFunc(m.files, func(name string) bool { return mapped.Unstubbed(name) == name })
	l, err := m.load(dir)
	if err != nil {
		return nil, err
	}
	defer l.each(resource.Release)
	return l.stubs(), nil
}

// HasJust reports whether the days from one time up to another are just the stubs of some objects.
func (db *DB) HasJust(from, to int64, keys []string) bool {
	l := db.layout.Load()
	days := layout{blocks: l.blocks[l.placeOf(from):l.placeOf(to)]}
	for _, f := range l.cells {
		if day := f.blocks[0].day; from <= day && day < to {
			days.cells = append(days.cells, f)
		}
	}
	files := days.files()
	return len(files) == len(keys) && !slices.ContainsFunc(files, func(f *mapped.File) bool { return !f.IsStub() || !slices.Contains(keys, f.Object().Key) })
}

// Periods returns the starts of those that have blocks, in order.
func (db *DB) Periods() (starts []int64) {
	for _, b := range db.layout.Load().blocks {
		starts = append(starts, floorTo(b.day, cellPeriod))
	}
	return slices.Compact(starts)
}

// LocalDays counts the days before some time that have a block which is not a stub.
func (db *DB) LocalDays(before int64) (days int) {
	last := int64(math.MinInt64)
	for _, b := range db.layout.Load().blocks {
		if b.day < before && b.day != last && !b.IsStub() {
			days, last = days+1, b.day
		}
	}
	return days
}

// Swap durably replaces the held blocks before some time by stubs, which must have the same samples. names has those of blocks by day, and then
// those of their cell files. The ones that the DB lacks are synced files in dir, which is on the DB's file system.
func (h *Hold) Swap(through int64, names []string, dir string) error {
	db := h.db
	db.committing.Lock() // until files is closed, since a Restore may bring the same names
	defer db.committing.Unlock()
	next, old := db.layout.Load().layout, db.durable.Load()
	from, to := next.placeOf(h.from), next.placeOf(through)
	inputs := next.blocks[from:to]
	if next.contents != h.held.contents || old.floor != h.floor && old.floor > h.from ||
		!slices.Equal(inputs, h.held.blocks[:h.held.placeOf(through)]) || !db.claim(inputs) {
		return ErrChanged
	}
	defer db.unclaim(inputs)
	files, stubs := new(draft), new(layout)
	defer files.close()
	for _, name := range names {
		if err := stubs.addStub(filepath.Join(db.dir, name), &next, filepath.Join(dir, name), files); err != nil {
			return err
		}
	}
	next.blocks = slices.Concat(next.blocks[:from], stubs.blocks, next.blocks[to:])
	next.cells = slices.DeleteFunc(next.standing(), func(f *cellFile) bool { return slices.Contains(inputs, f.blocks[0]) })
	for _, f := range stubs.cells {
		if slices.Contains(f.blocks, nil) || !next.addCells(f) {
			return errors.New("a cell file is not that of the days' blocks")
		}
	}
	defer db.wakeCompaction() // for the cell file of the period's other days
	return db.commit(newManifest(old.Checkpoint, old.floor, &next), files, func() {
		db.publish(func(l *layout) { l.blocks, l.cells = next.blocks, next.cells })
	})
}

// placeOf returns that of the first block from some day on.
func (l *layout) placeOf(day int64) int {
	return sort.Search(len(l.blocks), func(i int) bool { return l.blocks[i].day >= day })
}

// addStub adds the file at a path. Unless another layout has it open, it is first linked there from a source.
func (l *layout) addStub(path string, other *layout, source string, files *draft) error {
	if i := slices.IndexFunc(other.blocks, func(b *block) bool { return b.Path() == path }); i >= 0 {
		l.blocks = append(l.blocks, other.blocks[i])
		return nil
	}
	if i := slices.IndexFunc(other.cells, func(f *cellFile) bool { return f.Path() == path }); i >= 0 {
		l.cells = append(l.cells, other.cells[i])
		return nil
	}
	if _, err := os.Stat(source); err != nil {
		return ErrChanged
	}
	files.paths = append(files.paths, path)
	if err := linkOver(source, path); err != nil {
		return err
	}
	had := l.files()
	err := l.load(path)
	for _, f := range l.files() {
		if !slices.Contains(had, f) {
			files.open = append(files.open, f)
		}
	}
	return err
}
