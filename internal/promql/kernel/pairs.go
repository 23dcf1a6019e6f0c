package kernel

import (
	"math"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// The functions in this file serve series whose scrapes keep to a grid, as nearly all do. They work on a chunk.Pairs.

const (
	// pairedWindows and pairedSpan bound the windows that are paired at once, so that their lists stay in the processor's cache.
	pairedWindows = 1536
	pairedSpan    = 8 * 24 * 60 * 60_000
)

// ReadsPairs reports whether a function's kernel reads a chunk.Pairs at such steps. The empty name stands for Select.
func ReadsPairs(name string, g steps.Grid) bool {
	switch name {
	case "", "rate", "increase", "delta", "irate", "idelta":
		return g.Len >= chunk.MinPairs
	}
	return false
}

// byPairs is a Func that fills its row from w.pairs where the series suits them. Elsewhere it falls back on another, which gives the same bits.
func byPairs(choice chunk.Choice, quick func(p *chunk.Pairs, g steps.Grid, width int64, out []float64), general Func) Func {
	return func(w *Scratch, s *chunk.Series, at *Windows, out []float64) {
		if at.Len < chunk.MinPairs || len(s.Chunks) == 0 || len(s.Tables) > 0 {
			general(w, s, at, out)
			return
		}
		for from := 0; from < at.Len; {
			n := at.Len - from
			for n >= 2*chunk.MinPairs && (n > pairedWindows || int64(n)*at.Step > pairedSpan) && int64(n)*at.Step > 4*at.Width {
				n /= 2
			}
			switch g := at.Grid.Slice(from, from+n); {
			case w.pairs.Find(s, g, at.Width, choice):
				quick(&w.pairs, g, at.Width, out[from:from+n])
			default:
				w.unpaired = at.Slice(from, from+n)
				general(w, s, &w.unpaired, out[from:from+n])
			}
			from += n
		}
	}
}

func selectPaired(p *chunk.Pairs, _ steps.Grid, _ int64, out []float64) {
	copy(out[p.From:], p.Last.V)
	var pair chunk.Pair
	for _, odd := range p.Odd {
		for i := odd.From; i < odd.To; i++ {
			if out[i] = steps.Absent; p.At(i, &pair) {
				out[i] = pair.LastV
			}
		}
	}
}

// pairedRates extrapolates the windows inside a series.
type pairedRates struct {
	first, last *chunk.Side
	width       int64
	seconds     float64
	factor      float64 // of all windows, or 0 if each has its own
	// reach times a counter's first value is the most change for which it is sure not to be extrapolated back to zero.
	reach float64
}

// extrapolatePaired is rate, increase and delta.
func extrapolatePaired(kind int64) func(*chunk.Pairs, steps.Grid, int64, []float64) {
	return func(p *chunk.Pairs, g steps.Grid, width int64, out []float64) {
		var s timing
		var pair chunk.Pair
		var x extrapolation
		x.reset(kind, width)
		one := func(i int) {
			if out[i] = steps.Absent; p.At(i, &pair) {
				out[i] = x.stretch(&s, pair.FirstT-(g.At(i)-width), g.At(i)-pair.LastT, pair.Gaps, pair.FirstV, pair.Change)
			}
		}
		// No window is extrapolated by over 1.1 gaps at its start, and none has four gaps fewer than another. NaN is below nothing.
		gaps := int64(p.Last.Slots[0] - p.First.Slots[0])
		r := pairedRates{first: &p.First, last: &p.Last, width: width, seconds: x.seconds, reach: math.NaN()}
		if kind&counter != 0 {
			r.reach = float64(max(gaps-3, 1)) / 2
		}
		if p.Even {
			x.measure(&s, -int64(p.First.Ages[0]), int64(p.Last.Ages[0]), gaps)
			r.factor = s.factor
		}
		inside := out[p.From:p.To]
		for i := r.fill(0, inside); i < len(inside); i = r.fill(i+1, inside) {
			one(p.From + i)
		}
		for _, odd := range p.Odd {
			for i := odd.From; i < odd.To; i++ {
				one(i)
			}
		}
	}
}

// fillPortable fills out from a window on. It stops at one that needs a closer look, and returns which, or else len(out).
func (r *pairedRates) fillPortable(from int, out []float64) int {
	firsts, lasts, factor, reach := r.first.V[:len(out)], r.last.V[:len(out)], r.factor, r.reach
	if factor != 0 {
		for i := from; i < len(out); i++ {
			change := lasts[i] - firsts[i]
			if firsts[i]*reach < change {
				return i
			}
			out[i] = change * factor
		}
		return len(out)
	}
	x := extrapolation{seconds: r.seconds}
	var before, after, gaps int32
	starts, ends, firstSlots, lastSlots := r.first.Ages[:len(out)], r.last.Ages[:len(out)], r.first.Slots[:len(out)], r.last.Slots[:len(out)]
	for i := from; i < len(out); i++ {
		if -starts[i] != before || ends[i] != after || lastSlots[i]-firstSlots[i] != gaps {
			before, after, gaps = -starts[i], ends[i], lastSlots[i]-firstSlots[i]
			if !chunk.GapsSuffice(int64(gaps), r.width, int64(before), int64(after)) {
				return i
			}
			factor = x.factor(seconds(r.width-int64(before+after)), seconds(int64(before)), seconds(int64(after)))
		}
		change := lasts[i] - firsts[i]
		if firsts[i]*reach < change {
			return i
		}
		out[i] = change * factor
	}
	return len(out)
}

// lastChangePaired is irate and idelta.
func lastChangePaired(kind int64) func(*chunk.Pairs, steps.Grid, int64, []float64) {
	return func(p *chunk.Pairs, _ steps.Grid, _ int64, out []float64) {
		lastChanges(kind, p, out[p.From:p.To])
		var pair chunk.Pair
		for _, odd := range p.Odd {
			for i := odd.From; i < odd.To; i++ {
				if out[i] = steps.Absent; p.At(i, &pair) {
					out[i] = changeOver(kind, pair.FirstV, pair.LastV, seconds(pair.LastT-pair.FirstT))
				}
			}
		}
	}
}

// lastChangesPortable fills out, from a window on, for the windows inside a series.
func lastChangesPortable(kind int64, p *chunk.Pairs, from int, out []float64) {
	firsts, lasts, even := p.First.V[:len(out)], p.Last.V[:len(out)], p.Even
	gap := p.First.Ages[0] - p.Last.Ages[0]
	over := seconds(int64(gap))
	for i := from; i < len(out); i++ {
		if !even && p.First.Ages[i]-p.Last.Ages[i] != gap {
			gap = p.First.Ages[i] - p.Last.Ages[i]
			over = seconds(int64(gap))
		}
		out[i] = changeOver(kind, firsts[i], lasts[i], over)
	}
}
