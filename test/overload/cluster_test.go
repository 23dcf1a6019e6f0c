// Package overload holds the read path to promise 8, on a fake clock.
//
// The query nodes are the real ones, with their caches and their admission control. So are the calls
// between nodes, and each store's queue. Only the scans are a model: one holds a core and sleeps for the
// price that its selector names. So the capacity is known exactly, and minutes of overload take a second.
package overload

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/store/sched"
)

const (
	stores = 6
	cores  = 4 // of each store

	roundTrip = 300 * time.Microsecond
	// To select a scan's series takes selectTime, and its units take about unitTime each.
	selectTime, unitTime = 100 * time.Microsecond, 10 * time.Millisecond
	// followerShare is the part of its price that a scan adds to another's pass.
	followerShare = 0.1
)

// simulate runs a test beside a cluster with empty caches. All query nodes are in one zone, so that they compete for its stores.
// The other zones lag, so they are asked only as a hedge.
func simulate(t *testing.T, queryNodes int, test func(*testing.T, *load)) {
	simulateWithLag(t, queryNodes, 2*time.Second, test)
}

func simulateWithLag(t *testing.T, queryNodes int, lag time.Duration, test func(*testing.T, *load)) {
	bubble.Test(t, func(t *testing.T) {
		l := &load{t: t, faults: new(faults)}
		t.Cleanup(func() {
			time.Sleep(time.Hour) // for computations that have outlived their clients
			require.Zero(t, l.uncharged.Load())
		})
		layout, err := topology.New(stores, queryNodes)
		require.NoError(t, err)
		for i := range layout.Nodes {
			n := &layout.Nodes[i]
			if n.RPC = n.Name; n.Role == topology.Query {
				n.Zone = layout.Nodes[0].Zone
			}
		}
		var network transporttest.Network
		for _, n := range layout.Nodes {
			switch {
			case n.Role == topology.Query:
				l.nodes = append(l.nodes, l.startQueryNode(n, layout, &network))
			case n.Zone == layout.Nodes[0].Zone:
				join(t, n, layout, &network, func(server *transport.Server, peers *transport.Peers) { startStore(t, server, peers, 0, l.faults) })
			default:
				join(t, n, layout, &network, func(server *transport.Server, peers *transport.Peers) { startStore(t, server, peers, lag, l.faults) })
			}
		}
		for _, node := range l.nodes {
			require.Eventually(t, node.Ready, time.Minute, time.Second)
		}
		l.began = time.Now()
		test(t, l)
	})
}

// join puts a node on the network, once start has given it its handlers.
func join(t *testing.T, n topology.Node, layout *topology.Topology, network *transporttest.Network, start func(*transport.Server, *transport.Peers)) (leave func()) {
	id := transport.Identity{Node: n.Name, Role: n.Role, Version: new(version.InForce)}
	id.Version.Resume(version.Newest, nil)
	server, peers := transport.NewServer(id), transport.NewPeers(id, layout)
	peers.Dial = network.Dial
	leave = sync.OnceFunc(func() {
		server.Close()
		peers.Close()
	})
	t.Cleanup(leave)
	start(server, peers)
	go server.Serve(network.Listen(n.RPC))
	return leave
}

func (l *load) startQueryNode(n topology.Node, layout *topology.Topology, network *transporttest.Network) (node *query.Node) {
	leave := join(l.t, n, layout, network, func(server *transport.Server, peers *transport.Peers) {
		node = query.New(query.Config{Name: n.Name, Topology: layout, Peers: peers, Server: server, CacheBytes: 1 << 30, Timeout: 2 * time.Minute, Now: time.Now})
	})
	running, cancel := context.WithCancel(context.Background())
	var persisting sync.WaitGroup
	if l.folder != "" {
		dir, build := filepath.Join(l.folder, n.Name), fmt.Sprint("build-", len(l.upgrades))
		persisting.Go(func() { node.PersistCache(running, dir, build, slog.New(slog.DiscardHandler)) })
	}
	stop := sync.OnceFunc(func() {
		cancel()
		persisting.Wait()
		node.Close()
	})
	l.t.Cleanup(stop)
	l.upgrades = append(l.upgrades, func() *query.Node {
		stop()
		leave()
		return l.startQueryNode(n, layout, network)
	})
	return node
}

// faults befall all stores.
type faults struct {
	lost atomic.Bool // none of their replicas serves
	// mostScans is how many scans a store has memory for, unless it is 0.
	mostScans atomic.Int64
	noMemory  atomic.Bool // for any heavy scan
	// machine, unless it is nil, has a token for each of the cores that all stores share.
	machine atomic.Pointer[chan struct{}]
}

type store struct {
	*faults
	scans atomic.Int64
	queue *sched.Queue[*scan]
	busy  chan struct{} // has a token for each core that is in use
	lag   time.Duration
}

func startStore(t *testing.T, server *transport.Server, peers *transport.Peers, lag time.Duration, faults *faults) {
	s := &store{faults: faults, busy: make(chan struct{}, cores), lag: lag}
	s.queue = sched.New(sched.Config[*scan]{Cores: cores, Run: s.run})
	t.Cleanup(s.queue.Close)
	server.HandleNamed(feed.Method, feed.NewPublisher(s, time.Now).Serve)
	server.Share(feed.Method)
	scatter.New(peers, nil).Serve(server, nil, s.answer)
	scatter.ServePutOff(server, s.queue.PutOff)
}

// Report tells of senders that never stop, and whose samples are up to five seconds old.
func (s *store) Report(since map[int]int64) (replicas []feed.Replica) {
	now := time.Now().Add(-s.lag).UnixMilli()
	seal := now - (2 * time.Hour).Milliseconds()
	for shard := range since {
		replicas = append(replicas, feed.Replica{
			Shard: shard, Progress: feed.Progress{Serving: !s.lost.Load(), SafeTime: now, Lag: s.lag.Milliseconds(), Seal: seal, Settled: seal},
			Changes: []feed.Change{{MinT: now - 5000, MaxT: now, Stamp: now - 1}},
		})
	}
	return replicas
}

func (*store) HearClocks(string, feed.Clocks)          {}
func (*store) HearWrites(feed.Writes)                  {}
func (*store) LearnSettings(settings.Settings)         {}
func (*store) Settings() (settings.Settings, []string) { return settings.Settings{}, nil }

type scan struct{ unitPrice time.Duration }

func (*scan) Failed() bool   { return false }
func (*scan) Parallel() bool { return true }
func (*scan) Workers() int   { return cores }

func (s *store) compute(d time.Duration) {
	s.busy <- struct{}{}
	if machine := s.machine.Load(); machine != nil {
		*machine <- struct{}{}
		defer func() { <-*machine }()
	}
	time.Sleep(d)
	<-s.busy
}

func (s *store) run(from, to int, scans ...*scan) {
	s.compute(time.Duration(float64(scans[0].unitPrice) * float64(to-from) * (1 + followerShare*float64(len(scans)-1))))
}

// answer gives each shard one series, which is 1 at every step.
func (s *store) answer(ctx context.Context, job scatter.Job, shards []scatter.Shard, _ *budget.Account) (result scatter.Scan, _ error) {
	time.Sleep(roundTrip)
	f, err := plan.DecodeFragment(job.Fragment)
	if err != nil {
		return result, err
	}
	if f.Cap.Candidates > 0 { // The series are far too many for queries to share their rows.
		result.Count, result.Price.Series, result.Size = &cardinality.Count{Stores: 1}, 1e6, scatter.Light
		for _, shard := range shards {
			result.Count.Shards.Add(shard.ID)
		}
		return result, nil
	}
	work, err := workOf(f)
	if err != nil {
		return result, err
	}
	if job.Ticket.Class >= scatter.Heavy {
		defer s.scans.Add(-1)
		if most := s.mostScans.Load(); s.scans.Add(1) > most && most > 0 || s.noMemory.Load() {
			return result, failure.New(failure.Busy, "no memory")
		}
	}
	result.AsOf = time.Now().Add(-s.lag).UnixMilli()
	ran, err := s.queue.Do(ctx, job.Ticket, func() (sched.Work[*scan], error) {
		s.compute(selectTime)
		return work, nil
	})
	if result.Size, result.Worked = ran.Size, ran.Worked; err != nil {
		return result, err
	}
	result.Partial, result.Price.CPU = partial.New(partial.Spec{Op: partial.Sum, Grid: f.Grid}, nil), work.Cost.Seconds()
	for _, shard := range shards {
		result.Partial.Shards.Add(shard.ID)
	}
	group, err := result.Partial.Group(labels.EmptyLabels())
	if err != nil {
		return result, err
	}
	return result, result.Partial.AddFloats(group, 0, slices.Repeat([]float64{float64(len(shards))}, f.Grid.Len))
}

// workOf prices a fragment by its selector's label "price", which is for one store and a whole panel, or for an instant.
func workOf(f *plan.Fragment) (work sched.Work[*scan], err error) {
	var matchers []*labels.Matcher
	f.Root.Walk(f.Grid, func(n *plan.Node, _ steps.Grid) {
		if n.Kind == plan.Scan {
			matchers = f.Matchers(n)
		}
	})
	price := matchers[slices.IndexFunc(matchers, func(m *labels.Matcher) bool { return m.Name == "price" })]
	work.Cost, err = time.ParseDuration(price.Value)
	if f.Grid.Step > 0 {
		work.Cost, work.Pass = work.Cost*time.Duration(f.Grid.Len)/panelSteps, fmt.Sprint(matchers, f.Grid)
	}
	work.Units = 1 + int(work.Cost/unitTime)
	work.Scan = &scan{work.Cost / time.Duration(work.Units)}
	return work, err
}
