package seal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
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
	Seal
	t                   *testing.T
	now, late           int64
	news                News
	version             version.Cluster
	index, appliedByAll uint64
	replicaAway         bool
}

func newTicking(t *testing.T, late time.Duration) *ticking { return tickingIn(version.V2, t, late) }

func tickingIn(v version.Cluster, t *testing.T, late time.Duration) *ticking {
	s := &ticking{Seal: New(), t: t, now: epoch, late: late.Milliseconds(), news: News{ClockTrusted: true}, version: v}
	s.apply()
	return s
}

func (s *ticking) apply() {
	if !s.replicaAway {
		s.appliedByAll = s.index
	}
	s.index++
	s.Advance(s.version, replica.Entry{Index: s.index, Stamp: s.now, AppliedByAll: s.appliedByAll}, s.now, s.news, s.late)
}

// recovery is how soon after trouble the seal must be in step, for clients to see that within the promised time.
func (s *ticking) recovery() int64 { return max(s.late, 3*minute) - 40*second }

// run ticks for a while. News of a healthy cluster is a second old when it arrives.
func (s *ticking) run(duration int64, healthy bool) {
	for end := s.now + duration; s.now < end; {
		s.now += tick
		if healthy {
			s.news.Writable = s.now - second
		}
		before := s.Through
		s.apply()
		require.GreaterOrEqual(s.t, s.Through, before, "the seal moved back")
		require.LessOrEqual(s.t, s.Through, max(before, s.now-s.late), "the seal is inside the late window")
	}
}

func (s *ticking) lag() int64 { return s.now - s.late - s.Through }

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
	require.Equal(t, s.news.Writable+writableGraceMillis-s.late, s.Through)
}

func TestSealIsBackInStepWithinOneWindowOrThreeMinutes(t *testing.T) {
	for _, late := range []time.Duration{settings.MinLateWindow, settings.Defaults().LateWindow} {
		for _, stall := range []int64{5 * second, 40 * second, hour, 30 * 24 * hour} {
			s := newTicking(t, late)
			s.run(minute, true)
			s.now += stall // not even this shard ticks
			s.run(second, false)
			s.run(second, true)
			require.Greater(t, s.lag(), stall/2-writableGraceMillis-stallMillis, "late %s, stall %d ms: it jumped", late, stall)
			s.run(s.recovery()-2*second, true)
			require.Zero(t, s.lag(), "late %s, stall %d ms", late, stall)
		}
	}
}

func TestSealCatchesUpAtTwiceTheClock(t *testing.T) {
	s := newTicking(t, settings.Defaults().LateWindow)
	s.run(minute, true)
	s.run(10*minute, false)
	s.run(tick, true)
	before := s.Through
	s.run(longestHoldMillis, true)
	require.Equal(t, before, s.Through, "senders get time to try again")
	before = s.Through
	s.run(minute, true)
	require.Equal(t, 2*minute, s.Through-before)

	s.run(10*second, false)
	before = s.Through
	s.run(minute, false)
	require.Equal(t, before, s.Through, "a second stall stops the catching up too")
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
			require.Less(t, s.Through, firstRefused, "late %s, stall %d ms", late, stall)
		}
	}
}

// The window is shorter than the pause, or only a little longer.
func TestSealWaitsForASendersNextTryInAShortWindow(t *testing.T) {
	for late := settings.MinLateWindow; late < 2*time.Minute; late += 5 * time.Second {
		for _, stall := range []int64{minute, 3 * minute, hour} {
			s := newTicking(t, late)
			s.run(minute, true)
			firstRefused := s.now
			s.run(stall, false)
			s.run(64*second, true)
			require.Less(t, s.Through, firstRefused, "late %s, stall %d ms", late, stall)
			s.run(s.recovery()-66*second, true)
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

func TestSealCatchesUpOnOneStallAfterAnother(t *testing.T) {
	for _, between := range []int64{second, 18 * second} {
		s := newTicking(t, settings.MinLateWindow)
		s.run(minute, true)
		s.run(19*second, false)
		s.run(between, true)
		s.run(10*second, false)
		s.run(s.recovery(), true)
		require.Zero(t, s.lag(), between)
	}
}

func TestAnElectionDoesNotHoldTheSeal(t *testing.T) {
	s := newTicking(t, settings.MinLateWindow)
	s.run(minute, true)
	s.now += 5 * second
	s.run(second, false)
	s.run(tick, true)
	require.Zero(t, s.lag())
}

// A query node refuses each try of a sender whose oldest sample is just ahead of the seal. Its pauses double up to a minute, with jitter,
// and each try takes 8 s.
func TestSealWaitsForASenderThatAQueryNodeTurnsAway(t *testing.T) {
	for _, late := range []time.Duration{settings.MinLateWindow, settings.Defaults().LateWindow} {
		for _, first := range []int64{tick, 2 * second, 5 * second} {
			for tries := 1; tries < 12; tries++ {
				s := newTicking(t, late)
				s.run(minute, true)
				oldest := s.Through + 1
				for try := range tries {
					s.news.TurnedAway = s.now
					s.run(min(first<<try, minute)*11/10+8*second, true)
				}
				require.Less(t, s.Through, oldest, "late %s, %d tries from %d ms", late, tries, first)
				require.Equal(t, s.now, s.Clock, "it is no outage")
				s.run(s.news.TurnedAway+s.recovery()-s.now, true)
				require.Zero(t, s.lag())
			}
		}
	}
}

func TestSealCatchesUpBetweenRareRefusals(t *testing.T) {
	s := newTicking(t, settings.Defaults().LateWindow)
	for range 60 {
		s.news.TurnedAway = s.now
		s.run(40*second, true)
		require.Zero(t, s.lag())
	}
}

func TestSealWaitsForATrustedClock(t *testing.T) {
	s := newTicking(t, settings.MinLateWindow)
	s.run(minute, true)
	before := s.Through
	s.now, s.news = s.now+3*hour, News{}
	s.run(hour, true)
	require.Equal(t, before, s.Through)
	s.news.ClockTrusted = true
	s.run(tick, true)
	require.Greater(t, s.lag(), 3*hour, "it jumped")
	s.run(s.recovery(), true)
	require.Zero(t, s.lag())
}

func TestSealFollowsAChangedWindow(t *testing.T) {
	s := newTicking(t, settings.MinLateWindow)
	s.run(minute, true)
	before := s.Through
	s.late = 5 * minute
	s.run(minute, true)
	require.Equal(t, before, s.Through)
	s.run(5*minute, true)
	require.Zero(t, s.lag())

	s.replicaAway, s.late = true, minute
	s.run(minute, true)
	require.Zero(t, s.lag())
}

func TestAShorterWindowWaitsForEveryReplicaInVersion1(t *testing.T) {
	s := tickingIn(version.V1, t, time.Hour)
	s.run(minute, true)
	s.replicaAway, s.late = true, minute
	s.run(10*minute, true)
	require.Equal(t, s.now-hour, s.Through, "the replica that is away counts on the old window")

	s.late = 2 * hour
	s.run(minute, true)
	require.Equal(t, s.now-minute-hour, s.Through, "a longer one counts at once")

	s.replicaAway, s.late = false, minute
	s.run(second, true)
	require.Zero(t, s.lag())
}

// The cluster is down for an upgrade from version 1, which is finished seconds after it is back.
// In a window under 70 s, the entries of version 1 do not wait that long themselves.
func TestSealWaitsForASendersNextTryAcrossAnUpgrade(t *testing.T) {
	for _, late := range []time.Duration{70 * time.Second, 2 * time.Minute, settings.Defaults().LateWindow} {
		s := tickingIn(version.V1, t, late)
		s.run(minute, true)
		firstRefused := s.now
		s.now += 10 * minute
		s.run(3*second, true)
		s.version = version.V2
		s.run(64*second, true)
		require.Less(t, s.Through, firstRefused, late)
		s.run(s.recovery()-67*second, true)
		require.Zero(t, s.lag(), late)
	}
}

// A sample at the very edge of the late window can so be too old when it is sent again.
func TestTheSealMovesOnUntilAWriteIsRefused(t *testing.T) {
	s := newTicking(t, time.Hour)
	s.run(minute, true)
	oldest := s.Through + 5*second
	s.run(8*second, true) // for which the write waits in a busy shard's queue
	s.news.TurnedAway = s.now
	s.run(second, true)
	require.GreaterOrEqual(t, s.Through, oldest)
}
