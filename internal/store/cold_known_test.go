package store_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/placement"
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

// Shard 1 goes back to before its series were deleted, and began again elsewhere. So it must hand their cold days over.
func TestKnownARestoredShardServesWhileTheBucketFails(t *testing.T) {
	var read error
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.store(history(0, 30, daysAgo(4), daysAgo(3), 24), true)
		c.set(settings.LocalRetentionName, 2)
		c.awaitCold()
		earlier, fillEarlier := c.Stores[0].BackUp(t)
		c.setTo(settings.PlacementName, time.Duration(placement.Windows))
		c.delete(".+")
		c.store(history(0, 30, daysAgo(1), daysAgo(0), 24), true)
		c.modelOfStores() // so that the store has applied all
		bases, fillLater := c.Stores[0].BackUp(t)
		bases[1] = earlier[1]
		folder := (&watched{loaded: &loaded{Cluster: c.Cluster, t: t}}).restorer(bases, func(id int, dir string) error {
			if id == 1 {
				return fillEarlier(id, dir)
			}
			return fillLater(id, dir)
		})
		c.node(0).close()
		for _, s := range c.Stores {
			s.Stop()
		}
		c.setFaults(func(bucketRequest) bucketFault { return refuses })
		for i := range c.Stores {
			c.Restart(t, i, folder(i))
		}
		c.nodes[0].Store(c.startNode())
		time.Sleep(30 * time.Second)
		if _, read = c.answer("requests", 1); read != nil {
			require.ErrorContains(t, errors.Join(c.Stores[0].Ready(), c.Stores[1].Ready(), c.Stores[2].Ready()), "from the bucket")
		}
		c.setFaults(nil)
		c.until(60, func() error { _, err := c.answer("requests", 1); return err })
	})
	known.Bug(t, "XC6", func(t known.T) { require.NoError(t, read) })
}
