package samples

import (
	"math"
	"slices"
	"sync/atomic"
	"unsafe"

	promvalue "github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

const slotSize = int(unsafe.Sizeof(slot{}))

// A slot holds some floats of one series, in time order: the first whole, and the rest in two columns.
// Readers take no lock: a sample is in place before the state counts it.
//
// A series that keeps to its interval has no column of times, and a constant has none of values.
// A column that turns out too narrow is replaced by a wider copy.
type slot struct {
	state  atomic.Uint32
	next   atomic.Uint32 // the number + 1 of the slot that continues this one, which is then final
	times  atomic.Uint32 // a column of each gap less the interval
	values atomic.Uint32 // a column of each change, if all values are integers, or else a raw one
	firstT int64
	firstV float64
}

// A slotState is the count of samples, some flags, and the interval: the milliseconds from the first sample to the second.
type slotState uint32

const (
	countMask slotState = 1<<7 - 1
	hasDrop   slotState = 1 << 7 // some value is not at least the one before it
	hasMarker slotState = 1 << 8 // some value is a stale marker
	hasSpill  slotState = 1 << 9 // the series has spilled; set only in its first slot

	intervalShift   = 10
	longestInterval = math.MaxUint32 >> intervalShift
	longestSpan     = math.MaxInt32 // from a slot's first sample to its last
)

func (st slotState) len() int        { return int(st & countMask) }
func (st slotState) interval() int64 { return int64(st >> intervalShift) }

func (s *slot) load() slotState { return slotState(s.state.Load()) }
func (s *slot) spilled() bool   { return s.load()&hasSpill != 0 }

// fetchColumns brings the columns of some slots, which may be nil, into the processor's cache. It returns its scratch space.
func (h *head) fetchColumns(slots []*slot, lines []uintptr) []uintptr {
	const lineBytes = 64
	lines = lines[:0]
	for _, s := range slots {
		if s == nil {
			continue
		}
		n := s.load().len()
		for _, c := range [...]column{column(s.times.Load()), column(s.values.Load())} {
			if c != 0 {
				first := uintptr(h.slabs.Load().items(c).first)
				for at := 0; at < n*c.width().bytes(); at += lineBytes {
					lines = append(lines, first+uintptr(at))
				}
			}
		}
	}
	loadLines(lines)
	return lines
}

// slotFloats is what a slot held at one moment.
type slotFloats struct {
	slotState
	firstT        int64
	firstV        float64
	times, values items
}

// readFrom loads each thing before that which it leads to. A column may be newer than the count, and then has all that the older one had.
func (f *slotFloats) readFrom(h *head, s *slot) {
	f.slotState = s.load()
	times, values := column(s.times.Load()), column(s.values.Load())
	slabs := h.slabs.Load()
	f.firstT, f.firstV, f.times, f.values = s.firstT, s.firstV, slabs.items(times), slabs.items(values)
}

// clipPunctual finds the samples in [mint, maxt] of a slot that has some, and no column of times: from lo to hi. If there are none, lo > hi.
func (st slotState) clipPunctual(firstT, mint, maxt int64) (lo, hi int) {
	from, to := max(mint, firstT), min(maxt, firstT+int64(st.len()-1)*st.interval())
	if from > to {
		return 0, -1
	}
	interval := max(uint32(st.interval()), 1)
	return int((uint32(from-firstT) + interval - 1) / interval), int(uint32(to-firstT) / interval)
}

// clip finds the samples in [mint, maxt]: from lo to hi, at the times first and last. If there are none, lo > hi.
func (f *slotFloats) clip(mint, maxt int64) (lo, hi int, first, last int64) {
	if f.len() == 0 {
		return 0, -1, 0, 0
	}
	interval := f.interval()
	if f.times.width == noWidth {
		lo, hi = f.clipPunctual(f.firstT, mint, maxt)
		return lo, hi, f.firstT + int64(lo)*interval, f.firstT + int64(hi)*interval
	}
	hi = f.len() - 1
	last = f.firstT + int64(hi)*interval + f.times.sum(0, hi)
	if max(f.firstT, mint) > min(last, maxt) {
		return 0, -1, 0, 0
	}
	for ; last > maxt; hi-- {
		last -= interval + f.times.at(hi)
	}
	// Scrapes are seldom late by much, so the search begins where the first would be if they were punctual.
	if mint > f.firstT {
		lo = min(int(uint32(mint-f.firstT)/uint32(interval)), hi)
	}
	first = f.firstT + int64(lo)*interval + f.times.sum(0, lo)
	for ; lo > 0 && first > mint; lo-- {
		first -= interval + f.times.at(lo)
	}
	for ; first < mint; lo++ {
		first += interval + f.times.at(lo+1)
	}
	return lo, hi, first, last
}

// valuesAt returns the values of two samples, of which lo is not the later.
func (f *slotFloats) valuesAt(lo, hi int) (float64, float64) {
	switch f.values.width {
	case noWidth:
		return f.firstV, f.firstV
	case rawWidth:
		raw := itemsOf[float64](f.values, hi+1)
		return raw[lo], raw[hi]
	}
	x := int64(f.firstV) + f.values.sum(0, lo)
	return float64(x), float64(x + f.values.sum(lo, hi))
}

// decode appends the samples in [mint, maxt].
func (f *slotFloats) decode(mint, maxt int64, ts []int64, vs []float64) ([]int64, []float64) {
	lo, hi, t, _ := f.clip(mint, maxt)
	if lo > hi {
		return ts, vs
	}
	n := hi - lo + 1
	ts, vs = slices.Grow(ts, n)[:len(ts)+n], slices.Grow(vs, n)[:len(vs)+n]
	newTs, newVs := ts[len(ts)-n:], vs[len(vs)-n:]
	addUp(newTs, f.times, lo, t, f.interval())
	switch f.values.width {
	case noWidth:
		for i := range newVs {
			newVs[i] = f.firstV
		}
	case rawWidth:
		copy(newVs, itemsOf[float64](f.values, hi+1)[lo:])
	default:
		addUp(newVs, f.values, lo, int64(f.firstV)+f.values.sum(0, lo), 0)
	}
	return ts, vs
}

// addEnds adds the samples to series i of e. It may overwrite r's series.
func (f *slotFloats) addEnds(i int, e *chunk.Ends, r *Reader) {
	const fewSteps = 2 // beyond which it is quicker to add up the columns once
	if f.slotState&hasMarker != 0 || e.Grid.Len > fewSteps || e.Watches() && f.times.width != noWidth {
		mint, maxt := e.Bounds()
		if r.T, r.V = f.decode(mint, maxt, r.T[:0], r.V[:0]); len(r.T) > 0 {
			e.AddSamples(i, r.T, r.V)
		}
		return
	}
	if e.Watches() {
		if lo, hi, first, last := f.clip(e.Bounds()); lo <= hi {
			e.WatchPunctual(i, first, last, f.interval())
		}
	}
	for step := range e.Grid.Len {
		if lo, hi, first, last := f.clip(e.Window(step)); lo <= hi {
			firstV, lastV := f.valuesAt(lo, hi)
			e.Add(i, step, hi-lo+1, first, last, firstV, lastV, f.slotState&hasDrop == 0)
		}
	}
}

// markerFlag returns the flag that a slot with this value needs.
func markerFlag(v float64) slotState {
	if promvalue.IsStaleNaN(v) {
		return hasMarker
	}
	return 0
}
