package samples

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"
	"time"
	"unsafe"
)

// What a DB keeps in anonymous memory belongs to its heads: slots, spills, the
// labels of new series, and the spans that have changed. The writer reserves it
// from Options.Memory. A head gives it back once it is flushed and no view has it.
// So when samples come faster than the disk takes them, the writer waits, the
// caller's log holds them, and senders are told to try again.

const (
	// reserveAhead keeps most writes from touching the node's share.
	reserveAhead = 64 << 10
	// The writer waits so long for queries to let go of flushed heads. Half way, it stops them.
	memoryPatience = 2 * time.Second
)

var errNoMemory = errors.New("running queries hold the memory that new samples need: raise --memory-limit if this lasts")

// stepWithin returns how many bytes a head takes at a time: usually the most, but never over a small part of
// its limit. Otherwise the unused ends of these steps could fill a store that has hundreds of shards.
func stepWithin(headBytes func() int64, most int64) int64 {
	if headBytes == nil {
		return most
	}
	return min(most, cmp.Or(headBytes(), math.MaxInt64)/16)
}

// makeRoom reserves n more bytes for the current head.
func (db *DB) makeRoom(n int) error {
	h := db.writer.head
	if short := h.allocated + int64(n) - h.granted; short > 0 {
		short += stepWithin(h.limit, reserveAhead)
		if err := db.reserve(short); err != nil {
			return err
		}
		h.granted += short
	}
	h.allocated += int64(n)
	return nil
}

func (db *DB) reserve(n int64) error {
	w, memory := &db.writer, db.options.Memory
	for began := time.Now(); ; {
		flushing := db.pending.Load() != nil
		switch {
		case !(flushing && w.head.full(db.options.HeadBytes())) && memory.Reserve(n):
			return nil
		case flushing:
			if err := db.awaitFlush(); err != nil {
				return err
			}
		case len(db.former.list) > 0:
			db.former.dropAll()
		case db.heads.Load() == 1:
			// Only a cut can free anything, and that must wait for the end of the caller's entry.
			memory.Overdraw(n)
			w.overdrawn = true
			return nil
		default:
			waited := time.Since(began)
			if waited > memoryPatience/2 {
				db.yielding.stopOlderThan(db.layout.Load())
			}
			if waited > memoryPatience {
				return errNoMemory
			}
			time.Sleep(memoryPatience / 200)
		}
	}
}

// awaitFlush is for a writer that cannot go on without the flush.
func (db *DB) awaitFlush() error {
	db.Hurry()
	stalledWriters.Add(1)
	defer stalledWriters.Add(-1)
	return db.Flush() // which waits for one that is under way
}

// yielding has the open views whose readers can be stopped.
type yielding struct {
	mu    sync.Mutex
	views map[*View]struct{}
}

func (y *yielding) add(v *View) {
	y.mu.Lock()
	defer y.mu.Unlock()
	if y.views == nil {
		y.views = map[*View]struct{}{}
	}
	y.views[v] = struct{}{}
}

func (y *yielding) remove(v *View) {
	y.mu.Lock()
	defer y.mu.Unlock()
	delete(y.views, v)
}

// stopOlderThan stops the readers that hold a head which l no longer has.
func (y *yielding) stopOlderThan(l *sharedLayout) {
	y.mu.Lock()
	defer y.mu.Unlock()
	for v := range y.views {
		if !slices.Contains(l.heads, v.heads[0]) {
			v.yield()
		}
	}
}

// StoredSeriesBytes is the memory that a series takes once it gets no more samples, rounded up. See BenchmarkIdleSeries.
const StoredSeriesBytes = 2

// startHead makes h the one that is written to. It is also charged for the pages of all stored series.
// A flush copies those pages, and two heads then hold that charge.
func (db *DB) startHead(h *head) {
	db.heads.Add(1)
	h.limit = db.options.HeadBytes
	for range db.writer.spans.table.pages() {
		h.granted += int64(unsafe.Sizeof(spanPage{}) + unsafe.Sizeof(savedPage{}) + unsafe.Sizeof(new(spanPage)))
	}
	h.allocated = h.granted
	db.options.Memory.Overdraw(h.granted)
	h.freed = func() {
		db.options.Memory.Release(h.granted)
		db.heads.Add(-1)
	}
	db.writer.head, db.writer.overdrawn = h, false
}
