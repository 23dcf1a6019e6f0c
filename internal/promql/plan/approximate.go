package plan

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// Over long windows, some functions are much quicker if their results may be off by 1e-10 of their
// size. An answer may be off by 1e-9, but a subtraction or a comparison can turn the one error into
// any other. So a call is approximate only if every operator above it is known not to magnify a
// relative error. The lists here are of what is safe: whatever they lack gets Prometheus's bits.

var (
	approximable = []string{"avg_over_time", "stddev_over_time", "stdvar_over_time", "deriv", "predict_linear"}
	// These are off by no more than the worst of the values that they are given.
	steady = []string{
		"abs", "sqrt", "clamp_min", "clamp_max", "label_replace", "label_join", "scalar", "vector",
		"min_over_time", "max_over_time", "first_over_time", "last_over_time",
	}
	neverNegative = []string{"abs", "sqrt", "stddev_over_time", "stdvar_over_time"}
)

// allowedErrors is how many times 1e-10 the errors in an answer may add up to.
const allowedErrors = 8

// approximableCalls returns the calls, and the aggregations that round, that may be approximate, if expr may be off by so many times 1e-10.
func approximableCalls(expr parser.Expr, allowed int) []parser.Expr {
	if allowed == 0 {
		return nil
	}
	var operands, calls []parser.Expr
	switch e := expr.(type) {
	case *parser.ParenExpr:
		operands = append(operands, e.Expr)
	case *parser.StepInvariantExpr:
		operands = append(operands, e.Expr)
	case *parser.UnaryExpr:
		operands = append(operands, e.Expr)
	case *parser.SubqueryExpr:
		operands = append(operands, e.Expr)
	case *parser.Call:
		if callsOneOf(e, approximable) {
			return []parser.Expr{e}
		}
		if callsOneOf(e, steady) {
			operands = e.Args
		}
	case *parser.AggregateExpr:
		if Rounds(e) {
			calls = append(calls, e)
		}
		// Terms of both signs can cancel, and no shard knows the signs of another's.
		adds := (e.Op == parser.SUM || e.Op == parser.AVG) && callsOneOf(e.Expr, neverNegative)
		if adds || e.Op == parser.MIN || e.Op == parser.MAX || e.Op == parser.COUNT || e.Op == parser.GROUP {
			operands = append(operands, e.Expr)
		}
	case *parser.BinaryExpr:
		switch v, isNumber := Number(e.RHS); {
		case e.Op == parser.MUL, e.Op == parser.DIV: // the errors of the two sides add up
			operands, allowed = append(operands, e.LHS, e.RHS), allowed/2
		case e.Op.IsSetOperator():
			operands = append(operands, e.LHS, e.RHS)
		case e.Op.IsComparisonOperator() && isNumber && v == 0: // a relative error keeps the sign
			operands = append(operands, e.LHS)
		}
	}
	for _, operand := range operands {
		calls = append(calls, approximableCalls(operand, allowed)...)
	}
	return calls
}

// Rounds reports whether Prometheus's last bit of an aggregation often differs from the exact one.
func Rounds(e *parser.AggregateExpr) bool {
	return e.Op == parser.AVG || e.Op == parser.STDDEV || e.Op == parser.STDVAR
}

func callsOneOf(expr parser.Expr, names []string) bool {
	expr, _ = unwrap(expr)
	call, ok := expr.(*parser.Call)
	return ok && slices.Contains(names, call.Func.Name)
}
