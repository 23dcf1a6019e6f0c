package kernel

import (
	"math"
	"math/bits"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// extrapolated is the Func of rate, increase and delta.
func extrapolated(kind int64) Func {
	return func(w *Scratch, s *chunk.Series, at *Windows, out []float64) {
		if len(s.Tables) == 0 || !w.rises.Find(s, at.Grid, at.Width, kind&counter != 0) {
			w.seekRates(kind, s, at.Grid, at.Width, out)
			return
		}
		from, to := w.rises.From, w.rises.To
		var x extrapolation
		x.reset(kind, at.Width)
		x.fromRises(&w.rises, out[from:to])
		if from > 0 {
			w.seekRates(kind, s, at.Grid.Slice(0, from), at.Width, out[:from])
		}
		if to < at.Len {
			w.seekRates(kind, s, at.Grid.Slice(to, at.Len), at.Width, out[to:])
		}
	}
}

// seekRates serves any series.
func (w *Scratch) seekRates(kind int64, s *chunk.Series, g steps.Grid, width int64, out []float64) {
	k := &w.seeker
	var r rates
	r.reset(kind, width)
	r.first, r.last, r.start, r.step, r.seeker, r.out = &k.First, &k.Last, g.Start, g.Step, k, out
	k.Stretches(s, g, width, kind&counter != 0, r.take)
	r.upTo(len(out))
}

// rates are the row of one series, while its Seeker goes along.
type rates struct {
	extrapolation
	seeker       *chunk.Seeker
	out          []float64
	done         int // windows
	passed       int // drops that are before all windows to come
	usual, other timing
}

// upTo extrapolates the windows from done on, each by its own times.
func (r *rates) upTo(to int) {
	const few = 4
	if to-r.done < few {
		for ; r.done < to; r.done++ {
			r.one(r.done)
		}
		return
	}
	x, out := r.extrapolation, r.out[r.done:to]
	first, last := x.first.From(r.done), x.last.From(r.done)
	x.first, x.last, x.start = &first, &last, x.start+int64(r.done)*x.step
	x.all(out)
	x.redoResets(r.seeker.Drops[r.passed:], out)
	r.done = to
}

// one extrapolates a window that is later than the last.
func (r *rates) one(i int) {
	drops, change := r.seeker.Drops, r.last.V[i]-r.first.V[i]
	for r.passed < len(drops) && drops[r.passed].T <= r.first.T[i] {
		r.passed++
	}
	for j := r.passed; j < len(drops) && drops[j].T <= r.last.T[i]; j++ {
		change += drops[j].From
	}
	r.out[i] = r.at(i, change, &r.other)
}

// take extrapolates all windows through those of a stretch.
func (r *rates) take(s *chunk.Stretch) {
	r.upTo(s.From)
	usual, out := &r.usual, r.out[s.From:s.To]
	if s.Before != usual.before || s.After != usual.after || s.Gaps != usual.gaps {
		r.measure(usual, s.Before, s.After, s.Gaps)
	}
	// A counter that is near zero may not be extrapolated as far. Nothing is below NaN.
	near := math.NaN()
	if r.kind&counter != 0 {
		near = 2 * usual.toStart / usual.sampled
	}
	for i := s.Scale(0, usual.factor, near, out); i < len(out); i = s.Scale(i+1, usual.factor, near, out) {
		first, last := s.Values(i)
		out[i] = r.stretch(usual, s.Before, s.After, s.Gaps, first, last-first)
	}
	for word, odd := range s.Odd {
		for ; odd != 0; odd &= odd - 1 {
			r.one(s.From + 64*word + bits.TrailingZeros64(odd))
		}
	}
	r.done = s.To
}
