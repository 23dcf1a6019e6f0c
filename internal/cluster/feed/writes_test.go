package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
)

func (s *fakeStore) heardWrites() (w Writes) {
	time.Sleep(3*pollTime + time.Millisecond) // A relay takes three polls, and the third must have arrived.
	s.change(func() { w = s.writes })
	return w
}

func TestARefusalReachesAStoreThatTheRefusingNodeDoesNot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		w := s.start("query-0", "query-0", map[string]string{"store-1": "store-1"})
		s.start("query-1", "query-1", map[string]string{"store-1": "store-1", "store-2": "store-2"})
		require.Zero(t, s.stores[2].heardWrites().TurnedAway)
		w.TurnedAway()
		require.InDelta(t, s.stores[1].progress.SafeTime, s.stores[2].heardWrites().TurnedAway, 1000)
	})
}

// query-0 has never heard a store, so it does not even have the shards' clock.
func TestARefusalReachesTheStoresFromANodeThatReachesNone(t *testing.T) {
	for name, addresses := range map[string]struct{ of0, of1 string }{
		"each dials the other": {"query-0", "query-1"},
		"it can only dial":     {"", "query-1"},
		"it is only dialled":   {"query-0", ""},
	} {
		bubble.Test(t, func(t *testing.T) {
			s := newSplit(t)
			w := s.start("query-0", "query-0", map[string]string{"query-1": addresses.of1})
			w.TurnedAway()
			s.start("query-1", "query-1", map[string]string{"query-0": addresses.of0, "store-2": "store-2"})
			time.Sleep(2 * Lease)
			first := s.stores[2].heardWrites().TurnedAway
			require.InDelta(t, s.stores[2].progress.SafeTime, first, float64(maxSkew.Milliseconds()), name)

			time.Sleep(time.Minute)
			require.Equal(t, first, s.stores[2].heardWrites().TurnedAway, "%s: passing a refusal back and forth must not renew it", name)

			s.stores[2].change(func() { s.stores[2].progress.SafeTime += 60_000 })
			time.Sleep(Lease)
			w.TurnedAway()
			require.InDelta(t, first+60_000, s.stores[2].heardWrites().TurnedAway, float64(maxSkew.Milliseconds()), name)
		})
	}
}

// Only query-0 reaches store-0, which has lost its peers.
func TestARefusalPassesBetweenNodesThatShareNoStore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		w := s.start("query-0", "query-0", map[string]string{"query-1": "query-1", "store-0": "store-0"})
		s.start("query-1", "query-1", map[string]string{"query-0": "query-0", "store-1": "store-1", "store-2": "store-2"})
		time.Sleep(2 * Lease)
		require.Zero(t, s.stores[2].heardWrites().TurnedAway)
		w.TurnedAway()
		require.InDelta(t, s.stores[2].progress.SafeTime, s.stores[2].heardWrites().TurnedAway, 1000)
	})
}

func TestOnlyATimelyWriteMakesTheShardsClocksTrusted(t *testing.T) {
	for age, trusted := range map[time.Duration]bool{3 * time.Hour: false, 2 * time.Minute: false, 20 * time.Second: true, 0: true, -time.Hour: false} {
		bubble.Test(t, func(t *testing.T) {
			w, stores := watch(t, time.Now, Progress{Serving: true, SafeTime: time.Now().UnixMilli()})
			require.Zero(t, stores[0].heardWrites().TrustedClocks[0])
			w.mu.Lock()
			w.settings.Settings = settings.Defaults()
			w.mu.Unlock()
			w.Delivered(time.Now().Add(-age).UnixMilli())
			require.Equal(t, trusted, stores[0].heardWrites().TrustedClocks[0] != 0, age)
		})
	}
}

func TestLateWritesDisputeTheClocksUntilATimelyOneComes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now().UnixMilli()
		w, stores := watch(t, time.Now, Progress{Serving: true, SafeTime: began})
		w.mu.Lock()
		w.settings.Settings = settings.Defaults()
		w.mu.Unlock()
		doubtedAfter := func(newest int64) bool {
			stores[0].heardWrites()
			w.Delivered(newest)
			stores[0].heardWrites()
			return w.View().ClocksDoubted
		}
		require.True(t, doubtedAfter(began+hour), "a sender that is ahead does not agree")
		require.True(t, doubtedAfter(began-3*hour))
		require.False(t, doubtedAfter(began))
		require.False(t, doubtedAfter(began-3*hour))
	})
}

// The stores restart, and the query node does not.
func TestTrustInAClockOutlivesTheStoresUnlessItIsSetForward(t *testing.T) {
	for leap, trusted := range map[int64]bool{0: true, hour: false} {
		bubble.Test(t, func(t *testing.T) {
			_, stores := watch(t, time.Now, Progress{Serving: true, SafeTime: time.Now().UnixMilli()})
			s := stores[0]
			s.change(func() { s.trusted = true })
			require.NotZero(t, s.heardWrites().TrustedClocks[0])
			s.change(func() { s.trusted, s.progress.Serving = false, false })
			time.Sleep(time.Minute)
			s.change(func() { s.progress = Progress{Serving: true, SafeTime: time.Now().UnixMilli() + leap} })
			require.Equal(t, trusted, s.heardWrites().TrustedClocks[0] != 0)
		})
	}
}

func TestAReportSurvivesTheWire(t *testing.T) {
	sent := report{
		epoch: 1, clock: 2, turnedAway: 3, pollers: map[string]int64{"query-0": 4}, settings: settings.Defaults(),
		ignoredFlags: []string{"--retention"}, setAside: []string{"/not/utf-8/\xff"},
		replicas: []Replica{{
			Shard: 5, Leader: true, History: 6, Root: 7, Ancestors: "\xff", Problem: "\xfe", Risk: "risk", SyncTime: time.Second, Stalls: true, Stuck: true,
			Progress:     Progress{Serving: true, SafeTime: 8, Seal: -9, Lag: 10, Ahead: 11, Settled: -12, HiddenBefore: 13, Applied: 14, Written: 15},
			ClockTrusted: true, SettingsVersion: 16, Gap: 17, GapEnd: 18, Uptime: Uptime{19, 20, 21, 22}, Timeline: Timeline{{23, 24}},
			Changes: []Change{{MinT: 25, MaxT: 26, Stamp: 27, Backfill: true, Lateness: 28, Shared: labels.FromStrings("a", "b")}},
		}},
	}
	got, err := decodeReport(sent.encode())
	require.NoError(t, err)
	require.Equal(t, sent, got)
}

// Every node has restarted three hours ahead. The clock of the query node is set right first, and then those of some stores.
func TestASenderMustAgreeWithTheClocksThatTheSealGoesBy(t *testing.T) {
	for corrected, trusted := range []bool{false, false, true, true} {
		bubble.Test(t, func(t *testing.T) {
			progress := slices.Repeat([]Progress{{Serving: true, SafeTime: time.Now().UnixMilli() + 3*hour}}, 3)
			for i := range corrected {
				progress[i].Ahead = 3 * hour
			}
			w, stores := watch(t, time.Now, progress...)
			w.mu.Lock()
			w.settings.Settings = settings.Defaults()
			w.mu.Unlock()
			w.Delivered(time.Now().UnixMilli())
			require.Equal(t, trusted, stores[0].heardWrites().TrustedClocks[0] != 0, "%d stores are set right", corrected)
			require.EqualValues(t, int64(min(corrected, 1))*3*hour, w.View().Ahead)
		})
	}
}

func TestABacklogReachesAStoreThatItsNodeDoesNot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		w := s.start("query-0", "query-0", map[string]string{"store-1": "store-1"})
		s.start("query-1", "query-1", map[string]string{"store-1": "store-1", "store-2": "store-2"})
		require.Zero(t, s.stores[2].heardWrites().Backlog)
		w.noteBacklog()
		heard := s.stores[2].heardWrites()
		require.InDelta(t, s.stores[1].progress.SafeTime, heard.Backlog, 1000)
		require.Zero(t, heard.TurnedAway, "for which all tenants' rules would wait")
	})
}
