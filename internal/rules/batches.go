package rules

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	prom "github.com/prometheus/prometheus/rules"
)

// The series in which Prometheus's library records an alert's state, and when it became active.
const (
	alertsMetric   = "ALERTS"
	activeAtMetric = "ALERTS_FOR_STATE"
)

// A schedule evaluates a group's rules in batches, with the same results as one by one. A batch is a
// run of consecutive rules, none of which reads another's output. They run at once, so they share
// their messages to the stores, and any scans of the same series.
type schedule struct {
	batches []prom.ConcurrentRules
	// dependent has the queries that read what the group writes. They are strong reads.
	dependent map[string]bool
}

func newSchedule(rules []prom.Rule) *schedule {
	s := &schedule{dependent: map[string]bool{}}
	selectors := make([][][]*labels.Matcher, len(rules))
	reads := func(i, of int) bool {
		return slices.ContainsFunc(selectors[i], func(selector []*labels.Matcher) bool { return maySelect(selector, rules[of]) })
	}
	first := 0 // of the last batch
	for i, rule := range rules {
		selectors[i] = parser.ExtractSelectors(rule.Query())
		alone := i == 0
		for other := range rules {
			if reads(i, other) {
				s.dependent[rule.Query().String()] = true
				break
			}
		}
		for earlier := first; earlier < i && !alone; earlier++ {
			alone = reads(i, earlier) || reads(earlier, i)
		}
		if alone {
			s.batches, first = append(s.batches, nil), i
		}
		s.batches[len(s.batches)-1] = append(s.batches[len(s.batches)-1], i)
	}
	return s
}

// maySelect reports whether a selector could match a series that a rule writes.
func maySelect(selector []*labels.Matcher, rule prom.Rule) bool {
	named := func(name string) bool {
		return !slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(name) })
	}
	if _, alerting := rule.(*prom.AlertingRule); alerting {
		return named(alertsMetric) || named(activeAtMetric)
	}
	return named(rule.Name())
}

func (s *schedule) SplitGroupIntoBatches(context.Context, *prom.Group) []prom.ConcurrentRules {
	return s.batches
}

func (s *schedule) Allow(context.Context, *prom.Group, prom.Rule) bool { return true }
func (s *schedule) Done(context.Context)                               {}
