// Package nativetest makes up untidy series of native histograms. Each is valid, and a seed always
// gives the same ones.
package nativetest

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
)

// A Source gives one series' histograms in turn. Buckets appear and vanish, counters reset in one
// bucket or in all, and now and then the schema, the zero threshold or the kind changes.
type Source struct {
	*rand.Rand
	calm   int // about one histogram in so many is a surprise
	shape  histogram.FloatHistogram
	unit   float64
	first  int32 // the least index of a bucket
	sides  [2]map[int32]float64
	padded bool
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// New returns a source that draws from r.
func New(r *rand.Rand) *Source {
	s := &Source{Rand: r, calm: pick(r, 5, 30, 300, 3000)}
	s.reshape()
	s.restart()
	return s
}

// NewPadded returns a source whose histograms of one kind all list the same buckets. Prometheus's
// storage returns those as they were written. To others it adds empty buckets, which depend on
// where its chunks end.
func NewPadded(r *rand.Rand) *Source {
	s := New(r)
	s.padded = true
	return s
}

func (s *Source) reshape() {
	s.shape.Schema, s.shape.CustomValues = pick[int32](s.Rand, -2, 0, 0, 1, 3, 3, 8, histogram.CustomBucketsSchema), nil
	s.shape.CounterResetHint = pick(s.Rand, histogram.UnknownCounterReset, histogram.UnknownCounterReset, histogram.UnknownCounterReset, histogram.GaugeType)
	s.shape.ZeroThreshold = pick(s.Rand, 0, 0x1p-128, 0x1p-128, 0.001, 0.001, 0.001, 0.6)
	if s.shape.UsesCustomBuckets() {
		s.shape.ZeroThreshold, s.shape.CustomValues = 0, []float64{pick(s.Rand, -1, 0.1, 0.1), 1, pick[float64](s.Rand, 2, 2, 3), 5, 10}
		s.restart()
	}
}

func (s *Source) restart() {
	if s.unit = pick(s.Rand, 1, 1, 1, 1, 1e6, 0.1); !s.padded {
		s.first = pick[int32](s.Rand, -2, 0, 0, 1, 30)
	}
	s.sides, s.shape.Sum, s.shape.ZeroCount = [2]map[int32]float64{{}, {}}, 0, 0
}

// Next returns a new histogram, whose hint says only whether it is a gauge.
func (s *Source) Next() *histogram.FloatHistogram {
	h := s.shape.Copy()
	if s.IntN(s.calm) == 0 {
		s.surprise()
		if h = s.shape.Copy(); s.IntN(10) == 0 {
			defer func() { h.Sum, h.Count = pick(s.Rand, math.NaN(), math.Inf(1), math.Copysign(0, -1)), h.Count+1 }()
		}
	}
	for range s.IntN(6) {
		s.observe()
	}
	if s.padded {
		s.pad()
	}
	h.Sum, h.ZeroCount = s.shape.Sum, s.shape.ZeroCount
	h.Count = h.ZeroCount
	h.PositiveSpans, h.PositiveBuckets = s.side(s.sides[0], &h.Count)
	h.NegativeSpans, h.NegativeBuckets = s.side(s.sides[1], &h.Count)
	return h
}

func (s *Source) surprise() {
	switch side := s.sides[s.IntN(2)]; s.IntN(6) {
	case 0:
		s.reshape()
	case 1, 2:
		s.restart()
	case 3: // a reset that the count hides
		if len(side) > 1 {
			indexes := slices.Sorted(maps.Keys(side))
			side[indexes[1]] += side[indexes[0]]
			side[indexes[0]] = 0
		}
	default:
		maps.DeleteFunc(side, func(_ int32, count float64) bool { return count == 0 })
	}
}

func (s *Source) pad() {
	first, n := s.first, int32(buckets)
	if s.shape.UsesCustomBuckets() {
		first, n = 0, int32(len(s.shape.CustomValues)+1)
	}
	maps.DeleteFunc(s.sides[0], func(index int32, _ float64) bool { return index < first || index >= first+n })
	for index := first; index < first+n; index++ {
		if s.sides[0][index] += 0; first == 1 {
			s.sides[1][index] += 0
		}
	}
}

// buckets is how many a histogram may have on one side.
const buckets = 24

func (s *Source) observe() {
	count := s.unit * float64(s.IntN(4))
	s.shape.Sum += count * pick(s.Rand, 1, 1, 1, s.unit*0.37)
	side, index := s.sides[0], s.first+s.Int32N(1+s.Int32N(buckets))
	switch {
	case s.shape.UsesCustomBuckets():
		index = s.Int32N(int32(len(s.shape.CustomValues) + 1))
	case s.IntN(20) == 0:
		s.shape.ZeroCount += count
		return
	case s.first == 1 && s.IntN(3) == 0:
		side = s.sides[1]
	}
	if s.shape.CounterResetHint == histogram.GaugeType {
		side[index] = 0
	}
	side[index] += count
}

// ragged reports, once in n times for some sources, that spans should be odd.
func (s *Source) ragged(n int) bool { return s.calm < 10 && !s.padded && s.IntN(n) == 0 }

func (s *Source) side(counts map[int32]float64, total *float64) (spans []histogram.Span, values []float64) {
	var end int32
	for _, index := range slices.Sorted(maps.Keys(counts)) {
		if len(spans) == 0 || index > end || s.ragged(20) { // spans may touch
			spans = append(spans, histogram.Span{Offset: index - end})
		}
		spans[len(spans)-1].Length++
		values, end, *total = append(values, counts[index]), index+1, *total+counts[index]
	}
	if len(spans) > 0 && s.ragged(300) {
		spans = append(spans, histogram.Span{})
	}
	return spans, values
}
