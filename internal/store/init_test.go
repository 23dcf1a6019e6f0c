package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

func TestAnInitThatFailedCanBeRunAgain(t *testing.T) {
	layout, err := topology.New(3, 1)
	require.NoError(t, err)
	dir := t.TempDir()
	require.NoError(t, os.Symlink(filepath.Join(dir, "not", "mounted"), RaftDir(dir)))
	require.Error(t, Init(dir, layout, "store-0"))
	require.NoError(t, os.Remove(RaftDir(dir)))
	require.NoError(t, Init(dir, layout, "store-0"))
}
