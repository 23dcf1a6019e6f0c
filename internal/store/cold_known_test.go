package store_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/test/known"
)

func TestKnownAPurgeEndsWhileItsColdDaysAreBackfilled(t *testing.T) {
	var purged error
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.store(history(0, 10, daysAgo(4), daysAgo(3), 24), true)
		c.set(settings.LocalRetentionName, 2)
		c.awaitCold()
		c.delete("7")
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		var backfill sync.WaitGroup
		backfill.Go(func() {
			for at := daysAgo(3) - coldDay/48; sleep.For(ctx, 200*time.Millisecond); at++ {
				c.post([]coldSample{{0, at, 1}, {1, at, 1}, {2, at, 1}, {3, at, 1}, {5, at, 1}, {6, at, 1}, {8, at, 1}}, true)
			}
		})
		purged = c.node(0).router.Admin().AwaitPurge(ctx)
		cancel()
		backfill.Wait()
		c.purge()
	})
	known.Bug(t, "CB1", func(t known.T) { require.NoError(t, purged) })
}
