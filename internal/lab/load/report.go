package load

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/usage"
	"github.com/fanoutdb/fanout/internal/lab/workload"
	"github.com/fanoutdb/fanout/internal/topology"
)

const (
	// The promise: p99 of dashboard queries and of rules.
	dashboardLimit = Latency(2 * time.Second)
	ruleLimit      = Latency(time.Second)

	fullStores   = 300
	fullDuration = 10 * time.Minute

	window     = 10 * time.Second // of the worst p99
	plotWindow = 2 * time.Second
)

// A Report is the outcome of a run. Unless it says otherwise, a figure covers
// the requests that were due between the warm-up and the end of the measurement.
type Report struct {
	Setup Setup `json:"setup"`
	// Lighter names every way in which the run asked less than the promise does.
	Lighter []string `json:"lighter"`
	// StolenCores is what its host kept from the generator's machine, on average.
	StolenCores float64 `json:"stolenCores"`

	Dashboards Row   `json:"dashboards"`
	Rules      Row   `json:"rules"`
	Wounded    []Row `json:"wounded"` // the same two, from the fault on
	Classes    []Row `json:"classes"`

	DistinctQueries int                `json:"distinctQueries"`
	DistinctCached  int                `json:"distinctCached"`
	Failures        map[string]Failure `json:"failures"`
	// SendDelay is how late requests left. It is part of their latency.
	SendDelay Summary `json:"sendDelay"`

	Writes struct {
		Rate    float64 `json:"samplesPerSecond"`
		MaxLag  Latency `json:"maxLag"`
		Retries int64   `json:"retries"`
		Refused int64   `json:"refused"`
	} `json:"writes"`
	Usage    map[string]usage.Role `json:"usage"`
	Counters map[string]float64    `json:"counters"` // the servers' own, summed
	Restart  *Restart              `json:"restart,omitempty"`
	Checks   Checks                `json:"checks"`
	Timeline []Moment              `json:"timeline"` // of the whole run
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

// A Failure counts the requests that failed in one way, warm-up included.
type Failure struct {
	Count   int    `json:"count"`
	Example string `json:"example"`
}

// A Restart says how long after a query node was killed things were well again.
type Restart struct {
	Node  string  `json:"node"`
	At    Latency `json:"at"`
	Ready Latency `json:"ready"`
	// From these times on, p99 was under the limit, or under twice what it was
	// in the minute before, in three windows running. They are Failed if it never was.
	WithinLimit Latency `json:"withinLimit"`
	AsBefore    Latency `json:"asBefore"`
}

// A Moment describes the requests that were due in one plotWindow.
type Moment struct {
	At         Latency `json:"at"`
	Dashboards Summary `json:"dashboards"`
	Rules      Summary `json:"rules"`
}

// Holds reports whether the run kept the promise, as far as it tested it.
func (r *Report) Holds() bool {
	within := func(dashboards, rules Row) bool { return dashboards.P99 < dashboardLimit && rules.P99 < ruleLimit }
	return len(r.Checks.Wrong) == 0 && within(r.Dashboards, r.Rules) && (r.Wounded == nil || within(r.Wounded[0], r.Wounded[1]))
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

func (r *run) row(name string, from time.Duration, keep filter) Row {
	to := r.WarmUp + r.Duration
	row := Row{Name: name, Summary: r.summary(from, to, keep)}
	for at := from; at == from || at+window <= to; at += plotWindow {
		row.WorstP99 = max(row.WorstP99, r.summary(at, min(at+window, to), keep).P99)
	}
	r.each(from, to, keep, func(_ workload.Request, o *outcome) {
		row.MeanBytes += o.bytes
		if o.stats != nil {
			row.Sampled++
			row.ReachedStores += int(min(o.stats.Fragments, 1))
			row.Fragments += o.stats.Fragments
			row.Hedges += o.stats.Hedges
		}
	})
	row.MeanBytes /= max(1, row.Count-row.Failed)
	return row
}

func (r *run) summarize() {
	report, rules := &r.report, ofClass(workload.Rule)
	report.Setup = r.setup()
	report.Dashboards, report.Rules = r.row("dashboards", r.WarmUp, dashboards), r.row("rules", r.WarmUp, rules)
	if from := r.WarmUp + r.FaultAt; r.Fault != "none" {
		report.Wounded = []Row{r.row("dashboards, wounded", from, dashboards), r.row("rules, wounded", from, rules)}
	}
	for class := range workload.Classes {
		if row := r.row(class.String(), r.WarmUp, ofClass(class)); row.Count > 0 && class != workload.Rule {
			report.Classes = append(report.Classes, row)
		}
	}
	report.Classes = append(report.Classes, r.row("all fleet-wide", r.WarmUp, func(q *workload.Question) bool { return q.FleetWide }))
	end := r.WarmUp + r.Duration + r.Restart
	for at := time.Duration(0); at < end; at += plotWindow {
		report.Timeline = append(report.Timeline, Moment{Latency(at), r.summary(at, at+plotWindow, dashboards), r.summary(at, at+plotWindow, rules)})
	}
	if restart := report.Restart; restart != nil {
		before := r.summary(max(r.WarmUp, r.WarmUp+r.Duration-time.Minute), r.WarmUp+r.Duration, dashboards).P99
		restart.WithinLimit, restart.AsBefore = r.recovery(dashboardLimit), r.recovery(2*min(before, dashboardLimit))
	}
	r.count()
	report.Lighter = r.lighter()
}

// recovery returns how long after the restart p99 settled under a limit.
func (r *run) recovery(limit Latency) Latency {
	killed := time.Duration(r.report.Restart.At)
	for at := killed + time.Duration(r.report.Restart.Ready); at+3*window <= r.WarmUp+r.Duration+r.Restart; at += time.Second {
		if !slices.ContainsFunc([]time.Duration{at, at + window, at + 2*window}, func(from time.Duration) bool {
			return r.summary(from, from+window, dashboards).P99 >= limit
		}) {
			return Latency(at - killed)
		}
	}
	return Failed
}

func (r *run) count() {
	report := &r.report
	report.Failures = map[string]Failure{}
	var delays []Latency
	distinct := map[workload.Question]bool{}
	for i, o := range r.outcomes {
		if o.failure != "" {
			report.Failures[o.failure] = Failure{report.Failures[o.failure].Count + 1, r.examples[o.failure]}
		}
		request := r.requests[i]
		if request.Due < r.WarmUp || request.Due >= r.WarmUp+r.Duration {
			continue
		}
		delays = append(delays, Latency(o.sent-request.Due))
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
		WarmUp: Latency(r.WarmUp), Duration: Latency(r.Duration), Fault: r.Fault, FaultAt: Latency(r.FaultAt),
		Writes: r.Writes, Dataset: r.Fleet.Spec(), Hardware: usage.Hardware(), QueryNodes: len(r.URLs),
	}
	if r.Cluster != nil {
		for _, role := range []topology.Role{topology.Store, topology.Query} {
			s.NodeFlags = append(s.NodeFlags, strings.Join(r.Cluster.Role(role)[0].Argv[1:], " "))
		}
	}
	return s
}

func (r *run) lighter() (ways []string) {
	note := func(applies bool, format string, args ...any) {
		if applies {
			ways = append(ways, fmt.Sprintf(format, args...))
		}
	}
	spec, report := r.Fleet.Spec(), &r.report
	note(spec.Size != "standin", "the dataset is %s, not standin", spec.Size)
	note(spec.History < workload.Week.Milliseconds(), "the history is %s long, not a week", time.Duration(spec.History)*time.Millisecond)
	if stores := report.Usage[string(topology.Store)].Processes; stores > 0 {
		note(stores < fullStores, "there are %d stores, not %d", stores, fullStores)
	}
	note(r.Cluster != nil, "all nodes share one machine with the generator, so there is no network between them")
	note(r.Cluster != nil && r.Ledger.Linked, "a shard's seeded files are hard links, so its replicas share their page cache")
	note(r.Cluster != nil && usage.InMemory(r.Dir), "the data folder is in memory, so fsync costs nothing")
	note(r.Cluster == nil, "the servers' machines and flags are not known to this report")
	note(r.Rate < workload.FullRate, "dashboards ask %g queries a second, not %d", r.Rate, workload.FullRate)
	note(r.RuleRate < workload.FullRuleRate, "rules ask %.0f queries a second, not %.0f", r.RuleRate, workload.FullRuleRate)
	note(report.DistinctCached < workload.MinDistinct, "only %d of the catalog's queries were asked, not %d", report.DistinctCached, workload.MinDistinct)
	note(r.Duration < fullDuration, "the measurement lasts %s, not %s, so a step need not roll over", r.Duration, fullDuration)
	note(r.Fault == "none", "there is no fault")
	note(r.Fault == "external", "the fault is injected from outside, and this report cannot vouch for it")
	note(r.Writes == "none", "nothing is written")
	note(r.Writes == "long", "only the families with a week's history are written")
	note(r.Writes == "external", "the senders' flags are not known to this report")
	note(report.Writes.MaxLag > Latency(woundedFreshness), "the writes fell %s behind", report.Writes.MaxLag)
	note(report.Writes.Refused > 0, "%d samples were in refused writes", report.Writes.Refused)
	note(r.Writes != "none" && !r.LateRegion, "no region is late")
	lateFrom := time.UnixMilli(r.writes.snapshots[1].Acknowledged[ledger.LateRegion]).Add(ledger.Lateness)
	idle := lateFrom.Sub(r.began.Add(r.WarmUp)).Round(time.Second)
	note(r.Writes != "none" && r.LateRegion && idle > 0, "the late region had nothing to send for %s: seed with --late-region", idle)
	note(r.Checks == 0, "no answer is checked")
	return ways
}
