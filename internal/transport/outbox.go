package transport

import (
	"context"
	"math"
	"sync"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/fanoutdb/fanout/internal/wire"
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
	batch  mem.BufferSlice // the frames so far,
	tail   wire.Encoder    // but for the last few bytes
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
// most one for each call, and they are what tells a peer to stop.
func (o *outbox) offer(f frame) (room <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.room != nil && len(f.body) > 0 {
		return o.room
	}
	if o.tail.B == nil {
		o.tail.B = make([]byte, 0, o.usual)
	}
	o.size -= len(o.tail.B)
	if f.encodeHead(&o.tail); f.kind != kindReply || len(f.body) < copyBytes {
		o.tail.B = append(o.tail.B, f.body...)
		o.size += len(o.tail.B)
	} else {
		o.size += len(o.tail.B) + len(f.body)
		o.batch, o.tail.B = append(o.batch, mem.SliceBuffer(o.tail.B), mem.SliceBuffer(f.body)), nil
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

func (o *outbox) take() mem.BufferSlice {
	o.mu.Lock()
	defer o.mu.Unlock()
	batch := o.batch
	o.usual = min((o.usual+2*len(o.tail.B))/2, copyBytes)
	if len(o.tail.B) > 0 {
		batch = append(batch, mem.SliceBuffer(o.tail.B))
	}
	o.batch, o.tail.B, o.size, o.leaves = nil, nil, 0, time.Time{}
	if o.room != nil {
		close(o.room)
		o.room = nil
	}
	return batch
}

// drain sends batches until ctx ends or the stream fails.
func (o *outbox) drain(ctx context.Context, s stream) error {
	for {
		select {
		case <-o.ready:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if batch := o.take(); len(batch) > 0 {
			if err := s.SendMsg(batch); err != nil {
				return err
			}
		}
	}
}
