package partial

import (
	"cmp"
	"iter"
	"math"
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
	fewInAll    = math.MaxUint32
	// fewForVariance is the most values whose variance is replayed. The root goes through them one by one.
	fewForVariance = 1024
	// fewBytes is the memory of a cell.
	fewBytes = 12*fewDistinct + 8
)

// A few is the values of a cell. Whether they are too many does not depend on their order.
type few struct {
	values   [fewDistinct]float64
	counts   [fewDistinct]uint32
	inAll    uint32
	distinct uint8
	tooMany  bool // or one is not finite
}

func (f *few) add(v float64, count int) {
	if f.tooMany = f.tooMany || !finite(v) || uint64(f.inAll)+uint64(count) > fewInAll; f.tooMany {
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
	f.counts[i] += uint32(count)
	f.inAll += uint32(count)
}

// ascending yields each value, and how often it was added.
func (f *few) ascending() iter.Seq2[float64, int64] {
	return func(yield func(float64, int64) bool) {
		var places [fewDistinct]int
		order := places[:f.distinct]
		for i := range order {
			order[i] = i
		}
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(f.values[a], f.values[b]) })
		for _, i := range order {
			if !yield(f.values[i], int64(f.counts[i])) {
				return
			}
		}
	}
}

func (f *few) mean() float64 {
	var sum, lost float64
	for v, count := range f.ascending() {
		sum = addOften(sum, v, count, func(each float64, times int64) {
			lost = addOften(lost, each, times, func(float64, int64) {})
		})
	}
	return sum/float64(f.inAll) + lost/float64(f.inAll)
}

// addOften returns sum after so many rounded additions of v, and tells lose what they have rounded off, in order.
// Between two powers of 2, all additions but the first round alike, so it takes those in one stride.
func addOften(sum, v float64, count int64, lose func(each float64, times int64)) float64 {
	const fraction = 1<<52 - 1
	for alike := 0; count > 0 && finite(sum); {
		next, lost := kahansum.Inc(v, sum, 0)
		from, to := int64(math.Float64bits(sum)), int64(math.Float64bits(next))
		if alike++; from>>52 != to>>52 {
			alike = 0
		}
		times := int64(1)
		switch stride := to - from; {
		case stride == 0:
			times = count
		case alike > 1 && stride > 0:
			times = min(count, (fraction-from&fraction)/stride)
		case alike > 1: // It stops short of the power of 2, just below which numbers are closer.
			times = min(count, max((from&fraction-1)/-stride, 1))
		}
		lose(lost, times)
		sum, count = math.Float64frombits(uint64(from+times*(to-from))), count-times
		if to&fraction == 0 {
			alike = 0
		}
	}
	return sum
}

// variance is NaN if the values are too many.
func (f *few) variance() float64 {
	if f.inAll > fewForVariance {
		return math.NaN()
	}
	var n, mean, squares float64
	for v, count := range f.ascending() {
		for range count {
			n++
			delta := v - mean
			mean += delta / n
			squares += delta * (v - mean)
		}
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
