package transport

import (
	"context"
	"sync"

	"github.com/fanoutdb/fanout/internal/wire"
)

// outboxBytes is how much may wait for a slow peer before senders are held.
const outboxBytes = 4 << 20

// An outbox gathers frames while the previous batch is being sent.
type outbox struct {
	ready chan struct{} // holds a token while batch has frames

	mu    sync.Mutex
	batch wire.Encoder
	room  chan struct{} // closed when a full batch leaves; nil while there is room
}

func newOutbox() *outbox { return &outbox{ready: make(chan struct{}, 1)} }

// offer queues f. If the outbox is full it returns, instead, a channel that is
// closed once there is room. Frames without a body always fit: there is at
// most one for each call, and they are what tells a peer to stop.
func (o *outbox) offer(f frame) (room <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.room != nil && len(f.body) > 0 {
		return o.room
	}
	if len(o.batch.B) == 0 {
		o.ready <- struct{}{}
	}
	f.encode(&o.batch)
	if o.room == nil && len(o.batch.B) >= outboxBytes {
		o.room = make(chan struct{})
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

func (o *outbox) take() []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	batch := o.batch.B
	o.batch.B = nil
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
		if err := s.SendMsg(o.take()); err != nil {
			return err
		}
	}
}
