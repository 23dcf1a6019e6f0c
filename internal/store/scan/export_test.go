package scan

import (
	"context"
	"errors"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// The tests that need a whole cluster are outside the package, since querytest imports it.

const MemoSteps = memoSteps

// RunFused runs f by the kernels alone, and reports whether they could.
func RunFused(ctx context.Context, f *plan.Fragment, shards []Shard) (_ *partial.Partial, ok bool, err error) {
	out, err := runWith(ctx, (*scan).fuse, f, shards, nil)
	if errors.Is(err, errUnfit) {
		return nil, false, nil
	}
	return out, true, err
}

// RunEngine runs f by Prometheus's engine alone.
func RunEngine(ctx context.Context, f *plan.Fragment, shards []Shard) (*partial.Partial, error) {
	return runWith(ctx, func(s *scan, ctx context.Context, shards []Shard) error {
		s.engineOnly = true
		return s.batches(ctx, shards)
	}, f, shards, nil)
}

func (m *Memo) SheetBytes() int64   { return m.sheets.Bytes() }
func (m *Memo) SettledBytes() int64 { return m.settled.Bytes() }

// Remembers returns a test of whether m keeps a value for series 0 of a view, at one step.
func (m *Memo) Remembers(view *samples.View, step int64) func() bool {
	var r recall
	r.open(m, view, &pipeline{width: step}, steps.Grid{Start: step, Step: step, Len: 1})
	return func() bool {
		revision, _ := view.Revision(0, 0)
		r.keep([]float64{7}, 0, 1, 0, revision)
		row := []float64{0}
		first, end := r.fill(row, 0, revision)
		return first >= end && row[0] == 7
	}
}
