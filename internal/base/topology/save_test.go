package topology

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// A rename survives a power cut only once its folder is synced.
func TestASavedTopologyLasts(t *testing.T) {
	if dir := os.Getenv("SAVE_TOPOLOGY_IN"); dir != "" {
		made, err := New(3, 1)
		require.NoError(t, err)
		require.NoError(t, made.Save(filepath.Join(dir, "topology.yaml")))
		return
	}
	if err := exec.Command("strace", "true").Run(); err != nil {
		t.Skipf("strace does not run here: %v", err)
	}
	dir := t.TempDir()
	traced := exec.Command("strace", "-f", "-y", "-e", "trace=fsync,/^rename", os.Args[0], "-test.run=^"+t.Name()+"$")
	traced.Env = append(os.Environ(), "SAVE_TOPOLOGY_IN="+dir)
	calls, err := traced.CombinedOutput()
	require.NoError(t, err, "%s", calls)
	require.Regexp(t, `(?s)/topology\.yaml".*fsync\(\d+<[^>]*/`+regexp.QuoteMeta(filepath.Base(dir))+`>`, string(calls))
}
