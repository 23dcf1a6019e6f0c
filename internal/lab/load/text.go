package load

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	// hedgeCounter is Fanout's count of the shards asked, by whether it was a hedge.
	hedgeCounter = "fanout_fragment_shards_total"
	// ruleCounters begins the names of those of its built-in rules.
	ruleCounters = "fanout_rule_"
)

// Text renders the report for a terminal. It ends with the Brief.
func (r *Report) Text() string {
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	s := r.Setup
	seconds := time.Duration(s.Duration).Seconds()
	line("%s mix on %s (seed %d), begun %s with --seed %d", s.Mix, s.Dataset.Size, s.Dataset.Seed, s.Began.Format(time.RFC3339), s.Seed)
	line("%s measured after %s of warm-up; fault: %s", time.Duration(s.Duration), time.Duration(s.WarmUp), s.fault())
	if s.Incident != "" {
		line("the incident is on the %s job", s.Incident)
	}
	if from := s.Began.Add(time.Duration(s.WarmUp)); from.Add(time.Duration(s.Duration)).Truncate(time.Hour).After(from) {
		line("the measurement crosses the top of an hour, when all sizes of step roll over")
	}
	line("hardware: %s; %.1f cores stolen by its host", s.Hardware, r.StolenCores)
	for _, flags := range s.NodeFlags {
		line("node: %s", flags)
	}
	line("")
	r.latencyTable(&b)
	line("")
	line("%.0f dashboard queries a second: %d distinct, %d of them from the catalog", float64(r.Dashboards.Count)/seconds, r.DistinctQueries, r.DistinctCached)
	line("requests left late by p99 %s, at most %s", r.SendDelay.P99, r.SendDelay.Max)
	line("writes (%s): %.0f samples a second, at most %s behind, %d retries", s.Writes, r.Writes.Rate, r.Writes.MaxLag, r.Writes.Retries)
	var lags []string
	for _, region := range slices.Sorted(maps.Keys(r.Writes.SenderLags)) {
		lags = append(lags, fmt.Sprintf("%s %s", region, r.Writes.SenderLags[region]))
	}
	line("the most that each sender was behind its own schedule: %s", strings.Join(lags, ", "))
	for _, name := range slices.Sorted(maps.Keys(r.Counters)) {
		if strings.HasPrefix(name, hedgeCounter) || strings.HasPrefix(name, ruleCounters) && r.builtInRules() {
			line("%s %.0f", name, r.Counters[name])
		}
	}
	for _, role := range slices.Sorted(maps.Keys(r.Usage)) {
		u := r.Usage[role]
		line("%s x %d: %.2f cores; peak memory %s in one, %s together", role, u.Processes, u.CPUSeconds/seconds,
			humanize.IBytes(uint64(u.PeakBytes)), humanize.IBytes(uint64(u.PeakTotalBytes)))
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Failures)) {
		line("%d x %s in the whole run, such as: %s", r.Failures[kind].Count, kind, r.Failures[kind].Example)
	}
	steps := r.Checks.Steps
	line("\n%d answers checked, %d wrong: %d steps exactly, %d within bounds, %d left open by samples on their way or past retention",
		r.Checks.Answers, len(r.Checks.Wrong), steps.Exact, steps.Bounded, steps.Unchecked)
	instants := r.Checks.Instants
	line("of those, %d look-ups; instant queries: %d exactly, %d within bounds, %d left open", r.Checks.Lookups, instants.Exact, instants.Bounded, instants.Unchecked)
	for _, wrong := range r.Checks.Wrong {
		line("  WRONG %s", wrong)
	}
	for _, way := range r.Lighter {
		line("lighter than the promise: %s", way)
	}
	line("")
	for _, g := range r.Target {
		line("target for %s: %s", g.verdict(), strings.Join(g.Figures, "; "))
	}
	return b.String() + "\n" + r.Brief()
}

func (g *Goal) verdict() string {
	if g.Met {
		return g.Name + " met"
	}
	return g.Name + " MISSED"
}

func (s Setup) fault() string {
	if s.Fault == "none" {
		return s.Fault
	}
	return fmt.Sprintf("%s from %s to %s", s.Fault, s.FaultAt.seconds(), s.HealAt.seconds())
}

func (c *Recovery) String() string {
	return fmt.Sprintf("rules hold from %s, writes %s, dash %s (as usual %s); %d failed once ready",
		c.Rules.seconds(), c.Writes.seconds(), c.Dashboards.seconds(), c.AsUsual.seconds(), c.Failed)
}

func (r *Report) latencyTable(b *strings.Builder) {
	table := tabwriter.NewWriter(b, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tcount\tfailed\tp50\tp99\tp99.9\tmax\tworst 10 s p99\treply\treached stores\thedges a fragment\t")
	percent := func(part, whole int64) string {
		if whole == 0 {
			return "-"
		}
		return fmt.Sprintf("%.1f%%", 100*float64(part)/float64(whole))
	}
	for _, row := range slices.Concat([]Row{r.Dashboards, r.Rules}, r.Wounded, r.Returning, r.Healed, r.Bystanders[:min(1, len(r.Bystanders))], r.Classes, r.Shapes) {
		if row.Count > 0 {
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t\n", row.Name, row.Count, row.Failed,
				row.P50, row.P99, row.P999, row.Max, row.WorstP99, humanize.IBytes(uint64(row.MeanBytes)),
				percent(int64(row.ReachedStores), int64(row.Sampled)), percent(row.Hedges, row.Fragments))
		}
	}
	for _, row := range slices.Concat(r.Pages, []Row{{Name: "writes", Summary: r.Writes.Latency}}) {
		if row.Count > 0 {
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%s\t%s\t\n", row.Name, row.Count, row.Failed, row.P50, row.P99, row.P999, row.Max)
		}
	}
	table.Flush()
}
