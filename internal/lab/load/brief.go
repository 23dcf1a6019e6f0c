package load

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// briefLength is what fits the last screen of a terminal, or the tail of a log.
const briefLength = 1750

// Brief is the report in few words. Its timeline is as fine as briefLength allows.
func (r *Report) Brief() string {
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	s := r.Setup
	line("== %s %g/s, rules %.0f/s, %s, %s, seed %d; %s+%s; fault %s. Times are p99 ms; x = failed",
		s.Mix, s.Rate, s.RuleRate, s.Dataset.Size, s.Headers, s.Seed, s.WarmUp.seconds(), s.Duration.seconds(), s.fault())
	line("dash %s (p50 %s, worst 10s %s), rules %s; answered %.0f/s, uncached %.1f/s",
		r.Dashboards.brief(), r.Dashboards.P50.millis(), r.Dashboards.WorstP99.millis(), r.Rules.brief(), r.Answered, r.AnsweredUncached)
	for _, rows := range [][]Row{r.Wounded, r.Returning, r.Healed, r.Bystanders} {
		if rows != nil && rows[0].Count > 0 {
			line("%s: dash %s, rules %s", strings.TrimPrefix(rows[0].Name, "dashboards, "), rows[0].brief(), rows[1].brief())
		}
	}
	var classes []string
	for _, row := range slices.Concat(r.Classes, r.Pages) {
		if row.Count > 0 && len(r.Bursts) == 0 { // Bursts need the room.
			classes = append(classes, row.Name+" "+row.brief())
		}
	}
	if classes != nil {
		line("%s", strings.Join(classes, ", "))
	}
	if c := r.Cold; c != nil {
		line("from cold: %s", c)
	}
	if c := r.Restart; c != nil {
		line("restart, ready in %s ms: %s", c.Ready.millis(), c)
	}
	for _, burst := range r.Bursts {
		line("%s", burst.brief())
	}
	failures := map[string]int{}
	for kind, f := range r.Failures {
		failures[kind] = f.Count
	}
	line("the mix's failures, whole run: %s. Slowest new fleet-wide %s; sent late %s", counts(failures), r.SlowestFleetNew.millis(), r.SendDelay.P99.millis())
	var usage []string
	for _, role := range slices.Sorted(maps.Keys(r.Usage)) {
		u := r.Usage[role]
		usage = append(usage, fmt.Sprintf("%s %.1f/%d", role, u.CPUSeconds/time.Duration(s.Duration).Seconds(), u.PeakBytes>>20))
	}
	line("cores/peak MiB: %s; stolen %.1f; writes %.0fk/s, p99 %s, lag %s",
		strings.Join(usage, ", "), r.StolenCores, r.Writes.Rate/1000, r.Writes.Latency.brief(), r.Writes.MaxLag.seconds())
	verdict := "HOLDS"
	if misses := r.Misses(); len(misses) > 0 {
		verdict = fmt.Sprintf("MISSES %.200s", strings.Join(misses, ", "))
	}
	var goals []string
	for _, g := range r.Target {
		goals = append(goals, g.verdict())
	}
	verdict = fmt.Sprintf("target: %s\n%d answers checked, %d wrong. %s\n",
		cmp.Or(strings.Join(goals, ", "), "not covered"), r.Checks.Answers, len(r.Checks.Wrong), verdict)
	for every := 1; every <= len(r.Windows); every++ {
		if text := b.String() + r.timeline(every) + verdict; len(text) <= briefLength {
			return text
		}
	}
	return b.String() + verdict
}

// timeline shows the worst of every few windows. A failed p99 is shown as the percentage that failed.
func (r *Report) timeline(every int) string {
	worst := func(group []Period, of func(Period) Summary) string {
		s := of(slices.MaxFunc(group, func(a, b Period) int {
			return cmp.Or(cmp.Compare(of(a).P99, of(b).P99), cmp.Compare(of(a).Failed, of(b).Failed))
		}))
		if s.P99 == Failed {
			return fmt.Sprintf(" %d%%x", 100*s.Failed/s.Count)
		}
		return " " + s.P99.millis()
	}
	var dash, rules, lag string
	for group := range slices.Chunk(r.Windows, every) {
		dash += worst(group, func(p Period) Summary { return p.Dashboards })
		rules += worst(group, func(p Period) Summary { return p.Rules })
		lag += " " + strings.TrimSuffix(slices.MaxFunc(group, func(a, b Period) int { return cmp.Compare(a.WriteLag, b.WriteLag) }).WriteLag.seconds(), "s")
	}
	return fmt.Sprintf("by %.0fs, dash:%s\nrules:%s\nlag s:%s\n", float64(every)*window.Seconds(), dash, rules, lag)
}

func (b Burst) brief() string {
	var by5 []string
	for part := range slices.Chunk(b.Goodput[:time.Duration(b.Length)/time.Second], 5) {
		sum := 0
		for _, n := range part {
			sum += n
		}
		by5 = append(by5, fmt.Sprint(sum/len(part)))
	}
	around := func(of func(Period) string) string { return of(b.Before) + ">" + of(b.During) + ">" + of(b.After) }
	return fmt.Sprintf("%s %g/s at %s: goodput %.1f/s %v; rest %s, %.0f%% 429 in 2s\n before>in>10s after: cached %s dash %s rules %s lag %s",
		b.Name, b.Rate, b.At.seconds(), float64(b.Good)/time.Duration(b.Length).Seconds(), by5[:min(12, len(by5))],
		counts(b.Failures), math.Floor(100*float64(b.Prompt)/float64(max(1, b.Asked-b.Good))),
		around(func(p Period) string { return p.Cached.brief() }), around(func(p Period) string { return p.Dashboards.brief() }),
		around(func(p Period) string { return p.Rules.brief() }), around(func(p Period) string { return p.WriteLag.seconds() }))
}

func (s Summary) brief() string {
	switch {
	case s.Count == 0:
		return "-"
	case s.Failed == 0:
		return s.P99.millis()
	case s.P99 == Failed:
		return fmt.Sprintf("%.1f%%x", 100*float64(s.Failed)/float64(s.Count))
	}
	return fmt.Sprintf("%s(%dx)", s.P99.millis(), s.Failed)
}

func counts(of map[string]int) string {
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(of)) {
		parts = append(parts, fmt.Sprintf("%s=%d", kind, of[kind]))
	}
	return cmp.Or(strings.Join(parts, " "), "none")
}

func (l Latency) millis() string {
	if l == Failed {
		return "x"
	}
	return fmt.Sprint(time.Duration(l).Round(time.Millisecond).Milliseconds())
}

func (l Latency) seconds() string {
	if l == Failed {
		return "never"
	}
	return fmt.Sprintf("%.0fs", time.Duration(l).Seconds())
}
