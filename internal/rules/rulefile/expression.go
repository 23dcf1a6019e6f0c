package rulefile

import (
	"reflect"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/cluster/rulestate"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// An Expression is what is kept of a rule's once it has been parsed. It is only text, since a compiled regular expression may take
// thousands of times as much. Whoever parses it again reserves TreeBytes.
type Expression struct {
	Query       string // as Prometheus prints it
	Selectors   []Selector
	ReadsAlerts bool // it may read the series of some alert
	TreeBytes   int64
}

// A Selector has matchers that are not compiled, so they can only be printed.
type Selector []*labels.Matcher

func expressionOf(expr parser.Expr, depth int) *Expression {
	e := &Expression{Query: expr.String(), TreeBytes: plan.TextBytes(0, depth) + reachable(reflect.ValueOf(expr), map[uintptr]bool{})}
	for _, compiled := range selectorsOf(expr) {
		selector := make(Selector, len(compiled))
		for i, m := range compiled {
			selector[i] = &labels.Matcher{Type: m.Type, Name: strings.Clone(m.Name), Value: strings.Clone(m.Value)}
		}
		e.Selectors = append(e.Selectors, selector)
		for _, metric := range []string{rulestate.AlertsMetric, rulestate.ActiveAtMetric} {
			e.ReadsAlerts = e.ReadsAlerts || mayMatch(compiled, labels.FromStrings(model.MetricNameLabel, metric))
		}
	}
	return e
}

func (e *Expression) bytes() int64 { return reachable(reflect.ValueOf(e), map[uintptr]bool{}) }

// selectorsOf returns those that an expression has, and the one that info() implies.
func selectorsOf(expr parser.Expr) [][]*labels.Matcher {
	selectors := parser.ExtractSelectors(expr)
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if call, ok := node.(*parser.Call); ok && call.Func.Name == "info" {
			selectors = append(selectors, SelectorOf(labels.FromStrings(model.MetricNameLabel, "target_info")))
		}
		return nil
	})
	return selectors
}

// metric returns the only one that the selector may match, or "" if it does not name one.
func (s Selector) metric() string {
	for _, m := range s {
		if m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual {
			return m.Value
		}
	}
	return ""
}

// on returns the matchers of some labels.
func (s Selector) on(names map[string]bool) Selector {
	return slices.DeleteFunc(slices.Clone(s), func(m *labels.Matcher) bool { return !names[m.Name] })
}

func (s Selector) compile() (matchers []*labels.Matcher) {
	for _, m := range s {
		matchers = append(matchers, labels.MustNewMatcher(m.Type, m.Name, m.Value)) // The parser has compiled it once.
	}
	return matchers
}
