package load

import (
	"fmt"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/workload"
)

const (
	// The promise: p99 of dashboard queries, of rules and of writes, and the share of each that fails.
	dashboardLimit = Latency(2 * time.Second)
	ruleLimit      = Latency(time.Second)
	writeLimit     = Latency(500 * time.Millisecond)
	failedPerMille = 1

	// How long a cold cluster may take to hold.
	coldRules      = Latency(10 * time.Second) // and writes
	coldDashboards = Latency(6 * time.Minute)
	restartLimit   = Latency(10 * time.Second)
)

func (s Summary) within(limit Latency) bool {
	return s.Count == 0 || s.P99 < limit && 1000*s.Failed < failedPerMille*s.Count
}

// Holds reports whether the run kept the promises, as far as it tested them.
func (r *Report) Holds() bool { return len(r.Misses()) == 0 }

// Misses names the limits that the run did not keep. Goodput is not among
// them, since one run does not know the cluster's capacity.
func (r *Report) Misses() (misses []string) {
	need := func(kept bool, name string) {
		if !kept && !slices.Contains(misses, name) {
			misses = append(misses, name)
		}
	}
	pair := func(rows []Row, when string) {
		if rows != nil {
			need(rows[0].within(dashboardLimit), "dashboards"+when)
			need(rows[1].within(ruleLimit), "rules"+when)
		}
	}
	need(len(r.Checks.Wrong) == 0, "RIGHT ANSWERS")
	surged := false
	for _, b := range r.Bursts {
		in := fmt.Sprintf(" in %s %g", b.Name, b.Rate)
		switch b.Name {
		case workload.Surge.String():
			surged = true
			need(100*b.Prompt >= 95*(b.Asked-b.Good), "429s"+in)
			need(b.During.Cached.within(dashboardLimit), "cached"+in)
			need(b.During.Rules.within(ruleLimit) && b.During.Rules.Failed == 0, "rules"+in)
			need(b.During.WriteLag <= Latency(caughtUp), "writes"+in)
			need(b.After.Dashboards.within(dashboardLimit) && b.After.Rules.within(ruleLimit) && b.After.WriteLag <= Latency(caughtUp), "recovery"+in)
		case workload.Greedy.String():
			need(b.Before.Dashboards.Count == 0 || b.During.Dashboards.P99/2 <= b.Before.Dashboards.P99, "p99"+in)
		}
	}
	if c := r.Cold; c != nil {
		need(c.Rules <= coldRules, "rules from cold")
		need(c.Writes <= coldRules, "writes from cold")
		need(c.Dashboards <= coldDashboards, "dashboards from cold")
		need(r.Failures[unavailable].Count+r.Failures[timedOut].Count == 0, "no 503")
	}
	need(r.Writes.Latency.within(writeLimit), "writes")
	need(r.Writes.MaxLag <= lagTarget || r.Cold != nil, "senders' lag") // From cold, they begin behind.
	if c := r.Restart; c != nil {
		need(max(c.Dashboards, c.Rules) <= restartLimit, "restart")
	}
	switch {
	case surged: // The mix's own new queries may be refused with the surge's.
	case r.Setup.Incident == "largest": // It may be more than the cluster can serve.
		pair(r.Bystanders, " but for the incident")
	case r.Cold == nil:
		pair([]Row{r.Dashboards, r.Rules}, "")
		pair(r.Wounded, " while wounded")
	case r.Setup.FaultAt > 0:
		pair(r.Wounded, " while wounded")
		pair(r.Healed, " once healed")
	}
	return misses
}
