package upstream

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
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
	return stoppableSeries{promql.NewStorageSeries(s.rest[0]), s.ctx}
}
func (s *lazySet) Err() error { return s.err }
