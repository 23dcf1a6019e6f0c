package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const day = 24 * hour

func (l *leader) retain(d time.Duration) { l.change(func(s *settings.Settings) { s.Retention = d }) }

// withHistory returns a shard with a series that ended 40 hours ago, and one that goes on.
func withHistory(t *testing.T) (l *leader, history []string) {
	l = newLeader(t, testLimits)
	require.Empty(t, l.backfill(float("ended", epoch-40*hour, 1), float("running", epoch-40*hour, 2), float("running", epoch, 3)))
	return l, contents(t, l.Machine)
}

func TestOnlyAHigherVersionChangesTheSettings(t *testing.T) {
	l, history := withHistory(t)
	for version := range testLimits.Version + 1 {
		short := settings.Settings{Version: version, LateWindow: time.Hour, Retention: time.Hour, SeriesIdleAfter: time.Hour}
		require.Equal(t, testLimits, l.commit(l.tickOffering(short)).inForce)
	}
	require.Equal(t, history, contents(t, l.Machine))
}

func TestRaisingRetentionWithinADayBringsSamplesBack(t *testing.T) {
	l, history := withHistory(t)
	l.wait(second)
	l.retain(time.Hour)
	require.Equal(t, []string{"running@0=3"}, contents(t, l.Machine))
	require.Greater(t, l.shownPolicy.Load().HiddenBefore, epoch-40*hour)
	require.Equal(t, []write.Refusal{{Record: 0, Reason: write.Expired}}, l.backfill(float("ended", epoch-40*hour, 9)))

	l.idle(23)
	checkpoint(t, l.Machine)
	dir := filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, os.Mkdir(dir, 0o755))
	_, err := l.Snapshot(dir)
	require.NoError(t, err)
	refilled := found(t, testLimits)
	require.NoError(t, refilled.Restore(dir))
	require.Empty(t, contents(t, refilled))

	l.retain(100 * time.Hour)
	_, err = refilled.Apply(l.log[len(l.log)-1])
	require.NoError(t, err)
	for _, m := range []*Machine{l.Machine, refilled} {
		require.Equal(t, history, contents(t, m))
		require.Less(t, m.shownPolicy.Load().HiddenBefore, epoch-40*hour)
	}
	require.Equal(t, []write.Refusal{{Record: 0, Reason: write.Conflict}}, l.backfill(float("ended", epoch-40*hour, 9)))
}

func TestSamplesAreDeletedAfterADay(t *testing.T) {
	l, _ := withHistory(t)
	checkpoint(t, l.Machine)
	blocks := l.db.Stats().Blocks
	l.retain(30 * time.Hour)
	l.idle(24)
	checkpoint(t, l.Machine)
	require.Less(t, l.db.Stats().Blocks, blocks)
	require.Equal(t, 1, l.db.Stats().Series)
	l.retain(100 * time.Hour)
	require.Equal(t, []string{"running@0=3"}, contents(t, l.Machine))
}

func TestGapExpiresNothingUntilConfirmed(t *testing.T) {
	l, history := withHistory(t)
	l.change(func(s *settings.Settings) { s.ConfirmedThrough = l.now }) // says nothing of a later gap
	l.now += 365 * day
	l.commit(l.Tick())
	checkpoint(t, l.Machine)
	require.NoError(t, l.load()) // as after a restart
	l.idle(2)
	require.Equal(t, history, contents(t, l.Machine))
	gap := l.shownPolicy.Load().Gap
	require.Equal(t, Gap{Millis: 365 * day, End: epoch + 365*day}, gap)

	l.change(func(s *settings.Settings) { s.ConfirmedThrough = gap.End })
	require.Empty(t, contents(t, l.Machine))
	require.Zero(t, l.shownPolicy.Load().Gap)
	l.idle(23)
	l.retain(400 * 24 * time.Hour)
	require.Equal(t, history, contents(t, l.Machine), "a confirmation too can be undone for a day")
}

func TestAShardsClockThatIsAheadExpiresNothing(t *testing.T) {
	l, history := withHistory(t)
	l.now += 12 * hour // as after a restart with wrong clocks
	l.commit(l.Tick())
	l.wallOffset = -12 * hour
	l.idle(1)
	require.Equal(t, history, contents(t, l.Machine))
}

func TestJumpsOfTheShardsClockDoNotShortenTheDayOfGrace(t *testing.T) {
	l, history := withHistory(t)
	l.retain(time.Hour)
	for range 3 {
		l.now, l.wallOffset = l.now+23*hour, l.wallOffset-23*hour
		l.commit(l.Tick())
	}
	checkpoint(t, l.Machine)
	l.retain(200 * time.Hour)
	require.Equal(t, history, contents(t, l.Machine))
}

func TestNobodyCanConfirmTheFuture(t *testing.T) {
	l, history := withHistory(t)
	l.change(func(s *settings.Settings) { s.ConfirmedThrough = l.now + 1000*day })
	require.Equal(t, l.now, l.shownPolicy.Load().confirmed, "the shard's clock is moved to this")
	l.now += 365 * day
	l.commit(l.Tick())
	require.Equal(t, history, contents(t, l.Machine))
}

// The twin remembers what was hidden at every entry.
func TestExpiryDeletesWhatWasHiddenForAWholeDay(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	x, s, stamp := newExpiry(), testLimits, epoch
	var past []hiddenRange
	deleted := int64(math.MinInt64)
	for range 5000 {
		if stamp += random.Int64N(hour); random.IntN(30) == 0 {
			s.Retention = time.Duration(1+random.IntN(100)) * time.Hour
		}
		x.advance(stamp, stamp, s)
		hidden := (stamp - s.Retention.Milliseconds()) / hour * hour
		deleted = min(deleted, hidden)
		past = append(past, hiddenRange{hidden, stamp})
		for i, least := len(past)-1, hidden; i >= 0; i-- {
			if least = min(least, past[i].before); stamp-past[i].since >= day {
				deleted = max(deleted, least)
				break
			}
		}
		require.Equal(t, [2]int64{hidden, deleted}, [2]int64{x.hidden(), x.deleted})
		require.LessOrEqual(t, len(x.pending), 50)
	}
}

func TestShorterLateWindowEndsAStallSooner(t *testing.T) {
	limits := testLimits
	limits.LateWindow = 2 * time.Hour
	l := newLeader(t, limits)
	l.now += minute // a restart
	l.wait(5 * second)
	l.change(func(s *settings.Settings) { s.LateWindow = 30 * time.Second })
	l.wait(140 * second)
	require.Equal(t, l.now-30*second, l.seal.Through)

	l.change(func(s *settings.Settings) { s.LateWindow = time.Hour })
	sealed := l.seal.Through
	l.wait(minute)
	require.Equal(t, sealed, l.seal.Through)
	require.Equal(t, []write.Refusal{{Record: 0, Reason: write.Sealed}}, l.write(float("a", sealed, 1)), "a longer window opens nothing that was sealed")
}

func TestRaisedRetentionTakesHistoryAndBringsBackNothingThatWasDeleted(t *testing.T) {
	l := newLeader(t, testLimits)
	floor := (epoch-40*hour)/day*day + 12*hour // in the middle of a block
	require.Empty(t, l.backfill(float("ended", floor-1, 1), float("running", floor-1, 2), float("running", floor+hour, 3)))
	checkpoint(t, l.Machine)
	for range 25 { // so that expiry stays at that floor for a day
		l.now += hour
		l.retain(time.Duration(l.now-floor) * time.Millisecond)
	}
	require.Equal(t, floor, l.db.Deleted())
	l.retain(365 * 24 * time.Hour)
	require.Less(t, l.shownPolicy.Load().HiddenBefore, epoch-300*day)
	hasSeriesAt := func(m *Machine, at int64) (found bool) {
		view := m.db.View()
		defer view.Close()
		view.HideBefore(m.shownPolicy.Load().HiddenBefore)
		require.NoError(t, view.Search(nil, at, at, nil).Series(t.Context(), func(samples.ID) error { found = true; return nil }))
		return found
	}
	require.False(t, hasSeriesAt(l.Machine, floor-1))
	require.Empty(t, l.backfill(float("old", epoch-300*day, 4)))
	require.False(t, hasSeriesAt(l.Machine, floor-1), "its span began there")
	require.Empty(t, l.backfill(float("running", floor-2, 5)))

	unflushed := found(t, testLimits) // whose deleted samples were still in its head
	for _, e := range l.log {
		_, err := unflushed.Apply(e)
		require.NoError(t, err)
	}
	restarted := func() *Machine {
		require.NoError(t, l.Reload())
		for _, e := range l.log[l.Durable()-1:] {
			_, err := l.Apply(e)
			require.NoError(t, err)
		}
		return l.Machine
	}
	want := []string{fmt.Sprint("old@", -300*day, "=4"), fmt.Sprint("running@", floor-2-epoch, "=5"), fmt.Sprint("running@", floor+hour-epoch, "=3")}
	require.Equal(t, want, contents(t, l.Machine))
	for _, m := range []*Machine{unflushed, restarted()} {
		require.Equal(t, want, contents(t, m))
		require.False(t, hasSeriesAt(m, floor-1))
	}
}
