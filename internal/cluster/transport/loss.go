package transport

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

// longTrip is well beyond what a delayed ACK adds to TCP's round trip.
const longTrip = 250 * time.Millisecond

// A tcpState is what the kernel knows of a connection.
type tcpState struct {
	lost int64 // packets, so far
	bad  bool  // it is backing off, or its round trips are long
}

// Lossy reports whether the network has lost or held up packets to the peer
// since the last call. Kernels acknowledge packets however busy a process is, so
// this tells a bad link from a starved or paused node, which no timer can.
func (p *Peer) Lossy() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.link == nil || p.link.conn.Load() == nil {
		return false
	}
	before, h := p.link.lost, stateOf(p.link.conn.Load())
	p.link.lost = h.lost
	return h.bad || h.lost > before
}

// Broke reports whether a link to the peer is down, or has failed since the last call. What
// was sent on it may be lost, though no packet was: it has been reset, or a firewall rejects it.
func (p *Peer) Broke() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	broke := p.redialled || p.link != nil && p.link.ctx.Err() != nil
	p.redialled = false
	return broke
}

func (l *link) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := l.peer.peers.Dial(ctx, address)
	l.peer.refused.Store(errors.Is(err, syscall.ECONNREFUSED))
	if tcp, ok := conn.(*net.TCPConn); ok {
		l.conn.Store(tcp)
	}
	return conn, err
}
