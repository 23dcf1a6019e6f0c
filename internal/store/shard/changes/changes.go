// Package changes remembers which sample times a shard's latest entries have touched, for the query nodes' caches.
//
// It may say too much, never too little.
package changes

import (
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

const (
	// Changes are merged within cells of sample time. Remote write touches the newest cell on every
	// entry, and no step that reads that cell can be cached, so its cells are narrow.
	writeCellMillis    = 15_000
	backfillCellMillis = 3_600_000
	// maxChanges is hours of ordinary writing.
	maxChanges = 2048
	// maxSharedBytes bounds the labels that one change keeps.
	maxSharedBytes = 2048
)

// A Change says that samples in [MinT, MaxT] were added or deleted by
// entries of which the newest was stamped Stamp.
type Change feed.Change

// cell names the stretch of sample time that a change may grow to fill. Like a query's window, it
// is open at its start, so a step at its start is not touched by all that it gathers.
func (c Change) cell() int64 {
	if c.Backfill {
		return c.MinT/backfillCellMillis<<8 | 1
	}
	return (c.MinT-1)/writeCellMillis<<8 | int64(c.Lateness)<<1
}

// A Log remembers which stretches of sample time changed lately, so that a
// cache can drop only what a write touched.
type Log struct {
	// These are of the entry being applied, and the applying goroutine's own.
	pending []Change
	late    [][]samples.ID // beside the first of pending: the series of each change that is late
	places  map[int64]int  // in pending, by cell
	latest  int            // the place of the last sample's change, which is mostly the next one's too
	bearers bearers

	mu        sync.RWMutex
	kept      []Change // by Stamp; one for each cell
	forgotten int64    // the newest stamp among the changes dropped
}

// Note records a sample added by the entry being applied.
func (l *Log) Note(t int64, backfill bool) {
	if !l.latestCovers(t, 0, backfill) {
		l.Add(Change{MinT: t, MaxT: t, Backfill: backfill})
	}
}

// Pending returns the changes of the entry being applied.
func (l *Log) Pending() []Change { return l.pending }

// HasLate reports whether some of those are late, and wait for NameLate.
func (l *Log) HasLate() bool { return len(l.late) > 0 }

// latestCovers is mostly true, since the samples of a scrape have one time.
func (l *Log) latestCovers(t int64, lateness uint8, backfill bool) bool {
	if l.latest >= len(l.pending) {
		return false
	}
	c := &l.pending[l.latest]
	return c.MinT <= t && t <= c.MaxT && c.Lateness == lateness && c.Backfill == backfill
}

// NoteLate is Note for a remote write that is not on time.
func (l *Log) NoteLate(t int64, lateness uint8, series ...samples.ID) {
	if !l.latestCovers(t, lateness, false) {
		l.Add(Change{MinT: t, MaxT: t, Lateness: lateness})
	}
	for len(l.late) <= l.latest {
		l.late = append(l.late, nil)
	}
	l.late[l.latest] = append(l.late[l.latest], series...)
}

// NameLate sets the labels that the series of each late change share. Until then it has none, and so stands for any series.
func (l *Log) NameLate(sharedBy func([]samples.ID) labels.Labels) {
	var lastRead []samples.ID
	var lastShared labels.Labels
	read := func(ids []samples.ID) labels.Labels {
		if !slices.Equal(ids, lastRead) { // A sender that catches up has the same series in many cells.
			lastRead, lastShared = ids, sharedBy(ids)
		}
		return lastShared
	}
	for i, ids := range l.late {
		if len(ids) == 0 {
			continue
		}
		// Only the labels that the cell's earlier series share too will be kept. As a rule, these series are known to have those.
		shared, begun := l.sharedSoFar(l.pending[i].cell())
		if !begun {
			shared = read(ids)
		} else if others := l.bearers.others(shared, ids); len(others) > 0 {
			if common := feed.Common(shared, read(others)); labels.Equal(common, shared) {
				l.bearers.add(shared, others)
			} else {
				shared = common
			}
		}
		if shared.ByteSize() > maxSharedBytes {
			shared = labels.EmptyLabels()
		}
		l.pending[i].Shared = shared
	}
}

// sharedSoFar returns the labels of a cell's change, if that is one of the latest.
func (l *Log) sharedSoFar(cell int64) (_ labels.Labels, found bool) {
	const latest = 32
	for _, c := range slices.Backward(l.kept[max(len(l.kept)-latest, 0):]) {
		if c.cell() == cell {
			return c.Shared, true
		}
	}
	return labels.EmptyLabels(), false
}

// Add merges a change with the pending one of its cell.
func (l *Log) Add(added Change) {
	if cell := added.cell(); l.latest >= len(l.pending) || l.pending[l.latest].cell() != cell {
		var known bool
		if l.latest, known = l.places[cell]; !known {
			if l.places == nil {
				l.places = map[int64]int{}
			}
			l.latest = len(l.pending)
			l.places[cell], l.pending = l.latest, append(l.pending, added)
		}
	}
	c := &l.pending[l.latest]
	c.MinT, c.MaxT = min(c.MinT, added.MinT), max(c.MaxT, added.MaxT)
}

func (c *Change) Cover(other Change) {
	c.MinT, c.MaxT = min(c.MinT, other.MinT), max(c.MaxT, other.MaxT)
	if c.Lateness > 0 {
		c.Shared = feed.Common(c.Shared, other.Shared)
	}
}

// Commit publishes what was noted, as the work of the entry stamped stamp.
func (l *Log) Commit(stamp int64) {
	if len(l.pending) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	// The cells that are written again are mostly the last ones, so the search ends early.
	from := len(l.kept)
	for unmet := len(l.pending); from > 0 && unmet > 0; {
		from--
		if place, again := l.places[l.kept[from].cell()]; again {
			l.pending[place].Cover(l.kept[from])
			unmet--
		}
	}
	others := slices.DeleteFunc(l.kept[from:], func(old Change) bool { _, again := l.places[old.cell()]; return again })
	l.kept = l.kept[:from+len(others)]
	for _, change := range l.pending {
		change.Stamp = stamp
		l.kept = append(l.kept, change)
		delete(l.places, change.cell())
	}
	l.pending, l.late = l.pending[:0], nil
	if excess := len(l.kept) - maxChanges; excess > 0 {
		l.forgotten = l.kept[excess-1].Stamp
		l.kept = slices.Delete(l.kept, 0, excess)
	}
}

// ForgetLabels has the changes so far stand for any series, so that no checkpoint keeps the labels of a deleted one.
func (l *Log) ForgetLabels() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.kept {
		l.kept[i].Shared = labels.EmptyLabels()
	}
}

// Since returns the changes made by entries stamped stamp or later.
func (l *Log) Since(stamp int64) []Change {
	l.mu.RLock()
	defer l.mu.RUnlock()
	first := sort.Search(len(l.kept), func(i int) bool { return l.kept[i].Stamp >= stamp })
	changes := slices.Clone(l.kept[first:])
	if l.forgotten != 0 && stamp <= l.forgotten {
		changes = append(changes, Change{MinT: math.MinInt64, MaxT: math.MaxInt64, Stamp: l.forgotten, Backfill: true})
	}
	return changes
}

func (l *Log) Reset(changes []Change, forgotten int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending, l.late, l.places, l.kept, l.forgotten = nil, nil, nil, changes, forgotten
	l.bearers = bearers{}
}

// Proto is for the applying goroutine, which needs no lock to read.
func (l *Log) Proto() *shardpb.ChangeLog {
	p := &shardpb.ChangeLog{Forgotten: l.forgotten}
	for _, c := range l.kept {
		p.Kept = append(p.Kept, &shardpb.Change{
			MinT: c.MinT, MaxT: c.MaxT, Stamp: c.Stamp, Backfill: c.Backfill, Lateness: uint32(c.Lateness), Shared: LabelsProto(c.Shared),
		})
	}
	return p
}

func (l *Log) Set(p *shardpb.ChangeLog) {
	changes := make([]Change, len(p.GetKept()))
	for i, c := range p.GetKept() {
		changes[i] = Change{MinT: c.MinT, MaxT: c.MaxT, Stamp: c.Stamp, Backfill: c.Backfill, Lateness: uint8(c.Lateness), Shared: labelsFromProto(c.Shared)}
	}
	l.Reset(changes, p.GetForgotten())
}

func LabelsProto(ls labels.Labels) (p []*shardpb.Label) {
	ls.Range(func(l labels.Label) { p = append(p, &shardpb.Label{Name: []byte(l.Name), Value: []byte(l.Value)}) })
	return p
}

func labelsFromProto(p []*shardpb.Label) labels.Labels {
	var b labels.ScratchBuilder
	for _, l := range p {
		b.Add(string(l.Name), string(l.Value))
	}
	return b.Labels()
}

// NoteBackfilled is Note for each of some ascending times.
func (l *Log) NoteBackfilled(times []int64) {
	cellOf := func(t int64) int64 { return Change{MinT: t, Backfill: true}.cell() }
	for len(times) > 0 {
		n := sort.Search(len(times), func(i int) bool { return cellOf(times[i]) != cellOf(times[0]) })
		l.Note(times[0], true)
		l.Note(times[n-1], true)
		times = times[n:]
	}
}
