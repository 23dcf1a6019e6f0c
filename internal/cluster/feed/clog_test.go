package feed

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
)

// A store that is not polled for 2.5 s gives up the lead.
func TestAPollDoesNotWaitBehindRepliesToReads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		layout, err := topology.New(3, 1)
		require.NoError(t, err)
		name, network := layout.Nodes[0].Name, new(transporttest.Network)
		layout.Nodes[0].RPC = name
		server := transport.NewServer(transport.Identity{Node: name})
		server.HandleNamed(Method, NewPublisher(&fakeStore{progress: Progress{Serving: true}}, time.Now).Serve)
		server.Handle("read", func(context.Context, []byte) ([]byte, error) { return make([]byte, 1000), nil })
		go server.Serve(network.Listen(name))
		defer server.Close()

		var throttle transporttest.Throttle
		var links atomic.Int32
		peers := transport.NewPeers(transport.Identity{Node: "query-0"}, layout)
		peers.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address == name && links.Add(1) == 1 {
				return throttle.Dial(network, name)(ctx, address)
			}
			return network.Dial(ctx, address)
		}
		defer peers.Close()
		w := Watch("query-0", "", layout, peers, time.Now)
		defer w.Close()
		time.Sleep(5 * time.Second)
		require.EqualValues(t, 1, links.Load(), "polls that are answered in time need no second link")

		throttle.Set(true)
		defer time.Sleep(time.Second)
		defer throttle.Set(false)
		for range 20 {
			go peers.Get(name).Call(t.Context(), "read", nil)
			time.Sleep(time.Second / 2)
			require.True(t, w.Stores()[0].Reachable)
		}
		require.True(t, peers.Get(name).Doubtful(), "reads should prefer another replica")
	})
}
