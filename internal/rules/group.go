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
	// that the old owner missed. An old owner that is well also goes on for this long.
	handover = 3 * deadAfter
	// resendDelay is how often Alertmanager is told that an alert still fires, as in Prometheus.
	resendDelay = time.Minute
)

// A group is one that this node evaluates. Its goroutine owns all but the first block of fields.
type group struct {
	stop    context.CancelFunc
	wanted  *spec      // the last that change was given; the ruler owns it
	dropped time.Time  // when it left this node's files; the ruler owns it
	owned   time.Time  // when this node was last its rightful owner; the ruler owns it
	changes chan *spec // holds at most the latest
	shown   atomic.Pointer[snapshot]

	ruler *Ruler
	*instance
	*retention
	began     time.Time // when this node took the group over
	due       time.Time // the time of the next evaluation
	evaluated time.Time // the last time at which any rule's query succeeded
}

// A ruleState is what a group knows of one rule, beside what the library keeps.
type ruleState struct {
	rule  prom.Rule
	query string
	// firing has the rule's firing alerts as of its last good evaluation.
	firing []*prom.Alert
	// stored has what resume read, until the rule has been evaluated.
	stored storedAlerts

	footprint   footprint
	resultBytes int64 // the estimate for its last result
	bytes       int64 // all that it keeps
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

func (g *group) newInstance(s *spec) *instance {
	r := g.ruler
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
	interval := cmp.Or(time.Duration(s.Interval), r.Interval)
	c := &cluster{ruler: r, retention: g.retention, validFor: 4 * max(interval, resendDelay), strong: order.dependent}
	return &instance{spec: s, cluster: c, Group: prom.NewGroup(prom.GroupOptions{
		Name: s.Name, File: s.file, Rules: rules, Limit: s.Limit,
		Interval: interval, QueryOffset: cmp.Or((*time.Duration)(s.QueryOffset), &r.QueryOffset),
		Opts: &prom.ManagerOptions{
			QueryFunc: c.query, AppendableV2: c, NotifyFunc: c.notify, RuleConcurrencyController: order,
			ExternalURL: r.ExternalURL, ResendDelay: resendDelay, Logger: r.Logger, Metrics: r.metrics.library,
		},
	})}
}

// install makes next the group's instance. A rule inherits the state of the one that had its name and
// labels, and rules that share those are matched in order, as the library does it.
func (g *group) install(next *instance) {
	key := func(rule prom.Rule) string { return rule.Name() + rule.Labels().String() }
	old := map[string][]*ruleState{}
	for _, state := range g.states {
		old[key(state.rule)] = append(old[key(state.rule)], state)
	}
	g.instance, g.states = next, nil
	for _, rule := range next.Rules() {
		state := new(ruleState)
		if same := old[key(rule)]; len(same) > 0 {
			state, old[key(rule)] = same[0], same[1:]
		}
		state.rule, state.query, state.footprint = rule, rule.Query().String(), footprintOf(rule)
		g.states = append(g.states, state)
	}
}

// show lets the API see the group's instance.
func (g *group) show() {
	shown := *g.shown.Load()
	shown.instance = g.instance
	g.shown.Store(&shown)
}

// dueAfter returns the first time after t at which the group is due. Groups are spread over their
// interval in whole seconds, so that many are due together and share their messages.
func (in *instance) dueAfter(t time.Time) time.Time {
	interval := in.Interval().Milliseconds()
	phase := int64(in.spec.id%uint64(interval)) / 1000 * 1000
	return time.UnixMilli((t.UnixMilli()-phase)/interval*interval + phase + interval).UTC()
}

func (r *Ruler) startGroup(ctx context.Context, s *spec) *group {
	g := &group{ruler: r, wanted: s, owned: time.Now(), changes: make(chan *spec, 1)}
	g.retention = &retention{ruler: r, account: r.retained.Scope()}
	g.shown.Store(new(snapshot))
	ctx, g.stop = context.WithCancel(ctx)
	r.running.Go(func() {
		defer g.stop()
		defer g.account.Close()
		g.install(g.newInstance(s))
		g.show()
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
	g.begin(ctx)
	for {
		select {
		case <-time.After(g.step(ctx)):
		case <-ctx.Done():
		case s := <-g.changes:
			if s == nil {
				g.end(ctx)
				return
			}
			previous := g.due.Add(-g.Interval())
			g.replace(s)
			g.due = g.dueAfter(previous)
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// begin takes the group over at the present time.
func (g *group) begin(ctx context.Context) {
	g.began, _ = g.ruler.Query.Clocks()
	g.due, g.evaluated = g.dueAfter(g.began.Add(-handover)), time.Time{}
	_ = g.resume(ctx, g.due) // now, so that the API shows the alerts; if it fails, evaluate tries again
}

// step evaluates the group if it is due, and returns how long to wait for the next step. No wait is
// longer than the group can make up for, since a clock may be corrected meanwhile.
func (g *group) step(ctx context.Context) (wait time.Duration) {
	now, later := g.ruler.Query.Clocks()
	wentBack := func(clock time.Time) bool { return g.due.Sub(clock) > g.Interval()+clockTolerance }
	switch {
	case wentBack(later): // Both clocks say so: the stores have restarted with theirs set back.
		g.begin(ctx)
		return 0
	case wentBack(now):
		if err := g.ruler.clockProblem(); err != nil {
			g.silent = false
			g.conclude(ctx, err)
		}
		fallthrough
	case now.Before(g.due):
		return min(g.due.Sub(now), g.Interval(), handover)
	}
	if slack := max(2*handover, g.Interval()); now.Sub(g.due) > slack {
		next := g.dueAfter(now.Add(-slack))
		g.ruler.metrics.missed.Add(float64(next.Sub(g.due)/g.Interval()) * float64(len(g.states)))
		g.due = next
	}
	// Alertmanager hears only of the last of the evaluations that are made up for.
	g.silent = g.due.Add(g.Interval()).Before(g.began)
	began := time.Now()
	err := g.evaluate(ctx)
	cpuSeconds := g.release()
	if ctx.Err() != nil {
		return 0
	}
	g.conclude(ctx, err)
	took := time.Since(began)
	g.shown.Store(&snapshot{g.instance, now, took, cpuSeconds})
	g.ruler.metrics.cpu.Add(cpuSeconds)
	g.ruler.metrics.durations.Observe((now.Sub(g.due) + took).Seconds())
	g.due = g.due.Add(g.Interval())
	return 0
}

// replace carries the state over to a new spec.
func (g *group) replace(s *spec) {
	next := g.newInstance(s)
	next.CopyState(g.Group)
	g.install(next)
	g.show()
	if slices.ContainsFunc(g.states, func(r *ruleState) bool { return r.stored != nil }) {
		g.evaluated = time.Time{} // What was read belongs to the old rules, so read it again.
	}
}

// end marks the group's series as stale.
func (g *group) end(ctx context.Context) {
	empty := *g.spec
	empty.Rules = nil
	g.replace(&empty)
	at, _ := g.ruler.Query.Clocks()
	if afterLast := g.due.Add(time.Millisecond - g.Interval()); at.Before(afterLast) {
		at = afterLast
	}
	g.Eval(ctx, at)
}

// evaluate runs the rules at g.due. Each keeps its own error; the one returned says why none could run.
func (g *group) evaluate(ctx context.Context) error {
	defer g.settle()
	if g.due.Sub(g.evaluated) > g.Interval() { // Another node may have evaluated what this one did not.
		if err := g.resume(ctx, g.due); err != nil {
			return err
		}
	}
	for _, state := range g.states {
		// Data that came late may have hidden an alert from the replay.
		if state.stored != nil && g.replay(ctx, state, g.due, g.due) == nil {
			state.stored = nil
		}
	}
	g.Eval(ctx, g.due)
	return nil
}

// conclude counts an evaluation, and notes which alerts fire. err, if any, is that of every rule.
//
// For a rule that has failed, it tells Alertmanager that the alerts of its last good evaluation still fire,
// since Alertmanager resolves an alert that is not repeated.
func (g *group) conclude(ctx context.Context, err error) {
	g.ruler.metrics.evaluations.Add(float64(len(g.states)))
	for _, state := range g.states {
		if err != nil {
			state.rule.SetHealth(prom.HealthBad)
			state.rule.SetLastError(err)
		}
		if err := state.rule.LastError(); err != nil {
			g.ruler.metrics.failures.Inc()
			if _, onlyWriteFailed := errors.AsType[writeError](err); !onlyWriteFailed {
				g.notify(ctx, state.query, state.firing...)
				continue
			}
		}
		g.evaluated = g.due
		if rule, ok := state.rule.(*prom.AlertingRule); ok {
			state.firing = slices.DeleteFunc(rule.ActiveAlerts(), func(a *prom.Alert) bool { return a.State != prom.StateFiring })
			if g.silent {
				markUnsent(rule)
			}
		}
	}
}

func markUnsent(rule *prom.AlertingRule) {
	rule.ForEachActiveAlert(func(a *prom.Alert) { a.LastSentAt = time.Time{} })
}
