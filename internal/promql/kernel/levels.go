package kernel

import (
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// The functions in this file serve series whose value seldom changes, such as `up`, a limit or a count
// of restarts. They work on the series' levels and the ranks of each window's edges, and decode no samples.

// minLevelledSpan is the fewest milliseconds of samples to a window for which seeking its edges may beat decoding.
const minLevelledSpan = 4 * 60_000

// A levelled function is a Func that starts from w.levels, and reports whether it could.
type levelled func(w *Scratch, s *chunk.Series, at *Windows, out []float64) bool

// byLevels is a Func that tries one function, and falls back on another, which gives the same bits.
func byLevels(quick levelled, general Func) Func {
	return func(w *Scratch, s *chunk.Series, at *Windows, out []float64) {
		span := at.End() - at.Start + at.Width
		if len(s.Chunks) > 0 && span >= minLevelledSpan*int64(at.Len+1) && at.Step-at.Width < farApart {
			var few bool
			if w.levels, few = s.Levels(at.Start-at.Width+1, at.End(), w.levels[:0]); few && quick(w, s, at, out) {
				return
			}
		}
		general(w, s, at, out)
	}
}

// ranks returns those of each window's first and last samples. Less firsts[0], they count as the levels' do.
func (w *Scratch) ranks(s *chunk.Series, at *Windows) (firsts, lasts []int64) {
	w.seeker.Windows(s, at.Grid, at.Width, false)
	return w.seeker.First.Rank, w.seeker.Last.Rank
}

// levelAt returns the level of a sample, which is not before level i.
func levelAt(levels []chunk.Level, i int, rank int64) int {
	for i+1 < len(levels) && levels[i+1].From <= rank {
		i++
	}
	return i
}

func levelChanges(w *Scratch, s *chunk.Series, at *Windows, out []float64) bool {
	levels, soFar := w.levels, resize(w.batch.integers, len(w.levels))
	w.batch.integers = soFar
	for i, l := range levels {
		if soFar[i] = 0; i > 0 {
			soFar[i] = soFar[i-1] + int64(oneIf(differ(levels[i-1].V, l.V)))
		}
	}
	firsts, lasts := w.ranks(s, at)
	origin, lo, hi := firsts[0], 0, 0
	for i := range out {
		if out[i] = steps.Absent; firsts[i] <= lasts[i] {
			lo, hi = levelAt(levels, lo, firsts[i]-origin), levelAt(levels, hi, lasts[i]-origin)
			out[i] = float64(soFar[hi] - soFar[lo])
		}
	}
	return true
}

// levelTotals is wholeTotals, or else constantTotals.
func levelTotals(mean bool) levelled {
	return func(w *Scratch, s *chunk.Series, at *Windows, out []float64) bool {
		if w.constantTotals(mean, s, at, out) {
			return true
		}
		levels, before := w.levels, resize(w.batch.integers, len(w.levels))
		w.batch.integers = before
		// The samples of level i before rank r, and all of earlier levels, add up to before[i] + r*levels[i].V.
		var size float64
		for i, l := range levels {
			if before[i] = 0; i > 0 {
				before[i] = before[i-1] + l.From*(int64(levels[i-1].V)-int64(l.V))
			}
			if size = max(size, math.Abs(l.V)); l.V != math.Trunc(l.V) {
				return false
			}
		}
		firsts, lasts := w.ranks(s, at)
		origin, lo, hi := firsts[0], 0, 0
		for i := range out {
			if firsts[i] > lasts[i] {
				out[i] = steps.Absent
				continue
			}
			from, to := firsts[i]-origin, lasts[i]-origin+1
			n := float64(to - from)
			if size*n >= 1<<52 {
				return false
			}
			lo, hi = levelAt(levels, lo, from), levelAt(levels, hi, to)
			if out[i] = float64(before[hi] + to*int64(levels[hi].V) - before[lo] - from*int64(levels[lo].V)); mean {
				out[i] /= n
			}
		}
		return true
	}
}

// constantTotals serves a series with just one value, which is a fraction. Then a window's result
// depends only on how many samples it has, and one fold of the widest passes through all of them.
func (w *Scratch) constantTotals(mean bool, s *chunk.Series, at *Windows, out []float64) bool {
	if len(w.levels) == 0 || mean && at.Approximate { // a mean that slid may have other bits
		return false
	}
	v := w.levels[0].V
	if v == math.Trunc(v) || slices.ContainsFunc(w.levels, func(l chunk.Level) bool { return l.V != v }) {
		return false
	}
	firsts, lasts := w.ranks(s, at)
	var sum compensated
	folds := w.folds[:0]
	for i := range out {
		n := lasts[i] - firsts[i] + 1
		if n <= 0 {
			out[i] = steps.Absent
			continue
		}
		for int64(len(folds)) < n {
			sum = sum.plusFinite(v)
			folds = append(folds, sum)
		}
		if out[i] = folds[n-1].value(); mean {
			out[i] = folds[n-1].sum/float64(n) + folds[n-1].lost/float64(n)
		}
	}
	w.folds = folds
	return true
}
