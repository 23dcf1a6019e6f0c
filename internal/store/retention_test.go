package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
)

func TestRestoringTheDecidingShardShortensNoRetention(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		early, fillEarly := c.Stores[0].BackUp(t)
		raised := c.feed.Settings()
		raised.Version, raised.Retention, raised.Tenant = raised.Version+1, 90*24*time.Hour, "team-a"
		c.propose(raised)
		c.settle()
		bases, fillLate := c.Stores[0].BackUp(t)
		bases[settings.DecidingShard] = early[settings.DecidingShard]
		fills := []func(int, string) error{fillEarly, fillLate, fillLate}
		c.replaceAll(c.restorer(bases, func(shard int, dir string) error { return fills[shard](shard, dir) }))
		c.requireRetention(raised.Retention)
		require.Equal(t, raised.Tenant, c.feed.Settings().Tenant)
	})
}

func TestTheAgeOfABackupOfTheLastReleaseEndsNoDayOfGrace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startAtOldest(t)
		stopFor := func(d time.Duration) {
			c.feed.Close()
			for _, s := range c.Stores {
				s.Stop()
			}
			time.Sleep(d)
			c.restartFeed()
		}
		kept := time.Now().Add(-10 * 24 * time.Hour).UnixMilli()
		c.shortenRetention()
		stopFor(10 * time.Hour)
		c.replaceAll(func(i int) string { return c.Stores[i].Dir() })
		nightly := c.restorer(c.Stores[0].BackUp(t))
		stopFor(20 * time.Hour)
		c.replaceAll(nightly)
		for _, s := range c.Stores {
			for _, r := range s.Shards() {
				require.Less(t, r.Status().DeletedBefore, kept)
				require.GreaterOrEqual(t, r.Status().HiddenBefore, time.Now().Add(-4*time.Hour).UnixMilli())
			}
		}
	})
}
