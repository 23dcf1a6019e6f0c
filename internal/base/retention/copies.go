package retention

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// HALabels name the label by which HA senders differ, and the one that names their group.
type HALabels struct{ Replica, Cluster string }

// KeepingCopies adds the filters by which HA senders' series are kept at least as long as they were before their replica label
// counted as one. Filters do not see that label in them, and may be older than the flag that names it.
func (r Rules) KeepingCopies(ha HALabels) Policy {
	shortest, longest := r.Cluster, r.longestOfTenants(r.Cluster)
	for _, keep := range r.ByTenant() {
		shortest = min(shortest, keep)
	}
	for _, f := range r.Filters {
		shortest = min(shortest, f.Keep)
	}
	p := r.Policy
	for _, f := range r.Filters {
		matchers, _ := parseSelector(f.Selector) // Check refuses a bad one.
		others := slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool { return m.Name == ha.Replica })
		missesAll := slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == ha.Replica && !m.Matches("") })
		if len(others) == len(matchers) || missesAll && f.Keep <= shortest || !missesAll && f.Keep >= longest {
			continue
		}
		copies := Filter{
			spell(append(others, labels.MustNewMatcher(labels.MatchEqual, ha.Replica, ""), labels.MustNewMatcher(labels.MatchNotEqual, ha.Cluster, ""))),
			max(f.Keep, longest),
		}
		if i := p.indexOf(copies.Selector); i < 0 || p.Filters[i].Keep < copies.Keep {
			if with := p.With(Change{Filters: []Filter{copies}}); with.Check(0) == nil { // or else no setting could be changed
				p = with
			}
		}
	}
	return p
}
