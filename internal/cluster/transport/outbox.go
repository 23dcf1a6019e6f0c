package transport

import (
	"context"
	"io"
	"net"
	"sync"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	// outboxBytes is how much may wait for a slow peer before senders are held.
	outboxBytes = 4 << 20
	// errorBytes is how much of errors a full outbox still takes. A link's reader queues its refusals, and Raft's messages wait if it does.
	errorBytes = 256 << 10
	// copyBytes is a body that is sent from where it lies.
	copyBytes = 16 << 10
)

// An outbox holds the frames that wait to be written. They leave together, when somebody flushes
// it: a write costs two processes a hundred times what one more frame in it does.
type outbox struct {
	ready chan struct{} // holds a token when the frames should leave

	mu    sync.Mutex
	parts net.Buffers  // the frames,
	tail  wire.Encoder // but for those since the last body that was not copied
	size  int
	extra int             // of size, the errors that came when it was full
	sent  []chan struct{} // of those frames
	room  chan struct{}   // closed when a full outbox is emptied; nil while there is room
}

func newOutbox() *outbox { return &outbox{ready: make(chan struct{}, 1)} }

func (o *outbox) flush() {
	select {
	case o.ready <- struct{}{}:
	default:
	}
}

// offer queues f, and reports whether it is the first frame in the outbox, in which case the caller
// must see to a flush. If the outbox is full, offer instead returns a channel that is closed once
// there is room. Frames without a body always fit: there is at most one for each call, and they are
// what tells a peer to stop. Pongs and replies are the exception, since the peer decides how many there are,
// and the frames that fill the outbox will show just as well that this node is alive.
func (o *outbox) offer(f frame) (first bool, room <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.room != nil && f.kind == kindError && o.extra+len(f.body) <= errorBytes {
		o.extra += len(f.body)
	} else if o.room != nil && (len(f.body) > 0 || f.kind == kindPong || f.kind == kindReply) {
		return false, o.room
	}
	first = o.size == 0
	o.size -= len(o.tail.B)
	f.encodeHead(&o.tail)
	o.size += len(o.tail.B) + len(f.body)
	if len(f.body) >= copyBytes {
		o.parts, o.tail.B = append(o.parts, o.tail.B, f.body), o.tail.B[len(o.tail.B):]
	} else {
		o.tail.B = append(o.tail.B, f.body...)
	}
	if f.sent != nil {
		o.sent = append(o.sent, f.sent)
	}
	if o.room == nil && o.size >= outboxBytes {
		o.room = make(chan struct{})
		o.flush()
	}
	return first, nil
}

// send has f leave at once, unless the outbox is full.
func (o *outbox) send(f frame) (room <-chan struct{}) {
	if _, room = o.offer(f); room == nil {
		o.flush()
	}
	return room
}

// put waits for room and queues f, unless ctx ends or gone is closed first. The caller sees to a flush.
func (o *outbox) put(ctx context.Context, gone <-chan struct{}, f frame) bool {
	for {
		_, room := o.offer(f)
		if room == nil {
			return true
		}
		select {
		case <-room:
		case <-gone:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// take empties the outbox, which goes on with spare as its buffer.
func (o *outbox) take(spare []byte) (parts net.Buffers, tail []byte, sent []chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	parts, tail, sent = o.parts, o.tail.B, o.sent
	o.parts, o.tail.B, o.sent, o.size, o.extra = nil, spare, nil, 0, 0
	if o.room != nil {
		close(o.room)
		o.room = nil
	}
	return parts, tail, sent
}

// drain writes what is flushed, until ctx ends or the connection fails.
func (o *outbox) drain(ctx context.Context, conn io.Writer) (err error) {
	var spare []byte
	for {
		select {
		case <-o.ready:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		parts, tail, sent := o.take(spare)
		if parts != nil {
			parts = append(parts, tail)
			_, err = parts.WriteTo(conn)
		} else if len(tail) > 0 {
			_, err = conn.Write(tail)
		}
		if err != nil {
			return err
		}
		for _, c := range sent {
			close(c)
		}
		if spare = tail[:0]; cap(spare) > readBytes {
			spare = nil
		}
	}
}
