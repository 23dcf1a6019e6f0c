package kernel

import (
	"math"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// The functions in this file slide, after van Herk and Gil-Werman. Every window holds exactly one
// multiple of its width, and its pivot is its last sample up to that time, or else its first.
// Neighbouring windows share a pivot, so one pass backward from it summarises the earlier half of
// them all, and one pass forward the later half.
//
// Nothing is ever subtracted from a summary, so a NaN or a huge value leaves no trace once it has
// left the window. And as the clock alone places the pivots, a window is added up in the same
// order whatever grid it is part of.

const (
	// fewSamples is the most for which a mean, a variance or a regression is folded. Then
	// it has Prometheus's bits, which matter where a query subtracts two results that should be equal.
	fewSamples = 100
	// tolerance bounds the relative difference from Prometheus of a result that slid.
	tolerance = 1e-10
	epsilon   = 0x1p-53 // the relative error of one rounding
	// Beyond these sizes, a square or a sum may overflow or lose bits in one order and not another.
	tiny, huge = 1e-130, 1e130
)

// placePivots sets the pivot of each window. That of an empty one is its lo.
func (b *batch) placePivots() {
	b.halves = resize(b.halves, b.Len)
	end, past := b.Start, b.Start%b.Width
	if past < 0 {
		past += b.Width
	}
	multiple, through := end-past-b.Width, 0 // through counts the samples up to the multiple
	for i := range b.bounds {
		w := &b.bounds[i]
		if ahead := end - multiple; ahead >= b.Width {
			if multiple += b.Width; ahead >= 2*b.Width {
				multiple = end - (end-multiple)%b.Width
			}
			share := float64(end-multiple) / float64(b.Width)
			through = countThrough(b.ts, multiple, w.hi-int(share*float64(w.hi-w.lo)))
		}
		w.pivot, end = max(through-1, w.lo), end+b.Step
	}
}

// moments summarise half a window, in fields whose meaning is up to each function.
type moments struct{ x, y, xx, xy, size float64 }

// extreme is the greatest of the values times sign, or the time of its last occurrence. It is NaN
// only if all values are.
func extreme(sign float64, wantTime bool) func(*batch, []float64) {
	return func(b *batch, out []float64) {
		b.placePivots()
		b.integers = resize(b.integers, b.Len)
		vs, earlier := b.vs, b.integers
		// Of equal values, which may be zeros of either sign, Prometheus takes the first.
		pivot, j, best, most := -1, 0, 0, 0.0
		for i := len(out) - 1; i >= 0; i-- {
			w := b.bounds[i]
			if w.lo == w.hi {
				continue
			}
			if w.pivot != pivot {
				pivot, j, best, most = w.pivot, w.pivot-1, w.pivot, sign*vs[w.pivot]
			}
			for ; j >= w.lo; j-- {
				if v := sign * vs[j]; !(v < most) && v == v && (v != most || !wantTime) {
					best, most = j, v
				}
			}
			earlier[i] = int64(best)
		}
		pivot = -1
		for i, w := range b.bounds {
			if w.lo == w.hi {
				out[i] = steps.Absent
				continue
			}
			if w.pivot != pivot {
				pivot, j, best, most = w.pivot, w.pivot+1, w.pivot, sign*vs[w.pivot]
			}
			for ; j < w.hi; j++ {
				if v := sign * vs[j]; !(v < most) && replaces(v, most, wantTime) {
					best, most = j, v
				}
			}
			winner := int(earlier[i])
			if replaces(most, sign*vs[winner], wantTime) {
				winner = best
			}
			if out[i] = vs[winner]; wantTime {
				out[i] = seconds(b.ts[winner])
			}
		}
	}
}

// replaces reports whether a later value becomes the greatest.
func replaces(later, most float64, ifEqual bool) bool {
	return later > most || most != most || ifEqual && later == most
}

// twoSum returns a+b rounded, and what the rounding lost (Knuth).
func twoSum(a, b float64) (sum, lost float64) {
	sum = a + b
	fromB := sum - a
	return sum, (a - (sum - fromB)) + (b - fromB)
}

// total is the sum or the mean. It keeps twice a float's bits, as Prometheus does, so the two
// differ only in the last bit of a mean, and not at all for whole numbers or a constant.
func total(mean bool) func(*batch, []float64) {
	return func(b *batch, out []float64) {
		b.placePivots()
		vs := b.vs
		var sum, lost, size, carry float64
		pivot, j := -1, 0
		for i := len(out) - 1; i >= 0; i-- {
			w := b.bounds[i]
			if w.pivot != pivot {
				pivot, j, sum, lost, size = w.pivot, w.pivot-1, 0, 0, 0
			}
			for ; j >= w.lo; j-- {
				sum, carry = twoSum(sum, vs[j])
				lost, size = lost+carry, size+math.Abs(vs[j])
			}
			half := &b.halves[i]
			half.x, half.y, half.size = sum, lost, size
		}
		pivot = -1
		for i, w := range b.bounds {
			if w.pivot != pivot {
				pivot, j, sum, lost, size = w.pivot, w.pivot, 0, 0, 0
			}
			for ; j < w.hi; j++ {
				sum, carry = twoSum(sum, vs[j])
				lost, size = lost+carry, size+math.Abs(vs[j])
			}
			half, n := &b.halves[i], float64(w.hi-w.lo)
			whole, rest := twoSum(half.x, sum)
			whole, rest = twoSum(whole, rest+(half.y+lost))
			all := half.size + size
			sure := all == 0 || all > tiny && all < huge && n*n*all*(2*epsilon*epsilon/tolerance) <= math.Abs(whole)
			switch {
			case n == 0:
				out[i] = steps.Absent
			case sure && mean && n > fewSamples:
				quotient := whole / n
				out[i] = quotient + (math.FMA(-quotient, n, whole)+rest)/n
			case sure && !mean:
				out[i] = whole
			case mean:
				out[i] = foldMean(vs[w.lo:w.hi])
			default:
				out[i] = foldSum(vs[w.lo:w.hi])
			}
		}
	}
}

// spread is the variance or its root. It adds up the values' distances y from the pivot's, and
// their squares.
func spread(root bool) func(*batch, []float64) {
	return func(b *batch, out []float64) {
		b.placePivots()
		vs := b.vs
		var sum, squares, size float64
		pivot, j := -1, 0
		for i := len(out) - 1; i >= 0; i-- {
			w := b.bounds[i]
			if w.pivot != pivot {
				pivot, j, sum, squares, size = w.pivot, w.pivot-1, 0, 0, 0
			}
			for ; j >= w.lo; j-- {
				y := vs[j] - vs[pivot]
				sum, squares, size = sum+y, squares+float64(y*y), size+math.Abs(y)
			}
			half := &b.halves[i]
			half.y, half.xx, half.size = sum, squares, size
		}
		pivot = -1
		for i, w := range b.bounds {
			if w.lo == w.hi {
				out[i] = steps.Absent
				continue
			}
			if w.pivot != pivot {
				pivot, j, sum, squares, size = w.pivot, w.pivot, 0, 0, 0
			}
			for ; j < w.hi; j++ {
				y := vs[j] - vs[pivot]
				sum, squares, size = sum+y, squares+float64(y*y), size+math.Abs(y)
			}
			half, n := &b.halves[i], float64(w.hi-w.lo)
			mean, meanSquare, all := (half.y+sum)/n, (half.xx+squares)/n, half.size+size
			variance := meanSquare - float64(mean*mean)
			// Our error grows with the mean square, and Prometheus's with the level of the values.
			level := (math.Abs(vs[pivot]) + all/n) * (4 * epsilon / tolerance)
			sure := all > tiny && all < huge && level*level < variance && 3*n*meanSquare*(2*epsilon/tolerance) < variance
			if all != 0 && (n <= fewSamples || !sure) {
				variance = foldVariance(vs[w.lo:w.hi])
			}
			if out[i] = variance; root {
				out[i] = math.Sqrt(variance)
			}
		}
	}
}

// regression is the slope of the least-squares line, or its value some time ahead. It adds up the
// samples' distances from the pivot: x in milliseconds, and y.
func regression(predict bool) func(*batch, []float64) {
	return func(b *batch, out []float64) {
		b.placePivots()
		ts, vs := b.ts, b.vs
		var sumX, sumY, sumXX, sumXY, size float64
		pivot, j := -1, 0
		for i := len(out) - 1; i >= 0; i-- {
			w := b.bounds[i]
			if w.pivot != pivot {
				pivot, j, sumX, sumY, sumXX, sumXY, size = w.pivot, w.pivot-1, 0, 0, 0, 0, 0
			}
			for ; j >= w.lo; j-- {
				x, y := float64(ts[j]-ts[pivot]), vs[j]-vs[pivot]
				sumX, sumY, sumXX, sumXY, size = sumX+x, sumY+y, sumXX+float64(x*x), sumXY+float64(x*y), size+math.Abs(y)
			}
			b.halves[i] = moments{sumX, sumY, sumXX, sumXY, size}
		}
		pivot = -1
		for i, w := range b.bounds {
			if w.hi-w.lo < 2 {
				out[i] = steps.Absent
				continue
			}
			if w.pivot != pivot {
				pivot, j, sumX, sumY, sumXX, sumXY, size = w.pivot, w.pivot, 0, 0, 0, 0, 0
			}
			for ; j < w.hi; j++ {
				x, y := float64(ts[j]-ts[pivot]), vs[j]-vs[pivot]
				sumX, sumY, sumXX, sumXY, size = sumX+x, sumY+y, sumXX+float64(x*x), sumXY+float64(x*y), size+math.Abs(y)
			}
			m := &b.halves[i]
			m.x, m.y, m.xx, m.xy, m.size = m.x+sumX, m.y+sumY, m.xx+sumXX, m.xy+sumXY, m.size+size
			out[i] = b.fitLine(i, predict)
		}
	}
}

// fitLine finishes the regression of a window whose moments are whole.
func (b *batch) fitLine(i int, predict bool) float64 {
	w, m := b.bounds[i], &b.halves[i]
	ts, vs := b.ts[w.lo:w.hi], b.vs[w.lo:w.hi]
	origin, ahead := ts[0], 0.0 // Prometheus counts time from the origin
	if predict {
		origin, ahead = b.At(i)+b.Offset, b.param(0, i)
	}
	slope, intercept := 0.0, vs[0]
	if m.size != 0 {
		n, base := float64(len(ts)), b.vs[w.pivot]
		meanX := m.x / n
		perVariation := 1 / (m.xx - float64(m.x*meanX))
		slope = (m.xy - float64(meanX*m.y)) * perVariation // per millisecond

		// Prometheus rounds a few times at the scale of the samples, and we round n times at the
		// scale of their distances from the pivot.
		span := float64(ts[len(ts)-1] - ts[0])
		reach := max(math.Abs(float64(ts[0]-origin)), math.Abs(float64(ts[len(ts)-1]-origin)))
		level := float64(n*math.Abs(base)) + m.size
		theirs := 8 * float64(reach*(level+float64(n*reach*math.Abs(slope))))
		ours := float64(n * (float64(span*m.size) + float64(m.xx*math.Abs(slope))))
		result, doubt := slope*1000, (theirs+ours)*math.Abs(perVariation)*1000
		if predict {
			distance := float64(origin-b.ts[w.pivot]) - meanX + float64(ahead*1000)
			result = base + m.y/n + float64(slope*distance)
			doubt = float64(doubt*(reach/1000+math.Abs(ahead))) + 4*level/n + m.size
		}
		if n > fewSamples && m.size > tiny && level < huge && doubt*(epsilon/tolerance) < math.Abs(result) {
			return result
		}
		slope, intercept = foldLine(ts, vs, origin)
	}
	if predict {
		return slope*ahead + intercept
	}
	return slope
}
