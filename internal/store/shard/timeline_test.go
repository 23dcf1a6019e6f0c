package shard

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/replica"
)

func TestATimelineContinuesOverRestartsAndOnAllReplicas(t *testing.T) {
	l, follower := newLeader(t, testLimits), found(t, testLimits)
	for range 2 * feed.MostEras {
		heard := l.timeline.get()
		checkpoint(t, l.Machine)
		require.NoError(t, l.load()) // as after a restart
		l.wait(2 * second)
		require.True(t, l.timeline.get().Reaches(heard.End()))
		require.False(t, heard.Reaches(l.timeline.get().End()))
	}
	for _, e := range l.log {
		_, err := follower.Apply(e)
		require.NoError(t, err)
	}
	require.Equal(t, l.timeline.get(), follower.timeline.get())
	require.Len(t, l.timeline.get(), feed.MostEras)
}

func TestAnOldCopyNeverReachesWhatItHasLost(t *testing.T) {
	l := newLeader(t, testLimits)
	checkpoint(t, l.Machine)
	l.write(float("lost", epoch, 1))
	heard := l.timeline.get()
	require.NoError(t, l.replace(func() error { return nil })) // which loads the checkpoint, and not the log after it
	l.wait(minute)
	require.False(t, l.timeline.get().Reaches(heard.End()))
}

func TestACopyLacksWhatIsAnyNumberOfErasLater(t *testing.T) {
	var l timeline
	var copies []feed.Timeline
	for proposer := range uint64(4 * feed.MostEras) {
		l.advance(proposer, false)
		for _, old := range copies {
			require.True(t, old.Lacks(l.get()))
			require.False(t, l.get().Lacks(old))
		}
		copies = append(copies, l.get())
	}
}

// A query node may have read more than it has heard of.
func TestARecoveryBreaksWithAllThatWasHeard(t *testing.T) {
	l := newLeader(t, testLimits)
	tick := func() feed.Timeline {
		l.now += second
		_, err := l.Apply(replica.Entry{Index: l.applied + 1, Stamp: l.now, Wall: l.now, Recovery: 7, Data: l.Tick()})
		require.NoError(t, err)
		return l.timeline.get()
	}
	before, recovered := l.timeline.get(), tick()
	require.False(t, recovered.Reaches(before.End()))
	checkpoint(t, l.Machine)
	require.NoError(t, l.load()) // as after a restart
	require.True(t, tick().Reaches(recovered.End()), "caches fill again")
}

func TestSoDoesARestoreAndItReadsNoClock(t *testing.T) {
	l := newLeader(t, testLimits)
	l.wait(second)
	checkpoint(t, l.Machine)
	heard, dir := l.timeline.get(), filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, os.Mkdir(dir, 0o755))
	_, err := l.Snapshot(dir)
	require.NoError(t, err)
	require.NoError(t, NoteRestored(dir, Owner{}))

	restored := &leader{Machine: open(t, dir, testLimits), t: t, now: l.now}
	defer restored.Close()
	restored.wait(second)
	require.False(t, restored.timeline.get().Reaches(heard.End()))
	require.Empty(t, restored.changes.Since(l.now), "or no cache could be used until that stamp")
}

func TestASnapshotDoesNotReplaceEntriesThatItLacks(t *testing.T) {
	snapshotOf := func(l *leader) string {
		checkpoint(t, l.Machine)
		dir := t.TempDir()
		_, err := l.Snapshot(dir)
		require.NoError(t, err)
		return dir
	}
	l := newLeader(t, testLimits)
	l.wait(second)
	old := snapshotOf(l)
	l.write(float("lost", epoch, 1))
	latest := snapshotOf(l)
	require.NoError(t, l.Restore(old), "its log may have the rest")
	l.wait(second)
	require.ErrorIs(t, l.Restore(latest), replica.ErrDiverged)
}

func TestAnEntryThatFollowsAnotherStateIsRefused(t *testing.T) {
	l := newLeader(t, testLimits)
	l.wait(second)
	checkpoint(t, l.Machine)
	require.NoError(t, l.Reload())
	next := replica.Entry{Index: l.applied + 1, Stamp: l.now + 2, Wall: l.now + 2, Previous: l.now + 1, Data: l.Tick()}
	_, err := l.Apply(next)
	require.ErrorIs(t, err, replica.ErrDiverged)
	next.Previous = l.now
	_, err = l.Apply(next)
	require.NoError(t, err)
}

func TestAMachineLeadsOnlyToOneThatHasAllItsEntries(t *testing.T) {
	l, follower := newLeader(t, testLimits), found(t, testLimits)
	require.True(t, follower.LeadsTo(l.Trace()))
	checkpoint(t, l.Machine)
	early := l.Trace()
	l.write(float("lost", epoch, 1))
	for _, e := range l.log {
		_, err := follower.Apply(e)
		require.NoError(t, err)
	}
	l.wait(second)
	require.True(t, follower.LeadsTo(l.Trace()))
	require.False(t, follower.LeadsTo(early))
	require.False(t, follower.LeadsTo(nil))
	require.NoError(t, l.Reload()) // as an old disk would
	l.wait(minute)
	require.False(t, follower.LeadsTo(l.Trace()))
}
