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
	bounds []bounds // of each window

	// These are scratch.
	halves   []moments
	integers []int64
}

// bounds are the samples of one window, from lo up to hi. slide.go explains the pivot.
type bounds struct{ lo, pivot, hi int }

func (b *batch) size() int64 {
	return int64(16*cap(b.ts) + 24*cap(b.bounds) + 40*cap(b.halves) + 8*cap(b.integers))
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
	b.ts, b.vs = s.Decode(b.Start-b.Width+1, b.End(), b.ts[:0], b.vs[:0])
	b.bounds = resize(b.bounds, b.Len)
	ts, end := b.ts, b.Start
	lo, hi, stride := 0, len(ts), 0
	if b.Len > 1 {
		hi, _ = slices.BinarySearch(ts, end+1)
	}
	for i := range b.bounds {
		next := countThrough(ts, end, hi+stride)
		lo, hi, stride = countThrough(ts, end-b.Width, lo+next-hi), next, next-hi
		b.bounds[i], end = bounds{lo: lo, hi: hi}, end+b.Step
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
		for i, w := range b.bounds {
			if w.hi-w.lo < 2 {
				out[i] = steps.Absent
				continue
			}
			before, last := b.vs[w.hi-2], b.vs[w.hi-1]
			change := last - before
			if kind&counter != 0 && last < before {
				change = last
			}
			if kind&perSecond != 0 {
				change /= seconds(b.ts[w.hi-1] - b.ts[w.hi-2])
			}
			out[i] = change
		}
	}
}

func changes(b *batch, out []float64) {
	b.integers = resize(b.integers, len(b.vs))
	soFar, n, before := b.integers[:len(b.vs)], int64(0), int64(0)
	for j, v := range b.vs {
		key := keyOf(v + 0) // the two zeros are equal, and so are all NaNs
		if key != before {
			n++
		}
		soFar[j], before = n, key
	}
	for i, w := range b.bounds {
		out[i] = steps.Absent
		if w.lo < w.hi {
			out[i] = float64(soFar[w.hi-1] - soFar[w.lo])
		}
	}
}

func smoothings(b *batch, out []float64) {
	for i, w := range b.bounds {
		out[i] = steps.Absent
		if w.hi-w.lo >= 2 {
			out[i] = foldSmoothing(b.vs[w.lo:w.hi], b.param(0, i), b.param(1, i))
		}
	}
}

func integrals(b *batch, out []float64) {
	for i, w := range b.bounds {
		rule := float64(trapezoids)
		if len(b.Params[0]) > 0 {
			rule = b.param(0, i)
		}
		out[i] = steps.Absent
		if w.lo < w.hi {
			out[i] = foldIntegral(b.ts[w.lo:w.hi], b.vs[w.lo:w.hi], rule)
		}
	}
}
