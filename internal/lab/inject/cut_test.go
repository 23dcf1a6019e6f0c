package inject

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/launch"
)

// listen tells, in order, where the connections to a new port come from.
func listen(t *testing.T) (*net.TCPAddr, <-chan string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	accepted := make(chan string, 1<<16)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			accepted <- conn.RemoteAddr().String()
			conn.Close()
		}
	}()
	return listener.Addr().(*net.TCPAddr), accepted
}

// visit connects, and returns where from.
func visit(t *testing.T, address net.Addr) string {
	conn, err := net.DialTimeout("tcp", address.String(), 2*time.Minute)
	require.NoError(t, err)
	defer conn.Close()
	return conn.LocalAddr().String()
}

func TestCutStopsANodeThatKeepsDialling(t *testing.T) {
	if err := CanCut(); err != nil {
		require.Empty(t, os.Getenv("CI"), "CI skips nothing, but %v", err)
		t.Skip(err)
	}
	healthyPort, accepted := listen(t)
	cutPort, _ := listen(t)
	dialler, err := launch.Start(filepath.Join(t.TempDir(), "log"), "bash", "-c",
		fmt.Sprintf("while sleep 0.05; do : > /dev/tcp/127.0.0.1/%d; done", healthyPort.Port))
	require.NoError(t, err)
	defer dialler.Stop(0)
	cluster := &launch.Cluster{Nodes: []launch.Node{
		{Name: "healthy", RPC: healthyPort.String(), PID: os.Getpid()},
		{Name: "cut", RPC: cutPort.String(), PID: dialler.PID()},
	}}
	require.Eventually(t, func() bool { return len(accepted) > 0 }, time.Minute, 10*time.Millisecond)

	ctx, heal := context.WithCancel(t.Context())
	done := make(chan error, 1)
	go func() { done <- Cut(ctx, cluster, cluster.Node("cut")) }()
	defer func() {
		heal()
		require.NoError(t, <-done)
		visit(t, cutPort)
	}()
	require.Eventually(t, func() bool { return nft("list table ip "+table) == nil }, time.Minute, 10*time.Millisecond)
	_, err = net.DialTimeout("tcp", cutPort.String(), 500*time.Millisecond)
	require.Error(t, err)

	for first := visit(t, healthyPort); <-accepted != first; { // Those came before the cut.
	}
	time.Sleep(4 * time.Second) // two more of the cut node's SYNs, and many rescans
	require.Equal(t, visit(t, healthyPort), <-accepted)
}
