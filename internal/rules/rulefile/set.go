// Package rulefile checks Prometheus's rule files, loads the texts that are in force, and finds out which groups read the results of which.
//
// Each file is loaded by itself and within a budget of memory, so a bad one holds up no other. A change
// makes a new Set, in which every group that has not changed is the same *Group as before. Nothing in a
// Set changes, so its readers need no lock, and nothing compares every rule with every other.
package rulefile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/cluster/rulestate"
)

// A Group is a rule group as its file gives it.
type Group struct {
	ID          uint64 // the same on every node that has a group of this name in a file of this path
	FormerID    uint64 // its id on a node without --tenants, if such a node has it under another; or 0
	Tenant      string // whose series it reads and writes; empty in a cluster without tenants
	File, Name  string
	Stored      bool           // it was loaded by the API
	FileHash    uint32         // of its path
	StoredHash  uint64         // see Stored.Hash
	Revision    uint64         // a hash of its text
	Interval    time.Duration  // 0 if it gives none
	QueryOffset *time.Duration // nil if it gives none
	Aligned     bool           // it is evaluated at multiples of its interval
	Limit       int
	Rules       []*Rule
}

// A Rule is a rule's text, and what follows from that.
type Rule struct {
	rulefmt.Rule
	*Expression
	Edition
	Former    Edition       // the same on a node without --tenants
	Identity  string        // what the rule keeps through an edit, as in Prometheus
	AllLabels labels.Labels // its own and its group's
	tenant    string
}

// An Edition names one tenant's rule as it stands between two edits.
type Edition struct {
	Key        uint64 // a hash of its identity
	Definition uint64 // a hash of what decides when its alerts fire, which a float holds exactly
}

func newRule(g *Group, groupLabels map[string]string, text rulefmt.Rule, expr *Expression) *Rule {
	r := &Rule{Rule: text, Expression: expr, AllLabels: prom.FromMaps(groupLabels, text.Labels), tenant: g.Tenant}
	identity := r.Alert + "/" + r.Record + r.AllLabels.String()
	r.Identity, r.Edition, r.Former = identity+g.Tenant, r.editionFor(identity, g.Tenant), r.editionFor(identity, "")
	return r
}

func (r *Rule) editionFor(identity, tenant string) Edition {
	return Edition{
		Key:        xxhash.Sum64String(identity + tenant),
		Definition: xxhash.Sum64(fmt.Appendf(nil, "%q %q %d %d%s", r.Alert, r.Expr, r.For, r.KeepFiringFor, tenant)) >> 11,
	}
}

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

// SelectorOf selects the series that have some labels, and maybe others.
func SelectorOf(known labels.Labels) (selector labels.Selector) {
	known.Range(func(l labels.Label) {
		selector = append(selector, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	return selector
}

// A Set is the groups that are in force, as far as this node follows their files.
type Set struct {
	Groups  map[uint64]*Group
	IDs     []uint64 // ascending
	Version uint64   // a hash of IDs
	Bytes   int64    // about what the rules take on a node that evaluates them all
	Refused []error  // a *Refusal for each of the node's files, and each text in force, that it has refused

	fileBytes   int64               // the room that all but the stored groups take
	storedBytes map[uint64]int64    // that of those which are loaded, by their hash
	namesakes   map[uint64][]Placed // by key
	editions    map[Edition]bool
	hasAlerts   bool
	files       map[uint32]bool     // the hashes of all paths
	lacking     map[string][]uint32 // by tenant, those that are refused and of which nothing is loaded
	writers     Writers
	readers     map[[2]string][]*Group // by tenant and Selector.metric
	vertices    map[uint64]*vertex     // by group
	recording   map[uint64]*vertex     // the same, for what recording rules alone read
	circles     map[int][]*Group       // by component of the latter, in the order of their ids
}

// A Placed is a rule in its group.
type Placed struct {
	Group *Group
	Rule  *Rule
}

func newSet(own, loaded shelf) *Set {
	set := &Set{
		Groups: map[uint64]*Group{}, storedBytes: map[uint64]int64{}, namesakes: map[uint64][]Placed{}, editions: map[Edition]bool{},
		files: map[uint32]bool{}, lacking: map[string][]uint32{}, readers: map[[2]string][]*Group{},
	}
	paths := slices.AppendSeq(slices.Collect(maps.Keys(own)), maps.Keys(loaded))
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		f := loaded[path]
		set.noteProblems(own[path], f)
		set.add(f)
		if !strings.HasPrefix(path, storedMark) {
			set.fileBytes += f.size.counted
		} else if f.problem == nil {
			set.storedBytes[f.hash] = f.size.counted
		}
	}
	set.IDs = slices.Sorted(maps.Keys(set.Groups))
	set.Version = xxhash.Sum64(fmt.Append(nil, set.IDs))
	set.link()
	return set
}

// noteProblems takes the node's own file and the text in force of one path. Either may be zero.
func (set *Set) noteProblems(own, loaded file) {
	from := cmp.Or(own.from, loaded.from)
	set.files[from.hash] = true
	if own.problem != nil {
		set.Refused = append(set.Refused, own.problem)
	}
	if loaded.problem != nil && (own.problem == nil || own.content != loaded.content) {
		set.Refused = append(set.Refused, fmt.Errorf("the text that is in force: %w", loaded.problem))
	}
	if (own.problem != nil || loaded.problem != nil) && loaded.hash == 0 {
		set.lacking[from.tenant] = append(set.lacking[from.tenant], from.hash)
	}
}

func (set *Set) add(f file) {
	set.Bytes += f.size.kept
	for _, g := range f.groups {
		set.Groups[g.ID] = g
		for _, r := range g.Rules {
			set.writers.Add(g, r)
			for _, s := range r.Selectors {
				if key := [2]string{g.Tenant, s.metric()}; len(set.readers[key]) == 0 || set.readers[key][len(set.readers[key])-1] != g {
					set.readers[key] = append(set.readers[key], g)
				}
			}
			set.namesakes[r.Key] = append(set.namesakes[r.Key], Placed{g, r})
			set.editions[r.Edition], set.hasAlerts = true, set.hasAlerts || r.Alert != ""
		}
	}
}

// HasAlerts reports whether there is any alerting rule.
func (set *Set) HasAlerts() bool { return set.hasAlerts }

// Has reports whether any group has a rule.
func (set *Set) Has(e Edition) bool { return set.editions[e] }

// Namesakes returns the rules that have some key. The caller must not change them.
func (set *Set) Namesakes(key uint64) []Placed { return set.namesakes[key] }

// LacksAny reports whether some path is refused, and nothing of it is loaded.
func (set *Set) LacksAny() bool { return len(set.lacking) > 0 }

// Lacks reports whether a tenant's Group.FileHash is that of such a path.
func (set *Set) Lacks(tenant string, hash uint32) bool {
	return slices.Contains(set.lacking[tenant], hash)
}

// MayHaveRenamed reports whether the tenant has such a path, while that of a Group.FileHash is gone.
func (set *Set) MayHaveRenamed(tenant string, hash uint32) bool {
	return len(set.lacking[tenant]) > 0 && !set.files[hash]
}

// ReadsResults reports whether a rule's expression may read what any rule of the set writes.
func (set *Set) ReadsResults(r *Rule) bool {
	for range set.writers.ReadBy(r) {
		return true
	}
	return false
}

// ReadersOf returns the groups of a tenant that may read a metric.
func (set *Set) ReadersOf(tenant, metric string) []*Group {
	return slices.Concat(set.readers[[2]string{tenant, metric}], set.readers[[2]string{tenant, ""}])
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
