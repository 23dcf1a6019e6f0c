package rules

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/cluster/rulestate"
	"github.com/fanoutdb/fanout/internal/rules/notify"
)

const (
	// resendDelay is how often Alertmanager is told of an alert again, as in Prometheus.
	resendDelay = time.Minute
	// resolvedRetention is how long it is told that an alert has ended, likewise.
	resolvedRetention = 15 * time.Minute
)

// An alert is Prometheus's, with what it takes to expand its annotations again. Once its rule has it, only LastSentAt changes.
type alert struct {
	prom.Alert
	source      labels.Labels // of its sample
	seenAt      time.Time     // the last evaluation whose result had that
	annotatedAt time.Time     // the evaluation that its annotations are of; zero if a template was cut short
	delayedTo   time.Time     // if its `for` counts from a later time than ActiveAt; see followOffset
	deleted     bool          // it has ended, and is not stored any more; see noteDeleted
	hearsay     bool          // it had ended when this node learned of it
}

// countsFrom returns when the alert's `for` began.
func (a *alert) countsFrom() time.Time { return latest(a.ActiveAt, a.delayedTo) }

// alerts are by the hash of their labels.
type alerts map[uint64]*alert

func (a *alert) active() bool { return a.State != prom.StateInactive }

// resolved returns a copy that has ended, as Alertmanager has yet to hear.
func (a alert) resolved(at time.Time) *alert {
	a.State, a.ResolvedAt, a.LastSentAt = prom.StateInactive, at, time.Time{}
	return &a
}

// postpone keeps some time from counting toward the `for` of an alert that is pending.
func (a *alert) postpone(d time.Duration) {
	a.ActiveAt, a.delayedTo, a.seenAt = a.ActiveAt.Add(d), a.countsFrom().Add(d), a.seenAt.Add(d)
}

// advance returns a rule's alerts after an evaluation with some result, by Prometheus's rules. The library's own
// can neither be given a state nor undo an evaluation, and forgets all alerts when there are too many.
func (e *evaluation) advance(ctx context.Context, r *rule, result promql.Vector) (alerts, error) {
	if limit := e.group.spec.Limit; limit > 0 && len(result) > limit {
		return nil, fmt.Errorf("exceeded limit of %d with %d alerts", limit, len(result))
	}
	x := e.expander(r)
	defer x.Close()
	x.replaced = e.group.ruler.config.Pool.Open()
	e.keep(x.replaced)
	forLabels, cancel := context.WithTimeout(ctx, e.group.ruler.config.Timeout)
	defer cancel()
	before, next, seen := r.alerts(), alerts{}, make([]*alert, len(result))
	for i, sample := range result {
		own, err := x.labelsOf(forLabels, sample, e.at)
		if err != nil {
			return nil, err
		}
		hash := own.Hash()
		if next[hash] != nil {
			return nil, prom.ErrDuplicateAlertLabelSet
		}
		a := &alert{Alert: prom.Alert{State: prom.StatePending, Labels: own, ActiveAt: e.at}}
		if old := cmp.Or(before[hash], r.dormant[hash]); old != nil && old.active() && (e.continues(r) || old.State == prom.StateFiring) {
			*a = *old
		}
		a.Value, a.KeepFiringSince, a.source, a.seenAt = sample.F, time.Time{}, sample.Metric, e.at
		next[hash], seen[i] = a, a
	}
	for hash, old := range before {
		switch {
		case next[hash] != nil || old.State == prom.StatePending:
		case old.State == prom.StateFiring:
			a := *old
			if a.KeepFiringSince.IsZero() && r.alerting.KeepFiringFor() > 0 {
				a.KeepFiringSince = e.at
			}
			if next[hash] = &a; e.at.Sub(a.KeepFiringSince) >= r.alerting.KeepFiringFor() {
				next[hash] = a.resolved(e.at)
			}
		case !r.expired(old, e.at):
			next[hash] = old
		}
	}
	for hash, old := range r.dormant {
		if next[hash] == nil && old.State == prom.StateFiring {
			next[hash] = old.resolved(e.at)
		}
	}
	e.makeRoom(r, next, len(result))
	for _, a := range next {
		if !a.active() {
			continue
		}
		if e.at.Sub(a.countsFrom()) < r.alerting.HoldDuration() { // It may have fired under a shorter `for`.
			a.State, a.FiredAt, a.LastSentAt, a.KeepFiringSince = prom.StatePending, time.Time{}, time.Time{}, time.Time{}
		} else if a.State == prom.StatePending {
			a.State, a.FiredAt = prom.StateFiring, e.at
		}
	}
	forAnnotations, cancel := e.group.forAnnotations(ctx)
	defer cancel()
	for i, a := range seen {
		x.annotate(forAnnotations, a, result[i])
	}
	for hash, a := range next {
		if a != before[hash] && !a.seenAt.Equal(e.at) { // It is kept firing, or has just ended.
			x.complete(forAnnotations, a)
		}
	}
	return next, nil
}

// makeRoom ends alerts that only keep_firing_for holds, the oldest first, until the rest fit in the group's limit and in memory
// beside those of the result. Otherwise alerts whose cause is over would keep new ones from firing.
func (e *evaluation) makeRoom(r *rule, next alerts, inResult int) {
	var held []uint64
	for hash, a := range next {
		if a.active() && !a.KeepFiringSince.IsZero() {
			held = append(held, hash)
		}
	}
	slices.SortFunc(held, func(a, b uint64) int {
		return cmp.Or(next[b].KeepFiringSince.Compare(next[a].KeepFiringSince), cmp.Compare(a, b))
	})
	limit, full := e.group.spec.Limit, false
	for i, hash := range held {
		full = full || limit > 0 && inResult+i >= limit || e.group.memory.admit(r, r.admitted+next[hash].bytes()) != nil
		if full {
			next[hash] = next[hash].resolved(e.at)
		}
	}
}

// expired reports whether an alert's end has been repeated for long enough.
func (r *rule) expired(a *alert, at time.Time) bool {
	return !a.active() && at.Sub(a.ResolvedAt) > resolvedRetention && !r.untold(a)
}

// without returns all but some alerts, in a map that is no larger than they need.
func (all alerts) without(dropped func(*alert) bool) alerts {
	rest := alerts{}
	for hash, a := range all {
		if !dropped(a) {
			rest[hash] = a
		}
	}
	return rest
}

// continues reports whether the rule's pending alerts may go on. Nothing is known of a long gap, so it cannot count toward `for`.
func (e *evaluation) continues(r *rule) bool {
	return e.at.Sub(r.at) <= max(outageTolerance, 2*e.group.interval)
}

// samples returns the series that Prometheus records for some alerts of a rule with some labels. Where a
// label's template gave nothing, they have the template itself, as there.
func (all alerts) samples(own labels.Labels, at time.Time) (vector promql.Vector) {
	b := labels.NewBuilder(own)
	for _, a := range all {
		if a.active() {
			b.Reset(own)
			a.Labels.Range(func(l labels.Label) { b.Set(l.Name, l.Value) })
			vector = append(vector,
				promql.Sample{Metric: b.Set(model.MetricNameLabel, rulestate.ActiveAtMetric).Labels(), T: at.UnixMilli(), F: float64(a.ActiveAt.Unix())},
				promql.Sample{Metric: b.Set(model.MetricNameLabel, rulestate.AlertsMetric).Set(rulestate.StateLabel, a.State.String()).Labels(), T: at.UnixMilli(), F: 1})
		}
	}
	return vector
}

// untold reports whether an alert's end has yet to be stored. Until then Alertmanager is told that it fires, since
// whoever takes the group over goes on from what is stored, and would undo a notification that was ahead of that.
func (r *rule) untold(a *alert) bool { return a.ResolvedAt.After(r.stored) }

// These choose the alerts that Alertmanager hears of.
func (r *rule) isDue(a *alert) bool { return time.Since(a.LastSentAt) >= resendDelay }

// isFiringOrNews is for a node that does not know the present. It repeats no end, since the alert may be firing again on another.
func (r *rule) isFiringOrNews(a *alert) bool {
	return a.active() || r.untold(a) || a.LastSentAt.IsZero() && !a.hearsay
}

// unheard returns the alerts that have fired, or have been resolved, for one evaluation only, which another node made and may not have told.
func (r *rule) unheard(next alerts) (brief []*prom.Alert) {
	last := cmp.Or(r.meanwhileAt, r.at)
	for hash, a := range r.alerts() {
		changed := a.State == prom.StateFiring && a.FiredAt.Equal(last) || a.ResolvedAt.Equal(last)
		if now := next[hash]; changed && a.LastSentAt.IsZero() && now != nil && now.active() != a.active() && !r.untold(a) {
			brief = append(brief, new(a.Alert))
		}
	}
	return brief
}

// tell sends some of a rule's alerts, and leaves a copy with the node that would take the group over.
func (g *group) tell(ctx context.Context, r *rule, chosen func(*alert) bool) {
	if r.alerting == nil || !g.ruler.awake() {
		return
	}
	g.leaveCopy(ctx, r)
	var batch []*prom.Alert
	var told []*alert
	for _, a := range r.alerts() {
		if a.State == prom.StatePending || !chosen(a) {
			continue
		}
		sent := a.Alert
		if r.untold(a) {
			sent.State, sent.ResolvedAt = prom.StateFiring, time.Time{}
		} else {
			told = append(told, a)
		}
		batch = append(batch, &sent)
	}
	if g.notify(ctx, r, batch) {
		for _, a := range told {
			a.LastSentAt = time.Now()
		}
	}
}

// notify sends alerts, and reports whether it has. They are valid from now, since their evaluation may be long past.
func (g *group) notify(ctx context.Context, r *rule, batch []*prom.Alert) (sent bool) {
	if len(batch) == 0 {
		return false
	}
	_, later := g.ruler.cluster.Clocks()
	for _, a := range batch {
		a.ValidUntil = later.Add(g.validity())
	}
	expr := r.text.Query
	if ctx.Err() != nil || !g.ruler.awake() { // This comes last, since the node may stand still anywhere.
		return false
	}
	g.ruler.cluster.of(g.spec.Tenant).notify(expr, batch, g.validity(), g.ruler.stands(r.speaksUntil, time.Now()))
	return true
}

// stands returns whether news that was queued at some time may still be sent. It may not once another node
// may have sent later news, which it would undo. Whoever has the group repeats all that is still true.
func (r *Ruler) stands(speaksUntil *atomic.Pointer[time.Time], queued time.Time) notify.Stands {
	return func(isEnd bool) bool {
		if time.Since(queued) < flushTime {
			return true
		}
		now, _ := r.cluster.Clocks()
		if next := speaksUntil.Load(); next != nil && now.After(*next) || !r.awake() || r.wokeAt.Load().After(queued) {
			return false
		}
		horizon, _ := r.horizon()
		return !isEnd || !horizon.IsZero() // The node may be cut off.
	}
}

// validity is how long Alertmanager takes an alert to fire without hearing of it again.
func (g *group) validity() time.Duration { return 4 * max(g.interval, resendDelay) }
