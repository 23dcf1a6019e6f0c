package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// Subtotals are an aggregation with fewer matchers than another, and with their labels in its grouping. The other's value is
// that of the groups which satisfy those matchers: sum(x{code="500"}) is one row of sum by (code) (x), and sum(x) is their sum.
type Subtotals struct {
	Finer   *Node             // for the shards; it has a Key
	Dropped []*labels.Matcher // which its groups must satisfy
	Total   *Node             // aggregates those groups
}

// hasSubtotals reports whether n is an aggregation of one Scan, whose groups can be aggregated again.
func (n *Node) hasSubtotals() bool {
	e, ok := n.Expr.(*parser.AggregateExpr)
	if !ok || !n.Merges() || e.Without || n.Tiered || n.Once || !n.Divisible {
		return false
	}
	again := []parser.ItemType{parser.SUM, parser.COUNT, parser.MIN, parser.MAX, parser.GROUP}
	return slices.Contains(again, e.Op) && n.Operand().Kind == Scan && n.Operand().widens()
}

// SubtotalsOfQuery returns subtotals that serve n and another aggregation of the same query, as for the two sides of an error ratio.
func (p *Plan) SubtotalsOfQuery(n *Node) *Subtotals {
	const mostNodes = 64 // Each is compared with each.
	if len(p.nodes) > mostNodes || p.Node(n.ID) != n || !n.hasSubtotals() {
		return nil
	}
	rowsOf := func(m *Node) string { return withMatchers(m.Operand(), nil).Expr.String() + p.settings(m) }
	all := slices.Clip(n.Operand().Selector.LabelMatchers)
	common := slices.Clone(all)
	for _, m := range p.nodes {
		if m != n && m.hasSubtotals() && m.Expr.String() == n.Expr.String() && rowsOf(m) == rowsOf(n) {
			theirs := m.Operand().Selector.LabelMatchers
			all = append(all, theirs...)
			common = slices.DeleteFunc(common, func(x *labels.Matcher) bool { return !hasMatcher(theirs, x) })
		}
	}
	// One of them must read all of the series anyway.
	readsAll := func(m *Node) bool {
		return m.Kind == Scan && !slices.ContainsFunc(m.Selector.LabelMatchers, func(x *labels.Matcher) bool { return !hasMatcher(common, x) })
	}
	if !slices.ContainsFunc(p.nodes, readsAll) {
		return nil
	}
	return p.subtotals(n, slices.DeleteFunc(slices.Clone(all), func(x *labels.Matcher) bool { return hasMatcher(common, x) }))
}

// SubtotalsOfExcluded returns subtotals that serve n whichever values its matchers exclude, or nil if it has none that do.
func (p *Plan) SubtotalsOfExcluded(n *Node) *Subtotals {
	if p.Node(n.ID) != n || !n.hasSubtotals() {
		return nil
	}
	return p.subtotals(n, slices.DeleteFunc(slices.Clone(n.Operand().Selector.LabelMatchers), func(m *labels.Matcher) bool {
		return m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp || m.Value == ""
	}))
}

// subtotals returns those of n without some matchers, which it need not have.
func (p *Plan) subtotals(n *Node, without []*labels.Matcher) *Subtotals {
	if len(without) == 0 {
		return nil
	}
	finer, total := *n.Expr.(*parser.AggregateExpr), *n.Expr.(*parser.AggregateExpr)
	finer.Grouping = slices.Clone(finer.Grouping)
	for _, m := range without {
		if strings.HasPrefix(m.Name, model.ReservedLabelPrefix) || m.Name == "" {
			return nil
		}
		finer.Grouping = append(finer.Grouping, m.Name)
	}
	slices.Sort(finer.Grouping)
	finer.Grouping = slices.Compact(finer.Grouping)
	if total.Op == parser.COUNT {
		total.Op = parser.SUM
	}
	w := Widening{plan: p, scan: n.Operand()}
	for i, m := range w.scan.Selector.LabelMatchers {
		if hasMatcher(without, m) {
			w.dropped |= 1 << i
		}
	}
	wider, dropped := w.Scan()
	source, key := finer, *wider.Key
	source.Expr, key.Text = wider.source, fmt.Sprintf("#%s by %q %s", finer.Op, finer.Grouping, key.Text)

	s := &Subtotals{Finer: new(*n), Dropped: dropped, Total: new(*n)}
	s.Finer.Expr, s.Finer.source, s.Finer.Inputs, s.Finer.Key = &finer, &source, []*Node{wider}, &key
	s.Total.Expr = &total
	return s
}
