package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/rules/rulefile"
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
type hole struct {
	From, To int64
	Recipe   uint64 // the group's, when it left the hole. The results of other rules would not join up with those on either side.
	Bridged  bool   // it is short, so readers do not leave it out
}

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
	g.ruler.noteHole(g.spec.ID, h)
}

// skipTo leaves out the evaluations before next, and tells of the hole. A group has one, so that may span evaluations which it has made.
func (g *group) skipTo(next time.Time, bridged bool, why string) {
	h, old := hole{g.due.UnixMilli(), next.UnixMilli(), g.recipe(), bridged}, g.ruler.holeOf(g.spec.ID)
	// A group that is merely slow misses some evaluations for good, as in Prometheus. It is taken to be so if it misses more after a hole.
	fromOutage := g.outOfTime() || !old.open() && g.ruler.backlog.recovering(g.ruler.cluster.View(), g.spec.Tenant)
	if !bridged || old.To == h.From || fromOutage {
		if old.open() {
			h.From, h.Recipe = min(h.From, old.From), old.Recipe
			h.Bridged = bridged && old.Bridged && g.bridges(next.Sub(timeOf(h.From)))
		}
		g.setHole(h)
	}
	g.noteSkip(next, why)
	g.due, g.failedFills = next, 0
}

// bridges reports whether readers can do without the evaluations of so long a time: the result before those is within their lookback.
func (g *group) bridges(gap time.Duration) bool {
	return gap <= max(leastHole-g.interval-g.offset, g.interval)
}

// findHole is for a group that is about to be placed, and has its marks since oldestState. If no node knows of a hole, as after
// a restart of them all, their gaps are one. Which rules left that is not known, so it is never filled.
func (g *group) findHole(marks []promql.FPoint) {
	var h hole
	for i := 1; i < len(marks); i++ {
		if owed := timeOf(marks[i-1].T).Add(g.interval); !g.bridges(timeOf(marks[i].T).Sub(owed)) {
			h = hole{From: cmp.Or(h.From, owed.UnixMilli()), To: marks[i].T}
		}
	}
	if h.open() && g.ruler.holeOf(g.spec.ID).To == 0 {
		g.setHole(h)
	}
}

// noteNewSources is for a group that is late. One that it reads may have had another name, and makes up for nothing under its new
// one. The results under the old name end about where this group has got to. If it cannot bridge the rest, that is a hole for good.
// But if it has been evaluated since the renaming, it is late for another cause, and reads what it would have read on time.
func (g *group) noteNewSources() {
	r := g.ruler
	for s := range r.ruleSet().SourcesOf(g.spec.ID) {
		h := r.historyOf(s.Group)
		began := r.timeOfStamp(h.GetBegan())
		if !h.GetSucceeds() || began.IsZero() { // The readers of a group that is merely added miss nothing: there were no results before it.
			continue
		}
		first, last := r.remnant(s.Group).dueAfter(began.Add(-time.Millisecond)), g.due.Add(-g.interval-g.offset-r.intervalOf(s.Group)-r.offsetOf(s.Group))
		lacks := first.Sub(last) > leastHole && !g.stored.After(began)
		if g.due.Before(first) && lacks {
			r.mu.Lock()
			r.noteHole(s.ID, hole{To: first.UnixMilli()})
			r.mu.Unlock()
		}
	}
}

// recipe is a hash of what decides the samples that the group records. That includes which groups it reads, since only their holes hold it back.
func (g *group) recipe() uint64 {
	var sources []uint64
	for s := range g.ruler.ruleSet().SourcesOf(g.spec.ID) {
		sources = append(sources, s.ID)
	}
	slices.Sort(sources)
	text := fmt.Append(nil, g.interval, g.offset, slices.Compact(sources))
	for _, r := range g.rules {
		if r.alerting == nil {
			text = fmt.Appendf(text, "%q%q", r.text.Identity, r.text.Expr)
		}
	}
	return xxhash.Sum64(text)
}

// mutual reports whether some group that it reads also reads it.
func (g *group) mutual() bool {
	for s := range g.ruler.ruleSet().SourcesOf(g.spec.ID) {
		if s.Mutual {
			return true
		}
	}
	return false
}

// repeatable reports whether the group records, and its results for a time are the same whenever they are computed. They are not if a rule
// reads ALERTS, which are not made up for, or what it or a later rule records, maybe through another group: each result then builds on the one before.
func (g *group) repeatable() (records bool) {
	if g.mutual() {
		return false
	}
	for _, r := range g.rules {
		if r.alerting == nil && (r.text.ReadsAlerts || r.readsAhead) {
			return false
		}
		records = records || r.alerting == nil
	}
	return records
}

// awaitedHole returns a source's hole, and whether readers wait for the result that ends it. Their alerts must not wait for
// one that may be an hour off, and of groups that read each other one must go first.
func (r *Ruler) awaitedHole(s rulefile.Source, now time.Time) (h hole, awaited bool) {
	h = r.holeOf(s.ID)
	return h, !h.Bridged && !s.Mutual && r.intervalOf(s.Group) < leastHole && now.Sub(timeOf(h.To)).Abs() < leastHole
}

// pastSourcesHoles returns at, unless an evaluation then would read a hole of another group. Then it returns when that ends.
func (g *group) pastSourcesHoles(at, now time.Time) time.Time {
	past := at
	for s := range g.ruler.ruleSet().SourcesOf(g.spec.ID) {
		h, awaited := g.ruler.awaitedHole(s, now)
		shift := g.offset - g.ruler.offsetOf(s.Group)
		switch {
		case !h.open() || h.Bridged || at.Before(timeOf(h.From).Add(shift)):
		case timeOf(h.To).After(now) && !awaited:
			past = latest(past, now.Add(-deadAfter))
		default:
			past = latest(past, timeOf(h.To).Add(shift))
		}
	}
	return past
}

// fill records the results of the first evaluation in the group's hole, and reports whether it has.
func (g *group) fill(ctx context.Context, now time.Time) bool {
	h := g.ruler.holeOf(g.spec.ID)
	if !h.open() || g.outdated || g.failedFills > maxRepeats {
		return false
	}
	// Once the seal has got into a hole, it stays.
	at := g.dueAfter(timeOf(h.From - 1))
	if at.Add(-g.offset-handover).UnixMilli() <= g.ruler.cluster.View().Seal || !latest(at, timeOf(h.To)).Before(g.due) || g.due.Sub(at) > longestOutage || g.pastSourcesHoles(at, now).After(at) {
		return false
	}
	if h.Recipe != g.recipe() || !g.repeatable() {
		return false
	}
	select {
	case g.ruler.filling <- struct{}{}:
		defer func() { <-g.ruler.filling }()
	default:
		return false
	}
	defer g.allowCatchUp() // The next evaluation waits meanwhile, and must not be left out for that.
	order := newWriteOrder(g.rules)
	for _, batch := range g.batches {
		errs := g.each(batch, func(r *rule) error {
			defer order.finish(r)
			if r.alerting != nil {
				return nil
			}
			err := g.fillFor(ctx, r, order, at, timeOf(h.To))
			order.stop(r, err)
			return err
		})
		// After any error a result or a stale marker would be missing, and readers would not know.
		if errors.Join(errs...) != nil || ctx.Err() != nil {
			if !slices.ContainsFunc(errs, outOfReach) {
				g.failedFills++
			}
			return false
		}
	}
	h.From, g.failedFills = at.Add(g.interval).UnixMilli(), 0
	g.setHole(h)
	return true
}

// fillFor records a rule's result for a time in a hole, or only its stale markers for the time that the group went on with.
// The result before it is computed again, to see which series have ended.
func (g *group) fillFor(ctx context.Context, r *rule, order writeOrder, at, wentOn time.Time) error {
	e := &evaluation{group: g, hurry: true}
	defer func() { g.ruler.metrics.cpu.Add(e.release()) }()
	resultAt := func(t time.Time) (result promql.Vector, err error) {
		e.at = t
		result, _, err = e.compute(ctx, r)
		return result, err
	}
	previous, err := resultAt(at.Add(-g.interval))
	if err != nil {
		return err
	}
	result, err := resultAt(at)
	if err != nil {
		return err
	}
	samples := endings(previous, result, at.Add(-g.offset))
	if at.Before(wentOn) {
		samples = append(samples, result...)
	}
	if err := order.await(r, samples); err != nil {
		return err
	}
	// What reads the times after the hole looks back into it. So a series must end there before it begins.
	if at.Before(wentOn) && wentOn.Sub(at) <= leastHole {
		after, err := resultAt(wentOn)
		if err == nil {
			_, err = g.ruler.record(ctx, g.spec.Tenant, endings(result, after, wentOn.Add(-g.offset)))
		}
		if err != nil {
			return err
		}
	}
	_, err = g.ruler.record(ctx, g.spec.Tenant, samples)
	return err
}

// endings returns stale markers for the series of a result that a later one lacks.
func endings(result, later promql.Vector, at time.Time) promql.Vector {
	ended := seriesSet{}
	ended.noteAll(result)
	for _, s := range later {
		delete(ended, string(s.Metric.Bytes(nil)))
	}
	return ended.staleMarkers(at)
}
