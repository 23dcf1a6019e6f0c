package plan

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// A store evaluates a fragment on the assumption that the planner built it. The
// checks in this file hold a decoded fragment to the shapes that the planner makes.

var errShape = errors.New("its operators and inputs do not fit together")

func (f *Fragment) check() error {
	if f.Output > SendSamples && f.SizeOnly || f.inputs > 0 && !f.SizeOnly && !f.hasInputsOf(f.Root, f.Grid) {
		return errShape
	}
	return nil
}

func (p *Program) check() error {
	if p.Output == SendState && p.Root.Kind != Aggregate || !p.Root.wellFormed() {
		return errShape
	}
	return nil
}

// wellFormed reports whether each operator from n down is of its kind, and has the inputs that it reads.
func (n *Node) wellFormed() bool {
	if n.Kind == Broadcast || !n.fitsKind() {
		return false
	}
	read, ok := make([]bool, len(n.Inputs)), true
	parser.Inspect(n.Expr, func(node parser.Node, path []parser.Node) error {
		selector, isSelector := node.(*parser.VectorSelector)
		if !isSelector || selector == n.Selector {
			return nil
		}
		i, isInput := inputOf(selector)
		if !isInput || i >= len(read) || read[i] || len(path) == 0 {
			ok = false
			return nil
		}
		// The root sends scalars and the build sides of joins, and the shards compute the rest.
		call, _ := path[len(path)-1].(*parser.Call)
		if scalar := call != nil && call != n.Expr && call.Func.Name == "scalar"; scalar || n.IsBuildSide(i) {
			ok = ok && n.Inputs[i].Kind == Broadcast
		} else {
			ok = ok && n.Inputs[i].wellFormed()
		}
		read[i] = true
		return nil
	})
	return ok && !slices.Contains(read, false)
}

func (n *Node) fitsKind() bool {
	isInput := func(e parser.Expr, want int) bool {
		selector, ok := e.(*parser.VectorSelector)
		if !ok {
			return false
		}
		i, ok := inputOf(selector)
		return ok && i == want
	}
	switch e := n.Expr.(type) {
	case *parser.VectorSelector:
		return n.Kind == Scan
	case *parser.UnaryExpr:
		return n.Kind == Apply && isInput(e.Expr, 0)
	case *parser.BinaryExpr:
		if e.VectorMatching == nil {
			return n.Kind == Apply && (isInput(e.LHS, 0) || isInput(e.RHS, len(n.Inputs)-1))
		}
		return (n.Kind == Apply || n.Kind == Join) && isInput(e.LHS, 0) && isInput(e.RHS, 1)
	case *parser.AggregateExpr:
		_, isNumber := Number(e.Param)
		_, isString := e.Param.(*parser.StringLiteral)
		if e.Param != nil && !isNumber && !isString && (len(n.Inputs) != 2 || e.Op == parser.COUNT_VALUES) {
			return false
		}
		return (n.Kind == Apply && e.Op == parser.LIMIT_RATIO || n.Kind == Aggregate && e.Op != parser.LIMIT_RATIO) && isInput(e.Expr, len(n.Inputs)-1)
	case *parser.Call:
		switch n.Kind {
		case Aggregate:
			return e.Func.Name == "scalar" && isInput(e.Args[0], 0)
		case Scan:
			return slices.ContainsFunc(e.Args, func(arg parser.Expr) bool {
				matrix, ok := arg.(*parser.MatrixSelector)
				return arg == n.Selector || ok && matrix.VectorSelector == n.Selector
			})
		}
		return n.Kind == Apply && e.Type() == parser.ValueTypeVector && classes[e.Func.Name] != enriches
	}
	return false
}

// hasInputsOf reports whether f carries a build side for each join from n down, and a value for each step of each scalar.
func (f *Fragment) hasInputsOf(n *Node, g steps.Grid) bool {
	for i, in := range n.Inputs {
		switch g := n.InputGrid(i, g); {
		case in.Kind != Broadcast:
			if !f.hasInputsOf(in, g) {
				return false
			}
		case n.IsBuildSide(i) != (f.Inputs[in.InputIndex].BuildSide != nil), !n.IsBuildSide(i) && len(f.Inputs[in.InputIndex].Scalar) != g.Len:
			return false
		}
	}
	return true
}
