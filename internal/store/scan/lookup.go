package scan

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/kernel"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A lookup is the job of a fragment that evaluates nothing: one for series, labels or raw samples.
// Each shard is a unit.
type lookup struct {
	*Scan
	out *partial.Partial
}

func (s *Scan) newLookup() (job, error) {
	f, spec := s.fragment, partial.Spec{Op: partial.Records}
	if f.Output >= plan.SendSeries && f.Output != plan.SendCensus {
		if spec.Op = partial.Strings; f.Output == plan.SendSeries {
			spec.Op = partial.LabelSets
		}
		if f.Lookup.Limit > 0 {
			spec.Limit = f.Lookup.Limit + 1 // one more shows that there are more
		}
	}
	return &lookup{s, partial.New(spec, s.room())}, nil
}

func (l *lookup) run(from, to, _ int) error {
	for i, p := range l.parts[from:to] {
		if err := lookUpShard(l.ctx, l.fragment, l.shards[from+i].ID, p.view, l.out, l.account); err != nil {
			return err
		}
	}
	return nil
}

func (l *lookup) Finish(err error) (out *partial.Partial, _ error) {
	if err == nil {
		out, l.out = l.out, nil
	}
	return out, err
}

func (l *lookup) Close() {
	if l.out != nil {
		l.out.Release()
	}
}

func lookUpShard(ctx context.Context, f *plan.Fragment, shard int, view *samples.View, out *partial.Partial, account *budget.Account) error {
	if f.Output == plan.SendCensus { // It covers all that each HA sender has sent, so it holds for any selector.
		return lookUp(ctx, f, shard, view.AsSent(), f.Lookup.Matchers, out, account)
	}
	for view, selectors := range view.ForEach(f.Lookup.Matchers) {
		if err := lookUp(ctx, f, shard, view, selectors, out, account); err != nil {
			return err
		}
	}
	return nil
}

func lookUp(ctx context.Context, f *plan.Fragment, shard int, view *samples.View, selectors [][]*labels.Matcher, out *partial.Partial, account *budget.Account) error {
	scope := account.Scope()
	defer scope.Close()
	search := view.Search(selectors, f.Lookup.MinT, f.Lookup.MaxT, scope)
	search.RuleState = f.Lookup.RuleState
	switch f.Output {
	case plan.SendLabelNames:
		return search.LabelNames(ctx, out.AddString)
	case plan.SendLabelValues:
		return search.LabelValues(ctx, f.Lookup.Name, out.AddString)
	case plan.SendCensus:
		return addCensus(ctx, search, f.Lookup.Name, shard, out)
	case plan.SendTally:
		counter := cardinality.NewCounter(f.Lookup.Limit, scope)
		series, err := search.CountLabels(ctx, counter.Add)
		if err != nil {
			return err
		}
		record, err := counter.Encode(series)
		if err != nil {
			return err
		}
		return out.AddRecord(record)
	case plan.SendSeries:
		var key []byte
		return search.Series(ctx, func(id samples.ID) error {
			out.Series++
			key = view.AppendKey(key[:0], id)
			return out.AddLabelSet(key)
		})
	}
	ids, err := search.Candidates(ctx)
	if err != nil {
		return err
	}
	if f.Output == plan.SendSignatures {
		return addSignatures(f, view, ids, out)
	}
	out.Series += int64(len(ids))
	return addSamples(ctx, f, search.View(), ids, out, scope)
}

// addSignatures adds a record of hashes, or an empty one if there are too many.
func addSignatures(f *plan.Fragment, view *samples.View, ids []samples.ID, out *partial.Partial) error {
	if len(ids) == 0 {
		return nil
	}
	if len(ids) > f.Lookup.Limit {
		return out.AddRecord(nil)
	}
	var hashes []uint32
	var signature, record []byte
	for _, id := range ids {
		signature = broadcast.Signature(signature[:0], f.Matching, view.Labels(id))
		hashes = append(hashes, broadcast.Hash(signature))
	}
	slices.Sort(hashes)
	for _, h := range slices.Compact(hashes) {
		record = binary.LittleEndian.AppendUint32(record, h)
	}
	return out.AddRecord(record)
}

// addSamples adds a record for each series that has samples in f's window.
func addSamples(ctx context.Context, f *plan.Fragment, view *samples.View, ids []samples.ID, out *partial.Partial, account *budget.Account) (err error) {
	var record []byte
	var reader samples.Reader
	var scratch kernel.Scratch
	it, thins := samples.NewIterator(account), f.Grid.Len > 1
	reader.ReserveFrom(account)
	reader.Reset(view, f.Lookup.MinT, f.Lookup.MaxT)
	if err := account.Reserve(128 * int64(f.Grid.Len)); err != nil {
		return err
	}
	floorOf, floor := view.Floors(f.Lookup.MinT), int64(retention.None)
	for i, id := range ids {
		if i%fetchSeries == 0 {
			reader.Prefetch(ids[i:min(i+fetchSeries, len(ids))])
		}
		if thins {
			if floorOf != nil && floorOf(id) != floor {
				floor = floorOf(id)
				reader.Reset(view.From(floor), f.Lookup.MinT, f.Lookup.MaxT)
			}
			if err := reader.Read(id); err != nil {
				return err
			}
		}
		series := view.Series(id, f.Lookup.MinT, f.Lookup.MaxT)
		var source chunkenc.Iterator
		if thins && !reader.Histograms {
			source = seenAt(f, &reader.Series, &scratch)
		} else {
			source = series.Iterator(it)
		}
		if record, err = partial.AppendSamples(record[:0], series.Labels(), source, account); len(record) > 0 {
			err = out.AddRecord(record)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// seenAt returns the floats of a series that the steps of a look-up's grid see, each with the value 1,
// and stale markers at the steps that see none.
func seenAt(f *plan.Fragment, floats *chunk.Series, scratch *kernel.Scratch) chunkenc.Iterator {
	times, seen := make([]float64, f.Grid.Len), promql.Series{Floats: make([]promql.FPoint, 0, f.Grid.Len)}
	kernel.Timestamp(scratch, floats, &kernel.Windows{Grid: f.Grid, Width: max(f.Grid.Start-f.Lookup.MinT+1, 1)}, times)
	last := steps.Absent
	for step, t := range times {
		switch {
		case math.Float64bits(t) == math.Float64bits(last):
		case steps.IsAbsent(t):
			seen.Floats = append(seen.Floats, promql.FPoint{T: f.Grid.At(step), F: steps.Absent})
		default:
			seen.Floats = append(seen.Floats, promql.FPoint{T: int64(math.Round(1000 * t)), F: 1})
		}
		last = t
	}
	return promql.NewStorageSeries(seen).Iterator(nil)
}
