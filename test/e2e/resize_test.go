package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
)

func TestResizeGrowsAndShrinksUnderLoad(t *testing.T) {
	c := harness.Up(t, "--stores", "3")
	resize := func(stores, shards int) *launch.Cluster {
		output := harness.MustRun(t, fanout("resize", "--dir", c.Dir, "--stores", fmt.Sprint(stores))...)
		require.Contains(t, output, fmt.Sprintf("The cluster has %d stores and %d shards.", stores, shards))
		now, err := launch.ReadCluster(c.Dir)
		require.NoError(t, err)
		layout, err := topology.Load(filepath.Join(c.Dir, launch.TopologyFile))
		require.NoError(t, err)
		require.Len(t, now.Role(topology.Store), stores)
		require.Len(t, layout.Stores(), stores)
		require.Equal(t, layout.Shards, now.Shards)
		awaitPlacement(t, c, layout)
		return now
	}
	stop := witness(t, c)
	added := resize(6, 4).Node("store-5")
	require.NoError(t, added.Signal(0))
	resize(3, 4)
	require.ErrorIs(t, added.Signal(0), syscall.ESRCH)
	resize(6, 4) // on the folders that were left
	resize(6, 4)

	path := filepath.Join(c.Dir, launch.TopologyFile)
	harness.MustRun(t, fanout("rebalance", "--topology", path, "--url", c.URL, "--retire", "store-3", "--wait")...)
	var status struct{ Data api.ClusterStatus }
	require.NoError(t, json.Unmarshal([]byte(c.Get("/api/v1/status/cluster").OK().Body), &status))
	require.Empty(t, status.Data.Health().Moving)
	resize(6, 4) // which takes that store back
	stop()

	c.Stop()
	_, err := harness.Run(t, fanout("resize", "--dir", c.Dir, "--stores", "9")...)
	require.Error(t, err)
	require.Len(t, harness.UpIn(t, c.Dir).Role(topology.Store), 6)
}

func TestRebalanceNamesTheStoresThatItLeavesEmpty(t *testing.T) {
	t.Parallel()
	for flag, said := range map[string]string{"--no-split": "new stays empty", "--split": "shard 1: splits off shard 0"} {
		path := filepath.Join(t.TempDir(), launch.TopologyFile)
		text := harness.MustRun(t, fanout("topology", "--shards", "1", "--store", "m1", "--store", "m2", "--store", "m3", "--query", "m1")...)
		require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
		require.Contains(t, harness.MustRun(t, fanout("rebalance", "--topology", path, "--add", "new,a,m4", flag)...), said)
	}
}
