package native

import (
	"math"
	"slices"
	"sort"
)

// HintsFrom returns the earliest time that can share a chunk with t in Prometheus, which begins one in each block of
// two hours. The counter reset hint of a histogram at t depends on no earlier sample.
func HintsFrom(t int64) int64 {
	const block = 2 * 60 * 60_000
	switch {
	case t >= block:
		return t / block * block
	case t < math.MinInt64+2*block:
		return math.MinInt64
	}
	return (t-block+1)/block*block - block + 1 // Prometheus rounds towards 0, so a chunk from before 1970 may go on for a block more.
}

// A Series is histograms in time order, numbered from 0. The zero value is ready for Reset.
type Series struct {
	T []int64
	// Breaks lists, in order, the histograms that do not continue the one before.
	Breaks []Break
	// Odd reports that Prometheus's arithmetic on some of them may not go bucket by bucket: they have
	// buckets inside their zero bucket, for instance. No client sends such histograms.
	Odd bool

	afterFloat     []int // in order, the histograms that have a float between them and the one before
	runs           []Run
	starts         []int // the number of each run's first histogram
	earlier, later Cursor
}

// A Break is a counter's reset, or else a change of shape: of the schema, the zero threshold or the
// custom bounds, or between counter and gauge.
type Break struct {
	At       int
	Reshapes bool
}

// Reset reads the times of runs, which must be sorted, and which it keeps.
func (s *Series) Reset(runs []Run) {
	s.runs, s.T, s.Breaks, s.starts, s.Odd = runs, s.T[:0], s.Breaks[:0], s.starts[:0], false
	s.afterFloat = s.afterFloat[:0]
	var t table
	for k := range runs {
		r, start := &runs[k], len(s.T)
		t.open(r.Data)
		if t.time.between.mask != 0 && k+1 < len(runs) { // the next one's times will be spread over its rows too
			runs[k+1].prefetch()
		}
		s.starts, s.Odd = append(s.starts, start), s.Odd || t.flags&odd != 0
		s.T = slices.Grow(s.T, r.Len())[:start+r.Len()]
		t.read(&t.time, int(r.from), s.T[start:])

		continued := r.MinT - t.gap
		if r.from > 0 {
			continued = t.timeAt(int(r.from) - 1)
		}
		if k > 0 && (continued != runs[k-1].MaxT || r.detached) {
			s.compare(&runs[k-1], r, start)
		}
	}
}

// Interleave tells s of the times at which its series has floats or stale markers. They must come in order.
func (s *Series) Interleave(floats []int64) {
	for len(floats) > 0 {
		i, _ := slices.BinarySearch(s.T, floats[0])
		if i == len(s.T) {
			return
		}
		s.afterFloat = append(s.afterFloat, i)
		before, _ := slices.BinarySearch(floats, s.T[i]+1)
		floats = floats[before:]
	}
}

func (s *Series) followsFloat(i int) bool {
	_, found := slices.BinarySearch(s.afterFloat, i)
	return found
}

// compare notes whether there is a break between two runs.
func (s *Series) compare(earlier, later *Run, at int) {
	before, h := s.earlier.decodeRow(earlier, earlier.to-1), s.later.decodeRow(later, later.from)
	if !continues(h, before) {
		s.Breaks = append(s.Breaks, Break{At: at, Reshapes: !sameShape(h, before)})
	}
}

// BreaksIn returns the breaks after histogram first, up to histogram last.
func (s *Series) BreaksIn(first, last int) []Break {
	breaks := s.Breaks
	if len(breaks) == 0 {
		return nil
	}
	breaks = breaks[sort.Search(len(breaks), func(i int) bool { return breaks[i].At > first }):]
	return breaks[:sort.Search(len(breaks), func(i int) bool { return breaks[i].At > last })]
}

// Size returns roughly the bytes that s holds.
func (s *Series) Size() int64 {
	return int64(8*cap(s.T)+8*cap(s.starts)+8*cap(s.afterFloat)+16*cap(s.Breaks)) + s.earlier.Size() + s.later.Size()
}
