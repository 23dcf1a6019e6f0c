package samples

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/storage/native"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

const (
	// A head's slots have room for as many samples as columnBytes, for the average series, will hold. That is a frame
	// of a chunk at most. A flush costs mostly by its series, and a read of the last minutes often needs no block.
	leastCapacity, mostCapacity = 18, 64
	columnBytes                 = 144
	// usualSeriesBytes is about what a series takes in slots and columns.
	usualSeriesBytes = 128

	// A head is cut when a good part of its series have filled a slot, or would have but for failed scrapes,
	// but not while it is so small that the files would cost more than the memory,
	minCutSamples = 1 << 16
	// and also when it has put this much on the heap, or twice what its slots take,
	minCutSpillBytes = 8 << 20
	// or has this many new series, which selections must read one by one.
	minCutNewSeries = 4096
	// Those come in bursts, as in a deployment. So the cut waits a moment for the rest, up to so many.
	burstWait   = 5 * time.Second
	burstSeries = 1 << 16
)

// A head holds what has arrived since the last cut, whatever its timestamps.
// It has one writer, and none once it is cut.
//
// Each series that is written to has a slot outside the Go heap, or a short chain
// of them, which takes floats in time order without a lock. Whatever does not fit
// there (a sample out of order, one too many, a histogram) spills to the heap.
type head struct {
	recent     *index.Recent
	table      table[headPage]
	written    bitmap // a series is added after its slot is mapped
	order      []ID   // the series that had slots reserved before the first write, by the slots' numbers
	slabs      atomic.Pointer[slabs]
	bytes      atomic.Int64 // of slots in use and spills
	minT, maxT atomic.Int64 // of its samples; they move before a sample is added
	refs       atomic.Int32
	freed      func() // is called with the last Release

	mu     sync.RWMutex
	spills map[ID]*spill

	// The rest is the writer's.
	sequencesSince     time.Time // see holdsHistory
	crowdedAt          time.Time
	began              time.Time
	limit              func() int64 // Options.HeadBytes; may be nil
	stock              *stock       // for its successor; may be nil
	encoder            native.Singles
	reserved           uint32               // slots given out
	used               int                  // series written to
	capacity           int                  // of a slot, in samples
	fill               int                  // samples at which a slot counts as filled
	reached            [countMask + 1]int32 // how many slots have come to each count of samples
	columns            [widths]int          // that have been made
	madeTimes          [127]column          // the last column of times that was made for a sample, by its time
	scratch            [mostCapacity]int64
	samples            int
	inSequences        int // of samples
	spillBytes         int
	keyBytes           int64 // of recent
	allocated, granted int64 // all of its memory, and what is reserved for that
}

type headPage struct {
	// Only the writer uses these two.
	opened uint64        // the page's word of head.written, where it costs no miss of its own
	tips   *[pageIDs]tip // valid for those series

	slots [pageIDs]uint32 // the number + 1 of a series' first slot, or 0
}

// A spill has what did not fit in a series' slots.
type spill struct {
	floats      sortedSamples[float64]
	histograms  sortedSamples[native.Run] // of one each
	sequences   []sequence                // in the order in which they came
	inSequences int                       // samples
	bytes       int                       // in all
}

// newHead starts with a random fill, so that shards which start together are
// not cut together.
func newHead(next ID, capacity int) *head {
	h := &head{began: time.Now(), recent: index.NewRecent(next), spills: map[ID]*spill{}, capacity: capacity, fill: 2 + rand.IntN(capacity-1)}
	h.slabs.Store(new(slabs))
	h.minT.Store(math.MaxInt64)
	h.maxT.Store(math.MinInt64)
	return h
}

// successor returns the head that follows h. It reserves slots for h's series in the order of a block,
// whatever the order in which their samples arrive, so that the scan of a metric walks through memory
// in order.
func (h *head) successor(next ID, segments []*index.Segment, turns *Turns) *head {
	s := newHead(next, h.nextCapacity())
	s.recent.After(h.recent)
	if h.slotsFilled() {
		s.fill = s.capacity
	}
	s.order = make([]ID, 0, h.used)
	for id := range h.byMetric(segments, turns) {
		s.order = append(s.order, id)
		page := s.table.page(id)
		if page == nil {
			page = &headPage{tips: h.table.page(id).tips}
			s.table.set(id, page)
		}
		s.reserved++
		page.slots[id%pageIDs] = s.reserved
	}
	return s
}

// nextCapacity returns the greatest capacity with which series like h's would keep to columnBytes, and well within h's limit.
func (h *head) nextCapacity() int {
	const step = 16
	seen := min(int(h.reached[2]), h.used) // Nothing is known of a series with one sample.
	if seen == 0 {
		return h.capacity
	}
	allowed := int64(columnBytes)
	if limit := h.limit(); limit > 0 {
		allowed = min(allowed, limit*3/4/int64(h.used)-int64(slotSize))
	}
	for capacity := mostCapacity; capacity > leastCapacity; capacity -= step {
		slots := 0
		for w, count := range h.columns {
			slots += count * width(w).slotsFor(capacity)
		}
		if int64(slots*slotSize) <= allowed*int64(seen) {
			return capacity
		}
	}
	return leastCapacity
}

func (h *head) slotsFilled() bool {
	loose := h.samples - h.inSequences
	return loose >= minCutSamples && (4*int(h.reached[h.fill]) > h.used || loose >= h.fill*h.used)
}

// full reports whether the samples, or the new series, take limit bytes, or the head is flooded. 0 is no limit.
func (h *head) full(limit int64) bool {
	return limit > 0 && max(h.bytes.Load(), h.keyBytes) >= limit || h.flooded(limit)
}

// flooded reports whether many new series take half of limit, with their slots. They are slow to flush, and the next
// head needs room meanwhile, or the shard's writes would stand still for the whole flush (journal 335).
func (h *head) flooded(limit int64) bool {
	added := h.recent.Len()
	return limit > 0 && added >= minCutNewSeries && h.keyBytes+int64(added*usualSeriesBytes) >= limit/2
}

// due reports whether the head of a shard with that many series should be cut.
func (h *head) due(series int) bool {
	return h.slotsFilled() ||
		h.spillBytes >= max(minCutSpillBytes, 2*h.used*usualSeriesBytes) ||
		h.crowded(series) || h.holdsHistory()
}

// crowded reports whether the head has too many new series.
func (h *head) crowded(series int) bool {
	added := h.recent.Len()
	if added < max(minCutNewSeries, series/16) {
		return false
	}
	if h.crowdedAt.IsZero() {
		h.crowdedAt = time.Now()
	}
	return added >= min(series/2, burstSeries) || time.Since(h.crowdedAt) >= burstWait
}

// byMetric yields the series of a head that is no longer written to, in the order of a block.
func (h *head) byMetric(segments []*index.Segment, turns *Turns) iter.Seq[ID] {
	return inBlockOrder(segments, seriesIn(nil, []*head{h}, math.MinInt64, math.MaxInt64, h.table.end()), turns, timeRange{h.maxT.Load(), h.maxT.Load()})
}

// overlaps reports whether the head may have a sample in [mint, maxt].
func (h *head) overlaps(mint, maxt int64) bool {
	return max(h.minT.Load(), mint) <= min(h.maxT.Load(), maxt)
}

// slot returns the first slot of a series that has been written to, or nil.
func (h *head) slot(id ID) *slot {
	if !h.written.has(id) {
		return nil
	}
	return h.numbered(h.table.page(id).slots[id%pageIDs])
}

// placeInOrder returns where in h.order a series is that has been written to, or -1.
func (h *head) placeInOrder(id ID) int {
	if p := h.table.page(id); p != nil && h.written.has(id) && int(p.slots[id%pageIDs]) <= len(h.order) {
		return int(p.slots[id%pageIDs]) - 1
	}
	return -1
}

// prefetchNumbers has the processor fetch the numbers of some series' slots. It returns its scratch space.
func (h *head) prefetchNumbers(ids []ID, lines []uintptr) []uintptr {
	lines = lines[:0]
	for _, id := range ids {
		lines = append(lines, addressOf(h.table.page(id))+unsafe.Offsetof(headPage{}.slots)+uintptr(id%pageIDs)*unsafe.Sizeof(headPage{}.slots[0]))
	}
	prefetchLines(lines)
	return lines
}

// appendSlots appends the first slot of each of some series. If one has not been written to, that is nil or
// an empty slot. places has, for the first few, where each is in h.order, or -1.
func (h *head) appendSlots(dst []*slot, ids []ID, places []int32) []*slot {
	slabs := *h.slabs.Load()
	for i, n := range places {
		var s *slot
		if n < 0 {
			s = h.slot(ids[i])
		} else if slabs.has(uint32(n)) {
			s = slabs.slot(uint32(n))
		}
		dst = append(dst, s)
	}
	for _, id := range ids[len(places):] {
		dst = append(dst, h.slot(id))
	}
	return dst
}

// numbered takes a slot's number + 1, and returns nil for 0.
func (h *head) numbered(n uint32) *slot {
	if n == 0 {
		return nil
	}
	return h.slabs.Load().slot(n - 1)
}

// chain yields a slot and those that continue it.
func (h *head) chain(s *slot) iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		for s != nil {
			next := s.next.Load() // first, or s might fill up unseen and leave a hole
			if !yield(s) {
				return
			}
			s = h.numbered(next)
		}
	}
}

// open gives a series its slot. It calls makeRoom before it allocates.
func (h *head) open(id ID, makeRoom func(bytes int) error) (*slot, error) {
	p := h.table.page(id)
	if p == nil || p.opened == 0 {
		// The first write to a page since the cut copies its spans too. It also pays for its part of h.order.
		if err := makeRoom(int(unsafe.Sizeof(*p) + unsafe.Sizeof(*p.tips) + pageIDs*unsafe.Sizeof(id) + unsafe.Sizeof(pageTimes{}))); err != nil {
			return nil, err
		}
	}
	if p == nil {
		p = new(headPage)
		h.table.set(id, p)
	}
	if p.tips == nil {
		p.tips = new([pageIDs]tip)
	}
	if p.slots[id%pageIDs] == 0 {
		h.reserved++
		p.slots[id%pageIDs] = h.reserved
	}
	n := p.slots[id%pageIDs] - 1
	if err := h.allocate(n, 1, makeRoom); err != nil {
		return nil, err
	}
	p.tips[id%pageIDs], p.opened = tip{slot: n}, p.opened|bit(id)
	h.written.add(id)
	h.used++
	return h.numbered(n + 1), nil
}

// allocate maps so many slots of one slab, from number n on.
func (h *head) allocate(n uint32, slots int, makeRoom func(bytes int) error) error {
	if slabs := h.slabs.Load(); !slabs.has(n) {
		grown, err := slabs.with(n, len(h.order), h.limit, makeRoom)
		if err != nil {
			return err
		}
		h.slabs.Store(grown)
	}
	h.bytes.Add(int64(slots * slotSize))
	return nil
}

// add stores a sample at a time for which the series has none.
func (h *head) add(id ID, t int64, v value, makeRoom func(bytes int) error) (err error) {
	s := h.slot(id)
	if s == nil {
		if s, err = h.open(id, makeRoom); err != nil {
			return err
		}
	}
	if t < h.minT.Load() {
		h.minT.Store(t)
	}
	if t > h.maxT.Load() {
		h.maxT.Store(t)
	}
	if v.histogram == nil {
		switch added, err := h.addToChain(s, &h.table.page(id).tips[id%pageIDs], t, v.float, makeRoom); {
		case err != nil:
			return err
		case added:
			h.samples++
			return nil
		}
	}
	size := 32 // with the slack of growing slices
	var run native.Run
	if v.histogram != nil {
		run = h.encode(id, t, v.histogram)
		size = native.RunBytes + len(run.Data)
	}
	if !s.spilled() {
		size += spillOverhead
	}
	if err := makeRoom(size); err != nil {
		return err
	}
	h.spill(id, t, v.float, run, size)
	s.state.Or(uint32(hasSpill))
	h.samples++
	return nil
}

// spill stores a copy of run, or v if run is empty.
func (h *head) spill(id ID, t int64, v float64, run native.Run, size int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if sp := h.growSpill(id, size); run.Len() > 0 {
		run.Data = slices.Clone(run.Data)
		sp.histograms.insert(t, run)
	} else {
		sp.floats.insert(t, v)
	}
}

// spillOverhead is what a series' spill takes beside its samples.
const spillOverhead = 192

// growSpill returns a series' spill, and counts so many more bytes in it. The caller holds mu.
func (h *head) growSpill(id ID, size int) *spill {
	sp := h.spills[id]
	if sp == nil {
		sp = new(spill)
		h.spills[id] = sp
	}
	sp.bytes += size
	h.spillBytes += size
	h.bytes.Add(int64(size))
	return sp
}

// read adds a series' samples in r's window to r.
func (h *head) read(id ID, r *Reader) error {
	s := r.slotOf(h, id)
	if s == nil {
		return nil
	}
	spilled := s.spilled()
	if spilled {
		// Lock before reading the slots. Otherwise they might fill up after they were read, and
		// reading on in the spill would skip those samples.
		h.mu.RLock()
		defer h.mu.RUnlock()
	}
	start := len(r.T)
	r.T, r.V = h.decode(s, r.MinT, r.MaxT, r.T, r.V)
	r.noteRun(start)
	if spilled {
		return h.spills[id].read(r)
	}
	return nil
}

// decode appends the samples in [mint, maxt] of a slot and of those that continue it.
func (h *head) decode(first *slot, mint, maxt int64, ts []int64, vs []float64) ([]int64, []float64) {
	var f slotFloats
	for s := range h.chain(first) {
		f.readFrom(h, s)
		ts, vs = f.decode(mint, maxt, ts, vs)
	}
	return ts, vs
}

func (sp *spill) read(r *Reader) error {
	floats, histograms := sp.floats.count(r.MinT, r.MaxT), sp.histograms.count(r.MinT, r.MaxT)
	r.floatBytes += int64(floatBytes * floats)
	r.histogramBytes += int64(native.RunBytes * histograms) // their data stays where it is
	if err := r.reserve(0); err != nil {
		return err
	}
	start := len(r.T)
	r.T, r.V, r.runs = slices.Grow(r.T, floats), slices.Grow(r.V, floats), slices.Grow(r.runs, histograms)
	for ts, vs := range sp.floats.between(r.MinT, r.MaxT) {
		r.T, r.V = append(r.T, ts...), append(r.V, vs...)
	}
	r.noteRun(start)
	for _, runs := range sp.histograms.between(r.MinT, r.MaxT) {
		r.runs = append(r.runs, runs...)
	}
	return sp.readSequences(r)
}

func (h *head) Retain() { h.refs.Add(1) }

func (h *head) Release() {
	if h.refs.Add(-1) == 0 {
		h.slabs.Swap(nil).free()
		h.stock.discard()
		h.freed()
	}
}
