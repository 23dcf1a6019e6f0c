package samples

import (
	"math"
	"sync/atomic"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// settling gathers the pairs.Settled of all that is read through a view, by any goroutine.
type settling struct{ open, until atomic.Int64 }

// OpenFrom has a view that has yet to be read note how far back samples from a time on could change what is read.
func (v *View) OpenFrom(t int64) {
	v.settling.open.Store(t)
	v.settling.until.Store(math.MaxInt64)
}

// Settled returns what OpenFrom has asked for.
func (v *View) Settled() pairs.Settled {
	if v.turns == nil {
		return pairs.Final
	}
	return pairs.Settled{Open: v.settling.open.Load(), Until: v.settling.until.Load()}
}

// note takes in what holds for some more that has been read.
func (s *settling) note(more pairs.Settled) {
	for old := s.until.Load(); more.Until < old && !s.until.CompareAndSwap(old, more.Until); old = s.until.Load() {
	}
	for old := s.open.Load(); more.Open > old && !s.open.CompareAndSwap(old, more.Open); old = s.open.Load() {
	}
}
