package ingest

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/test/known"
)

const nodeUp, nodeX, nodeOwn = "up job=node instance=1", "x job=node instance=1", "own job=node instance=1"

func TestASeriesThatOnlyTheStandbyHasIsStoredWhole(t *testing.T) {
	for name, c := range map[string]struct{ every, lateWindow, room, series int64 }{
		"each scrape": {15, 120 * minute, 1 << 30, 3}, "slower than its target": {90, 120 * minute, 1 << 30, 3},
		"a short late window": {15, 30 * second, 1 << 30, 3}, "little room": {15, 120 * minute, 100 << 10, 100},
	} {
		t.Run(name, func(t *testing.T) {
			f, own := newFleet(t), numbered("own%d job=node instance=1", int(c.series))
			f.room, f.lateWindow = c.room, c.lateWindow
			for now, next := int64(0), int64(7); now < 1200; now++ {
				if now%15 == 0 {
					f.write("a", now, 1, nodeUp, nodeX)
				}
				series := []string{nodeUp, nodeX}
				if next%c.every == 7 && next > 90 {
					series = append(series, own...)
				}
				if next <= min(now, 990) && f.offer("b", next, 2, series...) != http.StatusServiceUnavailable {
					next += 15
				}
				f.wait(second)
				require.LessOrEqual(t, f.book.Bytes(), f.room)
			}
			f.requireAll(80, 1, nodeUp, nodeX)
			for _, series := range own { // The standby has died, so a sweep has ended them.
				h := f.history(series)
				require.True(t, math.IsNaN(h.last(math.MaxInt64).f), series)
				f.samples[fleetLabels(series).String()] = h[:len(h)-1]
			}
			f.requireAll(int(900/c.every), 2, own...)
		})
	}
}

// In these worlds a backlog has two senders' targets merged, after which one's own samples must not pass for the other's.
func TestAMergedTargetKnowsWhoseSamplesItHas(t *testing.T) {
	const kind = "a small pair with a backlog"
	for _, seed := range []uint64{100, 119} {
		w := newWorld(seed, kind)
		worldKinds[kind](w)
		require.Empty(t, w.audit(w.tell(t, nil)))
	}
}

func TestWithoutRoomASampleWithoutProofGets503(t *testing.T) {
	f := newFleet(t)
	f.write("a", 0, 1, nodeUp)
	f.write("b", 7, 1, nodeUp)
	f.room = f.book.Bytes()
	f.write("a", 15, 1, nodeUp)
	require.Equal(t, http.StatusAccepted, f.offer("b", 15, 1, nodeUp))
	require.Equal(t, http.StatusServiceUnavailable, f.offer("b", 15, 1, nodeOwn))
	require.Equal(t, http.StatusServiceUnavailable, f.offer("b", 15, 1, "up job=node instance=2"))
}

func TestAStandbysSeriesOverALimitAreRefusedAndNotSetAside(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := newRealStage(t)
		s.changeSettings(func(next *settings.Settings) { next.MaxSeriesPerJob = 10 })
		send := func(sender string, series ...string) (status int) { return s.offer(sender, s.now(), series...) }
		const badUp = "up job=bad instance=1"
		runaway := append(numbered("x%d job=bad instance=1", 300), badUp)
		for range 4 {
			send("a", nodeUp, badUp)
			s.wait(7 * second)
			send("b", nodeUp, badUp)
			s.wait(8 * second)
		}
		require.Equal(t, http.StatusBadRequest, send("a", append(runaway, nodeUp)...))
		s.wait(7 * second)
		before := s.stored()
		require.Equal(t, http.StatusBadRequest, send("b", runaway...))
		require.Equal(t, http.StatusAccepted, send("b", nodeUp, nodeOwn), "another job's new series is set aside")
		require.Equal(t, before, s.stored())

		s.changeSettings(func(next *settings.Settings) { next.MaxSeriesPerJob = 1000 })
		require.Equal(t, http.StatusAccepted, send("b", runaway...), "the job has room again")
		require.Equal(t, before, s.stored())
	})
}

func TestAStuckQueueOfASenderThatDiesLeavesNoHole(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 1200; at += 15 {
		if at < 150 {
			f.write("a", at, 1, nodeX)
		}
		if at < 450 {
			f.write("a", at, 1, nodeUp)
		}
		f.write("b", at+7, 2, nodeUp, nodeX)
	}
	require.LessOrEqual(t, f.longestGap(nodeX, 1200), int64(60))
}

func TestEqualOutagesMakeNoGapLonger(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at <= 480; at += 240 {
		f.write("a", at, 1, nodeUp, nodeX)
	}
	for at := int64(487); at < 1200; at += 15 {
		f.write("b", at, 2, nodeUp, nodeX)
	}
	for at := int64(481); at < 1100; at += 15 {
		require.NotEmpty(t, f.history(nodeX).between(f.start+at*second, f.start+(at+60)*second), "after %d", at)
	}
}

// Each scrape has one series whose timestamps are ahead.
func TestAnExportersFastClockCostsItsTargetNothing(t *testing.T) {
	for name, c := range map[string]struct {
		timely              []string
		ahead, late, diesAt int64
	}{
		"it is refused":       {[]string{nodeX}, 900, 0, 600},
		"the holder dies":     {[]string{nodeX}, 60, 0, 45},
		"the standby is late": {[]string{nodeX, nodeUp}, 300, 60, 600},
		"the standby is later still, and the holder dies": {[]string{nodeX, nodeUp}, 60, 70, 300},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			offer := func(sender string, at int64) bool {
				var request []prompb.TimeSeries
				for i, series := range append([]string{nodeOwn}, c.timely...) {
					sample := prompb.Sample{Timestamp: f.start + at*second, Value: float64(sender[0])}
					if i == 0 {
						sample.Timestamp += c.ahead * second
					}
					request = append(request, prompb.TimeSeries{Labels: prompb.FromLabels(fleetLabels(series, "__replica__", sender), nil), Samples: []prompb.Sample{sample}})
				}
				return f.send(request) != http.StatusServiceUnavailable
			}
			for now, next := int64(0), int64(2); now < 600; now++ {
				if now%5 == 0 && now < c.diesAt {
					offer("a", now)
				}
				if next+c.late <= now && offer("b", next) {
					next += 5
				}
				f.wait(second)
			}
			require.LessOrEqual(t, f.longestGap(nodeX, max(c.diesAt, 600-c.late)), int64(40))
			for _, series := range []string{nodeX, nodeOwn} {
				h := f.history(series).between(0, f.start+900*second-1) // This stage stores what shards refuse.
				for i := 1; i < len(h); i++ {
					require.GreaterOrEqual(t, h[i].t-h[i-1].t, 5*second, "%s at %d", series, h[i].t-f.start)
				}
			}
		})
	}
}

func TestASenderWithBothPairsOfLabelsKeepsItsTurnsAtTheUpgrade(t *testing.T) {
	f := newFleet(t)
	f.version = version.V2
	f.book.Load(nil)
	f.follower.Load(nil)
	for at := int64(0); at < 300; at += 15 {
		if at == 150 {
			f.version = version.V3
		}
		f.write("a", at, 1, nodeUp+" prometheus=k8s prometheus_replica=pod-0")
	}
	f.requireAll(20, 1, nodeUp+" prometheus=k8s")
}

func TestAQueryNodeThatHasYetToHearTheVersionNamesNoOtherSender(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 300; at += 15 {
		if f.nodeVersion = 0; at%60 == 45 {
			f.nodeVersion = version.Oldest
		}
		f.write("a", at, 1, nodeUp+" prometheus=k8s prometheus_replica=pod-0")
	}
	f.requireAll(20, 1, nodeUp+" prometheus=k8s")
}

// scrapeWithOwn has a pair scrape a target every 15 s, with some series that only the standby has. Times are after start.
func (s *realStage) scrapeWithOwn(start, from, through int64, own ...string) {
	for at := from; at <= through; at += 15 * second {
		for i, names := range [][]string{{"up"}, append(own, "up")} {
			var series []prompb.TimeSeries
			for _, name := range names {
				series = append(series, reading{target: host, series: name, sender: "ab"[i:][:1], t: at, readAt: 1}.timeSeries(start))
			}
			for s.send(series) == http.StatusServiceUnavailable {
				s.wait(second)
			}
		}
	}
}

func (s *realStage) deleteSeries(name string, from, through int64, first ...func() error) error {
	var lookup wire.Encoder
	selectors := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "series", name)}}
	plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: selectors, MinT: from, MaxT: through}).Encode(&lookup)
	_, err := s.nodes[0].router.admin.DeleteSeries(s.t.Context(), lookup.B, first...)
	return err
}

func TestADeletionTakesNoPartOfASeriesThatIsSetAside(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := newRealStage(t)
		start := s.now()
		s.scrapeWithOwn(start, -minute, 0, "new", "old", "whole")
		plain := reading{target: host, series: "old", sender: "b", t: -10 * minute}.timeSeries(start)
		plain.Labels = slices.DeleteFunc(plain.Labels, func(l prompb.Label) bool { return l.Name == "__replica__" })
		require.Equal(t, http.StatusNoContent, s.send([]prompb.TimeSeries{plain}))

		const refusal = "only whole series"
		require.ErrorContains(t, s.deleteSeries("new", start-20*second, start), refusal, "some of what is set aside")
		require.ErrorContains(t, s.deleteSeries("old", start-minute, start), refusal, "only what is set aside")
		require.ErrorContains(t, s.deleteSeries("old", start-20*minute, start-5*minute), refusal, "only what is stored")
		require.ErrorContains(t, s.deleteSeries("old", start-6*minute, start-5*minute), refusal, "the time in between")
		require.NoError(t, s.deleteSeries("old", start-30*minute, start-20*minute))
		require.NoError(t, s.deleteSeries("whole", start-minute, start))
		s.wait(2 * minute)
		for name, left := range map[string]int{"new": 5, "old": 6, "whole": 0} {
			require.Len(t, s.stored()[name+"@"+host], left, name)
		}
	})
}

func TestAShorterLateWindowSealsNoSampleThatIsSetAside(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := newRealStage(t)
		start := s.now()
		takeWrites := func(millis int64) {
			for end := s.now() + millis; s.now() < end; s.wait(250) {
				for id := range s.Layout.Shards {
					s.leaderOf(id).Shard(id).HearWrites(feed.Writes{Writable: s.now()})
				}
			}
		}
		w := s.watch("query-0")
		takeWrites(second)
		s.scrapeWithOwn(start, -minute, 0, "own")
		shorter := admin.SettingsChange{Values: settings.Values{"late-window": int64(30 * time.Second)}}
		_, err := s.nodes[0].router.admin.ChangeSettings(t.Context(), w, shorter)
		require.NoError(t, err)
		takeWrites(2 * minute)
		require.Greater(t, s.leaderOf(0).Shard(0).Status().Seal, start+minute)
		require.Len(t, s.stored()["own@"+host], 5)
	})
}

func TestSamplesThatAreSetAsideDoNotOutliveADeletion(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := newRealStage(t)
		s.scrapeWithOwn(s.now(), -minute, 0, "secret", "kept")
		require.Len(t, s.stored(), 1)
		require.NoError(t, s.deleteSeries("secret", math.MinInt64, math.MaxInt64))
		require.NoError(t, s.nodes[0].router.admin.AwaitPurge(t.Context()))
		require.NotZero(t, s.leaderOf(decidingShard("c")).Shard(decidingShard("c")).Status().ErasedThrough, "its log is not purged")
		s.wait(2 * minute)
		require.Len(t, s.stored()["kept@"+host], 5)
		require.Len(t, s.stored(), 2)
	})
}

func TestADeletionIsRefusedWhileVersion2HasItsSeriesSetAside(t *testing.T) {
	f := newFleet(t)
	bubble.Test(t, func(t *testing.T) {
		router := startCluster(t).router
		f.version = version.V2
		f.book.Load(nil)
		f.follower.Load(nil)
		for at := int64(0); at <= 30; at += 15 {
			f.write("a", at, 1, "up job=shop instance=a", "logins job=shop user=x")
		}
		f.write("b", 32, 1, "up job=shop instance=b", "logins job=shop user=secret")
		erase := func(user string) error {
			selectors := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "user", user)}}
			deletion := plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: selectors, MinT: math.MinInt64, MaxT: math.MaxInt64})
			return router.eraseParcels(nil, deletion, func(r *ha.Request) (*ha.Reply, error) {
				require.Empty(t, r.Erased)
				return f.book.Parcels(r.ListFrom), nil
			})
		}
		require.ErrorIs(t, erase("secret"), errSetAside)
		require.NoError(t, erase("x"))
		f.wait(2 * minute)
		require.Contains(t, f.stored(), fleetLabels("logins job=shop user=secret").String())
		require.NoError(t, erase("secret"))
	})
}

// An unrelated sender sends just the same.
func TestKnownANewStandbyThatLongSharesNothingCountsOnce(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 600; at += 15 {
		f.write("a", at, 1, nodeUp, nodeX+" v=a")
		if at >= 300 {
			f.write("b", at+7, 2, nodeUp, nodeX+" v=a")
		} else if at >= 150 {
			f.write("b", at+7, 2, fmt.Sprint(nodeX, " v=", at))
		}
	}
	known.Bug(t, "K8", func(t known.T) { require.Equal(t, 2, len(f.stored())) })
}

// Prometheus merges what it reads with its own samples.
func TestKnownAStandbyReadsBackNoneOfItsTwinsSamples(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 300; at += 15 {
		f.write("a", at, 1, nodeUp)
		f.write("b", at+7, 2, nodeUp)
	}
	f.requireAll(20, 1, nodeUp)
	selectors := defaultHALabels.Selectors([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__replica__", "b")})
	finds := slices.ContainsFunc(selectors, func(s []*labels.Matcher) bool { return labels.Selector(s).Matches(fleetLabels(nodeUp)) })
	known.Bug(t, "OU3", func(t known.T) { require.False(t, finds) })
}

func TestADeletionFindsParcelsBeforeTheUpgradeIsFinished(t *testing.T) {
	f := newFleet(t)
	f.version = version.V2
	f.book.Load(nil)
	f.follower.Load(nil)
	f.write("a", 0, 1, nodeUp)
	f.write("b", 7, 2, nodeUp, nodeOwn)
	require.Contains(t, f.book.State().String(), "doubted:")
	require.NotEmpty(t, f.book.Parcels(1).Orders)
}
