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

	conn    io.Writer // nil until drain begins
	writing bool      // some goroutine is, and has the spare buffer
	missed  bool      // a flush came meanwhile
	spare   []byte
	err     error // of a write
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

// take empties the outbox for a write, unless another is under way or none can be made.
func (o *outbox) take() (parts net.Buffers, tail []byte, sent []chan struct{}, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.missed = o.writing || o.conn == nil || o.err != nil; o.missed {
		return nil, nil, nil, false
	}
	parts, tail, sent = o.parts, o.tail.B, o.sent
	o.parts, o.tail.B, o.sent, o.size, o.extra = nil, o.spare, nil, 0, 0
	o.writing, o.spare = true, nil
	if o.room != nil {
		close(o.room)
		o.room = nil
	}
	return parts, tail, sent, true
}

// write is flush for a caller that can wait for a slow peer. It spares waking another thread, which costs as much as the write.
func (o *outbox) write() {
	parts, tail, sent, ok := o.take()
	if !ok {
		return
	}
	var err error
	if parts != nil {
		all := append(parts, tail)
		_, err = all.WriteTo(o.conn)
	} else if len(tail) > 0 {
		_, err = o.conn.Write(tail)
	}
	for i := 0; i < len(sent) && err == nil; i++ {
		close(sent[i])
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.writing, o.err = false, err
	if cap(tail) <= readBytes {
		o.spare = tail[:0]
	}
	if o.missed || err != nil {
		o.flush()
	}
}

// drain writes what is flushed, until ctx ends or the connection fails.
func (o *outbox) drain(ctx context.Context, conn io.Writer) (err error) {
	o.mu.Lock()
	if o.conn = conn; o.missed {
		o.flush()
	}
	o.mu.Unlock()
	for err == nil {
		select {
		case <-o.ready:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		o.write()
		o.mu.Lock()
		err = o.err
		o.mu.Unlock()
	}
	return err
}
