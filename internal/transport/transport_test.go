package transport

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"github.com/fanoutdb/fanout/internal/failure"
	"github.com/fanoutdb/fanout/internal/topology"
)

const patience = 20 * time.Second

func listen(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func peerAt(t *testing.T, cluster string, l net.Listener) *Peer {
	peers := NewPeers(Identity{Cluster: cluster, Node: "caller"},
		&topology.Topology{Nodes: []topology.Node{{Name: "callee", RPC: l.Addr().String()}}})
	t.Cleanup(peers.Close)
	return peers.Get("callee")
}

func serve(t *testing.T, l net.Listener, h Handler) *Server {
	s := NewServer(Identity{Cluster: "c", Node: "callee"})
	s.Handle("m", h)
	go s.Serve(l)
	t.Cleanup(s.Close)
	return s
}

func echo(_ context.Context, request []byte) ([]byte, error) { return request, nil }

func TestEachCallGetsItsOwnReply(t *testing.T) {
	l := listen(t)
	serve(t, l, echo)
	peer := peerAt(t, "c", l)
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
}

func TestErrorsKeepTheirKind(t *testing.T) {
	l := listen(t)
	serve(t, l, func(context.Context, []byte) ([]byte, error) { return nil, failure.New(failure.Execution, "too big") })
	_, err := peerAt(t, "c", l).Call(t.Context(), "m", nil)
	require.EqualError(t, err, "too big")
	require.Equal(t, failure.Execution, failure.KindOf(err))
}

func TestGivingUpStopsTheHandler(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	l := listen(t)
	serve(t, l, func(ctx context.Context, _ []byte) ([]byte, error) {
		giveUp()
		<-ctx.Done()
		close(stopped)
		return nil, nil
	})
	_, err := peerAt(t, "c", l).Call(ctx, "m", nil)
	require.ErrorIs(t, err, context.Canceled)
	<-stopped
}

func TestAnotherClusterIsRefused(t *testing.T) {
	l := listen(t)
	serve(t, l, echo)
	_, err := peerAt(t, "other", l).Call(t.Context(), "m", nil)
	require.ErrorContains(t, err, "another cluster")
}

func TestAnotherProtocolVersionIsRefused(t *testing.T) {
	hello := metadata.Pairs(keyProtocol, "99", keyCluster, "c", keyFrom, "caller", keyTo, "callee")
	_, err := serve(t, listen(t), echo).admit(metadata.NewIncomingContext(t.Context(), hello))
	require.ErrorContains(t, err, `not "99": run one version of Fanout`)
}

func TestSilenceGrowsUntilThePeerSpeaks(t *testing.T) {
	l := listen(t) // accepts, like a paused process, and says nothing
	peer := peerAt(t, "c", l)
	require.Eventually(t, func() bool { return peer.Silence() > 50*time.Millisecond }, patience, time.Millisecond)
	serve(t, l, echo)
	require.Eventually(t, func() bool { return peer.Silence() == 0 }, patience, time.Millisecond)
}

func TestAPeerThatComesBackIsReachedAgain(t *testing.T) {
	l := listen(t)
	first := serve(t, l, echo)
	peer := peerAt(t, "c", l)
	_, err := peer.Call(t.Context(), "m", nil)
	require.NoError(t, err)

	first.Close()
	_, err = peer.Call(t.Context(), "m", nil)
	require.Equal(t, failure.Unavailable, failure.KindOf(err))

	l, err = net.Listen("tcp", l.Addr().String())
	require.NoError(t, err)
	serve(t, l, echo)
	require.Eventually(t, func() bool {
		_, err := peer.Call(t.Context(), "m", nil)
		return err == nil
	}, patience, 10*time.Millisecond)
}

func TestAHandlerThatPanicsFailsOnlyItsCall(t *testing.T) {
	l := listen(t)
	serve(t, l, func(_ context.Context, request []byte) ([]byte, error) { return request[:request[0]], nil })
	peer := peerAt(t, "c", l)
	_, err := peer.Call(t.Context(), "m", nil)
	require.ErrorContains(t, err, "index out of range")
	require.Equal(t, failure.Internal, failure.KindOf(err))
	_, err = peer.Call(t.Context(), "m", []byte{1})
	require.NoError(t, err)
}
