package rules

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// If all nodes have started beside a bad file, its recorded series stop. An alert that may rest on one is *starved*: that
// its result is gone says nothing of its cause. So it stays firing, like the file's own alerts. The rule's other alerts begin and end as ever.

// starvedFor is how long such an alert stays afterwards, so that the source can catch up, and the rules in between can read it.
const starvedFor = catchUpTime

// lookAgain is how often its rule finds out whether it still is starved.
const lookAgain = time.Minute

// keepStarved takes back the ends of such alerts among a rule's next.
func (e *evaluation) keepStarved(ctx context.Context, r *rule, next alerts) (unreachable error) {
	g, since := e.group, e.at
	ending := r.alerts().without(func(a *alert) bool {
		now := next[a.Labels.Hash()]
		return a.State != prom.StateFiring || now == nil || now.active()
	})
	var looks bool
	for _, a := range ending {
		since, looks = earliest(since, a.seenAt), looks || e.at.Sub(a.starvedAt) >= lookAgain
	}
	var stopped seriesSet
	if looks && g.version >= version.V3 && g.ruler.ruleSet().MayLack(g.spec.Tenant, rulefile.Trace{}) {
		if stopped, unreachable = g.stoppedSeries(ctx, r, since.Add(-outageTolerance), e.at); unreachable != nil {
			return unreachable
		}
	}
	shapes := shapesOf(stopped)
	for hash, old := range ending {
		a := *old
		seen := a.ActiveAt.Add(-g.offset - leastHole).UnixMilli() // It cannot rest on a series that had stopped by then.
		if slices.ContainsFunc(shapes, func(s *shape) bool { return s.lastAgreeing(a.source) >= seen }) {
			a.starvedAt = e.at
		}
		if e.at.Sub(a.starvedAt) < starvedFor {
			next[hash] = &a
		}
	}
	return nil
}

// A shape has the series with the same label names, so that no alert is compared with each of them.
type shape struct {
	names  []string // without the metric's
	series []series
	last   map[string]map[string]int64 // by some of those names, and then by those labels
}

func shapesOf(set seriesSet) []*shape {
	byNames := map[string]*shape{}
	for _, s := range set {
		var names []string
		s.labels.Range(func(l labels.Label) {
			if l.Name != model.MetricNameLabel {
				names = append(names, l.Name)
			}
		})
		key := strings.Join(names, "\xff")
		if byNames[key] == nil {
			byNames[key] = &shape{names: names, last: map[string]map[string]int64{}}
		}
		byNames[key].series = append(byNames[key].series, s)
	}
	return slices.Collect(maps.Values(byNames))
}

// lastAgreeing returns the time of the last sample of those series that have no other value for any of some labels, or 0.
func (s *shape) lastAgreeing(own labels.Labels) int64 {
	shared := slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return !own.Has(name) })
	key := strings.Join(shared, "\xff")
	if s.last[key] == nil {
		s.last[key] = map[string]int64{}
		for _, one := range s.series {
			values := string(one.labels.BytesWithLabels(nil, shared...))
			s.last[key][values] = max(s.last[key][values], one.last)
		}
	}
	return s.last[key][string(own.BytesWithLabels(nil, shared...))]
}

// stoppedSeries returns those that a rule may read, directly or not, and that a group at the path of a bad file was the last to record, after some time.
// That group must have missed an evaluation by the rule's own. If its offset is the larger, the times of its series are later by the difference.
func (g *group) stoppedSeries(ctx context.Context, r *rule, from, at time.Time) (_ seriesSet, unreachable error) {
	ruler, tenant, set := g.ruler, g.spec.Tenant, g.ruler.ruleSet()
	var loaded []string
	for id, s := range set.Groups {
		if s.Tenant == tenant {
			loaded = append(loaded, strconv.FormatUint(id, 16))
		}
	}
	now, _ := ruler.cluster.Clocks()
	origins, err := ruler.readOrigins(ctx, tenant, from, now, excluding(groupLabel, loaded))
	selectors, stopped, offsets := set.Upstream(r.text), seriesSet{}, map[string]time.Duration{}
	for name, came := range origins {
		id, _ := strconv.ParseUint(name, 16, 64) // Only stateSeries writes it.
		if err == nil && set.Lacks(tenant, came.File) && !ruler.isLoaded(id) {
			next := timeOf(came.at).Add(came.interval)
			if ruler.isUnlisted(came) { // It may still run the group, and nothing tells of an evaluation that is under way.
				next = next.Add(deadAfter)
			}
			if !next.After(at) {
				err = ruler.remnant(&rulefile.Group{ID: id, Tenant: tenant}).addRecorded(ctx, stopped, offsets, selectors, timeOf(came.at).Add(-leastHole), now)
			}
		}
	}
	if err == nil {
		err = ruler.lastSamples(ctx, tenant, stopped, 0, now, func(key string, last int64) {
			if last > stopped[key].last { // It has ended, or has a successor.
				delete(stopped, key)
			}
		})
	}
	if err != nil {
		return nil, ifOutOfReach(err)
	}
	for key, s := range stopped {
		stopped[key] = series{s.labels, s.last + max(offsets[key]-g.offset, 0).Milliseconds()}
	}
	return stopped, nil
}

// addRecorded adds the series that some selector matches, among the last results in [from, to] of the rules that the group still had. It notes their query offsets.
func (g *group) addRecorded(ctx context.Context, set seriesSet, offsets map[string]time.Duration, selectors []labels.Selector, from, to time.Time) error {
	marks, err := g.readMarks(ctx, from, to, true)
	if interval := marks[wholeGroup].interval; interval > 0 {
		g.interval = interval
	}
	for key, m := range marks {
		mayRead := func(s labels.Selector) bool {
			if m.alerting() {
				return rulefile.MayMatchAlerts(s)
			}
			return rulefile.MayMatch(s, m.common)
		}
		if err != nil || key == wholeGroup || m.at.IsZero() || m.left || !slices.ContainsFunc(selectors, mayRead) {
			continue
		}
		var last state
		last, err = g.readState(ctx, m, true)
		for key, s := range last.series {
			if s.last > set[key].last && slices.ContainsFunc(selectors, func(one labels.Selector) bool { return one.Matches(s.labels) }) {
				set[key], offsets[key] = s, m.offset
			}
		}
	}
	return err
}
