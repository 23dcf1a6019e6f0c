package shard

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
)

// spoil flips the first bit of the shard's one file of a kind, in place. A second call mends it.
func spoil(t *testing.T, dir, pattern string) {
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	fd, err := os.OpenFile(paths[0], os.O_RDWR, 0)
	require.NoError(t, err)
	defer fd.Close()
	var b [1]byte
	_, err = fd.ReadAt(b[:], 0)
	require.NoError(t, err)
	_, err = fd.WriteAt([]byte{b[0] ^ 1}, 0)
	require.NoError(t, err)
}

func TestALeaderLogsNoDamagedID(t *testing.T) {
	l := newLeader(t, testLimits)
	l.write(float("a", epoch, 1), float("b", epoch, 2))
	checkpoint(t, l.Machine)
	spoil(t, l.config.Dir, "*.index") // a's id is now b's
	var batch write.RecordWriter
	batch.Write(new(float("a", epoch+1, 1)))
	_, _, err := l.prepare(batch.B, write.Origin{After: l.now})
	require.True(t, isCorrupt(err), "%v", err)

	spoil(t, l.config.Dir, "*.index")
	_, err = l.Apply(replica.Entry{Index: l.applied + 1, Stamp: l.now, Data: l.Tick()})
	require.ErrorIs(t, err, replica.ErrCorrupt, "even if the report was missed")
}

func TestAReplicaWhoseIDsDifferStoresNothingByThem(t *testing.T) {
	for name, own := range map[string][]write.Record{
		"in another order": {float("b", epoch, 2), float("a", epoch, 1)},
		"one more":         {float("c", epoch, 3), float("a", epoch, 1), float("b", epoch, 2)},
		"one fewer":        {float("b", epoch, 2)},
	} {
		l, other := newLeader(t, testLimits), newLeader(t, testLimits)
		l.write(float("a", epoch, 1), float("b", epoch, 2))
		other.write(own...)
		checkpoint(t, other.Machine)
		require.NoError(t, other.Reload()) // so that the check goes by what a checkpoint has
		before := contents(t, other.Machine)
		l.write(float("a", epoch+1, 1))
		_, err := other.Apply(l.log[len(l.log)-1])
		require.ErrorIs(t, err, replica.ErrCorrupt, name)
		require.Equal(t, before, contents(t, other.Machine), name)
	}
}

func TestAnEntryMayBeOlderThanAnyNumberingThatIsKept(t *testing.T) {
	l := newLeader(t, testLimits)
	l.write(float("a", epoch, 1))
	delayed := l.entry(false, float("a", epoch+1, 1))
	for i := range keptNumberings + 1 {
		l.write(float(string(rune('b'+i)), epoch, 1))
	}
	require.Len(t, l.lineage.recent, keptNumberings)
	require.Equal(t, 1, l.commit(delayed).stored)
}

func TestFilesThatWereSetAsideAreCountedAndTakenBackOnceSound(t *testing.T) {
	l := newLeader(t, testLimits)
	l.write(float("a", epoch, 1))
	checkpoint(t, l.Machine)
	require.NoError(t, l.Close())
	spoil(t, l.config.Dir, "*.index")

	registry := prometheus.NewRegistry()
	l.config.Metrics = NewMetrics(registry)
	m, err := Open(l.config)
	require.NoError(t, err)
	defer m.Close()
	families, err := registry.Gather()
	require.NoError(t, err)
	var counted float64
	for _, f := range families {
		if f.GetName() == "fanout_samples_corruptions_total" {
			counted = f.GetMetric()[0].GetCounter().GetValue()
		}
	}
	require.EqualValues(t, 1, counted)
	require.ErrorIs(t, m.Reload(), replica.ErrCorrupt)
	require.Zero(t, m.Durable())

	spoil(t, damagedDir(l.config.Dir), "*.index")
	require.NoError(t, m.Reload())
	require.Equal(t, []string{"a@0=1"}, contents(t, m))
	require.NoDirExists(t, damagedDir(l.config.Dir))
}

func TestAReloadThatIsCutShortLosesNoFileThatWasSetAside(t *testing.T) {
	l := newLeader(t, testLimits)
	l.write(float("a", epoch, 1))
	checkpoint(t, l.Machine)
	require.NoError(t, l.Close())
	spoil(t, l.config.Dir, "*.index")
	m, err := Open(l.config)
	require.NoError(t, err)
	require.NoError(t, m.Close())
	spoil(t, damagedDir(l.config.Dir), "*.index")

	// A Reload links the files back, and then writes the manifest.
	linked, err := filepath.Glob(filepath.Join(damagedDir(l.config.Dir), "*.spans"))
	require.NoError(t, err)
	require.NoError(t, os.Link(linked[0], filepath.Join(l.config.Dir, filepath.Base(linked[0]))))

	m, err = Open(l.config)
	require.NoError(t, err)
	defer m.Close()
	require.NoError(t, m.Reload())
	require.Equal(t, []string{"a@0=1"}, contents(t, m))
}

// Its index may be far beyond this shard's log, so no entry would show the mistake.
func TestAnotherShardsFolderIsSetAside(t *testing.T) {
	l := newLeader(t, testLimits)
	l.write(float("a", epoch, 1))
	checkpoint(t, l.Machine)
	require.NoError(t, l.Close())
	config, aside := l.config, filepath.Join(t.TempDir(), "aside")
	config.Shard, config.SetAside = 1, func(folder string) (string, error) { return aside, os.Rename(folder, aside) }
	m, err := Open(config)
	require.NoError(t, err)
	defer m.Close()
	require.Zero(t, m.Durable())

	kept := open(t, aside, testLimits)
	defer kept.Close()
	require.Equal(t, []string{"a@0=1"}, contents(t, kept))
}

func TestAnotherClustersFolderIsSetAsideUnlessItWasRestored(t *testing.T) {
	l := newLeader(t, testLimits)
	l.write(float("a", epoch, 1))
	checkpoint(t, l.Machine)
	require.NoError(t, l.Close())
	config, aside := l.config, filepath.Join(t.TempDir(), "aside")
	config.Cluster, config.SetAside = "other", func(folder string) (string, error) { return aside, os.Rename(folder, aside) }
	m, err := Open(config)
	require.NoError(t, err)
	defer m.Close()
	require.Zero(t, m.Durable())

	require.ErrorContains(t, NoteRestored(aside, Owner{"other", 1}), "another shard")
	require.NoError(t, NoteRestored(aside, config.Owner))
	config.Dir, config.SetAside = aside, nil
	restored, err := Open(config)
	require.NoError(t, err)
	defer restored.Close()
	require.Equal(t, []string{"a@0=1"}, contents(t, restored))
}

// The replica would otherwise judge its peers by the other shard's past, and give way to them.
func TestAReloadTakesNothingOfAnotherShardsFolder(t *testing.T) {
	l, other := newLeader(t, testLimits), newLeader(t, testLimits)
	other.config.Shard = 1
	l.write(float("a", epoch, 1))
	other.write(float("b", epoch, 2))
	other.write(float("b", epoch+1, 2))
	checkpoint(t, l.Machine)
	checkpoint(t, other.Machine)
	require.NoError(t, other.Close())
	exchange := func() {
		a, b, between := l.config.Dir, other.config.Dir, filepath.Join(t.TempDir(), "between")
		require.NoError(t, errors.Join(os.Rename(a, between), os.Rename(b, a), os.Rename(between, b)))
	}
	durable, trace := l.Durable(), l.Trace()
	exchange()
	require.ErrorContains(t, l.Reload(), "another shard")
	require.Equal(t, durable, l.Durable())
	require.Equal(t, trace, l.Trace())

	exchange()
	require.NoError(t, l.Reload())
	require.Equal(t, []string{"a@0=1"}, contents(t, l.Machine))
}

// Whoever met the damage may have been an Apply, which has then numbered series as no other replica does.
func TestALeaderThatHasMetDamageMakesNoEntry(t *testing.T) {
	l := newLeader(t, testLimits)
	l.write(float("a", epoch, 1))
	checkpoint(t, l.Machine)
	spoil(t, l.config.Dir, "*.index")
	var batch write.RecordWriter
	batch.Write(new(float("a", epoch+1, 1)))
	_, _, err := l.prepare(batch.B, write.Origin{After: l.now})
	require.Error(t, err)
	spoil(t, l.config.Dir, "*.index")
	_, _, err = l.prepare(batch.B, write.Origin{After: l.now})
	require.True(t, isCorrupt(err), "%v", err)
}

// damagedLeader returns a machine whose checkpoint, of one sample, has been moved to damagedDir and is sound again.
func damagedLeader(t *testing.T) *leader {
	l := newLeader(t, testLimits)
	l.write(float("a", epoch, 1))
	checkpoint(t, l.Machine)
	require.NoError(t, l.Close())
	spoil(t, l.config.Dir, "*.index")
	m, err := Open(l.config)
	require.NoError(t, err)
	spoil(t, damagedDir(l.config.Dir), "*.index")
	l.Machine = m
	return l
}

// The store is killed after a Reload has written its manifest, and before it has deleted the damaged folder.
func TestAnOldDamagedFolderDisplacesNoNewerFile(t *testing.T) {
	l := damagedLeader(t)
	dir, kept := l.config.Dir, filepath.Join(t.TempDir(), "kept")
	require.NoError(t, l.db.Reload(damagedDir(dir)))
	require.NoError(t, l.Close())

	config := l.config
	config.SetAside = func(folder string) (string, error) { return kept, os.Rename(folder, kept) }
	var err error
	l.Machine, err = Open(config)
	require.NoError(t, err)
	l.write(float("b", epoch, 2))
	checkpoint(t, l.Machine)
	require.NoError(t, l.Close())
	manifest := filepath.Join(t.TempDir(), "manifest")
	require.NoError(t, os.Rename(filepath.Join(dir, "manifest"), manifest))

	m, err := Open(config)
	require.NoError(t, err)
	defer m.Close()
	require.ErrorIs(t, m.Reload(), replica.ErrCorrupt, "the old checkpoint lacks what the log may have dropped")
	require.NoError(t, os.Rename(manifest, filepath.Join(damagedDir(dir), "manifest")))
	require.NoError(t, m.Reload())
	require.Equal(t, []string{"a@0=1", "b@0=2"}, contents(t, m))
	require.FileExists(t, filepath.Join(kept, "manifest"))
}

func TestNoDamagedFolderIsErasedForAnother(t *testing.T) {
	for _, lacksManifest := range []bool{true, false} {
		l, other := damagedLeader(t), newLeader(t, testLimits)
		other.write(float("b", epoch, 2))
		checkpoint(t, other.Machine)
		require.NoError(t, errors.Join(l.Close(), other.Close(), os.RemoveAll(l.config.Dir), os.Rename(other.config.Dir, l.config.Dir)))
		if spoil(t, l.config.Dir, "*.index"); lacksManifest {
			require.NoError(t, os.Remove(filepath.Join(l.config.Dir, "manifest")))
		}
		config := l.config
		config.SetAside = func(folder string) (string, error) { return "", os.Rename(folder, folder+".kept") }
		m, err := Open(config)
		require.NoError(t, err)
		require.NoError(t, m.Close())
		blocks, err := filepath.Glob(filepath.Join(config.Dir+"*", "*.block"))
		require.NoError(t, err)
		require.Len(t, blocks, 2)
	}
}
