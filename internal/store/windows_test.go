package store_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

var (
	windowSeeds     = flag.Uint64("windows.seeds", 4, "how many runs of racing writers are made against real stores")
	windowFirstSeed = flag.Uint64("windows.first-seed", 0, "the seed of the first of those")
)

// Senders race through three query nodes, any of which may be paused, while jobs get new windows and the cluster changes.
// After each step, kin must be on one shard, and a query must read each acknowledged sample once.
func TestRoutersAndShardsKeepKinTogether(t *testing.T) {
	for seed := *windowFirstSeed; seed < *windowFirstSeed+*windowSeeds; seed++ {
		t.Run(fmt.Sprint("first-seed=", seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startRouted(t, seed, 3, []placement.Mode{placement.Windows, placement.Windows, placement.Hash}[seed%3])
				if c.limited.Store(seed%4 >= 2); seed%2 == 0 {
					c.importHistory()
					c.check()
				}
				during := []func(){c.addWindows, c.addWindows, c.addWindows, c.split, c.move, c.changeMode, c.restartNode}
				between := []func(){func() {}, c.deleteSome, c.deleteSome, c.importHistory, c.expire}
				for range 6 {
					c.race(during[c.IntN(len(during))])
					between[c.IntN(len(between))]()
					c.resumeNodes()
					c.check()
				}
			})
		})
	}
}

// A routed cluster is real stores and query nodes, beside a list of what they have acknowledged.
type routed struct {
	*storetest.Cluster
	*rand.Rand
	t       *testing.T
	nodes   [3]atomic.Pointer[routedNode]
	pods    int            // of each job, so far
	limited atomic.Bool    // new series need grants
	full    atomic.Bool    // and get none
	behind  sync.WaitGroup // the requests whose senders have given up

	mu      sync.Mutex
	written map[labels.Labels]map[int64]bool
	sent    [][]routedSample // may arrive again

	wentBackAt int64 // A series that a shard then handed over has left its exemplars behind.
}

type routedNode struct {
	*query.Node
	router  *ingest.Router
	metrics *prometheus.Registry
	paused  atomic.Bool // nothing that it sends leaves
	closed  atomic.Bool
	close   func()
}

type routedSample struct {
	series labels.Labels
	t      int64
}

func startRouted(t *testing.T, seed uint64, stores int, mode placement.Mode) *routed {
	c := &routed{Cluster: storetest.StartPlacing(t, stores, mode), Rand: rand.New(rand.NewPCG(seed, 831)), t: t, written: map[labels.Labels]map[int64]bool{}}
	c.startNodes()
	require.NoError(t, c.node(0).router.Admin().RaiseVersion(t.Context(), c.node(0).Watcher, version.V4))
	time.Sleep(2 * time.Second)
	return c
}

func (c *routed) startNodes() {
	for i := range c.nodes {
		c.nodes[i].Store(c.startNode())
		require.Eventually(c.t, c.node(i).Ready, time.Minute, 10*time.Millisecond)
	}
}

func (c *routed) node(i int) *routedNode { return c.nodes[i%len(c.nodes)].Load() }

func (c *routed) startNode() *routedNode {
	n, peers, pool := &routedNode{metrics: prometheus.NewRegistry()}, c.Peers("query-0"), budget.NewPool("query-0", 64<<20)
	writes := c.Peers("query-0")
	writes.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := c.Network.Dial(ctx, address)
		return pausedConn{conn, n}, err
	}
	require.NoError(c.t, writes.Version().Raise(version.V4))
	ha, err := ingest.ParseHALabels(ingest.DefaultReplicaLabels, ingest.DefaultClusterLabels)
	require.NoError(c.t, err)
	n.Node = query.New(query.Config{Name: "query-0", Topology: c.Layout, Peers: peers, Server: transport.NewServer(c.Identity("query-0")), CacheBytes: 1 << 24, Now: time.Now})
	n.router = ingest.New(ingest.Config{
		Splits: n, Holders: n.Holders, Histories: n, Seal: n, Tenants: generous{limits: &c.limited, full: &c.full}, Settings: n.Watcher.Settings, Peers: writes, HA: ha,
		Pool: pool, Logger: slog.New(slog.DiscardHandler), Registerer: n.metrics,
	})
	n.close = sync.OnceFunc(func() {
		n.closed.Store(true)
		time.Sleep(2 * pauseStep)
		n.router.Close()
		n.Node.Close()
		peers.Close()
		writes.Close()
	})
	c.t.Cleanup(n.close)
	return n
}

// generous are tenants with room for any series, unless they are full.
type generous struct {
	ingest.Tenants
	limits, full *atomic.Bool
}

func (generous) SenderOf(*http.Request) (tenant.Scope, error) { return tenant.Scope{}, nil }
func (generous) AdmitSamples(tenant.Scope, int, ...ingest.Copies) (time.Duration, error) {
	return 0, nil
}
func (generous) NoteDropped(tenant.Scope, int)                     {}
func (generous) RefundSamples(tenant.Scope, int, ...ingest.Copies) {}
func (g generous) LimitsSeries(tenant.Scope) bool                  { return g.limits.Load() }

func (g generous) GrantSeries(_ context.Context, _ tenant.Scope, lives []ingest.Life) (ingest.Grant, error) {
	return ingest.Grant{Denied: slices.Repeat([]bool{g.full.Load()}, len(lives)), Settle: func() {}}, nil
}

const pauseStep = 5 * time.Millisecond

type pausedConn struct {
	net.Conn
	node *routedNode
}

func (c pausedConn) Write(b []byte) (int, error) {
	for c.node.paused.Load() && !c.node.closed.Load() {
		time.Sleep(pauseStep)
	}
	return c.Conn.Write(b)
}

var routedJobs = []placement.Key{{Job: "api", Namespace: "prod"}, {Job: "api", Namespace: "test"}, {Job: "db"}, {Job: "pair"}, {Job: "no-instance"}, {Namespace: "prod"}}

// scrape returns one sample of some of a pod's series. They come in threes that are kin. Those of a pair need stand-ins.
func (c *routed) scrape(job placement.Key, pod int, t int64) (all []routedSample) {
	for id := range 12 {
		for _, name := range []string{"errors", "requests", "latency"} {
			b := labels.NewBuilder(labels.FromStrings("__name__", name, "id", fmt.Sprint(pod, "-", id)))
			b.Set("job", job.Job).Set("namespace", job.Namespace)
			if job.Job != "no-instance" {
				b.Set("instance", strconv.Itoa(pod))
			}
			if job.Job == "pair" {
				b.Set("cluster", "one").Set("__replica__", []string{"a", "b"}[id%2]).Set("quantile", "1")
			}
			if c.IntN(3) > 0 {
				all = append(all, routedSample{b.Labels(), t})
			}
		}
	}
	return all
}

func hasExemplar(series labels.Labels) bool {
	return series.Get("__name__") == "latency" && series.Get("job") == "db"
}

func bodyOf(some []routedSample) []byte {
	var request prompb.WriteRequest
	for _, s := range some {
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{Labels: prompb.FromLabels(s.series, nil), Samples: []prompb.Sample{{Timestamp: s.t, Value: 1}}})
	}
	for _, s := range some {
		if hasExemplar(s.series) { // It comes apart from its sample, as from Prometheus.
			exemplar := prompb.Exemplar{Labels: []prompb.Label{{Name: "trace_id", Value: "1"}}, Timestamp: s.t}
			request.Timeseries = append(request.Timeseries, prompb.TimeSeries{Labels: prompb.FromLabels(s.series, nil), Exemplars: []prompb.Exemplar{exemplar}})
		}
	}
	message, _ := request.Marshal()
	return snappy.Encode(nil, message)
}

func (n *routedNode) post(ctx context.Context, body []byte, backfill bool) *httptest.ResponseRecorder {
	reply, post := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(body))
	post.Header.Set("Content-Type", decode.MediaType)
	if backfill {
		n.router.ServeBackfill(reply, post)
	} else {
		n.router.ServeWrite(reply, post)
	}
	return reply
}

// send tries one node after another. It leaves a request behind that has had no answer for a second.
func (c *routed) send(some []routedSample, node int, backfill bool) {
	body, last := bodyOf(some), ""
	for tries := range 100 {
		ctx, leave := context.WithCancel(c.t.Context())
		replies := make(chan *httptest.ResponseRecorder, 1)
		c.behind.Go(func() { replies <- c.node(node+tries).post(ctx, body, backfill) })
		select {
		case reply := <-replies:
			leave()
			if last = reply.Body.String(); reply.Code != http.StatusServiceUnavailable {
				assert.Equal(c.t, http.StatusNoContent, reply.Code, last)
				c.acknowledge(some, backfill)
				return
			}
			time.Sleep(300 * time.Millisecond)
		case <-time.After(time.Second):
			leave()
		}
	}
	c.t.Error("no node takes a request:", last)
}

func (c *routed) acknowledge(some []routedSample, backfill bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range some {
		if c.written[s.series] == nil {
			c.written[s.series] = map[int64]bool{}
		}
		c.written[s.series][s.t] = true
	}
	if !backfill {
		c.sent = append(c.sent, some)
	}
}

// scatter sends the scrapes of some old pods and some new ones, cut at random as a Prometheus's queues do, over two seconds.
func (c *routed) scatter(senders *sync.WaitGroup, t int64, backfill bool) {
	var all []routedSample
	c.pods += 2
	for _, job := range routedJobs {
		for pod := max(c.pods-8, 0); pod < c.pods && !(backfill && job.Job == "pair"); pod++ { // A backfill keeps no sender.
			all = append(all, c.scrape(job, pod, t)...)
		}
	}
	queues := make([][]routedSample, 12)
	for _, s := range all {
		i := c.IntN(len(queues))
		queues[i] = append(queues[i], s)
	}
	for _, some := range queues {
		node, delay := c.IntN(len(c.nodes)), time.Duration(c.IntN(20))*100*time.Millisecond
		senders.Go(func() {
			time.Sleep(delay)
			c.send(some, node, backfill)
		})
	}
}

// race has senders write while something else happens. One node may be paused meanwhile, and then stays so.
func (c *routed) race(meanwhile func()) {
	var senders sync.WaitGroup
	for i := range int64(2) {
		c.scatter(&senders, time.Now().UnixMilli()+i, false)
	}
	if paused, delay := c.node(1+c.IntN(2)), time.Duration(c.IntN(3000))*time.Millisecond; delay < 2*time.Second {
		senders.Go(func() {
			time.Sleep(delay)
			paused.paused.Store(true)
		})
	}
	time.Sleep(time.Duration(c.IntN(1000)) * time.Millisecond)
	meanwhile()
	senders.Wait()
}

func (c *routed) resumeNodes() {
	for i := range c.nodes {
		c.node(i).paused.Store(false)
	}
	c.behind.Wait()
}

func (c *routed) importHistory() {
	c.t.Log("import")
	var senders sync.WaitGroup
	c.scatter(&senders, time.Now().Add(-5*time.Hour).UnixMilli(), true)
	senders.Wait()
}

// addWindows stands in for the planner, which has few choices in so small a cluster.
func (c *routed) addWindows() {
	c.t.Log("add windows")
	if !c.node(0).Watcher.Settings().HasRows {
		c.setMode(placement.Windows)
	}
	for range 4 {
		time.Sleep(time.Duration(c.IntN(400)) * time.Millisecond)
		var rows []*placement.Row
		for _, s := range c.Stores {
			r := s.Shard(settings.DecidingShard)
			if r == nil || !r.Status().Leader {
				continue
			}
			t := r.Table()
			for _, job := range routedJobs {
				if row, _ := t.Row(job.ID()); row != nil && row.Generations() < placement.MostGenerations/2 && c.IntN(2) == 0 {
					first := topology.Hash(c.Uint64N(math.MaxUint64 / 2))
					window := placement.Window{{First: first, Last: first + topology.Hash(c.Uint64N(math.MaxUint64/2))}}
					rows = append(rows, &placement.Row{ID: row.ID, Windows: append(slices.Clip(row.Windows), window), Quota: c.Int64N(2000)})
				}
			}
			_ = r.ChangeTable(c.t.Context(), t, t.With(rows, t.Terms)) // The planner may have been quicker.
		}
	}
}

func (c *routed) setMode(mode placement.Mode) {
	n := c.node(0)
	_, err := n.router.Admin().ChangeSettings(c.t.Context(), n.Watcher, admin.SettingsChange{Values: settings.Values{settings.PlacementName: int64(mode)}})
	require.NoError(c.t, err)
}

func (c *routed) changeMode() {
	c.t.Log("change the placement")
	if c.node(0).Watcher.Settings().Mode() == placement.Hash {
		c.setMode(placement.Windows)
	} else {
		c.setMode(placement.Hash)
	}
}

func (c *routed) split() {
	c.t.Log("split")
	c.SplitTo(c.t, len(c.Layout.Shards)+3)
}

// move has a store get its shards by checkpoints.
func (c *routed) move() {
	c.t.Log("replace a disk")
	c.Restart(c.t, c.IntN(len(c.Stores)), c.t.TempDir())
	c.awaitStores()
}

func (c *routed) awaitStores() {
	for _, s := range c.Stores {
		require.Eventually(c.t, func() bool { return s.Ready() == nil }, 2*time.Minute, 100*time.Millisecond)
	}
}

func (c *routed) restartNode() {
	c.t.Log("restart a query node")
	c.nodes[1+c.IntN(2)].Swap(c.startNode()).close()
}

// deleteSome deletes one of each three kin, or all, and then has old requests arrive again.
func (c *routed) deleteSome() {
	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "id", fmt.Sprintf(".*%d", c.IntN(10)))}
	if c.IntN(2) == 0 {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, "__name__", "errors"))
	}
	c.t.Log("delete", matchers)
	var lookup wire.Encoder
	plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: [][]*labels.Matcher{matchers}, MinT: math.MinInt64, MaxT: math.MaxInt64}).Encode(&lookup)
	_, err := c.node(0).router.Admin().DeleteSeries(c.t.Context(), lookup.B)
	require.NoError(c.t, err)
	maps.DeleteFunc(c.written, func(series labels.Labels, _ map[int64]bool) bool {
		return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Get(m.Name)) })
	})
	c.addWindows()
	for range min(len(c.sent), 10) {
		c.node(0).post(c.t.Context(), bodyOf(c.sent[c.IntN(len(c.sent))]), false)
	}
}

// expire has some series pass retention, and go from the shards. The next senders write them again.
func (c *routed) expire() {
	c.t.Log("expire")
	c.resumeNodes()
	var old []routedSample
	for _, job := range routedJobs[:2] {
		old = append(old, c.scrape(job, c.pods+1, time.Now().Add(time.Hour-c.node(0).Watcher.Settings().Retention).UnixMilli())...)
	}
	c.send(old, 0, true)
	for _, s := range old {
		delete(c.written, s.series)
	}
	c.addWindows()
	for i := range c.nodes {
		c.node(i).close()
	}
	for range 3 {
		for _, s := range c.Stores {
			s.Stop()
		}
		time.Sleep(20 * time.Hour)
		for i, s := range c.Stores {
			c.Restart(c.t, i, s.Folder)
		}
		c.awaitStores()
		time.Sleep(5 * time.Second)
	}
	c.startNodes()
	for _, r := range c.Stores[0].Shards() {
		require.Eventually(c.t, func() bool {
			view := r.Samples().View()
			defer view.Close()
			return !slices.ContainsFunc(old, func(s routedSample) bool {
				_, has := view.Lookup(new(samples.DigestOf(samples.AppendKey(nil, s.series))))
				return has
			})
		}, time.Minute, time.Second)
	}
}

func (c *routed) ask(text string) promql.Matrix {
	now := time.Now().UnixMilli()
	request := query.Request{Text: text, Start: now, End: now, Options: query.Options{Strong: true, NoStore: true}}
	result, err := c.node(0).Query(c.t.Context(), request, nil)
	for tries := 0; err != nil && tries < 30; tries++ {
		time.Sleep(time.Second)
		result, err = c.node(0).Query(c.t.Context(), request, nil)
	}
	require.NoError(c.t, err)
	return result.Value.(promql.Matrix)
}

func (c *routed) check() {
	read := map[labels.Labels]map[int64]bool{}
	for _, s := range slices.Concat(c.ask(`{id!="",job!="pair"}[30d]`), c.ask(`{id!="",__replica__=~"a|b"}[30d]`)) {
		require.Nil(c.t, read[s.Metric], "%s is read twice", s.Metric)
		read[s.Metric] = map[int64]bool{}
		for _, p := range s.Floats {
			read[s.Metric][p.T] = true
		}
		require.Len(c.t, read[s.Metric], len(s.Floats))
		require.Equal(c.t, c.written[s.Metric], read[s.Metric], s.Metric.String())
	}
	require.Len(c.t, slices.Collect(maps.Keys(read)), len(c.written))

	homes, exemplars := map[samples.Placed]int{}, map[routedSample]bool{}
	for _, r := range c.Stores[0].Shards() {
		require.Eventually(c.t, func() bool { _, err := r.ReadIndex(c.t.Context()); return err == nil }, time.Minute, 10*time.Millisecond)
		querier, err := r.Samples().Querier(math.MinInt64, math.MaxInt64)
		require.NoError(c.t, err)
		set := querier.Select(c.t.Context(), false, nil, labels.MustNewMatcher(labels.MatchNotEqual, "id", ""))
		for set.Next() {
			kin := samples.PlacedOf(samples.AppendKey(nil, set.At().Labels()))
			if home, seen := homes[kin]; seen {
				require.Equal(c.t, home, r.ID, "the kin of %s are on two shards", set.At().Labels())
			}
			homes[kin] = r.ID
		}
		require.NoError(c.t, set.Err())
		require.NoError(c.t, querier.Close())
		for item := range r.Exemplars().All() {
			exemplars[routedSample{samples.KeyLabels(item.Series), item.T}] = true
		}
	}
	for series, times := range c.written {
		for t := range times {
			require.True(c.t, !hasExemplar(series) || t < c.wentBackAt || exemplars[routedSample{series, t}], "%s has lost an exemplar", series)
		}
	}
}
