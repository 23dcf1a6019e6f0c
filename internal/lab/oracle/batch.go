package oracle

import (
	"context"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/progress"
)

// The engine holds every point under an aggregation in memory, and uses one
// core: 32 GB and half an hour for two million series. So the oracle runs an
// aggregation over a few targets at a time, combines the results itself, and
// hands them back to the engine as stored series for the rest of the query.

const (
	batchTargets     = 16
	aggregationLabel = "__aggregation__" // on those stored series: which one they are of
)

// combiners has the aggregations that can be put together from batches.
var combiners = map[parser.ItemType]func(a, b float64) float64{
	parser.SUM:   func(a, b float64) float64 { return a + b },
	parser.COUNT: func(a, b float64) float64 { return a + b },
	parser.MIN:   ignoringNaN(math.Min),
	parser.MAX:   ignoringNaN(math.Max),
}

// ignoringNaN returns a combiner that gives NaN only if both values are, as PromQL's min and max do.
func ignoringNaN(combine func(a, b float64) float64) func(a, b float64) float64 {
	return func(a, b float64) float64 {
		switch {
		case math.IsNaN(a):
			return b
		case math.IsNaN(b):
			return a
		}
		return combine(a, b)
	}
}

// acrossSeries has the functions of which one result series may depend on two targets.
var acrossSeries = []string{
	"absent", "absent_over_time", "histogram_fraction", "histogram_quantile", "histogram_quantiles", "info", "scalar", "vector",
}

// local reports whether expr gives floats, and no series of them depends on two targets.
func local(expr parser.Expr) bool {
	switch e := expr.(type) {
	case *parser.NumberLiteral, *parser.StringLiteral:
		return true
	case *parser.VectorSelector:
		return !dataset.SelectsNative(e.LabelMatchers)
	case *parser.MatrixSelector:
		return local(e.VectorSelector)
	case *parser.SubqueryExpr:
		return local(e.Expr)
	case *parser.ParenExpr:
		return local(e.Expr)
	case *parser.UnaryExpr:
		return local(e.Expr)
	case *parser.Call:
		// A function without arguments, such as hour(), gives one series that is of no target.
		if len(e.Args) == 0 || slices.Contains(acrossSeries, e.Func.Name) {
			return e.Type() == parser.ValueTypeScalar && len(e.Args) == 0
		}
		if strings.HasPrefix(e.Func.Name, "label_") && strings.Contains(e.Args[1].String(), "instance") {
			return false
		}
		return !slices.ContainsFunc(e.Args, func(arg parser.Expr) bool { return !local(arg) })
	case *parser.BinaryExpr:
		m := e.VectorMatching
		return (m == nil || m.On == slices.Contains(m.MatchingLabels, "instance")) && local(e.LHS) && local(e.RHS)
	}
	return false
}

// batchable returns the aggregations in expr that can be run in batches.
func batchable(expr parser.Node) (found []*parser.AggregateExpr) {
	switch e := expr.(type) {
	case *parser.SubqueryExpr:
		return nil // it has steps of its own
	case *parser.AggregateExpr:
		if (combiners[e.Op] != nil || e.Op == parser.AVG) && local(e.Expr) {
			return []*parser.AggregateExpr{e}
		}
	}
	for child := range parser.ChildrenIter(expr) {
		found = append(found, batchable(child)...)
	}
	return found
}

func (o *Oracle) answer(ctx context.Context, q client.Query, targets []*dataset.Target, through ledger.Frontier) (*client.Answer, error) {
	expr, err := promParser.ParseExpr(q.Text)
	if err != nil {
		return nil, err
	}
	results := map[string][]storage.Series{}
	var warnings []string
	for i, agg := range batchable(expr) {
		t, err := o.aggregate(ctx, q, *agg, targets, through)
		if err != nil {
			return nil, err
		}
		name := strconv.Itoa(i)
		results[name], warnings = t.stored(name), append(warnings, t.warnings...)
		// Each group now has one series, and the max of one value is that value.
		agg.Op = parser.MAX
		agg.Expr = &parser.VectorSelector{LabelMatchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, aggregationLabel, name)}}
		if agg.Without {
			agg.Grouping = append(agg.Grouping, aggregationLabel)
		}
	}
	q.Text = expr.String()
	answer, err := Evaluate(ctx, func(mint, maxt int64, matchers []*labels.Matcher) []storage.Series {
		if matchers[0].Name == aggregationLabel {
			return results[matchers[0].Value]
		}
		return o.generated(targets, through)(mint, maxt, matchers)
	}, q)
	if err != nil {
		return nil, err
	}
	answer.Warnings = append(answer.Warnings, warnings...)
	return answer, nil
}

func (o *Oracle) aggregate(ctx context.Context, q client.Query, agg parser.AggregateExpr, targets []*dataset.Target, through ledger.Frontier) (*table, error) {
	if agg.Op == parser.AVG {
		agg.Op = parser.SUM
		sums, err := o.aggregate(ctx, q, agg, targets, through)
		if err != nil {
			return nil, err
		}
		agg.Op = parser.COUNT
		counts, err := o.aggregate(ctx, q, agg, targets, through)
		if err != nil {
			return nil, err
		}
		sums.add(counts.answer(), func(sum, count float64) float64 { return sum / count })
		return sums, nil
	}
	q.Text = agg.String()
	total := newTable(q)
	var mu sync.Mutex
	return total, o.inBatches(ctx, targets, func(ctx context.Context, batch []*dataset.Target) error {
		answer, err := Evaluate(ctx, o.generated(batch, through), q)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		total.add(answer, combiners[agg.Op])
		return nil
	})
}

func (o *Oracle) inBatches(ctx context.Context, targets []*dataset.Target, do func(context.Context, []*dataset.Target) error) error {
	bar := progress.New(o.progress, "evaluating the reference", int64(len(targets)))
	defer bar.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for batch := range slices.Chunk(targets, batchTargets) {
		group.Go(func() error {
			defer bar.Add(int64(len(batch)))
			return do(ctx, batch)
		})
	}
	return group.Wait()
}

// absent marks a step at which a row has no value.
var absent = math.Float64frombits(value.StaleNaN)

func isAbsent(v float64) bool { return value.IsStaleNaN(v) }

// A table is an answer with a place for every series at every step.
type table struct {
	query    client.Query
	rows     map[string]*row
	warnings []string
}

type row struct {
	metric labels.Labels
	values []float64
}

func newTable(q client.Query) *table { return &table{query: q, rows: map[string]*row{}} }

// add puts in an answer whose points lie on the table's steps.
func (t *table) add(answer *client.Answer, combine func(old, added float64) float64) {
	for _, s := range answer.Series {
		key := s.Metric.String()
		r := t.rows[key]
		if r == nil {
			r = &row{s.Metric, slices.Repeat([]float64{absent}, t.query.Steps())}
			t.rows[key] = r
		}
		for _, p := range s.Floats {
			if v := &r.values[(p.T-t.query.Start)/max(t.query.Step, 1)]; isAbsent(*v) {
				*v = p.F
			} else {
				*v = combine(*v, p.F)
			}
		}
	}
	t.warnings = append(t.warnings, answer.Warnings...)
}

func (t *table) answer() *client.Answer {
	answer := &client.Answer{}
	for _, r := range t.rows {
		s := promql.Series{Metric: r.metric}
		for i, v := range r.values {
			if !isAbsent(v) {
				s.Floats = append(s.Floats, promql.FPoint{T: t.query.Time(i), F: v})
			}
		}
		answer.Series = append(answer.Series, s)
	}
	return answer
}

// stored returns the rows as series with a sample or a stale marker at every step.
func (t *table) stored(name string) (all []storage.Series) {
	for _, r := range t.rows {
		lset := labels.NewBuilder(r.metric).Set(aggregationLabel, name).Labels()
		all = append(all, newSeries(lset, func(ts []int64, vs []float64) ([]int64, []float64) {
			for i := range r.values {
				ts = append(ts, t.query.Time(i))
			}
			return ts, append(vs, r.values...)
		}))
	}
	return all
}
