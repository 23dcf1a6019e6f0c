package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// A Widening is a Scan without some of its matchers. A Scan makes each row from series that have that row's labels, the
// reserved ones and those of HA senders aside. So its rows are those of the wider Scan that satisfy the matchers which were left out.
type Widening struct {
	// Series is equal for widenings that select the same series, and Rows for those that also make the same rows.
	// They are hashes, so no answer may depend on them.
	Series, Rows uint64

	plan    *Plan
	scan    *Node
	dropped uint64 // a bit for each matcher
}

// filters reports whether the rows that a Scan has with a matcher are those that it has without it, and that satisfy it.
func (p *Plan) filters(m *labels.Matcher) bool {
	return !strings.HasPrefix(m.Name, model.ReservedLabelPrefix) && !p.namesSender(m)
}

func (p *Plan) namesSender(m *labels.Matcher) bool { return p.IsReplicaLabel(m.Name) }

// IsReplicaLabel reports whether a label names the senders of HA groups. Matchers of it do not divide a selector's series.
func (p *Plan) IsReplicaLabel(name string) bool {
	return slices.Contains(p.options.ReplicaLabels, name)
}

// WithReplicaLabels returns a plan of the same query that knows of these too. That is p if it has them all.
func (p *Plan) WithReplicaLabels(names []string) (*Plan, error) {
	if !slices.ContainsFunc(names, func(name string) bool { return !p.IsReplicaLabel(name) }) {
		return p, nil
	}
	options := p.options
	options.ReplicaLabels = slices.Concat(options.ReplicaLabels, names)
	return newPlan(p.Text, p.span, options, p.goal)
}

func (p *Plan) selectsSender(node parser.Node) bool {
	selector, ok := node.(*parser.VectorSelector)
	return ok && slices.ContainsFunc(selector.LabelMatchers, p.namesSender)
}

// ScansSender reports whether the shards evaluate a selector that has a matcher of a replica label.
func (p *Plan) ScansSender() bool {
	return slices.ContainsFunc(p.nodes, func(n *Node) bool {
		return n.Kind == Scan && p.selectsSender(n.Selector)
	})
}

// mostChoices bounds the matchers that are tried both kept and left out.
const mostChoices = 4

// Widenings returns the ways to widen a Scan, the narrowest first. That one may be the Scan itself.
// All of them lack the matchers that only exclude something, since those rarely exclude much.
func (p *Plan) Widenings(scan *Node) []Widening {
	matchers := scan.Selector.LabelMatchers
	if !scan.widens() {
		return nil
	}
	narrowest := Widening{Series: xxhash.Sum64String(p.Tenants.Key()), plan: p, scan: scan}
	var choices []int
	for i, m := range matchers {
		switch {
		case !p.filters(m):
		case picksValues(m) && len(choices) < mostChoices:
			choices = append(choices, i)
		case !picksValues(m):
			narrowest.dropped |= 1 << i
			continue
		}
		narrowest.Series += hashOf(m)
	}
	narrowest.Rows = narrowest.Series + xxhash.Sum64String(withMatchers(scan, nil).Expr.String()+p.settings(scan))
	all := []Widening{narrowest}
	for _, i := range choices {
		hash := hashOf(matchers[i])
		for _, w := range all {
			all = append(all, Widening{w.Series - hash, w.Rows - hash, p, scan, w.dropped | 1<<i})
		}
	}
	return all
}

func (n *Node) widens() bool {
	matchers := n.Selector.LabelMatchers
	return len(n.Inputs) == 0 && n.Divisible && !n.Once && !n.Tiered && len(matchers) <= 64 && slices.ContainsFunc(matchers, NamesMetric)
}

// NamesMetric reports whether a matcher selects just one metric.
func NamesMetric(m *labels.Matcher) bool {
	return m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual && m.Value != ""
}

func picksValues(m *labels.Matcher) bool {
	return m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp && m.Value != ".*" && m.Value != ".+"
}

func hashOf(m *labels.Matcher) uint64 { return xxhash.Sum64String(m.Name + m.Type.String() + m.Value) }

func withMatchers(scan *Node, matchers []*labels.Matcher) *Node {
	n := *scan
	n.Expr = upstream.Clone(scan.Expr, func(_, copied *parser.VectorSelector) {
		n.Selector, copied.LabelMatchers = copied, matchers
	})
	n.source, n.Key = n.Expr, nil
	return &n
}

// Scan returns the wider Scan, which has a Key, and the matchers that it lacks.
func (w Widening) Scan() (wider *Node, dropped []*labels.Matcher) {
	var kept []*labels.Matcher
	for i, m := range w.scan.Selector.LabelMatchers {
		if w.dropped&(1<<i) == 0 {
			kept = append(kept, m)
		} else {
			dropped = append(dropped, m)
		}
	}
	wider = withMatchers(w.scan, kept)
	mint, maxt := window(wider.source, Span{}, w.plan.Lookback)
	// No query has this text, or it could wait for its own result.
	text := fmt.Sprint("#rows ", wider.source, w.plan.settings(w.scan))
	wider.Key = &Key{Text: text, Back: -mint, Ahead: maxt, Selectors: [][]*labels.Matcher{kept}, Passing: true}
	return wider, dropped
}
