package kernel

import (
	"math"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

var cellKinds = map[string]int64{"rate": counter | perSecond, "increase": counter, "delta": 0}

// A CellRate is rate, increase or delta over windows that are made of whole cells and a lead (see
// chunk.Cells). It gives the bits that the function's Func does.
//
// In a table with punctual scrapes nearly all windows are extrapolated by one factor, so that a step
// is two loads and a multiplication. The others are then done again.
type CellRate struct {
	Lead int64 // milliseconds by which a window starts before a boundary

	extrapolation     // of windows that all end at time 0
	cells, every  int // in a window, and in a step
	usual, other  timing
	seam          seam
}

// LookupCells returns the CellRate of a function for some windows, or nil if it has none or the chunks are quicker.
func LookupCells(name string, g steps.Grid, width int64) *CellRate {
	const cell, longest = chunk.CellMillis, math.MaxInt32 * int64(chunk.CellMillis)
	kind, ok := cellKinds[name]
	if !ok || g.Step == 0 || g.Step%cell != 0 || g.Start%cell != 0 || width < cell || width%cell > chunk.MaxLead || max(width, g.Step) > longest {
		return nil
	}
	// A window that has a midnight is a seam, which takes ten times as long as a chunk's window.
	const short, fewSeams = 12, 4 // cells; and for each day
	if cells := width / cell; cells > short && cells > fewSeams*(g.Step/cell) {
		return nil
	}
	return newCellRate(kind, g, width)
}

func newCellRate(kind int64, g steps.Grid, width int64) *CellRate {
	const cell = chunk.CellMillis
	return &CellRate{Lead: width % cell, extrapolation: newExtrapolation(kind, nil, nil, steps.Grid{}, width), cells: int(width / cell), every: int(g.Step / cell)}
}

// Fill is a Func for a series that has some tables, all of which reach as far as the lead, and after
// those the samples in rest. Its windows are some of those that were looked up.
func (x *CellRate) Fill(w *Scratch, tables []chunk.Cells, rest *chunk.Series, at *Windows, out []float64) {
	restBegins, _, hasRest := rest.Bounds()
	if !hasRest {
		restBegins = math.MaxInt64
	}
	done, tabled := 0, at.Before(restBegins)
	passed := 0 // the tables that end before the next window
	for i := range tables {
		c, next := &tables[i], restBegins
		if i+1 < len(tables) {
			next = tables[i+1].MinT
		}
		if from, to := at.Before(c.MinT+x.width), at.Before(min(c.MaxT+chunk.MaxLead+1, next)); from < to {
			for ; done < from; done++ {
				x.gather(tables, &passed, at.At(done))
				out[done] = x.finish(at.At(done))
			}
			x.inside(&w.seeker, c, c.Boundary(at.At(from))-x.cells, out[from:to])
			done = to
		}
	}
	for ; done < tabled; done++ {
		x.gather(tables, &passed, at.At(done))
		out[done] = x.finish(at.At(done))
	}
	if done == len(out) {
		return
	}

	k, g := &w.seeker, at.Grid.Slice(done, len(out))
	extrapolate(x.kind, k, rest, g, x.width, out[done:])
	for i := range g.Before(tables[len(tables)-1].MaxT + x.width) {
		x.gather(tables, &passed, g.At(i))
		if n := k.Last.Rank[i] - k.First.Rank[i] + 1; n > 0 {
			x.seam.extend(k.First.T[i], k.Last.T[i], k.First.V[i], k.Last.V[i], n)
			for _, d := range k.Drops {
				if k.First.T[i] < d.T && d.T <= k.Last.T[i] {
					x.seam.drops = append(x.seam.drops, d.From)
				}
			}
		}
		out[done+i] = x.finish(g.At(i))
	}
}

// inside fills out with windows that have only samples of one table, from the one that starts at a boundary.
// Each starts after the table's first sample and ends near one, and so has at least two.
func (x *CellRate) inside(k *chunk.Seeker, c *chunk.Cells, from int, out []float64) {
	least, most := c.Value(0), c.Value(c.Len)
	if least == most {
		clear(out)
		return
	}
	stride := chunk.Stride{From: from, Every: x.every, Cells: x.cells, Lead: x.Lead}
	before, ahead := c.Usual.Opening(x.Lead)
	after, gaps := int64(c.Usual.Behind), int64(x.cells)*c.Fullest-ahead
	if !c.MostlyUsual(stride) || !chunk.GapsSuffice(gaps, x.width, before, after) || !c.Whole() {
		k.Cells(c, stride, len(out))
		x.first, x.last = &k.First, &k.Last
		x.all(out)
		return
	}
	s := &x.usual
	if before != s.before || after != s.after || gaps != s.gaps {
		x.measure(s, before, after, gaps)
	}
	c.Rises(stride, s.factor, out)

	// A counter that is near zero may not be extrapolated as far.
	for i, low := 0, least; i < len(out) && x.kind&counter != 0 && !s.farFromZero(low, most-least); i++ {
		if out[i] != 0 {
			if low = c.Value(from + i*x.every); !s.farFromZero(low*s.factor, out[i]) {
				x.redo(c, from, from+i*x.every, false, out)
			}
		}
	}
	for i := range c.OddEdges() {
		boundary, edge := c.OddEdge(i)
		if edge.Behind != c.Usual.Behind {
			x.redo(c, from, boundary-x.cells, false, out)
		}
		if b, a := edge.Opening(x.Lead); b != before || a != ahead {
			x.redo(c, from, boundary, a != ahead, out)
		}
	}
}

// redo computes by its own times the window that starts at a boundary, if that is one of those in out.
// A zero stands, unless the window starts with another sample than usual.
func (x *CellRate) redo(c *chunk.Cells, from, boundary int, otherSample bool, out []float64) {
	if i := int(uint32(boundary-from) / uint32(x.every)); i < len(out) && from+i*x.every == boundary && (out[i] != 0 || otherSample) {
		before, after, gaps, first, last := c.Window(boundary, x.cells, x.Lead)
		if out[i] = last - first; last > first {
			out[i] = x.stretch(&x.other, before, after, gaps, first, last-first)
		}
	}
}

// A seam is a window that is not inside one table. It is put together from its pieces, in their order.
type seam struct {
	firstT, lastT int64
	firstV, lastV float64
	samples       int64
	drops         []float64 // the values before them
}

func (s *seam) extend(firstT, lastT int64, firstV, lastV float64, samples int64) {
	if s.samples == 0 {
		s.firstT, s.firstV = firstT, firstV
	} else if firstV < s.lastV {
		s.drops = append(s.drops, s.lastV)
	}
	s.lastT, s.lastV, s.samples = lastT, lastV, s.samples+samples
}

// gather starts a seam with all that some tables have of the window with an end.
func (x *CellRate) gather(tables []chunk.Cells, passed *int, end int64) {
	start := end - x.width
	for *passed < len(tables) && tables[*passed].MaxT <= start {
		*passed++
	}
	x.seam.samples, x.seam.drops = 0, x.seam.drops[:0]
	for i := *passed; i < len(tables) && tables[i].MinT <= end; i++ {
		c := &tables[i]
		firstT, from, ahead, earlier := c.MinT, 0, int64(0), int64(0)
		if start >= c.MinT {
			var before int64
			from = c.Boundary(start + x.Lead)
			before, ahead = c.Edge(from).Opening(x.Lead)
			firstT, earlier = start+before, c.Count(from)+ahead-1
		}
		lastT, to := c.MaxT, c.Len
		if end < c.MaxT {
			to = c.Boundary(end)
			lastT = end - int64(c.Edge(to).Behind)
		}
		x.seam.extend(firstT, lastT, c.First(from, ahead), c.Value(to), c.Count(to)-earlier)
	}
}

// finish extrapolates the seam. Most, those at midnight, have the usual timing.
func (x *CellRate) finish(end int64) float64 {
	s := &x.seam
	if s.samples < 2 {
		return steps.Absent
	}
	change := s.lastV - s.firstV
	for i := 0; i < len(s.drops) && x.kind&counter != 0; i++ {
		change += s.drops[i]
	}
	if change == 0 {
		return change
	}
	return x.stretch(&x.usual, s.firstT-(end-x.width), end-s.lastT, s.samples-1, s.firstV, change)
}
