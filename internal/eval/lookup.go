package eval

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/broadcast"
	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/wire"
)

// Series returns the label sets that l selects, in order. With a limit they are
// the least ones, so every replica gives the same.
func Series(ctx context.Context, l plan.Lookup, c Cluster, account *budget.Account) (sets []labels.Labels, truncated bool, err error) {
	return lookUp(ctx, plan.SendSeries, l, govern(c, account), func(set labels.Labels) labels.Labels { return set })
}

// LabelNames is like Series, for the names of those series' labels.
func LabelNames(ctx context.Context, l plan.Lookup, c Cluster, account *budget.Account) (names []string, truncated bool, err error) {
	return lookUp(ctx, plan.SendLabelNames, l, govern(c, account), unboxed)
}

// LabelValues is like Series, for those series' values of l.Name.
func LabelValues(ctx context.Context, l plan.Lookup, c Cluster, account *budget.Account) (values []string, truncated bool, err error) {
	return lookUp(ctx, plan.SendLabelValues, l, govern(c, account), unboxed)
}

// A string travels as a label set of its own.
func boxed(s string) labels.Labels     { return labels.FromStrings("s", s) }
func unboxed(set labels.Labels) string { return set.Get("s") }

func lookUp[T any](ctx context.Context, task plan.Task, l plan.Lookup, c Cluster, convert func(labels.Labels) T) (found []T, truncated bool, err error) {
	merged, err := c.Scatter(ctx, plan.NewLookup(task, l))
	if err != nil {
		return nil, false, err
	}
	t, err := merged.Finish()
	if err != nil {
		return nil, false, err
	}
	if truncated = l.Limit > 0 && len(t.Rows) > l.Limit; truncated {
		t.Rows = t.Rows[:l.Limit]
	}
	found = make([]T, len(t.Rows))
	for i, row := range t.Rows {
		found[i] = convert(row.Labels)
	}
	return found, truncated, nil
}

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
	series, labelBytes := float64(len(matrix)), 0.0
	for _, s := range matrix {
		labelBytes += float64(s.Metric.ByteSize())
	}
	points := series * (seriesBytes + 32*r.node.Widest(r.steps))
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

// runLookup is a store's part of all the above.
func runLookup(ctx context.Context, f *plan.Fragment, shards []Shard, account *budget.Account) (*partial.Partial, error) {
	spec := partial.Spec{Op: partial.Records}
	if f.Task >= plan.SendSeries {
		if spec.Op = partial.Labels; f.Lookup.Limit > 0 {
			spec.Limit = f.Lookup.Limit + 1 // one more shows that there are more
		}
	}
	out := partial.New(spec, roomFor(f, len(shards), account))
	for _, shard := range shards {
		querier, err := shard.Samples.Querier(f.Window())
		if err == nil {
			err = errors.Join(lookUpShard(ctx, f, querier, out), querier.Close())
		}
		if err != nil {
			return out, err
		}
	}
	return out, nil
}

func lookUpShard(ctx context.Context, f *plan.Fragment, querier storage.Querier, out *partial.Partial) error {
	lists := f.Lookup.Matchers
	if len(lists) == 0 {
		lists = [][]*labels.Matcher{nil}
	}
	if f.Task == plan.SendLabelNames || f.Task == plan.SendLabelValues {
		return addStrings(ctx, f, querier, lists, out)
	}

	hints := &storage.SelectHints{Start: f.Lookup.MinT, End: f.Lookup.MaxT}
	if f.Task == plan.SendSeries {
		hints.Func = "series" // only those that have a sample in the window
	}
	sets := make([]storage.SeriesSet, len(lists))
	for i, matchers := range lists {
		sets[i] = querier.Select(ctx, len(lists) > 1, hints, matchers...)
	}
	set := storage.NewMergeSeriesSet(sets, 0, func(same ...storage.Series) storage.Series { return same[0] })
	if f.Task == plan.SendSignatures {
		return addSignatures(f, set, out)
	}
	return eachSeries(set, func(series storage.Series) (err error) {
		if out.Series++; f.Task == plan.SendSamples {
			err = addSamples(series, out)
		} else {
			_, err = out.Group(series.Labels())
		}
		if err != nil {
			return err
		}
		return ctx.Err()
	})
}

func addStrings(ctx context.Context, f *plan.Fragment, querier storage.Querier, lists [][]*labels.Matcher, out *partial.Partial) (err error) {
	for _, matchers := range lists {
		var found []string
		if f.Task == plan.SendLabelNames {
			found, _, err = querier.LabelNames(ctx, nil, matchers...)
		} else {
			found, _, err = querier.LabelValues(ctx, f.Lookup.Name, nil, matchers...)
		}
		for i := 0; i < len(found) && err == nil; i++ {
			_, err = out.Group(boxed(found[i]))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addSignatures adds a record of hashes, or an empty one if there are too many.
func addSignatures(f *plan.Fragment, set storage.SeriesSet, out *partial.Partial) error {
	var hashes []uint32
	var signature, record []byte
	for set.Next() {
		if len(hashes) == f.Lookup.Limit {
			return out.AddRecord(nil)
		}
		signature = broadcast.Signature(signature[:0], f.Matching, set.At().Labels())
		hashes = append(hashes, broadcast.Hash(signature))
	}
	if set.Err() != nil || len(hashes) == 0 {
		return set.Err()
	}
	slices.Sort(hashes)
	for _, h := range slices.Compact(hashes) {
		record = binary.LittleEndian.AppendUint32(record, h)
	}
	return out.AddRecord(record)
}

func addSamples(series storage.Series, out *partial.Partial) error {
	var e wire.Encoder
	e.Labels(series.Labels())
	it, last, header := series.Iterator(nil), int64(0), len(e.B)
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		e.Varint(it.AtT() - last)
		last = it.AtT()
		if e.Bool(kind == chunkenc.ValFloat); kind == chunkenc.ValFloat {
			_, v := it.At()
			e.Float(v)
		} else {
			_, h := it.AtFloatHistogram(nil)
			e.Histogram(h)
		}
	}
	if it.Err() != nil || len(e.B) == header {
		return it.Err()
	}
	return out.AddRecord(e.B)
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
