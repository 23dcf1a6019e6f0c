package kernel

import (
	"math"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// The methods in this file fold some windows of a batch, from up to but not including to, each
// whole, and eight at once where the processor can. fold.go is left only with those whose results
// are not finite, since Prometheus has rules of its own for infinities.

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
	xs   []float64 // scratch
}

// inLanes returns two results for each window. Any that is not finite is unknown.
func (b *batch) inLanes(kind foldKind, l lanes, from int, out []float64) (x, y []float64) {
	to := from + len(out)
	b.floats = resize(b.floats, len(out))
	l.ts, l.vs, l.lo, l.hi, l.a, l.b = b.ts, b.vs, b.lo[from:to], b.hi[from:to], out, b.floats
	if !foldLanes(&l, kind) {
		l.xs = b.xs
		l.foldPortable(kind)
		b.xs = l.xs
	}
	return out, b.floats
}

// foldPortable is foldLanes on any processor. Its compensated sums lose what Prometheus's do, but
// find that without a branch.
func (l *lanes) foldPortable(kind foldKind) {
	switch kind {
	case sums:
		for i, lo := range l.lo {
			l.a[i], l.b[i] = finiteSum(l.vs[lo:l.hi[i]])
		}
	case variances:
		l.variances()
	case lines:
		l.lines()
	default:
		steps.Clear(l.a)
	}
}

// plusFinite is plus, as long as nothing overflows.
func (c compensated) plusFinite(v float64) compensated {
	sum, lost := twoSum(c.sum, v)
	return compensated{sum, c.lost + lost}
}

func finiteSum(vs []float64) (sum, lost float64) {
	var c compensated
	for _, v := range vs {
		c = c.plusFinite(v)
	}
	return c.sum, c.lost
}

// variances folds two windows at a time, since each step of one has to wait for a division.
func (l *lanes) variances() {
	for i := 0; i < len(l.lo); i += 2 {
		j := min(i+1, len(l.lo)-1)
		us, vs := l.vs[l.lo[i]:l.hi[i]], l.vs[l.lo[j]:l.hi[j]]
		var uMean, uSquares, vMean, vSquares compensated
		for k := range max(len(us), len(vs)) {
			n := float64(k + 1)
			if k < len(us) {
				off := us[k] - uMean.value()
				uMean = uMean.plusFinite(off / n)
				uSquares = uSquares.plusFinite(float64(off * (us[k] - uMean.value())))
			}
			if k < len(vs) {
				off := vs[k] - vMean.value()
				vMean = vMean.plusFinite(off / n)
				vSquares = vSquares.plusFinite(float64(off * (vs[k] - vMean.value())))
			}
		}
		l.a[i], l.b[i], l.a[j], l.b[j] = uSquares.sum, uSquares.lost, vSquares.sum, vSquares.lost
	}
}

// lines sums the times anew only if they lie otherwise than in the window before. Punctual scrapes
// mostly lie alike.
func (l *lanes) lines() {
	var (
		known       []int64 // the times that xs, x and xx are of
		knownOrigin int64
		xs          = l.xs
		x, xx       float64
	)
	for i, lo := range l.lo {
		ts, vs := l.ts[lo:l.hi[i]], l.vs[lo:l.hi[i]]
		if len(vs) < 2 || constant(vs) {
			if l.a[i], l.b[i] = 0, 0; len(vs) > 0 {
				l.b[i] = vs[0]
			}
			continue
		}
		origin := ts[0]
		if l.predict {
			origin = l.origin + int64(i)*l.step
		}
		if sums, ok := lineSums(ts, vs, origin); ok {
			l.a[i], l.b[i] = solveLine(float64(len(vs)), sums[0], sums[1], sums[2], sums[3])
			continue
		}
		if !shifted(known, ts, origin-knownOrigin) {
			known, knownOrigin, xs = ts, origin, resize(xs, len(ts))
			x, xx = sumTimes(ts, origin, xs)
		}
		y, xy := sumValues(vs, xs)
		l.a[i], l.b[i] = solveLine(float64(len(vs)), x, y, xx, xy)
	}
	l.xs = xs
}

// shifted reports whether each of ts is so much later than its counterpart.
func shifted(earlier, ts []int64, by int64) bool {
	if len(earlier) != len(ts) {
		return false
	}
	for j, t := range ts {
		if t-earlier[j] != by {
			return false
		}
	}
	return true
}

// sumTimes fills xs with the seconds since origin, and adds up those and their squares.
func sumTimes(ts []int64, origin int64, xs []float64) (x, xx float64) {
	var sum, squares compensated
	xs = xs[:len(ts)]
	for j, t := range ts {
		x := seconds(t - origin)
		xs[j], sum, squares = x, sum.plusFinite(x), squares.plusFinite(float64(x*x))
	}
	return sum.value(), squares.value()
}

func sumValues(ys, xs []float64) (y, xy float64) {
	var sum, products compensated
	xs = xs[:len(ys)]
	for j, y := range ys {
		sum, products = sum.plusFinite(y), products.plusFinite(float64(xs[j]*y))
	}
	return sum.value(), products.value()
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
