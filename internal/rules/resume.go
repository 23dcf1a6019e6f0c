package rules

import (
	"context"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// outageTolerance is how long no node may evaluate a group before its alerts start over, as in Prometheus.
const outageTolerance = time.Hour

// A storedAlert is an alert as the last owner of its group left it.
type storedAlert struct {
	labels   labels.Labels
	activeAt time.Time
	firing   bool
}

// storedAlerts are by the hash of their labels.
type storedAlerts map[uint64]storedAlert

// resume gives the group the state that it would have just before its evaluation at next, if this node
// had evaluated it all along.
//
// The stored series say which alerts were active, and since when. They lack the annotations, and the
// time at which keep_firing_for began to count. So the last evaluations are replayed, without writing
// or notifying. That also tells Prometheus's library which series it must mark as stale if they
// vanish.
func (g *group) resume(ctx context.Context, next time.Time) error {
	select {
	case g.ruler.resumes <- struct{}{}:
		defer func() { <-g.ruler.resumes }()
	case <-ctx.Done():
		return ctx.Err()
	}
	stored, last, err := g.readAlerts(ctx, next)
	switch {
	case failure.KindOf(err) == failure.Execution: // It would fail again.
		g.ruler.Logger.Warn("a group's alerts start over, since their state cannot be read", "file", g.File(), "group", g.Name(), "err", err)
	case err != nil:
		return err
	}
	if err := g.reserve(stored.bytes()); err != nil {
		g.passOn(ctx, stored)
		return err
	}
	defer g.settle()
	silent := g.silent
	fresh := g.newInstance(g.spec)
	fresh.silent, fresh.readOnly = true, true
	defer func() { fresh.silent, fresh.readOnly = silent, false }()
	g.install(fresh)

	for _, state := range g.states {
		state.stored = nil
		rule, ok := state.rule.(*prom.AlertingRule)
		if !ok {
			continue
		}
		own := stored.of(rule, next.Sub(last)-g.Interval())
		if len(own) == 0 {
			continue
		}
		state.inherit(own, rule.HoldDuration())
		steps := (rule.KeepFiringFor() + g.Interval() - 1) / g.Interval()
		for at := last.Add(-steps * g.Interval()); !at.After(last); at = at.Add(g.Interval()) {
			if err := g.replay(ctx, state, at, next); err != nil {
				break // conclude holds the alerts until the rule works again.
			}
			g.release()
		}
	}
	g.Eval(ctx, last)
	g.release()
	for _, state := range g.states {
		if rule, ok := state.rule.(*prom.AlertingRule); ok {
			state.stored.correct(rule, next)
			markUnsent(rule)
		}
	}
	g.evaluated = next.Add(-g.Interval())
	g.show()
	return nil
}

// readAlerts returns the alerts that were active at the group's last evaluation before next, and the time of that evaluation.
func (g *group) readAlerts(ctx context.Context, next time.Time) (_ storedAlerts, last time.Time, _ error) {
	var names []string
	for _, rule := range g.AlertingRules() {
		names = append(names, regexp.QuoteMeta(rule.Name()))
	}
	previous := next.Add(-g.Interval())
	if len(names) == 0 {
		return nil, previous, nil
	}
	defer g.release()
	end := next.Add(-g.QueryOffset())
	matrix, err := g.samples(ctx, end.Add(-max(outageTolerance, 2*g.Interval())), end.Add(-time.Millisecond),
		labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, alertsMetric+"|"+activeAtMetric),
		labels.MustNewMatcher(labels.MatchRegexp, labels.AlertName, strings.Join(names, "|")))
	alerts := storedAlerts{}
	for _, s := range matrix {
		if len(s.Floats) == 0 || value.IsStaleNaN(s.Floats[len(s.Floats)-1].F) {
			continue
		}
		newest := s.Floats[len(s.Floats)-1]
		at := time.UnixMilli(newest.T).Add(g.QueryOffset()).UTC()
		if !g.dueAfter(at.Add(-time.Millisecond)).Equal(at) {
			continue // Another group, with an alert of the same name, wrote it.
		}
		own := labels.NewBuilder(s.Metric).Del(model.MetricNameLabel, "alertstate").Labels()
		alert := alerts[own.Hash()]
		if alert.labels = own; s.Metric.Get(model.MetricNameLabel) == activeAtMetric {
			alert.activeAt = time.Unix(int64(newest.F), 0).UTC()
		} else if s.Metric.Get("alertstate") == prom.StateFiring.String() {
			alert.firing = true
		}
		if alerts[own.Hash()] = alert; at.After(last) {
			last = at
		}
	}
	if last.IsZero() {
		last = previous
	}
	return alerts, last, err
}

// of returns the alerts of one rule. The outage, in which nobody evaluated it, does not count toward its `for`.
func (all storedAlerts) of(rule *prom.AlertingRule, outage time.Duration) storedAlerts {
	own := storedAlerts{}
	for hash, alert := range all {
		ok := alert.labels.Get(labels.AlertName) == rule.Name() && !alert.activeAt.IsZero()
		rule.Labels().Range(func(l labels.Label) {
			ok = ok && (strings.Contains(l.Value, "{{") || alert.labels.Get(l.Name) == l.Value)
		})
		if !alert.firing {
			alert.activeAt = alert.activeAt.Add(outage)
		}
		if ok {
			own[hash] = alert
		}
	}
	return own
}

// passOn tells Alertmanager that the stored alerts still fire, for a group that has no room to take them over.
func (g *group) passOn(ctx context.Context, stored storedAlerts) {
	for _, state := range g.states {
		if rule, ok := state.rule.(*prom.AlertingRule); ok && len(state.firing) == 0 { // conclude repeats the others.
			var passing ruleState
			passing.inherit(stored.of(rule, 0), rule.HoldDuration())
			g.notify(ctx, state.query, passing.firing...)
		}
	}
}

// inherit counts the stored alerts as those of the rule's last good evaluation. hold is its `for`.
func (r *ruleState) inherit(stored storedAlerts, hold time.Duration) {
	annotations := map[uint64]labels.Labels{}
	for _, known := range r.firing {
		annotations[known.Labels.Hash()] = known.Annotations
	}
	r.stored, r.firing = stored, nil
	for hash, alert := range stored {
		if alert.firing {
			r.firing = append(r.firing, &prom.Alert{Labels: alert.labels, Annotations: annotations[hash], FiredAt: alert.activeAt.Add(hold)})
		}
	}
}

// replay evaluates one alerting rule, and neither writes nor notifies.
func (g *group) replay(ctx context.Context, state *ruleState, at, next time.Time) error {
	rule := state.rule.(*prom.AlertingRule)
	_, err := rule.Eval(ctx, g.QueryOffset(), at, g.query, g.ruler.ExternalURL, g.Limit())
	state.stored.correct(rule, next)
	return err
}

// correct gives each alert that a replay has found the history that was stored for it. An alert with
// no stored history becomes active at next.
func (all storedAlerts) correct(rule *prom.AlertingRule, next time.Time) {
	rule.ForEachActiveAlert(func(a *prom.Alert) {
		stored, ok := all[a.Labels.Hash()]
		switch {
		case a.State == prom.StateInactive:
		case !ok:
			a.State, a.ActiveAt, a.FiredAt = prom.StatePending, next, time.Time{}
		case stored.firing:
			a.State, a.ActiveAt, a.FiredAt = prom.StateFiring, stored.activeAt, stored.activeAt.Add(rule.HoldDuration())
		default:
			a.State, a.ActiveAt, a.FiredAt = prom.StatePending, stored.activeAt, time.Time{}
		}
	})
}
