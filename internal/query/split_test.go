package query

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// A splitNode reads and writes.
type splitNode struct {
	*Node
	t      *testing.T
	router *ingest.Router
}

func startSplitNode(t *testing.T, c *storetest.Cluster) splitNode {
	peers := c.Peers("query-0")
	n := New(Config{Name: "query-0", Topology: c.Layout, Peers: peers, Server: transport.NewServer(c.Identity("query-0")), CacheBytes: 1 << 24, Now: time.Now})
	router := ingest.New(ingest.Config{
		Splits: n, Settings: n.Settings, Holders: n.Holders, Histories: n, Peers: peers, Pool: budget.NewPool("query-0", 64<<20), Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(func() {
		c.Heal()
		router.Close()
		n.Close()
		peers.Close()
	})
	require.Eventually(t, n.Ready, time.Minute, 10*time.Millisecond)
	return splitNode{n, t, router}
}

// write gives so many series of a metric a 1, from the first on.
func (n splitNode) write(metric string, first, series int, at time.Time) {
	var request prompb.WriteRequest
	for i := range series {
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
			Labels:  []prompb.Label{{Name: "__name__", Value: metric}, {Name: "i", Value: fmt.Sprint(first + i)}},
			Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: 1}},
		})
	}
	message, err := request.Marshal()
	assert.NoError(n.t, err)
	_, err = n.router.Record(tenant.Scope{}, message, time.Now())
	assert.NoError(n.t, err)
}

// splitAway splits each of six shards, and returns once the children have left their parents' stores for the other three.
func splitAway(t *testing.T, c *storetest.Cluster, n *Node) {
	next, err := c.Layout.SplitTo(12)
	require.NoError(t, err)
	for child := 6; child < 12; child++ {
		next.Shards[child] = next.Shards[(next.SplitOf(child).Parent+3)%6]
	}
	next.Record(c.Layout)
	n.SetTopology(next)
	c.SetTopology(t, next)
	c.AwaitSplits(t)
	for _, s := range c.Stores {
		require.Eventually(t, func() bool { return len(s.Shards()) == 6 }, 2*time.Minute, 10*time.Millisecond)
	}
}

// underTraffic calls split amid writes and reads of every kind. None may fail, wait long, or count a series twice or not at all.
func (n splitNode) underTraffic(split func()) {
	const old, perWrite = 300, 20
	t, at := n.t, time.Now().Truncate(time.Second)
	n.write("old", 0, old, at)
	time.Sleep(5 * time.Second)
	generation := n.View().Generation
	var all sync.WaitGroup
	var stop atomic.Bool
	var written atomic.Int64
	repeat := func(do func(*rand.Rand)) {
		all.Go(func() {
			for random := rand.New(rand.NewPCG(1, 2)); !stop.Load() && !t.Failed(); time.Sleep(time.Duration(random.IntN(50)) * time.Millisecond) {
				began := time.Now()
				do(random)
				assert.Less(t, time.Since(began), 2*time.Second)
			}
		})
	}
	repeat(func(*rand.Rand) {
		n.write("m", int(written.Load()), perWrite, at)
		written.Add(perWrite)
	})
	for _, o := range []Options{{}, {NoStore: true}, {Strong: true}, {Strong: true, Rule: true}} {
		repeat(func(random *rand.Rand) {
			o.Linger = time.Duration(random.IntN(100)) * time.Millisecond
			ask := func(text string) float64 {
				result, err := n.Query(t.Context(), Request{Text: text, Start: at.UnixMilli(), Options: o}, nil)
				if !assert.NoError(t, err, "%+v", o) {
					return 0
				}
				return result.Value.(promql.Vector)[0].F
			}
			assert.EqualValues(t, old, ask("count(old)"))
			assert.InDelta(t, 1, ask(inTwoStages+" or vector(1)"), 1e-9)
			before := written.Load()
			count := int64(ask("count(m) or vector(0)"))
			assert.True(t, count <= written.Load()+perWrite && (!o.Strong || count >= before), "%d series after %d", count, before)
		})
	}
	func() {
		defer all.Wait()
		defer stop.Store(true)
		split()
		time.Sleep(time.Second)
	}()
	require.EqualValues(t, written.Load(), valueAt(t, n.Node, "count(m)", at, Options{Strong: true}))
	require.Equal(t, generation, n.View().Generation, "it has dropped its cache")
}

// The node never gets the topology that has them.
func TestDozensOfSplitsInARowFailNoReadOrWrite(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := storetest.Start(t)
		n := startSplitNode(t, c)
		keepBusy(t, n.Node)
		n.underTraffic(func() { c.SplitTo(t, 30) })
		require.Equal(t, 30, n.Layout().Len())
	})
}

func TestChildrenThatLeaveAtOnceFailNoReadOrWrite(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c, at := storetest.StartStores(t, 6), time.Now().Add(time.Minute)
		n := startSplitNode(t, c)
		n.underTraffic(func() { splitAway(t, c, n.Node) })
		require.EqualValues(t, 300, valueAt(t, startSplitNode(t, c).Node, "count(old)", at, Options{}), "on a node that starts afterwards")
	})
}

func TestCachedStepsOutliveASplitUntilAChildWritesIntoThem(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := storetest.Start(t)
		n, end := startSplitNode(t, c), time.Now().Add(-5*time.Minute).Truncate(time.Minute)
		n.write("m", 0, 100, end.Add(-time.Minute))
		time.Sleep(5 * time.Second)
		ask := func() *Result {
			result, err := n.Query(t.Context(), Request{Text: "count(m)", Start: end.UnixMilli() - 60_000, End: end.UnixMilli(), Step: 1000}, nil)
			require.NoError(t, err)
			return result
		}
		before, ends := ask(), n.View().Frontier.Ends()
		c.SplitTo(t, 6)
		time.Sleep(5 * time.Second)
		after := ask()
		require.Equal(t, before.Table, after.Table)
		require.Equal(t, []any{6, int64(0)}, []any{after.Stats.Shards, after.Stats.Fragments})
		require.GreaterOrEqual(t, after.SealedThrough, before.SealedThrough)
		require.True(t, startSplitNode(t, c).View().Reaches(ends), "a file of the cache from before the split")

		for series := 100; series < 110; series++ {
			n.write("m", series, 1, end)
			time.Sleep(5 * time.Second)
			require.EqualValues(t, series+1, ask().Table.Rows[0].Floats[60])
		}
	})
}

func TestAQueryKeepsItsPinWhileTheChildrenStayAndBeginsAgainOnceTheyLeave(t *testing.T) {
	for name, leave := range map[string]bool{"stay": false, "leave": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				c, at := storetest.StartStores(t, 6), time.Now()
				n := startSplitNode(t, c)
				n.write("m", 0, 100, at)
				time.Sleep(5 * time.Second)
				lookup, err := n.Begin(t.Context(), 0, at.UnixMilli(), Options{Strong: true}, nil)
				require.NoError(t, err)
				meanwhile(t, time.Second, func() {
					n.write("m", 100, 50, at)
					if leave {
						splitAway(t, c, n.Node)
					} else {
						c.SplitTo(t, 15)
					}
					n.write("m", 150, 50, at)
				})
				account := budget.NewPool("query-0", 1<<30).Open()
				defer account.Close()
				result, err := n.Query(t.Context(), Request{Text: "count(m)", Start: at.UnixMilli(), Options: Options{NoStore: true, Linger: 15 * time.Second}}, account)
				require.NoError(t, err)
				want := map[bool][]float64{false: {100, 0}, true: {200, 1}}[leave]
				require.Equal(t, want, []float64{result.Value.(promql.Vector)[0].F, testutil.ToFloat64(n.repinned)})

				values, err := root.LookUp(t.Context(), plan.SendLabelValues, plan.Lookup{Name: "i", MaxT: at.UnixMilli()}, root.Sources{Stores: lookup}, nil)
				require.NoError(t, err)
				require.Len(t, values.Rows, int(want[0]))
			})
		})
	}
}

func TestAStrongLookUpBeginsWhileShardsSplit(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c, n := start(t)
		meanwhile(t, 0, func() { c.SplitTo(t, 6) })
		for shards := 0; shards < 6; time.Sleep(10 * time.Millisecond) {
			read, err := n.Begin(t.Context(), 0, time.Now().UnixMilli(), Options{Strong: true}, nil)
			require.NoError(t, err)
			shards = read.Shards()
		}
	})
}
