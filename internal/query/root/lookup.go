package root

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/cache"
)

// Found is the answer to a look-up.
type Found struct {
	// Rows has one row for each series or string, in order. With a limit they are the least
	// ones, so every replica gives the same. They may be shared with the cache: read only.
	Rows      []steps.Row
	Truncated bool
}

// textLabel is the one label of a row that stands for a label's name or value.
const textLabel = "text"

// Text returns the string that a row of Found stands for.
func Text(row steps.Row) string { return row.Labels.Get(textLabel) }

// LookUp returns the series that l selects, their labels' names or their values of l.Name, as output says.
func LookUp(ctx context.Context, output plan.Output, l plan.Lookup, from Sources, account *budget.Account) (found Found, err error) {
	var searched atomic.Bool // perhaps by a computation that outlives this call
	over := func(ctx context.Context, mint, maxt int64) (cache.Value, error) {
		f, read := plan.NewLookup(output, l), cache.NewDependencies()
		f.Lookup.MinT, f.Lookup.MaxT = mint, maxt
		searched.Store(true)
		if mint == l.MinT && maxt == l.MaxT && from.skips(f) { // Two rounded windows are compared, so each must be of a known state.
			f.Skip = from.emptyShards(ctx, l, read)
		}
		value, err := search(ctx, f, from.Stores, account)
		read.Add(value.Version)
		return cache.Value{Table: value.Table, Version: read.Version()}, err
	}
	var value cache.Value
	if from.Cache == nil || l.MinT > l.MaxT {
		value, err = over(ctx, l.MinT, l.MaxT)
	} else {
		text := fmt.Sprintf("%d %d %q %q", output, l.Limit, l.Name, l.Matchers)
		value.Table, err = from.Cache.LookUp(ctx, from.Reader, text, l.MinT, l.MaxT, over)
	}
	if err == nil && !searched.Load() { // the cache may let go of it before the response is written
		err = account.Reserve(value.Size())
	}
	if err != nil {
		return Found{}, err
	}
	if found.Rows = value.Rows; l.Limit > 0 && len(found.Rows) > l.Limit {
		found.Rows, found.Truncated = found.Rows[:l.Limit], true
	}
	return found, nil
}

// search runs a look-up on the stores. What it finds stays reserved until the account is closed.
func search(ctx context.Context, f *plan.Fragment, stores Stores, account *budget.Account) (cache.Value, error) {
	merged, err := newStages(stores, account).run(ctx, f, false)
	if err != nil {
		return cache.Value{}, err
	}
	var sets []labels.Labels
	var texts []string
	if f.Output == plan.SendSeries {
		sets, err = merged.LabelSets()
	} else {
		texts, err = merged.Strings()
	}
	const rowBytes = 96
	count := len(sets) + len(texts)
	size := rowBytes * int64(count)
	for _, text := range texts {
		if size += int64(len(text)); len(text) >= 1<<24 { // labels.Labels would panic
			err = wire.ErrMalformed
		}
	}
	if err = cmp.Or(err, account.Reserve(size)); err != nil {
		return cache.Value{}, err
	}
	t, present := &steps.Table{Grid: steps.Grid{Start: f.Lookup.MaxT, Len: 1}, Rows: make([]steps.Row, 0, count)}, []float64{1}
	for _, set := range sets {
		t.Rows = append(t.Rows, steps.Row{Labels: set, Floats: present})
	}
	for _, text := range texts {
		t.Rows = append(t.Rows, steps.Row{Labels: labels.FromStrings(textLabel, text), Floats: present})
	}
	return cache.Value{Table: t, Version: merged.Version}, nil
}

// Tally counts the series that l selects, by their labels. Each shard sends as many of its values as the account
// has room for. If that fails, as it may for long values, each sends only its l.Limit largest of each kind.
func Tally(ctx context.Context, l plan.Lookup, stores Stores, account *budget.Account) (*cardinality.Tally, error) {
	all := l
	all.Limit = int(min(account.Spare()/cardinality.BytesPerValue/int64(stores.Asked(plan.NewLookup(plan.SendTally, l)).Len()), math.MaxInt32-1))
	if all.Limit > l.Limit {
		tally, err := tallyOnce(ctx, all, stores, account)
		if kind := failure.KindOf(err); kind != failure.Execution && kind != failure.Busy {
			return tally, err
		}
		account.ForgetWork()
	}
	return tallyOnce(ctx, l, stores, account)
}

func tallyOnce(ctx context.Context, l plan.Lookup, stores Stores, account *budget.Account) (*cardinality.Tally, error) {
	merged, err := newStages(stores, account).run(ctx, plan.NewLookup(plan.SendTally, l), false)
	if err != nil {
		return nil, err
	}
	defer merged.Partial.Release()
	tally, kept := cardinality.NewTally(), account.Until(ctx).Scope()
	for _, record := range merged.Partial.Records() {
		if err := tally.Merge(record, l.Limit, kept); err != nil {
			kept.Close()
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
