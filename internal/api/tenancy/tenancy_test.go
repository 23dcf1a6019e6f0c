package tenancy

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/query"
)

const ms = time.Millisecond

// A world is some query nodes, before stores that run so many reads at once, in the order in which they come.
type world struct {
	t        *testing.T
	settings settings.Settings
	nodes    []*Directory
	cores    chan struct{}
	series   atomic.Int64
	age      time.Duration // of their samples
	counts   atomic.Int64
	// lag, unless it is nil, is added to each read.
	lag func() time.Duration
}

type view struct {
	*world
	self, nodeCount int
}

func (w *world) Settings() settings.Settings { return w.settings }

func (w *world) Seal() int64 { return 0 }

func (w *world) CountSeries(_ context.Context, _ query.Options, from, to int64) (int64, error) {
	w.counts.Add(1)
	if at := time.Now().Add(-w.age).UnixMilli(); at < from || at > to {
		return 0, nil
	}
	return w.series.Load(), nil
}

func (v view) OtherQueryNodes() (names []string) {
	for i := range v.nodeCount {
		if i != v.self {
			names = append(names, fmt.Sprint(i))
		}
	}
	return names
}

func (w *world) CallQueryNode(ctx context.Context, node, _ string, request []byte) ([]byte, error) {
	return w.nodes[node[0]-'0'].ServeSpent(ctx, request)
}

func inWorld(t *testing.T, nodes, cores int, limits map[settings.Limit]int64, test func(*testing.T, *world)) {
	bubble.Test(t, func(t *testing.T) {
		w := &world{t: t, cores: make(chan struct{}, cores), settings: settings.Defaults()}
		w.settings.Version, w.settings.TenantLimits = 1, w.settings.TenantLimits.With(settings.LimitsChange{Values: limits})
		for i := range nodes {
			d := Open(view{w, i, nodes}, time.Now, prometheus.NewRegistry())
			defer d.Close()
			w.nodes = append(w.nodes, d)
		}
		test(t, w)
	})
}

func oneSeries(age time.Duration) []ingest.Life {
	at := time.Now().Add(-age).UnixMilli()
	return []ingest.Life{{First: at, Last: at}}
}

func named(name string) tenant.Scope {
	scope, _ := tenant.Parse(name, "")
	return scope
}

// reads sends a tenant's reads for a while, and returns how long each took that was not refused, sorted.
func (w *world) reads(name string, every, cost, length time.Duration) (took []time.Duration, refused int) {
	var mu sync.Mutex
	var all sync.WaitGroup
	for range length / every {
		all.Go(func() {
			arrived := time.Now()
			read, err := w.nodes[0].BeginRead(w.t.Context(), named(name))
			if sent := time.Now(); err == nil {
				w.cores <- struct{}{}
				time.Sleep(cost)
				<-w.cores
				if w.lag != nil {
					time.Sleep(w.lag())
				}
				var stats query.Stats
				stats.Stages = slices.Grow(stats.Stages, 1)[:1]
				stats.Stages[0].Fragments, stats.Stages[0].Seconds = 1, time.Since(sent).Seconds()
				read.Answered(stats)
				read.End()
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				took = append(took, time.Since(arrived))
				return
			}
			refused++
			assert.Equal(w.t, failure.Shed, failure.KindOf(err))
			assert.Less(w.t, time.Since(arrived), 2*time.Second)
		})
		time.Sleep(every)
	}
	all.Wait()
	slices.Sort(took)
	return took, refused
}

// beside runs a surge while another tenant reads steadily, as it has for a while. It returns that one's p99 meanwhile.
func (w *world) beside(every time.Duration, surge func()) time.Duration {
	w.reads("steady", every, 5*ms, 30*time.Second)
	var surging sync.WaitGroup
	defer surging.Wait()
	surging.Go(surge)
	took, refused := w.reads("steady", every, 5*ms, time.Minute)
	require.Zero(w.t, refused)
	return took[len(took)*99/100-1]
}

func TestASurgeIsHeldBackAsFarAsItSlowsOthers(t *testing.T) {
	for _, every := range []time.Duration{10 * ms, 200 * ms} {
		inWorld(t, 1, 16, nil, func(t *testing.T, w *world) {
			p99 := w.beside(every, func() {
				took, refused := w.reads("flood", ms, 40*ms, time.Minute)
				assert.Positive(t, refused)
				assert.EqualValues(t, refused, w.nodes[0].meters.of("flood").usage.SurgeRefusals)
				assert.Greater(t, len(took), 60*400/3, "it gets much of what the stores can do")
			})
			require.Less(t, p99, 45*ms, "no read waits for more than one of the flood's")
		})
	}
}

func TestASurgeThatSlowsNobodyIsNotRefused(t *testing.T) {
	inWorld(t, 1, 1000, nil, func(t *testing.T, w *world) {
		w.beside(10*ms, func() {
			_, refused := w.reads("surge", ms, 200*ms, 10*time.Second)
			assert.Zero(t, refused, "there is room")
		})
	})
	inWorld(t, 1, 1, nil, func(t *testing.T, w *world) {
		w.reads("alone", 100*ms, ms, time.Minute)
		_, refused := w.reads("alone", ms, 5*ms, time.Second)
		require.Zero(t, refused, "there is no other tenant")
	})
}

func TestATenantsUsualReadsPassWhenTheClusterSlowsDown(t *testing.T) {
	inWorld(t, 1, 1000, nil, func(t *testing.T, w *world) {
		var both sync.WaitGroup
		defer both.Wait()
		for name, every := range map[string]time.Duration{"large": 5 * ms, "small": 100 * ms} {
			both.Go(func() {
				w.reads(name, every, 5*ms, time.Minute)
				took, refused := w.reads(name, every, 500*ms, 20*time.Second)
				assert.Zero(t, refused)
				assert.Equal(t, 500*ms, slices.Max(took))
			})
		}
	})
}

func TestATenantGetsItsRateHoweverItIsSpread(t *testing.T) {
	for _, used := range []int{1, 4} {
		inWorld(t, 4, 1, map[settings.Limit]int64{settings.SampleRate: 1000}, func(t *testing.T, w *world) {
			taken := 0
			require.False(t, w.nodes[0].NearsRate(named("a")))
			for i := range 10_000 {
				if _, err := w.nodes[i%used].AdmitSamples(named("a"), 100); err == nil {
					taken += 100
				}
				time.Sleep(10 * ms)
			}
			require.InEpsilon(t, 1000*(100+burst.Seconds()), taken, 0.02)
			require.True(t, w.nodes[0].NearsRate(named("a")))
			time.Sleep(burst)
			require.False(t, w.nodes[0].NearsRate(named("a")))
		})
	}
}

func TestAnHAGroupSpendsWhatItsBusiestSenderDoes(t *testing.T) {
	for name, c := range map[string]struct {
		nodes, groups int
		senders       []int64 // what each sends in a second
		fits          bool
	}{
		"a pair through one node":     {1, 1, []int64{900, 900}, true},
		"each sender through its own": {3, 1, []int64{900, 900, 900}, true},
		"two pairs":                   {2, 2, []int64{450, 450}, true},
		"two pairs that are too busy": {2, 2, []int64{600, 600}, false},
		"a standby that floods":       {2, 1, []int64{1, 1200}, false},
		"many made-up senders":        {2, 1, slices.Repeat([]int64{600}, freeSenders+1), false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, c.nodes, 1, map[settings.Limit]int64{settings.SampleRate: 1000}, func(t *testing.T, w *world) {
				refused := 0
				for second := range 100 {
					for i := range c.groups * len(c.senders) {
						sender := i % len(c.senders)
						node, copies := w.nodes[sender%c.nodes], ingest.Copies{Group: uint64(i / len(c.senders)), Sender: uint64(sender), Samples: c.senders[sender]}
						_, err := node.AdmitSamples(named("a"), int(copies.Samples), copies)
						if err == nil && second%3 == sender { // The write fails, and is sent again.
							node.RefundSamples(named("a"), int(copies.Samples), copies)
							_, err = node.AdmitSamples(named("a"), int(copies.Samples), copies)
						}
						if err != nil {
							refused++
						}
					}
					time.Sleep(time.Second)
				}
				require.Equal(t, c.fits, refused == 0, "%d are refused", refused)
			})
		})
	}
}

func TestQueryNodesTogetherPassALimitOnSeriesByLittle(t *testing.T) {
	const limit = 100_000
	for nodes, most := range map[int]int64{1: limit, 4: limit + limit/countShare} {
		inWorld(t, nodes, 1, map[settings.Limit]int64{settings.ActiveSeries: limit}, func(t *testing.T, w *world) {
			for i := range 10_000 {
				grant, err := w.nodes[i%nodes].GrantSeries(t.Context(), named("a"), slices.Repeat(oneSeries(0), 100))
				require.NoError(t, err)
				w.series.Add(int64(len(slices.DeleteFunc(grant.Denied, func(denied bool) bool { return denied }))))
				grant.Settle()
				time.Sleep(ms)
			}
			require.GreaterOrEqual(t, w.series.Load(), int64(limit))
			require.LessOrEqual(t, w.series.Load(), most)
			require.Less(t, w.counts.Load(), int64(60*nodes))
		})
	}
}

// The seal waits while a quorum is lost, so a backlog can be older than the late window.
func TestABacklogKeepsToALimitOnSeries(t *testing.T) {
	inWorld(t, 1, 1, map[settings.Limit]int64{settings.ActiveSeries: 10}, func(t *testing.T, w *world) {
		w.age = 2 * w.settings.LateWindow
		for range 50 {
			grant, err := w.nodes[0].GrantSeries(t.Context(), named("a"), oneSeries(w.age))
			require.NoError(t, err)
			if !grant.Denied[0] {
				w.series.Add(1)
			}
			grant.Settle()
		}
		require.EqualValues(t, 10, w.series.Load())
	})
}

func TestASurgeThatFitsIsNotRefusedWhileOthersStayFast(t *testing.T) {
	inWorld(t, 1, 1000, nil, func(t *testing.T, w *world) {
		w.lag = func() time.Duration { return time.Duration(min(len(w.cores), 1)) * 15 * ms } // Any read slows all others.
		p99 := w.beside(10*ms, func() {
			_, refused := w.reads("surge", 2*ms, 40*ms, time.Minute)
			assert.Zero(t, refused)
		})
		require.Less(t, p99, 100*ms)
	})
}

func TestASurgeIsNotHeldBackForATailThatIsUsual(t *testing.T) {
	inWorld(t, 1, 1000, nil, func(t *testing.T, w *world) {
		var reads atomic.Uint64
		w.lag = func() time.Duration {
			if rand.NewPCG(reads.Add(1), 0).Uint64()%20 == 0 {
				return 200 * ms
			}
			return 0
		}
		w.beside(10*ms, func() {
			_, refused := w.reads("surge", 2*ms, 40*ms, time.Minute)
			assert.Zero(t, refused)
		})
	})
}
