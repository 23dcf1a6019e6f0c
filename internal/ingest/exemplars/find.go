package exemplars

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// A Query picks the exemplars in [MinT, MaxT] of some tenants' series that match any of its selectors.
type Query struct {
	Tenants    tenant.Scope
	Selectors  [][]*labels.Matcher
	MinT, MaxT int64
	Undated    bool // Drop takes only those from before cluster version 3, which DropBefore cannot judge
}

func (q Query) covers(e Exemplar) bool { return q.MinT <= e.T && e.T <= q.MaxT }

// Found is the answer to a query.
type Found struct {
	Series  []Series // in the order of their labels, which are as the tenants see them
	Thinned bool     // some exemplars are left out
}

// A match is a series of a table, as it was at some moment.
type match struct {
	Series
	of *Series
}

// match returns the series that have an exemplar which q picks. It holds no lock while it runs the matchers.
func (t *Table) match(q Query, account *budget.Account) (matches []match, _ error) {
	seen := map[*Series]bool{}
	for _, selector := range q.Selectors {
		scope := account.Scope()
		found, err := t.matchOne(q, q.Tenants.Select(selector), scope)
		found = slices.DeleteFunc(found, func(m match) bool { return seen[m.of] })
		if err == nil {
			matches, err = budget.Grow(account, matches, len(found))
		}
		scope.Close()
		if err != nil {
			return nil, err
		}
		for _, m := range found {
			seen[m.of], matches = true, append(matches, m)
		}
	}
	return matches, nil
}

func (t *Table) matchOne(q Query, stored []*labels.Matcher, account *budget.Account) ([]match, error) {
	found, err := t.candidates(q.Tenants, stored, account)
	for _, m := range stored {
		matcher := pattern.Matcher{Matcher: m}
		found = slices.DeleteFunc(found, func(s match) bool {
			matches := false
			if err == nil {
				matches, err = matcher.Match(account, s.Labels.Get(m.Name))
			}
			return !matches
		})
	}
	return slices.DeleteFunc(found, func(s match) bool { return !slices.ContainsFunc(s.Exemplars, q.covers) }), err
}

// candidates returns the tenants' series of the metric that some matchers name, or else all of them.
func (t *Table) candidates(tenants tenant.Scope, matchers []*labels.Matcher, account *budget.Account) (found []match, err error) {
	named := slices.IndexFunc(matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual })
	t.mu.Lock()
	defer t.mu.Unlock()
	for one := range tenants.Each() {
		own := t.shelves[one.Stored()]
		if own == nil {
			continue
		}
		metrics := own.metrics
		if named >= 0 {
			metrics = map[string]map[labels.Labels]*Series{"": metrics[matchers[named].Value]}
		}
		for _, series := range metrics {
			if found, err = budget.Grow(account, found, len(series)); err != nil {
				return nil, err
			}
			for _, s := range series {
				found = append(found, match{*s, s})
			}
		}
	}
	return found, nil
}

// Find answers a query in about so many bytes at most. If need be it thins the exemplars out, evenly over series and time.
func (t *Table) Find(q Query, most int64, account *budget.Account) (Found, error) {
	matches, err := t.match(q, account)
	if err != nil || len(matches) == 0 {
		return Found{}, err
	}
	if err := account.Reserve(most); err != nil {
		return Found{}, err
	}
	slices.SortFunc(matches, func(a, b match) int { return labels.Compare(a.Labels, b.Labels) })
	for stride := 1; ; stride *= 2 {
		if series, fits := everyNth(q, matches, stride, most); fits {
			return Found{series, stride > 1}, nil
		}
	}
}

// placeIn returns which of a run of n exemplars is picked. It moves from run to run, since a histogram's buckets come in turn.
func placeIn(run, n int) int {
	_, fraction := math.Modf(float64(run+1) * math.Phi)
	return int(fraction * float64(n))
}

func everyNth(q Query, matches []match, n int, room int64) (all []Series, fits bool) {
	count := 0
	for _, m := range matches {
		var picked []Exemplar
		for _, e := range m.Exemplars {
			if !q.covers(e) {
				continue
			}
			if count++; count%n == placeIn(count/n, n) && room >= 0 {
				picked, room = append(picked, e), room-e.Size()
			}
		}
		if picked != nil {
			all, room = append(all, Series{q.Tenants.Show(m.Labels), picked}), room-int64(m.Labels.ByteSize())
		}
		if room < 0 {
			return nil, false
		}
	}
	return all, true
}

// Merge joins the answers of several tables. Each series then has its exemplars once, in the order of time.
func Merge(answers []Found) (merged Found) {
	var all []Series
	for _, found := range answers {
		all, merged.Thinned = append(all, found.Series...), merged.Thinned || found.Thinned
	}
	slices.SortFunc(all, func(a, b Series) int { return labels.Compare(a.Labels, b.Labels) })
	for i, s := range all {
		if i == 0 || !labels.Equal(s.Labels, all[i-1].Labels) {
			merged.Series = append(merged.Series, Series{Labels: s.Labels})
		}
		last := &merged.Series[len(merged.Series)-1]
		last.Exemplars = append(last.Exemplars, s.Exemplars...)
	}
	for i, s := range merged.Series {
		slices.SortFunc(s.Exemplars, func(a, b Exemplar) int {
			return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(a.Bits, b.Bits), labels.Compare(a.Labels, b.Labels))
		})
		merged.Series[i].Exemplars = slices.Compact(s.Exemplars)
	}
	return merged
}
