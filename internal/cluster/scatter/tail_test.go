package scatter

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/partial"
)

var tailStores = flag.Int("tail", 0, "have TestTheTail print the latencies of a cluster of so many stores")

// A weather returns how long a store takes for a call that comes at some time. Its draws are the same on each run.
type weather func(store int, at time.Duration, draw *rand.Rand) time.Duration

func about(mean time.Duration, draw *rand.Rand) time.Duration {
	return time.Duration(draw.ExpFloat64() * float64(mean))
}

// spell returns how much longer a store is in a spell of some length, which it is for a share of the time, or 0.
func spell(store int, at, length time.Duration, share float64) time.Duration {
	at += time.Duration(rand.New(rand.NewPCG(uint64(store), uint64(length))).Int64N(int64(length)))
	if rand.New(rand.NewPCG(uint64(store)+uint64(length), uint64(at/length))).Float64() >= share {
		return 0
	}
	return length - at%length
}

// calm has round trips of 3 ms, as between the machines on which `full` was measured.
func calm(_ int, _ time.Duration, draw *rand.Rand) time.Duration {
	return 3*time.Millisecond + about(300*time.Microsecond, draw)
}

// stalls are such as the collector and the kernel cause.
func stalls(store int, at time.Duration, _ *rand.Rand) time.Duration {
	return spell(store, at, 80*time.Millisecond, 0.002)
}

func compactions(store int, at time.Duration, draw *rand.Rand) time.Duration {
	if spell(store, at, 10*time.Second, 0.15) == 0 || draw.IntN(4) > 0 {
		return 0
	}
	return about(15*time.Millisecond, draw)
}

// crowdedMachines are one in ten, each with seven stores of one zone.
func crowdedMachines(store int, _ time.Duration, draw *rand.Rand) time.Duration {
	if machine := store/topology.Replicas/7*topology.Replicas + store%topology.Replicas; machine%10 != 3 {
		return 0
	}
	return about(25*time.Millisecond, draw)
}

// hangs are of a hundredth of the stores, which go on answering pings.
func hangs(store int, at time.Duration, _ *rand.Rand) time.Duration {
	return spell(store, at, 2*time.Second, 0.01)
}

type tail struct {
	p50, p99 time.Duration
	extra    float64 // calls, as a share of those that are needed
}

func answerAfter(ctx context.Context, d time.Duration, shards []Shard) (Scan, error) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
		return Scan{}, ctx.Err()
	}
	p := partial.New(partial.Spec{Op: partial.Records}, nil)
	for _, shard := range shards {
		p.Shards.Add(shard.ID)
	}
	return Scan{Answer: cardinality.Answer{Partial: p, Price: cardinality.Price{CPU: 0.0006}}, Size: Light}, nil
}

// measureTail sends jobs at a steady rate, and times all but the first fifth.
func measureTail(t *testing.T, stores, jobs int, gap time.Duration, answer func(ctx context.Context, store int, job Job, shards []Shard) (Scan, error)) (result tail) {
	bubble.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		c := start(t, stores, func(store int) Scanner {
			return func(ctx context.Context, job Job, shards []Shard, _ *budget.Account) (Scan, error) {
				calls.Add(1)
				return answer(ctx, store, job, shards)
			}
		})
		took := make([]time.Duration, jobs)
		var all sync.WaitGroup
		for i := range jobs {
			all.Go(func() {
				began := time.Now()
				_, err := c.root.Run(t.Context(), Job{Fragment: []byte{0}, Ticket: Ticket{Admitted: int64(i) * int64(gap)}}, c.view, nil)
				assert.NoError(t, err)
				took[i] = time.Since(began)
			})
			time.Sleep(gap)
		}
		all.Wait()
		time.Sleep(time.Second) // for the last trials
		took = slices.Sorted(slices.Values(took[jobs/5:]))
		result = tail{took[len(took)/2], took[len(took)*99/100], float64(calls.Load())/float64(jobs*stores/topology.Replicas) - 1}
	})
	return result
}

func tailIn(t *testing.T, stores, jobs int, weathers ...weather) tail {
	return measureTail(t, stores, jobs, 10*time.Millisecond, func(ctx context.Context, store int, job Job, shards []Shard) (Scan, error) {
		at, draw := time.Duration(job.Ticket.Admitted), rand.New(rand.NewPCG(uint64(job.Ticket.Admitted), uint64(store)))
		d := calm(store, at, draw)
		for _, w := range weathers {
			d += w(store, at, draw)
		}
		return answerAfter(ctx, d, shards)
	})
}

func TestTheTail(t *testing.T) {
	stores, jobs := 63, 400
	if *tailStores > 0 {
		stores, jobs = *tailStores, 2000
	}
	for _, c := range []struct {
		name     string
		weathers []weather
		most     tail
	}{
		{"calm", nil, tail{5 * time.Millisecond, 8 * time.Millisecond, 0}},
		{"stalls", []weather{stalls}, tail{5 * time.Millisecond, 25 * time.Millisecond, 0.01}},
		{"compactions", []weather{compactions}, tail{20 * time.Millisecond, 45 * time.Millisecond, 0.05}},
		{"crowded machines", []weather{crowdedMachines}, tail{10 * time.Millisecond, 25 * time.Millisecond, 0.05}},
		{"hangs", []weather{hangs}, tail{5 * time.Millisecond, 25 * time.Millisecond, 0.01}},
		{"all", []weather{stalls, compactions, crowdedMachines, hangs}, tail{20 * time.Millisecond, 60 * time.Millisecond, 0.08}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			got := tailIn(t, stores, jobs, c.weathers...)
			t.Logf("%s: p50 %v, p99 %v, %.2f%% more calls", c.name, got.p50.Round(100*time.Microsecond), got.p99.Round(100*time.Microsecond), 100*got.extra)
			if *tailStores == 0 {
				require.True(t, got.p50 <= c.most.p50 && got.p99 <= c.most.p99 && got.extra <= c.most.extra)
			}
		})
	}
}

// Each store has one queue. Near its capacity, and beyond it, the queues differ widely by chance alone.
func TestHedgesAndTrialsDoNotFeedAnOverload(t *testing.T) {
	const stores, jobs, gap = 24, 600, 10 * time.Millisecond
	for _, load := range []float64{0.9, 4} {
		free := make([]time.Time, stores)
		var mu sync.Mutex
		got := measureTail(t, stores, jobs, gap, func(ctx context.Context, store int, job Job, shards []Shard) (Scan, error) {
			work := about(time.Duration(load*float64(gap)), rand.New(rand.NewPCG(uint64(job.Ticket.Admitted), uint64(store))))
			mu.Lock()
			wait := max(time.Until(free[store]), 0) + work // which a call that is cancelled takes too
			free[store] = time.Now().Add(wait)
			mu.Unlock()
			scan, err := answerAfter(ctx, wait, shards)
			scan.Price.CPU = load * gap.Seconds()
			return scan, err
		})
		t.Logf("load %v: %+v", load, got)
		// The credit for lagging stores has two bursts, and that for slow ones has one.
		const calls = jobs * stores / topology.Replicas
		most := 2*hedgeShare + 3*hedgeBurst/(topology.Replicas+load*float64(gap/shardPrice))/calls
		if got.p99 > Rule.overdueAfter() { // Those hedges are made before their price is known.
			most += float64(hedgeBurst) / topology.Replicas / calls
		}
		require.Less(t, got.extra, most)
	}
}

func TestAStoreThatKeepsUpAgainIsAskedFirstAgain(t *testing.T) {
	var standIn [2]atomic.Int64 // the calls of the other two replicas, in the last second of each phase
	const phase, gap = 10 * time.Second, 50 * time.Millisecond
	measureTail(t, 12, int(2*phase/gap), gap, func(ctx context.Context, store int, job Job, shards []Shard) (Scan, error) {
		at, d := time.Duration(job.Ticket.Admitted), time.Millisecond
		if store == 0 && at < phase {
			d = 6 * time.Millisecond // which is too little for a hedge
		}
		if (store == 1 || store == 2) && at%phase >= phase-time.Second {
			standIn[at/phase].Add(1)
		}
		return answerAfter(ctx, d, shards)
	})
	require.EqualValues(t, time.Second/gap, standIn[0].Load())
	require.Zero(t, standIn[1].Load())
}
