package eval

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/fanoutdb/fanout/internal/broadcast"
	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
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

// runLookup is a store's part of all the above, and of Samples.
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

func eachSeries(set storage.SeriesSet, visit func(storage.Series) error) error {
	for set.Next() {
		if err := visit(set.At()); err != nil {
			return err
		}
	}
	return set.Err()
}
