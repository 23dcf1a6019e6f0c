package root

import (
	"context"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// An exact quantile depends on every value, but few of them need to move. A first scan of a sample of
// the series gives brackets: a range in which the quantile very likely lies. In a second scan the
// stores send the values inside the brackets, and only count the rest. The answer comes from the
// second scan alone, so a bad sample can make it slow, but never wrong.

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
	t, err := r.join(g, parts)
	if err != nil {
		return nil, err
	}
	if err := r.Account.Reserve(t.Size()); err != nil {
		return nil, err
	}
	return t, nil
}
