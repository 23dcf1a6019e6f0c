// Package retention says how long each series is kept, where that differs between tenants or by selector.
//
// A shard's own expiry goes by the longest retention. This package is about the series that have a shorter one:
//
//   - A Policy gives each series a duration. At some time, that makes a Horizon: a time for each series.
//   - A read hides what is before the present horizon. It brings that along, so all shards go by the same (demand.go).
//   - A horizon that has held for a whole day becomes a cut, which is one more change of the cluster's settings. Each shard
//     deletes the samples that it has before a cut when it hears of it, and so before it can hear of a later raise.
package retention

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/typed"
)

const (
	// FilterFlag names the flag, and the HTTP parameter, that changes a filter.
	FilterFlag = "retention-filter"
	// Unset is what people write for the duration of a tenant or a filter that is to have none of its own.
	Unset = "default"

	// Each read of old samples may test each series against every filter.
	mostFilters, longestSelector = 64, 1024
)

// A Policy has the retentions that differ from the cluster's. A series is kept as long as the longest
// of the Filters that match it says, or else its entry in Tenants, or else that in FromFile.
type Policy struct {
	Tenants  map[string]time.Duration // by `fanout settings`
	FromFile map[string]time.Duration // by the query nodes' overrides
	Filters  []Filter                 // the longest first
}

// A Filter is the retention of the series that a selector matches, in every tenant.
type Filter struct {
	Selector string // as ParseFilter spells it
	Keep     time.Duration
}

func (f Filter) String() string { return f.Selector + ":" + model.Duration(f.Keep).String() }

// Names reports whether the filter has a matcher for some label.
func (f Filter) Names(label string) bool {
	matchers, _ := parseSelector(f.Selector)
	return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == label })
}

// Concerns reports whether the filter can match a series of some tenant.
func (f Filter) Concerns(name string) bool {
	matchers, _ := parseSelector(f.Selector)
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == tenant.ShownLabel && !m.Matches(name) })
}

// ParseDuration reads a retention, or Unset, for which it returns 0.
func ParseDuration(text string) (time.Duration, error) {
	if strings.TrimSpace(text) == Unset {
		return 0, nil
	}
	d, err := typed.Duration(text, time.Second)
	return d.Truncate(time.Millisecond), err
}

// ParseFilter reads SELECTOR:DURATION. Selectors that differ only in their spacing and order come out the same.
func ParseFilter(text string) (Filter, error) {
	colon := strings.LastIndexByte(text, ':')
	if colon < 0 || colon < strings.LastIndexByte(text, '}') {
		return Filter{}, fmt.Errorf(`%.200q is not SELECTOR:DURATION, such as {job="billing"}:400d`, text)
	}
	keep, err := ParseDuration(text[colon+1:])
	if err != nil {
		return Filter{}, err
	}
	matchers, err := parseSelector(text[:colon])
	if err != nil {
		return Filter{}, fmt.Errorf("the selector %.200q: %w", text[:colon], err)
	}
	selector := spell(matchers)
	if len(selector) > longestSelector {
		return Filter{}, errLongSelector
	}
	return Filter{selector, keep}, nil
}

func spell(matchers []*labels.Matcher) string {
	var spelled []string
	for _, m := range matchers {
		spelled = append(spelled, m.String())
	}
	slices.Sort(spelled)
	return "{" + strings.Join(slices.Compact(spelled), ",") + "}"
}

var errLongSelector = fmt.Errorf("a filter's selector has at most %d bytes", longestSelector)

func parseSelector(text string) ([]*labels.Matcher, error) {
	if len(text) > longestSelector {
		return nil, errLongSelector
	}
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(text)
	if err == nil && len(matchers) == 0 {
		err = errors.New("it has no matcher: set --retention instead")
	}
	for _, m := range matchers {
		switch {
		case strings.HasPrefix(m.Name, "__fanout_"):
			return nil, fmt.Errorf("%s is Fanout's own: name a tenant by %s", m.Name, tenant.ShownLabel)
		case m.Name == labels.BucketLabel && m.Value != "":
			return nil, errors.New("a histogram with only some of its buckets would give wrong quantiles: select it by its name")
		case (m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp) && pattern.Weight(m.Value) > pattern.MostExpansion:
			return nil, fmt.Errorf("the regular expression for %s is too complex", m.Name)
		}
	}
	return matchers, err
}

// A Change sets some retentions. A duration of 0 removes one, and for a tenant also the one that has come from a file.
type Change struct {
	Tenants map[string]time.Duration
	Filters []Filter
}

// IsZero reports whether the change names no retention.
func (c Change) IsZero() bool { return len(c.Tenants)+len(c.Filters) == 0 }

// With returns the policy after a change.
func (p Policy) With(c Change) Policy {
	tenants := map[string]time.Duration{}
	maps.Copy(tenants, p.Tenants)
	maps.Copy(tenants, c.Tenants)
	maps.DeleteFunc(tenants, func(_ string, keep time.Duration) bool { return keep == 0 })
	p.Tenants, p.FromFile, p.Filters = tenants, maps.Clone(p.FromFile), slices.Clone(p.Filters)
	maps.DeleteFunc(p.FromFile, func(name string, _ time.Duration) bool {
		keep, named := c.Tenants[name]
		return named && keep == 0
	})
	for _, f := range c.Filters {
		p.Filters = slices.DeleteFunc(p.Filters, func(old Filter) bool { return old.Selector == f.Selector })
		if f.Keep > 0 {
			p.Filters = append(p.Filters, f)
		}
	}
	slices.SortFunc(p.Filters, func(a, b Filter) int { return cmp.Or(cmp.Compare(b.Keep, a.Keep), cmp.Compare(a.Selector, b.Selector)) })
	return p
}

// OfTenant returns the retention of a tenant's series that no filter matches.
func (p Policy) OfTenant(name string, cluster time.Duration) time.Duration {
	return cmp.Or(p.Tenants[name], p.FromFile[name], cluster)
}

// ByTenant returns the retention of each tenant that has its own.
func (p Policy) ByTenant() map[string]time.Duration {
	all := map[string]time.Duration{}
	maps.Copy(all, p.FromFile)
	maps.Copy(all, p.Tenants)
	return all
}

// Longest returns the longest retention that the policy names, or 0.
func (p Policy) Longest() time.Duration {
	longest := p.longestOfTenants(0)
	for _, f := range p.Filters {
		longest = max(longest, f.Keep)
	}
	return longest
}

func (p Policy) longestOfTenants(cluster time.Duration) time.Duration {
	for _, keep := range p.ByTenant() {
		cluster = max(cluster, keep)
	}
	return cluster
}

// Check refuses a policy with too many filters, or a retention that is shorter than the late window.
func (p Policy) Check(lateWindow time.Duration) error {
	if len(p.Filters) > mostFilters {
		return fmt.Errorf("there may be %d retention filters: join some in a regular expression, or remove one with --%s 'SELECTOR:%s'", mostFilters, FilterFlag, Unset)
	}
	tooShort := func(of string, keep time.Duration) error {
		return fmt.Errorf("the retention of %s is %s, but must be at least --late-window, %s", of, model.Duration(keep), model.Duration(lateWindow))
	}
	for _, f := range p.Filters {
		if _, err := parseSelector(f.Selector); err != nil {
			return err
		}
		if f.Keep < lateWindow {
			return tooShort(f.Selector, f.Keep)
		}
	}
	for _, tenants := range [...]map[string]time.Duration{p.Tenants, p.FromFile} {
		for _, name := range slices.Sorted(maps.Keys(tenants)) {
			if tenants[name] < lateWindow {
				return tooShort("tenant "+name, tenants[name])
			}
		}
	}
	return nil
}

// Longer returns a policy that keeps each series at least as long as either of two does. Each comes with the cluster's retention.
func Longer(a Policy, aCluster time.Duration, b Policy, bCluster time.Duration) Policy {
	longer := Policy{FromFile: map[string]time.Duration{}}
	change := Change{Tenants: map[string]time.Duration{}}
	for _, p := range [...]Policy{a, b} {
		for name := range p.ByTenant() {
			keep := max(a.OfTenant(name, aCluster), b.OfTenant(name, bCluster))
			if a.Tenants[name]+b.Tenants[name] > 0 {
				change.Tenants[name] = keep
			} else {
				longer.FromFile[name] = keep
			}
		}
		for _, f := range p.Filters {
			change.Filters = append(change.Filters, Filter{f.Selector, max(a.atMost(f.Selector, aCluster), b.atMost(f.Selector, bCluster))})
		}
	}
	return longer.With(change)
}

// atMost bounds the retention of the series that a selector matches, and none of the policy's other filters.
func (p Policy) atMost(selector string, cluster time.Duration) time.Duration {
	if i := p.indexOf(selector); i >= 0 {
		return p.Filters[i].Keep
	}
	return p.longestOfTenants(cluster)
}

func (p Policy) indexOf(selector string) int {
	return slices.IndexFunc(p.Filters, func(f Filter) bool { return f.Selector == selector })
}

// Horizon returns the time before which each series has expired at some time, rounded down to a step. That is None for the
// series with the longest retention. cluster is the retention of a series that the policy does not name, and heir is the tenant
// whose series are stored under no name.
func (p Policy) Horizon(now int64, step, cluster time.Duration, heir string) Horizon {
	longest := max(p.Longest(), cluster)
	before := func(keep time.Duration) int64 {
		if keep == longest {
			return None
		}
		t, step := now-keep.Milliseconds(), step.Milliseconds()
		return t - (t%step+step)%step
	}
	h := Horizon{Tenants: map[string]int64{}, Others: before(cluster)}
	for name, keep := range p.ByTenant() {
		if name == heir {
			name = ""
		}
		h.Tenants[name] = before(keep)
	}
	for _, f := range p.Filters {
		h.Filters = append(h.Filters, Bound{f.Selector, before(f.Keep)})
		if strings.Contains(f.Selector, tenant.ShownLabel) {
			h.Heir = heir
		}
	}
	return h
}
