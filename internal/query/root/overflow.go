package root

import (
	"cmp"
	"context"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/shuffle"
)

// Tasks are first cut by an estimate. This file has what happens when some node runs out of memory all the same.

const (
	// A partition that has run out of memory is cut into so many.
	finerBy = 4
	// mostRefinements bounds how often that is done, since one group or one series may be too large by itself.
	mostRefinements = 3
)

// An overflow is the error of a stage that has run out of memory, and that no operator could cut by its groups.
type overflow struct {
	error
	node *plan.Node
}

func (o overflow) Unwrap() error { return o.error }

// overflowed takes the error of a fragment, if any. For want of memory it charges the stage, and has it cut.
func (s *stages) overflowed(ctx context.Context, f *plan.Fragment, err error) error {
	if f.Root == nil || !budget.IsTooLarge(err) {
		return err
	}
	s.cramped.Store(true)
	if _, ok := s.charged(plan.Exchange{Node: f.Root, Grid: f.Grid}); !ok {
		result, refusal := s.count(ctx, f)
		if refusal == nil {
			_, refusal = s.charge(f, result)
		}
		if refusal != nil {
			return refusal
		}
	}
	if s.staysWhole(f.Root) {
		return overflow{err, f.Root}
	}
	return tooLarge{f.Root}
}

// spreadPartitions runs a task for each of its Partition's Count. Once one runs out of memory, all that are left are cut finer.
func (r *root) spreadPartitions(ctx context.Context, n *plan.Node, task shuffle.Task, collect func(shuffle.Task, *partial.Partial) error) error {
	left := make([]int, task.Partition.Count)
	for i := range left {
		left[i] = i
	}
	for refinements := 0; ; refinements++ {
		done := map[int]bool{}
		var collecting error // after which some result may be half taken in
		err := r.spread(ctx, n, len(left), func(i int) shuffle.Task {
			nth := task
			nth.Partition.Index = left[i]
			return nth
		}, func(nth shuffle.Task, out *partial.Partial) error {
			done[nth.Partition.Index] = true
			err := collect(nth, out)
			collecting = cmp.Or(collecting, err)
			return err
		})
		if !budget.IsTooLarge(err) || collecting != nil || refinements == mostRefinements {
			return cmp.Or(collecting, err)
		}
		r.stores.cramped.Store(true)
		var finer []int // A partition is a range of hashes, so these are its parts.
		for _, index := range left {
			for part := 0; part < finerBy && !done[index]; part++ {
				finer = append(finer, index*finerBy+part)
			}
		}
		left, task.Partition.Count = finer, task.Partition.Count*finerBy
	}
}

// aggregateBySeries evaluates a merged aggregation whose groups the shards cannot select, as when label_replace
// makes their label, or there is only one. Each task has some series of any group, so this node must hold all the groups.
func (r *root) aggregateBySeries(ctx context.Context, n *plan.Node, g steps.Grid, whole overflow) (*steps.Table, error) {
	for _, p := range seriesPartitions(n.Operand()) {
		p.Count = finerBy
		task := shuffle.Task{Node: n.ID, Grid: g, State: true, Pushed: true, Partition: p, Memory: r.stores.bytes()}
		t, err := r.mergeStates(ctx, n, func(collect func(shuffle.Task, *partial.Partial) error) error {
			return r.spreadPartitions(ctx, n, task, collect)
		}, nil)
		if !budget.IsTooLarge(err) {
			return t.Renumber(n.First), err
		}
	}
	return nil, whole
}

// seriesPartitions returns the ways in which the shards can run n on some of its series. One that also cuts the build sides of its joins comes first.
func seriesPartitions(n *plan.Node) (ways []plan.Partition) {
	parts := []*plan.Node{n}
	n.Walk(steps.Grid{}, func(join *plan.Node, _ steps.Grid) {
		if join.Kind == plan.Join {
			_, one := join.Sides()
			parts = append(parts, join.Inputs[one])
		}
	})
	for _, cut := range slices.Compact([]int{len(parts), 1}) {
		p := n.PartitionFor(parts[:cut])
		if p.Gathers = false; !p.Key.Empty() && n.Pushes(p) {
			ways = append(ways, p)
		}
	}
	return ways
}

// pushedState is state for a task of aggregateBySeries. Its operators count from n.First, as those of a fragment do.
func (r *root) pushedState(ctx context.Context, n *plan.Node, g steps.Grid) (*partial.Partial, error) {
	merged, annos, err := r.scatter(ctx, n.Program(r.Lookback), g)
	if err != nil {
		return nil, err
	}
	// Each partition has the same shards, and its evidence has been judged.
	merged.Shards = topology.ShardSet{}
	merged.DropEvidence()
	if err := merged.Annotate(annos.Renumber(-n.First)); err != nil {
		merged.Release()
		return nil, err
	}
	return merged, nil
}
