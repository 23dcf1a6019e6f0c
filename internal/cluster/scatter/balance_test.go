package scatter

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/test/known"
)

// onMachines times the jobs of a query node in each zone. Seven stores of a zone share a machine, which has one queue.
// load returns how busy a machine would be if its stores ran just the jobs of their zone.
//
// Go orders the events of one instant at random. So each job and each call is late by a few microseconds of its own, and a seed then repeats its run.
func onMachines(t *testing.T, seed uint64, machines, jobs int, load func(machine int) float64) (result tail) {
	const storesEach, gap = 7, 10 * time.Millisecond
	jitter := func(job int64, store int) {
		time.Sleep(time.Duration(rand.New(rand.NewPCG(seed<<32|uint64(job), uint64(store))).Int64N(int64(100 * time.Microsecond))))
	}
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		free, calls := make([]time.Time, machines), 0
		c := start(t, machines*storesEach, func(store int) Scanner {
			machine := store/topology.Replicas/storesEach*topology.Replicas + store%topology.Replicas
			return func(ctx context.Context, job Job, shards []Shard, _ *budget.Account) (Scan, error) {
				size := math.Exp(rand.New(rand.NewPCG(uint64(job.Ticket.Admitted), 1)).NormFloat64() - 0.5)
				work := time.Duration(size * load(machine) * float64(topology.Replicas*gap/storesEach))
				jitter(job.Ticket.Admitted, store)
				mu.Lock()
				wait := max(time.Until(free[machine]), 0) + work // which a call that is cancelled takes too
				free[machine] = time.Now().Add(wait)
				calls++
				mu.Unlock()
				scan, err := answerAfter(ctx, wait+2*time.Millisecond, shards)
				scan.Price.CPU = size * 0.003
				return scan, err
			}
		})
		var roots []*Scatterer
		var views []*feed.View
		for zone := range topology.Replicas {
			view := &feed.View{Layout: c.view.Layout}
			for _, holders := range c.view.Shards {
				holders = slices.SortedFunc(slices.Values(holders), func(a, b feed.Holder) int { return distance(zone, a) - distance(zone, b) })
				view.Shards = append(view.Shards, holders)
			}
			roots, views = append(roots, c.another(transport.Identity{Node: fmt.Sprint("query-", zone)})), append(views, view)
		}
		took := make([]time.Duration, jobs)
		var all sync.WaitGroup
		for i := range jobs {
			all.Go(func() {
				jitter(int64(i), -1)
				began, zone := time.Now(), i%topology.Replicas
				_, err := roots[zone].Run(t.Context(), Job{Fragment: []byte{0}, Ticket: Ticket{Admitted: int64(i)}}, views[zone], nil)
				assert.NoError(t, err)
				took[i] = time.Since(began)
			})
			time.Sleep(gap)
		}
		all.Wait()
		time.Sleep(time.Second) // for the last trials
		took = slices.Sorted(slices.Values(took[jobs/3:]))
		mu.Lock() // A call that was cancelled may still be on its way.
		defer mu.Unlock()
		result = tail{took[len(took)/2], took[len(took)*99/100], float64(calls)/float64(jobs*machines*storesEach/topology.Replicas) - 1}
	})
	return result
}

func distance(zone int, h feed.Holder) int {
	var store int
	_, _ = fmt.Sscanf(h.Store, "store-%d", &store)
	return (store - zone + topology.Replicas) % topology.Replicas
}

// Neither of the other machines has room for all the reads of the full one, and hedges would fill them too.
func TestAFullMachineShedsWhatTheOthersHaveRoomFor(t *testing.T) {
	const seeds = 3
	var mean tail
	for seed := range uint64(seeds) {
		got := besideAFullMachine(t, seed)
		t.Logf("p50 %v, p99 %v, %.1f%% more calls", got.p50, got.p99, 100*got.extra)
		require.Less(t, got.p99, time.Second)
		mean = tail{p50: mean.p50 + got.p50/seeds, extra: mean.extra + got.extra/seeds}
	}
	require.Less(t, mean.p50, 120*time.Millisecond)
	require.Less(t, mean.extra, 0.06)
}

func TestKnownAFullMachineShedsOnEverySeed(t *testing.T) {
	got := besideAFullMachine(t, 6303)
	known.Bug(t, "T10", func(t known.T) { require.Less(t, got.p99, time.Second) })
}

func besideAFullMachine(t *testing.T, seed uint64) tail {
	return onMachines(t, seed, 9, 4500, func(machine int) float64 {
		if machine%7 == 0 {
			return 1.1
		}
		return 0.6
	})
}
