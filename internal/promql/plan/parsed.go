package plan

import (
	"regexp"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// Rules and dashboards make tens of thousands of programs out of a few hundred
// operators and regular expressions. A store keeps those, and fragments share
// them: they are read only.
var (
	operators, _ = lru.New[string, parser.Expr](2048)
	patterns, _  = lru.New[labels.Matcher, *labels.Matcher](512)
)

// longestKept is in bytes of text.
const longestKept = 512

// expands finds the repeats and classes that can make a short expression large.
var expands = regexp.MustCompile(`[0-9,]\}|\\[pP]`)

func small(text string) bool { return len(text) <= longestKept && !expands.MatchString(text) }

func parseOperator(text string) (parser.Expr, error) {
	if expr, ok := operators.Get(text); ok {
		return expr, nil
	}
	expr, err := AllFeatures.unmeasured().ParseExpr(text)
	if err != nil {
		return nil, err
	}
	if numberOperands(expr); small(text) {
		operators.Add(text, expr)
	}
	return expr, nil
}

func newMatcher(t labels.MatchType, name, value string) (*labels.Matcher, error) {
	if t == labels.MatchEqual || t == labels.MatchNotEqual {
		return labels.NewMatcher(t, name, value)
	}
	key := labels.Matcher{Type: t, Name: name, Value: value}
	if m, ok := patterns.Get(key); ok {
		return m, nil
	}
	m, err := labels.NewMatcher(t, name, value)
	if err == nil && small(name+value) {
		patterns.Add(key, m)
	}
	return m, err
}
