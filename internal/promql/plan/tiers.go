package plan

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// At an instant, Prometheus's engine passes series from one operator to the next in order. The order in
// which a selector has them is an accident of storage, but "or", a fill, a sort and a ranking each put
// some before others. That decides the ties of a ranking or a sort above them, and the warning of a sum. So there, rows have a
// tier (steps.Row.Tier): the engine meets lower tiers first, and the rows of one tier in any order.

// rankedTiers is more than the rows that a sort or a ranking can have, each in a tier of its own.
const rankedTiers = 1 << 32

// wantsTiers is for an operator that follows the order. It has the operators below give their rows tiers, if they can have several.
func (b *builder) wantsTiers() {
	if b.span.Start == b.span.End && b.vectorInput().giveTiers() > 1 {
		b.Tiered, b.Divisible = true, false
	}
}

// MayFixOrderFor reports whether the query may fix the order in which the operator with an ID meets its series.
func (p *Plan) MayFixOrderFor(id int) bool {
	n := p.Node(id)
	if n == nil || !contains(n.source, upstream.FixesOrder) {
		return false
	}
	return n.instant || upstream.Query{Expr: p.Root.source, Start: p.span.Start, End: p.span.End, Step: p.span.Step}.HasOrderInARange()
}

// vectorInput returns the first input that is a vector, or nil.
func (n *Node) vectorInput() *Node {
	if i := slices.IndexFunc(n.Inputs, func(in *Node) bool { return in.Expr.Type() == parser.ValueTypeVector }); i >= 0 {
		return n.Inputs[i]
	}
	return nil
}

// giveTiers returns how many tiers the rows of a vector can have. It marks the operators that must pass them on.
func (n *Node) giveTiers() int64 {
	if !n.instant {
		return 1
	}
	tiers := n.countTiers()
	if tiers > 1 {
		n.Tiered, n.Divisible, n.Key = true, false, nil // The cache keeps no tiers.
	}
	return tiers
}

func (n *Node) countTiers() int64 {
	switch e := n.Expr.(type) {
	case *parser.Call:
		if class := classes[e.Func.Name]; n.Kind != Raw && (class == perHistogram || class == absence || class == enriches || n.Counts()) {
			return 1 // The engine has these in the order of a map.
		}
	case *parser.AggregateExpr:
		if e.Op == parser.COUNT_VALUES {
			return 1
		}
	}
	switch m := n.Matching(); {
	case n.Kind == Raw && (n.Ordered || contains(n.Expr, upstream.FixesOrder)), orders(n.Expr), n.Ranks() && n.Tiered:
		return rankedTiers
	case n.vectorInput() == nil:
		return 1
	case m == nil:
		return n.vectorInput().giveTiers()
	}
	many, one := n.Sides()
	tiers, fills := n.Inputs[many].giveTiers(), n.Matching().FillValues
	if n.Expr.(*parser.BinaryExpr).Op == parser.LOR || [...]*float64{fills.LHS, fills.RHS}[many] != nil {
		n.LaterTier = tiers
		tiers += n.Inputs[one].giveTiers()
	}
	return tiers
}
