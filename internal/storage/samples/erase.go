package samples

import (
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// The undo list cannot bring erased series back. So the DB keeps the layout from before each Erase for as long as it
// keeps that list, just as an open view would, and a view that is pinned before the Erase moves to that layout.

// mostFormerLayouts bounds the files and the spans that a run of deletions keeps.
const mostFormerLayouts = 16

// A formerLayout serves the pins from its own erasedAt up to, but not including, until.
type formerLayout struct {
	*sharedLayout
	next  ID
	until uint64
	ended time.Time
}

// formerLayouts are changed only by the writer.
type formerLayouts struct {
	mu   sync.Mutex
	list []formerLayout // oldest first
}

// Erase is Forget for series that the current log entry deletes. The Contents stay, so reads in progress go on,
// and views that are pinned before the entry still have the series. Their labels and samples leave every file: see Purging.
func (db *DB) Erase(ids *index.Set) {
	entry := db.writer.undo.entry.index
	l, next := db.acquire()
	db.former.add(formerLayout{l, next, entry, monotonic.Now()})
	db.forget(ids, func(l *layout) { l.erasedAt = entry })
}

func (f *formerLayouts) add(l formerLayout) {
	f.drop(len(f.list) + 1 - mostFormerLayouts)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.list = append(f.list, l)
}

// drop lets go of the oldest n.
func (f *formerLayouts) drop(n int) {
	if n <= 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range f.list[:n] {
		l.release()
	}
	f.list = slices.Delete(f.list, 0, n)
}

func (f *formerLayouts) dropAll() { f.drop(len(f.list)) }

func (f *formerLayouts) dropBefore(t time.Time) {
	for len(f.list) > 0 && f.list[0].ended.Before(t) {
		f.drop(1)
	}
}

// goBack moves a view that has yet to be read to the layout that a pin needs, and reports whether the DB still has that.
func (v *View) goBack(pin uint64) bool {
	f := &v.db.former
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.list, func(l formerLayout) bool { return l.contents == v.contents && l.erasedAt <= pin && pin < l.until })
	if i < 0 {
		return false
	}
	f.list[i].refs.Add(1)
	defer v.sharedLayout.release()
	v.db.yielding.mu.Lock() // under which the writer looks at the view's heads
	defer v.db.yielding.mu.Unlock()
	v.sharedLayout, v.next = f.list[i].sharedLayout, f.list[i].next
	return true
}

// Span returns the times of the first and the last sample that a series has ever had, if it exists.
// The first is after the last if it has had none.
func (v *View) Span(id ID) (first, last int64, exists bool) { return v.spans.get(id) }

// Purging reports whether the DB's files may have labels or samples of a series that was erased or split off. That is no part of a
// checkpoint, so the caller notes it at each Cut, and calls ResumePurge when it has loaded such a checkpoint.
func (db *DB) Purging() bool { return db.layout.Load().purging }

// PurgeErr returns why the DB is still Purging, if its last tries have failed.
func (db *DB) PurgeErr() error {
	if err := db.compactErr.Load(); err != nil && db.Purging() {
		return *err
	}
	return nil
}

// ResumePurge has all forgotten series taken out of the files.
func (db *DB) ResumePurge() {
	db.publish(func(l *layout) { l.purging = true })
	db.wakeCompaction()
}

// purgeIsDue reports whether a checkpoint has forgotten the erased series, and the files may yet have them.
func (l *layout) purgeIsDue() bool { return l.purging && l.spanFile.forgetting == l.spans.forgetting }

// pickErasedLabels returns a segment that a purge must write again, or none.
func (v *View) pickErasedLabels(live *spans) (_ []*index.SegmentFile, err error) {
	if !v.purgeIsDue() {
		return nil, nil
	}
	defer v.Catch(debug.SetPanicOnFault(true), &err)
	for i, s := range readSegments(v.segments, &v.lease) {
		for id := range s.IDs() {
			if !live.alive(id) {
				return v.segments[i : i+1], nil
			}
		}
	}
	return nil, nil
}

// endPurge takes a view whose blocks have only series of live. It ends Purging if the same holds for its segments.
func (db *DB) endPurge(v *View, live *spans) error {
	left, err := v.pickErasedLabels(live)
	if v.purgeIsDue() && len(left) == 0 && err == nil {
		db.publish(func(l *layout) { l.purging = l.purging && l.spans != v.spans })
	}
	return err
}
