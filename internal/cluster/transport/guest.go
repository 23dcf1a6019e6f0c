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
	// replyWait is the longest that a reply waits for the others whose calls came with its own.
	replyWait = 4 * time.Millisecond
	// deafAfter is how long a server keeps a link on which not even pings arrive.
	deafAfter = 3 * giveUpAfter
)

// A guest is the server's end of one link.
type guest struct {
	server   *Server
	name     string
	role     topology.Role
	outbox   *outbox
	running  sync.WaitGroup
	resident chan *arrival // to a goroutine that lasts as long as the link

	mu      sync.Mutex
	calls   map[uint64]context.CancelFunc
	holding bool        // replies wait in the outbox,
	timer   *time.Timer // until this flushes it
}

func newGuest(s *Server, from certs.Subject) *guest {
	g := &guest{server: s, name: from.Node, role: from.Role, outbox: newOutbox(), resident: make(chan *arrival), calls: map[uint64]context.CancelFunc{}}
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
	g.running.Go(func() {
		for a := range g.resident {
			g.work(a)
		}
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
	close(g.resident)
	cancel()
	abort()
	g.cancelAll()
	g.running.Wait()
}

// An arrival is the calls of one message.
type arrival struct {
	calls      []call
	taken      atomic.Int32 // of those, by a goroutine
	unanswered atomic.Int32 // of those, and of the message's pings
}

type call struct {
	frame
	ctx context.Context
}

func (g *guest) handle(frames []frame) {
	var a *arrival
	for i, f := range frames {
		if a == nil && (f.kind == kindCall || f.kind == kindPing) {
			a = &arrival{calls: make([]call, 0, len(frames)-i)}
			a.unanswered.Store(1) // nothing leaves before this loop ends
		}
		switch f.kind {
		case kindPing:
			g.outbox.offer(frame{kind: kindPong})
		case kindMessage:
			if r := g.server.receivers[f.method]; r != nil && g.mayUse(f.method) && f.refused == nil {
				r(g.name, f.body)
			}
		case kindCancel:
			g.end(f.id)
		case kindCall:
			a.unanswered.Add(1)
			if c, crowded := g.register(f); crowded {
				g.answer(c, a) // here, so that a peer that floods this node is not read meanwhile
			} else {
				a.calls = append(a.calls, c)
			}
			continue // the call holds its body until it ends
		}
		f.account.Close()
	}
	if a != nil {
		if g.answered(a, false); len(a.calls) > 0 {
			g.start(a)
		}
	}
}

// start prefers the link's resident goroutine. A new one would spend as long as a small call takes in growing its stack.
func (g *guest) start(a *arrival) {
	select {
	case g.resident <- a:
	default:
		g.running.Go(func() { g.work(a) })
	}
}

// work answers calls until none is left. It first starts a successor, which takes over if a call blocks
// or if there is a core to spare. Otherwise small calls run one after another, on a stack that is in the cache.
func (g *guest) work(a *arrival) {
	for first := true; ; first = false {
		taken := int(a.taken.Add(1))
		if taken > len(a.calls) {
			return
		}
		if first && taken < len(a.calls) {
			g.running.Go(func() { g.work(a) })
		}
		c := a.calls[taken-1]
		a.calls[taken-1] = call{} // a slow call must not keep the bodies of the others
		g.answer(c, a)
	}
}

// answered sees to it that a reply leaves: with the last one of its arrival, or else after replyWait.
func (g *guest) answered(a *arrival, large bool) {
	if a.unanswered.Add(-1) == 0 || large {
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

// register makes a call one that can be cancelled, and refuses it if the peer has too many.
func (g *guest) register(f frame) (_ call, crowded bool) {
	ctx, cancel := context.WithCancel(context.Background())
	g.mu.Lock()
	defer g.mu.Unlock()
	if earlier := g.calls[f.id]; earlier != nil {
		earlier() // or calls that share an id would count as one
	}
	if g.calls == nil {
		cancel() // the link has failed
	} else {
		g.calls[f.id] = cancel
	}
	if crowded = len(g.calls) > maxCalls; crowded {
		f.refused = failure.New(failure.Busy, "%s already runs %d calls for %s", g.server.id.Node, maxCalls, g.name)
	}
	return call{f, ctx}, crowded
}

func (g *guest) answer(c call, a *arrival) {
	defer g.end(c.id)
	defer c.account.Close()
	reply := frame{kind: kindReply, id: c.id}
	var err error
	if reply.body, err = g.run(c); err != nil {
		reply = errorFrame(c.id, err)
	}
	if len(reply.body) > largeBody {
		reply.sent = make(chan struct{})
	}
	queued := c.ctx.Err() == nil && g.outbox.put(c.ctx, nil, reply)
	g.answered(a, len(reply.body) >= copyBytes)
	// A handler may hold the reply's memory until its context ends, so that waits for a slow link.
	if queued && reply.sent != nil {
		select {
		case <-reply.sent:
		case <-c.ctx.Done():
		}
	}
}

func (g *guest) run(c call) (reply []byte, err error) {
	// A call that fails is made again to the next node, so one bad query would end them all.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s panicked in a call of %q: %v\n%s", g.server.id.Node, c.method, cause, debug.Stack())
		}
	}()
	h := g.server.handlers[c.method]
	switch {
	case c.refused != nil:
		return nil, c.refused
	case h == nil:
		return nil, failure.New(failure.Unavailable, "%s has no method %q; it has %s", g.server.id.Node, c.method, strings.Join(g.server.methods(), ", "))
	case !g.mayUse(c.method):
		return nil, fmt.Errorf("%s takes calls of %q only from %s nodes", g.server.id.Node, c.method, g.server.id.Role)
	}
	reply, err = h(c.ctx, g.name, c.body)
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
