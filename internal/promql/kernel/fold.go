package kernel

import (
	"math"

	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// decodeSpan is how many milliseconds of window ends are decoded at once. It keeps the samples of
// a usual scrape interval in the processor's cache, however long the query.
const decodeSpan = 6 * 60 * 60 * 1000

// folded makes a Func of a function that needs every sample in a window, of which there is at
// least one.
func folded(fold func(ts []int64, vs []float64) float64) Func {
	return func(w *Scratch, s *chunk.Series, g steps.Grid, width int64, out []float64) {
		batch := 1 // where windows are far apart, what lies between them is not decoded
		if g.Step > 0 && g.Step*2 < width*3 {
			batch = int(max(decodeSpan, width)/g.Step) + 1
		}
		for from := 0; from < g.Len; from += batch {
			part := g.Slice(from, min(g.Len, from+batch))
			w.ts, w.vs = s.Decode(part.Start-width+1, part.End(), w.ts[:0], w.vs[:0])
			ts, vs := chunk.DropStale(w.ts, w.vs)
			lo, hi := 0, 0
			for i := range part.Len {
				end := part.At(i)
				for hi < len(ts) && ts[hi] <= end {
					hi++
				}
				for lo < hi && ts[lo] <= end-width {
					lo++
				}
				out[from+i] = steps.Absent
				if lo < hi {
					out[from+i] = fold(ts[lo:hi], vs[lo:hi])
				}
			}
		}
	}
}

func irate(ts []int64, vs []float64) float64 {
	n := len(ts) - 1
	if n < 1 {
		return steps.Absent
	}
	change := vs[n] - vs[n-1]
	if vs[n] < vs[n-1] {
		change = vs[n]
	}
	return change / (float64(ts[n]-ts[n-1]) / 1000)
}

func sumOverTime(_ []int64, vs []float64) float64 {
	var sum, lost float64
	for _, v := range vs {
		sum, lost = kahansum.Inc(v, sum, lost)
	}
	if math.IsInf(sum, 0) {
		return sum
	}
	return sum + lost
}

// avgOverTime divides a sum, and goes over to a running mean from where that would overflow.
func avgOverTime(_ []int64, vs []float64) float64 {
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

func minOverTime(_ []int64, vs []float64) float64 {
	least := vs[0]
	for _, v := range vs {
		if v < least || math.IsNaN(least) {
			least = v
		}
	}
	return least
}

func maxOverTime(_ []int64, vs []float64) float64 {
	most := vs[0]
	for _, v := range vs {
		if v > most || math.IsNaN(most) {
			most = v
		}
	}
	return most
}
