package transport

import (
	"context"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// A Done takes the end of a call, at most once. It must not block: every other
// reply from that peer waits for it. An error of kind Unavailable does not say
// whether the peer acted on the request.
type Done func(reply []byte, err error)

// A Call is a request on its way.
type Call struct {
	link *link
	id   uint64
}

// A Caller is a Peer, or some way round a bad link to one.
type Caller interface {
	Call(ctx context.Context, method string, request []byte) ([]byte, error)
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
		c.link.outbox.flush()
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

// Poll is Call with a ping in the same message, so a peer that is polled has its Health kept up to date.
func (p *Peer) Poll(ctx context.Context, method string, request []byte) ([]byte, error) {
	p.ping()
	return p.Call(ctx, method, request)
}

// A Batch is calls that leave together, in one message for each peer, and whose replies
// come back together if they are quick. It is for one goroutine, and is ready as its zero value.
type Batch struct{ outboxes []*outbox }

// Begin adds a call. It never waits, and costs no goroutine. The request must not
// change afterwards, and the caller cancels the call, at the latest when ctx ends.
func (b *Batch) Begin(ctx context.Context, to *Peer, method string, request []byte, done Done) Call {
	c := to.expect(request, done)
	if c.link == nil {
		return c
	}
	if first, room := c.link.outbox.offer(c.frame(method, request)); room != nil {
		go c.sendLater(ctx, room, c.frame(method, request))
	} else if first {
		b.outboxes = append(b.outboxes, c.link.outbox)
	}
	return c
}

// Send has the calls leave, and empties the batch.
func (b *Batch) Send() {
	for _, o := range b.outboxes {
		o.flush()
	}
	b.outboxes = b.outboxes[:0]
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
			room = l.outbox.send(f)
		}
		l.mu.Unlock()
	}
}

// expect registers a new call. The call has no link if it has failed already.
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
	return frame{kind: kindCall, id: c.id, method: method, body: request}
}

// Cancel tells the peer to stop, and reports whether the call had not ended. If
// so, its Done is never called.
func (c Call) Cancel() bool {
	if c.link == nil || c.link.claim(c.id) == nil {
		return false
	}
	c.link.outbox.send(frame{kind: kindCancel, id: c.id})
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
