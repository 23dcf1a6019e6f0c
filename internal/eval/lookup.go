package eval

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/broadcast"
	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/samples"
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
		if err := lookUpShard(ctx, f, shard, out, account); err != nil {
			return out, err
		}
	}
	return out, nil
}

func lookUpShard(ctx context.Context, f *plan.Fragment, shard Shard, out *partial.Partial, account *budget.Account) error {
	view, scope := shard.Samples.View(), account.Scope()
	defer view.Close()
	defer scope.Close()
	search := view.Search(f.Lookup.Matchers, f.Lookup.MinT, f.Lookup.MaxT, scope)
	addString := func(s string) error {
		_, err := out.Group(boxed(s))
		return err
	}
	switch f.Task {
	case plan.SendLabelNames:
		return search.LabelNames(ctx, addString)
	case plan.SendLabelValues:
		return search.LabelValues(ctx, f.Lookup.Name, addString)
	case plan.SendSeries:
		return search.Series(ctx, func(id samples.ID) error {
			out.Series++
			_, err := out.Group(view.Labels(id))
			return err
		})
	}
	ids, err := search.Candidates(ctx)
	if err != nil {
		return err
	}
	if f.Task == plan.SendSignatures {
		return addSignatures(f, view, ids, out)
	}
	out.Series += int64(len(ids))
	return addSamples(ctx, f, view, ids, out, scope)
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
