package load

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/usage"
	"github.com/fanoutdb/fanout/internal/lab/workload"
)

const (
	// FullHealing is how long before the end the fault heals.
	FullHealing  = 2 * time.Minute
	fullStores   = 402
	fullDuration = 10 * time.Minute

	window     = 10 * time.Second // of the worst p99
	plotWindow = 2 * time.Second
	// returnWindow is how long after a fault its stores count as returning.
	returnWindow = 30 * time.Second
)

// A Report is the outcome of a run. Unless it says otherwise, a figure covers
// the requests that were due between the warm-up and the end of the measurement.
type Report struct {
	Setup Setup `json:"setup"`
	// Lighter names every way in which the run asked less than the promise does.
	Lighter []string `json:"lighter"`
	// StolenCores is what its host kept from the generator's machine, on average.
	StolenCores float64 `json:"stolenCores"`

	Dashboards Row `json:"dashboards"`
	Rules      Row `json:"rules"`
	// Wounded has the same two while the fault stands, and Healed from then on.
	Wounded []Row `json:"wounded"`
	Healed  []Row `json:"healed"`
	// Returning has them for the first returnWindow of that.
	Returning []Row `json:"returning"`
	// Bystanders has them without the incident's queries.
	Bystanders []Row `json:"bystanders,omitempty"`
	Classes    []Row `json:"classes"`
	// Shapes has dashboard queries of any class, by what they ask.
	Shapes []Row `json:"shapes"`
	// Pages has whole loads of a dashboard: all of them, and those after a change of view.
	Pages  []Row   `json:"pages"`
	Bursts []Burst `json:"bursts,omitempty"`
	// Answered is the 200s to dashboard queries that came during the measurement, a second.
	// AnsweredUncached leaves out the class "cached".
	Answered         float64 `json:"answered"`
	AnsweredUncached float64 `json:"answeredUncached"`
	SlowestFleetNew  Latency `json:"slowestFleetWideNew"`

	DistinctQueries int                `json:"distinctQueries"`
	DistinctCached  int                `json:"distinctCached"`
	Failures        map[string]Failure `json:"failures"`
	// SendDelay is how late requests left. It is part of their latency.
	SendDelay Summary `json:"sendDelay"`

	Writes struct {
		Rate   float64 `json:"samplesPerSecond"`
		MaxLag Latency `json:"maxLag"`
		// SenderLags has the most that each region's sender was behind its own schedule.
		SenderLags map[string]Latency `json:"senderLags"`
		Latency    Summary            `json:"latency"`
		Retries    int64              `json:"retries"`
		Refused    int64              `json:"refused"`
	} `json:"writes"`
	Usage    map[string]usage.Role `json:"usage"`
	Counters map[string]float64    `json:"counters"` // the servers' own, summed
	Cold     *Recovery             `json:"cold,omitempty"`
	Restart  *Recovery             `json:"restart,omitempty"`
	Checks   Checks                `json:"checks"`
	Target   []*Goal               `json:"target"`
	Timeline []Moment              `json:"timeline"` // of the whole run
	Windows  []Period              `json:"windows"`  // likewise, by ten seconds
}

// Setup is what it takes to repeat a run.
type Setup struct {
	Began      time.Time    `json:"began"`
	Mix        string       `json:"mix"`
	Seed       uint64       `json:"seed"`
	Rate       float64      `json:"rate"`
	RuleRate   float64      `json:"ruleRate"`
	WarmUp     Latency      `json:"warmUp"`
	Duration   Latency      `json:"duration"`
	Fault      string       `json:"fault"`
	FaultAt    Latency      `json:"faultAt"`
	HealAt     Latency      `json:"healAt"`
	Incident   string       `json:"incident,omitempty"`
	Headers    string       `json:"headers"`
	Without    []string     `json:"without,omitempty"`
	Writes     string       `json:"writes"`
	Dataset    dataset.Spec `json:"dataset"`
	Hardware   string       `json:"hardware"` // of the generator's machine
	NodeFlags  []string     `json:"nodeFlags"`
	QueryNodes int          `json:"queryNodes"`
}

// A Row describes one kind of request.
type Row struct {
	Name string `json:"name"`
	Summary
	// WorstP99 is the highest p99 of any ten seconds, in steps of plotWindow.
	WorstP99  Latency `json:"worst10sP99"`
	MeanBytes int     `json:"meanBytes"`
	// These are of the requests that asked for statistics.
	Sampled       int   `json:"sampled"`
	ReachedStores int   `json:"reachedStores"`
	Fragments     int64 `json:"fragments"`
	Hedges        int64 `json:"hedges"`
}

// A Failure counts the mix's requests that failed in one way, warm-up included.
type Failure struct {
	Count   int    `json:"count"`
	Example string `json:"example"`
}

// A Recovery says how long after a cold start, or after the query nodes were
// killed, things were well again.
type Recovery struct {
	At    Latency `json:"at"`
	Ready Latency `json:"ready"`
	// From these times on, every ten seconds kept their limits, until a fault or a burst began.
	// They are Failed if that never came.
	Dashboards Latency `json:"dashboards"`
	Rules      Latency `json:"rules"`
	Writes     Latency `json:"writes"`
	// From this time on, p99 was under twice that of the measurement's last minute in three windows running.
	AsUsual Latency `json:"asUsual"`
	// Failed counts the dashboard queries and rules that did so from At on, but not those due before Ready.
	Failed int `json:"failed"`
}

// A Moment describes the requests that were due in one plotWindow.
type Moment struct {
	At         Latency `json:"at"`
	Dashboards Summary `json:"dashboards"`
	Rules      Summary `json:"rules"`
}

type filter func(*workload.Question) bool

func dashboards(q *workload.Question) bool { return q.Class.Dashboard() }

func ofClass(class workload.Class) filter {
	return func(q *workload.Question) bool { return q.Class == class }
}

// each visits the requests that were due in [from, to) and pass a filter.
func (r *run) each(from, to time.Duration, keep filter, visit func(workload.Request, *outcome)) {
	i := sort.Search(len(r.requests), func(i int) bool { return r.requests[i].Due >= from })
	for ; i < len(r.requests) && r.requests[i].Due < to; i++ {
		if keep(r.requests[i].Question) {
			visit(r.requests[i], &r.outcomes[i])
		}
	}
}

func (r *run) summary(from, to time.Duration, keep filter) Summary {
	var latencies []Latency
	r.each(from, to, keep, func(request workload.Request, o *outcome) { latencies = append(latencies, o.latency(request)) })
	return summarize(latencies)
}

func (r *run) row(name string, from, to time.Duration, keep filter) Row {
	row := Row{Name: name, Summary: r.summary(from, to, keep)}
	for at := from; at == from || at+window <= to; at += plotWindow {
		row.WorstP99 = max(row.WorstP99, r.summary(at, min(at+window, to), keep).P99)
	}
	r.each(from, to, keep, func(_ workload.Request, o *outcome) {
		row.MeanBytes += o.Bytes
		if o.Stats != nil {
			row.Sampled++
			row.ReachedStores += int(min(o.Stats.Fragments, 1))
			row.Fragments += o.Stats.Fragments
			row.Hedges += o.Stats.Hedges
		}
	})
	row.MeanBytes /= max(1, row.Count-row.Failed)
	return row
}

func (r *run) summarize() {
	report, rules := &r.report, ofClass(workload.Rule)
	start, end := r.WarmUp, r.WarmUp+r.Duration
	pair := func(when string, from, to time.Duration, keep filter) []Row {
		return []Row{r.row("dashboards, "+when, from, to, keep), r.row("rules, "+when, from, to, rules)}
	}
	report.Setup = r.setup()
	report.Dashboards, report.Rules = r.row("dashboards", start, end, dashboards), r.row("rules", start, end, rules)
	if r.Fault != "none" {
		report.Wounded = pair("wounded", start+r.FaultAt, start+r.HealAt, dashboards)
		report.Healed = pair("healed", start+r.HealAt, end, dashboards)
		report.Returning = pair("returning", start+r.HealAt, min(end, start+r.HealAt+returnWindow), dashboards)
	}
	if report.Setup.Incident != "" {
		report.Bystanders = pair("but for the incident", start, end, func(q *workload.Question) bool { return dashboards(q) && q.Class != workload.Incident })
	}
	for _, b := range r.Bursts {
		report.Bursts = append(report.Bursts, r.burst(b))
	}
	report.SlowestFleetNew = r.summary(start, end, ofClass(workload.FleetNew)).Max
	report.Writes.MaxLag, report.Writes.SenderLags = r.writeLag(start, end), r.senderLags(start, end)
	report.Writes.Latency = r.writeLatency(start, end)
	for class := range workload.Classes {
		if row := r.row(class.String(), start, end, ofClass(class)); row.Count > 0 && class != workload.Rule {
			report.Classes = append(report.Classes, row)
		}
	}
	report.Shapes = []Row{
		r.row("all fleet-wide", start, end, func(q *workload.Question) bool { return dashboards(q) && q.FleetWide }),
		r.row("all instant", start, end, func(q *workload.Question) bool { return dashboards(q) && q.Step == 0 }),
	}
	report.Pages = r.pages(start, end)
	for at := time.Duration(0); at < end+r.After; at += plotWindow {
		report.Timeline = append(report.Timeline, Moment{Latency(at), r.summary(at, at+plotWindow, dashboards), r.summary(at, at+plotWindow, rules)})
	}
	for at := time.Duration(0); at < end+r.After; at += window {
		report.Windows = append(report.Windows, r.period(at, at+window))
	}
	if r.Cold {
		calm := end
		if r.Fault != "none" && r.FaultAt > 0 {
			calm = r.FaultAt
		}
		for _, b := range r.Bursts {
			calm = min(calm, b.At)
		}
		report.Cold = &Recovery{}
		r.fillRecovery(report.Cold, calm)
	}
	if report.Restart != nil {
		r.fillRecovery(report.Restart, end+r.After)
	}
	r.count()
	report.Lighter, report.Target = r.lighter(), report.goals()
}

// pages describes the loads of whole dashboards, whose requests are those that are due together. Grafana
// fills the menus before it asks for the panels, so a page takes its slowest look-up and then its slowest panel.
func (r *run) pages(from, to time.Duration) []Row {
	type page struct {
		menus, panels Latency
		count         int
		changed       bool
	}
	pages := map[time.Duration]page{}
	onPage := func(q *workload.Question) bool { return dashboards(q) || q.Class == workload.Lookup }
	r.each(from, to, onPage, func(request workload.Request, o *outcome) {
		p := pages[request.Due]
		if request.Class == workload.Lookup {
			p.menus = max(p.menus, o.latency(request))
		} else {
			p.panels, p.changed = max(p.panels, o.latency(request)), request.Class.Change()
			p.count++
		}
		pages[request.Due] = p
	})
	var all, changed []Latency
	for _, p := range pages {
		if p.count < 2 {
			continue // A query by itself is no page.
		}
		latency := Failed
		if max(p.menus, p.panels) != Failed {
			latency = p.menus + p.panels
		}
		all = append(all, latency)
		if p.changed {
			changed = append(changed, latency)
		}
	}
	return []Row{{Name: "whole pages", Summary: summarize(all)}, {Name: "pages after a change", Summary: summarize(changed)}}
}

// fillRecovery says how things went from c.At to some time.
func (r *run) fillRecovery(c *Recovery, until time.Duration) {
	c.Dashboards, c.Rules, c.Writes, c.AsUsual = Failed, Failed, Failed, Failed
	if c.Ready == Failed {
		return
	}
	ready, end, rules := time.Duration(c.At+c.Ready), r.WarmUp+r.Duration, ofClass(workload.Rule)
	since := func(holds func(from, to time.Duration) bool) Latency {
		first := Failed
		for at := (until - window - time.Duration(c.At)).Truncate(time.Second); at >= 0; at -= time.Second {
			if from := time.Duration(c.At) + at; !holds(from, from+window) {
				break
			}
			first = Latency(at)
		}
		return first
	}
	c.Dashboards = since(func(from, to time.Duration) bool { return r.summary(from, to, dashboards).within(dashboardLimit) })
	c.Rules = since(func(from, to time.Duration) bool { return r.summary(from, to, rules).within(ruleLimit) })
	c.Writes = since(func(from, to time.Duration) bool { return r.writeLag(from, to) <= Latency(caughtUp) })
	usual := min(r.summary(max(r.WarmUp, end-time.Minute), end, dashboards).P99, dashboardLimit)
	for at := ready; at+3*window <= until && c.AsUsual == Failed; at += time.Second {
		if !slices.ContainsFunc([]time.Duration{at, at + window, at + 2*window}, func(from time.Duration) bool {
			return r.summary(from, from+window, dashboards).P99 >= 2*usual
		}) {
			c.AsUsual = Latency(at) - c.At
		}
	}
	c.Failed = r.summary(ready, until, dashboards).Failed + r.summary(ready, until, rules).Failed
}

func (r *run) count() {
	report := &r.report
	report.Failures = map[string]Failure{}
	var delays []Latency
	distinct := map[workload.Question]bool{}
	for i, o := range r.outcomes {
		request := r.requests[i]
		if o.Failure != "" && !request.Class.Burst() {
			report.Failures[o.Failure] = Failure{report.Failures[o.Failure].Count + 1, r.examples[o.Failure]}
		}
		if o.Failure == "" && request.Class.Dashboard() && o.Done >= r.WarmUp && o.Done < r.WarmUp+r.Duration {
			report.Answered += 1 / r.Duration.Seconds()
			if request.Class != workload.Cached {
				report.AnsweredUncached += 1 / r.Duration.Seconds()
			}
		}
		if request.Due < r.WarmUp || request.Due >= r.WarmUp+r.Duration {
			continue
		}
		delays = append(delays, Latency(o.Sent-request.Due))
		if request.Class.Dashboard() && !distinct[*request.Question] {
			distinct[*request.Question] = true
			if request.Class == workload.Cached {
				report.DistinctCached++
			}
		}
	}
	report.SendDelay, report.DistinctQueries = summarize(delays), len(distinct)
}

func (r *run) setup() Setup {
	s := Setup{
		Began: r.began.UTC().Truncate(time.Second), Mix: r.Mix, Seed: r.Seed, Rate: r.Rate, RuleRate: r.RuleRate,
		WarmUp: Latency(r.WarmUp), Duration: Latency(r.Duration), Fault: r.Fault, FaultAt: Latency(r.FaultAt), HealAt: Latency(r.HealAt),
		Headers: cmp.Or(r.Headers, workload.Headers[0]), Without: r.Without,
		Writes: r.Writes, Dataset: r.Fleet.Spec(), Hardware: usage.Hardware(), QueryNodes: len(r.URLs),
	}
	if r.Mix == "day" && r.Incident != "none" {
		s.Incident = cmp.Or(r.Incident, workload.Incidents[0])
	}
	if r.Cluster != nil {
		for _, role := range []topology.Role{topology.Store, topology.Query} {
			s.NodeFlags = append(s.NodeFlags, strings.Join(r.Cluster.Role(role)[0].Argv[1:], " "))
		}
	}
	return s
}
