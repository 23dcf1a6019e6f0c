package pairstest

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// A judge lists the ways in which the view of a story breaks the promises about HA groups.
type judge struct {
	*story
	stored  map[string]History
	sent    map[string]map[string]History // by sender
	targets map[string][]string           // the names of each target's series
	flaws   map[string][]string           // by kind
}

func (s *story) judge(stored map[string]History) (flaws map[string][]string) {
	j := judge{s, stored, map[string]map[string]History{}, map[string][]string{}, map[string][]string{}}
	for _, sender := range s.senders {
		j.sent[sender] = map[string]History{}
	}
	names := map[string]bool{}
	for _, r := range slices.SortedFunc(slices.Values(s.readings), func(a, b reading) int { return cmp.Compare(a.t, b.t) }) {
		name := r.name()
		j.sent[r.sender][name] = append(j.sent[r.sender][name], Sample{T: r.t, V: r.value()})
		if !names[name] {
			names[name], j.targets[r.target] = true, append(j.targets[r.target], name)
		}
	}
	for _, target := range slices.Sorted(maps.Keys(j.targets)) {
		j.checkTarget(target)
		for _, name := range j.targets[target] {
			j.checkSeries(name)
		}
	}
	// A fault may be followed by a takeover. Elsewhere, every series reads as in one and the same sender.
	settling, end := 30*Second+6*s.interval, s.length-4*s.unit()
	start := settling
	if s.interval < 20*Second { // Slower senders may change hands until their pauses are known.
		start = s.interval + 5*Second
	}
	if s.fault == "none" {
		j.checkOneSender(start, end)
	} else {
		j.checkOneSender(start, s.from-2*s.unit())
		j.checkOneSender(s.to+max(settling, 5*Minute), end) // A target that only a dead sender saw shows for 5 minutes, as it does in Prometheus.
	}
	return j.flaws
}

func (j *judge) flaw(kind, format string, args ...any) {
	j.flaws[kind] = append(j.flaws[kind], fmt.Sprintf(format, args...))
}

// stride is the step at which the judge looks at what queries see.
func (j *judge) stride() int64 { return j.interval / 7 }

// checkTarget demands that at all times, a target's series are all one sender's, and that it shows one version of each pod or state.
// Series with timestamps of their own belong to no scrape, and may mix during a handover. A sender that dies
// between two requests of a scrape counts twice by itself, until the handover ends.
func (j *judge) checkTarget(target string) {
	var wasMixed, wasDouble int64
	allowed := int64(0)
	if hasOwnTimestamps(target) || j.fault == "lags and dies" {
		allowed = j.takeover()
	}
	if j.excusesFailedScrapes {
		allowed += j.interval
	}
	for at := j.takeover() + Minute; at < j.length; at += j.stride() {
		senders, versions, double := map[float64]bool{}, map[string]bool{}, false
		for _, name := range j.targets[target] {
			if p := j.stored[name].At(at); p != (Sample{}) && !strings.HasPrefix(name, "up@") {
				pod, _, _ := strings.Cut(name, "_v")
				double = double || versions[pod]
				senders[p.V-math.Floor(p.V)], versions[pod] = true, true
			}
		}
		note := func(kind string, now bool, lasted *int64, allowed int64) {
			if !now {
				*lasted = 0
			} else if *lasted += j.stride(); allowed < *lasted && *lasted <= allowed+j.stride() {
				j.flaw(kind, "%s at %d", target, at)
			}
		}
		note("mixes senders", len(senders) > 1, &wasMixed, max(allowed, j.mayMix(at)))
		note("counts twice", double, &wasDouble, allowed)
	}
}

// mayMix returns for how long a target may mix senders at some time. Where a slow sender's death is found late,
// the series that both senders have change hands a scrape before the others.
func (j *judge) mayMix(at int64) int64 {
	if j.interval >= 30*Second && (j.fault == "dies" || j.fault == "restart") && j.from <= at && at < j.from+j.takeover() {
		return j.interval + j.stride()
	}
	return 0
}

// checkSeries demands that a counter never falls, and that no sender delivers a series for longer than a takeover with nothing stored.
// A failed scrape that is stored counts, since it is what its sender saw.
func (j *judge) checkSeries(name string) {
	h := j.stored[name]
	values := slices.DeleteFunc(slices.Clone(h), func(p Sample) bool { return math.IsNaN(p.V) })
	if !strings.HasPrefix(name, "up@") && !slices.IsSortedFunc(values, func(a, b Sample) int { return cmp.Compare(a.V, b.V) }) {
		j.flaw("falls", "%s", name)
	}
	if strings.HasPrefix(name, "state") { // It may flap in step with one sender's scrapes.
		return
	}
	takeover := j.takeover()
	if _, target, _ := strings.Cut(name, "@"); hasOwnTimestamps(target) {
		takeover = 30*Second + 2*max(j.interval, longestRefresh) + longestRefresh // Its samples may be that much older than their scrapes.
	}
	if j.excusesFailedScrapes {
		takeover += j.interval
	}
	for _, sender := range j.senders {
		since, last := int64(0), int64(math.MinInt32)
		for _, p := range j.sent[sender][name] {
			if p.T-last > j.interval+15*Second {
				since = p.T
			}
			if last = p.T; math.IsNaN(p.V) {
				last = math.MinInt32
			} else if from := max(since, h.Last(p.T-1).T); p.T-from > takeover {
				j.flaw("has a gap", "%s from %d to %d, which %s delivered", name, from, p.T, sender)
				return
			}
		}
	}
}

func (j *judge) checkOneSender(from, to int64) {
	var differences []string
	for _, sender := range j.senders {
		difference := j.difference(sender, from, to)
		if difference == "" {
			return
		}
		differences = append(differences, difference)
	}
	j.flaw("is no one sender", "%s", strings.Join(differences, "; "))
}

func (j *judge) difference(sender string, from, to int64) string {
	for _, target := range slices.Sorted(maps.Keys(j.targets)) {
		for _, name := range j.targets[target] {
			stored, sent := j.stored[name], j.sent[sender][name]
			for at := from; at < to; at += j.stride() {
				if got, want := stored.At(at), sent.At(at); got != want {
					return fmt.Sprintf("%s reads %v at %d, and in %s alone %v", name, got, at, sender, want)
				}
			}
		}
	}
	return ""
}
