package transport

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// BenchmarkCall gives the CPU time that both ends spend on a small call, by how many share a message. Each message finds
// the server asleep, as most do. "bare" is the least that Go allows: one goroutine at each end of a socket.
func BenchmarkCall(b *testing.B) {
	body := make([]byte, 200)
	listen := func() net.Listener {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		b.Cleanup(func() { l.Close() })
		return l
	}
	run := func(name string, calls int, exchange func()) {
		b.Run(name, func(b *testing.B) {
			var before, after syscall.Rusage
			require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
			for b.Loop() {
				exchange()
				time.Sleep(200 * time.Microsecond)
			}
			require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
			spent := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(spent)/1e3/float64(b.N*calls), "cpu-µs/call")
		})
	}
	run("only_the_pause", 1, func() {})

	bare := listen()
	go func() {
		if conn, err := bare.Accept(); err == nil {
			_, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}) // which hides splice
		}
	}()
	conn, err := net.Dial("tcp", bare.Addr().String())
	require.NoError(b, err)
	defer conn.Close()
	run("bare", 1, func() {
		if _, err = conn.Write(body); err == nil {
			_, err = io.ReadFull(conn, body)
		}
		require.NoError(b, err)
	})

	layout, err := topology.New(3, 1)
	require.NoError(b, err)
	l, server := listen(), NewServer(Identity{Node: "store-0"})
	layout.Nodes[0].RPC = l.Addr().String()
	server.Handle("small", func(_ context.Context, request []byte) ([]byte, error) { return request, nil })
	go server.Serve(l)
	defer server.Close()
	peers := NewPeers(Identity{Node: "query-0"}, layout)
	defer peers.Close()
	for _, calls := range []int{1, 8} {
		run(fmt.Sprint(calls, "_together"), calls, func() {
			var batch Batch
			var replies sync.WaitGroup
			replies.Add(calls)
			for range calls {
				batch.Begin(b.Context(), peers.Get("store-0"), "small", body, func(_ []byte, err error) {
					if replies.Done(); err != nil {
						b.Error(err)
					}
				})
			}
			batch.Send()
			replies.Wait()
		})
	}
}
