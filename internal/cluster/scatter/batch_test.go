package scatter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

func TestABatchTakesOtherClassesAlong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, began := New(nil, nil), time.Now()
		time.AfterFunc(time.Second, func() { s.batchers[Light].join(1, 0, func(*transport.Batch) {}) })
		s.batchers[Rule].join(1, time.Hour, func(*transport.Batch) {})
		require.Equal(t, time.Second, time.Since(began))
	})
}

func TestSlowJobsWaitLongerOnlyUnderLoad(t *testing.T) {
	gap := func(calls int, took time.Duration) time.Duration {
		r := batcher{left: time.Now()}
		for range 500 {
			r.ended(took)
		}
		return r.wait(calls, r.left).Round(time.Millisecond)
	}
	require.Zero(t, gap(100, time.Second))
	require.Equal(t, 15*time.Millisecond, gap(10_000, time.Millisecond))
	require.Equal(t, 30*time.Millisecond, gap(10_000, 30*time.Millisecond))
	require.Equal(t, slowGap, gap(100_000, time.Hour))
}
