package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestColdDaysOutlastTheirBucketInABackup(t *testing.T) {
	t.Parallel()
	objects, file, backups := filepath.Join(t.TempDir(), "bucket"), filepath.Join(t.TempDir(), "bucket.yaml"), t.TempDir()
	require.NoError(t, os.WriteFile(file, []byte("type: FILESYSTEM\nconfig:\n  directory: "+objects+"\n"), 0o600))
	run := func(args ...string) string {
		out, err := harness.Run(t, fanout(args...)...)
		require.NoError(t, err, out)
		return out
	}
	out, err := harness.Run(t, fanout("up", "--dir", t.TempDir(), "--local-retention", "1d")...)
	require.Error(t, err)
	require.Contains(t, out, "--objstore.config-file")

	c, end := harness.Up(t, "--stores", "3", "--objstore.config-file", file), time.Now().Add(-72*time.Hour)
	for n := range 30 {
		c.Backfill(harness.Series(end.Add(-47*time.Hour), time.Hour, 48, func(int) float64 { return 1 }, "past", "n", strconv.Itoa(n))).OK()
	}
	const all = "sum(sum_over_time(past[3d]))"
	changeSettings(t, c.Client, "--local-retention", "1d")
	require.Eventually(t, func() bool {
		stubs, _ := filepath.Glob(filepath.Join(c.Dir, "store-*", "shard-*", "*.cold.block"))
		blocks, _ := filepath.Glob(filepath.Join(c.Dir, "store-*", "shard-*", "*.block"))
		return len(stubs) >= 2*9 && len(stubs) == len(blocks)
	}, 2*time.Minute, 100*time.Millisecond)
	run("backup", "--url", c.URL, "--to", backups)
	copies, _ := filepath.Glob(filepath.Join(backups, "shards", "*", "*.labels.gz"))
	run("backup", "--url", c.URL, "--to", backups, "--keep", "1")
	again, _ := filepath.Glob(filepath.Join(backups, "shards", "*", "*.labels.gz"))
	require.NotEmpty(t, copies)
	require.Equal(t, copies, again)

	require.NoError(t, os.Rename(objects, objects+".lost"))
	failed := c.Query(all, end)
	require.Equal(t, http.StatusServiceUnavailable, failed.Code)
	require.Contains(t, failed.Body, "the bucket "+objects)
	c.Write(harness.Sample(time.Now(), 1, "present")).OK()

	dir := filepath.Join(t.TempDir(), "restored")
	run("restore", "--from", backups, "--dir", dir, "--objstore.config-file", file)
	require.EqualValues(t, 30*48, c.Query(all, end).Vector()[0].Value)
	require.EqualValues(t, 30*48, harness.UpIn(t, dir, "--objstore.config-file", file).Query(all, end).Vector()[0].Value)
}
