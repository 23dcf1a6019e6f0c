package transport

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/fanoutdb/fanout/internal/base/budget"
)

const (
	// maxCalls bounds the calls that one peer may have running on a server.
	maxCalls = 8192
	// maxIdle bounds the goroutines that wait for a call.
	maxIdle = 48
	// replyLinger is how long a reply waits for the others of its batch.
	replyLinger = 4 * time.Millisecond
)

// A Handler answers one call, on a goroutine of its own. Its context ends when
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

	id        Identity
	grpc      *grpc.Server
	handlers  map[string]NamedHandler
	shared    map[string]bool
	receivers map[string]Receiver
	jobs      chan job // to goroutines that have answered a call, and wait for another
	idle      atomic.Int32
	closed    context.Context
	close     context.CancelFunc
}

// NewServer admits only peers of id's cluster that mean to reach id's node.
func NewServer(id Identity) *Server {
	s := &Server{id: id, handlers: map[string]NamedHandler{}, shared: map[string]bool{}, receivers: map[string]Receiver{}, jobs: make(chan job)}
	s.closed, s.close = context.WithCancel(context.Background())
	s.grpc = grpc.NewServer(
		grpc.Creds(id.serverCredentials()),
		grpc.ForceServerCodecV2(rawCodec{}),
		grpc.MaxRecvMsgSize(maxMessage),
		grpc.StaticStreamWindowSize(window),
		grpc.StaticConnWindowSize(window),
		grpc.WaitForHandlers(true),
		grpc.NumStreamWorkers(maxIdle),
		grpc.ConnectionTimeout(giveUpAfter),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * giveUpAfter, Timeout: giveUpAfter}),
	)
	desc := streamDesc
	desc.Handler = func(_ any, stream grpc.ServerStream) error { return s.serveLink(stream) }
	s.grpc.RegisterService(&grpc.ServiceDesc{ServiceName: serviceName, Streams: []grpc.StreamDesc{desc}, Methods: []grpc.MethodDesc{{MethodName: unaryMethod, Handler: s.serveUnary}}}, nil)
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

func (s *Server) methods() []string {
	return append(slices.Sorted(maps.Keys(s.handlers)), slices.Sorted(maps.Keys(s.receivers))...)
}

// Serve returns when the server is closed.
func (s *Server) Serve(l net.Listener) error { return s.grpc.Serve(l) }

// Close drops every peer, cancels their calls and waits for the handlers.
func (s *Server) Close() {
	s.close()
	s.grpc.Stop()
}

func (s *Server) serveLink(stream grpc.ServerStream) error {
	from, err := s.admit(stream.Context())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(stream.Context())
	g := &guest{server: s, name: from.Node, role: from.Role, ctx: ctx, outbox: newOutbox(), calls: map[uint64]context.CancelFunc{}}
	defer g.running.Wait()
	defer cancel()
	// A failed send fails the stream, so receive reports it.
	go func() { _ = g.outbox.drain(ctx, stream) }()
	return receive(stream, s.Memory, from.Role == s.id.Role, g.handle)
}

type job struct {
	answer  func()
	running *sync.WaitGroup
}

// start reuses a goroutine if one is idle. A new one would spend a tenth of a
// small call in growing its stack.
func (s *Server) start(j job) {
	select {
	case s.jobs <- j:
	default:
		go s.work(j)
	}
}

func (s *Server) work(j job) {
	for open := true; open; {
		j.answer()
		j.running.Done()
		if j = (job{}); s.idle.Add(1) > maxIdle {
			s.idle.Add(-1)
			return
		}
		select {
		case j = <-s.jobs:
		case <-s.closed.Done():
			open = false
		}
		s.idle.Add(-1)
	}
}
