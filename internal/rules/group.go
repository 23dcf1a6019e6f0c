package rules

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/rules"
)

const (
	// handover is how far back a group's new owner begins, so that it makes up for the evaluations
	// that the old owner missed.
	handover = 3 * deadAfter
	// resendDelay is how often Alertmanager is told that an alert still fires, as in Prometheus.
	resendDelay = time.Minute
)

// A group is one that this node evaluates. Its goroutine owns all but the first block of fields.
type group struct {
	stop    context.CancelFunc
	wanted  *spec      // the last that change was given; the ruler owns it
	dropped time.Time  // when it left this node's files; the ruler owns it
	changes chan *spec // holds at most the latest
	shown   atomic.Pointer[snapshot]

	ruler *Ruler
	*instance
	// evaluated is the last time at which any rule's query succeeded.
	evaluated time.Time
	// firing has each rule's firing alerts as of its last good evaluation, by ruleKey.
	firing map[string][]*prom.Alert
	// stored has what resume read, for the rules that have not been evaluated since.
	stored map[*prom.AlertingRule]storedAlerts
}

// An instance is a spec with the state of its rules.
type instance struct {
	spec *spec
	*prom.Group
	*cluster
}

// A snapshot is what the API shows of a group.
type snapshot struct {
	*instance
	began      time.Time
	took       time.Duration
	cpuSeconds float64
}

func (r *Ruler) newInstance(s *spec) *instance {
	rules := make([]prom.Rule, len(s.Rules))
	for i, rule := range s.Rules {
		expr, err := r.Parser.ParseExpr(rule.Expr)
		if err != nil {
			panic(err) // It was parsed when its file was loaded.
		}
		if own := prom.FromMaps(s.Labels, rule.Labels); rule.Alert == "" {
			rules[i] = prom.NewRecordingRule(rule.Record, expr, own)
		} else {
			rules[i] = prom.NewAlertingRule(rule.Alert, expr, time.Duration(rule.For), time.Duration(rule.KeepFiringFor), own,
				labels.FromMap(rule.Annotations), labels.EmptyLabels(), r.ExternalURL.String(), true, r.Logger)
		}
	}
	order := newSchedule(rules)
	c := &cluster{ruler: r, strong: order.dependent}
	return &instance{spec: s, cluster: c, Group: prom.NewGroup(prom.GroupOptions{
		Name: s.Name, File: s.file, Rules: rules, Limit: s.Limit,
		Interval: cmp.Or(time.Duration(s.Interval), r.Interval), QueryOffset: cmp.Or((*time.Duration)(s.QueryOffset), &r.QueryOffset),
		Opts: &prom.ManagerOptions{
			QueryFunc: c.query, AppendableV2: c, NotifyFunc: c.notify, RuleConcurrencyController: order,
			ExternalURL: r.ExternalURL, ResendDelay: resendDelay, Logger: r.Logger, Metrics: r.metrics.library,
		},
	})}
}

// dueAfter returns the first time after t at which the group is due. Groups are spread over their
// interval in whole seconds, so that many are due together and share their messages.
func (in *instance) dueAfter(t time.Time) time.Time {
	interval := in.Interval().Milliseconds()
	phase := int64(in.spec.id%uint64(interval)) / 1000 * 1000
	return time.UnixMilli((t.UnixMilli()-phase)/interval*interval + phase + interval).UTC()
}

func (r *Ruler) startGroup(ctx context.Context, s *spec) *group {
	g := &group{ruler: r, wanted: s, changes: make(chan *spec, 1), firing: map[string][]*prom.Alert{}}
	ctx, g.stop = context.WithCancel(ctx)
	r.running.Go(func() {
		defer g.stop()
		g.instance = r.newInstance(s)
		g.shown.Store(&snapshot{instance: g.instance})
		g.run(ctx)
	})
	return g
}

// change gives the group a new spec. nil says that the group no longer exists on any node.
func (g *group) change(s *spec) {
	if was := g.wanted; s != was {
		if g.wanted = s; !reflect.DeepEqual(s, was) {
			select {
			case <-g.changes:
			default:
			}
			g.changes <- s
		}
	}
}

func (g *group) run(ctx context.Context) {
	began := time.Now()
	due := g.dueAfter(began.Add(-handover))
	_ = g.resume(ctx, due) // now, so that the API shows the alerts; if it fails, evaluate tries again
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-g.changes:
			if s == nil {
				g.end(ctx)
				return
			}
			previous := due.Add(-g.Interval())
			g.replace(s)
			due = g.dueAfter(previous)
		case <-time.After(time.Until(due)):
			if slack := max(2*handover, g.Interval()); time.Since(due) > slack {
				next := g.dueAfter(time.Now().Add(-slack))
				g.ruler.metrics.missed.Add(float64(next.Sub(due)/g.Interval()) * float64(len(g.Rules())))
				due = next
			}
			// Alertmanager hears only of the last of the evaluations that are made up for.
			g.silent = due.Add(g.Interval()).Before(began)
			g.evaluate(ctx, due)
			due = due.Add(g.Interval())
		}
	}
}

// replace carries the state over to a new spec.
func (g *group) replace(s *spec) {
	next := g.ruler.newInstance(s)
	next.CopyState(g.Group)
	if g.instance = next; len(g.stored) > 0 {
		g.evaluated = time.Time{} // What was read belongs to the old rules, so read it again.
	}
	shown := *g.shown.Load()
	shown.instance = next
	g.shown.Store(&shown)
}

// end marks the group's series as stale.
func (g *group) end(ctx context.Context) {
	empty := *g.spec
	empty.Rules = nil
	g.replace(&empty)
	defer g.release()
	g.Eval(ctx, time.Now())
}

func (g *group) evaluate(ctx context.Context, at time.Time) {
	began, m := time.Now(), g.ruler.metrics
	var err error
	if at.Sub(g.evaluated) > g.Interval() { // Another node may have evaluated what this one did not.
		err = g.resume(ctx, at)
	}
	if err == nil {
		for rule := range g.stored {
			// Data that came late may have hidden an alert from the replay.
			if g.replay(ctx, rule, at, at) == nil {
				delete(g.stored, rule)
			}
		}
		g.Eval(ctx, at)
	}
	cpuSeconds := g.release()
	if ctx.Err() != nil {
		return
	}
	for _, rule := range g.Rules() {
		if err != nil {
			rule.SetHealth(prom.HealthBad)
			rule.SetLastError(err)
		}
		if rule.LastError() != nil {
			m.failures.Inc()
		}
		_, onlyWriteFailed := errors.AsType[writeError](rule.LastError())
		succeeded := rule.LastError() == nil || onlyWriteFailed
		if succeeded {
			g.evaluated = at
		}
		if rule, ok := rule.(*prom.AlertingRule); ok {
			g.keepFiring(ctx, rule, at, succeeded)
		}
	}
	g.shown.Store(&snapshot{g.instance, began, time.Since(began), cpuSeconds})
	m.evaluations.Add(float64(len(g.Rules())))
	m.cpu.Add(cpuSeconds)
	m.durations.Observe(time.Since(at).Seconds())
}

func ruleKey(rule prom.Rule) string { return rule.Name() + rule.Labels().String() }

// keepFiring notes which alerts fire. If the rule has failed, it tells Alertmanager that those
// of its last good evaluation still do, since Alertmanager resolves an alert that is not repeated.
func (g *group) keepFiring(ctx context.Context, rule *prom.AlertingRule, at time.Time, succeeded bool) {
	key := ruleKey(rule)
	if succeeded {
		g.firing[key] = slices.DeleteFunc(rule.ActiveAlerts(), func(a *prom.Alert) bool { return a.State != prom.StateFiring })
		if g.silent {
			markUnsent(rule)
		}
		return
	}
	for _, alert := range g.firing[key] {
		alert.ValidUntil = at.Add(4 * max(g.Interval(), resendDelay))
	}
	g.notify(ctx, rule.Query().String(), g.firing[key]...)
}

func markUnsent(rule *prom.AlertingRule) {
	rule.ForEachActiveAlert(func(a *prom.Alert) { a.LastSentAt = time.Time{} })
}
