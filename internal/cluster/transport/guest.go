package transport

import (
	"cmp"
	"context"
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A guest is the server's end of one link.
type guest struct {
	server  *Server
	name    string
	role    topology.Role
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
			if r := g.server.receivers[f.method]; r != nil && g.mayUse(f.method) {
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

func (g *guest) mayUse(method string) bool {
	return g.role == g.server.id.Role || g.server.shared[method]
}

func (g *guest) begin(call frame, unanswered *atomic.Int32) {
	ctx, cancel := context.WithCancel(g.ctx)
	g.mu.Lock()
	if earlier := g.calls[call.id]; earlier != nil {
		earlier() // or calls that share an id would count as one
	}
	g.calls[call.id] = cancel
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
		if unanswered.Add(-1) > 0 {
			reply.linger = replyLinger
		}
		if len(reply.body) > largeBody {
			reply.sent = make(chan struct{})
		}
		// A handler may hold the reply's memory until ctx ends, so that waits for a slow link.
		if ctx.Err() == nil && g.outbox.put(ctx, nil, reply) && reply.sent != nil {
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
