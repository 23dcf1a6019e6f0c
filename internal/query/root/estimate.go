package root

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// An Estimate is what a query would cost without the cache, by the index alone.
type Estimate struct {
	budget.Work
	Rows        int64 `json:"rows"`        // the most that any stage has
	MemoryBytes int64 `json:"memoryBytes"` // of the largest stage, if in one task
	Tasks       int64 `json:"tasks"`       // into which that stage is cut, if it can be
	// Shards counts those that can have its series, which Asked lists, as in "3-5, 9".
	Shards  int    `json:"shards"`
	Asked   string `json:"askedShards"`
	Refusal string `json:"refusal,omitempty"` // by a budget
}

// An estimator has the sizes of a plan's stages.
type estimator struct {
	*stages
	plan       *plan.Plan
	sized      []*sizedStage
	asked      topology.ShardSet
	broadcasts budget.Work // to send build sides to the stores
}

type sizedStage struct {
	plan.Exchange
	size
	stores float64
}

// EstimatePlan estimates a whole plan, and reads no samples.
func EstimatePlan(ctx context.Context, p *plan.Plan, stores Stores, account *budget.Account) (Estimate, error) {
	e, s := Estimate{Tasks: 1}, &estimator{stages: newStages(stores, account), plan: p}
	for _, x := range p.Root.Exchanges(p.Grid, plan.Partition{}) {
		stage, err := s.size(ctx, x)
		if err != nil {
			return e, err
		}
		s.sized = append(s.sized, stage)
	}
	if err := s.addJoins(ctx); err != nil {
		return e, err
	}
	for _, stage := range s.sized {
		e.Work = e.Work.Plus(stage.Work)
		e.Rows, e.MemoryBytes = max(e.Rows, stage.rows), max(e.MemoryBytes, stage.memory)
		if !s.fitsOneTask(stage.size) {
			e.Tasks = max(e.Tasks, stage.toCut()/s.limits.TaskBytes+1)
		}
	}
	e.Shards, e.Asked = s.asked.Len(), s.asked.Runs()
	e.CPU += s.broadcasts.CPU
	if err := account.Spend(e.Work); err != nil {
		e.Refusal = err.Error()
	}
	e.Transfer += s.broadcasts.Transfer // whose budget is only for what stores send
	return e, nil
}

func (s *estimator) size(ctx context.Context, x plan.Exchange) (*sizedStage, error) {
	f := s.sizeOnly(s.plan, x)
	result, err := s.Scatter(ctx, f)
	if err != nil {
		return nil, err
	}
	s.asked.Union(result.Count.Shards)
	return &sizedStage{x, sizeOf(f, result, s.limits), result.Count.Stores}, nil
}

// addJoins adds what a store cannot know of a stage without its build sides.
func (s *estimator) addJoins(ctx context.Context) (err error) {
	for _, stage := range s.sized {
		stage.Node.Walk(stage.Grid, func(n *plan.Node, g steps.Grid) {
			if n.Kind == plan.Join && g.Len > 0 && err == nil {
				s.addBroadcast(stage, n, g)
				err = s.addGroups(ctx, stage, n, g)
			}
		})
	}
	return err
}

// addBroadcast is for a join in a stage. It also corrects the stage that gathers the build side, which
// the stores have taken for ordinary rows.
func (s *estimator) addBroadcast(stage *sizedStage, join *plan.Node, g steps.Grid) {
	_, one := join.Sides()
	side := join.Inputs[one]
	shape := broadcast.Shape{Steps: g.Len, Constant: join.Matching().Card == parser.CardManyToMany || isConstant(side)}
	for _, from := range s.sized {
		if from.Node.ID < side.First || from.Node.ID > side.ID {
			continue
		}
		if shape.Rows = max(shape.Rows, float64(from.rows)); from.Node == side && side.Place != plan.Root {
			gathered, _, _ := shape.Estimate()
			from.Transfer, from.memory = budget.Bound(gathered), budget.Bound(gathered)
			break
		}
	}
	if join.Narrows {
		shape.Rows = min(shape.Rows, float64(stage.Series))
	}
	_, packed, inflated := shape.Estimate()
	s.broadcasts.Transfer += budget.Bound(packed * stage.stores)
	s.broadcasts.CPU += operator.SidePrice(packed, inflated) * stage.stores
}

// isConstant guesses whether a build side keeps its values from step to step, which the index cannot tell.
// One that only selects, renames and aggregates is nearly always an info metric, or a setting.
func isConstant(side *plan.Node) bool {
	if _, calls := side.Expr.(*parser.Call); calls && len(side.Rewrites()) == 0 && !side.Calls("last_over_time") {
		return false
	}
	return !slices.ContainsFunc(side.Inputs, func(in *plan.Node) bool { return !isConstant(in) })
}

// addGroups is for a stage that groups by labels which a join copies. Its own series do not have those, so
// it has up to as many times the groups as the build side's first selector has values of them.
func (s *estimator) addGroups(ctx context.Context, stage *sizedStage, join *plan.Node, g steps.Grid) error {
	m, grouping := join.Matching(), stage.Node.Grouping()
	unused := func(name string) bool { return !grouping.Has(name) }
	copied := slices.DeleteFunc(slices.Clone(m.Include), unused)
	_, one := join.Sides()
	scan := firstScan(join.Inputs[one])
	bySignature := m.On && !slices.ContainsFunc(m.MatchingLabels, unused) // which decides the copied labels
	if !stage.Node.Merges() || stage.Node.IsQuantile() || len(copied) == 0 || scan == nil || bySignature {
		return nil
	}
	values := &parser.AggregateExpr{Op: parser.GROUP, Grouping: copied, Expr: &parser.VectorSelector{LabelMatchers: scan.Selector.LabelMatchers}}
	p, err := plan.New(values.String(), g.Start, g.End(), g.Step, plan.Options{})
	if err != nil {
		return err
	}
	counted, err := s.size(ctx, plan.Exchange{Node: p.Root, Grid: p.Grid})
	if err != nil {
		return err
	}
	times := max(min(float64(counted.rows), float64(stage.Series)/float64(max(stage.rows, 1))), 1)
	for _, n := range []*int64{&stage.rows, &stage.memory, &stage.Transfer} {
		*n = budget.Bound(float64(*n) * times)
	}
	return nil
}

func firstScan(n *plan.Node) *plan.Node {
	if n.Kind == plan.Scan {
		return n
	}
	for _, in := range n.Inputs {
		if scan := firstScan(in); scan != nil {
			return scan
		}
	}
	return nil
}
