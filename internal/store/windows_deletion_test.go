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
	"github.com/fanoutdb/fanout/test/known"
)

func TestADeletionSparesAnotherJobsNewSeriesUnderTheHash(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		reply := startRouted(t, 1, 3, placement.Hash).writeBesideADeletion(func() {})
		require.Equal(t, http.StatusNoContent, reply.Code, reply.Body.String())
	})
}

func TestKnownADeletionSparesAnotherJobsNewSeriesInWindows(t *testing.T) {
	var reply *httptest.ResponseRecorder
	bubble.Test(t, func(t *testing.T) {
		c := startRouted(t, 1, 3, placement.Windows)
		reply = c.writeBesideADeletion(c.addWindows)
	})
	known.Bug(t, "AD1", func(t known.T) { require.Equal(t, http.StatusNoContent, reply.Code, reply.Body.String()) })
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

	c.node(1).paused.Store(true)
	body, replies := bodyOf(c.scrape(db, pods, time.Now().UnixMilli())), make(chan *httptest.ResponseRecorder)
	go func() { replies <- c.node(1).post(c.t.Context(), body, false) }()
	time.Sleep(pauseStep)

	var lookup wire.Encoder
	matchers := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "job", api.Job)}}
	plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: matchers, MinT: math.MinInt64, MaxT: math.MaxInt64}).Encode(&lookup)
	_, err := c.node(0).router.Admin().DeleteSeries(c.t.Context(), lookup.B)
	require.NoError(c.t, err)
	c.node(1).paused.Store(false)
	return <-replies
}
