package transfer

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
)

func TestADownloadWaitsOnlyForASourceThatItCanName(t *testing.T) {
	x := NewDownloads(t.TempDir(), nil)
	choose := func(note string) (string, error) {
		anHourAgo := time.Now().Add(-time.Hour)
		require.NoError(t, os.MkdirAll(x.folder(0), 0o777))
		require.NoError(t, os.WriteFile(filepath.Join(x.folder(0), "half.block"), []byte("half"), 0o666))
		require.NoError(t, os.WriteFile(x.sourceNote(0), []byte(note), 0o666))
		require.NoError(t, os.Chtimes(x.sourceNote(0), anHourAgo, anHourAgo))
		return x.chooseSource(0, []string{"b"})
	}
	_, err := choose("a")
	require.ErrorContains(t, err, "waiting for a to return")

	source, err := choose("") // as a damaged disk may leave it
	require.NoError(t, err)
	require.Equal(t, "b", source)
}

func TestADownloadResumesNoFileWhoseSyncFailed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it needs a file that cannot be synced")
	}
	x := NewDownloads(t.TempDir(), nil)
	require.NoError(t, os.MkdirAll(x.folder(0), 0o777))
	require.NoError(t, os.Symlink(os.DevNull, filepath.Join(x.folder(0), "a.block")))
	require.ErrorContains(t, x.downloadFile(t.Context(), "a", snapshot.Read{Name: "a.block"}, 0), "sync")
	left, err := filesIn(x.folder(0))
	require.NoError(t, err)
	require.Empty(t, left)
}
