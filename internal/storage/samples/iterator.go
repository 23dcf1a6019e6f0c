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
	"github.com/fanoutdb/fanout/internal/storage/native"
)

// Series returns a series' samples in [mint, maxt] for Prometheus's engine. It
// reads nothing until it is iterated, which must be before v is closed. Every
// native histogram comes as a float histogram.
func (v *View) Series(id ID, mint, maxt int64) storage.Series {
	return &series{v.of(id, mint), id, v.Labels(id), mint, maxt}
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
	if it.err == nil && r.Histograms {
		var histograms *native.Series
		if histograms, it.err = r.ReadHistograms(s.id); it.err == nil {
			it.cursor.Reset(histograms)
			it.histogramTs = histograms.T
			it.seekHistograms(r.MinT)
		}
	}
	if it.err == nil {
		it.chunks, it.tail = r.Chunks, true
	}
	return it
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
	cursor   native.Cursor
	position
}

// A position holds what is left to iterate. The current sample is the first of
// ts or of histogramTs, as kind says.
type position struct {
	kind        chunkenc.ValueType
	ts          []int64
	vs          []float64
	chunks      []chunk.Chunk // follow ts
	tail        bool          // and then the reader's T does
	histogramTs []int64
	passed      int // histograms before those
	err         error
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
	it.seekHistograms(t)
	return it.choose()
}

func (it *iterator) seekHistograms(t int64) {
	n, _ := slices.BinarySearch(it.histogramTs, t)
	it.skipHistograms(n)
}

func (it *iterator) skipHistograms(n int) {
	it.histogramTs, it.passed = it.histogramTs[n:], it.passed+n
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
	case len(it.histogramTs) > 0 && (len(it.ts) == 0 || it.histogramTs[0] < it.ts[0]):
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
		return it.histogramTs[0]
	}
	return math.MinInt64
}

func (it *iterator) At() (int64, float64) { return it.ts[0], it.vs[0] }

func (it *iterator) AtFloatHistogram(h *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	if h == nil {
		h = new(histogram.FloatHistogram)
	}
	it.cursor.Seek(it.passed)
	it.cursor.Read(h)
	return it.histogramTs[0], h
}

func (it *iterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) {
	panic("samples: the iterator never reports an integer histogram")
}

// AtST reports no start timestamp: they are not stored.
func (it *iterator) AtST() int64 { return 0 }

func (it *iterator) Err() error { return it.err }
