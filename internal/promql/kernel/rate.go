package kernel

import (
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// What sets rate, increase and delta apart.
const (
	counter   = 1 << iota // a drop is a reset, and the series was never below zero
	perSecond             // the result is divided by the window's width
)

// An extrapolation stretches the change between a window's first and last samples to its edges.
type extrapolation struct {
	first, last *chunk.Samples
	start, step int64 // of the windows' ends
	width       int64
	kind        int64
	seconds     float64 // what the result is divided by
}

// reset sets all but the windows. It is no constructor, since a copy of the result would wait for its stores.
func (x *extrapolation) reset(kind, width int64) {
	x.width, x.kind, x.seconds = width, kind, 1
	if kind&perSecond != 0 {
		x.seconds = rangeSeconds(width)
	}
}

// rangeSeconds rounds as time.Duration does.
func rangeSeconds(width int64) float64 {
	if width%1000 == 0 {
		return float64(width / 1000)
	}
	return float64(width/1000) + float64(width%1000*1e6)/1e9
}

// allPortable fills out as if no counter had been reset.
func (x *extrapolation) allPortable(out []float64) {
	var s timing
	for i := range out {
		out[i] = x.at(i, x.last.V[i]-x.first.V[i], &s)
	}
}

// redoResets computes again the steps that have drops in their windows.
func (x *extrapolation) redoResets(drops []chunk.Drop, out []float64) {
	var s timing
	for i := 0; len(drops) > 0 && i < len(out); {
		switch late := drops[0].T - x.start - int64(i)*x.step; {
		case late > 0 && x.step == 0:
			return
		case late > 0:
			i += int((late-1)/x.step) + 1
		case drops[0].T <= x.first.T[i]:
			drops = drops[1:]
		default:
			change := x.last.V[i] - x.first.V[i]
			for j := 0; j < len(drops) && drops[j].T <= x.last.T[i]; j++ {
				change += drops[j].From
			}
			out[i] = x.at(i, change, &s)
			i++
		}
	}
}

// A timing is the part of an extrapolation that depends on times alone. It costs five divisions,
// and is the same from step to step while scrapes are punctual and the step is a multiple of them.
type timing struct {
	before, after, gaps     int64   // from the window's edges to its samples; between its samples
	sampled, toStart, toEnd float64 // seconds
	factor                  float64
}

// at extrapolates the change in window i. It keeps in s what the next call may use again.
func (x *extrapolation) at(i int, change float64, s *timing) float64 {
	gaps := x.last.Rank[i] - x.first.Rank[i]
	if gaps < 1 {
		return steps.Absent
	}
	end := x.start + int64(i)*x.step
	return x.stretch(s, x.first.T[i]-(end-x.width), end-x.last.T[i], gaps, x.first.V[i], change)
}

// stretch extrapolates a change from a first value, over at least one gap.
func (x *extrapolation) stretch(s *timing, before, after, gaps int64, first, change float64) float64 {
	if before != s.before || after != s.after || gaps != s.gaps {
		x.measure(s, before, after, gaps)
	}
	// A counter is not extrapolated back past the time at which it would have been zero.
	if x.kind&counter != 0 && !s.farFromZero(first, change) && change > 0 && first >= 0 {
		if toZero := float64(s.sampled * (first / change)); toZero < s.toStart {
			return change * x.factor(s.sampled, toZero, s.toEnd)
		}
	}
	return change * s.factor
}

// farFromZero reports, without a division, that a counter would have been zero clearly before the window.
func (s *timing) farFromZero(first, change float64) bool {
	return first*s.sampled > change*(2*s.toStart)
}

func (x *extrapolation) measure(s *timing, before, after, gaps int64) {
	s.before, s.after, s.gaps = before, after, gaps
	s.sampled = float64(x.width-before-after) / 1000
	s.toStart, s.toEnd = float64(before)/1000, float64(after)/1000
	// If the nearest sample is much further from the window's edge than the scrape interval, the
	// series starts or ends there.
	gap := s.sampled / float64(gaps)
	if s.toStart >= gap*1.1 {
		s.toStart = gap / 2
	}
	if s.toEnd >= gap*1.1 {
		s.toEnd = gap / 2
	}
	s.factor = x.factor(s.sampled, s.toStart, s.toEnd)
}

func (x *extrapolation) factor(sampled, toStart, toEnd float64) float64 {
	return (sampled + toStart + toEnd) / sampled / x.seconds
}
