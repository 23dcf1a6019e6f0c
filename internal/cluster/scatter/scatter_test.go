package scatter

import (
	"context"
	"fmt"
	"net"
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
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/test/known"
)

// A behaviour is how a store of the test cluster treats its calls.
type behaviour func(store int) Scanner

// paused stands for a store that accepts connections and says nothing.
var paused Scanner

// working answers 1 at the step of each shard, so the sum shows how often each counted.
func working(_ context.Context, job Job, shards []Shard, _ *budget.Account) (Scan, error) {
	p := partial.New(partial.Spec{Op: partial.Sum, Grid: steps.Grid{Step: 1, Len: int(job.Fragment[0])}}, nil)
	group, err := p.Group(labels.EmptyLabels())
	for _, shard := range shards {
		p.Shards.Add(shard.ID)
		if err == nil {
			err = p.AddFloats(group, shard.ID, []float64{1})
		}
	}
	return Scan{Answer: cardinality.Answer{Partial: p, Price: cardinality.Price{Series: float64(len(shards))}}}, err
}

func failing(kind failure.Kind) Scanner {
	return func(context.Context, Job, []Shard, *budget.Account) (Scan, error) {
		return Scan{}, failure.New(kind, "no")
	}
}

type cluster struct {
	root    *Scatterer
	another func(transport.Identity) *Scatterer
	view    *feed.View
	// resume has a store that was paused begin to serve.
	resume func(store int, scan Scanner)
}

// start runs stores inside a bubble. The view calls them all fit, as it
// would in the first moment of a fault.
func start(t *testing.T, stores int, behave behaviour) cluster {
	return startAt(t, version.Newest, stores, behave)
}

func startAt(t *testing.T, v version.Cluster, stores int, behave behaviour) cluster {
	inForce := new(version.InForce)
	require.NoError(t, inForce.Raise(v))
	layout, err := topology.New(stores, 1)
	require.NoError(t, err)
	var network transporttest.Network
	listeners := make([]net.Listener, stores)
	for i := range listeners {
		layout.Nodes[i].RPC = layout.Nodes[i].Name
		listeners[i] = network.Listen(layout.Nodes[i].RPC)
		t.Cleanup(func() { listeners[i].Close() })
	}
	scatterer := func(id transport.Identity) *Scatterer {
		id.Version = inForce
		peers := transport.NewPeers(id, layout)
		peers.Dial = network.Dial
		t.Cleanup(peers.Close)
		return New(peers, nil)
	}
	serve := func(i int, scan Scanner) {
		id := transport.Identity{Node: layout.Nodes[i].Name}
		server := transport.NewServer(id)
		scatterer(id).Serve(server, nil, scan)
		t.Cleanup(server.Close)
		go server.Serve(listeners[i])
	}
	for i := range listeners {
		if scan := behave(i); scan != nil {
			serve(i, scan)
		}
	}
	return cluster{root: scatterer(transport.Identity{Node: "query-0"}), another: scatterer, view: viewOf(layout), resume: serve}
}

func viewOf(layout *topology.Topology) *feed.View {
	view := &feed.View{Layout: topology.FirstLayout(len(layout.Shards))}
	for _, names := range layout.Shards {
		var holders []feed.Holder
		for _, name := range names {
			holders = append(holders, feed.Holder{Store: name, Fit: true})
		}
		view.Shards = append(view.Shards, holders)
	}
	return view
}

// job returns a small job, or one so large that it goes by way of mergers, if there are enough shards.
func (c cluster) job(large bool) Job {
	fragment := []byte{byte(len(c.view.Shards))}
	if large {
		fragment = slices.Repeat(fragment, largeFragment+1)
	}
	return Job{Fragment: fragment}
}

func (c cluster) run(ctx context.Context, large bool) (Result, error) {
	return c.root.Run(ctx, c.job(large), c.view, nil)
}

func requireEachShardOnce(t *testing.T, c cluster, large bool) Result {
	result, err := c.run(t.Context(), large)
	require.NoError(t, err)
	table, err := result.Partial.Finish()
	require.NoError(t, err)
	require.Equal(t, slices.Repeat([]float64{1}, len(c.view.Shards)), table.Rows[0].Floats)
	return result
}

// unless makes the stores that pick chooses behave badly.
func unless(bad Scanner, pick func(store int) bool) behaviour {
	return func(store int) Scanner {
		if pick(store) {
			return bad
		}
		return working
	}
}

func TestPinsReachTheirShardsThroughMergers(t *testing.T) {
	echo := func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
		scan, err := working(ctx, job, shards, a)
		for _, s := range shards {
			if job.Pins != nil || s.Pin.Least != uint64(s.ID) {
				return Scan{}, failure.New(failure.BadData, "pins %v for shards %v", job.Pins, shards)
			}
			scan.ReadIndexes.set(s.ID, s.Pin.Index)
		}
		return scan, err
	}
	bubble.Test(t, func(t *testing.T) {
		c := start(t, directShards+3, func(int) Scanner { return echo })
		job := c.job(true)
		indexes := ByShard{}
		for shard := range c.view.Shards {
			indexes[shard] = uint64(1000 + shard)
			job.Pins = append(job.Pins, feed.ShardPin{Least: uint64(shard), Index: indexes[shard]})
		}
		result, err := c.root.Run(t.Context(), job, c.view, nil)
		require.NoError(t, err)
		require.Equal(t, indexes, result.ReadIndexes)
	})
}

func TestEachShardCountsOnceWhateverTwoZonesDo(t *testing.T) {
	stuck := func(ctx context.Context, _ Job, _ []Shard, _ *budget.Account) (Scan, error) {
		<-ctx.Done()
		return Scan{}, ctx.Err()
	}
	partly := func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
		scan, err := working(ctx, job, shards[:len(shards)/2], a)
		scan.Problem = "behind"
		return scan, err
	}
	twoZones := func(store int) bool { return store%3 != 2 }
	cases := map[string]behaviour{
		"paused":        unless(paused, twoZones),
		"busy":          unless(failing(failure.Busy), twoZones),
		"broken":        unless(failing(failure.Internal), twoZones),
		"partly behind": unless(partly, twoZones),
		"one stuck":     unless(stuck, func(store int) bool { return store == 3 }),
	}
	for name, behave := range cases {
		for _, stores := range []int{11, directShards + 4} {
			t.Run(fmt.Sprintf("%s, %d stores", name, stores), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					c := start(t, stores, behave)
					for _, large := range []bool{false, true, true, true} {
						requireEachShardOnce(t, c, large)
					}
				})
			})
		}
	}
}

func TestLostShardsAreNamed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, 6, unless(paused, func(store int) bool { return store >= 3 }))
		_, err := c.run(t.Context(), false)
		require.Equal(t, failure.Unavailable, failure.KindOf(err))
		require.ErrorContains(t, err, "shards 3, 4, 5 (store-3 is silent;")
	})
}

// A query may first wait for another that computes the same thing. Together they
// must still name the shard within the time that one has.
func TestASilenceIsCountedOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, 3, func(int) Scanner { return paused })
		refusal := func() time.Duration {
			began := time.Now()
			_, err := c.run(t.Context(), false)
			require.ErrorContains(t, err, "is silent")
			return time.Since(began)
		}
		first := refusal()
		require.Greater(t, first, time.Second)
		require.Less(t, first, 2*time.Second)
		require.Less(t, refusal(), 250*time.Millisecond)
	})
}

// Hundreds of reads may have queued behind the first, and only a few at a time are admitted.
func TestJobsForAShardThatIsLostFailAtOnceAndAskNobody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var scans atomic.Int64
		c := start(t, 6, func(store int) Scanner {
			if store >= 3 {
				return paused
			}
			return func(ctx context.Context, job Job, shards []Shard, account *budget.Account) (Scan, error) {
				scans.Add(1)
				return working(ctx, job, shards, account)
			}
		})
		_, first := c.run(t.Context(), false)
		require.Error(t, first)
		began, before := time.Now(), scans.Load()
		for range 100 {
			_, err := c.run(t.Context(), false)
			require.Equal(t, failure.Unavailable, failure.KindOf(err))
			require.EqualError(t, err, first.Error())
		}
		require.Zero(t, time.Since(began))
		require.Equal(t, before, scans.Load())
	})
}

func TestAnEarlierSilenceIsNotHeldAgainstAStore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, 3, func(int) Scanner { return paused })
		_, err := c.run(t.Context(), false)
		require.ErrorContains(t, err, "is silent")
		c.resume(2, working)
		time.Sleep(time.Millisecond)
		requireEachShardOnce(t, c, false)
	})
}

func TestARefusedQueryIsNotALostReplica(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, kind := range []failure.Kind{failure.Execution, failure.Busy, failure.Panicked} {
			c := start(t, 3, func(int) Scanner { return failing(kind) })
			_, err := c.run(t.Context(), false)
			require.Equal(t, kind, failure.KindOf(err))
		}
	})
}

func TestAQueryThatIsGivenUpStopsOnEveryStore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const triples = (directShards + 3) / 3
		ctx, giveUp := context.WithCancel(t.Context())
		var started atomic.Int32
		stopped := make(chan struct{}, 3*triples)
		c := start(t, 3*triples, func(int) Scanner {
			return func(ctx context.Context, _ Job, _ []Shard, _ *budget.Account) (Scan, error) {
				if started.Add(1) == triples {
					giveUp()
				}
				<-ctx.Done()
				stopped <- struct{}{}
				return Scan{}, ctx.Err()
			}
		})
		_, err := c.run(ctx, true)
		require.ErrorIs(t, err, context.Canceled)
		for range started.Load() {
			<-stopped
		}
	})
}

func TestHedgesAreCapped(t *testing.T) {
	var c credit
	require.True(t, c.spend(hedgeBurst))
	require.False(t, c.spend(1))
	c.earn(100)
	require.True(t, c.spend(4))
	require.False(t, c.spend(1))
}

func TestAJobThatIsTooHeavyIsAskedOnceAndStopsEverywhere(t *testing.T) {
	for _, large := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			const triples = (directShards + 3) / 3
			var asked, stopped atomic.Int32
			c := start(t, 3*triples, func(store int) Scanner {
				return func(ctx context.Context, _ Job, _ []Shard, _ *budget.Account) (Scan, error) {
					if asked.Add(1); store == 6 {
						time.Sleep(time.Millisecond)
						return Scan{Size: Heavier}, nil
					}
					<-ctx.Done()
					stopped.Add(1)
					return Scan{}, ctx.Err()
				}
			})
			began := time.Now()
			result, err := c.run(t.Context(), large)
			require.NoError(t, err)
			require.Equal(t, Heavier, result.Size)
			require.Nil(t, result.Partial)
			require.Less(t, time.Since(began), firstCheck)
			time.Sleep(time.Second)
			require.EqualValues(t, triples, asked.Load())
			require.EqualValues(t, triples-1, stopped.Load())
		})
	}
}

// However heavy a job is, a store that hangs must not hold it up. But hedges must not double heavy work either.
func TestHedgesOfSlowStoresAddLittleWorkWhateverItsPrice(t *testing.T) {
	for price, hedges := range map[float64]int64{0.01: 10, 100: 1} {
		bubble.Test(t, func(t *testing.T) {
			var hung atomic.Bool
			c := start(t, 6, func(store int) Scanner {
				return func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
					if store < 3 && !hung.Swap(true) {
						time.Sleep(time.Minute)
					}
					scan, err := working(ctx, job, shards, a)
					scan.Price.CPU = price
					return scan, err
				}
			})
			var all int64
			for range 10 {
				hung.Store(false)
				all += requireEachShardOnce(t, c, false).Hedges
				require.Positive(t, all)
				time.Sleep(time.Minute)
			}
			require.Equal(t, hedges, all)
		})
	}
}

func TestARefusedHedgeDoesNotFailTheJob(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slowly := func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
			time.Sleep(time.Second)
			return working(ctx, job, shards, a)
		}
		c := start(t, 6, func(store int) Scanner {
			return []Scanner{slowly, failing(failure.Shed), failing(failure.Busy), working}[min(store, 3)]
		})
		require.Positive(t, requireEachShardOnce(t, c, false).Hedges)
	})
}

func TestTheDelayIsTheLongestWaitBeyondAStoresWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, directShards+3, func(store int) Scanner {
			return func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
				if store == 6 {
					time.Sleep(70 * time.Millisecond)
				}
				time.Sleep(time.Second)
				scan, err := working(ctx, job, shards, a)
				scan.Worked = time.Second
				return scan, err
			}
		})
		for _, large := range []bool{false, true} {
			require.InDelta(t, 70*time.Millisecond, requireEachShardOnce(t, c, large).Delay, float64(10*time.Millisecond))
		}
	})
}

func TestOneStoreThatFindsAJobTooLargeSpeaksForAll(t *testing.T) {
	counting := func(_ context.Context, _ Job, shards []Shard, _ *budget.Account) (Scan, error) {
		count := &cardinality.Count{Series: 100}
		for _, shard := range shards {
			count.Shards.Add(shard.ID)
		}
		return Scan{Answer: cardinality.Answer{Count: count, Price: cardinality.Price{Series: 100}}}, nil
	}
	bubble.Test(t, func(t *testing.T) {
		const stores = directShards + 3
		c := start(t, stores, unless(counting, func(store int) bool { return store == 3 || store == 60 }))
		for _, large := range []bool{false, true} {
			result, err := c.run(t.Context(), large)
			require.NoError(t, err)
			require.Nil(t, result.Partial)
			require.EqualValues(t, 200, result.Count.Series)
			require.EqualValues(t, 200+stores-6, result.Price.Series)
		}
	})
}

// The first store is paused until its hedge has begun, and answers only once that has ended.
func TestTheHedgeOfAStoreThatSpeaksAgainIsRecalled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		hedged, recalled := make(chan struct{}), make(chan struct{})
		begin, end := sync.OnceFunc(func() { close(hedged) }), sync.OnceFunc(func() { close(recalled) })
		hedge := func(ctx context.Context, _ Job, _ []Shard, _ *budget.Account) (Scan, error) {
			begin()
			<-ctx.Done()
			end()
			return Scan{}, ctx.Err()
		}
		c := start(t, 3, func(store int) Scanner { return []Scanner{paused, hedge, hedge}[store] })
		go func() {
			<-hedged
			c.resume(0, func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
				select {
				case <-recalled:
				case <-time.After(20 * time.Second):
					t.Error("the hedge goes on")
				}
				return working(ctx, job, shards, a)
			})
		}()
		require.Positive(t, requireEachShardOnce(t, c, false).Hedges)
	})
}

func TestBatchesFormOnlyUnderLoad(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var r batcher
		// send has so many fragments join, evenly over some seconds. It returns how
		// many moments they left at, and the longest wait.
		send := func(fragments, calls int) (departures int, longest time.Duration) {
			var mu sync.Mutex
			var all sync.WaitGroup
			left := map[time.Time]bool{}
			for range fragments {
				all.Go(func() {
					joined := time.Now()
					r.join(calls, 0, func(*transport.Batch) {})
					mu.Lock()
					defer mu.Unlock()
					left[time.Now()], longest = true, max(longest, time.Since(joined))
				})
				time.Sleep(5 * time.Second / time.Duration(fragments))
			}
			all.Wait()
			return len(left), longest
		}
		_, longest := send(50, 100)
		require.Zero(t, longest)

		departures, longest := send(3000, 100)
		require.Less(t, departures, 300)
		require.LessOrEqual(t, longest, greatestGap)

		time.Sleep(10 * rateMemory)
		_, longest = send(50, 100)
		require.Zero(t, longest, "the load is forgotten")
	})
}

func TestAJobThatLingersLeavesWithTheNextOrAfterItsTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var r batcher
		began := time.Now()
		join := func(linger time.Duration) <-chan time.Duration {
			left := make(chan time.Duration, 1)
			go r.join(1, linger, func(*transport.Batch) { left <- time.Since(began) })
			time.Sleep(time.Second)
			return left
		}
		patient := join(time.Hour)
		require.Equal(t, 7*time.Second, <-join(6*time.Second))
		require.Equal(t, 7*time.Second, <-patient)

		patient = join(time.Hour)
		require.Equal(t, 8*time.Second, <-join(0))
		require.Equal(t, 8*time.Second, <-patient)
	})
}

func TestMergersAreNotAllOnOneMachine(t *testing.T) {
	layout, err := topology.New(300, 1)
	require.NoError(t, err)
	peers := transport.NewPeers(transport.Identity{Node: "query-0"}, layout)
	defer peers.Close()
	s := New(peers, nil)
	g := s.newGather(t.Context(), Job{}, s.routes(viewOf(layout)), nil)
	defer g.end()
	g.appointMergers()
	for _, machines := range []int{2, 3, 4, 6, 12} { // of a zone, which take its stores in turn
		merging := make([]int, machines)
		for i, task := range g.shards {
			if i%topology.Replicas == 0 && task.merger == task.stores[0] {
				merging[i/topology.Replicas%machines]++
			}
		}
		require.LessOrEqual(t, slices.Max(merging), 9/machines+2, merging)
	}
}

func TestNoRouteLeadsToAReplicaOfAnotherLog(t *testing.T) {
	layout, err := topology.New(3, 1)
	require.NoError(t, err)
	peers := transport.NewPeers(transport.Identity{Node: "query-0"}, layout)
	defer peers.Close()
	view := &feed.View{Layout: topology.FirstLayout(1), Shards: [][]feed.Holder{{{Store: "store-0"}, {Store: "store-1", Foreign: true}}}}
	require.Equal(t, []*transport.Peer{peers.Get("store-0")}, New(peers, nil).routes(view)[0].stores)
}

// Each shard's part of the answer is 1. One store of three says 2, in a message without a flaw.
func TestKnownAStoreThatLiesIsNotBelieved(t *testing.T) {
	lying := func(ctx context.Context, job Job, shards []Shard, account *budget.Account) (Scan, error) {
		scan, err := working(ctx, job, shards, account)
		for _, shard := range shards {
			if err == nil {
				err = scan.Partial.AddFloats(0, shard.ID, []float64{1})
			}
		}
		return scan, err
	}
	var answers [][]float64
	for liar := range 3 {
		bubble.Test(t, func(t *testing.T) {
			c := start(t, 3, unless(lying, func(store int) bool { return store == liar }))
			result, err := c.run(t.Context(), false)
			require.NoError(t, err)
			table, err := result.Partial.Finish()
			require.NoError(t, err)
			answers = append(answers, table.Rows[0].Floats)
		})
	}
	known.Bug(t, "S20", func(t known.T) { require.Equal(t, slices.Repeat([][]float64{{1, 1, 1}}, 3), answers) })
}
