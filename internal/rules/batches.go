package rules

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
)

// The series in which Prometheus's library records an alert's state, and when it became active.
const (
	alertsMetric   = "ALERTS"
	activeAtMetric = "ALERTS_FOR_STATE"
	stateLabel     = "alertstate" // of the first
)

// batchesOf cuts a group's rules into batches that give the same results as one rule after another. A batch is a
// run of consecutive rules, none of which reads another's output. They run at once, so they share
// their messages to the stores, and any scans of the same series. It also notes which rules need strong reads.
func batchesOf(rules []*rule) (batches [][]*rule) {
	reads := func(r, of *rule) bool {
		return slices.ContainsFunc(outputs(of.text), func(metric string) bool { return r.mayRead(metric, labels.EmptyLabels()) })
	}
	for _, r := range rules {
		r.strong = slices.ContainsFunc(rules, func(other *rule) bool { return reads(r, other) })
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

// mayRead reports whether a rule's query could match a series of a metric that has some labels, and maybe others.
func (r *rule) mayRead(metric string, known labels.Labels) bool {
	excludes := func(m *labels.Matcher) bool {
		value := known.Get(m.Name)
		if m.Name == model.MetricNameLabel {
			value = metric
		}
		return value != "" && !m.Matches(value)
	}
	return slices.ContainsFunc(r.selectors, func(selector []*labels.Matcher) bool { return !slices.ContainsFunc(selector, excludes) })
}

// sourcesOf returns the groups whose results some rules may read.
func (set *ruleSet) sourcesOf(rules []*rule) (ids []uint64) {
	for metric, writers := range set.writers {
		for _, w := range writers {
			if slices.ContainsFunc(rules, func(r *rule) bool { return r.mayRead(metric, w.labels) }) {
				ids = append(ids, w.group)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
