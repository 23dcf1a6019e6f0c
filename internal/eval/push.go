package eval

import (
	"context"
	"errors"
	"time"

	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/steps"
)

// programOf returns what the shards run for a node that is pushed to them.
func programOf(n *plan.Node, lookback time.Duration) *plan.Program {
	if n.Merges() {
		return &plan.Program{Task: plan.SendState, Root: n, Lookback: lookback}
	}
	return &plan.Program{Task: plan.SendRows, Root: n, Lookback: lookback}
}

// push has the shards evaluate n, and finishes what they send.
func (r *root) push(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	return r.joinSteps(g, n.TimeRanges(g), func(g steps.Grid) (*steps.Table, error) {
		t, err := r.pushSteps(ctx, n, g)
		if large, ok := errors.AsType[tooLarge](err); ok && large.node == n && n.Merges() {
			return r.cut(ctx, n, g, large)
		}
		return t, err
	})
}

func (r *root) pushSteps(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	merged, notes, err := r.scatter(ctx, programOf(n, r.lookback), g)
	if err != nil {
		return nil, err
	}
	defer merged.Release()
	t, err := merged.Finish()
	if err != nil {
		return nil, err
	}
	return finished(n, shiftNotes(t, n.First), notes), nil
}

// scatter runs a program on every shard. It returns the merged partial, and the
// notes that were raised here while preparing the program's inputs.
func (r *root) scatter(ctx context.Context, program *plan.Program, g steps.Grid) (*partial.Partial, steps.Notes, error) {
	var inputs []input
	defer func() { r.release(inputs...) }()
	notes, err := r.prepare(ctx, program.Root, g, &inputs)
	if err != nil {
		return nil, nil, err
	}
	sent := make([]plan.Input, len(inputs))
	for i, in := range inputs {
		if sent[i].Side = in.side; in.side == nil && len(in.Rows) > 0 {
			sent[i].Scalar = in.Rows[0].Floats
		}
	}
	f, run := plan.NewFragment(program, g, sent), r.cluster.Scatter
	if r.whole != nil {
		f.Partition, run = r.partition, r.cluster.scatterPiece
	}
	if r.sample > 0 {
		if f.Brackets, err = r.brackets(ctx, f); err != nil {
			return nil, nil, err
		}
	}
	merged, err := run(ctx, f)
	if err == nil && (inDoubt(merged) || rivalsInSubquery(program.Root, false, merged.Notes, program.Root.First)) {
		merged.Release()
		return nil, nil, errDoubt
	}
	return merged, notes, err
}

// prepare evaluates all that the shards must be sent for n, appends it to
// inputs, and returns its notes on g.
func (r *root) prepare(ctx context.Context, n *plan.Node, g steps.Grid, inputs *[]input) (steps.Notes, error) {
	var notes steps.Notes
	for i, child := range n.Inputs {
		var raised steps.Notes
		var err error
		if n.Receives(i) {
			var in input
			if in, err = r.input(ctx, n, i, g); err == nil && in.side != nil {
				in, err = r.narrow(ctx, n, g, in)
			}
			if *inputs = append(*inputs, in); err == nil {
				raised, err = in.Notes, r.checkBroadcast(child, in)
			}
		} else {
			raised, err = r.prepare(ctx, child, n.InputGrid(i, g), inputs)
		}
		if err != nil {
			return nil, err
		}
		notes.Add(liftNotes(n, i, n.Steps(g), raised)...)
	}
	if n.Once {
		return repeatNotes(notes, g.Len), nil
	}
	return notes, nil
}
