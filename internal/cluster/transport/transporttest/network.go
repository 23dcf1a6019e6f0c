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
	"sync"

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
