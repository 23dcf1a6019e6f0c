package shard

import "math"

const (
	// writableGraceMillis is how far the seal's clock may run past the last
	// moment at which every shard was known to take writes. It covers the tick
	// and the polling by which a leader hears of that moment.
	writableGraceMillis = 3000
	// stallMillis is the longest stride of the seal's clock that is not taken
	// for the end of a stall.
	stallMillis = 3000
)

// seal is the time at or before which remote write changes nothing.
//
// It trails a clock of its own, which stands still while any shard of the
// cluster cannot take writes: a sender's queue is blocked by one stuck shard,
// so its samples for every other shard are late too. When that clock jumps, the
// seal does not jump with it, but gains on it gradually while senders catch up.
type seal struct {
	through  int64 // math.MinInt64 until the shard's first entry; never moves back
	clock    int64
	inStepBy int64 // the reading of clock by which the last stall is made up for
}

func newSeal() seal { return seal{through: math.MinInt64} }

// advance moves the seal for an entry stamped stamp, whose leader knew that
// every shard took writes through writable (0 if it has not heard).
func (s *seal) advance(stamp, writable, lateWindow int64) {
	clock := min(stamp, writable+writableGraceMillis)
	if s.through == math.MinInt64 {
		if writable == 0 {
			clock = stamp
		}
		s.through, s.clock = clock-lateWindow, clock
		return
	}
	stride := clock - s.clock
	if stride <= 0 {
		return
	}
	s.clock = clock
	lag := clock - lateWindow - s.through
	if lag <= 0 {
		return // the late window has been widened
	}
	if stride > stallMillis {
		// The stall was over a little before this entry could say so, so aim short of a whole window.
		s.inStepBy = clock + lateWindow*3/4
		s.through += min(lag, stallMillis)
		return
	}
	s.through += catchUp(lag, stride, s.inStepBy-clock)
}

// hasten keeps the end of a stall within one late window, when that has been shortened.
func (s *seal) hasten(lateWindow int64) { s.inStepBy = min(s.inStepBy, s.clock+lateWindow*3/4) }

// catchUp returns how much of lag to make up during one stride: twice the
// stride, or what it takes to have no lag after the remaining time.
func catchUp(lag, stride, remaining int64) int64 {
	if remaining <= 0 {
		return lag
	}
	share := (lag - stride) * stride / (remaining + stride)
	return min(lag, stride+max(stride, share))
}
