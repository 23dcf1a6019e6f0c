package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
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
		var batch Batch
		batch.Begin(t.Context(), peer, "m", make([]byte, outboxBytes), done)
		require.True(t, batch.Begin(t.Context(), peer, "m", []byte("cancelled"), done).Cancel())
		batch.Begin(t.Context(), peer, "m", []byte("wanted"), done)
		batch.Send()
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

func TestAPeerIsNotBlamedForAPingThatAHangUpCutOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(transporttest.Network)
		l := n.Listen("callee") // no ping is answered until it is served
		peer := peerAt(t, "c", n)
		peer.Probe()
		peer.HangUp()
		serveOn(t, l, echo)
		time.Sleep(time.Minute)
		require.Equal(t, Prompt, peer.Health())
		require.Zero(t, peer.Overdue())
		_, err := peer.Call(t.Context(), "m", nil)
		require.NoError(t, err)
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

func TestALinkSpeaksTheNewestVersionThatBothEndsKnow(t *testing.T) {
	id := Identity{Cluster: "c", Node: "callee"}
	oldestVersion, newestVersion := id.versions()
	h := hello{oldest: oldestVersion - 1, newest: newestVersion + 1, from: certs.Subject{Cluster: "c"}, to: "callee"}
	h, err := decodeHello(append(h.encode(), "a later release's field"...))
	require.NoError(t, err)
	spoken, err := id.admit(h, h.from)
	require.NoError(t, err)
	require.EqualValues(t, newestVersion, spoken)

	for _, other := range []uint64{oldestVersion - 1, newestVersion + 1} {
		h.oldest, h.newest = other, other
		_, err = id.admit(h, h.from)
		require.ErrorContains(t, err, "closer together")
	}

	h.oldest, h.newest = protocolOfV1, protocolOfV1
	_, err = id.admit(h, h.from)
	require.ErrorContains(t, err, "release 0.1.0")
	h.oldest, h.newest, h.prerelease = oldestVersion, newestVersion, version.Prerelease+1
	_, err = id.admit(h, h.from)
	require.ErrorContains(t, err, "pre-release")
}

// A countingConn counts the reads that bring bytes, and the writes.
type countingConn struct {
	net.Conn
	reads, writes *atomic.Int32
}

func (c countingConn) Read(b []byte) (int, error) {
	defer c.reads.Add(1)
	return c.Conn.Read(b)
}

func (c countingConn) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

func TestABatchIsOneMessageEachWayButDoesNotWaitForASlowCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(transporttest.Network)
		serve(t, n, func(_ context.Context, request []byte) ([]byte, error) {
			time.Sleep(time.Duration(request[0]) * 100 * time.Microsecond)
			return nil, nil
		})
		peer := peerAt(t, "c", n)
		var reads, writes, replies atomic.Int32
		peer.peers.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := n.Dial(ctx, address)
			return countingConn{conn, &reads, &writes}, err
		}
		_, err := peer.Call(t.Context(), "m", []byte{0})
		require.NoError(t, err)
		reads.Store(0)
		writes.Store(0)

		var batch Batch
		for _, takes := range []byte{1, 2, 3, 250} {
			batch.Begin(t.Context(), peer, "m", []byte{takes}, func([]byte, error) { replies.Add(1) })
			time.Sleep(time.Millisecond)
		}
		batch.Send()
		time.Sleep(replyWait + time.Millisecond)
		require.EqualValues(t, [3]int32{1, 1, 3}, [3]int32{writes.Load(), reads.Load(), replies.Load()})
	})
}

func TestTheCallsOfAPeerThatFallsSilentAreCancelled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, stopped := new(transporttest.Network), make(chan time.Time)
		serve(t, n, func(ctx context.Context, _ []byte) ([]byte, error) {
			<-ctx.Done()
			stopped <- time.Now()
			return nil, nil
		})
		peer := peerAt(t, "c", n)
		peer.Probe()
		go peer.Call(t.Context(), "m", nil)
		time.Sleep(10*deafAfter + time.Second) // pings keep the link
		paused := time.Now()
		peer.timer.Stop()
		require.InDelta(t, deafAfter, (<-stopped).Sub(paused), float64(keepAlive))
	})
}

func TestHealthWorsensUntilThePeerSpeaks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(transporttest.Network)
		l := n.Listen("callee") // like a paused process, it says nothing
		peer, began := peerAt(t, "c", n), time.Now()
		require.Equal(t, Prompt, peer.Probe())
		for h := Late; h <= Lost; h++ {
			require.Eventually(t, func() bool { return peer.Health() == h }, patience, time.Millisecond)
			require.InDelta(t, bounds[h].fixed, time.Since(began), float64(2*checkEvery))
		}
		_, err := peer.Call(t.Context(), "m", nil)
		require.ErrorContains(t, err, "silent for 5s")
		serveOn(t, l, echo)
		require.Eventually(t, func() bool { return peer.Probe() == Prompt }, patience, time.Millisecond)
	})
}

func TestANodeDoesNotBlameItsOwnStallOnAPeer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(transporttest.Network)
		n.Listen("callee")
		peer := peerAt(t, "c", n)
		peer.Probe()
		peer.timer.Reset(time.Minute) // as if this node were paused
		time.Sleep(time.Minute + lostChecks*checkEvery/2)
		require.Equal(t, Silent, peer.Health())
		require.NoError(t, peer.connect().ctx.Err())
		time.Sleep(lostChecks * checkEvery)
		require.Equal(t, Lost, peer.Health())
	})
}

func TestOnlyAStarvedNodeIsSlowToGiveUpAPeer(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ ping, checksEvery, least, most time.Duration }{
		"busy peers":     {40 * ms, checkEvery, 1200 * ms, 1300 * ms},
		"a busy node":    {0, 25 * ms, 1200 * ms, 1300 * ms},
		"starved peers":  {200 * ms, checkEvery, 3500 * ms, 4500 * ms},
		"a starved node": {0, 200 * ms, 3500 * ms, 12 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := new(transporttest.Network)
				n.Listen("callee")
				peer, began := peerAt(t, "c", n), time.Now()
				for peer.Probe() < Lost {
					peer.mu.Lock()
					peer.timer.Stop()
					peer.mu.Unlock()
					time.Sleep(c.checksEvery)
					for range 200 {
						peer.peers.delay.observe(c.ping)
					}
					peer.check()
				}
				require.WithinRange(t, time.Now(), began.Add(c.least), began.Add(c.most))
			})
		})
	}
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

// flooded has a server whose method "m" answers no call, and returns a count of the calls that it runs.
func flooded(t *testing.T, pool *budget.Pool) (*transporttest.Network, *atomic.Int64) {
	n, running := new(transporttest.Network), new(atomic.Int64)
	s := NewServer(Identity{Cluster: "c", Node: "callee"})
	s.Memory = pool
	s.Handle("m", func(ctx context.Context, _ []byte) ([]byte, error) {
		running.Add(1)
		defer running.Add(-1)
		<-ctx.Done()
		return nil, nil
	})
	s.Handle("write", func(context.Context, []byte) ([]byte, error) { return nil, nil })
	go s.Serve(n.Listen("callee"))
	t.Cleanup(s.Close)
	return n, running
}

// BV7.
func TestAPeersSmallerCallsAreBoundedTogether(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		pool := budget.NewPool("callee", 4*largeBody)
		n, running := flooded(t, pool)
		peer, request := peerAt(t, "c", n), make([]byte, largeBody)
		for range 2 {
			ctx, leave := context.WithCancel(t.Context())
			for range 16 {
				go peer.Call(ctx, "m", request)
			}
			time.Sleep(time.Second)
			require.EqualValues(t, 3, running.Load())
			_, err := peer.Call(ctx, "m", request)
			require.Equal(t, failure.Busy, failure.KindOf(err))

			rest := pool.Open()
			for rest.Reserve(1<<10) == nil {
			}
			_, err = peer.Call(ctx, "write", request)
			require.NoError(t, err, "neither a flood nor a full pool keeps out another method")
			rest.Close()
			leave()
			time.Sleep(time.Second)
			require.Zero(t, pool.Used())
		}
	})
}
