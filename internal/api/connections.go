package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fanoutdb/fanout/internal/api/response"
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
	evictAfter, lookEvery = time.Second, time.Second / 20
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
	limited := &listener{Listener: l, memory: memory, most: mostConnections(), all: map[*connection]struct{}{}}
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

	closed atomic.Bool

	// A request takes no lock but its connection's, or each would queue behind all others on a busy node.
	mu      sync.Mutex
	all     map[*connection]struct{}
	overdue []idleSpell // those that had lasted evictAfter at the last look, oldest first
	looked  time.Time
}

// An idleSpell is a time in which a connection has no whole request running.
type idleSpell struct {
	connection *connection
	since      time.Time
}

type connection struct {
	net.Conn
	listener    *listener
	hasDeadline atomic.Bool // for writes
	closed      atomic.Bool // changes only under mu

	mu        sync.Mutex // after the listener's
	idleSince time.Time  // zero unless it is idle
	header    int64      // the memory for what has been read since then
	reserved  int64      // of that
	inHeader  bool
	encrypted bool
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
	c := &connection{Conn: conn, listener: l}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all[c] = struct{}{}
	return c, nil
}

func (l *listener) Close() error {
	l.closed.Store(true)
	return l.Listener.Close()
}

// makeRoom closes idle connections until take succeeds, unless closed is set first.
func (l *listener) makeRoom(closed *atomic.Bool, take func() bool) bool {
	for !take() {
		if closed.Load() {
			return false
		}
		if oldest := l.longestIdle(); oldest != nil {
			oldest.Close()
		} else {
			time.Sleep(lookEvery)
		}
	}
	return true
}

// longestIdle returns a connection that has been idle for evictAfter, or nil.
func (l *listener) longestIdle() *connection {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.overdue) == 0 && time.Since(l.looked) >= lookEvery {
		l.looked = time.Now()
		for c := range l.all {
			if since := c.idle(); !since.IsZero() && l.looked.Sub(since) > evictAfter {
				l.overdue = append(l.overdue, idleSpell{c, since})
			}
		}
		slices.SortFunc(l.overdue, func(a, b idleSpell) int { return a.since.Compare(b.since) })
	}
	for len(l.overdue) > 0 {
		spell := l.overdue[0]
		l.overdue[0], l.overdue = idleSpell{}, l.overdue[1:]
		if !spell.connection.closed.Load() && spell.connection.idle().Equal(spell.since) {
			return spell.connection
		}
	}
	return nil
}

// idle returns since when c is, or the zero time.
func (c *connection) idle() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.idleSince
}

// enter tracks the connection's state in the HTTP server, which calls it active once it has read a
// request's header.
func (c *connection) enter(state http.ConnState, encrypted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.encrypted, c.inHeader, c.idleSince = encrypted, state == http.StateNew || state == http.StateIdle, time.Now()
	if c.inHeader && !c.closed.Load() {
		if c.reserved > 0 {
			c.listener.memory.Release(c.reserved)
		}
		c.header, c.reserved = 0, 0
	}
}

// arrived says that the request is whole.
func (c *connection) arrived() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idleSince = time.Time{}
}

func (c *connection) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	l, need := c.listener, int64(0)
	c.mu.Lock()
	if c.inHeader {
		lines := bytes.Count(b[:n], []byte{'\n'})
		if c.encrypted && c.header > unusualHeader {
			lines = n / len("name:\n") // They cannot be counted, so assume the worst.
		}
		c.header += int64(headerCopies*n + lineBytes*lines)
		need = c.header - ordinaryHeader - c.reserved
	}
	c.mu.Unlock()
	if need <= 0 {
		return n, err
	}
	if !l.makeRoom(&c.closed, func() bool { return l.memory.Reserve(need) }) {
		return 0, net.ErrClosed
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reserved += need; c.closed.Load() {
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
		_ = c.Conn.SetWriteDeadline(time.Now().Add(response.SendTimeout)) // If that fails, so does the write.
	}
}

func (c *connection) SetWriteDeadline(t time.Time) error {
	c.hasDeadline.Store(!t.IsZero())
	return c.Conn.SetWriteDeadline(t)
}

func (c *connection) Close() error {
	l := c.listener
	c.mu.Lock()
	if !c.closed.Swap(true) {
		l.memory.Release(connectionBytes + c.reserved)
		l.open.Add(-1)
	}
	c.mu.Unlock()
	err := c.Conn.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.all, c)
	return err
}

// CloseWrite lets the server end a connection without resetting a reply that is still on its way.
func (c *connection) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
