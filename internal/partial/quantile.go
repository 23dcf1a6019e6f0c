package partial

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/steps"
	"github.com/fanoutdb/fanout/internal/wire"
)

// A sortKey is a float as an integer that sorts as quantile does: NaN first,
// and -0 before +0.
type sortKey uint64

func keyOf(v float64) sortKey {
	if math.IsNaN(v) {
		return 0
	}
	bits := math.Float64bits(v)
	return sortKey(bits ^ (uint64(int64(bits)>>63) | 1<<63))
}

func (k sortKey) value() float64 {
	if k == 0 {
		return math.NaN()
	}
	return math.Float64frombits(uint64(k) ^ (uint64(int64(^k)>>63) | 1<<63))
}

// quantile keeps every value, without its labels.
type quantile struct {
	p    *Partial
	keys [][]sortKey
}

func (q *quantile) grow(cells int) { q.keys = extend(&q.p.meter, q.keys, cells, nil) }

func (q *quantile) add(first int, values []float64, _ labels.Labels) {
	for i, v := range values {
		if !steps.IsAbsent(v) {
			q.keys[first+i] = push(&q.p.meter, q.keys[first+i], keyOf(v))
		}
	}
}

func (q *quantile) addHistogram(cell int, _ *histogram.FloatHistogram, _ labels.Labels) {
	q.p.ignore(cell)
}

func (q *quantile) encode(e *wire.Encoder, from, to int) {
	for _, keys := range q.keys[from:to] {
		e.Count(len(keys))
		for _, k := range keys {
			e.Uint64(uint64(k))
		}
	}
}

func (q *quantile) merge(d *decoder, from, to int) {
	for cell := from; cell < to; cell++ {
		for range d.Count() {
			q.keys[cell] = push(&q.p.meter, q.keys[cell], sortKey(d.Uint64()))
		}
	}
}

func (q *quantile) finish(out *result, group labels.Labels, from, _ int) {
	out.fill(group, func(step int) float64 {
		keys, phi := q.keys[from+step], q.p.spec.param(step)
		switch {
		case len(keys) == 0:
			return steps.Absent
		case math.IsNaN(phi):
			return math.NaN()
		case phi < 0:
			return math.Inf(-1)
		case phi > 1:
			return math.Inf(1)
		}
		slices.Sort(keys)
		rank, weight := math.Modf(phi * float64(len(keys)-1))
		if weight == 0 {
			return keys[int(rank)].value()
		}
		return keys[int(rank)].value()*(1-weight) + keys[int(rank)+1].value()*weight
	})
}
