package plan

import (
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// Subtotals are an aggregation with fewer matchers than some others, and with those matchers' labels in its grouping. The
// others follow from its groups: sum(x{code="500"}) is one row of sum by (code) (x), and sum(x) is the sum of all.
type Subtotals struct {
	Finer  *Node // for the shards; it has a Key
	Totals []Total
}

// A Total says how one aggregation follows from Subtotals.
type Total struct {
	Of       *Node
	Matchers []*labels.Matcher // that its groups satisfy
	Operator *Node             // aggregates those groups
}

// Subtotals returns one aggregation that stands for all that n reads, or nil. n must be an aggregation of a Scan, or the operator
// at which several meet, like the sides of an error ratio, one of which selects all series of the others.
//
// With anyExcluded, the subtotals serve whichever values n's matchers exclude, and are nil unless some do.
func (p *Plan) Subtotals(n *Node, anyExcluded bool) *Subtotals {
	all := p.alikeAggregations(n)
	if len(all) == 0 || len(all) == 1 && !anyExcluded {
		return nil
	}
	matchersOf := func(m *Node) []*labels.Matcher { return m.Operand().Selector.LabelMatchers }
	widest := slices.MinFunc(all, func(a, b *Node) int { return len(matchersOf(a)) - len(matchersOf(b)) })
	w := Widening{plan: p, scan: widest.Operand()}
	for i, m := range matchersOf(widest) {
		if anyExcluded && (m.Type == labels.MatchNotEqual || m.Type == labels.MatchNotRegexp) && m.Value != "" {
			w.dropped |= 1 << i
		} else if slices.ContainsFunc(all, func(other *Node) bool { return !hasMatcher(matchersOf(other), m) }) {
			return nil
		}
	}
	if anyExcluded && w.dropped == 0 {
		return nil
	}
	wider, _ := w.Scan()
	s, finer := &Subtotals{Finer: new(*widest)}, *widest.Expr.(*parser.AggregateExpr)
	finer.Grouping = slices.Clone(finer.Grouping)
	for _, one := range all {
		total := Total{Of: one, Operator: one.ofSubtotals()}
		for _, m := range matchersOf(one) {
			if hasMatcher(wider.Selector.LabelMatchers, m) {
				continue
			}
			if !p.filters(m) || !model.LegacyValidation.IsValidLabelName(m.Name) {
				return nil
			}
			total.Matchers, finer.Grouping = append(total.Matchers, m), append(finer.Grouping, m.Name)
		}
		s.Totals = append(s.Totals, total)
	}
	slices.Sort(finer.Grouping)
	finer.Grouping = slices.Compact(finer.Grouping)
	source, key := finer, *wider.Key
	source.Expr, key.Text = wider.source, fmt.Sprintf("#%s by %q %s", finer.Op, finer.Grouping, key.Text)
	s.Finer.Expr, s.Finer.source, s.Finer.Inputs, s.Finer.Key = &finer, &source, []*Node{wider}, &key
	return s
}

// alikeAggregations returns the aggregations by which n reads, if they differ only in their matchers, and have n's steps.
func (p *Plan) alikeAggregations(n *Node) (all []*Node) {
	const mostNodes = 32
	meets := len(n.Inputs) == 2 && n.Inputs[0].reads && n.Inputs[1].reads
	if p.Node(n.ID) != n || n.ID-n.First > mostNodes || !meets && !n.hasSubtotals() {
		return nil
	}
	scans := 0
	for _, m := range p.nodes[n.First : n.ID+1] {
		switch {
		case m.Once || !m.Divisible || m.Kind == Raw || m.Subquery() != nil:
			return nil
		case m.Kind == Scan:
			scans++
		case m.hasSubtotals():
			all = append(all, m)
		}
	}
	if len(all) != scans {
		return nil
	}
	form := func(m *Node) string { return fmt.Sprint(m.Expr, withMatchers(m.Operand(), nil).Expr, p.settings(m)) }
	for i := 1; i < len(all); i++ {
		if form(all[i]) != form(all[0]) {
			return nil
		}
	}
	return all
}

// hasSubtotals reports whether n is an aggregation of one Scan, whose groups can be aggregated again.
func (n *Node) hasSubtotals() bool {
	e, ok := n.Expr.(*parser.AggregateExpr)
	again := []parser.ItemType{parser.SUM, parser.COUNT, parser.MIN, parser.MAX, parser.GROUP}
	return ok && n.Merges() && !e.Without && slices.Contains(again, e.Op) && n.Operand().Kind == Scan && n.Operand().widens()
}

// ofSubtotals returns the operator that makes an aggregation's value from subtotals.
func (n *Node) ofSubtotals() *Node {
	e := *n.Expr.(*parser.AggregateExpr)
	if e.Op != parser.COUNT {
		return n
	}
	sum := *n
	e.Op, sum.Expr = parser.SUM, &e
	return &sum
}
