package store_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/storage/pairs/pairstest"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/internal/store/storetest"
	"github.com/fanoutdb/fanout/test/suite"
)

var (
	haSeeds     = flag.Uint64("pairs.seeds", 4, "how many drawings of HA groups are told to real stores")
	haFirstSeed = flag.Uint64("pairs.first-seed", 0, "the seed of the first of those")
)

// HA groups write in any order through two query nodes, while the cluster splits, deletes, seals, restarts and is restored, and then thins and is backfilled.
// After each step, queries must read as Prometheus reads the model's view of what has been written, cached or not.
func TestStoresEqualTheModelOfHAGroups(t *testing.T) {
	for seed := *haFirstSeed; seed < *haFirstSeed+*haSeeds; seed++ {
		t.Run(fmt.Sprint("first-seed=", seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startHACluster(t, seed)
				steps := []func(){c.split, c.deleteTarget, c.seal, c.seal, c.restartStores, c.restartNode, c.restore, c.backUpOnly}
				for parts := 4; parts > 0; parts-- {
					c.deliver(len(c.sent) / parts)
					if c.IntN(2) == 0 {
						c.check()
					}
					steps[c.IntN(len(steps))]()
					c.check()
				}
				c.sealAll()
				if seed%4 == 1 { // The clock began at midnight. Once the horizon passes that, even a short day is thinned.
					time.Sleep(5 * time.Minute)
				}
				c.thin()
				for range 2 {
					c.check()
					steps = []func(){c.split, c.deleteTarget, c.restartStores, c.restore, c.thin, c.backfill, c.backfill, c.resend}
					steps[c.IntN(len(steps))]()
				}
				c.check()
				t.Logf("a selector of senders has read %d samples of another sender's", c.replaced)
			})
		})
	}
}

// A haCluster is real stores and query nodes, beside the model.
type haCluster struct {
	*storetest.Cluster
	*haDrawing // sent has what is still to be delivered
	t          *testing.T
	nodes      [2]*haNode
	written    []haSample
	deleted    []string        // values of id
	panels     []query.Request // They are asked again and again, so caches have them.
	lastWrite  time.Time
	sealed     int64 // as reported
	before     map[string]pairstest.History
	lateWindow time.Duration // the shortest that has been set, or 0
	replaced   int           // see checkSenders
}

type haNode struct {
	*query.Node
	router *ingest.Router
	close  func()
}

func startHACluster(t *testing.T, seed uint64) *haCluster {
	c := &haCluster{Cluster: storetest.Start(t), t: t}
	for i := range c.nodes {
		c.nodes[i] = c.startNode()
	}
	require.NoError(t, c.nodes[0].router.Admin().RaiseVersion(t.Context(), c.nodes[0].Watcher, version.Newest))
	time.Sleep(2 * time.Second)
	c.haDrawing = drawHA(seed, time.Now().UnixMilli())
	for range 8 {
		c.panels = append(c.panels, c.drawQuery())
	}
	return c
}

func (c *haCluster) startNode() *haNode {
	peers := c.Peers("query-0")
	ha, err := ingest.ParseHALabels(ingest.DefaultReplicaLabels, ingest.DefaultClusterLabels)
	require.NoError(c.t, err)
	n := query.New(query.Config{Name: "query-0", Topology: c.Layout, Peers: peers, Server: transport.NewServer(c.Identity("query-0")), CacheBytes: 1 << 24, Now: time.Now})
	router := ingest.New(ingest.Config{
		Splits: n, Holders: n.Holders, Histories: n, Seal: n, AwaitVersion: n.AwaitVersion, Peers: peers, HA: ha,
		Pool: budget.NewPool("query-0", 64<<20), Logger: slog.New(slog.DiscardHandler),
	})
	node := &haNode{n, router, sync.OnceFunc(func() {
		router.Close()
		n.Close()
		peers.Close()
	})}
	c.t.Cleanup(node.close)
	require.Eventually(c.t, n.Ready, time.Minute, 10*time.Millisecond)
	return node
}

func (c *haCluster) anyNode() *haNode { return c.nodes[c.IntN(len(c.nodes))] }

// deliver writes the next samples. It sends some requests twice.
func (c *haCluster) deliver(count int) {
	for part := range slices.Chunk(c.sent[:count], 50+c.IntN(1000)) {
		for again := true; again; again = c.IntN(10) == 0 {
			reply := c.post((*ingest.Router).ServeWrite, part)
			require.Equal(c.t, http.StatusNoContent, reply.Code, reply.Body.String())
		}
	}
	c.written, c.sent = append(c.written, c.sent[:count]...), c.sent[count:]
	c.lastWrite = time.Now()
}

// post sends a request again after a 503.
func (c *haCluster) post(serve func(*ingest.Router, http.ResponseWriter, *http.Request), samples []haSample) *httptest.ResponseRecorder {
	var request prompb.WriteRequest
	for _, s := range samples {
		request.Timeseries = append(request.Timeseries, s.timeSeries())
	}
	message, err := request.Marshal()
	require.NoError(c.t, err)
	for tries := 0; ; tries++ {
		reply, post := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(snappy.Encode(nil, message)))
		post.Header.Set("Content-Type", decode.MediaType)
		if serve(c.anyNode().router, reply, post); reply.Code != http.StatusServiceUnavailable || tries == 30 {
			return reply
		}
		time.Sleep(time.Second)
	}
}

func (c *haCluster) split() {
	c.t.Log("split")
	c.SplitTo(c.t, len(c.Layout.Shards)+3)
}

func (c *haCluster) deleteTarget() {
	id := fmt.Sprint(c.IntN(mostTargets))
	c.t.Log("delete", id)
	c.deleteSeries(fmt.Sprintf("{id=%q}", id))
	c.deleted, c.before = append(c.deleted, id), nil
	c.sent = slices.DeleteFunc(c.sent, func(s haSample) bool { return s.Labels.Get("id") == id })
}

func (c *haCluster) deleteSeries(selector string) {
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelectors([]string{selector})
	require.NoError(c.t, err)
	var lookup wire.Encoder
	plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: matchers, MinT: math.MinInt64, MaxT: math.MaxInt64}).Encode(&lookup)
	_, err = c.anyNode().router.Admin().DeleteSeries(c.t.Context(), lookup.B)
	require.NoError(c.t, err)
}

// seal shortens the late window as far as the samples that are still to come allow.
func (c *haCluster) seal() {
	const restOfTest = 5 * minute
	oldest := time.Now().UnixMilli() + restOfTest - minute
	for _, s := range c.sent {
		oldest = min(oldest, s.T)
	}
	window := min(2*time.Hour, time.Since(time.UnixMilli(oldest-restOfTest)).Truncate(time.Second))
	c.t.Log("seal", window)
	c.change("late-window", window.String())
	c.lateWindow = min(window, cmp.Or(c.lateWindow, window))
	time.Sleep(12 * time.Second)
}

func (c *haCluster) restartStores() {
	c.t.Log("restart stores")
	for i := range c.Stores[:1+c.IntN(len(c.Stores))] {
		c.Restart(c.t, i, c.Stores[i].Folder)
	}
	c.awaitStores()
}

func (c *haCluster) awaitStores() {
	for _, s := range c.Stores {
		require.Eventually(c.t, func() bool { return s.Ready() == nil }, time.Minute, 100*time.Millisecond)
	}
}

func (c *haCluster) restartNode() {
	c.t.Log("restart a query node")
	c.nodes[0].close()
	c.nodes[0] = c.startNode()
}

// backUpOnly moves the heads into blocks.
func (c *haCluster) backUpOnly() {
	c.t.Log("back up")
	for _, s := range c.Stores {
		s.BackUp(c.t)
	}
}

// restore loses some writes, which are then sent again.
func (c *haCluster) restore() {
	c.t.Log("restore")
	time.Sleep(time.Second)
	bases, fill := c.Stores[0].BackUp(c.t)
	sent, written := c.sent, len(c.written)
	c.deliver(len(c.sent) / 4)
	c.sent, c.written = sent, c.written[:written]
	for _, n := range c.nodes {
		n.close()
	}
	for _, s := range c.Stores {
		s.Stop()
	}
	for i := range c.Stores {
		dir := c.t.TempDir()
		require.NoError(c.t, store.Restore(dir, c.Layout, c.Layout.Nodes[i].Name, bases, fill))
		c.Restart(c.t, i, dir)
	}
	c.awaitStores()
	for i := range c.nodes {
		c.nodes[i] = c.startNode()
	}
}

var haQueries = []string{
	`m`, `timestamp(m)`, `up`, `state`, `count by (id) (state)`, `ALERTS`, `job:m`, `m - ignoring (own) group_left job:m`,
	`rate(m[%ds])`, `sum(rate(m[%ds]))`, `irate(job:m[%ds])`, `resets(m[%ds])`, `count_over_time(up[%ds])`, `max_over_time(state[%ds])`, `sum(increase(m[%ds] offset 3m))`,
	`histogram_sum(h)`, `histogram_count(sum(rate(h[%ds])))`, `count_over_time(h[%ds])`,
	`b`, `sum by (le) (rate(b[%ds]))`, `b{le="1"}`, `b{le="1.8e+06"}`, `count_over_time(b{le="1.0"}[%ds])`, `q`, `last_over_time(q{quantile="1"}[%ds])`,
}

func (c *haCluster) drawQuery() query.Request {
	r := query.Request{Text: haQueries[c.IntN(len(haQueries))], Start: c.start + c.Int64N(c.end-c.start)}
	if strings.Contains(r.Text, "%d") {
		r.Text = fmt.Sprintf(r.Text, []int64{1, 4, 20}[c.IntN(3)]*c.interval/second)
	}
	r.End = r.Start
	if c.IntN(4) > 0 {
		r.Step = []int64{c.interval / 3, c.interval, minute, 5 * minute}[c.IntN(4)]
		r.Start = c.start + c.Int64N(2)*(r.Start-c.start)
		r.Start -= r.Start % r.Step
		r.End = r.Start + c.Int64N(c.end+5*minute-r.Start)
	}
	return r
}

// model returns one that has what has been written, and the labels of all series, as sent and as shown, by their text.
func (c *haCluster) model() (model *pairstest.Cluster, series map[string]labels.Labels) {
	model, series = &pairstest.Cluster{}, map[string]labels.Labels{}
	for _, s := range c.written {
		model.Write(s.Sent)
		if name := s.Labels.String(); series[name].IsEmpty() {
			shown := labels.NewBuilder(s.Labels).Del("__replica__", "prometheus_replica").Labels()
			series[name], series[shown.String()] = s.Labels, shown
		}
	}
	model.Delete(func(shown labels.Labels) bool { return slices.Contains(c.deleted, shown.Get("id")) })
	return model, series
}

func (c *haCluster) check() {
	model, series := c.model()
	copies := map[string]pairstest.History{}
	for _, s := range slices.SortedFunc(slices.Values(c.written), func(a, b haSample) int { return cmp.Compare(a.T, b.T) }) {
		if name := s.Labels.String(); s.Labels.Has("__replica__") && !slices.Contains(c.deleted, s.Labels.Get("id")) {
			copies[name] = append(copies[name], s.Sample)
		}
	}
	views := model.Views()
	for name, view := range c.before {
		require.True(c.t, view.Within(0, c.sealed).Equal(views[name].Within(0, c.sealed)), "%s has changed behind the seal", name)
	}
	c.before = views

	merged := queryable(series, views)
	everything := query.Request{Text: `{id!=""}[2h]`, Start: c.end, End: c.end, Options: query.Options{Strong: true, NoStore: true}}
	c.compare(merged, everything)
	everything.Text = `{__replica__=~"a|c"}[2h]`
	if c.lateWindow > 0 {
		c.replaced = max(c.replaced, c.checkSenders(everything, series, copies))
	} else {
		c.compare(queryable(series, copies), everything)
	}
	for range 8 {
		r := c.drawQuery()
		r.Strong, r.NoStore = true, c.IntN(2) == 0
		c.compare(merged, r)
	}
	time.Sleep(time.Until(c.lastWrite.Add(26 * time.Second))) // A cache may lack a late write for 25 s.
	for _, r := range c.panels {
		c.compare(merged, r)
	}
}

func (c *haCluster) ask(r query.Request) *query.Result {
	result, err := c.anyNode().Query(c.t.Context(), r, nil)
	for tries := 0; err != nil && tries < 10; tries++ {
		time.Sleep(time.Second)
		result, err = c.anyNode().Query(c.t.Context(), r, nil)
	}
	require.NoError(c.t, err, "%+v", r)
	c.sealed = max(c.sealed, result.SealedThrough)
	return result
}

func (c *haCluster) compare(model storage.Queryable, r query.Request) {
	want, err := suite.Ask(model, suite.Query{Text: r.Text, Start: r.Start, End: r.End, Step: r.Step}, 0)
	require.NoError(c.t, err)
	result := c.ask(r)
	got := result.Value
	if result.Table != nil {
		got = upstream.Matrix(result.Table)
	}
	wanted, found := pointsOf(want.Value), pointsOf(got)
	for at, v := range wanted {
		if other, ok := found[at]; !ok || math.Abs(v-other) > 1e-9*max(math.Abs(v), 1) {
			c.t.Fatalf("%+v: %v is %v (%t), and in the model %v", r, at, other, ok, v)
		}
		delete(found, at)
	}
	for at, v := range found {
		c.t.Fatalf("%+v: %v is %v, and absent in the model", r, at, v)
	}
}

type seriesAt struct {
	series string
	t      int64
}

// pointsOf lists an answer. A histogram stands as its sum.
func pointsOf(answer parser.Value) map[seriesAt]float64 {
	points := map[seriesAt]float64{}
	if vector, ok := answer.(promql.Vector); ok {
		for _, s := range vector {
			points[seriesAt{s.Metric.String(), s.T}] += s.F
		}
		return points
	}
	for _, s := range answer.(promql.Matrix) {
		name := s.Metric.String()
		for _, p := range s.Floats {
			points[seriesAt{name, p.T}] += p.F
		}
		for _, p := range s.Histograms {
			points[seriesAt{name, p.T}] += p.H.Sum
		}
	}
	return points
}
