package scan

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"github.com/fanoutdb/fanout/internal/promql/kernel"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// A pipeline is a subtree that kernels can run one series at a time: a selector
// or a function of one, then operators with scalars, among which may be one
// join with a broadcast build side.
type pipeline struct {
	leaf          *plan.Node
	function      string // empty for a plain selector
	read          kernel.Func
	offset, width int64
	wantsCounter  bool // the function remarks on names that are not a counter's

	stages []stage
	join   int // its index in stages, or -1

	// Which stage drops the name does not matter, as no join here reads or copies one.
	dropsName bool
}

// A stage is a binary operator. Its other operand is a number, or what the
// root has sent as an input.
type stage struct {
	kernel.Operator
	node   *plan.Node
	number float64
	input  int // or -1
}

// compile returns the pipeline that computes n, or nil if there is none.
func compile(n *plan.Node, lookback time.Duration) *pipeline {
	if n.Once {
		return nil
	}
	if n.Kind == plan.Scan {
		return compileScan(n, lookback)
	}
	operand, st, ok := compileStage(n)
	if !ok {
		return nil
	}
	p := compile(operand, lookback)
	if p == nil || n.Kind == plan.Join && p.join >= 0 {
		return nil
	}
	if n.Kind == plan.Join {
		p.join = len(p.stages)
	}
	p.stages, p.dropsName = append(p.stages, st), p.dropsName || !st.Filters()
	return p
}

func compileScan(n *plan.Node, lookback time.Duration) *pipeline {
	v := n.Selector
	if v.Timestamp != nil || v.Anchored || v.Smoothed || lookback%time.Millisecond != 0 {
		return nil
	}
	p := &pipeline{leaf: n, read: kernel.Select, offset: v.OriginalOffset.Milliseconds(), width: lookback.Milliseconds(), join: -1}
	if call, ok := n.Expr.(*parser.Call); ok {
		name := call.Func.Name
		p.function = name
		if p.read = kernel.Lookup(name); p.read == nil || len(call.Args) > 1 {
			return nil
		}
		p.width = call.Args[0].(*parser.MatrixSelector).Range.Milliseconds()
		p.dropsName, p.wantsCounter = name != "last_over_time" && name != "first_over_time", name == "rate" || name == "increase"
	}
	return p
}

// compileStage returns the stage that computes n from one of its inputs.
func compileStage(n *plan.Node) (operand *plan.Node, st stage, ok bool) {
	st = stage{node: n, input: -1}
	switch e := n.Expr.(type) {
	case *parser.UnaryExpr:
		st.Operator, _ = kernel.LookupOperator(parser.MUL, false)
		st.number = -1
		return n.Inputs[0], st, e.Op == parser.SUB
	case *parser.BinaryExpr:
		if st.Operator, ok = kernel.LookupOperator(e.Op, e.ReturnBool); !ok {
			return nil, st, false
		}
		row := 0 // which input it is
		switch {
		case n.Kind == plan.Join:
			row, _ = n.Sides()
			st.Swap, st.KeepOther = row == 1, row == 1
			ok = !slices.ContainsFunc(slices.Concat(n.Matching().MatchingLabels, n.Matching().Include), schema.IsMetadataLabel)
		case e.LHS.Type() == parser.ValueTypeScalar:
			row, st.Swap = len(n.Inputs)-1, true
			st.number, _ = plan.Number(e.LHS)
		case e.RHS.Type() == parser.ValueTypeScalar:
			st.number, _ = plan.Number(e.RHS)
		default: // it pairs series of this shard
			return nil, st, false
		}
		if len(n.Inputs) == 2 {
			st.input = n.Inputs[1-row].InputIndex
		}
		return n.Inputs[row], st, ok
	}
	return nil, st, false
}

// matching returns the join's, or nil.
func (p *pipeline) matching() *parser.VectorMatching {
	if p.join < 0 {
		return nil
	}
	return p.stages[p.join].node.Matching()
}
