package overrides

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

const (
	// Period is how often the file is read.
	Period = 10 * time.Second
	// settleTime is how long a changed file must stay the same, since an editor may have written only its beginning.
	settleTime = 250 * time.Millisecond
	// longestFile has room for some 20,000 tenants.
	longestFile = 8 << 20
)

// Config is what a File needs of its query node.
type Config struct {
	Path       string // empty if the node has no file
	CopyPath   string // where the last good file is kept, for a start with a bad one
	HasTenants bool
	Settings   func() settings.Settings
	Bytes      int64 // for telling which series relabelling merges, before cluster version 5
	Logger     *slog.Logger
}

// A File has the overrides in force on one node. It is safe for concurrent use.
type File struct {
	config Config
	state  atomic.Pointer[state]

	mu        sync.Mutex // held while the file is read
	listeners []func(*Overrides)
}

type state struct {
	*Overrides
	text    []byte
	hash    string
	problem error // why the file is not what is in force
}

// Open reads the file for the first time. It fails if that is bad, unless the node has had a good one before.
func Open(c Config) (*File, error) {
	f := &File{config: c}
	f.state.Store(&state{Overrides: new(Overrides)})
	if c.Path == "" {
		return f, nil
	}
	hasCopy := f.load(ReadFile(c.CopyPath)) == nil
	problem := f.load(ReadFile(c.Path))
	if problem != nil && !hasCopy {
		return nil, fmt.Errorf("--%s %s: %w", Flag, c.Path, problem)
	}
	f.note(problem)
	return f, nil
}

// ReadFile returns a file's text, if that is not too long.
func ReadFile(path string) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() { // A pipe would never be opened.
		return nil, fmt.Errorf("%s is not a file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, longestFile+1))
	if len(text) > longestFile {
		return nil, fmt.Errorf("it is over %d MiB long", longestFile>>20)
	}
	return text, err
}

// load puts a text in force, unless it could not be read or is bad.
func (f *File) load(text []byte, err error) error {
	old := f.state.Load()
	if err != nil || old.hash != "" && bytes.Equal(text, old.text) {
		return err
	}
	o, err := Parse(text)
	if err == nil && o.Tenants == nil && len(old.Tenants) > 0 { // which could shorten retentions on every node at once
		err = errors.New("it is empty, as a failed export leaves it: to remove all overrides, write `overrides: {}`")
	}
	if err == nil {
		err = o.Check(f.config.HasTenants, f.config.Settings().LateWindow)
	}
	if err != nil {
		return err
	}
	o.prepareRelabelling(old.Overrides, f.config.Bytes)
	next := &state{Overrides: o, text: text, hash: fmt.Sprintf("%016x", xxhash.Sum64(o.Text()))}
	f.state.Store(next)
	for _, listener := range f.listeners {
		listener(o)
	}
	f.config.Logger.Info("the overrides are in force", "file", f.config.Path, "tenants", len(o.Tenants), "hash", next.hash)
	if err := renameio.WriteFile(f.config.CopyPath, text, 0o640); err != nil {
		f.config.Logger.Warn("cannot keep a copy of the overrides", "err", err)
	}
	return nil
}

// note records what has come of reading the file, and logs each problem once.
func (f *File) note(problem error) {
	next := *f.state.Load()
	if problem != nil && (next.problem == nil || next.problem.Error() != problem.Error()) {
		f.config.Logger.Error("the file of overrides is refused, so the last good one stays in force", "file", f.config.Path, "err", problem)
	}
	next.problem = problem
	f.state.Store(&next)
}

// Reload reads the file again.
func (f *File) Reload(ctx context.Context) {
	f.mu.Lock()
	defer f.mu.Unlock()
	text, err := ReadFile(f.config.Path)
	if err == nil && !bytes.Equal(text, f.state.Load().text) {
		sleep.For(ctx, settleTime)
		if again, _ := ReadFile(f.config.Path); !bytes.Equal(again, text) || ctx.Err() != nil {
			return
		}
	}
	f.note(f.load(text, err))
}

// Follow reads the file every Period, and hands its retentions to the cluster, until ctx ends.
func (f *File) Follow(ctx context.Context, cluster Cluster) {
	if f.config.Path == "" {
		return
	}
	var sharing sync.WaitGroup
	defer sharing.Wait()
	sharing.Go(func() { f.keepRetentions(ctx, cluster) })
	for tick := time.Tick(Period); ; {
		select {
		case <-tick:
			f.Reload(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// OnChange calls a function with the overrides in force, now and whenever they change.
func (f *File) OnChange(listener func(*Overrides)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.listeners = append(f.listeners, listener)
	listener(f.state.Load().Overrides)
}

// Text returns the overrides in force, after comments on whatever keeps the file from being in force.
func (f *File) Text() []byte {
	s := f.state.Load()
	var notes []byte
	switch {
	case f.config.Path == "":
		notes = fmt.Appendf(notes, "# This node has no --%s.\n", Flag)
	case s.problem != nil:
		notes = fmt.Appendf(notes, "# The file is refused, and this is the last good one: %q\n", s.problem)
	}
	for _, name := range f.pendingRetentions() {
		notes = fmt.Appendf(notes, "# %s\n", f.whyPending(name))
	}
	return append(notes, s.Text()...)
}

// Of returns the overrides of one tenant. Without --tenants they are those of the cluster's only one.
func (f *File) Of(one tenant.Scope) *Tenant {
	switch s := f.state.Load(); {
	case len(s.Tenants) == 0:
		return none
	case one.IsZero():
		return s.Of(f.config.Settings().Heir())
	default:
		return s.Of(one.String())
	}
}

// Relabeller returns that of a tenant, or nil.
func (f *File) Relabeller(sender tenant.Scope) *decode.Relabeller { return f.Of(sender).relabeller }

// Refusal returns why some tenants may not make a read, or nil.
func (f *File) Refusal(tenants tenant.Scope, r Read) error {
	for one := range tenants.Each() {
		if err := f.Of(one).Refusal(r); err != nil {
			return err
		}
	}
	return nil
}

// Budgets returns those of a query: the least of its tenants'. flags has the node's.
func (f *File) Budgets(tenants tenant.Scope, flags budget.Limits) budget.Limits {
	var least budget.Limits
	for one := range tenants.Each() {
		l := f.Of(one).Budgets(flags)
		least = cmp.Or(least, l)
		least.Series, least.CPU, least.Transfer, least.Result = min(least.Series, l.Series), min(least.CPU, l.CPU), min(least.Transfer, l.Transfer), min(least.Result, l.Result)
	}
	return least
}

var (
	goodDesc    = prometheus.NewDesc("fanout_runtime_config_last_reload_successful", "Whether the file of overrides was good when it was last read.", nil, nil)
	hashDesc    = prometheus.NewDesc("fanout_runtime_config_hash", "Has a hash of the overrides in force, which should be the same on every query node.", []string{"hash"}, nil)
	pendingDesc = prometheus.NewDesc("fanout_runtime_config_pending_retentions", "Tenants whose retention is not yet what this node's file says.", nil, nil)
)

// Collect is that of a prometheus.Collector.
func (f *File) Collect(metrics chan<- prometheus.Metric) {
	if f.config.Path == "" {
		return
	}
	s, good := f.state.Load(), 0.0
	if s.problem == nil {
		good = 1
	}
	metrics <- prometheus.MustNewConstMetric(goodDesc, prometheus.GaugeValue, good)
	metrics <- prometheus.MustNewConstMetric(hashDesc, prometheus.GaugeValue, 1, s.hash)
	metrics <- prometheus.MustNewConstMetric(pendingDesc, prometheus.GaugeValue, float64(len(f.pendingRetentions())))
}
