package rules

import (
	"cmp"
	"context"
	"maps"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
	"github.com/fanoutdb/fanout/internal/rules/templates"
)

// linger is how long a rule waits for the others that are due in the same tick, to share messages with them.
const linger = 50 * time.Millisecond

// A rule is one of Prometheus's, with what its group knows of it.
type rule struct {
	prom.Rule
	alerting   *prom.AlertingRule // the same, or nil if it records; it only holds the definition and the health
	text       *rulefile.Rule
	key        string                     // names it in the stored state
	formerKey  string                     // the same on a node without --tenants
	place      int                        // in its group
	follows    int                        // how many of the group's first rules must have ended before it begins
	namesake   *rule                      // the last before it that may write the same series
	readsAhead bool                       // it may read what it or a later rule of its group wrote at the evaluation before
	selects    bool                       // it reads series, so it needs the round to the leaders that a strong read begins with
	listing    bool                       // its stored state has members
	listingIn  weak.Pointer[rulefile.Set] // by which that was decided

	labelTemplates, annotationTemplates []templates.Template

	inForce   bool                   // its definition is known to hold from the evaluation that is due
	wasAbsent bool                   // see noteAbsence
	dormant   alerts                 // likewise
	resumed   bool                   // its state is from a strong read, or its own evaluations
	at        time.Time              // the evaluation that its state is of
	offset    time.Duration          // the query offset that its state goes by
	stored    time.Time              // its last mark that is known
	shown     atomic.Pointer[alerts] // each evaluation makes new ones
	series    seriesSet              // to be marked as stale if they vanish
	marked    labels.Labels          // the series of its last mark
	leftCopy  leftCopy

	restsUntil  time.Time                  // its state could not be taken over, and is not read again before then
	speaksUntil *atomic.Pointer[time.Time] // is set once another node or group may have it; see stands

	meanwhileAt  time.Time // if its state is from a wait for the wall clock, it owes the evaluations after this
	lookedAt     time.Time // when it last found out samplesAhead
	samplesAhead bool      // see withNothingAhead

	footprint footprint
	admitted  int64 // the estimate for its last result
	bytes     int64 // its reservation
	overdrawn bool  // alerts or series that have ended take it past that
}

// compileRule is newRule for one rule at a time, since parsing a template may take far more than is kept.
func (r *Ruler) compileRule(text *rulefile.Rule) *rule {
	r.parsing.Lock()
	defer r.parsing.Unlock()
	return newRule(&r.config, text)
}

func newRule(config *Config, text *rulefile.Rule) *rule {
	expr, own := text.Parsed, text.AllLabels
	r := &rule{Rule: prom.NewRecordingRule(text.Record, expr, own), text: text, series: seriesSet{}, speaksUntil: new(atomic.Pointer[time.Time])}
	if text.Alert != "" {
		r.alerting = prom.NewAlertingRule(text.Alert, expr, time.Duration(text.For), time.Duration(text.KeepFiringFor), own,
			labels.FromMap(text.Annotations), labels.EmptyLabels(), config.ExternalURL.String(), true, config.Logger)
		r.Rule, r.listing, r.labelTemplates, r.annotationTemplates = r.alerting, true, templates.Of(own), templates.Of(r.alerting.Annotations())
	}
	r.shown.Store(&alerts{})
	r.selects = len(parser.ExtractSelectors(expr)) > 0
	r.footprint = footprintOf(r.Rule)
	return r
}

func (r *rule) alerts() alerts { return *r.shown.Load() }

// common returns the rule's labels, and its metric if it records.
func (r *rule) common() labels.Labels {
	return labels.NewBuilder(r.Labels()).Set(model.MetricNameLabel, r.text.Record).Labels()
}

// inherit takes the state of the rule that r replaces.
func (r *rule) inherit(old *rule) {
	r.resumed, r.at, r.stored, r.series, r.marked, r.leftCopy, r.bytes = old.resumed, old.at, old.stored, old.series, old.marked, old.leftCopy, old.bytes
	r.offset, r.meanwhileAt, r.wasAbsent, r.speaksUntil = old.offset, old.meanwhileAt, old.wasAbsent, old.speaksUntil
	r.inForce, r.dormant = old.inForce && r.text.Definition == old.text.Definition, old.dormant
	r.shown.Store(old.shown.Load())
	r.SetEvaluationTimestamp(old.GetEvaluationTimestamp())
}

// A series is one that a rule has written.
type series struct {
	labels labels.Labels
	last   int64 // the time of its latest sample
}

// A seriesSet holds series by their encoded labels.
type seriesSet map[string]series

func (set seriesSet) note(own labels.Labels, last time.Time) {
	key := string(own.Bytes(nil))
	set[key] = series{own, max(set[key].last, last.UnixMilli())}
}

func (set seriesSet) noteAll(vector promql.Vector) {
	for _, s := range vector {
		set.note(s.Metric, timeOf(s.T))
	}
}

func (set seriesSet) add(other seriesSet) {
	for key, s := range other {
		set[key] = series{s.labels, max(set[key].last, s.last)}
	}
}

func (set seriesSet) remove(other seriesSet) {
	maps.DeleteFunc(set, func(key string, _ series) bool { return other.has(key) })
}

func (set seriesSet) has(key string) bool {
	_, ok := set[key]
	return ok
}

// before returns the series that have no sample from a time on. Only those can end then. The others were written
// by a node that was ahead, or with a smaller query offset.
func (set seriesSet) before(at time.Time) seriesSet {
	earlier := seriesSet{}
	for key, s := range set {
		if s.last < at.UnixMilli() {
			earlier[key] = s
		}
	}
	return earlier
}

// staleMarkers returns a sample that ends each series at a time, or after its last sample if that is later.
func (set seriesSet) staleMarkers(at time.Time) (markers promql.Vector) {
	for _, s := range set {
		markers = append(markers, promql.Sample{Metric: s.labels, T: max(at.UnixMilli(), s.last+1), F: math.Float64frombits(value.StaleNaN)})
	}
	return markers
}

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
	withMark := promql.Vector{g.groupMark(e.at)}
	if g.version >= version.V3 {
		withMark = append(withMark, g.originSample(e.at))
	}
	for _, r := range g.rules {
		if r.inForce = g.inForceAt(r, e.at); r.inForce && r.alerting != nil {
			withMark = append(withMark, g.definitionSample(r, e.at))
		}
	}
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
	if slices.Contains(errs, errReplaced) {
		unreachable = errReplaced
	} else if i := slices.IndexFunc(errs, outOfReach); i >= 0 {
		unreachable = errs[i]
	}
	for _, r := range g.rules {
		maps.DeleteFunc(g.orphans, func(key string, _ series) bool { return r.series[key].last >= e.at.Add(-g.offset).UnixMilli() })
	}
	ending, err := g.endingOrphans(ctx)
	unreachable = cmp.Or(unreachable, err)
	whole := !e.stopsAt(unreachable)
	g.unwritten = append(g.unwritten, e.marks...)
	if whole {
		g.unwritten = slices.Concat(g.unwritten, withMark, ending.staleMarkers(e.at.Add(-g.offset)))
	}
	if unreachable == nil && len(madeBefore) == 0 && e.marksMayWait(time.Since(began)) {
		return nil
	}
	conflict, err := g.writeMarks(ctx)
	if whole && !outOfReach(err) {
		if g.orphans = (seriesSet{}); !conflict && !e.second.Load() {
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
	g.wake(ctx, r, e.at)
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
			r.listing, r.listingIn = set.SharesSeries(g.spec.ID, r.text), weak.Make(set)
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
		vector, account, err := e.queryWith(ctx, text, at, query.Options{Rule: true, Strong: r.selects, NoStore: !r.selects, Linger: wait})
		if err != nil {
			return nil, err
		}
		if err := g.memory.admit(r, r.footprint.ofResult(vector)); err != nil {
			account.Close() // Others may be waiting for the memory.
			return nil, err
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		e.accounts = append(e.accounts, account)
		return vector, nil
	}
	err = g.whileWanted(ctx, r, func(ctx context.Context) (err error) {
		if r.alerting == nil {
			result, err = r.Eval(ctx, g.offset, e.at, own, g.ruler.config.ExternalURL, g.spec.Limit)
			return err
		}
		vector, err := own(ctx, r.Query().String(), e.at.Add(-g.offset))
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
func (e *evaluation) query(ctx context.Context, text string, at time.Time, wait time.Duration) (promql.Vector, *budget.Account, error) {
	return e.queryWith(ctx, text, at, query.Options{Rule: true, Strong: true, Linger: wait})
}

func (e *evaluation) queryWith(ctx context.Context, text string, at time.Time, options query.Options) (vector promql.Vector, held *budget.Account, err error) {
	r := e.group.ruler
	ctx, cancel := context.WithTimeout(ctx, r.config.Timeout)
	defer cancel()
	request := query.Request{Text: text, Start: at.UnixMilli(), End: at.UnixMilli(), Options: options}
	var cpuSeconds float64
	err = retry(ctx, func() error {
		return r.queries.do(ctx, func() (err error) {
			account := r.config.Pool.Open()
			defer func() {
				if held == nil {
					account.Close()
				}
			}()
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
			return slices.Contains([]error{errStalled, errBacklog, errSources}, err)
		}
		if !waits(err) && (r.LastError() == nil || waits(r.LastError())) {
			g.logger.Warn("a rule fails", "rule", r.Name(), "err", err)
		}
	}
	r.SetHealth(health)
	r.SetLastError(err)
}

// record stores samples, and reports whether some series had another value at that time.
func (r *Ruler) record(ctx context.Context, tenant string, samples promql.Vector) (conflict bool, err error) {
	if len(samples) > 0 {
		began := dateOf(ctx)
		err = retry(ctx, func() (err error) {
			conflict, err = r.cluster.of(tenant).record(samples, began)
			return err
		})
	}
	return conflict, err
}

// outOfReach reports whether an error is the cluster's, and not the rule's.
func outOfReach(err error) bool {
	kind := failure.KindOf(err)
	return kind == failure.Unavailable || kind == failure.Busy || kind == failure.Canceled
}

// retry repeats work while the cluster is briefly out of reach, as when a shard elects a leader.
func retry(ctx context.Context, work func() error) error {
	const patience = 4 * time.Second
	for began, pause := time.Now(), 250*time.Millisecond; ; pause *= 2 {
		if err := work(); !outOfReach(err) || time.Since(began)+pause > patience || !sleep.For(ctx, pause) {
			return err
		}
	}
}
