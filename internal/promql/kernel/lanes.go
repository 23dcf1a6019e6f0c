package kernel

import (
	"math"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// The methods in this file fold some windows of a batch, from up to but not including to, each
// whole. Where the processor can fold eight windows at once, fold.go is left only with those whose
// results are not finite, since Prometheus has rules of its own for infinities.

// A foldKind says what foldLanes puts in a and b.
type foldKind int

const (
	sums       foldKind = iota // the sum, and what it lost
	variances                  // the sum of the squared deviations, and what it lost
	lines                      // the slope and the intercept
	smoothings                 // the level, with the weights p and q
	maxima                     // the value that is greatest when multiplied by p
)

// laneReach is how many samples the vector code loads at once, and so may read past the last.
const laneReach = 4

// lanes are the arguments and the results of foldLanes.
type lanes struct {
	ts     []int64
	vs     []float64
	lo, hi []int
	p, q   float64

	predict      bool  // a line's times count from its window's origin, and not from its first sample
	origin, step int64 // the first window's origin, and the distance to the next

	a, b []float64
}

// inLanes returns two results for each window. Any that is not finite is unknown.
func (b *batch) inLanes(kind foldKind, l lanes, from int, out []float64) (x, y []float64) {
	to := from + len(out)
	b.floats = resize(b.floats, len(out))
	l.ts, l.vs, l.lo, l.hi, l.a, l.b = b.ts, b.vs, b.lo[from:to], b.hi[from:to], out, b.floats
	if !foldLanes(&l, kind) {
		steps.Clear(out)
	}
	return out, b.floats
}

func finite(v float64) bool { return v-v == 0 }

func (b *batch) foldTotals(mean bool, from int, out []float64) {
	sums, lost := b.inLanes(sums, lanes{}, from, out)
	for i, sum := range sums {
		vs := b.values(from + i)
		switch n := float64(len(vs)); {
		case n == 0:
			out[i] = steps.Absent
		case finite(sum+lost[i]) && mean:
			out[i] = sum/n + lost[i]/n
		case finite(sum + lost[i]):
			out[i] = sum + lost[i]
		case mean:
			out[i] = foldMean(vs)
		default:
			out[i] = foldSum(vs)
		}
	}
}

func (b *batch) foldSpreads(root bool, from int, out []float64) {
	deviations, lost := b.inLanes(variances, lanes{}, from, out)
	for i, sum := range deviations {
		vs := b.values(from + i)
		if len(vs) == 0 {
			out[i] = steps.Absent
			continue
		}
		if out[i] = (sum + lost[i]) / float64(len(vs)); !finite(out[i]) {
			out[i] = foldVariance(vs)
		}
		if root {
			out[i] = math.Sqrt(out[i])
		}
	}
}

func (b *batch) foldLines(predict bool, from int, out []float64) {
	slopes, intercepts := b.inLanes(lines, lanes{predict: predict, origin: b.At(from) + b.Offset, step: b.Step}, from, out)
	for i, slope := range slopes {
		lo, hi, intercept := b.lo[from+i], b.hi[from+i], intercepts[i]
		if hi-lo < 2 {
			out[i] = steps.Absent
			continue
		}
		if !finite(slope + intercept) {
			slope, intercept = foldLine(b.ts[lo:hi], b.vs[lo:hi], b.origin(from+i, predict))
		}
		if out[i] = slope; predict {
			out[i] = slope*b.param(0, from+i) + intercept
		}
	}
}

// origin is the time from which Prometheus counts in the regression of a window that has samples.
func (b *batch) origin(i int, predict bool) int64 {
	if predict {
		return b.At(i) + b.Offset
	}
	return b.ts[b.lo[i]]
}

func (b *batch) foldExtremes(sign float64, wantTime bool, from int, out []float64) {
	if !wantTime {
		b.inLanes(maxima, lanes{p: sign}, from, out)
	}
	for i, v := range out {
		if !wantTime && !math.IsNaN(v) {
			continue
		}
		best := b.lo[from+i] + foldExtreme(b.values(from+i), sign, wantTime)
		switch {
		case best == b.hi[from+i]:
			out[i] = steps.Absent
		case wantTime:
			out[i] = seconds(b.ts[best])
		default:
			out[i] = b.vs[best]
		}
	}
}

func smooth(b *batch, out []float64) {
	l := lanes{p: b.param(0, 0), q: b.param(1, 0)}
	b.inLanes(smoothings, l, 0, out)
	for i, level := range out {
		if vs, p, q := b.values(i), b.param(0, i), b.param(1, i); len(vs) < 2 {
			out[i] = steps.Absent
		} else if !finite(level) || p != l.p || q != l.q {
			out[i] = foldSmoothing(vs, p, q)
		}
	}
}

func integrate(b *batch, out []float64) {
	for i, lo := range b.lo {
		rule := float64(trapezoids)
		if len(b.Params[0]) > 0 {
			rule = b.param(0, i)
		}
		out[i] = steps.Absent
		if hi := b.hi[i]; lo < hi {
			out[i] = foldIntegral(b.ts[lo:hi], b.vs[lo:hi], rule)
		}
	}
}
