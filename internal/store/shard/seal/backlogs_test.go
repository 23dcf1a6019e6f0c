package seal

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/feed/backlogs"
	"github.com/fanoutdb/fanout/internal/replica"
)

// A race is between a shard's seal and some senders of one query node. Its times are milliseconds.
type race struct {
	backlogs.Tracker
	seal        Seal
	now, window int64
	told        int64 // when the node last had the seal wait
}

// newRace begins just after an outage.
func newRace(window, outage int64) *race {
	r := &race{seal: New(), now: epoch, window: window}
	r.tick(false)
	r.now += outage
	return r
}

func (r *race) sealing() backlogs.Sealing {
	return backlogs.Sealing{Now: r.now, Seal: r.seal.Through, Window: r.window}
}
func (r *race) lag() int64 { return r.now - r.window - r.seal.Through }

// tick lets a second pass.
func (r *race) tick(waits bool) {
	if waits {
		r.told = r.now
	}
	r.now += 1000
	r.seal.Advance(version.V3, replica.Entry{Stamp: r.now}, r.now, News{Writable: r.now, TurnedAway: r.told, ClockTrusted: true}, r.window)
}

// requireInStepSoon runs a sender for as long as the seal may take to recover.
func (r *race) requireInStepSoon(t *testing.T, send func() bool) {
	t.Helper()
	for end := r.now + max(r.window, 180_000) - 40_000; r.now < end; {
		r.tick(send())
	}
	require.Zero(t, r.lag())
}

func TestTheSealWaitsForABacklogThatGains(t *testing.T) {
	for _, window := range []int64{30_000, 300_000, 2 * hour} {
		for _, outage := range []int64{4 * window, 10 * window} {
			for _, speed := range []int64{1100, 1500, 5000} { // of sample time, in a second
				r := newRace(window, outage)
				sent := r.now - outage
				for range 60 { // The sender pauses.
					r.tick(false)
				}
				for ; sent < r.now-window; sent += speed {
					require.Greater(t, sent, r.seal.Through, "window %d, outage %d, speed %d", window, outage, speed)
					r.tick(r.Reached(r.sealing(), "", 1, sent))
				}
				r.requireInStepSoon(t, func() bool {
					sent = min(sent+speed, r.now)
					require.Greater(t, sent, r.seal.Through)
					return r.Reached(r.sealing(), "", 1, sent)
				})
			}
		}
	}
}

func TestTheSealWaitsForNoSenderThatGainsNothing(t *testing.T) {
	for name, newest := range map[string]func(*race, *rand.Rand) int64{
		"always late":         func(r *race, _ *rand.Rand) int64 { return r.now - 100_000 },
		"stuck":               func(*race, *rand.Rand) int64 { return epoch },
		"following the seal":  func(r *race, random *rand.Rand) int64 { return r.seal.Through + random.Int64N(8000) },
		"at the window's end": func(r *race, random *rand.Rand) int64 { return r.now - r.window - random.Int64N(4000) },
	} {
		t.Run(name, func(t *testing.T) {
			r, random := newRace(30_000, 120_000), rand.New(rand.NewPCG(1, 2))
			r.requireInStepSoon(t, func() bool { return r.Reached(r.sealing(), "", 1, newest(r, random)) })
		})
	}
}

func TestTheWaitForBacklogsIsBounded(t *testing.T) {
	r := newRace(2*hour, 10*hour)
	for began := r.now; r.now < began+30*hour; { // One backlog follows another.
		round := (r.now - began) / hour
		r.tick(r.Reached(r.sealing(), "", uint64(round), r.now-9*hour+(r.now-began)%hour))
		require.LessOrEqual(t, r.lag(), 24*hour+3*minute)
	}
	require.Greater(t, r.lag(), 23*hour)
}

// The tenant's rate lets a third of its samples through.
func TestTheSealWaitsUpToABoundForASenderThatItsRateHoldsBack(t *testing.T) {
	for _, window := range []int64{30_000, 2 * hour} {
		r := newRace(window, 0)
		sent := r.now
		for i := 0; sent > r.seal.Through; i++ {
			if i%3 == 0 {
				sent += 1000
				r.Reached(r.sealing(), "a", 2, r.now) // Another of its senders is on time.
				r.tick(r.Reached(r.sealing(), "a", 1, sent))
			} else {
				r.tick(r.HeldBack(r.sealing(), "a"))
			}
			require.LessOrEqual(t, r.lag(), hour+3*minute)
		}
		require.Greater(t, r.now-sent, window+hour*9/10, window)
	}
}

func TestATimelyFloodDoesNotHoldTheSeal(t *testing.T) {
	r := newRace(30_000, 0)
	r.Reached(r.sealing(), "a", 0, r.now-5000)
	for i := range uint64(600) {
		r.tick(r.Reached(r.sealing(), "a", i+1, r.now) || r.HeldBack(r.sealing(), "a") || r.HeldBack(r.sealing(), "b"))
		require.Zero(t, r.lag())
	}
}
