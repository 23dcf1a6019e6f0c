package pattern

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
)

// IsList reports whether an expression only spells out some values, none of them empty. A dashboard's variable
// becomes one, such as (10\.0\.0\.1:80|10\.0\.0\.2:80). A Matcher need not have such an expression compiled, which
// takes 6 µs for each value.
func IsList(expr string) bool { return splitList(expr, func(string) {}) }

// splitList visits each value of a list, still escaped. If it returns false, the expression was no list after all.
func splitList(expr string, visit func(string)) bool {
	if strings.ContainsRune(expr, utf8.RuneError) { // which also matches bytes that are not UTF-8
		return false
	}
	if last := len(expr) - 1; last > 0 && expr[0] == '(' && expr[last] == ')' {
		expr = expr[1:last]
	}
	start := 0
	for i := 0; i < len(expr); i++ {
		switch expr[i] {
		case '\\':
			i++
			if i == len(expr) || strings.IndexByte(`\.+*?()|[]{}^$-/:`, expr[i]) < 0 {
				return false
			}
		case '|':
			if i == start {
				return false
			}
			visit(expr[start:i])
			start = i + 1
		case '.', '+', '*', '?', '(', ')', '[', ']', '{', '}', '^', '$':
			return false
		}
	}
	visit(expr[start:])
	return start < len(expr)
}

// Values returns, in order, the values that the matcher takes or leaves, if it spells them out.
func (m *Matcher) Values() []string {
	if m.listed {
		return m.values
	}
	m.listed = true
	if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual {
		m.values = []string{m.Value}
		return m.values
	}
	var text strings.Builder // of all values that have escapes
	isList := splitList(m.Value, func(value string) {
		if start := text.Len(); strings.Contains(value, `\`) {
			text.Grow(len(m.Value) - start)
			for i := 0; i < len(value); i++ {
				if value[i] == '\\' {
					i++
				}
				text.WriteByte(value[i])
			}
			value = text.String()[start:]
		}
		m.values = append(m.values, value)
	})
	if !isList {
		m.values = m.SetMatches()
	}
	slices.Sort(m.values)
	return m.values
}

// Matches is that of labels.Matcher, but also works for a list that has not been compiled.
func (m *Matcher) Matches(value string) bool {
	if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual || m.GetRegexString() != "" || m.Value == "" {
		return m.Matcher.Matches(value)
	}
	_, found := slices.BinarySearch(m.Values(), value)
	return found == (m.Type == labels.MatchRegexp)
}

// AnyOf returns a test of whether some selector matches a series. It is for one goroutine, and works for lists that have not been compiled.
func AnyOf(selectors [][]*labels.Matcher) func(labels.Labels) bool {
	own := make([][]*Matcher, len(selectors))
	for i, selector := range selectors {
		for _, m := range selector {
			own[i] = append(own[i], &Matcher{Matcher: m})
		}
	}
	return func(series labels.Labels) bool {
		return slices.ContainsFunc(own, func(selector []*Matcher) bool {
			return !slices.ContainsFunc(selector, func(m *Matcher) bool { return !m.Matches(series.Get(m.Name)) })
		})
	}
}
