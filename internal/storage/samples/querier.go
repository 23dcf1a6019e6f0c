package samples

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
)

// Querier makes a DB a storage.Queryable, so that tests can read it as Prometheus
// would. The querier holds one View, finds no label names or values, and reserves
// no memory: a node's requests use a Search.
func (db *DB) Querier(mint, maxt int64) (storage.Querier, error) {
	return &querier{storage.NoopQuerier(), db.View(), mint, maxt}, nil
}

type querier struct {
	storage.Querier
	view       *View
	mint, maxt int64
}

func (q *querier) Close() error {
	q.view.Close()
	return nil
}

// Select always sorts.
func (q *querier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, ms ...*labels.Matcher) storage.SeriesSet {
	mint, maxt := q.mint, q.maxt
	if hints != nil {
		mint, maxt = hints.Start, hints.End
	}
	search := q.view.For(ms).Search([][]*labels.Matcher{ms}, mint, maxt, nil)
	ids, err := search.Candidates(ctx)
	set := &seriesSet{SeriesSet: storage.ErrSeriesSet(err)}
	for _, id := range ids {
		set.rest = append(set.rest, search.View().Series(id, mint, maxt))
	}
	slices.SortFunc(set.rest, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	return set
}

type seriesSet struct {
	storage.SeriesSet // has the error
	current           storage.Series
	rest              []storage.Series
}

func (s *seriesSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.current, s.rest = s.rest[0], s.rest[1:]
	return true
}

func (s *seriesSet) At() storage.Series { return s.current }
