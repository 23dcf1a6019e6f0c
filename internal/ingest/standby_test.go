package ingest

import (
	"context"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/test/known"
)

// This file has a standby's own series meet limits, deletions and restarts.

// withSteadyPair runs a test on real stores, once a pair has scraped a target for a minute.
func withSteadyPair(t *testing.T, test func(t *testing.T, s *realStage)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := newRealStage(t)
		s.scrapeAsPair(4)
		test(t, s)
	})
}

func (s *realStage) scrapeAsPair(times int) {
	for range times {
		s.offer("a", s.now(), nodeUp)
		s.wait(7 * second)
		s.offer("b", s.now(), nodeUp)
		s.wait(8 * second)
	}
}

func (s *realStage) offer(sender string, at int64, series ...string) (status int) {
	var request []prompb.TimeSeries
	for _, one := range series {
		named := prompb.FromLabels(fleetLabels(one, "__replica__", sender), nil)
		request = append(request, prompb.TimeSeries{Labels: named, Samples: []prompb.Sample{{Timestamp: at, Value: 1}}})
	}
	return s.send(request)
}

func (s *realStage) changeSettings(change func(*settings.Settings)) {
	next := s.leaderOf(0).Shard(0).Settings()
	next.Version += 2
	change(&next)
	for id := range s.Layout.Shards {
		_, err := s.leaderOf(id).Shard(id).ProposeSettings(s.t.Context(), next)
		require.NoError(s.t, err)
	}
}

const standbysOwn = "m series=own job=node instance=1"

func TestAStandbysIdleSeriesOverALimitAreRefusedAndNotSetAside(t *testing.T) {
	withSteadyPair(t, func(t *testing.T, s *realStage) {
		runaway := numbered("x%d job=node instance=1", 300)
		require.Equal(t, http.StatusNoContent, s.offer("a", s.now(), runaway...))
		go func() { // Series go idle only while query nodes say that writes are taken.
			for range 170 {
				for id := range s.Layout.Shards {
					for _, store := range s.Stores {
						store.Shard(id).HearWrites(feed.Writes{Writable: s.now()})
					}
				}
				s.wait(second)
			}
		}()
		s.changeSettings(func(next *settings.Settings) { next.MaxSeriesPerJob, next.SeriesIdleAfter = 10, time.Minute })
		s.scrapeAsPair(12)
		require.Equal(t, http.StatusBadRequest, s.offer("a", s.now(), append(runaway, nodeUp)...))
		s.wait(7 * second)
		require.Equal(t, http.StatusBadRequest, s.offer("b", s.now(), runaway...))
	})
}

// fullTenants may begin no series.
type fullTenants struct{ noTenants }

func (fullTenants) LimitsSeries(tenant.Scope) bool { return true }

func (fullTenants) GrantSeries(_ context.Context, _ tenant.Scope, lives []Life) (Grant, error) {
	return Grant{Denied: slices.Repeat([]bool{true}, len(lives)), Refusal: "full", Settle: func() {}}, nil
}

func TestAStandbysSeriesOverItsTenantsLimitAreRefusedAndNotSetAside(t *testing.T) {
	withSteadyPair(t, func(t *testing.T, s *realStage) {
		s.adjust = func(r *Router) { r.tenants = fullTenants{} }
		s.nodes[0] = s.withRouter()
		s.nodes[1] = s.nodes[0]
		require.Equal(t, http.StatusBadRequest, s.offer("a", s.now(), nodeUp, nodeX))
		s.wait(7 * second)
		require.Equal(t, http.StatusBadRequest, s.offer("b", s.now(), nodeUp, nodeX))
	})
}

func TestSamplesThatAreSetAsideAreStoredThoughNoSenderWritesAgain(t *testing.T) {
	withSteadyPair(t, func(t *testing.T, s *realStage) {
		require.Equal(t, http.StatusAccepted, s.offer("b", s.now(), "up job=node instance=2"))
		for _, node := range s.nodes {
			node.router.Close()
		}
		id := decidingShard("c")
		replica := s.leaderOf(id).Shard(id)
		peers := s.Peers("query-0")
		w := feed.Watch("query-0", "", s.Layout, peers, time.Now)
		t.Cleanup(func() { w.Close(); peers.Close() })
		s.pending = w.HAPending
		s.withRouter()
		s.wait(2 * minute)
		require.Len(t, s.stored()["up@node/2"], 1)
		require.False(t, replica.HAPending())
		require.Empty(t, w.HAPending())
	})
}

func TestAStandbysHeldUpWriteUndoesNoDeletion(t *testing.T) {
	withSteadyPair(t, func(t *testing.T, s *realStage) {
		sent, at := monotonic.Now(), s.now()
		s.wait(second)
		var lookup wire.Encoder
		own := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "series", "own")}}
		plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: own, MinT: math.MinInt64, MaxT: math.MaxInt64}).Encode(&lookup)
		_, err := s.router.admin.DeleteSeries(t.Context(), lookup.B)
		require.NoError(t, err)
		s.wait(2 * second)
		for _, node := range s.nodes {
			node.router.pulse.last = sent // They have stood still since.
		}
		require.Equal(t, http.StatusServiceUnavailable, s.offer("b", at, standbysOwn))
		s.nodes = [2]*cluster{s.withRouter(), s.withRouter()}
		require.Equal(t, http.StatusAccepted, s.offer("b", at, standbysOwn))
	})
}

// The tenant is at its limit, but has not been refused a series so far.
func TestANewHoldersSeriesOverItsTenantsLimitAreRefusedAndNotHeldBack(t *testing.T) {
	withSteadyPair(t, func(t *testing.T, s *realStage) {
		s.adjust = func(r *Router) { r.tenants = fullTenants{} }
		s.nodes[0] = s.withRouter()
		s.nodes[1] = s.nodes[0]
		for scrapes := 0; s.offer("b", s.now(), nodeUp) != http.StatusNoContent; scrapes++ {
			require.Less(t, scrapes, 20)
			s.wait(15 * second)
		}
		require.Equal(t, http.StatusBadRequest, s.offer("b", s.now(), nodeX))
	})
}

func scrapedNow(sender, series string) prompb.TimeSeries {
	named := prompb.FromLabels(fleetLabels(series, "__replica__", sender), nil)
	return prompb.TimeSeries{Labels: named, Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 1}}}
}

func TestARelayKeepsTheExemplarsOfTheElectedSender(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startTracedCluster(t, version.V4)
		requireStatus(t, http.StatusNoContent, c.write(scrapedNow("a", nodeUp)))
		time.Sleep(5 * time.Second)
		a := scrapedNow("a", nodeUp)
		time.Sleep(time.Second)
		b := scrapedNow("b", nodeUp)
		requireStatus(t, http.StatusAccepted, c.write(a, traceOf(a, "a"), b, traceOf(b, "b")))
		require.Equal(t, []string{"a"}, c.traces())
	})
}

// tracesApart has a pair send each exemplar in the request after its sample's. Only the standby has a second target, whose samples go through another query node.
func tracesApart(t *testing.T) (ids []string) {
	bubble.Test(t, func(t *testing.T) {
		c := startTracedCluster(t, version.V4)
		elsewhere := c.withRouter()
		for round := range 20 {
			a, b, own := scrapedNow("a", nodeUp), scrapedNow("b", nodeUp), scrapedNow("b", "up job=node instance=2")
			c.write(a)
			c.write(b)
			if reply := elsewhere.write(own); round == 19 {
				requireStatus(t, http.StatusNoContent, reply)
				c.write(traceOf(a, "a"))
				c.write(traceOf(b, "b"), traceOf(own, "own"))
			}
			time.Sleep(5 * time.Second)
		}
		ids = c.traces()
	})
	return ids
}

func TestKnownAStandbysExemplarIsDroppedWithoutItsSample(t *testing.T) {
	ids := tracesApart(t)
	require.Subset(t, ids, []string{"a", "own"})
	known.Bug(t, "HW3", func(t known.T) { require.NotContains(t, ids, "b") })
}
