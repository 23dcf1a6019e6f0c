package ingest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// A strainedNode is a query node whose want of cores a test sets.
type strainedNode struct {
	*cluster
	coreWait   atomic.Int64 // each message from a store is held up three times as long
	cutOff     atomic.Bool  // from the stores
	deaf       atomic.Bool  // to the other query node
	starvation atomic.Int64 // calls of Starved
}

type heldConn struct {
	net.Conn
	hold func()
}

func (c heldConn) Read(b []byte) (int, error) {
	defer c.hold()
	return c.Conn.Read(b)
}

type heldListener struct {
	net.Listener
	hold func()
}

func (l heldListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return heldConn{conn, l.hold}, err
}

func sleepWhile(held *atomic.Bool) {
	for held.Load() {
		time.Sleep(10 * time.Millisecond)
	}
}

// A pair is two query nodes on the same stores, each with a sender of its own.
type pair struct {
	slow, helper *strainedNode

	mu   sync.Mutex
	sent int
	want map[string][]float64
}

func startPair(t *testing.T, configureHelper func(*Config)) *pair {
	return startPairWith(t, func(*Config) {}, configureHelper)
}

func startPairWith(t *testing.T, configureSlow, configureHelper func(*Config)) *pair {
	stores := storetest.Start(t)
	layout, err := topology.New(3, 2)
	require.NoError(t, err)
	layout.Cluster = stores.Layout.Cluster
	for i := range layout.Nodes {
		layout.Nodes[i].RPC = layout.Nodes[i].Name
	}
	start := func(name string, configure func(*Config)) *strainedNode {
		n := &strainedNode{cluster: &cluster{Cluster: stores, t: t, pool: budget.NewPool(name, 256<<20)}}
		id := transport.Identity{Cluster: layout.Cluster, Role: topology.Query, Node: name}
		server, peers := transport.NewServer(id), transport.NewPeers(id, layout)
		peers.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := stores.Network.Dial(ctx, address)
			if node, _ := layout.Node(address); err != nil || node.Role == topology.Query {
				return conn, err
			}
			return heldConn{conn, func() {
				time.Sleep(3 * time.Duration(n.coreWait.Load()))
				sleepWhile(&n.cutOff)
			}}, nil
		}
		var waits, waited atomic.Int64
		config := Config{
			Shards: 3, Holders: func(id int) []string { return layout.Shards[id] }, Peers: peers, Pool: n.pool, HA: defaultHALabels, Logger: slog.New(slog.DiscardHandler),
			Name: name, Server: server, Topology: func() *topology.Topology { return layout }, Starved: func() { n.starvation.Add(1) },
			CoreWaits: func() (uint64, time.Duration) {
				return uint64(waits.Add(1)), time.Duration(waited.Add(n.coreWait.Load()))
			},
		}
		configure(&config)
		n.router = New(config)
		listener := stores.Network.Listen(name)
		go func() { _ = server.Serve(heldListener{listener, func() { sleepWhile(&n.deaf) }}) }()
		t.Cleanup(func() {
			n.cutOff.Store(false)
			n.deaf.Store(false)
			n.router.Close()
			server.Close()
			peers.Close()
			time.Sleep(time.Second)
			require.Zero(t, n.pool.Used())
		})
		return n
	}
	return &pair{slow: start("query-0", configureSlow), helper: start("query-1", configureHelper), want: map[string][]float64{}}
}

// send makes a request of a sender's size, with a series of its own.
func (p *pair) send(to *strainedNode, more ...prompb.TimeSeries) *httptest.ResponseRecorder {
	p.mu.Lock()
	p.sent++
	instance := fmt.Sprint(p.sent)
	series := point(instance, 0, 0)
	series.Samples = nil
	for i := range bulkSamples {
		series.Samples = append(series.Samples, prompb.Sample{Timestamp: time.Now().UnixMilli() - int64(bulkSamples-i), Value: 1 / float64(i+3)})
		p.want[instance] = append(p.want[instance], 1/float64(i+3))
	}
	p.mu.Unlock()
	return to.write(append(more, series)...)
}

// run has some nodes each get four requests a second, which must succeed. It returns the longest that one took.
func (p *pair) run(t *testing.T, length time.Duration, nodes ...*strainedNode) time.Duration {
	var senders sync.WaitGroup
	var mu sync.Mutex
	var took []time.Duration
	var replies []*httptest.ResponseRecorder
	for range length / (250 * time.Millisecond) {
		for _, n := range nodes {
			senders.Go(func() {
				began := time.Now()
				reply := p.send(n)
				mu.Lock()
				defer mu.Unlock()
				took, replies = append(took, time.Since(began)), append(replies, reply)
			})
		}
		time.Sleep(250 * time.Millisecond)
	}
	senders.Wait()
	for _, reply := range replies {
		requireStatus(t, 204, reply)
		require.Equal(t, []string{fmt.Sprint(bulkSamples)}, reply.Header().Values(samplesWrittenHeader))
	}
	return slices.Max(took)
}

func (n *strainedNode) handedOff(outcome string) int {
	return int(testutil.ToFloat64(n.router.metrics.handedOff.WithLabelValues(outcome)))
}

// strain returns once the slow node hands most of its requests off.
func (p *pair) strain(t *testing.T) {
	p.slow.coreWait.Store(int64(10 * time.Millisecond))
	p.slow.router.handoff.share = 0.8 // which spares the time that it takes to rise
	p.run(t, 3*time.Second, p.slow, p.helper)
	require.NotZero(t, p.slow.handedOff("answered"))
}

func TestANodeHandsRequestsOffForAsLongAsItIsShortOfCores(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := startPair(t, func(*Config) {})
		p.run(t, 3*time.Second, p.slow, p.helper)
		require.Zero(t, p.slow.handedOff("answered"))

		p.slow.coreWait.Store(int64(10 * time.Millisecond))
		p.run(t, 12*time.Second, p.slow, p.helper)
		before := p.slow.handedOff("answered")
		require.Greater(t, before, 15)
		for range 3 {
			reply := p.send(p.slow, point("ahead", time.Now().Add(time.Hour).UnixMilli(), 1))
			requireStatus(t, 400, reply)
			require.Equal(t, []string{"too_new=1"}, reply.Header().Values(RefusedHeader))
			require.Contains(t, reply.Body.String(), `instance="ahead"`)
		}
		require.Greater(t, p.slow.handedOff("answered"), before)

		p.slow.coreWait.Store(0)
		p.run(t, 20*time.Second, p.slow, p.helper)
		before = p.slow.handedOff("answered")
		p.run(t, 3*time.Second, p.slow, p.helper)
		require.Equal(t, before, p.slow.handedOff("answered"))
		require.Zero(t, p.slow.handedOff("taken_back")+p.helper.handedOff("answered"))
		p.slow.requireStored(p.want)
	})
}

func TestARequestIsTakenBackFromAHelperThatFails(t *testing.T) {
	for name, c := range map[string]struct {
		fail    func(*strainedNode)
		longest time.Duration
	}{
		"paused":              {func(n *strainedNode) { n.deaf.Store(true) }, 1500 * time.Millisecond},
		"cut from the stores": {func(n *strainedNode) { n.cutOff.Store(true) }, handOffPatience + time.Second},
		"stopping":            {func(n *strainedNode) { n.router.Close() }, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p := startPair(t, func(*Config) {})
				p.strain(t)
				c.fail(p.helper)
				require.Less(t, p.run(t, time.Second, p.slow), c.longest)
				taken := p.slow.handedOff("taken_back")
				require.NotZero(t, taken)
				p.run(t, 3*time.Second, p.slow)
				require.Equal(t, taken, p.slow.handedOff("taken_back"))
				p.slow.requireStored(p.want)
			})
		})
	}
}

// A sample stops being too new, so a helper that wakes could store one for which its sender has had a 400.
func TestNoSampleIsRefusedForGoodWhileAHelperMayStoreIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := startPair(t, func(*Config) {})
		p.strain(t)
		p.helper.deaf.Store(true)
		var reply *httptest.ResponseRecorder
		for tries := 0; p.slow.handedOff("taken_back") == 0 && tries < 3; tries++ {
			reply = p.send(p.slow, point("ahead", time.Now().Add(time.Hour).UnixMilli(), 1))
		}
		requireStatus(t, 503, reply)
	})
}

func TestAHelperThatComesBackUndoesNoDeletion(t *testing.T) {
	all := []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "instance", "")}
	var lookup wire.Encoder
	plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: [][]*labels.Matcher{all}, MaxT: 1 << 50}).Encode(&lookup)
	for name, deaf := range map[string]bool{"cut from the stores": false, "and then from the other node": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p := startPair(t, func(*Config) {})
				p.strain(t)
				p.helper.cutOff.Store(true)
				time.AfterFunc(600*time.Millisecond, func() { p.helper.deaf.Store(deaf) })
				p.run(t, time.Second, p.slow)
				if deaf {
					time.Sleep(handOffPatience)
				}
				deleted, err := p.slow.router.admin.DeleteSeries(t.Context(), lookup.B)
				require.NoError(t, err)
				require.EqualValues(t, p.sent, deleted)

				p.helper.cutOff.Store(false)
				time.Sleep(time.Second)
				deleted, err = p.slow.router.admin.DeleteSeries(t.Context(), lookup.B)
				require.NoError(t, err)
				require.Zero(t, deleted)
			})
		})
	}
}

func TestOnlyANodeThatTakesWritesInTheSameWayHelps(t *testing.T) {
	for name, configure := range map[string]func(*Config){
		"kept for reads":    func(*Config) {},
		"other HA labels":   func(c *Config) { c.HA = nil },
		"with tenants":      func(c *Config) { c.Tenants = noTenants{} },
		"as short of cores": func(*Config) {},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p := startPair(t, configure)
				p.slow.coreWait.Store(int64(10 * time.Millisecond))
				nodes := []*strainedNode{p.slow, p.helper}
				switch name {
				case "kept for reads":
					nodes = nodes[:1]
				case "as short of cores":
					p.helper.coreWait.Store(int64(6 * time.Millisecond))
				}
				p.run(t, 6*time.Second, nodes...)
				require.Zero(t, p.slow.handedOff("answered")+p.slow.handedOff("taken_back"))
			})
		})
	}
}

func TestWritesAreStarvedOnlyIfTheyAreSlowForWantOfCores(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := startPair(t, func(*Config) {})
		p.slow.coreWait.Store(int64(2 * longCoreWait))
		require.Less(t, p.run(t, 3*time.Second, p.slow), slowWrite)

		p.slow.coreWait.Store(0)
		p.slow.cutOff.Store(true)
		time.AfterFunc(time.Second, func() { p.slow.cutOff.Store(false) })
		require.Greater(t, p.run(t, 3*time.Second, p.slow), slowWrite)
		require.Zero(t, p.slow.starvation.Load())

		p.slow.coreWait.Store(int64(20 * longCoreWait))
		p.run(t, 3*time.Second, p.slow)
		require.NotZero(t, p.slow.starvation.Load())
	})
}

func TestANodeThatStandsStillHandsOffBeforeAnyOfItsRequestsEnds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := startPair(t, func(*Config) {})
		p.slow.coreWait.Store(int64(10 * time.Millisecond))
		p.slow.cutOff.Store(true)
		answered := make(chan int, 1)
		time.AfterFunc(6*time.Second, func() {
			answered <- p.slow.handedOff("answered")
			p.slow.cutOff.Store(false)
		})
		p.run(t, 6*time.Second, p.slow, p.helper)
		require.NotZero(t, <-answered)
	})
}
