package root

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// Series returns the label sets that l selects, in order. With a limit they are
// the least ones, so every replica gives the same.
func Series(ctx context.Context, l plan.Lookup, stores Stores, account *budget.Account) (sets []labels.Labels, truncated bool, err error) {
	return lookUp(ctx, plan.SendSeries, l, newStages(stores, account), (*partial.Partial).LabelSets)
}

// LabelNames is like Series, for the names of those series' labels.
func LabelNames(ctx context.Context, l plan.Lookup, stores Stores, account *budget.Account) (names []string, truncated bool, err error) {
	return lookUp(ctx, plan.SendLabelNames, l, newStages(stores, account), (*partial.Partial).Strings)
}

// LabelValues is like Series, for those series' values of l.Name.
func LabelValues(ctx context.Context, l plan.Lookup, stores Stores, account *budget.Account) (values []string, truncated bool, err error) {
	return lookUp(ctx, plan.SendLabelValues, l, newStages(stores, account), (*partial.Partial).Strings)
}

func lookUp[T any](ctx context.Context, output plan.Output, l plan.Lookup, stores *stages, items func(*partial.Partial) ([]T, error)) (found []T, truncated bool, err error) {
	merged, err := stores.run(ctx, plan.NewLookup(output, l), false)
	if err != nil {
		return nil, false, err
	}
	found, err = items(merged.Partial)
	if l.Limit > 0 && len(found) > l.Limit {
		return found[:l.Limit], true, err
	}
	return found, false, err
}

// Tally counts the series that l selects, by their labels. Each shard sends its l.Limit largest of each kind.
func Tally(ctx context.Context, l plan.Lookup, stores Stores, account *budget.Account) (*cardinality.Tally, error) {
	merged, err := newStages(stores, account).run(ctx, plan.NewLookup(plan.SendTally, l), false)
	if err != nil {
		return nil, err
	}
	defer merged.Partial.Release()
	tally := cardinality.NewTally()
	for _, record := range merged.Partial.Records() {
		if err := tally.Merge(record, account); err != nil {
			return nil, err
		}
	}
	return tally, nil
}

// Samples returns the raw samples that l selects, stale markers too, sorted by
// labels. They stay reserved until the account is closed.
func Samples(ctx context.Context, l plan.Lookup, stores Stores, account *budget.Account) (promql.Matrix, error) {
	merged, err := newStages(stores, account).run(ctx, plan.NewLookup(plan.SendSamples, l), false)
	if err != nil {
		return nil, err
	}
	return decodeSamples(merged.Partial, account)
}

// decodeSamples reserves the samples, and releases their partial.
func decodeSamples(merged *partial.Partial, account *budget.Account) (promql.Matrix, error) {
	defer merged.Release()
	// Decoded, a sample takes up to twice its bytes on the wire, and the engine
	// makes its own copy.
	if err := account.Reserve(4 * merged.Size()); err != nil {
		return nil, err
	}
	return merged.Samples()
}
