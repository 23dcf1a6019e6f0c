package seal

import "github.com/fanoutdb/fanout/internal/replica"

// This file has the rules by which entries of cluster version 1 move the seal. They must never change.

// pendingWindowV1 is the late window in the shard's settings, and the index of the entry that brought it.
type pendingWindowV1 struct {
	setting   int64
	settingAt uint64
}

// setWindowV1 lets a shorter late window count only once every replica has applied it.
func (s *Seal) setWindowV1(e replica.Entry, lateWindow int64) {
	if lateWindow != s.setting {
		s.setting, s.settingAt = lateWindow, e.Index
	}
	if s.setting > s.window || s.setting < s.window && e.AppliedByAll >= s.settingAt {
		s.window = s.setting
		s.inStepBy = min(s.inStepBy, s.Clock+s.spanV1())
	}
}

// paceV1 keeps the seal's lag as it is for a while after a stall, where pace holds the seal still.
func (s *Seal) paceV1(clock int64) {
	const stall = 3000
	stride, lag, remaining := clock-s.Clock, clock-s.window-s.paced, s.inStepBy-clock
	s.Clock = clock
	switch {
	case lag <= 0:
	case stride > stall:
		s.inStepBy = clock + s.spanV1()
		s.paced += min(lag, stall)
	case s.spanV1()-remaining < min(s.holdV1(), 2*lag):
		s.paced += min(lag, stride)
	default:
		s.paced += catchUp(lag, stride, remaining)
	}
}

// holdV1 returns for how long after a stall the seal gains nothing.
func (s *Seal) holdV1() int64 {
	hold := min(s.window*5/8, s.window-30_000, 75_000)
	if s.window >= 70_000 {
		return max(hold, min(66_000, s.window-6000))
	}
	return hold
}

// spanV1 returns how soon after a stall the seal is back in step.
func (s *Seal) spanV1() int64 { return max(s.window*3/4, s.holdV1()+3000) }
