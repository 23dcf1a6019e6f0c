package kernel

import (
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// An Across evaluates one window of many series, where a Func evaluates many windows of one series. It
// reads only each window's first and last samples. Where a query has few steps, most of a Func's time
// would go to setting up for each series. An Across gives the same bits as its Func.
type Across struct {
	Need chunk.Need
	// Fill sets an item of out for each series of e, whose window is (end-width, end].
	// What it sets for a series that e has skipped means nothing.
	Fill func(e *chunk.Ends, end, width int64, out []float64)
}

var across = map[string]*Across{
	"":                      {chunk.NeedLatest, fromEnds(lastValue)}, // a stale marker is steps.Absent already
	"timestamp":             {chunk.NeedLatest, fromEnds(latestTime)},
	"rate":                  {chunk.NeedRising, extrapolatedAcross(counter | perSecond)},
	"increase":              {chunk.NeedRising, extrapolatedAcross(counter)},
	"delta":                 {chunk.NeedNothing, extrapolatedAcross(0)},
	"resets":                {chunk.NeedRising, fromEnds(func(_, _ *chunk.Samples, out []float64) { clear(out) })},
	"count_over_time":       {chunk.NeedNothing, fromEnds(count)},
	"present_over_time":     {chunk.NeedNothing, fromEnds(present)},
	"first_over_time":       {chunk.NeedNothing, fromEnds(firstValue)},
	"last_over_time":        {chunk.NeedNothing, fromEnds(lastValue)},
	"ts_of_first_over_time": {chunk.NeedNothing, fromEnds(firstTime)},
	"ts_of_last_over_time":  {chunk.NeedNothing, fromEnds(lastTime)},
}

// LookupAcross returns the Across of a function, or nil if the ends of a window are not enough
// for it. The empty name stands for Select, and "timestamp" for Timestamp.
func LookupAcross(name string) *Across { return across[name] }

func fromEnds(fill func(first, last *chunk.Samples, out []float64)) func(*chunk.Ends, int64, int64, []float64) {
	return func(e *chunk.Ends, _, _ int64, out []float64) {
		fill(&e.First, &e.Last, out)
		for i, rank := range e.Last.Rank {
			if rank < 0 {
				out[i] = steps.Absent
			}
		}
	}
}

func latestTime(_, last *chunk.Samples, out []float64) {
	for i, v := range last.V {
		if out[i] = v; !steps.IsAbsent(v) {
			out[i] = seconds(last.T[i])
		}
	}
}

// extrapolatedAcross reuses the code for many windows of one series, by treating each series as a
// window with the same end.
func extrapolatedAcross(kind int64) func(*chunk.Ends, int64, int64, []float64) {
	return func(e *chunk.Ends, end, width int64, out []float64) {
		x := newExtrapolation(kind, &e.First, &e.Last, steps.Grid{Start: end}, width)
		x.all(out)
	}
}
