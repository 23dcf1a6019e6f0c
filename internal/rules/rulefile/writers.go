package rulefile

import (
	"iter"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// A writer is a rule, with the labels that all of its series of one metric have, the metric among them.
type writer struct {
	group  *Group
	rule   *Rule
	labels labels.Labels
}

// Writers is an inverted index that finds the rules whose series a selector may match. The zero value is empty.
//
// A rule's series may have any value for a label that the rule does not set. So the index keeps
// together the rules that set the same label names, and searches each such *shape* by those names alone.
type Writers struct {
	shapes map[string]map[string]*shape // by tenant, and then by names
	names  map[string]bool              // of all shapes
}

type shape struct {
	all      []*writer
	postings map[string]map[string][]*writer // by label name and value
}

// Add indexes a rule of a group.
func (index *Writers) Add(g *Group, r *Rule) {
	if index.shapes == nil {
		index.shapes, index.names = map[string]map[string]*shape{}, map[string]bool{}
	}
	if index.shapes[r.tenant] == nil {
		index.shapes[r.tenant] = map[string]*shape{}
	}
	for _, metric := range r.metrics() {
		w := &writer{g, r, labels.NewBuilder(r.knownLabels()).Set(model.MetricNameLabel, metric).Labels()}
		s := index.shapeOf(index.shapes[r.tenant], w.labels)
		s.all = append(s.all, w)
		w.labels.Range(func(l labels.Label) { s.postings[l.Name][l.Value] = append(s.postings[l.Name][l.Value], w) })
	}
}

func (index *Writers) shapeOf(shapes map[string]*shape, known labels.Labels) *shape {
	var names []string
	known.Range(func(l labels.Label) { names = append(names, l.Name) })
	key := strings.Join(names, "\xff")
	if shapes[key] == nil {
		s := &shape{postings: map[string]map[string][]*writer{}}
		for _, name := range names {
			s.postings[name] = map[string][]*writer{}
			index.names[name] = true
		}
		shapes[key] = s
	}
	return shapes[key]
}

// ReadBy yields the rules whose results a rule's expression may read. It may yield one more than once.
func (index *Writers) ReadBy(r *Rule) iter.Seq[*Rule] {
	return func(yield func(*Rule) bool) {
		for _, selector := range r.Selectors {
			for w := range index.matching(r.tenant, selector.on(index.names).compile()) {
				if !yield(w.rule) {
					return
				}
			}
		}
	}
}

// matching yields a tenant's writers whose series the selector may match.
func (index *Writers) matching(tenant string, selector []*labels.Matcher) iter.Seq[*writer] {
	return func(yield func(*writer) bool) {
		for _, s := range index.shapes[tenant] {
			for _, w := range s.candidates(selector) {
				if mayMatch(selector, w.labels) && !yield(w) {
					return
				}
			}
		}
	}
}

// candidates returns the writers that pass the most selective matcher.
func (s *shape) candidates(selector []*labels.Matcher) []*writer {
	best := s.all
	for _, m := range selector {
		if byValue := s.postings[m.Name]; byValue != nil && m.Type == labels.MatchEqual && len(byValue[m.Value]) < len(best) {
			best = byValue[m.Value]
		}
	}
	for _, m := range selector {
		byValue := s.postings[m.Name]
		if byValue == nil || m.Type == labels.MatchEqual {
			continue
		}
		var passed []*writer
		switch {
		case m.Type == labels.MatchRegexp && len(m.SetMatches()) > 0:
			for _, value := range m.SetMatches() {
				passed = append(passed, byValue[value]...)
			}
		case len(byValue) <= len(best):
			for value, writers := range byValue {
				if m.Matches(value) {
					passed = append(passed, writers...)
				}
			}
		default:
			continue
		}
		if len(passed) < len(best) {
			best = passed
		}
	}
	return best
}

// mayMatch reports whether a selector could match a series that has some labels, and maybe others.
func mayMatch(selector []*labels.Matcher, known labels.Labels) bool {
	return !slices.ContainsFunc(selector, func(m *labels.Matcher) bool {
		value := known.Get(m.Name)
		return value != "" && !m.Matches(value)
	})
}
