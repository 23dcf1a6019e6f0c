package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
)

const patience = 20 * time.Second

func peerAt(t *testing.T, cluster string, n *transporttest.Network) *Peer {
	peers := NewPeers(Identity{Cluster: cluster, Node: "caller"},
		&topology.Topology{Nodes: []topology.Node{{Name: "callee", RPC: "callee"}}})
	peers.Dial = n.Dial
	t.Cleanup(peers.Close)
	return peers.Get("callee")
}

func serve(t *testing.T, n *transporttest.Network, h Handler) *Server {
	return serveOn(t, n.Listen("callee"), h)
}

func serveOn(t *testing.T, l net.Listener, h Handler) *Server {
	s := NewServer(Identity{Cluster: "c", Node: "callee"})
	s.Handle("m", h)
	go s.Serve(l)
	t.Cleanup(s.Close)
	return s
}

func echo(_ context.Context, request []byte) ([]byte, error) { return request, nil }

func TestEachCallGetsItsOwnReply(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(transporttest.Network)
		serve(t, n, echo)
		peer := peerAt(t, "c", n)
		var calls errgroup.Group
		for i := range 200 { // together several times what an outbox holds
			calls.Go(func() error {
				request := bytes.Repeat([]byte{byte(i)}, i*1000)
				reply, err := peer.Call(t.Context(), "m", request)
				if !bytes.Equal(request, reply) {
					t.Errorf("call %d got another's reply", i)
				}
				return err
			})
		}
		require.NoError(t, calls.Wait())
	})
}

func TestACallCancelledBehindAFullOutboxIsNeverSent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(transporttest.Network)
		l := n.Listen("callee") // nothing leaves until it is served
		peer := peerAt(t, "c", n)
		ended := make(chan error, 2)
		done := func(_ []byte, err error) { ended <- err }
		peer.Begin(t.Context(), "m", make([]byte, outboxBytes), done)
		require.True(t, peer.Begin(t.Context(), "m", []byte("cancelled"), done).Cancel())
		peer.Begin(t.Context(), "m", []byte("wanted"), done)
		serveOn(t, l, func(_ context.Context, request []byte) ([]byte, error) {
			if string(request) == "cancelled" {
				t.Error("it was sent")
			}
			return nil, nil
		})
		require.NoError(t, <-ended)
		require.NoError(t, <-ended)
		time.Sleep(time.Second)
	})
}

func TestErrorsKeepTheirKind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(transporttest.Network)
		serve(t, n, func(context.Context, []byte) ([]byte, error) { return nil, failure.New(failure.Execution, "too big") })
		_, err := peerAt(t, "c", n).Call(t.Context(), "m", nil)
		require.EqualError(t, err, "too big")
		require.Equal(t, failure.Execution, failure.KindOf(err))
	})
}

func TestGivingUpStopsTheHandler(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, giveUp := context.WithCancel(t.Context())
		stopped := make(chan struct{})
		n := new(transporttest.Network)
		serve(t, n, func(ctx context.Context, _ []byte) ([]byte, error) {
			giveUp()
			<-ctx.Done()
			close(stopped)
			return nil, nil
		})
		_, err := peerAt(t, "c", n).Call(ctx, "m", nil)
		require.ErrorIs(t, err, context.Canceled)
		<-stopped
	})
}

func TestAnotherClusterIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(transporttest.Network)
		serve(t, n, echo)
		_, err := peerAt(t, "other", n).Call(t.Context(), "m", nil)
		require.ErrorContains(t, err, "another cluster")
	})
}

func TestAnotherProtocolVersionIsRefused(t *testing.T) {
	hello := metadata.Pairs(keyProtocol, "99", keyCluster, "c", keyFrom, "caller", keyTo, "callee")
	_, err := NewServer(Identity{Cluster: "c", Node: "callee"}).admit(metadata.NewIncomingContext(t.Context(), hello))
	require.ErrorContains(t, err, `not "99": run one version of Fanout`)
}

func TestSilenceGrowsUntilThePeerSpeaks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(transporttest.Network)
		l := n.Listen("callee") // like a paused process, it says nothing
		peer := peerAt(t, "c", n)
		require.Eventually(t, func() bool { return peer.Silence() > 50*time.Millisecond }, patience, time.Millisecond)
		serveOn(t, l, echo)
		require.Eventually(t, func() bool { return peer.Silence() == 0 }, patience, time.Millisecond)
	})
}

func TestAPeerThatComesBackIsReachedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(transporttest.Network)
		first := serve(t, n, echo)
		peer := peerAt(t, "c", n)
		_, err := peer.Call(t.Context(), "m", nil)
		require.NoError(t, err)

		first.Close()
		_, err = peer.Call(t.Context(), "m", nil)
		require.Equal(t, failure.Unavailable, failure.KindOf(err))

		serve(t, n, echo)
		require.Eventually(t, func() bool {
			_, err := peer.Call(t.Context(), "m", nil)
			return err == nil
		}, patience, 10*time.Millisecond)
	})
}

func TestAHandlerThatPanicsFailsOnlyItsCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(transporttest.Network)
		serve(t, n, func(_ context.Context, request []byte) ([]byte, error) { return request[:request[0]], nil })
		peer := peerAt(t, "c", n)
		_, err := peer.Call(t.Context(), "m", nil)
		require.ErrorContains(t, err, "index out of range")
		require.Equal(t, failure.Internal, failure.KindOf(err))
		_, err = peer.Call(t.Context(), "m", []byte{1})
		require.NoError(t, err)
	})
}

func TestALargeBodyIsReservedBeforeItIsRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(transporttest.Network)
		s := NewServer(Identity{Cluster: "c", Node: "callee"})
		s.Memory = budget.NewPool("callee", 8*largeBody)
		s.Handle("m", func(_ context.Context, request []byte) ([]byte, error) {
			if len(request) > largeBody && s.Memory.Used() < int64(len(request)) {
				t.Error("the request is not reserved")
			}
			return request, nil
		})
		go s.Serve(n.Listen("callee"))
		defer s.Close()
		peer := peerAt(t, "c", n)
		peer.peers.Memory = budget.NewPool("caller", 4*largeBody)

		var calls errgroup.Group
		for size, refusedBy := range map[int]string{1: "", largeBody: "", largeBody + 1: "", 4 * largeBody: "caller", 8 * largeBody: "callee"} {
			calls.Go(func() error {
				request := make([]byte, size)
				rand.Read(request)
				reply, err := peer.Call(t.Context(), "m", request)
				if refusedBy != "" {
					assert.ErrorContains(t, err, refusedBy+" allows")
					return nil
				}
				assert.True(t, bytes.Equal(request, reply), size)
				return err
			})
		}
		require.NoError(t, calls.Wait())
		time.Sleep(time.Second)
		require.Zero(t, s.Memory.Used()+peer.peers.Memory.Used())
	})
}
