// Package rules evaluates Prometheus's rule files on the query nodes, and notifies Alertmanager.
//
// Every group is evaluated by at least one live query node that has it. The times at which a group
// is evaluated depend only on the group, so two nodes that both evaluate it for a while write the same
// samples, which count once. No node holds state that matters: each evaluation stores the group's, and
// whoever takes the group over reads that and goes on from there.
//
// An alert ends only when the data says so. While its rule fails, or waits for samples that the cluster
// could not take, Alertmanager is told that it still fires.
//
// The node's wall clock and the shards' clock may disagree. A rule is evaluated only once the earlier has
// reached its time, since a result from the future would be stored for good. An alert is valid from the
// later, so that Alertmanager does not find it expired.
//
// Packages record, rulefile, templates, notify and alertcopy say which rules are in force, parse them, expand
// templates, reach Alertmanager, and keep copies of the alerts that fire.
//
//	record_v3.go a node's own record, until the cluster has one
//	follow.go    offering the files to the record, and loading what that has in force
//	stored.go    the groups that are loaded by the API
//	members.go   which node evaluates each group, and how far it has got
//	backlog.go   how far rules may go, during and after an outage
//	wait.go      when the wait for the senders' backlog ends
//	senders.go   which senders are catching up
//	dispute.go   the time of rules while all senders are far behind the clocks
//	group.go     a group on its node, and when it is due
//	phase.go     what a group does next, as a pure function
//	step.go      the work of each phase
//	offset.go    how far behind the clock a group reads
//	sources.go   waiting for the groups that it reads
//	circle.go    groups that record from each other
//	catchup.go   how late it may be, and when it skips
//	lanes.go     where it queues while it is late
//	rule.go      a rule, and what its group knows of it
//	series.go    the series that it has written, and their stale markers
//	evaluate.go  one evaluation
//	reach.go     trying again while the cluster is out of reach
//	edits.go     rules that are added, edited, removed or put back while their group is late or at work
//	holes.go     evaluations that a group has left out
//	meanwhile.go alerts while the wall clock is behind the last evaluation
//	alerts.go    when an alert fires, and what Alertmanager hears
//	expand.go    its labels and annotations
//	batches.go   which rules read which, and so may run at once
//	namesakes.go the order in which rules of one name write
//	state.go     how a group's state is stored
//	resume.go    taking over from another node
//	deputy.go    the copy of firing alerts that the next owner holds
//	unloaded.go  the alerts of groups that a node cannot load as it starts
//	departures.go rules that leave a group, for another or for good
//	successors.go which other rules go on with their series
//	retire.go    the end of series whose rule is gone
//	deleted.go   what rules must not write again after a deletion
//	cluster.go   all that leaves the node: reads, writes, alerts and calls
//	memory.go    the budget for what groups keep between evaluations
//	status.go    the state of all groups, from all nodes
package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/promql/parser"
	weighted "golang.org/x/sync/semaphore"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/rules/alertcopy"
	"github.com/fanoutdb/fanout/internal/rules/notify"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// Options are the operator's choices.
type Options struct {
	Files         []string      // patterns, as for filepath.Glob
	Interval      time.Duration // of a group that gives none
	QueryOffset   time.Duration // likewise
	Lookback      time.Duration // of queries, within which QueryOffset must keep results; or 0
	Alertmanagers []string      // URLs
	ExternalURL   *url.URL      // where an alert's link leads
	// ExternalLabels go on each alert that lacks them, on its way to Alertmanager.
	ExternalLabels map[string]string
}

// Config is what Start needs.
type Config struct {
	Options
	Name       string
	HasTenants bool   // see rulefile.Config
	SoleTenant string // likewise
	Dir        string // for copies of the firing alerts
	Topology   func() *topology.Topology
	Peers      *transport.Peers
	Server     *transport.Server
	Query      *query.Node
	Ingest     *ingest.Router
	Admin      *admin.Client
	Parser     parser.Parser
	Pool       *budget.Pool
	Timeout    time.Duration // of one rule's query
	Logger     *slog.Logger
	Registerer prometheus.Registerer

	root string // see rulefile.Config
}

const (
	// maxQueries bounds the rules that a node evaluates at once.
	maxQueries = 1024
	// clockTolerance is how far apart two clocks may be before that counts as a jump.
	clockTolerance = 5 * time.Second
	// flushTime ends before another node takes the groups over, so nothing older follows what that one tells Alertmanager.
	flushTime = deadAfter / 2
)

// A Ruler evaluates one query node's share of the groups.
type Ruler struct {
	config          Config
	cluster         cluster
	notifier        notify.Notifier
	metrics         metrics
	queries         semaphore
	lanes           lanes
	filling, trials semaphore
	planning        *weighted.Weighted // see turnToPlan
	kept            *budget.Account    // what all groups keep between evaluations
	refusals        atomic.Uint64      // how often that had no room
	backlog         backlog
	sightings       sightings
	copies          *alertcopy.Store
	seenAt, wokeAt  atomic.Pointer[time.Time]    // see awake
	loaded          atomic.Pointer[rulefile.Set] // changes only under mu
	files           *rulefile.Loader             // only reload uses it
	follower        *follower
	reassign        signal    // for run
	startedAt       time.Time // only run uses it; zero once the node has been ready

	stop    context.CancelFunc
	running sync.WaitGroup
	parsing sync.Mutex

	mu      sync.Mutex
	members map[string]member // the other query nodes
	groups  map[uint64]*assignment
	reached map[uint64]standing // by group, as last heard from any node that had it
	holes   map[uint64]hole     // by group, until the seal has passed them

	unconfirmed bool // isUnconfirmed, as of the last assignment
}

type metrics struct {
	evaluations, missed, cpu     prometheus.Counter
	failures                     *prometheus.CounterVec
	groups, filesRefused, behind prometheus.Gauge
	durations                    prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) metrics {
	m := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return m.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge := func(name, help string) prometheus.Gauge {
		return m.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	return metrics{
		evaluations: counter("fanout_rule_evaluations_total", "Evaluations of single rules."),
		missed:      counter("fanout_rule_evaluations_missed_total", "Evaluations that were left out because their group was late."),
		cpu:         counter("fanout_rule_cpu_seconds_total", "The stores' price for the rules' queries."),
		failures: m.NewCounterVec(prometheus.CounterOpts{
			Name: "fanout_rule_evaluation_failures_total", Help: "Evaluations whose query or write failed. A group is listed from its first failure.",
		}, []string{"file", "group"}),
		groups:       gauge("fanout_rule_groups", "Groups that this node evaluates."),
		filesRefused: gauge("fanout_rule_files_refused", "Rule files that are refused as they are on disk, or that other nodes keep out of force."),
		behind:       gauge("fanout_rule_behind_seconds", "How long ago the oldest evaluation that this node still owes was due."),
		durations: m.NewHistogram(prometheus.HistogramOpts{
			Name: "fanout_rule_group_duration_seconds", Help: "Time from when a group's evaluation was due until it had ended.",
			Buckets: []float64{.1, .25, .5, 1, 2, 5, 15, 60},
		}),
	}
}

// Start loads the rule files, and follows them from then on.
func Start(config Config) (*Ruler, error) {
	alertmanagers, err := newNotifier(config)
	if err != nil {
		return nil, err
	}
	r := start(config, node{Node: config.Query, config: config, alertmanagers: alertmanagers})
	r.notifier = alertmanagers
	config.Ingest.Watch(r.delivered)
	for method, serve := range r.handlers() {
		config.Server.Handle(method, serve)
	}
	config.Server.InTurn(methodHello, methodStatus, methodCopies)
	return r, nil
}

func newNotifier(config Config) (notify.Notifier, error) {
	return notify.New(notify.Config{URLs: config.Alertmanagers, ExternalLabels: config.ExternalLabels, QueueBytes: config.Pool.Size() / keptShare, Logger: config.Logger, Registerer: config.Registerer})
}

func (r *Ruler) handlers() map[string]func(context.Context, []byte) ([]byte, error) {
	return map[string]func(context.Context, []byte) ([]byte, error){
		methodHello: r.serveHello, methodStatus: r.serveStatus, methodKeepCopy: r.serveKeepCopy, methodOfferCopy: r.serveOffer, methodCopies: r.serveCopies,
	}
}

func start(config Config, c cluster) *Ruler {
	r := &Ruler{
		config: config, metrics: newMetrics(config.Registerer),
		queries: make(semaphore, maxQueries), lanes: newLanes(), filling: make(semaphore, maxFilling), trials: make(semaphore, maxTrials),
		planning: weighted.NewWeighted(config.Pool.Size() / planShare),
		kept:     config.Pool.Lasting().WithQuota(config.Pool.Size() / keptShare),
		copies:   alertcopy.Open(config.Dir, config.Pool, config.Logger), follower: newFollower(), reassign: make(signal, 1), startedAt: time.Now(),
		files:  rulefile.NewLoader(rulefile.Config{Patterns: config.Files, Root: config.root, HasTenants: config.HasTenants, SoleTenant: config.SoleTenant, Pool: config.Pool, Parser: config.Parser, Logger: config.Logger}),
		groups: map[uint64]*assignment{}, reached: map[uint64]standing{}, holes: map[uint64]hole{},
	}
	r.cluster, r.backlog.wantsNews, r.backlog.others = disputedCluster{c, &r.backlog.dispute}, r.reassign, c.others()
	r.metrics.failures.WithLabelValues("", "") // so that the metric exists before any failure
	var ctx context.Context
	ctx, r.stop = context.WithCancel(context.Background())
	r.seenAt.Store(new(time.Now()))
	r.wokeAt.Store(new(time.Time))
	r.reload(ctx)
	r.running.Go(func() { r.run(ctx) })
	r.running.Go(func() { r.follow(ctx) })
	r.running.Go(func() { r.keepAsking(ctx) })
	r.running.Go(func() { r.retireEndings(ctx) })
	r.running.Go(func() { r.followUnloaded(ctx) })
	r.running.Go(func() { r.keepTime(ctx) })
	r.running.Go(func() { r.copies.Save(ctx) })
	return r
}

// Close stops all groups, and sends what they have queued for Alertmanager. The other nodes take them over.
func (r *Ruler) Close() {
	r.stop()
	r.running.Wait()
	r.notifier.Flush(flushTime)
}

func (r *Ruler) run(ctx context.Context) {
	for tick := time.Tick(helloPeriod); ctx.Err() == nil; {
		r.greet(ctx)
		r.assign(ctx)
		r.copies.Expire()
		select {
		case <-tick:
		case <-r.reassign:
		case <-ctx.Done():
		}
	}
}

// keepTime notices when the node has stood still. It waits for no file or peer, since those must not stop the groups.
func (r *Ruler) keepTime(ctx context.Context) {
	for waited := false; ctx.Err() == nil; {
		horizon, why := r.horizon() // so that a wait ends on time even if no group is due
		if horizon.IsZero() || !r.awake() || r.isUpToDate() {
			r.follower.sureAt.Store(new(time.Now()))
		}
		if waits := errors.Is(why, errBacklog); waits != waited && len(r.ruleSet().Groups) > 0 {
			r.config.Logger.Info("rules and the senders' backlog after an outage", "waiting", waits)
			waited = waits
		}
		if time.Since(*r.seenAt.Load()) > deadAfter {
			r.wokeAt.Store(new(time.Now()))
		}
		r.seenAt.Store(new(time.Now()))
		sleep.For(ctx, helloPeriod)
	}
}

// awake reports whether the node may speak for its groups. After it has stood still for so long that they have moved, it
// knows nothing of what has become of their alerts. So it is silent until it can have heard from the stores and the other nodes.
func (r *Ruler) awake() bool {
	return time.Since(*r.seenAt.Load()) <= deadAfter && time.Since(*r.wokeAt.Load()) > deadAfter
}

func (r *Ruler) intervalOf(s *rulefile.Group) time.Duration {
	return cmp.Or(s.Interval, r.config.Interval)
}

func (r *Ruler) ruleSet() *rulefile.Set { return r.loaded.Load() }

// horizon is horizonOf for all tenants that have no wait of their own, and no offset.
func (r *Ruler) horizon() (time.Time, error) { return r.horizonOf("", 0) }

// horizonOf returns the latest evaluation that a tenant's group with some query offset may make, and why it may not make a later one.
func (r *Ruler) horizonOf(tenant string, offset time.Duration) (time.Time, error) {
	now, lead := r.present()
	return r.backlog.horizon(r.cluster.View(), tenant, now, lead, offset, r.cluster.Settings().LateWindow)
}

// present returns the time that rules go by, and how far the shards' stamps are ahead of it. After
// a correction of the wall clocks backwards, they stay so for good.
func (r *Ruler) present() (now time.Time, lead time.Duration) {
	now, later := r.cluster.Clocks()
	if gap := later.Sub(now); gap > clockTolerance && (r.cluster.Wall().Sub(now) < gap/2 || r.goesBySenders()) {
		return now, gap
	}
	return now, 0
}

func (r *Ruler) goesBySenders() bool {
	_, inForce := r.backlog.dispute.present()
	return inForce
}

// delivered takes note of a request that a sender has made to this node.
func (r *Ruler) delivered(d ingest.Delivery) {
	if !d.PutOff {
		r.backlog.dispute.note(d.Newest)
	}
	now, lead := r.present()
	if !d.PutOff {
		r.sightings.note(d, now)
	}
	d.Oldest, d.Newest = d.Oldest+lead.Milliseconds(), d.Newest+lead.Milliseconds()
	r.backlog.note(d, now.Add(lead).UnixMilli(), r.cluster.Settings().LateWindow)
}

// clockProblem returns an error while the wall clock and the shards' clock disagree.
func (r *Ruler) clockProblem() error {
	earlier, later := r.cluster.Clocks()
	if r.goesBySenders() {
		return fmt.Errorf("since the whole cluster started, every sender has been behind its clocks, now by %s, and rules go by the senders' newest sample: "+
			"set the clocks right or, if they are, see why the senders are late", later.Sub(earlier).Round(time.Second))
	}
	if later.Sub(earlier) > clockTolerance {
		return fmt.Errorf("the wall clock of %s and the shards' clocks are %s apart, and rules go by the earlier: "+
			"set the wall clock right or, if it is right and ahead, run `fanout settings --confirm-gap`; if it is right and behind, rules go on once it has passed their last evaluation, and alerts on the senders' own series as soon as those follow it", r.config.Name, later.Sub(earlier).Round(time.Second))
	}
	return nil
}

type semaphore chan struct{}

// do runs work once there is room, unless ctx ends first.
func (s semaphore) do(ctx context.Context, work func() error) error {
	select {
	case s <- struct{}{}:
		defer func() { <-s }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func earliest(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// timeOf converts a time of the feed's, whose least value says that it is not known.
func timeOf(millis int64) time.Time { return time.UnixMilli(max(millis, 0)).UTC() }
