package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/fanoutdb/fanout/internal/failure"
)

const (
	// maxCalls bounds the calls that one peer may have running on a server.
	maxCalls = 8192
	// maxIdle bounds the goroutines that wait for a call.
	maxIdle = 48
	// replyLinger is how long a reply waits for the others of its batch.
	replyLinger = 4 * time.Millisecond
)

// An Identity is who a node is to its peers.
type Identity struct {
	Cluster, Node string
	// TLS, if set, secures both directions: it needs Certificates, RootCAs,
	// ClientCAs and ClientAuth.
	TLS *tls.Config
}

func (id Identity) credentials() credentials.TransportCredentials {
	if id.TLS == nil {
		return insecure.NewCredentials()
	}
	return credentials.NewTLS(id.TLS)
}

// A Handler answers one call, on a goroutine of its own. Its context ends when
// the caller gives up or is lost. It may keep the request, and gives up the reply.
type Handler func(ctx context.Context, request []byte) (reply []byte, err error)

// A Receiver takes one-way messages, in the order sent. It must not block:
// everything else from that peer waits for it.
type Receiver func(from string, message []byte)

// A Server answers the peers that dial it. Methods are registered before Serve.
type Server struct {
	id        Identity
	grpc      *grpc.Server
	handlers  map[string]Handler
	receivers map[string]Receiver
	jobs      chan job // to goroutines that have answered a call, and wait for another
	idle      atomic.Int32
	closed    context.Context
	close     context.CancelFunc
}

// NewServer admits only peers of id's cluster that mean to reach id's node.
func NewServer(id Identity) *Server {
	s := &Server{id: id, handlers: map[string]Handler{}, receivers: map[string]Receiver{}, jobs: make(chan job)}
	s.closed, s.close = context.WithCancel(context.Background())
	s.grpc = grpc.NewServer(
		grpc.Creds(id.credentials()),
		grpc.ForceServerCodecV2(rawCodec{}),
		grpc.MaxRecvMsgSize(MaxBody+2*outboxBytes),
		grpc.StaticStreamWindowSize(window),
		grpc.StaticConnWindowSize(window),
		grpc.WaitForHandlers(true),
		grpc.ConnectionTimeout(giveUpAfter),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * giveUpAfter, Timeout: giveUpAfter}),
	)
	desc := streamDesc
	desc.Handler = func(_ any, stream grpc.ServerStream) error { return s.serveLink(stream) }
	s.grpc.RegisterService(&grpc.ServiceDesc{ServiceName: serviceName, Streams: []grpc.StreamDesc{desc}}, nil)
	return s
}

func (s *Server) Handle(method string, h Handler)   { s.handlers[method] = h }
func (s *Server) Receive(method string, r Receiver) { s.receivers[method] = r }

// Serve returns when the server is closed.
func (s *Server) Serve(l net.Listener) error { return s.grpc.Serve(l) }

// Close drops every peer, cancels their calls and waits for the handlers.
func (s *Server) Close() {
	s.close()
	s.grpc.Stop()
}

// admit returns the name of the peer, or why it is not welcome.
func (s *Server) admit(ctx context.Context) (string, error) {
	get := func(key string) string {
		return append(metadata.ValueFromIncomingContext(ctx, key), "")[0]
	}
	switch {
	case get(keyProtocol) != protocolVersion:
		return "", status.Errorf(codes.FailedPrecondition, "%s speaks protocol %s, not %q: run one version of Fanout", s.id.Node, protocolVersion, get(keyProtocol))
	case get(keyCluster) != s.id.Cluster:
		return "", status.Errorf(codes.FailedPrecondition, "that address belongs to another cluster than %q: check the topology file", get(keyCluster))
	case get(keyTo) != s.id.Node:
		return "", status.Errorf(codes.FailedPrecondition, "that address belongs to %s: check the topology file", s.id.Node)
	}
	return get(keyFrom), nil
}

func (s *Server) serveLink(stream grpc.ServerStream) error {
	from, err := s.admit(stream.Context())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(stream.Context())
	g := &guest{server: s, name: from, ctx: ctx, outbox: newOutbox(), calls: map[uint64]context.CancelFunc{}}
	defer g.running.Wait()
	defer cancel()
	// A failed send fails the stream, so receive reports it.
	go func() { _ = g.outbox.drain(ctx, stream) }()
	return receive(stream, g.handle)
}

// A guest is the server's end of one link.
type guest struct {
	server  *Server
	name    string
	ctx     context.Context
	outbox  *outbox
	running sync.WaitGroup

	mu    sync.Mutex
	calls map[uint64]context.CancelFunc
}

func (g *guest) handle(batch []frame) {
	// The replies to a batch wait for each other, but not for long.
	unanswered := new(atomic.Int32)
	for _, f := range batch {
		if f.kind == kindCall {
			unanswered.Add(1)
		}
	}
	for _, f := range batch {
		switch f.kind {
		case kindPing:
			g.outbox.offer(frame{kind: kindPong})
		case kindMessage:
			if r := g.server.receivers[f.method]; r != nil {
				r(g.name, f.body)
			}
		case kindCancel:
			g.end(f.id)
		case kindCall:
			g.begin(f, unanswered)
		}
	}
}

func (g *guest) begin(call frame, unanswered *atomic.Int32) {
	ctx, cancel := context.WithCancel(g.ctx)
	g.mu.Lock()
	g.calls[call.id] = cancel
	crowded := len(g.calls) > maxCalls
	g.mu.Unlock()
	answer := func() {
		defer g.end(call.id)
		reply := frame{kind: kindReply, id: call.id}
		var err error
		if reply.body, err = g.run(ctx, call, crowded); err != nil {
			reply = errorFrame(call.id, err)
		}
		if unanswered.Add(-1) > 0 {
			reply.linger = replyLinger
		}
		if ctx.Err() == nil {
			g.outbox.put(ctx, nil, reply)
		}
	}
	if crowded {
		answer()
	} else {
		g.running.Add(1)
		g.server.start(job{answer, &g.running})
	}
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

func (g *guest) run(ctx context.Context, call frame, crowded bool) (reply []byte, err error) {
	// A call that fails is made again to the next node, so one bad query would end them all.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s panicked in a call of %q: %v\n%s", g.server.id.Node, call.method, cause, debug.Stack())
		}
	}()
	h := g.server.handlers[call.method]
	switch {
	case crowded:
		return nil, failure.New(failure.Busy, "%s already runs %d calls for %s", g.server.id.Node, maxCalls, g.name)
	case h == nil:
		return nil, failure.New(failure.Unavailable, "%s has no method %q", g.server.id.Node, call.method)
	}
	reply, err = h(ctx, call.body)
	return reply, cmp.Or(err, checkSize(reply))
}

func (g *guest) end(id uint64) {
	g.mu.Lock()
	cancel := g.calls[id]
	delete(g.calls, id)
	g.mu.Unlock()
	if cancel != nil {
		cancel()
	}
}

func checkSize(body []byte) error {
	if len(body) > MaxBody {
		return failure.New(failure.Execution, "a message between nodes would take %d MiB, but the limit is %d: ask for less at once", len(body)>>20, MaxBody>>20)
	}
	return nil
}
