package partial

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A sortKey is a float as an integer that sorts as quantile does: NaN first,
// and -0 before +0.
type sortKey uint64

func keyOf(v float64) sortKey {
	if math.IsNaN(v) {
		return 0
	}
	b := math.Float64bits(v)
	return sortKey(b ^ (uint64(int64(b)>>63) | 1<<63))
}

func (k sortKey) value() float64 {
	if k == 0 {
		return math.NaN()
	}
	return math.Float64frombits(uint64(k) ^ (uint64(int64(^k)>>63) | 1<<63))
}

// quantile keeps values without their labels: all of them, or, given brackets,
// those inside, and of the others only how many there are.
type quantile struct {
	p     *Partial
	cells []bracket
}

// A bracket holds the values strictly between lo and hi. Those equal to either
// are counted, so that ties take no room.
type bracket struct {
	lo, hi sortKey
	inside []sortKey
	counts [4]int64
}

const (
	below = iota
	atLo
	atHi
	above
)

var widest = bracket{hi: math.MaxUint64}

// ErrMissed says that a quantile lies outside the brackets that it was given.
var ErrMissed = errors.New("the quantile is outside its brackets")

// Brackets takes p, which is a Quantile over a random sample of some series. For each group and step
// it picks a bracket: the values within width standard errors of the sample's quantile. It returns an
// encoded partial that has those brackets and no samples. A partial that merges this one first, and is
// then given all the series, keeps only the values inside the brackets. Its result is exact, or else
// ErrMissed.
func (p *Partial) Brackets(width float64) []byte {
	q, empty := p.state.(*quantile), New(p.spec, nil)
	for g, group := range p.groups {
		_, _ = empty.Group(group) // it has no limit, and the same handles
		for step := range p.spec.Grid.Len {
			cell, phi := p.cell(Handle(g), step), p.spec.param(step)
			keys, b := q.cells[cell].inside, &empty.state.(*quantile).cells[cell]
			slices.Sort(keys)
			// NaN is counted apart, and sorts first.
			nans := float64(q.cells[cell].counts[atLo])
			n := nans + float64(len(keys))
			rank, margin := phi*n-nans, width*(1+math.Sqrt(n*phi*(1-phi)))
			if i := rank - margin - 1; i >= 0 && i < float64(len(keys)) {
				b.lo = keys[int(i)]
			}
			if i := max(rank+margin+1, 0); i < float64(len(keys)) {
				b.hi = keys[int(i)]
			}
		}
	}
	return empty.Encode(nil)
}

func (q *quantile) grow(cells int) { q.cells = extend(&q.p.meter, q.cells, cells, widest) }

func (q *quantile) add(first int, values []float64, _ labels.Labels) {
	cells := q.cells[first : first+len(values)]
	for i, v := range values {
		switch b, k := &cells[i], keyOf(v); {
		case steps.IsAbsent(v):
		case b.lo < k && k < b.hi && len(b.inside) < cap(b.inside):
			b.inside = append(b.inside, k)
		case k < b.lo:
			b.counts[below]++
		case k > b.hi:
			b.counts[above]++
		case k == b.lo:
			b.counts[atLo]++
		case k == b.hi:
			b.counts[atHi]++
		default:
			b.inside = push(&q.p.meter, b.inside, k)
		}
	}
}

func (q *quantile) addHistogram(cell int, _ *histogram.FloatHistogram, _ labels.Labels) {
	q.p.ignore(cell)
}

func (q *quantile) encode(e *wire.Encoder, from, to int) {
	for _, b := range q.cells[from:to] {
		e.Uvarint(uint64(b.lo))
		e.Uvarint(uint64(^b.hi))
		for _, n := range b.counts {
			e.Int(int(n))
		}
		e.Count(len(b.inside))
		for _, k := range b.inside {
			e.Uint64(uint64(k))
		}
	}
}

func (q *quantile) merge(d *decoder, from, to int) {
	for cell := from; cell < to; cell++ {
		b, lo, hi := &q.cells[cell], sortKey(d.Uvarint()), ^sortKey(d.Uvarint())
		if b.len() > 0 && (lo != b.lo || hi != b.hi) {
			d.Fail(wire.ErrMalformed)
			return
		}
		b.lo, b.hi = lo, hi
		for i := range b.counts {
			b.counts[i] += int64(d.Int())
		}
		keys, old := d.Take(8*d.Count()), len(b.inside)
		b.inside = extend(&q.p.meter, b.inside, old+len(keys)/8, 0)
		for i := range b.inside[old:] {
			b.inside[old+i] = sortKey(binary.LittleEndian.Uint64(keys[8*i:]))
		}
	}
}

func (b *bracket) len() int64 {
	return b.counts[below] + b.counts[atLo] + int64(len(b.inside)) + b.counts[atHi] + b.counts[above]
}

// at returns the value of a rank. It changes the order of inside.
func (b *bracket) at(rank int64, out *result) float64 {
	switch i, n := rank-b.counts[below]-b.counts[atLo], int64(len(b.inside)); {
	case i < -b.counts[atLo] || i >= n+b.counts[atHi]:
		out.err = ErrMissed
		return 0
	case i < 0:
		return b.lo.value()
	case i >= n:
		return b.hi.value()
	default:
		return nth(b.inside, int(i)).value()
	}
}

// nth returns the key that sorting would put at index n. It is quickselect, with no branch that depends
// on a key.
func nth(keys []sortKey, n int) sortKey {
	for tries := 4 * bits.Len(uint(len(keys))); len(keys) > 12 && tries > 0; tries-- {
		a, b, c := keys[0], keys[len(keys)/2], keys[len(keys)-1]
		pivot := max(min(a, b), min(max(a, b), c))
		less := partition(keys, pivot)
		if less == 0 { // there are many ties, or the pivot was the least
			if less = partition(keys, pivot+1); n < less {
				return pivot
			}
		}
		if n < less {
			keys = keys[:less]
		} else {
			keys, n = keys[less:], n-less
		}
	}
	slices.Sort(keys)
	return keys[n]
}

// partition moves the keys that are less than pivot to the front, and counts them.
func partition(keys []sortKey, pivot sortKey) (less int) {
	for i, k := range keys {
		keys[i], keys[less] = keys[less], k
		_, borrow := bits.Sub64(uint64(k), uint64(pivot), 0)
		less += int(borrow)
	}
	return less
}

func (q *quantile) finish(out *result, group labels.Labels, from, _ int) {
	out.fill(group, func(step int) float64 {
		b, phi := &q.cells[from+step], q.p.spec.param(step)
		switch {
		case b.len() == 0:
			return steps.Absent
		case math.IsNaN(phi):
			return math.NaN()
		case phi < 0:
			return math.Inf(-1)
		case phi > 1:
			return math.Inf(1)
		}
		rank, weight := math.Modf(phi * float64(b.len()-1))
		if weight == 0 {
			return b.at(int64(rank), out)
		}
		return b.at(int64(rank), out)*(1-weight) + b.at(int64(rank)+1, out)*weight
	})
}
