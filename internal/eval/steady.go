package eval

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/steps"
)

// Prometheus's engine passes series between operators through Go maps, so a tree
// that it gets whole has other ties, last bits and annotations on each run. This
// file plants function calls in such a tree that take the order out again. A call
// changes no time and adds no selector, so the quirks for which the tree is whole stay.

// A hook is the body of a planted call. The engine finds functions by name in one
// global table, so all have one name, and a last argument by which hooks has them.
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

// A steadier plants hooks for one run of the engine, and must then be closed.
type steadier struct {
	*machine
	ctx     context.Context // of the run, as the engine gives a hook none
	planted []parser.Expr
	held    int64 // reserved for results that no hook has taken yet
}

func (s *steadier) close() {
	for _, key := range s.planted {
		hooks.Delete(key)
	}
	s.account.Release(s.held)
}

// call returns a call of body that stands in the place of like.
func (s *steadier) call(like parser.Expr, args parser.Expressions, body hook) parser.Expr {
	key := &parser.StringLiteral{Val: hookName}
	hooks.Store(key, body)
	s.planted = append(s.planted, key)
	return &parser.Call{
		Func: &parser.Function{Name: hookName, ReturnType: like.Type()},
		Args: append(slices.Clip(args), key), PosRange: like.PositionRange(),
	}
}

// filter passes each step of expr through f.
func (s *steadier) filter(expr parser.Expr, f func(t int64, v promql.Vector) promql.Vector) parser.Expr {
	return s.call(expr, parser.Expressions{expr}, func(in []promql.Vector, _ parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		return append(h.Out, f(h.Ts, in[0])...), nil
	})
}

// stepwise takes the operands out of e. It returns them, and a hook that runs e on
// one sorted step of them: at an instant, the engine keeps their order.
func (s *steadier) stepwise(e parser.Expr, operands ...*parser.Expr) (args parser.Expressions, _ hook) {
	var step []promql.Vector
	for i, operand := range operands {
		args = append(args, *operand)
		*operand = s.call(*operand, nil, func(_ []promql.Vector, _ parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
			return inOrder(h.Ts, step[i]), nil
		})
	}
	return args, func(in []promql.Vector, _ parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		step = in
		out, raised, err := s.execute(s.ctx, noSamples, e, plan.Span{Start: h.Ts, End: h.Ts})
		if err != nil {
			panic(readError{err})
		}
		return out.(promql.Vector), raised
	}
}

// steady rewrites expr in place. Afterwards nothing depends on the order of series;
// and at an instant, where the engine keeps an order, that is a set one.
func (s *steadier) steady(expr parser.Expr, instant bool) parser.Expr {
	switch e := expr.(type) {
	case *parser.ParenExpr:
		e.Expr = s.steady(e.Expr, instant)
	case *parser.StepInvariantExpr:
		e.Expr = s.steady(e.Expr, true)
	case *parser.SubqueryExpr:
		e.Expr = s.steady(e.Expr, false)
	case *parser.UnaryExpr:
		e.Expr = s.steady(e.Expr, instant)
	case *parser.BinaryExpr:
		e.LHS, e.RHS = s.steady(e.LHS, instant), s.steady(e.RHS, instant)
		if !instant && e.Type() == parser.ValueTypeVector && !e.Op.IsSetOperator() { // it raises only its last annotation
			args, body := s.stepwise(e, &e.LHS, &e.RHS)
			return s.call(e, args, body)
		}
	case *parser.AggregateExpr:
		e.Param, e.Expr = s.steady(e.Param, instant), s.steady(e.Expr, instant)
		switch {
		case e.Op == parser.COUNT, e.Op == parser.GROUP, e.Op == parser.LIMIT_RATIO:
		case e.Op == parser.LIMITK && instant: // the first k, as there is a first
		case e.Op == parser.COUNT_VALUES:
			return s.filter(e, inOrder)
		default:
			return s.aggregation(e)
		}
	case *parser.Call:
		for i, arg := range e.Args {
			e.Args[i] = s.steady(arg, instant)
		}
		switch name := e.Func.Name; {
		case strings.HasPrefix(name, "histogram_quantile") || name == "histogram_fraction":
			// Buckets with equal bounds are added, so the order going in counts too.
			return s.call(e, e.Args, func(in []promql.Vector, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
				for _, v := range in {
					inOrder(h.Ts, v)
				}
				out, raised := promql.FunctionCalls[name](in, nil, args, h)
				return inOrder(h.Ts, out), raised
			})
		// Of series that these make one, the engine keeps the first one's DropName.
		case !instant && (name == "label_replace" || name == "label_join"):
			args, body := s.stepwise(e, &e.Args[0])
			return s.call(e, args, body)
		case name == "first_over_time" || name == "last_over_time":
			s.sortSubquery(e)
			fallthrough
		case name == "info" || slices.Contains(e.Func.ArgTypes, parser.ValueTypeMatrix):
			return s.filter(e, inOrder)
		}
	}
	return expr
}

// sortSubquery gives e one more argument, which its function ignores. The engine
// evaluates that after it has put a subquery's series in the subquery's place.
func (s *steadier) sortSubquery(e *parser.Call) {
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
// for those of package partial. The engine evaluates all steps of the parameter,
// then of the operand, and then of e.
func (s *steadier) aggregation(e *parser.AggregateExpr) parser.Expr {
	n := &plan.Node{Kind: plan.Aggregate, Expr: &parser.AggregateExpr{Op: e.Op, Grouping: e.Grouping, Without: e.Without}, Ordered: true}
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
		inputs := []input{{Table: &steps.Table{Grid: g, Rows: rowsOf(v, g)}}}
		if e.Param != nil {
			inputs = slices.Insert(inputs, 0, input{Table: &steps.Table{Grid: g, Rows: rowsOf(promql.Scalar{V: params[t]}, g)}})
		}
		result, err := s.aggregate(n, g, inputs)
		if _, ok := errors.AsType[promqlError](err); ok {
			return v // the engine will refuse the parameter too
		}
		if err == nil {
			err = s.account.Reserve(result.Size())
		}
		if err != nil {
			panic(readError{err})
		}
		results[t], s.held = result, s.held+result.Size()
		if n.Ranks() {
			remember(v)
		}
		return v
	})
	checked := parser.Expr(e)
	if e.Op == parser.SUM || e.Op == parser.AVG { // what they raise depends on the order of histograms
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
		v = vectorOf(result)
		for i := range v {
			v[i].DropName = nameless[v[i].Metric.Hash()]
		}
		return v
	})
}
