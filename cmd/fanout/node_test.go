package main

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
