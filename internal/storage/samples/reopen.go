package samples

import (
	"context"
	"errors"
	"math"
	"runtime/debug"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/retention"
)

// Deleted returns the time before which samples have been deleted, and none can be stored.
func (db *DB) Deleted() int64 { return db.writer.deleted }

// Reopen moves that time back, and drops the floors of Retire. Deleted samples stay deleted: a replica may still have some in its files,
// so those are written again first. That takes as long as to compact a day.
//
// Everything must have been flushed since the last Expire, Retire or Append. The caller repeats Expire afterwards.
// After an error nothing that a reader or the writer can tell has changed.
func (db *DB) Reopen(from int64) error { return db.reopen(from, nil) }

// ReopenCold is Reopen for a DB that may have stubs. Those cannot be written again, so the floors of Retire stay.
func (db *DB) ReopenCold(from int64) error { return db.reopen(from, db.Retired()) }

func (db *DB) reopen(from int64, kept *retention.Floors) error {
	w := &db.writer
	if db.pending.Load() != nil || w.head.samples > 0 || db.durable.Load().floor != w.deleted || db.layout.Load().savedRetired != db.Retired() {
		return errors.New("the sample store cannot be reopened before it is flushed")
	}
	for done, clean := false, map[*block]bool{}; !done; {
		var err error
		if done, err = db.dropDeleted(); done && err == nil && kept == nil {
			done, err = db.dropRetired(clean)
		}
		if err != nil {
			return err
		}
	}
	if err := db.trimSpans(); err != nil {
		return err
	}
	w.deleted = from
	db.publish(func(l *layout) { l.deleted, l.retired, l.savedRetired = from, kept, kept })
	return nil
}

// dropDeleted writes one block again without its deleted samples, or reports that none has any.
func (db *DB) dropDeleted() (done bool, err error) {
	v := db.View()
	defer v.Close()
	i := slices.IndexFunc(v.blocks, func(b *block) bool { return b.minT < v.deleted })
	if i < 0 {
		return true, nil
	}
	err = db.mergeBlocks(context.Background(), rewrite{blocks: v.blocks[i : i+1], mint: v.deleted, segments: v.segments, next: v.next})
	v.Report(err)
	return false, err
}

// trimSpans has each span begin with a sample that still exists. A copy's may begin sooner, since replicas do not agree on its first sample while it is being thinned.
func (db *DB) trimSpans() (err error) {
	v := db.View()
	defer v.Close()
	defer v.Catch(debug.SetPanicOnFault(true), &err)
	sourceOf, floorOf := v.sources(), retention.Classifier(v.retired, v.index().Label)
	for base, p := range v.spans.table.pages() {
		for id := range members(base, p.alive.Load()) {
			switch first, _ := p.span(id); {
			case first >= max(v.deleted, v.retired.Latest()):
			case v.turns != nil && sourceOf(id).Sender != "":
				p.writable(id).first.Store(max(first, v.deleted, floorOf(id)))
			default:
				p.writable(id).first.Store(v.firstInBlocks(id, floorOf(id)))
			}
		}
	}
	return v.Verify()
}

func (v *View) firstInBlocks(id ID, from int64) int64 {
	first := int64(math.MaxInt64)
	for b := range v.blocksIn(from, math.MaxInt64) {
		if b.day > first {
			break
		}
		for at := b.find(id, new(finger)); at >= 0; at = b.nextEntry(at) {
			mint, _ := b.entries.At(at).times(b.day)
			first = min(first, mint)
		}
	}
	return first
}
