package upstream

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
)

// An Aggregator computes one step of an aggregation, whatever the order of its rows.
// param is nil if the aggregation has none.
type Aggregator func(e *parser.AggregateExpr, g steps.Grid, param []float64, rows []steps.Row) (*steps.Table, error)

// RunRepeatably is Run for an expression of several operators.
//
// The engine passes series between operators through Go maps, so ties, last bits and
// annotations would differ from run to run. To prevent that, calls of hook functions
// are inserted into the tree, which sort each step and replace aggregations' results.
// A call changes no time and adds no selector, so the engine's quirks are kept.
// points is the most steps at which any part of the expression is evaluated.
func (q Query) RunRepeatably(ctx context.Context, aggregate Aggregator, account *budget.Account, points float64) (parser.Value, annotations.Annotations, error) {
	s := rewriter{ctx: ctx, lookback: q.Lookback, aggregate: aggregate, account: account.Until(ctx), points: points, atOneTime: q.atOneTime()}
	defer s.close()
	q.Expr = s.rewrite(q.Expr, q.Start == q.End)
	return q.Run(ctx)
}

// A hook is the body of an inserted call. The engine finds functions by name in one
// global table, so all hooks share a name, and a call's last argument is its key in hooks.
type hook func(in []promql.Vector, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations)

const hookName = "fanout_hook" // the parser does not know it

var hooks sync.Map // by *parser.StringLiteral

func init() {
	promql.FunctionCalls[hookName] = func(in []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		last := len(args) - 1
		body, _ := hooks.Load(args[last])
		return body.(hook)(in[:last], args[:last], h)
	}
}

// A rewriter inserts hooks for one run of the engine, and must then be closed.
type rewriter struct {
	lookback  time.Duration
	aggregate Aggregator
	account   *budget.Account
	ctx       context.Context // of the run, as the engine gives a hook none
	points    float64
	atOneTime map[*parser.SubqueryExpr]bool
	keys      []parser.Expr
	calls     []*parser.Expr // the keys of watched
	held      int64          // reserved by tallies, and for results that no hook has taken yet
}

func (s *rewriter) close() {
	for _, key := range s.keys {
		hooks.Delete(key)
	}
	for _, call := range s.calls {
		watched.Delete(call)
	}
	s.account.Release(s.held)
}

// call returns a call of body that stands in the place of like.
func (s *rewriter) call(like parser.Expr, args parser.Expressions, body hook) parser.Expr {
	key := &parser.StringLiteral{Val: hookName}
	hooks.Store(key, body)
	s.keys = append(s.keys, key)
	return &parser.Call{
		Func: &parser.Function{Name: hookName, ReturnType: like.Type()},
		Args: append(slices.Clip(args), key), PosRange: like.PositionRange(),
	}
}

// filter passes each step of expr through f.
func (s *rewriter) filter(expr parser.Expr, f func(t int64, v promql.Vector) promql.Vector) parser.Expr {
	return s.call(expr, parser.Expressions{expr}, func(in []promql.Vector, _ parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		return append(h.Out, f(h.Ts, in[0])...), nil
	})
}

// keepingOrder is call for a body that makes one sample of each of its operand's. Over a range of time the engine
// would put those through a map. So they are handed to it as the series of a subquery, as in sortSubquery, and it
// takes each step's own sample from there.
func (s *rewriter) keepingOrder(like, operand parser.Expr, body hook) parser.Expr {
	var made []promql.Series
	places, number, b := map[uint64]int{}, &parser.NumberLiteral{}, labels.NewBuilder(labels.EmptyLabels())
	gather := s.call(number, parser.Expressions{operand}, func(in []promql.Vector, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		out, raised := body(in, args, h)
		for i, sample := range out {
			given := in[0][i].Metric.Hash()
			if _, ok := places[given]; !ok {
				b.Reset(sample.Metric)
				for _, l := range sheltered {
					b.Set(l.shelter, sample.Metric.Get(l.name)).Del(l.name)
				}
				places[given], made = len(made), append(made, promql.Series{Metric: b.Labels(), DropName: sample.DropName})
			}
			if to := &made[places[given]]; sample.H == nil {
				to.Floats = append(to.Floats, promql.FPoint{T: h.Ts, F: sample.F})
			} else {
				to.Histograms = append(to.Histograms, promql.HPoint{T: h.Ts, H: sample.H})
			}
		}
		return append(out[:0], promql.Sample{}), raised
	})
	e := &parser.Call{Func: parser.Functions["last_over_time"], PosRange: like.PositionRange()}
	handOver := s.filter(number, func(_ int64, v promql.Vector) promql.Vector {
		selector := e.Args[0].(*parser.MatrixSelector).VectorSelector.(*parser.VectorSelector)
		for _, series := range made {
			selector.Series = append(selector.Series, promql.NewStorageSeries(series))
		}
		made = nil
		return v
	})
	nothing := s.call(like, nil, func([]promql.Vector, parser.Expressions, *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		return nil, nil
	})
	e.Args = parser.Expressions{&parser.SubqueryExpr{Expr: nothing, Range: time.Millisecond, Step: 1 << 40 * time.Millisecond}, gather, handOver}
	join := func(in *parser.Call, to, from string) *parser.Call {
		args := parser.Expressions{in, &parser.StringLiteral{Val: to}, &parser.StringLiteral{}}
		if from != "" {
			args = append(args, &parser.StringLiteral{Val: from})
		}
		return &parser.Call{Func: parser.Functions["label_join"], Args: args, PosRange: in.PosRange}
	}
	restored := e
	for _, l := range sheltered {
		restored = join(join(restored, l.name, l.shelter), l.shelter, "")
	}
	return restored
}

// The engine would drop these labels from a series that it is handed with a DropName. So they pass under names that no
// series has, and label_join, which keeps both order and DropName, puts them back. A metric's name needs no shelter:
// whatever gives one to series in such an order also clears their DropName.
var sheltered = []struct{ name, shelter string }{{model.MetricTypeLabel, rand.Text()}, {model.MetricUnitLabel, rand.Text()}}

// stepwise takes the operands out of e. It returns them, and a hook that runs e on
// one sorted step of them: at an instant, the engine keeps their order.
func (s *rewriter) stepwise(e parser.Expr, operands ...*parser.Expr) (args parser.Expressions, _ hook) {
	var step []promql.Vector
	for i, operand := range operands {
		args = append(args, *operand)
		*operand = s.call(*operand, nil, func(_ []promql.Vector, _ parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
			return inOrder(h.Ts, step[i]), nil
		})
	}
	return args, func(in []promql.Vector, _ parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		step = in
		out, raised, err := Query{Expr: e, Start: h.Ts, End: h.Ts, Lookback: s.lookback}.Run(s.ctx)
		if err != nil {
			panic(ownError{err})
		}
		return out.(promql.Vector), raised
	}
}

// rewrite changes expr in place, so that nothing depends on the order of series. In an
// instant query, where the engine passes an order on, that order is then always the same.
func (s *rewriter) rewrite(expr parser.Expr, instant bool) parser.Expr {
	switch e := expr.(type) {
	case *parser.ParenExpr:
		e.Expr = s.rewrite(e.Expr, instant)
	case *parser.StepInvariantExpr:
		e.Expr = s.rewrite(e.Expr, true)
	case *parser.SubqueryExpr:
		e.Expr = s.rewrite(e.Expr, s.atOneTime[e] && hasFixedOrder(e))
	case *parser.UnaryExpr:
		e.Expr = s.rewrite(e.Expr, instant)
	case *parser.BinaryExpr:
		e.LHS, e.RHS = s.rewrite(e.LHS, instant), s.rewrite(e.RHS, instant)
		if instant {
			s.reserveCopiesAtOnce(e)
		} else if e.Type() == parser.ValueTypeVector && !e.Op.IsSetOperator() { // it raises only its last annotation
			args, body := s.stepwise(e, &e.LHS, &e.RHS)
			if m := e.VectorMatching; m != nil && len(m.Include) > 0 { // whose values may change at every step
				body = s.tally().results(body)
			}
			return s.call(e, args, s.reserveCopies(e, body))
		}
	case *parser.AggregateExpr:
		ordered, keeps := instant && hasFixedOrder(e.Expr) || keepsOrder(e.Expr, s.atOneTime), keepsOrder(e, s.atOneTime)
		e.Param, e.Expr = s.rewrite(e.Param, instant), s.rewrite(e.Expr, instant)
		switch {
		case e.Op == parser.COUNT, e.Op == parser.GROUP, e.Op == parser.LIMIT_RATIO:
		case e.Op == parser.LIMITK && (instant || ordered): // the first k, as there is a first
		case ordered && FixesOrder(e): // That order decides its ties.
		case keeps && !instant: // Its last bits too, and a hook would lose it.
		case e.Op == parser.COUNT_VALUES:
			e.Expr = s.filter(e.Expr, s.tally().values(e))
			return s.filter(e, inOrder)
		default:
			return s.aggregation(e, ordered)
		}
	case *parser.Call:
		ordered := keepsOrder(e, s.atOneTime)
		for i, arg := range e.Args {
			e.Args[i] = s.rewrite(arg, instant)
		}
		if hook := s.stoppable(e, instant, ordered); hook != nil {
			return hook
		}
		switch name := e.Func.Name; {
		case strings.HasPrefix(name, "histogram_quantile") || name == "histogram_fraction":
			// Buckets with equal bounds are added, so the order going in counts too.
			return s.call(e, e.Args, s.tally().results(func(in []promql.Vector, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
				for _, v := range in {
					inOrder(h.Ts, v)
				}
				out, raised := promql.FunctionCalls[name](in, nil, args, h)
				return inOrder(h.Ts, out), raised
			}))
		case ordered && (name == "label_replace" || name == "label_join"):
		// Of series that these make one, the engine keeps the first one's DropName.
		case !instant && (name == "label_replace" || name == "label_join"):
			args, body := s.stepwise(e, &e.Args[0])
			return s.call(e, args, body)
		case ordered:
			s.watch(e)
		case name == "first_over_time" || name == "last_over_time":
			s.sortSubquery(e)
			fallthrough
		case name == "info" || slices.Contains(e.Func.ArgTypes, parser.ValueTypeMatrix):
			s.watch(e)
			return s.filter(e, inOrder)
		}
	}
	return expr
}

// sortSubquery gives e one more argument, which its function ignores. The engine
// evaluates that after it has put a subquery's series in the subquery's place.
func (s *rewriter) sortSubquery(e *parser.Call) {
	if _, ok := e.Args[0].(*parser.SubqueryExpr); !ok {
		return
	}
	sortSeries := sync.OnceFunc(func() {
		series := e.Args[0].(*parser.MatrixSelector).VectorSelector.(*parser.VectorSelector).Series
		slices.SortFunc(series, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	})
	e.Args = append(e.Args, s.filter(&parser.NumberLiteral{}, func(_ int64, v promql.Vector) promql.Vector {
		sortSeries()
		return v
	}))
}

func inOrder(_ int64, v promql.Vector) promql.Vector {
	slices.SortFunc(v, func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) })
	return v
}

// aggregation leaves e's errors and annotations to the engine, and swaps its samples
// for those of the Aggregator. The engine evaluates all steps of the parameter,
// then of the operand, and then of e.
func (s *rewriter) aggregation(e *parser.AggregateExpr, ordered bool) parser.Expr {
	op := &parser.AggregateExpr{Op: e.Op, Grouping: e.Grouping, Without: e.Without}
	params, results := map[int64]float64{}, map[int64]*steps.Table{}
	nameless := map[uint64]bool{} // the engine's DropName, by the hash of a series
	remember := func(v promql.Vector) {
		for _, sample := range v {
			nameless[sample.Metric.Hash()] = sample.DropName
		}
	}

	if e.Param != nil {
		e.Param = s.filter(e.Param, func(t int64, v promql.Vector) promql.Vector {
			params[t] = v[0].F
			return v
		})
	}
	e.Expr = s.filter(e.Expr, func(t int64, v promql.Vector) promql.Vector {
		g := steps.Grid{Start: t, Len: 1}
		var param []float64
		if e.Param != nil {
			param = []float64{params[t]}
		}
		result, err := s.aggregate(op, g, param, Rows(v, g))
		if IsPromQLError(err) {
			return v // the engine will refuse the parameter too
		}
		if err == nil {
			err = s.account.Reserve(result.Size())
		}
		if err != nil {
			panic(ownError{err})
		}
		if ordered {
			firstMetFirst(e, v, result.Rows)
		}
		results[t], s.held = result, s.held+result.Size()
		if e.Op == parser.TOPK || e.Op == parser.BOTTOMK || e.Op == parser.LIMITK {
			remember(v)
		}
		return v
	})
	checked := parser.Expr(e)
	if !ordered && (e.Op == parser.SUM || e.Op == parser.AVG) { // what they raise depends on the order of histograms
		args, body := s.stepwise(e, &e.Expr)
		checked = s.call(e, args, func(in []promql.Vector, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
			out, raised := body(in, args, h)
			remember(out) // a group has its last step's, where a call would give it its first's
			return nil, raised
		})
	}
	return s.filter(checked, func(t int64, v promql.Vector) promql.Vector {
		result := results[t]
		if result == nil {
			return v
		}
		delete(results, t)
		s.account.Release(result.Size())
		s.held -= result.Size()
		remember(v)
		v = Vector(result)
		for i := range v {
			v[i].DropName = nameless[v[i].Metric.Hash()]
		}
		return v
	})
}

// firstMetFirst puts an aggregation's groups in the order in which it met them, as the engine has them.
func firstMetFirst(e *parser.AggregateExpr, given promql.Vector, groups []steps.Row) {
	places, b := map[uint64]int{}, labels.NewBuilder(labels.EmptyLabels())
	for i, sample := range slices.Backward(given) {
		if b.Reset(sample.Metric); e.Without {
			schema.Metadata{}.SetToLabels(b.Del(e.Grouping...))
		} else if len(e.Grouping) == 0 {
			return
		} else {
			b.Keep(e.Grouping...)
		}
		places[b.Labels().Hash()] = i
	}
	slices.SortStableFunc(groups, func(a, b steps.Row) int { return places[a.Labels.Hash()] - places[b.Labels.Hash()] })
}

// FixesOrder reports whether an operator puts some series before others, at an instant.
func FixesOrder(node parser.Node) bool {
	switch e := node.(type) {
	case *parser.Call:
		return strings.HasPrefix(e.Func.Name, "sort")
	case *parser.AggregateExpr:
		return e.Op == parser.TOPK || e.Op == parser.BOTTOMK
	case *parser.BinaryExpr:
		m := e.VectorMatching
		return e.Op == parser.LOR || m != nil && (m.FillValues.LHS != nil || m.FillValues.RHS != nil)
	}
	return false
}

func hasFixedOrder(node parser.Node) bool {
	return FixesOrder(node) || slices.ContainsFunc(parser.Children(node), hasFixedOrder)
}
