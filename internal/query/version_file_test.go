package query

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/version"
)

func TestADamagedVersionFileIsToldFromALaterRelease(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, versionFile)
	var inForce version.InForce
	require.NoError(t, ResumeVersion(dir, &inForce))
	require.NoError(t, inForce.Raise(version.Newest))
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	resume := func(text []byte) error {
		require.NoError(t, os.WriteFile(path, text, 0o644))
		return ResumeVersion(dir, &inForce)
	}
	for i := range whole {
		damaged := slices.Clone(whole)
		damaged[i] ^= 4
		require.NoError(t, resume(damaged), "%s", damaged)
	}
	require.NoError(t, resume(whole))
	require.Equal(t, version.Newest, inForce.Get())
	later, err := json.Marshal(recordOf(version.Mark{Version: version.Newest + 1}))
	require.NoError(t, err)
	require.ErrorContains(t, resume(later), "run the build that wrote it")
}

func TestAVersionThatCannotBeRecordedIsInForce(t *testing.T) {
	var inForce version.InForce
	require.NoError(t, ResumeVersion(filepath.Join(t.TempDir(), "missing"), &inForce))
	require.NoError(t, inForce.Raise(version.Newest))
	require.Equal(t, version.Newest, inForce.Get())
}
