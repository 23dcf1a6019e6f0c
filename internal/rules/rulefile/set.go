// Package rulefile follows Prometheus's rule files, and finds out which groups read the results of which.
//
// Each file is loaded by itself and within a budget of memory, so a bad one holds up no other. A change
// makes a new Set, in which every group that has not changed is the same *Group as before. Nothing in a
// Set changes, so its readers need no lock, and nothing compares every rule with every other.
package rulefile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/cluster/rulestate"
)

// A Group is a rule group as its file gives it.
type Group struct {
	ID          uint64 // the same on every node that has a group of this name in a file of this path
	FormerID    uint64 // its id on a node without --tenants, if such a node has it under another; or 0
	Tenant      string // whose series it reads and writes; empty in a cluster without tenants
	File, Name  string
	Stored      bool // it was loaded by the API
	Trace       Trace
	Interval    time.Duration  // 0 if it gives none
	QueryOffset *time.Duration // nil if it gives none
	Aligned     bool           // it is evaluated at multiples of its interval
	Limit       int
	Rules       []*Rule
	Contents    uint64  // a hash of the identities of its rules
	Leaving     []*Rule // see Keeping

	text groupText
}

// A Rule is a rule's text, and what follows from that.
type Rule struct {
	rulefmt.Rule
	Edition
	Parsed    parser.Expr
	Selectors [][]*labels.Matcher
	AllLabels labels.Labels // its own and its group's
	tenant    string
}

// An Edition names one tenant's rule as it stands between two edits.
type Edition struct {
	Identity   string // what the rule keeps through an edit, as in Prometheus
	Definition uint64 // a hash of what decides when its alerts fire, which a float holds exactly
}

func newRule(g *Group, text rulefmt.Rule, expr parser.Expr) *Rule {
	r := &Rule{Rule: text, Parsed: expr, Selectors: selectorsOf(expr), AllLabels: prom.FromMaps(g.text.Labels, text.Labels), tenant: g.Tenant}
	r.Edition = r.editionFor(g.Tenant)
	return r
}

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

func (r *Rule) editionFor(tenant string) Edition {
	return Edition{
		Identity:   r.Alert + "/" + r.Record + r.AllLabels.String() + tenant,
		Definition: xxhash.Sum64(fmt.Appendf(nil, "%q %q %d %d%s", r.Alert, r.Expr, r.For, r.KeepFiringFor, tenant)) >> 11,
	}
}

// Former returns the rule's edition on a node without --tenants.
func (r *Rule) Former() Edition { return r.editionFor("") }

// metrics returns the metrics that the rule writes.
func (r *Rule) metrics() []string {
	if r.Alert != "" {
		return []string{rulestate.AlertsMetric, rulestate.ActiveAtMetric}
	}
	return []string{r.Record}
}

// knownLabels returns the labels that all of the rule's series have, but for the metric.
func (r *Rule) knownLabels() labels.Labels {
	b := labels.NewBuilder(r.AllLabels)
	if r.Alert == "" {
		return b.Labels()
	}
	r.AllLabels.Range(func(l labels.Label) {
		if strings.Contains(l.Value, "{{") {
			b.Del(l.Name)
		}
	})
	return b.Del(rulestate.StateLabel).Set(labels.AlertName, r.Alert).Labels()
}

// Fits reports whether a series has all the labels that the rule gives to its own. It does not look at the metric.
func (r *Rule) Fits(series labels.Labels) bool { return SelectorOf(r.knownLabels()).Matches(series) }

// ReadsAlerts reports whether the rule's expression may read the series of any alert.
func (r *Rule) ReadsAlerts() bool { return slices.ContainsFunc(r.Selectors, MayMatchAlerts) }

// MayMatchAlerts reports the same of a selector.
func MayMatchAlerts(selector []*labels.Matcher) bool {
	return MayMatch(selector, labels.FromStrings(model.MetricNameLabel, rulestate.AlertsMetric)) ||
		MayMatch(selector, labels.FromStrings(model.MetricNameLabel, rulestate.ActiveAtMetric))
}

// SelectorOf selects the series that have some labels, and maybe others.
func SelectorOf(known labels.Labels) (selector labels.Selector) {
	known.Range(func(l labels.Label) {
		selector = append(selector, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	return selector
}

// A Set is the groups of all files.
type Set struct {
	Groups  map[uint64]*Group
	IDs     []uint64  // ascending
	Version uint64    // a hash of IDs
	Since   time.Time // when those last changed, on the node's monotonic clock
	Bytes   int64     // about what the rules take on a node that evaluates them all
	Refused []error   // a *Refusal for each file that is not loaded as it is on disk

	fileBytes   int64                       // the part of Bytes that is not of stored groups
	storedBytes map[uint64]int64            // of those that are loaded, by their hash
	homes       map[uint64]map[uint64]*home // by key and group
	arrivals    map[Edition]time.Time       // of the alerting rules
	lacking     map[string][]file           // by tenant, the files of which nothing is loaded
	outdated    map[string][]file           // likewise, those that are refused while some of their groups are loaded
	files       map[uint32]bool             // the hashes of all files
	writers     Writers
	vertices    map[uint64]*vertex // by group
	recording   map[uint64]*vertex // the same, for what recording rules alone read
	circles     map[int][]*Group   // by component of the latter, in the order of their ids
}

// newSet returns the groups of some files. last is the set before it, or nil.
func newSet(byPath map[string]file, last *Set) *Set {
	set := &Set{Groups: map[uint64]*Group{}, storedBytes: map[uint64]int64{}, arrivals: map[Edition]time.Time{}, lacking: map[string][]file{}, outdated: map[string][]file{}, files: map[uint32]bool{}}
	for _, path := range slices.Sorted(maps.Keys(byPath)) {
		set.add(byPath[path])
		if f := byPath[path]; !strings.HasPrefix(path, storedMark) {
			set.fileBytes += f.bytes
		} else if f.problem == nil {
			set.storedBytes[f.storedHash] = f.bytes
		}
	}
	if last != nil {
		set.keepArrivals(last.arrivals)
	}
	set.IDs = slices.Sorted(maps.Keys(set.Groups))
	set.Version = xxhash.Sum64(fmt.Append(nil, set.IDs))
	if set.Since = time.Now(); last != nil && last.Version == set.Version {
		set.Since = last.Since
	}
	set.findHomes(last)
	set.link()
	return set
}

func (set *Set) add(f file) {
	if f.problem != nil {
		set.Refused = append(set.Refused, f.problem)
	}
	if refusal, ok := errors.AsType[*Refusal](f.problem); ok && len(f.groups) == 0 {
		set.lacking[refusal.Tenant] = append(set.lacking[refusal.Tenant], f)
	} else if ok {
		set.outdated[refusal.Tenant] = append(set.outdated[refusal.Tenant], f)
	}
	for _, hash := range f.hashes {
		set.files[hash] = true
	}
	set.Bytes += f.bytes
	for _, g := range f.groups {
		set.Groups[g.ID] = g
		for _, r := range g.Rules {
			set.writers.Add(g, r)
			if r.Alert != "" {
				set.arrivals[r.Edition] = time.Now()
			}
		}
	}
}

// keepArrivals takes over the times of the rules that are not new or edited. One that has only got other labels is neither.
func (set *Set) keepArrivals(before map[Edition]time.Time) {
	replaced := map[uint64]time.Time{}
	for old, at := range before {
		if _, stays := set.arrivals[old]; !stays && at.After(replaced[old.Definition]) {
			replaced[old.Definition] = at
		}
	}
	for e, now := range set.arrivals {
		set.arrivals[e] = cmp.Or(before[e], replaced[e.Definition], now)
	}
}

// HasAlerts reports whether there is any alerting rule.
func (set *Set) HasAlerts() bool { return len(set.arrivals) > 0 }

// Arrival returns when an alerting rule came into this node's files, on its monotonic clock.
func (set *Set) Arrival(e Edition) (_ time.Time, has bool) {
	at, has := set.arrivals[e]
	return at, has
}

// ReadsResults reports whether a rule's expression may read what any rule of the set writes.
func (set *Set) ReadsResults(r *Rule) bool {
	for range set.writers.ReadBy(r) {
		return true
	}
	return false
}

// Upstream returns a rule's selectors, and those of the recording rules whose results it may read, directly or not.
func (set *Set) Upstream(r *Rule) (selectors []labels.Selector) {
	seen, asked := map[*Rule]bool{r: true}, map[string]bool{}
	for queue := []*Rule{r}; len(queue) > 0; queue = queue[1:] {
		for _, selector := range queue[0].Selectors {
			key := fmt.Sprint(selector)
			if asked[key] {
				continue
			}
			asked[key], selectors = true, append(selectors, selector)
			for w := range set.writers.matching(r.tenant, selector) {
				if w.rule.Alert == "" && !seen[w.rule] {
					seen[w.rule], queue = true, append(queue, w.rule)
				}
			}
		}
	}
	return selectors
}

// SharesSeries reports whether another rule may write some series that a rule of a group may write.
func (set *Set) SharesSeries(group uint64, r *Rule) bool {
	return set.hasOtherWriter(group, r, r.knownLabels(), func(*Rule) bool { return true })
}

// FitsAnother reports whether a series of an alerting rule of a group also fits another alerting rule.
func (set *Set) FitsAnother(group uint64, r *Rule, series labels.Labels) bool {
	return set.hasOtherWriter(group, r, series, func(other *Rule) bool { return other.Fits(series) })
}

// hasOtherWriter reports whether a rule other than r passes a test, and may write a series with r's metric and some labels.
// r may be from an earlier set, so it is told by its group and identity.
func (set *Set) hasOtherWriter(group uint64, r *Rule, known labels.Labels, test func(*Rule) bool) bool {
	var passedSelf bool
	for w := range set.writers.matching(r.tenant, SelectorOf(labels.NewBuilder(known).Set(model.MetricNameLabel, r.metrics()[0]).Labels())) {
		if !passedSelf && w.group.ID == group && w.rule.Identity == r.Identity {
			passedSelf = true
		} else if test(w.rule) {
			return true
		}
	}
	return false
}
