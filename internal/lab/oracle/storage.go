package oracle

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
)

// A Source gives the engine the series that match, with at least their samples
// in [mint, maxt].
type Source func(mint, maxt int64, matchers []*labels.Matcher) []storage.Series

// Querier makes a Source a storage.Queryable.
func (s Source) Querier(int64, int64) (storage.Querier, error) {
	return querier{storage.NoopQuerier(), s}, nil
}

type querier struct {
	storage.Querier
	source Source
}

func (q querier) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	series := q.source(hints.Start, hints.End, matchers)
	slices.SortFunc(series, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	return &seriesSet{rest: series}
}

type seriesSet struct {
	at   storage.Series
	rest []storage.Series
}

func (s *seriesSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.at, s.rest = s.rest[0], s.rest[1:]
	return true
}

func (s *seriesSet) At() storage.Series              { return s.at }
func (*seriesSet) Err() error                        { return nil }
func (*seriesSet) Warnings() annotations.Annotations { return nil }

// generated serves some targets' samples up to a frontier. A series' samples
// exist only while the engine reads them.
func (o *Oracle) generated(targets []*dataset.Target, through ledger.Frontier) Source {
	return func(mint, maxt int64, matchers []*labels.Matcher) (all []storage.Series) {
		for s := range o.fleet.SelectFrom(targets, maxt, matchers...) {
			all = append(all, generate(s, mint, min(maxt, o.through(s, &through))))
		}
		return all
	}
}

func generate(s dataset.Series, mint, maxt int64) storage.Series {
	if !s.Native() {
		return newSeries(s.Labels(), func(ts []int64, vs []float64) ([]int64, []float64) { return s.Append(ts, vs, mint, maxt) })
	}
	return &storage.SeriesEntry{Lset: s.Labels(), SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
		ts, hs := s.Histograms(mint, maxt)
		return &iterator{ts: ts, hs: hs, i: -1}
	}}
}

func newSeries(lset labels.Labels, appendSamples func([]int64, []float64) ([]int64, []float64)) storage.Series {
	return &storage.SeriesEntry{Lset: lset, SampleIteratorFn: func(old chunkenc.Iterator) chunkenc.Iterator {
		it, ok := old.(*iterator)
		if !ok {
			it = &iterator{}
		}
		it.ts, it.vs = appendSamples(it.ts[:0], it.vs[:0])
		it.hs, it.i = nil, -1
		return it
	}}
}

type iterator struct {
	ts []int64
	vs []float64
	hs []*histogram.Histogram // in place of vs, unless nil
	i  int
}

func (it *iterator) Next() chunkenc.ValueType { return it.moveTo(it.i + 1) }

// The alias keeps go vet from taking Seek for a botched io.Seeker.
type millis = int64

func (it *iterator) Seek(t millis) chunkenc.ValueType {
	i := max(it.i, 0)
	for i < len(it.ts) && it.ts[i] < t {
		i++
	}
	return it.moveTo(i)
}

func (it *iterator) moveTo(i int) chunkenc.ValueType {
	if it.i = i; i >= len(it.ts) {
		return chunkenc.ValNone
	}
	if it.hs != nil {
		return chunkenc.ValHistogram
	}
	return chunkenc.ValFloat
}

func (it *iterator) At() (int64, float64) { return it.ts[it.i], it.vs[it.i] }
func (it *iterator) AtT() int64           { return it.ts[it.i] }
func (*iterator) AtST() int64             { return 0 }
func (*iterator) Err() error              { return nil }

func (it *iterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) {
	return it.ts[it.i], it.hs[it.i].Copy()
}

func (it *iterator) AtFloatHistogram(reuse *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	return it.ts[it.i], it.hs[it.i].ToFloat(reuse)
}
