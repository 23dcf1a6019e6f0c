package plan

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// maxDepth bounds the recursion over a query, and the quadratic cost of
// printing it.
const maxDepth = 1000

func deeper(node parser.Node, depth int) bool {
	if depth < 0 {
		return true
	}
	for child := range parser.ChildrenIter(node) {
		if deeper(child, depth-1) {
			return true
		}
	}
	return false
}

// contains reports whether any part of an expression passes a test.
func contains(node parser.Node, test func(parser.Node) bool) bool {
	if test(node) {
		return true
	}
	for child := range parser.ChildrenIter(node) {
		if contains(child, test) {
			return true
		}
	}
	return false
}

// normalize makes a preprocessed expression print as what it means. Otherwise
// x[step()] would print alike for every step.
func normalize(expr parser.Expr) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch e := node.(type) {
		case *parser.NumberLiteral:
			e.Duration = false
		case *parser.VectorSelector:
			e.OriginalOffsetExpr, e.StartOrEnd = nil, 0
		case *parser.MatrixSelector:
			e.RangeExpr = nil
		case *parser.SubqueryExpr:
			e.OriginalOffsetExpr, e.RangeExpr, e.StepExpr, e.StartOrEnd = nil, nil, nil, 0
			if e.Step == 0 {
				e.Step = defaultSubqueryStep
			}
		case *parser.AggregateExpr:
			slices.Sort(e.Grouping)
		case *parser.BinaryExpr:
			e.LHS = guardSign(e.LHS, e.Op)
			if m := e.VectorMatching; m != nil { // A join copies a label's value each time that it is named.
				slices.Sort(m.MatchingLabels)
				slices.Sort(m.Include)
				m.MatchingLabels, m.Include = slices.Compact(m.MatchingLabels), slices.Compact(m.Include)
			}
		}
		return nil
	})
}

// guardSign puts brackets round a left operand that prints with a sign, where
// that matters: -2 ^ x is read as -(2 ^ x), and +Inf ^ x likewise.
func guardSign(lhs parser.Expr, op parser.ItemType) parser.Expr {
	if number, ok := lhs.(*parser.NumberLiteral); ok && op == parser.POW && (math.Signbit(number.Val) || math.IsInf(number.Val, 0)) {
		return &parser.ParenExpr{Expr: number, PosRange: number.PosRange}
	}
	return lhs
}

// unwrap strips brackets, and reports whether Prometheus evaluates the
// expression once for all steps.
func unwrap(expr parser.Expr) (inner parser.Expr, once bool) {
	for {
		switch e := expr.(type) {
		case *parser.ParenExpr:
			expr = e.Expr
		case *parser.StepInvariantExpr:
			expr, once = e.Expr, true
		default:
			return expr, once
		}
	}
}

// Number returns the value of a number, which may have signs and brackets.
func Number(expr parser.Expr) (float64, bool) {
	switch e, _ := unwrap(expr); e := e.(type) {
	case *parser.NumberLiteral:
		return e.Val, true
	case *parser.UnaryExpr:
		v, ok := Number(e.Expr)
		if e.Op == parser.SUB {
			v = -v
		}
		return v, ok
	}
	return 0, false
}

// selectorOf returns the selector that an expression is, or that a function
// takes directly.
func selectorOf(expr parser.Expr) *parser.VectorSelector {
	switch e := expr.(type) {
	case *parser.VectorSelector:
		return e
	case *parser.MatrixSelector:
		return selectorOf(e.VectorSelector)
	case *parser.Call:
		if i := slices.IndexFunc(e.Args, isSeries); i >= 0 {
			if _, nested := e.Args[i].(*parser.Call); !nested {
				return selectorOf(e.Args[i])
			}
		}
	}
	return nil
}

// numberOperands gives an operator's parts the positions 0 for itself, 1 for its
// first argument and so on, so that an annotation's position names its operand.
// Only calls and aggregations point at their arguments.
func numberOperands(op parser.Expr) {
	var args parser.Expressions
	switch e := op.(type) {
	case *parser.Call:
		args = e.Args
	case *parser.AggregateExpr:
		args = parser.Expressions{e.Expr, e.Param}
	}
	moveTo(op, 0)
	for i, arg := range args {
		if arg != nil {
			moveTo(arg, i+1)
		}
	}
}

func moveTo(expr parser.Expr, operand int) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch e := node.(type) {
		case *parser.VectorSelector:
			e.PosRange = at(operand)
		case *parser.Call:
			e.PosRange = at(operand)
		case *parser.AggregateExpr:
			e.PosRange = at(operand)
		case *parser.NumberLiteral:
			e.PosRange = at(operand)
		case *parser.ParenExpr:
			e.PosRange = at(operand)
		}
		return nil
	})
}
