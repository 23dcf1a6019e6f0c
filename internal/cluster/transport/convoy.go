package transport

import (
	"context"
	"sync"
)

// A Convoy is a Batch whose calls are begun by several goroutines. They leave once every seat has been taken
// or given up, so whoever holds a seat must not wait for anything. The zero value is ready.
type Convoy struct {
	mu    sync.Mutex
	batch Batch
	open  int // seats
}

// A Seat is the room for one call in a convoy. It is for one goroutine. Calls from a seat that is nil or used leave at once.
type Seat struct{ convoy *Convoy }

// Reserve returns a seat.
func (c *Convoy) Reserve() *Seat {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open++
	return &Seat{c}
}

// Begin is Batch.Begin.
func (s *Seat) Begin(ctx context.Context, to *Peer, method string, request []byte, done Done) Call {
	if s == nil || s.convoy == nil {
		var alone Batch
		defer alone.Send()
		return alone.Begin(ctx, to, method, request, done)
	}
	defer s.GiveUp()
	s.convoy.mu.Lock()
	defer s.convoy.mu.Unlock()
	return s.convoy.batch.Begin(ctx, to, method, request, done)
}

// GiveUp lets the convoy leave without this seat's call. It may be repeated.
func (s *Seat) GiveUp() {
	if s == nil || s.convoy == nil {
		return
	}
	c := s.convoy
	s.convoy = nil
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open--; c.open == 0 {
		c.batch.Send()
	}
}
