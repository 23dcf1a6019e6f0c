package ingest

import (
	"context"
	"math"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// slowRollCall does something in the first roll call. Once the leaders are known, nothing else asks who is outvoted.
type slowRollCall struct {
	leader.Histories
	meanwhile func()
}

func (s slowRollCall) Outvoted(int) string {
	s.meanwhile()
	return ""
}

// No step of the deletion fails. One is only slow, as on a node that is cut off.
func TestADeletionThatWasHeldUpTakesNothingNewer(t *testing.T) {
	for _, written := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			c := startCluster(t)
			other, want := c.withRouter(), map[string][]float64{}
			selector := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "new")}}
			var lookup wire.Encoder
			plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: selector, MinT: math.MinInt64, MaxT: math.MaxInt64}).Encode(&lookup)
			deleteSeries := func() error {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				_, err := c.router.Admin().DeleteSeries(ctx, lookup.B)
				return err
			}
			require.NoError(t, deleteSeries())
			c.router.leaders.Histories = slowRollCall{c.router.leaders.Histories, sync.OnceFunc(func() {
				time.Sleep(writeTimeout)
				if written {
					want["new"] = []float64{1}
					requireStatus(t, http.StatusNoContent, other.write(point("new", time.Now().UnixMilli(), 1)))
				}
			})}
			if err := deleteSeries(); written {
				require.ErrorContains(t, err, "some of its series have begun since it was sent")
			} else {
				require.NoError(t, err)
			}
			c.requireStored(want)
		})
	}
}
