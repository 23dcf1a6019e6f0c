package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// One metric has as many active series as it may, and replaces some each day of retention and of the day after it.
func TestOrdinaryChurnFitsAnyRetention(t *testing.T) {
	const active = 100
	for _, c := range []struct{ days, percent int }{{400, 10}, {400, 43}, {30, 300}, {90, 300}} {
		t.Run(fmt.Sprintf("%d%% for %d days", c.percent, c.days), func(t *testing.T) {
			t.Parallel()
			s := testLimits
			s.MaxSeries, s.Retention = 2*active, time.Duration(c.days)*24*time.Hour
			l := newLeader(t, s)
			for day := range c.days + 1 {
				require.Empty(t, l.backfill(many("web", "m", active+day*c.percent, c.percent, epoch-hour-int64(min(day, c.days-1))*24*hour)...), "day %d", day)
			}
			require.Empty(t, l.write(many("web", "m", 0, active, l.now)...))
		})
	}
}

func TestStoredSeriesAreLimitedByTheLeadersMemory(t *testing.T) {
	l, room := limitedTo(t, 0), int64(100)
	l.config.HeadBytes = func() int64 { return room * samples.StoredSeriesBytes }
	history := many("web", "m", 0, 60, epoch-hour)
	requireAdmits(t, 50, 60, samples.StoredSeries, write.JobMetricScope, l.backfill(history...))
	room *= 2
	l.wait(second)
	require.Empty(t, l.backfill(history...))
}

func TestEntriesOfVersion1KeepTheirLimit(t *testing.T) {
	require.Equal(t, write.StoredLimit{Series: 10_000_000}, storedLimit(version.V1, settings.Defaults(), 1))
	require.Equal(t, write.StoredLimit{Series: 188_000_000}, storedLimit(version.V2, settings.Defaults(), 1<<30))
}

// A replica that restarts counts afresh, and must decide as those that did not.
func TestExpiryLeavesTheCountsOfAFreshTally(t *testing.T) {
	l, jobs := limitedTo(t, 0), []string{"a", "b*", "c", "d*", "e", "f"}
	l.config.HeadBytes = func() int64 { return 16_000 * samples.StoredSeriesBytes }
	for _, job := range jobs { // Each has more metrics than a sketch keeps in its map.
		require.Empty(t, l.backfill(many(job, "m*", 0, 2300, l.now-hour)...), job)
		l.now += 20 * hour
		l.wait(second)
	}
	require.Less(t, l.db.Count(samples.StoredSeries), int64(5*2300))
	kept := l.limiter.tallies[samples.StoredSeries]
	l.limiter.reset(samples.StoredSeries, l.settings)
	fresh := l.limiter.tally(samples.StoredSeries)
	for _, job := range jobs {
		for _, r := range many(job, "m*", 0, 2300, 0) {
			for scope := range write.ShardScope {
				require.Equal(t, fresh.count(scope, jobMetricOfKey(r.Labels)), kept.count(scope, jobMetricOfKey(r.Labels)))
			}
		}
	}
}
