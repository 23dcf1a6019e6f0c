package samples

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

const (
	slotSamples = 20   // what fits in four cache lines
	slabSlots   = 4096 // 1 MiB
	slotSize    = int(unsafe.Sizeof(slot{}))

	// A head is cut when its slots hold this many samples, which leaves room
	// for those that arrive meanwhile,
	cutFill = slotSamples - 2
	// but not while it is so small that the files would cost more than the memory,
	minCutSamples = 1 << 16
	// and also when it has put this much on the heap, or as much again as its slots take,
	minCutSpillBytes = 8 << 20
	// or has this many new series, which selections must read one by one.
	minCutNewSeries = 4096
)

// A head holds what has arrived since the last cut, whatever its timestamps.
// It has one writer, and none once it is cut.
//
// Each series that is written to has a slot outside the Go heap, which takes
// floats in time order without a lock. Whatever does not fit there (a sample
// out of order, one too many, a histogram) spills to the heap.
type head struct {
	recent     *index.Recent
	table      table[headPage]
	slabs      atomic.Pointer[[][]byte]
	bytes      atomic.Int64 // of slots in use and spills
	minT, maxT atomic.Int64 // of its samples; they move before a sample is added
	refs       atomic.Int32
	freed      func() // is called with the last Release

	mu     sync.RWMutex
	spills map[ID]*spill

	// The rest is the writer's.
	reserved           uint32 // slots given out
	used               int    // slots written to
	fill               uint32 // samples at which a slot counts as filled
	filled             int
	samples            int
	spillBytes         int
	keyBytes           int64 // of recent
	allocated, granted int64 // all of its memory, and what is reserved for that
}

type headPage struct {
	used  atomic.Uint64   // set after the slot is mapped
	slots [pageIDs]uint32 // a slot's number + 1, or 0
}

type slot struct {
	n       atomic.Uint32 // raised after the sample is in place
	spilled atomic.Bool
	base    int64
	offsets [slotSamples]uint32 // from base, ascending
	values  [slotSamples]float64
}

func (s *slot) time(i int) int64 { return s.base + int64(s.offsets[i]) }

func (s *slot) bytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(s)), slotSize) }

// clip returns which of the first n samples are in [mint, maxt]: those from lo up to hi.
func (s *slot) clip(n int, mint, maxt int64) (lo, hi int) {
	if n == 0 || s.base > maxt || s.time(n-1) < mint {
		return 0, 0
	}
	for hi = n; s.time(hi-1) > maxt; {
		hi--
	}
	for s.time(lo) < mint {
		lo++
	}
	return lo, hi
}

// A spill keeps each of its lists in time order.
type spill struct {
	ts         []int64
	vs         []float64
	histograms []histogramSample
	bytes      int // in all of them
}

// newHead starts with a random fill, so that shards which start together are
// not cut together.
func newHead(next ID) *head {
	h := &head{recent: index.NewRecent(next), spills: map[ID]*spill{}, fill: 2 + rand.Uint32N(cutFill-1)}
	h.slabs.Store(new([][]byte))
	h.minT.Store(math.MaxInt64)
	h.maxT.Store(math.MinInt64)
	return h
}

// successor reserves slots for h's series in the order of a block, whatever the
// order of their samples, so that the scan of a metric walks through memory in order.
func (h *head) successor(next ID, segments []*index.Segment) *head {
	s := newHead(next)
	if h.slotsFilled() {
		s.fill = cutFill
	}
	for id := range h.byMetric(segments) {
		page := s.table.page(id)
		if page == nil {
			page = new(headPage)
			s.table.set(id, page)
		}
		s.reserved++
		page.slots[id%pageIDs] = s.reserved
	}
	return s
}

func (h *head) slotsFilled() bool { return h.samples >= minCutSamples && 4*h.filled > h.used }

// full reports whether the samples, or the new series, take limit bytes. 0 is no limit.
func (h *head) full(limit int64) bool { return limit > 0 && max(h.bytes.Load(), h.keyBytes) >= limit }

// due reports whether the head of a shard with that many series should be cut.
func (h *head) due(series int) bool {
	return h.slotsFilled() ||
		h.spillBytes >= max(minCutSpillBytes, h.used*slotSize) ||
		h.recent.Len() >= max(minCutNewSeries, series/16)
}

// byMetric yields the series of a head that is no longer written to, in the order of a block.
func (h *head) byMetric(segments []*index.Segment) iter.Seq[ID] {
	end := ID(min(len(h.table.slots())*pageIDs, math.MaxUint32))
	return index.ByMetric(segments, seriesIn(nil, []*head{h}, math.MinInt64, math.MaxInt64, end))
}

// overlaps reports whether the head may have a sample in [mint, maxt].
func (h *head) overlaps(mint, maxt int64) bool {
	return max(h.minT.Load(), mint) <= min(h.maxT.Load(), maxt)
}

// words yields the series that have been written to, a page at a time.
func (h *head) words(yield func(ID, uint64) bool) bool {
	for base, p := range h.table.pages() {
		if !yield(base, p.used.Load()) {
			return false
		}
	}
	return true
}

// slot returns the slot of a series that has been written to, or nil.
func (h *head) slot(id ID) *slot {
	p := h.table.page(id)
	if p == nil || p.used.Load()&bit(id) == 0 {
		return nil
	}
	n := int(p.slots[id%pageIDs] - 1)
	return (*slot)(unsafe.Pointer(&(*h.slabs.Load())[n/slabSlots][n%slabSlots*slotSize]))
}

// open gives a series its slot. It calls makeRoom before it allocates.
func (h *head) open(id ID, makeRoom func(bytes int) error) (*slot, error) {
	p := h.table.page(id)
	if p == nil || p.used.Load() == 0 {
		// The first write to a page since the cut copies its spans too.
		if err := makeRoom(int(unsafe.Sizeof(*p) + unsafe.Sizeof(pageTimes{}))); err != nil {
			return nil, err
		}
	}
	if p == nil {
		p = new(headPage)
		h.table.set(id, p)
	}
	if p.slots[id%pageIDs] == 0 {
		h.reserved++
		p.slots[id%pageIDs] = h.reserved
	}
	slabs, i := *h.slabs.Load(), int(p.slots[id%pageIDs]-1)/slabSlots
	if i >= len(slabs) || slabs[i] == nil {
		if err := makeRoom(slabSlots * slotSize); err != nil {
			return nil, err
		}
		slab, err := mapped.Allocate(slabSlots * slotSize)
		if err != nil {
			return nil, err
		}
		grown := make([][]byte, max(len(slabs), i+1))
		copy(grown, slabs)
		grown[i] = slab
		h.slabs.Store(&grown)
	}
	p.used.Or(bit(id))
	h.used++
	h.bytes.Add(int64(slotSize))
	return h.slot(id), nil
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
	n := s.n.Load()
	if n == 0 {
		s.base = t
	}
	offset := uint64(t - s.base)
	inOrder := n == 0 || t > s.base+int64(s.offsets[n-1])
	if v.histogram != nil || n == slotSamples || !inOrder || offset > math.MaxUint32 {
		size := 32 + len(v.histogram) // with the slack of growing slices
		if !s.spilled.Load() {
			size += 128
		}
		if err := makeRoom(size); err != nil {
			return err
		}
		h.spill(id, t, v, size)
		s.spilled.Store(true)
		h.samples++
		return nil
	}
	h.samples++
	s.offsets[n], s.values[n] = uint32(offset), v.float
	s.n.Store(n + 1)
	if n+1 == h.fill {
		h.filled++
	}
	return nil
}

func (h *head) spill(id ID, t int64, v value, size int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	sp := h.spills[id]
	if sp == nil {
		sp = new(spill)
		h.spills[id] = sp
	}
	if v.histogram != nil {
		i, _ := searchHistograms(sp.histograms, t)
		sp.histograms = slices.Insert(sp.histograms, i, histogramSample{t, slices.Clone(v.histogram)})
	} else {
		i, _ := slices.BinarySearch(sp.ts, t)
		sp.ts, sp.vs = slices.Insert(sp.ts, i, t), slices.Insert(sp.vs, i, v.float)
	}
	sp.bytes += size
	h.spillBytes += size
	h.bytes.Add(int64(size))
}

// read adds a series' samples in r's window to r.
func (h *head) read(id ID, r *Reader) error {
	s := h.slot(id)
	if s == nil {
		return nil
	}
	n := int(s.n.Load())
	spilled := s.spilled.Load()
	if spilled {
		// The slot may have filled up since, and to read on in the spill would leave a hole.
		h.mu.RLock()
		defer h.mu.RUnlock()
		n = int(s.n.Load())
	}
	if lo, hi := s.clip(n, r.MinT, r.MaxT); lo < hi {
		start := len(r.T)
		r.T, r.V = slices.Grow(r.T, hi-lo)[:start+hi-lo], append(r.V, s.values[lo:hi]...)
		ts, base := r.T[start:], s.base
		for i, offset := range s.offsets[lo:hi] {
			ts[i] = base + int64(offset)
		}
		r.noteRun(start)
	}
	if spilled {
		return h.spills[id].read(r)
	}
	return nil
}

func (sp *spill) read(r *Reader) error {
	lo, _ := slices.BinarySearch(sp.ts, r.MinT)
	hi, found := slices.BinarySearch(sp.ts, r.MaxT)
	if found {
		hi++
	}
	histograms := clipHistograms(sp.histograms, r.MinT, r.MaxT)
	r.floatBytes += int64(floatBytes * (hi - lo))
	r.histogramBytes += int64(histogramSample{}.size() * len(histograms)) // their data stays where it is
	if err := r.reserve(); err != nil {
		return err
	}
	start := len(r.T)
	r.T, r.V = append(r.T, sp.ts[lo:hi]...), append(r.V, sp.vs[lo:hi]...)
	r.noteRun(start)
	r.loose = append(r.loose, histograms...)
	return nil
}

func (h *head) Retain() { h.refs.Add(1) }

func (h *head) Release() {
	if h.refs.Add(-1) == 0 {
		for _, slab := range *h.slabs.Swap(nil) {
			if slab != nil {
				mapped.Free(slab)
			}
		}
		h.freed()
	}
}
