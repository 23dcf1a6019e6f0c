package rules

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// The marks of a rule or a group that has left stay open until it is retired. If it returns by then, it finds a state and
// a gap, as after an outage. But it owes nothing for that gap, and its alerts may have ended, maybe in another group.
// So whoever sees it leave stores a *farewell* at once: a sample at the time of its last mark.

// bidFarewell stores one for each mark among some series.
func (r *Ruler) bidFarewell(ctx context.Context, tenant string, set seriesSet) {
	if r.cluster.Settings().ClusterVersion < version.V3 {
		return
	}
	var farewells promql.Vector
	for _, s := range set.state() {
		if part := s.labels.Get(partLabel); part == markPart || part == listingPart {
			own := labels.NewBuilder(s.labels).Keep(model.MetricNameLabel, groupLabel, ruleLabel).Set(partLabel, farewellPart).Labels()
			farewells = append(farewells, promql.Sample{Metric: own, T: s.last})
		}
	}
	for {
		if _, err := r.record(dated(ctx), tenant, farewells); !outOfReach(err) || !sleep.For(ctx, helloPeriod) {
			return
		}
	}
}

// noteAbsence is for an alerting rule that left the group after its state was stored, and is back. Its alerts become *dormant*:
// they are not shown, sent or stored, and go on only if its next result has them, or it wakes them. Pending ones do not if it has missed an evaluation.
func (g *group) noteAbsence(r *rule) {
	old := maps.Clone(r.alerts())
	maps.Copy(old, r.dormant)
	r.wasAbsent = true
	missed := r.at.Before(g.stored) || !g.inForceAt(r, g.dueAfter(r.at))
	r.dormant = old.without(func(a *alert) bool { return !a.active() || missed && a.State == prom.StatePending })
	r.shown.Store(&alerts{})
}

// takeLeftBehind takes the firing alerts out of a state that is from the public series, if those are what the rule left behind in another group.
func (g *group) takeLeftBehind(ctx context.Context, r *rule, s state, until time.Time, strong bool) (taken alerts, err error) {
	if len(s.alerts) == 0 {
		return nil, nil
	}
	selector := rulefile.SelectorOf(labels.FromStrings(model.MetricNameLabel, samples.RuleState, ruleLabel, r.key, partLabel, farewellPart))
	var last time.Time
	err = g.ruler.read(ctx, g.spec.Tenant, g.oldestState, until, strong, selector, func(farewells promql.Series) {
		for _, p := range farewells.Floats {
			last = latest(last, timeOf(p.T))
		}
	})
	taken = s.alerts.without(func(a *alert) bool { return a.State != prom.StateFiring || a.seenAt.After(last) })
	maps.DeleteFunc(s.alerts, func(hash uint64, _ *alert) bool { return taken[hash] != nil })
	return taken, err
}

// wake is for a rule's first evaluation after its return. If it was gone only briefly, and no other group
// has had it meanwhile, its alerts are as good as those of any rule that is a little late.
func (g *group) wake(ctx context.Context, r *rule, at time.Time) {
	if !r.wasAbsent || len(r.dormant) == 0 || at.Sub(r.at) > g.interval+slack {
		return
	}
	_, later := g.ruler.cluster.Clocks()
	others, err := g.readKin(ctx, r.at, later.Add(clockTolerance), marksWith(anyOf(ruleLabel, r.key)))
	if err == nil && !slices.ContainsFunc(others, func(k kin) bool { return !k.stays }) {
		woken := alerts{}
		for hash, a := range r.dormant {
			woken[hash] = new(*a)
			woken[hash].LastSentAt = time.Now().Add(-resendDelay) // It is due, but if it ends now, its beginning is no news.
		}
		r.shown.Store(&woken)
		r.wasAbsent, r.dormant = false, nil
	}
}

// succeed has the group read no sample time again that it has read under another name. It returns up to when other groups
// that have been evaluated since some time stood in for it: until their next evaluation was due, or this one came. That is zero if none is found.
func (g *group) succeed(ctx context.Context, from, until time.Time) (end time.Time) {
	others, _ := g.readKin(ctx, from, until, g.kindredMarks()...) // It is better to begin too early than not at all.
	var former map[string]origin
	if slices.ContainsFunc(others, func(k kin) bool { return k.offset < g.offset }) {
		former = g.formerNames(ctx, from, until)
	}
	for _, k := range others {
		k.at = earliest(k.at.Add(k.interval-time.Millisecond), g.assignedAt)
		end = latest(end, k.at)
		if _, was := former[strconv.FormatUint(k.group, 16)]; was && g.ruler.ruleSet().Groups[k.group] == nil {
			g.noteDeparted(k.reading)
		}
	}
	return end
}

// formerNames returns the groups that have had just this one's metrics and expressions in [from, until], by their groupLabel.
// Any other may be a namesake, for which it must not pause. Nor must a group with alerts, which would expire meanwhile.
func (g *group) formerNames(ctx context.Context, from, until time.Time) (found map[string]origin) {
	if hash := g.recordsHash(); hash != "" {
		ctx, cancel := context.WithTimeout(ctx, deadAfter)
		defer cancel()
		found, _ = g.ruler.readOrigins(ctx, g.spec.Tenant, from, until, anyOf(recordsLabel, hash)) // It is better not to pause.
	}
	return found
}

// A kin is a rule of another group, as of its last evaluation.
type kin struct {
	reading
	group    uint64
	interval time.Duration
	stays    bool // that group still has it
}

// readKin returns those that have some marks in [from, until], as far as they can be read soon.
func (g *group) readKin(ctx context.Context, from, until time.Time, selectors ...[]*labels.Matcher) (found []kin, err error) {
	ctx, cancel := context.WithTimeout(ctx, deadAfter)
	defer cancel()
	for _, selector := range selectors {
		err = cmp.Or(err, g.ruler.read(ctx, g.spec.Tenant, from, until, true, selector, func(s promql.Series) {
			id, _ := strconv.ParseUint(s.Metric.Get(groupLabel), 16, 64) // Only stateSeries writes it.
			if marks := withoutStale(s.Floats); id != g.spec.ID && id != g.spec.FormerID && len(marks) > 0 {
				_, stays := g.ruler.ruleSet().Joined(identityOf(s.Metric.Get(ruleLabel)), id)
				last, interval := lastOf(marks, g.interval)
				found = append(found, kin{reading{last, millisIn(s.Metric, offsetLabel)}, id, interval, stays})
			}
		}))
	}
	return found, err
}

// lastOf returns the time of the last of some marks, and the interval before it or, if there is no other, a guess.
func lastOf(marks []promql.FPoint, guess time.Duration) (last time.Time, interval time.Duration) {
	n := len(marks)
	if last = timeOf(marks[n-1].T); n == 1 {
		return last, guess
	}
	return last, last.Sub(timeOf(marks[n-2].T))
}

func withoutStale(points []promql.FPoint) []promql.FPoint {
	return slices.DeleteFunc(slices.Clone(points), func(p promql.FPoint) bool { return value.IsStaleNaN(p.F) })
}
