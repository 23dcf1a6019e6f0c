package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/spread"
	"github.com/fanoutdb/fanout/test/harness"
)

func TestQueryNodesRestartWhileAllHoldersAreRetired(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3")
	rebalance := fanout("rebalance", "--topology", file(t, "%s", harness.MustRun(t, fanout("topology", "--url", c.URL)...)), "--url", c.URL)
	for i, zone := range "abc" {
		rebalance = append(rebalance, "--retire", fmt.Sprint("store-", i), "--add", fmt.Sprintf("new-%d,%c,%s,%s", i, zone, harness.FreeAddress(t), harness.FreeAddress(t)))
	}
	for _, name := range []string{"query-0", "query-1"} {
		harness.Eventually(t, func() error { return c.Via(name).Strong().Get("/api/v1/query", "query", "x").Err() })
	}
	harness.MustRun(t, fanout("status", "--wait", "1m", "--url", c.Via("query-1").URL)...)
	harness.MustRun(t, rebalance...)
	for _, name := range []string{"query-0", "query-1"} {
		c.Signal(syscall.SIGKILL, name)
		if name == "query-1" { // which goes by what the other remembers
			require.NoError(t, os.RemoveAll(filepath.Join(c.Node(name).Data, feed.MemoryFile)))
		}
		c.Start(name)
		harness.Eventually(t, func() error { return c.Via(name).Get("/-/ready").Err() })
		harness.Eventually(t, func() error { return c.Via(name).Strong().Get("/api/v1/query", "query", "x").Err() })
	}
}

func TestAStoreThatHasSplitFetchesTheTopologyThatItHasLost(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3")
	firstDay := file(t, "%s", harness.MustRun(t, fanout("topology", "--url", c.URL)...))
	split, err := loadTopology(t, firstDay).SplitTo(len(c.Shards) + 1)
	require.NoError(t, err)
	harness.MustRun(t, fanout("spread", "--topology", file(t, "%s", split.Text()), "--url", c.URL)...)
	awaitPlacement(t, c, split)

	node := c.Node("store-0")
	argv := slices.Clone(node.Argv)
	argv[slices.Index(argv, "--topology")+1] = firstDay
	c.Signal(syscall.SIGKILL, node.Name)
	for _, spoil := range []func(string) error{func(path string) error { return os.Truncate(path, 300) }, os.Remove} {
		require.NoError(t, spoil(spread.SavedIn(node.Data)))
		store := harness.Start(t, argv...)
		harness.Eventually(t, func() error { return c.Via(node.Name).Get("/-/ready").Err() })
		store.Stop(time.Minute)
	}
}
