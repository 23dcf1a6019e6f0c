package scan

import (
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	// memoSteps is the longest grid that is remembered. Over more, a kernel costs about as little
	// as looking up its results.
	memoSteps = 8
	pageCells = 32
)

// A Memo remembers what kernels gave for single series at single steps. Dashboards ask for the
// newest steps of the same series again and again, each with its own filter and grouping, and a
// late sender makes them ask again for series that have not changed.
//
// A value is used only while its series' revision shows that its window is as it was. A Memo
// also keeps the partials of settled series. It is safe for concurrent use, and may serve any
// number of shards.
type Memo struct {
	// MinSettled is the fewest series of a shard whose partial is kept: fewer cost less
	// to read again than their partial does to merge.
	MinSettled int

	sheets  *lru.Cache[sheetKey, *sheet]
	settled *lru.Cache[settledKey, *settled]
}

// NewMemo returns a memo that holds up to limit bytes. A series at a step takes 16.
func NewMemo(limit int64) *Memo {
	return &Memo{32, lru.New[sheetKey, *sheet](limit / 8 * 5), lru.New[settledKey, *settled](limit / 8 * 3)}
}

// A sheet has one function's values over one window of one shard, by series id.
type sheet struct {
	key   sheetKey
	pages []atomic.Pointer[page]
	size  atomic.Int64
}

type sheetKey struct {
	epoch      uint64
	function   string
	end, width int64
}

type page [pageCells]cell

type cell struct {
	version atomic.Uint64 // 0 if empty; beingWritten; or what versionOf gave
	bits    atomic.Uint64
}

const beingWritten = math.MaxUint64

// versionOf is the same for two revisions of a series only if they have the same samples in a
// window. The series must reach into the window.
func versionOf(r samples.Revision, end int64) uint64 {
	return uint64(r.Insertions)<<32 | uint64(1+max(0, end-r.Last))
}

// A recall is one scan's use of a memo.
type recall struct {
	memo   *Memo // nil if the scan has no use for one
	view   *samples.View
	sheets []*sheet // by step
}

// open finds the sheets for g's steps, if they are few enough.
func (r *recall) open(m *Memo, v *samples.View, p *pipeline, g steps.Grid) {
	if g.Len > memoSteps || p.width >= math.MaxInt32 {
		return
	}
	generation := v.Generation()
	r.memo, r.view = m, v
	for i := range g.Len {
		key := sheetKey{generation.Epoch, p.function, g.At(i), p.width}
		s, ok := m.sheets.Get(key)
		if pages := int(generation.Next)/pageCells + 1; !ok || len(s.pages) < pages {
			s = &sheet{key: key, pages: make([]atomic.Pointer[page], pages+pages/8)} // with room for new series
			s.size.Store(int64(256 + 8*len(s.pages)))
			m.sheets.Put(key, s, s.size.Load())
		}
		r.sheets = append(r.sheets, s)
	}
}

// close charges the memo for what the sheets have grown by.
func (r *recall) close() {
	for _, s := range r.sheets {
		r.memo.sheets.Put(s.key, s, s.size.Load())
	}
	clear(r.sheets)
	*r = recall{sheets: r.sheets[:0]}
}

// fill puts what is known of a series into row. All that is not lies from first up to end.
func (r *recall) fill(row []float64, id samples.ID, revision samples.Revision) (first, end int) {
	first = len(r.sheets)
	for i, s := range r.sheets {
		if revision.Last <= s.key.end-s.key.width {
			row[i] = steps.Absent
			continue
		}
		if p := s.pages[id/pageCells].Load(); p != nil {
			c, version := &p[id%pageCells], versionOf(revision, s.key.end)
			if c.version.Load() == version {
				if row[i] = math.Float64frombits(c.bits.Load()); c.version.Load() == version {
					continue
				}
			}
		}
		first, end = min(first, i), i+1
	}
	return first, end
}

// keep remembers steps of a row that were computed after the revision was taken.
func (r *recall) keep(row []float64, first, end int, id samples.ID, revision samples.Revision) {
	for i := first; i < end && revision.Current; i++ {
		s := r.sheets[i]
		slot := &s.pages[id/pageCells]
		if slot.Load() == nil && slot.CompareAndSwap(nil, new(page)) {
			s.size.Add(int64(unsafe.Sizeof(page{})))
		}
		c := &slot.Load()[id%pageCells]
		if c.version.Swap(beingWritten) != beingWritten {
			c.bits.Store(math.Float64bits(row[i]))
			c.version.Store(versionOf(revision, s.key.end))
		}
	}
}
