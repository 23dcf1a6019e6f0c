// Package shuffle runs a stage that is too large for one place, as tasks.
//
// A task reads what it needs from the stores and leaves nothing behind, so any
// query node can run it, any number of times. No task is lost with a node: the
// query's own node runs whatever another does not finish.
//
// Package root decides how a stage is cut, and what a task computes.
package shuffle

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

// tasksAtOnce is how many of one stage's tasks each query node may run at
// once. The node's memory may allow fewer.
const tasksAtOnce = 8

// A Task is a part of a large stage: some of its steps, or one partition of its series.
type Task struct {
	Node      int // its ID in the plan
	Grid      steps.Grid
	Partition plan.Partition
	// State asks for the state of an Aggregate whose operand is partitioned.
	// Otherwise the result is a run of the node's rows.
	State bool
	// Pushed says that the shards make that state, though the partitions share its groups.
	Pushed bool
	// Sample says to bracket a quantile first, from one series in so many.
	Sample int

	Memory int64 // bytes that this task should need
}

func (p Task) Encode(e *wire.Encoder) {
	e.Int(p.Node)
	p.Grid.Encode(e)
	p.Partition.Encode(e)
	e.Bool(p.State)
	e.Bool(p.Pushed)
	e.Int(p.Sample)
	e.Varint(p.Memory)
}

// DecodeTask reads what Encode wrote.
func DecodeTask(d *wire.Decoder) Task {
	return Task{
		Node: d.Int(), Grid: steps.DecodeGrid(d), Partition: plan.DecodePartition(d), State: d.Bool(), Pushed: d.Bool(),
		Sample: d.Int(), Memory: max(d.Varint(), 0),
	}
}

// A Helper runs a task on another query node. It fails if that node falls silent.
type Helper func(context.Context, Task) (dispatch.Result, error)

// A Stage is the tasks of one shuffle, and what to do with them.
type Stage struct {
	Count int
	Task  func(i int) Task
	// Local runs a task on this node.
	Local func(ctx context.Context, task Task) (dispatch.Result, error)
	// Helpers is called once the first task has ended. If it is nil, the tasks run one at a time.
	Helpers func() []Helper
	// Collect takes each task's result and owns it. Calls do not overlap.
	Collect func(Task, dispatch.Result) error

	collecting sync.Mutex
}

// Run runs every task, or stops at the first error.
func (s *Stage) Run(ctx context.Context) error {
	// The first task goes alone, so that a stage takes one place in the queue, and
	// one that must fail does so early.
	if _, err := s.run(ctx, 0, nil); err != nil {
		return err
	}
	workers := []Helper{nil} // nil is this node
	if s.Helpers != nil {
		workers = slices.Repeat(append(workers, s.Helpers()...), tasksAtOnce)
	}
	var taken atomic.Int64
	taken.Store(int64(len(workers)))
	group, ctx := errgroup.WithContext(ctx)
	for first, helper := range workers {
		group.Go(func() error {
			for i := 1 + first; i < s.Count; i = int(taken.Add(1)) {
				if helped, err := s.run(ctx, i, helper); err != nil || helper != nil && !helped {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// run runs task i, on this node if the helper is nil or fails. Whatever went wrong
// on another node, only this one may decide what the client is told.
func (s *Stage) run(ctx context.Context, i int, helper Helper) (helped bool, err error) {
	defer upstream.Recover(&err) // It may be on a goroutine of its own.
	var result dispatch.Result
	task := s.Task(i)
	if helper != nil {
		result, err = helper(ctx, task)
	}
	if helped = helper != nil && err == nil; !helped {
		if result, err = s.Local(ctx, task); err != nil {
			return false, err
		}
	}
	s.collecting.Lock()
	defer s.collecting.Unlock()
	return helped, s.Collect(task, result)
}
