package kernel

import (
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// takeRises extrapolates the windows of a stretch that has Rises.
func (r *rates) takeRises(s *chunk.Stretch) {
	rises, out := s.Rises, r.out[s.From:s.To]
	if usual := &r.usual; len(rises.Befores) == 0 {
		if s.Before != usual.before || s.After != usual.after || s.Gaps != usual.gaps {
			r.measure(usual, s.Before, s.After, s.Gaps)
		}
		scaleChanges(out, rises.Changes, usual.factor)
	} else {
		for i := r.timeEach(rises, s.Gaps, 0, out); i < len(out); i = r.timeEach(rises, s.Gaps, i+1, out) {
			out[i] = r.window(rises, i)
		}
	}
	for _, i := range rises.Odd {
		out[i] = r.window(rises, int(i))
	}
	r.done = s.To
}

func (r *rates) window(rises *chunk.Rises, i int) float64 {
	before, after, gaps, first, change := rises.Window(i)
	switch {
	case gaps < 1:
		return steps.Absent
	case change == 0:
		return 0
	}
	return r.stretch(&r.other, before, after, gaps, first, change)
}

func scaleChangesPortable(out []float64, changes []int32, factor float64) {
	for i, change := range changes[:len(out)] {
		out[i] = float64(change) * factor
	}
}

// timeEachPortable extrapolates the windows from one on, each by its own times, as if none were near zero. It stops
// at one for which a bound on the gaps does not suffice, and returns which, or else len(out).
func (x *extrapolation) timeEachPortable(r *chunk.Rises, mostGaps int64, from int, out []float64) int {
	befores, afters, changes := r.Befores[:len(out)], r.Afters[:len(out)], r.Changes[:len(out)]
	var before, after int32 // no window has its first sample on its start
	var factor float64      // or 0 if it is not known
	for i := from; i < len(out); i++ {
		if befores[i] != before || afters[i] != after {
			before, after, factor = befores[i], afters[i], 0
			if !chunk.GapsSuffice(mostGaps, x.width, int64(before), int64(after)) {
				return i
			}
		}
		if factor == 0 && changes[i] != 0 {
			factor = x.factor(seconds(x.width-int64(before)-int64(after)), seconds(int64(before)), seconds(int64(after)))
		}
		out[i] = float64(changes[i]) * factor
	}
	return len(out)
}
