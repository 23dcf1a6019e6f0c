package samples

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/fsync"
)

func TestBothHalvesEndTheirPurgeWithNoFurtherWrite(t *testing.T) {
	parent := openWithSeries(t, 3000)
	child := halve(t, parent, 2)
	parent.Cut(Checkpoint{Applied: 2})
	require.NoError(t, parent.Flush())
	for _, half := range []*DB{parent, child} {
		require.True(t, half.Purging())
		require.NoError(t, half.compact(t.Context()))
		require.False(t, half.Purging())
	}
}

func TestAPurgeThatFailsGoesOnByItself(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "shard")
	db, err := open(dir, Options{})
	require.NoError(t, err)
	for _, pod := range []string{"kept", "erased"} {
		_, err := db.Create(AppendKey(nil, labels.FromStrings("pod", pod)))
		require.NoError(t, err)
	}
	checkpoint(t, db, 1)
	db.Erase(idSet(1))
	db.Cut(Checkpoint{Applied: 2})
	require.NoError(t, db.Flush())
	require.NoError(t, db.Close())

	db, err = Open(dir, Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	// A folder in the way of the next manifest fails each commit, even for root.
	obstacle := filepath.Join(dir, manifestName)
	require.NoError(t, os.Rename(obstacle, dir+".manifest"))
	require.NoError(t, os.Mkdir(obstacle, 0o755))
	db.ResumePurge()
	require.Eventually(t, func() bool { return db.PurgeErr() != nil }, time.Minute, time.Millisecond)
	require.NoError(t, os.Remove(obstacle))
	require.NoError(t, os.Rename(dir+".manifest", obstacle))
	require.Eventually(t, func() bool { return !db.Purging() }, time.Minute, time.Millisecond)
	require.NoError(t, db.PurgeErr())
}

func TestOpenSweepsOnlyOnceTheManifestIsDurable(t *testing.T) {
	dir := t.TempDir()
	db, err := open(dir, Options{})
	require.NoError(t, err)
	checkpoint(t, db, 1)
	require.NoError(t, db.Close())
	dropped := newPath(dir, spansSuffix)
	require.NoError(t, os.WriteFile(dropped, nil, 0o644))

	synced := false
	defer func() { syncFolder = fsync.Path }()
	syncFolder = func(path string) error {
		require.FileExists(t, dropped)
		synced = path == dir
		return nil
	}
	db, err = open(dir, Options{})
	require.NoError(t, err)
	require.NoError(t, db.Close())
	require.True(t, synced)
	require.NoFileExists(t, dropped)
}
