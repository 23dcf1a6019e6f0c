package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/replica"
)

const (
	epoch  = int64(1_800_000_000_000)
	second = int64(1000)
	minute = 60 * second
	hour   = 60 * minute
	tick   = second / 2
)

// ticking drives a seal as an idle leader does.
type ticking struct {
	seal
	t                   *testing.T
	now, writable, late int64
	index, appliedByAll uint64
	replicaAway         bool
}

func newTicking(t *testing.T, late time.Duration) *ticking {
	s := &ticking{seal: newSeal(), t: t, now: epoch, late: late.Milliseconds()}
	s.apply()
	return s
}

func (s *ticking) apply() {
	if !s.replicaAway {
		s.appliedByAll = s.index
	}
	s.index++
	s.advance(replica.Entry{Index: s.index, Stamp: s.now, AppliedByAll: s.appliedByAll}, s.now, s.writable, s.late)
}

// run ticks for a while. News of a healthy cluster is a second old when it arrives.
func (s *ticking) run(duration int64, healthy bool) {
	for end := s.now + duration; s.now < end; {
		s.now += tick
		if healthy {
			s.writable = s.now - second
		}
		before := s.through
		s.apply()
		require.GreaterOrEqual(s.t, s.through, before, "the seal moved back")
		require.LessOrEqual(s.t, s.through, max(before, s.now-s.late), "the seal is inside the late window")
	}
}

func (s *ticking) lag() int64 { return s.now - s.late - s.through }

func TestSealTrailsTheClock(t *testing.T) {
	s := newTicking(t, settings.MinLateWindow)
	require.Zero(t, s.lag(), "a new shard starts in step")
	s.run(minute, true)
	require.Zero(t, s.lag())
}

func TestSealWaitsForAnotherShard(t *testing.T) {
	s := newTicking(t, settings.MinLateWindow)
	s.run(minute, true)
	s.run(minute, false)
	require.Equal(t, s.writable+writableGraceMillis-s.late, s.through)
}

func TestSealIsBackInStepWithinOneWindow(t *testing.T) {
	for _, late := range []time.Duration{settings.MinLateWindow, settings.Defaults().LateWindow} {
		for _, stall := range []int64{5 * second, 40 * second, hour, 30 * 24 * hour} {
			s := newTicking(t, late)
			s.run(minute, true)
			s.now += stall // not even this shard ticks
			s.run(second, false)
			s.run(second, true)
			require.Greater(t, s.lag(), stall/2-writableGraceMillis-stallMillis, "late %s, stall %d ms: it jumped", late, stall)
			s.run(s.late-2*second, true)
			require.Zero(t, s.lag(), "late %s, stall %d ms", late, stall)
		}
	}
}

func TestSealCatchesUpAtTwiceTheClock(t *testing.T) {
	s := newTicking(t, settings.Defaults().LateWindow)
	s.run(minute, true)
	s.run(10*minute, false)
	s.run(tick, true)
	before := s.through
	s.run(longestHoldMillis-tick, true)
	require.Equal(t, longestHoldMillis-tick, s.through-before, "senders get time to try again")
	before = s.through
	s.run(minute, true)
	require.Equal(t, 2*minute, s.through-before)

	s.run(10*second, false)
	before = s.through
	s.run(minute, false)
	require.Equal(t, before, s.through, "a second stall stops the catching up too")
}

// vmagent's tries are a minute apart by the end of a long outage.
func TestSealWaitsForASendersNextTry(t *testing.T) {
	for _, late := range []time.Duration{2 * time.Minute, 5 * time.Minute} {
		for _, stall := range []int64{3 * minute, hour} {
			s := newTicking(t, late)
			s.run(minute, true)
			firstRefused := s.now
			s.run(stall, false)
			s.run(70*second, true)
			require.Less(t, s.through, firstRefused, "late %s, stall %d ms", late, stall)
		}
	}
}

// I10. The window is only a little longer than the pause.
func TestSealWaitsForASendersNextTryInAShortWindow(t *testing.T) {
	for late := 70 * time.Second; late < 2*time.Minute; late += 5 * time.Second {
		for _, stall := range []int64{minute, 3 * minute, hour} {
			s := newTicking(t, late)
			s.run(minute, true)
			firstRefused := s.now
			s.run(stall, false)
			s.run(64*second, true)
			require.Less(t, s.through, firstRefused, "late %s, stall %d ms", late, stall)
			s.run(s.late-66*second, true)
			require.Zero(t, s.lag(), "late %s, stall %d ms", late, stall)
		}
	}
}

func TestSealCatchesUpBetweenShortStalls(t *testing.T) {
	s := newTicking(t, settings.Defaults().LateWindow)
	s.run(minute, true)
	for range 60 {
		s.run(15*second, false)
		s.run(45*second, true)
	}
	require.Zero(t, s.lag())
}

// One window after the first stall, no more than the second may be left.
func TestSealCatchesUpOnOneStallAfterAnother(t *testing.T) {
	for _, between := range []int64{second, 18 * second} {
		s := newTicking(t, settings.MinLateWindow)
		s.run(minute, true)
		s.run(19*second, false)
		s.run(between, true)
		s.run(10*second, false)
		s.run(s.late-between-10*second, true)
		require.LessOrEqual(t, s.lag(), 10*second, between)
	}
}

func TestSealFollowsAChangedWindow(t *testing.T) {
	s := newTicking(t, settings.MinLateWindow)
	s.run(minute, true)
	before := s.through
	s.late = 5 * minute
	s.run(minute, true)
	require.Equal(t, before, s.through)
	s.run(5*minute, true)
	require.Zero(t, s.lag())

	s.late = minute
	s.run(minute, true)
	require.Zero(t, s.lag())
}

func TestAShorterWindowWaitsForEveryReplica(t *testing.T) {
	s := newTicking(t, time.Hour)
	s.run(minute, true)
	s.replicaAway, s.late = true, minute
	s.run(10*minute, true)
	require.Equal(t, s.now-hour, s.through, "the replica that is away counts on the old window")

	s.late = 2 * hour
	s.run(minute, true)
	require.Equal(t, s.now-minute-hour, s.through, "a longer one counts at once")

	s.replicaAway, s.late = false, minute
	s.run(second, true)
	require.Zero(t, s.lag())
}

func TestWrongWallClocksSealAndRefuseNothing(t *testing.T) {
	for _, offset := range []int64{minute, 10 * minute, 365 * 24 * hour, -minute, -365 * 24 * hour} {
		l := newLeader(t, testLimits)
		l.wait(minute)
		before := l.seal.through
		l.wallOffset = offset
		l.wait(40 * second)
		if offset < 0 {
			require.Equal(t, before, l.seal.through, "the wall clocks may be right")
		}
		require.LessOrEqual(t, l.seal.through, l.now-30*second)
		_, latest := l.present(replica.Entry{Stamp: l.now, Wall: l.now + offset})
		require.Equal(t, l.now+max(offset, 0), latest)

		l.wallOffset = 0
		l.wait(second)
		require.Equal(t, l.now-30*second, l.seal.through)
	}
}
