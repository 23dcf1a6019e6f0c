package e2e

import (
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
	"github.com/fanoutdb/fanout/test/known"
)

func TestNoBackfillOrDeletionFailsWhileStoresAreAdded(t *testing.T) {
	t.Parallel()
	c, at := harness.Up(t, "--stores", "3", "--web.enable-admin-api"), time.Now().Add(-3*time.Hour)
	var resized atomic.Bool
	go func() {
		defer resized.Store(true)
		output, err := harness.Run(t, fanout("resize", "--dir", c.Dir, "--stores", "6")...)
		assert.NoError(t, err, output)
	}()
	var deleting sync.WaitGroup
	defer deleting.Wait()
	deleting.Go(func() {
		for !resized.Load() {
			now := time.Now()
			_ = c.Write(flood(now, 20, "gone", "m")...)
			assert.NoError(t, c.Post(deletePath, "match[]", `{job="gone"}`).Err())
			assert.NotContains(t, c.Query(`{job="gone"}`, now).Body, `"job":"gone"`)
			time.Sleep(500 * time.Millisecond)
		}
	})
	var failed error
	for !resized.Load() {
		if err := c.Backfill(flood(at, 200, "old", "m")...).Err(); err != nil {
			assert.NotContains(t, err.Error(), "fanout recover")
			failed = err
		}
		time.Sleep(50 * time.Millisecond)
	}
	require.NoError(t, failed)
}

func TestADeletionWaitsForAZoneThatRestarts(t *testing.T) {
	t.Parallel()
	c, now := harness.Up(t, "--stores", "3", "--web.enable-admin-api"), time.Now()
	c.Write(harness.Sample(now, 1, "m", "job", "gone"), harness.Sample(now, 2, "m")).OK()
	kill(t, c, "store-1")
	answer := make(chan error, 1)
	go func() { answer <- c.Post(deletePath, "match[]", `{job="gone"}`).Err() }()
	time.Sleep(5 * time.Second)
	c.Restart("store-1")
	require.NoError(t, <-answer)
	require.EqualValues(t, 2, c.Strong().Query("sum(m)", now).Vector()[0].Value)
}

// Its client may have given up unnoticed, had the series deleted elsewhere, and written the right ones.
func TestADeletionThatHasWaitedKeepsNewerSeries(t *testing.T) {
	t.Parallel()
	c, now := harness.Up(t, "--stores", "3", "--web.enable-admin-api"), time.Now()
	c.Write(harness.Sample(now, 1, "m", "age", "old")).OK()
	kill(t, c, "store-1")
	answer := make(chan error, 1)
	go func() { answer <- c.Post(deletePath, "match[]", "m").Err() }()
	time.Sleep(10 * time.Second)
	c.Write(harness.Sample(now, 2, "m", "age", "new")).OK()
	c.Restart("store-1")
	require.ErrorContains(t, <-answer, "have begun since it was sent")
	require.EqualValues(t, 3, c.Strong().Query("sum(m)", now).Vector()[0].Value)
	c.Post(deletePath, "match[]", "m").OK()
	require.Empty(t, c.Strong().Query("m", now).Vector())
}

// The new store is never started, which stands for a copy of any length.
func TestBackfillsAndDeletionsDoNotWaitForAMove(t *testing.T) {
	t.Parallel()
	c, at := harness.Up(t, "--stores", "3", "--web.enable-admin-api"), time.Now().Add(-3*time.Hour)
	added := fmt.Sprintf("new,a,%s,%s", harness.FreeAddress(t), harness.FreeAddress(t))
	harness.MustRun(t, fanout("rebalance", "--topology", filepath.Join(c.Dir, launch.TopologyFile), "--url", c.URL, "--retire", "store-0", "--add", added)...)
	c.Backfill(flood(at, 200, "old", "m")...).OK()
	require.EqualValues(t, 200, c.Query("count(m)", at).Vector()[0].Value)
	c.Post(deletePath, "match[]", "m").OK()
	require.Empty(t, c.Query("m", at).Vector())

	kill(t, c, "store-0")
	require.ErrorContains(t, c.Backfill(flood(at, 200, "later", "m")...).Err(), "store-0", "it is still a holder")
}

// A short --query-timeout stands for a restart that takes minutes.
func TestKnownADeletionOutlastsAnyRestart(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--web.enable-admin-api", "--query-timeout", "1s")
	kill(t, c, "store-1")
	failed := c.Post(deletePath, "match[]", "m").Err()
	known.Bug(t, "MV3", func(t known.T) { require.NoError(t, failed) })
}
