package main

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

func TestANodeNoticesThatItsOwnNameIsLoopback(t *testing.T) {
	for _, c := range []struct {
		own, resolved, peer string
		hidden              bool
	}{
		{"m1:9195", "127.0.1.1", "m2:9195", true},
		{"m1:9195", "::1", "m2:9195", true},
		{"m1:9195", "192.0.2.1", "m2:9195", false},
		{"m1:9195", "127.0.1.1", "m1:9196", false},
		{"127.0.0.2:9195", "127.0.0.2", "127.0.0.3:9195", false},
		{"localhost:9195", "127.0.0.1", "127.0.0.1:9196", false},
	} {
		cluster := &topology.Topology{Nodes: []topology.Node{{RPC: c.own}, {RPC: c.peer}}}
		require.Equal(t, c.hidden, hiddenByOwnName(cluster, c.own, &net.TCPAddr{IP: net.ParseIP(c.resolved), Port: 9195}), c)
	}
}
