package rules

import (
	"cmp"
	"context"
	"maps"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/query"
)

// linger is how long a rule waits for the others that are due in the same tick, to share messages with them.
const linger = 50 * time.Millisecond

// An evaluation is one run of a group's rules. It holds their results' memory until release.
type evaluation struct {
	group  *group
	at     time.Time
	insist bool        // if the cluster is out of reach it stops, to be repeated, so that no rule reads a result that is missing
	hurry  bool        // it is late, so its queries do not linger
	second atomic.Bool // another node has made it first, so that one tells Alertmanager and its state counts

	order writeOrder

	mu         sync.Mutex
	accounts   []*budget.Account
	marks      promql.Vector // of recording rules, which wait for the group's
	cpuSeconds float64
}

// run evaluates the rules. Each keeps its own error. The one returned says that the cluster was out of reach, or is errReplaced.
func (e *evaluation) run(ctx context.Context) (unreachable error) {
	g, began := e.group, time.Now()
	madeBefore := slices.DeleteFunc(slices.Clone(g.rules), func(r *rule) bool { return !r.resumed || !r.at.Equal(e.at) })
	for _, r := range g.rules {
		r.inForce, r.stuck = g.inForceAt(r, e.at), nil
	}
	if e.hurry {
		if err := g.findMadeBefore(ctx); e.stopsAt(err) {
			return err
		}
	}
	begun := g.wasBegunBeforeAnEdit(e.at)
	var stopped atomic.Bool
	e.order = newWriteOrder(g.rules)
	errs := g.inOrder(func(r *rule) error {
		defer e.order.finish(r)
		switch {
		case r.follows > 0 && (stopped.Load() || ctx.Err() != nil): // What it reads may be missing.
			e.order.stop(r, errNamesake)
			return nil
		case !r.resumed || !r.at.Before(e.at): // Resume has said why not, or the rule has made this evaluation.
			return nil
		case !r.inForce && (r.at.IsZero() || r.wasAbsent): // It has no alerts to carry.
			return nil
		case begun && r.alerting == nil && e.at.Before(g.ruler.timeOfStamp(max(r.history.GetJoined(), r.history.GetDefined()))):
			return nil
		}
		err := e.evaluate(ctx, r)
		if e.stopsAt(err) {
			stopped.Store(true)
			e.order.stop(r, err)
		}
		return err
	})
	if ctx.Err() != nil { // Whatever the rules' errors say, the next owner must make this evaluation.
		return ctx.Err()
	}
	e.setAsideStuck(ctx)
	if slices.Contains(errs, errReplaced) {
		unreachable = errReplaced
	} else if i := slices.IndexFunc(errs, outOfReach); i >= 0 {
		unreachable = errs[i]
	}
	for _, r := range g.rules {
		maps.DeleteFunc(g.orphans, func(key string, _ series) bool { return r.series[key].last >= e.at.Add(-g.offset).UnixMilli() })
	}
	var ending seriesSet
	if !begun {
		var err error
		ending, err = g.endingOrphans(ctx)
		unreachable = cmp.Or(unreachable, err)
	}
	whole := !e.stopsAt(unreachable)
	g.unwritten = append(g.unwritten, e.marks...)
	if whole {
		g.unwritten = slices.Concat(g.unwritten, g.definitionSamples(e.at, g.rules...), promql.Vector{g.groupMark(e.at)}, ending.staleMarkers(e.at.Add(-g.offset)))
	}
	if unreachable == nil && len(madeBefore) == 0 && e.marksMayWait(time.Since(began)) {
		return nil
	}
	conflict, err := g.writeMarks(ctx)
	if whole && !outOfReach(err) {
		if !begun {
			g.orphans = seriesSet{}
		}
		if !conflict && !e.second.Load() {
			g.stored = e.at
			g.announce(ctx, madeBefore, e.at.Add(g.interval))
		}
	}
	g.outdated = g.outdated || conflict || e.second.Load()
	return unreachable
}

// marksMayWait reports whether the marks of a whole evaluation can go with those of the next. That must
// follow at once, and this one must be cheap to make again, with the same results.
func (e *evaluation) marksMayWait(took time.Duration) bool {
	g := e.group
	if !e.hurry || e.at.Sub(g.stored) >= marksTogether*g.interval || len(g.orphans) > 0 || e.second.Load() {
		return false
	}
	cheap := took < deadAfter && len(g.unwritten) < membersInAWrite
	return cheap && !slices.ContainsFunc(g.rules, func(r *rule) bool { return r.alerting == nil && r.readsAhead })
}

// writeMarks stores the marks that have been waiting.
func (g *group) writeMarks(ctx context.Context) (conflict bool, _ error) {
	marks := g.unwritten
	g.unwritten = nil
	return g.ruler.record(ctx, g.spec.Tenant, marks)
}

// stopsAt reports whether an error ends the evaluation, so that it must be made again.
func (e *evaluation) stopsAt(err error) bool {
	return err == errReplaced || e.insist && outOfReach(err)
}

// evaluate runs one rule, stores the result and the rule's state, and then tells Alertmanager.
func (e *evaluation) evaluate(ctx context.Context, r *rule) (err error) {
	g, began, sampleTime := e.group, time.Now(), e.at.Add(-e.group.offset)
	defer func() { g.conclude(ctx, r, began, err) }()
	g.wake(r, e.at)
	r.followOffset(g.offset)
	result, next, failed := e.computeOrCarry(ctx, r)
	if failed != nil && (r.alerting == nil || e.stopsAt(failed)) || ctx.Err() != nil {
		return cmp.Or(failed, ctx.Err())
	}
	var vanished seriesSet
	if failed == nil || r.wasAbsent {
		r.series.noteAll(result)
		vanished = r.series.before(sampleTime)
		for _, s := range result {
			delete(vanished, string(s.Metric.Bytes(nil)))
		}
	} else {
		// They are stored again, so that they outlast any run of failures.
		next = r.alerts().without(func(a *alert) bool { return r.expired(a, e.at) })
	}
	ending, err := g.withoutDeleted(ctx, vanished)
	if err == nil && r.alerting != nil {
		err = g.noteDeleted(ctx, r, next)
	}
	if e.stopsAt(err) {
		return err
	}
	samples := append(result, ending.staleMarkers(sampleTime)...)
	if err := e.order.await(r, samples); err != nil || ctx.Err() != nil {
		return cmp.Or(err, ctx.Err())
	}
	if r.alerting != nil {
		err = store(ctx, g, samples, next.toStore(), func(a *alert) promql.Sample { return g.member(r, a, e.at) })
	} else {
		if set := g.ruler.ruleSet(); weak.Make(set) != r.listingIn {
			awaitsChange := set.Groups[g.spec.ID] != g.spec // Its namesakes still run, though the set may lack them.
			r.listing, r.listingIn = r.listing && awaitsChange || set.SharesSeries(g.spec.ID, r.text), weak.Make(set)
		}
		var members promql.Vector
		if r.listing {
			members = result
		}
		err = store(ctx, g, samples, members, func(s promql.Sample) promql.Sample {
			return promql.Sample{Metric: g.memberSeries(r, s.Metric), T: e.at.UnixMilli(), F: 1}
		})
	}
	// If only some samples were refused, the others are stored. After any other error, some may be.
	if !outOfReach(err) && failure.KindOf(err) != failure.Execution {
		r.series.remove(vanished)
	}
	if !outOfReach(err) && r.alerting == nil {
		e.mu.Lock()
		defer e.mu.Unlock()
		m := g.markOf(r, e.at, len(result))
		r.at, r.marked, e.marks = e.at, m.Metric, append(e.marks, m)
	}
	if r.alerting == nil {
		return err
	}
	var second bool
	if !outOfReach(err) {
		m := g.markOf(r, e.at, len(next.toStore()))
		var marking error
		if second, marking = g.ruler.record(ctx, g.spec.Tenant, promql.Vector{m}); err == nil || outOfReach(marking) {
			err = marking
		}
		r.marked = m.Metric
	}
	switch {
	case second:
		e.second.Store(true)
		return cmp.Or(failed, err)
	case !outOfReach(err):
		r.stored = e.at
	case e.insist:
		return err
	} // Otherwise a new alert cannot wait for the cluster.
	g.notify(ctx, r, r.unheard(next))
	if r.inForce && failed == nil {
		r.dormant = nil
	}
	r.at, r.meanwhileAt, r.wasAbsent = e.at, time.Time{}, false
	r.shown.Store(&next)
	if failed != nil || outOfReach(err) {
		g.tell(ctx, r, r.isFiringOrNews)
	} else {
		g.tell(ctx, r, r.isDue)
	}
	return cmp.Or(failed, err)
}

// compute returns a rule's samples and its next alerts. It changes nothing, so an error or a panic costs only this evaluation.
func (e *evaluation) compute(ctx context.Context, r *rule) (result promql.Vector, next alerts, err error) {
	g := e.group
	own := func(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
		wait := linger
		if e.hurry {
			wait = 0
		}
		if why := r.setAside.Load(); why != nil {
			return nil, *why
		}
		vector, account, err := e.queryWith(ctx, r.text.TreeBytes, text, at, query.Options{Rule: true, Strong: r.selects, NoStore: !r.selects, Linger: wait})
		if isStuck(err) {
			r.stuck = err
		}
		if err != nil {
			return nil, err
		}
		r.readAt = e.at
		if err := g.memory.admit(r, r.footprint.ofResult(vector)); err != nil {
			account.Close() // Others may be waiting for the memory.
			return nil, err
		}
		e.keep(account)
		return vector, nil
	}
	err = g.whileWanted(ctx, r, func(ctx context.Context) (err error) {
		if r.alerting == nil {
			result, err = r.Eval(ctx, g.offset, e.at, own, g.ruler.config.ExternalURL, g.spec.Limit)
			return err
		}
		vector, err := own(ctx, r.text.Query, e.at.Add(-g.offset))
		if err == nil {
			next, err = e.advance(ctx, r, vector)
		}
		result = next.samples(r.Labels(), e.at.Add(-g.offset))
		return err
	})
	if err != nil {
		r.admitted = 0
	}
	return result, next, err
}

// safely turns a panic into an error.
func (g *group) safely(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			g.logger.Error("a rule has panicked", "cause", cause, "stack", string(debug.Stack()))
			err = failure.New(failure.Internal, "the rule has met a bug, which the log of %s shows: %.1000v", g.ruler.config.Name, cause)
		}
	}()
	return work()
}

// query returns a result, and the account that holds it. It sees every sample that has been acknowledged, since what it misses is missed for good.
func (e *evaluation) query(ctx context.Context, planBytes int64, text string, at time.Time, wait time.Duration) (promql.Vector, *budget.Account, error) {
	return e.queryWith(ctx, planBytes, text, at, query.Options{Rule: true, Strong: true, Linger: wait})
}

func (e *evaluation) queryWith(ctx context.Context, planBytes int64, text string, at time.Time, options query.Options) (vector promql.Vector, held *budget.Account, err error) {
	r := e.group.ruler
	ctx, cancel := context.WithTimeout(ctx, r.config.Timeout)
	defer cancel()
	request := query.Request{Text: text, Start: at.UnixMilli(), End: at.UnixMilli(), Options: options}
	var cpuSeconds float64
	endTurn, err := r.turnToPlan(ctx, planBytes)
	if err != nil {
		return nil, nil, err
	}
	defer endTurn()
	err = retry(ctx, func() error {
		return r.queries.do(ctx, func() (err error) {
			account := r.config.Pool.Open()
			defer func() {
				if held == nil {
					account.Close()
				}
			}()
			if err := account.Reserve(planBytes); err != nil {
				return err
			}
			defer account.Release(planBytes)
			if vector, cpuSeconds, err = r.cluster.of(e.group.spec.Tenant).query(ctx, request, account); err == nil {
				held = account
			}
			return err
		})
	})
	e.mu.Lock()
	defer e.mu.Unlock()
	e.cpuSeconds += cpuSeconds
	return vector, held, err
}

// keep has an account closed by release.
func (e *evaluation) keep(account *budget.Account) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.accounts = append(e.accounts, account)
}

// release gives back the memory of the results, and returns their price on the stores.
func (e *evaluation) release() (cpuSeconds float64) {
	for _, account := range e.accounts {
		account.Close()
	}
	e.accounts = nil
	return e.cpuSeconds
}

// conclude shows how an evaluation of a rule went, unless it was cut short.
func (g *group) conclude(ctx context.Context, r *rule, began time.Time, err error) {
	if ctx.Err() == nil && err != errReplaced {
		g.judge(r, err)
		r.SetEvaluationTimestamp(began)
		r.SetEvaluationDuration(time.Since(began))
	}
}

// judge counts an evaluation of a rule, and shows how it went. A rule that goes on failing is logged once.
func (g *group) judge(r *rule, err error) {
	g.ruler.metrics.evaluations.Inc()
	health := prom.HealthGood
	if err != nil {
		health = prom.HealthBad
		g.ruler.metrics.failures.WithLabelValues(g.spec.File, g.spec.Name).Inc()
		waits := func(err error) bool {
			return slices.Contains([]error{errStalled, errBacklog, errSources, errUnconfirmed}, err)
		}
		if !waits(err) && (r.LastError() == nil || waits(r.LastError())) {
			g.logger.Warn("a rule fails", "rule", r.Name(), "err", err)
		}
	}
	r.SetHealth(health)
	r.SetLastError(err)
}
