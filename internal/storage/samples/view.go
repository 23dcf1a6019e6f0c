package samples

import (
	"context"
	"iter"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A layout is where a DB's samples are at one moment. Each sample is in exactly
// one of its heads and blocks; a flush or a compaction swaps in a whole new
// layout, and the old one keeps its memory and files until its last reader is done.
type layout struct {
	contents              *Contents
	epoch                 uint64
	floor                 int64             // earlier samples are hidden
	deleted               int64             // earlier samples stay hidden, whatever a view asks for; at most floor
	retired, savedRetired *retention.Floors // see DB.Retire; the second is as of the last checkpoint
	spans                 *spans
	undo                  *undoList
	spanFile              *spanFile            // of the last checkpoint
	segments              []*index.SegmentFile // in the order of their ids
	blocks                []*block             // by day, then from oldest written to newest
	cells                 []*cellFile          // in the order of their first blocks
	blocksID              uint64               // changes with blocks, and is unique in the process
	heads                 []*head              // those awaiting a flush, then the one being written
	recent                []*index.Recent      // beside heads
	erasedAt              uint64               // the log entry of the last Erase since the DB was loaded, or 0
	purging               bool                 // see DB.Purging
	savedHorizon          int64                // Turns.Horizon at the last checkpoint
}

type sharedLayout struct {
	layout
	refs atomic.Int64
}

type resource interface {
	Retain()
	Release()
}

func (l *layout) each(f func(resource)) {
	for _, s := range l.segments {
		f(s)
	}
	for _, b := range l.blocks {
		f(b)
	}
	for _, c := range l.cells {
		f(c)
	}
	for _, h := range l.heads {
		f(h)
	}
}

func (l *sharedLayout) release() {
	if l.refs.Add(-1) == 0 {
		l.each(resource.Release)
	}
}

var epochs, blocksIDs atomic.Uint64

// publish replaces the layout by a changed copy.
func (db *DB) publish(change func(*layout)) {
	db.publishing.Lock()
	defer db.publishing.Unlock()
	old := db.layout.Load()
	l := &sharedLayout{layout: old.layout}
	l.segments, l.blocks, l.heads, l.recent = slices.Clone(l.segments), slices.Clone(l.blocks), slices.Clone(l.heads), nil
	change(&l.layout)
	l.cells = l.standing()
	if !slices.Equal(l.blocks, old.blocks) {
		l.blocksID = blocksIDs.Add(1)
	}
	for _, h := range l.heads {
		l.recent = append(l.recent, h.recent)
	}
	l.each(resource.Retain)
	l.refs.Store(1)
	db.layout.Store(l)
	old.release()
}

// A View reads a DB. It sees everything appended before it was taken, and
// perhaps some of what is appended later, unless it is pinned. It is safe for concurrent use, and
// holds memory and files until it is closed.
//
// It gives only verified bytes, but see Verify. Those of its methods that return no error
// panic on damage, so they must be called under Catch.
type View struct {
	*viewState
	showing showing    // see For
	kin     kin        // see Joined
	led     leadership // see Distinct
}

// A viewState is what a view shares with those that For and Joined derive from it.
type viewState struct {
	*viewFiles
	floor   int64 // earlier samples are hidden; it stands in for the layout's
	derived bool  // by From
}

// viewFiles is the part of that which it also shares with those that From derives.
type viewFiles struct {
	*sharedLayout
	db     *DB
	next   ID                // later series may be in heads that this view lacks
	hidden *retention.Floors // see HideSome
	yield  func()            // see YieldingView
	cache  *index.Cache      // see UseCache

	tenants     tenant.Scope // see ShowTo
	tenantsHash uint64

	pinned bool   // see Pin
	shown  uint64 // if so, the samples of undo records after this number are hidden
	turns  *Turns

	settling settling // see OpenFrom

	lease       mapped.Lease
	indexOnce   sync.Once
	leasedIndex index.Index // see index
	blocksOnce  sync.Once
	leased      []atomic.Pointer[leasedBlock] // beside blocks; made on demand
	cellsOnce   sync.Once
	cellUses    []atomic.Pointer[mapped.Use] // beside cells; likewise
}

// View returns a view, which the caller closes.
func (db *DB) View() *View {
	l, next := db.acquire()
	v := &struct { // one allocation
		View
		state viewState
		files viewFiles
	}{files: viewFiles{sharedLayout: l, db: db, next: next, turns: l.undo.turns.Load()}}
	v.viewState, v.state = &v.state, viewState{viewFiles: &v.files, floor: l.floor}
	v.lease.ReadThrough(db.options.Cache)
	return &v.View
}

// acquire returns the current layout, which the caller releases, and an id beyond all its series.
func (db *DB) acquire() (*sharedLayout, ID) {
	for {
		l := db.layout.Load()
		next := ID(l.spans.next.Load())
		// While l is current, every id before next is in it.
		if n := l.refs.Load(); n > 0 && db.layout.Load() == l && l.refs.CompareAndSwap(n, n+1) {
			return l, next
		}
	}
}

// HideBefore has a view that has yet to be read go by this time, and not by the one that Expire was last given.
func (v *View) HideBefore(t int64) { v.floor = max(t, v.deleted) }

// UseCache lets a view that has yet to be read keep what it derives from its files for other views.
func (v *View) UseCache(c *index.Cache) { v.cache = c }

// YieldingView is View for a reader that can be stopped. If yield is not nil, the writer calls it, perhaps
// more than once, when it has waited too long for memory that the view holds. It must not block.
func (db *DB) YieldingView(yield func()) *View {
	v := db.View()
	if v.yield = yield; yield != nil {
		db.yielding.add(v)
	}
	return v
}

// index returns the segments, and then each head's new series.
func (v *View) index() index.Index {
	v.indexOnce.Do(func() {
		v.leasedIndex = make(index.Index, 0, len(v.segments)+len(v.recent))
		for _, f := range v.segments {
			v.leasedIndex = append(v.leasedIndex, f.ReadWith(&v.lease, v.cache))
		}
		for _, r := range v.recent {
			v.leasedIndex = append(v.leasedIndex, r)
		}
	})
	return v.leasedIndex
}

// indexFrom returns the parts that have the series from an id on. For one that is new, that maps no file.
func (v *View) indexFrom(id ID) index.Index {
	if last := len(v.segments) - 1; last >= 0 && id <= v.segments[last].Last() {
		return v.index()
	}
	x := make(index.Index, len(v.recent))
	for i, r := range v.recent {
		x[i] = r
	}
	return x
}

func readSegments(files []*index.SegmentFile, lease *mapped.Lease) (segments []*index.Segment) {
	for _, f := range files {
		segments = append(segments, f.Read(lease))
	}
	return segments
}

// blocksIn yields the blocks that overlap [mint, maxt].
func (v *View) blocksIn(mint, maxt int64) iter.Seq[*leasedBlock] {
	return func(yield func(*leasedBlock) bool) {
		for i, b := range v.blocks {
			if b.overlaps(mint, maxt) && !yield(v.block(i)) {
				return
			}
		}
	}
}

func (v *View) block(i int) *leasedBlock {
	v.blocksOnce.Do(func() { v.leased = make([]atomic.Pointer[leasedBlock], len(v.blocks)) })
	if v.leased[i].Load() == nil {
		v.leased[i].CompareAndSwap(nil, v.blocks[i].read(&v.lease))
	}
	return v.leased[i].Load()
}

func (v *View) useCells(i int) *mapped.Use {
	v.cellsOnce.Do(func() { v.cellUses = make([]atomic.Pointer[mapped.Use], len(v.cells)) })
	if v.cellUses[i].Load() == nil {
		v.cellUses[i].CompareAndSwap(nil, v.lease.Use(v.cells[i].File))
	}
	return v.cellUses[i].Load()
}

// Close reports any damage that the view has met. It may be called more than once.
func (v *View) Close() {
	if v.sharedLayout != nil {
		v.Report(v.lease.Close())
		if v.yield != nil {
			v.db.yielding.remove(v)
		}
		v.release()
		v.sharedLayout = nil
	}
}

// A Generation tells whether a selection that was made in another view is still valid. It is while
// Epoch is the same, except that it lacks the series from that view's Next on. It may also have series
// that have since been forgotten, which have no samples and no labels. Epochs are unique in the
// process, and views of different tenants have different ones. So have views that show copies differently.
type Generation struct {
	Epoch uint64
	Next  ID
}

func (v *View) Generation() Generation {
	const spread = 0x9e3779b97f4a7c15
	way := uint64(v.showing)
	if v.showing == asSent {
		way += uint64(len(v.turns.ReplicaLabels))
	}
	return Generation{v.epoch + v.tenantsHash + way*spread, v.next}
}

// Lookup finds a series by the digest of its key.
func (v *View) Lookup(d *Digest) (ID, bool) {
	return index.Lookup(v.segments, v.recent, d, v.spans.alive)
}

// AppendFound appends, for each digest, 1 + the id of its series, or 0. It is much quicker than Lookup, but may miss a series if a file is damaged.
func (v *View) AppendFound(dst []uint64, digests []*Digest) []uint64 {
	finder := index.Finder{Files: v.segments, Recent: v.recent}
	return finder.AppendFound(dst, digests, v.spans.alive)
}

// LookupMissed is Lookup for a digest that AppendFound has not found.
func (v *View) LookupMissed(d *Digest) (ID, bool) {
	return index.LookupMissed(v.segments, d, v.spans.alive)
}

// Prefetch changes nothing, but makes the coming Lookups of a few hundred series cheaper.
func (v *View) Prefetch(digests []*Digest) { v.prefetchDigests(digests, 0) }

func (l *layout) prefetchDigests(digests []*Digest, from ID) {
	finder := index.Finder{Files: l.segmentsFrom(from), Recent: l.recent}
	finder.Prefetch(digests)
}

// segmentsFrom returns those that have series from an id on.
func (l *layout) segmentsFrom(id ID) []*index.SegmentFile {
	segments := l.segments
	for len(segments) > 0 && segments[0].Last() < id {
		segments = segments[1:]
	}
	return segments
}

// Select returns, in order, the series from the given id on that satisfy every
// matcher. It ignores time, so that its result can be kept. The list stays
// reserved in account. A view that Merges gives every copy.
func (v *View) Select(ms []*labels.Matcher, from ID, account *budget.Account) (ids []ID, err error) {
	defer v.Catch(debug.SetPanicOnFault(true), &err)
	ids, err = v.selectIn(v.indexFrom(from), withoutHidden(ms), index.Bounds{From: from, To: v.next}, account)
	return slices.DeleteFunc(ids, func(id ID) bool { return !v.spans.alive(id) }), err
}

// SelectRuleState returns, in order, the series named RuleState that satisfy a matcher. Some may have been deleted.
func (v *View) SelectRuleState(m *labels.Matcher, account *budget.Account) (ids []ID, err error) {
	defer v.Catch(debug.SetPanicOnFault(true), &err)
	ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, nameLabel, RuleState), m}
	return v.index().Select(v.tenants.Select(ms), index.Bounds{To: v.next}, account)
}

// SkipUnmatched returns an id from which Select finds the same series as from the given one. It is Generation's Next if none
// of the few newest series can match, as is usual. It reads neither a file nor a key.
func (v *View) SkipUnmatched(ms []*labels.Matcher, from ID) ID {
	var wanted index.Signature
	for _, m := range ms {
		if v.tenants.StoredName(m.Name) == m.Name && !v.derives(m.Name) {
			wanted.Require(m)
		}
	}
	for _, r := range v.recent {
		from = r.Skip(wanted, from, v.next)
	}
	return from
}

// SelectWithin is Select and then Within, but costs only by the series that the window has.
func (v *View) SelectWithin(ms []*labels.Matcher, mint, maxt int64, account *budget.Account) ([]ID, error) {
	s := v.Search([][]*labels.Matcher{ms}, mint, maxt, account)
	s.window = timeRange{mint, maxt}
	return s.matches(context.Background(), s.selectors)
}

// MostMatches bounds the series on disk that Select would look at, so that a caller
// can price a selection before it makes it.
func (v *View) MostMatches(ms []*labels.Matcher, from ID) (most int) {
	ms = v.forIndex(ms)
	for _, p := range v.index() {
		if s, ok := p.(*index.Segment); ok && s.Last() >= from {
			most += s.MostMatches(ms)
		}
	}
	return min(most, int(v.next-min(from, v.next)))
}

// MostStrings is MostMatches, and also bounds the values on disk that it takes to select those series, and to list one label of theirs.
func (v *View) MostStrings(ms []*labels.Matcher, label string) (series, tested, listed int) {
	ms, label = v.forIndex(ms), v.tenants.StoredName(label)
	for _, p := range v.index() {
		if s, ok := p.(*index.Segment); ok {
			rows, tests := s.MostWork(ms)
			series, tested, listed = series+rows, tested+tests, listed+min(s.Values(label), rows)
		}
	}
	return min(series, int(v.next)), tested, listed
}

// Overlaps reports whether a series began before the end of [mint, maxt] and ended after its start.
// Unlike Within, it does not depend on how the samples are laid out, so replicas agree on it.
func (v *View) Overlaps(id ID, mint, maxt int64) bool {
	span, alive := v.spanOf(id)
	return alive && span.overlaps(timeRange{max(mint, v.floor), maxt})
}

// Lifetime returns how many milliseconds of [mint, maxt] lie between a series' first and last samples.
func (v *View) Lifetime(id ID, mint, maxt int64) float64 {
	if span, alive := v.spanOf(id); alive {
		return span.clip(timeRange{mint, maxt}).millis()
	}
	return 0
}
