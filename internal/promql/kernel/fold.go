package kernel

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/util/kahansum"
)

// The functions in this file fold: they read one whole window, and round where Prometheus rounds. So
// they give its bits even where its arithmetic is ill-conditioned. They serve short windows, queries
// that would magnify an error, and windows for which slide.go cannot bound its own.

func foldSum(vs []float64) float64 {
	var sum, lost float64
	for _, v := range vs {
		sum, lost = kahansum.Inc(v, sum, lost)
	}
	return sum + lost
}

// foldMean divides a sum, and goes over to a running mean from where that would overflow.
func foldMean(vs []float64) float64 {
	sum, lost, n := vs[0], 0.0, 1
	for ; n < len(vs); n++ {
		nextSum, nextLost := kahansum.Inc(vs[n], sum, lost)
		if math.IsInf(nextSum, 0) {
			break
		}
		sum, lost = nextSum, nextLost
	}
	mean, lost := sum/float64(n), lost/float64(n)
	for ; n < len(vs); n++ {
		count := float64(n + 1)
		share := (count - 1) / count
		mean, lost = kahansum.Inc(vs[n]/count, share*mean, share*lost)
	}
	return mean + lost
}

// A compensated sum carries what its roundings have lost.
type compensated struct{ sum, lost float64 }

func (c compensated) plus(v float64) compensated {
	c.sum, c.lost = kahansum.Inc(v, c.sum, c.lost)
	return c
}

func (c compensated) value() float64 { return c.sum + c.lost }

// foldVariance is Welford's method.
func foldVariance(vs []float64) float64 {
	var mean, deviations compensated
	for i, v := range vs {
		off := v - mean.value()
		mean = mean.plus(off / float64(i+1))
		deviations = deviations.plus(off * (v - mean.value()))
	}
	return deviations.value() / float64(len(vs))
}

// foldLine returns the least-squares line's slope per second, and its value at the time origin.
func foldLine(ts []int64, vs []float64, origin int64) (slope, intercept float64) {
	if constant(vs) {
		return 0, vs[0]
	}
	var xs, ys, xxs, xys compensated
	for i, y := range vs {
		x := seconds(ts[i] - origin)
		xs, ys, xxs, xys = xs.plus(x), ys.plus(y), xxs.plus(x*x), xys.plus(x*y)
	}
	return solveLine(float64(len(vs)), xs.value(), ys.value(), xxs.value(), xys.value())
}

func constant(vs []float64) bool {
	return finite(vs[0]) && !slices.ContainsFunc(vs[1:], func(v float64) bool { return v != vs[0] })
}

// solveLine takes the sums of n points' coordinates and of their products.
func solveLine(n, x, y, xx, xy float64) (slope, intercept float64) {
	slope = (xy - x*y/n) / (xx - x*x/n)
	return slope, y/n - slope*x/n
}

// foldSmoothing is Holt's linear method, over two values or more.
func foldSmoothing(vs []float64, levelWeight, trendWeight float64) float64 {
	level, trend := vs[0], vs[1]-vs[0]
	for _, v := range vs[1:] {
		next := levelWeight*v + (1-levelWeight)*(level+trend)
		level, trend = next, trendWeight*(next-level)+(1-trendWeight)*trend
	}
	return level
}

// The rules of integration. Any other number stands for trapezoids.
const (
	leftPoints = iota
	rightPoints
	trapezoids
)

// foldIntegral is the area under the samples, in which NaN counts as zero.
func foldIntegral(ts []int64, vs []float64, rule float64) float64 {
	var area compensated
	var left float64
	for i, right := range vs {
		if math.IsNaN(right) {
			right = 0
		}
		height := compensated{sum: left}
		if rule == rightPoints {
			height.sum = right
		} else if rule != leftPoints {
			height = midpoint(left, right)
		}
		if i > 0 && height != (compensated{}) {
			width := seconds(ts[i] - ts[i-1])
			area.lost += height.lost * width
			area = area.plus(height.sum * width)
		}
		left = right
	}
	return area.value()
}

func midpoint(a, b float64) compensated {
	both := compensated{sum: a}.plus(b)
	if math.IsInf(both.sum, 0) {
		return compensated{sum: a / 2}.plus(b / 2)
	}
	return compensated{both.sum / 2, both.lost / 2}
}
