package samples

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
)

// But for erase.go, samples are only ever added. So a DB's state after some entry of the caller's log is its present state less the
// samples that came later, and a list of the latest samples' times is all the versioning that it needs. That is
// the undo list. Slots, chunks and files have no versions, and a flush or a compaction does not affect the list.
// This file writes the list, and pin.go reads it.
const (
	// undoMargin is how long the list keeps an entry that no reader is known to need. It
	// covers the time from a replica's report until the store hears of a read that is pinned there.
	undoMargin = 10 * time.Second

	undoPageRecords = 1024
	// The records may always take one part in sureUndoShare of Options.HeadBytes,
	// and one part in mostUndoShare while Options.Memory has room.
	sureUndoShare, mostUndoShare = 8, 2
	// unlimitedHeadBytes stands in for an Options.HeadBytes of 0.
	unlimitedHeadBytes = 256 << 20
	// mostUndoEntries bounds the log entries that the list remembers, and likewise its pages.
	mostUndoEntries = 1 << 15
)

// An undoRecord says that one log entry added all the samples that a series has from one time to another.
// The series of a scrape share one, as far as their previous record is the same too. Records are numbered from 1, in the order in which they were written.
type undoRecord struct {
	from int64
	span atomic.Uint32 // in ms; it grows while the entry adds more samples to the series
	back uint32        // how many records earlier the series' previous record is, or 0 if it has none
}

// An undoPage holds records with consecutive numbers. If memory is short it loses them, and keeps only their bounds.
type undoPage struct {
	minT, maxT atomic.Int64
	records    atomic.Pointer[[undoPageRecords]undoRecord]
}

// undoPages is a run of pages. It is replaced, and never modified.
type undoPages struct {
	first uint64 // record n is in page n/undoPageRecords, and pages[0] is this page
	pages []*undoPage
}

// An undoEntry is a log entry that has added samples, or changed the Turns.
type undoEntry struct {
	index  uint64
	before uint64 // how many records there were before its first
	began  time.Time
	turns  *Turns // before it
	// turnsBytes is what those take, if the entry has replaced them.
	turnsBytes int64
}

// newestRecords has the number of the newest record of each series in a page of ids, or 0.
type newestRecords [pageIDs]atomic.Uint64

// An undoList has one writer, which notes each sample before any reader can see it.
type undoList struct {
	count  atomic.Uint64 // of records
	edits  atomic.Uint64 // rises after the bounds of a page have grown
	pages  atomic.Pointer[undoPages]
	series table[newestRecords]
	swept  atomic.Uint64 // series may lack the records up to this number
	turns  atomic.Pointer[Turns]

	mu      sync.Mutex
	entries []undoEntry // by index
	oldest  uint64      // the least index that can be pinned

	// The rest is the writer's.
	options    *Options
	entry      undoEntry   // that is being applied; its index is 0 until BeginEntry is called
	listed     bool        // it is among entries
	open       *undoRecord // the entry's last record, or nil if it has none
	openNumber uint64
	openBefore uint64 // the number of the record that it leads to
	openID     ID     // its series, if it has only one
	openEnd    int64  // that series has no sample between the record's end and this time; the least time if it has several
	dropped    uint64 // the records up to this number are gone, with their pages
	emptied    int    // how many of the first pages have lost their records
	reserved   int64
	turnsBytes int64 // of entries, and part of reserved

	sweptAt   time.Time
	nextSwept uint64
}

const (
	undoRecordsBytes = int64(unsafe.Sizeof([undoPageRecords]undoRecord{}))
	undoSeriesBytes  = int64(unsafe.Sizeof(newestRecords{}))
	// These two are in lists that grow by doubling.
	undoPageBytes  = int64(unsafe.Sizeof(undoPage{})) + 2*8
	undoEntryBytes = 2 * int64(unsafe.Sizeof(undoEntry{}))
)

// newUndoList returns the list of a DB that has just loaded the checkpoint with that index.
func newUndoList(applied uint64, options *Options) *undoList {
	u := &undoList{oldest: applied, options: options}
	u.pages.Store(new(undoPages))
	return u
}

// BeginEntry says that the coming Appends belong to the log entry with this index, which lets views be
// pinned before it. Indexes must not fall. The writer should call it for entries without samples too.
func (db *DB) BeginEntry(index uint64) {
	u, now := db.writer.undo, monotonic.Now()
	u.entry, u.listed, u.open = undoEntry{index: index, before: u.count.Load(), began: now, turns: u.turns.Load()}, false, nil
	unpinned := now.Add(-undoMargin - time.Duration(db.pinAge.Load()))
	u.trim(unpinned)
	db.former.dropBefore(unpinned)
}

// KeepPins asks the DB to go on serving the pins that were taken up to so long ago, as far as its memory
// allows. Each call replaces the last.
func (db *DB) KeepPins(age time.Duration) { db.pinAge.Store(int64(age)) }

// note records a sample that is about to be stored. first and last are the times of the series' samples so far.
func (u *undoList) note(id ID, t, first, last int64) {
	if u.entry.index == 0 {
		return
	}
	// A sender that is catching up, or a backfill, brings many samples of a series in a row. They share a record.
	if r := u.open; r != nil && id == u.openID && r.from+int64(r.span.Load()) < t && t < u.openEnd && uint64(t-r.from) <= math.MaxUint32 {
		u.cover(u.pages.Load().of(u.count.Load()), t)
		releaseUint32(&r.span, uint32(t-r.from))
		return
	}
	series := u.pageOf(id)
	previous := u.previous(series, id)
	if u.shares(t, previous) {
		u.join(series, id)
		return
	}
	u.addRecord(t, previous)
	u.join(series, id)
	switch u.openID = id; {
	case t > last:
		u.openEnd = math.MaxInt64
	case t < first:
		u.openEnd = first
	default:
		u.openEnd = t
	}
}

// pageOf returns the page that has a series' newest record, which it makes if need be.
func (u *undoList) pageOf(id ID) *newestRecords {
	series := u.series.page(id)
	if series == nil {
		series = new(newestRecords)
		u.charge(undoSeriesBytes)
		u.series.set(id, series)
	}
	return series
}

// previous returns the record that a series' next one must lead to. Those that are gone all count as the last of them, so
// that more series can share a record. That fails only readers whose pins the list has already ceased to keep.
func (u *undoList) previous(series *newestRecords, id ID) uint64 {
	return max(series[id%pageIDs].Load(), u.dropped)
}

// shares reports whether the open record would do for another series.
func (u *undoList) shares(t int64, previous uint64) bool {
	r := u.open
	return r != nil && r.from == t && previous == u.openBefore && r.span.Load() == 0
}

// addRecord opens a record that no series has yet.
func (u *undoList) addRecord(t int64, previous uint64) {
	if u.open == nil {
		u.list()
	}
	n := u.count.Load() + 1
	page := u.pages.Load().of(n)
	if page == nil {
		page = u.addPage()
	}
	u.cover(page, t)
	u.open, u.openNumber, u.openBefore = &page.records.Load()[n%undoPageRecords], n, previous
	u.open.from = t
	if previous != 0 && n-previous <= math.MaxUint32 {
		u.open.back = uint32(n - previous)
	}
	releaseUint64(&u.count, n)
}

// join makes the open record a series' newest. The record can then no longer grow.
func (u *undoList) join(series *newestRecords, id ID) {
	u.openEnd = math.MinInt64
	releaseUint64(&series[id%pageIDs], u.openNumber)
}

// list adds the current entry to entries, before any reader can see what it does.
func (u *undoList) list() {
	if u.listed {
		return
	}
	u.charge(undoEntryBytes)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.entries, u.listed = append(u.entries, u.entry), true
}

// of returns the page of record n, or nil if there is none yet, or none any more.
func (p *undoPages) of(n uint64) *undoPage {
	if i := n/undoPageRecords - p.first; i < uint64(len(p.pages)) {
		return p.pages[i]
	}
	return nil
}

// cover widens a page's bounds to hold t.
func (u *undoList) cover(page *undoPage, t int64) {
	if minT, maxT := page.minT.Load(), page.maxT.Load(); t < minT || t > maxT {
		page.minT.Store(min(minT, t))
		page.maxT.Store(max(maxT, t))
		u.edits.Add(1)
	}
}

// addPage never waits or fails, since writes come before reads. If memory is short, it takes that of the oldest records.
func (u *undoList) addPage() *undoPage {
	old := u.pages.Load()
	held := int64(len(old.pages)-u.emptied) * undoRecordsBytes
	switch headBytes := cmp.Or(u.options.HeadBytes(), unlimitedHeadBytes); {
	case held <= max(headBytes/sureUndoShare, undoRecordsBytes):
		u.charge(undoRecordsBytes)
	case held < headBytes/mostUndoShare && u.options.Memory.Reserve(undoRecordsBytes):
		u.reserved += undoRecordsBytes
	default:
		old.pages[u.emptied].records.Store(nil)
		u.emptied++
	}
	page := new(undoPage)
	page.minT.Store(math.MaxInt64)
	page.maxT.Store(math.MinInt64)
	page.records.Store(new([undoPageRecords]undoRecord))
	u.charge(undoPageBytes)
	u.pages.Store(&undoPages{old.first, append(old.pages, page)})
	return page
}

// trim forgets the entries that began before some time, and any that are too many.
func (u *undoList) trim(before time.Time) {
	const mostRecords = mostUndoEntries * undoPageRecords
	unneeded := u.count.Load() // no pin hides a record up to this number
	u.mu.Lock()
	for len(u.entries) > 0 {
		e := u.entries[0]
		if !e.began.Before(before) && len(u.entries) < mostUndoEntries && unneeded-e.before < mostRecords && u.turnsBytes <= mostTurnsBytes {
			unneeded = e.before
			break
		}
		u.entries[0].turns = nil
		u.oldest, u.entries = e.index, u.entries[1:]
		u.turnsBytes -= e.turnsBytes
		u.charge(-undoEntryBytes - e.turnsBytes)
	}
	u.mu.Unlock()

	old := u.pages.Load()
	if n := int((unneeded+1)/undoPageRecords - old.first); n > 0 {
		u.pages.Store(&undoPages{old.first + uint64(n), old.pages[n:]})
		for _, page := range old.pages[:n] {
			page.records.Store(nil)
		}
		u.charge(-int64(n)*undoPageBytes - int64(max(n-u.emptied, 0))*undoRecordsBytes)
		u.emptied, u.dropped = max(u.emptied-n, 0), (old.first+uint64(n))*undoPageRecords-1
	}
	if u.entry.began.Sub(u.sweptAt) > time.Minute {
		u.sweep(unneeded)
	}
}

// sweep frees the pages of those series whose records were all unneeded at the last sweep already.
func (u *undoList) sweep(unneeded uint64) {
	idle := u.nextSwept
	u.swept.Store(idle) // first, so that a reader which misses a page can tell
	for base, series := range u.series.pages() {
		if !series.anyAfter(idle) {
			u.series.set(base, nil)
			u.charge(-undoSeriesBytes)
		}
	}
	u.sweptAt, u.nextSwept = u.entry.began, unneeded
}

func (r *newestRecords) anyAfter(n uint64) bool {
	for i := range r {
		if r[i].Load() > n {
			return true
		}
	}
	return false
}

// charge counts memory that the list cannot do without, or gives some back.
func (u *undoList) charge(bytes int64) {
	u.reserved += bytes
	u.options.Memory.Overdraw(bytes)
}

// close gives back the memory of a list that is no longer written to. Views that still need its records fail.
func (u *undoList) close() {
	if u == nil {
		return
	}
	for _, page := range u.pages.Load().pages {
		page.records.Store(nil)
	}
	u.charge(-u.reserved)
}
