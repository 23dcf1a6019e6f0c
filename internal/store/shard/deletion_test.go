package shard

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/changes"
)

// deletionOf returns a survey of the series with some names, and the entry that deletes them.
func (l *leader) deletionOf(names string, mint, maxt int64, below samples.ID) (*deletion.Reply, []byte) {
	d := Deletion{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "__name__", names)}}, MinT: mint, MaxT: maxt}
	reply, body, err := l.survey(d, below, nil)
	require.NoError(l.t, err)
	return reply, l.command(kindDeletion, body)
}

func (l *leader) delete(names string) int64 {
	_, entry := l.deletionOf(names, math.MinInt64, math.MaxInt64, math.MaxUint32)
	return l.commit(entry).deleted.GetSeries()
}

func TestLateCopiesNeitherUndoNorRepeatADeletion(t *testing.T) {
	l := newLeader(t, testLimits)
	byLabels := l.entry(false, float("a", epoch, 1), float("b", epoch, 1))
	l.commit(byLabels)
	byID := l.entry(false, float("a", epoch, 1))
	require.Empty(t, l.backfill(float("a", epoch-hour, 1)))
	l.wait(second)
	surveyed, entry := l.deletionOf("a", math.MinInt64, math.MaxInt64, math.MaxUint32)
	require.EqualValues(t, 1, l.commit(entry).deleted.Series)
	require.Equal(t, []changes.Change{{MinT: epoch - hour, MaxT: epoch, Stamp: l.now, Backfill: true, Kinds: kindsOf("a")}}, l.changes.Since(l.now))
	require.Equal(t, l.applied, l.written.Load())

	l.wait(second)
	require.True(t, l.commit(byLabels).receipt.Again)
	require.True(t, l.commit(byID).receipt.Again)
	require.Equal(t, []string{"b@0=1"}, contents(t, l.Machine))

	require.Empty(t, l.write(float("a", epoch, 2)))
	require.Zero(t, l.commit(entry).deleted.Series)
	again, _ := l.deletionOf("a", math.MinInt64, math.MaxInt64, samples.ID(surveyed.NextId))
	require.Zero(t, again.Series)
	require.Equal(t, []string{"a@0=2", "b@0=1"}, contents(t, l.Machine))

	for restartAt := range l.log {
		follower := found(t, testLimits)
		for i, e := range l.log {
			if i == restartAt && i > 0 {
				checkpoint(t, follower)
				require.NoError(t, follower.Close())
				follower = reopen(t, follower.config)
			}
			_, err := follower.Apply(e)
			require.NoError(t, err)
		}
		require.Equal(t, contents(t, l.Machine), contents(t, follower))
		require.Equal(t, l.shownHash.Load(), follower.shownHash.Load())
		require.Equal(t, l.ErasedAt(), follower.ErasedAt())
		require.Eventually(t, func() bool { return !follower.db.Purging() }, time.Minute, time.Millisecond)
	}
}

func TestNoSampleOutsideTheRangeIsDeleted(t *testing.T) {
	l := newLeader(t, testLimits)
	require.Empty(t, l.write(float("before", epoch-1, 1), float("inside", epoch, 1), float("inside", epoch+9, 1), float("growing", epoch, 1)))
	surveyed, entry := l.deletionOf(".+", epoch, epoch+9, math.MaxUint32)
	require.EqualValues(t, 2, surveyed.Series)
	require.Nil(t, surveyed.Straddler)
	require.Empty(t, l.write(float("growing", epoch+10, 1)))
	require.Equal(t, `{__name__="growing"}`, string(l.commit(entry).deleted.Straddler.Labels))
	require.Equal(t, []string{"before@-1=1", "growing@0=1", "growing@10=1"}, contents(t, l.Machine))
}

func TestADeletionFromBeforeASplitIsIgnored(t *testing.T) {
	parent := newParent(t, testLimits)
	require.Empty(t, parent.write(podsIn(allHashes, 0, 20, parent.now)...))
	require.EqualValues(t, 10, parent.delete("m1."))
	_, entry := parent.deletionOf(".+", math.MinInt64, math.MaxInt64, math.MaxUint32)
	child := parent.split()
	require.True(t, parent.commit(entry).receipt.Moved)
	require.EqualValues(t, 10, parent.delete(".+")+child.delete(".+"))
}

func TestADeletionMakesRoomAndLeavesNoLabelInTheState(t *testing.T) {
	limits := testLimits
	limits.MaxSeries, limits.LateWindow = 1, time.Hour
	l := newLeader(t, limits)
	require.Empty(t, l.write(float("s3cret", epoch-10*minute, 1)))
	require.Len(t, l.write(float("b", epoch, 1)), 1)
	require.Contains(t, string(l.encodeState()), "s3cret")
	l.delete("s3cret")
	require.NotContains(t, string(l.encodeState()), "s3cret")
	l.wait(second)
	require.Empty(t, l.write(float("b", epoch, 1)))
}
