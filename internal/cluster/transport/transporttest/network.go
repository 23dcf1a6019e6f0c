// Package transporttest connects nodes in memory.
//
// Nodes judge each other by silence, so on a real clock a starved machine looks
// like a fault. A socket would hold back the clock of testing/synctest; with
// this network, time passes only when every node waits.
package transporttest

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/test/bufconn"
)

// bufferBytes is what a connection takes from its writer before anybody reads.
const bufferBytes = 16 << 10

// A Network is ready as its zero value.
type Network struct {
	mu        sync.Mutex
	listeners map[string]*bufconn.Listener
}

// Listen opens an address. Until somebody accepts there, it is silent like
// a paused process; once closed, it refuses like a dead one.
func (n *Network) Listen(address string) net.Listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners == nil {
		n.listeners = map[string]*bufconn.Listener{}
	}
	n.listeners[address] = bufconn.Listen(bufferBytes)
	return n.listeners[address]
}

// Dial is for transport.Peers.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.mu.Lock()
	l := n.listeners[address]
	n.mu.Unlock()
	if l == nil {
		return nil, errors.New("connection refused")
	}
	return l.DialContext(ctx)
}

// A Throttle slows down what connections bring, once it is set. It is ready as its zero value.
type Throttle struct{ on atomic.Bool }

// Set has them bring one byte every 30 ms, which is too short to count as silence.
func (t *Throttle) Set(on bool) { t.on.Store(on) }

// Dial is n.Dial, and throttles the connections to some addresses.
func (t *Throttle) Dial(n *Network, addresses ...string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := n.Dial(ctx, address)
		if err == nil && slices.Contains(addresses, address) {
			conn = throttledConn{conn, t}
		}
		return conn, err
	}
}

type throttledConn struct {
	net.Conn
	throttle *Throttle
}

func (c throttledConn) Read(b []byte) (int, error) {
	if c.throttle.on.Load() {
		time.Sleep(30 * time.Millisecond)
		b = b[:min(len(b), 1)]
	}
	return c.Conn.Read(b)
}
