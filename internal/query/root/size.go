package root

import (
	"math"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

// A size is what the stores' indexes say of a stage, if no series is filtered out.
type size struct {
	budget.Work
	rows          int64
	memory, table int64 // bytes of the merged partial, and of its result
	sample        int   // for a quantile in brackets, as Task.Sample; Transfer counts on it
}

// sizeOf takes a result whose count covers every shard.
func sizeOf(f *plan.Fragment, result dispatch.Result, limits budget.Limits) size {
	c := result.Count
	memory, _, table := c.Bytes(f)
	sample, share := planBrackets(f, c.Series, c.Rows(f), limits.BracketWidth)
	s := size{Work: result.Price.Work(), rows: budget.Bound(c.Rows(f)), memory: budget.Bound(memory), table: budget.Bound(table), sample: sample}
	s.Transfer = budget.Bound(c.Sent - (1-share)*8*c.Series*float64(f.Grid.Len))
	return s
}

// toCut returns the bytes to divide among a stage's tasks. Replies count for less than the merged
// state, since each is dropped once it is merged.
func (s size) toCut() int64 {
	if s.sample > 0 {
		return s.Transfer
	}
	return max(s.memory, s.Transfer/taskCopies)
}

// sizeOnly returns a fragment that every store answers with its size. A shard with over
// its share of series need not count their groups.
func (s *stages) sizeOnly(p *plan.Plan, x plan.Exchange) *plan.Fragment {
	f := plan.NewFragment(x.Node.Program(p.Lookback), x.Grid, nil)
	first, _ := s.firstCap(f, s.Asked(f).Len())
	f.SizeOnly, f.Cap.Series = true, first.Series
	return f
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
