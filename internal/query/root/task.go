package root

import (
	"context"
	"errors"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/shuffle"
)

const (
	// helperPatience is how long a task waits for another node's memory. Its own
	// node is the better place to wait.
	helperPatience = time.Second

	firstPause, lastPause = 50 * time.Millisecond, 400 * time.Millisecond
)

// Help runs a task for another query node. It uses no cache.
func Help(ctx context.Context, p *plan.Plan, task shuffle.Task, stores Stores, account *budget.Account) (dispatch.Result, error) {
	n := p.Node(task.Node)
	if n == nil || task.State && n.Kind != plan.Aggregate || task.Pushed && !n.Merges() || task.Grid.Len == 0 {
		return dispatch.Result{}, failure.New(failure.Internal, "the two nodes plan %q differently", p.Text)
	}
	wait, cancel := context.WithTimeout(ctx, helperPatience)
	defer cancel()
	leave, err := stores.AwaitMemory(wait, task.Memory)
	if err != nil {
		return dispatch.Result{}, err
	}
	defer leave()
	r := newRoot(p, Sources{Stores: stores}, account)
	out, err := r.runTask(ctx, n, task, newShared())
	return dispatch.Result{Partial: out, Version: r.read.Version()}, err
}

// spread runs count tasks of n, here and on other query nodes, and hands each
// result to collect, which then owns it.
func (r *root) spread(ctx context.Context, n *plan.Node, count int, nth func(i int) shuffle.Task, collect func(shuffle.Task, *partial.Partial) error) error {
	shared := newShared()
	defer shared.release(r)
	stage := shuffle.Stage{
		Count: count, Task: nth,
		Local: func(ctx context.Context, task shuffle.Task) (dispatch.Result, error) {
			out, err := r.runHere(ctx, n, task, shared)
			return dispatch.Result{Partial: out, Version: r.read.Version()}, err
		},
		Collect: func(task shuffle.Task, result dispatch.Result) error {
			r.read.Add(result.Version)
			return collect(task, result.Partial)
		},
	}
	// A stage inside a task has only that task's memory.
	if !r.hasRoom && !r.stores.cramped.Load() {
		stage.Helpers = func() []shuffle.Helper {
			// Another node would have to evaluate the shared inputs anew for every task.
			if r.from.Helpers == nil || r.plan.Node(n.ID) != n || shared.reads {
				return nil
			}
			return r.from.Helpers()
		}
	}
	return stage.Run(ctx)
}

func (r *root) runHere(ctx context.Context, n *plan.Node, task shuffle.Task, shared *shared) (*partial.Partial, error) {
	if !r.hasRoom {
		leave, err := r.stores.AwaitMemory(ctx, task.Memory)
		if err != nil {
			return nil, err
		}
		defer leave()
	}
	// Memory that others hold is soon free again, and a query that has begun
	// should not be lost to that.
	for pause := firstPause; ; pause *= 2 {
		out, err := r.runTask(ctx, n, task, shared)
		if failure.KindOf(err) != failure.Busy || pause > lastPause {
			return out, err
		}
		if !sleep.For(ctx, pause) {
			return nil, ctx.Err()
		}
	}
}

// runTask evaluates a task that has waited for memory.
func (r *root) runTask(ctx context.Context, n *plan.Node, task shuffle.Task, shared *shared) (_ *partial.Partial, err error) {
	defer upstream.Recover(&err)
	// A task uses no cache: if it waited for another query's work, it could hold the memory that this work waits for.
	whole := *r
	whole.hasRoom, whole.from.Cache = true, nil
	part := whole
	part.whole, part.shared = &whole, shared
	unbracketed := part
	part.partition, part.sample = task.Partition, task.Sample

	if task.Pushed {
		return part.pushedState(ctx, n, task.Grid)
	}
	if task.State {
		return part.state(ctx, n, task.Grid)
	}
	t, err := part.eval(ctx, n, task.Grid)
	if errors.Is(err, partial.ErrMissed) {
		t, err = unbracketed.stepByStep(ctx, n, task.Grid)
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
	return r.State(ctx, n, g, inputs)
}
