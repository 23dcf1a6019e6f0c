package partial

import (
	"cmp"
	"iter"
	"slices"

	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// Prometheus rounds a mean or a variance as it goes. Over many different values its last bit depends on
// their order, and the exact result is as good as any. Over a few, every order can give one last bit that
// the exact result lacks, and a comparison above then keeps other series. So where that matters
// (Spec.Replays), a cell keeps its values while they are few, and Prometheus's arithmetic is run on those.

const (
	fewDistinct = 6
	fewInAll    = 1024 // The root goes through them one by one.
	// fewBytes is the memory of a cell.
	fewBytes = 10*fewDistinct + 4
)

// A few is the values of a cell. Whether they are too many does not depend on their order.
type few struct {
	values   [fewDistinct]float64
	counts   [fewDistinct]uint16
	inAll    uint16
	distinct uint8
	tooMany  bool // or one is not finite
}

func (f *few) add(v float64, count int) {
	if f.tooMany = f.tooMany || !finite(v) || int(f.inAll)+count > fewInAll; f.tooMany {
		return
	}
	i := slices.Index(f.values[:f.distinct], v)
	switch {
	case i >= 0:
	case f.distinct == fewDistinct:
		f.tooMany = true
		return
	default:
		i, f.values[f.distinct] = int(f.distinct), v+0 // -0 is 0
		f.distinct++
	}
	f.counts[i] += uint16(count)
	f.inAll += uint16(count)
}

// ascending yields each value as often as it was added.
func (f *few) ascending() iter.Seq[float64] {
	return func(yield func(float64) bool) {
		var places [fewDistinct]int
		order := places[:f.distinct]
		for i := range order {
			order[i] = i
		}
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(f.values[a], f.values[b]) })
		for _, i := range order {
			for range f.counts[i] {
				if !yield(f.values[i]) {
					return
				}
			}
		}
	}
}

func (f *few) mean() float64 {
	var sum, lost float64
	for v := range f.ascending() {
		sum, lost = kahansum.Inc(v, sum, lost)
	}
	return sum/float64(f.inAll) + lost/float64(f.inAll)
}

func (f *few) variance() float64 {
	var n, mean, squares float64
	for v := range f.ascending() {
		n++
		delta := v - mean
		mean += delta / n
		squares += delta * (v - mean)
	}
	return squares / n
}

// fewValues has a few for each cell of a partial that Replays, and is otherwise empty.
type fewValues struct{ cells []few }

func (s *fewValues) grow(p *Partial, cells int) {
	if p.spec.Replays {
		s.cells = extend(&p.meter, s.cells, cells, few{})
	}
}

func (s *fewValues) add(first int, values []float64) {
	for i := 0; s.cells != nil && i < len(values); i++ {
		if f := &s.cells[first+i]; !f.tooMany && !steps.IsAbsent(values[i]) {
			f.add(values[i], 1)
		}
	}
}

// replay returns a statistic of a cell that has values, if they are few and nothing overflows.
func (s *fewValues) replay(cell int, statistic func(*few) float64) (float64, bool) {
	if s.cells == nil || s.cells[cell].tooMany {
		return 0, false
	}
	v := statistic(&s.cells[cell])
	return v, finite(v)
}

// encode writes, for each cell, a byte and as many values and counts. The byte is over fewDistinct if they are too many.
func (s *fewValues) encode(e *wire.Encoder, from, to int) {
	for cell := from; s.cells != nil && cell < to; cell++ {
		f := &s.cells[cell]
		if f.tooMany {
			e.Byte(fewDistinct + 1)
			continue
		}
		e.Byte(f.distinct)
		for i := range f.distinct {
			e.Float(f.values[i])
			e.Int(int(f.counts[i]))
		}
	}
}

func (s *fewValues) merge(d *decoder, from, to int) {
	for cell := from; s.cells != nil && cell < to; cell++ {
		distinct := d.Byte()
		if distinct > fewDistinct {
			s.cells[cell].tooMany = true
			continue
		}
		for range distinct {
			s.cells[cell].add(d.Float(), d.Int())
		}
	}
}
