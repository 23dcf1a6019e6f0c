package chunk

import (
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// Rises finds the change in each of many windows, from a series' tables of small whole numbers, as most counters' tables are.
// Those add up without rounding, so a window's change is the sum of its cells' rises, and no value is ever formed. That is done
// in 32 bits, and each table adds its share to one list, so a window that spans two tables costs next to nothing more.
//
// Its results are valid until its next Find. The zero value is ready.
type Rises struct {
	// From and To bound the windows that were found. The lists have an item for each of those, and all else counts them from From.
	// Each list has room for vector code to read past it.
	From, To int
	// Changes has each window's last value less its first, plus the value before each of its drops.
	Changes []int32
	// Before is the usual time from a window's start to its first sample, and After from its last sample to its end.
	// Gaps bounds the gaps between any window's samples: see GapsSuffice.
	Before, After, Gaps int64
	// Befores and Afters have how far each window's times are above the usual. They are zero unless the window is Uneven or Odd.
	// In a window with under two samples, the two times add up to its width or more.
	Befores, Afters []int32
	Uneven          Range
	Odd             []int32 // in no order
	// Lows has the windows whose first value may be so near zero that it matters.
	Lows []Low

	// Boundaries are numbered so that window i starts a lead before boundary i*every, and ends so many cells after that.
	every, cells int
	lead, origin int64 // origin is the time of boundary 0
	parts        []part

	totals, bridges, behinds []int32 // scratch
}

// A Low is a window's first value.
type Low struct {
	Window int
	First  int64
}

// A part is one of some tables, each of which begins in the cell in which the one before ends, or in the next.
type part struct {
	*tableHeader
	shift         int   // the number of its boundary 0
	from, through int   // the boundaries that end the cells of its first sample and of its last
	jump          int64 // from the last value of the part before to its first, or from zero if that is a drop
}

func (p *part) firstTime() int64 { return p.minT + int64(p.firstT) }
func (p *part) lastTime() int64  { return p.minT + int64(p.lastT) }

const (
	// wideLanes is how many 32-bit items the vector code takes at once.
	wideLanes = 16
	// longest bounds a step, a window and a table, so that times within them fit in 32 bits.
	longest = 1 << 30
	// fewOverhangs is the most windows that are found where they reach beyond one end of the tables. Those take a while
	// each, so more are left to a Seeker.
	fewOverhangs = 8
)

func roomy32(list []int32, n int) []int32 { return resize(list, n+2*wideLanes)[:n] }

// Size returns roughly the bytes that r holds.
func (r *Rises) Size() int64 { return int64(48*cap(r.Changes) + 4*cap(r.totals)) }

// Find reads those of the windows (t-width, t] at the steps t of g that have samples of only some consecutive tables of s, and reports
// whether it has found any. The tables reach as far as the windows need. Unless s is a counter, it reads no table that has a drop.
func (r *Rises) Find(s *Series, g steps.Grid, width int64, counter bool) bool {
	r.forget()
	if width >= longest || g.Step >= longest || g.End()-g.Start >= longest*CellMillis {
		return false
	}
	r.every, r.cells, r.lead = max(int(uint64(g.Step)/CellMillis), 1), int(uint64(width)/CellMillis), int64(uint64(width)%CellMillis)
	r.origin = g.Start - width + r.lead
	earlier, later := r.findParts(s, g.End(), counter)
	if len(r.parts) == 0 {
		return false
	}

	r.From, r.To = g.Before(earlier+width), g.Before(later)
	inside := Range{max(r.stepsBefore(r.parts[0].from), r.From), min(r.stepsBefore(r.parts[len(r.parts)-1].through+1-r.cells), r.To)}
	if inside.From-r.From > fewOverhangs {
		r.From = inside.From
	}
	if r.To-inside.To > fewOverhangs {
		r.To = inside.To
	}
	n := r.To - r.From
	if n <= 0 {
		return false
	}
	r.origin += int64(r.From*r.every) * CellMillis
	for i := range r.parts {
		p, by := &r.parts[i], r.From*r.every
		p.shift, p.from, p.through = p.shift-by, p.from-by, p.through-by
	}
	if cap(r.Changes) < n+2*wideLanes {
		room := g.Len + 2*wideLanes
		r.Changes, r.Befores, r.Afters = make([]int32, room), make([]int32, room), make([]int32, room)
	}
	r.Changes, r.Befores, r.Afters = r.Changes[:n], r.Befores[:n], r.Afters[:n]
	r.sumRises()
	r.findEdges()
	r.findLows()
	return true
}

// forget leaves zeros in Befores and Afters.
func (r *Rises) forget() {
	befores, afters := r.Befores, r.Afters
	for _, i := range r.Odd {
		befores[i], afters[i] = 0, 0
	}
	if u := r.Uneven; u.From < u.To {
		clear(befores[u.From:u.To])
		clear(afters[u.From:u.To])
	}
	r.Odd, r.Lows, r.Uneven = r.Odd[:0], r.Lows[:0], Range{}
}

// findParts sets the parts and Gaps. It returns the last time of the series' pieces before them, and the first of those after.
func (r *Rises) findParts(s *Series, maxt int64, counter bool) (earlier, later int64) {
	earlier, later = math.MinInt64, math.MaxInt64
	tables := s.Tables
	for len(tables) > 0 && (tables[0].MaxT <= r.origin-r.lead || headerOf(tables[0].Data).steepest == notWhole) {
		earlier, tables = tables[0].MaxT, tables[1:]
	}
	if len(s.T) > 0 {
		later = s.T[0]
	}
	for i := 0; i < len(s.Chunks) && len(tables) > 0; i++ {
		if c := &s.Chunks[i]; c.MinT > tables[0].MinT {
			later = c.MinT
			break
		}
		earlier = max(earlier, s.Chunks[i].MaxT)
	}

	var fullest, steepest, jumps int64
	parts := resize(r.parts, len(tables))
	n := 0
	for ; n < len(tables) && tables[n].MinT < later && tables[n].MinT <= maxt; n++ {
		p, h := &parts[n], headerOf(tables[n].Data)
		p.tableHeader, p.jump = h, 0
		p.shift, p.from, p.through = r.boundaryFrom(h.minT), r.boundaryFrom(p.firstTime()), r.boundaryFrom(p.lastTime())
		drops, samples := h.dropCount > 0, int64(h.fullest)
		if n > 0 {
			before := &parts[n-1]
			// A lead may take in only one sample, and a table cannot know of those before it.
			if p.from > before.through+1 || r.time(p.from)-before.lastTime() < r.lead {
				break
			}
			if p.jump = h.first - before.last; p.jump < 0 {
				p.jump, drops = h.first, true
			}
			if p.from == before.through {
				samples = max(samples, before.columns[counts].at(p.from-before.shift)+h.columns[counts].at(p.from-p.shift))
			}
		}
		steepest, jumps = max(steepest, int64(h.steepest)), jumps+p.jump
		if h.steepest == notWhole || int64(r.cells+n)*steepest+jumps > math.MaxInt32 || drops && !counter || h.length >= longest || p.from == p.through {
			break
		}
		fullest = max(fullest, samples)
	}
	if n < len(tables) {
		later = min(later, tables[n].MinT)
	}
	r.parts, r.Gaps = parts[:n], int64(r.cells)*fullest
	if r.lead == 0 {
		r.Gaps--
	}
	return earlier, later
}

// boundaryFrom returns the first one that is not earlier than t, which is in a table that ends after the first window starts.
func (r *Rises) boundaryFrom(t int64) int {
	const tableCells = math.MaxUint32/CellMillis + 2
	return int(uint64(t-r.origin+(tableCells+1)*CellMillis-1)/CellMillis) - tableCells
}

func (r *Rises) time(boundary int) int64 { return r.origin + int64(boundary)*CellMillis }

// stepsBefore counts the multiples of r.every, from 0 on, that are below a boundary.
func (r *Rises) stepsBefore(boundary int) int {
	return int(uint32(max(boundary, 0)+r.every-1) / uint32(r.every))
}

// starting returns the windows that start at the boundaries from one up to, but not including, another.
func (r *Rises) starting(from, to int) Range {
	return Range{r.stepsBefore(from), min(r.stepsBefore(to), len(r.Changes))}
}

// sumRises sets each of Changes to the rise from the sample behind the window's start.
func (r *Rises) sumRises() {
	const fewCells, manyCells = 4, 48
	changes := r.Changes
	switch {
	case r.cells <= fewCells:
		clear(changes)
		for i := range r.parts {
			p := &r.parts[i]
			for cell := 1; cell <= r.cells; cell++ {
				if w := r.starting(p.from-cell, p.through+1-cell); w.From < w.To {
					p.columns[rises].addEvery(changes[w.From:w.To], w.From*r.every+cell-p.shift, r.every, 1)
				}
			}
		}
	case r.every >= max(r.cells, manyCells):
		for i := range changes {
			changes[i] = int32(r.sum(rises, i))
		}
	default:
		r.totals = roomy32(r.totals, (len(changes)-1)*r.every+r.cells+1)
		clear(r.totals)
		for i := range r.parts {
			p := &r.parts[i]
			if from, to := max(p.from, 0), min(p.through+1, len(r.totals)); from < to {
				p.columns[rises].addEvery(r.totals[from:to], from-p.shift, 1, 1)
			}
		}
		runningTotals(r.totals)
		for i, totals, every, cells := 0, r.totals, r.every, r.cells; i < len(changes); i++ {
			changes[i] = totals[i*every+cells] - totals[i*every]
		}
	}
	for i := range r.parts {
		p := &r.parts[i]
		if p.jump != 0 {
			addTo(changes, r.starting(p.from-r.cells, p.from), int32(p.jump))
		}
		for _, d := range p.drops() {
			cell := p.shift + int(d.cell)
			addTo(changes, r.starting(cell-r.cells, cell), int32(int64(d.from)))
		}
	}
}

func addTo(list []int32, w Range, x int32) {
	for i := w.From; i < w.To; i++ {
		list[i] += x
	}
}

// runningTotalsPortable adds to each item of a roomy list all those before it. The totals may wrap.
func runningTotalsPortable(list []int32) {
	var sum int32
	for rest := list[:(len(list)+3)&^3]; len(rest) >= 4; rest = rest[4:] {
		first := sum + rest[0]
		second := first + rest[1]
		third := second + rest[2]
		sum = third + rest[3]
		rest[0], rest[1], rest[2], rest[3] = first, second, third, sum
	}
}

// sum adds up a column over the cells of a window.
func (r *Rises) sum(column, window int) (sum int64) {
	start := window * r.every
	for i := range r.parts {
		p := &r.parts[i]
		if from, through := max(p.from, start+1), min(p.through, start+r.cells); from <= through {
			sum += p.columns[column].sum(from-p.shift, through+1-p.shift)
		}
	}
	return sum
}

// Times returns the time from a window's start to its first sample, and from its last sample to its end.
func (r *Rises) Times(window int) (before, after int64) {
	return r.Before + int64(r.Befores[window]), r.After + int64(r.Afters[window])
}

// isBridged reports whether a window's first sample is ahead of the boundary at which it starts.
func (r *Rises) isBridged(window int) bool { return r.Before+int64(r.Befores[window]) > r.lead }

// CountGaps counts those between the samples of a window that has any.
func (r *Rises) CountGaps(window int) int64 {
	gaps := r.sum(counts, window)
	if r.isBridged(window) {
		gaps--
	}
	return gaps
}

// findLows fills Lows.
func (r *Rises) findLows() {
	for i := range r.starting(0, r.parts[0].from).To {
		r.Lows = append(r.Lows, Low{i, r.parts[0].first})
	}
	for i := range r.parts {
		p := &r.parts[i]
		within := p.through // windows that start before this have no sample of a later part
		if i+1 < len(r.parts) {
			next := &r.parts[i+1]
			within = max(next.from-r.cells, p.from)
			r.findLowsBetween(p, next, r.starting(within, next.from))
		}
		for _, l := range p.lows() {
			// Only the last of its windows have a change.
			w := r.starting(max(p.shift+max(int(l.from), int(l.through)-r.cells+1), p.from), min(p.shift+int(l.through)+1, within))
			for i := w.From; i < w.To; i++ {
				first := l.values[0]
				if r.isBridged(i) {
					first = l.values[1]
				}
				if first != notLow && r.Changes[i] != 0 {
					r.Lows = append(r.Lows, Low{i, int64(first)})
				}
			}
		}
	}
}

// findLowsBetween is for windows that start in one part and end in a later one, which may rise faster than the first one's lows allow for.
func (r *Rises) findLowsBetween(p, next *part, w Range) {
	for i := w.From; i < w.To; i++ {
		change, start, bridged := int64(r.Changes[i]), i*r.every-p.shift, r.isBridged(i)
		if change == 0 {
			continue
		}
		// The window gets from its first value to the next peak by no more than its change.
		first, exact := p.last-change, false
		if bridged && start == p.through-p.shift {
			first, exact = next.first, true
		} else if at := slices.IndexFunc(p.drops(), func(d tableDrop) bool { return int(d.cell) > start }); at >= 0 {
			d := &p.drops()[at]
			if first = int64(d.from) - change; int(d.bridged) <= start {
				first = 0
			}
		}
		before, after := r.Times(i)
		if sampled := int64(r.cells)*CellMillis + r.lead - before - after; float64(first)*float64(sampled) > 2*float64(change*before) {
			continue
		}
		if !exact {
			t := table{tableHeader: p.tableHeader, boundaries: p.through + 1 - p.shift}
			if first = t.integerBy(start); bridged {
				first += p.columns[bridges].at(start)
			}
		}
		r.Lows = append(r.Lows, Low{i, first})
	}
}
