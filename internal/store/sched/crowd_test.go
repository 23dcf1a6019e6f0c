package sched

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// crowd has the store's threads wait so long for each second that they run, and lets it find that out.
func (s store) crowd(delay float64) {
	s.mu.Lock()
	s.config.Delay = func() float64 { return delay }
	s.mu.Unlock()
	s.succeeded(s.send(costing(20 * ms)))
	time.Sleep(ms)
}

func TestAStoreRunsAsManyReadsAtOnceAsItGetsCores(t *testing.T) {
	onStore(t, 7, func(t *testing.T, s store) {
		var running, most atomic.Int64
		s.config.Run = func(from, to int, reads ...*read) {
			s.mu.Lock()
			most.Store(max(most.Load(), running.Add(1)))
			s.mu.Unlock()
			defer running.Add(-1)
			runTogether(from, to, reads...)
		}
		for _, c := range []struct {
			delay  float64
			places int64
		}{{1, 4}, {3, 2}, {50, 1}, {0.4, 8}} {
			s.crowd(c.delay)
			most.Store(0)
			s.succeeded(s.sendMany(40, func(i int) *read { return costing([]time.Duration{2 * ms, 100 * ms}[i%2]) })...)
			require.Equal(t, c.places, most.Load(), c.delay)
			time.Sleep(ms)
		}
	})
}

func TestOnACrowdedMachineEvenTinyReadsNeedAPlaceButRulesDoNot(t *testing.T) {
	for class, took := range map[scatter.Class]time.Duration{scatter.Rule: 5 * ms, scatter.Refresh: 20 * ms, scatter.Light: 20 * ms} {
		onStore(t, 3, func(t *testing.T, s store) {
			s.crowd(3)
			require.Equal(t, took, s.succeeded(s.sendMany(4, func(int) *read { return &read{class: class, setup: 5 * ms} })...), class)
		})
	}
}

// None of these reaches a worker, and their price is nothing beside the processor time that they take.
func TestReadsThatRunWhereTheyArriveFindTheMachineCrowded(t *testing.T) {
	onStore(t, 3, func(t *testing.T, s store) {
		began := time.Now()
		s.config.ProcessorTime = func() time.Duration { return time.Since(began) / 2 }
		s.config.Delay = func() float64 { return 3 }
		for range 300 {
			s.succeeded(s.send(&read{class: scatter.Rule, setup: 5 * ms}))
		}
		require.EqualValues(t, 1, s.places.Load())
	})
}

func TestASmallReadDoesNotWaitForALargeOneThatHasTheOnlyPlace(t *testing.T) {
	const delay = 3
	for limit, large := range map[time.Duration]*read{
		5 * ms:                    costing(time.Second),
		(delay + 2) * overrunTime: {class: scatter.Heavy, setup: time.Second},
	} {
		onStore(t, 3, func(t *testing.T, s store) {
			s.crowd(delay)
			s.send(large)
			require.LessOrEqual(t, s.succeeded(s.send(&read{class: scatter.Refresh, cost: ms})), limit)
			s.succeeded(large)
		})
	}
}

func TestReadsThatAreLittleOfACrowdedStoresLoadNeedNoPlace(t *testing.T) {
	for coresUsed, took := range map[time.Duration]time.Duration{2: 20 * ms, 100: 5 * ms} {
		onStore(t, 3, func(t *testing.T, s store) {
			began := time.Now()
			s.config.ProcessorTime = func() time.Duration { return coresUsed * time.Since(began) }
			s.crowd(3)
			s.succeeded(s.send(costing(3 * time.Second)))
			time.Sleep(ms)
			require.Equal(t, took, s.succeeded(s.sendMany(4, func(int) *read { return &read{class: scatter.Light, setup: 5 * ms} })...), coresUsed)
		})
	}
}
