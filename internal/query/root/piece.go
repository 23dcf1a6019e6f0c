package root

import (
	"context"
	"errors"
	"time"

	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/failure"
	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/query/admission"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/shuffle"
	"github.com/fanoutdb/fanout/internal/steps"
)

const (
	// helperPatience is how long a piece waits at another node's gate. Its own
	// node is the better place to wait.
	helperPatience = time.Second

	firstPause, lastPause = 50 * time.Millisecond, 400 * time.Millisecond
)

// Help runs a piece for another query node. It uses no cache.
func Help(ctx context.Context, p *plan.Plan, piece shuffle.Piece, stores admission.Stores, account *budget.Account) (dispatch.Result, error) {
	n := p.Node(piece.Node)
	if n == nil || piece.State && n.Kind != plan.Aggregate || piece.Grid.Len == 0 {
		return dispatch.Result{}, failure.New(failure.Internal, "the two nodes plan %q differently", p.Text)
	}
	wait, cancel := context.WithTimeout(ctx, helperPatience)
	defer cancel()
	leave, err := account.Enter(wait, piece.Work, budget.Need{Memory: piece.Memory})
	if err != nil {
		return dispatch.Result{}, err
	}
	defer leave()
	r := newRoot(p, Sources{Stores: stores}, account)
	out, err := r.runPiece(ctx, n, piece, newShared())
	return dispatch.Result{Partial: out, Version: r.read.Version()}, err
}

// spread runs count pieces of n, here and on other query nodes, and hands each
// result to collect, which then owns it.
func (r *root) spread(ctx context.Context, n *plan.Node, count int, nth func(i int) shuffle.Piece, collect func(shuffle.Piece, *partial.Partial) error) error {
	shared := newShared()
	defer shared.release(r)
	stage := shuffle.Stage{
		Count: count, Piece: nth,
		Local: func(ctx context.Context, piece shuffle.Piece) (dispatch.Result, error) {
			out, err := r.runHere(ctx, n, piece, shared)
			return dispatch.Result{Partial: out, Version: r.read.Version()}, err
		},
		Collect: func(piece shuffle.Piece, result dispatch.Result) error {
			r.read.Add(result.Version)
			return collect(piece, result.Partial)
		},
	}
	// A stage inside a piece has only that piece's place at the gate.
	if !r.stores.IsAdmitted() {
		stage.Helpers = func() []shuffle.Helper {
			// Another node would have to evaluate the shared inputs anew for every piece.
			if r.from.Helpers == nil || r.plan.Node(n.ID) != n || shared.reads {
				return nil
			}
			return r.from.Helpers()
		}
	}
	return stage.Run(ctx)
}

func (r *root) runHere(ctx context.Context, n *plan.Node, piece shuffle.Piece, shared *shared) (*partial.Partial, error) {
	leave, err := r.stores.Enter(ctx, piece.Work, budget.Need{Memory: piece.Memory})
	if err != nil {
		return nil, err
	}
	defer leave()
	// Memory that others hold is soon free again, and a query that has begun
	// should not be lost to that.
	for pause := firstPause; ; pause *= 2 {
		out, err := r.runPiece(ctx, n, piece, shared)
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

// runPiece evaluates a piece that has a place at the gate.
func (r *root) runPiece(ctx context.Context, n *plan.Node, piece shuffle.Piece, shared *shared) (_ *partial.Partial, err error) {
	defer upstream.Recover(&err)
	// A piece uses no cache: if it waited for another query's work, it could keep that work from the gate.
	whole := *r
	whole.stores, whole.from.Cache = r.stores.Admitted(), nil
	part := whole
	part.whole, part.shared = &whole, shared
	unbracketed := part
	part.partition, part.sample = piece.Partition, piece.Sample

	if piece.State {
		return part.state(ctx, n, piece.Grid)
	}
	t, err := part.eval(ctx, n, piece.Grid)
	if errors.Is(err, partial.ErrMissed) {
		t, err = unbracketed.stepByStep(ctx, n, piece.Grid)
	}
	if err != nil {
		return nil, err
	}
	defer r.releaseTables(t)
	return shuffle.NewRun(t.Sorted(), r.Account)
}

// state returns the partial of an Aggregate over this root's partition.
func (r *root) state(ctx context.Context, n *plan.Node, g steps.Grid) (*partial.Partial, error) {
	inputs, err := r.inputs(ctx, n, g)
	if err != nil {
		return nil, err
	}
	defer r.Release(inputs...)
	return r.State(n, g, inputs)
}
