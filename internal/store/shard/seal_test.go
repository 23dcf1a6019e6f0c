package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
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
}

func newTicking(t *testing.T, late time.Duration) *ticking {
	s := &ticking{seal: newSeal(), t: t, now: epoch, late: late.Milliseconds()}
	s.advance(s.now, 0, s.late)
	return s
}

// run ticks for a while. News of a healthy cluster is a second old when it arrives.
func (s *ticking) run(duration int64, healthy bool) {
	for end := s.now + duration; s.now < end; {
		s.now += tick
		if healthy {
			s.writable = s.now - second
		}
		before := s.through
		s.advance(s.now, s.writable, s.late)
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
	s.run(minute, true)
	require.Equal(t, 2*minute, s.through-before)

	s.run(10*second, false)
	before = s.through
	s.run(minute, false)
	require.Equal(t, before, s.through, "a second stall stops the catching up too")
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
