package kernel

import (
	"math"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// The functions in this file share work between overlapping windows, by the method of van Herk and
// Gil-Werman. Every window contains exactly one time that is a multiple of its width. The window's
// pivot is its last sample up to that time, or else its first sample. Neighbouring windows share a
// pivot. So one pass backward from the pivot summarises the earlier part of each of them, and one pass
// forward the later part.
//
// Nothing is ever subtracted from a summary, so a NaN or a huge value leaves no trace once it has left
// the window. Pivots depend only on time, so a window is added up in the same order whatever grid it
// is part of.

const (
	// fewSamples is the most samples for which a window is always folded (fold.go).
	fewSamples = 100
	// tolerance bounds the relative difference from Prometheus of a result that slid.
	tolerance = 1e-10
	epsilon   = 0x1p-53 // the relative error of one rounding
	// Beyond these sizes, a square or a sum may overflow or lose bits in one order and not another.
	tiny, huge = 1e-130, 1e130
)

// moments summarise some samples, in fields whose meaning is up to each function.
type moments struct{ x, y, xx, xy, size float64 }

// A slider is the arithmetic of one function.
type slider struct {
	// extend adds samples to m, from j in direction dir (1 or -1), up to but not including end.
	extend func(b *batch, m *moments, pivot, j, end, dir int)
	// finish returns the result of window i, or steps.Absent if its error may be over the tolerance.
	finish func(b *batch, i, pivot int, earlier, later *moments) float64
	// fold fills out with the results of the windows from the given one on.
	fold func(b *batch, from int, out []float64)
}

// runIfAllowed is run for a slider whose results may differ from its fold's.
func (s slider) runIfAllowed(b *batch, out []float64) {
	if b.Approximate {
		s.run(b, out)
	} else {
		s.fold(b, 0, out)
	}
}

func (s slider) run(b *batch, out []float64) {
	if b.widest() <= fewSamples {
		s.fold(b, 0, out)
		return
	}
	b.placePivots()
	b.halves = resize(b.halves, b.Len+1)
	m, pivot, j := &b.halves[b.Len], -1, 0
	for i := b.Len - 1; i >= 0; i-- {
		if b.pivots[i] != pivot {
			pivot, j, *m = b.pivots[i], b.pivots[i]-1, moments{}
		}
		if end := b.lo[i] - 1; j > end {
			s.extend(b, m, pivot, j, end, -1)
			j = end
		}
		b.halves[i] = *m
	}
	pivot = -1
	for i, end := range b.hi {
		if b.pivots[i] != pivot {
			pivot, j, *m = b.pivots[i], b.pivots[i], moments{}
		}
		if j < end {
			s.extend(b, m, pivot, j, end, 1)
			j = end
		}
		if out[i] = steps.Absent; end-b.lo[i] > fewSamples {
			out[i] = s.finish(b, i, pivot, &b.halves[i], m)
		}
	}
	for from := 0; from < len(out); from++ {
		to := from
		for to < len(out) && steps.IsAbsent(out[to]) {
			to++
		}
		if from < to {
			s.fold(b, from, out[from:to])
		}
		from = to
	}
}

// placePivots sets the pivot of each window. That of an empty one is its lo.
func (b *batch) placePivots() {
	b.pivots = resize(b.pivots, b.Len)
	end, past := b.Start, b.Start%b.Width
	if past < 0 {
		past += b.Width
	}
	multiple, through := end-past-b.Width, 0 // through counts the samples up to the multiple
	for i, lo := range b.lo {
		if ahead := end - multiple; ahead >= b.Width {
			multiple = end - ahead%b.Width
			share := float64(end-multiple) / float64(b.Width)
			through = countThrough(b.ts, multiple, b.hi[i]-int(share*float64(b.hi[i]-lo)))
		}
		b.pivots[i], end = max(through-1, lo), end+b.Step
	}
}

// twoSum returns a+b rounded, and what the rounding lost (Knuth).
func twoSum(a, b float64) (sum, lost float64) {
	sum = a + b
	fromB := sum - a
	return sum, (a - (sum - fromB)) + (b - fromB)
}

// totals is the sum, always with Prometheus's bits. Both keep what their roundings lose in a second
// float. All that is lost is a multiple of the last bit of the least value, so unless the values differ
// vastly in size, that float is exact, and both round the true sum once.
func totals(b *batch, out []float64) {
	if b.wholeTotals(false, out) {
		return
	}
	least := 0.0 // until a window slides
	slider{
		extend: extendSum,
		finish: func(b *batch, i, _ int, earlier, later *moments) float64 {
			if least == 0 {
				least = leastSize(b.vs)
			}
			n, size := float64(b.hi[i]-b.lo[i]), earlier.size+later.size
			if !(size < huge && n*size*(4*epsilon) < least) {
				return steps.Absent
			}
			sum, _ := addHalves(earlier, later)
			return sum
		},
		fold: func(b *batch, from int, out []float64) { b.foldTotals(false, from, out) },
	}.run(b, out)
}

// leastSize returns the least magnitude of the values that are not zero, or +Inf.
func leastSize(vs []float64) float64 {
	least := math.Inf(1)
	for _, v := range vs {
		if v = math.Abs(v); v < least && v != 0 {
			least = v
		}
	}
	return least
}

// means is the mean. Prometheus divides its two floats one by one, so its last bit depends on the
// order of adding, unless nothing was lost.
func means(b *batch, out []float64) {
	if b.wholeTotals(true, out) {
		return
	}
	slider{
		extend: extendSum,
		finish: func(b *batch, i, _ int, earlier, later *moments) float64 {
			sum, rest := addHalves(earlier, later)
			n, size := float64(b.hi[i]-b.lo[i]), earlier.size+later.size
			switch {
			case size != 0 && !(size > tiny && size < huge && n*n*size*(2*epsilon*epsilon/tolerance) <= math.Abs(sum)):
				return steps.Absent
			case rest != 0:
				quotient := sum / n
				return quotient + (math.FMA(-quotient, n, sum)+rest)/n
			}
			return sum / n
		},
		fold: func(b *batch, from int, out []float64) { b.foldTotals(true, from, out) },
	}.runIfAllowed(b, out)
}

// addHalves returns a window's sum rounded, and what the rounding lost.
func addHalves(earlier, later *moments) (sum, rest float64) {
	sum, rest = twoSum(earlier.x, later.x)
	return twoSum(sum, rest+(earlier.y+later.y))
}

// extendSum keeps the sum in x, and what its roundings have lost in y.
func extendSum(b *batch, m *moments, _, j, end, dir int) {
	vs, sum, lost, size := b.vs, m.x, m.y, m.size
	for ; j != end; j += dir {
		next, carry := twoSum(sum, vs[j])
		sum, lost, size = next, lost+carry, size+math.Abs(vs[j])
	}
	m.x, m.y, m.size = sum, lost, size
}

// wholeTotals fills out from prefix sums if the values are whole numbers, too small for any sum of a
// window to round. Then every way of adding gives the same bits.
func (b *batch) wholeTotals(mean bool, out []float64) bool {
	b.integers = resize(b.integers, len(b.vs)+1)
	before := b.integers
	if size, ok := prefixSums(b.vs, before); !ok || float64(size)*float64(b.widest()) >= 1<<52 {
		return false
	}
	for i, lo := range b.lo {
		hi := b.hi[i]
		if out[i] = float64(before[hi] - before[lo]); lo == hi {
			out[i] = steps.Absent
		} else if mean {
			out[i] /= float64(hi - lo)
		}
	}
	return true
}

// prefixSumsPortable sets before[j] to the sum of vs[:j], which may wrap, if all are whole. No value's
// magnitude is over size + 1.
//
//go:noinline // inlined, its loop spills registers
func prefixSumsPortable(vs []float64, before []int64) (size int64, ok bool) {
	var sum int64
	before[0], before = 0, before[1:][:len(vs)]
	for j, v := range vs {
		x := int64(v)
		if float64(x) != v {
			return 0, false
		}
		sum, size = sum+x, size|(x^x>>63)
		before[j] = sum
	}
	return size, true
}

// spread is the variance or its root. It adds up the values' distances y from the pivot's, and in
// xx their squares.
func spread(root bool) func(*batch, []float64) {
	s := slider{extend: extendSquares, fold: func(b *batch, from int, out []float64) { b.foldSpreads(root, from, out) }}
	s.finish = func(b *batch, i, pivot int, earlier, later *moments) float64 {
		n, size := float64(b.hi[i]-b.lo[i]), earlier.size+later.size
		mean, meanSquare := (earlier.y+later.y)/n, (earlier.xx+later.xx)/n
		variance := meanSquare - float64(mean*mean)
		// Our error grows with the mean square, and Prometheus's with the level of the values.
		level := (math.Abs(b.vs[pivot]) + size/n) * (4 * epsilon / tolerance)
		switch {
		case size != 0 && !(size > tiny && size < huge && level*level < variance && n*meanSquare*(4*epsilon/tolerance) < variance):
			return steps.Absent
		case root:
			return math.Sqrt(variance)
		}
		return variance
	}
	return s.runIfAllowed
}

func extendSquares(b *batch, m *moments, pivot, j, end, dir int) {
	vs, base, sum, squares, size := b.vs, b.vs[pivot], m.y, m.xx, m.size
	for ; j != end; j += dir {
		y := vs[j] - base
		sum, squares, size = sum+y, squares+float64(y*y), size+math.Abs(y)
	}
	m.y, m.xx, m.size = sum, squares, size
}

// regression is the slope of the least-squares line, or its value some time ahead. It adds up the
// samples' distances from the pivot: x in milliseconds, and y.
func regression(predict bool) func(*batch, []float64) {
	s := slider{extend: extendProducts, fold: func(b *batch, from int, out []float64) { b.foldLines(predict, from, out) }}
	s.finish = func(b *batch, i, pivot int, earlier, later *moments) float64 {
		m := moments{earlier.x + later.x, earlier.y + later.y, earlier.xx + later.xx, earlier.xy + later.xy, earlier.size + later.size}
		return b.fitLine(i, pivot, &m, predict)
	}
	return s.runIfAllowed
}

func extendProducts(b *batch, m *moments, pivot, j, end, dir int) {
	ts, vs := b.ts, b.vs[:len(b.ts)]
	origin, base, sumX, sumY, sumXX, sumXY, size := ts[pivot], vs[pivot], m.x, m.y, m.xx, m.xy, m.size
	for ; j != end; j += dir {
		x, y := float64(ts[j]-origin), vs[j]-base
		sumX, sumY, sumXX, sumXY, size = sumX+x, sumY+y, sumXX+float64(x*x), sumXY+float64(x*y), size+math.Abs(y)
	}
	m.x, m.y, m.xx, m.xy, m.size = sumX, sumY, sumXX, sumXY, size
}

func (b *batch) fitLine(i, pivot int, m *moments, predict bool) float64 {
	base, origin := b.vs[pivot], b.origin(i, predict)
	switch {
	case m.size == 0 && predict:
		return 0*b.param(0, i) + b.vs[b.lo[i]]
	case m.size == 0:
		return 0
	}
	n, first, last := float64(b.hi[i]-b.lo[i]), b.ts[b.lo[i]], b.ts[b.hi[i]-1]
	meanX := m.x / n
	perVariation := 1 / (m.xx - float64(m.x*meanX))
	slope := (m.xy - float64(meanX*m.y)) * perVariation // per millisecond

	// Prometheus rounds a few times at the scale of the samples, and we round n times at the scale
	// of their distances from the pivot. The doubt bounds both errors, in units of epsilon.
	reach := float64(max(origin-first, last-origin))
	level := float64(n*math.Abs(base)) + m.size
	theirs := 8 * float64(reach*(level+float64(n*reach*math.Abs(slope))))
	ours := float64(n * (float64(float64(last-first)*m.size) + float64(m.xx*math.Abs(slope))))
	result, doubt := slope*1000, (theirs+ours)*math.Abs(perVariation)*1000
	if predict {
		ahead := b.param(0, i)
		result = base + m.y/n + float64(slope*(float64(origin-b.ts[pivot])-meanX+float64(ahead*1000)))
		doubt = float64(doubt*(reach/1000+math.Abs(ahead))) + 4*level/n + m.size
	}
	if m.size > tiny && level < huge && doubt*(epsilon/tolerance) < math.Abs(result) {
		return result
	}
	return steps.Absent
}
