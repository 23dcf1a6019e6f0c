package samples

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/chunk"
)

// Querier makes a DB a storage.Queryable. The querier holds one View.
//
// Label names and values, and a selection whose hints say "series", cover
// exactly the series with a sample in the window. Prometheus may add others,
// by the accident of where its chunks and blocks end; here that would let
// replicas disagree.
func (db *DB) Querier(mint, maxt int64) (storage.Querier, error) {
	return &querier{db.View(), mint, maxt}, nil
}

type querier struct {
	view       *View
	mint, maxt int64
}

func (q *querier) Close() error {
	q.view.Close()
	return nil
}

func (q *querier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, ms ...*labels.Matcher) storage.SeriesSet {
	set := &seriesSet{view: q.view, mint: q.mint, maxt: q.maxt}
	if hints != nil {
		set.mint, set.maxt = hints.Start, hints.End
	}
	set.ids = q.view.Select(nil, ms, 0)
	set.ids = q.view.Within(set.ids[:0], set.ids, set.mint, set.maxt)
	if hints != nil && hints.Func == "series" {
		p := newProbe(ctx, q.view, set.mint, set.maxt)
		if set.ids = slices.DeleteFunc(set.ids, func(id ID) bool { return !p.has(id) }); p.err != nil {
			return storage.ErrSeriesSet(p.err)
		}
	}
	if sorted {
		set.sort()
	}
	return set
}

// A seriesSet makes each series as it is asked for, unless it must sort them.
type seriesSet struct {
	view       *View
	mint, maxt int64
	ids        []ID
	sorted     []storage.Series
	current    storage.Series
}

func (s *seriesSet) sort() {
	for _, id := range s.ids {
		s.sorted = append(s.sorted, s.view.Series(id, s.mint, s.maxt))
	}
	s.ids = nil
	slices.SortFunc(s.sorted, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
}

func (s *seriesSet) Next() bool {
	switch {
	case len(s.sorted) > 0:
		s.current, s.sorted = s.sorted[0], s.sorted[1:]
	case len(s.ids) > 0:
		s.current, s.ids = s.view.Series(s.ids[0], s.mint, s.maxt), s.ids[1:]
	default:
		return false
	}
	return true
}

func (s *seriesSet) At() storage.Series                { return s.current }
func (s *seriesSet) Err() error                        { return nil }
func (s *seriesSet) Warnings() annotations.Annotations { return nil }

func (q *querier) LabelNames(ctx context.Context, hints *storage.LabelHints, ms ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	p, keep := newProbe(ctx, q.view, q.mint, q.maxt), func(ID) bool { return true }
	if len(ms) > 0 {
		ids := q.view.Select(nil, ms, 0)
		keep = func(id ID) bool {
			_, ok := slices.BinarySearch(ids, id)
			return ok
		}
	}
	found := q.view.index.Names(func(id ID) bool { return keep(id) && p.has(id) })
	return sortedCopies(found, hints), nil, p.err
}

func (q *querier) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, ms ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	p := newProbe(ctx, q.view, q.mint, q.maxt)
	if len(ms) == 0 {
		found := q.view.index.Values(name, p.has)
		return sortedCopies(found, hints), nil, p.err
	}
	found := map[string]struct{}{}
	for _, id := range q.view.Select(nil, ms, 0) {
		value := q.view.Value(id, name)
		if _, ok := found[value]; !ok && value != "" && p.has(id) {
			found[value] = struct{}{}
		}
	}
	return sortedCopies(found, hints), nil, p.err
}

func sortedCopies(found map[string]struct{}, hints *storage.LabelHints) []string {
	list := make([]string, 0, len(found))
	for s := range found {
		list = append(list, strings.Clone(s))
	}
	slices.Sort(list)
	if hints != nil && hints.Limit > 0 {
		list = list[:min(len(list), hints.Limit)]
	}
	return list
}

// A probe tells whether series have a sample in a window. After an error it says no.
type probe struct {
	ctx    context.Context
	reader Reader
	err    error
}

func newProbe(ctx context.Context, v *View, mint, maxt int64) *probe {
	p := &probe{ctx: ctx}
	p.reader.Reset(v, mint, maxt)
	return p
}

func (p *probe) has(id ID) bool {
	r := &p.reader
	span := r.view.spans.get(id)
	if span == nil || p.err != nil {
		return false
	}
	// The first and last time of a series, or of a chunk, are samples' times: most windows need no decoding.
	inside := func(t int64) bool { return r.MinT <= t && t <= r.MaxT }
	if first, last := span.first.Load(), span.last.Load(); first <= last && (inside(first) || inside(last)) {
		return true
	}
	if p.err = p.ctx.Err(); p.err != nil {
		return false
	}
	if p.err = r.Read(id); p.err != nil {
		return false
	}
	ends := func(c chunk.Chunk) bool { return inside(c.MinT) || inside(c.MaxT) }
	if len(r.T) > 0 || slices.ContainsFunc(r.Chunks, ends) || slices.ContainsFunc(r.runs, ends) {
		return true
	}
	r.decodeFrom(0)
	return len(r.T) > 0 || len(r.histograms()) > 0
}
