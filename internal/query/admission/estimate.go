package admission

import (
	"context"
	"fmt"
	"math"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// A Cost is what the index says of a fragment, if no series is filtered out.
type Cost struct {
	budget.Work
	Rows          int64
	Memory, Table int64 // bytes of the merged partial, and of its result
	OnStores      int64 // bytes of all stores' partials
	Sample        int   // for a quantile in brackets, as Task.Sample; Transfer counts on it
}

// An Estimate is what a query would cost without the cache, by the index alone.
type Estimate struct {
	budget.Work
	Rows        int64  `json:"rows"`              // the most that any stage has
	MemoryBytes int64  `json:"memoryBytes"`       // of the largest stage, if in one task
	Tasks       int64  `json:"tasks"`             // into which that stage is cut, if it can be
	Refusal     string `json:"refusal,omitempty"` // by a budget
}

// EstimatePlan estimates a whole plan, and reads no samples.
func EstimatePlan(ctx context.Context, p *plan.Plan, c Stores, account *budget.Account) (Estimate, error) {
	e, limits := Estimate{Tasks: 1}, account.Limits()
	for _, x := range p.Root.Exchanges(p.Grid, plan.Partition{}) {
		stage, err := estimate(ctx, c, plan.NewFragment(x.Node.Program(p.Lookback), x.Grid, nil), account)
		if err != nil {
			return e, err
		}
		e.Work = e.Work.Plus(stage.Work)
		e.Rows, e.MemoryBytes = max(e.Rows, stage.Rows), max(e.MemoryBytes, stage.Memory)
		if stage.Memory > wholeTasks*limits.TaskBytes {
			e.Tasks = max(e.Tasks, max(stage.Memory, stage.Transfer)/limits.TaskBytes+1)
		}
	}
	if err := account.Spend(e.Work); err != nil {
		e.Refusal = err.Error()
	}
	return e, nil
}

// estimate asks every store to count what f selects.
func estimate(ctx context.Context, c Stores, f *plan.Fragment, account *budget.Account) (Cost, error) {
	leave, err := account.EnterEstimate(ctx)
	if err != nil {
		return Cost{}, err
	}
	defer leave()
	// A shard with far more than its share of series need not count their groups.
	f = f.With(plan.Quota{Series: account.Limits().Series / int64(c.Shards()) * 3 / 2})
	f.Inputs, f.Estimate = nil, true
	merged, err := c.Scatter(ctx, f)
	if err != nil {
		return Cost{}, err
	}
	defer merged.Release()

	var all cardinality.Count
	var onStores, transfer float64
	for _, record := range merged.Records() {
		store, err := cardinality.Decode(record)
		if err != nil {
			return Cost{}, fmt.Errorf("decoding a count: %w", err)
		}
		held, sent, _ := store.Bytes(f)
		onStores, transfer = onStores+held, transfer+sent
		all.Add(&store)
	}
	memory, _, table := all.Bytes(f)
	sample, share := planBrackets(f, all.Series, all.Rows(f), account.Limits().BracketWidth)
	transfer -= (1 - share) * 8 * all.Series * float64(f.Grid.Len)
	return Cost{
		Sample: sample,
		Work:   budget.Work{Series: budget.Bound(all.Series), Points: budget.Bound(all.Points), Transfer: budget.Bound(transfer)},
		Rows:   budget.Bound(all.Rows(f)), Memory: budget.Bound(memory), Table: budget.Bound(table), OnStores: budget.Bound(onStores),
	}, nil
}

// planBrackets returns one in how many series to sample for a quantile's brackets, or 0 if
// that is not worth it, and the share of all values that then moves.
func planBrackets(f *plan.Fragment, series, groups, width float64) (sample int, share float64) {
	if f.Output != plan.SendState || !f.Root.IsQuantile() || !f.Root.Divisible || f.Grid.Len == 1 {
		return 0, 1
	}
	// A sample of m leaves 2·width·series·√(groups·φ(1-φ)/m) values inside the
	// brackets. The sum of the two is least at this m, where it is 3m.
	phi, _ := plan.Number(f.Root.Expr.(*parser.AggregateExpr).Param)
	m := math.Pow(width*series*math.Sqrt(groups*max(phi*(1-phi), 0.01)), 2.0/3)
	if share = 3 * m / series; share < 0.5 {
		return int(series / m), share
	}
	return 0, 1
}
