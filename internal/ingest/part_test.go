package ingest

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// The race detector is the judge: each shard's queue has its own goroutine, and a dense part prefetches the others' series too.
func TestAPrefetchReadsNothingThatAnotherShardsQueueWrites(t *testing.T) {
	for _, needsGrants := range []bool{false, true} {
		r := &request{series: make([]requestSeries, 1), samples: make([]sample, 1)}
		r.needsGrants = needsGrants
		var queues sync.WaitGroup
		queues.Go(func() { runtime.KeepAlive(r.touchSeries(&r.samples[0])) })
		require.True(t, markUnknown([]*part{{request: r, records: 1}}, []int{0}))
		queues.Wait()
		require.Equal(t, needsGrants, r.series[0].grant == wanted)
		require.Equal(t, !needsGrants, r.series[0].unknown)
	}
}
