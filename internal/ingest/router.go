// Package ingest takes remote write and OTLP on a query node, and carries each sample to
// the leader of its shard.
//
// A request succeeds only when every shard that it touches has committed its
// share. Sending a share twice is harmless, because the shard's log knows a
// duplicate, so any doubt is settled by sending it again.
//
// Every sender of an HA group has its samples stored, as copies, and its pulses sent to every shard: see package pairs.
// A query node decides nothing about them, so query nodes need not agree on anything.
package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/load"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/upload"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/ha/client"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/table"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
	"github.com/fanoutdb/fanout/internal/ingest/otlp"
	"github.com/fanoutdb/fanout/internal/ingest/route"
	"github.com/fanoutdb/fanout/internal/ingest/turnaway"
)

const (
	// writeTimeout outlasts an election, so that a sender rarely sees one.
	writeTimeout = 8 * time.Second
	// backfillTimeout is for each of committing and reaching every replica.
	backfillTimeout = leader.ReplicasTimeout
)

// Config is what New needs.
type Config struct {
	Shards int           // how many there are, if Splits is nil
	Splits leader.Splits // may be nil
	// Holders names the stores that were heard to have a shard, or should have it. That is a guess: see topology.Committed.
	Holders func(shard int) []string
	// Pending, unless it is nil, returns the shards that were heard to have sweeps or parcels of HA groups.
	Pending   func() []int
	Histories leader.Histories // may be nil
	Seal      Seal             // may be nil
	Tenants   Tenants          // may be nil
	// Relabeller, unless it is nil, returns that of a tenant, or nil.
	Relabeller func(tenant.Scope) *decode.Relabeller
	Peers      *transport.Peers
	Pool       *budget.Pool // not nil
	HA         HALabels
	HASites    []string // see decode.Source
	Metadata   *metadata.Table
	Exemplars  HeldExemplarsConfig
	OTLP       otlp.Options
	TurnedAway *turnaway.Log // may be nil
	Logger     *slog.Logger
	Registerer prometheus.Registerer

	// Settings returns the cluster's, as far as this node has heard. If it is nil, series are placed by their hash.
	Settings func() settings.Settings
	// AwaitVersion, unless it is nil, waits at most so long until the cluster version of Peers is no guess.
	AwaitVersion func(time.Duration) error
	// CoreWaits, unless it is nil, returns how often and how long this process's goroutines have waited for a core, or a sample of that.
	CoreWaits func() (count uint64, total time.Duration)
	// Starved, unless it is nil, is called a few times a second while writes are slow for want of cores.
	Starved func()
	// With a Server, this node can hand requests off to the other query nodes of the Topology, and takes theirs.
	Name     string
	Server   *transport.Server
	Topology func() *topology.Topology
}

// A Router serves remote write and backfill.
type Router struct {
	leaders    *leader.Client
	routes     *route.Router
	admin      *admin.Client
	seal       Seal
	tenants    Tenants
	relabeller func(tenant.Scope) *decode.Relabeller
	pool       *budget.Pool
	bodies     *upload.Set
	logger     *slog.Logger
	metrics    *metrics
	otlp       *otlp.Receiver
	turnaway   *turnaway.Log
	ha         HALabels
	haSites    []string
	metadata   *metadata.Table
	parked     atomic.Int64 // bytes of the backfills in outwaitMoves
	roster     roster
	rulings    *client.Client // for cluster version 3
	maybeFull  sync.Map       // by stored name, the tenants whose HA senders have been refused a series, or put off
	watcher    atomic.Pointer[func(Delivery)]

	writeQueues, backfillQueues perShard[shardQueue]
	idle                        chan *shardQueue // see runQueues
	pacer                       *pacer
	pulse                       pulse
	knownPulses                 knownPulses
	held                        *heldExemplars
	steadiness                  steadiness
	flows                       flows
	complain, complainOfDelay   rate.Sometimes
	strain                      strainMeter
	turns                       *coreTurns
	starved                     func()
	awaitVersion                func(time.Duration) error // may be nil
	handoff                     *handoff                  // may be nil
	waiting                     atomic.Int64              // bytes held by the requests that wait for shards

	ctx  context.Context // ends at Close
	stop context.CancelFunc
}

// New returns a router, which the caller closes.
func New(config Config) *Router {
	splits := config.Splits
	if splits == nil {
		splits = leader.Fixed(topology.FirstLayout(config.Shards))
	}
	r := &Router{
		seal:       cmp.Or[Seal](config.Seal, noSeal{}),
		tenants:    cmp.Or[Tenants](config.Tenants, noTenants{}),
		relabeller: config.Relabeller,
		pool:       config.Pool,
		bodies:     upload.NewSet(config.Pool.Size() / 8),
		logger:     config.Logger,
		otlp:       otlp.New(config.OTLP, config.Logger, config.Registerer),
		turnaway:   cmp.Or(config.TurnedAway, turnaway.NewLog(config.Logger)),
		ha:         config.HA,
		haSites:    config.HASites,
		metadata:   config.Metadata,
		roster:     roster{reports: map[[3]string]SenderReport{}},
		pacer:      newPacer(func() int { return splits.Layout().Len() }),
		idle:       make(chan *shardQueue),
		flows:      flows{byKey: map[flowKey]flow{}},
		complain:   rate.Sometimes{Interval: 10 * time.Second},
		strain:     strainMeter{coreWaits: config.CoreWaits},
		starved:    config.Starved,
		turns:      &coreTurns{cores: load.Cores()},

		awaitVersion:    config.AwaitVersion,
		complainOfDelay: rate.Sometimes{Interval: 5 * time.Second},
	}
	r.ctx, r.stop = context.WithCancel(context.Background())
	r.leaders = leader.New(r.ctx, leader.Config{Peers: config.Peers, Holders: config.Holders, Splits: splits, Histories: config.Histories})
	var rows route.Rows = route.NoRows{}
	if config.Settings != nil {
		rows = table.NewClient(r.ctx, r.leaders, r.pool, config.Settings)
	}
	r.routes = route.New(r.ctx, rows, r.leaders, r.pool, config.Registerer)
	r.rulings = client.New(r.ctx, rulingHost{r}, r.leaders, r.pool, config.Pending, config.Logger)
	r.admin = admin.New(r.leaders, r.rulings, config.HA, config.Logger)
	r.handoff = newHandoff(r, config)
	r.metrics = newMetrics(config.Registerer, r.strain.current)
	if config.Registerer != nil {
		config.Registerer.MustRegister(&r.roster)
	}
	r.held = holdExemplars(r, config.Exemplars)
	if config.Histories != nil { // or else it hears of no deletion
		go r.pulse.run(r.ctx)
	}
	return r
}

// Table returns the table of placement. After an error it is the last that this node has heard of.
func (r *Router) Table(ctx context.Context) (*placement.Table, error) { return r.routes.Table(ctx) }

// Admin returns the client for changes that are no samples. It shares the router's way to the shards, and ends with it.
func (r *Router) Admin() *admin.Client { return r.admin }

// perShard has a value for each shard that has needed one.
type perShard[T any] struct{ values sync.Map }

func (p *perShard[T]) of(shard int, first func() *T) *T {
	found, ok := p.values.Load(shard)
	if !ok {
		found, _ = p.values.LoadOrStore(shard, first())
	}
	return found.(*T)
}

func (r *Router) queueOf(shard int, backfill bool) *shardQueue {
	queues := &r.writeQueues
	if backfill {
		queues = &r.backfillQueues
	}
	return queues.of(shard, func() *shardQueue { return &shardQueue{router: r, shard: shard, backfill: backfill} })
}

// Close fails the requests under way, and all later ones.
func (r *Router) Close() {
	r.stop()
	r.held.close()
	r.routes.Close()
}

// Samples that wait for their shards must not take the memory that queries need. Once they hold a
// quarter of the pool, the router is crowded, and the pacer no longer holds batches back. At a half,
// as when a shard is down, it is full, and the flows that hold more than their share get 503. At five eighths all do, and rules too.
func (r *Router) crowded() bool  { return r.waiting.Load() > r.pool.Size()/4 }
func (r *Router) full() bool     { return r.waiting.Load() > r.pool.Size()/2 }
func (r *Router) overfull() bool { return r.waiting.Load() > r.pool.Size()/8*5 }

func (r *Router) hasRoomFor(samples *request) bool {
	return !r.full() || !r.overfull() && r.flows.withinShare(samples, r.pool.Size()/2)
}

func (r *Router) write(samples *request) error {
	if samples.hasCopies() {
		return r.writeCopies(samples)
	}
	if err := r.prepare(samples); err != nil {
		return err
	}
	return r.commit(samples, writeTimeout)
}

// prepare deals a request's samples into parts, but for those that a ruling leaves out.
func (r *Router) prepare(samples *request) error {
	err := r.rule(samples)
	if err == nil {
		err = r.guessPlaces(samples)
	}
	if err == nil {
		samples.split()
	}
	return err
}

// commit hands each part to its shard's queue, and waits for all of them.
func (r *Router) commit(samples *request, timeout time.Duration) error {
	r.waiting.Add(samples.reserved)
	defer r.waiting.Add(-samples.reserved)
	if samples.sent.arrived.IsZero() { // It is this node's own.
		samples.sent.arrived = r.pulse.beat()
	}
	samples.deadline = time.Now().Add(timeout)
	samples.patient = !samples.ruler && !samples.backfill && len(samples.samples) >= bulkSamples && r.steadiness.note(time.Now())
	samples.exemplars.forNode = r.version() < version.V4
	for i := range samples.exemplars.list {
		samples.dealExemplar(int32(i))
	}
	r.flows.join(samples)
	samples.body.endTurn()
	r.carry(samples)

	var failed []int
	var cause error
	for i := range samples.parts {
		if p := &samples.parts[i]; p.err != nil {
			failed, cause = append(failed, p.Shard), cmp.Or(cause, p.err)
		}
	}
	r.flows.leave(samples, cause == nil && samples.unplaced == nil)
	if cause == nil && samples.unplaced == nil {
		return nil
	}
	slices.Sort(failed)
	err := fmt.Errorf("shards %v did not confirm the write, so send it again: %w", slices.Compact(failed), cause)
	if cause == nil {
		err = errUnplaced(samples.unplaced)
	}
	if !errors.Is(err, errGivenBack) {
		r.complain.Do(func() { r.logger.Warn("writes are failing", "err", err) })
	}
	return err
}

// carry submits a request's parts, and those that it is cut into again, until none is left and no search runs.
func (r *Router) carry(samples *request) {
	samples.routes = r.routes
	if samples.anyLost.Load() {
		r.seek(samples)
		samples.cutAgain(r.leaders.Splits.Layout())
	}
	r.carryParts(samples, samples.parts)
	for parts := r.followStrays(samples); len(parts) > 0; parts = r.followStrays(samples) {
		r.carryParts(samples, parts)
	}
}

func (r *Router) carryParts(samples *request, parts []part) {
	var granted []func() // to be settled once their series have been sent
	for ; len(parts) > 0 || samples.searches > 0; parts = samples.cutAgain(r.leaders.Splits.Layout()) {
		samples.pending.Add(len(parts))
		for i := range parts {
			r.queueOf(parts[i].Shard, samples.backfill).submit(&parts[i])
		}
		samples.pending.Wait()
		if samples.noteTurnedBack(parts); samples.searches == 0 && !samples.anyLost.Load() {
			granted = settle(granted)
		}
		granted = append(granted, r.grantSeries(samples))
		samples.patient = false // It has had its round.
		r.seek(samples)
	}
	settle(granted)
}

func settle(grants []func()) (none []func()) {
	for _, settle := range grants {
		settle()
	}
	return grants[:0]
}

// backfill changes sealed history, for which any single replica may answer. So it starts only if all
// replicas are reachable, and ends only when all have the samples.
func (r *Router) backfill(samples *request) error {
	samples.backfill = true
	samples.inSequences = r.version() >= version.V4 && len(samples.senders) == 0 // It may have been decoded before the version rose.
	if err := r.prepare(samples); err != nil {
		return err
	}
	samples.body.endTurn()
	if err := r.placeAll(samples, backfillTimeout); err != nil {
		return err
	}
	until, shards := time.Now().Add(movePatience), slices.Sorted(maps.Keys(samples.lastEntries(r.leaders.Splits)))
	if err := r.outwaitMoves(samples, until, func() error { return r.leaders.RollCall("backfill", shards) }); err != nil {
		return err
	}
	if err := r.commit(samples, backfillTimeout); err != nil {
		return err
	}
	return r.outwaitMoves(samples, until, func() error { return r.leaders.AwaitShown("backfill", samples.lastEntries(r.leaders.Splits)) })
}

// lastEntries returns, for each shard that has a part, the index of the last entry that its receipts name. It also has the splits
// that led to those shards: a replica that has yet to make one still answers for the child's series, and would lack the backfill.
func (r *request) lastEntries(splits leader.Splits) map[int]uint64 {
	last := map[int]uint64{}
	for i := range r.parts {
		p := &r.parts[i]
		last[p.Shard] = max(last[p.Shard], p.receipt.Index)
		for b, born := r.layout.BirthOf(p.Shard); born; b, born = r.layout.BirthOf(b.Parent) {
			last[b.Parent] = max(last[b.Parent], splits.SplitBy(b))
		}
	}
	return last
}
