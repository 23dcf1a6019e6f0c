// Package steps holds PromQL values as dense rows over evaluation times.
//
// A step's value never depends on which other steps were evaluated with it, so
// a table can be cut and joined at any step. Time splits and the cache rely on
// that.
package steps

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// Absent fills the steps at which a row has no float. It is Prometheus's stale
// marker, a signalling NaN that neither a selector nor arithmetic yields. But see Present.
var Absent = math.Float64frombits(value.StaleNaN)

// IsAbsent tells Absent from every value, other NaNs included.
func IsAbsent(v float64) bool { return math.Float64bits(v) == value.StaleNaN }

// Present returns v as a value that is there. A change of sign can give another NaN the bits of Absent.
func Present(v float64) float64 {
	if IsAbsent(v) {
		return math.NaN()
	}
	return v
}

// Blank returns n absent values.
func Blank(n int) []float64 {
	row := make([]float64, n)
	Clear(row)
	return row
}

// Clear makes every value of row absent.
func Clear(row []float64) { Fill(row, Absent) }

// Fill makes every value of row v.
func Fill(row []float64, v float64) {
	const direct = 32 // beyond that, copying what is filled is quicker
	for i := range row[:min(len(row), direct)] {
		row[i] = v
	}
	for done := direct; done < len(row); done *= 2 {
		copy(row[done:], row[:done])
	}
}

// A Grid is Len evaluation times, in Unix milliseconds. An instant query has
// one step, and its Step is 0.
type Grid struct {
	Start, Step int64
	Len         int
}

// Range returns the steps from start up to end.
func Range(start, end, step int64) Grid {
	if step == 0 {
		return Grid{Start: start, Len: 1}
	}
	return Grid{Start: start, Step: step, Len: int((end-start)/step) + 1}
}

// Aligned reports whether g is a range on multiples of its step, by the clock of some time zone, as a dashboard's is. Only such
// steps are often asked for again.
func (g Grid) Aligned() bool {
	const minute = 60_000
	if g.Step%minute != 0 || g.Step <= 0 {
		return g.Step > 0 && g.Phase() == 0
	}
	unit := g.Step
	for zones := int64(15 * minute); zones != 0; { // Euclid
		unit, zones = zones, unit%zones
	}
	return g.Start%unit == 0
}

// Phase returns how long after a multiple of their step g's times are.
func (g Grid) Phase() int64 {
	if g.Step == 0 {
		return 0
	}
	phase := g.Start % g.Step
	if phase < 0 {
		phase += g.Step
	}
	return phase
}

// At returns the time of step i.
func (g Grid) At(i int) int64 { return g.Start + int64(i)*g.Step }

// End returns the time of the last step.
func (g Grid) End() int64 { return g.At(g.Len - 1) }

// Index returns the step whose time is t, which must be on the grid.
func (g Grid) Index(t int64) int {
	if g.Step == 0 {
		return 0
	}
	return int((t - g.Start) / g.Step)
}

// Before counts the steps that are earlier than t.
func (g Grid) Before(t int64) int {
	switch {
	case t <= g.Start || g.Len == 0:
		return 0
	case t > g.End():
		return g.Len
	}
	return int((t-g.Start-1)/g.Step) + 1
}

// Slice returns steps from up to, but not including, to.
func (g Grid) Slice(from, to int) Grid {
	return Grid{Start: g.At(from), Step: g.Step, Len: to - from}
}

// Split cuts g into grids of so many steps. The last may have fewer.
func (g Grid) Split(length int) (parts []Grid) {
	for from := 0; from < g.Len; from += length {
		parts = append(parts, g.Slice(from, min(from+length, g.Len)))
	}
	return parts
}

// Between returns the steps whose times lie in [first, last], as arguments for Slice.
func (g Grid) Between(first, last int64) (from, to int) {
	first, last = max(first, g.Start), min(last, g.End())
	if first > last {
		return 0, 0
	}
	return g.Index(first + max(g.Step-1, 0)), g.Index(last) + 1
}

// Within returns the steps of other that g has too. That is none unless other
// takes every step of g, or every n-th.
func (g Grid) Within(other Grid) Grid {
	aligned := g.Step == 0 && other.Step == 0 || g.Step > 0 && other.Step%g.Step == 0 && (other.Start-g.Start)%g.Step == 0
	if from, to := other.Between(g.Start, g.End()); aligned && from < to && g.Len > 0 && other.Len > 0 {
		return other.Slice(from, to)
	}
	return Grid{}
}

func (g Grid) Encode(e *wire.Encoder) {
	e.Varint(g.Start)
	e.Varint(g.Step)
	e.Int(g.Len)
}

// DecodeGrid reads what Encode wrote.
func DecodeGrid(d *wire.Decoder) Grid {
	g := Grid{Start: d.Varint(), Step: d.Varint(), Len: d.Int()}
	overflows := g.Len > 1 && g.Step > 0 && (g.Step > math.MaxInt64/int64(g.Len-1) || g.End() < g.Start)
	if g.Step < 0 || g.Step == 0 && g.Len > 1 || overflows {
		d.Fail(wire.ErrMalformed)
		return Grid{}
	}
	return g
}
