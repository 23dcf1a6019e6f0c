package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/spread"
)

func TestATopologyFileThatCouldNotBeReadIsTriedAgain(t *testing.T) {
	dir := t.TempDir()
	n := &node{nodeFlags: new(nodeFlags), log: slog.New(slog.DiscardHandler)}
	n.current.Store(new(topology.Topology))
	n.topology = dir // not even root can read a folder
	require.Nil(t, n.followTopology(t.Context(), nil))

	n.topology = filepath.Join(dir, "topology.yaml")
	require.NoError(t, os.WriteFile(n.topology, []byte("nonsense"), 0o644))
	require.NotNil(t, n.followTopology(t.Context(), nil), "one that is wrong is reported once")
}

func TestAStoreKeepsItsTopologyIfTheNextGivesItMoreReplicasThanFit(t *testing.T) {
	old, err := topology.New(6, 1)
	require.NoError(t, err)
	for i := range old.Nodes {
		old.Nodes[i].HTTP, old.Nodes[i].RPC = old.Nodes[i].Name+":1", old.Nodes[i].Name+":2"
	}
	old.Shards = slices.Repeat(old.Shards, 50)
	next := *old
	next.Version, next.Shards = old.Version+1, slices.Repeat(old.Shards[:1], len(old.Shards))

	n := &node{nodeFlags: &nodeFlags{memory: leastMemory}}
	n.name, n.topology = old.Shards[0][0], filepath.Join(t.TempDir(), "topology.yaml")
	n.current.Store(old)
	n.keeper = spread.New(spread.Config{Topology: old, Check: n.checkRoomFor, Adopt: n.adoptTopology})
	require.NoError(t, n.checkRoomFor(old))
	require.NoError(t, next.Save(n.topology))
	require.ErrorContains(t, n.reloadTopology(t.Context()), "--memory-limit 75MiB or more")
	require.Same(t, old, n.current.Load())
}
