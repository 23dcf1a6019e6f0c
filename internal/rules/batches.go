package rules

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
)

// The series in which Prometheus's library records an alert's state, and when it became active.
const (
	alertsMetric   = "ALERTS"
	activeAtMetric = "ALERTS_FOR_STATE"
	stateLabel     = "alertstate" // of the first
)

// batchesOf cuts a group's rules into batches that give the same results as one rule after another. A batch is a
// run of consecutive rules, none of which reads another's output. They run at once, so they share
// their messages to the stores, and any scans of the same series.
func batchesOf(rules []*rule) (batches [][]*rule) {
	reads := func(r, of *rule) bool { return r.queriesInTemplates() || r.selectors.mayReadFrom(of) }
	for _, r := range rules {
		if len(batches) == 0 || slices.ContainsFunc(batches[len(batches)-1], func(earlier *rule) bool { return reads(r, earlier) || reads(earlier, r) }) {
			batches = append(batches, nil)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], r)
	}
	return batches
}

// outputs returns the metrics that a rule writes.
func outputs(r rulefmt.Rule) []string {
	if r.Alert != "" {
		return []string{alertsMetric, activeAtMetric}
	}
	return []string{r.Record}
}

// queriesInTemplates reports whether the rule has queries that are known only once they run, and so may read anything.
func (r *rule) queriesInTemplates() bool {
	return slices.ContainsFunc(slices.Concat(r.labelTemplates, r.annotationTemplates), func(t template) bool { return t.queries })
}

// selectors are those of a query.
type selectors [][]*labels.Matcher

func (all selectors) mayReadFrom(r *rule) bool {
	return slices.ContainsFunc(outputs(r.text), func(metric string) bool { return all.mayRead(metric, labels.EmptyLabels()) })
}

// mayRead reports whether they could match a series of a metric that has some labels, and maybe others.
func (all selectors) mayRead(metric string, known labels.Labels) bool {
	excludes := func(m *labels.Matcher) bool {
		value := known.Get(m.Name)
		if m.Name == model.MetricNameLabel {
			value = metric
		}
		return value != "" && !m.Matches(value)
	}
	return slices.ContainsFunc(all, func(selector []*labels.Matcher) bool { return !slices.ContainsFunc(selector, excludes) })
}

// A source is a group whose results another may read.
type source struct {
	*spec
	mutual bool // it may read those of the other too, directly or not
}

// sourcesOf returns the other groups whose results a group may read.
func (set *ruleSet) sourcesOf(id uint64) []source {
	set.mu.Lock()
	defer set.mu.Unlock()
	if _, known := set.sources[id]; !known {
		var sources []source
		for _, other := range set.readBy(id) {
			seen := map[uint64]bool{other: true}
			for next := []uint64{other}; len(next) > 0 && !seen[id]; next = next[1:] {
				for _, further := range set.readBy(next[0]) {
					if !seen[further] {
						seen[further], next = true, append(next, further)
					}
				}
			}
			sources = append(sources, source{set.specs[other], seen[id]})
		}
		set.sources[id] = sources
	}
	return set.sources[id]
}

// readBy is sourcesOf for the ids alone. The caller holds mu.
func (set *ruleSet) readBy(id uint64) []uint64 {
	ids, known := set.reads[id]
	if known || set.specs[id] == nil {
		return ids
	}
	var all selectors
	for _, r := range set.specs[id].Rules {
		if expr, err := set.parser.ParseExpr(r.Expr); err == nil {
			all = append(all, parser.ExtractSelectors(expr)...)
		}
	}
	for metric, writers := range set.writers {
		for _, w := range writers {
			if w.group != id && all.mayRead(metric, w.labels) {
				ids = append(ids, w.group)
			}
		}
	}
	slices.Sort(ids)
	set.reads[id] = slices.Compact(ids)
	return set.reads[id]
}

// readsResults reports whether the rule may read what any rule of a set writes.
func (r *rule) readsResults(set *ruleSet) bool {
	if set != r.derivedIn {
		r.derived, r.derivedIn = r.selectors.mayReadResults(set), set
	}
	return r.derived
}

func (all selectors) mayReadResults(set *ruleSet) bool {
	for metric, writers := range set.writers {
		if slices.ContainsFunc(writers, func(w writer) bool { return all.mayRead(metric, w.labels) }) {
			return true
		}
	}
	return false
}

// namesakes returns the other rules that may write the same series as one of a group.
func (set *ruleSet) namesakes(group uint64, r *rule) (others []writer) {
	own, self := knownLabels(r.text, r.Labels()), true
	for _, w := range set.writers[outputs(r.text)[0]] {
		if self && w.group == group && labels.Equal(w.labels, own) {
			self = false
		} else if agree(w.labels, own, false) {
			others = append(others, w)
		}
	}
	return others
}

// agree reports whether other has no label of known with another value. If whole is set, it must have them all.
func agree(known, other labels.Labels, whole bool) bool {
	ok := true
	known.Range(func(l labels.Label) { ok = ok && (other.Get(l.Name) == l.Value || !whole && !other.Has(l.Name)) })
	return ok
}
