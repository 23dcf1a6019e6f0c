package transport

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
)

// acceptPause is how long a server that is out of file descriptors waits for one.
const acceptPause = 100 * time.Millisecond

// A Handler answers one call. It may block, which holds up no other. Its context ends when
// the caller gives up or is lost. It may keep the request, and gives up the reply.
type Handler func(ctx context.Context, request []byte) (reply []byte, err error)

// A NamedHandler is a Handler that is told which node calls.
type NamedHandler func(ctx context.Context, from string, request []byte) (reply []byte, err error)

// A Receiver takes one-way messages, in the order sent. It must not block:
// everything else from that peer waits for it.
type Receiver func(from string, message []byte)

// A Server answers the peers that dial it. Methods are registered before Serve.
type Server struct {
	// Memory holds large requests while they run. It is set before Serve; nil is no limit.
	Memory *budget.Pool
	// Topology, if it is set before Serve, lists the nodes whose certificates are taken.
	Topology func() *topology.Topology

	id        Identity
	handlers  map[string]NamedHandler
	shared    map[string]bool
	receivers map[string]Receiver
	closed    context.Context
	close     context.CancelFunc

	mu    sync.Mutex // keeps a link from being added once Close waits
	links sync.WaitGroup

	shares sync.Map // by method
}

// NewServer admits only peers of id's cluster that mean to reach id's node.
func NewServer(id Identity) *Server {
	s := &Server{id: id, handlers: map[string]NamedHandler{}, shared: map[string]bool{}, receivers: map[string]Receiver{}}
	s.closed, s.close = context.WithCancel(context.Background())
	return s
}

func (s *Server) Handle(method string, h Handler) {
	s.HandleNamed(method, func(ctx context.Context, _ string, request []byte) ([]byte, error) { return h(ctx, request) })
}

func (s *Server) HandleNamed(method string, h NamedHandler) { s.handlers[method] = h }
func (s *Server) Receive(method string, r Receiver)         { s.receivers[method] = r }

// Share opens methods to nodes of any role. All others are only for nodes of the server's own.
func (s *Server) Share(methods ...string) {
	for _, method := range methods {
		s.shared[method] = true
	}
}

// shareOf returns the memory for the bodies of a method's calls. An ordinary number of them fit beside the pool,
// whatever queries or other methods hold. A flood borrows from the pool, and is refused when that has no more.
func (s *Server) shareOf(method string) *budget.Share {
	if s.Memory == nil {
		return nil
	}
	if s.handlers[method] == nil {
		method = ""
	}
	share, ok := s.shares.Load(method)
	if !ok {
		share, _ = s.shares.LoadOrStore(method, s.Memory.Share(max(s.Memory.Size()/8, 2*largeBody)))
	}
	return share.(*budget.Share)
}

func (s *Server) methods() []string {
	return append(slices.Sorted(maps.Keys(s.handlers)), slices.Sorted(maps.Keys(s.receivers))...)
}

// Serve returns nil when the server is closed, and closes l.
func (s *Server) Serve(l net.Listener) error {
	defer l.Close()
	s.track(func() { <-s.closed.Done() }, l)
	strangers := newLobby(s.Memory)
	for {
		conn, err := l.Accept()
		switch {
		case err == nil:
			leave := strangers.enter(conn)
			s.track(func() { s.serveLink(conn, leave) }, conn)
		case s.closed.Err() != nil:
			return nil
		case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
			time.Sleep(acceptPause)
		default:
			return err
		}
	}
}

// track runs f on a goroutine that Close waits for. It closes c when f returns, or sooner if the server is closed.
func (s *Server) track(f func(), c io.Closer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed.Err() != nil {
		_ = c.Close()
		return
	}
	s.links.Go(func() {
		defer c.Close()
		defer context.AfterFunc(s.closed, func() { _ = c.Close() })()
		f()
	})
}

// Close drops every peer, cancels their calls and waits for the handlers.
func (s *Server) Close() {
	s.mu.Lock()
	s.close()
	s.mu.Unlock()
	s.links.Wait()
}

func (s *Server) serveLink(raw net.Conn, greeted func()) {
	_ = raw.SetDeadline(time.Now().Add(giveUpAfter)) // if that fails, so does the handshake
	conn, from, err := s.id.welcome(raw, s.lists)
	greeted()
	if err == nil {
		newServerLink(s, from).serve(conn, func() { _ = raw.Close() })
	}
}

func (s *Server) lists(peer certs.Subject) bool {
	if s.Topology == nil || s.id.Credentials == "" {
		return true
	}
	node, ok := s.Topology().Node(peer.Node)
	return ok && node.Role == peer.Role
}
