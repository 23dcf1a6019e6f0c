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
	// Memory holds requests while they run: see quota.go. It is set before Serve; nil is no limit, nor on links.
	Memory *budget.Pool
	// Topology, if it is set before Serve, lists the nodes whose certificates are taken.
	Topology func() *topology.Topology

	id        Identity
	handlers  map[string]NamedHandler
	shared    map[string]bool
	inTurn    map[string]bool
	receivers map[string]Receiver
	closed    context.Context
	close     context.CancelFunc

	mu    sync.Mutex // keeps a link from being added once Close waits
	links sync.WaitGroup

	quotas quotas
}

// NewServer admits only peers of id's cluster that mean to reach id's node.
func NewServer(id Identity) *Server {
	s := &Server{id: id, handlers: map[string]NamedHandler{}, shared: map[string]bool{}, inTurn: map[string]bool{}, receivers: map[string]Receiver{}}
	s.quotas.seats, s.quotas.methods = map[string][]seat{}, map[string][]*budget.Account{}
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

// InTurn is for methods that reserve nothing for a reply of over SmallReply bytes, and wait for no other call.
// Each link runs only a few calls of each at once. The others wait until those replies are on their way.
func (s *Server) InTurn(methods ...string) {
	for _, method := range methods {
		s.inTurn[method] = true
	}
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
			accepted, leave := time.Now(), strangers.enter(conn)
			s.track(func() { s.serveLink(conn, accepted, leave) }, conn)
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

func (s *Server) serveLink(raw net.Conn, accepted time.Time, greeted func()) {
	_ = raw.SetDeadline(time.Now().Add(giveUpAfter)) // if that fails, so does the handshake
	conn, from, err := s.id.welcome(raw, s.lists)
	greeted()
	if err == nil {
		defer s.seat(from.Node, raw, accepted)()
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
