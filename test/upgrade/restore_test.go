package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
)

func TestAQueryNodeBringsRestoredStoresBackFromVersion3(t *testing.T) {
	t.Parallel()
	checkRestoredStores(t, harness.Version3)
}

func TestAQueryNodeBringsRestoredStoresBackFromVersion4(t *testing.T) {
	t.Parallel()
	checkRestoredStores(t, harness.Version4)
}

func checkRestoredStores(t *testing.T, from harness.Release) {
	last, next, backups, now := from.Program(t), harness.Program("fanout-quick"), t.TempDir(), time.Now()
	c := harness.UpInstalled(t, last, t.TempDir(), "--stores=3")
	c.Write(harness.Sample(now, 1, "kept")).OK()
	harness.MustRun(t, last, "backup", "--url", c.URL, "--to", backups)
	c.Stop()

	c = harness.UpInstalled(t, next, c.Dir) // which finishes the upgrade
	stores := []string{"store-0", "store-1", "store-2"}
	c.Signal(syscall.SIGKILL, stores...)
	for _, name := range stores {
		data := c.Node(name).Data
		lock, err := launch.Lock(data) // It waits for the process to go.
		require.NoError(t, err)
		lock.Close()
		require.NoError(t, os.RemoveAll(data))
		harness.MustRun(t, next, "restore", "--from", backups, "--topology", filepath.Join(c.Dir, launch.TopologyFile), "--name", name, "--dir", data)
	}
	c.Signal(syscall.SIGKILL, "query-1") // which must not hold it up
	c.Restart(stores...)
	c.Client = c.Via("query-0")
	paired := harness.Sample(time.Now(), 1, "paired", "cluster", "prod", "__replica__", "a")
	harness.Eventually(t, func() error { return c.Write(paired).Err() })
	c.Restart("query-1")
	harness.Eventually(t, func() error {
		if report, _ := harness.Run(t, next, "upgrade", "--url", c.URL); !strings.Contains(report, "There is no upgrade left") {
			return errors.New(report)
		}
		return c.Strong().Query("kept", now).Err()
	})
	require.Len(t, c.Strong().Query("kept", now).Vector(), 1)
}
