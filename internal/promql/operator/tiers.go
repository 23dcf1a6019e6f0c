package operator

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// Where a query fixes the order of rows (plan/tiers.go), a ranking or a sort breaks ties as Prometheus
// does, by running the same heap and the same sort over them. These rows have one step.

func byTier(a, b row) int { return cmp.Compare(a.Tier, b.Tier) }

// rankInOrder returns a ranking's rows, from the best k of each group and tier. No other row could enter
// Prometheus's heap after those, and it may meet them first.
func rankInOrder(n *plan.Node, k float64, candidates []steps.Row) (ranked []steps.Row) {
	rows := make([]row, len(candidates))
	for i := range rows {
		rows[i] = row{Row: candidates[i], to: 1}
	}
	slices.SortStableFunc(rows, byTier)
	var groups grouping[labels.Labels]
	b := labels.NewBuilder(labels.EmptyLabels())
	for i := range rows {
		groups.add(n.Group(rows[i].Labels, b), &rows[i])
	}
	op := n.Expr.(*parser.AggregateExpr).Op
	var next int64
	for _, members := range groups.members {
		best := &byValue{sign: 1}
		if op == parser.BOTTOMK {
			best.sign = -1
		}
		for _, r := range members {
			switch v := best.sign * weight(r); {
			case float64(best.Len()+1) <= k:
				heap.Push(best, r)
			case op == parser.LIMITK:
			case best.at(0) < v, math.IsNaN(best.at(0)) && !math.IsNaN(v):
				best.rows[0] = r
				heap.Fix(best, 0)
			}
		}
		if op != parser.LIMITK {
			sort.Sort(sort.Reverse(best))
		}
		for _, r := range settle(best.rows, members, &next) {
			ranked = append(ranked, r.Row)
		}
	}
	return ranked
}

// sortInOrder sorts rows by their values times sign, with NaN last.
func sortInOrder(rows []row, sign float64) []row {
	slices.SortStableFunc(rows, byTier)
	given := make([]*row, len(rows))
	for i := range rows {
		given[i] = &rows[i]
	}
	sorted := &byValue{slices.Clone(given), -sign}
	sort.Sort(sort.Reverse(sorted))
	return settle(sorted.rows, given, new(int64))
}

// settle returns the rows that have been picked from those given, with new tiers from next on. Rows of one
// tier and value could each stand in another's place, so the first that was given takes the first of those.
func settle(picked, given []*row, next *int64) []row {
	type tie struct {
		tier int64
		bits uint64
	}
	tieOf := func(r *row) tie {
		if v := weight(r); !math.IsNaN(v) {
			return tie{r.Tier, math.Float64bits(v + 0)} // -0 is 0
		}
		return tie{r.Tier, math.MaxUint64}
	}
	tied := map[tie][]*row{}
	for _, r := range given {
		tied[tieOf(r)] = append(tied[tieOf(r)], r)
	}
	settled := make([]row, len(picked))
	for i, r := range picked {
		t := tieOf(r)
		if i == 0 || t != tieOf(picked[i-1]) {
			*next++
		}
		settled[i], tied[t] = *tied[t][0], tied[t][1:]
		settled[i].Tier = *next
	}
	return settled
}

// weight is what Prometheus's heaps compare.
func weight(r *row) float64 {
	if r.histogram(0) != nil {
		return 0
	}
	return r.Floats[0]
}

// byValue compares rows by their values times sign. As in Prometheus, a NaN is less even than another.
type byValue struct {
	rows []*row
	sign float64
}

func (h *byValue) at(i int) float64   { return h.sign * weight(h.rows[i]) }
func (h *byValue) Len() int           { return len(h.rows) }
func (h *byValue) Less(i, j int) bool { return math.IsNaN(h.at(i)) || h.at(i) < h.at(j) }
func (h *byValue) Swap(i, j int)      { h.rows[i], h.rows[j] = h.rows[j], h.rows[i] }
func (h *byValue) Push(r any)         { h.rows = append(h.rows, r.(*row)) }
func (h *byValue) Pop() any           { panic("operator: nothing is popped") }
