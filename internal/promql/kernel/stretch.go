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
	const many = 32 // windows, which repay a second pass of the Seeker
	var r rates
	r.reset(kind, width)
	r.first, r.last, r.seeker = &w.seeker.First, &w.seeker.Last, &w.seeker
	// Where series come and go, most windows of weeks have all of a series or none of it.
	if mint, maxt, _ := s.Bounds(); g.Len > many && uint64(maxt-mint) < uint64(width) {
		if from, to := g.Before(maxt), g.Before(mint+width); to-from > many {
			r.seek(s, g.Slice(0, from+1), out)
			r.repeat(from, to)
			g, out = g.Slice(to, g.Len), out[to:]
		}
	}
	if g.Len > 0 {
		r.seek(s, g, out)
	}
}

// seek fills the start of a row.
func (r *rates) seek(s *chunk.Series, g steps.Grid, out []float64) {
	r.start, r.step, r.out, r.done, r.passed = g.Start, g.Step, out, 0, 0
	r.seeker.Stretches(s, g, r.width, r.kind&counter != 0, r.take)
	r.upTo(g.Len)
}

// repeat extrapolates the windows after the last that was sought, and below another. They all have its samples.
func (r *rates) repeat(sought, to int) {
	gaps, from := r.last.Rank[sought]-r.first.Rank[sought], sought+1
	if gaps < 1 {
		steps.Clear(r.out[from:to])
		return
	}
	change, s := r.change(sought), &r.other
	// one reports whether both edges are so far from the samples that it no longer matters how far.
	one := func(i int) bool {
		end := r.start + int64(i)*r.step
		r.out[i] = r.stretch(s, r.first.T[sought]-(end-r.width), end-r.last.T[sought], gaps, r.first.V[sought], change)
		return s.toStart < seconds(s.before) && s.toEnd < seconds(s.after)
	}
	for from < to && !one(from) {
		from++
	}
	for from < to && !one(to-1) {
		to--
	}
	if from < to {
		steps.Fill(r.out[from:to], r.out[from])
	}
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
func (r *rates) one(i int) { r.out[i] = r.at(i, r.change(i), &r.other) }

// change returns that of a window which is not earlier than the last.
func (r *rates) change(i int) float64 {
	drops, change := r.seeker.Drops, r.last.V[i]-r.first.V[i]
	for r.passed < len(drops) && drops[r.passed].T <= r.first.T[i] {
		r.passed++
	}
	for j := r.passed; j < len(drops) && drops[j].T <= r.last.T[i]; j++ {
		change += drops[j].From
	}
	return change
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
