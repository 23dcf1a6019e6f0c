package exporter

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/place"
)

func TestARecordIsFoundBesideABrokenLink(t *testing.T) {
	dir, names := t.TempDir(), []string{"cluster"}
	first, err := openRecord(t.Context(), place.Folder(dir), names)
	require.NoError(t, err)
	first.Days[1] = &dayRecord{}
	require.NoError(t, first.save(t.Context()))

	require.NoError(t, os.Symlink(filepath.Join(dir, "gone"), filepath.Join(dir, "a-link")))
	again, err := openRecord(t.Context(), place.Folder(dir), names)
	require.NoError(t, err)
	require.Len(t, again.Days, 1)
}
