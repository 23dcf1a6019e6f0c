package kernel

import "github.com/fanoutdb/fanout/internal/base/steps"

// An Extension is the modifier anchored or smoothed, with which a function also reads the nearest
// samples outside its window. The zero value is neither.
type Extension struct {
	Lookback int64 // how far outside, in milliseconds
	Smoothed bool  // values at the window's edges are interpolated, and not taken from before them
}

var extendedFuncs = map[string]Func{
	"rate":     decoded(extendedChange(counter | perSecond)),
	"increase": decoded(extendedChange(counter)),
	"delta":    decoded(extendedChange(0)),
}

// LookupExtended is Lookup for windows that have an Extension.
func LookupExtended(name string) Func { return extendedFuncs[name] }

func extendedChange(kind int64) func(*batch, []float64) {
	return func(b *batch, out []float64) {
		drops := b.drops[:0] // the places of the samples that are below the one before
		for j := 1; j < len(b.vs) && kind&counter != 0; j++ {
			if b.vs[j] < b.vs[j-1] {
				drops = append(drops, j)
			}
		}
		b.drops = drops
		for i, lo := range b.lo {
			left, right, ok := b.edgeValues(i, kind)
			if !ok {
				out[i] = steps.Absent
				continue
			}
			for len(drops) > 0 && drops[0] <= lo {
				drops = drops[1:]
			}
			if out[i] = right - left; kind&counter != 0 {
				out[i] += b.lostToResets(i, left, right, drops)
			}
			if kind&perSecond != 0 {
				out[i] /= rangeSeconds(b.Width)
			}
		}
	}
}

// edgeValues returns the series' values at the start and the end of a window, if it has them.
func (b *batch) edgeValues(i int, kind int64) (left, right float64, ok bool) {
	ts, vs, end := b.ts, b.vs, b.At(i)
	start, first, last := end-b.Width, b.lo[i], b.hi[i]-1
	if b.Smoothed && last+1 < len(ts) && ts[last+1] <= end+b.Lookback && (last < 0 || ts[last] < end) {
		last++
	}
	if first > 0 && ts[first-1] > start-b.Lookback {
		first--
	}
	if last < b.lo[i] || ts[first] > end {
		return 0, 0, false
	}
	interpolate := func(before int, t int64) float64 {
		from, to := vs[before], vs[before+1]
		if kind&counter != 0 && to < from {
			from = 0
		}
		return from + (to-from)*float64(t-ts[before])/float64(ts[before+1]-ts[before])
	}
	if left = vs[first]; b.Smoothed && ts[first] < start {
		left = interpolate(first, start)
	}
	if right = vs[last]; ts[last] > end {
		right = interpolate(last-1, end)
	}
	return left, right, true
}

// lostToResets adds up the values that a counter fell from, on its way from left through the samples
// strictly inside a window to right. drops has none at or before the first of those.
func (b *batch) lostToResets(i int, left, right float64, drops []int) (lost float64) {
	lo, hi, latest := b.lo[i], b.hi[i], left
	if lo < hi && b.ts[hi-1] == b.At(i) {
		hi--
	}
	if lo < hi {
		if latest = b.vs[hi-1]; b.vs[lo] < left {
			lost += left
		}
	}
	for ; len(drops) > 0 && drops[0] < hi; drops = drops[1:] {
		lost += b.vs[drops[0]-1]
	}
	if right < latest {
		lost += latest
	}
	return lost
}
