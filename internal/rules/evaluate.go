package rules

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/query"
)

// linger is how long a rule waits for the others that are due in the same tick, to share messages with them.
const linger = 50 * time.Millisecond

// A rule is one of Prometheus's, with what its group knows of it.
type rule struct {
	prom.Rule
	alerting  *prom.AlertingRule // the same, or nil if it records
	text      rulefmt.Rule
	identity  string
	selectors [][]*labels.Matcher
	strong    bool // it reads what its group writes

	phase  phase
	series seriesSet     // those of its last result, to be marked as stale if they vanish
	firing []*prom.Alert // as of its last good evaluation
	stored storedAlerts  // what the last owner left, until the rule is current

	footprint footprint
	admitted  int64 // the estimate for its last result
	bytes     int64 // all that it keeps
}

// A phase is how much a rule knows of its own past.
type phase int

const (
	unknown  phase = iota // another node may have evaluated it since this one did
	recalled              // firing has what was stored last, which is enough to keep alerts firing
	replayed              // it has been resumed, but samples that came late may have hidden an alert from that
	current               // it made the last evaluation itself
)

func newRule(config *Config, s *spec, text rulefmt.Rule) *rule {
	expr, err := config.Parser.ParseExpr(text.Expr)
	if err != nil {
		panic(err) // It was parsed when its file was loaded.
	}
	own := prom.FromMaps(s.Labels, text.Labels)
	r := &rule{Rule: prom.NewRecordingRule(text.Record, expr, own), text: text, selectors: parser.ExtractSelectors(expr), phase: current, series: seriesSet{}}
	if text.Alert != "" {
		r.alerting = prom.NewAlertingRule(text.Alert, expr, time.Duration(text.For), time.Duration(text.KeepFiringFor), own,
			labels.FromMap(text.Annotations), labels.EmptyLabels(), config.ExternalURL.String(), true, config.Logger)
		r.Rule = r.alerting
	}
	r.identity, r.footprint = identity(r.Name(), own), footprintOf(r.Rule)
	return r
}

// inherit takes the state of the rule that r replaces.
func (r *rule) inherit(old *rule) {
	r.phase, r.series, r.firing, r.stored, r.bytes = old.phase, old.series, old.firing, old.stored, old.bytes
	// The library lets nothing but a group copy a rule's alerts.
	alone := func(r *rule) *prom.Group { return prom.NewGroup(prom.GroupOptions{Rules: []prom.Rule{r.Rule}}) }
	if r.alerting != nil && old.alerting != nil {
		alone(r).CopyState(alone(old))
	}
}

// A seriesSet holds series by their encoded labels.
type seriesSet map[string]labels.Labels

func seriesOf(vector promql.Vector) seriesSet {
	set := make(seriesSet, len(vector))
	for _, s := range vector {
		set[string(s.Metric.Bytes(nil))] = s.Metric
	}
	return set
}

func (set seriesSet) add(other seriesSet) { maps.Copy(set, other) }

func (set seriesSet) remove(other seriesSet) {
	maps.DeleteFunc(set, func(key string, _ labels.Labels) bool { return other.has(key) })
}

func (set seriesSet) has(key string) bool {
	_, ok := set[key]
	return ok
}

// staleMarkers returns a sample that ends each series at a time.
func (set seriesSet) staleMarkers(at time.Time) (markers promql.Vector) {
	for _, series := range set {
		markers = append(markers, promql.Sample{Metric: series, T: at.UnixMilli(), F: math.Float64frombits(value.StaleNaN)})
	}
	return markers
}

// An evaluation is one run of a group's rules. It holds their results' memory until release.
type evaluation struct {
	group  *group
	at     time.Time
	quiet  bool // Alertmanager hears nothing of it
	insist bool // if the cluster is out of reach it stops, to be repeated, so that no rule reads a result that is missing
	hurry  bool // it is late, so its queries do not linger
	terse  bool // Alertmanager hears only of the alerts that begin or end with it

	mu         sync.Mutex
	accounts   []*budget.Account
	cpuSeconds float64
}

// run evaluates the rules. Each keeps its own error. The one returned says that the cluster was out of reach.
func (e *evaluation) run(ctx context.Context) error {
	g := e.group
	unreachable := g.resume(ctx, e.at)
	for _, batch := range g.batches {
		if unreachable != nil && e.insist {
			return unreachable
		}
		errs := make([]error, len(batch))
		var running sync.WaitGroup
		for i, r := range batch {
			if r.phase >= replayed { // Otherwise resume has said why not.
				running.Go(func() { errs[i] = e.evaluate(ctx, r) })
			}
		}
		running.Wait()
		if i := slices.IndexFunc(errs, outOfReach); i >= 0 {
			unreachable = errs[i]
		}
	}
	for _, r := range g.rules {
		g.orphans.remove(r.series)
	}
	if unreachable == nil && !outOfReach(g.ruler.record(ctx, g.orphans.staleMarkers(e.at.Add(-g.offset)))) {
		g.orphans = seriesSet{}
	}
	return unreachable
}

// evaluate runs one rule, stores the result, and then tells Alertmanager. Whoever takes the group over
// goes on from what is stored, and would undo a notification that was ahead of that.
func (e *evaluation) evaluate(ctx context.Context, r *rule) (err error) {
	g, began := e.group, time.Now()
	defer func() {
		if ctx.Err() == nil {
			g.judge(r, err)
			r.SetEvaluationTimestamp(began)
			r.SetEvaluationDuration(time.Since(began))
		}
	}()
	if len(r.stored) > 0 {
		_, err = e.replay(ctx, r, e.at)
	}
	var result promql.Vector
	if err == nil {
		result, err = e.eval(ctx, r, e.at)
	}
	if err != nil {
		if !e.quiet {
			g.notify(ctx, r, r.firing)
		}
		return err
	}
	r.phase, r.stored = current, nil
	vanished := r.series
	r.series = seriesOf(result)
	vanished.remove(r.series)
	err = g.ruler.record(ctx, append(result, vanished.staleMarkers(e.at.Add(-g.offset))...))
	// If only some samples were refused, the others are stored. After any other error, some may be.
	if outOfReach(err) || failure.KindOf(err) == failure.Execution {
		r.series.add(vanished)
	}
	if r.alerting == nil || e.insist && outOfReach(err) {
		return err
	}
	told := r.firing
	r.firing = slices.DeleteFunc(r.alerting.ActiveAlerts(), func(a *prom.Alert) bool { return a.State != prom.StateFiring })
	if outOfReach(err) { // A new alert cannot wait for the cluster. One that has ended fires on until its end is stored.
		r.firing = union(r.firing, told)
	}
	switch {
	case e.quiet:
	case outOfReach(err):
		g.notify(ctx, r, r.firing)
	default:
		g.notify(ctx, r, e.unsent(r.alerting))
	}
	return err
}

// union adds to some alerts those of others that have other labels.
func union(alerts, others []*prom.Alert) []*prom.Alert {
	have := map[uint64]bool{}
	for _, a := range alerts {
		have[a.Labels.Hash()] = true
	}
	return append(alerts, slices.DeleteFunc(slices.Clone(others), func(a *prom.Alert) bool { return have[a.Labels.Hash()] })...)
}

// unsent returns the alerts that Alertmanager is due to hear of, and counts them as sent.
func (e *evaluation) unsent(rule *prom.AlertingRule) (alerts []*prom.Alert) {
	rule.ForEachActiveAlert(func(a *prom.Alert) {
		due := a.LastSentAt.Add(resendDelay).Before(e.at) && (!e.terse || a.FiredAt.Equal(e.at))
		if a.State != prom.StatePending && (due || a.ResolvedAt.After(a.LastSentAt)) {
			a.LastSentAt = e.at
			alerts = append(alerts, new(*a))
		}
	})
	return alerts
}

// eval has the library evaluate a rule, which neither writes nor notifies.
func (e *evaluation) eval(ctx context.Context, r *rule, at time.Time) (promql.Vector, error) {
	g, first := e.group, true
	return r.Eval(ctx, g.offset, at, func(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
		own := first // The others are those of its templates.
		first = false
		vector, account, err := e.query(ctx, text, at, own && r.strong)
		if err == nil && own {
			err = g.memory.admit(r, r.footprint.ofResult(vector))
		}
		if err != nil {
			account.Close() // Others may be waiting for the memory.
		}
		return vector, err
	}, g.ruler.config.ExternalURL, g.spec.Limit)
}

// query returns a result, and the account that holds it.
func (e *evaluation) query(ctx context.Context, text string, at time.Time, strong bool) (vector promql.Vector, account *budget.Account, err error) {
	r := e.group.ruler
	ctx, cancel := context.WithTimeout(ctx, r.config.Timeout)
	defer cancel()
	request := query.Request{Text: text, Start: at.UnixMilli(), End: at.UnixMilli(), Options: query.Options{Rule: true, Strong: strong}}
	if !e.hurry {
		request.Linger = linger
	}
	var cpuSeconds float64
	account = r.config.Pool.Open()
	err = retry(ctx, func() error {
		return r.queries.do(ctx, func() (err error) {
			if vector, cpuSeconds, err = r.cluster.query(ctx, request, account); err != nil {
				account.Close()
				account = r.config.Pool.Open()
			}
			return err
		})
	})
	e.mu.Lock()
	defer e.mu.Unlock()
	e.accounts = append(e.accounts, account)
	e.cpuSeconds += cpuSeconds
	return vector, account, err
}

// release gives back the memory of the results, and returns their price on the stores.
func (e *evaluation) release() (cpuSeconds float64) {
	for _, account := range e.accounts {
		account.Close()
	}
	e.accounts = nil
	return e.cpuSeconds
}

// judge counts an evaluation of a rule, and shows how it went. A rule that goes on failing is logged once.
func (g *group) judge(r *rule, err error) {
	g.ruler.metrics.evaluations.Inc()
	health := prom.HealthGood
	if err != nil {
		health = prom.HealthBad
		g.ruler.metrics.failures.WithLabelValues(g.spec.file, g.spec.Name).Inc()
		waits := func(err error) bool { return slices.Contains([]error{errStalled, errBacklog, errSources}, err) }
		if !waits(err) && (r.LastError() == nil || waits(r.LastError())) {
			g.logger.Warn("a rule fails", "rule", r.Name(), "err", err)
		}
	}
	r.SetHealth(health)
	r.SetLastError(err)
}

// notify sends a rule's alerts. They are valid from now, since the evaluation may be long past.
func (g *group) notify(ctx context.Context, r *rule, alerts []*prom.Alert) {
	if len(alerts) == 0 || ctx.Err() != nil {
		return
	}
	_, later := g.ruler.cluster.Clocks()
	for _, alert := range alerts {
		alert.ValidUntil = later.Add(4 * max(g.interval, resendDelay))
	}
	g.ruler.cluster.notify(ctx, r.Query().String(), alerts)
}

func (r *Ruler) record(ctx context.Context, samples promql.Vector) error {
	if len(samples) == 0 {
		return nil
	}
	return retry(ctx, func() error { return r.cluster.record(samples) })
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
		if err := work(); !outOfReach(err) || time.Since(began)+pause > patience || !sleep(ctx, pause) {
			return err
		}
	}
}
