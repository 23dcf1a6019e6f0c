package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	prom "github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/rules/notify"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	tick      = 500 * time.Millisecond
	queryTime = 20 * time.Millisecond
)

var worldParser = parser.NewParser(parser.Options{EnableExperimentalFunctions: true})

var errNoQuorum = failure.New(failure.Unavailable, "shard 0 has no quorum")

// A world is the stores, the senders and an Alertmanager, on a fake clock, around real rulers.
// Prometheus's engine answers their queries.
type world struct {
	*testing.T
	dir        string
	engine     *promql.Engine
	memory     int64         // of each node's pool
	offset     time.Duration // the default query offset of the nodes that start
	hasTenants bool
	noFiles    bool    // the nodes that start have no --rule-files
	log        journal // of all nodes
	story      journal // what the test has done to them
	// These make queries cost what they do in a cluster.
	lingers  time.Duration // 1 or 0
	rowBytes int64

	stored    atomic.Pointer[rulestore.State]
	posted    atomic.Bool  // a group has been loaded by the API
	atV3      atomic.Bool  // the upgrade to cluster version 4 has yet to be finished
	newWindow atomic.Int64 // unless 0, the late window that running nodes hear of
	back      atomic.Int64 // how far the wall clocks have been set back
	unheard   atomic.Bool  // the query nodes have yet to hear from some shard, and are not ready

	turnedAway atomic.Int64 // when a sender last got 503 for a cause of the cluster's

	quiet   sync.Map // by node, as it has told the stores
	removed sync.Map // the nodes that the topology lacks, and that another has replaced

	linksMu    sync.Mutex
	pausedTill map[string]time.Time  // by node
	cut        map[string]*feed.View // nodes that reach only Alertmanager, with their last news

	mu           sync.Mutex
	rulers       map[string]*Ruler // those that run
	newsLag      time.Duration     // how far the shards' safe time trails the clock
	noQuorum     bool              // writes and strong reads fail
	sealedOnly   bool              // and so do reads past the seal
	busy         bool              // the results of rules are not taken, though all else is well
	refuses      func(labels.Labels) bool
	before       func(node string, samples promql.Vector) error // is called before each write, and may fail it
	panics       func(query string) bool
	split        bool                 // query nodes cannot reach each other
	apart        map[[2]string]bool   // the first cannot call the second
	helloLag     time.Duration        // the most that the answer to a call between query nodes is late
	noRecordFor  string               // a node whose requests for the record get no answer
	lagsAt       int64                // if set, a read without a quorum sees nothing later
	readLag      time.Duration        // a query that is not strong misses what rules have recorded within so long
	recordedAt   map[string]time.Time // by series and time, while readLag is set
	beforeState  func(group string)   // is called before each read of a group's state, with its id
	fails        func(query.Request) error
	takes        func(context.Context, query.Request) time.Duration // unless it is canceled
	failsToRead  func(labels.Selector) error
	heard        []prom.Alert  // by Alertmanager
	stands       notify.Stands // of the last of those
	lateWindow   time.Duration
	sealsAhead   map[string]time.Duration // by the label "of", how far the seal of a series' shard is past the view's
	view         feed.View
	writable     int64 // as the shards last heard it from a query node
	untold       bool  // no node has told the shards that they all take writes again
	series       map[string]*promql.Series
	deleted      string // the text of the last deletion
	conflicts    int    // samples that met another value
	secondValues int    // those among them that are no marks, which two nodes that both have a group are meant to meet
	senders      []*sender
	validUntil   map[string]time.Time // of the alerts that fire, by name
	fired        map[string]int       // how often each began to fire
}

// A journal is a log that many may write to.
type journal struct {
	mu   sync.Mutex
	text []byte
}

func (j *journal) Write(line []byte) (int, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.text = append(j.text, line...)
	return len(line), nil
}

func (j *journal) String() string {
	j.mu.Lock()
	defer j.mu.Unlock()
	return string(j.text)
}

// A sender scrapes each second, and delivers the samples in order, through any query node.
type sender struct {
	name    string
	lag     time.Duration // it is always this late
	behind  time.Duration // its clock has been set back so far
	backoff time.Duration // it tries again only so long after an outage
	doubles bool          // instead it pauses as vmagent does: for 2 s, and twice as long after each failure, up to a minute
	putOff  bool          // its first request after an outage gets 503, as that of an HA standby which would take over
	through string        // the only node that it writes through, if any
	tenant  string
	waves   int     // if set, it has so many series, whose values rise and fall
	rate    float64 // the most samples that it delivers in a tick
	queues  int     // how many its requests come from in turn, as if it had so many targets and scraped them less often

	next, retryAt time.Time
	pause         time.Duration // its last, while it fails
	allowance     float64       // what is left of its rate
	requests      int
}

func inWorld(t *testing.T, test func(w *world)) {
	dir := filepath.Join(t.TempDir(), fmt.Sprint(xxhash.Sum64String(t.Name()))) // Groups' ids depend on the last part.
	require.NoError(t, os.Mkdir(dir, 0o700))
	bubble.Test(t, func(t *testing.T) {
		w := &world{
			T: t, dir: dir, memory: 1 << 30, lateWindow: 2 * time.Hour,
			engine: promql.NewEngine(promql.EngineOpts{MaxSamples: 1e6, Timeout: time.Minute, Parser: worldParser}),
			rulers: map[string]*Ruler{}, series: map[string]*promql.Series{}, validUntil: map[string]time.Time{}, fired: map[string]int{},
			pausedTill: map[string]time.Time{}, cut: map[string]*feed.View{},
			apart: map[[2]string]bool{}, recordedAt: map[string]time.Time{}, writable: time.Now().UnixMilli(),
		}
		w.atV3.Store(*atV3)
		w.tick()
		ctx, stop := context.WithCancel(t.Context())
		var ticking sync.WaitGroup
		ticking.Go(func() {
			for sleep.For(ctx, tick) {
				w.tick()
			}
		})
		defer ticking.Wait()
		defer stop()
		defer w.killAll()
		test(w)
	})
}

// Log adds to the story, which only a failure prints. So the check that failed ends a test's output, however many stories follow.
func (w *world) Log(args ...any) { fmt.Fprintln(&w.story, args...) }

func (w *world) Logf(format string, args ...any) { w.Log(fmt.Sprintf(format, args...)) }

func (w *world) Errorf(format string, args ...any) {
	w.Helper()
	w.T.Errorf("\n%s%s", &w.story, fmt.Sprintf(format, args...))
}

func (w *world) set(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

// wall is the wall clock. The shards' clock never goes back with it.
func (w *world) wall() time.Time { return time.Now().Add(-time.Duration(w.back.Load())) }

// deleteSeries deletes those that have some text among their labels, and returns how many.
func (w *world) deleteSeries(text string) (deleted int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	before := len(w.series)
	maps.DeleteFunc(w.series, func(key string, _ *promql.Series) bool { return strings.Contains(key, text) })
	w.view.DeletedAt, w.deleted = time.Now().UnixMilli(), text
	return before - len(w.series)
}

func (w *world) setQuorum(has bool) { w.set(func() { w.noQuorum = !has }) }

func (w *world) tick() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, v := time.Now(), &w.view
	if !w.noQuorum {
		v.Heard = now.Add(-w.newsLag).UnixMilli()
		stood, clock := v.Uptime.Through, min(v.Heard, w.writable+3000)
		v.Uptime = v.Uptime.Advance(stood, clock)
		inStep := clock - w.lateWindow.Milliseconds()
		if stood == 0 {
			v.Seal = inStep
		} else if !v.ClocksDoubted {
			v.Seal = min(inStep, v.Seal+2*min(clock-stood, tick.Milliseconds()))
		}
	}
	if len(w.rulers) > 0 && !w.untold {
		w.writable = v.Heard
	}
	for _, s := range w.senders {
		switch out := w.noQuorum || len(w.rulers) == 0 || s.through != "" && (w.rulers[s.through] == nil || !w.answers(s.through)); {
		case out && !s.doubles:
			s.retryAt = now.Add(s.backoff)
		case now.Before(s.retryAt):
		case out:
			s.backOff()
		case s.putOff && s.pause > 0:
			w.report(s, ingest.Delivery{PutOff: true})
			s.putOff = false
			s.backOff()
		default:
			s.pause = 0
			whole, part := math.Modf(s.allowance + cmp.Or(s.rate, math.MaxInt32))
			s.allowance = part
			w.deliver(s, int(whole))
		}
	}
}

func (s *sender) backOff() {
	s.pause = min(max(2*s.pause, 2*time.Second), time.Minute)
	s.retryAt = time.Now().Add(s.pause)
}

func (w *world) deliver(s *sender, most int) {
	oldest := s.next
	for ; most > 0 && time.Since(s.next) >= s.lag+s.behind; most-- {
		for of := range max(s.waves, 1) {
			sample := promql.Sample{Metric: withTenant(labels.FromStrings("__name__", s.name), s.tenant), T: s.next.UnixMilli(), F: 1}
			if s.waves > 0 { // Sums of these are exact.
				sample.Metric, sample.F = labels.FromStrings("__name__", s.name, "of", fmt.Sprint(of)), math.Round(256*math.Sin(float64(s.next.Unix())/float64(17+5*of)))/256
			}
			_ = w.store(sample) // A sender drops what is refused.
		}
		s.next = s.next.Add(time.Second)
	}
	if s.next.After(oldest) {
		w.report(s, ingest.Delivery{Oldest: oldest.UnixMilli(), Newest: s.next.Add(-time.Second).UnixMilli()})
	}
}

// report tells a node of a request, from the sender's next queue.
func (w *world) report(s *sender, d ingest.Delivery) {
	if nodes := slices.DeleteFunc(slices.Sorted(maps.Keys(w.rulers)), func(name string) bool { return !w.answers(name) || name != cmp.Or(s.through, name) }); len(nodes) > 0 {
		s.requests++
		d.Tenant = s.tenant
		d.Queue = xxhash.Sum64String(fmt.Sprint(s.name, "/", s.requests%max(s.queues, 1)))
		w.rulers[nodes[d.Queue%uint64(len(nodes))]].delivered(d)
	}
}

func (w *world) send(s sender) {
	s.next = time.Now().Add(-s.lag - s.behind - time.Minute).Truncate(time.Second)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.senders = append(w.senders, &s)
	w.deliver(&s, math.MaxInt)
}

// store keeps the first sample of a series at a time. The caller holds mu.
func (w *world) store(s promql.Sample) error {
	if s.T <= w.view.Seal+w.sealsAhead[s.Metric.Get("of")].Milliseconds() || w.refuses != nil && w.refuses(s.Metric) {
		return errors.New("refused")
	}
	series := w.series[s.Metric.String()]
	if series == nil {
		series = &promql.Series{Metric: s.Metric}
		w.series[s.Metric.String()] = series
	}
	i, hasFloat := slices.BinarySearchFunc(series.Floats, s.T, byTime)
	j, hasHistogram := slices.BinarySearchFunc(series.Histograms, s.T, histogramByTime)
	switch {
	case hasFloat && math.Float64bits(series.Floats[i].F) != math.Float64bits(s.F):
		w.conflicts++
		if s.Metric.Get("__name__") != samples.RuleState {
			w.secondValues++
		}
	case hasFloat || hasHistogram:
	case s.H != nil:
		series.Histograms = slices.Insert(series.Histograms, j, promql.HPoint{T: s.T, H: s.H})
	default:
		series.Floats = slices.Insert(series.Floats, i, promql.FPoint{T: s.T, F: s.F})
	}
	return nil
}

func histogramByTime(p promql.HPoint, t int64) int { return cmp.Compare(p.T, t) }

func byTime(p promql.FPoint, t int64) int { return cmp.Compare(p.T, t) }

// selected returns copies of the series that have samples in [mint, maxt].
func (w *world) selected(mint, maxt int64, selector labels.Selector) (matrix promql.Matrix) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.series {
		if !selector.Matches(s.Metric) {
			continue
		}
		first, _ := slices.BinarySearchFunc(s.Floats, mint, byTime)
		end, _ := slices.BinarySearchFunc(s.Floats, maxt+1, byTime)
		firstHistogram, _ := slices.BinarySearchFunc(s.Histograms, mint, histogramByTime)
		endHistogram, _ := slices.BinarySearchFunc(s.Histograms, maxt+1, histogramByTime)
		if first < end || firstHistogram < endHistogram {
			matrix = append(matrix, promql.Series{Metric: s.Metric, Floats: slices.Clone(s.Floats[first:end]), Histograms: slices.Clone(s.Histograms[firstHistogram:endHistogram])})
		}
	}
	return matrix
}

// save writes a rule file.
func (w *world) save(name, format string, args ...any) {
	path := filepath.Join(w.dir, name)
	require.NoError(w, os.WriteFile(path, fmt.Appendf(nil, format, args...), 0o600))
	require.NoError(w, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0))) // as in a reproducible archive
}

// post loads a group as the API does, or deletes it if there is no text.
func (w *world) post(name, text string) {
	w.posted.Store(true)
	w.apply(&rulestore.Edit{Group: rulestore.NewGroup("", "main", name, []byte(text)), MostBytes: mostStoredBytes})
}

func (w *world) apply(edit *rulestore.Edit) (reply *rulestore.Reply) {
	w.set(func() {
		var next *rulestore.State
		next, reply = w.stored.Load().Apply(edit)
		w.stored.Store(next)
	})
	return reply
}

// saveFor writes the rule file of a node that has its own.
func (w *world) saveFor(node, format string, args ...any) {
	require.NoError(w, os.MkdirAll(w.ownDir(node), 0o700))
	require.NoError(w, os.WriteFile(filepath.Join(w.ownDir(node), "rules"), fmt.Appendf(nil, format, args...), 0o600))
}

func (w *world) ownDir(node string) string { return filepath.Join(w.dir+node, filepath.Base(w.dir)) }

func (w *world) start(names ...string) {
	for _, name := range names {
		dir := w.dir
		if _, err := os.Stat(w.ownDir(name)); err == nil {
			dir = w.ownDir(name)
		}
		files := "*"
		if w.hasTenants {
			files = "*/*"
		}
		patterns := []string{filepath.Join(dir, files)}
		if w.noFiles {
			patterns = nil
		}
		r := start(Config{
			Options: Options{Files: patterns, Interval: time.Second, QueryOffset: w.offset, Lookback: 5 * time.Minute, ExternalURL: new(url.URL)},
			Name:    name, Parser: worldParser, Pool: budget.NewPool(name, w.memory), Timeout: time.Minute, Logger: slog.New(slog.NewTextHandler(&w.log, nil)),
			Dir: filepath.Join(filepath.Dir(w.dir), name), root: filepath.Dir(dir), HasTenants: w.hasTenants,
		}, fakeNode{world: w, name: name})
		w.set(func() { w.rulers[name] = r })
	}
}

func (w *world) kill(names ...string) {
	for _, name := range names {
		r := w.ruler(name)
		w.set(func() { delete(w.rulers, name) })
		r.stop()
		r.running.Wait()
	}
}

func (w *world) pause(name string, d time.Duration) {
	w.linksMu.Lock()
	defer w.linksMu.Unlock()
	w.pausedTill[name] = time.Now().Add(d)
}

func (w *world) setCut(name string, cut bool) {
	var last *feed.View
	if cut {
		w.set(func() { last = new(w.view) })
	}
	w.linksMu.Lock()
	defer w.linksMu.Unlock()
	w.cut[name] = last
}

func (w *world) answers(name string) bool {
	w.linksMu.Lock()
	defer w.linksMu.Unlock()
	return w.cut[name] == nil && !time.Now().Before(w.pausedTill[name])
}

func (w *world) killAll() { w.kill(slices.Collect(maps.Keys(w.rulers))...) }

func (w *world) ruler(name string) (r *Ruler) {
	w.set(func() { r = w.rulers[name] })
	return r
}

// status returns the groups that a node evaluates itself, and its warnings.
func (w *world) status(name string) report {
	r := w.ruler(name)
	account := r.config.Pool.Open()
	defer account.Close()
	own, err := r.report(Filter{}, account)
	require.NoError(w, err)
	return own
}

// ownerOf returns which of the nodes a and b has a group.
func (w *world) ownerOf(group string) (owner, other string) {
	if slices.ContainsFunc(w.status("a").Groups, func(g GroupStatus) bool { return g.Name == group }) {
		return "a", "b"
	}
	return "b", "a"
}

// points returns the samples of a selector's one series since a time.
func (w *world) points(selector string, since time.Time) []promql.FPoint {
	w.Helper()
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(selector)
	require.NoError(w, err)
	matrix := w.selected(since.UnixMilli(), time.Now().UnixMilli(), matchers)
	require.Len(w, matrix, 1, selector)
	return matrix[0].Floats
}

// behind returns the age of a series' newest sample.
func (w *world) behind(selector string) time.Duration {
	w.Helper()
	points := w.points(selector, time.Time{})
	return time.Since(timeOf(points[len(points)-1].T))
}

func (w *world) isStale(selector string) bool {
	w.Helper()
	points := w.points(selector, time.Time{})
	return value.IsStaleNaN(points[len(points)-1].F)
}

// requireWhole demands a sample with the same value for each second from since until now.
func (w *world) requireWhole(selector string, since time.Time, want float64) {
	w.Helper()
	at := since.Add(time.Second).Truncate(time.Second)
	for _, p := range w.points(selector, at) {
		require.Equal(w, promql.FPoint{T: at.UnixMilli(), F: want}, p, "%s, %v after the start", selector, at.Sub(since))
		at = at.Add(time.Second)
	}
	require.Less(w, time.Since(at), 2*time.Second, "%s has not caught up", selector)
}

// requireFiring demands that exactly these alerts have ever fired, and that each has done so without a break until now.
func (w *world) requireFiring(names ...string) {
	w.Helper()
	w.mu.Lock()
	defer w.mu.Unlock()
	want := map[string]int{}
	for _, name := range names {
		want[name] = 1
		require.True(w, w.validUntil[name].After(time.Now()), "%s has ended", name)
	}
	require.Equal(w, want, w.fired)
}

// A fakeNode is the world as one query node sees it.
type fakeNode struct {
	*world
	name, tenant string
}

// run waits while the node is paused, and reports whether it reaches the cluster.
func (n fakeNode) run() (reaches bool) {
	n.linksMu.Lock()
	until := n.pausedTill[n.name]
	n.linksMu.Unlock()
	time.Sleep(time.Until(until))
	n.linksMu.Lock()
	defer n.linksMu.Unlock()
	return n.cut[n.name] == nil
}

func (n fakeNode) Clocks() (earlier, later time.Time) {
	n.run()
	return n.wall(), time.Now()
}

func (n fakeNode) LastTurnedAway() int64 { return n.turnedAway.Load() }

func (n fakeNode) SetQuiet(stamp int64) { n.quiet.Store(n.name, stamp) }

func (n fakeNode) QuietAt(name string) int64 {
	if !n.answers(n.name) {
		return 0
	}
	if n.ruler(name) == nil || !n.answers(name) {
		return math.MaxInt64
	}
	stamp, _ := n.quiet.LoadOrStore(name, int64(0))
	return stamp.(int64)
}

func (n fakeNode) Wall() time.Time { return n.wall() }

func (n fakeNode) Readiness() error {
	if _, is := n.removed.Load(n.name); is {
		return query.ErrRemoved
	}
	if n.unheard.Load() {
		return errNoQuorum
	}
	return nil
}

func (n fakeNode) Settings() settings.Settings {
	s := settings.Settings{LateWindow: cmp.Or(time.Duration(n.newWindow.Load()), n.lateWindow), ClusterVersion: version.Newest, StoresRules: n.posted.Load()}
	if n.atV3.Load() {
		s.ClusterVersion = version.V3
	}
	return s
}

func (n fakeNode) View() (v *feed.View) {
	if n.unheard.Load() {
		return &feed.View{Heard: math.MinInt64, Seal: math.MinInt64}
	}
	n.set(func() { v = new(n.view) })
	n.linksMu.Lock()
	defer n.linksMu.Unlock()
	if last := n.cut[n.name]; last != nil {
		return last
	}
	return v
}

// vouch fails as a read does that ends at end.
func (n fakeNode) vouch(end int64, strong bool) error {
	if time.Sleep(queryTime); !n.run() {
		return errNoQuorum
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.unheard.Load() || n.noQuorum && (strong || end > n.view.Heard+24_000 || n.sealedOnly && end > n.view.Seal) {
		return errNoQuorum
	}
	return nil
}

func (n fakeNode) query(ctx context.Context, r query.Request, account *budget.Account) (promql.Vector, float64, error) {
	time.Sleep(n.lingers * r.Linger)
	if err := n.vouch(r.End, r.Strong); err != nil {
		return nil, 0, err
	}
	if n.panics != nil && n.panics(r.Text) {
		panic("planted")
	}
	if n.takes != nil && !sleep.For(ctx, n.takes(ctx, r)) {
		return nil, 0, ctx.Err()
	}
	if n.fails != nil {
		if err := n.fails(r); err != nil {
			return nil, 0, err
		}
	}
	querier := &storage.MockQuerier{SelectMockFunction: func(_ bool, hints *storage.SelectHints, selector ...*labels.Matcher) storage.SeriesSet {
		matrix := n.selected(hints.Start, hints.End, selector)
		n.mu.Lock()
		defer n.mu.Unlock()
		for i := 0; i < len(matrix) && n.readLag > 0 && !r.Strong; i++ {
			matrix[i].Floats = slices.DeleteFunc(matrix[i].Floats, func(p promql.FPoint) bool {
				return time.Since(n.recordedAt[fmt.Sprint(matrix[i].Metric, p.T)]) < n.readLag
			})
		}
		return &matrixSet{rest: matrix}
	}}
	vector, err := prom.EngineQueryFunc(n.engine, &storage.MockQueryable{MockQuerier: querier})(ctx, r.Text, timeOf(r.Start))
	return vector, 0, cmp.Or(err, account.Reserve(n.rowBytes*int64(len(vector))))
}

func (n fakeNode) samples(_ context.Context, from, to time.Time, strong bool, _ *budget.Account, selector ...*labels.Matcher) (promql.Matrix, error) {
	if n.beforeState != nil && len(selector) > 1 {
		n.beforeState(selector[1].Value)
	}
	if err := n.vouch(to.UnixMilli(), strong); err != nil {
		return nil, err
	}
	if n.failsToRead != nil {
		if err := n.failsToRead(selector); err != nil {
			return nil, err
		}
	}
	end := to.UnixMilli()
	n.set(func() {
		if n.noQuorum && n.lagsAt != 0 {
			end = min(end, n.lagsAt)
		}
	})
	return n.selected(from.UnixMilli(), end, selector), nil
}

func (n fakeNode) record(samples promql.Vector, began time.Time) (conflict bool, err error) {
	if !n.run() {
		return false, errNoQuorum
	}
	if n.before != nil {
		if err := n.before(n.name, samples); err != nil {
			return false, err
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	overtaken := began.UnixMilli() < n.view.DeletedAt && slices.ContainsFunc(samples, func(s promql.Sample) bool { return strings.Contains(s.Metric.String(), n.deleted) })
	if n.noQuorum || n.busy || overtaken {
		return false, errNoQuorum
	}
	before := n.conflicts
	for _, s := range samples {
		s.Metric = withTenant(s.Metric, n.tenant)
		if err = cmp.Or(err, n.store(s)); n.readLag > 0 {
			n.recordedAt[fmt.Sprint(s.Metric, s.T)] = time.Now()
		}
	}
	return n.conflicts > before, err
}

func (n fakeNode) notify(_ string, alerts []*prom.Alert, _ time.Duration, stands notify.Stands) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.stands = stands
	for _, a := range alerts {
		n.heard = append(n.heard, *a)
		n.heard[len(n.heard)-1].Labels = withTenant(a.Labels, n.tenant)
		name := a.Labels.Get(labels.AlertName) + a.Labels.Get("of")
		if !a.ResolvedAt.IsZero() {
			delete(n.validUntil, name)
			continue
		}
		if n.validUntil[name].Before(time.Now()) {
			n.fired[name]++
		}
		n.validUntil[name] = a.ValidUntil
	}
}

func (n fakeNode) of(tenant string) cluster { return fakeNode{n.world, n.name, tenant} }

func withTenant(own labels.Labels, name string) labels.Labels {
	return labels.NewBuilder(own).Set(tenant.StoredLabel, name).Labels()
}

// selected is the world's, for the node's tenant.
func (n fakeNode) selected(mint, maxt int64, selector labels.Selector) promql.Matrix {
	if n.tenant == "" {
		return n.world.selected(mint, maxt, selector)
	}
	matrix := n.world.selected(mint, maxt, append(slices.Clip(selector), labels.MustNewMatcher(labels.MatchEqual, tenant.StoredLabel, n.tenant)))
	for i, s := range matrix {
		matrix[i].Metric = withTenant(s.Metric, "")
	}
	return matrix
}

func (n fakeNode) callRuleStore(ctx context.Context, request *rulestore.Request) (*rulestore.Reply, error) {
	var lost bool
	if n.set(func() { lost = n.noRecordFor == n.name }); lost {
		sleep.For(ctx, 5*time.Second)
		return nil, errNoQuorum
	}
	if err := n.vouch(0, true); err != nil {
		return nil, err
	}
	if request.Edit != nil {
		return n.apply(request.Edit), nil
	}
	return n.stored.Load().Answer(request), nil
}

func (fakeNode) topology() (cluster string, version int64) { return "", 0 }

func (n fakeNode) others() []string {
	return slices.DeleteFunc([]string{"a", "b", "c"}, func(name string) bool {
		_, removed := n.removed.Load(name)
		return removed || name == n.name
	})
}

func (n fakeNode) call(ctx context.Context, name, method string, request []byte) ([]byte, error) {
	reaches := n.run()
	var lag time.Duration
	n.set(func() { reaches, lag = reaches && !n.split && !n.apart[[2]string{n.name, name}], n.helloLag })
	if r := n.ruler(name); r != nil && reaches && n.answers(name) {
		reply, err := r.handlers()[method](ctx, request)
		if lag > 0 && !sleep.For(ctx, time.Duration(xxhash.Sum64String(fmt.Sprint(n.name, name, time.Now().UnixMilli()))%uint64(lag))) {
			return nil, ctx.Err()
		}
		return reply, err
	}
	return nil, errors.New("it is down")
}

type matrixSet struct {
	rest    promql.Matrix
	current promql.Series
}

func (s *matrixSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.current, s.rest = s.rest[0], s.rest[1:]
	return true
}

func (s *matrixSet) At() storage.Series              { return promql.NewStorageSeries(s.current) }
func (*matrixSet) Err() error                        { return nil }
func (*matrixSet) Warnings() annotations.Annotations { return nil }
