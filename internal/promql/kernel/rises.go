package kernel

import (
	"math"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// fromRises extrapolates the windows that r has found.
func (x *extrapolation) fromRises(r *chunk.Rises, out []float64) {
	const oddShare = 6 // with more odd windows than one in so many, it is quicker to time all
	uneven, odd := r.Uneven, r.Odd
	if len(odd)*oddShare > len(out) || !chunk.GapsSuffice(r.Gaps, x.width, r.Before, r.After) {
		uneven = chunk.Range{To: len(out)}
	}
	if uneven.To-uneven.From < len(out) {
		scaleChanges(out, r.Changes, x.factorOf(r.Before, r.After))
		for _, i := range odd {
			out[i] = x.ofRise(r, int(i), math.Inf(1))
		}
	}
	for i := uneven.From; i < uneven.To; i++ {
		if i = x.timeEach(r, i, out[:uneven.To]); i < uneven.To {
			out[i] = x.ofRise(r, i, math.Inf(1))
		}
	}
	for _, low := range r.Lows {
		out[low.Window] = x.ofRise(r, low.Window, float64(low.First))
	}
}

// ofRise extrapolates any one window. Its first value is infinite if it is too far from zero to matter.
func (x *extrapolation) ofRise(r *chunk.Rises, i int, first float64) float64 {
	before, after := r.Times(i)
	change, gaps := float64(r.Changes[i]), r.Gaps
	switch {
	case chunk.GapsSuffice(gaps, x.width, before, after):
		if first > math.MaxFloat64 {
			return change * x.factorOf(before, after)
		}
	case before+after >= x.width:
		return steps.Absent
	case change == 0:
		return 0
	default:
		gaps = r.CountGaps(i)
	}
	return x.stretch(new(timing), before, after, gaps, first, change)
}

// factorOf is for a window that is extrapolated all the way to both its edges, which are so far from its samples.
func (x *extrapolation) factorOf(before, after int64) float64 {
	return x.factor(seconds(x.width-before-after), seconds(before), seconds(after))
}

func scaleChangesPortable(out []float64, changes []int32, factor float64) {
	for ; len(out) >= 4 && len(changes) >= 4; out, changes = out[4:], changes[4:] {
		out[0], out[1], out[2], out[3] = float64(changes[0])*factor, float64(changes[1])*factor, float64(changes[2])*factor, float64(changes[3])*factor
	}
	for i, change := range changes[:len(out)] {
		out[i] = float64(change) * factor
	}
}

// timeEachPortable extrapolates the windows from one on, each by its own times, as if none were near zero. It stops
// at one for which the bound on the gaps does not suffice, and returns which, or else len(out).
func (x *extrapolation) timeEachPortable(r *chunk.Rises, from int, out []float64) int {
	for i := from; i < len(out); i++ {
		before, after := r.Times(i)
		if !chunk.GapsSuffice(r.Gaps, x.width, before, after) {
			return i
		}
		if out[i] = 0; r.Changes[i] != 0 {
			out[i] = float64(r.Changes[i]) * x.factorOf(before, after)
		}
	}
	return len(out)
}
