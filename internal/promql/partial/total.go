package partial

import (
	"math"
	"math/big"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// total is sum and avg.
type total struct {
	p          *Partial
	mean       bool
	floats     exactSums
	counts     counts // of floats, for the mean only
	few        fewValues
	histograms histogramSums
	floatTiers floatTiers
}

func newTotal(p *Partial, mean bool) *total {
	return &total{p: p, mean: mean, floats: exactSums{meter: &p.meter}, histograms: histogramSums{meter: &p.meter, tiered: p.spec.Tiered}}
}

func (t *total) grow(cells int) {
	t.floats.grow(cells)
	if t.mean {
		t.counts = extend(&t.p.meter, t.counts, cells, 0)
		t.few.grow(t.p, cells)
	}
	if t.p.spec.Tiered {
		t.floatTiers = extend(&t.p.meter, t.floatTiers, cells, never)
	}
}

func (t *total) add(first int, values []float64, _ labels.Labels) {
	t.floats.addRow(first, values)
	if t.mean {
		t.counts.add(first, values)
		t.few.add(first, values)
	}
	for i := 0; t.p.spec.Tiered && i < len(values); i++ {
		if !steps.IsAbsent(values[i]) {
			t.floatTiers[first+i] = min(t.floatTiers[first+i], t.p.tier)
		}
	}
}

func (t *total) addHistogram(cell int, h *histogram.FloatHistogram, series labels.Labels) {
	t.histograms.add(cell, h, place{t.p.tier, series.Get("__name__")})
}

func (t *total) encode(e *wire.Encoder, from, to int) {
	t.floats.encode(e, from, to)
	if t.mean {
		t.counts.encode(e, from, to)
		t.few.encode(e, from, to)
	}
	t.histograms.encode(e, from, to)
	t.floatTiers.encode(e, from, to)
}

func (t *total) merge(d *decoder, from, to int) {
	t.floats.merge(d, from, to)
	if t.mean {
		t.counts.merge(d, from, to)
		t.few.merge(d, from, to)
	}
	t.histograms.merge(d, from, to)
	t.floatTiers.merge(d, from, to)
}

func (t *total) finish(out *result, group labels.Labels, from, to int) {
	row := out.row(group)
	for cell := from; cell < to && row != nil && out.goesOnAt(cell-from); cell++ {
		step := cell - from
		hasFloats, hasHistograms := t.floats.has(cell), t.histograms.has(cell)
		switch {
		case hasHistograms && t.clashes(out, cell, step):
		case hasHistograms:
			out.setHistogram(row, step, t.histograms.finish(out, cell, step, t.mean))
		case hasFloats && t.mean:
			row.Floats[step] = t.meanOf(cell)
		case hasFloats:
			row.Floats[step] = t.floats.quotient(cell, 1)
		}
	}
}

func (t *total) meanOf(cell int) float64 {
	if mean, ok := t.few.replay(cell, (*few).mean); ok {
		return mean
	}
	return t.floats.quotient(cell, float64(t.counts[cell]))
}

// spread is stddev and stdvar. It keeps the sums of the values and of their
// squares. That textbook formula cancels badly in floats, but not when exact.
type spread struct {
	p      *Partial
	root   bool
	counts counts
	few    fewValues
	values exactSums
	// A square is two floats: the rounded product, and what the rounding lost.
	// They are summed apart, since together they would always spill.
	squares, lost exactSums
}

func newSpread(p *Partial, root bool) *spread {
	empty := exactSums{meter: &p.meter}
	return &spread{p: p, root: root, values: empty, squares: empty, lost: empty}
}

func (s *spread) sums() [3]*exactSums { return [...]*exactSums{&s.values, &s.squares, &s.lost} }

func (s *spread) grow(cells int) {
	s.counts = extend(&s.p.meter, s.counts, cells, 0)
	s.few.grow(s.p, cells)
	for _, sums := range s.sums() {
		sums.grow(cells)
	}
}

func (s *spread) add(first int, values []float64, _ labels.Labels) {
	s.counts.add(first, values)
	s.few.add(first, values)
	s.values.addRow(first, values)
	var squares, lost [64]float64
	for len(values) > 0 {
		n := min(len(values), len(squares))
		for i, v := range values[:n] {
			// Zeros come at random, and the subtraction lets them pass without a branch of their own.
			const least, most = (1023 - 450) << 53, (1023 + 500) << 53 // 2^-450 and 2^500, less the sign bit
			if size := math.Float64bits(v) << 1; size-1 >= least && size < most {
				square := float64(v * v)
				squares[i], lost[i] = square, math.FMA(v, v, -square)
				continue
			}
			if squares[i], lost[i] = steps.Absent, steps.Absent; finite(v) { // two floats cannot hold this square
				square := exactly(v)
				s.squares.addSpill(first+i, square.Mul(square, square))
			}
		}
		s.squares.addRow(first, squares[:n])
		s.lost.addRow(first, lost[:n])
		first, values = first+n, values[n:]
	}
}

func (s *spread) addHistogram(cell int, _ *histogram.FloatHistogram, _ labels.Labels) {
	s.p.ignore(cell)
}

func (s *spread) encode(e *wire.Encoder, from, to int) {
	s.counts.encode(e, from, to)
	s.few.encode(e, from, to)
	for _, sums := range s.sums() {
		sums.encode(e, from, to)
	}
}

func (s *spread) merge(d *decoder, from, to int) {
	s.counts.merge(d, from, to)
	s.few.merge(d, from, to)
	for _, sums := range s.sums() {
		sums.merge(d, from, to)
	}
}

func (s *spread) finish(out *result, group labels.Labels, from, _ int) {
	out.fill(group, func(step int) float64 {
		switch cell := from + step; {
		case s.counts[cell] == 0:
			return steps.Absent
		case s.root:
			return math.Sqrt(s.variance(cell))
		default:
			return s.variance(cell)
		}
	})
}

func (s *spread) variance(cell int) float64 {
	if variance, ok := s.few.replay(cell, (*few).variance); ok {
		return variance
	}
	for _, sums := range s.sums() {
		if !finite(sums.hi[cell]) {
			return math.NaN()
		}
	}
	n := float64(s.counts[cell])
	if n == 1 {
		return 0
	}
	// n Σ(x - mean)² = n Σx² - (Σx)²
	sum, scaled := s.values.whole(cell), s.squares.whole(cell)
	scaled.Add(scaled, s.lost.whole(cell)).Mul(scaled, big.NewFloat(n))
	scaled.Sub(scaled, sum.Mul(sum, sum))
	deviations, _ := new(big.Float).SetPrec(64).Quo(scaled, big.NewFloat(n)).Float64()
	return deviations/n + 0
}
