package root

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/shuffle"
)

// A stage that is too large for one place fails with tooLarge, and the nearest
// operator that can bring its result down to size runs it as tasks:
//
//   - the stage itself, if only its state is large, as for quantile (splitState);
//   - an aggregation above it, which merges a state from each partition (aggregateByPartition);
//   - an operator that needs all rows, in case few are left by then (gather);
//   - the query, whose rows then stay encoded until they are written (stream).
//
// Each returns the error as it was if it cannot help.

// taskCopies is how many times its state a task takes in all: as replies, merged,
// finished, and as garbage.
const taskCopies = 4

// byPartition runs the task for each partition of source, which is the task's node
// or its operand. large is what failed in one task.
func (r *root) byPartition(ctx context.Context, n, source *plan.Node, task shuffle.Task, large tooLarge, collect func(shuffle.Task, *partial.Partial) error) error {
	for culprits := []*plan.Node{large.node}; ; {
		if task.Partition = source.PartitionFor(culprits); task.Partition.Key.Empty() {
			return large
		}
		var size, rows int64
		for _, x := range source.Exchanges(task.Grid, task.Partition) {
			c, err := r.stores.measure(ctx, r.plan, x)
			if err != nil {
				return err
			}
			c.sample = 0 // partitions are not bracketed
			size, rows = size+c.toCut(), max(rows, c.rows)
		}
		count := min(size/r.Account.Limits().TaskBytes, rows) + 1
		task.Node, task.Partition.Count, task.Memory = n.ID, int(count), taskCopies*size/count

		var annos steps.Annotations
		made, begun := r.Account.Scope(), false
		err := r.spreadPartitions(ctx, n, task, func(p shuffle.Task, out *partial.Partial) error {
			begun = true
			err := annos.Add(made, out.Annotations...)
			if err == nil && operator.RivalsInSubquery(n, false, annos, 0) {
				err = large
			}
			if err != nil {
				out.Release()
				return err
			}
			return collect(p, out)
		})
		made.Close()
		// A build side that was left whole may be too large as well.
		other, ok := errors.AsType[tooLarge](err)
		if !ok || begun || slices.Contains(culprits, other.node) {
			return err
		}
		culprits, large = append(culprits, other.node), other
	}
}

// aggregateByPartition evaluates an Aggregate whose operand is too large.
func (r *root) aggregateByPartition(ctx context.Context, n *plan.Node, g steps.Grid, large tooLarge) (*steps.Table, error) {
	perSlice := g.Len
	if n.IsQuantile() && n.Divisible {
		// Its state has every value.
		c, _ := r.stores.charged(plan.Exchange{Node: large.node, Grid: g})
		perSlice = int(max(r.stores.bytes()/(8*c.rows+1), 1))
	}
	return r.joinSteps(g, g.Split(perSlice), func(g steps.Grid) (*steps.Table, error) { return r.aggregateSteps(ctx, n, g, large) })
}

func (r *root) aggregateSteps(ctx context.Context, n *plan.Node, g steps.Grid, large tooLarge) (*steps.Table, error) {
	var ifLarge error // If this result is large too, an operator further up may do better.
	if !n.PartitionFor([]*plan.Node{large.node}).Key.Empty() && !n.Ordered {
		ifLarge = large
	}
	return r.mergeStates(ctx, n, func(collect func(shuffle.Task, *partial.Partial) error) error {
		return r.byPartition(ctx, n, n.Operand(), shuffle.Task{Grid: g, State: true}, large, collect)
	}, ifLarge)
}

// mergeStates finishes the states that some tasks make of an Aggregate. Unless ifLarge is nil, it fails with that once they are too large for one stage.
func (r *root) mergeStates(ctx context.Context, n *plan.Node, run func(collect func(shuffle.Task, *partial.Partial) error) error, ifLarge error) (*steps.Table, error) {
	var merged *partial.Partial
	defer func() {
		if merged != nil {
			merged.Release()
		}
	}()
	err := run(func(_ shuffle.Task, out *partial.Partial) error {
		if merged == nil {
			merged = out.Until(ctx) // and not its task's
			return nil
		}
		defer out.Release()
		if ifLarge != nil && merged.Size() > 2*r.stores.bytes() {
			return ifLarge
		}
		return merged.Merge(out)
	})
	if err != nil {
		return nil, err
	}
	return operator.Finish(n, merged.Until(ctx))
}

// splitState evaluates a merged aggregation whose result is small, though its states
// are not.
func (r *root) splitState(ctx context.Context, n *plan.Node, g steps.Grid, large tooLarge) (*steps.Table, error) {
	c, _ := r.stores.charged(plan.Exchange{Node: n, Grid: g})
	size := c.toCut()
	count, sliceable := size/r.Account.Limits().TaskBytes+1, n.Divisible && g.Len > 1
	switch {
	case c.table > r.stores.bytes():
		return nil, large
	case sliceable && n.IsQuantile(): // whose groups are as uneven as their series
	case c.rows >= 4*count && !n.Ordered: // enough groups to fill partitions evenly
		if n == r.plan.Root && c.table > r.Account.Limits().Result {
			return nil, large // stream runs the same tasks, and refuses after the first few
		}
		return r.gather(ctx, n, g, large)
	case !sliceable:
		return nil, large
	}
	perTask := max(g.Len/int(count), 1)
	var parts []*steps.Table
	defer func() { r.releaseTables(parts...) }()
	err := r.spread(ctx, n, (g.Len+perTask-1)/perTask, func(i int) shuffle.Task {
		slice := g.Slice(i*perTask, min((i+1)*perTask, g.Len))
		return shuffle.Task{Node: n.ID, Grid: slice, Sample: c.sample, Memory: taskCopies * size / int64(g.Len) * int64(perTask)}
	}, func(p shuffle.Task, out *partial.Partial) error {
		runs := shuffle.Runs{Grid: p.Grid}
		if err := runs.Add(out); err != nil {
			runs.Release()
			return err
		}
		t, err := runs.Table(r.Account)
		if err == nil {
			parts = append(parts, t)
		}
		return err
	})
	if budget.IsTooLarge(err) { // Fewer steps leave as many groups.
		r.releaseTables(parts...)
		parts = nil
		return r.gather(ctx, n, g, large)
	}
	if err != nil {
		return nil, r.firstErrorOfPieces(ctx, n, g, err)
	}
	return r.join(g, parts)
}

// gather evaluates n by partition, and puts its rows together.
func (r *root) gather(ctx context.Context, n *plan.Node, g steps.Grid, large tooLarge) (*steps.Table, error) {
	runs, err := r.runs(ctx, n, g, large, func(*shuffle.Runs, int) error { return nil })
	if err != nil {
		return nil, err
	}
	t, err := runs.Table(r.Account)
	if err == nil {
		r.releaseTables(t)
	}
	return t, err
}

// stream evaluates the whole query by partition. Each partition is a fair sample
// of the result, so one that is over its budget is refused after the first few.
func (r *root) stream(ctx context.Context, large tooLarge) (*shuffle.Runs, error) {
	return r.runs(ctx, r.plan.Root, r.plan.Grid, large, func(runs *shuffle.Runs, of int) error {
		return r.Account.CheckResult(runs.LeastJSON(of))
	})
}

// runs calls check after each task, with the number of them all, were they as large as those so far.
func (r *root) runs(ctx context.Context, n *plan.Node, g steps.Grid, large tooLarge, check func(*shuffle.Runs, int) error) (*shuffle.Runs, error) {
	if n.Ordered || n.Tiered && (n.Ranks() || n != r.plan.Root) || g.Len == 0 { // Runs keep no tiers, which the root's rows do not need.
		return nil, large
	}
	runs, tasks, share := &shuffle.Runs{Grid: g}, 0.0, 0.0
	err := r.byPartition(ctx, n, n, shuffle.Task{Grid: g}, large, func(p shuffle.Task, out *partial.Partial) error {
		if err := runs.Add(out); err != nil {
			return err
		}
		tasks, share = tasks+1, share+1/float64(p.Partition.Count)
		return check(runs, int(math.Round(tasks/share)))
	})
	if err != nil {
		runs.Release()
		return nil, r.firstErrorOfPieces(ctx, n, g, err)
	}
	return runs, nil
}

// checkBroadcast fails for a build side that is too large to send to every store.
func (r *root) checkBroadcast(n *plan.Node, in operator.Input) error {
	if in.BuildSide != nil && in.BuildSide.Size() > r.Account.Limits().TaskBytes/2 && r.whole == nil && !r.stores.staysWhole(n) {
		return tooLarge{node: n}
	}
	return nil
}

// checkSide raises what a binary operator would not in one partition: Prometheus
// refuses a signature that is twice on the "one" side as soon as the other side
// has a sample in any.
func (r *root) checkSide(ctx context.Context, n *plan.Node, g steps.Grid, inputs []operator.Input) error {
	m := n.Matching()
	if m == nil || n.Kind != plan.Apply || m.Card == parser.CardManyToMany {
		return nil
	}
	_, one := n.Sides()
	var rows []byte
	for _, row := range inputs[one].Rows {
		rows = broadcast.AppendRow(rows, m, row)
	}
	if conflicts := broadcast.New(rows).Conflicts(g.Len); conflicts != nil {
		return r.manyToMany(ctx, n, g, conflicts)
	}
	return nil
}
