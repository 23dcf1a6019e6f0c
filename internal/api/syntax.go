package api

import (
	"strconv"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

// An object is one in JSON.
type object = map[string]any

func (s *server) formatQuery(c *call) error {
	return s.parse(c, func(e parser.Expr) any { return e.Pretty(0) })
}

func (s *server) parseQuery(c *call) error {
	return s.parse(c, func(e parser.Expr) any { return syntaxTree(e) })
}

func (s *server) parse(c *call, show func(parser.Expr) any) error {
	expr, err := s.Parser.ParseExpr(c.Form.Get("query"))
	if c.check("query", err); c.err != nil {
		return c.err
	}
	return c.replyWith(show(expr))
}

// syntaxTree returns an expression in the JSON that the editors of Prometheus and Perses expect.
func syntaxTree(expr parser.Expr) object {
	switch e := expr.(type) {
	case *parser.NumberLiteral:
		return object{"type": "numberLiteral", "val": strconv.FormatFloat(e.Val, 'f', -1, 64)}
	case *parser.StringLiteral:
		return object{"type": "stringLiteral", "val": e.Val}
	case *parser.ParenExpr:
		return object{"type": "parenExpr", "expr": syntaxTree(e.Expr)}
	case *parser.UnaryExpr:
		return object{"type": "unaryExpr", "op": e.Op.String(), "expr": syntaxTree(e.Expr)}
	case *parser.BinaryExpr:
		tree := object{"type": "binaryExpr", "op": e.Op.String(), "bool": e.ReturnBool, "lhs": syntaxTree(e.LHS), "rhs": syntaxTree(e.RHS), "matching": nil}
		if m := e.VectorMatching; m != nil {
			fill := object{"lhs": m.FillValues.LHS, "rhs": m.FillValues.RHS}
			tree["matching"] = object{"card": m.Card.String(), "on": m.On, "labels": orEmpty(m.MatchingLabels), "include": orEmpty(m.Include), "fillValues": fill}
		}
		return tree
	case *parser.AggregateExpr:
		return object{"type": "aggregation", "op": e.Op.String(), "without": e.Without, "grouping": orEmpty(e.Grouping), "param": syntaxTree(e.Param), "expr": syntaxTree(e.Expr)}
	case *parser.Call:
		args := make([]object, len(e.Args))
		for i := range args {
			args[i] = syntaxTree(e.Args[i])
		}
		f := e.Func
		return object{"type": "call", "args": args, "func": object{"name": f.Name, "argTypes": f.ArgTypes, "variadic": f.Variadic, "returnType": f.ReturnType}}
	case *parser.VectorSelector:
		matchers := make([]object, len(e.LabelMatchers))
		for i, m := range e.LabelMatchers {
			matchers[i] = object{"type": m.Type.String(), "name": m.Name, "value": m.Value}
		}
		tree := object{"type": "vectorSelector", "name": e.Name, "matchers": matchers, "anchored": e.Anchored, "smoothed": e.Smoothed}
		setDuration(tree, "offset", e.OriginalOffset, e.OriginalOffsetExpr)
		return withAt(tree, e.Timestamp, e.StartOrEnd)
	case *parser.MatrixSelector:
		tree := syntaxTree(e.VectorSelector)
		tree["type"] = "matrixSelector"
		setDuration(tree, "range", e.Range, e.RangeExpr)
		return tree
	case *parser.SubqueryExpr:
		tree := object{"type": "subquery", "expr": syntaxTree(e.Expr)}
		setDuration(tree, "range", e.Range, e.RangeExpr)
		setDuration(tree, "step", e.Step, e.StepExpr)
		setDuration(tree, "offset", e.OriginalOffset, e.OriginalOffsetExpr)
		return withAt(tree, e.Timestamp, e.StartOrEnd)
	case *parser.DurationExpr:
		if e != nil {
			return object{"type": "durationExpr", "op": e.Op.String(), "wrapped": e.Wrapped, "lhs": durationOperand(e.LHS), "rhs": durationOperand(e.RHS)}
		}
	}
	return nil // an operand that was left out
}

func durationOperand(expr parser.Expr) object {
	tree := syntaxTree(expr)
	if number, ok := expr.(*parser.NumberLiteral); ok {
		tree["duration"] = number.Duration
	}
	return tree
}

// setDuration adds a duration that the query gives either as a constant or as an expression.
func setDuration(tree object, name string, constant time.Duration, expr *parser.DurationExpr) {
	tree[name], tree[name+"Expr"] = constant.Milliseconds(), syntaxTree(expr)
}

// withAt adds the @ modifier.
func withAt(tree object, at *int64, edge parser.ItemType) object {
	tree["timestamp"], tree["startOrEnd"] = at, nil
	if edge != 0 {
		tree["startOrEnd"] = edge.String()
	}
	return tree
}

func orEmpty(names []string) []string { return append([]string{}, names...) }
