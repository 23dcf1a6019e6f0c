// Package scan runs a fragment on the shards of one store, and returns one partial.
//
// There are two ways to run it, which a fuzzer holds to the same result. If kernels
// exist for the whole fragment (pipeline.go), each series goes from its chunks into
// the partial in one pass (fused.go). Otherwise the series are evaluated in batches,
// one operator at a time (batch.go).
//
// A store keeps three caches for its scans: the series that each selector matches
// (selection.go), single series' values at the newest steps (memo.go), and the
// partials of the series that no late sample can change any more (settled.go).
//
// Look-ups of series, labels and raw samples are in lookup.go, and estimates in count.go.
package scan

import (
	"context"
	"errors"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/evidence"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Shard is a store's replica of one shard.
type Shard struct {
	ID         int
	Samples    *samples.DB
	Selections *Selections
	Memo       *Memo // nil: no value is reused or kept
}

// Run runs f on some of a store's shards, and returns one partial for them all.
func Run(ctx context.Context, f *plan.Fragment, shards []Shard, account *budget.Account) (_ *partial.Partial, err error) {
	defer upstream.Recover(&err)
	run := runProgram
	if f.Root == nil {
		run = runLookup
	}
	out, err := run(ctx, f, shards, account)
	if err != nil {
		if out != nil {
			out.Release()
		}
		return nil, err
	}
	for _, shard := range shards {
		out.Shards.Add(shard.ID)
	}
	return out, nil
}

// A scan runs one program on one store: a source of dense rows feeds a partial.
type scan struct {
	operator.Evaluator
	fragment *plan.Fragment
	source   *plan.Node // whose rows go into out
	out      *partial.Partial

	shards         int64
	room           *budget.Account // for what is sent back
	series, points float64         // counted against the quota

	engineOnly bool // for the tests that hold kernels to the engine

	builder  *labels.Builder
	evidence evidence.Collector
}

// runProgram tries the kernels, and then the engine.
func runProgram(ctx context.Context, f *plan.Fragment, shards []Shard, account *budget.Account) (*partial.Partial, error) {
	out, err := runWith(ctx, (*scan).fuse, f, shards, account)
	if !errors.Is(err, errUnfit) {
		return out, err
	}
	out.Release()
	return runWith(ctx, (*scan).batches, f, shards, account)
}

// A source feeds a scan's partial with the rows of some shards.
type source func(*scan, context.Context, []Shard) error

func runWith(ctx context.Context, feed source, f *plan.Fragment, shards []Shard, account *budget.Account) (*partial.Partial, error) {
	s := &scan{
		Evaluator: operator.Evaluator{Lookback: f.Lookback, Account: account}, fragment: f, source: f.Root,
		shards: int64(len(shards)), room: roomFor(f, len(shards), account),
		builder: labels.NewBuilder(labels.EmptyLabels()),
	}
	switch f.Output {
	case plan.SendState:
		var param []float64
		if s.source = f.Root.Operand(); len(f.Root.Inputs) > 1 {
			param = f.Inputs[0].Scalar
		}
		spec, annos, err := operator.SpecOf(f.Root, f.Grid, param)
		if err != nil {
			return nil, err
		}
		s.out = partial.New(spec, s.room)
		if s.out.Annotations = annos; len(f.Brackets) > 0 {
			if err := s.out.MergeEncoded(f.Brackets); err != nil {
				return s.out, err
			}
		}
	case plan.SendRows:
		s.out = partial.New(partial.Spec{Op: partial.Rows, Grid: f.Grid}, s.room)
	default:
		s.out = partial.New(partial.Spec{Op: partial.Records, Grid: f.Grid}, s.room)
	}

	s.evidence = evidence.Collector{Evaluator: &s.Evaluator, Partial: s.out, Account: s.room}
	err := feed(s, ctx, shards)
	if corrupt, ok := errors.AsType[*samples.CorruptError](err); ok {
		return s.out, corrupt // which Prometheus's engine may have passed on as an error of its own
	}
	return s.out, s.evidence.Conclude(err)
}

// roomFor returns the account for the partial that f makes of so many shards.
func roomFor(f *plan.Fragment, shards int, account *budget.Account) *budget.Account {
	if f.Cap.Bytes == 0 {
		return account
	}
	// One shard may have all of a store's groups, and be asked alone by a hedge.
	const shardsOfStore = 3
	return account.WithQuota(f.Cap.Bytes * int64(max(shards, shardsOfStore)))
}

// allow counts series that are about to be read against the fragment's cap.
func (s *scan) allow(series, steps int) error {
	s.series += float64(series)
	s.points += float64(series) * float64(max(steps, s.fragment.Grid.Len))
	if (cardinality.Price{Series: s.series, CPU: s.points * pointSeconds}).Exceeds(s.fragment.Cap, int(s.shards)) {
		return budget.ErrOverQuota
	}
	return nil
}

// add puts some of the source's rows into the partial.
func (s *scan) add(t *steps.Table) error {
	s.out.Annotations.Add(t.Annotations...)
	if s.fragment.Output == plan.SendBuildSide {
		var rows []byte
		for _, row := range t.Rows {
			rows = broadcast.AppendRow(rows, s.fragment.Matching, row)
		}
		return s.out.AddRecord(rows)
	}
	for _, row := range t.Rows {
		group := row.Labels
		if s.fragment.Output == plan.SendState {
			group = s.fragment.Root.Group(group, s.builder)
		}
		handle, err := s.out.Group(group)
		if err == nil {
			err = s.out.Add(handle, row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
