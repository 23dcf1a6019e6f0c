package samples

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// Series returns a series' samples in [mint, maxt] for Prometheus's engine. It
// reads nothing until it is iterated, which must be before v is closed. Every
// native histogram comes as a float histogram.
func (v *View) Series(id ID, mint, maxt int64) storage.Series {
	return &series{v, id, v.Labels(id), mint, maxt}
}

type series struct {
	view       *View
	id         ID
	labels     labels.Labels
	mint, maxt int64
}

func (s *series) Labels() labels.Labels { return s.labels }

func (s *series) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*iterator)
	if !ok {
		it = new(iterator)
	}
	r := &it.reader
	r.Reset(s.view, s.mint, s.maxt)
	it.position = position{err: r.Read(s.id)}
	if it.err == nil {
		it.chunks, it.tail, it.histograms = r.Chunks, true, r.histograms()
	}
	if len(it.histograms) > 0 {
		it.before, it.err = s.histogramBefore(r.account)
	}
	return it
}

// HintReach is how far apart two histograms may be, in milliseconds, for the
// later one to be marked as no counter reset. Having a reach makes the mark the
// same whatever window a query reads.
const HintReach = 5 * 60_000

// histogramBefore returns the last histogram within reach of the window, if any.
func (s *series) histogramBefore(account *budget.Account) (histogramSample, error) {
	if s.mint < math.MinInt64+HintReach {
		return histogramSample{}, nil
	}
	var r Reader
	scope := account.Scope()
	defer scope.Close()
	r.ReserveFrom(scope)
	r.Reset(s.view, s.mint-HintReach, s.mint-1)
	if err := r.Read(s.id); err != nil {
		return histogramSample{}, err
	}
	if hs := r.histograms(); len(hs) > 0 {
		return hs[len(hs)-1], nil
	}
	return histogramSample{}, nil
}

// NewIterator returns an iterator for a series to reuse, which reserves from
// account as a Reader does.
func NewIterator(account *budget.Account) chunkenc.Iterator {
	it := new(iterator)
	it.reader.ReserveFrom(account)
	return it
}

// An iterator interleaves a series' floats, which it decodes a chunk at a
// time, with its histograms.
type iterator struct {
	reader   Reader
	decodedT []int64
	decodedV []float64
	earlier  histogram.FloatHistogram // scratch
	position
}

// A position holds what is left to iterate. The current sample is the first of
// ts or of histograms, as kind says.
type position struct {
	kind       chunkenc.ValueType
	ts         []int64
	vs         []float64
	chunks     []chunk.Chunk // follow ts
	tail       bool          // and then the reader's T does
	histograms []histogramSample
	before     histogramSample // the one before histograms; without data if there is none
	err        error
}

func (it *iterator) Next() chunkenc.ValueType {
	switch it.kind {
	case chunkenc.ValFloat:
		it.ts, it.vs = it.ts[1:], it.vs[1:]
	case chunkenc.ValFloatHistogram:
		it.skipHistograms(1)
	}
	if len(it.ts) == 0 {
		it.refill(math.MinInt64)
	}
	return it.choose()
}

// millis keeps vet from taking Seek for a botched io.Seeker.
type millis = int64

func (it *iterator) Seek(t millis) chunkenc.ValueType {
	if it.kind != chunkenc.ValNone && it.AtT() >= t {
		return it.kind
	}
	if !it.skipFloats(t) {
		it.refill(t)
	}
	i, _ := searchHistograms(it.histograms, t)
	it.skipHistograms(i)
	return it.choose()
}

func (it *iterator) skipHistograms(n int) {
	if n > 0 {
		it.before, it.histograms = it.histograms[n-1], it.histograms[n:]
	}
}

// skipFloats drops the decoded floats before t, and reports whether any are left.
func (it *iterator) skipFloats(t int64) bool {
	i, _ := slices.BinarySearch(it.ts, t)
	it.ts, it.vs = it.ts[i:], it.vs[i:]
	return len(it.ts) > 0
}

// refill finds the next floats at or after t, if there are any.
func (it *iterator) refill(t int64) {
	r := &it.reader
	for len(it.ts) == 0 && len(it.chunks) > 0 {
		if c := it.chunks[0]; c.MaxT >= t {
			it.decodedT, it.decodedV = chunk.Decode(c.Data, max(t, r.MinT), r.MaxT, it.decodedT[:0], it.decodedV[:0])
			it.ts, it.vs = it.decodedT, it.decodedV
		}
		it.chunks = it.chunks[1:]
	}
	if len(it.ts) == 0 && it.tail {
		it.ts, it.vs, it.tail = r.T, r.V, false
		it.skipFloats(t)
	}
}

func (it *iterator) choose() chunkenc.ValueType {
	switch {
	case len(it.histograms) > 0 && (len(it.ts) == 0 || it.histograms[0].t < it.ts[0]):
		it.kind = chunkenc.ValFloatHistogram
	case len(it.ts) > 0:
		it.kind = chunkenc.ValFloat
	default:
		it.kind = chunkenc.ValNone
	}
	return it.kind
}

func (it *iterator) AtT() int64 {
	switch it.kind {
	case chunkenc.ValFloat:
		return it.ts[0]
	case chunkenc.ValFloatHistogram:
		return it.histograms[0].t
	}
	return math.MinInt64
}

func (it *iterator) At() (int64, float64) { return it.ts[0], it.vs[0] }

func (it *iterator) AtFloatHistogram(h *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	if h == nil {
		h = new(histogram.FloatHistogram)
	}
	current := it.histograms[0]
	decodeHistogram(current.data, h)
	if it.before.data != nil && current.t-it.before.t <= HintReach {
		if decodeHistogram(it.before.data, &it.earlier); continues(h, &it.earlier) {
			h.CounterResetHint = histogram.NotCounterReset
		}
	}
	return current.t, h
}

// continues reports whether Prometheus would put h in one chunk with the counter
// before it, and so mark it as no reset. Some of PromQL's warnings read the mark.
func continues(h, before *histogram.FloatHistogram) bool {
	return h.CounterResetHint != histogram.GaugeType && before.CounterResetHint != histogram.GaugeType &&
		h.Schema == before.Schema && h.ZeroThreshold == before.ZeroThreshold && slices.Equal(h.CustomValues, before.CustomValues) &&
		!h.DetectReset(before)
}

func (it *iterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) {
	panic("samples: the iterator never reports an integer histogram")
}

// AtST reports no start timestamp: they are not stored.
func (it *iterator) AtST() int64 { return 0 }

func (it *iterator) Err() error { return it.err }
