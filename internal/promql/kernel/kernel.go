// Package kernel evaluates the commonest PromQL on one float series, straight from its chunks
// into a dense row.
//
// Every result has the same bits as Prometheus's engine gives for that series (any NaN standing
// for any other). So a kernel may skip work, but may never reorder or simplify arithmetic.
package kernel

import (
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// A Func fills out with a function of the window (t-width, t] at each step t of g, or with
// steps.Absent where it has no value. out is as long as g.
type Func func(w *Scratch, s *chunk.Series, g steps.Grid, width int64, out []float64)

// Scratch is a Func's working memory, for one goroutine. The zero value is ready.
type Scratch struct {
	seeker chunk.Seeker
	ts     []int64
	vs     []float64
}

// Size returns roughly the bytes that w holds. It grows with the steps and the widest window.
func (w *Scratch) Size() int64 { return int64(16*cap(w.ts)) + w.seeker.Size() }

var funcs = map[string]Func{
	"rate":            extrapolated(counter | perSecond),
	"increase":        extrapolated(counter),
	"delta":           extrapolated(0),
	"count_over_time": countOverTime,
	"last_over_time":  lastOverTime,
	"irate":           folded(irate),
	"sum_over_time":   folded(sumOverTime),
	"avg_over_time":   folded(avgOverTime),
	"min_over_time":   folded(minOverTime),
	"max_over_time":   folded(maxOverTime),
}

// Lookup returns the kernel of a PromQL function over a range, or nil if it has none.
func Lookup(name string) Func { return funcs[name] }

// Span returns the steps of g, from up to but not including to, outside which no window of the
// given width has a sample of s. Where series come and go, evaluating only those saves much.
func Span(s *chunk.Series, g steps.Grid, width int64) (from, to int) {
	mint, maxt, ok := s.Bounds()
	if !ok {
		return 0, 0
	}
	return g.Before(mint), g.Before(maxt + width)
}

// Select is the Func of a plain selector, whose width is the lookback.
func Select(w *Scratch, s *chunk.Series, g steps.Grid, width int64, out []float64) {
	w.seeker.Latest(s, g, width)
	newest(&w.seeker.Last, g, width, out) // a stale marker is steps.Absent already
}

func lastOverTime(w *Scratch, s *chunk.Series, g steps.Grid, width int64, out []float64) {
	w.seeker.Windows(s, g, width, false)
	newest(&w.seeker.Last, g, width, out)
}

// newest copies those of last's values that are inside their windows.
func newest(last *chunk.Samples, g steps.Grid, width int64, out []float64) {
	copy(out, last.V)
	from := g.Start - width
	for i, t := range last.T {
		if t <= from {
			out[i] = steps.Absent
		}
		from += g.Step
	}
}

func countOverTime(w *Scratch, s *chunk.Series, g steps.Grid, width int64, out []float64) {
	w.seeker.Windows(s, g, width, false)
	for i := range out {
		out[i] = steps.Absent
		if n := w.seeker.Last.Rank[i] - w.seeker.First.Rank[i] + 1; n > 0 {
			out[i] = float64(n)
		}
	}
}
