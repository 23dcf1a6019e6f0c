package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func TestASplitOfVersion2IsPurgedWhenItIsLoaded(t *testing.T) {
	limits := testLimits
	limits.LateWindow = time.Hour
	l := newParent(t, limits)
	require.Empty(t, l.commit(l.entryFor(allHashes, float("s3cret", epoch-10*minute, 1))).receipt.Refusals)
	changes := l.changes.proto()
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
