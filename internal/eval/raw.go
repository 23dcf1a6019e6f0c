package eval

import (
	"cmp"
	"context"
	"fmt"
	"sort"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/samples"
	"github.com/fanoutdb/fanout/internal/wire"
)

// Samples returns the raw samples that l selects, stale markers too, sorted by
// labels. They stay reserved until the account is closed.
func Samples(ctx context.Context, l plan.Lookup, c Cluster, account *budget.Account) (promql.Matrix, error) {
	return govern(c, account).samples(ctx, l)
}

func (g *governor) samples(ctx context.Context, l plan.Lookup) (promql.Matrix, error) {
	merged, err := g.Scatter(ctx, plan.NewLookup(plan.SendSamples, l))
	if err != nil {
		return nil, err
	}
	defer merged.Release()
	// Decoded, a sample takes up to twice its bytes on the wire, and the engine
	// makes its own copy.
	if err := g.account.Reserve(4 * merged.Size()); err != nil {
		return nil, err
	}
	matrix := make(promql.Matrix, len(merged.Records()))
	for i, record := range merged.Records() {
		if matrix[i], err = decodeSamples(record); err != nil {
			return nil, fmt.Errorf("decoding raw samples: %w", err)
		}
	}
	sort.Sort(matrix)
	return matrix, nil
}

// rawSamples lets the engine at the root select from the whole cluster.
type rawSamples struct {
	cluster *governor
	node    *plan.Node // that the engine evaluates
	steps   int
}

// fetch reserves, beside the samples, what the engine may make of them.
func (r rawSamples) fetch(ctx context.Context, l plan.Lookup) (promql.Matrix, error) {
	matrix, err := r.cluster.samples(ctx, l)
	if err != nil {
		return nil, err
	}
	series, labelBytes, histogramBytes := float64(len(matrix)), 0.0, 0.0
	for _, s := range matrix {
		largest := 0
		for _, p := range s.Histograms {
			largest = max(largest, p.H.Size())
		}
		labelBytes, histogramBytes = labelBytes+float64(s.Metric.ByteSize()), histogramBytes+float64(largest)
	}
	points := (series*32+histogramBytes)*r.node.Widest(r.steps) + series*seriesBytes
	return matrix, r.cluster.account.Reserve(clamp(points + growthOf(r.node.Expr).of(series, labelBytes)))
}

func (r rawSamples) Querier(_, _ int64) (storage.Querier, error) {
	return rawQuerier{storage.NoopQuerier(), r}, nil
}

type rawQuerier struct {
	storage.Querier
	rawSamples
}

// Select fetches nothing until the engine reads the set: it also selects for
// placeholders, whose series it has already.
func (q rawQuerier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	l := plan.Lookup{Matchers: [][]*labels.Matcher{matchers}, MinT: hints.Start, MaxT: hints.End}
	return &rawSet{SeriesSet: storage.EmptySeriesSet(), fetch: func() (promql.Matrix, error) { return q.fetch(ctx, l) }}
}

type rawSet struct {
	storage.SeriesSet
	fetch func() (promql.Matrix, error)
	rest  promql.Matrix // from the current series on
	err   error
}

func (s *rawSet) Next() bool {
	if s.fetch == nil {
		s.rest = s.rest[1:]
	} else if s.rest, s.err = s.fetch(); s.err != nil {
		s.err = readError{s.err}
	}
	s.fetch = nil
	return len(s.rest) > 0
}

func (s *rawSet) At() storage.Series { return promql.NewStorageSeries(s.rest[0]) }
func (s *rawSet) Err() error         { return s.err }

// addSamples adds a record for each series that has samples in f's window.
func addSamples(ctx context.Context, f *plan.Fragment, view *samples.View, ids []samples.ID, out *partial.Partial, account *budget.Account) (err error) {
	var record []byte
	it := samples.NewIterator(account)
	for _, id := range ids {
		series := view.Series(id, f.Lookup.MinT, f.Lookup.MaxT)
		if record, err = appendSamples(record[:0], series.Labels(), series.Iterator(it), account); len(record) > 0 {
			err = out.AddRecord(record)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// appendSamples appends nothing if there are none. record's capacity is reserved from account.
func appendSamples(record []byte, l labels.Labels, it chunkenc.Iterator, account *budget.Account) (_ []byte, err error) {
	var e wire.Encoder // one sample, and before the first the labels
	var h *histogram.FloatHistogram
	e.Labels(l)
	for kind, last := it.Next(), int64(0); kind != chunkenc.ValNone; kind = it.Next() {
		e.Varint(it.AtT() - last)
		last = it.AtT()
		if e.Bool(kind == chunkenc.ValFloat); kind == chunkenc.ValFloat {
			_, v := it.At()
			e.Float(v)
		} else {
			_, h = it.AtFloatHistogram(h)
			e.Histogram(h)
		}
		if record, err = budget.Grow(account, record, len(e.B)); err != nil {
			return nil, err
		}
		record, e.B = append(record, e.B...), e.B[:0]
	}
	return record, it.Err()
}

func decodeSamples(record []byte) (promql.Series, error) {
	d := wire.NewDecoder(record)
	s := promql.Series{Metric: d.Labels()}
	for t := int64(0); len(d.B) > 0; {
		if t += d.Varint(); d.Bool() {
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: d.Float()})
		} else {
			s.Histograms = append(s.Histograms, promql.HPoint{T: t, H: d.Histogram()})
		}
	}
	return s, d.Finish()
}
