package retention

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// Rules are all that decides how long each series is kept.
type Rules struct {
	Policy
	Cluster time.Duration // of a series that the policy does not name
	Heir    string        // the tenant whose series are stored under no name
}

// Renamed returns the rules for another name of the heir, which takes the heir's own retentions along. Filters stay as they are.
func (r Rules) Renamed(heir string) Rules {
	if heir == r.Heir {
		return r
	}
	move := func(of map[string]time.Duration, had time.Duration) map[string]time.Duration {
		if of[r.Heir]+of[heir] > 0 {
			of = maps.Clone(of)
			of[heir] = max(of[heir], had)
			delete(of, r.Heir)
		}
		return of
	}
	r.Tenants, r.FromFile = move(r.Tenants, r.OfTenant(r.Heir, r.Cluster)), move(r.FromFile, cmp.Or(r.FromFile[r.Heir], r.Cluster))
	r.Heir = heir
	return r
}

// A Shortening says that some series may be kept less long than before: one tenant's, those that a filter's
// selector matches, or with neither, those that have the cluster's retention.
type Shortening struct {
	Tenant, Selector string
	IsNew            bool // there was no filter with that selector
	From, To         time.Duration
}

// Of names the series for a person.
func (s Shortening) Of() string {
	if s.Tenant != "" {
		return "tenant " + s.Tenant
	}
	return cmp.Or(s.Selector, "the cluster")
}

// HoldsIn reports whether some rules have the shortening, and have not taken all of it back.
func (s Shortening) HoldsIn(r Rules) bool {
	if s.Selector == "" {
		return r.OfTenant(s.Tenant, r.Cluster) < s.From
	}
	if i := r.indexOf(s.Selector); i >= 0 {
		return r.Filters[i].Keep < s.From
	}
	return !s.IsNew
}

// ShortenedIn lists how the next rules keep series less long. It is empty only if they keep every possible series at least as long.
func (r Rules) ShortenedIn(next Rules) (all []Shortening) {
	if next.Cluster < r.Cluster {
		all = append(all, Shortening{From: r.Cluster, To: next.Cluster})
	}
	before, after := r.split(), next.split()
	bySelector := map[string]Shortening{}
	compare := func(name, nextName string) {
		was, is := r.keeping(name, before), next.keeping(nextName, after)
		hasOwn := r.OfTenant(name, 0)+next.OfTenant(nextName, 0) > 0
		was.shortenedIn(is, func(selector string, from, to time.Duration) {
			if known, again := bySelector[selector]; again {
				from, to = max(from, known.From), min(to, known.To)
			}
			if selector != "" {
				bySelector[selector] = Shortening{Selector: selector, IsNew: r.indexOf(selector) < 0, From: from, To: to}
			} else if hasOwn {
				all = append(all, Shortening{Tenant: nextName, From: from, To: to})
			}
		})
	}
	compare(r.Heir, next.Heir)
	names := slices.AppendSeq(slices.Collect(maps.Keys(r.ByTenant())), maps.Keys(next.ByTenant()))
	for _, f := range slices.Concat(before, after) {
		for _, m := range f.tenant {
			if m.Type == labels.MatchEqual {
				names = append(names, m.Value)
			}
		}
	}
	names = append(names, anyOther)
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if name != r.Heir && name != next.Heir { // Nothing is stored under those.
			compare(name, name)
		}
	}
	for _, selector := range slices.Sorted(maps.Keys(bySelector)) {
		all = append(all, bySelector[selector])
	}
	return all
}

// anyOther stands for the tenants that neither rules name.
const anyOther = ""

// A splitFilter has a filter's matchers for the tenant apart from the others.
type splitFilter struct {
	Filter
	tenant []*labels.Matcher
	others string
}

func (r Rules) split() (filters []splitFilter) {
	for _, f := range r.Filters {
		matchers, _ := parseSelector(f.Selector) // Check refuses a bad one.
		one, others := splitFilter{Filter: f}, []string(nil)
		for _, m := range matchers {
			if m.Name == tenant.ShownLabel {
				one.tenant = append(one.tenant, m)
			} else {
				others = append(others, m.String())
			}
		}
		one.others = strings.Join(others, ",")
		filters = append(filters, one)
	}
	return filters
}

// keeping is how long one tenant's series are kept.
type keeping struct {
	some map[string]Filter // by what they ask of a series of that tenant
	rest Filter            // for the series that none of those matches. It has a selector if a filter matches the whole tenant
}

func (r Rules) keeping(name string, filters []splitFilter) keeping {
	k := keeping{some: map[string]Filter{}, rest: Filter{Keep: r.OfTenant(name, r.Cluster)}}
	for _, f := range filters {
		misses := func(m *labels.Matcher) bool { return !m.Matches(name) }
		if name == anyOther && len(f.tenant) > 0 { // It may match some of them.
			f.others, misses = f.Selector, func(m *labels.Matcher) bool { return m.Type == labels.MatchEqual }
		}
		switch _, hasLonger := k.some[f.others]; {
		case hasLonger, slices.ContainsFunc(f.tenant, misses):
		case f.others == "":
			k.rest = f.Filter
			return k
		default:
			k.some[f.others] = f.Filter
		}
	}
	return k
}

// shortenedIn reports each way in which next keeps a series less long, with the selector of the filter that has changed, if any has.
func (k keeping) shortenedIn(next keeping, report func(selector string, from, to time.Duration)) {
	check := func(selector string, from, to time.Duration) {
		if to < from {
			report(selector, from, to)
		}
	}
	check(cmp.Or(k.rest.Selector, next.rest.Selector), k.rest.Keep, next.rest.Keep)
	shortest := next.rest.Keep
	for asked, f := range next.some {
		shortest = min(shortest, f.Keep)
		was := cmp.Or(k.some[asked], k.rest)
		check(cmp.Or(was.Selector, f.Selector), was.Keep, f.Keep)
	}
	for asked, f := range k.some {
		if _, stays := next.some[asked]; !stays {
			check(f.Selector, f.Keep, shortest)
		}
	}
}
