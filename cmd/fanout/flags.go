package main

import (
	"cmp"
	"log/slog"
	"os"
	"time"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/api/overrides"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/shm"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/rules"
)

// A flagger is a command, or a part of one that `fanout up` passes on to its nodes.
type flagger interface {
	Flag(name, help string) *kingpin.FlagClause
}

// commonFlags are settings of every node that `fanout up` takes too.
type commonFlags struct {
	logLevel, logFormat string
	profiling           bool
	routePrefix         string
	marksDir            string
}

func (f *commonFlags) add(cmd flagger) {
	cmd.Flag("log-level", "The least level that is logged: debug, info, warn or error.").Default("info").EnumVar(&f.logLevel, "debug", "info", "warn", "error")
	cmd.Flag("log-format", "logfmt or json.").Default("logfmt").EnumVar(&f.logFormat, "logfmt", "json")
	cmd.Flag("web.route-prefix", "Also serve every path under this one, such as /prometheus.").PlaceHolder("PATH").SetValue(optional(&f.routePrefix, typed.RoutePrefix))
	cmd.Flag("marks-dir", "A directory in memory, where a store keeps the marks that prove its disk current after a restart, and a query node its last receipts. It must never be backed up or reverted.").Default(shm.DefaultDir).SetValue(optional(&f.marksDir, typed.Path))
	cmd.Flag("enable-profiling", "Serve Go's profiles under /debug/pprof/.").BoolVar(&f.profiling)
}

func (f *commonFlags) logger() *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(f.logLevel)) // The flag admits only good ones.
	if f.logFormat == "json" {
		return slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level}))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level}))
}

// storeFlags are the flags of a store that `fanout up` takes too.
type storeFlags struct {
	catchUpRate int64
	bucket      bucketFlags
}

func (f *storeFlags) add(cmd flagger) {
	cmd.Flag("catch-up-rate", "The most bytes a second that a store fetches from its peers to catch up.").Default("128MiB").SetValue(amount{&f.catchUpRate})
	f.bucket.add(cmd)
}

// queryFlags are the settings of a query node that `fanout up` takes too.
type queryFlags struct {
	timeout, slow    time.Duration
	plan             plan.Options
	features         []string
	spoolLimit       size
	limits           budget.Limits
	clientHeader     string
	overridesPath    string
	ha               ingest.HALabels
	haSites          []string
	cancel, rulesAPI bool
	externalLabels   []string // as typed
	adminAPI         bool
	access           accessFlags
	otlp             otlpFlags
	rules            rules.Options
	choseOffset      bool // --rule-query-offset was given

	replicaLabels, clusterLabels string // as typed; check pairs them into ha

	backfill, changeSettings bool // `fanout up` always enables these
}

func (f *queryFlags) add(cmd flagger) {
	cmd.Flag("query-timeout", "The longest that a query may run.").Default("2m").SetValue(duration{&f.timeout, time.Millisecond})
	cmd.Flag("slow-query", "Log queries that take this long; 0 for none.").Default("5s").SetValue(duration{&f.slow, 0})
	cmd.Flag("lookback-delta", "How far back a selector looks for a sample.").Default("5m").SetValue(duration{&f.plan.Lookback, time.Millisecond})
	f.addLimits(cmd)
	cmd.Flag(overrides.Flag, "A file with each tenant's limits, retention, relabelling and blocked queries, as Mimir's overrides. It is read again every 10s.").PlaceHolder("FILE").SetValue(optional(&f.overridesPath, typed.Path))
	f.addRules(cmd)
	cmd.Flag("client-header", "The header that names a client, for fair shares. Without it, X-Dashboard-Uid, the HTTP user or the address does.").Default("X-Grafana-User").SetValue(optional(&f.clientHeader, typed.HeaderName))
	cmd.Flag("ha-replica-label", "The labels that tell the senders of an HA group apart, with commas between them. Queries see the group as one sender, without that label.").Default(ingest.DefaultReplicaLabels).StringVar(&f.replicaLabels)
	cmd.Flag("ha-cluster-label", "For each label of --ha-replica-label in turn, the label that names the HA group.").Default(ingest.DefaultClusterLabels).StringVar(&f.clusterLabels)
	cmd.Flag("ha-site-labels", "External labels that tell apart the sites of senders with one --ha-cluster-label. Each site is then an HA group of its own.").PlaceHolder("NAME,...").SetValue(list(&f.haSites, typed.List(typed.LabelName)))
	cmd.Flag("spool-limit", "Disk for large responses that wait for their clients.").Default("8GiB").SetValue(&f.spoolLimit)
	cmd.Flag("enable-feature", "Experimental PromQL, by Prometheus's names for it.").PlaceHolder("NAME,...").StringsVar(&f.features)
	f.access.add(cmd)
	f.otlp.add(cmd)
	cmd.Flag("enable-cancel", "Let clients cancel running queries.").BoolVar(&f.cancel)
	cmd.Flag("web.enable-admin-api", "Let clients delete series, as in Prometheus.").BoolVar(&f.adminAPI)
}

func (f *queryFlags) addLimits(cmd flagger) {
	l := &f.limits
	cmd.Flag("max-query-series", "The most series that one stage of a query may select.").Default("15M").SetValue(parsed(&l.Series, positiveCount))
	cmd.Flag("max-query-cpu", "The most CPU time that a query may take on all stores together, by their price for it.").Default("30m").SetValue(duration{&l.CPU, time.Millisecond})
	cmd.Flag("max-query-transfer", "The most bytes that a query may move between nodes.").Default("64GiB").SetValue(amount{&l.Transfer})
	cmd.Flag("max-result-size", "The most bytes of JSON in a response, before compression.").Default("256MiB").SetValue(amount{&l.Result})
}

func (f *queryFlags) addRules(cmd flagger) {
	o := &f.rules
	o.ExternalLabels = map[string]string{}
	cmd.Flag("rule-files", "Prometheus's rule files. They are followed as they change. May be repeated.").PlaceHolder("GLOB").SetValue(list(&o.Files, single(typed.Glob)))
	cmd.Flag("rule-interval", "How often a group is evaluated, unless it says.").Default("1m").SetValue(duration{&o.Interval, time.Second})
	cmd.Flag("rule-query-offset", "How far behind the clock a group reads, unless it says. At most the late window less 20s is used. The default is shortened where results would leave --lookback-delta.").
		Default("30s").IsSetByUser(&f.choseOffset).SetValue(duration{&o.QueryOffset, 0})
	cmd.Flag("alertmanager-url", "Where alerts go. Name each Alertmanager of a cluster, with commas or by repeating the flag.").PlaceHolder("URL").SetValue(list(&o.Alertmanagers, typed.APIURLs))
	cmd.Flag("external-label", "Labels for the alerts that lack them, on their way to Alertmanager. May be repeated.").PlaceHolder("NAME=VALUE,...").SetValue(list(&f.externalLabels, single(func(text string) (string, error) {
		return text, typed.Labels(text, o.ExternalLabels)
	})))
	cmd.Flag("enable-rules-api", "Let clients load and delete rule groups, as in Mimir.").BoolVar(&f.rulesAPI)
	cmd.Flag("web.external-url", "The query page as people reach it, for the links in alerts.").PlaceHolder("URL").SetValue(optional(&o.ExternalURL, typed.PublicURL))
}

func (f *queryFlags) check() (err error) {
	if err := cmp.Or(f.otlp.check(), f.access.check()); err != nil {
		return err
	}
	if !f.choseOffset { // An operator who asks for one knows how late the senders are.
		f.rules.Lookback = f.plan.Lookback
	}
	if f.plan.Features, err = plan.ParseFeatures(f.features); err != nil {
		return err
	}
	if f.ha, err = ingest.ParseHALabels(f.replicaLabels, f.clusterLabels); err != nil {
		return err
	}
	for _, pair := range f.ha {
		f.plan.ReplicaLabels = append(f.plan.ReplicaLabels, pair.Replica)
	}
	return f.ha.CheckSites(f.haSites)
}
