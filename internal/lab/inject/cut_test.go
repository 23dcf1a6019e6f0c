package inject

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/launch"
)

// listen counts the connections made to a new port.
func listen(t *testing.T) (*net.TCPAddr, *atomic.Int64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var accepted atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			accepted.Add(1)
			conn.Close()
		}
	}()
	return listener.Addr().(*net.TCPAddr), &accepted
}

func reachable(address net.Addr, patience time.Duration) bool {
	conn, err := net.DialTimeout("tcp", address.String(), patience)
	if err == nil {
		conn.Close()
	}
	return err == nil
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
	require.Eventually(t, func() bool { return accepted.Load() > 0 }, time.Minute, 10*time.Millisecond)

	ctx, heal := context.WithCancel(t.Context())
	done := make(chan error, 1)
	go func() { done <- Cut(ctx, cluster, cluster.Node("cut")) }()
	defer func() {
		heal()
		require.NoError(t, <-done)
		require.True(t, reachable(cutPort, time.Minute))
	}()
	require.Eventually(t, func() bool { return !reachable(cutPort, 500*time.Millisecond) }, time.Minute, 10*time.Millisecond)

	before := accepted.Load()
	require.True(t, reachable(healthyPort, time.Minute))
	time.Sleep(4 * time.Second) // two more of the cut node's SYNs, and many rescans
	require.Equal(t, before+1, accepted.Load())
}
