package plan

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A Variant is an aggregation seen as a template, filled in with the value of one equality matcher. Variants of one
// template can be fused: sum(x{job="a"}) and sum(x{job="b"}) are the two rows of sum by (job) (x{job=~"a|b"}).
type Variant struct {
	Template     string
	Label, Value string
	// Hidden says that the aggregation's own rows lack the label.
	Hidden bool

	plan *Plan
	node *Node
}

// Variants returns each way in which n, a node of an instant query, can be fused with others.
func (p *Plan) Variants(n *Node) (variants []Variant) {
	e, ok := n.source.(*parser.AggregateExpr)
	if !ok || !n.Merges() || e.Param != nil || n.Tiered {
		return nil
	}
	nodes := p.nodes[n.First:n.ID]
	first := slices.IndexFunc(nodes, func(m *Node) bool { return m.Kind == Scan })
	if first < 0 || slices.ContainsFunc(nodes, func(m *Node) bool { return m.Kind == Raw }) {
		return nil
	}
	const most = 16 // Each prints the whole of n.
	matchers := nodes[first].Selector.LabelMatchers
	for _, m := range matchers[:min(len(matchers), most)] {
		if m.Type != labels.MatchEqual || m.Value == "" || !topology.Hashed(m.Name) {
			continue
		}
		v := Variant{Label: m.Name, Value: m.Value, Hidden: slices.Contains(e.Grouping, m.Name) == e.Without, plan: p, node: n}
		f := fuser{Variant: v, matcher: &labels.Matcher{Type: labels.MatchEqual, Name: m.Name}}
		if fused := f.aggregation(); !f.mixes {
			v.Template = fmt.Sprintf("%q %s%s", m.Name, fused, p.settings(n))
			variants = append(variants, v)
		}
	}
	return variants
}

// Fuse plans v's template for several values at once. Each row of the result has the label.
func (v Variant) Fuse(values []string) (*Plan, error) {
	quoted := make([]string, len(values))
	for i, value := range values {
		quoted[i] = regexp.QuoteMeta(value)
	}
	matcher, err := labels.NewMatcher(labels.MatchRegexp, v.Label, strings.Join(quoted, "|"))
	if err != nil {
		return nil, err
	}
	f := fuser{Variant: v, matcher: matcher}
	expr := f.aggregation()
	p := &Plan{Text: expr.String(), Grid: v.plan.Grid, Instant: true, Lookback: v.plan.Lookback, Tenants: v.plan.Tenants, options: v.plan.options, approximable: f.approximable}
	p.mint, p.maxt = window(expr, SpanOf(p.Grid), p.Lookback)
	p.Root = p.build(expr, SpanOf(p.Grid))
	return p, nil
}

// A fuser copies a variant's expression with another matcher in each selector. That is right if every
// row keeps the label on its way up, and never meets a row that has another value of it.
type fuser struct {
	Variant
	matcher      *labels.Matcher
	mixes        bool          // it has met something that is not known to be so
	approximable []parser.Expr // the copies of those of the variant's plan
}

func (f *fuser) aggregation() parser.Expr {
	e := *f.node.source.(*parser.AggregateExpr)
	e.Expr = f.copy(e.Expr)
	if e.Without {
		e.Grouping = slices.DeleteFunc(slices.Clone(e.Grouping), func(name string) bool { return name == f.Label })
	} else {
		e.Grouping = f.withLabel(e.Grouping)
	}
	if !f.node.Replays {
		f.approximable = append(f.approximable, &e)
	}
	return &e
}

func (f *fuser) withLabel(names []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(names), f.Label))))
}

func (f *fuser) copy(expr parser.Expr) parser.Expr {
	if t := expr.Type(); t == parser.ValueTypeScalar || t == parser.ValueTypeString {
		f.mixes = f.mixes || len(parser.ExtractSelectors(expr)) > 0
		return expr
	}
	switch e := expr.(type) {
	case *parser.VectorSelector:
		return f.selector(*e)
	case *parser.MatrixSelector:
		c := *e
		c.VectorSelector = f.copy(e.VectorSelector)
		return &c
	case *parser.SubqueryExpr:
		c := *e
		c.Expr = f.copy(e.Expr)
		f.mixes = f.mixes || e.Timestamp != nil
		return &c
	case *parser.ParenExpr:
		return &parser.ParenExpr{Expr: f.copy(e.Expr)}
	case *parser.UnaryExpr:
		return &parser.UnaryExpr{Op: e.Op, Expr: f.copy(e.Expr)}
	case *parser.BinaryExpr:
		return f.binary(*e)
	case *parser.Call:
		return f.call(e)
	}
	f.mixes = true
	return expr
}

func (f *fuser) selector(e parser.VectorSelector) parser.Expr {
	i := slices.IndexFunc(e.LabelMatchers, func(m *labels.Matcher) bool {
		return m.Type == labels.MatchEqual && m.Name == f.Label && m.Value == f.Value
	})
	if i < 0 || e.Timestamp != nil {
		f.mixes = true
		return &e
	}
	e.LabelMatchers = slices.Clone(e.LabelMatchers)
	e.LabelMatchers[i] = f.matcher
	return &e
}

func (f *fuser) binary(e parser.BinaryExpr) parser.Expr {
	e.LHS, e.RHS = f.copy(e.LHS), f.copy(e.RHS)
	if e.LHS.Type() == parser.ValueTypeScalar || e.RHS.Type() == parser.ValueTypeScalar {
		return &e
	}
	m := *e.VectorMatching
	e.VectorMatching = &m
	switch {
	case m.FillValues.LHS != nil || m.FillValues.RHS != nil || slices.Contains(m.Include, f.Label):
		f.mixes = true
	case slices.Contains(m.MatchingLabels, f.Label) == m.On: // it matches on the label already
	case m.On && m.Card != parser.CardOneToOne: // whose result has only the labels that it matches on
		m.MatchingLabels = f.withLabel(m.MatchingLabels)
	default:
		f.mixes = true
	}
	return &e
}

func (f *fuser) call(e *parser.Call) parser.Expr {
	switch classes[e.Func.Name] {
	case perSeries, perSample, perHistogram:
	case rewrites:
		destination, _ := unwrap(e.Args[1])
		f.mixes = f.mixes || stringOf(destination) == f.Label
	default:
		f.mixes = true
	}
	// The hour, say, makes a vector from nothing if it has no argument.
	f.mixes = f.mixes || !slices.ContainsFunc(e.Args, isSeries)
	c := &parser.Call{Func: e.Func}
	for _, arg := range e.Args {
		c.Args = append(c.Args, f.copy(arg))
	}
	if slices.Contains(f.plan.approximable, parser.Expr(e)) {
		f.approximable = append(f.approximable, c)
	}
	return c
}
