package ingest

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/test/known"
)

// A leader that has lost its followers says for seconds that it leads, and answers sooner than one in another zone.
func TestAWriteDoesNotReturnToADeposedLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network, layout := new(transporttest.Network), &topology.Topology{}
		serve := func(name string, distance time.Duration, commit transport.Handler) {
			layout.Nodes = append(layout.Nodes, topology.Node{Name: name, RPC: name})
			s := transport.NewServer(transport.Identity{Cluster: "c", Node: name})
			s.Handle(write.MethodCommit, commit)
			s.Handle(write.MethodLeader, func(context.Context, []byte) ([]byte, error) {
				time.Sleep(distance)
				return []byte(name), nil
			})
			go s.Serve(network.Listen(name))
			t.Cleanup(s.Close)
		}
		serve("deposed", 0, func(ctx context.Context, _ []byte) ([]byte, error) { <-ctx.Done(); return nil, ctx.Err() })
		serve("elected", 2*time.Millisecond, func(context.Context, []byte) ([]byte, error) {
			var e wire.Encoder
			new(write.Receipt).Encode(&e)
			return e.B, nil
		})
		peers := transport.NewPeers(transport.Identity{Cluster: "c", Node: "query-0"}, layout)
		peers.Dial = network.Dial
		defer peers.Close()
		c := &cluster{t: t, router: New(Config{
			Shards: 1, Holders: func(int) []string { return []string{"deposed", "elected"} }, Peers: peers,
			Pool: budget.NewPool("query-0", 64<<20), Logger: slog.New(slog.DiscardHandler),
		})}
		defer c.router.Close()
		began := time.Now()
		requireStatus(t, http.StatusNoContent, c.write(point("a", began.UnixMilli(), 1)))
		require.Less(t, time.Since(began), 2*leader.Patience)
	})
}

// writingTo returns a router that has written to a leader and a follower, on network and by way of dial.
func writingTo(t *testing.T, network *transporttest.Network, dial func(context.Context, string) (net.Conn, error)) *cluster {
	layout, holders := &topology.Topology{}, []string{"leader", "follower"}
	commit := func(context.Context, []byte) ([]byte, error) {
		var e wire.Encoder
		new(write.Receipt).Encode(&e)
		return e.B, nil
	}
	for _, name := range holders {
		layout.Nodes = append(layout.Nodes, topology.Node{Name: name, RPC: name})
		s := transport.NewServer(transport.Identity{Cluster: "c", Node: name})
		s.Handle(write.MethodCommit, commit)
		s.Handle(write.MethodRelay, commit)
		s.Handle(write.MethodLeader, func(context.Context, []byte) ([]byte, error) { return []byte("leader"), nil })
		s.Handle("read", func(context.Context, []byte) ([]byte, error) { return make([]byte, 1000), nil })
		go s.Serve(network.Listen(name))
		t.Cleanup(s.Close)
	}
	peers := transport.NewPeers(transport.Identity{Cluster: "c", Node: "query-0"}, layout)
	peers.Dial = dial
	t.Cleanup(peers.Close)
	c := &cluster{t: t, router: New(Config{
		Shards: 1, Holders: func(int) []string { return holders }, Peers: peers,
		Pool: budget.NewPool("query-0", 64<<20), Logger: slog.New(slog.DiscardHandler),
	})}
	t.Cleanup(c.router.Close)
	requireStatus(t, http.StatusNoContent, c.write(point("a", time.Now().UnixMilli(), 1)))
	return c
}

// behindReplies writes while the links to some of a shard's stores are slow, and those that link returns hold large replies.
func behindReplies(t *testing.T, slow []string, link func(*transport.Peers, string) *transport.Peer) {
	network, throttle := new(transporttest.Network), new(transporttest.Throttle)
	c := writingTo(t, network, throttle.Dial(network, slow...))

	throttle.Set(true)
	defer time.Sleep(time.Second)
	defer throttle.Set(false)
	for range 2 { // the first ends a read that began before
		for _, name := range slow {
			go link(c.router.leaders.Peers, name).Call(t.Context(), "read", nil)
		}
		time.Sleep(time.Millisecond)
	}
	began := time.Now()
	requireStatus(t, http.StatusNoContent, c.write(point("a", began.UnixMilli(), 1)))
	require.Less(t, time.Since(began), 2*time.Second)
}

func TestAWriteGoesRoundALinkThatIsCongested(t *testing.T) {
	bubble.Test(t, func(t *testing.T) { behindReplies(t, []string{"leader"}, (*transport.Peers).Apart) })
}

func TestAReceiptDoesNotWaitBehindRepliesToReads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) { behindReplies(t, []string{"leader", "follower"}, (*transport.Peers).Get) })
}

// A forgottenConn loses what it sends after some time, if it was made before. So does one that a firewall has forgotten.
type forgottenConn struct {
	net.Conn
	made, forgotten time.Time
}

func (c forgottenConn) Write(b []byte) (int, error) {
	if c.made.Before(c.forgotten) && !time.Now().Before(c.forgotten) {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// stallBehindAFirewall returns how long a write takes at most, when a firewall has just forgotten all links.
func stallBehindAFirewall(t *testing.T) (longest time.Duration) {
	for idle := 100 * time.Millisecond; idle < 3*time.Second; idle += 400 * time.Millisecond {
		bubble.Test(t, func(t *testing.T) {
			network, forgotten := new(transporttest.Network), time.Now().Add(idle)
			c := writingTo(t, network, func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := network.Dial(ctx, address)
				return forgottenConn{conn, time.Now(), forgotten}, err
			})
			time.Sleep(time.Until(forgotten))
			requireStatus(t, http.StatusNoContent, c.write(point("a", forgotten.UnixMilli(), 1)))
			longest = max(longest, time.Since(forgotten))
		})
	}
	return longest
}

// No poll finds out that the links of writes are dead, and an idle one is pinged only every 2.5 s.
func TestAWriteGivesUpAllDeadLinksAtOnce(t *testing.T) {
	require.Less(t, stallBehindAFirewall(t), 6*time.Second)
}

// A link is dialled anew only after 5 s of silence.
func TestKnownAFirewallThatForgetsTheLinksStallsNoWrite(t *testing.T) {
	longest := stallBehindAFirewall(t)
	known.Bug(t, "K57", func(t known.T) { require.Less(t, longest, 5*time.Second) })
}

// The node's copy of the topology is late.
func TestAWriteReachesALeaderThatTheTopologyLacks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network := new(transporttest.Network)
		linked, unlink := context.WithCancel(t.Context())
		c := writingTo(t, network, func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := network.Dial(ctx, address)
			if err == nil && address == "leader" {
				context.AfterFunc(linked, func() { _ = conn.Close() })
			}
			return conn, err
		})
		c.router.leaders.Peers.SetTopology(&topology.Topology{Nodes: []topology.Node{{Name: "follower", RPC: "follower"}}})
		unlink()
		time.Sleep(time.Millisecond)
		began := time.Now()
		requireStatus(t, http.StatusNoContent, c.write(point("a", began.UnixMilli()+1, 1)))
		require.Less(t, time.Since(began), leader.Patience)
	})
}
