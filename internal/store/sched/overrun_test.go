package sched

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

func TestARulePassesAnyNumberOfSlicesThatOverrun(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		hostile := s.sendMany(3*mostOverruns, func(int) *read { return &read{stuck: true} })
		time.Sleep(5 * time.Second)
		rule := s.send(&read{class: scatter.Rule, cost: ms})
		time.AfterFunc(time.Minute, rule.cancel)
		require.Less(t, s.succeeded(rule), 100*ms)

		time.Sleep(time.Minute)
		for _, r := range hostile {
			r.cancel()
		}
		synctest.Wait()
		kept := 0
		for _, r := range hostile {
			if failure.KindOf(r.err) == failure.Canceled {
				kept++
			} else {
				require.Equal(t, failure.Busy, failure.KindOf(r.err))
				require.GreaterOrEqual(t, r.took, evictAfter)
			}
		}
		require.GreaterOrEqual(t, kept, mostOverruns, "none is stopped while nothing waits")
	})
}

// A disk that hangs holds slices that cannot be stopped. Few of their reads fail for that.
func TestSlicesThatCannotBeStoppedAreNotAllEvicted(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		failed := 0
		for _, r := range s.sendMany(mostOverruns+10, func(int) *read { return &read{cost: ms / 2, really: time.Minute} }) {
			if <-r.done; r.err != nil {
				failed++
			}
		}
		require.Less(t, failed, 10)
	})
}

func TestAHeavyRulePassesHeavySlicesThatOverrun(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		hostile := s.sendMany(3, func(int) *read { return &read{class: scatter.Heavier, stuck: true} })
		time.Sleep(5 * time.Second)
		rule := s.send(costing(100 * ms))
		time.AfterFunc(time.Minute, rule.cancel)
		require.Less(t, s.succeeded(rule), 200*ms)

		for _, r := range hostile {
			r.cancel()
		}
		require.InEpsilon(t, time.Second, s.succeeded(s.sendMany(2, func(int) *read { return costing(500 * ms) })...), 0.02, "there is one bulk worker again")
	})
}

// Whoever gives way to slices that overrun waits until the runtime has preempted each.
func TestLightReadsDoNotGiveWayToSlicesThatOverrun(t *testing.T) {
	onStore(t, 1, func(t *testing.T, s store) {
		hostile := s.sendMany(6, func(int) *read { return &read{class: scatter.LargeRule, stuck: true} })
		time.Sleep(time.Second)
		s.mu.Lock()
		s.yield = func() { time.Sleep(30 * ms) }
		s.mu.Unlock()
		light := s.sendMany(50, func(int) *read { return &read{class: scatter.Light, cost: 2 * ms} })
		require.Less(t, s.succeeded(light...), 200*ms)
		require.Greater(t, s.succeeded(s.send(costing(20*ms))), 200*ms, "bulk reads do")

		for _, r := range hostile {
			r.cancel()
		}
		time.Sleep(time.Second)
		require.Greater(t, s.succeeded(s.sendMany(50, func(int) *read { return &read{class: scatter.Light, cost: 2 * ms} })...), time.Second, "and all give way to other goroutines")
	})
}
