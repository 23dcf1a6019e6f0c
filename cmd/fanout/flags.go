package main

import (
	"fmt"
	"log/slog"
	"math"
	"os"
	"strconv"
	"time"

	"github.com/alecthomas/kingpin/v2"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/shard"
)

// A flagger is a command, or a part of one that `fanout up` passes on to its nodes.
type flagger interface {
	Flag(name, help string) *kingpin.FlagClause
}

// commonFlags are settings of every node that `fanout up` takes too.
type commonFlags struct {
	logLevel, logFormat string
	profiling           bool
}

func (f *commonFlags) add(cmd flagger) {
	cmd.Flag("log-level", "The least level that is logged: debug, info, warn or error.").Default("info").EnumVar(&f.logLevel, "debug", "info", "warn", "error")
	cmd.Flag("log-format", "logfmt or json.").Default("logfmt").EnumVar(&f.logFormat, "logfmt", "json")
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

// storeFlags are the settings of a store that `fanout up` takes too.
type storeFlags struct {
	limits shard.Limits
}

func (f *storeFlags) add(cmd flagger) {
	cmd.Flag("late-window", "How late remote write may bring a sample; older history is sealed.").
		Default(model.Duration(shard.DefaultLateWindow).String()).SetValue(duration{&f.limits.LateWindow, shard.MinLateWindow})
	cmd.Flag("retention", "How long samples are kept.").
		Default(model.Duration(shard.DefaultRetention).String()).SetValue(duration{&f.limits.Retention, shard.MinLateWindow})
	cmd.Flag("max-series", "The most series in one shard; 0 for no limit.").
		Default("2000000").SetValue(count{&f.limits.MaxSeries, 0})
}

// queryFlags are the settings of a query node that `fanout up` takes too.
type queryFlags struct {
	timeout, slow time.Duration
	plan          plan.Options
	features      []string
	spoolLimit    size
	limits        budget.Limits
	scanWidth     int
	cancel        bool
}

func (f *queryFlags) add(cmd flagger) {
	cmd.Flag("query-timeout", "The longest that a query may run.").Default("2m").SetValue(duration{&f.timeout, time.Millisecond})
	cmd.Flag("slow-query", "Log queries that take this long; 0 for none.").Default("5s").SetValue(duration{&f.slow, 0})
	cmd.Flag("lookback-delta", "How far back a selector looks for a sample.").Default("5m").SetValue(duration{&f.plan.Lookback, time.Millisecond})
	f.addLimits(cmd)
	cmd.Flag("scan-width", "The most stores that run a heavy scan at once, for stores that outnumber their cores. By default all.").PlaceHolder("N").SetValue(count{&f.scanWidth, 0})
	cmd.Flag("spool-limit", "Disk for large responses that wait for their clients.").Default("8GiB").SetValue(&f.spoolLimit)
	cmd.Flag("enable-feature", "Experimental PromQL, by Prometheus's names for it.").PlaceHolder("NAME,...").StringsVar(&f.features)
	cmd.Flag("enable-cancel", "Let clients cancel running queries.").BoolVar(&f.cancel)
}

func (f *queryFlags) addLimits(cmd flagger) {
	l := &f.limits
	cmd.Flag("max-query-series", "The most series that one stage of a query may select.").Default("15M").SetValue(amount{&l.Series})
	cmd.Flag("max-query-points", "The most points (series times steps) that a query may evaluate.").Default("50G").SetValue(amount{&l.Points})
	cmd.Flag("max-query-transfer", "The most bytes that a query may move between nodes.").Default("64GiB").SetValue(amount{&l.Transfer})
	cmd.Flag("max-result-size", "The most bytes of JSON in a response, before compression.").Default("256MiB").SetValue(amount{&l.Result})
}

func (f *queryFlags) check() (err error) {
	f.plan.Features, err = plan.ParseFeatures(f.features)
	return err
}

// duration is a flag that takes Prometheus's durations, and Go's.
type duration struct {
	value *time.Duration
	least time.Duration
}

func (d duration) String() string { return model.Duration(*d.value).String() }

func (d duration) Set(text string) error {
	v, err := time.ParseDuration(text)
	if m, promErr := model.ParseDuration(text); promErr == nil {
		v, err = time.Duration(m), nil
	}
	if err != nil || v < d.least {
		return fmt.Errorf("%q is not a duration of %s or more, such as 90s, 2h or 30d", text, model.Duration(d.least))
	}
	*d.value = v
	return nil
}

// count is a flag that takes a whole number.
type count struct {
	value *int
	least int
}

func (c count) String() string { return strconv.Itoa(*c.value) }

func (c count) Set(text string) error {
	n, err := strconv.Atoi(text)
	if err != nil || n < c.least {
		return fmt.Errorf("%q is not a whole number of %d or more", text, c.least)
	}
	*c.value = n
	return nil
}

// amount is a flag that takes a positive number, perhaps with a suffix such as M or MiB.
type amount struct{ value *int64 }

func (a amount) String() string { return strconv.FormatInt(*a.value, 10) }

func (a amount) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n < 1 || n > 1<<55 {
		return fmt.Errorf("%q is not a positive amount, such as 500000, 10M or 4GiB", text)
	}
	*a.value = int64(n)
	return nil
}

// size is a flag that takes bytes, in an amount that a node can work with.
type size int64

func (s *size) String() string {
	if *s%(1<<20) == 0 {
		return fmt.Sprintf("%dMiB", *s>>20)
	}
	return strconv.FormatInt(int64(*s), 10)
}

func (s *size) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n < 16<<20 || n > math.MaxInt64/2 {
		return fmt.Errorf("%q is not a size of 16MiB or more, such as 256MiB or 4GiB", text)
	}
	*s = size(n)
	return nil
}

// instant is a flag that takes a time.
type instant struct{ value *time.Time }

func (i instant) String() string { return i.value.Format(time.RFC3339Nano) }

func (i instant) Set(text string) (err error) {
	if *i.value, err = time.Parse(time.RFC3339Nano, text); err != nil {
		return fmt.Errorf("%q is not a time such as 2026-01-31T12:00:00Z", text)
	}
	return nil
}
