package plan

import (
	"regexp"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/pattern"
)

// Rules and dashboards make tens of thousands of fragments out of a few hundred
// programs and regular expressions. A store keeps those, and fragments share
// them: they are read only.
var (
	programs, _ = lru.New[string, *Program](1024)
	patterns, _ = lru.New[labels.Matcher, *labels.Matcher](256)
)

// longestKept is in bytes of text.
const longestKept = 1024

// expands finds the repeats and classes that can make a short expression large. The ${1} of a label_replace is none.
var expands = regexp.MustCompile(`(^|[^$])\{[0-9]\}|[0-9,][0-9]\}|,\}|\\[pP]`)

func small(text string) bool { return len(text) <= longestKept && !expands.MatchString(text) }

func programOf(encoded []byte) (*Program, error) {
	key := string(encoded)
	if p, ok := programs.Get(key); ok {
		return p, nil
	}
	p, err := decodeProgram(encoded)
	if err == nil && small(key) {
		programs.Add(key, p)
	}
	return p, err
}

// newPattern does not compile a list of values, which only a pattern.Matcher can then match.
func newPattern(t labels.MatchType, name, value string) (*labels.Matcher, error) {
	if pattern.IsList(value) {
		return &labels.Matcher{Type: t, Name: name, Value: value}, nil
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
