package shard

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

func TestASplitOfVersion2IsPurgedWhenItIsLoaded(t *testing.T) {
	limits := testLimits
	limits.LateWindow = time.Hour
	l := newParent(t, limits)
	require.Empty(t, l.commit(l.entryFor(allHashes, float("s3cret", epoch-10*minute, 1))).receipt.Refusals)
	changes := l.changes.Proto()
	child := l.split()
	require.NotContains(t, string(l.encodeState())+string(child.encodeState()), "s3cret")

	l.awaitFlush()
	old, split := l.state(), l.applied
	old.Changes, old.LastDeletion = changes, nil
	require.Contains(t, string(l.encode(old)), "s3cret")
	l.db.Cut(samples.Checkpoint{Applied: split, Meta: l.encode(old)})
	require.NoError(t, l.db.Flush())
	require.NoError(t, l.Close())

	l.Machine = reopen(t, l.config)
	require.Equal(t, split, l.ErasedAt())
	l.commit(l.Tick())
	l.awaitFlush()
	require.NotContains(t, string(l.db.Checkpoint().Meta), "s3cret")
}

func TestAPurgeTakesTheLabelsOfAnExpiredSeries(t *testing.T) {
	l := newLeader(t, testLimits)
	l.change(func(s *settings.Settings) { s.ClusterVersion, s.MaxSeries, s.MaxSeriesPerMetric = version.V3, 0, 0 })
	require.Empty(t, l.backfill(append(many("web", "up", 0, 10_000, l.now), float("s3cret", epoch-40*hour, 1))...))
	require.NoError(t, l.flushAll())
	l.retain(30 * time.Hour)
	l.idle(25)
	isInAFile := func() bool {
		paths, _ := filepath.Glob(filepath.Join(l.config.Dir, "*"))
		return slices.ContainsFunc(paths, func(path string) bool {
			content, _ := os.ReadFile(path)
			return strings.Contains(string(content), "s3cret")
		})
	}
	require.True(t, isInAFile())

	l.commit(l.command(kindDeletion, &shardpb.Deletion{MaxT: -1}))
	require.NoError(t, l.flushAll())
	require.Eventually(t, func() bool { return !l.db.Purging() }, time.Minute, 10*time.Millisecond)
	require.False(t, isInAFile())
	require.Len(t, contents(t, l.Machine), 10_000)
}
