// Package api serves the Prometheus HTTP API on a query node.
//
// Parameters, JSON and error messages are Prometheus's, byte for byte. A
// response is whole before its first byte is sent, so whatever goes wrong
// becomes an error status, never a 200 that stops short.
package api

import (
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/api/overrides"
	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/api/tenancy"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/upload"
	"github.com/fanoutdb/fanout/internal/cluster/spread"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
	"github.com/fanoutdb/fanout/internal/ingest/turnaway"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/readership"
	"github.com/fanoutdb/fanout/internal/query/running"
	"github.com/fanoutdb/fanout/internal/rules"
)

// Config is what the API needs from the rest of a query node.
type Config struct {
	Name     string
	Topology func() *topology.Topology
	Server   *transport.Server
	Peers    *transport.Peers
	Query    *query.Node
	Ingest   *ingest.Router
	Admin    *admin.Client
	Metadata *metadata.Table
	Rules    *rules.Ruler
	Parser   parser.Parser // with the features that Query has
	Lookback time.Duration // likewise
	Pool     *budget.Pool
	Access   Access
	Tenants  *tenancy.Directory // nil without --tenants

	Overrides *overrides.File

	// ChecksClients reports whether every request has shown a password, a token or a certificate.
	ChecksClients func() bool
	TurnedAway    *turnaway.Log

	Keeper         *spread.Keeper
	EnableTopology bool // lets clients hand over a topology that nothing has signed

	ClientHeader string // names the client, if a request has it

	SpoolDir   string         // where large responses wait for their clients
	SpoolDisk  *response.Disk // of that folder
	SpoolLimit int64          // bytes, for all of them together
	Timeout    time.Duration
	SlowQuery  time.Duration // reads that take longer are logged; 0: none are

	EnableBackfill, EnableCancel, EnableSettings, EnableRulesAPI, EnableAdminAPI bool
	Flags                                                                        map[string]string // shown at /api/v1/status/flags

	Now        func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

type server struct {
	Config
	started time.Time
	spooler *response.Spooler
	forms   *upload.Set
	costs   costLedger
	claims  tenantClaims

	mux       *http.ServeMux
	table     []Route
	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

// New returns a mux with every endpoint of the API.
func New(cfg Config) *http.ServeMux {
	metrics := promauto.With(cfg.Registerer)
	s := &server{
		Config:  cfg,
		started: cfg.Now(),
		spooler: response.NewSpooler(cfg.Pool, cfg.SpoolDir, cfg.SpoolDisk, cfg.SpoolLimit),
		forms:   upload.NewSet(cfg.Pool.Size() / 16),
		mux:     http.NewServeMux(),
		requests: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "fanout_http_requests_total",
			Help: "API requests that have been answered.",
		}, []string{"handler", "code"}),
		durations: metrics.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "fanout_http_request_duration_seconds",
			Help:    "Time from an API request's arrival to the last byte of its response.",
			Buckets: []float64{.005, .025, .1, .25, .5, 1, 2, 5, 15, 60},

			NativeHistogramBucketFactor:    1.1,
			NativeHistogramMaxBucketNumber: 160,
		}, []string{"handler"}),
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fanout_queries_running",
		Help: "Queries and look-ups that this node is working on.",
	}, func() float64 { return float64(s.Query.Running.Len()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fanout_retention_shortenings",
		Help: "Retentions that have been shortened within a day, and not raised again.",
	}, func() float64 { return float64(len(s.Admin.Shortenings(s.Query.Watcher))) })
	cfg.Registerer.MustRegister(prometheus.CollectorFunc(s.collectHealth))
	s.Query.OnUnclaimedCost(func(d running.Description, cost running.Cost) { s.charge(d, 0, cost) })
	offer(s, methodCosts, s.costsOf)
	offer(s, methodReads, func(of tenant.Scope) readership.Reads { return s.Query.Readership.Of(of) })
	offer(s, methodSenders, s.Ingest.Senders)
	offer(s, methodUsage, s.usageOf)
	s.Server.Handle(methodFitness, s.serveFitness)
	s.offerExemplars()
	s.routes()
	return s.mux
}

const backfillPath = "/api/v1/backfill"

func (s *server) routes() {
	const get, post = http.MethodGet, http.MethodPost
	s.route("query", s.serveAs(budget.Instant, s.instantQuery), get, post)
	s.route("query_range", s.serve(s.rangeQuery), get, post)
	s.route("series", s.serve(s.series), get, post)
	s.route("labels", s.serve(s.labelNames), get, post)
	s.route("label/{name}/values", s.serve(s.labelValues), get, post)
	s.route("metadata", s.serve(s.metadata), get)
	s.route("query_exemplars", s.serve(s.queryExemplars), get, post)
	s.route("explain", s.serve(s.explain), get, post)
	s.route("format_query", s.serve(s.formatQuery), get, post)
	s.route("parse_query", s.serve(s.parseQuery), get, post)
	s.handle(Tenants, reading, "/federate", s.serve(s.federate), get)
	s.route("read", s.serve(s.remoteRead), post)
	// Senders may keep the paths of Mimir, Cortex and Thanos, and the default path of OTLP.
	Handle(s.mux, s.handle(OneTenant, writing, "/api/v1/write", s.Ingest.ServeWrite, post), "POST /api/v1/push", "POST /api/prom/push", "POST /api/v1/receive")
	Handle(s.mux, s.handle(OneTenant, writing, "/api/v1/otlp/v1/metrics", s.serveOTLP, post), "POST "+mimirsOTLPPath, "POST /v1/metrics")
	s.handle(OneTenant, administering, backfillPath, only(s.EnableBackfill, "--enable-backfill", takingOnly(s.Ingest.ServeBackfill)), post)
	s.deletionRoutes()

	s.route("rules", s.serve(s.rules), get)
	s.route("alerts", s.serve(s.alerts), get)
	s.route("alertmanagers", s.serve(s.alertmanagers), get)
	s.ruleGroupRoutes()

	s.handle(Anybody, reading, "/api/v1/status/buildinfo", s.serve(s.buildInfo), get)
	s.handle(Anybody, reading, "/api/v1/status/runtimeinfo", s.serve(s.runtimeInfo), get)
	s.route("status/tsdb", s.serve(s.tsdbStatus), get)
	s.route("cardinality/label_names", s.serve(s.labelNamesCardinality), get, post)
	s.route("cardinality/label_values", s.serve(s.labelValuesCardinality), get, post)
	s.route("cardinality/active_series", s.serve(s.activeSeries), get, post)
	s.route("status/bill", s.serve(s.bill), get)
	s.route("status/costs", s.serve(s.costStatus), get)
	s.route("status/placement", s.serve(s.placementStatus), get)
	s.route("status/ha", s.serve(s.haStatus), get)
	s.handle(Anybody, reading, "/api/v1/status/tenants", s.serve(s.tenantStatus), get)
	s.handle(Anybody, reading, "/api/v1/status/routes", s.serve(constant(&s.table)), get)
	s.handle(Anybody, reading, "/api/v1/status/flags", s.serve(s.flags), get)
	s.handle(Anybody, reading, "/api/v1/status/cluster", s.serve(s.clusterStatus), get)
	s.handle(Anybody, reading, "/api/v1/settings", s.serve(s.showSettings), get)
	s.handle(Operators, administering, "/api/v1/settings", onlyOrAtAdminPort(s.EnableSettings, "--enable-settings", s.serve(s.changeSettings)), http.MethodPatch)
	s.handle(Anybody, reading, "/api/v1/upgrade", s.serve(s.showUpgrade), get)
	s.handle(Operators, administering, "/api/v1/upgrade/finish", s.onlyForKnownAdmins(takingOnly(withoutBody(s.serve(s.finishUpgrade)))), post)
	s.handle(Operators, administering, "/api/v1/backup", takingOnly(withoutBody(s.serve(s.beginBackup)), "timeout"), post)
	s.handle(Operators, administering, "/api/v1/backup/snapshot/{call}", s.serve(s.relaySnapshot), post)
	s.topologyRoutes()
	s.overridesRoutes()
	s.route("queries", s.serve(s.listQueries), get)
	s.handle(Tenants, administering, "/api/v1/queries/{id}", only(s.EnableCancel, "--enable-cancel", takingOnly(withoutBody(s.cancelQuery))), http.MethodDelete)

	// Fanout does not scrape, but clients ask.
	none := []any{}
	s.route("targets/metadata", s.serve(constant(none)), get)
	s.route("targets", s.serve(constant(object{"activeTargets": none, "droppedTargets": none})), get)
}

// A Route is one element of /api/v1/status/routes, from which a proxy's rules can be made.
type Route struct {
	Path     string   `json:"path"`
	Methods  []string `json:"methods"`
	Needs    string   `json:"needs"` // the flag that lists its users
	Audience Audience `json:"audience"`
}

// route adds a path under /api/v1/ that only reads, and only the data of the request's tenants.
func (s *server) route(path string, h http.HandlerFunc, methods ...string) {
	s.handle(Tenants, reading, "/api/v1/"+path, h, methods...)
}

// handle adds a path, and returns its handler with the checks and metrics around it.
func (s *server) handle(audience Audience, needs permission, path string, h http.HandlerFunc, methods ...string) http.HandlerFunc {
	if needs == reading {
		Handle(s.mux, s.Access.preflight, http.MethodOptions+" "+path)
	}
	s.table = append(s.table, Route{path, methods, string(needs), audience})
	h = s.guard(needs, s.forAudience(audience, needs, h))
	handler := prometheus.Labels{"handler": path}
	h = promhttp.InstrumentHandlerCounter(s.requests.MustCurryWith(handler), h)
	h = promhttp.InstrumentHandlerDuration(s.durations.MustCurryWith(handler), h)
	for _, method := range methods {
		Handle(s.mux, h, method+" "+path)
	}
	return h
}

// Handle adds patterns to a mux, each with and without a slash at its end.
func Handle(mux *http.ServeMux, h http.HandlerFunc, patterns ...string) {
	for _, pattern := range patterns {
		mux.Handle(pattern, h)
		mux.Handle(pattern+"/{$}", h)
	}
}

// only returns h if it is enabled, and otherwise a handler that names its flag.
func only(enabled bool, flag string, h http.HandlerFunc) http.HandlerFunc {
	if enabled {
		return h
	}
	return func(w http.ResponseWriter, _ *http.Request) {
		writeError(w, http.StatusForbidden, "forbidden", "this is turned off: start the query node with "+flag)
	}
}
