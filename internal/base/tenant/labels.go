package tenant

import (
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/pattern"
)

const (
	// StoredLabel has a series' tenant in storage.
	StoredLabel = "__fanout_tenant__"
	// ShownLabel has it in a read of several tenants. As in Mimir, a series' own label of that name then gets displacedPrefix.
	ShownLabel      = "__tenant_id__"
	displacedPrefix = "original_"
)

// isDisplaced reports whether a name is ShownLabel behind any number of prefixes. Each such label gets one
// more, so that no two series come to look alike.
func isDisplaced(name string) bool {
	prefixes, ok := strings.CutSuffix(name, ShownLabel)
	return ok && strings.Count(prefixes, displacedPrefix)*len(displacedPrefix) == len(prefixes)
}

// ShownName returns the name under which s sees a stored label, or "" if that is hidden.
func (s Scope) ShownName(stored string) string {
	switch {
	case stored == StoredLabel && s.Several():
		return ShownLabel
	case stored == StoredLabel:
		return ""
	case isDisplaced(stored) && s.Several():
		return displacedPrefix + stored
	}
	return stored
}

// StoredName is the inverse of ShownName. It returns "", which names no label, for one that s never sees.
func (s Scope) StoredName(shown string) string {
	switch {
	case shown == StoredLabel:
		return ""
	case !isDisplaced(shown) || !s.Several():
		return shown
	case shown == ShownLabel:
		return StoredLabel
	}
	return strings.TrimPrefix(shown, displacedPrefix)
}

// Owner returns the name of the tenant, among those of s, of the series with some value of StoredLabel.
func (s Scope) Owner(stored string) string {
	if stored != "" {
		return stored
	}
	_, rest, _ := strings.Cut(s.text, heirMark)
	heir, _, _ := strings.Cut(rest, separator)
	return heir
}

// ShowShared returns what s sees of the stored labels that some series share. The tenant's own label is left out.
func (s Scope) ShowShared(shared labels.Labels) labels.Labels {
	if !s.Several() && !shared.Has(StoredLabel) {
		return shared
	}
	b := labels.NewScratchBuilder(shared.Len())
	shared.Range(func(l labels.Label) {
		if l.Name != StoredLabel {
			b.Add(s.ShownName(l.Name), l.Value)
		}
	})
	b.Sort()
	return b.Labels()
}

// Show returns the labels with which s sees one of its series.
func (s Scope) Show(stored labels.Labels) labels.Labels {
	shown := s.ShowShared(stored)
	if !s.Several() || stored.IsEmpty() {
		return shown
	}
	return labels.NewBuilder(shown).Set(ShownLabel, s.Owner(stored.Get(StoredLabel))).Labels()
}

var (
	unowned = labels.MustNewMatcher(labels.MatchEqual, StoredLabel, "")
	nobody  = labels.MustNewMatcher(labels.MatchEqual, StoredLabel, separator)
)

// Select turns the matchers of a request into those of the stored series that it means. Both must be
// matched by way of a pattern.Matcher.
func (s Scope) Select(shown []*labels.Matcher) []*labels.Matcher {
	stored := make([]*labels.Matcher, 0, len(shown)+1)
	var ofTenant []pattern.Matcher
	for _, m := range shown {
		matcher := pattern.Matcher{Matcher: m}
		switch name := s.StoredName(m.Name); {
		case name == m.Name:
			stored = append(stored, m)
		case name == StoredLabel:
			ofTenant = append(ofTenant, matcher)
		case name != "":
			renamed := *m
			renamed.Name = name
			stored = append(stored, &renamed)
		case !matcher.Matches(""):
			return append(stored, nobody)
		}
	}
	var values []string
	for one := range s.Each() {
		if !slices.ContainsFunc(ofTenant, func(m pattern.Matcher) bool { return !m.Matches(one.String()) }) {
			values = append(values, one.Stored())
		}
	}
	return append(stored, storedAs(values))
}

// CheckCost refuses matchers that would keep Select busy, since nothing can stop it.
func (s Scope) CheckCost(matchers []*labels.Matcher) error {
	const mostSteps = 1 << 24
	matchers = slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool { return m.Name != ShownLabel })
	names := s.Names()
	for _, m := range matchers {
		matcher := pattern.Matcher{Matcher: m}
		if slices.ContainsFunc(names, func(name string) bool { return !matcher.Within(mostSteps/len(names)/len(matchers), name) }) {
			return failure.New(failure.Execution, "the regular expression for %s is too complex to match against %d tenants: simplify it, or name fewer", ShownLabel, len(names))
		}
	}
	return nil
}

// storedAs matches the series that have one of some values of StoredLabel.
func storedAs(values []string) *labels.Matcher {
	switch {
	case len(values) == 0:
		return nobody
	case len(values) == 1 && values[0] == "":
		return unowned
	case len(values) == 1:
		return &labels.Matcher{Type: labels.MatchEqual, Name: StoredLabel, Value: values[0]}
	}
	quoted := make([]string, len(values))
	for i, value := range values {
		quoted[i] = regexp.QuoteMeta(value)
	}
	list := strings.Join(quoted, "|")
	if pattern.IsList(list) { // which needs no compiling
		return &labels.Matcher{Type: labels.MatchRegexp, Name: StoredLabel, Value: list}
	}
	return labels.MustNewMatcher(labels.MatchRegexp, StoredLabel, list)
}
