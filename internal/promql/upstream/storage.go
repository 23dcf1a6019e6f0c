package upstream

import (
	"context"
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// A Fetch returns the raw samples in [mint, maxt] of the series that match, sorted
// by labels. It is a storage.Queryable, and its errors come out of Run as they are.
type Fetch func(ctx context.Context, matchers []*labels.Matcher, mint, maxt int64) (promql.Matrix, error)

func (f Fetch) Querier(_, _ int64) (storage.Querier, error) {
	return fetchQuerier{storage.NoopQuerier(), f}, nil
}

type fetchQuerier struct {
	storage.Querier
	fetch Fetch
}

// Select fetches nothing until the engine reads the set, because the engine also
// calls it for selectors that it never evaluates, such as the second argument of info.
func (q fetchQuerier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	mint, maxt := hints.Start, hints.End
	return &lazySet{ctx: ctx, SeriesSet: storage.EmptySeriesSet(), fetch: func() (promql.Matrix, error) { return q.fetch(ctx, matchers, mint, maxt) }}
}

type lazySet struct {
	storage.SeriesSet
	ctx   context.Context
	fetch func() (promql.Matrix, error)
	rest  promql.Matrix // from the current series on
	err   error
}

func (s *lazySet) Next() bool {
	if s.fetch == nil {
		s.rest = s.rest[1:]
	} else if s.rest, s.err = s.fetch(); s.err != nil {
		s.err = ownError{s.err}
	}
	s.fetch = nil
	return len(s.rest) > 0
}

func (s *lazySet) At() storage.Series {
	return stoppableSeries{stored(s.rest[0]), s.ctx}
}
func (s *lazySet) Err() error { return s.err }

// stored is promql.NewStorageSeries, whose iterator makes a call for each sample that it seeks past.
func stored(s promql.Series) storage.Series {
	if len(s.Histograms) > 0 {
		return promql.NewStorageSeries(s)
	}
	return &storage.SeriesEntry{Lset: s.Metric, SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
		return &floatIterator{Iterator: chunkenc.NewNopIterator(), floats: s.Floats, at: -1, current: promql.FPoint{T: math.MinInt64}}
	}}
}

type floatIterator struct {
	chunkenc.Iterator // for what floats lack
	floats            []promql.FPoint
	at                int
	current           promql.FPoint // which the engine may ask for before the first and after the last
}

func (it *floatIterator) Next() chunkenc.ValueType { return it.moveTo(it.at + 1) }

func (it *floatIterator) Seek(t millis) chunkenc.ValueType {
	at := max(it.at, 0)
	for at+1 < len(it.floats) && it.floats[at].T < t {
		at++
	}
	if kind := it.moveTo(at); it.current.T >= t {
		return kind
	}
	return it.Next()
}

func (it *floatIterator) moveTo(at int) chunkenc.ValueType {
	if it.at = at; at >= len(it.floats) {
		return chunkenc.ValNone
	}
	it.current = it.floats[at]
	return chunkenc.ValFloat
}

func (it *floatIterator) At() (int64, float64) { return it.current.T, it.current.F }
func (it *floatIterator) AtT() int64           { return it.current.T }
