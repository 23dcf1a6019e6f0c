package api

import (
	"bytes"
	linked "container/list"
	"context"
	"crypto/tls"
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/ingest"
)

const (
	// connectionBytes covers a connection's buffers and stacks, and a header of up to ordinaryHeader
	// bytes.
	connectionBytes = 40 << 10
	ordinaryHeader  = 16 << 10
	// unusualHeader is more than a TLS handshake and a first full record cost.
	unusualHeader = 128 << 10
	// A header is held in several copies: as it was read, as a string, and unescaped. Each of its
	// lines is also an entry in a map.
	headerCopies, lineBytes = 4, 128
	// When memory is short, a connection that has gone so long without a whole request is closed.
	evictAfter = time.Second
)

// LimitConnections returns a listener for server whose connections, and the
// headers that they send, are reserved from memory. A handler cannot do that:
// it runs only after they have been read. While memory is short, new connections
// and long headers wait, and the connections that have been idle longest are closed. The same
// happens before connections could take all file descriptors. A connection is idle until a whole
// request has come, so sending one slowly keeps nobody out. Nor does reading slowly: every write has a deadline.
func LimitConnections(server *http.Server, l net.Listener, memory *budget.Share) net.Listener {
	// HTTP/2 would let one connection hold hundreds of headers and bodies, out of sight of this.
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){}
	limited := &listener{Listener: l, memory: memory, most: mostConnections()}
	handler, onState := server.Handler, server.ConnState
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if onState != nil {
			onState(c, state)
		}
		own, encrypted := connectionOf(c)
		own.enter(state, encrypted)
	}
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		own, _ := connectionOf(c)
		return context.WithValue(ingest.WithSocket(ctx, own.Conn), connectionKey{}, own)
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c := r.Context().Value(connectionKey{}).(*connection); r.Body == http.NoBody {
			c.arrived()
		} else {
			r = r.WithContext(r.Context()) // a copy, since the server looks at its own request's body
			r.Body = watchedBody{r.Body, c}
		}
		handler.ServeHTTP(w, r)
	})
	return limited
}

type connectionKey struct{}

func connectionOf(c net.Conn) (_ *connection, encrypted bool) {
	secured, encrypted := c.(*tls.Conn)
	if encrypted {
		c = secured.NetConn()
	}
	return c.(*connection), encrypted
}

// A watchedBody tells its connection when it has ended.
type watchedBody struct {
	io.ReadCloser
	connection *connection
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF {
		b.connection.arrived()
	}
	return n, err
}

// mostConnections leaves a quarter of the process's descriptors for files and for other nodes.
func mostConnections() int64 {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt64
	}
	return int64(min(files.Cur, math.MaxInt32)) / 4 * 3
}

type listener struct {
	net.Listener
	memory *budget.Share
	most   int64 // connections
	open   atomic.Int64

	mu     sync.Mutex
	idle   linked.List // of the connections that have no whole request running, oldest first
	closed bool
}

type connection struct {
	net.Conn
	listener    *listener
	hasDeadline atomic.Bool // for writes

	// The listener's mu guards these.
	place     *linked.Element // in idle, or nil
	idleSince time.Time
	header    int64 // the memory for what has been read since then
	reserved  int64 // of that
	inHeader  bool
	encrypted bool
	closed    bool
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if !l.makeRoom(&l.closed, func() bool { return l.open.Load() < l.most && l.memory.Reserve(connectionBytes) }) {
		conn.Close()
		return nil, net.ErrClosed
	}
	l.open.Add(1)
	return &connection{Conn: conn, listener: l}, nil
}

func (l *listener) Close() error {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	return l.Listener.Close()
}

// makeRoom closes idle connections until take succeeds, unless *closed is set first.
func (l *listener) makeRoom(closed *bool, take func() bool) bool {
	for !take() {
		l.mu.Lock()
		var oldest *connection
		if e := l.idle.Front(); e != nil && time.Since(e.Value.(*connection).idleSince) > evictAfter {
			oldest = e.Value.(*connection)
			oldest.leaveIdle()
		}
		over := *closed
		l.mu.Unlock()
		if oldest != nil {
			oldest.Close()
		}
		if over {
			return false
		}
		if oldest == nil {
			time.Sleep(evictAfter / 20)
		}
	}
	return true
}

// enter tracks the connection's state in the HTTP server, which calls it active once it has read a
// request's header.
func (c *connection) enter(state http.ConnState, encrypted bool) {
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	c.leaveIdle()
	c.encrypted, c.inHeader = encrypted, state == http.StateNew || state == http.StateIdle
	if c.closed {
		return
	}
	c.place, c.idleSince = l.idle.PushBack(c), time.Now()
	if c.inHeader {
		l.memory.Release(c.reserved)
		c.header, c.reserved = 0, 0
	}
}

// arrived says that the request is whole.
func (c *connection) arrived() {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	c.leaveIdle()
}

func (c *connection) leaveIdle() {
	if c.place != nil {
		c.listener.idle.Remove(c.place)
		c.place = nil
	}
}

func (c *connection) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	l, need := c.listener, int64(0)
	l.mu.Lock()
	if c.inHeader {
		lines := bytes.Count(b[:n], []byte{'\n'})
		if c.encrypted && c.header > unusualHeader {
			lines = n / len("name:\n") // They cannot be counted, so assume the worst.
		}
		c.header += int64(headerCopies*n + lineBytes*lines)
		need = c.header - ordinaryHeader - c.reserved
	}
	l.mu.Unlock()
	if need <= 0 {
		return n, err
	}
	if !l.makeRoom(&c.closed, func() bool { return l.memory.Reserve(need) }) {
		return 0, net.ErrClosed
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.reserved += need; c.closed {
		l.memory.Release(need)
	}
	return n, err
}

func (c *connection) Write(b []byte) (int, error) {
	c.ensureDeadline()
	return c.Conn.Write(b)
}

// ReadFrom lets the kernel send a spooled response straight from its file.
func (c *connection) ReadFrom(r io.Reader) (int64, error) {
	c.ensureDeadline()
	return io.Copy(c.Conn, r)
}

func (c *connection) ensureDeadline() {
	if !c.hasDeadline.Load() {
		_ = c.Conn.SetWriteDeadline(time.Now().Add(sendTimeout)) // If that fails, so does the write.
	}
}

func (c *connection) SetWriteDeadline(t time.Time) error {
	c.hasDeadline.Store(!t.IsZero())
	return c.Conn.SetWriteDeadline(t)
}

func (c *connection) Close() error {
	l := c.listener
	l.mu.Lock()
	if c.leaveIdle(); !c.closed {
		l.memory.Release(connectionBytes + c.reserved)
		l.open.Add(-1)
	}
	c.closed = true
	l.mu.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets the server end a connection without resetting a reply that is still on its way.
func (c *connection) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
