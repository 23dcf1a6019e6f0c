package shard

import (
	"runtime/debug"
	"slices"
	"sync"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// These bound a shard's recentDeletions, and the labels that one entry reads.
const mostMarks, mostRecentDeletions = 1 << 15, 256

// recentDeletions lets a query node refuse only those of its old writes that have a deleted series. It is no part of the state.
type recentDeletions struct {
	mu        sync.Mutex
	list      []recentDeletion
	marks     int
	forgotten int64 // the stamp of the last deletion that is not in the list
}

type recentDeletion struct {
	stamp int64
	marks []deletion.Mark
}

func (r *recentDeletions) forget(through int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.list, r.marks, r.forgotten = nil, 0, through
}

func (r *recentDeletions) add(stamp int64, db *samples.DB, ids *index.Set) {
	if ids.Len() > mostMarks {
		r.forget(stamp)
		return
	}
	view := db.View()
	defer view.Close()
	marks, key := make([]deletion.Mark, 0, ids.Len()), []byte(nil)
	for id, more := ids.Next(0); more; id, more = ids.Next(id + 1) {
		key = view.AppendKey(key[:0], id)
		marks = append(marks, deletion.MarkOf(samples.DigestOf(key)))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.list, r.marks = append(r.list, recentDeletion{stamp, marks}), r.marks+len(marks)
	for r.marks > mostMarks || len(r.list) > mostRecentDeletions {
		r.marks, r.forgotten = r.marks-len(r.list[0].marks), r.list[0].stamp
		r.list = slices.Delete(r.list, 0, 1)
	}
}

// RecentChanges is deletion.Recent.
func (r *Replica) RecentChanges(from, through int64) (c deletion.Changes, _ error) {
	recent := &r.machine.recentDeletions
	recent.mu.Lock()
	defer recent.mu.Unlock()
	if recent.forgotten != 0 && from <= recent.forgotten || r.DeletedAt() < through {
		return c, failure.New(failure.Unavailable, "this replica of shard %d does not know which series those were", r.ID)
	}
	for _, d := range recent.list {
		if d.stamp >= from {
			c.Deleted = append(c.Deleted, d.marks...)
		}
	}
	c.Refusals = r.machine.recentRefusals.get()
	return c, nil
}

func serialOf(id samples.ID) write.Serial { return write.Serial(id + 1) }

// Serials is deletion.Serials.
func (r *Replica) Serials(c deletion.Census) (created []write.Serial, err error) {
	m := r.machine
	if r.DeletedAt() < c.DeletedAt {
		return nil, failure.New(failure.Unavailable, "this replica of shard %d has yet to apply a deletion", r.ID)
	}
	next := m.shownIDs.Load().next
	view := m.db.View()
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	for i := range c.Series {
		id, known := view.Lookup(&c.Series[i])
		if !known {
			id = next
		}
		created = append(created, serialOf(id))
	}
	if view.Generation().Next < next || !m.shown.Load().owned.Takes(c.Hashes) {
		return nil, failure.New(failure.Unavailable, "this replica of shard %d has split, or been replaced", r.ID)
	}
	return created, view.Verify()
}
