package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

func TestATopologyFileThatCouldNotBeReadIsTriedAgain(t *testing.T) {
	dir := t.TempDir()
	n := &node{nodeFlags: new(nodeFlags), log: slog.New(slog.DiscardHandler)}
	n.current.Store(new(topology.Topology))
	n.topology = dir // not even root can read a folder
	require.Nil(t, n.followTopology(nil, nil))

	n.topology = filepath.Join(dir, "topology.yaml")
	require.NoError(t, os.WriteFile(n.topology, []byte("nonsense"), 0o644))
	require.NotNil(t, n.followTopology(nil, nil), "one that is wrong is reported once")
}
