package importer

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"

	"github.com/fanoutdb/fanout/internal/cli/blocks"
	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

// A merge walks through overlapping blocks side by side, so that all pieces of a series come together.
type merge struct {
	*stream
	part     part
	ids      []string // of its blocks
	queriers []storage.Querier
	sets     []storage.SeriesSet
	// shared and values become its outline.
	values     map[string][]string
	shared     *labels.Builder
	replicated bool
	series     uint64 // in all its blocks, by their statistics
}

// copyBlocks sends a part of a stream. Blocks never change, and their series come in the order
// of their labels, so its progress is a count of series.
func (s *stream) copyBlocks(ctx context.Context, p part, key string) (bool, error) {
	m := &merge{stream: s, part: p, values: map[string][]string{}}
	defer m.close()
	if err := m.begin(ctx); err != nil {
		return false, err
	}
	stored, err := s.readStored(ctx, p, outline{m.shared.Labels(), m.values})
	if err != nil {
		return false, err
	}
	key = digest(key, m.ids) // The series of the days around are counted too.
	done := get(s.state, &s.state.Series, key)
	w := &writer{run: s.run, stored: func(series uint64) { set(s.state, &s.state.Series, key, series) }}
	whole, err := w.close(ctx, m.walk(ctx, w, done, stored))
	if whole {
		set(s.state, &s.state.Series, key, 0)
	}
	return whole, err
}

func (m *merge) begin(ctx context.Context) error {
	m.shared = labels.NewBuilder(labels.FromMap(m.Labels)).Del(m.replicaLabels...)
	m.replicated = m.Overlap == Fill || slices.ContainsFunc(m.replicaLabels, func(name string) bool { return m.Labels[name] != "" })
	for _, b := range m.overlapping(m.part.span) {
		if err := m.add(ctx, b); err != nil {
			return err
		}
	}
	// Only replicas need the edges of the days around, whose blocks may have to be downloaded for it.
	for _, b := range m.overlapping(m.part.widened()) {
		if m.replicated && !b.Overlaps(m.part.start, m.part.end) {
			if err := m.add(ctx, b); err != nil {
				return err
			}
		}
	}
	m.external.Range(func(l labels.Label) { m.shared.Set(l.Name, l.Value) })
	return nil
}

// add selects each replica of a block by itself, since replicas sort apart where their label is among the series' own.
func (m *merge) add(ctx context.Context, b *blocks.Block) error {
	o, err := m.opened(ctx, b)
	if err != nil {
		return err
	}
	wide := m.part.widened()
	q, err := tsdb.NewBlockQuerier(o, wide.start, wide.end-1)
	if err != nil {
		return err
	}
	m.queriers, m.ids = append(m.queriers, q), append(m.ids, b.ID)
	m.series += b.Stats.NumSeries
	names, _, err := q.LabelNames(ctx, nil)
	if err != nil {
		return err
	}
	selectors := []remoteread.Selector{m.part.selector}
	for _, name := range names {
		m.shared.Del(name)
		ofReplicas := slices.Contains(m.replicaLabels, name)
		if !ofReplicas && !slices.Contains(outlined, name) {
			continue
		}
		values, _, err := q.LabelValues(ctx, name, nil)
		switch {
		case err != nil:
			return err
		case ofReplicas:
			selectors = forEachValue(selectors, name, append(values, ""))
		default:
			m.values[name] = append(append(m.values[name], values...), m.Labels[name])
		}
	}
	m.replicated = m.replicated || m.replicas[b] != origin{} || len(selectors) > 1
	for _, selector := range selectors {
		if len(selector) == 0 {
			selector = append(selector, labels.MustNewMatcher(labels.MatchEqual, "", "")) // The index's name for every series.
		}
		m.sets = append(m.sets, &pieceSet{SeriesSet: q.Select(ctx, true, nil, slices.Clone(selector)...), stream: m.stream, replica: m.replicas[b]})
	}
	return nil
}

func forEachValue(selectors []remoteread.Selector, label string, values []string) (each []remoteread.Selector) {
	for _, selector := range selectors {
		for _, value := range values {
			each = append(each, append(slices.Clip(selector), labels.MustNewMatcher(labels.MatchEqual, label, value)))
		}
	}
	return each
}

// walk sends all series after the first done.
func (m *merge) walk(ctx context.Context, w *writer, done uint64, stored storedSeries) error {
	left := m.part.share
	set := storage.NewMergeSeriesSet(m.sets, 0, joinGroups)
	for ; set.Next(); w.series++ {
		pieces := set.At().(*group).pieces
		if w.series >= done {
			if err := w.addPieces(ctx, pieces, m.part, stored); err != nil {
				return err
			}
		}
		share := min(left, m.part.share*float64(len(pieces))/float64(m.series+1))
		left -= share
		m.advance(share)
	}
	m.advance(left)
	if err := set.Err(); err != nil {
		return err
	}
	return w.finish(ctx, m.part, stored)
}

func (m *merge) close() {
	for _, q := range m.queriers {
		q.Close()
	}
}

// A group is the pieces whose labels differ at most in the values of replica labels. It passes for a series, to be merged as one.
type group struct {
	storage.Series
	key    labels.Labels
	pieces []piece
}

func (g *group) Labels() labels.Labels { return g.key }

func joinGroups(groups ...storage.Series) storage.Series {
	joined := &group{key: groups[0].Labels()}
	for _, g := range groups {
		joined.pieces = append(joined.pieces, g.(*group).pieces...)
	}
	return joined
}

// A pieceSet gives the series of one replica in one block, each as a group.
type pieceSet struct {
	storage.SeriesSet
	stream  *stream
	replica origin
	current *group
}

func (p *pieceSet) At() storage.Series { return p.current }

func (p *pieceSet) Next() bool {
	if !p.SeriesSet.Next() {
		return false
	}
	s := p.SeriesSet.At()
	// Giving replica labels one value keeps the series in order, which dropping those labels would not.
	key := labels.NewBuilder(s.Labels())
	for _, name := range p.stream.replicaLabels {
		if key.Get(name) != "" {
			key.Set(name, "any")
		}
	}
	p.current = &group{key: key.Labels(), pieces: []piece{p.stream.newPiece(s, p.stream.external, p.replica)}}
	return true
}
