package eval

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/steps"
)

// maxForks bounds how many of one query's inputs are evaluated beside the first.
const maxForks = 8

// A root evaluates one query on a query node. It is safe for concurrent use.
type root struct {
	machine
	plan  *plan.Plan
	forks chan struct{}

	// A root that runs a piece evaluates only what has been sized up for it, on
	// the piece's partition. It leaves all else to the query's own root.
	whole     *root
	partition plan.Partition
	sample    int
	shared    *shared
}

func newRoot(p *plan.Plan, c Cluster, account *budget.Account) *root {
	return &root{
		machine: machine{lookback: p.Lookback, account: account, cluster: govern(c, account)},
		plan:    p,
		forks:   make(chan struct{}, maxForks),
	}
}

// eval returns n's value on g, sorted by labels unless n is Ordered. The table
// is read only, and is reserved from the account until it is released.
func (r *root) eval(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	if r.partition.Count > 0 && !n.Keeps(r.partition.Key) {
		return r.sieve(ctx, n, g)
	}
	return r.evaluate(n, g, func(g steps.Grid) (*steps.Table, error) {
		// A piece that waited for another query's work would keep that from the gate.
		if n.Key == nil || ctx.Value(inPiece{}) != nil {
			return r.compute(ctx, n, g)
		}
		// The cache's notes count operators from the start of the subexpression.
		t, err := r.cluster.Reuse(ctx, *n.Key, g, func(ctx context.Context, g steps.Grid) (*steps.Table, error) {
			t, err := r.compute(ctx, n, g)
			return withNotes(t, -n.First), err
		})
		return withNotes(t, n.First), err
	})
}

func (r *root) compute(ctx context.Context, n *plan.Node, g steps.Grid) (_ *steps.Table, err error) {
	defer survive(&err)
	t, err := r.computeAtOnce(ctx, n, g)
	if large, ok := errors.AsType[tooLarge](err); ok && r.whole == nil && n.Kind == plan.Aggregate && large.node != n {
		return r.absorb(ctx, n, g, large)
	}
	return t, err
}

func (r *root) computeAtOnce(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	if (n.Place != plan.Root || n.Merges()) && n.Pushes(r.partition) {
		// If the shards' answer is in doubt, the operator runs here instead, and
		// each of its inputs gets its own chance on the shards.
		if t, err := r.push(ctx, n, g); !errors.Is(err, errDoubt) {
			return t, err
		}
	}
	inputs, err := r.inputs(ctx, n, g)
	if err != nil {
		return nil, err
	}
	defer r.release(inputs...)
	if r.partition.Count > 0 {
		if err := r.checkSide(ctx, n, g, inputs); err != nil {
			return nil, err
		}
	}
	t, err := r.operate(ctx, n, g, inputs, nil)
	if err != nil || n.Ordered {
		return t, err
	}
	return sorted(t), nil
}

// value evaluates a node whose value is a string or a range vector.
func (r *root) value(ctx context.Context, n *plan.Node, g steps.Grid) (parser.Value, steps.Notes, error) {
	inputs, err := r.inputs(ctx, n, g)
	if err != nil {
		return nil, nil, err
	}
	if err := r.account.Reserve(workingBytes(n, g.Len, inputs, 0)); err != nil {
		return nil, nil, err
	}
	value, raised, err := r.run(ctx, n, g, inputs, nil)
	notes := inheritNotes(n, g, inputs)
	raise(&notes, n, raised, 0, g.Len)
	return value, notes, err
}

// inputs evaluates n's inputs side by side. If several fail, it returns the
// error that Prometheus would have met first.
func (r *root) inputs(ctx context.Context, n *plan.Node, g steps.Grid) ([]input, error) {
	inputs, errs := make([]input, len(n.Inputs)), make([]error, len(n.Inputs))
	var wait sync.WaitGroup
	for i, in := range n.Inputs {
		evaluate := func() { inputs[i], errs[i] = r.input(ctx, n, i, g) }
		if i+1 < len(n.Inputs) && in.Reads() && n.Inputs[i+1].Reads() && r.fork() {
			wait.Go(func() {
				evaluate()
				<-r.forks
			})
		} else if evaluate(); errs[i] != nil {
			break
		}
	}
	wait.Wait()
	for _, err := range errs {
		if err != nil {
			r.release(inputs...)
			return nil, err
		}
	}
	return inputs, nil
}

func (r *root) fork() bool {
	select {
	case r.forks <- struct{}{}:
		return true
	default:
		return false
	}
}

func (r *root) input(ctx context.Context, n *plan.Node, i int, g steps.Grid) (_ input, err error) {
	defer survive(&err) // it may be on a goroutine of its own
	if r.whole != nil && !n.Splits(i, r.partition.Key) {
		use := byte(asRows)
		if n.IsSide(i) {
			use = asSide
		}
		return r.unsplit(n.Inputs[i], use, n.InputGrid(i, g), func() (input, error) { return r.whole.input(ctx, n, i, g) })
	}
	if n.IsSide(i) {
		return r.side(ctx, n, n.Steps(g))
	}
	t, err := r.eval(ctx, n.Inputs[i], n.InputGrid(i, g))
	large, ok := errors.AsType[tooLarge](err)
	if ok && r.whole == nil && n.Kind != plan.Aggregate && n.PartitionFor([]*plan.Node{large.node}).Key.Empty() {
		if t, err = r.gather(ctx, n.Inputs[i], n.InputGrid(i, g), large); err == nil {
			err = r.account.Reserve(t.Size())
		}
	}
	if err != nil {
		return input{}, err
	}
	return input{Table: t}, nil
}

// programOf returns what the shards run for a node that is pushed to them.
func programOf(n *plan.Node, lookback time.Duration) *plan.Program {
	if n.Merges() {
		return &plan.Program{Task: plan.SendState, Root: n, Lookback: lookback}
	}
	return &plan.Program{Task: plan.SendRows, Root: n, Lookback: lookback}
}

// push has the shards evaluate n, and finishes what they send.
func (r *root) push(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	var parts []*steps.Table
	defer func() { r.releaseTables(parts) }()
	for _, piece := range n.Pieces(g) {
		t, err := r.pushSteps(ctx, n, piece)
		if large, ok := errors.AsType[tooLarge](err); ok && large.node == n && n.Merges() {
			t, err = r.cut(ctx, n, piece, large)
		}
		if err == nil {
			err = r.account.Reserve(t.Size())
		}
		if err != nil {
			return nil, err
		}
		parts = append(parts, t)
	}
	return steps.Join(g, parts...), nil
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
	return finished(n, withNotes(t, n.First), notes), nil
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
	if err == nil && inDoubt(merged) {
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
