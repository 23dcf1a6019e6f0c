package budget

import (
	"math"
	"sync"
)

// A Share is memory for what outlives requests, such as a store's newest samples
// or a node's connections. It has some bytes of its own beside the pool, and
// borrows up to half of the pool for what it holds beyond those. It is safe for
// concurrent use, and a nil share has no limit.
type Share struct {
	own  int64
	most int64
	loan *Account

	mu   sync.Mutex
	held int64
}

// Share returns a share that has so many bytes of its own. A nil pool gives a nil share.
func (p *Pool) Share(own int64) *Share {
	if p == nil {
		return nil
	}
	return &Share{own: own, most: own + p.size/2, loan: p.Open().WithQuota(p.size / 2)}
}

// Reserve takes n more bytes if there is room for them, and reports whether there was.
func (s *Share) Reserve(n int64) bool {
	if s == nil {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if short := s.held + n - s.own - s.loan.used.Load(); short > 0 && s.loan.Reserve(short) != nil {
		return false
	}
	s.held += n
	return true
}

// ReserveOwn is Reserve for what can be done without. It borrows nothing from the pool.
func (s *Share) ReserveOwn(n int64) bool {
	if s == nil {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held+n > s.own {
		return false
	}
	s.held += n
	return true
}

// Left returns how many more bytes would fit if nothing else held any of the pool.
func (s *Share) Left() int64 {
	if s == nil {
		return math.MaxInt64 / 2
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.most - s.held
}

// Overdraw takes n more bytes though there is no room. It is for a caller that
// must go a little further before it can free anything.
func (s *Share) Overdraw(n int64) { s.Release(-n) }

// Release gives back n bytes, to the pool first.
func (s *Share) Release(n int64) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held -= n
	if spare := s.loan.used.Load() - max(s.held-s.own, 0); spare > 0 {
		s.loan.Release(spare)
	}
}
