package kernel

import (
	"math"
	"slices"
	"sort"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// nanKey is the key of every NaN, which Prometheus sorts first.
const nanKey = math.MinInt64

// keyOf returns an integer that sorts as v does, with -0 before 0.
func keyOf(v float64) int64 {
	if math.IsNaN(v) {
		return nanKey
	}
	return flip(int64(math.Float64bits(v)))
}

func valueOf(key int64) float64 { return math.Float64frombits(uint64(flip(key))) }

func flip(bits int64) int64 { return bits ^ (bits >> 63 & math.MaxInt64) }

// vacant is above the key of every value.
const vacant = math.MaxInt64

// mostMoves is how many keys may enter or leave a window before it is sorted anew. Each moves a third of the others.
const mostMoves = 1024

// An ordered window holds the keys of some values, ascending, and may be filled up with vacant ones.
type ordered []int64

// sorted fills out with a function of the values of each window that has any. It keeps them in
// order from one window to the next, as samples leave and enter.
func (b *batch) sorted(out []float64, f func(step int, keys ordered) float64) {
	room := (b.widest() + 7) &^ 7
	b.integers = resize(b.integers, len(b.vs)+2*room)
	window, vacancies, keys := ordered(b.integers[:room]), b.integers[room:2*room], b.integers[2*room:]
	for j, v := range b.vs {
		keys[j] = keyOf(v)
	}
	for j := range vacancies {
		vacancies[j] = vacant
	}
	lo, hi := 0, 0
	for i := range out {
		nextLo, nextHi := b.lo[i], b.hi[i]
		if i == 0 || nextHi-hi > 2*(hi-nextLo) || max(nextHi-hi, nextLo-lo) > mostMoves { // too few stay to be worth keeping
			lo, hi = nextLo, nextHi
			window.refill(keys[lo:hi], vacancies)
		}
		both := min(nextLo-lo, nextHi-hi)
		window.replaceAll(keys[lo:lo+both], keys[hi:])
		window.replaceAll(keys[lo+both:nextLo], vacancies)
		window.replaceAll(vacancies[:nextHi-hi-both], keys[hi+both:])
		if lo, hi, out[i] = nextLo, nextHi, steps.Absent; lo < hi {
			out[i] = f(i, window[:hi-lo])
		}
	}
}

// refill makes o hold just the given keys.
func (o ordered) refill(keys, vacancies []int64) {
	if !o.replacesQuickly() || slices.IsSorted(keys) {
		copy(o[len(keys):], vacancies)
		slices.Sort(o[:copy(o, keys)])
		return
	}
	copy(o, vacancies)
	for n := 0; n < len(keys); n += 8 {
		o[:n+8].replaceAll(vacancies[:min(8, len(keys)-n)], keys[n:])
	}
}

// below counts the keys that are less than the given one. It has no branch to mispredict.
func (o ordered) below(key int64) int {
	at := 0
	for n := len(o); n > 0; n /= 2 {
		var less int
		if o[at+n/2] < key {
			less = 1
		}
		at += (n - n/2) & -less
	}
	return at
}

// replaceAll replaces each leaving key by the entering one at the same index.
func (o ordered) replaceAll(leaving, entering []int64) {
	if len(leaving) > 0 && !o.replaceInLanes(leaving, entering) {
		for j, key := range leaving {
			o.replace(key, entering[j])
		}
	}
}

func (o ordered) replace(leaving, entering int64) {
	if leaving == entering {
		return
	}
	from, to := o.below(leaving), o.below(entering)
	if from < to {
		to--
		copy(o[from:to], o[from+1:])
	} else {
		copy(o[to+1:], o[to:from])
	}
	o[to] = entering
}

func (o ordered) quantile(q float64) float64 {
	switch {
	case math.IsNaN(q):
		return q
	case q < 0:
		return math.Inf(-1)
	case q > 1:
		return math.Inf(1)
	}
	rank := q * float64(len(o)-1)
	at := int(rank)
	if weight := rank - float64(at); weight != 0 {
		return valueOf(o[at])*(1-weight) + valueOf(o[at+1])*weight
	}
	return valueOf(o[at])
}

func quantiles(b *batch, out []float64) {
	b.sorted(out, func(step int, keys ordered) float64 { return keys.quantile(b.param(0, step)) })
}

func medianDeviations(b *batch, out []float64) {
	b.sorted(out, func(_ int, keys ordered) float64 {
		median := keys.quantile(0.5)
		// If the median is infinite, so are half of the values, whose deviations are then NaN.
		if keys[0] == nanKey || math.IsNaN(median) || math.IsInf(median, 0) {
			return math.NaN()
		}
		n := len(keys)
		if n%2 == 1 {
			return keys.nearest(n/2+1, median)
		}
		return keys.nearest(n/2, median)*0.5 + keys.nearest(n/2+1, median)*0.5
	})
}

// nearest returns how far from the centre the furthest of the k nearest values is.
func (o ordered) nearest(k int, centre float64) float64 {
	first := sort.Search(len(o)-k, func(i int) bool { return centre-valueOf(o[i]) <= valueOf(o[i+k])-centre })
	return max(math.Abs(valueOf(o[first])-centre), math.Abs(valueOf(o[first+k-1])-centre))
}
