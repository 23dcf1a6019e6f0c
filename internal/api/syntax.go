package api

import (
	"strconv"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// An object is one in JSON.
type object = map[string]any

const (
	// bytesPerToken covers a token's maps in a syntax tree, or its indented lines, and the stack for
	// writing one more level of nesting.
	bytesPerToken = 4 << 10
	// mostFormatWork is in bytes copied: about a tenth of a second.
	mostFormatWork = 1 << 28
)

func (s *server) formatQuery(c *call) error {
	expr, err := s.parse(c)
	if err != nil {
		return err
	}
	if formatWork(expr, 1, 0) > mostFormatWork {
		return failure.New(failure.Execution, "the query is too long and too deeply nested to format: format its parts one at a time")
	}
	return c.replyWith(expr.Pretty(0))
}

func (s *server) parseQuery(c *call) error {
	expr, err := s.parse(c)
	if err != nil {
		return err
	}
	return c.replyWith(syntaxTree(expr))
}

// parse returns the query, and reserves the memory for showing it.
func (s *server) parse(c *call) (parser.Expr, error) {
	text := c.Form.Get("query")
	expr, err := s.Parser.ParseExpr(text)
	if c.check("query", err); c.err != nil {
		return nil, c.err
	}
	var item parser.Item
	var tokens int64
	for lexer := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR; tokens++ {
		lexer.NextItem(&item)
	}
	return expr, c.account.Reserve(bytesPerToken * tokens)
}

// formatWork estimates the bytes that Pretty copies, which cannot be interrupted. It prints each node
// once for each node above it. A part of a duration counts as long as the node around it.
func formatWork(node parser.Node, depth, around int64) int64 {
	const perNode = 512 // the fixed cost of printing one
	var children []parser.Node
	var durations []*parser.DurationExpr
	length := around
	if e, ok := node.(*parser.DurationExpr); ok {
		children = []parser.Node{e.LHS, e.RHS}
	} else if node != nil {
		span := node.PositionRange()
		children, length = parser.Children(node), int64(span.End-span.Start)
	}
	switch e := node.(type) {
	case *parser.VectorSelector:
		durations = append(durations, e.OriginalOffsetExpr)
	case *parser.MatrixSelector:
		durations = append(durations, e.RangeExpr)
	case *parser.SubqueryExpr:
		durations = append(durations, e.RangeExpr, e.StepExpr, e.OriginalOffsetExpr)
	}
	for _, duration := range durations {
		if duration != nil {
			children = append(children, duration)
		}
	}
	work := depth * (max(length, 0) + perNode)
	for _, child := range children {
		if work <= mostFormatWork {
			work += formatWork(child, depth+1, length)
		}
	}
	return work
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
