package root

import (
	"context"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// An exact quantile needs every value, but not in one place. A sample of the
// series shows roughly where it lies; the stores then send the values near there,
// and count the rest. The answer comes from that second scan alone, so the sample
// can make it slow, but never wrong.

func (r *root) brackets(ctx context.Context, f *plan.Fragment) ([]byte, error) {
	some := *f
	some.Partition = plan.Sample(r.sample)
	sample, err := r.received(r.stores.runCharged(ctx, &some))
	if err != nil {
		return nil, err
	}
	defer sample.Release()
	return sample.Brackets(r.Account.Limits().BracketWidth), nil
}

// stepByStep is eval for a task whose brackets have missed.
func (r *root) stepByStep(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	var parts []*steps.Table
	defer func() { r.releaseTables(parts...) }()
	for step := range g.Len {
		t, err := r.eval(ctx, n, g.Slice(step, step+1))
		if err != nil {
			return nil, err
		}
		parts = append(parts, t)
	}
	t := steps.Join(g, parts...)
	if err := r.Account.Reserve(t.Size()); err != nil {
		return nil, err
	}
	return t, nil
}
