// Package kernel evaluates PromQL's selectors and range functions on one series, straight from its
// chunks into a dense row.
//
// A step's result depends only on its window: never on the other steps, on how the samples lie in
// chunks, or on which vector instructions the processor has. It has the same bits as Prometheus's
// engine gives (any NaN standing for any other), unless the caller allows an approximate result. Then
// means, variances and regressions of over 100 samples share work between windows (slide.go), wherever
// the result is sure to be within 1e-10 of the engine's.
//
// Native histograms have kernels of their own, which leave rare windows to the engine.
package kernel

import (
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// A Func fills out with a function of each window, or with steps.Absent where it has no value. out
// has an item for each window. A Func raises no annotations, and checks no parameters.
type Func func(w *Scratch, s *chunk.Series, at *Windows, out []float64)

// Windows are the ranges (t-Width, t] at each step t of a grid, in milliseconds.
type Windows struct {
	steps.Grid
	Width  int64        // for a plain selector, the lookback
	Offset int64        // from a window's end to the time at which the query evaluates it
	Params [2][]float64 // the function's scalar arguments, in order: one value, or one for each step
	Extension
	// Approximate allows a result that is within the tolerance of Prometheus's, in place of its bits.
	Approximate bool
}

// Slice returns the windows from up to, but not including, to.
func (at *Windows) Slice(from, to int) Windows {
	part := *at
	part.Grid = at.Grid.Slice(from, to)
	for p, values := range part.Params {
		if len(values) > 1 {
			part.Params[p] = values[from:to]
		}
	}
	return part
}

// Span returns the windows, from up to but not including to, outside which none has a sample of s.
// Where series come and go, evaluating only those saves much.
func (at *Windows) Span(s *chunk.Series) (from, to int) {
	mint, maxt, ok := s.Bounds()
	if !ok {
		return 0, 0
	}
	return at.Before(mint), at.Before(maxt + at.Width)
}

func (at *Windows) param(p, step int) float64 { return at.Params[p][min(step, len(at.Params[p])-1)] }

// Scratch is a Func's working memory, for one goroutine. The zero value is ready.
type Scratch struct {
	seeker   chunk.Seeker
	rises    chunk.Rises
	pairs    chunk.Pairs
	unpaired Windows
	batch    batch
	levels   []chunk.Level
	folds    []compensated
}

// Size returns roughly the bytes that w holds. It grows with the steps and the widest window.
func (w *Scratch) Size() int64 {
	return w.batch.size() + w.seeker.Size() + w.rises.Size() + w.pairs.Size() + int64(16*(cap(w.levels)+cap(w.folds)))
}

var funcs = map[string]Func{
	// These need only the samples at a window's edges.
	"rate":                  byPairs(chunk.WithDrops, extrapolatePaired(counter|perSecond), extrapolated(counter|perSecond)),
	"increase":              byPairs(chunk.WithDrops, extrapolatePaired(counter), extrapolated(counter)),
	"delta":                 byPairs(chunk.FirstAndLast, extrapolatePaired(0), extrapolated(0)),
	"resets":                resets,
	"count_over_time":       ofEdges(count),
	"present_over_time":     ofEdges(present),
	"first_over_time":       ofEdges(firstValue),
	"last_over_time":        ofEdges(lastValue),
	"ts_of_first_over_time": ofEdges(firstTime),
	"ts_of_last_over_time":  ofEdges(lastTime),

	// Over long windows, these read each sample once or twice, however many windows it is in.
	"irate":               byPairs(chunk.LastTwo, lastChangePaired(counter|perSecond), decoded(lastChange(counter|perSecond))),
	"idelta":              byPairs(chunk.LastTwo, lastChangePaired(0), decoded(lastChange(0))),
	"changes":             byLevels(levelChanges, decoded(changes)),
	"sum_over_time":       byLevels(levelTotals(false), decoded(totals)),
	"avg_over_time":       byLevels(levelTotals(true), decoded(means)),
	"min_over_time":       decoded(extremes(-1)),
	"max_over_time":       decoded(extremes(+1)),
	"ts_of_min_over_time": decoded(extremeTimes(-1)),
	"ts_of_max_over_time": decoded(extremeTimes(+1)),
	"stdvar_over_time":    decoded(spread(false)),
	"stddev_over_time":    decoded(spread(true)),
	"deriv":               decoded(regression(false)),
	"predict_linear":      decoded(regression(true)),
	"quantile_over_time":  decoded(quantiles),
	"mad_over_time":       decoded(medianDeviations),

	// These read each window whole.
	"double_exponential_smoothing": decoded(smooth),
	"integral":                     decoded(integrate),
}

// Lookup returns the kernel of a PromQL function over a range, or nil if it has none.
func Lookup(name string) Func { return funcs[name] }

// ReadsEachWindow reports whether a function's exact kernel may take time by its windows times their samples.
func ReadsEachWindow(name string) bool {
	switch name {
	case "double_exponential_smoothing", "integral", "quantile_over_time", "mad_over_time",
		"avg_over_time", "stddev_over_time", "stdvar_over_time", "deriv", "predict_linear":
		return true
	}
	return false
}
