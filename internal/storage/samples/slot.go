package samples

import (
	"math"
	"slices"
	"sync/atomic"
	"unsafe"

	promvalue "github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

const (
	slotSize    = int(unsafe.Sizeof(slot{}))
	slotSamples = 18 // in a narrow slot
	wideSamples = 9
)

// A slot holds some floats of one series, in time order, in two cache lines.
// Readers take no lock: a sample is in place before the state counts it.
//
// Most series are counters, or gauges in whole units, whose values are their slot's
// first one plus a float32, to the last bit. Their slots are narrow. Any other
// series gets wide slots, which keep values whole and hold half as many.
type slot struct {
	state  atomic.Uint32
	next   atomic.Uint32 // the number + 1 of the slot that continues this one, which is then final
	firstT int64
	firstV float64
	rest   [13]uint64 // the other samples: a narrow or a wide
}

type narrow struct {
	changes [slotSamples - 1]float32 // since firstV
	gaps    [slotSamples - 1]uint16  // from the time before
}

type wide struct {
	values [wideSamples - 1]float64
	gaps   [wideSamples - 1]uint32
}

// A slotState is the count of samples, some flags, and the milliseconds from the first sample to the last.
type slotState uint32

const (
	countMask slotState = 1<<5 - 1
	isWide    slotState = 1 << 5
	hasDrop   slotState = 1 << 6 // some value is not at least the one before it
	hasMarker slotState = 1 << 7 // some value is a stale marker
	hasSpill  slotState = 1 << 8 // the series has spilled; set only in its first slot

	spanShift = 9
	maxSpan   = math.MaxUint32 >> spanShift
)

func (st slotState) len() int    { return int(st & countMask) }
func (st slotState) span() int64 { return int64(st >> spanShift) }

func (s *slot) load() slotState { return slotState(s.state.Load()) }
func (s *slot) spilled() bool   { return s.load()&hasSpill != 0 }
func (s *slot) narrow() *narrow { return (*narrow)(unsafe.Pointer(&s.rest)) }
func (s *slot) wide() *wide     { return (*wide)(unsafe.Pointer(&s.rest)) }

// prefetch may be called on nil.
func (s *slot) prefetch() {
	if s != nil {
		chunk.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(s)), slotSize))
	}
}

func (s *slot) value(st slotState, i int) float64 {
	switch {
	case i == 0:
		return s.firstV
	case st&isWide != 0:
		return s.wide().values[i-1]
	}
	return s.firstV + float64(s.narrow().changes[i-1])
}

// gap returns the time from sample i to the next.
func (s *slot) gap(st slotState, i int) int64 {
	if st&isWide != 0 {
		return int64(s.wide().gaps[i])
	}
	return int64(s.narrow().gaps[i])
}

// precedes reports whether all samples are before t.
func (s *slot) precedes(t int64) bool {
	st := s.load()
	return st.len() == 0 || s.firstT+st.span() < t
}

// add stores a sample that the slot precedes, and reports whether it fitted.
func (s *slot) add(t int64, v float64) bool {
	st := s.load()
	n := st.len()
	if n == 0 {
		s.firstT, s.firstV = t, v
	} else {
		span := uint64(t - s.firstT)
		gap, change := span-uint64(st.span()), float32(v-s.firstV)
		switch {
		case span > maxSpan:
			return false
		case st&isWide == 0 && n < slotSamples && gap <= math.MaxUint16 && math.Float64bits(s.firstV+float64(change)) == math.Float64bits(v) && !math.IsNaN(v):
			s.narrow().changes[n-1], s.narrow().gaps[n-1] = change, uint16(gap)
		case n == 1 || st&isWide != 0 && n < wideSamples: // nobody reads the rest of a slot with one sample
			st |= isWide
			s.wide().values[n-1], s.wide().gaps[n-1] = v, uint32(gap)
		default:
			return false
		}
		if st += slotState(gap) << spanShift; !(v >= s.value(st, n-1)) {
			st |= hasDrop
		}
	}
	if promvalue.IsStaleNaN(v) {
		st |= hasMarker
	}
	s.state.Store(uint32(st + 1))
	return true
}

// clip finds the samples in [mint, maxt]: from lo to hi, at the times first and last. If there are none, lo > hi.
func (s *slot) clip(st slotState, mint, maxt int64) (lo, hi int, first, last int64) {
	if st.len() == 0 {
		return 0, -1, 0, 0
	}
	hi, first, last = st.len()-1, s.firstT, s.firstT+st.span()
	if max(first, mint) > min(last, maxt) {
		return 0, -1, 0, 0
	}
	for ; last > maxt; hi-- {
		last -= s.gap(st, hi-1)
	}
	for ; first < mint; lo++ {
		first += s.gap(st, lo)
	}
	return lo, hi, first, last
}

// decode appends the samples in [mint, maxt].
func (s *slot) decode(mint, maxt int64, ts []int64, vs []float64) ([]int64, []float64) {
	st := s.load()
	lo, hi, t, _ := s.clip(st, mint, maxt)
	if lo > hi {
		return ts, vs
	}
	n := hi - lo + 1
	ts, vs = slices.Grow(ts, n)[:len(ts)+n], slices.Grow(vs, n)[:len(vs)+n]
	newTs, newVs := ts[len(ts)-n:], vs[len(vs)-n:]
	newTs[0], newVs[0] = t, s.value(st, lo)
	newTs, newVs = newTs[1:n], newVs[1:n]
	if st&isWide != 0 {
		for i, gap := range s.wide().gaps[lo:hi] {
			t += int64(gap)
			newTs[i] = t
		}
		copy(newVs, s.wide().values[lo:hi])
		return ts, vs
	}
	first, gaps, changes := s.firstV, s.narrow().gaps[lo:hi], s.narrow().changes[lo:hi]
	for i, gap := range gaps {
		t += int64(gap)
		newTs[i], newVs[i] = t, first+float64(changes[i])
	}
	return ts, vs
}

// addEnds adds the samples to series i of e.
func (s *slot) addEnds(i int, e *chunk.Ends) {
	st := s.load()
	if st.len() == 0 || !e.Overlaps(s.firstT, s.firstT+st.span()) {
		return
	}
	const fewSteps = 2 // beyond which it is quicker to add up the gaps once
	if st&hasMarker != 0 || e.Grid.Len > fewSteps || e.Watches() {
		var ts [slotSamples]int64
		var vs [slotSamples]float64
		mint, maxt := e.Bounds()
		times, values := s.decode(mint, maxt, ts[:0], vs[:0])
		e.AddSamples(i, times, values)
		return
	}
	for step := range e.Grid.Len {
		mint, maxt := e.Window(step)
		if lo, hi, first, last := s.clip(st, mint, maxt); lo <= hi {
			e.Add(i, step, hi-lo+1, first, last, s.value(st, lo), s.value(st, hi), st&hasDrop == 0)
		}
	}
}
