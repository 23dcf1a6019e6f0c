package load

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/usage"
	"github.com/fanoutdb/fanout/internal/lab/workload"
)

// limitFlag matches the flags that change a node's budgets or the late window.
var limitFlag = regexp.MustCompile(`--(late-window|query-timeout|max-[a-z-]+)[ =]\S+`)

// lighter names every way in which the run asked less than the promise does.
func (r *run) lighter() (ways []string) {
	note := func(applies bool, format string, args ...any) {
		if applies {
			ways = append(ways, fmt.Sprintf(format, args...))
		}
	}
	spec, report := r.Fleet.Spec(), &r.report
	note(spec.Size != "full", "the dataset is %s, not full", spec.Size)
	note(spec.History < workload.Week.Milliseconds(), "the history is %s long, not a week", time.Duration(spec.History)*time.Millisecond)
	note(workload.FollowsPeople(r.Mix) && !spec.Aged, "the fleet is not aged")
	note(r.Mix == workload.PeopleSLO && spec.History < retention.Milliseconds(), "the SLO pages have less than a month to read")
	note(spec.ShortHistory < time.Hour.Milliseconds(), "the short families' history is under an hour")
	if stores := report.Usage[string(topology.Store)].Processes; stores > 0 {
		note(stores < fullStores, "there are %d stores, not %d", stores, fullStores)
	}
	note(r.Cluster != nil, "all nodes share one machine with the generator, so there is no network between them")
	note(r.Cluster != nil && r.Ledger.Linked, "a shard's seeded files are hard links, so its replicas share their page cache")
	note(r.Cluster != nil && usage.InMemory(r.Dir), "the data folder is in memory, so fsync costs nothing")
	note(r.Cluster == nil, "the servers' machines and flags are not known to this report")
	for _, flag := range limitFlag.FindAllString(strings.Join(report.Setup.NodeFlags, " "), -1) {
		note(true, "the nodes run with %s, in place of the default", flag)
	}
	note(r.Prime, "the cache was filled before the warm-up, and not by ordinary traffic")
	note(r.GivenSeed, "the seed was given, so the servers may have seen these queries before")
	note(r.Cold && r.Cluster == nil, "the run is called cold, but this report cannot vouch that the servers' caches were empty")
	note(r.Cold && r.Cluster != nil, "the nodes started cold, but the machine's page cache was left as it was")
	note(r.Mix == "uncached", "the mix has single panels only, and is neither week nor day")
	note(!r.Has(workload.WildShapes), "every panel and rule is a plain aggregation, where one in seven should not be")
	note(!r.Has(workload.LongRules), "no rule has a range of 6 hours or more")
	note(!r.Has(workload.AppMetrics), "no panel or rule reads the app metrics")
	note(r.Mix == "day" && !r.Has(workload.Scripts), "there are no scripts")
	note(r.Mix == "day" && r.Incident == "none", "there is no incident")
	note(r.Rate < workload.FullRate, "dashboards ask %g queries a second, not %d", r.Rate, workload.FullRate)
	note(r.RuleRate < workload.FullRuleRate, "rules ask %.0f queries a second, not %.0f", r.RuleRate, workload.FullRuleRate)
	note(!workload.FollowsPeople(r.Mix) && report.DistinctCached < workload.MinDistinct, "only %d of the catalog's queries were asked, not %d", report.DistinctCached, workload.MinDistinct)
	note(r.Duration < fullDuration, "the measurement lasts %s, not %s, so a step need not roll over", r.Duration, fullDuration)
	note(r.Fault == "none", "there is no fault")
	note(r.Fault != "none" && r.Duration-r.HealAt < FullHealing, "the fault heals %s before the end, not %s, so less of the catching up is measured", r.Duration-r.HealAt, FullHealing)
	note(r.Fault != "none" && r.HealAt-r.FaultAt < fullDuration/2-FullHealing, "the fault stands for %s, not %s", r.HealAt-r.FaultAt, fullDuration/2-FullHealing)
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
	note(report.Checks.Answers == 0, "no answer is checked")
	return ways
}
