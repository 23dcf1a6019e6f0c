package transport

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// A Done takes the end of a call, at most once. It must not block: every other
// reply from that peer waits for it. An error of kind Unavailable does not say
// whether the peer acted on the request.
type Done func(reply []byte, err error)

// A Call is a request on its way.
type Call struct {
	link   *link
	id     uint64
	linger time.Duration
}

// Call sends a request and waits for its reply. The request must not change afterwards.
func (p *Peer) Call(ctx context.Context, method string, request []byte) (reply []byte, err error) {
	ended := make(chan struct{})
	c := p.expect(request, func(r []byte, e error) {
		reply, err = r, e
		close(ended)
	})
	if c.link != nil {
		c.link.outbox.put(ctx, c.link.ctx.Done(), c.frame(method, request))
	}
	select {
	case <-ended:
	case <-ctx.Done():
		if c.Cancel() {
			return nil, ctx.Err()
		}
		<-ended
	}
	if err != nil && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return reply, err
}

// Begin is Call for one who asks a hundred peers at once: it never waits, and
// costs no goroutine. The request must not change afterwards, and the caller
// cancels the call, at the latest when ctx ends.
func (p *Peer) Begin(ctx context.Context, method string, request []byte, done Done) Call {
	c := p.expect(request, done)
	if c.link == nil {
		return c
	}
	if conn := c.link.client.Load(); conn != nil && method == "scan" {
		go c.invoke(ctx, conn, request)
		return c
	}
	f := c.frame(method, request)
	if room := c.link.outbox.offer(f); room != nil {
		go c.sendLater(ctx, room, f)
	}
	return c
}

// sendLater queues a call once there is room, unless it has ended by then. The
// link's lock keeps it from slipping in behind its own cancellation.
func (c Call) sendLater(ctx context.Context, room <-chan struct{}, f frame) {
	for l := c.link; room != nil; {
		select {
		case <-room:
		case <-l.ctx.Done():
			return
		case <-ctx.Done():
			return
		}
		l.mu.Lock()
		if room = nil; l.waiting[c.id] != nil {
			room = l.outbox.offer(f)
		}
		l.mu.Unlock()
	}
}

// expect returns a call without a link if it has failed already.
func (p *Peer) expect(request []byte, done Done) Call {
	if err := checkSize(request); err != nil {
		done(nil, err)
		return Call{}
	}
	l := p.connect()
	c := l.expect(done)
	if c.link == nil {
		done(nil, l.failure())
	}
	return c
}

func (c Call) frame(method string, request []byte) frame {
	return frame{kind: kindCall, id: c.id, method: method, body: request, linger: c.linger}
}

// Cancel tells the peer to stop, and reports whether the call had not ended. If
// so, its Done is never called.
func (c Call) Cancel() bool {
	if c.link == nil || c.link.claim(c.id) == nil {
		return false
	}
	c.link.outbox.offer(frame{kind: kindCancel, id: c.id, linger: c.linger})
	return true
}

func (l *link) failure() error {
	return failure.New(failure.Unavailable, "cannot reach %s: %v", l.peer.name, context.Cause(l.ctx))
}

// failCalls ends every call of a link that has failed, and lets it take no more.
func (l *link) failCalls() {
	l.mu.Lock()
	waiting := l.waiting
	l.waiting = nil
	l.mu.Unlock()
	for _, done := range waiting {
		done(nil, l.failure())
	}
}
