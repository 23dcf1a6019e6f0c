package transport

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	// outboxBytes is how much may wait for a slow peer before senders are held.
	outboxBytes = 4 << 20
	// ampleBytes is a batch that gains nothing by waiting for more.
	ampleBytes = 64 << 10
	// copyBytes is a reply that is sent from where it lies.
	copyBytes = 2 << 10
)

// An outbox gathers frames into batches. A message between two processes costs
// them a hundred times what one more frame in it does.
type outbox struct {
	ready chan struct{} // holds a token when batch should leave

	mu     sync.Mutex
	whole  []mem.BufferSlice // messages that are complete: up to a large body's last part
	sent   []chan struct{}   // of the frames in those
	batch  mem.BufferSlice   // the frames since,
	tail   wire.Encoder      // but for the last few bytes
	size   int
	usual  int           // about the bytes of a tail
	leaves time.Time     // when ready gets its token; zero while batch is empty
	timer  *time.Timer   // gives that token
	room   chan struct{} // closed when a full batch leaves; nil while there is room
}

func newOutbox() *outbox {
	o := &outbox{ready: make(chan struct{}, 1)}
	o.timer = time.AfterFunc(math.MaxInt64, o.signal)
	o.timer.Stop()
	return o
}

func (o *outbox) signal() {
	select {
	case o.ready <- struct{}{}:
	default:
	}
}

// offer queues f. If the outbox is full it returns, instead, a channel that is
// closed once there is room. Frames without a body always fit: there is at
// most one for each call, and they are what tells a peer to stop. A pong does
// not fit: the full batch will be as good a sign of life.
func (o *outbox) offer(f frame) (room <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.room != nil && (len(f.body) > 0 || f.kind == kindPong) {
		return o.room
	}
	if o.tail.B == nil {
		o.tail.B = make([]byte, 0, o.usual)
	}
	o.size -= len(o.tail.B)
	f.encodeHead(&o.tail)
	o.size += len(o.tail.B) + len(f.body)
	switch {
	case len(f.body) > largeBody:
		o.endBatch()
		for part := range slices.Chunk(f.body, partBytes) {
			o.whole = append(o.whole, mem.BufferSlice{mem.SliceBuffer(part)})
		}
	case f.kind == kindReply && len(f.body) >= copyBytes:
		o.batch, o.tail.B = append(o.batch, mem.SliceBuffer(o.tail.B), mem.SliceBuffer(f.body)), nil
	default:
		o.tail.B = append(o.tail.B, f.body...)
	}
	if f.sent != nil {
		o.sent = append(o.sent, f.sent)
	}
	if o.room == nil && o.size >= outboxBytes {
		o.room = make(chan struct{})
	}
	if o.size >= ampleBytes {
		f.linger = 0
	}
	if leaves := time.Now().Add(f.linger); o.leaves.IsZero() || leaves.Before(o.leaves) {
		if o.leaves = leaves; f.linger > 0 {
			o.timer.Reset(f.linger)
		} else {
			o.timer.Stop()
			o.signal()
		}
	}
	return nil
}

// put waits for room and queues f, unless ctx ends or gone is closed first.
func (o *outbox) put(ctx context.Context, gone <-chan struct{}, f frame) bool {
	for {
		room := o.offer(f)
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

func (o *outbox) endBatch() {
	o.usual = min((o.usual+2*len(o.tail.B))/2, copyBytes)
	if len(o.tail.B) > 0 {
		o.batch = append(o.batch, mem.SliceBuffer(o.tail.B))
	}
	if len(o.batch) > 0 {
		o.whole = append(o.whole, o.batch)
	}
	o.batch, o.tail.B = nil, nil
}

func (o *outbox) take() (messages []mem.BufferSlice, sent []chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.endBatch()
	messages, sent = o.whole, o.sent
	o.whole, o.sent, o.size, o.leaves = nil, nil, 0, time.Time{}
	if o.room != nil {
		close(o.room)
		o.room = nil
	}
	return messages, sent
}

// drain sends batches until ctx ends or the stream fails.
func (o *outbox) drain(ctx context.Context, s stream) error {
	for {
		select {
		case <-o.ready:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		messages, sent := o.take()
		for _, message := range messages {
			if err := s.SendMsg(message); err != nil {
				return err
			}
		}
		for _, c := range sent {
			close(c)
		}
	}
}
