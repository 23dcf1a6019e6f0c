package shard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/replica"
)

// twoShards returns the deciding shard and another, with the same samples.
func twoShards(t *testing.T) (deciding, other *leader) {
	deciding, _ = withHistory(t)
	other, _ = withHistory(t)
	other.config.Shard = 1
	deciding.change(func(s *settings.Settings) { s.ClusterVersion = version.V3 })
	other.follow(deciding)
	return deciding, other
}

func (l *leader) follow(deciding *leader) { l.commit(l.tickOffering(deciding.settings)) }

// The shards' days of grace end up to two hours apart, and the other may hear of no floor before the raise.
func TestARaisedRetentionBringsSamplesBackOnAllShardsOrNone(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 9))
		deciding, other := twoShards(t)
		deciding.retain(30 * time.Hour)
		other.follow(deciding)
		deciding.idle(23 + random.IntN(3))
		other.idle(23 + random.IntN(3))
		if random.IntN(2) == 0 {
			other.follow(deciding)
		}
		deciding.retain(1000 * time.Hour)
		deciding.idle(30 * random.IntN(2)) // after which there is a lower floor
		other.follow(deciding)
		require.Equal(t, contents(t, deciding.Machine), contents(t, other.Machine), "seed %d", seed)

		require.Empty(t, other.backfill(float("refilled", epoch-41*hour, 1)))
		refilled := contents(t, other.Machine)
		deciding.retain(2000 * time.Hour)
		other.follow(deciding)
		require.Equal(t, refilled, contents(t, other.Machine), "no floor counts twice; seed %d", seed)
	}
}

func TestTheFloorOfARestoredDecidingShardDeletesNothingElsewhere(t *testing.T) {
	restored, other := twoShards(t)
	other.retain(1000 * time.Hour)
	history := contents(t, other.Machine)
	restored.idle(40)
	require.Greater(t, restored.settings.Floors[0].Before, epoch-40*hour)
	restored.commit(restored.tickOffering(restored.settings.Succeeding(other.settings)))
	other.follow(restored)
	require.Equal(t, history, contents(t, other.Machine))
}

// Retention may have been raised since the backup, and the other shards take a moment to say so.
func TestARestoredDecidingShardBeginsItsDayOfGraceAgain(t *testing.T) {
	for _, raised := range []bool{true, false} {
		l, _ := twoShards(t)
		history := contents(t, l.Machine)
		l.retain(time.Hour)
		l.idle(23)
		l.now += 20 * hour
		apply := func(data []byte) {
			_, err := l.Apply(replica.Entry{Index: l.applied + 1, Stamp: l.now, Wall: l.now, Recovery: 7, Data: data})
			require.NoError(t, err)
		}
		for range 24 {
			l.now += hour
			apply(l.Tick())
		}
		if !raised {
			l.now += hour
			apply(l.Tick())
		}
		later := l.settings
		later.Retention = 1000 * time.Hour
		apply(l.tickOffering(l.settings.Succeeding(later)))
		require.Equal(t, raised, slices.Equal(history, contents(t, l.Machine)))
	}
}

func TestARestoredDecidingShardReturnsToTheOthersClusterVersion(t *testing.T) {
	deciding, other := twoShards(t)
	deciding.change(func(s *settings.Settings) { s.ClusterVersion = version.Newest })
	other.follow(deciding)
	restored, _ := withHistory(t)
	require.Equal(t, version.Oldest, restored.Version())
	for range 3 { // so that its settings pass for the later ones
		restored.retain(500 * time.Hour)
	}
	require.True(t, restored.settings.WentBackFrom(other.settings))
	restored.commit(restored.tickOffering(restored.settings.Succeeding(other.settings)))
	require.Equal(t, version.Newest, restored.Version())
	require.False(t, restored.settings.WentBackFrom(other.settings))
}

// becomeVersion2 gives the shard the state that a backup of release 0.2.0 would have, which knew no floors.
func (l *leader) becomeVersion2() {
	state := l.state()
	state.Version, state.Settings.ClusterVersion = uint32(version.V2), uint32(version.V2)
	state.Settings.Floors, state.Expiry.LacksBefore = nil, nil
	require.NoError(l.t, l.setState(l.encode(state)))
	l.showVersion()
	l.showPolicy()
}

func TestARestoredShardOfVersion2BeginsItsDayOfGraceAgain(t *testing.T) {
	for hours, kept := range map[int]bool{0: true, 23: true, 24: false} {
		l, history := withHistory(t)
		l.retain(100 * time.Hour)
		l.idle(25) // so that it has deleted before
		l.retain(time.Hour)
		l.idle(23)
		l.now += hour - second
		l.commit(l.Tick())
		l.becomeVersion2()

		l.now += 20 * hour
		apply := func(data []byte) {
			_, err := l.Apply(replica.Entry{Index: l.applied + 1, Stamp: l.now, Wall: l.now, Recovery: 7, Data: data})
			require.NoError(t, err)
		}
		deleted := l.expiry.deleted
		apply(l.Tick())
		require.Equal(t, deleted, l.expiry.deleted)
		require.Empty(t, contents(t, l.Machine))
		for range hours {
			l.now += hour
			apply(l.Tick())
		}
		later := l.settings
		later.Retention = 1000 * time.Hour
		apply(l.tickOffering(l.settings.Succeeding(later)))
		require.Equal(t, kept, slices.Equal(history, contents(t, l.Machine)), "raised after %d hours", hours)
	}
}

// restoredBehindAFloor returns a deciding shard from before retention had deleted some hours, beside a shard that has run on.
func restoredBehindAFloor(t *testing.T) (restored, other *leader) {
	lost, other := twoShards(t)
	lost.retain(30 * time.Hour)
	lost.idle(26)
	lost.retain(1000 * time.Hour)
	other.follow(lost)
	restored, _ = twoShards(t)
	restored.commit(restored.tickOffering(restored.settings.Succeeding(other.settings)))
	other.follow(restored)
	return restored, other
}

// Query nodes hide such hours: see store.TestReadsGoBackOnlyAsFarAsEveryShardIsWhole.
func TestShardsSayWhichHoursTheyLackThoughRetentionCoversThem(t *testing.T) {
	restored, other := restoredBehindAFloor(t)
	require.NotEqual(t, contents(t, other.Machine), contents(t, restored.Machine))
	p := *other.shownPolicy.Load()
	require.Greater(t, p.LacksBefore, p.HiddenBefore)
	require.Less(t, restored.shownPolicy.Load().LacksBefore, p.LacksBefore)
}

func TestABackfillDoesNotChangeWhichHoursAShardLacks(t *testing.T) {
	deciding, other := twoShards(t)
	deciding.retain(30 * time.Hour)
	deciding.idle(26)
	deciding.retain(1000 * time.Hour)
	other.follow(deciding)
	require.NoError(t, other.reopen())
	require.Less(t, other.db.Deleted(), deciding.db.Deleted())
	for _, byRelease3 := range []bool{false, true} {
		state := other.state()
		if byRelease3 {
			state.Expiry.LacksBefore = nil
		}
		require.NoError(t, other.setState(other.encode(state)))
		require.Equal(t, deciding.expiry.lacksBefore, other.expiry.lacksBefore)
	}
}

func TestRestoringShardAfterShardUndoesATooShortRetention(t *testing.T) {
	first, _ := restoredBehindAFloor(t)
	_, second := twoShards(t)
	history := contents(t, second.Machine)
	second.follow(first)
	require.Equal(t, history, contents(t, second.Machine))
	require.Equal(t, history, contents(t, first.Machine))
}

func TestARestoredShardObeysNoOldFloorInsideRetention(t *testing.T) {
	for _, backedUpAt := range []version.Cluster{version.V2, version.V3} {
		for retention, kept := range map[time.Duration]bool{30: false, 31: false, 1000: true} {
			deciding, restored := twoShards(t)
			if backedUpAt == version.V2 {
				restored.becomeVersion2()
			}
			history := contents(t, restored.Machine)
			deciding.retain(30 * time.Hour)
			deciding.idle(26)
			deciding.retain(retention * time.Hour)
			apply := func(data []byte) {
				_, err := restored.Apply(replica.Entry{Index: restored.applied + 1, Stamp: restored.now, Wall: restored.now, Recovery: 7, Data: data})
				require.NoError(t, err)
			}
			apply(restored.Tick())
			restored.expiry = expiryOf(restored.expiry.proto()) // as in a restart
			require.True(t, restored.shownPolicy.Load().awaitsFloor)
			apply(restored.tickOffering(deciding.settings))
			deciding.retain(2000 * time.Hour)
			apply(restored.tickOffering(deciding.settings))
			require.Equal(t, kept, slices.Equal(history, contents(t, restored.Machine)), "version %d, %d hours", backedUpAt, retention)

			deciding.retain(30 * time.Hour)
			deciding.idle(26)
			deciding.retain(1000 * time.Hour)
			apply(restored.tickOffering(deciding.settings))
			require.Equal(t, contents(t, deciding.Machine), contents(t, restored.Machine), "it obeys later floors")
		}
	}
}

// The backup has the long retention. The deciding shard still goes by a short one, and has deleted.
func TestARestoredShardKeepsExpiredSamplesForADayOrUntilARaise(t *testing.T) {
	for _, then := range []string{"the deciding shard is restored too", "retention is raised", "a day passes"} {
		deciding, restored := twoShards(t)
		backedUp, _ := twoShards(t)
		history := contents(t, restored.Machine)
		deciding.retain(30 * time.Hour)
		deciding.idle(26)
		restored.now = deciding.now
		apply := func(data []byte) {
			_, err := restored.Apply(replica.Entry{Index: restored.applied + 1, Stamp: restored.now, Wall: restored.now, Recovery: 7, Data: data})
			require.NoError(t, err)
		}
		pass := func(hours int) {
			for range hours {
				deciding.idle(1)
				restored.now = deciding.now
				apply(restored.Tick())
				apply(restored.tickOffering(deciding.settings))
			}
		}
		restored.now -= 13 * hour // so that there is no gap to confirm
		apply(restored.Tick())
		pass(3)
		require.Equal(t, contents(t, deciding.Machine), contents(t, restored.Machine))

		switch then {
		case "the deciding shard is restored too":
			later := backedUp.settings.Succeeding(restored.settings)
			later.Retention = 1000 * time.Hour
			apply(restored.tickOffering(later))
			require.Equal(t, history, contents(t, restored.Machine))
		case "retention is raised":
			deciding.retain(1000 * time.Hour)
			apply(restored.tickOffering(deciding.settings))
			require.Equal(t, contents(t, deciding.Machine), contents(t, restored.Machine))
			require.NotEqual(t, history, contents(t, restored.Machine))
		case "a day passes":
			pass(21)
			require.Less(t, restored.expiry.deleted, deciding.expiry.deleted-20*hour)
			for range 3 {
				pass(1)
				require.Equal(t, deciding.expiry.deleted, restored.expiry.deleted)
				require.Equal(t, deciding.settings, restored.settings)
			}
		}
	}
}
