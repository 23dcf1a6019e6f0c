// Package rules evaluates Prometheus's rule files on the query nodes, and notifies Alertmanager.
//
// Every group is evaluated by at least one live query node that has it. The times at which a group
// is evaluated depend only on the group, so two nodes that both evaluate it for a while write the same
// samples, which count once. No node holds state that matters: whoever takes over a group
// rebuilds its alerts from the series that the last owner wrote. A failed evaluation never resolves an alert.
//
// The node's wall clock and the shards' clock may disagree. A rule is evaluated only once the earlier has
// reached its time, since a result from the future would be stored for good. An alert is valid from the
// later, so that Alertmanager does not find it expired.
//
// Prometheus's libraries parse the files, evaluate each rule, expand templates and send notifications.
// This package decides where and when:
//
//	files.go     which groups there are
//	members.go   which node evaluates each
//	group.go     one group's evaluations
//	batches.go   which of its rules may run at once
//	resume.go    taking over from another node
//	cluster.go   the reads and writes of a rule
//	memory.go    the budget for what groups keep between evaluations
//	status.go    the state of all groups, from all nodes
package rules

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/notifier"
	"github.com/prometheus/prometheus/promql/parser"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/query"
)

// Options are the operator's choices.
type Options struct {
	Files         []string      // patterns, as for filepath.Glob
	Interval      time.Duration // of a group that gives none
	QueryOffset   time.Duration // likewise
	Alertmanagers []string      // URLs
	ExternalURL   *url.URL      // where an alert's link leads
}

// Check says what is wrong with the options or the rule files, if anything.
func (o Options) Check(p parser.Parser) error {
	_, badFile := (&files{patterns: o.Files, parser: p, logger: slog.New(slog.DiscardHandler)}).loadIfChanged()
	_, badURL := parseURLs(o.Alertmanagers)
	return errors.Join(badFile, badURL)
}

// Config is what Start needs.
type Config struct {
	Options
	Name       string
	Topology   func() *topology.Topology
	Peers      *transport.Peers
	Server     *transport.Server
	Query      *query.Node
	Ingest     *ingest.Router
	Parser     parser.Parser
	Pool       *budget.Pool
	Timeout    time.Duration // of one rule's query
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

const (
	// maxQueries bounds the rules that a node evaluates at once.
	maxQueries = 1024
	// maxResumes bounds the groups that it takes over at once.
	maxResumes = 32
	// clockTolerance is how far apart two clocks may be before that counts as a jump.
	clockTolerance = 5 * time.Second
)

// A Ruler evaluates one query node's share of the groups.
type Ruler struct {
	Config
	notifier         *notifier.Manager
	metrics          metrics
	queries, resumes chan struct{}   // semaphores
	retained         *budget.Account // what all groups keep between evaluations
	files            files
	members          map[string]*member // the other query nodes; only run uses it

	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	loaded  *ruleSet
	problem error // why the files on disk are not the ones loaded
	live    []string
	groups  map[uint64]*group // those that this node evaluates, by id
}

type metrics struct {
	evaluations, failures, missed, cpu prometheus.Counter
	groups, filesBad                   prometheus.Gauge
	durations                          prometheus.Histogram
	library                            *prom.Metrics // not exported: it has ten series for each group
}

func newMetrics(registerer prometheus.Registerer) metrics {
	m := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return m.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return metrics{
		evaluations: counter("fanout_rule_evaluations_total", "Evaluations of single rules."),
		failures:    counter("fanout_rule_evaluation_failures_total", "Evaluations whose query or write failed."),
		missed:      counter("fanout_rule_evaluations_missed_total", "Evaluations that were left out because their group was late."),
		cpu:         counter("fanout_rule_cpu_seconds_total", "The stores' price for the rules' queries."),
		groups:      m.NewGauge(prometheus.GaugeOpts{Name: "fanout_rule_groups", Help: "Groups that this node evaluates."}),
		filesBad:    m.NewGauge(prometheus.GaugeOpts{Name: "fanout_rule_files_refused", Help: "1 while the rule files on disk are refused, and older rules go on."}),
		durations: m.NewHistogram(prometheus.HistogramOpts{
			Name: "fanout_rule_group_duration_seconds", Help: "Time from when a group's evaluation was due until it had ended.",
			Buckets: []float64{.1, .25, .5, 1, 2, 5, 15, 60},
		}),
		library: prom.NewGroupMetrics(nil),
	}
}

// Start loads the rule files, and follows them from then on. It fails if they are bad.
func Start(config Config) (r *Ruler, err error) {
	r = &Ruler{
		Config: config, metrics: newMetrics(config.Registerer),
		queries: make(chan struct{}, maxQueries), resumes: make(chan struct{}, maxResumes),
		retained: config.Pool.Open().WithQuota(config.Pool.Size() / retainedShare),
		files:    files{patterns: config.Files, parser: config.Parser, logger: config.Logger},
		members:  map[string]*member{}, groups: map[uint64]*group{},
	}
	if r.loaded, err = r.files.loadIfChanged(); err != nil {
		return nil, err
	}
	if r.notifier, err = startNotifier(config); err != nil {
		return nil, err
	}
	config.Server.Handle(methodHello, r.serveHello)
	config.Server.Handle(methodStatus, r.serveStatus)
	var ctx context.Context
	ctx, r.stop = context.WithCancel(context.Background())
	r.running.Go(func() { r.run(ctx) })
	return r, nil
}

// Close stops all groups. The other nodes take them over.
func (r *Ruler) Close() {
	r.stop()
	r.running.Wait()
	r.notifier.Stop()
}

func (r *Ruler) run(ctx context.Context) {
	for tick := time.Tick(helloPeriod); ctx.Err() == nil; {
		r.reload()
		r.greet(ctx)
		r.assign(ctx)
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
}

func (r *Ruler) reload() {
	set, err := r.files.loadIfChanged()
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case err != nil:
		r.Logger.Error("the rule files are refused, and the old rules go on", "err", err)
		r.problem = err
		r.metrics.filesBad.Set(1)
	case set != nil:
		r.Logger.Info("loaded the rule files", "groups", len(set.specs))
		r.loaded, r.problem = set, nil
		r.metrics.filesBad.Set(0)
	}
}

// clockProblem returns an error while the wall clock and the shards' clock disagree.
func (r *Ruler) clockProblem() error {
	if earlier, later := r.Query.Clocks(); later.Sub(earlier) > clockTolerance {
		return fmt.Errorf("the wall clock of %s and the shards' clocks are %s apart, and rules go by the earlier: "+
			"set the wall clock right or, if it is right and ahead, run `fanout settings --confirm-gap`; if it is right and behind, restart all stores at once", r.Name, later.Sub(earlier).Round(time.Second))
	}
	return nil
}

// assign starts, changes and stops groups, so that this node runs those that it owns.
func (r *Ruler) assign(ctx context.Context) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.live = slices.Collect(maps.Keys(r.members))
	r.live = slices.DeleteFunc(r.live, func(name string) bool { return !r.members[name].alive() })
	ready := r.Query.Readiness() == nil
	for id, g := range r.groups {
		spec := r.loaded.specs[id]
		if spec != nil {
			g.dropped = time.Time{}
		} else if g.dropped.IsZero() {
			g.dropped = time.Now()
		}
		switch owner := r.owner(id, ready && spec != nil); {
		case spec == nil && owner == "":
			g.change(nil)
			delete(r.groups, id)
		case spec == nil && time.Since(g.dropped) < deadAfter:
			// The other nodes are probably about to drop the group too, and then this node must mark
			// its series as stale.
		case owner != r.Name && owner != "" && ready && spec != nil && time.Since(g.owned) < handover:
			// The new owner begins in the past, and may fail again before it has caught up.
			g.change(spec)
		case owner != r.Name && owner != "":
			g.stop()
			delete(r.groups, id)
		default: // If no node is ready, the group stays, and keeps its alerts firing.
			g.owned = time.Now()
			g.change(spec)
		}
	}
	for id, spec := range r.loaded.specs {
		if r.groups[id] == nil && r.owner(id, ready) == r.Name {
			r.groups[id] = r.startGroup(ctx, spec)
		}
	}
	r.metrics.groups.Set(float64(len(r.groups)))
}
