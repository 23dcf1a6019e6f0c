package kernel

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

const (
	// batchSpan is how many milliseconds of window ends are decoded at once, if windows are short.
	// It keeps the samples of a usual scrape interval in the processor's cache.
	batchSpan = 8 * 60 * 60 * 1000
	// farApart is the gap between windows, in milliseconds, from which seeking beats decoding.
	farApart = 60 * 60 * 1000
)

// A batch is some consecutive windows, with their samples decoded and stale markers left out.
type batch struct {
	Windows
	ts     []int64
	vs     []float64
	lo, hi []int // each window has the samples from its lo up to, but not including, its hi

	// These are scratch.
	pivots   []int
	drops    []int
	halves   []moments
	integers []int64
	floats   []float64
	xs       []float64
}

func (b *batch) size() int64 {
	return int64(16*cap(b.ts) + 40*cap(b.halves) + 8*(2*cap(b.lo)+cap(b.pivots)+cap(b.drops)+cap(b.integers)+cap(b.floats)+cap(b.xs)))
}

func (b *batch) values(window int) []float64 { return b.vs[b.lo[window]:b.hi[window]] }

// widest counts the samples of the window that has most.
func (b *batch) widest() (n int) {
	for i, hi := range b.hi {
		n = max(n, hi-b.lo[i])
	}
	return n
}

// decoded makes a Func of a function that needs the samples inside its windows.
func decoded(fill func(b *batch, out []float64)) Func {
	return func(w *Scratch, s *chunk.Series, at *Windows, out []float64) {
		n := 1
		if at.Step > 0 && at.Step-at.Width < farApart {
			n += int(max(batchSpan, 3*at.Width) / at.Step) // the overlap of two batches is decoded twice
		}
		for from := 0; from < at.Len; from += n {
			to := min(at.Len, from+n)
			w.batch.Windows = at.Slice(from, to)
			w.batch.load(s)
			fill(&w.batch, out[from:to])
		}
	}
}

func (b *batch) load(s *chunk.Series) {
	b.ts, b.vs = s.Decode(b.Start-b.Width+1-b.Lookback, b.End()+b.Lookback, b.ts[:0], b.vs[:0])
	b.ts, b.vs = slices.Grow(b.ts, laneReach), slices.Grow(b.vs, laneReach)
	b.lo, b.hi = resize(b.lo, b.Len), resize(b.hi, b.Len)
	countAll(b.hi, b.ts, b.Start, b.Step)
	own := b.Len // the windows that do not start where another ends
	if b.Step > 0 && b.Width%b.Step == 0 {
		own = int(min(b.Width/b.Step, int64(own)))
		copy(b.lo[own:], b.hi)
	}
	countAll(b.lo[:own], b.ts, b.Start-b.Width, b.Step)
}

// countAll fills counts with the number of times up to and including t, t+step, and so on.
func countAll(counts []int, ts []int64, t, step int64) {
	n, _ := slices.BinarySearch(ts, t+1)
	stride := 0
	for i := range counts {
		next := countThrough(ts, t, n+stride)
		counts[i], n, stride, t = next, next, next-n, t+step
	}
}

// countThrough counts the times up to and including t, starting from a guess.
func countThrough(ts []int64, t int64, guess int) int {
	n := min(guess, len(ts))
	for n < len(ts) && ts[n] <= t {
		n++
	}
	for n > 0 && ts[n-1] > t {
		n--
	}
	return n
}

// resize returns s with n items, whose contents are unspecified.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// lastChange is irate and idelta.
func lastChange(kind int64) func(*batch, []float64) {
	return func(b *batch, out []float64) {
		for i, hi := range b.hi {
			if hi-b.lo[i] < 2 {
				out[i] = steps.Absent
				continue
			}
			out[i] = changeOver(kind, b.vs[hi-2], b.vs[hi-1], seconds(b.ts[hi-1]-b.ts[hi-2]))
		}
	}
}

// changeOver is the change from one sample to the next, which is so many seconds later.
func changeOver(kind int64, before, last, seconds float64) float64 {
	change := last - before
	if kind&counter != 0 && last < before {
		change = last
	}
	if kind&perSecond != 0 {
		change /= seconds
	}
	return change
}

func changes(b *batch, out []float64) {
	b.integers = resize(b.integers, len(b.vs))
	soFar := b.integers
	countChanges(b.vs, soFar)
	for i, lo := range b.lo {
		out[i] = steps.Absent
		if hi := b.hi[i]; lo < hi {
			out[i] = float64(soFar[hi-1] - soFar[lo])
		}
	}
}

// differ reports whether a change lies between two values. The two zeros are equal, and so are all NaNs.
func differ(a, b float64) bool { return a != b && (a == a || b == b) }

// countChanges sets soFar[j] to the changes up to vs[j], plus a constant.
//
//go:noinline // inlined, its loop spills registers
func countChanges(vs []float64, soFar []int64) {
	soFar = soFar[:len(vs)]
	var n int64
	var before float64
	for j, v := range vs {
		n += int64(oneIf(v != before)) // with no branch to guess
		if v != v && before != before {
			n--
		}
		soFar[j], before = n, v
	}
}
