package store_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api/overrides"
	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
)

var (
	slipSeeds     = flag.Uint64("slips.seeds", 6, "how many operators make slips")
	firstSlipSeed = flag.Uint64("slips.first", 0, "the seed of the first")
)

// An operator edits the query nodes' files, makes slips in them, restarts nodes, changes settings, names the cluster's tenant and restores
// shards, in any order. No read may hide more of any series unless a command, or every node's current file, has just stated that.
func TestOnlyAStatedWishShortensARetention(t *testing.T) {
	for seed := *firstSlipSeed; seed < *firstSlipSeed+*slipSeeds; seed++ {
		t.Run(fmt.Sprint("-slips.first=", seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				o := newOperator(t, seed)
				steps := []func(){o.edit, o.edit, o.edit, o.slip, o.slip, o.restart, o.restart, o.anyCommand, o.anyCommand, o.anyCommand, o.editAndCut, o.rename, o.rename, o.backUp, o.restore}
				for range 14 {
					pick(o, steps...)()
					o.watchFor(pick(o, 0, time.Second, 3*time.Second, overrides.Period+4*time.Second))
				}
				o.watchFor(4 * time.Second)
			})
		})
	}
}

// A storedSeries is the tenant that it is stored under, and its job.
type storedSeries struct{ tenant, job string }

var (
	storedSeriesKinds = []storedSeries{{"", "a"}, {"", "b"}, {"x", "a"}, {"x", "b"}}
	heirsNames        = []string{tenant.Anonymous, "first", "second"}
)

// A permit lets a series' retention fall to some value.
type permit struct {
	least time.Duration
	by    string
	until time.Time
}

type operator struct {
	*watched
	rng   *rand.Rand
	admin *admin.Client
	nodes []*fileNode
	log   lockedLog
	mu    sync.Mutex // guards each node's file, which only the test's own goroutine sets

	restoreTo func(whole bool) // the last backup
	kept      map[storedSeries]time.Duration
	permits   map[storedSeries][]permit
}

// A fileNode is a query node's part in the overrides.
type fileNode struct {
	dir    string
	states map[string]time.Duration // what its file says; nil if that is missing or bad
	file   *overrides.File          // nil while it is stopped
	follow bool                     // it has the flag
	stop   func()
}

type lockedLog struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *lockedLog) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(b)
}

func (l *lockedLog) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func pick[T any](o *operator, of ...T) T { return of[o.rng.IntN(len(of))] }

func (o *operator) someRetention() time.Duration {
	return pick[time.Duration](o, 7, 30, 45, 90, 400) * 24 * time.Hour
}

func (c *watched) adminLoggingTo(log *lockedLog) *admin.Client {
	peers := c.Peers("query-1")
	peers.Version().Raise(c.feed.Settings().ClusterVersion)
	router := ingest.New(ingest.Config{
		Shards: len(c.Layout.Shards), Holders: func(id int) []string { return c.Layout.Shards[id] }, Peers: peers,
		Pool: budget.NewPool("query-1", 64<<20), Logger: slog.New(slog.NewTextHandler(log, nil)),
	})
	c.t.Cleanup(func() { router.Close(); peers.Close() })
	return router.Admin()
}

func newOperator(t *testing.T, seed uint64) *operator {
	o := &operator{watched: startEmptyWatched(t), rng: rand.New(rand.NewPCG(seed, 0)), kept: map[storedSeries]time.Duration{}, permits: map[storedSeries][]permit{}}
	o.settle()
	o.admin = o.adminLoggingTo(&o.log)
	for range pick(o, 1, 2, 2, 3) {
		o.nodes = append(o.nodes, &fileNode{dir: t.TempDir(), stop: func() {}})
	}
	o.edit()
	for _, n := range o.nodes {
		o.start(n, true)
	}
	t.Cleanup(func() {
		for _, n := range o.nodes {
			n.stop()
		}
	})
	o.backUp()
	o.watchFor(3 * time.Second)
	return o
}

// othersOf is the other nodes, as one sees them.
type othersOf struct {
	*operator
	self *fileNode
}

func (o othersOf) OtherQueryNodes() (names []string) {
	for _, n := range o.nodes {
		if n != o.self {
			names = append(names, n.dir)
		}
	}
	return names
}

func (o othersOf) CallQueryNode(ctx context.Context, name, _ string, request []byte) ([]byte, error) {
	o.mu.Lock()
	file := o.nodes[slices.IndexFunc(o.nodes, func(n *fileNode) bool { return n.dir == name })].file
	o.mu.Unlock()
	if file == nil {
		return nil, errors.New("it is stopped")
	}
	return file.ServeStatement(ctx, request)
}

func (o *operator) setFile(n *fileNode, file *overrides.File) {
	o.mu.Lock()
	defer o.mu.Unlock()
	n.file = file
}

// start leaves the node stopped if it refuses to start. It hears of the settings a moment later.
func (o *operator) start(n *fileNode, withFlag bool) {
	hears := time.Now().Add(100 * time.Millisecond)
	config := overrides.Config{CopyPath: filepath.Join(n.dir, "copy"), HasTenants: true, Logger: slog.New(slog.DiscardHandler), Settings: func() settings.Settings {
		if time.Now().Before(hears) {
			return settings.Settings{}
		}
		return o.feed.Settings()
	}}
	if n.follow = withFlag; withFlag {
		config.Path = filepath.Join(n.dir, "file")
	}
	file, err := overrides.Open(config)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		file.Follow(ctx, othersOf{o, n}, func(ctx context.Context, w settings.Wish) error { return o.admin.Grant(ctx, o.feed, w) })
	})
	o.setFile(n, file)
	n.stop = func() {
		o.setFile(n, nil)
		cancel()
		running.Wait()
	}
	o.watchFor(time.Until(hears))
}

// someNodes returns all, as a ConfigMap reaches them, or one.
func (o *operator) someNodes() []*fileNode {
	if len(o.kept) > 0 && o.rng.IntN(3) == 0 {
		return []*fileNode{pick(o, o.nodes...)}
	}
	return o.nodes
}

func fileOf(states map[string]time.Duration) string {
	text := "overrides:\n"
	for _, name := range slices.Sorted(maps.Keys(states)) {
		text += fmt.Sprintf("  %s: {compactor_blocks_retention_period: %s}\n", name, model.Duration(states[name]))
	}
	return text + "  idle: {}\n"
}

func (o *operator) put(nodes []*fileNode, text string, states map[string]time.Duration) {
	o.t.Logf("%d nodes get the file %q", len(nodes), text)
	for _, n := range nodes {
		n.states = states
		require.NoError(o.t, os.WriteFile(filepath.Join(n.dir, "file"), []byte(text), 0o600))
	}
}

// edit writes a good file, which may lack tenants that the last had, as one does that is rolled back, half written or misspelt.
func (o *operator) edit() {
	states := map[string]time.Duration{}
	for _, name := range append([]string{"x"}, heirsNames...) {
		if o.rng.IntN(5) < 3 {
			states[name] = o.someRetention()
		}
	}
	o.put(o.someNodes(), fileOf(states), states)
}

// slip leaves a file that a node refuses, though it may have shorter retentions, or none at all.
func (o *operator) slip() {
	const week = 7 * 24 * time.Hour
	short, nodes := fileOf(map[string]time.Duration{"x": week, o.feed.Settings().Heir(): week}), o.someNodes()
	o.put(nodes, pick(o, "", "overrides:\n", short+"  y: {retention: 1y}\n", short+"  y: {compactor_blocks_retention_period: 13m}\n"), nil)
	if o.rng.IntN(4) == 0 {
		o.t.Log("and lose it")
		for _, n := range nodes {
			require.NoError(o.t, os.Remove(filepath.Join(n.dir, "file")))
		}
	}
}

func (o *operator) restart() {
	how := pick(o, "as they are", "as they are", "on a new folder", "with an old copy", "without the flag", "later")
	nodes := o.someNodes()
	o.t.Logf("%d nodes restart %s", len(nodes), how)
	for _, n := range nodes {
		n.stop()
		switch saved := filepath.Join(n.dir, "copy"); how {
		case "on a new folder":
			require.NoError(o.t, os.RemoveAll(saved))
		case "with an old copy":
			require.NoError(o.t, os.WriteFile(saved, []byte("overrides: {x: &old {compactor_blocks_retention_period: 7d}, anonymous: *old}"), 0o600))
		case "later":
			continue
		}
		o.start(n, how != "without the flag")
	}
}

// through has a running node take a request, after it has surveyed the files, and watches meanwhile.
func (o *operator) through(heir string, request func(context.Context, settings.Files) error) {
	n := pick(o, o.nodes...)
	if n.file == nil {
		return
	}
	ctx, cancel := context.WithTimeout(o.t.Context(), 15*time.Second)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- request(ctx, n.file.Survey(ctx, othersOf{o, n}, heir)) }()
	for len(done) == 0 {
		o.watchFor(50 * time.Millisecond)
	}
	if err := <-done; err != nil {
		o.t.Log("refused: ", err)
		require.Equal(o.t, failure.BadData, failure.KindOf(err))
		require.NotEmpty(o.t, heir, "only a renaming is refused")
	}
}

func (o *operator) change(c admin.SettingsChange) {
	o.t.Logf("an operator asks for %v %v %s", c.Values.Text(), c.Retentions, c.Tenant)
	o.through(c.Tenant, func(ctx context.Context, files settings.Files) error {
		c.User, c.Files = "ann", files
		_, err := o.admin.ChangeSettings(ctx, o.feed, c)
		return err
	})
}

func (o *operator) nameOf(s storedSeries) string { return cmp.Or(s.tenant, o.feed.Settings().Heir()) }

func (o *operator) allow(s storedSeries, least time.Duration, by string) {
	live := slices.DeleteFunc(o.permits[s], func(p permit) bool { return time.Now().After(p.until) || p.least == least && p.by == by })
	o.permits[s] = append(live, permit{least, by, time.Now().Add(3 * time.Second)})
}

// allowByFiles permits what the current files of all nodes state for a tenant.
func (o *operator) allowByFiles(s storedSeries, name string) {
	stated := o.nodes[0].states[name]
	dissents := func(n *fileNode) bool { return n.file == nil || !n.follow || n.states[name] != stated }
	if stated > 0 && len(o.nodes) > 1 && !slices.ContainsFunc(o.nodes, dissents) {
		o.allow(s, stated, settings.ByFiles)
	}
}

// These say whose retention a command sets.
const (
	ofCluster = iota
	ofTenant
	ofSelector
)

func (o *operator) anyCommand() {
	o.command(pick(o, ofCluster, ofTenant, ofSelector), o.someRetention())
}

// editAndCut moves retentions from the cluster into the files, and does not wait for the nodes to read those.
func (o *operator) editAndCut() {
	o.command(ofCluster, 400*24*time.Hour)
	o.edit()
	o.command(ofCluster, month)
}

func (o *operator) command(kind int, keep time.Duration) {
	var c admin.SettingsChange
	of := pick(o, storedSeriesKinds...)
	if kind != ofCluster && o.rng.IntN(4) == 0 {
		keep = 0
	}
	anyTenant, anyJob := o.rng.IntN(2) == 0, o.rng.IntN(4) == 0
	for _, s := range storedSeriesKinds {
		least, concerns := keep, s.tenant == of.tenant
		switch kind {
		case ofCluster: // The cluster's is only for those that no running node's file gives a longer one.
			c.Values, concerns = settings.Values{settings.RetentionName: int64(keep)}, o.feed.Settings().Rules().OfTenant(o.nameOf(s), 0) == 0
			for _, n := range o.nodes {
				if n.file != nil && n.follow {
					least = max(least, n.states[o.nameOf(s)])
				}
			}
		case ofTenant:
			c.Retentions.Tenants = map[string]time.Duration{o.nameOf(of): keep}
		case ofSelector:
			selector := fmt.Sprintf("{%s=%q,job=%q}", tenant.ShownLabel, o.nameOf(of), of.job)
			if concerns = s == of; anyTenant {
				selector, concerns = fmt.Sprintf("{job=%q}", of.job), s.job == of.job
			} else if anyJob {
				selector, concerns = fmt.Sprintf("{%s=%q}", tenant.ShownLabel, o.nameOf(of)), s.tenant == of.tenant
			}
			c.Retentions.Filters = []retention.Filter{{Selector: selector, Keep: keep}}
		}
		if concerns {
			o.allow(s, least, "the user ann")
		}
	}
	o.change(c)
}

func (o *operator) rename() {
	name := pick(o, heirsNames...)
	for _, s := range storedSeriesKinds { // The files' word on the new name counts at once, unless they keep the old one longer.
		if states := o.nodes[0].states; s.tenant == "" && states[name] >= states[o.nameOf(s)] {
			o.allowByFiles(s, name)
		}
	}
	if o.rng.IntN(2) == 0 {
		o.change(admin.SettingsChange{Tenant: name})
		return
	}
	o.t.Log("a sender names ", name)
	o.through(name, func(ctx context.Context, files settings.Files) error {
		_, err := o.admin.ClaimTenant(ctx, o.feed, name, files)
		return err
	})
}

func (o *operator) backUp() {
	o.t.Log("a backup")
	early, fillEarly := o.Stores[0].BackUp(o.t)
	backedUp := keptBy(o.t, o.Stores[0].Shard(settings.DecidingShard).Settings())
	o.restoreTo = func(whole bool) {
		bases, fillLate := o.Stores[0].BackUp(o.t)
		restored := pick(o, 0, 0, 1)
		if bases[restored] = early[restored]; whole {
			bases = early
		}
		o.t.Logf("a restore of shard %d, or of all: %v", restored, whole)
		next := o.restorer(bases, func(shard int, dir string) error {
			if shard == restored || whole {
				return fillEarly(shard, dir)
			}
			return fillLate(shard, dir)
		})
		for _, s := range o.Stores {
			s.Stop()
		}
		time.Sleep(3 * time.Second) // Until then a node answers by what it has heard.
		if whole {
			o.kept = maps.Clone(backedUp)
		}
		for i := range o.Stores {
			o.Restart(o.t, i, next(i))
		}
		for !o.watch() {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func (o *operator) restore() {
	o.watchFor(overrides.Period + 4*time.Second) // so that the other shards have every change, and each permit has lapsed
	o.restoreTo(o.rng.IntN(4) == 0)
	o.watchFor(3 * time.Second)
}

// keptBy returns how far back a read sees each series.
func keptBy(t *testing.T, s settings.Settings) map[storedSeries]time.Duration {
	floors, err := retention.Horizons{s.Horizon(0, time.Hour)}.Compile()
	require.NoError(t, err)
	floorOf := retention.Classifier(floors, func(name string) func(storedSeries) string {
		return func(s storedSeries) string {
			return labels.FromStrings(tenant.StoredLabel, s.tenant, "job", s.job).Get(name)
		}
	})
	kept := map[storedSeries]time.Duration{}
	for _, one := range storedSeriesKinds {
		kept[one] = -time.Duration(max(floorOf(one), -s.LongestRetention().Milliseconds())) * time.Millisecond
	}
	return kept
}

func (o *operator) watchFor(d time.Duration) {
	o.watch()
	for end := time.Now().Add(d); time.Now().Before(end); o.watch() {
		time.Sleep(min(time.Until(end), 100*time.Millisecond))
	}
}

// watch judges what a read would see now, and reports whether one could be made.
func (o *operator) watch() bool {
	for _, s := range storedSeriesKinds {
		o.allowByFiles(s, o.nameOf(s))
	}
	instant, cancel := context.WithCancel(o.t.Context())
	cancel()
	if _, err := o.feed.CouldCover(instant); err != nil {
		return false
	}
	kept := keptBy(o.t, o.feed.Settings())
	for _, s := range storedSeriesKinds {
		if kept[s] >= o.kept[s] {
			continue
		}
		what := fmt.Sprintf("%v has gone from %s to %s", s, model.Duration(o.kept[s]), model.Duration(kept[s]))
		o.t.Log(what)
		permits := slices.DeleteFunc(slices.Clone(o.permits[s]), func(p permit) bool { return kept[s] < p.least || time.Now().After(p.until) })
		require.NotEmpty(o.t, permits, what)
		notices := o.admin.Shortenings(o.feed)
		i := slices.IndexFunc(notices, func(n settings.Notice) bool {
			isRecent := time.Since(time.UnixMilli(n.At)) < 5*time.Second
			return isRecent && n.To <= kept[s] && slices.ContainsFunc(permits, func(p permit) bool { return p.by == n.By })
		})
		require.NotEqual(o.t, -1, i, "%s, and the alert counts only %v", what, notices)
		logged := o.log.String()
		require.True(o.t, strings.Contains(logged, fmt.Sprintf("to=%s by=%q client=\"\" effect=%q", model.Duration(notices[i].To), notices[i].By, notices[i].Effect())), "%s, and the log has only %s", what, logged)
	}
	o.kept = kept
	return true
}
