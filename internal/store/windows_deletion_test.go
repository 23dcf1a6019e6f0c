package store_test

import (
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

func TestADeletionSparesAnotherJobsNewSeriesUnderTheHash(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		reply := startRouted(t, 1, 3, placement.Hash).writeBesideADeletion(func() {})
		require.Equal(t, http.StatusNoContent, reply.Code, reply.Body.String())
	})
}

func TestADeletionSparesAnotherJobsNewSeriesInWindows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startRouted(t, 1, 3, placement.Windows)
		reply := c.writeBesideADeletion(c.addWindows)
		require.Equal(t, http.StatusNoContent, reply.Code, reply.Body.String())
	})
}

// The series are too old for graves, so they would begin again in the newest window, whose shard has deleted nothing.
func TestAHeldBackfillDoesNotBringDeletedSeriesBackOnAnotherShard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startRouted(t, 1, 6, placement.Windows)
		rows, old := &placed{&loaded{Cluster: c.Cluster, t: t}}, time.Now().Add(-24*time.Hour).UnixMilli()
		rows.moveTo(4)
		body := bodyOf(c.scrape(placement.Key{Job: "api"}, 0, old))
		require.Equal(t, http.StatusNoContent, c.node(1).post(t.Context(), body, true).Code)
		rows.moveTo(1)
		time.Sleep(10 * time.Second)

		reply := c.whileDeletingAPI(body, true)
		require.Equal(t, http.StatusServiceUnavailable, reply.Code)
		require.Contains(t, reply.Body.String(), "series were deleted")
		require.Empty(t, rows.storedOn(0))
	})
}

// writeBesideADeletion starts a pod of the job "db", by a request that is under way while the job "api" is deleted.
func (c *routed) writeBesideADeletion(prepare func()) *httptest.ResponseRecorder {
	api, db := routedJobs[0], routedJobs[2]
	const pods = 8
	for pod := range pods {
		for _, job := range []placement.Key{api, db} {
			c.send(c.scrape(job, pod, time.Now().UnixMilli()), 1, false)
		}
		prepare()
	}
	return c.whileDeletingAPI(bodyOf(c.scrape(db, pods, time.Now().UnixMilli())), false)
}

func (c *routed) whileDeletingAPI(body []byte, backfill bool) *httptest.ResponseRecorder {
	c.node(1).paused.Store(true)
	replies := make(chan *httptest.ResponseRecorder)
	go func() { replies <- c.node(1).post(c.t.Context(), body, backfill) }()
	time.Sleep(pauseStep)

	var lookup wire.Encoder
	matchers := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "job", "api")}}
	plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: matchers, MinT: math.MinInt64, MaxT: math.MaxInt64}).Encode(&lookup)
	_, err := c.node(0).router.Admin().DeleteSeries(c.t.Context(), lookup.B)
	require.NoError(c.t, err)
	c.node(1).paused.Store(false)
	return <-replies
}
