package workload

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

const (
	rulePeriod    = time.Minute
	longRuleShare = 0.05
	groupSize     = 10 // rules, in a rule file
	probePeriod   = time.Second
)

// A ruleKind is recorded as it is, or alerts on passing some threshold below limit.
type ruleKind struct {
	Panel
	limit float64
}

var (
	errorRatio   = ruleKind{Panels[3], 0.1}
	availability = ruleKind{Panel{Template: `avg by (region) (avg_over_time(up{$filter}[$range]))`}, 1}
	ruleKinds    = []ruleKind{
		errorRatio,
		{Panel{Template: `sum by (route) (rate(http_requests_total{$filter}[$range]))`}, 1000},
		{Panel{Template: `sum by (region) (rate(http_requests_total{status=~"5..",$filter}[$range]))`}, 10},
		{Panel{Template: `histogram_quantile(0.99, sum by (le) (rate(http_request_duration_seconds_bucket{$filter}[$range])))`}, 10},
		{Panel{Template: `sum by (cluster) (rate(container_cpu_usage_seconds_total{$filter}[$range]))`}, 20},
		{Panel{Template: `max by (region) (container_memory_working_set_bytes{$filter})`}, 1e10},
		{Panel{Template: `1 - avg(avg_over_time(up{$filter}[$range]))`}, 0.5},
	}
	shortWindows = []time.Duration{time.Minute, 2 * time.Minute, 5 * time.Minute, 5 * time.Minute, 15 * time.Minute, 30 * time.Minute}
	longWindows  = []time.Duration{6 * time.Hour, 12 * time.Hour, 24 * time.Hour, 72 * time.Hour} // an error budget's burn rates
)

// rules evaluates each of a set of distinct rules once a minute, at its own offset.
func (d *drawer) rules() {
	seen := map[string]bool{}
	for len(seen) < int(math.Round(d.RuleRate*rulePeriod.Seconds())) {
		text, limit := d.rule()
		for expr := text; seen[text]; {
			text = fmt.Sprintf("%s > %.6g", expr, limit*d.rand.Float64())
		}
		seen[text] = true
		q := &Question{Class: Rule, Text: text}
		for due := d.uniform(rulePeriod); due < d.end; due += rulePeriod {
			d.requests = append(d.requests, Request{Due: due, Question: q})
		}
	}
	for due := d.WarmUp; due < d.end && d.RuleRate > 0; due += probePeriod {
		text, _ := d.rule()
		d.add(due, Asker{}, &Question{Class: Probe, Text: text})
	}
}

// RuleFile returns the rules of a run without dashboards as one of Prometheus's rule files. Each is a
// recording rule, so all of its result is written. Only c's Seed, RuleRate and Without count.
func RuleFile(fleet *dataset.Fleet, c Config) []byte {
	file, n := []byte("groups:\n"), 0
	for _, r := range Schedule(fleet, Config{Seed: c.Seed, RuleRate: c.RuleRate, Without: c.Without, Duration: rulePeriod}) {
		if r.Class != Rule {
			continue
		}
		if n%groupSize == 0 {
			file = fmt.Appendf(file, "- name: group%d\n  interval: 1m\n  rules:\n", n/groupSize)
		}
		file = fmt.Appendf(file, "  - {record: \"lab:rule%d\", expr: %q}\n", n, r.Text)
		n++
	}
	return file
}

func (d *drawer) rule() (text string, limit float64) {
	wildPanel, wild := d.wild()
	if d.rand.Float64() < longRuleShare && d.Has(LongRules) {
		kind := errorRatio
		if wild {
			kind = availability
		}
		return kind.Text(d.job(), pick(d, longWindows)), kind.limit
	}
	var filter string
	switch n := d.rand.IntN(1000); {
	case n >= 50:
		filter = d.job()
	case n >= 5:
		filter = d.namespace()
	case n >= 1:
		filter = d.region()
	}
	kind := pick(d, ruleKinds)
	if wild {
		// The long rules are those above, so a panel's window of a day is cut to an hour.
		kind = ruleKind{Panel{Template: strings.ReplaceAll(wildPanel.Template, "[1d]", "[1h]")}, 1}
	} else if app, ok := d.appInPlace(filter); ok {
		kind = ruleKind{app, 100}
	}
	return kind.Text(filter, pick(d, shortWindows)), kind.limit
}
