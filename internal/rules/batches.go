package rules

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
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
// their messages to the stores, and any scans of the same series. It also notes which rules need strong reads.
func batchesOf(rules []*rule) (batches [][]*rule) {
	selectors := map[*rule][][]*labels.Matcher{}
	reads := func(r, of *rule) bool {
		return slices.ContainsFunc(selectors[r], func(selector []*labels.Matcher) bool { return maySelect(selector, of) })
	}
	for _, r := range rules {
		selectors[r] = parser.ExtractSelectors(r.Query())
		r.strong = slices.ContainsFunc(rules, func(other *rule) bool { return reads(r, other) })
		if len(batches) == 0 || slices.ContainsFunc(batches[len(batches)-1], func(earlier *rule) bool { return reads(r, earlier) || reads(earlier, r) }) {
			batches = append(batches, nil)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], r)
	}
	return batches
}

// maySelect reports whether a selector could match a series that a rule writes.
func maySelect(selector []*labels.Matcher, r *rule) bool {
	named := func(name string) bool {
		return !slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(name) })
	}
	if r.alerting != nil {
		return named(alertsMetric) || named(activeAtMetric)
	}
	return named(r.Name())
}
