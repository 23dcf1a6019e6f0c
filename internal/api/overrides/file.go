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
	// checkPeriod is how often a node that has just started looks whether it has heard the settings.
	checkPeriod = 20 * time.Millisecond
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

	turn      chan struct{} // holds a token while the file is read, and guards the rest
	listeners []func(*Overrides)
	last      reading
	unsaved   []byte // a good text that has yet to be written to CopyPath
	saved     []byte
}

// A reading is a text, and what Parse has made of it.
type reading struct {
	text   []byte
	parsed *Overrides
	err    error
}

// errUnchecked is the problem of a file that has retentions, while the node does not know the late window.
var errUnchecked = errors.New("its overrides cannot be checked until a store has told the cluster's settings")

type state struct {
	*Overrides
	text    []byte
	hash    string
	problem error // why the file is not what is in force
}

// Open reads the file for the first time. It fails if that is bad, unless the node has had a good one before.
func Open(c Config) (*File, error) {
	f := &File{config: c, turn: make(chan struct{}, 1)}
	f.state.Store(&state{Overrides: new(Overrides)})
	if c.Path == "" {
		return f, nil
	}
	if saved, err := ReadFile(c.CopyPath); err == nil {
		if f.saved = saved; errors.Is(f.load(saved, nil), errEmpty) { // An earlier release may have taken an empty file.
			_ = f.load([]byte(noOverrides), nil)
		}
	}
	problem := f.load(ReadFile(c.Path))
	if f.state.Load().hash == "" {
		return nil, fmt.Errorf("--%s %s: %w", Flag, c.Path, problem)
	}
	f.save()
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

// load puts a text in force, unless it could not be read or is bad. One that cannot be checked yet is taken only for want of any other.
func (f *File) load(text []byte, err error) error {
	if err != nil {
		return err
	}
	if f.last.text == nil || !bytes.Equal(text, f.last.text) {
		f.last.text = text
		f.last.parsed, f.last.err = Parse(text)
	}
	o, old, known := f.last.parsed, f.state.Load(), f.config.Settings()
	if err = f.last.err; err == nil {
		err = o.Check(f.config.HasTenants, known.LateWindow)
	}
	if err != nil {
		return err
	}
	if known.Version == 0 && len(o.retentions()) > 0 {
		err = errUnchecked
	} else {
		f.unsaved = text
	}
	if old.hash != "" && (err != nil || bytes.Equal(text, old.text)) {
		return err
	}
	o.prepareRelabelling(old.Overrides, f.config.Bytes)
	next := &state{Overrides: o, text: text, hash: fmt.Sprintf("%016x", xxhash.Sum64(o.Text()))}
	f.state.Store(next)
	for _, listener := range f.listeners {
		listener(o)
	}
	f.config.Logger.Info("the overrides are in force", "file", f.config.Path, "tenants", len(o.Tenants), "hash", next.hash)
	return err
}

// save brings the copy up to date. If that fails, the next reading tries again.
func (f *File) save() {
	if f.unsaved != nil && !bytes.Equal(f.unsaved, f.saved) {
		if err := renameio.WriteFile(f.config.CopyPath, f.unsaved, 0o640); err != nil {
			f.config.Logger.Warn("cannot keep a copy of the overrides, and will try again", "err", err)
			return
		}
		f.saved = f.unsaved
	}
	f.unsaved = nil
}

// note records what has come of reading the file, and logs each problem once.
func (f *File) note(problem error) {
	next := *f.state.Load()
	wasKnown := next.problem != nil && problem != nil && next.problem.Error() == problem.Error()
	if next.problem = problem; next.isRefused() && !wasKnown {
		f.config.Logger.Error("the file of overrides is refused, so the last good one stays in force", "file", f.config.Path, "err", problem)
	}
	f.state.Store(&next)
}

func (s *state) isRefused() bool { return s.problem != nil && !errors.Is(s.problem, errUnchecked) }

// Ready fails while the node may be going by its copy only because it could not check the file yet.
func (f *File) Ready() error {
	if s := f.state.Load(); !s.isRefused() {
		return s.problem
	}
	return nil
}

// reload reads the file again. It returns the overrides in force, and whether those are what the file says now.
func (f *File) reload(ctx context.Context) (_ *Overrides, isCurrent bool) {
	if f.config.Path == "" {
		return f.state.Load().Overrides, false
	}
	select {
	case f.turn <- struct{}{}:
		defer func() { <-f.turn }()
	case <-ctx.Done():
		return f.state.Load().Overrides, false
	}
	defer f.save()
	text, err := ReadFile(f.config.Path)
	if err == nil && !bytes.Equal(text, f.last.text) {
		sleep.For(ctx, settleTime)
		if again, _ := ReadFile(f.config.Path); !bytes.Equal(again, text) || ctx.Err() != nil {
			return f.state.Load().Overrides, false
		}
	}
	err = f.load(text, err)
	f.note(err)
	return f.state.Load().Overrides, err == nil
}

// Follow reads the file every Period, and hands its retentions to the cluster by decide, until ctx ends.
func (f *File) Follow(ctx context.Context, nodes QueryNodes, decide func(context.Context, settings.Wish) error) {
	if f.config.Path == "" {
		return
	}
	var sharing sync.WaitGroup
	defer sharing.Wait()
	sharing.Go(func() {
		for f.config.Settings().Version == 0 {
			if !sleep.For(ctx, checkPeriod) {
				return
			}
		}
		f.reload(ctx)
		f.keepRetentions(ctx, nodes, decide)
	})
	for tick := time.Tick(Period); ; {
		select {
		case <-tick:
			f.reload(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// OnChange calls a function with the overrides in force, now and whenever they change.
func (f *File) OnChange(listener func(*Overrides)) {
	f.turn <- struct{}{}
	defer func() { <-f.turn }()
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
	case s.isRefused():
		notes = fmt.Appendf(notes, "# The file is refused, and this is the last good one: %q\n", s.problem)
	}
	for _, why := range f.PendingRetentions() {
		notes = fmt.Appendf(notes, "# %s\n", why)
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
	hashDesc    = prometheus.NewDesc("fanout_runtime_config_hash", "Has a hash of the overrides in force, or 'none' without a file. It should be the same on every query node.", []string{"hash"}, nil)
	pendingDesc = prometheus.NewDesc("fanout_runtime_config_pending_retentions", "Tenants whose retention is not yet what this node's file says.", nil, nil)
)

// Collect is that of a prometheus.Collector.
func (f *File) Collect(metrics chan<- prometheus.Metric) {
	if f.config.Path == "" {
		metrics <- prometheus.MustNewConstMetric(hashDesc, prometheus.GaugeValue, 1, "none")
		return
	}
	s, good := f.state.Load(), 0.0
	if !s.isRefused() {
		good = 1
	}
	metrics <- prometheus.MustNewConstMetric(goodDesc, prometheus.GaugeValue, good)
	metrics <- prometheus.MustNewConstMetric(hashDesc, prometheus.GaugeValue, 1, s.hash)
	metrics <- prometheus.MustNewConstMetric(pendingDesc, prometheus.GaugeValue, float64(len(f.PendingRetentions())))
}
