package plan

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// In a few corners Prometheus's answer follows from how its engine walks a tree,
// and evaluating one operator at a time would give another, usually saner, one.
// The functions in this file find those corners, so that the engine gets them whole.

// quirky reports whether the engine must evaluate expr, over s, in one piece.
func quirky(expr parser.Expr, s Span) bool {
	if q := subqueryOf(expr); q != nil && keepsStaleOffsets(q, s) {
		return true
	}
	switch e := expr.(type) {
	case *parser.AggregateExpr:
		return e.Op == parser.COUNT_VALUES && !model.UTF8Validation.IsValidLabelName(stringOf(e.Param))
	case *parser.Call:
		switch e.Func.Name {
		case "info":
			// info selects its series at the time at which its operand does.
			return contains(e.Args[0], pinned)
		case "absent_over_time":
			// It refuses these modifiers by its own name. Nor can it be planned over a last_over_time that is quirky.
			selector := selectorOf(e)
			return selector != nil && (selector.Anchored || selector.Smoothed) || subqueryOf(e) != nil && contains(e, restoresMetadata)
		case "histogram_quantile", "histogram_quantiles":
			// A count of repairs from inside one is added to its own.
			return slices.ContainsFunc(e.Args, func(arg parser.Expr) bool { return contains(arg, countsRepairs) })
		case "first_over_time", "last_over_time":
			// They drop a subquery's name again if anything inside has dropped it.
			return subqueryOf(e) != nil && contains(e, restoresMetadata)
		}
	}
	return false
}

// infoOffset returns the offset at which info selects its series, for an operand without an @. That is
// the offset of the operand's selectors, if all its vectors come from selectors with the same, and else 0.
func infoOffset(operand parser.Expr) time.Duration {
	if offset, common := commonOffset(operand); common {
		return offset
	}
	return 0
}

func commonOffset(expr parser.Node) (offset time.Duration, common bool) {
	children := parser.Children(expr)
	switch e := expr.(type) {
	case *parser.VectorSelector:
		return e.OriginalOffset, true
	case *parser.SubqueryExpr:
		offset, common = commonOffset(e.Expr)
		return offset + e.OriginalOffset, common
	case *parser.Call:
		if classes[e.Func.Name] == enriches {
			children = children[:1]
		}
	}
	for _, child := range children {
		if kind := child.(parser.Expr).Type(); kind != parser.ValueTypeVector && kind != parser.ValueTypeMatrix {
			continue
		}
		own, ok := commonOffset(child)
		if !ok || common && own != offset {
			return 0, false
		}
		offset, common = own, true
	}
	return offset, common
}

func breaksTies(expr parser.Expr) bool {
	e, ok := expr.(*parser.AggregateExpr)
	return orders(expr) || ok && (ranks(e.Op) || e.Op == parser.LIMITK)
}

func sums(expr parser.Expr) bool {
	e, ok := expr.(*parser.AggregateExpr)
	return ok && (e.Op == parser.SUM || e.Op == parser.AVG)
}

// followsOrder reports whether an operator must meet its series in the order that the query fixes.
func (p *Plan) followsOrder(expr parser.Expr) bool {
	return breaksTies(expr) || p.goal == forWarnings && sums(expr)
}

// tiersFail reports whether tiers cannot give an operator that order. They pass only through operators that are evaluated at one time.
func tiersFail(expr parser.Expr, s Span) bool {
	return s.Start == s.End && contains(expr, heapsAnOrder) || upstream.Query{Expr: expr, Start: s.Start, End: s.End, Step: s.Step}.HasOrderInARange()
}

// heapsAnOrder reports whether a limit_ratio is given series in a fixed order. It passes them on in the order
// of a heap of them all, which tiers cannot follow.
func heapsAnOrder(node parser.Node) bool {
	e, ok := node.(*parser.AggregateExpr)
	return ok && e.Op == parser.LIMIT_RATIO && contains(e.Expr, upstream.FixesOrder)
}

// keepsStaleOffsets reports whether the engine skips moving the @ modifiers
// inside a subquery to the subquery's own start, as it does when the two starts
// happen to be equal.
func keepsStaleOffsets(q *parser.SubqueryExpr, s Span) bool {
	return (pinned(q) || shifted(q)) && s.inside(q).Start == s.Start && contains(q.Expr, pinned)
}

// unprepared reports whether an aggregation's parameter has an @ or brackets that matter. The engine
// does not preprocess that parameter, so it neither pins the one nor strips the other.
func unprepared(param parser.Expr) bool {
	return contains(param, func(node parser.Node) bool {
		switch e := node.(type) {
		case *parser.Call:
			class := classes[e.Func.Name]
			seesSelector := class == perSample || class == absence || class == enriches
			return slices.ContainsFunc(e.Args, func(arg parser.Expr) bool { return hidden(arg, seesSelector) })
		case *parser.AggregateExpr:
			return hidden(e.Param, false)
		}
		return pinned(node)
	})
}

// oddTimes reports whether a query has a duration finer than a millisecond, or a
// time so far off that durations overflow. The engine rounds those unevenly.
func oddTimes(expr parser.Expr) bool {
	const far = 1 << 42 // ms: 139 years
	odd := func(at *int64, durations ...time.Duration) bool {
		return at != nil && (*at > far || *at < -far) || slices.ContainsFunc(durations, func(d time.Duration) bool {
			return d%time.Millisecond != 0 || d.Abs().Milliseconds() > far
		})
	}
	return contains(expr, func(node parser.Node) bool {
		switch e := node.(type) {
		case *parser.VectorSelector:
			return odd(e.Timestamp, e.OriginalOffset)
		case *parser.MatrixSelector:
			return e.Range <= 0 || odd(nil, e.Range)
		case *parser.SubqueryExpr:
			return e.Range <= 0 || odd(e.Timestamp, e.OriginalOffset, e.Range, e.Step)
		}
		return false
	})
}

// restoresMetadata reports whether an operator can give a series a name, type or
// unit while the engine still remembers that it was dropped.
func restoresMetadata(node parser.Node) bool {
	switch e := node.(type) {
	case *parser.Call:
		if classes[e.Func.Name] != rewrites {
			return false
		}
		name, ok := e.Args[1].(*parser.StringLiteral)
		return !ok || schema.IsMetadataLabel(name.Val)
	case *parser.BinaryExpr:
		return e.VectorMatching != nil && slices.ContainsFunc(e.VectorMatching.Include, schema.IsMetadataLabel)
	}
	return false
}

func countsRepairs(node parser.Node) bool {
	call, ok := node.(*parser.Call)
	return ok && strings.HasPrefix(call.Func.Name, "histogram_quantile")
}

// comparesResets reports whether an operator adds histograms that are read without
// their buckets. The engine then marks a reset only if it happened to read the
// sample before, which depends on the first step, and conflicting marks warn.
func comparesResets(expr parser.Expr) bool {
	adds := false
	switch e := expr.(type) {
	case *parser.AggregateExpr:
		adds = e.Op == parser.SUM || e.Op == parser.AVG
	case *parser.BinaryExpr:
		adds = (e.Op == parser.ADD || e.Op == parser.SUB) && e.VectorMatching != nil
	case *parser.Call:
		adds = e.Func.Name == "sum_over_time" || e.Func.Name == "avg_over_time"
	}
	return adds && marksResets(expr)
}

// marksResets reports whether an expression can return such marks.
func marksResets(node parser.Node) bool {
	switch e := node.(type) {
	case *parser.VectorSelector:
		return e.SkipHistogramBuckets
	case *parser.Call:
		switch e.Func.Name {
		case "rate", "increase": // they return gauges
			return false
		case "histogram_count", "histogram_sum", "histogram_avg", "timestamp", "absent": // and these floats
			return false
		}
	}
	return slices.ContainsFunc(parser.Children(node), marksResets)
}

// orderAbsentMatchers puts the matchers of absent's selector in the order that Prometheus's index leaves them
// in. It sorts the query's own list, before absent reads its labels from that, and the last for a label wins.
func orderAbsentMatchers(expr parser.Expr) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if call, ok := node.(*parser.Call); ok && classes[call.Func.Name] == absence && selectorOf(call) != nil {
			selector := selectorOf(call)
			selector.LabelMatchers = subtractingLast(selector.LabelMatchers)
		}
		return nil
	})
}

// subtractingLast moves to the end the matchers that an index applies by taking series away.
func subtractingLast(matchers []*labels.Matcher) []*labels.Matcher {
	required := map[string]bool{}
	for _, m := range matchers {
		required[m.Name] = required[m.Name] || !m.Matches("")
	}
	var intersecting, subtracting []*labels.Matcher
	for _, m := range matchers {
		if negative := m.Type == labels.MatchNotEqual || m.Type == labels.MatchNotRegexp; !required[m.Name] || negative && m.Matches("") {
			subtracting = append(subtracting, m)
		} else {
			intersecting = append(intersecting, m)
		}
	}
	return append(intersecting, subtracting...)
}

// hidden reports whether brackets keep the engine from seeing that an argument is
// a range, a string or, if that matters, a selector.
func hidden(arg parser.Expr, seesSelector bool) bool {
	inner, _ := unwrap(arg)
	_, selector := inner.(*parser.VectorSelector)
	return inner != arg && (selector && seesSelector || arg.Type() == parser.ValueTypeMatrix || arg.Type() == parser.ValueTypeString)
}

// pinned reports whether node has an @ modifier.
func pinned(node parser.Node) bool {
	switch e := node.(type) {
	case *parser.VectorSelector:
		return e.Timestamp != nil
	case *parser.SubqueryExpr:
		return e.Timestamp != nil
	}
	return false
}

// shifted reports whether node has an offset.
func shifted(node parser.Node) bool {
	switch e := node.(type) {
	case *parser.VectorSelector:
		return e.OriginalOffset != 0
	case *parser.SubqueryExpr:
		return e.OriginalOffset != 0
	}
	return false
}

// PlainRange returns n's expression if that is a range of stored samples with no modifier but an offset, and with no odd times.
func (n *Node) PlainRange() *parser.MatrixSelector {
	e, ok := n.Expr.(*parser.MatrixSelector)
	if !ok || oddTimes(e) {
		return nil
	}
	if s := e.VectorSelector.(*parser.VectorSelector); s.Timestamp != nil || s.Anchored || s.Smoothed {
		return nil
	}
	return e
}
