package root

import (
	"context"
	"errors"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/evidence"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

// pushes reports whether the shards should be asked for n, which is placed on them.
func (r *root) pushes(n *plan.Node) bool {
	_, here := r.here[n]
	ok := !here && n.Pushes(r.partition)
	n.Walk(steps.Grid{}, func(n *plan.Node, _ steps.Grid) {
		if n.MatchesOnSome() {
			_, doubted := r.doubted.Load(n.ID)
			ok = ok && !doubted
		}
	})
	return ok
}

// push has the shards evaluate n, and finishes what they send.
func (r *root) push(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	ranges, piece := n.TimeRanges(g), *r
	piece.isPiece = r.isPiece || len(ranges) > 1
	t, err := r.joinSteps(g, ranges, func(g steps.Grid) (*steps.Table, error) {
		t, err := piece.pushSteps(ctx, n, g)
		if large, ok := errors.AsType[tooLarge](err); ok && large.node == n && n.Merges() {
			return piece.splitState(ctx, n, g, large)
		}
		if whole, ok := errors.AsType[overflow](err); ok && whole.node == n && n.Merges() && !r.readsPart() {
			return piece.aggregateBySeries(ctx, n, g, whole)
		}
		return t, err
	})
	if len(ranges) > 1 {
		err = r.firstErrorOfPieces(ctx, n, g, err)
	}
	return t, err
}

func (r *root) pushSteps(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	merged, annos, err := r.scatter(ctx, n.Program(r.Lookback), g)
	if err != nil {
		return nil, err
	}
	defer merged.Release()
	t, err := operator.Finish(n, merged.Until(ctx))
	if err != nil {
		return nil, err
	}
	t = t.Renumber(n.First)
	return t, r.annotate(&t.Annotations, annos)
}

// scatter runs a program on the shards. It returns the merged partial, and the
// annotations that were raised here while preparing the program's inputs.
func (r *root) scatter(ctx context.Context, program *plan.Program, g steps.Grid) (*partial.Partial, steps.Annotations, error) {
	var inputs []operator.Input
	defer func() { r.Release(inputs...) }()
	packed := r.Account.Scope()
	defer packed.Close()
	annos, err := r.prepare(ctx, program.Root, g, &inputs, packed)
	if err != nil {
		return nil, nil, err
	}
	sent := make([]plan.Input, len(inputs))
	for i, in := range inputs {
		if in.BuildSide != nil {
			if sent[i].BuildSide, err = pack(in.BuildSide, packed); err != nil {
				return nil, nil, err
			}
		} else if len(in.Rows) > 0 {
			sent[i].Scalar = in.Rows[0].Floats
		}
	}
	if n := program.Root; program.Output == plan.SendState { // Stores would refuse a bad parameter before they read the operand.
		var param []float64
		if len(n.Inputs) > 1 {
			param = sent[0].Scalar
		}
		if _, _, err := operator.SpecOf(n, g, param); err != nil {
			return nil, nil, r.firstError(ctx, n, len(n.Inputs), g, err)
		}
	}
	f := plan.NewFragment(program, g, sent)
	f.Partition, f.Only = r.partition, r.only
	if r.readsAlone(f) && r.from.skips(f) {
		f.Skip = r.from.emptyShards(ctx, f.Root.Selects(g, r.Lookback), r.read)
	}
	if r.sample > 0 {
		if f.Brackets, err = r.brackets(ctx, f); err != nil {
			return nil, nil, err
		}
	}
	merged, err := r.received(r.send(ctx, f))
	if err == nil && (evidence.Unsafe(merged) || operator.RivalsInSubquery(program.Root, false, merged.Annotations, program.Root.First)) {
		merged.Release()
		program.Root.Walk(g, func(n *plan.Node, _ steps.Grid) {
			if n.MatchesOnSome() {
				r.doubted.Store(n.ID, true)
			}
		})
		return nil, nil, evidence.ErrUnsafe
	}
	if err != nil {
		return nil, nil, err
	}
	if text, failed := evidence.Failure(merged); failed {
		merged.Release()
		source := program.Source()
		return nil, nil, r.firstError(ctx, source, len(source.Inputs), g, upstream.Errorf("%s", text))
	}
	return merged, annos, nil
}

// readsAlone reports whether f is all that its steps of the answer read.
func (r *root) readsAlone(f *plan.Fragment) bool {
	return !r.readsPart() && len(f.Inputs) == 0 && r.plan.Node(f.Root.ID) == f.Root && r.plan.RoleOf(f.Root) == plan.Alone
}

// readsPart reports whether r's fragments read only some of the series that they select.
func (r *root) readsPart() bool { return r.whole != nil || r.only != nil || r.partition.Count > 0 }

// send runs a fragment of this root. A task's was charged with its whole stage.
func (r *root) send(ctx context.Context, f *plan.Fragment) (dispatch.Result, error) {
	if r.whole != nil {
		return r.stores.runCharged(ctx, f)
	}
	return r.stores.run(ctx, f, r.hasRoom)
}

// prepare evaluates all that the shards must be sent for n, appends it to
// inputs, and returns its annotations on g, which it reserves from made.
func (r *root) prepare(ctx context.Context, n *plan.Node, g steps.Grid, inputs *[]operator.Input, made *budget.Account) (steps.Annotations, error) {
	var annos steps.Annotations
	for i, child := range n.Inputs {
		var raised steps.Annotations
		var err error
		if n.Receives(i) {
			var in operator.Input
			if in, err = r.input(ctx, n, i, g); err == nil && in.BuildSide != nil {
				in, err = r.narrow(ctx, n, g, in)
			}
			if *inputs = append(*inputs, in); err == nil {
				raised, err = in.Annotations, r.checkBroadcast(child, in)
			}
		} else {
			raised, err = r.prepare(ctx, child, n.InputGrid(i, g), inputs, made)
		}
		if err == nil {
			err = operator.LiftAnnotations(made, &annos, n, i, n.Steps(g), raised)
		}
		if err != nil {
			return nil, r.firstError(ctx, n, i, g, err)
		}
	}
	if n.Once {
		return annos.Repeat(made, g.Len)
	}
	return annos, nil
}
