package upstream

import (
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/budget"
)

// Prometheus's engine allocates without asking. This file bounds what it can
// make of its input, so that the bound can be reserved first.

// SeriesBytes bounds what the engine keeps for one series of so many points, apart from its labels.
func SeriesBytes(points float64) float64 { return 400 + 16*points }

// MadeSeries bounds the series that the engine holds at once for expr, of those that come from no selector. Each
// operand is held until its operator has made a result beside it.
func MadeSeries(expr parser.Expr) float64 {
	made := 0.0
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		call, _ := node.(*parser.Call)
		if _, number := node.(*parser.NumberLiteral); number ||
			call != nil && (len(call.Args) == 0 || call.Func.Name == "scalar" || strings.HasPrefix(call.Func.Name, "absent")) {
			made++
		}
		return nil
	})
	return max(2*made, 1)
}

// A tally reserves for an operator that can make more series than it is given, so that no bound
// is of use. It is told of each one before the engine makes room for all of its steps.
type tally struct {
	*rewriter
	seen map[[2]uint64]bool
}

func (s *rewriter) tally() tally { return tally{s, map[[2]uint64]bool{}} }

func (t tally) add(key [2]uint64, labelBytes uint64) {
	if t.seen[key] {
		return
	}
	size := budget.Bound(2*SeriesBytes(t.points) + 3*float64(labelBytes))
	if err := t.account.Reserve(size); err != nil {
		panic(ownError{err})
	}
	t.seen[key], t.held = true, t.held+size
}

// results counts the series that body returns.
func (t tally) results(body hook) hook {
	return func(in []promql.Vector, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		out, raised := body(in, args, h)
		for _, sample := range out {
			t.add([2]uint64{sample.Metric.Hash()}, sample.Metric.ByteSize())
		}
		return out, raised
	}
}

// values counts the series that count_values will make of each step of its operand.
func (t tally) values(e *parser.AggregateExpr) func(int64, promql.Vector) promql.Vector {
	names, hash, b := slices.Sorted(slices.Values(e.Grouping)), labels.Labels.HashForLabels, []byte(nil)
	if e.Without {
		hash = labels.Labels.HashWithoutLabels
	}
	return func(_ int64, v promql.Vector) promql.Vector {
		for _, sample := range v {
			key, size := [2]uint64{1: math.Float64bits(sample.F)}, sample.Metric.ByteSize()
			if key[0], b = hash(sample.Metric, b, names...); sample.H != nil {
				text := sample.H.String()
				key[1], size = xxhash.Sum64String(text), size+uint64(len(text))
			}
			t.add(key, size)
		}
		return v
	}
}

// A side is what one step of a join's operand says of the size of its result.
type side struct{ series, largestHistogram float64 }

func sideOf(v promql.Vector) side {
	largest := 0
	for _, sample := range v {
		if sample.H != nil {
			largest = max(largest, sample.H.Size())
		}
	}
	return side{float64(len(v)), float64(largest)}
}

// broadcasts reports whether e may combine one series with many.
func broadcasts(e *parser.BinaryExpr) bool {
	m := e.VectorMatching
	return m != nil && (m.Card == parser.CardManyToOne || m.Card == parser.CardOneToMany)
}

// holdCopies reserves for one step of a join that broadcasts: each of the many series can get a copy of a histogram.
func (s *rewriter) holdCopies(e *parser.BinaryExpr, many, one side) {
	if e.VectorMatching.Card == parser.CardOneToMany {
		many, one = one, many
	}
	size := budget.Bound(2 * many.series * one.largestHistogram) // The next operator may copy them again.
	check(s.account.Reserve(size))
	s.held += size
}

// reserveCopies returns a hook that calls holdCopies before body, which is e's.
func (s *rewriter) reserveCopies(e *parser.BinaryExpr, body hook) hook {
	if !broadcasts(e) {
		return body
	}
	return func(in []promql.Vector, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		s.holdCopies(e, sideOf(in[0]), sideOf(in[1]))
		return body(in, args, h)
	}
}

// reserveCopiesAtOnce is reserveCopies at an instant, where the engine evaluates the left operand, the right one, and then e.
func (s *rewriter) reserveCopiesAtOnce(e *parser.BinaryExpr) {
	if !broadcasts(e) {
		return
	}
	var left side
	e.LHS = s.filter(e.LHS, func(_ int64, v promql.Vector) promql.Vector {
		left = sideOf(v)
		return v
	})
	e.RHS = s.filter(e.RHS, func(_ int64, v promql.Vector) promql.Vector {
		s.holdCopies(e, left, sideOf(v))
		return v
	})
}

// LabelBytes bounds the labels that the engine makes when it evaluates expr over so
// many series, whose own labels have so many bytes.
func LabelBytes(expr parser.Expr, series, labelBytes float64) float64 {
	const copies = 3 // as a value, in a builder and in the result
	g := growthOf(expr)
	return copies * (g.times*labelBytes + g.plus*series)
}

// A growth bounds the bytes of a result's labels: times those of the input series, plus a constant.
type growth struct{ times, plus float64 }

// growthOf follows label_join and label_replace, which can double a label at
// every level, and joins, which put two series' labels together.
func growthOf(node parser.Node) growth {
	if _, ok := node.(*parser.VectorSelector); ok {
		return growth{times: 1}
	}
	if text, ok := node.(*parser.StringLiteral); ok {
		return growth{plus: float64(len(text.Val))}
	}
	var sum growth
	for child := range parser.ChildrenIter(node) {
		g := growthOf(child)
		sum.times, sum.plus = sum.times+g.times, sum.plus+g.plus
	}
	copies := 1.0
	if call, ok := node.(*parser.Call); ok && call.Func.Name == "label_join" {
		copies += float64(len(call.Args) - 3)
	} else if ok && call.Func.Name == "label_replace" {
		copies += float64(strings.Count(call.Args[2].String(), "$"))
	}
	return growth{min(sum.times*copies, 1e18), min(sum.plus*copies, 1e18)}
}
