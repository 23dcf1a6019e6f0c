package transport

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

func TestABrokenLinkIsNoticedEvenIfItHasBeenReplaced(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	serveOn(t, l, echo)
	peers := NewPeers(Identity{Cluster: "c", Node: "caller"}, &topology.Topology{Nodes: []topology.Node{{Name: "callee", RPC: l.Addr().String()}}})
	defer peers.Close()
	peer := peers.Get("callee")
	_, err = peer.Call(t.Context(), "m", nil)
	require.NoError(t, err)
	require.False(t, peer.Broke())

	old := peer.connect()
	old.fail(net.ErrClosed)
	require.True(t, peer.Broke())
	require.Eventually(t, func() bool { return peer.connect() != old }, patience, 10*time.Millisecond)
	require.True(t, peer.Broke())
	require.False(t, peer.Broke())
}

func TestLostPacketsAreNoticed(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	serveOn(t, l, echo)
	peers := NewPeers(Identity{Cluster: "c", Node: "caller"}, &topology.Topology{Nodes: []topology.Node{{Name: "callee", RPC: l.Addr().String()}}})
	defer peers.Close()
	peer := peers.Get("callee")
	require.False(t, peer.Lossy())
	_, err = peer.Call(t.Context(), "m", nil)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return !peer.Lossy() }, patience, 10*time.Millisecond)

	raw, err := peer.connect().conn.Load().SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}))
	if err == unix.EPERM && os.Getenv("CI") == "" {
		t.Skip("this kernel lets only root filter a TCP socket")
	}
	require.NoError(t, err)
	peer.Send("m", nil)
	require.Eventually(t, peer.Lossy, patience, 10*time.Millisecond)
}
