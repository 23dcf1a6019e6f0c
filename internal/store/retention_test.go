package store_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
	"github.com/fanoutdb/fanout/internal/store/storetest"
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

// The restored shard's version passes that of the others before they can tell it of theirs.
func TestChangesAfterARestoreTakeNoRetentionFromAShardThatHasYetToAsk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &watched{loaded: &loaded{Cluster: storetest.StartStores(t, 6), t: t}, memory: filepath.Join(t.TempDir(), feed.MemoryFile)}
		c.restartFeed()
		c.settle()
		bases, fill := c.Stores[0].BackUp(t)
		others, _ := c.Stores[3].BackUp(t)
		early := c.restorer(append(bases, others[3:]...), fill)
		require.NoError(t, c.retain(3*month))
		c.feed.Close() // whose polls would make the other shards ask
		for _, s := range c.Stores[:3] {
			s.Stop()
		}
		for i := range 3 {
			c.Restart(t, i, early(i))
		}
		s := settings.Defaults()
		s.Version = 1
		for s = c.propose(s); s.Version < 5; s = c.propose(s) {
			s.Version, s.MaxSeries = s.Version+1, s.MaxSeries+1
		}
		require.Equal(t, month, s.Retention)
		c.restartFeed()
		c.settle()
		c.requireRetention(3 * month)
		require.NoError(t, c.retain(month))
		c.requireRetention(month)
	})
}

func TestNoReadGoesByTheRetentionOfAShardThatHasJustBeenRestored(t *testing.T) {
	for restored := range 2 {
		bubble.Test(t, func(t *testing.T) {
			c := startWatched(t)
			early, fillEarly := c.Stores[0].BackUp(t)
			require.NoError(t, c.retain(3*month))
			bases, fillLate := c.Stores[0].BackUp(t)
			bases[restored] = early[restored]
			next := c.restorer(bases, func(shard int, dir string) error {
				if shard == restored {
					return fillEarly(shard, dir)
				}
				return fillLate(shard, dir)
			})
			c.feed.Close()
			c.replaceAll(next)
			c.restartFeed() // Its first polls find the shards as they were restored.
			var demand feed.Demand
			c.until("a read can be made", func() bool {
				var err error
				_, demand, err = c.feed.Cover(t.Context(), 0, 0, 0)
				return err == nil
			})
			require.Less(t, demand.HiddenBefore, time.Now().Add(-2*month).UnixMilli(), "shard %d", restored)
		})
	}
}

// Before version 5, only the node that has made the change knows of it.
func TestAShorteningIsLoggedAndShownThoughItsCallerLeaves(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *watched{"newest": startWatched, "oldest": startAtOldest} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, log := start(t), new(lockedLog)
				client := c.adminLoggingTo(log)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second) // before all have adopted it
				defer cancel()
				_, _ = client.ChangeSettings(ctx, c.feed, admin.SettingsChange{Values: settings.Values{"retention": int64(3 * time.Hour)}, User: "ann", Client: "there"})
				c.settle()
				require.Contains(t, log.String(), `of="the cluster" from=30d to=3h by="the user ann" client=there`)
				require.Len(t, client.Shortenings(c.feed), 1)
				require.Equal(t, name == "newest", len(c.adminLoggingTo(log).Shortenings(c.feed)) == 1)
				require.NoError(t, c.retain(month))
				require.Empty(t, client.Shortenings(c.feed))
			})
		})
	}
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
