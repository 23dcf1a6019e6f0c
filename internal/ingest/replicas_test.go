package ingest

import (
	"context"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

func TestWorkThatNeedsAllReplicasFailsOnANodeThatHasHeardOfTwo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, past := startCluster(t), time.Now().UnixMilli()-day
		requireStatus(t, http.StatusNoContent, c.backfill(point("a", past, 1)))
		c.adjust = func(r *Router) { r.leaders.Holders = func(id int) []string { return c.Layout.Shards[id][:2] } }
		stale := c.withRouter()

		requireStatus(t, http.StatusServiceUnavailable, stale.backfill(point("a", past+1, 2)))
		var lookup wire.Encoder
		selectors := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+")}}
		plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: selectors, MinT: math.MinInt64, MaxT: math.MaxInt64}).Encode(&lookup)
		_, err := stale.router.admin.DeleteSeries(t.Context(), lookup.B)
		require.ErrorContains(t, err, "needs all three replicas")
		require.ErrorContains(t, stale.router.leaders.AwaitShown("backfill", map[int]uint64{0: 1}), "yet to hear from store-2")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorContains(t, stale.router.admin.AwaitPurge(ctx), "yet to hear from 1 of them")
		require.NoError(t, c.router.admin.AwaitPurge(t.Context()))
		c.requireStored(map[string][]float64{"a": {1}})
	})
}
