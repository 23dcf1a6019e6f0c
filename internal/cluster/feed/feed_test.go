package feed

import (
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/test/known"
)

// A fakeStore holds every shard, all equally far.
type fakeStore struct {
	*Publisher
	server *transport.Server

	mu       sync.Mutex
	progress Progress
	changes  Changes
	leader   bool
	stalls   bool
	trusted  bool
	uptime   Uptime
	writes   Writes
	clocks   Clocks
	history  uint64
	timeline Timeline

	muteUntil time.Time // no report leaves before then
}

func (s *fakeStore) HearClocks(_ string, c Clocks) { s.change(func() { s.clocks = c }) }

func (s *fakeStore) HearWrites(w Writes) { s.change(func() { s.writes = w }) }

func (s *fakeStore) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *fakeStore) LearnSettings(settings.Settings) {}

func (s *fakeStore) Settings() (settings.Settings, []string) { return settings.Settings{}, nil }

func (s *fakeStore) Report(since map[int]int64) (all []Replica) {
	var mute time.Duration
	s.change(func() { mute = time.Until(s.muteUntil) })
	time.Sleep(mute)
	s.mu.Lock()
	defer s.mu.Unlock()
	for shard, stamp := range since {
		all = append(all, Replica{Shard: shard, History: s.history, Timeline: s.timeline, Leader: s.leader, Stalls: s.stalls, ClockTrusted: s.trusted, Uptime: s.uptime, Progress: s.progress, Changes: s.changes.Since(stamp)})
	}
	return all
}

// watch follows three stores that stand at the given progress, inside a bubble.
func watch(t *testing.T, now func() time.Time, progress ...Progress) (*Watcher, []*fakeStore) {
	stores, start := fakeStores(t, 1, progress...)
	w := start(now)
	require.Eventually(t, func() bool {
		v := w.View()
		return w.Ready() && v.Shards[0][0].Serving && v.Shards[0][len(progress)-1].Serving
	}, 20*time.Second, time.Millisecond)
	return w, stores
}

// fakeStores runs the stores of a topology with so many query nodes, of which start starts the first.
func fakeStores(t *testing.T, queries int, progress ...Progress) (stores []*fakeStore, start func(now func() time.Time) *Watcher) {
	return fakeStoresOf(t, "", queries, progress...)
}

// fakeStoresOf is fakeStores for a query node that keeps a MemoryFile at some path.
func fakeStoresOf(t *testing.T, memoryPath string, queries int, progress ...Progress) (stores []*fakeStore, start func(now func() time.Time) *Watcher) {
	layout, err := topology.New(3, queries)
	require.NoError(t, err)
	var network transporttest.Network
	for i, p := range progress {
		layout.Nodes[i].RPC = layout.Nodes[i].Name
		s := &fakeStore{progress: p, server: transport.NewServer(transport.Identity{Node: layout.Nodes[i].Name})}
		s.Publisher = NewPublisher(s, time.Now)
		s.server.HandleNamed(Method, s.Serve)
		go s.server.Serve(network.Listen(layout.Nodes[i].RPC))
		t.Cleanup(s.server.Close)
		stores = append(stores, s)
	}
	return stores, func(now func() time.Time) *Watcher {
		peers := transport.NewPeers(transport.Identity{Node: "query-0"}, layout)
		peers.Dial = network.Dial
		w := Watch("query-0", memoryPath, layout, peers, now)
		t.Cleanup(func() { w.Close(); peers.Close() })
		return w
	}
}

func TestNoViewMissesAnAnnouncedBackfill(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, stores := watch(t, time.Now, Progress{Serving: true, SafeTime: 1000})
		s := stores[0]
		for i := range int64(50) {
			backfill := Change{MinT: -i, MaxT: 0, Stamp: 1000 + i, Backfill: true}
			s.mu.Lock()
			s.changes, s.progress.SafeTime = Changes{backfill}, backfill.Stamp
			s.mu.Unlock()
			require.NoError(t, s.Announce(t.Context()))
			if v, _, err := w.Cover(t.Context(), 0, 0, 0); err == nil {
				require.Equal(t, backfill.Stamp, v.Changes.newest(-i, -i))
			}
		}
	})
}

// FR1.
func TestWritesFallDueWhileReportsAreLate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, stores := watch(t, time.Now, Progress{Serving: true, SafeTime: 100_000, Lag: 1000})
		stores[0].change(func() { stores[0].muteUntil = time.Now().Add(2 * time.Second) })
		time.Sleep(time.Second)
		due := w.View().Due + promisedWithin.Milliseconds()
		require.GreaterOrEqual(t, due, int64(102_000))
		require.LessOrEqual(t, due, 102_000+(pollTime+viewLife).Milliseconds())
		time.Sleep(2 * time.Second)
	})
}

// A request without a time is for the present by that clock.
func TestNoReadFollowsAJumpOfTheClockUnchecked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var shift atomic.Int64
		now := func() time.Time { return time.Now().Add(time.Duration(shift.Load())) }
		w, _ := watch(t, now, Progress{Serving: true, SafeTime: time.Now().UnixMilli()})
		coverAfter := func(jump time.Duration) error {
			time.Sleep(time.Second)
			w.View()
			shift.Store(int64(jump))
			sent := time.Now()
			defer func() { require.Less(t, time.Since(sent), time.Second/2) }()
			_, _, err := w.Cover(t.Context(), 0, 0, 0)
			return err
		}
		require.NoError(t, coverAfter(0))
		require.ErrorContains(t, coverAfter(-3*time.Minute), "off the stores'")
		require.NoError(t, coverAfter(0))
	})
}

// The store on the node's own machine has jumped with it, and is the first to answer.
func TestOneStoreDoesNotVouchForAClockThatHasJumped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var shift atomic.Int64
		now := func() time.Time { return time.Now().Add(time.Duration(shift.Load())) }
		p := Progress{Serving: true, SafeTime: time.Now().UnixMilli()}
		w, _ := watch(t, now, p, p, p)
		time.Sleep(time.Second + pollTime/4)
		shift.Store(int64(-3 * time.Minute))
		w.mu.Lock()
		near := w.stores[0]
		near.wall, near.heardAt, near.skew = w.Wall(), monotonic.Now(), 0
		w.mu.Unlock()
		_, _, err := w.Cover(t.Context(), 0, 0, 0)
		require.ErrorContains(t, err, "off the stores'")
	})
}

// The third store is down, and one of the others shares the node's machine.
func TestHalfOfTheStoresDoNotVouchForAClock(t *testing.T) {
	for _, off := range []time.Duration{-3 * time.Minute, 3 * time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			p := Progress{Serving: true, SafeTime: time.Now().UnixMilli()}
			w, _ := watch(t, func() time.Time { return time.Now().Add(off) }, p, p)
			time.Sleep(time.Second + pollTime/4)
			w.mu.Lock()
			w.stores[0].skew = 0
			w.view.Store(nil)
			w.mu.Unlock()
			_, _, err := w.Cover(t.Context(), 0, 0, 0)
			require.ErrorContains(t, err, "off the stores'", off)
		})
	}
}

// It looks the same as the correction of clocks that were ahead.
func TestKnownMostClocksAreSetBackTogether(t *testing.T) {
	var off time.Duration
	bubble.Test(t, func(t *testing.T) {
		p := Progress{Serving: true, SafeTime: time.Now().UnixMilli()}
		w, _ := watch(t, func() time.Time { return time.Now().Add(-3 * time.Minute) }, p, p, p)
		time.Sleep(time.Second + pollTime/4)
		w.mu.Lock()
		w.stores[0].skew, w.stores[1].skew = 0, 0
		w.view.Store(nil)
		w.mu.Unlock()
		now, err := w.Now(t.Context())
		require.NoError(t, err)
		off = time.Since(now)
	})
	known.Bug(t, "H9", func(t known.T) { require.Less(t, off, maxSkew) })
}

// The clock may be set right before the read is covered.
func TestNoReadTakesItsTimeFromAWrongClock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var shift atomic.Int64
		now := func() time.Time { return time.Now().Add(time.Duration(shift.Load())) }
		w, _ := watch(t, now, Progress{Serving: true, SafeTime: time.Now().UnixMilli()})
		for _, off := range []time.Duration{-3 * time.Minute, -3 * time.Minute, 0} {
			time.Sleep(time.Second)
			shift.Store(int64(off))
			got, err := w.Now(t.Context())
			require.NoError(t, err)
			require.WithinDuration(t, time.Now(), got, maxSkew)
		}
	})
}

// The clock is set right before any store is heard, so the read would then be covered.
func TestNoReadTakesItsTimeFromAnUncheckedClock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var shift atomic.Int64
		shift.Store(int64(-3 * time.Minute))
		now := func() time.Time { return time.Now().Add(time.Duration(shift.Load())) }
		current := Progress{Serving: true, SafeTime: time.Now().UnixMilli()}
		stores, start := fakeStores(t, 1, current, current, current)
		for _, s := range stores {
			s.progress.Serving = false
		}
		w := start(now)
		time.Sleep(time.Second)
		_, err := w.Now(t.Context())
		require.Equal(t, failure.Unavailable, failure.KindOf(err))

		shift.Store(0)
		for _, s := range stores {
			s.change(func() { s.progress = current })
		}
		time.Sleep(time.Second)
		got, err := w.Now(t.Context())
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), got, maxSkew)
	})
}

func TestOneReplicaCoversOnlyWhatItCanVouchFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		now := time.Now().UnixMilli()
		current := Progress{Serving: true, SafeTime: now, Seal: now - 3_600_000}
		behind := Progress{Serving: true, SafeTime: now - 60_000, Seal: now - 3_660_000}
		w, stores := watch(t, time.Now, behind, current, current)
		require.Equal(t, "store-0", w.View().Shards[0][2].Store, "the stale replica comes last, even in the query node's zone")

		stores[1].server.Close()
		stores[2].server.Close()
		var err error
		require.Eventually(t, func() bool {
			_, _, err = w.Cover(t.Context(), 0, now, now)
			return err != nil
		}, 20*time.Second, time.Millisecond)
		require.Equal(t, failure.Unavailable, failure.KindOf(err))
		require.ErrorContains(t, err, "shards 0, 1, 2")

		v, _, err := w.Cover(t.Context(), 0, now-50_000, now-50_000)
		require.NoError(t, err)
		require.Equal(t, current.Seal, v.Seal, "the seal never moves back")
	})
}

func TestAReplicaOfAnotherHistoryIsNeitherReadNorWritten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		current := Progress{Serving: true, SafeTime: math.MaxInt64 / 2}
		w, stores := watch(t, time.Now, current, current, current)
		tell := func(histories ...uint64) {
			for i, s := range stores {
				s.change(func() { s.history = histories[i] })
			}
			time.Sleep(4 * pollTime)
		}
		tell(2, 1, 0) // One store's word decides nothing.
		require.Len(t, w.Holders(0), 3)

		tell(2, 1, 1)
		require.ElementsMatch(t, []string{"store-1", "store-2"}, w.Holders(0))
		require.Equal(t, "store-0", w.Outvoted(0))
		require.True(t, w.Doubts(0, "store-0"))
		require.False(t, w.Doubts(0, "store-1"))
		require.True(t, w.Contradicted(0, 3), "no store has reported it yet")
		require.False(t, w.Contradicted(0, 1))
		for _, s := range stores[1:] { // They stop once they meet the other history.
			s.change(func() { s.progress.Serving = false })
		}
		time.Sleep(4 * pollTime)
		_, _, err := w.Cover(t.Context(), 0, 0, 0)
		require.ErrorContains(t, err, "another history")

		tell(2, 2, 1) // a recovery
		_, _, err = w.Cover(t.Context(), 0, 0, 0)
		require.NoError(t, err)
	})
}

func TestTheFirstStoreToAnswerANewNodeMayHaveAnotherHistory(t *testing.T) {
	for name, c := range map[string]struct {
		peers func(hear func(store int, history uint64, err error))
		used  bool
	}{
		"its peers contradict it": {func(hear func(int, uint64, error)) { hear(1, 1, nil); hear(2, 1, nil) }, false},
		"a peer agrees":           {func(hear func(int, uint64, error)) { hear(1, 2, nil) }, true},
		"its peers are down":      {func(hear func(int, uint64, error)) { hear(1, 0, io.EOF); hear(2, 0, io.EOF) }, true},
		"its peers are silent":    {func(func(int, uint64, error)) { time.Sleep(2 * Lease) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				now, stores := time.Now(), []*store{{}, {}, {}}
				w := &Watcher{now: time.Now, began: now, shards: []shardRecord{{placed: stores, best: Progress{SafeTime: math.MinInt64}}}, frontier: NewFrontier([]Timeline{nil})}
				w.setLayout(topology.FirstLayout(1))
				hear := func(i int, history uint64, err error) {
					w.take(stores[i], report{replicas: []Replica{{History: history, Progress: Progress{Serving: true, SafeTime: 1000}}}}, time.Now(), err)
				}
				hear(0, 2, nil)
				require.False(t, stores[0].replicas[0].Serving)
				c.peers(hear)
				hear(0, 2, nil)
				require.Equal(t, c.used, stores[0].replicas[0].Serving)
			})
		})
	}
}

func TestAShardIsNotLostOnAReportFromBeforeTheQuery(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, stores := watch(t, time.Now, Progress{Serving: true, SafeTime: math.MaxInt64 / 2})
		serve := func(serving bool) {
			stores[0].mu.Lock()
			defer stores[0].mu.Unlock()
			stores[0].progress.Serving = serving
		}
		for delay := time.Duration(0); delay < 2*pollTime; delay += pollTime / 7 {
			serve(false)
			time.Sleep(2*pollTime + delay)
			began := time.Now()
			_, _, err := w.Cover(t.Context(), 0, 0, 0)
			require.ErrorContains(t, err, "not caught up")
			require.Less(t, time.Since(began), time.Second)

			time.Sleep(delay)
			serve(true)
			_, _, err = w.Cover(t.Context(), 0, 0, 0)
			require.NoError(t, err)
		}
	})
}

func TestQueriesThatWaitForReportsLookLessOftenIfTheyAreMany(t *testing.T) {
	for others, every := range map[int64]time.Duration{0: viewLife, 1000: 11 * viewLife, 1e6: time.Second} {
		bubble.Test(t, func(t *testing.T) {
			w, stores := watch(t, time.Now, Progress{Serving: true, SafeTime: math.MaxInt64 / 2})
			stores[0].change(func() { stores[0].progress.Serving = false })
			time.Sleep(2*pollTime + pollTime/7)
			stores[0].change(func() { stores[0].progress.Serving = true })
			w.covering.Store(others)
			began := time.Now()
			_, _, err := w.Cover(t.Context(), 0, 0, 0)
			require.NoError(t, err)
			require.Positive(t, time.Since(began))
			require.Zero(t, time.Since(began)%every)
			require.Less(t, time.Since(began), pollTime+viewLife+every)
			require.Equal(t, others, w.covering.Load())
		})
	}
}

func TestFollowersCanVouchForTheSealOnceTheLeaderIsGone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		now := time.Now().UnixMilli()
		follower := Progress{Serving: true, SafeTime: now - 200, Seal: now - 30_200}
		w, stores := watch(t, time.Now, follower, follower, follower)
		leader := stores[0]
		leader.mu.Lock()
		leader.progress = Progress{Serving: true, SafeTime: now, Seal: now - 30_000}
		leader.changes = Changes{{MinT: now - 35_000, MaxT: now - 25_000, Stamp: now}}
		leader.mu.Unlock()
		require.Eventually(t, func() bool { return w.View().Heard == now }, 20*time.Second, time.Millisecond)

		v, demand, err := w.Cover(t.Context(), 0, now, now)
		require.NoError(t, err)
		require.Equal(t, follower.Seal, v.Seal)
		require.True(t, demand.MetBy(follower))
	})
}

func TestTheSealWaitsWhileALeaderStallsWrites(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		now := time.Now().UnixMilli()
		p := Progress{Serving: true, SafeTime: now, Seal: now - 30_000}
		_, stores := watch(t, time.Now, p, p, p)
		for _, step := range []struct {
			stalls         bool
			safeTime, want int64
		}{{true, now, now}, {true, now + 5000, now}, {false, now + 5000, now + 5000}} {
			for i, s := range stores {
				s.change(func() { s.progress.SafeTime, s.stalls = step.safeTime, step.stalls && i == 0 })
			}
			time.Sleep(2 * Lease)
			stores[1].change(func() { require.Equal(t, step.want, stores[1].writes.Writable) })
		}
	})
}

func TestAQueryNodeWithAWrongClockRefuses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, _ := watch(t, func() time.Time { return time.Now().Add(-time.Minute) }, Progress{Serving: true, SafeTime: math.MaxInt64 / 2})
		_, _, err := w.Cover(t.Context(), 0, 0, 0)
		require.ErrorContains(t, err, "clock of query-0")
	})
}

func TestTheLogNeverForgetsAChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var log changeLog
	var all []Change
	for stamp := range int64(10 * maxChanges) {
		minT := random.Int64N(1e10)
		all = append(all, Change{MinT: minT, MaxT: minT + random.Int64N(30_000), Stamp: stamp})
		log.add(all[stamp])
		log.trim()
	}
	require.LessOrEqual(t, len(log.list()), maxChanges)
	for _, c := range all {
		require.GreaterOrEqual(t, log.list().newest(c.MinT, c.MinT), c.Stamp)
		require.GreaterOrEqual(t, log.list().newest(c.MaxT, c.MaxT), c.Stamp)
	}
}

func TestTheLogKeepsTheLabelsThatAllShardsShare(t *testing.T) {
	var log changeLog
	log.add(Change{MinT: 1, MaxT: 1, Stamp: 1})
	for stamp, host := range []string{"a", "b"} {
		log.add(Change{MinT: 2, MaxT: 2, Stamp: int64(2 + stamp), Lateness: 1, Shared: labels.FromStrings("host", host, "region", "far")})
	}
	require.Equal(t, Changes{{MinT: 2, MaxT: 2, Stamp: 3, Lateness: 1, Shared: labels.FromStrings("region", "far")}, {MinT: 1, MaxT: 1, Stamp: 1}}, log.list())
}

// Otherwise a cached week that was not asked for an hour would be computed again.
func TestTheLogKeepsExpiryApartFromTheLastDaysWrites(t *testing.T) {
	const hour, now = 3_600_000, 1000 * 3_600_000
	var log changeLog
	log.add(Change{MinT: math.MinInt64, MaxT: math.MaxInt64, Stamp: now - 1, Backfill: true})
	for stamp := int64(now); stamp < now+24*hour; stamp += 15_000 {
		if log.add(Change{MinT: stamp, MaxT: stamp + 14_000, Stamp: stamp}); stamp%hour == 0 {
			log.add(Change{MinT: stamp - 720*hour, MaxT: stamp - 719*hour - 1, Stamp: stamp})
		}
		log.trim()
	}
	require.EqualValues(t, now-1, log.list().newest(now-168*hour, now-1))
}

func TestAReplicaThatLacksAWriteThatWasHeardOfCannotVouch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		now := time.Now().UnixMilli()
		current := Progress{Serving: true, SafeTime: now, Seal: now - 3_600_000}
		behind := Progress{Serving: true, SafeTime: now - 60_000, Seal: now - 3_660_000}
		w, stores := watch(t, time.Now, behind, current, current)
		late := Change{MinT: now - 600_000, MaxT: now - 600_000, Stamp: now - 30_000}
		w.mu.Lock()
		w.changes.add(late)
		w.view.Store(nil)
		w.mu.Unlock()
		_, demand, err := w.Cover(t.Context(), late.MinT, late.MaxT, late.MaxT)
		require.NoError(t, err)
		require.False(t, demand.MetBy(behind))

		stores[1].server.Close()
		stores[2].server.Close()
		time.Sleep(2 * Lease)
		_, _, err = w.Cover(t.Context(), late.MinT, late.MaxT, late.MaxT)
		require.Equal(t, failure.Unavailable, failure.KindOf(err))
		_, _, err = w.Cover(t.Context(), late.MaxT+1, late.MaxT+1, late.MaxT+1)
		require.NoError(t, err, "it has all that was written into this window")
	})
}

func TestTheOtherZonesShareTheWorkOfTheHomeZone(t *testing.T) {
	layout, err := topology.New(300, 1)
	require.NoError(t, err)
	w, toB := &Watcher{zone: "a"}, 0
	for triple := range slices.Chunk(layout.Nodes[:300], topology.Replicas) {
		a, b, c := w.rank(triple[0]), w.rank(triple[1]), w.rank(triple[2])
		if require.Less(t, a, min(b, c)); b < c {
			toB++
		}
	}
	require.InDelta(t, 50, toB, 10)
}

func TestAReplicaThatIsFarBehindVouchesOnlyForWhatItHasSealed(t *testing.T) {
	const now, sealed, open = 10_000_000, 1_000_000, 5_000_000
	v := View{Present: now}
	for lag, vouches := range map[int64]bool{0: true, 30_000: true, 30_001: false} {
		alone := Progress{Serving: true, SafeTime: now - lag, Lag: lag, Seal: sealed}
		require.Equal(t, vouches, v.Demand(open, open).MetBy(alone), "%d ms behind", lag)
		require.True(t, v.Demand(sealed, sealed).MetBy(alone))
	}
}

func TestAQueryGoesByTheRetentionOfTheReplicasThatHaveGotFurthest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		now := time.Now().UnixMilli()
		raised := Progress{Serving: true, SafeTime: now, HiddenBefore: -30}
		w, stores := watch(t, time.Now, Progress{Serving: true, SafeTime: now - 5000, HiddenBefore: -5}, raised, raised)
		stores[1].server.Close()
		stores[2].server.Close()
		time.Sleep(2 * Lease)
		_, demand, err := w.Cover(t.Context(), -10, -10, -10)
		require.NoError(t, err)
		require.Equal(t, raised.HiddenBefore, demand.HiddenBefore)
	})
}

func TestAReadWaitsForNoReport(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := beforeASplit()
		for range alwaysPolled {
			w.stores = append(w.stores, &store{})
		}
		time.Sleep(2 * viewLife)
		first := w.OwnView()
		for range 20 {
			time.Sleep(viewLife / 5)
			w.take(own[0], report{replicas: []Replica{unsplit}}, monotonic.Now(), nil)
			w.mu.Lock() // as the next report does
			require.NotNil(t, w.youngView())
			require.Same(t, w.View(), w.OwnView())
			require.Zero(t, w.Settings().Version)
			w.mu.Unlock()
		}
		require.NotSame(t, first, w.View())
	})
}
