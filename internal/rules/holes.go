package rules

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// A group that cannot catch up skips to the present, so that its alerts are current. That leaves a *hole* in its results.
// Groups that read them leave the same times out, or they would take the want of results for a fact.
//
// When a group has time to spare, it fills its hole with the results of its recording rules, oldest first, and
// after the groups that it reads. That takes no state but the hole, which all query nodes hear of.
const (
	// leastHole is the lookback. Readers bridge a shorter hole, as they do the missed evaluations of a slow Prometheus.
	leastHole = 5 * time.Minute
	// maxFilling bounds the groups that fill a hole at once on a node.
	maxFilling = 4
)

// A hole has the first evaluation that is still left out, and the one that the group went on with, in Unix milliseconds.
// Filling it ends with stale markers for the latter, and then From is past To.
type hole struct{ From, To int64 }

func (h hole) open() bool { return h.To != 0 && h.From <= h.To }

// noteHole takes in what some node knows of a group's hole. Both its ends only move on. The caller holds mu.
func (r *Ruler) noteHole(id uint64, h hole) {
	if known := r.holes[id]; cmp.Or(cmp.Compare(h.To, known.To), cmp.Compare(h.From, known.From)) > 0 {
		r.holes[id] = h
	}
}

func (r *Ruler) holeOf(id uint64) hole {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.holes[id]
}

func (g *group) setHole(h hole) {
	g.ruler.mu.Lock()
	defer g.ruler.mu.Unlock()
	g.ruler.noteHole(g.spec.id, h)
}

// skipTo leaves out the evaluations before next. A group has one hole, so that may span evaluations which it has made.
func (g *group) skipTo(next time.Time) {
	gap := next.Sub(g.due)
	g.ruler.metrics.missed.Add(float64(gap/g.interval) * float64(len(g.rules)))
	h, old := hole{g.due.UnixMilli(), next.UnixMilli()}, g.ruler.holeOf(g.spec.id)
	if gap > max(leastHole, g.interval) || old.To == h.From {
		if old.open() {
			h.From = min(h.From, old.From)
		}
		g.setHole(h)
	}
	g.due = next
}

// pastSourcesHoles returns at, unless an evaluation then would read a hole of another group. Then it returns when that ends.
func (g *group) pastSourcesHoles(at, now time.Time) time.Time {
	past := at
	for _, s := range g.ruler.ruleSet().sourcesOf(g.spec.id) {
		h, shift := g.ruler.holeOf(s.id), g.offset-s.offset(&g.ruler.config)
		switch {
		case !h.open() || at.Before(timeOf(h.From).Add(shift)):
		case timeOf(h.To).After(now): // That may be an hour off, and alerts must not wait for it.
			past = latest(past, now.Add(-deadAfter))
		default:
			past = latest(past, timeOf(h.To).Add(shift))
		}
	}
	return past
}

// fill records the results of the first evaluation in the group's hole, and reports whether it has.
func (g *group) fill(ctx context.Context, now time.Time) bool {
	h := g.ruler.holeOf(g.spec.id)
	if !h.open() || g.outdated {
		return false
	}
	// Once the seal has got into a hole, it stays. So it does if it is of ALERTS, which are not made up for.
	at := g.dueAfter(timeOf(h.From - 1))
	if at.Add(-g.offset-handover).UnixMilli() <= g.ruler.cluster.View().Seal || !at.Before(g.due) || g.due.Sub(at) > longestOutage || g.pastSourcesHoles(at, now).After(at) {
		return false
	}
	rules := slices.DeleteFunc(slices.Clone(g.rules), func(r *rule) bool { return r.alerting != nil })
	if len(rules) == 0 || slices.ContainsFunc(rules, (*rule).readsAlerts) {
		return false
	}
	select {
	case g.ruler.filling <- struct{}{}:
		defer func() { <-g.ruler.filling }()
	default:
		return false
	}
	for _, r := range rules {
		if err := g.fillFor(ctx, r, at, at.UnixMilli() >= h.To); outOfReach(err) || ctx.Err() != nil {
			return false
		} // Any other error is the rule's own, and costs only this result.
	}
	g.setHole(hole{at.Add(g.interval).UnixMilli(), h.To})
	return true
}

// fillFor records a rule's result for a time, unless it has been. The result before it is computed again, to see which series have ended.
func (g *group) fillFor(ctx context.Context, r *rule, at time.Time, recorded bool) error {
	before, e := &evaluation{group: g, at: at.Add(-g.interval), hurry: true}, &evaluation{group: g, at: at, hurry: true}
	defer func() { g.ruler.metrics.cpu.Add(before.release() + e.release()) }()
	previous, _, err := before.compute(ctx, r)
	if outOfReach(err) {
		return err
	}
	result, _, err := e.compute(ctx, r)
	if err != nil {
		return err
	}
	ended := seriesSet{}
	ended.noteAll(previous)
	for _, s := range result {
		delete(ended, string(s.Metric.Bytes(nil)))
	}
	if recorded {
		result = promql.Vector{}
	}
	_, err = g.ruler.record(ctx, append(result, ended.staleMarkers(at.Add(-g.offset))...))
	return err
}

func (r *rule) readsAlerts() bool {
	return r.selectors.mayRead(alertsMetric, labels.EmptyLabels()) || r.selectors.mayRead(activeAtMetric, labels.EmptyLabels())
}
