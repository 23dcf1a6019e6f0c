package kernel

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// An Across evaluates a few windows of many series, where a Func evaluates many windows of one series. It
// reads only each window's first and last samples. Where a query has few steps, most of a Func's time
// would go to setting up for each series. An Across gives the same bits as its Func.
type Across struct {
	Need chunk.Need
	// Fill sets an item of out for each window of each series of e, in e's order, and may change e.
	// What it sets for a series that e has skipped means nothing.
	Fill func(e *chunk.Ends, out []float64)
}

var across = map[string]*Across{
	"":                      {chunk.NeedLatest, fromEnds(lastValue)}, // a stale marker is steps.Absent already
	"timestamp":             {chunk.NeedLatest, fromTimes(latestTime)},
	"rate":                  {chunk.NeedRising, extrapolatedAcross(counter | perSecond)},
	"increase":              {chunk.NeedRising, extrapolatedAcross(counter)},
	"delta":                 {chunk.NeedNothing, extrapolatedAcross(0)},
	"resets":                {chunk.NeedRising, resetsAcross},
	"count_over_time":       {chunk.NeedNothing, fromEnds(count)},
	"present_over_time":     {chunk.NeedNothing, fromEnds(present)},
	"first_over_time":       {chunk.NeedNothing, fromEnds(firstValue)},
	"last_over_time":        {chunk.NeedNothing, fromEnds(lastValue)},
	"ts_of_first_over_time": {chunk.NeedNothing, fromTimes(firstTime)},
	"ts_of_last_over_time":  {chunk.NeedNothing, fromTimes(lastTime)},
}

// LookupAcross returns the Across of a function, or nil if the ends of a window are not enough
// for it. The empty name stands for Select, and "timestamp" for Timestamp.
func LookupAcross(name string) *Across { return across[name] }

// ReachOf returns what the Func of such a function needs of a table of cells for some windows, or chunk.NoTable if it cannot read one.
func ReachOf(name string, g steps.Grid, width int64) chunk.Reach {
	if a := across[name]; a != nil {
		return chunk.ReachOf(g, width, a.Need)
	}
	return chunk.NoTable
}

func fromEnds(fill func(first, last *chunk.Samples, out []float64)) func(*chunk.Ends, []float64) {
	return func(e *chunk.Ends, out []float64) {
		fill(&e.First, &e.Last, out)
		for i, rank := range e.Last.Rank {
			if rank < 0 {
				out[i] = steps.Absent
			}
		}
	}
}

// fromTimes is fromEnds for a function that needs its samples' times, and not only how far they are from the window's end.
func fromTimes(fill func(first, last *chunk.Samples, out []float64)) func(*chunk.Ends, []float64) {
	return func(e *chunk.Ends, out []float64) {
		for step := range e.Grid.Len {
			for i := step; i < len(out); i += e.Grid.Len {
				e.First.T[i] += e.Grid.At(step)
				e.Last.T[i] += e.Grid.At(step)
			}
		}
		fromEnds(fill)(e, out)
	}
}

func latestTime(_, last *chunk.Samples, out []float64) {
	for i, v := range last.V {
		if out[i] = v; !steps.IsAbsent(v) {
			out[i] = seconds(last.T[i])
		}
	}
}

func resetsAcross(e *chunk.Ends, out []float64) {
	fromEnds(func(_, _ *chunk.Samples, out []float64) { clear(out) })(e, out)
	for _, r := range e.Resets {
		out[r.Window]++
	}
}

// extrapolatedAcross reuses the code for many windows of one series: they all end at time 0.
func extrapolatedAcross(kind int64) func(*chunk.Ends, []float64) {
	return func(e *chunk.Ends, out []float64) {
		x := extrapolation{first: &e.First, last: &e.Last}
		x.reset(kind, e.Width)
		x.all(out)
		slices.SortStableFunc(e.Resets, func(a, b chunk.Reset) int { return a.Window - b.Window })
		var s timing
		for rest := e.Resets; len(rest) > 0; {
			i := rest[0].Window
			change := e.Last.V[i] - e.First.V[i]
			for ; len(rest) > 0 && rest[0].Window == i; rest = rest[1:] {
				change += rest[0].From
			}
			out[i] = x.at(i, change, &s)
		}
	}
}
