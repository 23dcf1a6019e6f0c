package query

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/load"
	"github.com/fanoutdb/fanout/test/known"
)

// AX2.
func TestATimeoutOnANodeThatIsShortOfCoresIsAnOverload(t *testing.T) {
	_, n := start(t)
	n.config.ShortOfCores = load.ShortOfCores
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	arrived := time.Now()
	var all sync.WaitGroup
	var over atomic.Bool
	for range 100 {
		all.Go(func() {
			for !over.Load() {
				runtime.Gosched()
			}
		})
	}
	first := n.Overloaded(arrived)
	over.Store(true)
	all.Wait()
	require.True(t, first)

	n.config.ShortOfCores = nil
	require.True(t, n.Overloaded(arrived), "the last to time out finds the cores free")
	require.False(t, n.Overloaded(time.Now().Add(time.Millisecond)))
}

// Work on a query node's own cores waits in no queue, but for the encoding of a reply. It needs the real clock.
func TestKnownAQueryNodeThatIsShortOfCoresRefusesInTime(t *testing.T) {
	_, n := start(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var all sync.WaitGroup
	var timedOut atomic.Int32
	arrived := time.Now()
	ctx, stop := context.WithTimeout(t.Context(), 200*time.Millisecond) // a few of them fit in that
	defer stop()
	for range 100 {
		all.Go(func() {
			_, err := n.Query(ctx, Request{Text: "stddev_over_time(sin(vector(time()))[3d:1s])", Start: arrived.UnixMilli(), Options: Options{NoStore: true}}, nil)
			if failure.KindOf(err) == failure.Timeout {
				timedOut.Add(1)
			}
		})
	}
	all.Wait()
	known.Race(t, "AX2", func(t known.T) {
		require.Zero(t, timedOut.Load(), "requests that are refused only once their time is up")
	})
}
