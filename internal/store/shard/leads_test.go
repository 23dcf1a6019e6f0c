package shard

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/test/known"
)

func TestATraceShowsHowFarEachLeaderWasApplied(t *testing.T) {
	m := found(t, testLimits)
	apply := func(lead uint64) uint64 {
		_, err := m.Apply(replica.Entry{Index: m.applied + 1, Lead: lead, Stamp: epoch, Wall: epoch, Data: m.Tick()})
		require.NoError(t, err)
		return m.applied
	}
	apply(7)
	last := apply(7)
	apply(8)
	checkpoint(t, m)
	snapshot := t.TempDir()
	_, err := m.Snapshot(snapshot)
	require.NoError(t, err)
	apply(9)
	require.NoError(t, m.Reload())
	for _, trace := range [][]byte{m.Trace(), m.TraceOf(snapshot)} {
		require.True(t, m.Shows(trace, 7, 0))
		require.True(t, m.Shows(trace, 7, last))
		require.False(t, m.Shows(trace, 7, last+1))
		require.False(t, m.Shows(trace, 9, 0))
	}
	require.False(t, m.Shows(nil, 7, 0))

	for lead := range uint64(mostLeads - 1) {
		apply(100 + lead)
	}
	require.True(t, m.Shows(m.Trace(), 8, 0))
	require.False(t, m.Shows(m.Trace(), 7, 0))

	spoil(t, snapshot, "manifest*")
	require.Nil(t, m.TraceOf(snapshot))
}

func TestAMachineSaysThatItKeepsFilesWhichItCouldNotLoad(t *testing.T) {
	l := newLeader(t, testLimits)
	checkpoint(t, l.Machine)
	require.False(t, l.Unloaded())
	require.NoError(t, l.Close())
	spoil(t, l.config.Dir, "manifest*")
	m := open(t, l.config.Dir, testLimits)
	defer m.Close()
	require.True(t, m.Unloaded())
	require.NoError(t, m.Clear())
	require.False(t, m.Unloaded())
}

// A folder that is in the way of a link stops it where a crash would.
func TestARefillThatIsCutShortLeavesNoDamagedSamples(t *testing.T) {
	l, snapshot, dir := newLeader(t, testLimits), t.TempDir(), filepath.Join(t.TempDir(), "shard")
	checkpoint(t, l.Machine)
	_, err := l.Snapshot(snapshot)
	require.NoError(t, err)
	spans, err := filepath.Glob(filepath.Join(snapshot, "*.spans"))
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(dir, 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "manifest.0.manifest"), nil, 0o644)) // from an earlier crash
	m := open(t, dir, testLimits)
	obstacle := filepath.Join(dir, filepath.Base(spans[0]))
	require.NoError(t, os.MkdirAll(filepath.Join(obstacle, "full"), 0o755))
	require.Error(t, m.Restore(snapshot))
	require.NoError(t, m.Close())
	require.NoError(t, os.RemoveAll(obstacle))
	require.NoError(t, os.Link(spans[0], obstacle))

	m = open(t, dir, testLimits)
	defer m.Close()
	require.False(t, m.Unloaded())
	require.NoError(t, m.Restore(snapshot))
}

// Without that, a store that has no room for two copies of the shard keeps its old one, and so cannot catch up.
func TestKnownATraceShowsAStoreThatWasLongAway(t *testing.T) {
	m := found(t, testLimits)
	first := m.applied + 1
	for lead := range uint64(mostLeads + 1) {
		_, err := m.Apply(replica.Entry{Index: m.applied + 1, Lead: 1 + lead, Stamp: epoch, Wall: epoch, Data: m.Tick()})
		require.NoError(t, err)
	}
	known.Bug(t, "GU6", func(t known.T) { require.True(t, m.Shows(m.Trace(), 1, first)) })
}
