// Package changes remembers which sample times a shard's latest entries have touched, for the query nodes' caches.
//
// It may say too much, never too little.
package changes

import (
	"cmp"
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
	// These bound the changes that say whose series they are of.
	maxNamed, maxNamedBytes = 512, 256 << 10
	// A backfill is kept as up to mostSpans stretches of time, or as many as repeat its names in spanBytes.
	mostSpans, spanBytes = 64, 8 << 10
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
	filled  []samples.ID   // the series of all that are backfills
	names   Change         // the labels and kinds of those
	whole   []Change       // these are not merged by cell
	places  map[int64]int  // in pending, by cell
	latest  int            // the place of the last sample's change, which is mostly the next one's too
	bearers bearers
	kinds   knownKinds

	mu        sync.RWMutex
	kept      []feed.Change // of writes that were on time, by Stamp; one for each cell
	named     feed.Named    // all others
	forgotten int64         // the newest stamp among the changes dropped
}

// Note records a sample that the entry being applied has added on time.
func (l *Log) Note(t int64) {
	if !l.latestCovers(t, 0, false) {
		l.add(Change{MinT: t, MaxT: t})
	}
}

// NoteBackfill is Note for a backfill.
func (l *Log) NoteBackfill(t int64, series ...samples.ID) {
	if !l.latestCovers(t, 0, true) {
		l.add(Change{MinT: t, MaxT: t, Backfill: true})
	}
	if len(series) != 1 || len(l.filled) == 0 || l.filled[len(l.filled)-1] != series[0] {
		l.filled = append(l.filled, series...)
	}
}

// NoteWhole records a change that has its kinds, and may span any time.
func (l *Log) NoteWhole(c Change) { l.whole = append(l.whole, c) }

// Pending returns the changes of the entry being applied.
func (l *Log) Pending() []Change {
	if len(l.whole) == 0 {
		return l.pending
	}
	return slices.Concat(l.pending, l.whole)
}

// LacksNames reports whether some of those wait for Name.
func (l *Log) LacksNames() bool { return len(l.late)+len(l.filled) > 0 }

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
		l.add(Change{MinT: t, MaxT: t, Lateness: lateness})
	}
	for len(l.late) <= l.latest {
		l.late = append(l.late, nil)
	}
	l.late[l.latest] = append(l.late[l.latest], series...)
}

// Names reads the labels of series as they are stored.
type Names interface {
	Label(name string) func(samples.ID) string
	Shared([]samples.ID) labels.Labels
}

// Name says whose series the late writes and backfills of the entry stamped stamp are of. Until then they stand for any.
func (l *Log) Name(names Names, stamp int64) {
	kindOf := KindReader(names)
	if len(l.filled) > 0 {
		slices.Sort(l.filled)
		l.filled = slices.Compact(l.filled)
		all := feed.Gathering{Detail: feed.Fine}
		for _, id := range l.filled {
			all.Add(kindOf(id))
		}
		l.names = Change{Shared: unlessLong(names.Shared(l.filled)), Kinds: all.Kinds()}
	}
	var lastRead []samples.ID
	var lastShared labels.Labels
	read := func(ids []samples.ID) labels.Labels {
		if !slices.Equal(ids, lastRead) { // A sender that catches up has the same series in many cells.
			lastRead, lastShared = ids, names.Shared(ids)
		}
		return lastShared
	}
	for i, ids := range l.late {
		if len(ids) == 0 {
			continue
		}
		// Only the labels that the burst's earlier series share too will be kept. As a rule, these series are known to have those.
		c := &l.pending[i]
		c.Stamp = stamp
		burst, begun := l.named.Burst(feed.Change(*c))
		shared := burst.Shared
		if !begun {
			shared = read(ids)
		} else if others := l.bearers.others(shared, ids); len(others) > 0 {
			if common := feed.Common(shared, read(others)); labels.Equal(common, shared) {
				l.bearers.add(shared, others)
			} else {
				shared = common
			}
		}
		c.Shared, c.Kinds = unlessLong(shared), l.kinds.of(ids, kindOf)
	}
}

func unlessLong(shared labels.Labels) labels.Labels {
	if shared.ByteSize() > maxSharedBytes {
		return labels.EmptyLabels()
	}
	return shared
}

// add merges a change with the pending one of its cell.
func (l *Log) add(added Change) {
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

// Commit publishes what was noted, as the work of the entry stamped stamp.
func (l *Log) Commit(stamp int64) {
	if len(l.pending)+len(l.whole) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var backfills []Change
	timely := 0
	for _, c := range l.pending {
		switch {
		case c.Backfill:
			backfills = append(backfills, c)
		case c.Lateness > 0:
			l.whole = append(l.whole, c)
		default:
			timely++
		}
	}
	for _, c := range append(l.whole, l.spansOf(backfills)...) {
		c.Stamp = stamp
		l.named.Add(feed.Change(c))
	}
	l.named.Trim(maxNamed, maxNamedBytes)

	// The cells that are written again are mostly the last ones, so the search ends early.
	from := len(l.kept)
	for unmet := timely; from > 0 && unmet > 0; {
		from--
		old := l.kept[from]
		if place, again := l.places[Change(old).cell()]; again {
			c := &l.pending[place]
			c.MinT, c.MaxT = min(c.MinT, old.MinT), max(c.MaxT, old.MaxT)
			unmet--
		}
	}
	others := slices.DeleteFunc(l.kept[from:], func(old feed.Change) bool { _, again := l.places[Change(old).cell()]; return again })
	l.kept = l.kept[:from+len(others)]
	for _, c := range l.pending {
		if c.Stamp = stamp; !feed.Change(c).IsNamed() {
			l.kept = append(l.kept, feed.Change(c))
		}
		delete(l.places, c.cell())
	}
	l.pending, l.late, l.filled, l.names, l.whole = l.pending[:0], nil, nil, Change{}, nil
	if excess := len(l.kept) - maxChanges; excess > 0 {
		l.forgotten = l.kept[excess-1].Stamp
		l.kept = slices.Delete(l.kept, 0, excess)
	}
}

// spansOf joins the entry's backfills where they are in neighbouring cells, and across as many of the shortest gaps as it must.
func (l *Log) spansOf(cells []Change) (spans []Change) {
	slices.SortFunc(cells, func(a, b Change) int { return cmp.Compare(a.MinT, b.MinT) })
	gapBefore := func(i int) int64 { return cells[i].MinT/backfillCellMillis - cells[i-1].MaxT/backfillCellMillis }
	var gaps []int64
	for i := 1; i < len(cells); i++ {
		gaps = append(gaps, gapBefore(i))
	}
	slices.Sort(gaps)
	joined := int64(1)
	if most := min(1+spanBytes/(1+len(l.names.Kinds)+int(l.names.Shared.ByteSize())), mostSpans); len(gaps) >= most {
		joined = max(joined, gaps[len(gaps)-most])
	}
	for i, c := range cells {
		if i > 0 && gapBefore(i) <= joined {
			spans[len(spans)-1].MaxT = c.MaxT
		} else {
			c.Shared, c.Kinds = l.names.Shared, l.names.Kinds
			spans = append(spans, c)
		}
	}
	return spans
}

// ForgetLabels leaves the changes so far only their kinds, so that no checkpoint keeps the labels of a deleted series.
func (l *Log) ForgetLabels() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.named.Edit(func(c *feed.Change) { c.Shared = labels.EmptyLabels() })
}

// Since returns the changes made by entries stamped stamp or later.
func (l *Log) Since(stamp int64) []Change {
	l.mu.RLock()
	defer l.mu.RUnlock()
	first := sort.Search(len(l.kept), func(i int) bool { return l.kept[i].Stamp >= stamp })
	var changes []Change
	for _, c := range feed.MergeByStamp(l.kept[first:], l.named.Since(stamp)) {
		changes = append(changes, Change(c))
	}
	if l.forgotten != 0 && stamp <= l.forgotten {
		changes = append(changes, Change{MinT: math.MinInt64, MaxT: math.MaxInt64, Stamp: l.forgotten, Backfill: true})
	}
	return changes
}

// Reset takes changes in the order of their stamps.
func (l *Log) Reset(changes []Change, forgotten int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending, l.late, l.filled, l.names, l.whole, l.places = nil, nil, nil, Change{}, nil, nil
	l.bearers, l.kinds = bearers{}, knownKinds{}
	l.kept, l.named, l.forgotten = nil, feed.Named{}, forgotten
	for _, c := range changes {
		if c := feed.Change(c); c.IsNamed() {
			l.named.Put(c)
		} else {
			l.kept = append(l.kept, c)
		}
	}
}

// Proto is for the applying goroutine, which needs no lock to read.
func (l *Log) Proto() *shardpb.ChangeLog {
	p := &shardpb.ChangeLog{Forgotten: l.forgotten}
	for _, c := range feed.MergeByStamp(l.kept, l.named.Since(math.MinInt64)) {
		p.Kept = append(p.Kept, &shardpb.Change{
			MinT: c.MinT, MaxT: c.MaxT, Stamp: c.Stamp, Backfill: c.Backfill, Lateness: uint32(c.Lateness), Shared: LabelsProto(c.Shared), Kinds: []byte(c.Kinds),
		})
	}
	return p
}

func (l *Log) Set(p *shardpb.ChangeLog) {
	changes := make([]Change, len(p.GetKept()))
	for i, c := range p.GetKept() {
		changes[i] = Change{MinT: c.MinT, MaxT: c.MaxT, Stamp: c.Stamp, Backfill: c.Backfill, Lateness: uint8(c.Lateness), Shared: labelsFromProto(c.Shared)}
		if kinds := feed.Kinds(c.Kinds); kinds.Valid() {
			changes[i].Kinds = kinds
		}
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

// NoteBackfilled is NoteBackfill for each of a series' ascending times.
func (l *Log) NoteBackfilled(series samples.ID, times []int64) {
	cellOf := func(t int64) int64 { return Change{MinT: t, Backfill: true}.cell() }
	for len(times) > 0 {
		n := sort.Search(len(times), func(i int) bool { return cellOf(times[i]) != cellOf(times[0]) })
		l.NoteBackfill(times[0], series)
		l.NoteBackfill(times[n-1], series)
		times = times[n:]
	}
}
