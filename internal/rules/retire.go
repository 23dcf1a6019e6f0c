package rules

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A retirement ends the series of a group that is gone, or of rules that have left it for another.
//
// A group that was renamed writes the same series under its new name, at other times. So, as in Prometheus,
// the series are left alone for two intervals. Those that nothing has written by then are marked as stale.
type retirement struct {
	ruler    *Ruler
	tenant   string
	series   seriesSet
	at       time.Time // the sample time at which they end
	patience time.Duration
}

func (g *group) retirement(series seriesSet) retirement {
	now, _ := g.ruler.cluster.Clocks()
	return retirement{
		ruler: g.ruler, tenant: g.spec.Tenant, series: series, at: now.Add(-g.offset),
		patience: 2*g.interval + g.offset + deadAfter, // Another node may load the files a little later.
	}
}

// retire ends some series in the background.
func (g *group) retire(ctx context.Context, series seriesSet) {
	t := g.retirement(series)
	g.ruler.running.Go(func() { t.run(ctx) })
}

// retireAll ends the group's series and its state, so that it starts over if it comes back.
func (g *group) retireAll(ctx context.Context) {
	all, definitions := g.orphans, seriesSet{}
	for _, r := range g.rules {
		all.add(r.series)
		all.add(r.lastMark())
		if r.alerting != nil && !r.at.IsZero() && !g.ruler.ruleSet().HasEdition(r.text.Edition) {
			definitions.note(g.stateSeries(r.key, definitionPart), r.at)
		}
	}
	if last := g.due.Add(-g.interval); g.placed() {
		all.note(g.groupMark(last).Metric, last)
		all.note(g.stateSeries(wholeGroup, beginningPart), g.assignedAt)
	}
	g.rules, g.batches = nil, nil
	g.show()
	g.memory.settle(nil, g.due) // A successor needs the room.
	t := g.retirement(all)
	// These end at once. If the group comes back, its alerts are not evaluated for the time in which it was gone.
	for {
		if _, err := g.ruler.record(ctx, t.tenant, definitions.staleMarkers(time.Time{})); !outOfReach(err) || !sleep.For(ctx, helloPeriod) {
			break
		}
	}
	t.run(ctx)
}

// lastMark returns the series of the rule's mark, if it has one.
func (r *rule) lastMark() seriesSet {
	set := seriesSet{}
	if !r.marked.IsEmpty() {
		set.note(r.marked, r.at)
	}
	return set
}

func (t retirement) run(ctx context.Context) {
	// Its series count toward the node's memory, but not toward the part for groups, where a successor keeps the same.
	account, size := t.ruler.config.Pool.Lasting().Scope(), t.series.bytes()
	defer account.Close()
	// Time counts only while rules run, since the successor waits for the same things.
	for waited := time.Duration(0); len(t.series) > 0 && sleep.For(ctx, helloPeriod); {
		_ = account.Reserve(size - account.Held()) // If requests hold the memory, the next round asks again.
		now, _ := t.ruler.cluster.Clocks()
		if horizon, _ := t.ruler.horizon(0); horizon.Before(now) {
			continue
		}
		if waited += helloPeriod; waited >= t.patience && !outOfReach(t.mark(ctx, now)) {
			return
		}
	}
}

func (t retirement) mark(ctx context.Context, now time.Time) error {
	names, from := []string(nil), now
	for _, s := range t.series {
		if name := s.labels.Get(model.MetricNameLabel); name != samples.RuleState {
			names, from = append(names, regexp.QuoteMeta(name)), earliest(from, timeOf(s.last))
		}
	}
	slices.Sort(names)
	if len(names) > 0 {
		unended := map[string]bool{}
		selector := labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, strings.Join(slices.Compact(names), "|"))
		err := t.ruler.read(ctx, t.tenant, from, now, true, []*labels.Matcher{selector}, func(s promql.Series) {
			key := string(s.Metric.Bytes(nil))
			f, h := len(s.Floats)-1, len(s.Histograms)-1
			written := f >= 0 && s.Floats[f].T > t.series[key].last || h >= 0 && s.Histograms[h].T > t.series[key].last
			if !written && max(f, h) >= 0 {
				unended[key] = true
			}
		})
		if err != nil {
			return err // Unmarked series end with the lookback.
		}
		// A marker would bring back a series that has been deleted.
		maps.DeleteFunc(t.series, func(key string, s series) bool {
			return !unended[key] && s.labels.Get(model.MetricNameLabel) != samples.RuleState
		})
	}
	unsealed := timeOf(t.ruler.cluster.View().Seal).Add(handover)
	_, err := t.ruler.record(ctx, t.tenant, t.series.staleMarkers(latest(t.at, unsealed)))
	return err
}
