package shard

import (
	"math"

	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

const (
	// writableGraceMillis is how far the seal's clock may run past the last
	// moment at which every shard was known to take writes. It covers the tick
	// and the polling by which a leader hears of that moment.
	writableGraceMillis = 3000
	// stallMillis is the most that the seal's clock normally moves between two entries. A longer
	// stride means that a stall has just ended.
	stallMillis = 3000
	// longestHoldMillis is a little over the longest pause that a sender makes between two tries, which is vmagent's minute.
	longestHoldMillis = 75_000
	// unheldMillis is the part of a late window that no hold may take. With less, a second stall finds nothing of the first made up.
	unheldMillis = 30_000
	// But in a window of roomyMillis or more a hold can outlast that minute, so it takes leastHoldMillis, which covers the jitter.
	roomyMillis, leastHoldMillis = 70_000, 66_000
	// It leaves tailMillis of the window in any case, of which the seal catches up in the first half.
	tailMillis = 6000
)

// seal is the time at or before which remote write changes nothing.
//
// It trails a clock of its own, which stands still while any shard of the
// cluster cannot take writes: a sender's queue is blocked by one stuck shard,
// so its samples for every other shard are late too. When that clock jumps, the
// seal does not jump with it, but lets senders try again, and then gains on it gradually while they catch up.
//
// The seal always trails both the shard's clock and the wall clocks by the late window or more. A
// replica that is cut off relies on that to tell which windows its peers cannot have sealed. So a
// shorter late window takes effect only once every replica has applied it.
type seal struct {
	through int64 // math.MinInt64 until the shard's first entry; never moves back

	// These go by stamps, even while the wall clocks are behind them.
	paced    int64 // where the seal would stand by stamps alone
	clock    int64
	inStepBy int64 // the reading of clock by which the seal must have caught up after the last stall

	window    int64  // the late window that counts, in ms; never less than setting
	setting   int64  // the late window in the shard's settings
	settingAt uint64 // the index of the entry that brought it
}

func newSeal() seal { return seal{through: math.MinInt64, paced: math.MinInt64} }

// advance moves the seal for one entry. The entry's leader knew that every shard took writes through
// the stamp writable, which is 0 if it had not heard. earliest is the earliest that the true time may
// be; see Machine.present.
func (s *seal) advance(e replica.Entry, earliest, writable, lateWindow int64) {
	if lateWindow != s.setting {
		s.setting, s.settingAt = lateWindow, e.Index
	}
	if s.setting > s.window || s.setting < s.window && e.AppliedByAll >= s.settingAt {
		s.window = s.setting
		s.inStepBy = min(s.inStepBy, s.clock+s.span())
	}
	s.pace(e.Stamp, writable)
	s.through = max(s.through, s.paced-(e.Stamp-earliest))
}

func (s *seal) pace(stamp, writable int64) {
	clock := min(stamp, writable+writableGraceMillis)
	if s.paced == math.MinInt64 {
		if writable == 0 {
			clock = stamp
		}
		s.paced, s.clock = clock-s.window, clock
		return
	}
	stride := clock - s.clock
	if stride <= 0 {
		return
	}
	s.clock = clock
	lag := clock - s.window - s.paced
	if lag <= 0 {
		return // the late window has been widened
	}
	if stride > stallMillis {
		s.inStepBy = clock + s.span()
		s.paced += min(lag, stallMillis)
		return
	}
	// A sender's pause grows with the outage, so a short stall gets a short hold. Otherwise frequent ones would leave no time to catch up.
	remaining := s.inStepBy - clock
	if sinceStall := s.span() - remaining; sinceStall < min(s.hold(), 2*lag) {
		s.paced += min(lag, stride)
		return
	}
	s.paced += catchUp(lag, stride, remaining)
}

// hold returns for how long after a stall the seal gains nothing.
func (s *seal) hold() int64 {
	hold := min(s.window*5/8, s.window-unheldMillis, longestHoldMillis)
	if s.window >= roomyMillis {
		return max(hold, min(leastHoldMillis, s.window-tailMillis))
	}
	return hold
}

// span returns how soon after a stall the seal is back in step. It is less than a late window, since the
// stall has ended a little before the entry that shows it.
func (s *seal) span() int64 { return max(s.window*3/4, s.hold()+tailMillis/2) }

// catchUp returns how much of lag to make up during one stride: twice the
// stride, or what it takes to have no lag after the remaining time.
func catchUp(lag, stride, remaining int64) int64 {
	if remaining <= 0 {
		return lag
	}
	share := (lag - stride) * stride / (remaining + stride)
	return min(lag, stride+max(stride, share))
}

func (s *seal) proto() *shardpb.Seal {
	return &shardpb.Seal{Through: s.through, Paced: s.paced, Clock: s.clock, InStepBy: s.inStepBy, Window: s.window, Setting: s.setting, SettingAt: s.settingAt}
}

func sealOf(p *shardpb.Seal) seal {
	return seal{
		through: p.GetThrough(), paced: p.GetPaced(), clock: p.GetClock(), inStepBy: p.GetInStepBy(),
		window: p.GetWindow(), setting: p.GetSetting(), settingAt: p.GetSettingAt(),
	}
}
