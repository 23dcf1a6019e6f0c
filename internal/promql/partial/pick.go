package partial

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// The states in this file keep one of their samples in each cell.

// extreme is max, and with sign -1, min.
type extreme struct {
	p    *Partial
	sign float64
	best []float64
}

func (x *extreme) grow(cells int) { x.best = extend(&x.p.meter, x.best, cells, steps.Absent) }

func (x *extreme) add(first int, values []float64, _ labels.Labels) {
	best := x.best[first : first+len(values)]
	for i := 0; i < len(values); {
		i += keepGreater(best[i:], values[i:], x.sign)
		end := min(i+16, len(values))
		keepGreaterPlain(best[i:end], values[i:end], x.sign)
		i = end
	}
}

func keepGreaterPlain(best, values []float64, sign float64) {
	for i, v := range values {
		switch a, b := sign*v, sign*best[i]; {
		case a < b, steps.IsAbsent(v):
		case a > b, a == b && !math.Signbit(a), math.IsNaN(b) && !math.IsNaN(a):
			best[i] = v
		case steps.IsAbsent(best[i]):
			best[i] = math.NaN()
		}
	}
}

func (x *extreme) addHistogram(cell int, _ *histogram.FloatHistogram, _ labels.Labels) {
	x.p.ignore(cell)
}

func (x *extreme) encode(e *wire.Encoder, from, to int) {
	encodeRuns(e, x.best[from:to], value.StaleNaN)
}

func (x *extreme) merge(d *decoder, from, to int) { mergeRuns(x, d, from, to) }

func (x *extreme) finish(out *result, group labels.Labels, from, _ int) {
	out.fill(group, func(step int) float64 { return x.best[from+step] })
}

// single is scalar().
type single struct {
	p      *Partial
	values []float64 // NaN once there have been two
}

func (s *single) grow(cells int) { s.values = extend(&s.p.meter, s.values, cells, steps.Absent) }

func (s *single) add(first int, values []float64, _ labels.Labels) {
	for i, v := range values {
		if steps.IsAbsent(v) {
			continue
		}
		if !steps.IsAbsent(s.values[first+i]) {
			v = math.NaN()
		}
		s.values[first+i] = v
	}
}

func (*single) addHistogram(int, *histogram.FloatHistogram, labels.Labels) {}

func (s *single) encode(e *wire.Encoder, from, to int) {
	encodeRuns(e, s.values[from:to], value.StaleNaN)
}

func (s *single) merge(d *decoder, from, to int) { mergeRuns(s, d, from, to) }

func (s *single) finish(out *result, group labels.Labels, from, _ int) {
	out.fill(group, func(step int) float64 {
		if v := s.values[from+step]; !steps.IsAbsent(v) {
			return v
		}
		return math.NaN()
	})
}

// ErrDuplicate is Prometheus's error for two samples with equal labels at one step.
var ErrDuplicate = failure.New(failure.Execution, "vector cannot contain metrics with the same labelset")

// gathered is Rows. Each group has a row of its own, which Finish hands on without a copy.
type gathered struct {
	p          *Partial
	rows       []gatheredRow
	histograms map[int]*histogram.FloatHistogram
	collided   bool
}

type gatheredRow struct {
	floats []float64
	end    int // no step from this one on has a sample
}

func (g *gathered) grow(cells int) {
	if length := g.p.spec.Grid.Len; length > 0 && g.p.meter.take(8*int64(length)) {
		g.rows = extend(&g.p.meter, g.rows, cells/length, gatheredRow{floats: steps.Blank(length)})
	}
}

// claim takes one cell for a sample, and returns its place.
func (g *gathered) claim(cell int) *float64 {
	row, step := &g.rows[cell/g.p.spec.Grid.Len], g.p.step(cell)
	if !steps.IsAbsent(row.floats[step]) || len(g.histograms) > 0 && g.histograms[cell] != nil {
		g.collided = true
	}
	row.end = max(row.end, step+1)
	return &row.floats[step]
}

func (g *gathered) add(first int, values []float64, _ labels.Labels) {
	if row, step := &g.rows[first/g.p.spec.Grid.Len], g.p.step(first); step >= row.end {
		row.end = step + copy(row.floats[step:], values)
		return
	}
	for i, v := range values {
		if !steps.IsAbsent(v) {
			*g.claim(first + i) = v
		}
	}
}

func (g *gathered) addHistogram(cell int, h *histogram.FloatHistogram, _ labels.Labels) {
	const entrySize = 32
	g.claim(cell)
	if g.histograms == nil {
		g.histograms = map[int]*histogram.FloatHistogram{}
	}
	if g.p.meter.take(entrySize + int64(h.Size())) {
		g.histograms[cell] = steps.CopyHistogram(nil, h)
	}
}

func (g *gathered) encode(e *wire.Encoder, from, to int) {
	e.Bool(g.collided)
	encodeRuns(e, g.floatsOf(from, to), value.StaleNaN)
	for cell := from; cell < to && len(g.histograms) > 0; cell++ {
		if h := g.histograms[cell]; h != nil {
			e.Int(1 + cell - from)
			e.Histogram(h)
		}
	}
	e.Int(0)
}

// floatsOf returns those of the group whose cells are [from, to).
func (g *gathered) floatsOf(from, to int) []float64 {
	if from == to {
		return nil
	}
	return g.rows[from/(to-from)].floats
}

func (g *gathered) merge(d *decoder, from, to int) {
	g.collided = d.Bool() || g.collided
	mergeRuns(g, d, from, to)
	for cell := range d.cells(from, to) {
		g.addHistogram(cell, d.Histogram(), labels.EmptyLabels())
	}
}

func (g *gathered) finish(out *result, group labels.Labels, from, to int) {
	if g.collided {
		out.err = ErrDuplicate
	}
	if !out.take(rowSize) {
		return
	}
	row := steps.Row{Labels: group, Floats: g.floatsOf(from, to)}
	for cell := from; cell < to && len(g.histograms) > 0; cell++ {
		out.setHistogram(&row, cell-from, g.histograms[cell])
	}
	if !row.Empty() {
		out.rows = append(out.rows, row)
	}
}

// noCells is the state of the partials that have no groups.
type noCells struct{}

func (noCells) grow(int)                                                   {}
func (noCells) add(int, []float64, labels.Labels)                          {}
func (noCells) addHistogram(int, *histogram.FloatHistogram, labels.Labels) {}
func (noCells) encode(*wire.Encoder, int, int)                             {}
func (noCells) merge(*decoder, int, int)                                   {}
func (noCells) finish(*result, labels.Labels, int, int)                    {}
