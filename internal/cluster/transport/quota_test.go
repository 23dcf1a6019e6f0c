package transport

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/test/known"
)

// bounded starts a server with a pool of 1 MiB, once setUp has given it its methods.
func bounded(t *testing.T, setUp func(*Server)) (*transporttest.Network, *Server) {
	n, s := new(transporttest.Network), NewServer(Identity{Cluster: "c", Node: "callee"})
	s.Memory = budget.NewPool("callee", 1<<20)
	setUp(s)
	go s.Serve(n.Listen("callee"))
	t.Cleanup(s.Close)
	return n, s
}

func dialAs(t *testing.T, n *transporttest.Network) net.Conn {
	conn, err := n.Dial(t.Context(), "callee")
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func greet(conn net.Conn, name string) error {
	_, err := Identity{Cluster: "c", Node: name}.introduce(conn, topology.Node{Name: "callee"})
	return err
}

// sendDeaf sends calls and reads no reply. It returns how many the server has read when it stops reading.
func sendDeaf(t *testing.T, n *transporttest.Network, method string, calls int) int {
	conn := dialAs(t, n)
	require.NoError(t, greet(conn, "deaf"))
	var sent atomic.Int64
	go func() {
		for id := 0; id < calls; sent.Store(int64(id)) {
			time.Sleep(time.Millisecond) // so that those calls that can end have ended
			var e wire.Encoder
			for end := id + 100; id < end; id++ {
				frame{kind: kindCall, id: uint64(id), method: method}.encodeHead(&e)
			}
			if _, err := conn.Write(e.B); err != nil {
				return
			}
		}
	}()
	time.Sleep(time.Second)
	return int(sent.Load())
}

// BV7.
func TestAFloodOfSmallCallsIsBoundedAndStarvesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const methods = 8
		var running, messages atomic.Int64
		n, s := bounded(t, func(s *Server) {
			for i := range methods {
				s.Handle(fmt.Sprint(i), func(ctx context.Context, _ []byte) ([]byte, error) {
					running.Add(1)
					defer running.Add(-1)
					<-ctx.Done()
					return nil, nil
				})
			}
			s.Handle("poll", echo)
			s.Receive("raft", func(string, []byte) { messages.Add(1) })
		})
		peer := peerAt(t, "c", n)
		ctx, leave := context.WithCancel(t.Context())
		for i := range methods * 500 {
			go peer.Call(ctx, fmt.Sprint(i%methods), nil)
		}
		time.Sleep(time.Second)
		require.InDelta(t, 13<<20, running.Load()*callBytes, 1<<20, "three own parts, the pool, and the link's own")
		_, err := peer.Call(ctx, "0", nil)
		require.Equal(t, failure.Busy, failure.KindOf(err))

		rest := s.Memory.Open()
		for rest.Reserve(1<<10) == nil {
		}
		_, err = peer.Poll(ctx, "poll", make([]byte, 32<<10))
		require.NoError(t, err)
		peer.Send("raft", nil)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, messages.Load())
		require.Equal(t, Prompt, peer.Health())

		rest.Close()
		leave()
		time.Sleep(time.Second)
		require.Zero(t, running.Load()+s.Memory.Used()+s.quotas.own.Held())
	})
}

// BV7.
func TestAPeerKeepsOnlyItsNewestLinks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, s := bounded(t, func(*Server) {})
		isOpen := func(conn net.Conn) bool {
			_, err := conn.Write([]byte{byte(kindPing), 0, 0, 0})
			if err == nil {
				_, err = conn.Read(make([]byte, 4))
			}
			return err == nil
		}
		var others, own []net.Conn
		for i := range 400 {
			others = append(others, dialAs(t, n))
			require.NoError(t, greet(others[i], fmt.Sprint("store-", i)))
		}
		for range 20 {
			own = append(own, dialAs(t, n))
			time.Sleep(time.Millisecond)
		}
		for i := range own { // A node that was paused greets the links that it finds in any order.
			_ = greet(own[i*7%len(own)], "caller") // It may be closed at once.
		}
		time.Sleep(time.Second)
		for i, conn := range own {
			require.Equal(t, i >= len(own)-linksPerPeer, isOpen(conn), i)
		}
		for _, conn := range others {
			require.True(t, isOpen(conn))
		}
		time.Sleep(2 * deafAfter)
		s.quotas.mu.Lock()
		defer s.quotas.mu.Unlock()
		require.Empty(t, s.quotas.seats)
	})
}

// BV7.
func TestEmptyRepliesDoNotPileUpForAPeerThatReadsNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var served atomic.Int64
		n, _ := bounded(t, func(s *Server) {
			s.Handle("m", func(context.Context, []byte) ([]byte, error) {
				if served.Add(1) <= 200 { // These fill the outbox.
					return make([]byte, 100<<10), nil
				}
				return nil, nil
			})
		})
		require.Less(t, sendDeaf(t, n, "m", 50_000), 20_000)
	})
}

// BV7.
func TestLargeRepliesAreMadeInTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var made atomic.Int64
		n, _ := bounded(t, func(s *Server) {
			piece := make([]byte, largeBody)
			s.Handle("m", func(context.Context, []byte) ([]byte, error) { made.Add(1); return piece, nil })
			s.InTurn("m")
		})
		sendDeaf(t, n, "m", 100)
		require.LessOrEqual(t, made.Load(), int64(turns+2*outboxBytes/largeBody))
		for peer, i := peerAt(t, "c", n), 0; i < 2*turns; i++ {
			_, err := peer.Call(t.Context(), "m", nil)
			require.NoError(t, err, "another link has turns of its own")
		}
	})
}

func TestKnownRaftsMessagesAreBounded(t *testing.T) {
	var largest atomic.Int64
	bubble.Test(t, func(t *testing.T) {
		n, _ := bounded(t, func(s *Server) { s.Receive("raft", func(_ string, b []byte) { largest.Store(int64(len(b))) }) })
		require.True(t, peerAt(t, "c", n).Send("raft", make([]byte, 8<<20)))
		time.Sleep(time.Second)
	})
	known.Bug(t, "BV7", func(t known.T) { require.Zero(t, largest.Load(), "a message of eight times the pool was taken") })
}

// The server has not heard that the peer gave up its second link.
func TestANewLinkForWritesDoesNotCloseTheLinkOfReads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := bounded(t, func(*Server) {})
		var links []net.Conn
		for range 3 {
			links = append(links, dialAs(t, n))
			require.NoError(t, greet(links[len(links)-1], "caller"))
			time.Sleep(time.Millisecond)
		}
		_, err := links[0].Write([]byte{byte(kindPing), 0, 0, 0})
		require.NoError(t, err)
		_, err = links[0].Read(make([]byte, 4))
		require.NoError(t, err)
	})
}

func TestRefusalsBehindLargeRepliesDoNotHoldUpRaft(t *testing.T) {
	for calls, heard := range map[int]bool{2000: true, 20_000: false} {
		bubble.Test(t, func(t *testing.T) {
			var got atomic.Bool
			n, _ := bounded(t, func(s *Server) {
				s.Handle("scan", func(context.Context, []byte) ([]byte, error) { return make([]byte, outboxBytes), nil })
				s.Handle("slow", func(ctx context.Context, _ []byte) ([]byte, error) { <-ctx.Done(); return nil, nil })
				s.Receive("raft", func(string, []byte) { got.Store(true) })
			})
			conn := dialAs(t, n)
			require.NoError(t, greet(conn, "slow to read"))
			var scans, rest wire.Encoder
			for id := range 4 {
				frame{kind: kindCall, id: uint64(id), method: "scan"}.encodeHead(&scans)
			}
			for id := range calls {
				frame{kind: kindCall, id: uint64(4 + id), method: "slow"}.encodeHead(&rest)
			}
			frame{kind: kindMessage, method: "raft"}.encodeHead(&rest)
			for _, frames := range [][]byte{scans.B, rest.B} {
				go conn.Write(frames)
				time.Sleep(time.Second)
			}
			require.Equal(t, heard, got.Load(), "only a flood is left unread")
		})
	}
}
