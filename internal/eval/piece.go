package eval

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/failure"
	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/steps"
	"github.com/fanoutdb/fanout/internal/wire"
)

const (
	// piecesAtOnce is how many of one stage's pieces each query node may run at
	// once. The node's gate may allow fewer.
	piecesAtOnce = 8
	// helperPatience is how long a piece waits at another node's gate. Its own
	// node is the better place to wait.
	helperPatience = time.Second

	firstPause, lastPause = 50 * time.Millisecond, 400 * time.Millisecond
)

// A Piece is a part of a large stage: some of its steps, or one partition of its
// series. It reads what it needs from the stores and leaves nothing behind, so
// any query node can run it, any number of times.
type Piece struct {
	Node      int // its ID in the plan
	Grid      steps.Grid
	Partition plan.Partition
	// State asks for the state of an Aggregate whose operand is partitioned.
	// Otherwise the result is a run of the node's rows.
	State bool
	// Sample says to bracket a quantile first, from one series in so many.
	Sample int

	Work   budget.Work // of the whole stage
	Memory int64       // bytes that this piece should need
}

func (p Piece) Encode(e *wire.Encoder) {
	e.Int(p.Node)
	p.Grid.Encode(e)
	p.Partition.Encode(e)
	e.Bool(p.State)
	e.Int(p.Sample)
	for _, n := range [...]int64{p.Work.Series, p.Work.Points, p.Work.Transfer, p.Memory} {
		e.Varint(n)
	}
}

// DecodePiece reads what Encode wrote.
func DecodePiece(d *wire.Decoder) Piece {
	return Piece{
		Node: d.Int(), Grid: steps.DecodeGrid(d), Partition: plan.DecodePartition(d), State: d.Bool(), Sample: d.Int(),
		Work: budget.Work{Series: d.Varint(), Points: d.Varint(), Transfer: d.Varint()}, Memory: max(d.Varint(), 0),
	}
}

// A Helper has another query node call Help for a piece of the same query. It
// fails if that node falls silent.
type Helper func(context.Context, Piece) (*partial.Partial, error)

// Help runs a piece for another query node.
func Help(ctx context.Context, p *plan.Plan, piece Piece, c Cluster, account *budget.Account) (*partial.Partial, error) {
	n := p.Node(piece.Node)
	if n == nil || piece.State && n.Kind != plan.Aggregate || piece.Grid.Len == 0 {
		return nil, failure.New(failure.Internal, "the two nodes plan %q differently", p.Text)
	}
	wait, cancel := context.WithTimeout(ctx, helperPatience)
	defer cancel()
	leave, err := account.Enter(wait, piece.Work, budget.Need{Memory: piece.Memory})
	if err != nil {
		return nil, err
	}
	defer leave()
	return newRoot(p, c, account).forPieces().runPiece(ctx, n, piece)
}

// spread runs count pieces of n, here and on other query nodes, and hands the
// results to collect, one at a time, which then owns them.
func (r *root) spread(ctx context.Context, n *plan.Node, count int, nth func(i int) Piece, collect func(Piece, *partial.Partial) error) error {
	r = r.forPieces()
	defer r.releaseShared()
	var collecting sync.Mutex
	run := func(ctx context.Context, piece Piece, help Helper) (helped bool, err error) {
		var out *partial.Partial
		if help != nil {
			out, err = help(ctx, piece)
		}
		// Whatever went wrong there, it is for this node to say what it means.
		if helped = help != nil && err == nil; !helped {
			if out, err = r.runHere(ctx, n, piece); err != nil {
				return false, err
			}
		}
		collecting.Lock()
		defer collecting.Unlock()
		return helped, collect(piece, out)
	}
	// The first goes alone, so that a stage takes one place in the queue, and
	// one that must fail does so early.
	if _, err := run(ctx, nth(0), nil); err != nil {
		return err
	}
	nodes := []Helper{nil}
	// Another node would have to evaluate shared inputs anew for every piece.
	if r.plan.Node(n.ID) == n && ctx.Value(inPiece{}) == nil && !r.shared.reads {
		nodes = append(nodes, r.cluster.Helpers()...)
	}
	nodes = slices.Repeat(nodes, piecesAtOnce)
	if ctx.Value(inPiece{}) != nil { // which has one place at the gate
		nodes = nodes[:1]
	}
	var taken atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	for _, help := range nodes {
		workers.Go(func() error {
			for i := int(taken.Add(1)); i < count; i = int(taken.Add(1)) {
				if helped, err := run(ctx, nth(i), help); err != nil || help != nil && !helped {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

func (r *root) runHere(ctx context.Context, n *plan.Node, piece Piece) (*partial.Partial, error) {
	if ctx.Value(inPiece{}) == nil {
		leave, err := r.account.Enter(ctx, piece.Work, budget.Need{Memory: piece.Memory})
		if err != nil {
			return nil, err
		}
		defer leave()
	}
	// Memory that others hold is soon free again, and a query that has begun
	// should not be lost to that.
	for pause := firstPause; ; pause *= 2 {
		out, err := r.runPiece(ctx, n, piece)
		if failure.KindOf(err) != failure.Busy || pause > lastPause {
			return out, err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (r *root) runPiece(ctx context.Context, n *plan.Node, piece Piece) (_ *partial.Partial, err error) {
	defer survive(&err)
	ctx = context.WithValue(ctx, inPiece{}, true)
	part := *r
	part.partition, part.sample = piece.Partition, piece.Sample
	if piece.State {
		return part.state(ctx, n, piece.Grid)
	}
	t, err := part.eval(ctx, n, piece.Grid)
	if errors.Is(err, partial.ErrMissed) {
		t, err = r.stepByStep(ctx, n, piece.Grid)
	}
	if err != nil {
		return nil, err
	}
	defer r.release(input{Table: t})
	return newRun(sorted(t), r.account)
}

// state returns the partial of an Aggregate over this root's partition.
func (r *root) state(ctx context.Context, n *plan.Node, g steps.Grid) (*partial.Partial, error) {
	inputs, err := r.inputs(ctx, n, g)
	if err != nil {
		return nil, err
	}
	defer r.release(inputs...)
	spec, notes, err := specOf(n, g, paramOf(inputs))
	if err != nil {
		return nil, err
	}
	out := partial.New(spec, r.account)
	out.Notes.Add(notes...)
	out.Notes.Add(inheritNotes(n, g, inputs)...)
	b := labels.NewBuilder(labels.EmptyLabels())
	err = out.AddRows(inputs[len(inputs)-1].Rows, func(series labels.Labels) labels.Labels { return n.Group(series, b) })
	if err != nil {
		out.Release()
		return nil, err
	}
	return out, nil
}

// forPieces returns the root from which those of one stage's pieces are copied.
func (r *root) forPieces() *root {
	part := *r
	part.whole, part.shared = r, &shared{inputs: map[sharedKey]input{}}
	return &part
}
