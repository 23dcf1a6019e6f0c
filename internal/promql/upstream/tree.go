package upstream

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// Clone copies a tree, and calls selector with each selector and its copy.
func Clone(expr parser.Expr, selector func(original, copied *parser.VectorSelector)) parser.Expr {
	switch e := expr.(type) {
	case *parser.VectorSelector:
		c := *e
		selector(e, &c)
		return &c
	case *parser.MatrixSelector:
		c := *e
		c.VectorSelector = Clone(e.VectorSelector, selector)
		return &c
	case *parser.SubqueryExpr:
		c := *e
		c.Expr = Clone(e.Expr, selector)
		return &c
	case *parser.Call:
		c := *e
		c.Args = make(parser.Expressions, len(e.Args))
		for i, arg := range e.Args {
			c.Args[i] = Clone(arg, selector)
		}
		return &c
	case *parser.AggregateExpr:
		c := *e
		c.Expr, c.Param, c.Grouping = Clone(e.Expr, selector), Clone(e.Param, selector), slices.Clone(e.Grouping)
		return &c
	case *parser.BinaryExpr:
		c := *e
		c.LHS, c.RHS = Clone(e.LHS, selector), Clone(e.RHS, selector)
		if e.VectorMatching != nil {
			c.VectorMatching = new(*e.VectorMatching)
		}
		return &c
	case *parser.UnaryExpr:
		return &parser.UnaryExpr{Op: e.Op, Expr: Clone(e.Expr, selector), StartPos: e.StartPos}
	case *parser.ParenExpr:
		return &parser.ParenExpr{Expr: Clone(e.Expr, selector), PosRange: e.PosRange}
	case *parser.StepInvariantExpr:
		return &parser.StepInvariantExpr{Expr: Clone(e.Expr, selector)}
	}
	return expr // a literal, or nil
}
