package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestCommandsSyncEveryFolderThatTheyAddTo(t *testing.T) {
	skipAmid(t, "behind", "a query node that is a split behind takes no backup")
	t.Parallel()
	strace, c := harness.Need(t, "strace"), small(t)
	_, layout := machines(t)
	makes := func(args ...string) string {
		disk, err := filepath.EvalSymlinks(t.TempDir())
		require.NoError(t, err)
		trace := filepath.Join(t.TempDir(), "trace")
		harness.MustRun(t, append([]string{strace, "-f", "-y", "-e", "trace=fsync", "-o", trace}, fanout(append(args, disk+"/a/b/")...)...)...)
		synced, err := os.ReadFile(trace)
		require.NoError(t, err)
		for _, dir := range []string{disk, disk + "/a", disk + "/a/b"} {
			require.Contains(t, string(synced), "<"+dir+">", args)
		}
		return disk + "/a/b"
	}
	makes("restore", "--from", makes("backup", "--url", c.URL, "--to"), "--dir")
	makes("init", "--topology", layout, "--name", "store-0", "--data")
	makes("certs", "--topology", layout, "--out")
}
