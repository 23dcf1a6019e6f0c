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

func TestAQueryNodeBringsRestoredStoresBackToItsVersion(t *testing.T) {
	t.Parallel()
	last, next, backups, now := harness.LastRelease(t), harness.Program("fanout-quick"), t.TempDir(), time.Now()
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
	c.Restart(stores...)
	harness.Eventually(t, func() error {
		if report, _ := harness.Run(t, next, "upgrade", "--url", c.URL); !strings.Contains(report, "There is no upgrade left") {
			return errors.New(report)
		}
		return c.Strong().Query("kept", now).Err()
	})
	require.Len(t, c.Strong().Query("kept", now).Vector(), 1)
}
