package load

import (
	"fmt"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/workload"
)

// The target is what Fanout aims for. It is stricter than the promises, and does not decide a run's exit code.
const (
	weekTarget     = Latency(100 * time.Millisecond)
	ordinaryTarget = Latency(250 * time.Millisecond) // for day, people, rules and writes
	fleetNewTarget = Latency(500 * time.Millisecond)
	newMonthTarget = Latency(10 * time.Second)
	coldTarget     = Latency(10 * time.Second)
	lagTarget      = Latency(10 * time.Second)
)

// A Goal is the verdict on one row of the target.
type Goal struct {
	Name string `json:"name"`
	Met  bool   `json:"met"`
	// Figures has each thing that was measured, beside its limit.
	Figures []string `json:"figures"`
}

func (g *Goal) need(met bool, format string, args ...any) {
	g.Met = met && (g.Met || len(g.Figures) == 0)
	g.Figures = append(g.Figures, fmt.Sprintf(format, args...))
}

func (g *Goal) under(what string, measured, limit Latency) {
	sign := "<"
	if measured >= limit {
		sign = "NOT <"
	}
	g.need(measured < limit, "%s %s %s %s", what, measured, sign, time.Duration(limit))
}

func (g *Goal) none(what string, count int) { g.need(count == 0, "%d %s", count, what) }

// goals judges the rows of the target that the run covers. A run with bursts covers none.
func (r *Report) goals() (goals []*Goal) {
	if len(r.Bursts) > 0 {
		return nil
	}
	goal := func(name string) *Goal {
		goals = append(goals, &Goal{Name: name})
		return goals[len(goals)-1]
	}
	switch mix := r.Setup.Mix; {
	case r.Dashboards.Count == 0:
	case mix == "week" && r.Cold != nil:
		g := goal("week from cold")
		g.need(r.Cold.Dashboards <= coldTarget, "p99 is under 2s from %s, and should be from %s", r.Cold.Dashboards.seconds(), coldTarget.seconds())
		g.none("failed", r.Dashboards.Failed)
	case r.Cold != nil:
	case mix == "week":
		r.judgeWeek(goal("week"))
		if r.SlowestFleetNew > 0 {
			goal("new fleet-wide week").under("the slowest", r.SlowestFleetNew, fleetNewTarget)
		}
	case mix == "day" && r.Setup.Incident == workload.Incidents[0]:
		goal("day").under("p99", r.Dashboards.P99, ordinaryTarget)
	case workload.FollowsPeople(mix) && r.Setup.Dataset.Aged:
		r.judgePeople(goal(mix))
	}
	if r.Rules.Count > 0 || r.builtInRules() {
		r.judgeRules(goal("rules"))
	}
	if r.Setup.Writes != "none" {
		g := goal("writes")
		g.under("p99", r.Writes.Latency.P99, ordinaryTarget)
		g.under("the greatest lag", r.Writes.MaxLag, lagTarget)
	}
	return goals
}

func (r *Report) judgeWeek(g *Goal) {
	g.under("p99", r.Dashboards.P99, weekTarget)
	if r.Wounded != nil {
		g.under("wounded", r.Wounded[0].P99, weekTarget)
		g.under("returning", r.Returning[0].P99, weekTarget)
		g.under("healed", r.Healed[0].P99, weekTarget)
	}
}

func (r *Report) judgePeople(g *Goal) {
	limit := ordinaryTarget
	if r.Setup.Mix == workload.PeopleSLO || r.Setup.Mix == workload.PeopleOutage {
		limit = dashboardLimit
	}
	g.under("p99", r.Dashboards.P99, limit)
	for _, row := range r.Classes {
		switch row.Name {
		case workload.Probe.String():
		case workload.NewMonth.String():
			g.under(row.Name, row.P99, newMonthTarget)
		default:
			g.under(row.Name, row.P99, dashboardLimit)
		}
	}
}

func (r *Report) builtInRules() bool { return r.Counters[ruleCounters+"evaluations_total"] > 0 }

func (r *Report) judgeRules(g *Goal) {
	if r.Rules.Count > 0 {
		g.under("p99", r.Rules.P99, ordinaryTarget)
		g.none("failed", r.Rules.Failed)
	}
	if r.builtInRules() {
		g.none("built-in evaluations missed (their latency is not measured)", r.counted(ruleCounters+"evaluations_missed_total"))
		g.none("built-in evaluations failed", r.counted(ruleCounters+"evaluation_failures_total"))
	}
}

// counted sums one of the servers' counters over its labels.
func (r *Report) counted(name string) (sum int) {
	for key, v := range r.Counters {
		if strings.HasPrefix(key, name) {
			sum += int(v)
		}
	}
	return sum
}
