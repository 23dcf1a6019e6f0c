package root

import (
	"cmp"
	"context"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// shared holds the inputs of which every partition needs all.
type shared struct {
	evaluating chan struct{} // a lock, which is held while the stores are read
	inputs     map[sharedKey]operator.Input
	reads      bool // one of them reads samples
}

type sharedKey struct {
	id   int
	use  byte
	grid steps.Grid
}

const (
	asRows = iota
	asSide
	asPresence
)

func newShared() *shared {
	return &shared{evaluating: make(chan struct{}, 1), inputs: map[sharedKey]operator.Input{}}
}

func (s *shared) release(r *root) {
	for _, in := range s.inputs {
		r.Release(in)
	}
}

// unsplit returns and reserves what the whole root evaluates for n. Its annotations go
// with the first partition only, since some are counted.
func (r *root) unsplit(n *plan.Node, use byte, g steps.Grid, evaluate func() (operator.Input, error)) (in operator.Input, err error) {
	if r.partition.Count == 0 {
		return evaluate()
	}
	r.shared.evaluating <- struct{}{}
	defer func() { <-r.shared.evaluating }()
	key := sharedKey{n.ID, use, g}
	in, ok := r.shared.inputs[key]
	if !ok {
		if in, err = evaluate(); err != nil {
			return operator.Input{}, err
		}
		r.shared.inputs[key], r.shared.reads = in, r.shared.reads || n.Reads()
	}
	if r.partition.Index > 0 {
		in.Table = &steps.Table{Grid: in.Grid, Rows: in.Rows}
	}
	if err := r.Account.Reserve(in.Size()); err != nil {
		return operator.Input{}, err
	}
	return in, nil
}

// evalUnsplit is eval over all series, whatever the partition.
func (r *root) evalUnsplit(ctx context.Context, n *plan.Node, use byte, g steps.Grid) (*steps.Table, error) {
	in, err := r.unsplit(n, use, g, func() (operator.Input, error) {
		t, err := cmp.Or(r.whole, r).eval(ctx, n, g)
		return operator.Input{Table: t}, err
	})
	return in.Table, err
}

// filterPartition returns this partition of a node that cannot be evaluated by partition.
func (r *root) filterPartition(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	all, err := r.evalUnsplit(ctx, n, asRows, g)
	if err != nil {
		return nil, err
	}
	part := &steps.Table{Grid: g, Annotations: all.Annotations}
	for _, row := range all.Rows {
		if r.partition.Holds(r.partition.Key.Hash(row.Labels)) {
			part.Rows = append(part.Rows, row)
		}
	}
	r.Account.Release(all.Size() - part.Size())
	return part, nil
}
