package kernel

import (
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// Select is the Func of a plain selector.
var Select = byPairs(chunk.Newest, selectPaired, selectSought)

func selectSought(w *Scratch, s *chunk.Series, at *Windows, out []float64) {
	w.seeker.Latest(s, at.Grid, at.Width)
	last, from := &w.seeker.Last, at.Start-at.Width
	copy(out, last.V) // a stale marker is steps.Absent already
	for i, t := range last.T {
		if t <= from {
			out[i] = steps.Absent
		}
		from += at.Step
	}
}

// Timestamp is the Func of timestamp() around a plain selector.
func Timestamp(w *Scratch, s *chunk.Series, at *Windows, out []float64) {
	selectSought(w, s, at, out)
	for i, t := range w.seeker.Last.T {
		if !steps.IsAbsent(out[i]) {
			out[i] = seconds(t)
		}
	}
}

func seconds(milliseconds int64) float64 { return float64(milliseconds) / 1000 }

// ofEdges makes a Func from a function of each window's first and last samples. That function may give
// anything for an empty window.
func ofEdges(fill func(first, last *chunk.Samples, out []float64)) Func {
	return func(w *Scratch, s *chunk.Series, at *Windows, out []float64) {
		w.seeker.Windows(s, at.Grid, at.Width, false)
		fill(&w.seeker.First, &w.seeker.Last, out)
		clearEmpty(&w.seeker, out)
	}
}

func clearEmpty(k *chunk.Seeker, out []float64) {
	first, last := k.First.Rank[:len(out)], k.Last.Rank[:len(out)]
	for i := range out {
		if last[i] < first[i] {
			out[i] = steps.Absent
		}
	}
}

func count(first, last *chunk.Samples, out []float64) {
	for i := range out {
		out[i] = float64(last.Rank[i] - first.Rank[i] + 1)
	}
}

func present(_, _ *chunk.Samples, out []float64) {
	for i := range out {
		out[i] = 1
	}
}

func firstValue(first, _ *chunk.Samples, out []float64) { copy(out, first.V) }
func lastValue(_, last *chunk.Samples, out []float64)   { copy(out, last.V) }
func firstTime(first, _ *chunk.Samples, out []float64)  { inSeconds(first.T, out) }
func lastTime(_, last *chunk.Samples, out []float64)    { inSeconds(last.T, out) }

func inSeconds(ts []int64, out []float64) {
	for i, t := range ts {
		out[i] = seconds(t)
	}
}

func resets(w *Scratch, s *chunk.Series, at *Windows, out []float64) {
	k := &w.seeker
	k.Windows(s, at.Grid, at.Width, true)
	lo, hi := 0, 0
	for i := range out {
		for lo < len(k.Drops) && k.Drops[lo].T <= k.First.T[i] {
			lo++
		}
		for hi < len(k.Drops) && k.Drops[hi].T <= k.Last.T[i] {
			hi++
		}
		out[i] = float64(hi - lo)
	}
	clearEmpty(k, out)
}
