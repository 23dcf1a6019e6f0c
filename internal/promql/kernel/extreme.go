package kernel

import (
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// laneOverlap is in how many windows a sample may lie before folding eight at once costs more than sliding.
const laneOverlap = 6

// extremes is the value that is greatest when multiplied by sign. Of equal values, which may be
// zeros of either sign, it is the first. It is a NaN only if all are.
func extremes(sign float64) func(*batch, []float64) {
	return func(b *batch, out []float64) {
		if b.extremesByRanges(sign, out) {
			return
		}
		l := lanes{vs: b.vs, lo: b.lo, hi: b.hi, p: sign, a: out, b: out}
		if b.Width <= laneOverlap*b.Step && b.Len > 2 && foldLanes(&l, maxima) {
			for i, lo := range b.lo {
				if lo == b.hi[i] {
					out[i] = steps.Absent
				} else if math.IsNaN(out[i]) {
					out[i] = math.NaN()
				}
			}
			return
		}
		b.integers = resize(b.integers, len(b.vs))
		q, zero := maxQueue{vs: b.vs, mirror: mirrorFor(sign), suffixes: b.integers}, 0
		for i, lo := range b.lo {
			if lo == b.hi[i] {
				out[i] = steps.Absent
				continue
			}
			key := q.slide(lo, b.hi[i])
			switch v := valueOf((key - nanCount) ^ q.mirror); {
			case key <= lastNaN:
				out[i] = math.NaN()
			case v == 0:
				for zero = max(zero, lo); b.vs[zero] != 0; {
					zero++
				}
				out[i] = b.vs[zero]
			default:
				out[i] = v
			}
		}
	}
}

// RangeStep is the fewest samples to a step for which extremesByRanges serves.
const RangeStep = 8

// extremesByRanges is extremes for steps of many samples, and reports whether it served. It passes over each window in
// vectors. In a long window it takes the extreme of each whole block of samples in place of those.
func (b *batch) extremesByRanges(sign float64, out []float64) bool {
	const block, long = 64, 512 // samples
	if !findsGreatestQuickly() || len(b.vs) < RangeStep*b.Len {
		return false
	}
	vs, blocks := b.vs, b.floats[:0]
	for i, lo := range b.lo {
		hi, most := b.hi[i], 0.0
		if hi-lo < long || b.Len <= 2 {
			most = greatest(vs[lo:hi], sign)
		} else {
			from, to := lo/block+1, (hi-1)/block
			for len(blocks) < to {
				blocks = append(blocks, greatest(vs[block*len(blocks):][:block], sign))
			}
			most = max(greatest(vs[lo:lo+block], sign), greatest(blocks[from:to], 1), greatest(vs[hi-block:hi], sign))
		}
		if out[i] = sign * most; most == 0 || math.IsInf(most, -1) {
			out[i] = firstEqual(vs[lo:hi], out[i])
		}
	}
	b.floats = blocks
	return true
}

// firstEqual returns a zero with the sign of the first, and tells an infinity from a window of NaNs or an empty one.
func firstEqual(vs []float64, v float64) float64 {
	if j := slices.Index(vs, v); j >= 0 {
		return vs[j]
	}
	if len(vs) == 0 {
		return steps.Absent
	}
	return math.NaN()
}

// greatestPortable returns the greatest of vs times sign, and of -Inf. It passes over NaNs. A zero may have either sign.
func greatestPortable(vs []float64, sign float64) float64 {
	most := math.Inf(-1)
	for _, v := range vs {
		if sign*v > most {
			most = sign * v
		}
	}
	return most
}

// nanCount is how many NaNs there are of each sign. In the order of flip they lie beyond the
// infinities, so adding it wraps the upper ones around to below the lower.
const nanCount = 1<<52 - 1

// lastNaN is the greatest extremeKey of a NaN.
const lastNaN = math.MinInt64 + 2*nanCount - 1

// extremeKey is greater for a greater value, or with a mirror of all ones for a lesser.
func extremeKey(v float64, mirror int64) int64 {
	return (flip(int64(math.Float64bits(v))) ^ mirror) + nanCount
}

func mirrorFor(sign float64) int64 { return int64(math.Float64bits(sign)) >> 63 }

// A maxQueue finds the greatest key of a window that moves forward. It is a queue made of two
// stacks, so it reads each value twice, with no branch that depends on it.
type maxQueue struct {
	vs         []float64
	mirror     int64
	suffixes   []int64 // below pivot, the greatest key from each place up to the pivot
	pivot, end int
	later      int64 // the greatest key from pivot up to end
}

// slide returns the greatest key of vs[lo:hi], which is not empty.
func (q *maxQueue) slide(lo, hi int) int64 {
	most, mirror := q.later, q.mirror
	if lo < q.pivot {
		for _, v := range q.vs[q.end:hi] {
			most = max(most, extremeKey(v, mirror))
		}
		q.end, q.later = hi, most
		return max(most, q.suffixes[lo])
	}
	vs, suffixes := q.vs[lo:hi], q.suffixes[lo:hi]
	most = math.MinInt64
	for j := len(vs) - 1; j >= 0; j-- {
		most = max(most, extremeKey(vs[j], mirror))
		suffixes[j] = most
	}
	q.pivot, q.end, q.later = hi, hi, math.MinInt64
	return most
}

// extremeTimes is the time at which a window last has its extreme. It is maxQueue with places for keys.
func extremeTimes(sign float64) func(*batch, []float64) {
	return func(b *batch, out []float64) {
		b.integers = resize(b.integers, len(b.vs))
		vs, suffixes, pivot, end, later := b.vs, b.integers, 0, 0, 0
		for i, lo := range b.lo {
			hi := b.hi[i]
			if lo == hi {
				out[i] = steps.Absent
				continue
			}
			if lo >= pivot {
				pivot, end, later = hi, hi, hi-1
				placeSuffixes(vs[:hi], sign, lo, suffixes)
			}
			for most := sign * vs[later]; end < hi; end++ {
				if v := sign * vs[end]; replaces(v, most) {
					later, most = end, v
				}
			}
			best := int(suffixes[lo])
			if replaces(sign*vs[later], sign*vs[best]) {
				best = later
			}
			out[i] = seconds(b.ts[best])
		}
	}
}

// replaces reports whether a later value becomes the greatest.
func replaces(later, most float64) bool { return later >= most || most != most }

// placeSuffixes sets places[j], from lo on, to where vs[j:] last has its extreme.
func placeSuffixes(vs []float64, sign float64, lo int, places []int64) {
	places = places[:len(vs)]
	best, most := len(vs)-1, math.NaN()
	for j := len(vs) - 1; j >= lo; j-- {
		if v := sign * vs[j]; !(most >= v) && v == v {
			best, most = j, v
		}
		places[j] = int64(best)
	}
}
