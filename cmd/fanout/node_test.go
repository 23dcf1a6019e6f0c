package main

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

func TestListenWaitsForAProcessThatIsGoingAway(t *testing.T) {
	old, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	time.AfterFunc(200*time.Millisecond, func() { old.Close() })
	l, err := listen("--listen", old.Addr().String())
	require.NoError(t, err)
	require.NoError(t, l.Close())
}

func TestALimitThatCannotHoldIsRefused(t *testing.T) {
	n := &node{nodeFlags: &nodeFlags{memory: 32 << 20}}
	require.ErrorContains(t, n.limitResources(topology.Query), "--memory-limit 64MiB or more")
}

func TestAStoreNeedsMemoryForEachReplica(t *testing.T) {
	n := &node{nodeFlags: &nodeFlags{identityFlags: identityFlags{name: "store-0"}, memory: 128 << 20}}
	layout := new(topology.Topology)
	require.NoError(t, yaml.Unmarshal([]byte("shards:\n"+strings.Repeat("- [store-0, store-1, store-2]\n", 1000)), layout))
	n.current.Store(layout)
	require.ErrorContains(t, n.limitResources(topology.Store), "--memory-limit 250MiB")
}
