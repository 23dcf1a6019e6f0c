package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
)

const (
	// maxCalls bounds the calls that one peer may have running on a server.
	maxCalls = 8192
	// replyWait is the longest that a reply waits for the others of its batch.
	replyWait = 4 * time.Millisecond
	// deafAfter is how long a server keeps a link on which not even pings arrive.
	deafAfter = 3 * giveUpAfter
)

// A guest is the server's end of one link.
type guest struct {
	server  *Server
	name    string
	role    topology.Role
	outbox  *outbox
	running sync.WaitGroup

	mu      sync.Mutex
	calls   map[uint64]context.CancelFunc
	holding bool        // replies wait in the outbox,
	timer   *time.Timer // until this flushes it
}

func newGuest(s *Server, from certs.Subject) *guest {
	g := &guest{server: s, name: from.Node, role: from.Role, outbox: newOutbox(), calls: map[uint64]context.CancelFunc{}}
	g.timer = time.AfterFunc(replyWait, g.flush)
	return g
}

// serve returns once the connection has failed and the peer's calls have ended.
func (g *guest) serve(conn net.Conn, abort func()) {
	ctx, cancel := context.WithCancel(context.Background())
	g.running.Go(func() {
		_ = g.outbox.drain(ctx, conn) // the peer learns of it when the connection closes
		abort()
		g.cancelAll() // the reader may be waiting for room in the outbox
	})
	var extended time.Time
	heard := func() {
		if time.Since(extended) > time.Second {
			extended = time.Now()
			_ = conn.SetDeadline(extended.Add(deafAfter)) // if that fails, so does the next read
		}
	}
	heard()
	reader := frameReader{conn: conn, pool: g.server.Memory, trusted: g.role == g.server.id.Role, heard: heard, handle: g.handle}
	_ = reader.run()
	cancel()
	abort()
	g.cancelAll()
	g.running.Wait()
}

func (g *guest) handle(batch []frame) {
	unanswered := new(atomic.Int32)
	for _, f := range batch {
		if f.kind == kindCall || f.kind == kindPing {
			unanswered.Add(1)
		}
	}
	for _, f := range batch {
		switch f.kind {
		case kindPing:
			g.outbox.offer(frame{kind: kindPong})
			g.answered(unanswered, false)
		case kindMessage:
			if r := g.server.receivers[f.method]; r != nil && g.mayUse(f.method) && f.refused == nil {
				r(g.name, f.body)
			}
		case kindCancel:
			g.end(f.id)
		case kindCall:
			g.begin(f, unanswered)
			continue // the call holds its body until it ends
		}
		f.account.Close()
	}
}

// answered sees to it that a reply leaves: with the last one of its batch, or else after replyWait.
func (g *guest) answered(unanswered *atomic.Int32, large bool) {
	if unanswered.Add(-1) == 0 || large {
		g.flush()
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.holding {
		g.holding = true
		g.timer.Reset(replyWait)
	}
}

func (g *guest) flush() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.holding {
		g.holding = false
		g.timer.Stop()
	}
	g.outbox.flush()
}

func (g *guest) mayUse(method string) bool {
	return g.role == g.server.id.Role || g.server.shared[method]
}

func (g *guest) begin(call frame, unanswered *atomic.Int32) {
	ctx, cancel := context.WithCancel(context.Background())
	g.mu.Lock()
	if earlier := g.calls[call.id]; earlier != nil {
		earlier() // or calls that share an id would count as one
	}
	if g.calls == nil {
		cancel() // the link has failed
	} else {
		g.calls[call.id] = cancel
	}
	crowded := len(g.calls) > maxCalls
	g.mu.Unlock()
	answer := func() {
		defer g.end(call.id)
		defer call.account.Close()
		reply := frame{kind: kindReply, id: call.id}
		var err error
		if reply.body, err = g.run(ctx, call, crowded); err != nil {
			reply = errorFrame(call.id, err)
		}
		if len(reply.body) > largeBody {
			reply.sent = make(chan struct{})
		}
		queued := ctx.Err() == nil && g.outbox.put(ctx, nil, reply)
		g.answered(unanswered, len(reply.body) >= copyBytes)
		// A handler may hold the reply's memory until ctx ends, so that waits for a slow link.
		if queued && reply.sent != nil {
			select {
			case <-reply.sent:
			case <-ctx.Done():
			}
		}
	}
	if crowded {
		answer()
	} else {
		g.running.Add(1)
		g.server.start(job{answer, &g.running})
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
	case call.refused != nil:
		return nil, call.refused
	case h == nil:
		return nil, failure.New(failure.Unavailable, "%s has no method %q; it has %s", g.server.id.Node, call.method, strings.Join(g.server.methods(), ", "))
	case !g.mayUse(call.method):
		return nil, fmt.Errorf("%s takes calls of %q only from %s nodes", g.server.id.Node, call.method, g.server.id.Role)
	}
	reply, err = h(ctx, g.name, call.body)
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

// cancelAll ends the calls that run, and any that begin later.
func (g *guest) cancelAll() {
	g.mu.Lock()
	calls := g.calls
	g.calls = nil
	g.mu.Unlock()
	for _, cancel := range calls {
		cancel()
	}
}
