package rules

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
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

func (g *group) resumed() bool {
	return !slices.ContainsFunc(g.rules, func(r *rule) bool { return r.phase < replayed })
}

// resume gives each rule the state that it would have just before the evaluation that is due, if this
// node had evaluated it all along. It reads nothing later than until. A rule that cannot be resumed
// shows why, keeps its alerts firing, and holds up no other. The error says that the cluster was out of reach.
//
// The stored series say which alerts were active, and since when. They lack the annotations, and the
// time at which keep_firing_for began to count. So the last evaluations are replayed, without writing
// or notifying. That also tells which series must be marked as stale if they vanish.
func (g *group) resume(ctx context.Context, until time.Time) error {
	if g.resumed() {
		return nil
	}
	if until.Before(g.due.Add(-g.interval)) {
		return errStalled
	}
	stored, last, err := g.readAlerts(ctx, g.alertNames(recalled), g.due.Add(-time.Millisecond), max(outageTolerance, 2*g.interval), true)
	if failure.KindOf(err) == failure.Execution { // It would fail again.
		g.logger.Warn("a group's alerts start over, since their state cannot be read", "err", err)
		err = nil
	}
	errs := make([]error, len(g.rules))
	var running sync.WaitGroup
	for i, r := range g.rules {
		switch {
		case r.phase >= replayed:
		case r.alerting == nil:
			running.Go(func() { errs[i] = g.resumeRecording(ctx, r) })
		case err != nil:
			errs[i] = err
		default:
			running.Go(func() { errs[i] = g.resumeAlerting(ctx, r, stored, last) })
		}
	}
	running.Wait()
	for i, r := range g.rules {
		if errs[i] != nil && ctx.Err() == nil {
			g.judge(r, errs[i])
		}
	}
	if errors.Join(errs...) != nil {
		g.hold(ctx, nil)
	}
	if i := slices.IndexFunc(errs, outOfReach); i >= 0 {
		return errs[i]
	}
	return nil
}

func (g *group) resumeRecording(ctx context.Context, r *rule) error {
	e := &evaluation{group: g, at: g.due, hurry: true}
	defer e.release()
	result, err := e.eval(ctx, r, g.due.Add(-g.interval))
	if outOfReach(err) {
		return err
	}
	r.series.add(seriesOf(result))
	r.phase = replayed
	return nil
}

// resumeAlerting resumes a rule from what was stored at last, when the group was last evaluated.
func (g *group) resumeAlerting(ctx context.Context, r *rule, all storedAlerts, last time.Time) error {
	own := all.of(r.alerting, g.due.Sub(last)-g.interval)
	if err := g.adopt(ctx, r, own); err != nil {
		return err
	}
	r.alerting = newRule(&g.ruler.config, g.spec, r.text).alerting
	r.Rule, r.stored = r.alerting, own
	if len(own) > 0 {
		e := &evaluation{group: g, at: g.due, hurry: true}
		// The last is replayed twice: only once the alerts have their history does it give the series that were stored.
		for steps := (r.alerting.KeepFiringFor() + g.interval - 1) / g.interval; steps >= -1; steps-- {
			result, err := e.replay(ctx, r, last.Add(-max(steps, 0)*g.interval))
			if steps < 0 {
				r.series.add(seriesOf(result))
			}
			e.release()
			if outOfReach(err) {
				return err
			}
			if err != nil {
				break // The rule holds its alerts until it works again.
			}
		}
		r.SetEvaluationTimestamp(last)
	}
	r.phase = replayed
	return nil
}

// adopt counts stored alerts as those of a rule's last good evaluation. If there is no room to keep them, it
// tells Alertmanager that they still fire.
func (g *group) adopt(ctx context.Context, r *rule, stored storedAlerts) error {
	firing := stored.firingOf(r)
	if err := g.memory.admit(r, stored.bytes()); err != nil {
		g.notify(ctx, r, firing)
		return err
	}
	r.phase, r.firing = recalled, firing
	return nil
}

// firingOf returns those of a rule's alerts that fire, with the annotations that the rule knows for them.
func (all storedAlerts) firingOf(r *rule) (firing []*prom.Alert) {
	if r.alerting == nil {
		return nil
	}
	annotations := map[uint64]labels.Labels{}
	for _, known := range r.firing {
		annotations[known.Labels.Hash()] = known.Annotations
	}
	for hash, alert := range all.of(r.alerting, 0) {
		if alert.firing {
			firing = append(firing, &prom.Alert{
				State: prom.StateFiring, Labels: alert.labels, Annotations: annotations[hash],
				ActiveAt: alert.activeAt, FiredAt: alert.activeAt.Add(r.alerting.HoldDuration()),
			})
		}
	}
	return firing
}

// recall finds out which alerts fire, for rules that cannot be resumed yet or whose alerts another node may have
// ended. Only what is stored is told, so that is the record of what Alertmanager has heard.
func (g *group) recall(ctx context.Context) {
	furthest := unknown
	if g.outdated {
		furthest = current
	}
	v := g.ruler.cluster.View()
	// Another node may have evaluated as far as its horizon, which is ahead of the news.
	stored, err := g.lastStored(ctx, furthest, timeOf(v.Heard).Add(newsAge+clockTolerance))
	// Near the seal, a replica may vouch only for what is sealed. That must not replace what a rule knows of later times.
	if err != nil && timeOf(v.Heard).Sub(timeOf(v.Seal)) < 2*g.reach() {
		if !g.retracing {
			furthest = unknown
		}
		stored, err = g.lastStored(ctx, furthest, timeOf(v.Seal))
	}
	for _, r := range g.rules {
		switch {
		case err != nil || r.alerting == nil || r.phase > furthest:
		case r.phase < replayed:
			_ = g.adopt(ctx, r, stored.of(r.alerting, 0)) // Without room, it is recalled again.
		default:
			r.firing = stored.firingOf(r)
		}
	}
}

// lastStored returns the alerts of the rules that have got no further than a phase, as they were stored last
// up to a sample time. It needs no quorum: it reads what any one replica of each shard can vouch for.
func (g *group) lastStored(ctx context.Context, furthest phase, until time.Time) (storedAlerts, error) {
	stored, _, err := g.readAlerts(ctx, g.alertNames(furthest), until.Add(g.offset), g.reach()+newsAge+clockTolerance, false)
	return stored, err
}

// reach returns how long before the feed's news the group's last stored evaluation may be.
func (g *group) reach() time.Duration {
	v := g.ruler.cluster.View()
	since := earliest(timeOf(v.Heard), g.due)
	if v.Uptime.Aftermath(v.Uptime.Through) {
		since = earliest(since, timeOf(v.Uptime.Since))
	}
	return timeOf(v.Heard).Sub(since) + 2*g.interval + g.offset + slack
}

// lastTold returns the time of the last evaluation, from the one that is due on, of which Alertmanager may have
// heard. It hears only of those that are stored, and one that begins or ends an alert stores a sample or a stale marker.
func (g *group) lastTold(ctx context.Context, now time.Time) time.Time {
	names, told := g.alertNames(current), g.due
	if len(names) == 0 || now.Sub(told) < g.interval {
		return told
	}
	account := g.ruler.config.Pool.Open()
	defer account.Close()
	var matrix promql.Matrix
	err := g.ruler.catchingUp.do(ctx, func() (err error) {
		matrix, err = g.ruler.cluster.samples(ctx, told.Add(-g.offset), now.Add(-g.offset), true, account, alertSeries(activeAtMetric, names)...)
		return err
	})
	if err != nil {
		return now
	}
	for _, s := range matrix {
		if n := len(s.Floats); n > 0 {
			told = latest(told, timeOf(s.Floats[n-1].T).Add(g.offset))
		}
	}
	return told
}

// alertSeries selects the series of some alerts, by patterns.
func alertSeries(metric string, names []string) []*labels.Matcher {
	return []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, metric),
		labels.MustNewMatcher(labels.MatchRegexp, labels.AlertName, strings.Join(names, "|")),
	}
}

// alertNames returns a pattern for the name of each alerting rule that has got no further than a phase.
func (g *group) alertNames(furthest phase) (names []string) {
	for _, r := range g.rules {
		if r.alerting != nil && r.phase <= furthest {
			names = append(names, regexp.QuoteMeta(r.Name()))
		}
	}
	return names
}

// readAlerts returns the alerts with some names that were active at the group's last evaluation within
// reach before until, and the time of that evaluation.
func (g *group) readAlerts(ctx context.Context, names []string, until time.Time, reach time.Duration, strong bool) (_ storedAlerts, last time.Time, _ error) {
	if len(names) == 0 {
		return nil, last, nil
	}
	account := g.ruler.config.Pool.Open()
	defer account.Close()
	end := until.Add(-g.offset)
	matrix, err := g.ruler.cluster.samples(ctx, end.Add(-reach), end, strong, account, alertSeries(alertsMetric+"|"+activeAtMetric, names)...)
	// An alert on ALERTS has a label alertstate of its own. ALERTS overwrites it, so only the other series has it.
	without := func(series labels.Labels, names ...string) labels.Labels {
		return labels.NewBuilder(series).Del(names...).Labels()
	}
	alerts, firing := storedAlerts{}, map[uint64]bool{}
	for _, s := range matrix {
		if len(s.Floats) == 0 || value.IsStaleNaN(s.Floats[len(s.Floats)-1].F) {
			continue
		}
		newest := s.Floats[len(s.Floats)-1]
		at := timeOf(newest.T).Add(g.offset)
		if !g.dueAfter(at.Add(-time.Millisecond)).Equal(at) {
			continue // Another group, with an alert of the same name, wrote it.
		}
		last = latest(last, at)
		if own := without(s.Metric, model.MetricNameLabel); s.Metric.Get(model.MetricNameLabel) == activeAtMetric {
			alerts[own.Hash()] = storedAlert{labels: own, activeAt: time.Unix(int64(newest.F), 0).UTC()}
		} else if own.Get(stateLabel) == prom.StateFiring.String() {
			firing[without(own, stateLabel).Hash()] = true
		}
	}
	for hash, alert := range alerts {
		alert.firing = firing[without(alert.labels, stateLabel).Hash()]
		alerts[hash] = alert
	}
	return alerts, last, err
}

// of returns the alerts of one rule. The gap, in which nobody evaluated it, does not count toward its `for`.
func (all storedAlerts) of(rule *prom.AlertingRule, gap time.Duration) storedAlerts {
	own := storedAlerts{}
	for hash, alert := range all {
		ok := alert.labels.Get(labels.AlertName) == rule.Name()
		rule.Labels().Range(func(l labels.Label) {
			ok = ok && (strings.Contains(l.Value, "{{") || alert.labels.Get(l.Name) == l.Value)
		})
		if !alert.firing {
			alert.activeAt = alert.activeAt.Add(gap)
		}
		if ok {
			own[hash] = alert
		}
	}
	return own
}

// replay evaluates an alerting rule, and then gives each alert the history that was stored for it. An alert
// with no stored history becomes active with this evaluation.
func (e *evaluation) replay(ctx context.Context, r *rule, at time.Time) (promql.Vector, error) {
	result, err := e.eval(ctx, r, at)
	r.alerting.ForEachActiveAlert(func(a *prom.Alert) {
		stored, ok := r.stored[a.Labels.Hash()]
		switch {
		case a.State == prom.StateInactive:
		case !ok:
			a.State, a.ActiveAt, a.FiredAt = prom.StatePending, e.at, time.Time{}
		case stored.firing:
			a.State, a.ActiveAt, a.FiredAt = prom.StateFiring, stored.activeAt, stored.activeAt.Add(r.alerting.HoldDuration())
		default:
			a.State, a.ActiveAt, a.FiredAt = prom.StatePending, stored.activeAt, time.Time{}
		}
	})
	return result, err
}
