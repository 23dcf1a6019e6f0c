package samples

import (
	"iter"
	"slices"
	"sort"
)

// leafSamples is the most samples that an insertion moves.
const leafSamples = 512

// sortedSamples keeps samples in time order, at about the same cost in whatever order they come. It is
// a B-tree of two levels, which is enough for what one head can hold. No leaf is empty.
type sortedSamples[V any] struct {
	leaves []leaf[V]
	len    int
}

type leaf[V any] struct {
	ts []int64
	vs []V
}

// search returns the place that follows all samples up to t. i is 0 only if there are none.
func (l *sortedSamples[V]) search(t int64) (n, i int) {
	n = sort.Search(len(l.leaves), func(n int) bool { return l.leaves[n].ts[0] > t }) - 1
	if n < 0 {
		return 0, 0
	}
	i, found := slices.BinarySearch(l.leaves[n].ts, t)
	if found {
		i++
	}
	return n, i
}

// insert adds a sample at a time that has none.
func (l *sortedSamples[V]) insert(t int64, v V) {
	n, i := l.search(t)
	switch {
	case n == len(l.leaves):
		l.leaves = append(l.leaves, leaf[V]{})
	case i == leafSamples && n == len(l.leaves)-1: // samples that come in order leave full leaves behind
		l.leaves, n, i = append(l.leaves, leaf[V]{}), n+1, 0
	case len(l.leaves[n].ts) == leafSamples:
		l.split(n)
		n, i = l.search(t)
	}
	into := &l.leaves[n]
	into.ts, into.vs = slices.Insert(into.ts, i, t), slices.Insert(into.vs, i, v)
	l.len++
}

// split copies both halves, so that a half that gets no more samples holds no spare room.
func (l *sortedSamples[V]) split(n int) {
	const half = leafSamples / 2
	full := l.leaves[n]
	l.leaves = slices.Replace(l.leaves, n, n+1,
		leaf[V]{slices.Clone(full.ts[:half]), slices.Clone(full.vs[:half])},
		leaf[V]{slices.Clone(full.ts[half:]), slices.Clone(full.vs[half:])})
}

// between yields the samples in [mint, maxt] in order, some at a time.
func (l *sortedSamples[V]) between(mint, maxt int64) iter.Seq2[[]int64, []V] {
	return func(yield func([]int64, []V) bool) {
		first, from := l.search(mint)
		if from > 0 && l.leaves[first].ts[from-1] == mint {
			from--
		}
		last, end := l.search(maxt)
		for n := first; n <= last && end > 0; n, from = n+1, 0 {
			f := &l.leaves[n]
			to := len(f.ts)
			if n == last {
				to = end
			}
			if from < to && !yield(f.ts[from:to], f.vs[from:to]) {
				return
			}
		}
	}
}

// count returns how many samples are in [mint, maxt].
func (l *sortedSamples[V]) count(mint, maxt int64) (n int) {
	for ts := range l.between(mint, maxt) {
		n += len(ts)
	}
	return n
}

// backFrom yields the samples up to t, newest first.
func (l *sortedSamples[V]) backFrom(t int64) iter.Seq2[int64, *V] {
	return func(yield func(int64, *V) bool) {
		for n, i := l.search(t); i > 0; {
			if i--; !yield(l.leaves[n].ts[i], &l.leaves[n].vs[i]) {
				return
			}
			if i == 0 && n > 0 {
				n, i = n-1, len(l.leaves[n-1].ts)
			}
		}
	}
}
