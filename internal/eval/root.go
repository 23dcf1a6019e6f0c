package eval

import (
	"context"
	"errors"
	"sync"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/budget"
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
			return shiftNotes(t, -n.First), err
		})
		return shiftNotes(t, n.First), err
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

// joinSteps computes each part of g in turn, and joins the tables. Those are
// reserved until then; the result is not.
func (r *root) joinSteps(g steps.Grid, parts []steps.Grid, compute func(steps.Grid) (*steps.Table, error)) (*steps.Table, error) {
	var tables []*steps.Table
	defer func() { r.releaseTables(tables) }()
	for _, part := range parts {
		t, err := compute(part)
		if err == nil {
			err = r.account.Reserve(t.Size())
		}
		if err != nil {
			return nil, err
		}
		tables = append(tables, t)
	}
	return steps.Join(g, tables...), nil
}

func (r *root) releaseTables(tables []*steps.Table) {
	for _, t := range tables {
		r.release(input{Table: t})
	}
}
